//! Runs a scenario to its end, and says what went wrong.
//!
//! The lab's checker holds the records to the promises, as it would a real fleet's. What is added
//! here is what only a simulation knows: whether each error had a cause, and what the nodes hold.

use std::ops::Range;
use std::time::Duration;

use baton_lab::check::{CANCEL_LIMIT, Checker, Promise, RECLAIM_LIMIT, Reclaim, Status};
use baton_lab::record::{Cancel, Connection, ErrorCode, Fate, Outcome, Record};
use baton_lab::traffic::{CancelBy, Class, Conduct, Part, Plan, PlanId, Speaker, Tenant};
use baton_model::pages_for;
use baton_protocol::Role;
use baton_transport::FenceKind;

use crate::clients::{Clients, Script};
use crate::excuses::{Excuses, MEMORY, may_be_freed};
use crate::faults::{Fault, Harm};
use crate::history::History;
use crate::ids::ProcessId;
use crate::minutes::is_known;
use crate::reach::{RECOVERY, RENEWAL};
use crate::world::{WAIT_STEP, World};
use crate::{Hits, Scenario};

/// Revoking waits for nobody, so it is held to much less than the promise allows.
const REVOKE_RECLAIM_LIMIT: Duration = Duration::from_secs(2);

/// For a pool of four pages to serve all that queued up for it.
const FINISH_LIMIT: Duration = Duration::from_secs(600);

/// Time enough for a stream to wait for room as a new request would, and to be prefilled again.
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// For the table to open a resume's ID, and to send its log.
const CONFIRMATION_MAX: Duration = Duration::from_secs(1);

/// For replicas that have all healed to rejoin, or to be trusted, and to elect a leader.
const TABLE_RECOVERY: Duration = Duration::from_secs(10);

/// The table reserves room for so many tokens of an answer. A longer one may have to wait for more.
const RESERVED_TOKENS: u32 = 4096;

/// What came of a scenario.
pub struct Run {
    pub checker: Checker,
    pub hits: Hits,
    pub requests: usize,
    /// Between two tokens, on any connection.
    pub longest_gap: Duration,
    /// The same for the same seed, and almost surely for nothing else.
    pub fingerprint: u64,
    /// Empty if all was well.
    pub problems: Vec<String>,
}

impl Scenario {
    /// Its world before anything has happened, with the requests and the faults on the agenda.
    pub(crate) fn world(&self, logs: bool) -> World {
        let mut clients = Clients::new(self.setup.gateways, Range::default());
        (clients.keeps_records, clients.keeps_samples) = (true, true);
        clients.engine = self.setup.engine;
        let mut world = World::new(self.seed, self.setup, clients, &self.faults);
        world.logs = logs;
        world.clients.add(self.scripts.clone().into_iter(), &mut world.network);
        world
    }

    /// With `logs`, prints every event. A broken invariant, in a node or in its memory, panics.
    pub fn run(&self, logs: bool) -> Run {
        let mut world = self.world(logs);
        let healed_at = self.faults.iter().map(Fault::healed_at).max().unwrap_or_default();
        let last_due = self.scripts.last().map_or(Duration::ZERO, |script| script.plan.due);
        world.run_until(healed_at);
        let reclaim = world.await_clients(last_due);
        world.clients.give_up(world.now());
        let records = std::mem::take(&mut world.clients.tally.records);

        let mut problems = world.await_idle();
        world.run_until(healed_at + RECOVERY);
        problems.extend(world.await_table());
        if self.setup.table.disk_bytes.is_some() {
            // Nothing makes room before the last answer has had its minute.
            world.run_until(world.now() + MEMORY + RECOVERY);
        }
        problems.extend(self.probe(&mut world));
        problems.extend(world.await_idle());
        if self.setup.fence == FenceKind::Revoke && reclaim.after > REVOKE_RECLAIM_LIMIT {
            problems.push(format!("revoking took too long: {reclaim:?}"));
        }
        let hits = world.hits();
        // A write that a flipped bit misdirects spoils two pages: the one it hits, and its own.
        if hits.seal_failures - hits.host_seal_failures > 2 * hits.page_bits_flipped {
            problems.push("a seal failed, so a fence did".into());
        }
        // Under the drain fence, the page that it hits may be waiting to be saved.
        let may_have_saved_damage =
            self.setup.fence == FenceKind::Drain && hits.page_bits_flipped > 0;
        if hits.host_seal_failures > 0 && hits.host_bits_flipped == 0 && !may_have_saved_damage {
            problems
                .push("a page of host memory failed its check, though nothing harmed it".into());
        }
        let excuses = Excuses::new(self, &world);
        problems.extend(losses_without_cause(&excuses, &world.history));
        let checker = self.check(&records, &excuses, reclaim, &mut problems);
        problems.extend(self.check_answers(&records, &world));
        let connections = records.iter().flat_map(|record| &record.connections);
        let longest_gap = connections.map(|it| it.longest_gap.length).max().unwrap_or_default();
        Run {
            checker,
            hits,
            requests: records.len(),
            longest_gap,
            fingerprint: world.fingerprint,
            problems,
        }
    }

    fn check(
        &self,
        records: &[Record],
        excuses: &Excuses,
        reclaim: Reclaim,
        problems: &mut Vec<String>,
    ) -> Checker {
        let outages = self.faults.iter().filter_map(|fault| fault.outage(&self.setup));
        let mut checker = Checker::excusing(outages.collect());
        // It gets the connections that a cancel which may be forgotten must still end. So that
        // excuse takes nothing else from `checker`.
        let mut cancels = checker.clone();
        checker.reclaim = Some(reclaim);
        for record in records {
            let rivals = self.rivals(record, records);
            self.find_causes(record, &rivals, records, excuses, problems);
            let mut bound = record.clone();
            if let Some(cancel) = record.cancel {
                let forgotten_at = cancel.answered + MEMORY;
                bound.connections.retain(|it| self.read_at(it) <= forgotten_at);
            }
            if bound.connections.iter().any(|it| self.outlasts_its_end(&bound, it)) {
                problems.push(format!("a stream outlasted its cancel or its deadline: {record:?}"));
            }
            let mut whole = self.without_clashes(record, &rivals);
            if bound.connections.len() < whole.connections.len() {
                whole.cancel.iter_mut().for_each(|cancel| cancel.status = None);
                cancels.add(&bound);
            }
            checker.add(&whole);
        }

        use Promise::{P1, P2, P3, P4, P5};
        let duties = [P1, P2, P3, P4, P5].map(|promise| (&checker, promise));
        for (checker, promise) in duties.into_iter().chain([(&cancels, P2)]) {
            let verdict = checker.verdict(promise);
            if verdict.status == Status::Broken {
                problems.push(format!("{verdict}: {:?}", verdict.example(&checker.examples)));
            }
        }
        checker
    }

    /// The checker knows of no other body, so it takes a conflict for a refused retry, as it does any
    /// `expired`. Nor does it know that an ID may have a new answer after a cancel's minute.
    fn without_clashes(&self, record: &Record, rivals: &[&Record]) -> Record {
        let (with_its_id, mut whole) = ([rivals, &[record]].concat(), record.clone());
        for connection in &mut whole.connections {
            let may_clash =
                !rivals.is_empty() && connection.outcome == Outcome::Error(ErrorCode::Conflict);
            if may_clash || connection.outcome == Outcome::Error(ErrorCode::Expired) {
                connection.outcome = Outcome::Error(ErrorCode::Other);
            }
            let is_another_reading =
                self.read_at(connection) > record.due && record.conduct.duplicate_after.is_some();
            if is_another_reading && may_be_freed(&with_its_id, record.due..connection.ended) {
                connection.flaw = None;
            }
        }
        whole
    }

    /// `rivals` are the records with the same ID and another body.
    fn find_causes(
        &self,
        record: &Record,
        rivals: &[&Record],
        all: &[Record],
        excuses: &Excuses,
        problems: &mut Vec<String>,
    ) {
        for connection in &record.connections {
            if !self.may_end_so(record, connection, rivals, all, excuses) {
                let Connection { outcome, gateway, sent, ended, .. } = connection;
                let time = sent..ended;
                problems.push(format!(
                    "{outcome:?} without cause at {gateway} in {time:?}: {record:?} beside {rivals:?}"
                ));
            }
            if self.is_late_for_its_200(record, connection, excuses) {
                problems.push(format!("a resume waited for its 200 without cause: {record:?}"));
            }
            let pauses =
                pauses(connection).flat_map(|it| excuses.calm_parts(record, connection, it));
            let is_long = |it: &Range<Duration>| it.end.saturating_sub(it.start) > PAUSE_MAX;
            let lacks_room = |it: &Range<Duration>| {
                self.was_decode_full(record, it.clone(), all)
                    || (connection.position() >= RESERVED_TOKENS
                        && self.could_fill_the_table(it.start, all))
            };
            for pause in pauses.filter(|it| is_long(it) && !lacks_room(it)) {
                problems.push(format!("a reader waited without cause in {pause:?}: {record:?}"));
            }
        }
        if excuses.is_unlogged(record) && !excuses.may_be_unlogged(record) {
            problems.push(format!("an answer was unlogged without cause: {record:?}"));
        }
        if let Some(rival) = rivals.iter().find(|it| was_let_in_beside(record, it)) {
            problems.push(format!("one ID had two bodies: {record:?} after {rival:?}"));
        }
        let is_one_too_many = |cancel: Cancel| {
            cancel.status == Some(429)
                && record.first_token().is_none_or(|at| at > cancel.sent)
                && self.could_fill_the_table(cancel.answered, all)
        };
        if let Some(cancel) = record.cancel
            && cancel.status != Some(200)
            && !is_one_too_many(cancel)
            && !excuses.may_fail(cancel, &[rivals, &[record]].concat())
        {
            problems.push(format!("{cancel:?} failed without cause: {record:?}"));
        }
    }

    /// A resume's status waits for the table, and for no worker.
    fn is_late_for_its_200(
        &self,
        record: &Record,
        connection: &Connection,
        excuses: &Excuses,
    ) -> bool {
        let gateway = ProcessId(connection.gateway);
        let answered_at = connection.accepted.unwrap_or(connection.ended);
        let wait =
            answered_at.min(connection.sent + self.setup.conditions.resume_parse_time)..answered_at;
        let delays = excuses.reach(record, connection).delays(gateway);
        let is_cut_off =
            |it: &Fault| matches!(it.harm, Harm::CutFromClients(cut) if cut == gateway);
        connection.resumed_at > 0
            && !excuses.faults_in(wait.clone()).any(is_cut_off)
            && delays
                .gaps(&wait)
                .iter()
                .any(|it| it.end.saturating_sub(it.start) > CONFIRMATION_MAX)
    }

    /// Whatever else befalls a request that has been admitted, it only pauses.
    fn may_end_so(
        &self,
        record: &Record,
        connection: &Connection,
        rivals: &[&Record],
        all: &[Record],
        excuses: &Excuses,
    ) -> bool {
        let Outcome::Error(code) = connection.outcome else {
            return !matches!(connection.outcome, Outcome::Open | Outcome::Malformed);
        };
        let mut faults = excuses.faults_in(connection.sent..connection.ended);
        match code {
            ErrorCode::Busy => {
                connection.position() == 0
                    && (excuses.may_refuse(record, connection)
                        || self.could_fill_the_table(connection.ended, all)
                        || self.was_loaded(record, connection, all))
            }
            ErrorCode::Integrity => faults.any(|fault| fault.damages_pages(&self.setup)),
            ErrorCode::Unavailable if connection.position() == 0 => {
                excuses.may_refuse(record, connection)
            }
            ErrorCode::Unavailable if connection.accepted.is_none() => {
                excuses.may_refuse_a_resume(record, connection)
            }
            ErrorCode::Unavailable => excuses.may_give_up(record, connection),
            ErrorCode::Timeout => {
                record.conduct.timeout.is_some_and(|it| connection.ended >= connection.sent + it)
            }
            ErrorCode::Cancelled => {
                excuses.may_be_barred(&[rivals, &[record]].concat(), connection)
            }
            ErrorCode::Conflict => {
                connection.tokens == 0
                    && (rivals.iter().any(|it| excuses.may_keep_out(it, connection))
                        || (connection.resumed_at > 0
                            && may_be_freed(rivals, record.due..connection.ended)))
            }
            ErrorCode::Expired => excuses.may_have_expired(record, connection, rivals),
            ErrorCode::TooLarge => {
                let tokens = record.prompt_tokens + self.script(record).plan.max_tokens - 1;
                connection.position() == 0
                    && pages_for(tokens as usize) > self.setup.decode_pages as usize
            }
            _ => false,
        }
    }

    /// The checker times no connection that ever met a frozen gateway, and would pass an answer
    /// that is short enough to end in time. But a 200 holds for those too.
    fn outlasts_its_end(&self, record: &Record, connection: &Connection) -> bool {
        let confirmed = record.cancel.filter(|it| it.status == Some(200));
        let is_served = confirmed.zip(connection.first_token).is_some_and(|(cancel, _)| {
            connection.sent > cancel.answered
                || connection.last_token > cancel.answered.max(cancel.sent + CANCEL_LIMIT)
        });
        let gateways = [connection.gateway, confirmed.map_or(connection.gateway, |it| it.gateway)];
        let sent = self.read_at(connection);
        let stop = record.stop_of(&Connection { sent, ..connection.clone() }, record.cancel);
        is_served
            || stop.is_some_and(|it| {
                connection.ended > self.thawed(&gateways, it, CANCEL_LIMIT) + CANCEL_LIMIT
            })
    }

    /// A request that is sent to a frozen gateway arrives at the thaw.
    pub(crate) fn read_at(&self, connection: &Connection) -> Duration {
        let trip = self.setup.conditions.latency + self.setup.conditions.jitter;
        self.thawed(&[connection.gateway], connection.sent, trip)
    }

    /// From when those gateways next run for that long with no freeze.
    pub(crate) fn thawed(
        &self,
        gateways: &[usize],
        mut time: Duration,
        length: Duration,
    ) -> Duration {
        let outages = || self.faults.iter().filter_map(|fault| fault.outage(&self.setup));
        while let Some(outage) = outages().find(|it| {
            it.during.end > time && gateways.iter().any(|&at| it.meets(at, time, time + length))
        }) {
            time = outage.during.end;
        }
        time
    }

    pub(crate) fn script(&self, record: &Record) -> &Script {
        &self.scripts[record.id.0 as usize]
    }

    /// The records with the same ID and another body.
    pub(crate) fn rivals<'a>(&self, record: &Record, all: &'a [Record]) -> Vec<&'a Record> {
        let clashes = |other: &&Record| {
            record.id != other.id
                && record.tenant == other.tenant
                && self.script(record).request_id == self.script(other).request_id
        };
        all.iter().filter(clashes).collect()
    }

    /// A fleet that has healed must serve a request for each model, and then a cancel, at every gateway.
    fn probe(&self, world: &mut World) -> Vec<String> {
        let cancel = Some((Duration::ZERO, CancelBy::Api));
        // Cancels go last, as the pages that they quarantine may be the whole pool.
        let is_member = |&gateway: &ProcessId| !self.faults.iter().any(|it| it.removes(gateway));
        let members = || self.setup.with_role(Role::Gateway).filter(is_member);
        let everywhere = |model, cancel| members().map(move |gateway| (gateway, model, cancel));
        let requests = self.setup.models.seeds().flat_map(|model| everywhere(model, None));
        for (gateway, model, cancel) in requests.chain(everywhere(0, cancel)) {
            let plan = Plan {
                id: PlanId(u64::MAX - world.clients.tally.records.len() as u64),
                due: world.now(),
                tenant: Tenant(0),
                model,
                class: Class::Interactive,
                prompt: vec![Part::Role(Speaker::User)],
                max_tokens: 1,
                ignore_eos: true,
                conduct: Conduct { cancel, ..Conduct::default() },
            };
            let script = Script { gateway: Some(gateway), ..plan.into() };
            world.clients.add([script].into_iter(), &mut world.network);
            world.wait(RECOVERY, |world| world.clients.are_done());
            world.clients.give_up(world.now());
        }
        let went_well = |record: &&Record| match record.cancel {
            Some(cancel) => cancel.status == Some(200),
            None => record.fate() == Fate::Complete && record.flaws().next().is_none(),
        };
        let failed = world.clients.tally.records.iter().filter(|record| !went_well(record));
        failed.map(|record| format!("the fleet did not recover: {record:?}")).collect()
    }
}

/// While an ID is known with one body, or is cancelled, no other gets a token, whatever has gone wrong.
fn was_let_in_beside(record: &Record, rival: &Record) -> bool {
    let mut first_tokens = record.connections.iter().filter_map(|it| it.first_token);
    let is_barred = |it: &Connection| {
        let confirmed = rival.cancel.filter(|it| it.status == Some(200));
        confirmed.zip(it.first_token).is_some_and(|(cancel, served_at)| {
            cancel.answered < it.sent && served_at < cancel.answered + MEMORY
        })
    };
    first_tokens.any(|at| rival.connections.iter().any(|it| is_known(it, at)))
        || record.connections.iter().any(is_barred)
}

/// A lease may be lost only with the table, and a write fail only on a disk that something else has filled.
fn losses_without_cause(excuses: &Excuses, history: &History) -> Vec<String> {
    let lapses = history.tenures.iter().filter(|it| it.lapsed_at < it.stopped_at);
    let leases = lapses
        .filter(|it| !excuses.may_have_lapsed(it))
        .map(|it| format!("{:?} lost its lease without cause at {:?}", it.gateway, it.lapsed_at));
    let was_filled = |&&(replica, at): &&(ProcessId, Duration)| {
        let fills_it = |it: &Fault| matches!(it.harm, Harm::FillDisk(full) if full == replica);
        history.faults.iter().any(|it| fills_it(it) && it.is_felt(&(at..at), Duration::ZERO))
    };
    let writes = history.failed_writes.iter().filter(|it| !was_filled(it));
    let writes = writes.map(|(replica, at)| format!("{replica:?} filled its own disk at {at:?}"));
    leases.chain(writes).collect()
}

/// Between tokens, after the last, and before a resume's first. The checker times the wait for an answer's first.
fn pauses(connection: &Connection) -> impl Iterator<Item = Range<Duration>> {
    let Connection { accepted, first_token, longest_gap: gap, last_token, ended, .. } = *connection;
    let resumed = accepted.filter(|_| connection.resumed_at > 0);
    let resumed = resumed.map(|at| at..first_token.unwrap_or(ended));
    let pauses =
        first_token.map(|first| [gap.began.max(first)..gap.began + gap.length, last_token..ended]);
    pauses.into_iter().flatten().chain(resumed)
}

impl World {
    /// Waits for each shard to have a leader, and for any gateway that has lost its lease to start again.
    fn await_table(&mut self) -> Option<String> {
        let waited = self.wait(TABLE_RECOVERY, Self::has_leaders);
        if !waited.is_zero() {
            self.run_until(self.now() + 3 * RENEWAL);
        }
        (waited > TABLE_RECOVERY).then(|| "the ID table did not recover".into())
    }

    /// Runs from the healing until the clients are done. Every page is timed from the healing or,
    /// if it came later, from its entering quarantine. Once the last request is due, the whole
    /// quarantine must also empty in time.
    pub(crate) fn await_clients(&mut self, last_due: Duration) -> Reclaim {
        let (healed_at, mut longest) = (self.now(), Duration::ZERO);
        let mut watch = |world: &Self| {
            longest = longest.max(world.longest_quarantine().min(world.now() - healed_at));
        };
        while self.now() < last_due {
            self.run_until(last_due.min(self.now() + WAIT_STEP));
            watch(self);
        }
        let emptied_after = self.wait(RECLAIM_LIMIT, |world| {
            watch(world);
            world.pages_quarantined() == 0
        });
        let pages_left = self.pages_quarantined();
        self.wait(FINISH_LIMIT, |world| {
            watch(world);
            world.clients.are_done()
        });
        Reclaim { pages_left, after: emptied_after.max(longest) }
    }

    pub(crate) fn await_reclaim(&mut self) -> Reclaim {
        let after = self.wait(RECLAIM_LIMIT, |world| world.pages_quarantined() == 0);
        Reclaim { pages_left: self.pages_quarantined(), after }
    }

    /// With no client left, every node must let go of everything. Names those that do not.
    pub(crate) fn await_idle(&mut self) -> Vec<String> {
        self.wait(RECLAIM_LIMIT, |world| world.shells().all(|(_, it)| it.leftovers().is_none()));
        let leftovers = self.shells().filter_map(|(member, it)| Some((member, it.leftovers()?)));
        leftovers.map(|(member, what)| format!("{} still holds {what}", member.name)).collect()
    }
}
