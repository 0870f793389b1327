//! A gateway's side of one shard: its lease there, and what it sends and hears.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{
    Call, Command, LeaseId, Lessee, Outcome, Proposal, Renewal, Reply, Shard, Slot, Standing,
    TableId,
};

use super::answers::Answers;
use super::barred::Barred;
use super::bills::Bills;
use super::clock::Clock;
use super::events::Events;
use super::hold::Hold;
use super::identity::Identity;
use super::lease::{Lease, Stage};
use super::links::Links;
use super::lookups::UnsentLookups;
use super::output::{Error, Event, LeaseLoss};
use super::pauses::Pauses;
use super::reads::Reads;
use super::runs::{Runs, Sent};
use super::session::Session;
use super::turns::Turns;
use super::waits::{WaitId, Waits};
use crate::READS_PER_CALL_MAX;

/// The client asks to be woken this often, for heartbeats, renewals and expiry.
const TICK: Duration = Duration::from_millis(50);

/// Short enough for a request that is waiting for the gateway's first lease.
const ACQUIRE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub(super) struct ShardClient {
    pub(super) id: LeaseId,
    lessee: Lessee,
    pub(super) identity: Identity,
    pub(super) links: Links,
    /// None until the table has given it a lease.
    pub(super) session: Option<Session<Purpose>>,
    acquire_at: Duration,
    pub(super) lease: Lease,
    pub(super) holds: BTreeMap<RequestKey, Hold>,
    pub(super) runs: Runs,
    pub(super) reads: Reads,
    pub(super) lookups: UnsentLookups,
    /// Their lookups go to every replica, since any one may be behind.
    pub(super) slow_opens: UnsentLookups,
    pub(super) barred: Barred,
    pub(super) waits: Waits,
    pub(super) turns: Turns,
    pub(super) answers: Answers,
    pub(super) bills: Bills,
    pub(super) clock: Clock,
    pub(super) pauses: Pauses,
    ticked_at: Duration,
    pub(super) events: Events,
}

/// What a command's outcome is for.
#[derive(Clone, Debug)]
pub(super) enum Purpose {
    Nothing,
    Wait(WaitId),
    Appends(Vec<Sent>),
    /// A renewal that was asked for at that time, as the command with that number.
    Renewal(Duration, u64),
}

/// What it hears.
impl ShardClient {
    pub(super) fn new(id: LeaseId, lessee: Lessee, shard: Shard, replicas: usize) -> Self {
        Self {
            id,
            lessee,
            identity: Identity::new(shard, replicas),
            links: Links::new(id, replicas),
            session: None,
            acquire_at: Duration::ZERO,
            lease: Lease::new(),
            holds: BTreeMap::new(),
            runs: Runs::new(shard.index),
            reads: Reads::default(),
            lookups: UnsentLookups::default(),
            slow_opens: UnsentLookups::default(),
            barred: Barred::default(),
            waits: Waits::default(),
            turns: Turns::default(),
            answers: Answers::default(),
            bills: Bills::default(),
            clock: Clock::default(),
            pauses: Pauses::default(),
            ticked_at: Duration::ZERO,
            events: Events::default(),
        }
    }

    /// Notices a pause, and the end of the lease, before anything else can happen at that time.
    pub(super) fn observe(&mut self, now: Duration) {
        if self.pauses.observe(now) {
            self.links.excuse_silence(now);
            self.session.iter_mut().for_each(|it| it.begin_wait(now));
        }
        if self.lease.stop_at().is_some_and(|at| now >= at) {
            self.lose_lease(LeaseLoss::RanOut);
        }
    }

    pub(super) fn table(&self) -> Option<TableId> {
        self.session.as_ref().map(|it| it.table)
    }

    pub(super) fn handle_reply(&mut self, now: Duration, reply: Reply) {
        let own = self.table();
        match reply {
            Reply::Applied { table, .. } | Reply::LeaseEnded(table)
                if self.lease.stage == Stage::Witnessing && Some(table) == own =>
            {
                self.lease.stage = Stage::Lost;
            }
            _ if self.lease.is_over() => {}
            Reply::Acquired(table) if own.is_none() && Some(table) == self.identity.table() => {
                self.session = Some(Session::new(now, table));
            }
            Reply::Applied { table, first, outcomes, commit_time } if Some(table) == own => {
                let Some(session) = &mut self.session else { return };
                for (command, purpose, outcome) in
                    session.handle_outcomes(now, first, outcomes, commit_time)
                {
                    self.handle_outcome(now, &command, purpose, outcome);
                }
            }
            Reply::LeaseEnded(table) if Some(table) == self.identity.table() => {
                self.lose_lease(LeaseLoss::Ended);
            }
            Reply::Cancelled(id, at) if self.lease.stop_at().is_some() => {
                self.hear_of_cancel(now, id, self.age_of(now, at));
            }
            // Before its first lease it cannot tell the age of that, so it only refuses the request.
            Reply::Cancelled(id, _) => self.revoke(now, id.key, Error::TableSilent),
            Reply::Revoked { table, key, commands } if Some(table) == own => {
                self.hear_of_revocation(now, key, commands);
            }
            Reply::Read(pieces) => pieces.into_iter().for_each(|it| self.handle_piece(it)),
            _ => {}
        }
    }

    pub(super) fn handle_standing(
        &mut self,
        now: Duration,
        ordinal: usize,
        standing: Option<Standing>,
    ) {
        self.identity.hear(ordinal, standing);
        if self.session.is_none() {
            self.identity.choose();
        }
        self.links.hear(now, ordinal, standing.filter(|_| !self.identity.is_stranger(ordinal)));
        if let Some(loss) = self.identity.loss() {
            self.lose_lease(loss);
        }
    }

    fn handle_outcome(
        &mut self,
        now: Duration,
        sent: &Command,
        purpose: Purpose,
        outcome: Outcome,
    ) {
        if let Command::Cancel { number: Some(number), .. } = *sent
            && matches!(outcome, Outcome::Done | Outcome::Restricted)
        {
            self.answers.note_awaited(number);
        }
        match (purpose, outcome) {
            (Purpose::Renewal(asked_at, number), Outcome::Renewed(renewal)) => {
                self.handle_renewal(now, asked_at, number, *renewal);
            }
            (Purpose::Wait(id), outcome) => self.handle_answer(now, id, outcome),
            (Purpose::Appends(sent), outcome) => {
                self.runs.handle_outcome(&sent, outcome, &mut self.events);
            }
            _ => {}
        }
    }

    pub(super) fn tick(&mut self, now: Duration) {
        self.observe(now);
        self.ticked_at = now;
        self.links.tick(now, self.session.as_ref().and_then(Session::unanswered_since));
        while let Some((id, wait)) = self.waits.pop_due(now) {
            self.attend(now, id, wait);
        }
        self.turns.prune(|it| !self.waits.goes_on(now, it));
        self.barred.expire(now);
    }

    pub(super) fn wake_at(&self) -> Duration {
        let session = self.session.as_ref();
        let sending = [
            self.lease.stop_at(),
            session.and_then(|it| it.wake_at(self.runs.has_unsent())),
            session.filter(|_| self.runs.hurried() > 0).and_then(Session::extra_batch_at),
            session.and_then(Session::stalls_at).filter(|&at| at > self.ticked_at),
            session.and_then(|it| self.links.probe_at(it.unanswered_since()?)),
            self.links.listen_at(),
        ];
        let sending = sending.into_iter().flatten().filter(|_| !self.lease.is_over());
        sending.chain(self.waits.wake_at()).fold(self.ticked_at + TICK, Duration::min)
    }

    pub(super) fn poll_event(&mut self) -> Option<Event> {
        self.events.pop(|run| self.runs.is_heeded(run))
    }
}

/// What it sends.
impl ShardClient {
    /// Queues the actions that are due. Its batches are at least `interval` apart.
    pub(super) fn act(&mut self, now: Duration, interval: Duration) {
        if self.lease.is_over() {
            return self.witness(now);
        }
        self.acquire(now);
        self.take_turns(now);
        self.keep_lease(now);
        self.flush(now, interval);
        self.slow_opens.take().for_each(|it| self.links.send_to_all(&Call::LookUp(it)));
    }

    /// Returns the command's number, unless it has no lease to send it under.
    pub(super) fn submit(
        &mut self,
        now: Duration,
        command: Command,
        purpose: Purpose,
    ) -> Option<u64> {
        let session = self.session.as_mut().filter(|_| !self.lease.is_over())?;
        Some(session.submit(now, command, purpose))
    }

    fn flush(&mut self, now: Duration, interval: Duration) {
        let Some(session) = &mut self.session else { return };
        let table = session.table;
        if let Some(doubted) = session.take_doubted(now) {
            self.links.doubt(now, doubted.ordinal);
        }
        let route = self.links.best(now, table);
        session.set_route(now, route, interval);
        // Appends are packed only as they leave, so that a run's tokens merge while they wait.
        while self.runs.has_unsent() && session.takes_appends(now) {
            if let Some((appends, sent)) = self.runs.pack(usize::MAX) {
                session.submit(now, Command::Append(appends), Purpose::Appends(sent));
            }
        }
        if self.runs.hurried() > 0
            && session.extra_batch_at().is_some_and(|at| at <= now)
            && let Some((appends, sent)) = self.runs.pack(self.runs.hurried())
        {
            session.submit_in_extra_batch(now, Command::Append(appends), Purpose::Appends(sent));
        }
        let Some(route) = route else {
            return (self.reads, self.lookups) = Default::default();
        };
        // Each refusal makes a lookup. While the table is behind, they wait to leave with a batch.
        let mut may_look_up = !session.is_congested(now);
        let sent_at = self.clock.latest(now);
        let is_awaited = |it: &_| matches!(it, &Purpose::Wait(id) if self.waits.goes_on(now, id));
        while let Some(batch) = session.poll_batch(now, self.id, sent_at, is_awaited) {
            may_look_up = true;
            self.links.send(route.ordinal, Call::Propose(table, Proposal::Batch(batch)));
        }
        if let Some(batch) = session.poll_copy(now, self.id, sent_at, is_awaited)
            && let Some(other) = self.links.best_besides(now, route)
        {
            self.links.send(other.ordinal, Call::Propose(table, Proposal::Batch(batch)));
        }
        if may_look_up {
            self.lookups.take().for_each(|it| self.links.send(route.ordinal, Call::LookUp(it)));
        }
        for reads in self.reads.take(now).chunks(READS_PER_CALL_MAX) {
            self.links.send(route.ordinal, Call::Read(table, reads.to_vec()));
        }
    }
}

/// The lease.
impl ShardClient {
    fn acquire(&mut self, now: Duration) {
        if self.session.is_some() || now < self.acquire_at {
            return;
        }
        let Some(table) = self.identity.table() else { return };
        for route in self.links.to_leaders() {
            if self.identity.is_stranger(route.ordinal) {
                continue;
            }
            let proposal = Proposal::Acquire { lease: self.id, lessee: self.lessee.clone() };
            self.links.send(route.ordinal, Call::Propose(table, proposal));
            self.acquire_at = now + ACQUIRE_INTERVAL;
        }
    }

    /// Sends one command again and again, whose batch says how far the table had got.
    fn witness(&mut self, now: Duration) {
        let is_due = self.lease.stage == Stage::Witnessing && now >= self.acquire_at;
        let Some(session) = self.session.as_mut().filter(|_| is_due) else { return };
        if session.waiting_since().is_none() {
            // No hold has this slot.
            let close = Command::Close { slot: Slot(Slot::COUNT), was_admitted: false };
            session.submit(now, close, Purpose::Nothing);
        }
        for route in self.links.to_leaders() {
            let batch = session.oldest(now, self.id, self.clock.latest(now));
            self.links.send(route.ordinal, Call::Propose(session.table, Proposal::Batch(batch)));
        }
        self.acquire_at = now + ACQUIRE_INTERVAL;
    }

    fn keep_lease(&mut self, now: Duration) {
        let Some(number) = self.session.as_ref().map(Session::next_number) else { return };
        if self.answers.has_reports() {
            self.lease.hurry();
        } else if self.bills.has_reports() {
            self.lease.renew_soon();
        }
        if self.lease.begin_renewal(now) {
            let renew =
                Command::Renew(self.answers.take_reports(), Some(self.bills.take_reports()));
            self.submit(now, renew, Purpose::Renewal(now, number));
        }
        if self.lease.stage == Stage::Leaving && self.waits.wake_at().is_none() {
            self.lease.stage = Stage::Releasing;
            // Otherwise another gateway would write again what this one has just logged.
            if self.bills.has_reports() {
                let renew = Command::Renew(Vec::new(), Some(self.bills.take_last_reports()));
                self.submit(now, renew, Purpose::Nothing);
            }
            self.submit(now, Command::Release(self.id), Purpose::Nothing);
        }
    }

    fn handle_renewal(&mut self, now: Duration, asked_at: Duration, number: u64, renewal: Renewal) {
        self.lease.handle_renewal(asked_at, &renewal);
        self.clock.set(now, asked_at, renewal.time);
        // Only a process that runs can ask this, and it runs in that seat, so the others have ended.
        for predecessor in renewal.predecessors {
            self.submit(now, Command::Release(predecessor), Purpose::Nothing);
        }
        for key in renewal.cancelled {
            self.hear_of_revocation(now, key, number);
        }
        for unbilled in renewal.unbilled {
            self.bills.note_given();
            self.events.push(Event::Unbilled(Box::new(unbilled)));
        }
    }

    fn lose_lease(&mut self, loss: LeaseLoss) {
        match self.lease.stage {
            Stage::Serving => {
                self.lease.stage = Stage::Lost;
                self.events.push(Event::LeaseLost(loss));
            }
            Stage::Leaving | Stage::Releasing => self.lease.stage = Stage::Released,
            Stage::Witnessing => self.lease.stage = Stage::Lost,
            Stage::Released | Stage::Lost => {}
        }
    }

    /// The gateway has been told that it has lost its lease, here or in another shard.
    pub(super) fn stop(&mut self) {
        self.lease.stage = if self.is_ready() { Stage::Witnessing } else { Stage::Lost };
        self.events.drop_lease_losses();
    }

    pub(super) fn release(&mut self, now: Duration) {
        self.observe(now);
        if self.lease.stage == Stage::Serving {
            for key in Vec::from_iter(self.holds.keys().copied()) {
                self.close(now, key);
            }
            self.lease.stage =
                if self.session.is_some() { Stage::Leaving } else { Stage::Released };
        }
    }
}
