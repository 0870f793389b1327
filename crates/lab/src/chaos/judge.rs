//! From a run's history to its verdicts.

use std::{fmt, ops::Range, time::Duration};

use baton_model::{PASS_TOKENS_MAX, Profile, pages_for};
use serde::Serialize;

use super::{
    Args, Fence, History,
    blow::{Kind, Victim},
    name_of,
    scenario::{DOOMED_TOKENS, Expect, Script},
    watch::{Leftovers, Log, Sample},
};
use crate::{
    check::{Checker, Outage, Promise, Reclaim, Status, Verdict},
    fleet::{Metrics, Role},
    record::Record,
    score::Share,
    traffic::PEAK_RATE,
};

const PAUSE_AFTER_KILL_MAX: Duration = Duration::from_millis(200);
const PAUSE_AFTER_FREEZE_MAX: Duration = Duration::from_secs(1);

/// Longer than any decode step, so a gap like this that spans a blow belongs to a moved stream.
const INTERRUPTION: Duration = Duration::from_millis(100);

/// Where decode's step time caps goodput.
const BEST_LOAD: f64 = 1.5;

const REFUSED: &str = "baton_stale_writes_refused_total";
const QUARANTINED: &str = "baton_tickets_quarantined_total";
const MOVED: &str = "baton_streams_moved_total";

#[derive(Serialize)]
pub struct Report {
    scenario: String,
    fence: String,
    seed: u64,
    pub passed: bool,
    verdicts: Vec<Verdict>,
    figures: Vec<(&'static str, String)>,
    violations: Vec<(Promise, Record)>,
}

struct Judge<'a> {
    args: &'a Args,
    script: &'a Script,
    history: &'a History,
    /// Of every node, over all its lives.
    totals: Metrics,
    checker: Checker,
    verdicts: Vec<Verdict>,
}

impl Report {
    pub fn new(
        scenario: String,
        seed: u64,
        args: &Args,
        script: &Script,
        history: &History,
    ) -> Self {
        let mut totals = Metrics::default();
        history.logs.iter().for_each(|log| totals.add(&log.totals));
        let outages = history.struck.iter().filter_map(|struck| match struck.kind {
            Kind::Stop { victim: Victim::Gateway(index), .. } => {
                Some(Outage { gateway: index as usize, during: struck.during.clone() })
            }
            _ => None,
        });
        let mut checker = Checker::excusing(outages.collect());
        history.tally.records.iter().for_each(|record| checker.add(record));

        let mut judge = Judge { args, script, history, totals, checker, verdicts: Vec::new() };
        judge.promises();
        judge.aftermath();
        script.expects.iter().for_each(|expect| judge.expectation(expect));
        Self {
            scenario,
            fence: name_of(args.fence),
            seed,
            passed: judge.verdicts.iter().all(|verdict| verdict.status != Status::Broken),
            figures: judge.figures(),
            verdicts: judge.verdicts,
            violations: judge.checker.examples,
        }
    }
}

impl<'a> Judge<'a> {
    fn require(&mut self, name: &str, held: bool, figures: String) {
        self.verdicts.push(Verdict { name: name.into(), status: Status::of(held), figures });
    }

    /// For what a slow machine could break with no fault of Baton's.
    fn require_speed(&mut self, name: &str, held: bool, figures: String) {
        let status = if self.args.untimed { Status::Unjudged } else { Status::of(held) };
        self.verdicts.push(Verdict { name: name.into(), status, figures });
    }

    fn decode_logs(&self) -> impl Iterator<Item = &'a Log> + use<'a> {
        self.history.logs.iter().filter(|log| log.role == Role::Decode)
    }

    fn promises(&mut self) {
        let after = self.slowest_reclaim();
        self.checker.reclaim =
            Some(Reclaim { pages_left: self.history.leftovers.quarantined, after });
        let [p1, mut p2, p3, p4, mut p5] = self.checker.verdicts();
        if self.args.untimed {
            p2.status = Status::Unjudged;
        }
        if self.args.untimed || self.script.expects.contains(&Expect::LongWaits) {
            p5.status = Status::Unjudged;
        }
        self.verdicts.extend([p1, p2, p3, p4, p5]);
        let limit = self.args.fence.reclaim_limit();
        let figures = format!("within {} ms of healing; {limit:?} allowed", after.as_millis());
        self.require_speed("pages back", after <= limit, figures);
    }

    /// Over every moment at which all faults had healed, the longest that a page then in
    /// quarantine stayed there. It is an upper bound, as nodes are sampled every 100 ms.
    fn slowest_reclaim(&self) -> Duration {
        let blows = || self.history.struck.iter().map(|struck| &struck.during);
        let mut slowest = Duration::ZERO;
        for healed in blows().map(|during| during.end) {
            let next_blow = blows().filter(|it| it.end > healed).map(|it| it.start).min();
            let is_calm = |sample: &&Sample| next_blow.is_none_or(|next| sample.at < next);
            for log in self.decode_logs() {
                let later = log.samples.iter().filter(|it| it.at >= healed).take_while(is_calm);
                for sample in later {
                    slowest = slowest.max(sample.at - healed);
                    if sample.quarantined_since.is_none_or(|since| since > healed) {
                        break;
                    }
                }
            }
        }
        slowest
    }

    fn aftermath(&mut self) {
        let failures = self.totals.get("baton_seal_failures_total");
        let sound = failures == 0.0 && self.checker.integrity_errors == 0;
        self.require("seals", sound, format!("{failures} failures"));

        let leftovers = &self.history.leftovers;
        let Leftovers { receiving, live, quarantined, pinned, requests, after } = leftovers;
        let in_time = self.args.untimed || *after <= self.args.fence.reclaim_limit();
        let figures = format!(
            "{receiving} pages receiving, {live} live, {quarantined} quarantined, {pinned} pinned \
             and {requests} requests open, {} ms after the load",
            after.as_millis()
        );
        self.require("nothing held", leftovers.is_none() && in_time, figures);

        let kills = |log: &Log| {
            let killed = self.history.struck.iter().filter(|struck| match struck.kind {
                Kind::Stop { victim: Victim::Nic(_), .. } | Kind::Nic(..) => false,
                Kind::Stop { victim, frozen_for, .. } => {
                    frozen_for.is_none() && victim.node_name() == log.name
                }
            });
            killed.count()
        };
        let logs = self.history.logs.iter();
        let crashes: usize = logs.map(|log| log.restarts.saturating_sub(kills(log))).sum();
        let hung = self.history.tally.score.unfinished;
        let figures = format!("{crashes} nodes died by themselves, {hung} requests hung");
        self.require("no crash", crashes == 0 && hung == 0, figures);
    }

    fn expectation(&mut self, expect: &Expect) {
        let score = &self.history.tally.score;
        let (refused, quarantined) = (self.totals.get(REFUSED), self.totals.get(QUARANTINED));
        // A drain lets late writes land on quarantined pages, and so refuses none of them.
        let drains = self.args.fence == Fence::Drain;
        let late = format!("{refused} writes refused, {quarantined} tickets quarantined");
        match expect {
            Expect::RacingCancels(wanted) => {
                self.expectation(&Expect::LateWrites);
                let writes_each = pages_for(DOOMED_TOKENS as usize) as f64;
                let (races, proof) = match drains {
                    true => (quarantined, "found a ticket open"),
                    false => (refused / writes_each, "found writes outstanding, at least"),
                };
                let rate = races / self.script.duration.as_secs_f64();
                let figures = format!("{rate:.0} cancels a second {proof}; {wanted} wanted");
                self.require_speed("race rate", rate >= *wanted, figures);
            }
            Expect::LateWrites => {
                self.require("fault hit", refused > 0.0 || (drains && quarantined > 0.0), late);
            }
            Expect::RefusedWrites => self.require("fault hit", refused > 0.0, late),
            Expect::OutdatedWrites => {
                let count = self.totals.get("baton_outdated_writes_refused_total");
                let figures = format!("{count} writes for an old incarnation; {late}");
                self.require("fault hit", count > 0.0, figures);
            }
            Expect::MovedStreams => {
                let moved = self.totals.get(MOVED);
                self.require("fault hit", moved > 0.0, format!("{moved} streams moved; {late}"));
            }
            Expect::FurtherConnections => {
                let count = self.checker.further_connections;
                self.require("fault hit", count > 0, format!("{count} retries and duplicates"));
            }
            Expect::StalledStreams => {
                let connections = self.history.tally.records.iter().flat_map(|it| &it.connections);
                let count = connections.filter(|it| it.longest_gap.length.as_secs() >= 1).count();
                self.require(
                    "fault hit",
                    count > 0,
                    format!("{count} streams stopped for over 1 s"),
                );
            }
            Expect::FullPools => self.full_pools(),
            Expect::NoFailure => {
                let figures =
                    format!("{} requests, of which failed {:?}", score.requests, score.failed);
                self.require("no failure", score.failed.is_empty(), figures);
            }
            Expect::SpareCapacity => {
                self.expectation(&Expect::NoFailure);
                self.require_speed("no refusal", score.busy == 0, format!("{} busy", score.busy));
                self.pauses();
            }
            Expect::Surge(surge) => self.surge(surge),
            Expect::NoLeaks => self.no_leaks(),
            Expect::LongWaits => {}
        }
    }

    fn no_leaks(&mut self) {
        let third = self.script.duration / 3;
        for log in self.history.logs.iter().filter(|log| log.restarts == 0) {
            let by_thirds = |measure: fn(&Sample) -> u64| {
                [0, 1, 2].map(|index| {
                    let period = third * index..third * (index + 1);
                    let samples = log.samples.iter().filter(|it| period.contains(&it.at));
                    samples.clone().map(measure).sum::<u64>() / samples.count().max(1) as u64
                })
            };
            let (kib, files) =
                (by_thirds(|it| it.memory_bytes >> 10), by_thirds(|it| it.open_files));
            let figures =
                format!("{}: {kib:?} KiB and {files:?} files, on average by thirds", log.name);
            self.require_speed(
                "no leak",
                [kib, files].iter().all(|it| 10 * it[2] <= 11 * it[1]),
                figures,
            );
        }
    }

    fn full_pools(&mut self) {
        let settled = self.script.duration / 3..self.script.duration;
        let samples = self.decode_logs().flat_map(|log| &log.samples);
        let used: Vec<_> = samples.filter(|it| settled.contains(&it.at)).collect();
        let mean = used.iter().map(|it| it.pages_in_use).sum::<f64>() / used.len() as f64;
        let percent = 100.0 * mean / f64::from(self.script.pages);
        let evicted = self.totals.get("baton_streams_evicted_total");
        let figures =
            format!("{percent:.1}% on average, after the first third; {evicted} evictions");
        self.require_speed("pools full", percent >= 95.0, figures);

        let [median, p99] =
            [0.5, 0.99].map(|it| self.totals.quantile("baton_page_reuse_seconds", it));
        let figures = format!("free to reuse: p50 ≤ {} ms, p99 ≤ {} ms", median * 1e3, p99 * 1e3);
        self.require_speed("quick reuse", median <= 0.01, figures);
    }

    /// A request's pause is its gap across the blow or, if it had no token yet, its wait from the
    /// blow. The model's time is for all their tokens, shared evenly by the prefill machines left.
    fn pauses(&mut self) {
        for struck in &self.history.struck {
            let Kind::Stop { victim, frozen_for, .. } = struck.kind else { continue };
            let blow = struck.during.start;
            let pause = |record: &Record| {
                let connection = record.connections.first()?;
                let (first, gap) = (connection.first_token?, connection.longest_gap);
                let spans_blow = gap.began < blow + INTERRUPTION && blow < gap.began + gap.length;
                if connection.sent <= blow && blow < first {
                    Some((first - blow, record.prompt_tokens))
                } else {
                    (spans_blow && gap.length > INTERRUPTION)
                        .then_some((gap.length, record.prompt_tokens + gap.position))
                }
            };
            let paused: Vec<_> = self.history.tally.records.iter().filter_map(pause).collect();
            let times = || paused.iter().map(|&(_, tokens)| prefill_time(tokens as usize));
            let machines = self.script.prefill - u32::from(matches!(victim, Victim::Prefill(_)));
            let model = times().fold(times().sum::<Duration>() / machines, Duration::max);
            let longest = paused.iter().map(|&(pause, _)| pause).max().unwrap_or_default();
            let limit = frozen_for.map_or(PAUSE_AFTER_KILL_MAX, |_| PAUSE_AFTER_FREEZE_MAX);
            let figures = format!(
                "{} ms beyond the model's {} ms, for {} requests at {blow:.1?}; {limit:?} allowed",
                longest.saturating_sub(model).as_millis(),
                model.as_millis(),
                paused.len(),
            );
            self.require_speed("longest pause", longest < model + limit, figures);
        }
    }

    fn surge(&mut self, surge: &Range<Duration>) {
        let score = &self.history.tally.score;
        self.require("fault hit", score.busy > 0, format!("{} busy", score.busy));
        let good =
            |period: Range<Duration>| score.seconds(&period).map(|it| it.good).sum::<Share>();
        let third = (surge.end - surge.start) / 3;
        let stretch = Duration::from_secs(third.as_secs().clamp(1, 10));

        let rate = |from: Duration| good(from..from + stretch).part as f64 / stretch.as_secs_f64();
        let rates = |from: Duration| {
            (from.as_secs()..=(surge.end - stretch).as_secs()).map(Duration::from_secs).map(rate)
        };
        let worst = rates(surge.start).fold(f64::INFINITY, f64::min);
        // The first two stretches cannot hold the best: until the batch is full, some 20 s on, it
        // takes in more than the fleet could ever sustain. And a run that is poor throughout must
        // not be its own yardstick.
        let decode = self.script.decode.min(4 * self.script.prefill);
        let least_best = BEST_LOAD * PEAK_RATE * f64::from(decode);
        let best = rates(surge.start + 2 * stretch).fold(least_best, f64::max);
        let mean = good(surge.clone()).part as f64 / (surge.end - surge.start).as_secs_f64();
        let figures = format!(
            "{mean:.0} a second in the surge, and {worst:.0} in its worst {stretch:?}; \
             {best:.0} at best"
        );
        self.require_speed("goodput", worst >= 0.8 * best, figures);

        let peak_mib = |role: Role, thirds: u32| {
            let until = surge.start + third * thirds;
            let logs = self.history.logs.iter().filter(|log| log.role == role);
            let peaks = logs.filter_map(|log| {
                log.samples.iter().filter(|it| it.at < until).map(|it| it.memory_bytes).max()
            });
            peaks.sum::<u64>() >> 20
        };
        let [gateway, prefill, decode] = [Role::Gateway, Role::Prefill, Role::Decode]
            .map(|role| [0, 1, 2, 3].map(|thirds| peak_mib(role, thirds)));
        let [two_thirds, end] = [2, 3].map(|it| (gateway[it] + prefill[it] + decode[it]) as f64);
        let figures = format!(
            "{two_thirds} MiB, then {end} in the surge's last third; before and by thirds: \
             gateway {gateway:?}, prefill {prefill:?}, decode {decode:?}"
        );
        // Role by role, or one that leaks could hide among the others.
        let is_flat = [gateway, prefill, decode].iter().all(|it| 10 * it[3] <= 11 * it[2]);
        self.require_speed("flat memory", is_flat, figures);

        let percent = good(surge.end + stretch..self.script.duration).percent().unwrap_or(0.0);
        let figures = format!("{percent:.2}% good from {stretch:?} after the surge; 99% wanted");
        self.require_speed("recovery", percent >= 99.0, figures);
    }

    /// What the two fences are compared on.
    fn figures(&self) -> Vec<(&'static str, String)> {
        let (score, totals) = (&self.history.tally.score, &self.totals);
        let cpu: Duration = self.history.usage.by_role().values().map(|cost| cost.cpu).sum();
        let samples = self.decode_logs().flat_map(|log| &log.samples);
        let reclaims = totals.get("baton_reclaim_seconds_count").max(1.0);
        let reclaim_ms = 1e3 * totals.get("baton_reclaim_seconds_sum") / reclaims;
        vec![
            ("requests", score.requests.to_string()),
            ("good", format!("{:.2}%", score.good.percent().unwrap_or(0.0))),
            ("busy", score.busy.to_string()),
            ("failed", score.failed.values().sum::<u64>().to_string()),
            ("wrong", self.checker.wrong().to_string()),
            ("moved", totals.get(MOVED).to_string()),
            ("refused_writes", totals.get(REFUSED).to_string()),
            (
                "quarantine",
                format!("{:.1}page-s", totals.get("baton_quarantine_page_seconds_total")),
            ),
            (
                "quarantine_peak",
                samples.map(|it| it.pages_quarantined).fold(0.0, f64::max).to_string(),
            ),
            ("reclaim_mean", format!("{reclaim_ms:.2}ms")),
            (
                "reclaim_p99_under",
                format!("{}ms", 1e3 * totals.quantile("baton_reclaim_seconds", 0.99)),
            ),
            ("transfers_broken", totals.get("baton_transfers_broken_total").to_string()),
            ("nic_restarts", totals.get("baton_nic_restarts_total").to_string()),
            ("ttft_p99", format!("{}ms", score.first_token.percentile(99.0).as_millis())),
            ("late_max", format!("{}ms", score.lateness.max().as_millis())),
            ("cpu", format!("{:.1}us/token", cpu.as_secs_f64() * 1e6 / score.tokens() as f64)),
        ]
    }
}

fn prefill_time(tokens: usize) -> Duration {
    let passes = (tokens / PASS_TOKENS_MAX) as u32;
    Profile::Quillmark.chunk(tokens, 0) + Profile::Quillmark.pass_overhead() * passes
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, fence, seed, .. } = self;
        writeln!(formatter, "baton chaos {scenario} --fence {fence} --seed {seed}")?;
        for verdict in &self.verdicts {
            writeln!(formatter, "  {verdict}")?;
            if let Some(record) = verdict.example(&self.violations) {
                writeln!(formatter, "    for example   {record:?}")?;
            }
        }
        write!(formatter, "{} {scenario}", if self.passed { "PASSED" } else { "FAILED" })?;
        self.figures.iter().try_for_each(|(key, value)| write!(formatter, " {key}={value}"))?;
        writeln!(formatter)
    }
}
