//! What a scenario comes to: a fleet's size, its traffic, its faults, and what must then be true.

use std::{num::NonZero, ops::Range, time::Duration};

use baton_model::{PAGE_TOKENS, PageLayout, Profile};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Args,
    fault::{Awaited, Fault, FaultKind, Stop, Victim},
};
use crate::{
    fleet::{LinkKind, NicFault, NicFaultKind, Role},
    traffic::{Conduct, Lane, PEAK_RATE, Plan, PlanId, Plans, Traffic, derive},
    zones::ZoneFailure,
};

/// The prompts of requests that are sent only to be cancelled.
pub const DOOMED_TOKENS: u32 = 128;

/// With large pages, ten pools of the usual count would not fit in a machine.
const POOL_BYTES_MAX: usize = 2 << 30;

/// Longer than any answer takes, so a stream that is still open after it has hung.
const DRAIN: Duration = Duration::from_secs(120);

/// A scenario's own length and fleet, unless flags say otherwise.
pub struct Defaults {
    pub seconds: u64,
    pub gateways: u32,
    pub prefill: u32,
    pub decode: u32,
}

pub struct Script {
    pub duration: Duration,
    pub gateways: u32,
    /// So many of them, the last, get no clients.
    pub idle_gateways: usize,
    pub prefill: u32,
    pub decode: u32,
    /// In each pool.
    pub pages: u32,
    pub host_pages: u32,
    pub layout: PageLayout,
    pub profile: Profile,
    pub has_api_keys: bool,
    /// Every gateway has one thread, and the first has a core that only a control shares.
    pub has_lone_core: bool,
    /// How long open streams have to finish, after the last request.
    pub drain: Duration,
    pub is_elastic: bool,
    /// The nodes that are not restarted when they die.
    pub never_back: Vec<String>,
    pub clients_reconnect: bool,
    pub clients_skip_broken: bool,
    pub faults: Vec<Fault>,
    pub expects: Vec<Expect>,
}

/// What a scenario must show, besides the promises and that every page comes back.
#[derive(Clone, Debug, PartialEq)]
pub enum Expect {
    /// So many cancels a second found writes outstanding.
    RacingCancels(f64),
    /// The fence stopped a write or, if it drains, waited for one.
    LateWrites,
    /// The fence stopped a write, even if it drains.
    RefusedWrites,
    /// Refused for their incarnation. A cancel or a moved stream is not enough.
    OutdatedWrites,
    /// A gateway moved a stream to other workers.
    MovedStreams,
    /// A transfer broke under a request that still wanted it. Its sidecar tries again by itself.
    BrokenTransfers,
    /// A client retried, or sent a duplicate.
    FurtherConnections,
    /// A stream stopped for a second or more.
    StalledStreams,
    /// Bits were flipped on every kind of link, and no request waited long because of it.
    FlippedBits,
    /// Pages waited for a slow link, and had bits flipped on their way.
    BadLinks,
    /// Every cancel in this period gets 200.
    ConfirmedCancels(Range<Duration>),
    /// Pools stay 95% full, and a freed page is soon reused.
    FullPools,
    /// No request fails, though some may be refused as busy.
    NoFailure,
    /// No request fails or is refused, and streams pause only briefly.
    SpareCapacity,
    /// Through this period goodput and memory hold level, and after it all is well again.
    Surge(Range<Duration>),
    /// Every request has a first token or a refusal within 5 s, and none fails in any other way.
    AnsweredInTime,
    /// Each fault counted something that it did.
    Effects,
    /// So many are good of the requests that were due during the fault.
    GoodPercent(f64),
    /// So many are good of the requests that were due in this period.
    GoodDuring(Range<Duration>, f64),
    /// Of those due in this period, under 0.1% fail, and 98% of those that get no `busy` are good.
    AdmittedAreServed(Range<Duration>),
    /// They are good at least half as often as the rest.
    LongPromptsGetTheirShare(Range<Duration>),
    /// In each of these periods after the first, goodput is within 10% of its best.
    LevelGoodput(Vec<Range<Duration>>),
    /// 99% are good again so long after that moment.
    Recovery {
        after: Duration,
        within: Duration,
    },
    /// At most so many requests are not good once the fault has come.
    MissesAtMost(u64),
    /// No stream ever pauses for longer. Without a limit, the longest pause is only reported.
    PausesWithin(Option<Duration>),
    /// Every request that a gateway's death cut off goes on at another.
    AllResumed,
    /// Pools stay 95% full, and how many long prompts got in is reported.
    LongPrompts,
    /// Through each attack cancels are on time, 95% of requests are good, and the gateway is small.
    Bystander,
    NicReplacedBy(Duration),
    /// The gateway was at its rated load, and then used nearly all that was left to it of its core.
    ShortOfCpu {
        during: Range<Duration>,
        core_share: f64,
    },
    /// The nodes that were never killed hold no more memory or files at the end than halfway.
    NoLeaks,
    /// Pages came back from host memory, and passed their check.
    LoadedPages,
    /// No stream fails, 99% are good again within 60 s, and they stay so when the zone is back.
    OutlivesZone,
}

impl Script {
    pub fn needs_relays(&self) -> bool {
        let mut kinds = self.faults.iter().map(|fault| &fault.kind);
        kinds.any(|kind| {
            matches!(
                kind,
                FaultKind::FlipBits { .. } | FaultKind::SlowLinks { .. } | FaultKind::HoldAsks(_)
            )
        })
    }

    pub fn zone_failure(&self) -> Option<ZoneFailure> {
        self.faults.iter().find_map(|fault| match fault.kind {
            FaultKind::Zone { failure, .. } => Some(failure),
            _ => None,
        })
    }

    pub fn up_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--gateways={}", self.gateways),
            format!("--prefill={}", self.prefill),
            format!("--decode={}", self.decode),
            format!("--pages={}", self.pages),
            format!("--page-bytes={}", self.layout),
            format!("--profile={}", self.profile),
        ];
        arguments
            .extend((self.host_pages > 0).then(|| format!("--host-pages={}", self.host_pages)));
        arguments.extend(self.never_back.iter().map(|name| format!("--no-restart={name}")));
        arguments
    }
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Changes each plan of a lane before it is sent.
pub trait Alter: FnMut(&mut Plan, &mut SmallRng) + Send + 'static {}

impl<F: FnMut(&mut Plan, &mut SmallRng) + Send + 'static> Alter for F {}

/// Builds a script and its traffic.
pub struct ScriptBuilder {
    pub script: Script,
    /// Each is sent from a thread of its own.
    pub lanes: Vec<Plans>,
    pub seed: u64,
}

impl ScriptBuilder {
    pub fn new(args: &Args, defaults: Defaults, seed: u64) -> Self {
        let script = Script {
            duration: args.duration.unwrap_or(Duration::from_secs(defaults.seconds)),
            gateways: args.gateways.map_or(defaults.gateways, NonZero::get),
            idle_gateways: 0,
            prefill: args.prefill.map_or(defaults.prefill, NonZero::get),
            decode: args.decode.map_or(defaults.decode, NonZero::get),
            pages: (POOL_BYTES_MAX / args.page_bytes.page_bytes()).min(250_000) as u32,
            host_pages: 0,
            layout: args.page_bytes,
            profile: Profile::Quillmark,
            has_api_keys: false,
            has_lone_core: false,
            drain: DRAIN,
            is_elastic: args.roles.as_deref() != Some("fixed"),
            never_back: Vec::new(),
            clients_reconnect: false,
            clients_skip_broken: false,
            faults: Vec::new(),
            expects: Vec::new(),
        };
        Self { script, lanes: Vec::new(), seed }
    }

    /// The fleet has at least two nodes with this role, whatever was asked for.
    pub fn needs_two(&mut self, role: Role) {
        let count = match role {
            Role::Gateway => &mut self.script.gateways,
            Role::Prefill => &mut self.script.prefill,
            Role::Decode => &mut self.script.decode,
            // `baton up` starts three.
            Role::Ids => return,
        };
        *count = (*count).max(2);
    }

    /// About a third of what peak traffic would like, which depends on how long answers are.
    pub fn small_pools(&mut self) {
        self.script.pages =
            (200 * self.duration().as_secs() as u32).min(12_000).min(self.script.pages);
    }

    pub fn duration(&self) -> Duration {
        self.script.duration
    }

    pub fn whole(&self) -> Range<Duration> {
        Duration::ZERO..self.duration()
    }

    /// When processes are stopped: three times, if the fleet has time to recover in between.
    pub fn moments(&self) -> Vec<Duration> {
        match self.duration().as_secs() {
            ..30 => vec![self.duration() / 4],
            _ => (1..4).map(|quarter| self.duration() * quarter / 4).collect(),
        }
    }

    /// The longest that a client stops reading for.
    pub fn stall_max(&self) -> Duration {
        (self.duration() / 2).min(ms(29_000))
    }

    pub fn send(&mut self, traffic: Traffic, load: f64, during: Range<Duration>) {
        self.send_altered(traffic, load, during, |_, _| {});
    }

    pub fn send_altered(
        &mut self,
        traffic: Traffic,
        load: f64,
        during: Range<Duration>,
        alter: impl Alter,
    ) {
        self.lanes.push(self.next_lane(traffic, load, during, alter));
    }

    /// One thread cannot send and read all of a surge, and its own queue would be timed as the
    /// fleet's. So four make the same plans, and each takes every fourth.
    pub fn send_in_quarters(&mut self, traffic: Traffic, load: f64, during: Range<Duration>) {
        let quarters = [0, 1, 2, 3].map(|quarter| {
            let plans = self.next_lane(traffic.clone(), load, during.clone(), |_, _| {});
            Box::new(plans.skip(quarter).step_by(4)) as Plans
        });
        self.lanes.extend(quarters);
    }

    /// It is fitted to the fleet as written so far, and seeded by how many lanes came before it.
    fn next_lane(
        &self,
        traffic: Traffic,
        load: f64,
        during: Range<Duration>,
        mut alter: impl Alter,
    ) -> Plans {
        let lane = self.lanes.len() as u64;
        let seed = derive(self.seed, [lane]);
        let mut random = SmallRng::seed_from_u64(seed);
        // Answers are cut short so that the run ends soon after its load does.
        let answer_tokens_max = 20 * self.duration().as_secs() as u32;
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
        Box::new(plans)
    }

    /// `count` requests at equal intervals.
    pub fn send_evenly(&mut self, traffic: Traffic, during: Range<Duration>, count: u32) {
        let (mut due, step) = (during.start, (during.end - during.start).div_f64(count.into()));
        self.send_altered(traffic, 1.0, during, move |plan, _| {
            plan.due = due;
            due += step;
        });
    }

    /// Requests that all end early: equally by deadline, by closing and by the cancel route.
    pub fn send_doomed(&mut self, load: f64, after: Range<Duration>) {
        let traffic = Traffic::Fixed { input_tokens: DOOMED_TOKENS, output_tokens: 100 };
        self.send_altered(traffic, load, self.whole(), move |plan, random| {
            plan.conduct = Conduct::ending_early(random.random_range(after.clone()), random);
        });
    }

    pub fn add(&mut self, at: Duration, kind: FaultKind) {
        self.script.faults.push(Fault { at, kind, until: None });
    }

    /// Every NIC has this fault.
    pub fn misbehave(
        &mut self,
        kind: NicFaultKind,
        during: Range<Duration>,
        up_to: Option<Duration>,
    ) {
        let fault = NicFault { kind, lasts: during.end - during.start, up_to };
        self.add(during.start, FaultKind::Nic { fault, only: None });
    }

    pub fn flip_bits(&mut self, link: LinkKind, during: Range<Duration>) {
        let kind = FaultKind::FlipBits { link, lasts: during.end - during.start };
        self.add(during.start, kind);
    }

    pub fn stop(&mut self, at: Duration, victim: Victim, how: Stop) {
        self.add(at, FaultKind::Stop { victim, how, aimed: false });
    }

    pub fn freeze_until(&mut self, at: Duration, victim: Victim, least: Duration, until: Awaited) {
        let kind = FaultKind::Stop { victim, how: Stop::Freeze(least), aimed: false };
        self.script.faults.push(Fault { at, kind, until: Some(until) });
    }

    pub fn hold_asks_until(&mut self, at: Duration, victim: Victim, until: Awaited) {
        self.script.faults.push(Fault {
            at,
            kind: FaultKind::HoldAsks(victim),
            until: Some(until),
        });
    }

    pub fn stop_mid_transfer(&mut self, at: Duration, victim: Victim, how: Stop) {
        self.add(at, FaultKind::Stop { victim, how, aimed: true });
    }
}
