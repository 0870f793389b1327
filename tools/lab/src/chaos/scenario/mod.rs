//! The scenarios: what traffic each sends, what it breaks, and what it then expects.

mod attacks;
mod degraded;
mod random;
mod short_of_cpu;
mod shortages;
mod table;
mod zones;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};

pub use super::names::Scenario;
pub use degraded::LONG_PROMPT_TOKENS;
pub use zones::ZONES;

use super::{
    Args,
    fault::{AIMING_PROMPT_TOKENS, Awaited, FaultKind, Stop, Victim},
    names::Attack,
    script::{DOOMED_TOKENS, Defaults, Expect, Script, ScriptBuilder, ms},
};
use crate::{
    fleet::{LinkKind, NicFaultKind, Role},
    traffic::{Mix, Plan, Plans, Trace, Traffic},
};

pub const PEAK: Traffic = Traffic::Mix(Mix::Peak);

impl Scenario {
    pub fn runs_only_if_named(self) -> bool {
        matches!(self, Self::Soak | Self::SoakBadLinks)
    }

    pub fn needs_rated_load(self) -> bool {
        matches!(self, Self::GatewayStarved | Self::RatedLoad2x)
    }

    /// The script, and its lanes of traffic. `rated`: the gateway's rated load, in requests a second.
    pub fn script(self, args: &Args, seed: u64, rated: f64) -> Result<(Script, Vec<Plans>)> {
        let mut builder = ScriptBuilder::new(args, self.defaults(), seed);
        let freeze = Stop::Freeze((builder.duration() / 12).max(ms(1500)));
        let expects = match self {
            Self::CancelRace => builder.cancel_race(),
            Self::PoolFull => builder.pool_full(),
            Self::Pause => builder.pause(),
            Self::BadNetwork => builder.bad_network(),
            Self::BitFlips => builder.bit_flips(),
            Self::PrefillCrash => builder.stop_prefill(Stop::Kill),
            Self::PrefillLoss => builder.prefill_loss(),
            Self::PrefillFreeze => builder.stop_prefill(freeze),
            Self::DecodeCrash => builder.stop_decode(Victim::Decode, Stop::Kill),
            Self::DecodeFreeze => builder.stop_decode(Victim::Decode, freeze),
            Self::NicCrash => builder.stop_decode(Victim::Nic, Stop::Kill),
            Self::NicFreeze => builder.stop_decode(Victim::Nic, freeze),
            Self::GatewayCrash => builder.stop_gateway(Stop::Kill),
            Self::GatewayFreeze => builder.stop_gateway(freeze),
            Self::GatewaySilent => builder.silent_gateway(),
            Self::TableCrash => builder.crash_table(),
            Self::SlowDisks => builder.slow_disks(),
            Self::HungDisk => builder.hang_leaders_disk(),
            Self::OldIncarnation => builder.old_incarnation(),
            Self::RetryStorm => builder.retry_storm(),
            Self::Overload3x => {
                [builder.overload(3.0), vec![Expect::PausesWithin(Some(ms(500)))]].concat()
            }
            Self::Overload10x => builder.overload(10.0),
            Self::Random => builder.random(),
            Self::Soak => builder.soak(),
            Self::SoakBadLinks => builder.soak_bad_links(),
            Self::GatewayFailover => builder.gateway_failover(),
            Self::DecodeLimp => builder.limp(Victim::Decode(0), 120, 150),
            Self::PrefillLimp => builder.limp(Victim::Prefill(0), 350, 380),
            Self::DecodeCorrupt => builder.corrupt_decode(),
            Self::CacheCorrupt => builder.corrupt_cache(),
            Self::HostMemory => builder.host_memory(),
            Self::DecodeDrain => builder.decode_drain(trace(args)?),
            Self::LongPrompts => builder.long_prompts(),
            Self::SlowLinks => builder.slow_links(400, 1.0, [98.0, 73.4]),
            Self::SlowLinks2x => builder.slow_links(400, 2.0, [60.6, 41.5]),
            Self::SlowerLinks => builder.slow_links(200, 1.0, [96.0, 36.7]),
            Self::TwoSlowLinks => builder.two_slow_links(),
            Self::StalledMoves => builder.stalled_moves(),
            Self::OneCore => builder.one_core(),
            Self::GatewayStarved => builder.starve_gateway(rated),
            Self::RatedLoad2x => builder.double_rated_load(rated),
            Self::Zone(failure) => builder.fail_zone(failure),
            Self::Attack(Attack::AdminIdle) => builder.idle_at_admin_ports(),
            Self::Attack(attack) => builder.attack(attack),
        };
        Ok((Script { expects, ..builder.script }, builder.lanes))
    }

    fn defaults(self) -> Defaults {
        let (seconds, gateways, prefill, decode) = match self {
            // Memory cannot level off until caches are full and the first IDs are forgotten.
            Self::Overload3x | Self::Overload10x => (180, 1, 2, 8),
            Self::Soak | Self::SoakBadLinks => (1800, 1, 2, 8),
            Self::GatewayFailover => (180, 4, 3, 8),
            Self::DecodeLimp | Self::PrefillLimp | Self::DecodeCorrupt => (120, 1, 3, 8),
            Self::CacheCorrupt | Self::LongPrompts => (90, 1, 3, 8),
            Self::DecodeDrain => (120, 1, 6, 4),
            Self::SlowLinks | Self::SlowLinks2x | Self::SlowerLinks | Self::TwoSlowLinks => {
                (100, 1, 2, 8)
            }
            Self::StalledMoves => (60, 1, 6, 24),
            Self::Zone(_) => (160, 3, 6, 24),
            Self::OneCore => (180, 1, 2, 8),
            // One prefill node needs 43 s for their prompts.
            Self::Attack(Attack::HugeStreams) => (120, 1, 1, 1),
            Self::Attack(Attack::Hoard) => (40, 1, 1, 4),
            Self::Attack(Attack::AdminIdle) => (60, 1, 1, 2),
            Self::Attack(Attack::EndlessStreams) => (40, 1, 1, 2),
            Self::Attack(_) => (40, 1, 1, 1),
            _ => (60, 1, 2, 8),
        };
        Defaults { seconds, gateways, prefill, decode }
    }
}

/// With its rate.
fn trace(args: &Args) -> Result<Option<(Traffic, f64)>> {
    let trace = args.trace.as_deref().map(Trace::read).transpose()?.map(Arc::new);
    Ok(trace.map(|trace| (Traffic::Trace(trace.clone()), args.rate.unwrap_or(trace.rate()))))
}

impl ScriptBuilder {
    fn cancel_race(&mut self) -> Vec<Expect> {
        // Short prompts keep prefill's queue empty, so that writes are out before the cancel is.
        let bystanders = Traffic::Fixed { input_tokens: 256, output_tokens: 100 };
        self.send(bystanders, 1.0, self.whole());
        self.send_doomed(6.5, ms(20)..ms(40));
        self.misbehave(NicFaultKind::DelayWrites, self.whole(), Some(ms(200)));
        vec![Expect::RacingCancels(100.0 * f64::from(self.script.decode)), Expect::NoFailure]
    }

    fn pool_full(&mut self) -> Vec<Expect> {
        self.small_pools();
        self.send(PEAK, 1.5, self.whole());
        self.send_doomed(2.0, ms(20)..ms(80));
        self.misbehave(NicFaultKind::DelayWrites, self.whole(), Some(ms(50)));
        vec![Expect::FullPools, Expect::LateWrites, Expect::NoFailure]
    }

    fn pause(&mut self) -> Vec<Expect> {
        self.send(PEAK, 1.0, self.whole());
        let from = self.duration() / 3;
        self.misbehave(
            NicFaultKind::HoldWrites,
            from..from + ms(10_000).min(self.duration() / 2),
            None,
        );
        vec![Expect::RefusedWrites, Expect::AnsweredInTime]
    }

    fn bad_network(&mut self) -> Vec<Expect> {
        self.send(PEAK, 1.0, self.whole());
        // A short run of peak traffic alone may have no cancel that finds a write under way.
        self.send_doomed(0.2, ms(20)..ms(80));
        self.misbehave(NicFaultKind::DelayWrites, self.whole(), Some(ms(50)));
        for kind in [NicFaultKind::ReorderWrites, NicFaultKind::TearWrites] {
            self.misbehave(kind, self.whole(), Some(ms(10)));
        }
        // Apart, because together they would break a connection after every transfer.
        let half = self.duration() / 2;
        self.misbehave(NicFaultKind::DuplicateWrites, ms(0)..half - ms(500), Some(ms(50)));
        self.misbehave(NicFaultKind::BreakOnRefusal, half..self.duration(), None);
        vec![Expect::LateWrites, Expect::NoFailure]
    }

    fn bit_flips(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Gateway);
        // A moved stream is prefilled again, several times a second, so prompts are short.
        // Retries make gateways take streams over.
        let traffic = Traffic::Fixed { input_tokens: 100, output_tokens: 40 };
        self.send_altered(traffic, 2.0, self.whole(), |plan, random| {
            meddle(plan, random, 0.3, ms(200));
        });
        self.send_doomed(0.2, ms(5)..ms(500));
        // Apart, because a flip in a page may fail its request, and no other flip may.
        let half = self.duration() / 2;
        for link in [LinkKind::Gateway, LinkKind::Table, LinkKind::Prefill, LinkKind::Decode] {
            self.flip_bits(link, ms(0)..half);
        }
        self.flip_bits(LinkKind::Nic, half..self.duration());
        vec![Expect::FlippedBits, Expect::MovedStreams]
    }

    fn stop_prefill(&mut self, how: Stop) -> Vec<Expect> {
        self.needs_two(Role::Prefill);
        self.send(PEAK, 0.25, self.whole());
        let mut moments = self.moments();
        if how == Stop::Kill {
            let any = (0..self.script.prefill).map(|index| Victim::Prefill(index).node_name());
            self.script.never_back.extend(any);
            moments.truncate(1);
        }
        for (at, round) in moments.into_iter().zip(0..) {
            let long = Traffic::Fixed { input_tokens: AIMING_PROMPT_TOKENS, output_tokens: 20 };
            self.send_evenly(long, at + ms(50)..at + ms(3000), 6);
            self.stop_mid_transfer(at, Victim::Prefill(round % self.script.prefill), how);
        }
        vec![Expect::MovedStreams, Expect::SpareCapacity]
    }

    fn prefill_loss(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Decode);
        self.send(PEAK, 0.5, self.whole());
        let (at, spared) = (self.duration() / 3, u32::from(!self.script.is_elastic));
        for victim in (spared..self.script.prefill).map(Victim::Prefill) {
            self.script.never_back.push(victim.node_name());
            self.stop(at, victim, Stop::Kill);
        }
        vec![Expect::Recovery { after: at, within: ms(5000).min(at) }, Expect::NoFailure]
    }

    fn stop_decode(&mut self, victim: fn(u32) -> Victim, how: Stop) -> Vec<Expect> {
        self.needs_two(Role::Decode);
        self.send(PEAK, 0.5, self.whole());
        for (at, round) in self.moments().into_iter().zip(0..) {
            self.stop_mid_transfer(at, victim(round % self.script.decode), how);
        }
        let hit = match (victim(0), how) {
            (Victim::Nic(_), Stop::Kill) => Expect::BrokenTransfers,
            _ => Expect::MovedStreams,
        };
        vec![hit, Expect::SpareCapacity]
    }

    fn stop_gateway(&mut self, how: Stop) -> Vec<Expect> {
        self.needs_two(Role::Gateway);
        self.script.clients_reconnect = true;
        self.send(PEAK, 0.5, self.whole());
        self.misbehave(NicFaultKind::DelayWrites, self.whole(), Some(ms(50)));
        for (at, round) in self.moments().into_iter().zip(0..) {
            self.stop(at, Victim::Gateway(round % self.script.gateways), how);
        }
        let hit = match how {
            Stop::Kill => Expect::FurtherConnections,
            Stop::Freeze(_) => Expect::StalledStreams,
        };
        vec![hit, Expect::NoFailure]
    }

    fn silent_gateway(&mut self) -> Vec<Expect> {
        self.script.gateways = self.script.gateways.max(4);
        self.script.idle_gateways = 1;
        self.send(PEAK, 0.5, self.whole());
        self.send_doomed(1.0, ms(5)..ms(500));
        let (victim, quarter) = (Victim::Gateway(self.script.gateways - 1), self.duration() / 4);
        self.stop(quarter, victim, Stop::Freeze(2 * quarter));
        vec![Expect::ConfirmedCancels(quarter..3 * quarter), Expect::NoFailure]
    }

    /// Tickets pile up on their way to a prefill node, which freezes, and their gateway is frozen before it
    /// can take them back. Decode restarts, the other gateway fills its new pool, and then prefill wakes.
    /// It must hold no connection to the old NIC, or the tickets would die with that. So any NIC that
    /// may be that one is killed just before, during a lull in the traffic.
    fn old_incarnation(&mut self) -> Vec<Expect> {
        // One of a pair would take no new ID meanwhile.
        self.script.gateways = self.script.gateways.max(2) + 1;
        self.script.idle_gateways = 1;
        self.needs_two(Role::Prefill);
        let lulls: Vec<_> = self.moments().iter().map(|&at| at - ms(500)..at + ms(20)).collect();
        self.send_altered(PEAK, 0.25, self.whole(), move |plan, _| {
            plan.due = lulls.iter().find(|it| it.contains(&plan.due)).map_or(plan.due, |it| it.end);
        });
        for at in self.moments() {
            let short = Traffic::Fixed { input_tokens: DOOMED_TOKENS, output_tokens: 20 };
            self.send_evenly(short, at + ms(20)..at + ms(120), 20 * self.script.decode);
            let killed = self.script.decode.div_ceil(4);
            self.hold_asks_until(at, Victim::Prefill(0), Awaited::Restarts(killed));
            self.freeze_until(at + ms(200), Victim::Prefill(0), ms(900), Awaited::Restarts(killed));
            self.freeze_until(at + ms(200), Victim::Gateway(0), ms(1200), Awaited::OutdatedWrite);
            let candidates = self.script.decode.min(2 * killed);
            for index in 0..candidates {
                self.stop(at - ms(100), Victim::Nic(index), Stop::Kill);
            }
            for index in 0..killed {
                let pair = [index, candidates - 1 - index].map(Victim::Decode);
                self.add(at + ms(250), FaultKind::KillBusier(pair));
            }
        }
        vec![Expect::OutdatedWrites, Expect::NoFailure]
    }

    fn retry_storm(&mut self) -> Vec<Expect> {
        self.needs_two(Role::Gateway);
        let (storm, stall) = (self.duration() / 3..self.duration() * 2 / 3, self.stall_max());
        self.send_altered(PEAK, 0.5, self.whole(), move |plan, random| {
            meddle(plan, random, if storm.contains(&plan.due) { 0.9 } else { 0.2 }, stall);
        });
        self.misbehave(NicFaultKind::DelayWrites, self.whole(), Some(ms(50)));
        vec![Expect::FurtherConnections, Expect::NoFailure]
    }

    fn overload(&mut self, load: f64) -> Vec<Expect> {
        let surge = self.duration() / 6..self.duration() * 2 / 3;
        self.send(PEAK, 0.8, self.whole());
        self.send_in_quarters(PEAK, load - 0.8, surge.clone());
        vec![Expect::Surge(surge), Expect::NoFailure]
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
