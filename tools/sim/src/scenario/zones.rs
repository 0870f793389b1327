//! Worlds in three zones, of which one fails at a time, or two.

use baton_lab::zones::ZoneFailure;

use super::{Dice, Scenario, milliseconds};
use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::{Engine, Setup};

/// The judge knows of no balancer, and so of no failure that comes between a gateway and its clients.
const FAILURES: [ZoneFailure; 4] =
    [ZoneFailure::Killed, ZoneFailure::Killed, ZoneFailure::Island, ZoneFailure::HalfCutOff];

impl Dice {
    /// As a zone's first worker is struck, a flood meets a table that stalls and is then slow.
    pub(super) fn scenario_with_a_crowded_zone(&mut self, seed: u64) -> Scenario {
        let mut scenario = self.scenario_with_zones(seed, false);
        let Scenario { setup, faults, .. } = &mut scenario;
        setup.conditions.resume_parse_time = milliseconds(self.pick([30, 300, 1300, 2500]));
        let is_of_a_zone = |it: &&Fault| it.victim().is_none_or(|it| setup.is_worker(it));
        let start = faults.iter().find(is_of_a_zone).unwrap_or(&faults[0]).during.start;
        let (stall, length) = (self.pick([200, 400]), self.pick([1000, 3000]));
        let fault = |ms, harm| Fault { during: start..start + milliseconds(ms), harm };
        faults.extend((0..setup.gateways).map(|it| fault(length, Harm::Flood(ProcessId(it)))));
        for replica in setup.replicas() {
            faults.push(fault(stall, Harm::HangDisk(replica)));
            faults.push(fault(length + 1000, Harm::SlowDisk(replica, milliseconds(40))));
        }
        faults.sort_by_key(|fault| fault.during.start);
        scenario
    }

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
