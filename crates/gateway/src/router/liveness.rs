//! Finds the gateways that are listed but gone or draining, so that the others take over their rows of the grid.
//!
//! Every gateway checks in at the same few prefill nodes of each zone, and is told who else has. A
//! wrong guess costs only links: a gateway always keeps its own rows.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use baton_protocol::{CHECK_IN_INTERVAL, Call, NodeId};

use super::Router;
use super::worker::WorkerLink;

/// With fewer, a gateway that had lost a link or two would believe that it was the only one left.
const WORKERS_ASKED_PER_ZONE: usize = 3;

/// How many rounds a gateway may miss. One that has never been seen may still be dialling.
const ROUNDS_MISSED_MAX: u8 = 2;
const FIRST_ROUNDS_MISSED_MAX: u8 = 8;

#[derive(Default)]
pub(super) struct Liveness {
    /// For each listed gateway, how many more rounds it may miss.
    rounds_left: BTreeMap<NodeId, u8>,
    absent: BTreeSet<NodeId>,
    /// Those that any worker has named in this round.
    present: BTreeSet<NodeId>,
    round_began_at: Duration,
    /// This gateway begins no more streams, so it checks in no more.
    is_leaving: bool,
}

impl Liveness {
    /// Takes the gateways of a new list.
    pub(super) fn expect(&mut self, gateways: impl Iterator<Item = NodeId>) {
        let left = |it| self.rounds_left.get(&it).copied().unwrap_or(FIRST_ROUNDS_MISSED_MAX);
        self.rounds_left = gateways.map(|it| (it, left(it))).collect();
        self.absent.retain(|it| self.rounds_left.contains_key(it));
    }

    pub(super) fn hear(&mut self, present: &[NodeId]) {
        self.present.extend(present);
    }

    pub(super) fn is_absent(&self, node: NodeId) -> bool {
        self.absent.contains(&node)
    }

    /// True if any gateway has gone or come back. A round that nobody answered shows nothing.
    fn end_round(&mut self) -> bool {
        let present = mem::take(&mut self.present);
        if present.is_empty() {
            return false;
        }
        for (gateway, left) in &mut self.rounds_left {
            *left =
                if present.contains(gateway) { ROUNDS_MISSED_MAX } else { left.saturating_sub(1) };
        }
        let absent = self.rounds_left.iter().filter(|&(_, &left)| left == 0).map(|(&it, _)| it);
        mem::replace(&mut self.absent, absent.collect()) != self.absent
    }
}

impl Router {
    pub(crate) fn give_up_rows(&mut self) {
        self.liveness.is_leaving = true;
    }

    /// Begins the next round, if it is due. True if the grid must be drawn again.
    pub(super) fn take_liveness(&mut self, now: Duration) -> bool {
        let is_whole = self.neighbourhood.decodes.len() >= self.listed_decodes;
        let is_needed = !is_whole || self.need.decodes() > 0 || !self.liveness.absent.is_empty();
        if !is_needed
            || self.liveness.is_leaving
            || now < self.liveness.round_began_at + CHECK_IN_INTERVAL
        {
            return false;
        }
        self.liveness.round_began_at = now;
        let mut by_zone = BTreeMap::<_, Vec<_>>::new();
        let hubs = self.neighbourhood.hubs.iter().filter_map(|&it| self.links.get(it));
        for link in hubs.filter(|link| link.takes_work()) {
            by_zone.entry(&link.member.zone).or_default().push(link.id);
        }
        let asked =
            by_zone.into_values().flat_map(|it| it.into_iter().take(WORKERS_ASKED_PER_ZONE));
        for link in Vec::from_iter(asked) {
            self.links.tell(link, Call::CheckIn(self.me));
        }
        self.liveness.end_round()
    }
}
