//! A gateway, a prefill node, a decode node and its NIC, joined by lanes that a test can hold.
//!
//! A test [holds](Rig::hold) a lane to open a race, acts, and [finishes](Rig::finish). Every step
//! delivers all that is not held before it returns, and time passes only in [`Rig::run_ms`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_fake::Action;
use baton_gateway::{self as gateway, Chat, ClientId, LinkId};
use baton_model::Profile;
use baton_pool::{Counts, Ticket};
use baton_protocol::{CallerId, Role};
use baton_transfer::{Action as Transfer, Sabotage};
use baton_transport::send;
use baton_transport::verbs::Command;
use baton_transport::{Fault, FaultKind, FaultyNic, FenceKind, Memory, wire::Packet};

use super::{Answer, Lane, Lone, Message, Outlet, id_of};
use crate::memory::CheckedMemory;
use crate::nodes::{Machine, member, name_of};

const ROLES: [Role; 2] = [Role::Prefill, Role::Decode];

pub struct Rig {
    pub now: Duration,
    pub gateway: Lone,
    pub prefill: Machine,
    pub decode: Machine,
    in_flight: VecDeque<Message>,
    /// Every message that has been sent, for a test to inspect or to send again.
    pub history: Vec<Message>,
    pub answers: BTreeMap<ClientId, Answer>,
    /// How many of the NIC's copies have landed where a fence should have stopped them.
    pub(crate) stray_copies: usize,
    nic: FaultyNic<CheckedMemory>,
    /// It takes only the prefixes that prefill fetches, and has no lanes and no faults.
    prefill_nic: FaultyNic<CheckedMemory>,
    fence: FenceKind,
    held: Vec<Lane>,
    /// The gateway's links, by the names that their far ends have for them.
    links: BTreeMap<CallerId, (Role, LinkId)>,
    /// The same for the sidecars' links, each with the worker that has dialled it.
    peer_links: BTreeMap<CallerId, Role>,
    /// By the numbers that the NIC knows them by.
    outlets: Vec<Outlet>,
    broken_outlets: Vec<Outlet>,
    serial: u64,
}

impl Rig {
    /// Each worker has `pages` pages. Keep them few, so that everything collides.
    pub fn new(fence: FenceKind, pages: u32) -> Self {
        Self::sabotaged(fence, pages, Sabotage::default())
    }

    pub fn sabotaged(fence: FenceKind, pages: u32, sabotage: Sabotage) -> Self {
        Self::behind(Lone::default(), fence, pages, sabotage)
    }

    pub fn behind(gateway: Lone, fence: FenceKind, pages: u32, sabotage: Sabotage) -> Self {
        let machine = |role| Machine::new(role, pages, Profile::Quillmark, 0, sabotage);
        let [prefill, decode] = ROLES.map(machine);
        let mut rig = Self {
            now: Duration::ZERO,
            gateway,
            prefill_nic: FaultyNic::new(prefill.nic(fence), 0),
            prefill,
            nic: FaultyNic::new(decode.nic(fence), 0),
            decode,
            in_flight: VecDeque::new(),
            history: Vec::new(),
            answers: BTreeMap::new(),
            stray_copies: 0,
            fence,
            held: Vec::new(),
            links: BTreeMap::new(),
            peer_links: BTreeMap::new(),
            outlets: Vec::new(),
            broken_outlets: Vec::new(),
            serial: 0,
        };
        let members = ROLES.map(|role| member(name_of(role), role));
        rig.gateway.handle_members(rig.now, &members);
        rig.settle();
        rig
    }

    pub fn open(&mut self, chat: Chat) -> ClientId {
        let client = ClientId(self.next_serial());
        self.answers.insert(client, Answer::to(chat.clone()));
        self.gateway.handle_request(self.now, client, chat, Duration::ZERO);
        self.settle();
        client
    }

    pub fn close(&mut self, client: ClientId) {
        self.gateway.handle_close(self.now, client);
        self.settle();
    }

    pub fn cancel(&mut self, chat: &Chat) {
        let client = ClientId(self.next_serial());
        self.gateway.handle_cancel(self.now, client, id_of(chat));
        self.settle();
    }

    pub fn hold(&mut self, lane: Lane) {
        self.held.push(lane);
    }

    pub fn release(&mut self, lane: Lane) {
        self.held.retain(|held| *held != lane);
        self.settle();
    }

    /// Takes away whatever a lane is holding, and releases it.
    pub fn intercept(&mut self, lane: Lane) -> Vec<Message> {
        let (taken, kept): (Vec<_>, Vec<_>) =
            self.in_flight.drain(..).partition(|message| message.lane() == lane);
        self.in_flight = kept.into();
        self.release(lane);
        taken
    }

    pub fn send(&mut self, messages: impl IntoIterator<Item = Message>) {
        self.in_flight.extend(messages);
        self.settle();
    }

    pub fn inject(&mut self, kind: FaultKind, for_ms: u32, up_to_ms: Option<u32>) {
        self.send([Message::Command(Command::Inject(Fault { kind, for_ms, up_to_ms }))]);
    }

    /// The node loses its state and its links. Packets that are on their way stay so.
    pub fn restart(&mut self, role: Role) {
        let (pages, seed) = (self.decode.memory.pages() as u32, self.next_serial() as u8);
        *self.machine(role) =
            Machine::new(role, pages, Profile::Quillmark, seed, Sabotage::default());
        self.broken_outlets.retain(|outlet| outlet.0 != role);
        match role {
            Role::Decode => self.replace_nic(),
            _ => self.prefill_nic = FaultyNic::new(self.prefill.nic(self.fence), 0),
        }
        self.in_flight.retain(|message| message.lane() != Lane::To(role));
        self.in_flight.retain(|message| !matches!(*message, Message::Ask(to, ..) if to == role));
        self.break_peer_links();
        self.break_link(role);
    }

    pub fn break_link(&mut self, role: Role) {
        if let Some(caller) = self.caller(role) {
            let (_, link) = self.links[&caller];
            self.gateway.handle_link_down(self.now, link, false);
        }
        self.settle();
    }

    /// Each end hears of it at once, but only after the calls that are on their way there.
    pub fn break_peer_links(&mut self) {
        for (caller, from) in std::mem::take(&mut self.peer_links) {
            let now = self.now;
            self.machine(from).worker.link_lost(now, name_of(other(from)), "it broke");
            self.post(Message::Ask(other(from), caller, None));
        }
        self.settle();
    }

    pub fn run_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        self.settle();
        while self.now < end {
            let wakes =
                [&self.prefill, &self.decode].map(|it| [it.worker.wake_at(), it.sender.wake_at()]);
            let wakes = wakes
                .into_iter()
                .flatten()
                .chain([&self.nic, &self.prefill_nic].map(FaultyNic::wake_at));
            let next = wakes.flatten().fold(self.gateway.wake_at(), Duration::min);
            self.now = next.clamp(self.now, end);
            self.nic.tick(self.now);
            self.prefill_nic.tick(self.now);
            self.stray_copies += self.decode.audit_nic();
            for machine in [&mut self.decode, &mut self.prefill] {
                machine.sender.tick(self.now);
                machine.worker.tick(self.now);
            }
            self.gateway.tick(self.now);
            self.settle();
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let give_up_at = self.now + Duration::from_secs(30);
        while !condition(self) {
            assert!(self.now < give_up_at, "it never happened");
            self.run_ms(1);
        }
    }

    /// Releases every lane and lets all work end. Every page must be back by then.
    #[track_caller]
    pub fn heal(&mut self) {
        self.held.clear();
        self.run_ms(5000);
        for machine in [&self.prefill, &self.decode] {
            assert!(machine.is_idle(), "{:?}", machine.worker.pool().counts());
        }
    }

    /// Heals, and checks that those clients succeeded, and that it was the fence that saved them.
    #[track_caller]
    pub fn finish(&mut self, served: &[ClientId]) {
        self.heal();
        assert_eq!(self.stray_copies, 0, "a stale write landed");
        for machine in [&self.prefill, &self.decode] {
            assert_eq!((machine.unpinned_uses, machine.worker.seal_failures()), (0, 0));
        }
        for (client, answer) in &self.answers {
            assert!(answer.is_right(), "{answer:?}");
            assert!(answer.succeeded() || !served.contains(client), "{answer:?}");
        }
    }

    pub fn pages(&self) -> Counts {
        self.decode.worker.pool().counts()
    }

    /// Every ticket that decode has issued.
    pub fn tickets(&self) -> Vec<&Ticket> {
        let tickets = self.history.iter().filter_map(|message| match message {
            Message::Command(Command::Bind { ticket, .. }) => Some(ticket),
            _ => None,
        });
        tickets.collect()
    }

    /// Every message that has gone into a lane.
    pub fn sent(&self, lane: Lane) -> Vec<Message> {
        self.history.iter().filter(|message| message.lane() == lane).cloned().collect()
    }

    /// What that node calls the gateway's current link to it.
    pub fn caller(&self, role: Role) -> Option<CallerId> {
        self.links.iter().find_map(|(&caller, &(to, _))| (to == role).then_some(caller))
    }

    /// Delivers messages, oldest first, until all that are left are held.
    fn settle(&mut self) {
        loop {
            self.collect();
            let is_free = |message: &Message| !self.held.contains(&message.lane());
            let Some(next) = self.in_flight.iter().position(is_free) else { return };
            let message = self.in_flight.remove(next).expect("it was just found");
            self.deliver(message);
            self.stray_copies += self.decode.audit_nic() + self.prefill.audit_nic();
        }
    }

    fn deliver(&mut self, message: Message) {
        let (now, page_bytes) = (self.now, self.decode.memory.page_bytes());
        match message {
            Message::Call(role, caller, call) => self.machine(role).worker.call(now, caller, call),
            Message::HangUp(role, caller) => self.machine(role).worker.hang_up(now, caller),
            Message::Reply(_, caller, reply) => {
                if let Some(&(_, link)) = self.links.get(&caller) {
                    self.gateway.handle_reply(now, link, reply);
                }
            }
            Message::Ask(role, caller, Some(call)) => {
                self.machine(role).worker.call(now, caller, call)
            }
            Message::Ask(role, caller, None) => self.machine(role).worker.hang_up(now, caller),
            Message::Answer(role, caller, reply) => {
                if let Some(&to) = self.peer_links.get(&caller) {
                    self.machine(to).worker.reply(now, name_of(role), reply);
                }
            }
            Message::Job(role) => self.machine(role).run_job(now, 0),
            Message::Room(outlet) => self.empty_outlet(outlet),
            Message::Packet(outlet, bytes) => {
                if let Ok(Some(packet)) = Packet::decode(&mut &bytes[..], page_bytes)
                    && !self.broken_outlets.contains(&outlet)
                {
                    let number = self.outlets.iter().rposition(|&it| it == outlet);
                    let nic = if outlet.0 == Role::Prefill {
                        &mut self.nic
                    } else {
                        &mut self.prefill_nic
                    };
                    nic.receive(now, number.expect("it was connected") as u64, packet);
                }
            }
            Message::Command(command) => self.nic.command(now, command),
            Message::Event(event) => self.decode.worker.nic_event(now, event),
            Message::NicExit => {
                self.replace_nic();
                self.decode.worker.nic_replaced(now);
            }
        }
    }

    fn replace_nic(&mut self) {
        self.nic = FaultyNic::new(self.decode.nic(self.fence), 0);
        self.in_flight.retain(|message| !matches!(message.lane(), Lane::Commands | Lane::Events));
    }

    /// Each packet becomes a message of its own, so that a test can reorder them.
    fn empty_outlet(&mut self, outlet: Outlet) {
        let (now, page_bytes) = (self.now, self.decode.memory.page_bytes());
        let bytes = self.machine(outlet.0).fill(now, outlet.1);
        let mut rest = bytes.as_slice();
        while let Some(packet) = Packet::decode(&mut rest, page_bytes).expect("prefill made it") {
            let mut one = Vec::new();
            packet.encode(&mut one);
            self.post(Message::Packet(outlet, one));
        }
        if !bytes.is_empty() {
            self.post(Message::Room(outlet));
        }
    }

    /// Turns what the nodes want done into messages.
    fn collect(&mut self) {
        for number in Vec::from_iter(self.nic.connections_to_break()) {
            let outlet = self.outlets[number as usize];
            self.broken_outlets.push(outlet);
            self.machine(outlet.0).sender.closed(outlet.1);
        }
        let mut messages: Vec<Message> = self.nic.events().map(Message::Event).collect();
        self.collect_from(Role::Decode, &mut messages);
        self.collect_from(Role::Prefill, &mut messages);
        let mut actions: VecDeque<_> = self.gateway.poll_actions().collect();
        while let Some(action) = actions.pop_front() {
            messages.extend(self.carry_out(action));
            actions.extend(self.gateway.poll_actions());
        }
        messages.into_iter().for_each(|message| self.post(message));
        for (client, update) in Vec::from_iter(self.gateway.poll_updates()) {
            let answer = self.answers.get_mut(&client).expect("only clients get updates");
            answer.hear(update);
            if answer.ending.is_some() && !answer.is_unread {
                self.gateway.handle_close(self.now, client);
            }
        }
    }

    fn collect_from(&mut self, role: Role, messages: &mut Vec<Message>) {
        let now = self.now;
        loop {
            for action in Vec::from_iter(self.machine(role).sender.actions()) {
                match action {
                    send::Action::Connect(id, _) => {
                        self.outlets.push(Outlet(role, id));
                        messages.push(Message::Room(Outlet(role, id)));
                    }
                    send::Action::Flush(id) => messages.push(Message::Room(Outlet(role, id))),
                    send::Action::Disconnect(id) => self.machine(role).sender.closed(id),
                }
            }
            if role == Role::Prefill {
                self.prefill_nic.events().for_each(|it| self.prefill.worker.nic_event(now, it));
            }
            let Machine { worker, sender, .. } = self.machine(role);
            sender.events().for_each(|event| worker.send_event(now, event));
            let Some(action) = worker.poll_action() else { return };
            messages.extend(self.carry_out_for(role, action));
        }
    }

    fn carry_out_for(&mut self, role: Role, action: Action) -> Option<Message> {
        let now = self.now;
        let link = self.peer_links.iter().find_map(|(&it, &from)| (from == role).then_some(it));
        match action {
            Action::Transfer(Transfer::Reply(caller, reply)) => {
                return Some(match self.peer_links.contains_key(&caller) {
                    true => Message::Answer(role, caller, reply),
                    false => Message::Reply(role, caller, reply),
                });
            }
            Action::Transfer(Transfer::Job(job)) => {
                self.machine(role).jobs.push_back(job);
                return Some(Message::Job(role));
            }
            Action::Transfer(Transfer::Send(command)) => {
                self.machine(role).sender.command(now, command)
            }
            Action::Transfer(Transfer::Nic(command)) if role == Role::Prefill => {
                self.prefill_nic.command(now, command)
            }
            Action::Transfer(Transfer::Nic(command)) => return Some(Message::Command(command)),
            Action::Transfer(Transfer::ReplaceNic) => return Some(Message::NicExit),
            Action::Dial(address) if *address == *name_of(other(role)) => {
                let caller = CallerId(self.next_serial());
                self.peer_links.insert(caller, role);
            }
            Action::Dial(address) => self.machine(role).worker.link_lost(now, &address, "refused"),
            Action::Call(address, call) if *address == *name_of(other(role)) => {
                return Some(Message::Ask(other(role), link?, Some(call)));
            }
            Action::HangUp(address) if *address == *name_of(other(role)) => {
                self.peer_links.remove(&link?);
                return Some(Message::Ask(other(role), link?, None));
            }
            Action::Call(..) | Action::HangUp(_) => {}
        }
        None
    }

    fn carry_out(&mut self, action: gateway::Action) -> Option<Message> {
        let ends_of = |wanted| {
            let found = self.links.iter().find(|(_, (_, link))| *link == wanted);
            found.map(|(&caller, &(role, _))| (role, caller))
        };
        match action {
            gateway::Action::Dial(link, address) => {
                let Some(role) = ROLES.into_iter().find(|&it| *name_of(it) == *address) else {
                    self.gateway.handle_link_down(self.now, link, true);
                    return None;
                };
                let caller = CallerId(self.next_serial());
                self.links.insert(caller, (role, link));
                self.gateway.handle_link_up(self.now, link);
                None
            }
            gateway::Action::HangUp(link) => {
                let (role, caller) = ends_of(link)?;
                self.links.remove(&caller);
                Some(Message::HangUp(role, caller))
            }
            gateway::Action::Call(link, call) => {
                ends_of(link).map(|(role, caller)| Message::Call(role, caller, call))
            }
            gateway::Action::Bill(_)
            | gateway::Action::Table(_)
            | gateway::Action::CancelDone(..)
            | gateway::Action::LookupDone(..) => None,
        }
    }

    fn machine(&mut self, role: Role) -> &mut Machine {
        if role == Role::Prefill { &mut self.prefill } else { &mut self.decode }
    }

    fn post(&mut self, message: Message) {
        self.history.push(message.clone());
        self.in_flight.push_back(message);
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

fn other(role: Role) -> Role {
    if role == Role::Prefill { Role::Decode } else { Role::Prefill }
}
