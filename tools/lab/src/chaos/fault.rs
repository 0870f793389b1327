//! What is done to a fleet. Random faults seldom meet a transfer, so one can be aimed at a transfer.

use std::{
    fmt, fs, mem,
    ops::Range,
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use baton_model::{PageLayout, TokenId};
use rand::{SeedableRng, rngs::SmallRng};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use super::{
    Counts,
    args::name_of,
    lone_core::LoneCore,
    names::Attack,
    table::TableFault,
    tamper::{Pool, Tier},
};
use crate::{
    client::Check,
    clock::sleep_until,
    fleet::{
        Fleet, LinkKind, NicFault, NicFaultKind, Node, Relays, Role, Signal, Throttle,
        metrics::{PAGES_LIVE, SEAL_FAILURES},
        signal,
    },
    plot::Mark,
    zones::{ZoneFailure, Zones},
};

/// The prompts that are sent for a fault at a prefill node to be aimed at: three passes long.
pub const AIMING_PROMPT_TOKENS: u32 = 24_000;

/// By then the first pass of a long prompt has been sent, and the last has not.
const HALFWAY: Duration = Duration::from_millis(80);

/// How long only the prefill node that a script names may be hit: for two of the six long prompts.
const NAMED_VICTIM_ONLY: Duration = Duration::from_secs(1);

/// Short enough that a gateway does not yet give up on the transfer.
const AIMING_HOLD: Duration = Duration::from_millis(300);

/// After this the fault is injected anyway, and the verdict shows whether it hit anything.
const PATIENCE: Duration = Duration::from_secs(5);

/// Between two rounds of corrupting every page of a pool.
const CORRUPTION_PAUSE: Duration = Duration::from_millis(50);

/// If no check has failed by then, the page that was changed is not in use.
const NOTICE_PATIENCE: Duration = Duration::from_secs(1);
const COPIES_MAX: u64 = 8;

#[derive(Clone, Debug)]
pub struct Fault {
    pub at: Duration,
    pub kind: FaultKind,
    /// A freeze or a hold goes on past its time until this has happened.
    pub until: Option<Awaited>,
}

/// What the decode nodes that start after a freeze begins must come to.
#[derive(Clone, Copy, Debug)]
pub enum Awaited {
    /// So many are ready.
    Restarts(u32),
    /// One has refused a write for an old incarnation.
    OutdatedWrite,
}

#[derive(Clone, Debug)]
pub enum FaultKind {
    /// Every NIC misbehaves, or `only` that of the decode node with this number.
    Nic {
        fault: NicFault,
        only: Option<u32>,
    },
    /// A process is stopped: if `aimed`, not until it is in the middle of a transfer.
    Stop {
        victim: Victim,
        how: Stop,
        aimed: bool,
    },
    /// Whichever has more tickets open is killed, since gateways may send a whole burst past one.
    KillBusier([Victim; 2]),
    /// Bits change on every link of this kind, in both directions.
    FlipBits {
        link: LinkKind,
        lasts: Duration,
    },
    /// Every worker's pages cross a link of this speed, each way, or `only` those of two workers.
    SlowLinks {
        only: Option<[Victim; 2]>,
        mbit_per_s: u32,
        lasts: Duration,
    },
    /// Other workers' asks for this one's pages wait on their way, and it is late to hear of their deaths.
    HoldAsks(Victim),
    /// From then on, all the workers and their NICs share one core.
    OneCore,
    /// Of the core that the first gateway has.
    TakeHalfOfCore {
        lasts: Duration,
    },
    /// A process is frozen for part of every period.
    Limp {
        victim: Victim,
        frozen: Duration,
        period: Duration,
        lasts: Duration,
    },
    /// A node gets SIGTERM.
    Drain(Victim),
    /// Bits keep changing in every page of a worker's pool, or of its host memory.
    Corrupt {
        victim: Victim,
        tier: Tier,
        lasts: Duration,
    },
    /// One bit changes in a cached copy of the page at `position` in `prompt`.
    FlipCachedBit {
        prompt: Arc<[TokenId]>,
        position: usize,
    },
    /// The zone that has the ID table's leader fails.
    Zone {
        failure: ZoneFailure,
        lasts: Duration,
    },
    Table(TableFault),
    Attack {
        attack: Attack,
        victim: Victim,
        lasts: Duration,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Kill,
    /// For this long, and then it is thawed.
    Freeze(Duration),
}

/// A process, by its node's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Gateway(u32),
    Prefill(u32),
    Decode(u32),
    Nic(u32),
}

/// A fault that has been injected.
#[derive(Clone, Debug)]
pub struct Injected {
    pub kind: FaultKind,
    /// Until it healed.
    pub during: Range<Duration>,
    pub counts: Counts,
    /// The node that a drain stopped, which need not be its victim.
    pub drained: Option<String>,
    /// The nodes of the zone that failed, if one did.
    pub zone: Vec<String>,
}

impl fmt::Display for Injected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} over {:.1?}: {:?}", self.mark().label, self.during, self.counts)
    }
}

impl Injected {
    pub fn killed(&self) -> Vec<String> {
        match self.kind {
            FaultKind::Stop { victim, how: Stop::Kill, .. } => vec![victim.node_name()],
            FaultKind::Zone { failure: ZoneFailure::Killed | ZoneFailure::Lost, .. } => {
                self.zone.clone()
            }
            _ => Vec::new(),
        }
    }

    pub fn mark(&self) -> Mark {
        let label = match self.kind {
            FaultKind::Nic { fault, only: None } => name_of(fault.kind),
            FaultKind::Nic { fault, only: Some(index) } => {
                format!("{} at decode-{index}", name_of(fault.kind))
            }
            FaultKind::Stop { victim, how, .. } => {
                let verb = if how == Stop::Kill { "kill" } else { "freeze" };
                let part = if matches!(victim, Victim::Nic(_)) { "'s NIC" } else { "" };
                format!("{verb} {}{part}", victim.node_name())
            }
            FaultKind::KillBusier(_) => unreachable!("it is recorded as a stop"),
            FaultKind::FlipBits { link, .. } => format!("flip bits {}", link.name()),
            FaultKind::SlowLinks { mbit_per_s, .. } => format!("{mbit_per_s} Mbit/s"),
            FaultKind::HoldAsks(victim) => format!("hold asks to {}", victim.node_name()),
            FaultKind::TakeHalfOfCore { .. } => "starve gateway-0".into(),
            FaultKind::Zone { failure, .. } => format!("zone {}", name_of(failure)),
            FaultKind::Table(fault) => fault.label(),
            FaultKind::OneCore => "workers on one core".into(),
            FaultKind::Limp { victim, .. } => format!("{} limps", victim.node_name()),
            FaultKind::Drain(_) => format!("drain {}", self.drained.as_deref().unwrap_or_default()),
            FaultKind::Corrupt { victim, .. } => format!("corrupt {}", victim.node_name()),
            FaultKind::FlipCachedBit { .. } => "flip a cached bit".into(),
            FaultKind::Attack { attack, victim, .. } => {
                format!("{} at {}", name_of(attack), victim.node_name())
            }
        };
        Mark { during: self.during.clone(), label }
    }
}

impl Victim {
    pub fn node_name(self) -> String {
        match self {
            Self::Gateway(index) => format!("gateway-{index}"),
            Self::Prefill(index) => format!("prefill-{index}"),
            Self::Decode(index) | Self::Nic(index) => format!("decode-{index}"),
        }
    }

    /// Returns a victim that is in the middle of a transfer. Gateways may send every long prompt past
    /// one prefill node, so if it gets none at first, that is whichever gets the next.
    fn aim(self, fleet: &Fleet) -> Result<Self> {
        let gauge = |node: &Node, name| node.metrics().map_or(0.0, |metrics| metrics.get(name));
        let (node, mut victim) = (fleet.node(&self.node_name())?, self);
        match self {
            Self::Gateway(_) => {}
            Self::Prefill(named) => {
                let long_prompt = baton_model::pages_for(AIMING_PROMPT_TOKENS as usize) as f64;
                let nodes = fleet.nodes_of(Role::Prefill)?;
                let (began, mut had_one) = (Instant::now(), vec![true; nodes.len()]);
                wait_until(|| {
                    let found = (0..).zip(&nodes).find(|&(index, node)| {
                        let has_one = gauge(node, PAGES_LIVE) >= long_prompt;
                        let is_new =
                            !mem::replace(&mut had_one[index as usize], has_one) && has_one;
                        is_new && (index == named || began.elapsed() > NAMED_VICTIM_ONLY)
                    });
                    found.inspect(|&(index, _)| victim = Self::Prefill(index)).is_some()
                });
                sleep(HALFWAY);
            }
            Self::Decode(_) | Self::Nic(_) => wait_until(|| {
                let hold =
                    NicFault { kind: NicFaultKind::HoldWrites, lasts: AIMING_HOLD, up_to: None };
                node.inject(hold).is_ok() && gauge(&node, "baton_nic_writes_delayed") > 0.0
            }),
        }
        Ok(victim)
    }
}

impl Awaited {
    fn has_happened(self, fleet: &Fleet, earlier: &[Node]) -> bool {
        let mut nodes = fleet.nodes_of(Role::Decode).unwrap_or_default();
        nodes.retain(|node| earlier.iter().all(|it| it.pid != node.pid));
        let metrics = nodes.iter().filter_map(|node| node.metrics().ok());
        let count = |name| metrics.filter(|it| it.get(name) > 0.0).count();
        match self {
            Self::Restarts(wanted) => count("baton_ready") >= wanted as usize,
            Self::OutdatedWrite => count("baton_outdated_writes_refused_total") > 0,
        }
    }
}

/// What faults are injected into.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub fleet: &'a Fleet,
    pub relays: Option<&'a Relays>,
    pub zones: Option<&'a Zones>,
    pub lone_core: Option<&'a LoneCore>,
    pub layout: PageLayout,
    /// In each pool.
    pub pages: u32,
    pub host_pages: u32,
    pub check: Check,
    pub seed: u64,
}

impl Fault {
    /// Waits for its time, and returns when it has healed.
    pub fn inject(&self, subject: Subject, start: Instant) -> Result<Injected> {
        let Subject { fleet, relays, .. } = subject;
        sleep_until(start + self.at);
        let node = |victim: Victim| fleet.node(&victim.node_name());
        let (now, mut counts, mut drained) = (Instant::now(), Counts::new(), None);
        let mut count = |name: &str, count| {
            counts.insert(name.into(), count);
            now
        };
        let (mut kind, mut zone) = (self.kind.clone(), Vec::new());
        let began = match self.kind {
            FaultKind::Nic { fault, only } => misbehave(fleet, fault, only)?,
            FaultKind::Stop { victim, how, aimed } => {
                let victim = if aimed { victim.aim(fleet)? } else { victim };
                kind = FaultKind::Stop { victim, how, aimed };
                stop(fleet, victim, how, self.until)?
            }
            FaultKind::KillBusier([one, other]) => {
                let tickets = |it| Some(node(it).ok()?.status().ok()?["tickets"].as_array()?.len());
                let victim = if tickets(other) > tickets(one) { other } else { one };
                kind = FaultKind::Stop { victim, how: Stop::Kill, aimed: true };
                stop(fleet, victim, Stop::Kill, None)?
            }
            FaultKind::FlipBits { link, lasts } => {
                flip_bits(relays.context("no relays")?, link, lasts)
            }
            FaultKind::SlowLinks { only, mbit_per_s, lasts } => {
                count("waits", slow_links(relays.context("no relays")?, only, mbit_per_s, lasts))
            }
            FaultKind::HoldAsks(victim) => {
                let (relays, earlier) =
                    (relays.context("no relays")?, fleet.nodes_of(Role::Decode)?);
                relays.hold_asks(Some((
                    node(victim)?.address.parse()?,
                    earlier.iter().map(|it| it.pid).collect(),
                )));
                wait_until(|| self.until.is_none_or(|it| it.has_happened(fleet, &earlier)));
                relays.hold_asks(None);
                now
            }
            FaultKind::TakeHalfOfCore { lasts } => {
                subject.lone_core.context("no lone core")?.take_half(lasts)?
            }
            FaultKind::Zone { failure, lasts } => {
                let zones = subject.zones.context("no zones")?;
                let nodes = fleet.nodes()?.into_iter().filter(|it| zones.is_doomed(it));
                zone.extend(nodes.map(|it| it.name));
                if zones.fail(fleet, failure, now + lasts)? {
                    count("leaders of the ID table", 1);
                }
                count("nodes", zone.len() as u64)
            }
            FaultKind::Table(fault) => count("replicas", fault.inject(fleet)?),
            FaultKind::OneCore => count("threads", one_core(fleet)?),
            FaultKind::Limp { victim, frozen, period, lasts } => {
                count("freezes", limp(node(victim)?.pid, frozen, period, lasts)?)
            }
            FaultKind::Drain(victim) => {
                let (name, streams) = drain(fleet, node(victim)?)?;
                drained = Some(name);
                count("streams", streams)
            }
            FaultKind::Corrupt { victim, tier, lasts } => {
                count("flips", corrupt(subject, &node(victim)?, tier, lasts)?)
            }
            FaultKind::FlipCachedBit { ref prompt, position } => {
                count("flips", flip_cached_bit(subject, prompt, position)?)
            }
            FaultKind::Attack { attack, victim, lasts } => {
                let began;
                (began, counts) = attack.launch(fleet, node(victim)?, lasts, subject.check)?;
                began
            }
        };
        let during = began - start..start.elapsed();
        Ok(Injected { kind, during, counts, drained, zone })
    }
}

/// Returns when the fault is over, and says when it began.
fn misbehave(fleet: &Fleet, fault: NicFault, only: Option<u32>) -> Result<Instant> {
    let began = Instant::now();
    let name = only.map(|index| Victim::Nic(index).node_name());
    for node in fleet.nodes()?.iter().filter(|node| node.nic_pid.is_some()) {
        if name.as_ref().is_none_or(|name| *name == node.name) {
            // Another fault may have this node down, and then it is spared.
            let _ = node.inject(fault);
        }
    }
    sleep(fault.lasts);
    Ok(began)
}

/// Returns when the fault is over, and says when it began.
fn flip_bits(relays: &Relays, link: LinkKind, lasts: Duration) -> Instant {
    let began = Instant::now();
    relays.set_flipping(link, true);
    sleep(lasts);
    relays.set_flipping(link, false);
    began
}

/// Returns when the fault is over, and says how often bytes waited.
fn slow_links(relays: &Relays, only: Option<[Victim; 2]>, mbit_per_s: u32, lasts: Duration) -> u64 {
    let is_slow = |name: &str| only.is_none_or(|only| only.iter().any(|it| it.node_name() == name));
    let links = || relays.throttles().filter(|(name, _)| is_slow(name)).map(|(_, link)| link);
    links().for_each(|link| link.set_speed(Some(mbit_per_s)));
    sleep(lasts);
    links().for_each(|link| link.set_speed(None));
    links().map(Throttle::waits).sum()
}

/// Says how many threads it moved. Those that are started later inherit their core.
fn one_core(fleet: &Fleet) -> Result<u64> {
    let (allowed, mut core, mut threads) = (sched_getaffinity(None)?, CpuSet::new(), 0);
    core.set((0..CpuSet::MAX_CPU).rfind(|&it| allowed.is_set(it)).context("no core")?);
    let nodes = fleet.nodes()?;
    for pid in nodes.iter().filter_map(|node| Some([node.pid, node.nic_pid?])).flatten() {
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
            threads += u64::from(sched_setaffinity(thread, &core).is_ok());
        }
    }
    Ok(threads)
}

/// Says when it began. A freeze lasts until the thaw, and a gateway's death until it is replaced,
/// since its clients are excused meanwhile. Any other kill is over at once.
fn stop(fleet: &Fleet, victim: Victim, how: Stop, until: Option<Awaited>) -> Result<Instant> {
    let earlier = fleet.nodes_of(Role::Decode)?;
    let node = fleet.node(&victim.node_name())?;
    let pid = node.nic_pid.filter(|_| matches!(victim, Victim::Nic(_))).unwrap_or(node.pid);
    let began = Instant::now();
    // It may be gone already: decode kills a NIC that stays frozen.
    let send = |kind| _ = signal(pid, kind);
    match how {
        Stop::Freeze(time) => {
            send(Signal::STOP);
            sleep(time);
            wait_until(|| until.is_none_or(|it| it.has_happened(fleet, &earlier)));
            send(Signal::CONT);
        }
        Stop::Kill => {
            send(Signal::KILL);
            if matches!(victim, Victim::Gateway(_)) {
                wait_until(|| fleet.node(&node.name).is_ok_and(|node| node.pid != pid));
            }
        }
    }
    Ok(began)
}

/// Says how many freezes there were.
fn limp(pid: u32, frozen: Duration, period: Duration, lasts: Duration) -> Result<u64> {
    let (began, freezes) = (Instant::now(), lasts.div_duration_f64(period) as u32);
    for index in 0..freezes {
        signal(pid, Signal::STOP)?;
        sleep_until(began + period * index + frozen);
        signal(pid, Signal::CONT)?;
        sleep_until(began + period * (index + 1));
    }
    Ok(freezes.into())
}

/// Returns when a node has been replaced, and says which, and how many streams it had.
fn drain(fleet: &Fleet, node: Node) -> Result<(String, u64)> {
    let streams_of = |node: &Node| node.metrics().map_or(0, |it| it.get("baton_streams") as u64);
    // With elastic roles it may be prefilling, and have no stream to move.
    let node = match streams_of(&node) {
        0 => fleet.nodes()?.into_iter().max_by_key(streams_of).unwrap_or(node),
        _ => node,
    };
    let streams = streams_of(&node);
    signal(node.pid, Signal::TERM)?;
    wait_until(|| fleet.node(&node.name).is_ok_and(|it| it.pid != node.pid));
    Ok((node.name, streams))
}

/// Says how many bits it flipped. The fault is the machine's, so it outlives a restart.
fn corrupt(subject: Subject, node: &Node, tier: Tier, lasts: Duration) -> Result<u64> {
    let pages = if tier == Tier::Pool { subject.pages } else { subject.host_pages };
    let (began, mut random, mut flips) = (Instant::now(), SmallRng::seed_from_u64(subject.seed), 0);
    while began.elapsed() < lasts {
        if let Ok(pool) = Pool::open(&subject.fleet.node(&node.name)?, tier, subject.layout, pages)
        {
            flips += pool.corrupt_all(&mut random)?;
        }
        sleep(CORRUPTION_PAUSE);
    }
    Ok(flips)
}

/// A free page may still hold a copy, so it goes from one to the next, on prefill nodes first,
/// until a check fails. Says how many it changed.
fn flip_cached_bit(subject: Subject, prompt: &[TokenId], position: usize) -> Result<u64> {
    let workers = [Role::Prefill, Role::Decode];
    let is_noticed = || {
        let mut metrics = workers.iter().filter_map(|&role| subject.fleet.metrics(role).ok());
        metrics.any(|metrics| metrics.get(SEAL_FAILURES) > 0.0)
    };
    let mut flips = 0;
    for node in subject.fleet.nodes()?.iter().filter(|node| workers.contains(&node.role)) {
        let pool = Pool::open(node, Tier::Pool, subject.layout, subject.pages)?;
        for offset in pool.find(prompt, position)? {
            pool.flip_bit(offset)?;
            flips += 1;
            sleep(NOTICE_PATIENCE);
            if is_noticed() || flips == COPIES_MAX {
                return Ok(flips);
            }
        }
    }
    Ok(flips)
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < PATIENCE {
        sleep(Duration::from_millis(2));
    }
}
