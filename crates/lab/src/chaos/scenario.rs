//! The scenarios: what traffic each sends, what it breaks, and what it then expects.

use std::{ops::Range, time::Duration};

use baton_model::PAGE_TOKENS;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    Args,
    blow::{Blow, Kind, LONG_PROMPT_TOKENS, Victim},
};
use crate::{
    fleet::Fault,
    traffic::{Conduct, Lane, Mix, PEAK_RATE, Plan, PlanId, Plans, Traffic, derive},
};

/// The prompts of requests that are sent only to be cancelled.
pub const DOOMED_TOKENS: u32 = 128;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// 800 cancellations a second that find writes outstanding.
    CancelRace,
    /// Pools 95% full, so that a freed page is reused at once, with late writes about.
    PoolFull,
    /// No write is applied for 10 s, and then all are.
    Pause,
    /// Peak traffic while writes are delayed, reordered, duplicated and torn.
    BadNetwork,
    /// A prefill machine is killed halfway through a transfer, and never comes back.
    PrefillCrash,
    /// Prefill machines are frozen halfway through a transfer, and thawed.
    PrefillFreeze,
    /// Decode machines are killed with writes outstanding, and restarted.
    DecodeCrash,
    /// Decode machines are frozen with writes outstanding, and thawed.
    DecodeFreeze,
    /// NICs are killed while they hold writes.
    NicCrash,
    /// NICs are frozen while they hold writes.
    NicFreeze,
    /// Gateways are killed, and their clients resume elsewhere.
    GatewayCrash,
    /// Gateways are frozen, and thawed.
    GatewayFreeze,
    /// Writes for a dead decode machine reach the one that has taken its address.
    OldIncarnation,
    /// Clients hang up and resume, send duplicates, and stop reading.
    RetryStorm,
    /// Three times peak load, and then recovery.
    #[value(name = "overload-3x")]
    Overload3x,
    /// Ten times peak load, and then recovery.
    #[value(name = "overload-10x")]
    Overload10x,
    /// All of these together, at random.
    Random,
    /// Half an hour at peak load with random faults, to find leaks. It runs only if it is named.
    Soak,
}

pub struct Script {
    pub duration: Duration,
    pub gateways: u32,
    pub prefill: u32,
    pub decode: u32,
    pub pages: u32,
    pub never_back: Option<String>,
    pub clients_reconnect: bool,
    pub blows: Vec<Blow>,
    pub expects: Vec<Expect>,
}

/// What a scenario must show, besides the promises and that every page comes back.
#[derive(Clone, Debug, PartialEq)]
pub enum Expect {
    /// So many cancels a second found writes outstanding.
    RacingCancels(f64),
    /// The fence stopped a write or, if it drains, waited for one.
    LateWrites,
    RefusedWrites,
    /// Refused for their incarnation. A cancel or a moved stream is not enough.
    OutdatedWrites,
    MovedStreams,
    FurtherConnections,
    StalledStreams,
    FullPools,
    /// No request fails, though some may be refused as busy.
    NoFailure,
    /// No request fails or is refused, and streams pause only briefly.
    SpareCapacity,
    Surge(Range<Duration>),
    /// While no write is applied, requests wait rather than fail, so P5 is not judged.
    LongWaits,
    /// The nodes that were never killed hold no more memory or files at the end than halfway.
    NoLeaks,
}

impl Script {
    pub fn up_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--gateways={}", self.gateways),
            format!("--prefill={}", self.prefill),
            format!("--decode={}", self.decode),
            format!("--pages={}", self.pages),
        ];
        arguments.extend(self.never_back.iter().map(|name| format!("--no-restart={name}")));
        arguments
    }
}

impl Scenario {
    pub(super) fn script(self, args: &Args, seed: u64) -> (Script, Vec<Plans>) {
        let duration = args.duration.unwrap_or(Duration::from_secs(match self {
            // Memory cannot level off until caches are full and the first IDs are forgotten.
            Self::Overload3x | Self::Overload10x => 180,
            Self::Soak => 1800,
            _ => 60,
        }));
        let script = Script {
            duration,
            gateways: args.gateways.get(),
            prefill: args.prefill.get(),
            decode: args.decode.get(),
            pages: 250_000,
            never_back: None,
            clients_reconnect: false,
            blows: Vec::new(),
            expects: Vec::new(),
        };
        let mut writer = Writer { script, lanes: Vec::new(), duration, seed };
        let freeze = Some((duration / 12).max(ms(1500)));
        let expects = match self {
            Self::CancelRace => writer.cancel_race(),
            Self::PoolFull => writer.pool_full(),
            Self::Pause => writer.pause(),
            Self::BadNetwork => writer.bad_network(),
            Self::PrefillCrash => writer.stop_prefill(None),
            Self::PrefillFreeze => writer.stop_prefill(freeze),
            Self::DecodeCrash => writer.stop_decode(Victim::Decode, None),
            Self::DecodeFreeze => writer.stop_decode(Victim::Decode, freeze),
            Self::NicCrash => writer.stop_decode(Victim::Nic, None),
            Self::NicFreeze => writer.stop_decode(Victim::Nic, freeze),
            Self::GatewayCrash => writer.stop_gateway(None),
            Self::GatewayFreeze => writer.stop_gateway(freeze),
            Self::OldIncarnation => writer.old_incarnation(),
            Self::RetryStorm => writer.retry_storm(),
            Self::Overload3x => writer.overload(3.0),
            Self::Overload10x => writer.overload(10.0),
            Self::Random => writer.random(),
            Self::Soak => writer.soak(),
        };
        (Script { expects, ..writer.script }, writer.lanes)
    }
}

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Writer {
    script: Script,
    lanes: Vec<Plans>,
    duration: Duration,
    seed: u64,
}

const PEAK: Traffic = Traffic::Mix(Mix::Peak);

/// The scenarios.
impl Writer {
    fn cancel_race(&mut self) -> Vec<Expect> {
        // Short prompts keep prefill's queue empty, so that writes are out before the cancel is.
        let bystanders = Traffic::Fixed { input_tokens: 256, output_tokens: 100 };
        self.send(bystanders, 1.0, self.whole(), |_, _| {});
        self.doomed(6.5, ms(20)..ms(40));
        self.misbehave("delay-writes", self.whole(), Some(ms(200)));
        vec![Expect::RacingCancels(100.0 * f64::from(self.script.decode)), Expect::NoFailure]
    }

    fn pool_full(&mut self) -> Vec<Expect> {
        // About a third of what the traffic would like, which depends on how long answers are.
        self.script.pages = (200 * self.duration.as_secs() as u32).min(12_000);
        self.send(PEAK, 1.5, self.whole(), |_, _| {});
        self.doomed(2.0, ms(20)..ms(80));
        self.misbehave("delay-writes", self.whole(), Some(ms(50)));
        vec![Expect::FullPools, Expect::LateWrites, Expect::NoFailure]
    }

    fn pause(&mut self) -> Vec<Expect> {
        self.send(PEAK, 1.0, self.whole(), |_, _| {});
        let from = self.duration / 3;
        self.misbehave("hold-writes", from..from + ms(10_000).min(self.duration / 2), None);
        vec![Expect::RefusedWrites, Expect::NoFailure, Expect::LongWaits]
    }

    fn bad_network(&mut self) -> Vec<Expect> {
        self.send(PEAK, 1.0, self.whole(), |_, _| {});
        self.misbehave("delay-writes", self.whole(), Some(ms(50)));
        for kind in ["reorder-writes", "tear-writes"] {
            self.misbehave(kind, self.whole(), Some(ms(10)));
        }
        // Apart, because together they would break a connection after every transfer.
        let half = self.duration / 2;
        self.misbehave("duplicate-writes", ms(0)..half - ms(500), Some(ms(50)));
        self.misbehave("break-on-refusal", half..self.duration, None);
        vec![Expect::LateWrites, Expect::NoFailure]
    }

    fn stop_prefill(&mut self, frozen_for: Option<Duration>) -> Vec<Expect> {
        self.script.prefill = self.script.prefill.max(2);
        self.send(PEAK, 0.25, self.whole(), |_, _| {});
        let mut moments = self.moments();
        if frozen_for.is_none() {
            self.script.never_back = Some(Victim::Prefill(0).node_name());
            moments.truncate(1);
        }
        for (at, round) in moments.into_iter().zip(0..) {
            let long = Traffic::Fixed { input_tokens: LONG_PROMPT_TOKENS, output_tokens: 20 };
            self.send_evenly(long, at + ms(50)..at + ms(3000), 6);
            self.stop(at, Victim::Prefill(round % self.script.prefill), frozen_for, true);
        }
        vec![Expect::MovedStreams, Expect::SpareCapacity]
    }

    fn stop_decode(&mut self, victim: fn(u32) -> Victim, frozen: Option<Duration>) -> Vec<Expect> {
        self.script.decode = self.script.decode.max(2);
        self.send(PEAK, 0.5, self.whole(), |_, _| {});
        for (at, round) in self.moments().into_iter().zip(0..) {
            self.stop(at, victim(round % self.script.decode), frozen, true);
        }
        vec![Expect::MovedStreams, Expect::SpareCapacity]
    }

    fn stop_gateway(&mut self, frozen_for: Option<Duration>) -> Vec<Expect> {
        self.script.gateways = self.script.gateways.max(2);
        self.script.clients_reconnect = true;
        self.send(PEAK, 0.5, self.whole(), |_, _| {});
        self.misbehave("delay-writes", self.whole(), Some(ms(50)));
        for (at, round) in self.moments().into_iter().zip(0..) {
            self.stop(at, Victim::Gateway(round % self.script.gateways), frozen_for, false);
        }
        let hit = frozen_for.map_or(Expect::FurtherConnections, |_| Expect::StalledStreams);
        vec![hit, Expect::NoFailure]
    }

    /// Orders pile up at a frozen prefill machine, and their gateway is frozen before it can take
    /// them back. Decode restarts, the other gateway fills its new pool, and then prefill wakes.
    /// It must hold no connection to the old NIC, or the orders would die with that. So the NIC is
    /// killed just before, during a lull in the traffic.
    fn old_incarnation(&mut self) -> Vec<Expect> {
        self.script.gateways = self.script.gateways.max(2);
        self.script.prefill = self.script.prefill.max(2);
        let lulls: Vec<_> = self.moments().iter().map(|&at| at - ms(500)..at + ms(20)).collect();
        self.send(PEAK, 0.25, self.whole(), move |plan, _| {
            plan.due = lulls.iter().find(|it| it.contains(&plan.due)).map_or(plan.due, |it| it.end);
        });
        for at in self.moments() {
            let short = Traffic::Fixed { input_tokens: DOOMED_TOKENS, output_tokens: 20 };
            self.send_evenly(short, at + ms(20)..at + ms(120), 20 * self.script.decode);
            self.stop(at, Victim::Prefill(0), Some(ms(900)), false);
            self.stop(at + ms(200), Victim::Gateway(0), Some(ms(1200)), false);
            for index in 0..self.script.decode.div_ceil(4) {
                self.stop(at - ms(100), Victim::Nic(index), None, false);
                self.stop(at + ms(250), Victim::Decode(index), None, false);
            }
        }
        vec![Expect::OutdatedWrites, Expect::NoFailure]
    }

    fn retry_storm(&mut self) -> Vec<Expect> {
        self.script.gateways = self.script.gateways.max(2);
        let (storm, stall) = (self.duration / 3..self.duration * 2 / 3, self.stall_max());
        self.send(PEAK, 0.5, self.whole(), move |plan, random| {
            meddle(plan, random, if storm.contains(&plan.due) { 0.9 } else { 0.2 }, stall);
        });
        self.misbehave("delay-writes", self.whole(), Some(ms(50)));
        vec![Expect::FurtherConnections, Expect::NoFailure]
    }

    fn overload(&mut self, load: f64) -> Vec<Expect> {
        let surge = self.duration / 6..self.duration * 2 / 3;
        self.send(PEAK, 0.8, self.whole(), |_, _| {});
        // One thread cannot send and read all of a surge, and its own queue would be timed as the
        // fleet's. Each of these makes the same plans, and takes every fourth.
        let quarters = [0, 1, 2, 3].map(|quarter| {
            self.send(PEAK, load - 0.8, surge.clone(), |_, _| {});
            let plans = self.lanes.pop().expect("it was just added");
            Box::new(plans.skip(quarter).step_by(4)) as Plans
        });
        self.lanes.extend(quarters);
        vec![Expect::Surge(surge), Expect::NoFailure]
    }

    fn random(&mut self) -> Vec<Expect> {
        let script = &mut self.script;
        script.gateways = script.gateways.max(2);
        script.prefill = script.prefill.max(2);
        script.decode = script.decode.max(2);
        script.pages = (200 * self.duration.as_secs() as u32).min(12_000);
        script.clients_reconnect = true;
        let mut random = SmallRng::seed_from_u64(self.seed);
        let (stall, surge) =
            (self.stall_max(), self.duration.mul_f64(random.random_range(0.1..0.7)));
        self.send(PEAK, 0.6, self.whole(), move |plan, random| meddle(plan, random, 0.1, stall));
        self.send(PEAK, 2.4, surge..surge + self.duration / 10, |_, _| {});
        self.doomed(2.0, ms(5)..ms(80));

        self.random_blows(&mut random, 0.8, 200..1500, |_| true);
        vec![Expect::LateWrites, Expect::FurtherConnections]
    }

    fn soak(&mut self) -> Vec<Expect> {
        self.script.gateways = self.script.gateways.max(2);
        self.script.clients_reconnect = true;
        let stall = self.stall_max();
        self.send(PEAK, 1.0, self.whole(), move |plan, random| meddle(plan, random, 0.01, stall));
        // The first node of each role lives throughout, or no leak could build up.
        let may_die =
            |victim| !matches!(victim, Victim::Gateway(0) | Victim::Prefill(0) | Victim::Decode(0));
        self.random_blows(&mut SmallRng::seed_from_u64(self.seed), 0.98, 2000..12_000, may_die);
        vec![Expect::LateWrites, Expect::MovedStreams, Expect::NoLeaks]
    }

    /// For that share of the run, a NIC fault every so often, and with some a kill or a freeze.
    fn random_blows(
        &mut self,
        random: &mut SmallRng,
        share: f64,
        gaps_ms: Range<u64>,
        may_die: fn(Victim) -> bool,
    ) {
        let mut at = ms(500);
        while at < self.duration.mul_f64(share) {
            let Script { gateways, prefill, decode, .. } = self.script;
            let lasts = ms(random.random_range(200..3000));
            let kind = *NIC_FAULTS.choose(random).expect("there are faults");
            let fault = Fault { kind, lasts, up_to: Some(ms(random.random_range(5..200))) };
            let only = random.random_bool(0.5).then(|| random.random_range(0..decode));
            self.script.blows.push(Blow { at, kind: Kind::Nic(fault, only) });
            let victim = match random.random_range(0..10) {
                0 => Some(Victim::Gateway(random.random_range(0..gateways))),
                1 => Some(Victim::Prefill(random.random_range(0..prefill))),
                2 => Some(Victim::Decode(random.random_range(0..decode))),
                3 => Some(Victim::Nic(random.random_range(0..decode))),
                _ => None,
            };
            if let Some(victim) = victim {
                let thaws = random.random_bool(0.5) || !may_die(victim);
                self.stop(at + lasts / 2, victim, thaws.then_some(lasts), false);
            }
            at += ms(random.random_range(gaps_ms.clone()));
        }
    }
}

const NIC_FAULTS: [&str; 8] = [
    "hold-writes",
    "delay-writes",
    "reorder-writes",
    "duplicate-writes",
    "tear-writes",
    "stall-copies",
    "delay-fences",
    "break-on-refusal",
];

/// What scenarios are written with.
impl Writer {
    fn whole(&self) -> Range<Duration> {
        Duration::ZERO..self.duration
    }

    /// When processes are stopped: three times, if the fleet has time to recover in between.
    fn moments(&self) -> Vec<Duration> {
        match self.duration.as_secs() {
            ..30 => vec![self.duration / 4],
            _ => (1..4).map(|quarter| self.duration * quarter / 4).collect(),
        }
    }

    fn stall_max(&self) -> Duration {
        (self.duration / 2).min(ms(29_000))
    }

    /// Adds a lane of `traffic` at `load`, with each plan altered by `alter`.
    fn send(
        &mut self,
        traffic: Traffic,
        load: f64,
        during: Range<Duration>,
        mut alter: impl FnMut(&mut Plan, &mut SmallRng) + Send + 'static,
    ) {
        let lane = self.lanes.len() as u64;
        let seed = derive(self.seed, [lane]);
        let mut random = SmallRng::seed_from_u64(seed);
        // Answers are cut short so that the run ends soon after its load does.
        let answer_tokens_max = 20 * self.duration.as_secs() as u32;
        let tokens_max = self.script.pages * PAGE_TOKENS as u32 / 2;
        let plans = traffic
            .plans(seed, load * PEAK_RATE * f64::from(self.script.decode), Lane::WHOLE)
            .map(move |mut plan| {
                plan.id = PlanId(lane << 32 | plan.id.0);
                plan.due += during.start;
                plan.max_tokens = plan.max_tokens.min(answer_tokens_max);
                alter(&mut plan, &mut random);
                plan
            })
            .take_while(move |plan| plan.due < during.end)
            .filter(move |plan| plan.prompt_tokens() + plan.max_tokens <= tokens_max);
        self.lanes.push(Box::new(plans));
    }

    fn send_evenly(&mut self, traffic: Traffic, during: Range<Duration>, count: u32) {
        let (mut due, step) = (during.start, (during.end - during.start).div_f64(count.into()));
        self.send(traffic, 1.0, during, move |plan, _| (plan.due, due) = (due, due + step));
    }

    /// Requests that all end early: equally by deadline, by closing and by the cancel route.
    fn doomed(&mut self, load: f64, after: Range<Duration>) {
        let traffic = Traffic::Fixed { input_tokens: DOOMED_TOKENS, output_tokens: 100 };
        self.send(traffic, load, self.whole(), move |plan, random| {
            plan.conduct = Conduct::ending_early(random.random_range(after.clone()), random);
        });
    }

    fn misbehave(&mut self, kind: &'static str, during: Range<Duration>, up_to: Option<Duration>) {
        let fault = Fault { kind, lasts: during.end - during.start, up_to };
        self.script.blows.push(Blow { at: during.start, kind: Kind::Nic(fault, None) });
    }

    fn stop(&mut self, at: Duration, victim: Victim, frozen_for: Option<Duration>, aimed: bool) {
        self.script.blows.push(Blow { at, kind: Kind::Stop { victim, frozen_for, aimed } });
    }
}

/// Makes a client retry with this `chance`, send a duplicate with half of it, and stall with a
/// quarter. Some do all three.
fn meddle(plan: &mut Plan, random: &mut SmallRng, chance: f64, stall_max: Duration) {
    let conduct = &mut plan.conduct;
    if random.random_bool(chance) {
        conduct.retry_after_tokens = Some(random.random_range(1..=plan.max_tokens));
    }
    if random.random_bool(chance / 2.0) {
        let window = if random.random() { ms(2) } else { ms(20) * plan.max_tokens };
        conduct.duplicate_after = Some(random.random_range(ms(0)..window));
    }
    if random.random_bool(chance / 4.0) {
        conduct.read_stall = Some(random.random_range(ms(0)..stall_max));
    }
}
