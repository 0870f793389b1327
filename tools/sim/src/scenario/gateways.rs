//! Worlds whose troubles are the gateways': who comes and goes, who is silent, and what the list says.
//!
//! Their workers have room, so that load excuses no refusal.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_model::Profile;
use baton_protocol::Role;
use rand::Rng;

use super::{Dice, milliseconds};
use crate::clients::Script;
use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::{Setup, TableSetup};

/// Long enough for any memory or patience to run out twice.
pub(super) const MINUTES: Duration = Duration::from_secs(180);

const ROOMY_PAGES: u32 = 20_000;

/// A token's time, with few streams.
const STEP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
enum Trouble {
    Kill,
    Lose,
    Replace,
    Drain,
    Freeze,
    Reset,
    Partition,
    Reject,
    CutFromList,
    Unlist,
    Wipe,
    Restore,
}

const TROUBLES: [Trouble; 12] = [
    Trouble::Kill,
    Trouble::Lose,
    Trouble::Replace,
    Trouble::Drain,
    Trouble::Freeze,
    Trouble::Reset,
    Trouble::Partition,
    Trouble::Reject,
    Trouble::CutFromList,
    Trouble::Unlist,
    Trouble::Wipe,
    Trouble::Restore,
];

impl Dice {
    /// With the time over which its requests come.
    pub(super) fn setup_of_gateways(&mut self) -> (Setup, Duration) {
        let setup = Setup {
            gateways: self.pick([2, 2, 3, 3, 3, 4, 5, 6]),
            prefill: self.pick([1, 2]),
            decode: self.pick([1, 2]),
            prefill_pages: ROOMY_PAGES,
            decode_pages: ROOMY_PAGES,
            odd_decodes: 0,
            slow_prefills: 0,
            gateway_memory_bytes: None,
            profile: Profile::Quillmark,
            is_elastic: self.one_in(2),
            table: TableSetup { replicas: self.pick([3, 5]), ..TableSetup::default() },
            ..self.setup()
        };
        let span = milliseconds(self.pick([500, 2000, 5000, 10_000]));
        (setup, if self.one_in(20) { MINUTES } else { span })
    }

    /// Some streams, cancels and duplicates outlast the faults, and some requests bring no ID.
    pub(super) fn scripts_for_gateways(&mut self, setup: &Setup, span: Duration) -> Vec<Script> {
        let mut scripts = self.scripts(setup, span, &[2, 3, 10]);
        let clashes = scripts.iter().filter(|it| it.request_id != it.plan.id.0);
        let shared = BTreeSet::from_iter(clashes.map(|it| it.request_id));
        let long_one_in = scripts.len() as u32 / 5;
        for script in &mut scripts {
            let (conduct, plan) = (script.plan.conduct, &mut script.plan);
            if self.one_in(long_one_in) {
                (plan.max_tokens, plan.ignore_eos) = (span.div_duration_f32(STEP) as u32, true);
                (plan.conduct.timeout, script.aim) = (None, None);
                plan.conduct.cancel = conduct.cancel.map(|(_, by)| (self.time(span), by));
            }
            if self.one_in(2) {
                plan.conduct.duplicate_after = conduct.duplicate_after.map(|_| self.time(span));
            }
            script.brings_no_id = !shared.contains(&script.request_id) && self.one_in(3);
            if let Some(after) = &mut plan.conduct.duplicate_after
                && script.brings_no_id
            {
                // No duplicate can overtake the request whose ID it has yet to be told.
                *after += setup.conditions.jitter;
            }
        }
        scripts
    }

    pub(super) fn faults_of_gateways(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let mut faults = if self.one_in(2) { self.changes(setup, span) } else { Vec::new() };
        let troubles: Vec<_> = TROUBLES.into_iter().filter(|_| self.one_in(3)).collect();
        for _ in 0..if troubles.is_empty() { 0 } else { self.pick([1, 1, 2, 4, 8]) } {
            let (during, trouble) = (self.during(&faults, span), self.pick(&troubles));
            let harms = self.harms_of_gateways(trouble, setup, during.start);
            faults.extend(harms.into_iter().map(|harm| Fault { during: during.clone(), harm }));
        }
        if self.one_in(4) {
            faults.extend(self.faults(setup, span));
        }
        faults
    }

    /// The first gateway is there from the start to the end.
    fn changes(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let mut faults = Vec::new();
        for gateway in self.some(setup.with_role(Role::Gateway).skip(1)) {
            let during = self.during(&faults, span / 2);
            faults.push(match self.0.random_range(0..4) {
                0 => Fault { during, harm: Harm::ScaleIn(gateway) },
                1 => Fault { during, harm: Harm::Retire(gateway) },
                _ => Fault { during: Duration::ZERO..during.start, harm: Harm::Join(gateway) },
            });
        }
        faults
    }

    /// Half begin just as an earlier one begins or ends, before the fleet has got over that.
    pub(super) fn during(&mut self, earlier: &[Fault], span: Duration) -> Range<Duration> {
        let edges = Vec::from_iter(earlier.iter().flat_map(|it| [it.during.start, it.during.end]));
        let start = match edges.is_empty() || self.one_in(2) {
            true => self.time(span),
            false => self.pick(edges).min(span) + self.short_time(600),
        };
        let limit = self.pick([milliseconds(100), milliseconds(1000), span, span]);
        start..start + self.time(limit)
    }

    fn harms_of_gateways(&mut self, trouble: Trouble, setup: &Setup, now: Duration) -> Vec<Harm> {
        let gateway = self.process(setup.with_role(Role::Gateway));
        match trouble {
            Trouble::Kill => vec![Harm::Kill(gateway)],
            Trouble::Lose => vec![Harm::Lose(gateway)],
            Trouble::Replace => vec![Harm::Replace(gateway)],
            Trouble::Drain => vec![Harm::Drain(gateway)],
            Trouble::Freeze => vec![Harm::Freeze(gateway)],
            Trouble::Reset => vec![Harm::Reset(gateway)],
            Trouble::Partition => {
                let (from, to) = self.sides(gateway, setup);
                vec![Harm::Partition { from, to, both_ways: !self.one_in(4) }]
            }
            Trouble::Reject => {
                let (one, other) = self.sides(gateway, setup);
                vec![Harm::Reject { one, other }]
            }
            Trouble::CutFromList => vec![Harm::CutFromList(gateway)],
            Trouble::Unlist => vec![Harm::Unlist(self.some(setup.with_role(Role::Gateway)))],
            Trouble::Wipe => {
                vec![
                    Harm::Restore { copied_at: Duration::ZERO },
                    Harm::Unlist(self.some(setup.workers())),
                ]
            }
            Trouble::Restore => vec![Harm::Restore { copied_at: self.time(now) }],
        }
    }

    /// `gateway` or some nodes, and the other gateways, or some of them, or all the other nodes.
    fn sides(
        &mut self,
        gateway: ProcessId,
        setup: &Setup,
    ) -> (BTreeSet<ProcessId>, BTreeSet<ProcessId>) {
        let one = if self.one_in(3) { self.some(setup.nodes()) } else { [gateway].into() };
        let other = match self.0.random_range(0..3) {
            0 => setup.with_role(Role::Gateway).collect(),
            1 => self.some(setup.with_role(Role::Gateway)),
            _ => setup.nodes().collect(),
        };
        let other = &other - &one;
        if self.one_in(2) { (one, other) } else { (other, one) }
    }
}
