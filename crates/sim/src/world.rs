//! The processes, and the loop that feeds them events.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_decode::Sabotage;
use baton_fabric::FenceKind;
use baton_model::{PageLayout, Profile, mix};
use baton_protocol::{Member, Role};
use rayon::prelude::*;

use crate::agenda::{Event, ProcessId};
use crate::clients::Clients;
use crate::faults::{NicFault, Operation};
use crate::network::{Conditions, Listener, Network};
use crate::shells::{DecodeShell, GatewayShell, Hits, Input, PrefillShell, Shell};

/// From a drained node's last work to its exit.
const LAST_WORDS: Duration = Duration::from_millis(250);

/// A gateway reads the list of members a little after it starts, or the list changes.
pub(crate) const MEMBERS_DELAY_MAX: Duration = Duration::from_millis(50);

/// With fewer processes to run in a round, handing them to threads costs more than it saves.
const WORTH_THREADS_MIN: usize = 24;

const LOG_LINE_CHARACTERS_MAX: usize = 240;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup {
    pub(crate) gateways: usize,
    pub(crate) prefill: usize,
    pub(crate) decode: usize,
    pub(crate) prefill_pages: u32,
    pub(crate) decode_pages: u32,
    pub(crate) layout: PageLayout,
    pub(crate) profile: Profile,
    pub(crate) fence: FenceKind,
    pub(crate) sabotage: Sabotage,
    pub(crate) conditions: Conditions,
}

/// Processes are numbered gateways first, then prefill, then decode, and then the NICs.
impl Setup {
    pub(crate) fn nodes(&self) -> Range<usize> {
        0..self.gateways + self.prefill + self.decode
    }

    pub(crate) fn with_role(&self, role: Role) -> Range<usize> {
        match role {
            Role::Gateway => 0..self.gateways,
            Role::Prefill => self.gateways..self.gateways + self.prefill,
            Role::Decode => self.gateways + self.prefill..self.nodes().end,
        }
    }

    pub(crate) fn nic_of(&self, decode: ProcessId) -> ProcessId {
        ProcessId(decode.0 + self.decode)
    }
}

pub(crate) struct World {
    pub(crate) setup: Setup,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    pub(crate) processes: Vec<Process>,
    pub(crate) nic_faults: Vec<NicFault>,
    /// Those that have had input in this round.
    woken: Vec<ProcessId>,
    /// Of the processes that have ended.
    past_hits: Hits,
    /// Of when each process got each input. Runs that differ at all soon differ in this.
    pub(crate) fingerprint: u64,
    pub(crate) logs: bool,
}

pub(crate) struct Process {
    /// A NIC has its node's role.
    pub(crate) member: Member,
    pub(crate) is_listed: bool,
    pub(crate) running: Option<Running>,
}

pub(crate) struct Running {
    pub(crate) shell: Shell,
    started_at: Duration,
    inbox: Vec<(Duration, Input)>,
    armed_for: Option<Duration>,
    /// While it is frozen: what is waiting for it.
    pub(crate) frozen: Option<Vec<Event>>,
    pub(crate) stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Serving,
    Draining,
    Exiting,
}

impl World {
    pub(crate) fn new(seed: u64, setup: Setup, clients: Clients) -> Self {
        let mut network = Network::new(seed, setup.conditions);
        let mut processes = Vec::new();
        let nodes =
            [("gateway", Role::Gateway), ("prefill", Role::Prefill), ("decode", Role::Decode)];
        for (kind, role) in nodes.into_iter().chain([("nic", Role::Decode)]) {
            for (number, node) in setup.with_role(role).enumerate() {
                let name: Arc<str> = format!("{kind}-{number}").into();
                network.add(name.clone(), (kind == "nic").then_some(ProcessId(node)));
                let member = Member { address: name.clone(), name, role };
                processes.push(Process { member, is_listed: kind != "nic", running: None });
            }
        }
        let past_hits = Hits::default();
        let mut world = Self {
            setup,
            network,
            clients,
            processes,
            nic_faults: Vec::new(),
            woken: Vec::new(),
            past_hits,
            fingerprint: 0,
            logs: false,
        };
        setup.nodes().for_each(|node| world.start(ProcessId(node)));
        world
    }

    pub(crate) fn now(&self) -> Duration {
        self.network.now()
    }

    pub(crate) fn run_until(&mut self, limit: Duration) {
        let round_ns = (self.setup.conditions.round.as_nanos() as u64).max(1);
        loop {
            let next = self.network.agenda.next_at().map_or(limit, |at| at.min(limit));
            let end = Duration::from_nanos((next.as_nanos() as u64).next_multiple_of(round_ns));
            while let Some(event) = self.network.agenda.next(end.min(limit)) {
                self.handle(event);
            }
            self.end_round();
            if end >= limit {
                return;
            }
        }
    }

    /// Runs every process that has input. They share nothing, so the threads' order cannot matter.
    pub(crate) fn end_round(&mut self) {
        let woken = self.woken.drain(..);
        let mut busy: Vec<_> =
            woken.filter_map(|it| Some((it, self.processes[it.0].running.take()?))).collect();
        let desks = self.clients.desks();
        let work = |(process, running): &mut (ProcessId, Running)| {
            for (at, input) in running.inbox.drain(..) {
                running.shell.take(at - running.started_at, input);
                if let Shell::Gateway(shell) = &mut running.shell {
                    desks[process.0].lock().read(at, shell.gateway.updates());
                }
            }
        };
        if busy.len() < WORTH_THREADS_MIN {
            busy.iter_mut().for_each(work);
        } else {
            busy.par_iter_mut().with_max_len(1).for_each(work);
        }
        let restore = |(process, running): (ProcessId, _)| {
            self.processes[process.0].running = Some(running);
            process
        };
        let busy: Vec<_> = busy.into_iter().map(restore).collect();
        busy.into_iter().for_each(|process| self.settle(process));
    }

    /// Runs until `is_done`, but for no longer than `limit`. Says how long it ran.
    pub(crate) fn wait(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now();
        while !is_done(self) && self.now() - began <= limit {
            self.run_until(self.now() + Duration::from_millis(10));
        }
        self.now() - began
    }

    pub(crate) fn shells(&self) -> impl Iterator<Item = (&Member, &Shell)> {
        self.processes.iter().filter_map(|it| Some((&it.member, &it.running.as_ref()?.shell)))
    }

    pub(crate) fn decodes(&self) -> impl Iterator<Item = &DecodeShell> {
        self.shells().filter_map(|(_, shell)| match shell {
            Shell::Decode(shell) => Some(&**shell),
            _ => None,
        })
    }

    pub(crate) fn hits(&self) -> Hits {
        let mut hits = self.past_hits;
        self.shells().for_each(|(_, shell)| hits.add(shell.hits()));
        hits
    }

    fn handle(&mut self, event: Event) {
        let process = match event {
            Event::Input(life, _) | Event::Timer(life, _) => {
                if life != self.network.life(life.process) {
                    return;
                }
                life.process
            }
            Event::Arrival(socket) => self.network.owner(socket),
            Event::Dial(socket, began) => {
                let listener = self.listener(self.network.far_end(socket));
                return self.network.answer(socket, began, listener);
            }
            Event::Client(act) => return self.clients.act(act, &mut self.network),
            Event::Operation(operation) => return self.operate(*operation),
        };
        let running = &mut self.processes[process.0].running;
        if let Some(Running { frozen: Some(waiting), .. }) = running {
            return waiting.push(event);
        }
        match (event, running) {
            (Event::Arrival(socket), _) => {
                while let Some(frame) = self.network.receive(socket) {
                    self.give(process, Input::Frame(socket, frame));
                }
            }
            (Event::Input(_, input), _) => self.give(process, *input),
            (Event::Timer(_, set_for), Some(running)) if running.armed_for == Some(set_for) => {
                running.armed_for = None;
                self.give(process, Input::Timer);
            }
            _ => {}
        }
    }

    fn listener(&self, process: ProcessId) -> Listener {
        let holds_the_port = self.processes[self.network.machine(process).0].running.is_some();
        match &self.processes[process.0].running {
            Some(Running { frozen: None, .. }) => Listener::Accepts,
            _ if holds_the_port => Listener::Waits,
            _ => Listener::Refuses,
        }
    }

    pub(crate) fn give(&mut self, process: ProcessId, input: Input) {
        if self.logs && !matches!(input, Input::Timer) {
            let from = match input {
                Input::Frame(socket, _) => {
                    &*self.processes[self.network.far_end(socket).0].member.name
                }
                _ => "",
            };
            self.log(format!("{:<10} {from:<10} {input:?}", self.processes[process.0].member.name));
        }
        if matches!(input, Input::NicExited) {
            // What decode has said so far was meant for the old NIC.
            self.end_round();
            self.start_nic(process);
        }
        let now = self.now();
        let Some(running) = &mut self.processes[process.0].running else { return };
        self.fingerprint = mix(self.fingerprint ^ now.as_nanos() as u64) ^ process.0 as u64;
        if matches!(input, Input::Drain) {
            running.stage = Stage::Draining;
        }
        if running.inbox.is_empty() {
            self.woken.push(process);
        }
        running.inbox.push((now, input));
    }

    fn settle(&mut self, process: ProcessId) {
        let Some(running) = &mut self.processes[process.0].running else { return };
        let network = &mut self.network;
        if let Some(wake_at) = running.shell.settle(network, &mut self.clients)
            && running.armed_for.is_none_or(|armed_for| wake_at < armed_for)
        {
            running.armed_for = Some(wake_at);
            let at = (running.started_at + wake_at).max(network.now()) + network.jitter();
            network.agenda.at(at, Event::Timer(network.life(process), wake_at));
        }
        if running.stage == Stage::Draining && running.shell.is_drained() {
            running.stage = Stage::Exiting;
            let exit = Operation::Exit(network.life(process));
            network.agenda.after(LAST_WORDS, Event::Operation(Box::new(exit)));
        }
        if matches!(running.shell, Shell::Nic(_))
            && let Some(Running { shell: Shell::Decode(owner), .. }) =
                &self.processes[self.network.machine(process).0].running
        {
            owner.audit_nic();
        }
    }

    pub(crate) fn start(&mut self, node: ProcessId) {
        let Setup { layout, profile, sabotage, .. } = self.setup;
        let member = self.processes[node.0].member.clone();
        let role = member.role;
        self.network.next_life(node);
        let shell = match role {
            Role::Gateway => Shell::Gateway(Box::new(GatewayShell::new(node, member))),
            Role::Prefill => {
                let pages = self.setup.prefill_pages;
                let settings = baton_prefill::Settings { layout, profile, pages };
                Shell::Prefill(Box::new(PrefillShell::new(node, settings)))
            }
            Role::Decode => {
                let (nic, pages) = (self.setup.nic_of(node), self.setup.decode_pages);
                let nic_address = self.processes[nic.0].member.address.clone();
                let settings = baton_decode::Settings { layout, profile, nic_address, sabotage };
                let shell = DecodeShell::new([node, nic], settings, pages, &mut self.network);
                Shell::Decode(Box::new(shell))
            }
        };
        self.run(node, shell);
        match role {
            Role::Gateway => {
                self.clients.gateway_started(node);
                self.announce_members(node);
            }
            Role::Prefill => {}
            Role::Decode => self.start_nic(node),
        }
    }

    fn start_nic(&mut self, decode: ProcessId) {
        if let Some(Running { shell: Shell::Decode(owner), .. }) =
            &mut self.processes[decode.0].running
        {
            let nic = owner.nic;
            self.network.next_life(nic);
            let shell = owner.spawn_nic(self.setup.fence, &mut self.network);
            self.run(nic, Shell::Nic(Box::new(shell)));
            let faults = self.nic_faults.clone().into_iter();
            faults.filter(|fault| fault.nic == nic).for_each(|fault| self.inject(fault));
        }
    }

    fn run(&mut self, process: ProcessId, shell: Shell) {
        let (started_at, stage) = (self.now(), Stage::Serving);
        self.processes[process.0].running = Some(Running {
            shell,
            started_at,
            inbox: Vec::new(),
            armed_for: None,
            frozen: None,
            stage,
        });
        self.settle(process);
    }

    pub(crate) fn kill(&mut self, process: ProcessId) {
        let Some(Running { shell, frozen, .. }) = self.processes[process.0].running.take() else {
            return;
        };
        self.past_hits.add(shell.hits());
        self.network.next_life(process);
        // Its sockets still have to be emptied.
        frozen.into_iter().flatten().for_each(|it| self.network.agenda.after(Duration::ZERO, it));
        match shell {
            Shell::Gateway(_) => self.clients.gateway_died(process, &mut self.network),
            Shell::Decode(shell) => self.kill(shell.nic),
            Shell::Prefill(_) | Shell::Nic(_) => {}
        }
    }

    pub(crate) fn announce_members(&mut self, gateway: ProcessId) {
        let delay = self.network.up_to(MEMBERS_DELAY_MAX);
        let read = Operation::ReadMembers(gateway);
        self.network.agenda.after(delay, Event::Operation(Box::new(read)));
    }

    pub(crate) fn log(&self, line: String) {
        let seconds = self.now().as_secs_f64();
        // Whoever reads the log may have seen enough.
        _ = writeln!(std::io::stdout(), "{seconds:>10.6} {line:.LOG_LINE_CHARACTERS_MAX$}");
    }
}
