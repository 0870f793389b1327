//! What can be done to a world. A [`Fault`] is planned, and then unfolds as [`Operation`]s.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::check::Outage;
use baton_protocol::Role;
use baton_transport::FaultKind;

use crate::agenda::{Event, Life, ProcessId};
use crate::network::{Cut, Noise, Speed};
use crate::processes::{Running, Stage};
use crate::setup::Setup;
use crate::shells::Input;
use crate::world::World;

/// A thawed process finds its timer and its sockets ready, and gets to them in any order.
const THAW_SPREAD: Duration = Duration::from_millis(2);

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
    Partition {
        from: BTreeSet<ProcessId>,
        to: BTreeSet<ProcessId>,
        both_ways: bool,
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
    kind: FaultKind,
    up_to_ms: Option<u32>,
    until: Duration,
}

/// What is done to processes from outside, at one instant.
#[derive(Debug)]
pub(crate) enum Operation {
    Begin(Fault),
    Restart(ProcessId),
    Thaw(ProcessId),
    List(BTreeSet<ProcessId>),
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

impl World {
    pub(crate) fn plan(&mut self, fault: Fault) {
        self.network.agenda.at(fault.during.start, Operation::Begin(fault));
    }

    pub(crate) fn operate(&mut self, operation: Operation) {
        if self.logs {
            self.log(format!("*** {operation:?}"));
        }
        match operation {
            Operation::Begin(fault) => self.begin(fault),
            Operation::Restart(node) => self.restart(node),
            Operation::Thaw(process) => self.thaw(process),
            Operation::List(nodes) => self.list(&nodes, true),
            Operation::ReadMembers(gateway) => {
                let listed = self.processes.iter().filter(|process| process.is_listed);
                let members = listed.map(|process| process.member.clone()).collect();
                self.network.post(gateway, Duration::ZERO, Input::Members(members));
            }
            Operation::Exit(life) if life == self.network.life(life.process) => {
                self.kill(life.process);
            }
            Operation::Reap { worker, nic } if worker == self.network.life(worker.process) => {
                self.kill(nic);
                self.network.post(worker.process, Duration::ZERO, Input::NicExited);
            }
            Operation::Exit(_) | Operation::Reap { .. } => {}
        }
    }

    fn begin(&mut self, Fault { during, harm }: Fault) {
        let until = during.end;
        match harm {
            Harm::Kill(process) => {
                self.kill(process);
                if self.setup.is_node(process) {
                    self.network.agenda.at(until, Operation::Restart(process));
                }
            }
            Harm::Freeze(process) => {
                if let Some(running) = &mut self.processes[process.0].running {
                    running.frozen.get_or_insert_default();
                }
                self.network.agenda.at(until, Operation::Thaw(process));
            }
            Harm::Drain(node) => {
                self.network.post(node, Duration::ZERO, Input::Drain);
                self.network.agenda.at(until, Operation::Restart(node));
            }
            Harm::Lose(node) => {
                let to = self.setup.nodes().filter(|&it| it != node).collect();
                let harm = Harm::Partition { from: [node].into(), to, both_ways: true };
                self.begin(Fault { during: during.clone(), harm });
                self.begin(Fault { during, harm: Harm::Kill(node) });
            }
            Harm::Partition { from, to, both_ways } => {
                let back = both_ways.then(|| Cut { from: to.clone(), to: from.clone(), until });
                self.network.cuts.extend([Cut { from, to, until }].into_iter().chain(back));
            }
            Harm::SlowLink { machines, speed } => self.network.links.add(&machines, speed, until),
            Harm::Reset(process) => self.network.reset_some(process),
            Harm::FlipBits { node, one_in } => {
                self.network.noise.push(Noise { machine: node, one_in, until });
            }
            Harm::Unlist(nodes) => {
                self.list(&nodes, false);
                self.network.agenda.at(until, Operation::List(nodes));
            }
            Harm::Nic { decode, kind, up_to_ms } => {
                let fault = NicFault { nic: self.setup.nic_of(decode), kind, up_to_ms, until };
                self.nic_faults.push(fault);
                self.inject(fault);
            }
        }
    }

    pub(crate) fn inject(&mut self, NicFault { nic, kind, up_to_ms, until }: NicFault) {
        // A frozen NIC would begin it late, and end it after the time of healing.
        if let Some(Running { frozen: None, .. }) = self.processes[nic.0].running
            && let Some(left) = until.checked_sub(self.now())
        {
            let fault = baton_transport::Fault { kind, for_ms: left.as_millis() as u32, up_to_ms };
            self.network.post(nic, Duration::ZERO, Input::Inject(fault));
        }
    }

    fn thaw(&mut self, process: ProcessId) {
        let running = self.processes[process.0].running.as_mut();
        for event in running.and_then(|it| it.frozen.take()).into_iter().flatten() {
            // A client's open and its close share a connection, and so keep their order.
            let is_ordered = matches!(event, Event::Input(..));
            let delay = self.network.up_to(if is_ordered { Duration::ZERO } else { THAW_SPREAD });
            self.network.agenda.after(delay, event);
        }
    }

    /// Leaves alone a node that is serving, as an overlapping fault has restarted it already.
    fn restart(&mut self, node: ProcessId) {
        match self.processes[node.0].running {
            Some(Running { stage: Stage::Serving, frozen: None, .. }) => return,
            Some(Running { frozen: None, .. }) => {
                self.give(node, Input::Stop);
                self.end_round();
            }
            _ => {}
        }
        self.kill(node);
        self.start(node);
    }

    fn list(&mut self, nodes: &BTreeSet<ProcessId>, is_listed: bool) {
        nodes.iter().for_each(|node| self.processes[node.0].is_listed = is_listed);
        self.setup.with_role(Role::Gateway).for_each(|it| self.read_members_soon(it));
    }
}
