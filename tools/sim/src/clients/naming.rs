//! Which ID a request has. A client that brings none learns it from its first response, as a real one does.

use baton_protocol::table::Id;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Naming {
    /// What its first gateway has made up, if it brought none.
    pub(crate) made_up: Option<Id>,
    /// What that one has put in its place, for want of the table.
    pub(crate) unlogged: Option<Id>,
    /// What its client sends. None while it waits to be told. If it never is, it takes one of its own.
    pub(crate) known: Option<Id>,
}

impl Naming {
    pub(super) fn brought(id: Id) -> Self {
        Self { made_up: None, unlogged: None, known: Some(id) }
    }

    pub(super) fn made_up(id: Id) -> Self {
        Self { made_up: Some(id), unlogged: None, known: None }
    }

    /// The ID under which a gateway has the request now.
    pub(crate) fn id(&self) -> Id {
        self.known.or(self.unlogged).or(self.made_up).expect("it is brought or made up")
    }

    /// Whether its client has had an answer that is in no table.
    pub(crate) fn is_unlogged(&self) -> bool {
        self.id().unlogged.is_some()
    }
}
