//! When a request may be refused, a stream end or wait, or a cancel fail.
//!
//! Each excuse lists the words of the manual that allow it, or the known issue that it stands for. A test
//! fails once those are gone, so an excuse goes with its issue's fix. It reads those of `baton chaos` too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Connection, ErrorCode, Outcome, Record};
use baton_lab::traffic::PlanId;
use baton_protocol::table::{Id, Shard};
use rustc_hash::FxHashMap;

use crate::Scenario;
use crate::clients::Naming;
use crate::faults::{Fault, Harm};
use crate::history::{History, Tenure};
use crate::ids::ProcessId;
use crate::reach::{EXCHANGE, RECOVERY, Reach};
use crate::spans::Spans;
use crate::world::World;

/// For so long a stream waits for the table.
const TABLE_PATIENCE: Duration = Duration::from_secs(30);

/// For so long a stream waits for workers, before it ends with an error and does not hang.
const PATIENCE: Duration = Duration::from_secs(60);

/// For how long a cancel must be remembered, and an ID after its request has ended.
pub(crate) const MEMORY: Duration = Duration::from_secs(60);

pub(crate) struct Excuses<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) history: &'a History,
    namings: &'a FxHashMap<PlanId, Naming>,
    /// One for each shard.
    shards: Vec<Reach<'a>>,
}

impl<'a> Excuses<'a> {
    pub(crate) fn new(scenario: &'a Scenario, world: &'a World) -> Self {
        let (setup, history) = (&scenario.setup, &world.history);
        let shards = (0..setup.table.shards).map(|it| Reach::new(setup, history, it)).collect();
        Self { scenario, history, namings: &world.clients.namings, shards }
    }

    /// The ID that was made up for the connection, if it brought none.
    fn made_up(&self, record: &Record, connection: &Connection) -> Option<Id> {
        self.namings[&record.id].made_up.filter(|_| connection.sent == record.connections[0].sent)
    }

    /// Of the shard that has the connection's ID.
    pub(crate) fn reach(&self, record: &Record, connection: &Connection) -> &Reach<'a> {
        self.shard_with(self.made_up(record, connection).unwrap_or(self.namings[&record.id].id()))
    }

    fn shard_with(&self, id: Id) -> &Reach<'a> {
        &self.shards[usize::from(Shard::of(id.key, self.shards.len() as u16).index)]
    }

    pub(crate) fn is_unlogged(&self, record: &Record) -> bool {
        self.namings[&record.id].is_unlogged()
    }

    /// The faults that the fleet may have felt in that time.
    pub(crate) fn faults_in(&self, time: Range<Duration>) -> impl Iterator<Item = &Fault> {
        self.history.faults.iter().filter(move |it| it.is_felt(&time, RECOVERY))
    }

    /// What is left of that time without what can hold up the connection's stream. Other gateways'
    /// faults never can, nor can the table's hold up an answer that is unlogged.
    /// - promises.md: "Within 10 s after an overload or a fault, the fleet is itself again"
    /// - promises.md: "A stream waits 30 s for the table"
    pub(crate) fn calm_parts(
        &self,
        record: &Record,
        connection: &Connection,
        time: Range<Duration>,
    ) -> Vec<Range<Duration>> {
        let gateway = ProcessId(connection.gateway);
        let faults = self.history.faults.iter();
        let faults = faults.filter(|it| self.concerns_streams(it, gateway, record.model));
        let faults = faults.map(|it| it.during.start..it.healed_at() + RECOVERY);
        let waits = self.reach(record, connection).delays(gateway);
        let waits = waits.iter().filter(|_| !self.is_unlogged(record));
        Spans::from_iter(faults.chain(waits)).gaps(&time)
    }

    /// Whether a fault is reason for `busy` or `unavailable` before an answer's first token.
    /// - promises.md: "Within 10 s after an overload or a fault, the fleet is itself again"
    /// - promises.md: "While a gateway cannot reach"
    pub(crate) fn may_refuse(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, time) = (ProcessId(connection.gateway), connection.sent..connection.ended);
        let is_felt = |it: &&Fault| {
            let is_a_gateways = it.victim().is_some_and(|it| self.scenario.setup.is_gateway(it));
            it.is_felt(&time, if is_a_gateways { it.recovery() } else { RECOVERY })
        };
        let mut faults = self.history.faults.iter().filter(is_felt);
        faults.any(|it| self.concerns_streams(it, gateway, record.model))
            || (connection.outcome == Outcome::Error(ErrorCode::Unavailable)
                && self.may_lack_the_table(record, connection))
    }

    /// Whether a resume may get `unavailable` in place of its 200. No fault of a worker is a reason.
    /// - promises.md: "While a gateway cannot reach"
    /// - deploying.md: "Last, it refuses resumes"
    pub(crate) fn may_refuse_a_resume(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, ended) = (ProcessId(connection.gateway), connection.ended);
        let has_drained = |it: &Tenure| {
            it.gateway == gateway
                && it.drained_at.min(it.stopped_at) <= ended
                && connection.sent <= it.during.end
        };
        self.history.tenures.iter().any(has_drained) || self.may_lack_the_table(record, connection)
    }

    fn may_lack_the_table(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, time) = (ProcessId(connection.gateway), connection.sent..connection.ended);
        let has_no_lease = self
            .history
            .tenure(gateway, time.end)
            .is_some_and(|it| self.may_lack_a_lease(it, time.start) || it.lapsed_at <= time.end);
        has_no_lease
            || (self.made_up(record, connection).is_none()
                && self.reach(record, connection).hindrances(gateway).meet(&time))
    }

    /// Whether the record's answer may have been served with no log.
    /// - promises.md: "is unlogged only while its gateway cannot reach the table"
    pub(crate) fn may_be_unlogged(&self, record: &Record) -> bool {
        let first = &record.connections[0];
        let time = first.sent..first.first_token.unwrap_or(first.ended);
        self.made_up(record, first).is_some()
            && self.reach(record, first).hindrances(ProcessId(first.gateway)).meet(&time)
    }

    /// Whether the connection may get `expired`. `rivals` have its ID and another body.
    /// - promises.md: "An answer is kept for 60 s after its last connection ends"
    /// - api.md: "A cancel drops the answer, and frees the ID after its own 60 s"
    pub(crate) fn may_have_expired(
        &self,
        record: &Record,
        connection: &Connection,
        rivals: &[&Record],
    ) -> bool {
        let (table, first) = (self.scenario.setup.table, &record.connections[0]);
        let earlier = record.connections.iter().filter(|it| it.tokens > 0);
        let read_at = earlier.map(|it| it.last_token).filter(|&at| at <= connection.sent);
        // The gateway has ended an answer a moment before its client has.
        let idle_since = read_at.max().unwrap_or(first.sent).saturating_sub(CANCEL_LIMIT);
        let resumed = record.connections.iter().filter(|it| it.position() == connection.resumed_at);
        let begun_at =
            resumed.filter_map(|it| it.first_token).filter(|&at| at <= connection.sent).max();
        let has_dropped_it = |cancel: Cancel| {
            let hits_until = match cancel.status {
                Some(200) => cancel.answered + CANCEL_LIMIT,
                Some(503) | None => cancel.sent + MEMORY,
                Some(_) => return false,
            };
            begun_at.is_some_and(|at| at <= hits_until) && cancel.sent + MEMORY <= connection.ended
        };
        let is_dropped =
            rivals.iter().chain([&record]).filter_map(|it| it.cancel).any(has_dropped_it)
                && may_be_freed(&[rivals, &[record]].concat(), record.due..connection.ended);
        let mut rivals = rivals.iter().flat_map(|it| &it.connections);
        let may_be_taken = rivals.any(|it| {
            it.sent <= connection.ended
                && idle_since + MEMORY <= it.ended.max(self.scenario.read_at(it))
        });
        let may_go_early = may_be_taken || table.disk_bytes.is_some();
        let kept_for = if may_go_early { MEMORY } else { table.keep_answers.max(MEMORY) };
        connection.tokens == 0
            && self.made_up(record, connection).is_none()
            && (self.is_unlogged(record) || is_dropped || idle_since + kept_for <= connection.ended)
    }

    /// Whether a stream that has begun may end with `unavailable`.
    /// - deploying.md: "Any still open or unread at the limit get `unavailable`"
    /// - promises.md: "After nine tenths of its lease"
    /// - promises.md: "A stream waits 30 s for the table"
    /// - known-issues.md: "a_stream_outlasts_over_a_minute_with_no_worker"
    pub(crate) fn may_give_up(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, ended) = (ProcessId(connection.gateway), connection.ended);
        // Its time to drain ends with any fault after which it is to be started again, or to be gone.
        let stops_it = |it: &Fault| {
            it.victim() == Some(gateway) && it.during.end.abs_diff(ended) < CANCEL_LIMIT
        };
        let is_draining = self.faults_in(ended..ended).any(|it| it.drains(gateway));
        // One that has joined the stream meanwhile is sent its log as soon as it is read.
        let has_had_nothing = |since: Duration| {
            connection.last_token <= since.max(self.scenario.read_at(connection)) + CANCEL_LIMIT
        };
        let has_starved = |since: Duration| {
            has_had_nothing(since) && self.calm_parts(record, connection, since..ended).is_empty()
        };
        let has_waited_for_the_table = |since: Duration| {
            let delays = self.reach(record, connection).delays(gateway);
            !self.is_unlogged(record)
                && has_had_nothing(since)
                && delays.after_a_gap(since, EXCHANGE) >= ended
        };
        (is_draining && self.history.faults.iter().any(stops_it))
            || self.history.tenure(gateway, ended).is_some_and(|it| it.lapsed_at <= ended)
            || ended.checked_sub(PATIENCE).is_some_and(has_starved)
            || ended.checked_sub(TABLE_PATIENCE).is_some_and(has_waited_for_the_table)
    }

    /// Whether a cancel may end with no 200. `records` are all that have its ID, with its own last.
    /// - promises.md: "It gets 503 only if the table does not answer"
    pub(crate) fn may_fail(&self, cancel: Cancel, records: &[&Record]) -> bool {
        let (gateway, time) = (ProcessId(cancel.gateway), cancel.sent..cancel.answered);
        let life = self.history.tenure(gateway, time.start);
        // The promise binds only a running gateway.
        let Some(life) = life.filter(|it| it.during.start < time.start && time.end < it.during.end)
        else {
            return matches!(cancel.status, None | Some(503));
        };
        let own = records.last().expect("a cancel has a record");
        let reach = self.shard_with(self.namings[&own.id].id());
        let mut connections = records.iter().flat_map(|it| &it.connections);
        // The gateway that an unlogged ID names is its holder for as long as it has its lease.
        let first = &own.connections[0];
        let maker = self.history.tenure(ProcessId(first.gateway), first.sent);
        let maker = maker.filter(|_| self.is_unlogged(own));
        cancel.status == Some(503)
            && (life.stopped_at.min(life.lapsed_at) <= time.end
                || self.may_lack_a_lease(life, time.start)
                || reach.delays(gateway).meet(&time)
                || maker.is_some_and(|it| reach.may_be_silent(it, &time))
                || connections.any(|it| self.may_hold_in_silence(reach, it, &time)))
    }

    /// Whether the gateway may have lost its lease then, for want of any shard.
    pub(crate) fn may_have_lapsed(&self, life: &Tenure) -> bool {
        self.shards.iter().any(|it| it.may_have_lapsed(life.gateway, life.lapsed_at))
    }

    fn may_lack_a_lease(&self, life: &Tenure, at: Duration) -> bool {
        self.shards.iter().any(|it| it.may_lack_a_lease(life, at))
    }

    /// Whether the table may count the connection's gateway as a holder in that time, and hear nothing
    /// from it.
    fn may_hold_in_silence(
        &self,
        reach: &Reach,
        connection: &Connection,
        time: &Range<Duration>,
    ) -> bool {
        let gateway = ProcessId(connection.gateway);
        let Some(life) = self.history.tenure(gateway, connection.sent) else { return false };
        let closed_at = connection.ended.max(self.scenario.read_at(connection));
        let is_closed = reach.heard_by(gateway, closed_at)
            < time.start.min(life.during.end).min(life.lapsed_at);
        connection.sent <= time.end && !is_closed && reach.may_be_silent(life, time)
    }

    /// Whether it touches that gateway, that model's workers, or anything that it needs to use them.
    fn concerns_streams(&self, fault: &Fault, gateway: ProcessId, model: u64) -> bool {
        let setup = &self.scenario.setup;
        let is_its_own = |it| setup.model_of(it) == Some(model);
        let has_workers =
            |side: &BTreeSet<_>| side.iter().any(|&it| setup.is_worker(it) && is_its_own(it));
        let is_a_bystander = |it| it != gateway && !is_its_own(it);
        match (&fault.harm, fault.sides()) {
            (_, Some((one, other))) => {
                (has_workers(one) && has_workers(other))
                    || setup
                        .workers()
                        .any(|worker| is_its_own(worker) && fault.parts(worker, gateway))
            }
            (Harm::Restore { .. } | Harm::SlowDisk(..), _) => false,
            (&Harm::Nic { decode, .. }, _) => is_its_own(decode),
            (Harm::Unlist(nodes), _) => has_workers(nodes),
            (&Harm::CutFromList(node), _) => node == gateway,
            _ => !fault.victim().is_some_and(is_a_bystander),
        }
    }
}

/// Whether a cancel's minute may have ended in that time. `records` are all that have its ID.
pub(crate) fn may_be_freed(records: &[&Record], time: Range<Duration>) -> bool {
    let mut cancels = records.iter().filter_map(|it| it.cancel);
    cancels.any(|it| it.sent + MEMORY <= time.end && time.start + MEMORY <= time.end + CANCEL_LIMIT)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use baton_lab::zones::ZoneFailure;

    use super::*;
    use crate::cancel_tests::{FIRST, SECOND};
    use crate::setup::Engine;

    /// The zone of the first gateway has the only workers. From 2 s on, that gateway's zone is an island.
    fn stream_on_an_island(gateway: ProcessId, seconds: u64) -> Scenario {
        let mut scenario = Scenario::roomy(3, 3).streaming(gateway, 500..501, 8, None);
        scenario.setup.zones = 3;
        let during = Duration::from_secs(2)..Duration::from_secs(seconds);
        scenario.faults = scenario.setup.fail_zone(gateway.0, ZoneFailure::Island, during);
        scenario
    }

    /// Whether the first connection could have ended with `unavailable` in that second.
    fn may_give_up(scenario: &Scenario, second: u64) -> bool {
        let (world, mut records) = scenario.play();
        records[0].connections.truncate(1);
        let first = &mut records[0].connections[0];
        (first.last_token, first.ended) = (Duration::from_secs(2), Duration::from_secs(second));
        Excuses::new(scenario, &world).may_give_up(&records[0], &records[0].connections[0])
    }

    #[test]
    fn the_manual_still_says_what_each_excuse_quotes() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        for judge in ["tools/sim/src", "tools/lab/src/check", "tools/lab/src/chaos/judge"] {
            let files = fs::read_dir(root.join(judge)).unwrap().map(|it| it.unwrap().path());
            let files = files.filter(|it| it.is_file());
            let source = String::from_iter(files.map(|it| fs::read_to_string(it).unwrap()));
            let items = source
                .lines()
                .filter_map(|it| it.trim_start_matches([' ', '/']).strip_prefix("- "));
            let quotes = Vec::from_iter(items.filter_map(|it| it.split_once(".md: \"")));
            assert!(!quotes.is_empty(), "{judge}");
            for (page, words) in quotes {
                let text = fs::read_to_string(root.join(format!("docs/{page}.md"))).unwrap();
                let words = words.trim_end_matches('"');
                assert!(
                    text.contains(words),
                    "{page}.md no longer says {words:?}: delete its excuse in {judge}"
                );
            }
        }
    }

    #[test]
    fn on_an_island_a_stream_may_fail_only_once_it_has_waited_for_30_seconds() {
        for gateway in [FIRST, SECOND] {
            assert!(may_give_up(&stream_on_an_island(gateway, 40), 32));
            assert!(!may_give_up(&stream_on_an_island(gateway, 40), 31));
            assert!(!may_give_up(&stream_on_an_island(gateway, 7), 5));
            assert!(!may_give_up(&stream_on_an_island(gateway, 7), 32));
        }
    }

    /// Its decode has died, and its gateway has been frozen since before that one was back.
    #[test]
    fn an_answer_whose_gateway_is_frozen_goes_on_elsewhere_and_there_too() {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 500..501, 5, None).duplicated_after(14_000);
        scenario.setup.engine = Engine::Vllm;
        for worker in scenario.setup.workers() {
            scenario = scenario.with(2000..4000, Harm::Kill(worker));
        }
        let record = &scenario.with(3000..20_000, Harm::Freeze(SECOND)).records()[0];
        assert!(matches!(record.connections[0].outcome, Outcome::Finished(_)));
        assert!(matches!(record.connections[1].outcome, Outcome::Finished(_)));
    }

    #[test]
    fn a_resumed_stream_outlasts_five_seconds_on_an_island() {
        let mut scenario = stream_on_an_island(FIRST, 7);
        scenario.scripts[0].first_gateway = Some(SECOND);
        scenario.scripts[0].plan.conduct.retry_after_tokens = Some(2);
        let resume = &scenario.records()[0].connections[1];
        assert!(matches!(resume.outcome, Outcome::Finished(_)), "{resume:?}");
    }
}
