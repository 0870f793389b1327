//! Whether a fleet that is short of something refuses what it cannot serve, and serves the rest.

use std::{ops::Range, time::Duration};

use super::Judge;
use crate::{
    record::Fate,
    score::{LONG_PROMPT_TOKENS, Share},
};

impl Judge<'_> {
    pub(super) fn good_during(&mut self, during: &Range<Duration>, wanted: f64) {
        let good = self.good_among(|it| during.contains(&it.due));
        let rate = good.part as f64 / (during.end - during.start).as_secs_f64();
        let figures = format!("{good} due in {during:?}, {rate:.0} a second; {wanted:.1}% wanted");
        self.require_speed("good", good.percent().is_some_and(|it| it >= wanted), figures);
    }

    pub(super) fn admitted_are_served(&mut self, during: &Range<Duration>) {
        let good = self.good_among(|it| during.contains(&it.due) && it.fate() != Fate::Busy);
        let figures = format!("{good} due in {during:?} were good; 98% wanted");
        self.require_speed("admitted", good.percent().is_some_and(|it| it >= 98.0), figures);
        let due = self.records().filter(|it| during.contains(&it.due));
        let failed: Share =
            due.map(|it| Share { part: it.failure().is_some().into(), whole: 1 }).sum();
        let figures = format!("{failed} due in {during:?}; under 0.1% allowed");
        self.require_speed("failed", failed.percent().is_some_and(|it| it < 0.1), figures);
    }

    pub(super) fn long_prompts_get_their_share(&mut self, during: &Range<Duration>) {
        let [long, rest] = [true, false].map(|is_long| {
            self.good_among(|it| {
                during.contains(&it.due) && (it.prompt_tokens > LONG_PROMPT_TOKENS) == is_long
            })
        });
        let held = 2 * long.part * rest.whole >= rest.part * long.whole;
        let figures = format!("{long} good, and {rest} of the rest; half as often wanted");
        self.require_speed("long prompts", held, figures);
    }

    /// The first stage is there only in case it is the best.
    pub(super) fn level_goodput(&mut self, stages: &[Range<Duration>]) {
        let rates = Vec::from_iter(stages.iter().map(|during| {
            let good = self.good_among(|it| during.contains(&it.due));
            good.part as f64 / (during.end - during.start).as_secs_f64()
        }));
        let best = rates.iter().copied().fold(0.0, f64::max);
        let held = best > 0.0 && rates[1..].iter().all(|&rate| rate >= 0.9 * best);
        let figures =
            format!("{rates:.0?} a second as the load rose; within 10% of the best wanted");
        self.require_speed("goodput", held, figures);
    }
}
