//! The workers that keep what a gateway remembers as it leaves, for the next to start.

use std::time::Duration;

use baton_protocol::directory::Bequest;
use baton_protocol::{Call, Role};
use baton_registry::Keepers;

use super::Router;
use crate::LinkId;

/// The next gateway must reach one of them.
const KEEPERS: usize = 3;

/// The kernel tries to deliver a frame for 5 s, and it may then wait out a pause of 2 s.
const LATENESS_MAX: Duration = Duration::from_secs(7);

/// What has passed on the current link.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Keeping {
    #[default]
    Unasked,
    /// It has been sent everything, and has so many bequests yet to answer.
    Owes(usize),
    Refused,
}

impl Keeping {
    pub(super) fn note_answer(&mut self, has_all: bool) {
        if let Self::Owes(answers) = *self {
            *self = if has_all { Self::Owes(answers.saturating_sub(1)) } else { Self::Refused };
        }
    }
}

impl Router {
    /// Prefill nodes come first, since a gateway that starts waits to hear from those.
    pub(super) fn keepers(&self, count: usize) -> Vec<LinkId> {
        let mut keepers = Vec::from_iter(self.links.iter().filter(|it| it.is_answering()));
        keepers.sort_by_key(|it| (it.is_draining, it.member.role != Role::Prefill));
        keepers.into_iter().take(count).map(|it| it.id).collect()
    }

    /// With workers that have not been sent it yet.
    pub(crate) fn leave_estate(&mut self, now: Duration, estate: &[Bequest]) {
        let mut wanted = KEEPERS;
        for link in self.keepers(usize::MAX) {
            let keeping = &mut self.links.get_mut(link.node).expect("it answers").node.keeping;
            if wanted > 0 && *keeping == Keeping::Unasked {
                (*keeping, wanted) = (Keeping::Owes(0), wanted - 1);
            }
        }
        estate.iter().for_each(|bequest| self.bequeath(now, bequest));
    }

    pub(crate) fn bequeath(&mut self, now: Duration, bequest: &Bequest) {
        let mut keepers = Vec::new();
        for link in self.links.iter_mut() {
            if let Keeping::Owes(answers) = &mut link.node.keeping {
                *answers += 1;
                keepers.push(link.id);
            }
        }
        keepers.into_iter().for_each(|it| self.links.ask(now, it, Call::Bequest(bequest.clone())));
    }

    /// A worker passes on what it keeps as soon as it is greeted. Later, that has waited in a socket.
    pub(crate) fn is_bequest_late(&self, now: Duration, link: LinkId) -> bool {
        self.links.get(link.node).is_some_and(|it| now > it.dialled_at + LATENESS_MAX)
    }

    /// A worker that is draining stays until then.
    pub(crate) fn acknowledge_bequest(&mut self, link: LinkId) {
        self.links.tell(link, Call::Inherited);
    }

    /// One that is draining may be about to exit, whatever it answers.
    pub(crate) fn state_of_keepers(&self) -> Keepers {
        let up = || self.links.iter().filter(|it| it.is_up());
        let staying = || up().filter(|it| it.is_answering() && !it.is_draining);
        let is_any = |keeping| staying().any(|it| it.node.keeping == keeping);
        match () {
            () if up().any(|it| matches!(it.node.keeping, Keeping::Owes(1..))) => Keepers::Taking,
            () if is_any(Keeping::Owes(0)) => Keepers::HaveAll,
            () if is_any(Keeping::Unasked) => Keepers::Unasked,
            () => Keepers::Lacking,
        }
    }
}
