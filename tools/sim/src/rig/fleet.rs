//! A gateway, a prefill node, a decode node and its NIC, joined by lanes that a test can hold.
//!
//! A test [holds](Rig::hold) a lane to open a race, acts, and [finishes](Rig::finish). Every step
//! delivers all that is not held before it returns, and time passes only in [`Rig::run_ms`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_decode::{self as decode, Decode};
use baton_gateway::{self as gateway, Chat, ClientId, Gateway, LinkId};
use baton_model::Profile;
use baton_pool::{Counts, Ticket};
use baton_prefill::{self as prefill, OutletId, Prefill};
use baton_protocol::{CallerId, Role};
use baton_transport::verbs::Command;
use baton_transport::{Fault, FaultKind, FaultyNic, FenceKind, Memory, wire::Packet};

use super::nodes::{nic_for, prefill_node};
use super::{Answer, Lane, Message, Ram, decode_node, gateway_node, member, page_bytes};

/// Whom the gateway can call, by name. The peer is listed only on request.
const MEMBERS: [(&str, Role); 3] =
    [("peer", Role::Gateway), ("prefill", Role::Prefill), ("decode", Role::Decode)];

pub struct Rig {
    pub now: Duration,
    pub gateway: Gateway,
    pub prefill: Prefill,
    pub decode: Decode<Ram>,
    pub ram: Ram,
    in_flight: VecDeque<Message>,
    /// Every message that has been sent, for a test to inspect or to send again.
    pub history: Vec<Message>,
    pub answers: BTreeMap<ClientId, Answer>,
    /// How many of the NIC's copies have landed where a fence should have stopped them.
    pub(crate) stray_copies: usize,
    nic: FaultyNic<Ram>,
    fence: FenceKind,
    held: Vec<Lane>,
    /// The gateway's links, by the names that their far ends have for them.
    links: BTreeMap<CallerId, (Role, LinkId)>,
    broken_outlets: BTreeSet<OutletId>,
    serial: u64,
}

impl Rig {
    /// Each worker has `pages` pages. Keep them few, so that everything collides.
    pub fn new(fence: FenceKind, pages: u32) -> Self {
        let ram = Ram::new(pages);
        let decode = decode_node(&ram, Profile::Quillmark, 0);
        let mut rig = Self {
            now: Duration::ZERO,
            gateway: gateway_node(member("gateway", Role::Gateway)),
            prefill: prefill_node(pages),
            nic: nic_for(&decode, &ram, fence),
            decode,
            ram,
            in_flight: VecDeque::new(),
            history: Vec::new(),
            answers: BTreeMap::new(),
            stray_copies: 0,
            fence,
            held: Vec::new(),
            links: BTreeMap::new(),
            broken_outlets: BTreeSet::new(),
            serial: 0,
        };
        rig.list(&MEMBERS[1..]);
        rig
    }

    /// Adds a second gateway, which says only what the test says for it.
    pub fn with_peer(mut self) -> Self {
        self.list(&MEMBERS);
        self
    }

    pub fn open(&mut self, chat: Chat) -> ClientId {
        let client = ClientId(self.next_serial());
        self.answers.insert(client, Answer::to(chat.clone()));
        self.gateway.handle_request(self.now, client, chat, false);
        self.settle();
        client
    }

    pub fn close(&mut self, client: ClientId) {
        self.gateway.handle_close(self.now, client);
        self.settle();
    }

    pub fn cancel(&mut self, chat: &Chat) {
        let client = ClientId(self.next_serial());
        self.gateway.handle_cancel(self.now, client, chat.tenant, chat.key);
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
        let pages = self.ram.pages() as u32;
        if role == Role::Prefill {
            self.prefill = prefill_node(pages);
            self.broken_outlets.clear();
        } else {
            self.ram = Ram::new(pages);
            let seed = self.next_serial() as u8;
            self.decode = decode_node(&self.ram, Profile::Quillmark, seed);
            self.replace_nic();
        }
        self.in_flight.retain(|message| message.lane() != Lane::To(role));
        self.break_link(role);
    }

    pub fn break_link(&mut self, role: Role) {
        if let Some(caller) = self.caller(role) {
            let (_, link) = self.links[&caller];
            self.gateway.handle_link_down(self.now, link, false);
        }
        self.settle();
    }

    pub fn run_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        self.settle();
        while self.now < end {
            let wakes = [self.prefill.wake_at(), self.decode.wake_at(), self.nic.wake_at()];
            let next = wakes.into_iter().flatten().fold(self.gateway.wake_at(), Duration::min);
            self.now = next.clamp(self.now, end);
            self.nic.tick(self.now);
            self.stray_copies += self.ram.stray_copies(self.decode.pool());
            self.decode.tick(self.now);
            self.prefill.tick(self.now);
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
        assert_eq!(self.pages(), Counts { free: self.ram.pages(), ..Counts::default() });
        assert_eq!(self.prefill.counts().pinned, 0);
    }

    /// Heals, and checks that those clients succeeded, and that it was the fence that saved them.
    #[track_caller]
    pub fn finish(&mut self, served: &[ClientId]) {
        self.heal();
        assert_eq!(self.stray_copies, 0, "a stale write landed");
        assert_eq!(self.decode.counters().seal_failures, 0);
        for (client, answer) in &self.answers {
            assert!(answer.is_right(), "{answer:?}");
            assert!(answer.succeeded() || !served.contains(client), "{answer:?}");
        }
    }

    pub fn pages(&self) -> Counts {
        self.decode.pool().counts()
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

    fn list(&mut self, members: &[(&str, Role)]) {
        let members = members.iter().map(|&(name, role)| member(name, role));
        self.gateway.handle_members(self.now, &Vec::from_iter(members));
        self.settle();
    }

    /// Delivers messages, oldest first, until all that are left are held.
    fn settle(&mut self) {
        loop {
            self.collect();
            let is_free = |message: &Message| !self.held.contains(&message.lane());
            let Some(next) = self.in_flight.iter().position(is_free) else { return };
            let message = self.in_flight.remove(next).expect("it was just found");
            self.deliver(message);
            self.stray_copies += self.ram.stray_copies(self.decode.pool());
        }
    }

    fn deliver(&mut self, message: Message) {
        let now = self.now;
        match message {
            Message::Call(Role::Prefill, caller, call) => self.prefill.call(now, caller, call),
            Message::Call(Role::Decode, caller, call) => self.decode.call(now, caller, call),
            Message::HangUp(Role::Prefill, caller) => self.prefill.hang_up(now, caller),
            Message::HangUp(Role::Decode, caller) => self.decode.hang_up(now, caller),
            Message::Call(Role::Gateway, ..) | Message::HangUp(Role::Gateway, _) => {}
            Message::Reply(_, caller, reply) => {
                if let Some(&(_, link)) = self.links.get(&caller) {
                    self.gateway.handle_reply(now, link, reply);
                }
            }
            Message::Room(outlet) => self.empty_outlet(outlet),
            Message::Packet(outlet, bytes) => {
                if let Ok(Some(packet)) = Packet::decode(&mut &bytes[..], page_bytes())
                    && !self.broken_outlets.contains(&outlet)
                {
                    self.nic.receive(now, outlet.0, packet);
                }
            }
            Message::Command(command) => self.nic.command(now, command),
            Message::Event(event) => self.decode.nic_event(now, event),
            Message::NicExit => {
                self.replace_nic();
                self.decode.nic_replaced(now);
            }
        }
    }

    fn replace_nic(&mut self) {
        self.nic = nic_for(&self.decode, &self.ram, self.fence);
        self.in_flight.retain(|message| !matches!(message.lane(), Lane::Commands | Lane::Events));
    }

    /// Each packet becomes a message of its own, so that a test can reorder them.
    fn empty_outlet(&mut self, outlet: OutletId) {
        let mut bytes = Vec::new();
        self.prefill.fill(self.now, outlet, &mut bytes);
        let mut rest = bytes.as_slice();
        while let Some(packet) = Packet::decode(&mut rest, page_bytes()).expect("prefill made it") {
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
        for outlet in self.nic.connections_to_break().map(OutletId) {
            self.broken_outlets.insert(outlet);
            self.prefill.outlet_broke(outlet);
        }
        let mut messages: Vec<Message> = self.nic.events().map(Message::Event).collect();
        messages.extend(self.decode.actions().map(|action| match action {
            decode::Action::Reply(caller, reply) => Message::Reply(Role::Decode, caller, reply),
            decode::Action::Nic(command) => Message::Command(command),
            decode::Action::ReplaceNic => Message::NicExit,
        }));
        messages.extend(self.prefill.actions().filter_map(|action| match action {
            prefill::Action::Reply(caller, reply) => {
                Some(Message::Reply(Role::Prefill, caller, reply))
            }
            prefill::Action::Flush(outlet) => Some(Message::Room(outlet)),
            prefill::Action::Connect(..) | prefill::Action::Disconnect(_) => None,
        }));
        let mut actions: VecDeque<_> = self.gateway.poll_actions().collect();
        while let Some(action) = actions.pop_front() {
            messages.extend(self.carry_out(action));
            actions.extend(self.gateway.poll_actions());
        }
        messages.into_iter().for_each(|message| self.post(message));
        for (client, update) in Vec::from_iter(self.gateway.poll_updates()) {
            let answer = self.answers.get_mut(&client).expect("only clients get updates");
            answer.hear(update);
            if answer.succeeded() && !answer.is_unread {
                self.gateway.handle_close(self.now, client);
            }
        }
    }

    fn carry_out(&mut self, action: gateway::Action) -> Option<Message> {
        let ends_of = |wanted| {
            let found = self.links.iter().find(|(_, (_, link))| *link == wanted);
            found.map(|(&caller, &(role, _))| (role, caller))
        };
        match action {
            gateway::Action::Dial(link, address) => {
                let &(_, role) = MEMBERS.iter().find(|(name, _)| **name == *address)?;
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
            gateway::Action::Reply(..) | gateway::Action::CancelDone(..) => None,
        }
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
