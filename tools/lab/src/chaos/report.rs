//! A scenario's verdicts and figures, as text and as JSON.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::{args::name_of, judge::Judge};
use crate::{
    check::{Promise, Status, Verdict},
    fleet::metrics::{NIC_RESTARTS, STALE_WRITES_REFUSED, STREAMS_MOVED},
    record::Record,
};

#[derive(Serialize)]
pub struct Report {
    scenario: String,
    fence: String,
    seed: u64,
    pub passed: bool,
    /// The control or the load generator was late too often for a pass, or for a failure of speed.
    pub is_void: bool,
    verdicts: Vec<Verdict>,
    figures: Vec<(&'static str, String)>,
    violations: Vec<(Promise, Record)>,
}

impl Report {
    pub(super) fn new(scenario: String, seed: u64, judge: Judge) -> Self {
        let is_broken = |verdict: &&Verdict| verdict.status == Status::Broken;
        let broken = Vec::from_iter(judge.verdicts.iter().filter(is_broken).map(|it| &it.name));
        let is_void = judge.history.tally.score.is_inconclusive()
            && !judge.args.untimed
            && broken.iter().all(|name| judge.of_speed.contains(name));
        Self {
            scenario,
            fence: name_of(judge.args.fence),
            seed,
            passed: broken.is_empty() && !is_void,
            is_void,
            figures: figures(&judge),
            verdicts: judge.verdicts,
            violations: judge.checker.examples,
        }
    }

    pub fn outcome(&self) -> &'static str {
        match (self.passed, self.is_void) {
            (true, _) => "PASSED",
            (_, true) => "VOID",
            _ => "FAILED",
        }
    }
}

/// What the two fences are compared on.
fn figures(judge: &Judge) -> Vec<(&'static str, String)> {
    let Judge { history, totals, checker, .. } = judge;
    let score = &history.tally.score;
    let cpu: Duration = history.usage.by_role().values().map(|cost| cost.cpu).sum();
    let page_seconds = totals.get("baton_quarantine_page_seconds_total");
    let pages_max = history.decode_samples().map(|it| it.pages_quarantined).fold(0.0, f64::max);
    let reclaims = totals.get("baton_reclaim_seconds_count").max(1.0);
    let reclaim_mean_ms = 1e3 * totals.get("baton_reclaim_seconds_sum") / reclaims;
    let reclaim_p99_ms = 1e3 * totals.quantile("baton_reclaim_seconds", 0.99);
    vec![
        ("requests", score.requests.to_string()),
        ("good", format!("{:.2}%", score.good.percent().unwrap_or(0.0))),
        ("busy", score.busy.to_string()),
        ("failed", history.tally.records.iter().filter_map(Record::failure).count().to_string()),
        ("wrong", checker.wrong().to_string()),
        ("moved", totals.get(STREAMS_MOVED).to_string()),
        ("refused_writes", totals.get(STALE_WRITES_REFUSED).to_string()),
        ("quarantine", format!("{page_seconds:.1}page-s")),
        ("quarantine_peak", pages_max.to_string()),
        ("reclaim_mean", format!("{reclaim_mean_ms:.2}ms")),
        ("reclaim_p99_under", format!("{reclaim_p99_ms}ms")),
        ("transfers_broken", totals.get("baton_transfers_broken_total").to_string()),
        ("nic_restarts", totals.get(NIC_RESTARTS).to_string()),
        ("ttft_p99", format!("{}ms", score.first_token.percentile(99.0).as_millis())),
        ("late_max", format!("{}ms", score.lateness.max().as_millis())),
        ("void_seconds", history.tally.score.void_share().part.to_string()),
        ("cpu", format!("{:.1}us/token", cpu.as_secs_f64() * 1e6 / score.tokens() as f64)),
    ]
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
        write!(formatter, "{} {scenario}", self.outcome())?;
        self.figures.iter().try_for_each(|(key, value)| write!(formatter, " {key}={value}"))?;
        writeln!(formatter)
    }
}
