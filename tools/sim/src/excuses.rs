//! When a request may be refused, a stream end or wait, or a cancel fail.
//!
//! Each excuse lists the words of the manual that allow it, or the known issue that it stands for. A test
//! fails once those are gone, so an excuse goes with its issue's fix. It reads those of `baton chaos` too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::check::{CANCEL_LIMIT, FIRST_TOKEN_LIMIT};
use baton_lab::record::{Cancel, Connection, ErrorCode, Fate, Outcome, Record};

use crate::Scenario;
use crate::faults::{Fault, Harm};
use crate::history::{History, Tenure};
use crate::ids::ProcessId;
use crate::reach::{RECOVERY, Reach};
use crate::setup::Engine;
use crate::spans::Spans;

/// For so long after its gateway is lost, a stream can be resumed without being generated again.
const RESUMABLE: Duration = Duration::from_secs(30);

/// For so long a stream waits for workers, before it ends with an error and does not hang.
const PATIENCE: Duration = Duration::from_secs(60);

/// For so long after a stream is placed anew, a token may still be from its earlier place.
const TOKENS_IN_FLIGHT: Duration = Duration::from_millis(50);

/// For how long a cancel must be remembered, and an ID after its request has ended.
pub(crate) const MEMORY: Duration = Duration::from_secs(60);

pub(crate) struct Excuses<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) history: &'a History,
    pub(crate) reach: Reach<'a>,
}

impl<'a> Excuses<'a> {
    pub(crate) fn new(scenario: &'a Scenario, history: &'a History) -> Self {
        Self { scenario, history, reach: Reach::new(&scenario.setup, history) }
    }

    /// The faults that the fleet may have felt in that time.
    pub(crate) fn faults_in(&self, time: Range<Duration>) -> impl Iterator<Item = &Fault> {
        self.history.faults.iter().filter(move |it| it.is_felt(&time, RECOVERY))
    }

    /// What is left of that time without what can hold up the connection's stream. Other gateways'
    /// faults never can. The table's can only if the stream has to move: for a fault, or for a retry.
    /// - promises.md: "Within 10 s after an overload or a fault, the fleet is itself again"
    /// - id-table.md: "It cannot move"
    pub(crate) fn calm_parts(
        &self,
        record: &Record,
        connection: &Connection,
        time: Range<Duration>,
    ) -> Vec<Range<Duration>> {
        let gateway = ProcessId(connection.gateway);
        let faults = self
            .history
            .faults
            .iter()
            .filter(|it| self.concerns_streams(it, gateway, record.model));
        let faults = Spans::from_iter(faults.map(|it| it.during.start..it.healed_at() + RECOVERY));
        let must_move = |span: &Range<Duration>| {
            let is_open_then = |it: &Connection| {
                it.sent <= span.end
                    && span.start <= it.ended.max(self.scenario.read_at(it)) + RECOVERY
            };
            faults.meet(span)
                || record
                    .connections
                    .iter()
                    .any(|it| !std::ptr::eq(it, connection) && is_open_then(it))
        };
        let stills = self.unswappable(gateway);
        let waits = stills.iter().filter(must_move);
        Spans::from_iter(faults.iter().chain(waits)).gaps(&time)
    }

    /// When that gateway may be unable to swap an answer's owner.
    fn unswappable(&self, gateway: ProcessId) -> Spans {
        self.reach.hindrances(gateway).iter().chain(self.reach.refusing_ids().iter()).collect()
    }

    /// Whether a fault is reason for `busy` or `unavailable` before the first token.
    /// - promises.md: "Within 10 s after an overload or a fault, the fleet is itself again"
    /// - promises.md: "While a gateway cannot reach the table, or the table is new"
    pub(crate) fn may_refuse(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, time) = (ProcessId(connection.gateway), connection.sent..connection.ended);
        let first = &record.connections[0];
        let is_made_up = self.scenario.script(record).brings_no_id;
        let brings_an_id = !is_made_up || !std::ptr::eq(connection, first);
        // Duplicates at one gateway share a request, and so its wait for the table.
        // A resume needs no word from its ID's maker.
        let mut joined = record.connections.iter().filter(|it| {
            (it.gateway, it.resumed_at) == (gateway.0, 0)
                && (it.ended == time.end || (it.tokens == 0 && time.contains(&it.ended)))
        });
        let is_felt = |it: &&Fault| {
            let is_a_gateways = it.victim().is_some_and(|it| self.scenario.setup.is_gateway(it));
            it.is_felt(&time, if is_a_gateways { it.recovery() } else { RECOVERY })
        };
        let is_unavailable = connection.outcome == Outcome::Error(ErrorCode::Unavailable);
        let has_no_lease = self.history.tenure(gateway, time.end).is_some_and(|it| {
            self.reach.may_lack_a_lease(it, time.start) || it.lapsed_at <= time.end
        });
        self.history
            .faults
            .iter()
            .filter(is_felt)
            .any(|it| self.concerns_streams(it, gateway, record.model))
            || (is_unavailable && has_no_lease)
            || (is_unavailable
                && brings_an_id
                && (self.reach.hindrances(gateway).meet(&time)
                    || self.reach.refusing_ids().meet(&time)
                    || (is_made_up
                        && joined.any(|it| self.may_be_unannounced(record, &(it.sent..time.end))))))
    }

    /// Whether no log of the answer may be within reach. A sampled answer's retry is then an error. The
    /// fake model's is late, if generating the answer again takes longer than a first token may.
    /// - known-issues.md: "a_sampled_answer_with_no_backup_outlives_its_gateway_and_its_decode"
    /// - promises.md: "For 30 s after a gateway dies or is cut off"
    /// - known-issues.md: "a resume waits longer than Z3 or P5 allow"
    pub(crate) fn may_have_nothing_left(&self, record: &Record, retry: &Connection) -> bool {
        let (setup, gateway) = (&self.scenario.setup, ProcessId(retry.gateway));
        let is_lost_since = |since: Duration| {
            self.faults_in(since..retry.ended)
                .any(|it| self.concerns_streams(it, gateway, record.model))
        };
        match setup.engine {
            Engine::Fake => {
                setup.profile.step(1, 0) * retry.resumed_at > FIRST_TOKEN_LIMIT / 2
                    && resumed_from(record, retry).is_some_and(|it| {
                        retry.ended > it.last_token + RESUMABLE || is_lost_since(it.last_token)
                    })
            }
            // A gateway that has had the answer keeps its log, so that one must be lost too.
            Engine::Sampling => {
                record.connections.iter().any(|earlier| {
                    let (owner, since) = (ProcessId(earlier.gateway), earlier.sent);
                    let is_away =
                        |it: &Fault| it.victim() == Some(owner) || it.parts(owner, gateway);
                    let life = self.history.tenure(owner, since);
                    let has_given_up = earlier.tokens > 0
                        && earlier.ended <= retry.ended
                        && earlier.outcome == Outcome::Error(ErrorCode::Unavailable);
                    // One that has gone on since may have been waiting for a worker then.
                    let gap = earlier.longest_gap;
                    let was_paused = (gap.began..gap.began + gap.length).contains(&retry.sent);
                    let last_token = if was_paused { gap.began } else { earlier.last_token };
                    let hides_a_holder = |it: &Fault| {
                        let gateways = (0..setup.gateways).map(ProcessId);
                        let mut holders =
                            gateways.filter(|&it| setup.zone_of(it) != setup.zone_of(owner));
                        holders.any(|holder| it.parts(owner, holder))
                    };
                    let has_a_backup = setup.zone_of(owner) != setup.zone_of(gateway)
                        && !self
                            .faults_in(since..earlier.first_token.unwrap_or(since))
                            .any(hides_a_holder)
                        && retry.ended < last_token.max(since) + MEMORY
                        && self.is_only_zone_at_fault(setup.zone_of(owner), since..retry.ended);
                    !std::ptr::eq(earlier, retry)
                        && !has_a_backup
                        && since <= retry.ended
                        && is_lost_since(last_token.max(since).min(retry.sent))
                        && life.is_some_and(|it| {
                            it.during.end.min(it.lapsed_at) <= retry.ended
                                || has_given_up
                                || self.faults_in(retry.sent..retry.ended).any(is_away)
                        })
                })
            }
        }
    }

    /// Whether all the nodes outside that zone were well in that time, and in touch with each other.
    fn is_only_zone_at_fault(&self, zone: usize, time: Range<Duration>) -> bool {
        let inside = self.scenario.setup.in_zone(zone);
        self.faults_in(time).all(|it| match (&it.harm, it.sides()) {
            (_, Some((one, other))) => one.is_subset(&inside) || other.is_subset(&inside),
            (Harm::Unlist(nodes), _) => nodes.is_subset(&inside),
            (Harm::CutFromList(node), _) => inside.contains(node),
            _ => it.victim().is_some_and(|it| inside.contains(&it)),
        })
    }

    /// Whether the sample that a resume has the start of may have been forgotten, and so another drawn.
    /// - promises.md: "Until 60 s after it ends"
    pub(crate) fn may_resume_a_forgotten_sample(
        &self,
        record: &Record,
        resume: &Connection,
    ) -> bool {
        self.scenario.setup.engine == Engine::Sampling
            && resumed_from(record, resume).is_some_and(|it| !self.is_known(it, resume.ended))
    }

    /// Whether a connection at another gateway may have taken the answer over. A sampled answer can go
    /// on at only one. But there it must go on.
    /// - promises.md: "Of simultaneous duplicates, one completes"
    pub(crate) fn may_be_taken(&self, record: &Record, connection: &Connection) -> bool {
        let time = connection.sent..connection.ended;
        let is_a_rival = |it: &Connection| {
            let left_at = it.ended.max(self.scenario.read_at(it)) + CANCEL_LIMIT;
            let is_refused = it.tokens == 0
                && matches!(it.outcome, Outcome::Error(ErrorCode::Busy | ErrorCode::Unavailable));
            it.gateway != connection.gateway
                && it.sent <= time.end
                && time.start <= left_at
                && !is_refused
                && (it.tokens > 0 || record.fate() != Fate::Busy)
        };
        self.scenario.setup.engine == Engine::Sampling && record.connections.iter().any(is_a_rival)
    }

    /// Whether a stream that has begun may end with `unavailable`.
    /// - deploying.md: "Any still open or unread at the limit get `unavailable`"
    /// - promises.md: "After nine tenths of its lease, a silent gateway ends its streams"
    /// - known-issues.md: "a_stream_outlasts_over_a_minute_with_no_worker"
    pub(crate) fn may_give_up(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, ended) = (ProcessId(connection.gateway), connection.ended);
        // Its time to drain ends with any fault after which it is to be started again, or to be gone.
        let stops_it = |it: &Fault| {
            it.victim() == Some(gateway) && it.during.end.abs_diff(ended) < CANCEL_LIMIT
        };
        let is_draining = self.faults_in(ended..ended).any(|it| it.drains(gateway));
        // One that has joined the stream meanwhile is sent its log as soon as it is read.
        let has_starved = |since: Duration| {
            // Tokens that were made before then may have waited for the table.
            let sent_late = self
                .unswappable(gateway)
                .gaps(&(since..connection.last_token.max(since)))
                .is_empty();
            (sent_late
                || connection.last_token
                    <= since.max(self.scenario.read_at(connection)) + CANCEL_LIMIT)
                && self.calm_parts(record, connection, since..ended).is_empty()
        };
        (is_draining && self.history.faults.iter().any(stops_it))
            || self.may_be_cut_off(record, connection)
            || self.history.tenure(gateway, ended).is_some_and(|it| it.lapsed_at <= ended)
            || ended.checked_sub(PATIENCE).is_some_and(has_starved)
    }

    /// Whether the stream may have had to move or to extend its backup, as its gateway reached neither the
    /// table nor any worker of another zone.
    /// - zone-failures.md: "it reaches neither the ID table nor any worker of another zone"
    fn may_be_cut_off(&self, record: &Record, connection: &Connection) -> bool {
        let (setup, gateway) = (&self.scenario.setup, ProcessId(connection.gateway));
        let end = connection.ended..connection.ended;
        let others = || setup.workers().filter(|&it| setup.zone_of(it) != setup.zone_of(gateway));
        let is_away = |worker| {
            let ends = [Some(worker), Some(gateway)];
            self.faults_in(end.clone())
                .any(|it| ends.contains(&it.victim()) || it.parts(worker, gateway))
        };
        // It is where it was last placed, if it has had a token since. A resume's first are from a log.
        let placed = self.history.placements.of(record.id, gateway).filter(|it| it.at <= end.end);
        // A hedge or a move that was called off has left it where it was.
        let placed = placed.filter(|it| {
            it.ended_at.is_none_or(|at| connection.last_token <= at + TOKENS_IN_FLIGHT)
        });
        let has_no_backup = (0..setup.gateways).map(ProcessId).all(|other| {
            let hides_it = |it: &Fault| {
                (it.parts(other, gateway)
                    || matches!(it.harm, Harm::Kill(victim) if victim == other))
                    && it.during.start < record.connections[0].sent
                    && end.end < it.during.end
            };
            setup.zone_of(other) == setup.zone_of(gateway)
                || self.history.faults.iter().any(hides_it)
        });
        let is_settled = placed.last().is_some_and(|it| {
            Some(connection.last_token) > connection.first_token.max(Some(it.at + TOKENS_IN_FLIGHT))
                && !is_away(it.worker)
                && (setup.engine == Engine::Fake || has_no_backup)
        });
        // Another client makes it swap, or has it detached.
        let has_company = record.connections.iter().any(|it| {
            !std::ptr::eq(it, connection)
                && it.sent <= end.end
                && connection.last_token <= it.ended.max(self.scenario.read_at(it)) + CANCEL_LIMIT
        });
        others().next().is_some()
            && others().all(is_away)
            && self.reach.hindrances(gateway).meet(&end)
            && (!is_settled || has_company)
    }

    /// Whether a cancel may end with no 200. `records` are all that have its ID.
    /// - promises.md: "It gets 503 only if the table does not answer or is new"
    pub(crate) fn may_fail(&self, cancel: Cancel, records: &[&Record]) -> bool {
        let (gateway, time) = (ProcessId(cancel.gateway), cancel.sent..cancel.answered);
        let life = self.history.tenure(gateway, time.start);
        // The promise binds only a running gateway.
        let Some(life) = life.filter(|it| it.during.start < time.start && time.end < it.during.end)
        else {
            return matches!(cancel.status, None | Some(503));
        };
        let is_held = |record: &&Record| {
            let first = &record.connections[0];
            let is_made_up = self.scenario.script(record).brings_no_id;
            let maker =
                self.history.tenure(ProcessId(first.gateway), first.sent).filter(|_| is_made_up);
            // Of an ID that had no token, its maker tells the table only when it is asked.
            (first.first_token.is_none()
                && maker
                    .is_some_and(|it| self.may_be_silent(it, &time, self.reach.lease_ends_by(it))))
                || record.connections.iter().any(|it| self.may_hold_in_silence(it, &time))
        };
        cancel.status == Some(503)
            && (life.stopped_at.min(life.lapsed_at) <= time.end
                || self.reach.may_lack_a_lease(life, time.start)
                || self.reach.hindrances(gateway).meet(&time)
                || self.reach.confirming_nothing().meet(&time)
                || records.iter().any(is_held))
    }

    /// Whether a token that the connection had before then must still make its ID known.
    pub(crate) fn is_known(&self, connection: &Connection, at: Duration) -> bool {
        // The gateway has ended an answer a moment before its client has.
        let until = connection.last_token + MEMORY - CANCEL_LIMIT;
        connection.first_token.is_some_and(|from| {
            (from < at && at < until)
                && !self.reach.may_be_forgotten(ProcessId(connection.gateway), &(from..at))
        })
    }

    /// Whether the table may count the connection's gateway as a holder in that time, and hear nothing
    /// from it.
    fn may_hold_in_silence(&self, connection: &Connection, time: &Range<Duration>) -> bool {
        let gateway = ProcessId(connection.gateway);
        let Some(life) = self.history.tenure(gateway, connection.sent) else { return false };
        let closed_at = connection.ended.max(self.scenario.read_at(connection));
        let is_closed = self.reach.heard_by(gateway, closed_at)
            < time.start.min(life.during.end).min(life.lapsed_at);
        connection.sent <= time.end
            && !is_closed
            && self.may_be_silent(life, time, self.reach.lease_ends_by(life))
    }

    /// Whether the table may have yet to hear of an ID from the gateway that made it up. That one
    /// tells of it at its first token, or else when it is asked. If it never does, the ID is refused
    /// for a minute after its lease.
    /// - known-issues.md: "a_made_up_id_that_the_table_never_heard_of_can_be_retried_from_its_start"
    fn may_be_unannounced(&self, record: &Record, time: &Range<Duration>) -> bool {
        let first = &record.connections[0];
        let maker = ProcessId(first.gateway);
        let Some(life) = self.history.tenure(maker, first.sent) else { return false };
        let is_hindered = |until| self.reach.hindrances(maker).meet(&(first.sent..until));
        let is_told = first.first_token.is_some_and(|at| {
            !is_hindered(at) || self.reach.heard_by(maker, at) < time.start.min(life.during.end)
        });
        // A request that its client closed is open until that close has arrived.
        let trip = self.scenario.setup.conditions.latency + self.scenario.setup.conditions.jitter;
        let ended = if first.outcome == Outcome::Closed { first.ended + trip } else { first.ended };
        // No real client has the ID before then, since it comes with the status line.
        let known_at = first.first_token.unwrap_or(ended).max(self.scenario.read_at(first));
        // A duplicate that came so early keeps the request open at its maker, with no token.
        let keeps_it_open = |it: &Connection| {
            (it.gateway == first.gateway && it.sent <= known_at && first.first_token.is_none())
                && time.start <= it.first_token.unwrap_or(it.ended)
        };
        let is_early = time.start <= known_at || record.connections.iter().any(keeps_it_open);
        is_early
            || (!is_told
                && self.may_be_silent(life, time, self.reach.refuses_unseen_ids_until(life)))
    }

    /// Whether that life may be out of the table's reach in that time, or over. If it is over, that
    /// counts only `until` then.
    fn may_be_silent(&self, life: &Tenure, time: &Range<Duration>, until: Duration) -> bool {
        match life.during.end.min(life.lapsed_at).min(life.stopped_at) <= time.end {
            true => time.start <= until,
            false => self.reach.hindrances(life.gateway).meet(time),
        }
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
            (Harm::Restore { .. }, _) => false,
            (&Harm::Nic { decode, .. }, _) => is_its_own(decode),
            (Harm::Unlist(nodes), _) => has_workers(nodes),
            (&Harm::CutFromList(node), _) => node == gateway,
            _ => !fault.victim().is_some_and(is_a_bystander),
        }
    }
}

/// The connection that had the last token before that one.
fn resumed_from<'a>(record: &'a Record, resume: &Connection) -> Option<&'a Connection> {
    let mut earlier =
        record.connections.iter().filter(|it| it.tokens > 0 && it.ended <= resume.sent);
    earlier.find(|it| it.position() == resume.resumed_at)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use baton_lab::zones::ZoneFailure;

    use super::*;
    use crate::cancel_tests::{FIRST, SECOND};

    /// The zone of the first gateway has the only workers. From 2 s on, that gateway's zone is an island.
    fn stream_on_an_island(gateway: ProcessId) -> Scenario {
        let mut scenario = Scenario::roomy(3, 3).streaming(gateway, 500..501, 8, None);
        scenario.setup.zones = 3;
        let during = Duration::from_secs(2)..Duration::from_secs(7);
        scenario.faults = scenario.setup.fail_zone(gateway.0, ZoneFailure::Island, during);
        scenario
    }

    /// Whether the first connection could have ended with `unavailable` at 5 s.
    fn may_give_up(scenario: &Scenario) -> bool {
        let (mut world, mut records) = scenario.play();
        world.history.placements = std::mem::take(&mut world.clients.placements);
        records[0].connections.truncate(1);
        let first = &mut records[0].connections[0];
        first.ended = Duration::from_secs(5);
        first.last_token = first.last_token.min(first.ended);
        Excuses::new(scenario, &world.history).may_give_up(&records[0], &records[0].connections[0])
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
    fn on_an_island_only_a_stream_that_has_lost_its_decode_may_fail() {
        assert!(may_give_up(&stream_on_an_island(SECOND)));
        assert!(!may_give_up(&stream_on_an_island(FIRST)));
    }

    /// Its decode has died, and its gateway has been frozen since before that one was back.
    #[test]
    fn a_sampled_answer_whose_only_log_is_frozen_may_be_refused_elsewhere_and_still_go_on() {
        let mut scenario =
            Scenario::roomy(3, 2).streaming(SECOND, 500..501, 5, None).duplicated_after(14_000);
        scenario.setup.engine = Engine::Sampling;
        for worker in scenario.setup.workers() {
            scenario = scenario.with(2000..4000, Harm::Kill(worker));
        }
        let record = &scenario.with(3000..20_000, Harm::Freeze(SECOND)).records()[0];
        assert!(matches!(record.connections[0].outcome, Outcome::Finished(_)));
        assert_eq!(record.connections[1].outcome, Outcome::Error(ErrorCode::Unavailable));
    }

    /// It swaps every second, in case its first gateway still has a stream.
    #[test]
    fn a_resumed_stream_goes_on_beside_its_decode_on_an_island() {
        let mut scenario = stream_on_an_island(FIRST);
        scenario.scripts[0].first_gateway = Some(SECOND);
        scenario.scripts[0].plan.conduct.retry_after_tokens = Some(2);
        let resume = &scenario.records()[0].connections[1];
        assert!(matches!(resume.outcome, Outcome::Finished(_)), "{resume:?}");
    }
}
