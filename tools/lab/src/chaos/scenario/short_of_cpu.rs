//! A gateway on one core is at its rated load, and then has too little CPU for a third of the run.

use std::{ops::Range, time::Duration};

use super::PEAK;
use crate::{
    chaos::{
        fault::FaultKind,
        script::{Expect, ScriptBuilder, ms},
    },
    traffic::PEAK_RATE,
};

impl ScriptBuilder {
    pub(super) fn starve_gateway(&mut self, rated: f64) -> Vec<Expect> {
        let (_, during) = self.send_rated_load(rated, 1.0);
        self.add(during.start, FaultKind::TakeHalfOfCore { lasts: during.end - during.start });
        expects(during, 0.5)
    }

    pub(super) fn double_rated_load(&mut self, rated: f64) -> Vec<Expect> {
        let (load, during) = self.send_rated_load(rated, 1.5);
        self.send_in_quarters(PEAK, load, during.clone());
        expects(during, 1.0)
    }

    /// The workers could serve `headroom` times that many requests a second at load 1.0. Returns the
    /// load that they come to, and when the trouble is.
    fn send_rated_load(&mut self, rated: f64, headroom: f64) -> (f64, Range<Duration>) {
        let script = &mut self.script;
        script.decode = (rated * headroom / PEAK_RATE).ceil() as u32;
        script.prefill = script.decode.div_ceil(4) + 1;
        // Cancels must be confirmed by the others too.
        script.gateways = script.gateways.max(3);
        script.idle_gateways = script.gateways as usize - 1;
        script.has_lone_core = true;
        let load = rated / PEAK_RATE / f64::from(script.decode);
        self.send_in_quarters(PEAK, load, self.whole());
        self.send_doomed(0.1 * load, ms(20)..ms(1200));
        (load, self.duration() / 3..self.duration() * 2 / 3)
    }
}

fn expects(during: Range<Duration>, core_share: f64) -> Vec<Expect> {
    let recovery = Expect::Recovery { after: during.end, within: during.start / 2 };
    vec![Expect::ShortOfCpu { during, core_share }, Expect::NoFailure, recovery]
}
