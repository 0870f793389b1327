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
    /// Stopped politely, and restarted at the end whether it has finished or not.
    Drain(ProcessId),
    /// Killed, and its machine says nothing of it.
    Lose(ProcessId),
    /// A gateway loses its machine, and at the end a successor has its name and another address.
    Replace(ProcessId),
    /// A gateway is no member until the end.
    Join(ProcessId),
    /// A gateway is drained for good. At the end it is stopped, and retired if it has not said so.
    ScaleIn(ProcessId),
    /// A gateway is killed for good, and retired at the end.
    Retire(ProcessId),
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
    /// Some of its connections break.
    Reset(ProcessId),
    /// One frame in so many, to or from its machine, has a bit flipped.
    FlipBits {
        node: ProcessId,
        one_in: u32,
    },
    /// The list of members loses these, whether they are running or not.
    Unlist(BTreeSet<ProcessId>),
    /// The gateways' records go back to what they were then, which at zero is none. At the end the
    /// operator writes again what no gateway will.
    Restore {
        copied_at: Duration,
    },
    /// A gateway can neither read nor write the list.
    CutFromList(ProcessId),
    Nic {
        decode: ProcessId,
        kind: FaultKind,
        up_to_ms: Option<u32>,
    },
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
    Admit(ProcessId),
    Readdress(ProcessId),
    Remove(ProcessId),
    List(BTreeSet<ProcessId>),
    EditList,
    CheckRecord(Life),
    ReadMembers(ProcessId),
    /// A node has drained, and said its last words.
    Exit(Life),
    /// A NIC that its worker has killed is gone at last.
    Reap {
        worker: Life,
        nic: ProcessId,
    },
}

impl Fault {
    /// A frozen gateway can keep no promise about time.
    pub(crate) fn outage(&self, setup: &Setup) -> Option<Outage> {
        let Harm::Freeze(process) = self.harm else { return None };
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
            | Harm::Replace(it)
            | Harm::Join(it)
            | Harm::ScaleIn(it)
            | Harm::Retire(it)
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
        matches!(self.harm, Harm::ScaleIn(it) | Harm::Retire(it) if it == gateway)
    }

    pub(crate) fn concerns_the_list(&self) -> bool {
        matches!(self.harm, Harm::Unlist(_) | Harm::Restore { .. } | Harm::CutFromList(_))
    }

    /// Whether the list may lack a gateway because of it.
    pub(crate) fn loses_records(&self, setup: &Setup) -> bool {
        match &self.harm {
            Harm::Unlist(nodes) => nodes.iter().any(|&it| setup.is_gateway(it)),
            harm => matches!(harm, Harm::Restore { .. }),
        }
    }

    /// Pages travel only between workers.
    pub(crate) fn damages_pages(&self, setup: &Setup) -> bool {
        matches!(self.harm, Harm::FlipBits { node, .. } if !setup.is_gateway(node))
    }

    /// When the last of what it delayed has happened.
    pub(crate) fn healed_at(&self) -> Duration {
        let Harm::Nic { up_to_ms: Some(up_to_ms), .. } = self.harm else { return self.during.end };
        self.during.end + Duration::from_millis(up_to_ms.into())
    }
}
