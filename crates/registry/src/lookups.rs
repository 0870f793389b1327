//! Whether an ID has been cancelled, for a request that is being refused and so has no claim.
//!
//! Refusals come in floods, so a lookup leaves nothing at a home. It meets any cancel that two homes
//! have confirmed, as a claim does.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::directory::{Call, LookupVerdict};
use baton_protocol::{NodeId, RequestKey};

use crate::output::{Event, LookupId, Output};
use crate::view::{Homes, QUORUM, View, WAIT_MAX};

#[derive(Clone, Default, Hash)]
pub(crate) struct Lookups {
    /// There are no more than can be refused in [`WAIT_MAX`].
    pending: BTreeMap<u64, PendingLookup>,
}

#[derive(Clone, Hash)]
struct PendingLookup {
    since: Duration,
    awaited: Homes,
    votes: usize,
}

impl Lookups {
    /// Of an ID that this gateway does not know to be cancelled.
    pub(crate) fn begin(
        &mut self,
        now: Duration,
        (LookupId(serial), key): (LookupId, RequestKey),
        since: Duration,
        view: &View,
        out: &mut Vec<Output>,
    ) {
        let mut awaited = view.homes(key.shard());
        awaited.retain(|home| view.is_up(*home));
        if awaited.is_empty() || now >= since + WAIT_MAX {
            return out.push(done(serial, false));
        }
        out.extend(awaited.iter().map(|&home| Output::Call(home, Call::LookUp { serial, key })));
        let votes = usize::from(view.has_vote(key.shard()));
        self.pending.insert(serial, PendingLookup { since, awaited, votes });
    }

    pub(crate) fn answered(
        &mut self,
        serial: u64,
        home: NodeId,
        verdict: LookupVerdict,
        out: &mut Vec<Output>,
    ) {
        let Some(PendingLookup { awaited, votes, .. }) = self.pending.get_mut(&serial) else {
            return;
        };
        awaited.retain(|it| *it != home);
        *votes += usize::from(verdict == LookupVerdict::NotCancelled);
        let is_cancelled = verdict == LookupVerdict::Cancelled;
        if is_cancelled || *votes >= QUORUM || awaited.is_empty() {
            self.pending.remove(&serial);
            out.push(done(serial, is_cancelled));
        }
    }

    pub(crate) fn tick(&mut self, now: Duration, out: &mut Vec<Output>) {
        let overdue = self.pending.extract_if(.., |_, it| now >= it.since + WAIT_MAX);
        out.extend(overdue.map(|(serial, _)| done(serial, false)));
    }
}

pub(crate) fn done(serial: u64, is_cancelled: bool) -> Output {
    Output::Event(Event::LookupDone { id: LookupId(serial), is_cancelled })
}
