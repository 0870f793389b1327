//! A running stream whose pages are to be pulled by another worker. It keeps stepping meanwhile.

use baton_protocol::{Owner, Refusal, Reply, Sequence};

use super::{Cut, Job, Order, Outbox};

#[derive(Default)]
pub(super) enum HandOff {
    #[default]
    None,
    /// The owner is the attempt that is to pull the pages.
    Ordered(Owner),
    /// A step may have been under way, so the stream has yet to make the token that follows the cut.
    Cut(Owner, Cut),
}

impl HandOff {
    pub(super) fn order(&mut self, owner: Owner, job: Job, outbox: &mut Outbox) {
        *self = Self::Ordered(owner);
        outbox.order(Order::HandOff(job, None));
    }

    pub(super) fn handle(&mut self, cut: Option<Cut>, outbox: &mut Outbox) {
        let Self::Ordered(owner @ Owner { caller, attempt }) = *self else { return };
        *self = cut.map_or(Self::None, |cut| Self::Cut(owner, cut));
        if let Self::None = self {
            outbox.reply(caller, Reply::Refused { attempt, refusal: Refusal::Gone });
        }
    }

    /// Its gateway has been sent the sequence's first `tokens`.
    pub(super) fn sent(&mut self, tokens: u32, outbox: &mut Outbox) {
        if let Self::Cut(Owner { caller, attempt }, cut) = self
            && tokens > cut.tokens
        {
            outbox
                .reply(*caller, Reply::HandedOff { attempt: *attempt, handle: cut.handle.clone() });
            *self = Self::None;
        }
    }
}

/// The hand-offs whose sequences a gateway has named. It has their tokens, so they wait only for the engine.
#[derive(Default)]
pub(super) struct NamedCuts {
    /// Oldest first, each with the attempt that is to pull the pages.
    ordered: Vec<(Job, Owner)>,
}

impl NamedCuts {
    pub(super) fn order(
        &mut self,
        owner: Owner,
        job: Job,
        sequence: Sequence,
        outbox: &mut Outbox,
    ) {
        self.ordered.push((job, owner));
        outbox.order(Order::HandOff(job, Some(sequence)));
    }

    /// False if it is none of these.
    pub(super) fn handle(&mut self, job: Job, cut: &Option<Cut>, outbox: &mut Outbox) -> bool {
        let Some(place) = self.ordered.iter().position(|it| it.0 == job) else { return false };
        let (_, Owner { caller, attempt }) = self.ordered.remove(place);
        let reply = match cut {
            Some(cut) => Reply::HandedOff { attempt, handle: cut.handle.clone() },
            None => Reply::Refused { attempt, refusal: Refusal::Gone },
        };
        outbox.reply(caller, reply);
        true
    }
}
