//! What each marked fault cost, from its start until the next one's.

use std::{fmt, time::Duration};

use serde::Serialize;

use super::results::Results;
use crate::{
    histogram::{Histogram, Percentiles},
    plot::Mark,
    score::{Second, Share, is_too_void},
};

#[derive(Serialize)]
pub struct Episode<'a> {
    label: &'a str,
    seconds: [u64; 2],
    good_percent: f64,
    /// Of those with prompts over 8,192 tokens.
    good_long_percent: Option<f64>,
    /// These five are of the requests that were due in it.
    goodput_per_s: f64,
    cached_percent: Option<f64>,
    first_token: Percentiles,
    busy: u64,
    failed: u64,
    /// From its start until requests were 99% good for the rest of it. None if they never were.
    good_again_s: Option<u64>,
    /// The same for prompts of up to 8,192 tokens, as in chat, and for longer ones, as agents send.
    short_good_again_s: Option<u64>,
    long_good_again_s: Option<u64>,
    streams_resumed: u64,
    streams_failed: u64,
    longest_pause_ms: u128,
    slowest_cancel_ms: u128,
    cancels_refused: u64,
    /// Of the gateway machines' seconds under load while the fault lasted. Empty without a control.
    void_seconds: Share,
    /// A short fault could be void throughout, and still be under 5% of the run.
    pub unproven: bool,
    slowest_void_cancel_ms: u128,
    slowest_control_ms: u128,
    generator_lag_ms: u128,
    /// The p99 of the worst second.
    first_token_ms: u128,
    busy_ms: u128,
    /// From the fault's end until no page from before it was in quarantine. In a large fleet, later
    /// cancels always have a few there.
    quarantine_empty_s: Option<u64>,
}

pub fn episodes<'a>(results: &Results, marks: &'a [Mark]) -> Vec<Episode<'a>> {
    let score = &results.tally.score;
    let episode = |Mark { during, label }: &'a Mark| {
        let later = marks.iter().map(|it| it.during.start).filter(|&it| it > during.start);
        let period = during.start..later.min().unwrap_or(score.window.end);
        let seconds = || score.seconds(&period);
        let sum = |count: fn(&Second) -> u64| seconds().map(count).sum::<u64>();
        let worst = |time: fn(&Second) -> Duration| seconds().map(time).max().unwrap_or_default();
        let mut readings = results.pools.iter().skip(during.end.as_secs() as usize).zip(1..);
        let emptied = readings.find(|&(pools, after)| {
            pools.count > 0 && pools.quarantine_oldest_seconds < after as f64
        });
        let lasting = if during.is_empty() { &period } else { during };
        let void_seconds = score.seconds(lasting).map(|it| it.void).sum();
        let percent = |share: fn(&Second) -> Share| seconds().map(share).sum::<Share>().percent();
        let mut first_token = Histogram::default();
        seconds().for_each(|it| first_token.merge(&it.first_token));
        Episode {
            label,
            seconds: [period.start.as_secs(), period.end.as_secs()],
            good_percent: percent(|it| it.good_by_cause).unwrap_or(0.0),
            good_long_percent: percent(|it| it.good_long),
            cached_percent: percent(|it| it.cached),
            first_token: first_token.percentiles(),
            goodput_per_s: sum(|it| it.good.part) as f64 / seconds().count() as f64,
            busy: sum(|it| it.busy),
            failed: sum(|it| it.failed),
            good_again_s: score.good_again_after(&period, |it| it.good_by_cause),
            short_good_again_s: score.good_again_after(&period, |it| Share {
                part: it.good_by_cause.part - it.good_long.part,
                whole: it.good_by_cause.whole - it.good_long.whole,
            }),
            long_good_again_s: score.good_again_after(&period, |it| it.good_long),
            streams_resumed: sum(|it| it.streams_resumed),
            streams_failed: sum(|it| it.streams_failed),
            longest_pause_ms: worst(|it| it.longest_pause).as_millis(),
            slowest_cancel_ms: worst(|it| it.slowest_cancel).as_millis(),
            cancels_refused: sum(|it| it.cancels_refused),
            void_seconds,
            unproven: is_too_void(void_seconds),
            slowest_void_cancel_ms: worst(|it| it.slowest_void_cancel).as_millis(),
            slowest_control_ms: worst(|it| it.control).as_millis(),
            generator_lag_ms: worst(|it| it.generator_lag).as_millis(),
            first_token_ms: worst(|it| it.first_token.percentile(99.0)).as_millis(),
            busy_ms: worst(|it| it.busy_after.percentile(99.0)).as_millis(),
            quarantine_empty_s: emptied.map(|(_, after)| after),
        }
    };
    marks.iter().map(episode).collect()
}

impl fmt::Display for Episode<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { label, seconds: [from, to], good_percent, busy, failed, .. } = self;
        writeln!(formatter, "{label}, from {from} s to {to} s")?;
        let good = format!("{good_percent:.2}% good, {:.0} a second", self.goodput_per_s);
        writeln!(formatter, "  {good}, {busy} busy, {failed} failed")?;
        let [all, short, long] =
            [self.good_again_s, self.short_good_again_s, self.long_good_again_s]
                .map(|it| it.map_or("never".into(), |seconds| format!("after {seconds} s")));
        writeln!(formatter, "  99% good {all}: short prompts {short}, long ones {long}")?;
        let Self { streams_resumed, streams_failed, .. } = self;
        writeln!(formatter, "  {streams_resumed} streams resumed, and {streams_failed} failed")?;
        writeln!(
            formatter,
            "  longest pause {} ms, slowest cancel {} ms, {} cancels got 503",
            self.longest_pause_ms, self.slowest_cancel_ms, self.cancels_refused
        )?;
        if self.void_seconds.whole > 0 {
            let Self { slowest_control_ms, generator_lag_ms, void_seconds, .. } = self;
            writeln!(
                formatter,
                "  slowest control {slowest_control_ms} ms, generator {generator_lag_ms} ms behind; \
                 slowest cancel in a void second {} ms\n  {void_seconds} of the fault's seconds void{}",
                self.slowest_void_cancel_ms,
                if self.unproven { ": UNPROVEN" } else { "" },
            )?;
        }
        write!(
            formatter,
            "  worst second's p99: first token {} ms, busy {} ms",
            self.first_token_ms, self.busy_ms
        )?;
        let empty = self.quarantine_empty_s;
        empty.map_or(Ok(()), |after| write!(formatter, "; quarantine empty within {after} s"))
    }
}
