//! Overload must not make a fleet do less, or hold more, and must leave no trace when it ends.

use std::{ops::Range, time::Duration};

use super::{Judge, is_flat};
use crate::{fleet::Role, score::Share, traffic::PEAK_RATE};

/// Where decode's step time caps goodput.
const BEST_LOAD: f64 = 1.5;

impl Judge<'_> {
    pub(super) fn surge(&mut self, surge: &Range<Duration>) {
        let third = (surge.end - surge.start) / 3;
        // Goodput is averaged over this long: 10 s, unless the run is short.
        let stretch = Duration::from_secs(third.as_secs().clamp(1, 10));
        self.goodput(surge, stretch);
        self.flat_memory(surge.start, third);
        self.recovery(surge.end, stretch);
    }

    fn good(&self, period: Range<Duration>) -> Share {
        self.history.tally.score.seconds(&period).map(|second| second.good).sum()
    }

    fn goodput(&mut self, surge: &Range<Duration>, stretch: Duration) {
        let rate =
            |from: Duration| self.good(from..from + stretch).part as f64 / stretch.as_secs_f64();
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
        let mean = self.good(surge.clone()).part as f64 / (surge.end - surge.start).as_secs_f64();
        let figures = format!(
            "{mean:.0} a second in the surge, and {worst:.0} in its worst {stretch:?}; \
             {best:.0} at best"
        );
        self.require_speed("goodput", worst >= 0.8 * best, figures);
    }

    fn flat_memory(&mut self, start: Duration, third: Duration) {
        let peak_mib = |role: Role, thirds: u32| {
            let until = start + third * thirds;
            let peaks = self.history.logs_of(role).filter_map(|log| {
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
        let held =
            [gateway, prefill, decode].into_iter().all(|[.., before, last]| is_flat(before, last));
        let last_third = start + 2 * third..start + 3 * third;
        let was_watched = |role| {
            let mut samples = self.history.logs_of(role).flat_map(|log| &log.samples);
            samples.any(|it| last_third.contains(&it.at))
        };
        let held =
            held && [Role::Gateway, Role::Prefill, Role::Decode].into_iter().all(was_watched);
        self.require_speed("flat memory", held, figures);
    }

    pub(super) fn recovery(&mut self, end: Duration, stretch: Duration) {
        let percent = self.good(end + stretch..self.script.duration).percent().unwrap_or(0.0);
        let figures = format!("{percent:.2}% good from {stretch:?} afterwards; 99% wanted");
        self.require_speed("recovery", percent >= 99.0, figures);
    }
}
