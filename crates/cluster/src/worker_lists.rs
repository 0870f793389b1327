//! Which workers each gateway has lately used, and so may have its streams.
//!
//! The list of members can lack a worker that is running, and does not say whose streams it has. So
//! each gateway tells the others, and a few workers, which tell the gateways that start later. It is
//! soft state: said again and again, and forgotten once the logs on those workers have expired.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use baton_protocol::{LOG_LIFETIME, Member, NodeId, WorkerList};

/// For one gateway, in case its workers never come back under the same names.
const WORKERS_MAX: usize = 4096;

/// By gateway, and then by worker. A list adds to the last, which may be of an earlier life.
#[derive(Default)]
pub struct WorkerLists(BTreeMap<NodeId, BTreeMap<NodeId, Entry>>);

struct Entry {
    worker: Member,
    told_at: Duration,
}

impl WorkerLists {
    /// How often a gateway repeats its list.
    pub const INTERVAL: Duration = Duration::from_secs(20);

    pub fn add(&mut self, now: Duration, WorkerList { gateway, workers }: WorkerList) {
        let known = self.0.entry(gateway).or_default();
        for worker in workers {
            let node = worker.id();
            if known.len() < WORKERS_MAX || known.contains_key(&node) {
                known.insert(node, Entry { worker, told_at: now });
            }
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|_, known| {
            known.retain(|_, it| now < it.told_at + Self::INTERVAL + LOG_LIFETIME);
            !known.is_empty()
        });
    }

    /// At the address that was told last.
    pub fn find(&self, nodes: RangeInclusive<NodeId>) -> Option<&Member> {
        let entries = self.0.values().flat_map(|known| known.range(nodes.clone()));
        entries.max_by_key(|(_, it)| it.told_at).map(|(_, it)| &it.worker)
    }

    pub fn of(&self, gateway: NodeId) -> impl Iterator<Item = (NodeId, &Member)> {
        self.0.get(&gateway).into_iter().flatten().map(|(&node, it)| (node, &it.worker))
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = WorkerList> {
        self.0.keys().map(|&gateway| {
            let workers = self.of(gateway).map(|(_, worker)| worker.clone()).collect();
            WorkerList { gateway, workers }
        })
    }
}
