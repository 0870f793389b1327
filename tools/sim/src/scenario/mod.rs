//! From a seed to a small, crowded and unlucky world.
//!
//! Each seed turns on only some kinds of trouble, and then has plenty of those. With all kinds at
//! once every time, the mild ones would hide behind the harsh.

mod classes;
mod disks;
mod gateways;
mod host_tier;
mod models;
mod reuse;
mod table;
mod zones;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use baton_fake::Sabotage;
use baton_lab::traffic::{CancelBy, Class, Conduct, Part, Plan, PlanId, Speaker, Tenant};
use baton_model::{PAGE_TOKENS, Profile};
use baton_transport::{FaultKind, FenceKind};
use rand::{Rng, SeedableRng, rngs::SmallRng};

#[cfg(test)]
pub(crate) use self::disks::SMALL_DISK_BYTES;
use crate::clients::Script;
use crate::conditions::{Conditions, Scale, Speed};
use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::{Engine, Setup, TableSetup};

const NIC_FAULTS: [FaultKind; 8] = [
    FaultKind::HoldWrites,
    FaultKind::DelayWrites,
    FaultKind::ReorderWrites,
    FaultKind::DuplicateWrites,
    FaultKind::TearWrites,
    FaultKind::StallCopies,
    FaultKind::DelayFences,
    FaultKind::BreakOnRefusal,
];

#[derive(Clone, Copy)]
enum Trouble {
    Kill,
    Freeze,
    Drain,
    Lose,
    Partition,
    Reset,
    Unlist,
    /// Writes for one NIC that reach the next, and are late even then.
    NicSuccession,
    NicFaults,
}

/// The NIC's faults are what the fences are for, so they have three chances.
const TROUBLES: [Trouble; 11] = [
    Trouble::Kill,
    Trouble::Freeze,
    Trouble::Drain,
    Trouble::Lose,
    Trouble::Partition,
    Trouble::Reset,
    Trouble::Unlist,
    Trouble::NicSuccession,
    Trouble::NicFaults,
    Trouble::NicFaults,
    Trouble::NicFaults,
];

/// Pools of this size get prompts that take prefill more than one pass.
const LONG_PAGES: u32 = 2000;

/// Both are too many for a full mesh. The first is only just so, and becomes one when a decode leaves.
const GRID_DECODES: [usize; 2] = [80, 130];

/// Seeds from here on also flip bits on links. Lower ones keep the worlds that they have always had.
pub const BIT_FLIP_SEEDS_FROM: u64 = 1_000_000_000;

/// From this seed on, roles are elastic. Bits flip in every other thousand million.
pub const ELASTIC_SEEDS_FROM: u64 = 2 * BIT_FLIP_SEEDS_FROM;

/// From this seed on, some workers' links are slow for a while, and one world in four has fixed roles.
pub const SLOW_LINK_SEEDS_FROM: u64 = 4 * BIT_FLIP_SEEDS_FROM;

/// From this seed on, the troubles are mostly the [`gateways`]'.
pub const GATEWAY_SEEDS_FROM: u64 = 6 * BIT_FLIP_SEEDS_FROM;

/// From this seed on, the troubles are mostly the ID [`table`]'s.
pub const TABLE_SEEDS_FROM: u64 = 10 * BIT_FLIP_SEEDS_FROM;

/// From this seed on the workers are vLLM's, in every other two thousand million.
pub const SAMPLING_SEEDS_FROM: u64 = 12 * BIT_FLIP_SEEDS_FROM;

/// From this seed on, workers have a [`host_tier`].
pub const HOST_TIER_SEEDS_FROM: u64 = 100 * BIT_FLIP_SEEDS_FROM;

/// These have two [`models`]. Each is otherwise of the kind that its distance from the first would be.
pub const MODEL_SEEDS: Range<u64> = 700 * BIT_FLIP_SEEDS_FROM..720 * BIT_FLIP_SEEDS_FROM;

/// From this seed on, whole [`zones`] fail.
pub const ZONE_SEEDS_FROM: u64 = 500 * BIT_FLIP_SEEDS_FROM;

/// These have [`classes`] and weights. Each is otherwise the world of its distance from the first.
pub const CLASS_SEEDS: Range<u64> = 1000 * BIT_FLIP_SEEDS_FROM..2000 * BIT_FLIP_SEEDS_FROM;

/// These [`reuse`] their IDs after a minute.
pub const REUSE_SEEDS: Range<u64> = 3000 * BIT_FLIP_SEEDS_FROM..3001 * BIT_FLIP_SEEDS_FROM;

/// In these the replicas' [`disks`] fail, and whole fleets lose power or their network.
pub const DISK_SEEDS: Range<u64> = 4000 * BIT_FLIP_SEEDS_FROM..4001 * BIT_FLIP_SEEDS_FROM;

/// In these a zone is lost beside a congested table and slow parsers.
pub const CROWDED_ZONE_SEEDS: Range<u64> = 5000 * BIT_FLIP_SEEDS_FROM..5001 * BIT_FLIP_SEEDS_FROM;

/// A world, what its clients do, and what goes wrong in it.
#[derive(Clone)]
pub struct Scenario {
    pub(crate) seed: u64,
    pub(crate) setup: Setup,
    pub(crate) scripts: Vec<Script>,
    pub(crate) faults: Vec<Fault>,
}

impl Scenario {
    pub fn from_seed(seed: u64) -> Self {
        let mut dice = Dice(SmallRng::seed_from_u64(seed));
        if CLASS_SEEDS.contains(&seed) {
            return dice.scenario_with_classes(seed);
        }
        if MODEL_SEEDS.contains(&seed) {
            return dice.scenario_with_two_models(seed);
        }
        if REUSE_SEEDS.contains(&seed) {
            return dice.scenario_with_reused_ids(seed);
        }
        if DISK_SEEDS.contains(&seed) {
            return dice.scenario_with_disks(seed);
        }
        if CROWDED_ZONE_SEEDS.contains(&seed) {
            return dice.scenario_with_a_crowded_zone(seed);
        }
        let is_noisy = (seed / BIT_FLIP_SEEDS_FROM) % 2 == 1;
        if seed >= ZONE_SEEDS_FROM {
            return dice.scenario_with_zones(seed, is_noisy);
        }
        if seed >= HOST_TIER_SEEDS_FROM {
            return dice.scenario_with_host_memory(seed, is_noisy);
        }
        let has_slow_links = (SLOW_LINK_SEEDS_FROM..GATEWAY_SEEDS_FROM).contains(&seed);
        let (mut setup, span, scripts, mut faults);
        if seed >= TABLE_SEEDS_FROM {
            let is_sampling = (seed / (2 * BIT_FLIP_SEEDS_FROM)).is_multiple_of(2);
            (setup, span) = dice.setup_of_the_table(is_sampling);
            scripts = dice.scripts_for_gateways(&setup, span);
            faults = dice.faults_of_the_table(&setup, span);
        } else if seed >= GATEWAY_SEEDS_FROM {
            (setup, span) = dice.setup_of_gateways();
            scripts = dice.scripts_for_gateways(&setup, span);
            faults = dice.faults_of_gateways(&setup, span);
        } else {
            setup = dice.setup();
            if seed >= ELASTIC_SEEDS_FROM && !(has_slow_links && dice.one_in(4)) {
                setup = dice.elastic(setup);
            }
            // Now and then long enough for leases, renewals and memories of IDs to run out.
            span =
                milliseconds(if dice.one_in(40) { 90_000 } else { dice.pick([500, 2000, 5000]) });
            scripts = dice.scripts(&setup, span, &[2, 5, 20, u32::MAX]);
            faults = dice.faults(&setup, span);
        }
        if seed < TABLE_SEEDS_FROM {
            faults.iter_mut().for_each(|fault| table::take_replicas_along(fault, &setup));
        }
        if is_noisy {
            setup.conditions.is_noisy = true;
            faults.extend(dice.bit_flips(&setup, span));
        }
        if has_slow_links {
            faults.extend(dice.slow_links(&setup, span));
        }
        faults.sort_by_key(|fault| fault.during.start);
        Self { seed, setup, scripts, faults }
    }

    /// The same, with defences down.
    pub fn sabotaged(self, sabotage: Sabotage) -> Self {
        Self { setup: Setup { sabotage, ..self.setup }, ..self }
    }
}

/// One in how many clients does each thing.
struct Odds {
    cancel: u32,
    timeout: u32,
    retry: u32,
    duplicate: u32,
    clash: u32,
}

/// Every roll moves all the later ones, so a new roll gives every seed another world.
struct Dice(SmallRng);

impl Dice {
    fn one_in(&mut self, count: u32) -> bool {
        self.0.random_ratio(1, count)
    }

    fn pick<T: Copy>(&mut self, choices: impl AsRef<[T]>) -> T {
        choices.as_ref()[self.0.random_range(..choices.as_ref().len())]
    }

    /// Below `limit`, with every power of two about as likely.
    fn scale(&mut self, limit: u64) -> u64 {
        let bits = self.0.random_range(1..=limit.max(2).ilog2() + 1);
        self.0.random_range(..limit.clamp(1, 1 << bits))
    }

    fn time(&mut self, limit: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(..=limit.as_micros() as u64))
    }

    fn short_time(&mut self, limit_ms: u64) -> Duration {
        milliseconds(self.scale(limit_ms)) + self.time(milliseconds(1))
    }

    fn process(&mut self, among: impl Iterator<Item = ProcessId>) -> ProcessId {
        self.pick(Vec::from_iter(among))
    }

    fn some(&mut self, among: impl Iterator<Item = ProcessId>) -> BTreeSet<ProcessId> {
        among.filter(|_| self.one_in(2)).collect()
    }

    fn setup(&mut self) -> Setup {
        let decode_pages = self.pick([4, 8, 16, 40, 100, 1000]);
        let setup = Setup {
            gateways: self.pick([1, 2, 2, 3, 4]),
            prefill: self.pick([1, 2, 3]),
            decode: self.pick([1, 2, 3, 4]),
            zones: 1,
            prefill_pages: decode_pages * self.pick([1, 1, 2, 10]),
            decode_pages,
            host_pages: 0,
            models: Default::default(),
            odd_decodes: 0,
            slow_prefills: 0,
            gateway_memory_bytes: None,
            layout: "128".parse().expect("the smallest page"),
            profile: if self.one_in(5) { Profile::Instant } else { Profile::Quillmark },
            is_elastic: false,
            engine: Engine::SampledFake,
            table: TableSetup::default(),
            fence: self.pick([FenceKind::Revoke, FenceKind::Drain]),
            sabotage: Sabotage::default(),
            conditions: Conditions {
                round: Duration::ZERO,
                latency: Duration::from_micros(self.pick([20, 500, 5000])),
                jitter: Duration::from_micros(self.pick([20, 500, 5000])),
                resume_parse_time: Duration::ZERO,
                zone_delay: Duration::ZERO,
                bytes_per_s: self.pick([500_000, 5_000_000, 1_000_000_000]),
                segment_bytes: self.pick([150, 700, 65_536]),
                window_bytes: self.pick([300, 4096, 1 << 20]),
                is_noisy: false,
                scale: Scale::NONE,
            },
        };
        match self.0.random_range(0..30) {
            0 => with_a_grid(setup, self.pick(GRID_DECODES)),
            1 => with_long_prompts(setup),
            _ => setup,
        }
    }

    /// Only long prompts make prefill short, and only a long prefix is worth fetching.
    fn elastic(&mut self, setup: Setup) -> Setup {
        let setup = if self.one_in(2) { with_long_prompts(setup) } else { setup };
        Setup { is_elastic: true, ..setup }
    }

    /// Each of the [`Odds`] is one of `odds`.
    fn scripts(&mut self, setup: &Setup, span: Duration, odds: &[u32]) -> Vec<Script> {
        let mut roll = || self.pick(odds);
        let odds = Odds {
            cancel: roll(),
            timeout: roll(),
            retry: roll(),
            duplicate: roll(),
            clash: roll(),
        };
        let room_tokens = match setup.decode_pages {
            LONG_PAGES => 24_000,
            pages => (pages as usize * PAGE_TOKENS).min(600) as u64,
        };
        let mut dues: Vec<_> = (0..self.pick([10, 40, 150])).map(|_| self.time(span)).collect();
        dues.sort();

        let mut scripts = Vec::<Script>::new();
        for (due, id) in dues.into_iter().zip(0..) {
            // Some come hard on the heels of the one before.
            let due = scripts.last().filter(|_| self.one_in(3)).map_or(due, |last| last.plan.due);
            let mut script = self.script(PlanId(id), due, room_tokens, &odds);
            if !scripts.is_empty() && self.one_in(odds.clash) {
                // Under another tenant it is no clash, and must not be taken for one.
                let back = self.scale(scripts.len() as u64) as usize;
                script.request_id = scripts[scripts.len() - 1 - back].request_id;
            }
            scripts.push(script);
        }
        scripts
    }

    fn script(&mut self, id: PlanId, due: Duration, room_tokens: u64, odds: &Odds) -> Script {
        let max_tokens = 1 + self.scale(room_tokens.min(120)) as u32;
        let shared = Part::Words {
            seed: self.pick([1, 2 << 32]),
            count: self.scale(room_tokens / 2) as u32,
        };
        let own = Part::Words { seed: self.0.random(), count: self.scale(room_tokens / 2) as u32 };
        let by = self.pick([CancelBy::Close, CancelBy::Api]);
        let conduct = Conduct {
            cancel: self.one_in(odds.cancel).then(|| (self.short_time(2000), by)),
            timeout: self.one_in(odds.timeout).then(|| self.short_time(2000)),
            retry_after_tokens: self
                .one_in(odds.retry)
                .then(|| self.0.random_range(1..=max_tokens)),
            duplicate_after: self.one_in(odds.duplicate).then(|| self.short_time(2000)),
            read_stall: None,
        };
        let mut script = Script::from(Plan {
            id,
            due,
            tenant: Tenant(self.0.random_range(0..3)),
            model: 0,
            class: Class::Interactive,
            prompt: vec![Part::Role(Speaker::User), shared, own],
            max_tokens,
            ignore_eos: self.one_in(2),
            conduct,
        });
        if self.one_in(2) {
            script.aim = Some(self.short_time(30));
            script.plan.conduct.cancel = conduct.cancel.map(|_| (milliseconds(2000), by));
        }
        script.duplicates = if self.one_in(20) { 12 } else { self.pick([1, 1, 2]) };
        script
    }

    fn faults(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let troubles: Vec<_> = TROUBLES.into_iter().filter(|_| self.one_in(3)).collect();
        let count = if troubles.is_empty() { 0 } else { self.pick([0, 1, 2, 4, 8, 16]) };
        let mut faults = Vec::new();
        for _ in 0..count {
            let start = self.time(span);
            let limit_ms =
                if span > milliseconds(10_000) { 25_000 } else { self.pick([100, 1000, 7000]) };
            let during = start..start + self.time(milliseconds(limit_ms));
            let trouble = self.pick(&troubles);
            let harms = self.harms(trouble, setup);
            faults.extend(harms.into_iter().map(|harm| Fault { during: during.clone(), harm }));
        }
        faults.sort_by_key(|fault| fault.during.start);
        faults
    }

    fn bit_flips(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let count = self.pick([1, 2, 4]);
        let fault = |_| {
            let start = self.time(span);
            let during = start..start + self.time(span.min(milliseconds(5000)));
            let (node, one_in) = (self.process(setup.nodes()), self.pick([2, 10, 100]));
            Fault { during, harm: Harm::FlipBits { node, one_in } }
        };
        (0..count).map(fault).collect()
    }

    /// From ten of these small pages a second to ten thousand. Some workers share theirs.
    fn slow_links(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let count = self.pick([1, 2, 4, 8]);
        let fault = |_| {
            let start = if self.one_in(2) { Duration::ZERO } else { self.time(span) };
            let during = start..start + self.time(2 * span);
            let one = [self.process(setup.workers())].into();
            let machines = if self.one_in(3) { self.some(setup.workers()) } else { one };
            let speed = Speed {
                bytes_per_s: self.pick([2000, 20_000, 200_000, 2_000_000]),
                delay: milliseconds(self.pick([0, 5, 50])),
            };
            Fault { during, harm: Harm::SlowLink { machines, speed } }
        };
        (0..count).map(fault).collect()
    }

    fn harms(&mut self, trouble: Trouble, setup: &Setup) -> Vec<Harm> {
        let (node, decode) = (self.process(setup.nodes()), self.process(setup.receivers()));
        let process = if self.one_in(4) { setup.nic_of(decode) } else { node };
        match trouble {
            Trouble::Kill => vec![Harm::Kill(process)],
            Trouble::Freeze => vec![Harm::Freeze(process)],
            Trouble::Drain if self.one_in(2) => vec![Harm::Drain(node)],
            Trouble::Drain => vec![Harm::Drain(node), Harm::Unlist([node].into())],
            Trouble::Lose => vec![Harm::Lose(node)],
            Trouble::Partition => vec![self.partition(node, setup)],
            Trouble::Reset => vec![Harm::Reset(process)],
            Trouble::Unlist if self.one_in(2) => vec![Harm::Unlist(self.some(setup.nodes()))],
            Trouble::Unlist => vec![Harm::Unlist(setup.nodes().collect())],
            Trouble::NicSuccession => vec![
                Harm::Kill(setup.nic_of(decode)),
                Harm::Nic { decode, kind: FaultKind::DelayWrites, up_to_ms: Some(200) },
            ],
            Trouble::NicFaults => self.nic_faults(decode, setup),
        }
    }

    /// Around `node` or some nodes, from all the others or some.
    fn partition(&mut self, node: ProcessId, setup: &Setup) -> Harm {
        let from = if self.one_in(2) { [node].into() } else { self.some(setup.nodes()) };
        let all = setup.nodes().collect();
        let to = &if self.one_in(2) { all } else { self.some(setup.nodes()) } - &from;
        let (from, to) = if self.one_in(2) { (from, to) } else { (to, from) };
        Harm::Partition { from, to, both_ways: self.one_in(2) }
    }

    /// Any combination, at `decode` or everywhere.
    fn nic_faults(&mut self, decode: ProcessId, setup: &Setup) -> Vec<Harm> {
        let everywhere = self.one_in(2);
        let kinds: Vec<_> = NIC_FAULTS.into_iter().filter(|_| self.one_in(3)).collect();
        let up_to_ms = self.pick([None, Some(5), Some(50), Some(800)]);
        let decodes = setup.receivers();
        let harms = |decode| kinds.iter().map(move |&kind| Harm::Nic { decode, kind, up_to_ms });
        decodes.filter(|&it| everywhere || it == decode).flat_map(harms).collect()
    }
}

/// Changes of the list then move the grid.
fn with_a_grid(setup: Setup, decode: usize) -> Setup {
    Setup { gateways: 5, prefill: 6, decode, ..setup }
}

fn with_long_prompts(setup: Setup) -> Setup {
    let conditions = Conditions { bytes_per_s: 1 << 30, segment_bytes: 65_536, ..setup.conditions };
    Setup { prefill_pages: LONG_PAGES, decode_pages: LONG_PAGES, conditions, ..setup }
}

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setup { gateways, prefill, decode, decode_pages, profile, fence, .. } = self.setup;
        writeln!(
            formatter,
            "seed {}: {gateways} gateways, {prefill} prefill, {decode} decode of {decode_pages} pages, \
             {profile}, {fence}, {} roles, {:?}, {} requests\n{:?}\n{:?}",
            self.seed,
            if self.setup.is_elastic { "elastic" } else { "fixed" },
            self.setup.engine,
            self.scripts.len(),
            self.setup.table,
            self.setup.conditions
        )?;
        for seed in self.setup.models.seeds().skip(1) {
            let workers = self.setup.workers().filter(|&it| self.setup.model_of(it) == Some(seed));
            writeln!(
                formatter,
                "model {seed}, named {:?}: {:?}",
                self.setup.models.naming,
                Vec::from_iter(workers)
            )?;
        }
        self.faults.iter().try_for_each(|it| writeln!(formatter, "{:.3?} {:?}", it.during, it.harm))
    }
}

#[cfg(test)]
mod tests {
    use baton_cluster::topology::Neighbourhood;
    use baton_protocol::{Member, Role};

    use super::*;

    #[test]
    fn the_large_worlds_are_no_full_mesh() {
        for decode in GRID_DECODES {
            let setup = with_a_grid(Scenario::calm(4).setup, decode);
            let members = [Role::Gateway, Role::Prefill, Role::Decode].map(|role| {
                let member = |it: ProcessId| Member::new(it.0.to_string(), role, it.0.to_string());
                Vec::from_iter(setup.with_role(role).map(member))
            });
            let listed = members.iter().flatten().map(|it| (it.id(), it));
            assert!(Neighbourhood::of(&members[0][0], listed, 1.0, 0).decodes.len() < decode);
        }
    }
}
