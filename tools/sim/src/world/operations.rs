//! How a planned fault unfolds.

use std::time::Duration;

use baton_lab::client::HEALTH_INTERVAL;
use baton_lab::zones::{FED_FOR, STARVED_FOR};
use baton_protocol::Role;

use super::World;
use super::processes::{Place, Running, Stage};
use crate::events::{Event, Input};
use crate::faults::{DiskLoss, Fault, Harm, NicFault, Operation, THAW_SPREAD};
use crate::ids::ProcessId;
use crate::network::{Cut, Lag, Noise};
use crate::shells::Shell;

impl World {
    pub(crate) fn plan(&mut self, fault: Fault) {
        if let &Harm::LoseDisk(_, DiskLoss::Old { copied_at }) = fault.harm.unaimed() {
            self.network.agenda.at(copied_at, Operation::CopyDisks);
        }
        self.network.agenda.at(fault.during.start, Operation::Begin(fault));
    }

    pub(crate) fn operate(&mut self, operation: Operation) {
        if self.logs && !matches!(operation, Operation::Attend | Operation::CheckHealth) {
            self.log(format!("*** {operation:?}"));
        }
        match operation {
            Operation::Begin(Fault { during, harm }) => {
                let harm = match self.aim(harm) {
                    // No promise holds once a majority of the disks is lost.
                    Harm::LoseDisk(replica, _) if !self.can_spare_disk(replica) => {
                        Harm::Kill(replica)
                    }
                    harm => harm,
                };
                let fault = Fault { during, harm };
                self.history.faults.push(fault.clone());
                self.begin(fault);
            }
            Operation::Restart(node) => self.restart(node),
            Operation::Thaw(process) => self.thaw(process),
            Operation::EndFreeze(process) => {
                let running = self.processes[process.0].running.as_ref();
                if running.is_some_and(|it| it.frozen_until <= self.now()) {
                    self.thaw(process);
                }
            }
            Operation::Starve(process, until) => self.starve(process, until),
            Operation::CheckHealth => self.check_health(),
            Operation::Reconnect(gateway) => self.clients.hang_up_on(gateway, &mut self.network),
            Operation::Admit(gateway) => {
                self.processes[gateway.0].place = Place::Held;
                self.edit_list();
                self.start(gateway);
            }
            Operation::Readdress(gateway) => self.readdress(gateway),
            Operation::Remove(gateway) => {
                self.stop(gateway);
                self.processes[gateway.0].place = Place::Vacated;
                self.edit_list();
            }
            Operation::Retire(gateway) => {
                let lives = self.history.tenures.iter_mut().filter(|it| it.gateway == gateway);
                lives.for_each(|it| it.retired_at = self.network.now());
            }
            Operation::List(nodes) => self.set_listed(&nodes, true),
            Operation::EditList => self.edit_list(),
            Operation::Attend => self.attend(),
            Operation::CopyDisks => self.copy_disks(),
            Operation::AdjustDisk(replica) => self.adjust_disk(replica),
            Operation::Revive(life) if life == self.network.life(life.process) => {
                self.restart(life.process);
            }
            Operation::ReadMembers(gateway) => self.read_members(gateway),
            Operation::Exit(life) if life == self.network.life(life.process) => {
                self.exit(life.process);
            }
            Operation::Reap { worker, nic } if worker == self.network.life(worker.process) => {
                self.kill(nic);
                self.network.post(worker.process, Duration::ZERO, Input::NicExited);
            }
            Operation::Revive(_) | Operation::Exit(_) | Operation::Reap { .. } => {}
        }
    }

    fn aim(&self, harm: Harm) -> Harm {
        let Harm::AtLeader(harm) = harm else { return harm };
        let aimed = harm.renumbered(|process| {
            let Some(shard) = self.setup.shard_of(process) else { return process };
            let replicas = Vec::from_iter(self.setup.replicas_of(shard));
            let leader = self.history.shards[shard].leaders.last().map_or(replicas[0], |it| it.0);
            replicas[(process.0 + leader.0 - 2 * replicas[0].0) % replicas.len()]
        });
        if self.logs {
            self.log(format!("*** which is {aimed:?}"));
        }
        aimed
    }

    fn begin(&mut self, Fault { during, harm }: Fault) {
        let until = during.end;
        match harm {
            Harm::Kill(process) => {
                self.kill(process);
                if !self.setup.is_nic(process) {
                    self.network.agenda.at(until, Operation::Restart(process));
                }
            }
            Harm::Freeze(process) => {
                if let Some(running) = &mut self.processes[process.0].running {
                    running.frozen.get_or_insert_default();
                    running.frozen_until = running.frozen_until.max(until);
                }
                self.network.agenda.at(until, Operation::EndFreeze(process));
            }
            Harm::Starve(process) => self.starve(process, until),
            Harm::Drain(node) => {
                self.network.post(node, Duration::ZERO, Input::Drain);
                self.network.agenda.at(until, Operation::Restart(node));
            }
            Harm::Lose(node) => {
                let to = self.setup.machines().filter(|&it| it != node).collect();
                let harm = Harm::Partition { from: [node].into(), to, both_ways: true };
                self.begin(Fault { during: during.clone(), harm });
                self.begin(Fault { during, harm: Harm::Kill(node) });
                if self.setup.is_replica(node) {
                    self.disk(node).cut_power();
                    self.past_hits.power_cuts += 1;
                }
            }
            Harm::LoseDisk(replica, loss) => {
                self.begin(Fault { during, harm: Harm::Kill(replica) });
                self.lose_disk(replica, loss);
            }
            Harm::SlowDisk(replica, _) | Harm::HangDisk(replica) | Harm::FillDisk(replica) => {
                self.afflict_disk(replica, until);
            }
            Harm::Replace(gateway) => {
                self.kill(gateway);
                self.network.agenda.at(until, Operation::Readdress(gateway));
            }
            Harm::Join(gateway) => self.network.agenda.at(until, Operation::Admit(gateway)),
            Harm::ScaleIn(gateway) => {
                self.network.post(gateway, Duration::ZERO, Input::Drain);
                self.let_go(gateway, until);
                self.network.agenda.at(until, Operation::Retire(gateway));
            }
            Harm::Retire(gateway) => {
                self.begin(Fault { during, harm: Harm::Abandon(gateway) });
                self.network.agenda.at(until, Operation::Retire(gateway));
            }
            Harm::Abandon(node) => {
                self.kill(node);
                self.let_go(node, until);
            }
            Harm::AtLeader(_) => unreachable!("it has been aimed"),
            Harm::Partition { from, to, both_ways } => {
                self.network.cut(Cut { from, to, until, rejects: false }, both_ways);
            }
            Harm::Reject { one, other } => {
                self.network.cut(Cut { from: one, to: other, until, rejects: true }, true);
            }
            Harm::SlowLink { machines, speed } => self.network.links.add(&machines, speed, until),
            Harm::Lag { zone, delay } => self.network.lags.push(Lag { zone, delay, until }),
            Harm::Reset(process) => self.network.reset_some(process),
            Harm::FlipBits { node, one_in } => {
                self.network.noise.push(Noise { machine: node, one_in, until });
            }
            Harm::FlipHostBits { worker, one_in } => {
                if let Some(Running { shell: Shell::Worker(shell), .. }) =
                    &self.processes[worker.0].running
                    && let Some(memory) = &shell.machine.host_memory
                {
                    let flipped = memory.flip_bits(one_in, &mut self.network.random);
                    self.network.hits.host_bits_flipped += flipped;
                }
            }
            Harm::Unlist(nodes) => {
                self.set_listed(&nodes, false);
                self.network.agenda.at(until, Operation::List(nodes));
            }
            Harm::Restore { copied_at } => {
                self.restore_list(copied_at);
                self.network.agenda.at(until, Operation::EditList);
            }
            Harm::Flood(gateway) => self.clients.flood(gateway, until, &mut self.network),
            Harm::CutFromList(gateway) => self.cut_from_list(gateway, until),
            Harm::CutFromClients(gateway) => {
                self.clients.cut_off(gateway, until);
                self.network.agenda.at(until, Operation::Reconnect(gateway));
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

    fn starve(&mut self, process: ProcessId, until: Duration) {
        let during = self.now()..until.min(self.now() + STARVED_FOR);
        if !during.is_empty() {
            self.network.agenda.at(during.end + FED_FOR, Operation::Starve(process, until));
            self.begin(Fault { during, harm: Harm::Freeze(process) });
        }
    }

    /// From now on clients avoid the gateways that fail a health check, and ask again after `unavailable`.
    pub(crate) fn use_balancer(&mut self) {
        self.clients.retries_unavailable = true;
        self.check_health();
    }

    fn check_health(&mut self) {
        self.network.agenda.after(HEALTH_INTERVAL, Operation::CheckHealth);
        for gateway in self.setup.with_role(Role::Gateway) {
            let is_ready = match &self.processes[gateway.0].running {
                Some(Running { shell: Shell::Gateway(shell), clock, .. }) => {
                    shell.check_health(clock.read(self.now()))
                }
                _ => None,
            };
            self.clients.check_health(gateway, is_ready, &mut self.network);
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
        let process = &self.processes[node.0];
        let is_serving =
            matches!(process.running, Some(Running { stage: Stage::Serving, frozen: None, .. }));
        if process.place == Place::Held && !is_serving {
            self.stop(node);
            self.start(node);
        }
    }

    fn stop(&mut self, node: ProcessId) {
        if let Some(Running { frozen: None, .. }) = self.processes[node.0].running {
            self.give(node, Input::Stop);
            self.end_round();
        }
        self.kill(node);
    }

    fn readdress(&mut self, gateway: ProcessId) {
        let process = &mut self.processes[gateway.0];
        if process.place == Place::Held && process.running.is_none() {
            process.member.name = format!("{}'", process.member.name).into();
            process.member.address = process.member.name.clone();
            self.network.readdress(gateway, process.member.address.clone());
            self.edit_list();
            self.network.next_life(gateway);
            self.start_gateway(gateway, false);
        }
    }

    fn let_go(&mut self, gateway: ProcessId, unlisted_at: Duration) {
        self.processes[gateway.0].place = Place::Leaving;
        self.network.agenda.at(unlisted_at, Operation::Remove(gateway));
    }
}
