//! Worlds in three zones, of which one fails at a time, or two.

use baton_lab::zones::ZoneFailure;

use super::{Dice, Scenario};
use crate::setup::{Engine, Setup};

/// The judge knows of no balancer, and so of no failure that comes between a gateway and its clients.
const FAILURES: [ZoneFailure; 4] =
    [ZoneFailure::Killed, ZoneFailure::Killed, ZoneFailure::Island, ZoneFailure::HalfCutOff];

impl Dice {
    pub(super) fn scenario_with_zones(&mut self, seed: u64, is_noisy: bool) -> Scenario {
        let ((setup, span), is_sampling) = (self.setup_of_gateways(), self.one_in(4));
        let mut setup = Setup {
            zones: 3,
            prefill: self.pick([1, 2, 3, 3]),
            decode: self.pick([2, 3, 3, 6]),
            engine: if is_sampling { Engine::Vllm } else { Engine::SampledFake },
            is_elastic: setup.is_elastic && !is_sampling,
            ..setup
        };
        // A trip between zones takes as long as any does in other worlds.
        setup.conditions.latency /= 2;
        setup.conditions.zone_delay = setup.conditions.latency;
        setup.conditions.is_noisy = is_noisy;
        let scripts = self.scripts_for_gateways(&setup, span);
        let mut faults =
            if self.one_in(3) { self.faults_of_gateways(&setup, span) } else { Vec::new() };
        for _ in 0..self.pick([1, 1, 2, 3]) {
            let during = self.during(&faults, span);
            faults.extend(setup.fail_zone(self.pick([0, 1, 2]), self.pick(FAILURES), during));
        }
        if is_noisy {
            faults.extend(self.bit_flips(&setup, span));
        }
        faults.sort_by_key(|fault| fault.during.start);
        Scenario { seed, setup, scripts, faults }
    }
}
