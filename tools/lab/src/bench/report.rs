//! A run's figures, as a table, as JSON and as one line.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    CLIENT_ROLE,
    batch_report::BatchReport,
    episodes::{Episode, episodes},
    pools::Pools,
    results::Results,
};
use crate::{
    check::{Promise, Status, Verdict},
    histogram::Percentiles,
    plot::Mark,
    record::Record,
    score::{Miss, Score, Second, Share, Tokens},
    traffic::Tenant,
    usage::Cost,
};

/// Later than this at p99, and the load generator is part of what was measured.
const LATENESS_MS_MAX: f64 = 20.0;

/// Its fields are the keys of --json.
#[derive(Serialize)]
pub struct Report<'a> {
    seed: u64,
    shards: usize,
    shard_count: u32,
    scored_s: [u64; 2],
    requests: u64,
    complete: u64,
    busy: u64,
    ended_early: u64,
    streaming: u64,
    unfinished: u64,
    failed: &'a BTreeMap<String, u64>,
    /// Requests that went on after a try had failed, over the whole run. Batch requests count too.
    retried: &'a BTreeMap<String, u64>,
    /// Streams with a wrong token, over the whole run.
    wrong: u64,
    good_percent: Option<f64>,
    good_long_percent: Option<f64>,
    good_long_answers: Share,
    /// By each model's seed.
    good_by_model: &'a BTreeMap<u64, Share>,
    misses: &'a BTreeMap<Miss, u64>,
    good_without_busiest_tenant_percent: Option<f64>,
    /// Of the requests that did not get `busy`.
    good_admitted_percent: Option<f64>,
    late_admitted_percent: Option<f64>,
    failed_percent: Option<f64>,
    offered_per_s: f64,
    goodput_per_s: f64,
    complete_per_s: f64,
    tokens_per_s: f64,
    /// Tenants are numbered from 0, in the order in which a trace first names them.
    tokens_by_tenant: &'a BTreeMap<Tenant, Tokens>,
    /// No other figure counts batch requests, but for the one above, the costs and the promises.
    batch: Option<BatchReport<'a>>,
    open_streams: f64,
    first_token: Percentiles,
    gaps: Percentiles,
    short_gaps_percent: Option<f64>,
    longest_pause_ms: u128,
    cancel: Percentiles,
    cancels_refused: Share,
    lateness: Percentiles,
    /// Each machine's seconds count. Empty without a control.
    void_seconds: Share,
    /// So many were void, of the run or of one fault, that the timings are neither a pass nor a failure.
    inconclusive: bool,
    cached_percent: Option<f64>,
    ideal_cached_percent: Option<f64>,
    /// Of the bytes of pages, over the whole run.
    across_zones_percent: Option<f64>,
    /// All the measured processes but the load generators.
    cost: Option<UnitCost>,
    cost_by_role: BTreeMap<&'a str, UnitCost>,
    promises: [Verdict; 5],
    violations: &'a [(Promise, Record)],
    connection_errors: &'a BTreeMap<String, u64>,
    episodes: Vec<Episode<'a>>,
    timeline: Vec<Moment>,
    pools: &'a [Pools],
}

/// A [`Cost`], divided by the work that it paid for.
#[derive(Clone, Copy, Serialize)]
struct UnitCost {
    cores: f64,
    cpu_us_per_token: f64,
    kib_per_stream: f64,
}

/// One second: the requests that were due in it, the tokens that arrived and the pauses that began.
#[derive(Serialize)]
struct Moment {
    sent: u64,
    good: u64,
    missed: u64,
    /// As `missed`, but a stream that paused or broke counts in the second when it did.
    missed_by_cause: u64,
    busy: u64,
    failed: u64,
    first_token_p99_ms: u128,
    tokens: u64,
    longest_gap_ms: u128,
    slowest_cancel_ms: u128,
    cancels_refused: u64,
    control_ms: u128,
    generator_lag_ms: u128,
    machines_void: u64,
}

impl From<&Second> for Moment {
    fn from(second: &Second) -> Self {
        Self {
            sent: second.sent,
            good: second.good.part,
            missed: second.good.whole - second.good.part,
            missed_by_cause: second.good_by_cause.whole - second.good_by_cause.part,
            busy: second.busy,
            failed: second.failed,
            first_token_p99_ms: second.first_token.percentile(99.0).as_millis(),
            tokens: second.tokens,
            longest_gap_ms: second.longest_pause.as_millis(),
            slowest_cancel_ms: second.slowest_cancel.as_millis(),
            cancels_refused: second.cancels_refused,
            control_ms: second.control.as_millis(),
            generator_lag_ms: second.generator_lag.as_millis(),
            machines_void: second.void.part,
        }
    }
}

impl<'a> Report<'a> {
    pub fn new(results: &'a Results, marks: &'a [Mark]) -> Self {
        let (score, checker) = (&results.tally.score, &results.tally.checker);
        let seconds = (score.window.end - score.window.start).as_secs_f64();
        let (tokens, open_streams) =
            (score.tokens() as f64, score.open_time.as_secs_f64() / seconds);

        let unit_cost = |Cost { cpu, growth_bytes }| UnitCost {
            cores: cpu.as_secs_f64() / seconds,
            cpu_us_per_token: cpu.as_secs_f64() * 1e6 / (tokens + score.batch.tokens as f64),
            kib_per_stream: growth_bytes / 1024.0 / open_streams,
        };
        let roles = results.usage.by_role();
        let servers = roles.iter().filter(|(role, _)| **role != CLIENT_ROLE);

        let episodes = episodes(results, marks);
        let inconclusive = score.is_inconclusive() || episodes.iter().any(|it| it.unproven);
        let mut promises = checker.verdicts();
        let [_, cancels, _, _, answers] = &mut promises;
        for timed in [cancels, answers].into_iter().filter(|it| it.status == Status::Held) {
            timed.status = if inconclusive { Status::Unproven } else { Status::Held };
        }

        Self {
            seed: results.seed,
            shards: results.shards.len(),
            shard_count: results.shard_count,
            scored_s: [score.window.start.as_secs(), score.window.end.as_secs()],
            requests: score.requests,
            complete: score.complete,
            busy: score.busy,
            ended_early: score.ended_early,
            streaming: score.streaming,
            unfinished: score.unfinished,
            failed: &score.failed,
            retried: &score.retried,
            wrong: checker.wrong(),
            good_percent: score.good.percent(),
            good_long_percent: score.good_long.percent(),
            good_long_answers: score.good_long_answers,
            good_by_model: &score.good_by_model,
            misses: &score.misses,
            good_without_busiest_tenant_percent: good_without_busiest_tenant(score).percent(),
            good_admitted_percent: score.good_admitted.percent(),
            late_admitted_percent: score.late_admitted.percent(),
            failed_percent: Share { part: score.failed.values().sum(), whole: score.requests }
                .percent(),
            offered_per_s: score.requests as f64 / seconds,
            goodput_per_s: score.good.part as f64 / seconds,
            complete_per_s: score.complete as f64 / seconds,
            tokens_per_s: tokens / seconds,
            tokens_by_tenant: &score.tokens_by_tenant,
            batch: BatchReport::new(&score.batch, seconds),
            open_streams,
            first_token: score.first_token.percentiles(),
            gaps: score.gaps.percentiles(),
            short_gaps_percent: Share { part: score.short_gaps, whole: score.gaps.count() }
                .percent(),
            longest_pause_ms: score.longest_pause.as_millis(),
            cancel: checker.cancel.latencies.percentiles(),
            cancels_refused: Share {
                part: score.timeline.iter().map(|second| second.cancels_refused).sum(),
                whole: checker.cancel_route.latencies.count(),
            },
            lateness: score.lateness.percentiles(),
            void_seconds: score.void_share(),
            inconclusive,
            cached_percent: score.cached.percent(),
            ideal_cached_percent: results.ideal_cache.percent(),
            across_zones_percent: results.across_zones.percent(),
            cost: servers.map(|(_, &cost)| cost).reduce(Cost::plus).map(unit_cost),
            cost_by_role: roles.iter().map(|(&role, &cost)| (role, unit_cost(cost))).collect(),
            promises,
            violations: &checker.examples,
            connection_errors: &results.tally.errors,
            episodes,
            timeline: score.timeline.iter().map(Moment::from).collect(),
            pools: &results.pools,
        }
    }

    /// Whether the figures are worthless, because answers were wrong or there were none.
    pub fn is_void(&self) -> bool {
        let [isolation, _, _, order, _] = &self.promises;
        isolation.status == Status::Broken
            || order.status == Status::Broken
            || (self.requests > 0 && self.requests == self.failed.values().sum::<u64>())
    }

    /// Scripts read this. Keys may be added before `wrong`, and none may change.
    pub fn last_line(&self) -> String {
        let cost = |figure: fn(UnitCost) -> f64| Figure(self.cost.map(figure));
        let cpu_us = |roles: &[&str]| {
            let costs = roles.iter().filter_map(|role| self.cost_by_role.get(role));
            Figure(costs.map(|cost| cost.cpu_us_per_token).reduce(|sum, more| sum + more))
        };
        let ms = |all: Percentiles, value| Figure((all.count > 0).then_some(value));
        let mut figures = vec![
            format!("good={:.2}%", Figure(self.good_percent)),
            format!("good_long={:.2}%", Figure(self.good_long_percent)),
            format!("goodput={:.1}/s", self.goodput_per_s),
            format!("requests={:.1}/s", self.complete_per_s),
            format!("tokens={:.0}/s", self.tokens_per_s),
            format!("ttft_p50={:.1}ms", ms(self.first_token, self.first_token.p50_ms)),
            format!("ttft_p99={:.1}ms", ms(self.first_token, self.first_token.p99_ms)),
            format!("gap_p99={:.1}ms", ms(self.gaps, self.gaps.p99_ms)),
            format!("short_gaps={:.1}%", Figure(self.short_gaps_percent)),
            format!("cancel_max={:.1}ms", ms(self.cancel, self.cancel.max_ms)),
            format!("cached={:.1}%", Figure(self.cached_percent)),
            format!("late_p99={:.1}ms", ms(self.lateness, self.lateness.p99_ms)),
            format!("memory={:.1}KiB/stream", cost(|cost| cost.kib_per_stream)),
            format!("cpu={:.2}us/token", cost(|cost| cost.cpu_us_per_token)),
            format!("gateways={:.2}us/token", cpu_us(&["gateway"])),
            format!("workers={:.2}us/token", cpu_us(&["prefill", "decode"])),
            format!("nics={:.2}us/token", cpu_us(&["nic"])),
            format!("client={:.2}us/token", cpu_us(&[CLIENT_ROLE])),
            format!("good_admitted={:.2}%", Figure(self.good_admitted_percent)),
            format!(
                "good_worst_model={:.2}%",
                Figure(self.good_by_model.values().filter_map(|it| it.percent()).reduce(f64::min))
            ),
            format!("late_admitted={:.2}%", Figure(self.late_admitted_percent)),
            format!("failed_share={:.2}%", Figure(self.failed_percent)),
            format!("pause_max={}ms", self.longest_pause_ms),
            format!("retried={}", self.retried.values().sum::<u64>()),
            format!("offered={:.1}/s", self.offered_per_s),
            format!("busy={}", self.busy),
            format!("failed={}", self.failed.values().sum::<u64>()),
        ];
        figures.extend(self.batch.as_ref().map(BatchReport::last_line));
        figures.push(format!("wrong={}", self.wrong));
        figures.join(" ")
    }
}

fn good_without_busiest_tenant(score: &Score) -> Share {
    let mut tenants: Vec<_> = score.good_by_tenant.values().copied().collect();
    tenants.sort_by_key(|good| good.whole);
    tenants.pop();
    tenants.into_iter().sum()
}

/// A number, or a dash where there is none.
struct Figure(Option<f64>);

impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.filter(|value| value.is_finite()) {
            Some(value) => value.fmt(formatter),
            None => formatter.write_str("-"),
        }
    }
}

impl fmt::Display for UnitCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cpu, memory) =
            (Figure(Some(self.cpu_us_per_token)), Figure(Some(self.kib_per_stream)));
        write!(formatter, "{cpu:.2} µs a token, {:.2} cores, {memory:.1} KiB a stream", self.cores)
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.print_service(formatter)?;
        self.print_costs(formatter)?;
        writeln!(formatter)?;
        for verdict in &self.promises {
            writeln!(formatter, "{verdict}")?;
            if let Some(record) = verdict.example(self.violations) {
                writeln!(formatter, "  for example   {record:?}")?;
            }
        }
        self.episodes.iter().try_for_each(|episode| writeln!(formatter, "\n{episode}"))
    }
}

impl Report<'_> {
    fn print_service(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, requests, complete, busy, ended_early, streaming, unfinished, .. } = self;
        let mut row = |name: &str, text| row(formatter, name, text);
        let [from, to] = self.scored_s;
        row("run", format!("seed {seed}, scored from {from} s to {to} s"))?;
        if self.shard_count > 1 {
            row("shards", format!("{} of {}", self.shards, self.shard_count))?;
        }
        let fates = format!("{complete} complete, {ended_early} ended early, {busy} busy");
        row(
            "requests",
            format!("{requests}: {fates}, {streaming} still streaming, {unfinished} unfinished"),
        )?;
        for (outcome, count) in self.failed {
            row("failed", format!("{count}: {outcome}"))?;
        }
        for (outcome, count) in self.retried {
            row("retried", format!("{count}: went on after {outcome}"))?;
        }
        let good = format!(
            "{:.2}%; {:.2}% of prompts over 8,192 tokens; {:.2}% without the busiest tenant",
            Figure(self.good_percent),
            Figure(self.good_long_percent),
            Figure(self.good_without_busiest_tenant_percent),
        );
        row("good", good)?;
        let (good, failed) = (Figure(self.good_admitted_percent), Figure(self.failed_percent));
        let late = Figure(self.late_admitted_percent);
        row(
            "",
            format!(
                "{good:.2}% of the admitted, of which {late:.2}% began late; {failed:.2}% of all failed"
            ),
        )?;
        if let Share { part, whole: whole @ 1.. } = self.good_long_answers {
            row("", format!("{part} of the {whole} answers over 4,096 tokens"))?;
        }
        for (seed, good) in self.good_by_model.iter().filter(|_| self.good_by_model.len() > 1) {
            row(
                "",
                format!("{:.2}% of the {} for model {seed}", Figure(good.percent()), good.whole),
            )?;
        }
        if !self.misses.is_empty() {
            let misses = self.misses.iter().map(|(miss, count)| format!("{count} {miss:?}"));
            row("missed", Vec::from_iter(misses).join(", "))?;
        }
        let (good, offered) = (self.goodput_per_s, self.offered_per_s);
        row("goodput", format!("{good:.1} requests a second, of {offered:.1} offered"))?;
        let (tokens, streams) = (self.tokens_per_s, self.open_streams);
        row("tokens", format!("{tokens:.0} a second, on {streams:.0} open streams"))?;
        row("first token", self.first_token.to_string())?;
        row("gaps", format!("{}; {:.1}% under 5 ms", self.gaps, Figure(self.short_gaps_percent)))?;
        row("longest pause", format!("{} ms", self.longest_pause_ms))?;
        row("cancel", self.cancel.to_string())?;
        row("  got 503", self.cancels_refused.to_string())?;
        row("cached", format!("{:.1}% of prompt tokens", Figure(self.cached_percent)))?;
        if let Some(ideal) = self.ideal_cached_percent {
            row("", format!("{ideal:.1}% with one unlimited cache"))?;
        }
        if let Some(percent) = self.across_zones_percent {
            row("across zones", format!("{percent:.2}% of page bytes"))?;
        }
        self.batch.iter().flat_map(BatchReport::rows).try_for_each(|(name, text)| row(name, text))
    }

    fn print_costs(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, text| row(formatter, name, text);
        if let Some(cost) = self.cost {
            row("cost", cost.to_string())?;
        }
        for (role, cost) in self.cost_by_role.iter().filter(|(role, _)| **role != CLIENT_ROLE) {
            row(&format!("  {role}"), cost.to_string())?;
        }
        if let Some(cost) = self.cost_by_role.get(CLIENT_ROLE) {
            row("load generator", cost.to_string())?;
        }
        row("  sent late by", self.lateness.to_string())?;
        if self.lateness.p99_ms > LATENESS_MS_MAX {
            row("warning", "the load generator ran late: give it more --threads or cores".into())?;
        }
        if self.void_seconds.whole > 0 {
            row("void seconds", self.void_seconds.to_string())?;
        }
        if self.inconclusive {
            row("warning", "over 5% of the run or of a fault is void".into())?;
        }
        for (error, count) in self.connection_errors {
            row("broken", format!("{count}: {error}"))?;
        }
        Ok(())
    }
}

fn row(formatter: &mut fmt::Formatter<'_>, name: &str, text: String) -> fmt::Result {
    writeln!(formatter, "{name:<16}{text}")
}
