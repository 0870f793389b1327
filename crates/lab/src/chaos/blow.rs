//! Things done to a fleet. Random faults seldom meet a transfer, so a blow can be aimed at one.

use std::{
    ops::Range,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::watch::{PAGES_PINNED, WRITES_DELAYED};
use crate::{
    fleet::{Fault, Fleet, Node, Role, Signal, signal},
    plot::Mark,
};

/// The prompts that are sent for a blow at a prefill machine to be aimed at: three passes long.
pub const LONG_PROMPT_TOKENS: u32 = 24_000;

/// By then the first pass of a long prompt has been sent, and the last has not.
const HALFWAY: Duration = Duration::from_millis(80);

/// Short enough that a gateway does not yet give up on the transfer.
const AIMING_HOLD: Duration = Duration::from_millis(300);

/// After this a blow falls anyway, and the verdict shows whether it hit anything.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Blow {
    pub at: Duration,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// One decode machine's NIC misbehaves, or every one's.
    Nic(Fault, Option<u32>),
    /// A process is killed or, given a time, frozen and then thawed.
    Stop { victim: Victim, frozen_for: Option<Duration>, aimed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Gateway(u32),
    Prefill(u32),
    Decode(u32),
    Nic(u32),
}

/// A blow that has fallen.
#[derive(Clone, Debug)]
pub struct Struck {
    pub kind: Kind,
    /// Until it healed.
    pub during: Range<Duration>,
}

impl Struck {
    pub fn mark(&self) -> Mark {
        let label = match self.kind {
            Kind::Nic(fault, None) => fault.kind.to_owned(),
            Kind::Nic(fault, Some(index)) => format!("{} at decode-{index}", fault.kind),
            Kind::Stop { victim, frozen_for, .. } => {
                let verb = frozen_for.map_or("kill", |_| "freeze");
                let part = if matches!(victim, Victim::Nic(_)) { "'s NIC" } else { "" };
                format!("{verb} {}{part}", victim.node_name())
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

    /// Returns when the victim is in the middle of a transfer.
    fn aim(self, node: &Node) {
        let gauge = |name| node.metrics().map_or(0.0, |metrics| metrics.get(name));
        match self {
            Self::Gateway(_) => {}
            Self::Prefill(_) => {
                let long_prompt = baton_model::pages_for(LONG_PROMPT_TOKENS as usize) as f64;
                wait_until(|| gauge(PAGES_PINNED) < long_prompt);
                wait_until(|| gauge(PAGES_PINNED) >= long_prompt);
                sleep(HALFWAY);
            }
            Self::Decode(_) | Self::Nic(_) => wait_until(|| {
                let hold = Fault { kind: "hold-writes", lasts: AIMING_HOLD, up_to: None };
                node.inject(hold).is_ok() && gauge(WRITES_DELAYED) > 0.0
            }),
        }
    }
}

impl Blow {
    /// Waits for its time, falls, and returns when it has healed.
    pub fn strike(&self, fleet: &Fleet, start: Instant) -> Result<Struck> {
        sleep((start + self.at).saturating_duration_since(Instant::now()));
        let mut began = start.elapsed();
        match self.kind {
            Kind::Nic(fault, only) => {
                let name = only.map(|index| Victim::Nic(index).node_name());
                for node in fleet.nodes_of(Role::Decode)? {
                    // Another blow may have this node down, and then it is spared.
                    if name.as_ref().is_none_or(|name| *name == node.name) {
                        let _ = node.inject(fault);
                    }
                }
                sleep(fault.lasts);
            }
            Kind::Stop { victim, frozen_for, aimed } => {
                if aimed {
                    victim.aim(&fleet.node(&victim.node_name())?);
                }
                let node = fleet.node(&victim.node_name())?;
                let pid = node.nic_pid.filter(|_| matches!(victim, Victim::Nic(_)));
                let pid = pid.unwrap_or(node.pid);
                began = start.elapsed();
                // It may be gone already: decode kills a NIC that stays frozen.
                let _ = signal(pid, frozen_for.map_or(Signal::KILL, |_| Signal::STOP));
                if let Some(time) = frozen_for {
                    sleep(time);
                    let _ = signal(pid, Signal::CONT);
                } else if matches!(victim, Victim::Gateway(_)) {
                    wait_until(|| fleet.node(&node.name).is_ok_and(|node| node.pid != pid));
                }
            }
        }
        Ok(Struck { kind: self.kind, during: began..start.elapsed() })
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < PATIENCE {
        sleep(Duration::from_millis(2));
    }
}
