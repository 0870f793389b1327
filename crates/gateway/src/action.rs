//! What a gateway wants done on its links.

use std::sync::Arc;

use baton_cluster::links::{self, LinkId};
use baton_protocol::Call;

use crate::{ClientId, Error};

#[derive(Debug)]
pub enum Action {
    /// Of a worker. Report the outcome as a link that is up or down.
    Dial(LinkId, Arc<str>),
    HangUp(LinkId),
    Call(LinkId, Call),
    /// On a link to a replica of the ID table, which the shell keeps dialled.
    Table(baton_ids::Action),
    /// The answer to a client's cancel.
    CancelDone(ClientId, Result<(), Error>),
    /// The positions, in a lookup, of the IDs that have been cancelled.
    LookupDone(ClientId, Vec<usize>, Option<baton_ids::Begun>),
    /// A gateway has died while it sent this answer, so the usage log may lack some of its tokens.
    Bill(baton_usage::Unbilled),
}

impl From<links::Action> for Action {
    fn from(action: links::Action) -> Self {
        match action {
            links::Action::Dial(link, address) => Self::Dial(link, address),
            links::Action::HangUp(link) => Self::HangUp(link),
            links::Action::Call(link, call) => Self::Call(link, call),
        }
    }
}
