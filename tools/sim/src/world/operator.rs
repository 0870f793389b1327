//! The operator, who founds the table once, retires dead gateways, and trusts a shard's disks if it
//! waits for replicas that will not return. The operator says nothing that is false.

use std::time::Duration;

use baton_ids::replica::Word;
use baton_protocol::table::{Call, Order, Proposal, Restrictions, Status, TableId};
use rand::Rng;

use super::World;
use super::processes::{Place, Running};
use crate::events::Input;
use crate::faults::{Fault, Harm, Operation};
use crate::ids::ProcessId;
use crate::shells::{ReplicaShell, Shell};

/// How often the operator looks at the table.
const INTERVAL: Duration = Duration::from_millis(100);

/// For so long a shard has had no leader before the operator trusts it, or trusts it again.
const TRUST_AFTER: Duration = Duration::from_secs(3);

/// What the operator's calendar shows at the time zero, since 1970.
const FIRST_DATE: Duration = Duration::from_secs(1_800_000_000);

/// For the replicas to elect their first leader.
const FOUNDING_LIMIT: Duration = Duration::from_secs(10);

impl World {
    /// Starts the replicas, and founds and confirms their table, all before the time that the world
    /// calls zero.
    pub(super) fn found_the_table(&mut self) {
        self.setup.replicas().for_each(|replica| self.start(replica));
        self.init();
        self.attend();
        let is_ready = |shell: &Shell| matches!(shell, Shell::Replica(it) if it.is_ready());
        let mut took = self
            .wait(FOUNDING_LIMIT, |it| it.has_leaders() && it.shells().all(|it| is_ready(it.1)));
        if self.setup.table.is_confirmed {
            self.confirm();
            let is_open = |it: (_, Status)| it.1.restrictions == Restrictions::default();
            took += self.wait(FOUNDING_LIMIT, |world| {
                world.shards().all(|shard| world.leader(shard).is_some_and(is_open))
            });
        }
        assert!(took <= FOUNDING_LIMIT, "no table was founded");

        let now = self.now();
        let running = self.processes.iter_mut().filter_map(|it| it.running.as_mut());
        running.for_each(|it| it.clock.rewind(now));
        self.network.rewind();
        self.history.rewind();
        self.ledger.rewind();
    }

    /// As `baton ids init --discard` does.
    pub(crate) fn init(&mut self) {
        for shard in self.shards() {
            let table = TableId(self.network.random.random());
            for replica in self.setup.replicas_of(shard) {
                self.network.post(replica, Duration::ZERO, Input::Found(table));
            }
        }
    }

    /// As `baton ids confirm --none-lost` does.
    pub(crate) fn confirm(&mut self) {
        self.shards().for_each(|shard| self.order(shard, Order::Confirm { none_lost: true }));
    }

    pub(crate) fn has_leaders(&self) -> bool {
        self.shards().all(|shard| self.leader(shard).is_some())
    }

    /// The shard's replica that was elected last, if it still leads and is awake, with its table.
    pub(crate) fn leader(&self, shard: usize) -> Option<(ProcessId, Status)> {
        let leaders = &self.history.shards[shard].leaders;
        let &(leader, _) = leaders.iter().rfind(|(_, it)| it.end == Duration::MAX)?;
        Some((leader, self.awake(leader)?.status()?))
    }

    pub(super) fn attend(&mut self) {
        self.network.agenda.after(INTERVAL, Operation::Attend);
        for shard in self.shards() {
            match self.leader(shard) {
                Some((_, status)) => self.retire(shard, &status),
                None => _ = self.trust(shard),
            }
        }
    }

    fn retire(&mut self, shard: usize, status: &Status) {
        for it in &status.leases {
            let mut lives = self.history.tenures.iter();
            if lives.any(|life| life.lease == it.lease && life.retired_at <= self.now()) {
                self.order(shard, Order::Retire { lease: it.lease, renewed_at: it.renewed_at });
            }
        }
    }

    /// None unless some of the shard's replicas are gone for good, and all the others are awake and can write.
    fn trust(&mut self, shard: usize) -> Option<()> {
        let (now, past) = (self.now(), &self.history.shards[shard]);
        let led_until = past.leaders.iter().map(|(_, term)| term.end);
        let waits_since = led_until.chain(past.trusted_at.last().copied()).max()?;
        let replicas = self.setup.replicas_of(shard);
        let left = Vec::from_iter(replicas.filter(|it| self.processes[it.0].place == Place::Held));
        let hangs = |it: &Fault| {
            matches!(it.harm, Harm::HangDisk(its) if left.contains(&its))
                && it.during.contains(&now)
        };
        if left.len() == self.setup.table.replicas
            || self.history.faults.iter().any(hangs)
            || now.saturating_sub(waits_since) < TRUST_AFTER
        {
            return None;
        }
        let surveys = left.iter().map(|&it| Some(self.awake(it)?.replica.survey()));
        let surveys = surveys.collect::<Option<Vec<_>>>()?;
        let word = Word::among(&surveys, FIRST_DATE + now, now.subsec_nanos()).ok()?;
        for directive in word.directives {
            let replica = self.setup.replicas_of(shard).nth(directive.ordinal())?;
            self.network.post(replica, Duration::ZERO, Input::Trust(Box::new(directive)));
        }
        self.history.shards[shard].trusted_at.push(now);
        Some(())
    }

    fn order(&mut self, shard: usize, order: Order) {
        let Some((leader, status)) = self.leader(shard) else { return };
        let call =
            Call::Propose(status.table, Proposal::Order(self.network.random.random(), order));
        self.network.post(leader, Duration::ZERO, Input::FromOperator(call));
    }

    fn awake(&self, replica: ProcessId) -> Option<&ReplicaShell> {
        match &self.processes[replica.0].running {
            Some(Running { shell: Shell::Replica(shell), frozen: None, .. }) => Some(shell),
            _ => None,
        }
    }

    fn shards(&self) -> std::ops::Range<usize> {
        0..self.setup.table.shards
    }
}
