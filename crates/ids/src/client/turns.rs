//! The questions that wait for room among a gateway's commands to the table.
//!
//! They have no number yet, so anything may overtake them, and one whose wait ends costs the table
//! nothing. Tenants take turns. Each one's newest goes first, since that can still be in time. Resumes have no
//! deadline, and go in order of age.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use baton_protocol::Tenant;

use super::waits::WaitId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Cancels,
    /// Opens for an answer that has begun.
    Resumes,
    NewRequests,
}

impl Lane {
    /// The most urgent comes first.
    pub(super) const ALL: [Self; 3] = [Self::Cancels, Self::Resumes, Self::NewRequests];
}

#[derive(Clone, Debug, Default)]
pub(super) struct Turns([Line; Lane::ALL.len()]);

#[derive(Clone, Debug, Default)]
struct Line {
    /// None is empty.
    queues: BTreeMap<Tenant, VecDeque<WaitId>>,
    served_last: Option<Tenant>,
}

impl Turns {
    pub(super) fn push(&mut self, lane: Lane, tenant: Tenant, id: WaitId) {
        self.0[lane as usize].queues.entry(tenant).or_default().push_back(id);
    }

    pub(super) fn is_empty(&self, lane: Lane) -> bool {
        self.0[lane as usize].queues.is_empty()
    }

    pub(super) fn count(&self, lane: Lane, tenant: Tenant) -> usize {
        self.0[lane as usize].queues.get(&tenant).map_or(0, VecDeque::len)
    }

    /// Takes a question of the next tenant that `has_room`.
    pub(super) fn pop(&mut self, lane: Lane, has_room: impl Fn(Tenant) -> bool) -> Option<WaitId> {
        let Line { queues, served_last } = &mut self.0[lane as usize];
        let later = queues.range((served_last.map_or(Unbounded, Excluded), Unbounded));
        let tenant = later.chain(&*queues).map(|(&it, _)| it).find(|&it| has_room(it))?;
        *served_last = Some(tenant);
        let queue = queues.get_mut(&tenant)?;
        let id = if lane == Lane::Resumes { queue.pop_front() } else { queue.pop_back() };
        if queues[&tenant].is_empty() {
            queues.remove(&tenant);
        }
        id
    }

    /// Drops each tenant's oldest questions, for as long as they are over.
    pub(super) fn prune(&mut self, is_over: impl Fn(WaitId) -> bool) {
        for line in &mut self.0 {
            line.queues.retain(|_, queue| {
                while queue.pop_front_if(|it| is_over(*it)).is_some() {}
                !queue.is_empty()
            });
        }
    }
}
