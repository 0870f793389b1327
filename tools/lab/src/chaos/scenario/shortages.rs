//! Links or cores that are too few for the load. Goodput must stay level, and streams must go on.

use std::{ops::Range, time::Duration};

use baton_model::PageLayout;

use super::PEAK;
use crate::{
    chaos::{
        fault::{FaultKind, Victim},
        script::{Expect, ScriptBuilder, ms},
    },
    fleet::{NicFaultKind, Role},
};

const PAUSE_MAX: Expect = Expect::PausesWithin(Some(ms(1000)));

impl ScriptBuilder {
    /// So many in a hundred must be good: with elastic roles, and with fixed.
    pub(super) fn slow_links(
        &mut self,
        mbit_per_s: u32,
        load: f64,
        wanted: [f64; 2],
    ) -> Vec<Expect> {
        self.large_pages();
        self.send_in_quarters(PEAK, load, self.whole());
        let lasts = self.duration();
        self.add(ms(0), FaultKind::SlowLinks { only: None, mbit_per_s, lasts });
        self.flat_top(wanted[usize::from(!self.script.is_elastic)])
    }

    pub(super) fn two_slow_links(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Prefill);
        self.needs_two(Role::Decode);
        self.large_pages();
        self.send(PEAK, 0.7, self.whole());
        let (only, lasts) = (Some([Victim::Prefill(0), Victim::Decode(0)]), self.duration());
        self.add(ms(0), FaultKind::SlowLinks { only, mbit_per_s: 40, lasts });
        self.flat_top(98.0)
    }

    /// The streams of an eighth of the decode nodes are moved just when no page can arrive.
    pub(super) fn stalled_moves(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Decode);
        self.send_in_quarters(PEAK, 1.0, self.whole());
        let at = self.duration() / 2;
        let held = ms(10_000).min(self.duration() / 3);
        self.misbehave(NicFaultKind::HoldWrites, at..at + held, None);
        for victim in (0..self.script.decode.div_ceil(8)).map(Victim::Decode) {
            let (frozen, period, lasts) = (ms(120), ms(150), held * 3 / 10);
            self.add(at, FaultKind::Limp { victim, frozen, period, lasts });
        }
        vec![Expect::LateWrites, Expect::MovedStreams, PAUSE_MAX, Expect::AnsweredInTime]
    }

    /// A third of the run each at the usual load, twice it and four times it.
    pub(super) fn one_core(&mut self) -> Vec<Expect> {
        self.large_pages();
        self.add(ms(0), FaultKind::OneCore);
        let third = self.duration() / 3;
        let stages = [(0, 1.0), (1, 2.0), (2, 4.0)].map(|(index, load)| {
            let during = third * index..third * (index + 1);
            self.send_in_quarters(PEAK, load, during.clone());
            settled(during)
        });
        let admitted = stages.clone().map(Expect::AdmittedAreServed);
        [Expect::Effects, Expect::LevelGoodput(stages.into())].into_iter().chain(admitted).collect()
    }

    fn flat_top(&self, percent: f64) -> Vec<Expect> {
        let during = settled(self.whole());
        vec![
            Expect::Effects,
            Expect::GoodDuring(during.clone(), percent),
            Expect::AdmittedAreServed(during.clone()),
            Expect::LongPromptsGetTheirShare(during),
            PAUSE_MAX,
        ]
    }

    /// 16 KiB, unless a flag has chosen.
    fn large_pages(&mut self) {
        if self.script.layout == PageLayout::default() {
            self.script.layout = "16384".parse().expect("a multiple of 128");
            self.script.pages = 120_000;
        }
    }
}

/// Its last three fifths.
fn settled(Range { start, end }: Range<Duration>) -> Range<Duration> {
    start + (end - start) * 2 / 5..end
}
