//! Whether a node that lived through a whole run grew.

use std::{ops::Range, time::Duration};

use super::Judge;
use crate::{
    chaos::{
        blow::{Harm, Kind, Victim},
        watch::Sample,
    },
    fleet::Role,
};

/// When a gateway is killed the others take over its clients. They finish those streams, and then
/// keep the answers and the idle connections for a minute. That is work, and not a leak.
const TAKEOVER: Duration = Duration::from_secs(90);

/// How much a node may grow in a third of the run.
const GROWTH_MAX: f64 = 0.1;

/// A node's means over some samples.
#[derive(Clone, Copy)]
struct Means {
    at_s: f64,
    kib: f64,
    files: f64,
}

impl Judge<'_> {
    pub(super) fn no_leaks(&mut self) {
        let third = self.script.duration / 3;
        let takeovers = self.takeovers();
        for log in self.history.logs.iter().filter(|log| log.restarts == 0) {
            let excused = if log.role == Role::Gateway { takeovers.as_slice() } else { &[] };
            let judged = by_thirds(&log.samples, third, excused);
            let Some((judged, all)) = judged.zip(by_thirds(&log.samples, third, &[])) else {
                self.require_speed("no leak", false, format!("{}: unseen for a third", log.name));
                continue;
            };
            let mut figures = format!("{}: {}, on average by thirds", log.name, describe(judged));
            if !excused.is_empty() {
                figures += &format!("; with {} takeovers, {}", excused.len(), describe(all));
            }
            self.require_speed("no leak", is_steady(judged, third), figures);
        }
    }

    fn takeovers(&self) -> Vec<Range<Duration>> {
        let kills = self.history.struck.iter().filter(|struck| {
            matches!(struck.kind, Kind::Stop { victim: Victim::Gateway(_), harm: Harm::Kill, .. })
        });
        kills.map(|struck| struck.during.start..struck.during.start + TAKEOVER).collect()
    }
}

/// `None` if a third has no sample that counts.
fn by_thirds(
    samples: &[Sample],
    third: Duration,
    excused: &[Range<Duration>],
) -> Option<[Means; 3]> {
    let means = |index: u32| {
        let period = third * index..third * (index + 1);
        let counts = |at| period.contains(at) && !excused.iter().any(|it| it.contains(at));
        let samples = Vec::from_iter(samples.iter().filter(|it| counts(&it.at)));
        let mean = |measure: fn(&Sample) -> f64| {
            samples.iter().copied().map(measure).sum::<f64>() / samples.len() as f64
        };
        (!samples.is_empty()).then(|| Means {
            at_s: mean(|it| it.at.as_secs_f64()),
            kib: mean(|it| it.memory_bytes as f64 / 1024.0),
            files: mean(|it| it.open_files as f64),
        })
    };
    Some([means(0)?, means(1)?, means(2)?])
}

/// Leaving samples out moves the last two means in time, and must not let a slow leak through. So
/// the allowance shrinks if they come closer, and does not grow if they move apart.
fn is_steady([_, middle, last]: [Means; 3], third: Duration) -> bool {
    let apart = ((last.at_s - middle.at_s) / third.as_secs_f64()).min(1.0);
    let factor = 1.0 + GROWTH_MAX * apart;
    last.kib <= middle.kib * factor && last.files <= middle.files * factor
}

fn describe(thirds: [Means; 3]) -> String {
    let (kib, files) = (thirds.map(|it| it.kib as u64), thirds.map(|it| it.files as u64));
    format!("{kib:?} KiB and {files:?} files")
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIRD: Duration = Duration::from_secs(600);

    /// Judges a gateway with that many open files at each second, beside one killed at those.
    fn holds(kills_s: &[u64], files: impl Fn(u64) -> u64) -> bool {
        let sample = |second| Sample {
            at: Duration::from_secs(second),
            pages_in_use: 0.0,
            pages_quarantined: 0.0,
            quarantined_since: None,
            memory_bytes: 1 << 20,
            open_files: files(second),
        };
        let kills = kills_s.iter().copied().map(Duration::from_secs);
        let excused = Vec::from_iter(kills.map(|at| at..at + TAKEOVER));
        let samples = Vec::from_iter((0..1800).map(sample));
        is_steady(by_thirds(&samples, THIRD, &excused).unwrap(), THIRD)
    }

    #[test]
    fn a_takeover_is_excused_but_nothing_that_outlasts_it() {
        let kills = [1250, 1400, 1550];
        let within = |second: u64, lasts: u64| {
            kills.iter().filter(|&&at| (at..at + lasts).contains(&second)).count() as u64
        };
        assert!(holds(&kills, |second| 1000 + 1000 * within(second, 75)));
        assert!(!holds(&kills, |second| 1000 + 100 * within(second, 1800)));
    }

    #[test]
    fn a_slow_leak_fails_wherever_the_takeovers_fall() {
        for kills in [&[][..], &[600, 690, 780, 1530, 1620, 1710], &[1110, 1200]] {
            assert!(!holds(kills, |second| 10_000 + 21 * second / 10));
        }
    }
}
