//! What is done to a fleet. Random faults seldom meet a transfer, so one can be aimed at a transfer.

use std::{
    ops::Range,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use super::args::name_of;
use crate::{
    clock::sleep_until,
    fleet::{
        Fleet, LinkKind, NicFault, NicFaultKind, Node, Relays, Role, Signal, metrics::PAGES_PINNED,
        signal,
    },
    plot::Mark,
};

/// The prompts that are sent for a fault at a prefill node to be aimed at: three passes long.
pub const AIMING_PROMPT_TOKENS: u32 = 24_000;

/// By then the first pass of a long prompt has been sent, and the last has not.
const HALFWAY: Duration = Duration::from_millis(80);

/// Short enough that a gateway does not yet give up on the transfer.
const AIMING_HOLD: Duration = Duration::from_millis(300);

/// After this the fault is injected anyway, and the verdict shows whether it hit anything.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Fault {
    pub at: Duration,
    pub kind: FaultKind,
}

#[derive(Clone, Copy, Debug)]
pub enum FaultKind {
    /// Every decode node's NIC misbehaves, or `only` that of the one with this number.
    Nic { fault: NicFault, only: Option<u32> },
    /// A process is stopped: if `aimed`, not until it is in the middle of a transfer.
    Stop { victim: Victim, how: Stop, aimed: bool },
    /// Bits change on every link of this kind, in both directions.
    FlipBits { link: LinkKind, lasts: Duration },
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
}

impl Injected {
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
            FaultKind::FlipBits { link, .. } => format!("flip bits {}", link.name()),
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

    /// Returns when the victim is in the middle of a transfer.
    fn aim(self, node: &Node) {
        let gauge = |name| node.metrics().map_or(0.0, |metrics| metrics.get(name));
        match self {
            Self::Gateway(_) => {}
            Self::Prefill(_) => {
                let long_prompt = baton_model::pages_for(AIMING_PROMPT_TOKENS as usize) as f64;
                wait_until(|| gauge(PAGES_PINNED) < long_prompt);
                wait_until(|| gauge(PAGES_PINNED) >= long_prompt);
                sleep(HALFWAY);
            }
            Self::Decode(_) | Self::Nic(_) => wait_until(|| {
                let hold =
                    NicFault { kind: NicFaultKind::HoldWrites, lasts: AIMING_HOLD, up_to: None };
                node.inject(hold).is_ok() && gauge("baton_nic_writes_delayed") > 0.0
            }),
        }
    }
}

impl Fault {
    /// Waits for its time, and returns when it has healed.
    pub fn inject(
        &self,
        fleet: &Fleet,
        relays: Option<&Relays>,
        start: Instant,
    ) -> Result<Injected> {
        sleep_until(start + self.at);
        let began = match self.kind {
            FaultKind::Nic { fault, only } => misbehave(fleet, fault, only)?,
            FaultKind::Stop { victim, how, aimed } => {
                if aimed {
                    victim.aim(&fleet.node(&victim.node_name())?);
                }
                stop(fleet, victim, how)?
            }
            FaultKind::FlipBits { link, lasts } => {
                flip_bits(relays.context("no relays")?, link, lasts)
            }
        };
        Ok(Injected { kind: self.kind, during: began - start..start.elapsed() })
    }
}

/// Returns when the fault is over, and says when it began.
fn misbehave(fleet: &Fleet, fault: NicFault, only: Option<u32>) -> Result<Instant> {
    let began = Instant::now();
    let name = only.map(|index| Victim::Nic(index).node_name());
    for node in fleet.nodes_of(Role::Decode)? {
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

/// Says when it began. A freeze lasts until the thaw, and a gateway's death until it is replaced,
/// since its clients are excused meanwhile. Any other kill is over at once.
fn stop(fleet: &Fleet, victim: Victim, how: Stop) -> Result<Instant> {
    let node = fleet.node(&victim.node_name())?;
    let pid = node.nic_pid.filter(|_| matches!(victim, Victim::Nic(_))).unwrap_or(node.pid);
    let began = Instant::now();
    // It may be gone already: decode kills a NIC that stays frozen.
    let send = |kind| _ = signal(pid, kind);
    match how {
        Stop::Freeze(time) => {
            send(Signal::STOP);
            sleep(time);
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

fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < PATIENCE {
        sleep(Duration::from_millis(2));
    }
}
