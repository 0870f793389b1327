//! What can be done to a world. A [`Fault`] is planned, and then unfolds as [`Operation`]s.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::check::Outage;
use baton_transport::FaultKind;

use crate::conditions::Speed;
use crate::ids::{Life, ProcessId};
use crate::setup::Setup;

/// A thawed process finds its timer and its sockets ready, and gets to them in any order.
pub(crate) const THAW_SPREAD: Duration = Duration::from_millis(2);

#[derive(Clone, Debug)]
pub(crate) struct Fault {
    pub(crate) during: Range<Duration>,
    pub(crate) harm: Harm,
}

#[derive(Clone, Debug)]
pub(crate) enum Harm {
    /// A node is restarted at the end, and a NIC by its worker.
    Kill(ProcessId),
    Freeze(ProcessId),
    /// Frozen again and again, so that it runs for only a small part of the time.
    Starve(ProcessId),
    /// Stopped politely, and restarted at the end whether it has finished or not.
    Drain(ProcessId),
    /// Its machine loses power, and so says nothing of it. A replica's unsynced writes go too, and the
    /// proof in that machine's memory.
    Lose(ProcessId),
    /// A replica is killed, and restarted at the end with another disk.
    LoseDisk(ProcessId, DiskLoss),
    /// Each sync of a replica's disk takes this long.
    SlowDisk(ProcessId, Duration),
    /// No sync of a replica's disk ends.
    HangDisk(ProcessId),
    /// Something else takes all the room on a replica's disk.
    FillDisk(ProcessId),
    /// A gateway is killed, and at the end a successor starts on another machine, under a new name.
    Replace(ProcessId),
    /// A gateway is no member until the end.
    Join(ProcessId),
    /// A gateway is drained for good, and stopped at the end.
    ScaleIn(ProcessId),
    /// A gateway is killed for good, and retired at the end.
    Retire(ProcessId),
    /// A gateway or a replica is killed for good, and nobody retires it. At the end a gateway leaves
    /// the list.
    Abandon(ProcessId),
    /// The replicas are renumbered for this harm, so that each shard's first is whichever leads when
    /// it begins.
    AtLeader(Box<Harm>),
    Partition {
        from: BTreeSet<ProcessId>,
        to: BTreeSet<ProcessId>,
        both_ways: bool,
    },
    /// A firewall refuses every dial between them and resets every connection, as a death would.
    Reject {
        one: BTreeSet<ProcessId>,
        other: BTreeSet<ProcessId>,
    },
    /// These share one link to all the others.
    SlowLink {
        machines: BTreeSet<ProcessId>,
        speed: Speed,
    },
    /// All that enters or leaves the zone takes this much longer.
    Lag {
        zone: usize,
        delay: Duration,
    },
    /// Some of its connections break.
    Reset(ProcessId),
    /// One frame in so many, to or from its machine, has a bit flipped.
    FlipBits {
        node: ProcessId,
        one_in: u32,
    },
    /// One page in so many of its host memory has a bit flipped.
    FlipHostBits {
        worker: ProcessId,
        one_in: u32,
    },
    /// The list of members loses these, whether they are running or not.
    Unlist(BTreeSet<ProcessId>),
    /// The gateways' records go back to what they were then, which at zero is none. At the end they
    /// are written again.
    Restore {
        copied_at: Duration,
    },
    /// A gateway cannot read the list.
    CutFromList(ProcessId),
    /// Nothing passes between a gateway and its clients.
    CutFromClients(ProcessId),
    /// Thousands of uploads open their IDs at a gateway.
    Flood(ProcessId),
    Nic {
        decode: ProcessId,
        kind: FaultKind,
        up_to_ms: Option<u32>,
    },
}

/// What a replica finds in the place of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskLoss {
    Empty,
    Damaged,
    Old { copied_at: Duration },
}

/// It outlives the NIC, and afflicts the next one from its first write.
#[derive(Clone, Copy)]
pub(crate) struct NicFault {
    pub(crate) nic: ProcessId,
    pub(crate) kind: FaultKind,
    pub(crate) up_to_ms: Option<u32>,
    pub(crate) until: Duration,
}

/// What is done to processes from outside, at one instant.
#[derive(Debug)]
pub(crate) enum Operation {
    Begin(Fault),
    Restart(ProcessId),
    Thaw(ProcessId),
    /// A freeze is over. The process thaws, unless another lasts longer.
    EndFreeze(ProcessId),
    /// The process is frozen for a moment, and so on until then.
    Starve(ProcessId, Duration),
    /// The load balancer asks each gateway.
    CheckHealth,
    /// The connections that a gateway had when it was cut off from its clients are broken.
    Reconnect(ProcessId),
    Admit(ProcessId),
    Readdress(ProcessId),
    Remove(ProcessId),
    Retire(ProcessId),
    List(BTreeSet<ProcessId>),
    EditList,
    /// The operator looks at the table, and says what there is to say.
    Attend,
    /// Every replica's disk is copied, to be put back later.
    CopyDisks,
    /// A replica's disk is given the speed and the room that the faults now leave it.
    AdjustDisk(ProcessId),
    /// A process has ended itself, and its supervisor starts it again.
    Revive(Life),
    ReadMembers(ProcessId),
    /// A node has drained, and said its last words.
    Exit(Life),
    /// A NIC that its worker has killed is gone at last.
    Reap {
        worker: Life,
        nic: ProcessId,
    },
}

impl Harm {
    /// Aiming changes nothing of what it does to other processes than replicas.
    pub(crate) fn unaimed(&self) -> &Self {
        if let Self::AtLeader(harm) = self { harm } else { self }
    }

    /// Applies `change` to each process that it names, if it is a harm that can befall a replica.
    pub(crate) fn renumbered(self, change: impl Fn(ProcessId) -> ProcessId) -> Self {
        let all = |side: BTreeSet<ProcessId>| side.into_iter().map(&change).collect();
        match self {
            Self::Kill(it) => Self::Kill(change(it)),
            Self::Freeze(it) => Self::Freeze(change(it)),
            Self::Lose(it) => Self::Lose(change(it)),
            Self::LoseDisk(it, loss) => Self::LoseDisk(change(it), loss),
            Self::SlowDisk(it, sync_time) => Self::SlowDisk(change(it), sync_time),
            Self::HangDisk(it) => Self::HangDisk(change(it)),
            Self::FillDisk(it) => Self::FillDisk(change(it)),
            Self::Reset(it) => Self::Reset(change(it)),
            Self::FlipBits { node, one_in } => Self::FlipBits { node: change(node), one_in },
            Self::Partition { from, to, both_ways } => {
                Self::Partition { from: all(from), to: all(to), both_ways }
            }
            Self::Reject { one, other } => Self::Reject { one: all(one), other: all(other) },
            other => other,
        }
    }
}

impl Fault {
    /// Whether the fleet may have felt it in that time, if it takes `recovery` to get over it.
    pub(crate) fn is_felt(&self, time: &Range<Duration>, recovery: Duration) -> bool {
        // Nobody misses a gateway that has yet to join.
        let start = if let Harm::Join(_) = self.harm { self.during.end } else { self.during.start };
        // A damaged copy of a cached page may cost a pass, and excuses nothing.
        let is_harmless = matches!(self.harm, Harm::FlipHostBits { .. });
        !is_harmless && start <= time.end && time.start <= self.healed_at() + recovery
    }

    /// Whether it is a partition with one of these on each side.
    pub(crate) fn parts(&self, one: ProcessId, other: ProcessId) -> bool {
        self.sides().is_some_and(|(left, right)| {
            (left.contains(&one) && right.contains(&other))
                || (left.contains(&other) && right.contains(&one))
        })
    }

    /// A frozen gateway can keep no promise about time.
    pub(crate) fn outage(&self, setup: &Setup) -> Option<Outage> {
        let Harm::Freeze(process) = *self.harm.unaimed() else { return None };
        let during = self.during.start..self.during.end + THAW_SPREAD;
        setup.is_gateway(process).then_some(Outage { gateway: process.0, during })
    }

    /// The process that it befalls, if it is one alone.
    pub(crate) fn victim(&self) -> Option<ProcessId> {
        match self.harm {
            Harm::Kill(it)
            | Harm::Freeze(it)
            | Harm::Drain(it)
            | Harm::Lose(it)
            | Harm::LoseDisk(it, _)
            | Harm::HangDisk(it)
            | Harm::FillDisk(it)
            | Harm::Replace(it)
            | Harm::Join(it)
            | Harm::ScaleIn(it)
            | Harm::Retire(it)
            | Harm::Abandon(it)
            | Harm::Reset(it)
            | Harm::FlipBits { node: it, .. } => Some(it),
            _ => None,
        }
    }

    /// The machines that it comes between.
    pub(crate) fn sides(&self) -> Option<(&BTreeSet<ProcessId>, &BTreeSet<ProcessId>)> {
        match &self.harm {
            Harm::Partition { from: one, to: other, .. } | Harm::Reject { one, other } => {
                Some((one, other))
            }
            _ => None,
        }
    }

    pub(crate) fn drains(&self, gateway: ProcessId) -> bool {
        matches!(self.harm, Harm::Drain(it) | Harm::ScaleIn(it) if it == gateway)
    }

    /// For good.
    pub(crate) fn removes(&self, gateway: ProcessId) -> bool {
        matches!(self.harm, Harm::ScaleIn(it) | Harm::Retire(it) | Harm::Abandon(it) if it == gateway)
    }

    /// Pages travel only between workers.
    pub(crate) fn damages_pages(&self, setup: &Setup) -> bool {
        matches!(self.harm, Harm::FlipBits { node, .. } if setup.is_worker(node))
    }

    /// When the last of what it delayed has happened.
    pub(crate) fn healed_at(&self) -> Duration {
        let Harm::Nic { up_to_ms: Some(up_to_ms), .. } = self.harm else { return self.during.end };
        self.during.end + Duration::from_millis(up_to_ms.into())
    }
}
