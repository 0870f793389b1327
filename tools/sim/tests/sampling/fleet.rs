//! Real gateways and workers on a simulated clock, with a stand-in for each vLLM and one for the ID table.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_gateway::{
    self as gateway, Chat, ClientId, Cursor, Error, Gateway, LinkId, Retry, TenantTerms, Update,
};
use baton_ids::testing::Group;
use baton_protocol::table::{self, Command, Id, LeaseId, Lessee, Order, Proposal};
use baton_protocol::{
    Call, CallerId, Logprob, Member, Reply, Role, Seat, ServedModel, Tenant, TokenId,
    TtftObjective, mix,
};
use baton_sim::rig::id_of;
use baton_sim::vllm::{STEP, Vllm, logprobs_of};
use baton_vllm::worker::{Action, Stages, Worker};

/// A node's name, whose first letter is that of its role. A zone may follow an `@`, or a model a `+`.
pub type Name = &'static str;

/// The ID table's name, by which its links can be severed or stalled too.
pub const TABLE: Name = "table";

/// How long a fleet has run when a test begins.
pub const SETTLED: Duration = Duration::from_secs(66);

pub struct Fleet {
    pub now: Duration,
    /// Of the gateways that start from now on.
    pub objective: TtftObjective,
    members: Vec<Member>,
    tenants: Vec<(Tenant, TenantTerms)>,
    table: Group,
    pub gateways: BTreeMap<Name, Gateway>,
    pub workers: BTreeMap<Name, (Worker, Vllm)>,
    /// Where each starts from now on. With none, it has a machine to itself, and keeps it.
    machines: BTreeMap<Name, u64>,
    /// The other process of each name that has two.
    beyond_a_split: BTreeMap<Name, Process>,
    links: BTreeMap<CallerId, Link>,
    in_flight: VecDeque<(CallerId, Message)>,
    /// Nodes that no other can reach.
    pub cut_off: BTreeSet<Name>,
    /// Except these pairs, of a gateway and a worker.
    pub spared: Vec<(Name, Name)>,
    pub severed: BTreeSet<(Name, Name)>,
    /// Nothing crosses its links, which stay open.
    pub unplugged: Option<Name>,
    /// What the first of a pair sends to the second waits.
    pub stalled: BTreeSet<(Name, Name)>,
    /// Each link stands still for half of the steps.
    pub lag_seed: Option<u64>,
    /// A client that never gets to the end of what it has been handed.
    pub slow_reader: Option<ClientId>,
    /// How far behind with its tokens each new request finds its gateway.
    pub write_delay: Duration,
    /// A dial to a process that has ended is refused, and does not merely fail.
    pub is_refusing: bool,
    /// How many streams the table has been told of: one for each run, and one for each move.
    pub streams_named: usize,
    /// The first append from the next such stream stalls its gateway's link to the table.
    pub stalls_at_a_new_stream: bool,
    pub clients: BTreeMap<ClientId, Client>,
    serial: u64,
}

struct Process {
    gateway: Option<Gateway>,
    worker: Option<(Worker, Vllm)>,
    machine: Option<u64>,
}

#[derive(Clone, Copy)]
struct Link {
    id: Line,
    from: Name,
    to: Name,
}

/// What its gateway calls a link.
#[derive(Clone, Copy, PartialEq)]
enum Line {
    Worker(LinkId),
    Table,
}

enum Message {
    Call(Box<Call>),
    Reply(Reply),
    ToTable(table::Call),
    FromTable(table::Reply),
}

#[derive(Clone, Debug)]
pub struct Client {
    pub gateway: Name,
    pub chat: Chat,
    /// With those of the connections that it resumes.
    pub tokens: Vec<TokenId>,
    pub cursor: Option<Cursor>,
    /// Those of the tokens that come next.
    logprobs: Vec<Logprob>,
    /// The prompt's, from each connection.
    pub scores: Vec<Vec<Logprob>>,
    pub ending: Option<Result<(), Error>>,
    pub cached_tokens: u32,
}

impl Fleet {
    pub fn new(names: &[Name]) -> Self {
        Self::with_table(names, Group::confirmed(Duration::ZERO))
    }

    /// It has been running for over a minute.
    pub fn with_table(names: &[Name], table: Group) -> Self {
        let mut fleet = Self {
            now: Duration::ZERO,
            objective: TtftObjective::default(),
            members: names.iter().map(|name| member(name)).collect(),
            tenants: Vec::new(),
            table,
            gateways: BTreeMap::new(),
            workers: BTreeMap::new(),
            machines: BTreeMap::new(),
            beyond_a_split: BTreeMap::new(),
            links: BTreeMap::new(),
            in_flight: VecDeque::new(),
            cut_off: BTreeSet::new(),
            spared: Vec::new(),
            severed: BTreeSet::new(),
            unplugged: None,
            stalled: BTreeSet::new(),
            lag_seed: None,
            slow_reader: None,
            write_delay: Duration::ZERO,
            is_refusing: false,
            streams_named: 0,
            stalls_at_a_new_stream: false,
            clients: BTreeMap::new(),
            serial: 0,
        };
        names.iter().for_each(|name| fleet.start(name));
        fleet.run(SETTLED);
        fleet
    }

    /// In place of any earlier process of that name.
    pub fn start(&mut self, name: Name) {
        if member(name).role == Role::Gateway {
            self.start_gateway(name, 384 << 20);
        } else {
            self.start_worker(name, Vllm::default());
        }
    }

    pub fn start_gateway(&mut self, name: Name, memory_bytes: usize) {
        self.kill(name);
        let lessee = Lessee { name: name.into(), address: name.into(), seat: self.seat(name) };
        let ids = baton_ids::Client::new(LeaseId::new(mix(self.next_serial())), lessee, 1, 1);
        let gateway = Gateway::new(member(name), ids, baton_model::NAME, self.objective);
        let mut gateway = gateway.with_memory(memory_bytes);
        gateway.handle_members(self.now, &self.members);
        gateway.handle_tenants(self.now, &self.tenants);
        self.gateways.insert(name, gateway);
    }

    pub fn start_worker(&mut self, name: Name, vllm: Vllm) {
        self.kill(name);
        let Member { role, model, .. } = member(name);
        let mut worker = Worker::new(Stages::fixed(role), None)
            .serving(ServedModel { name: model, ..Default::default() });
        worker.tick(self.now);
        worker.engine_found(vllm.engine());
        self.workers.insert(name, (worker, vllm));
    }

    fn seat(&self, name: Name) -> Option<Seat> {
        Some(Seat::of(&self.machines.get(name).map_or(name.into(), u64::to_string), name))
    }

    pub fn start_elsewhere(&mut self, name: Name) {
        let machine = self.next_serial();
        self.machines.insert(name, machine);
        self.start(name);
    }

    /// Its process runs on where none can reach it. The name leads to the one that was there, or to a new one.
    pub fn swap(&mut self, name: Name) {
        self.break_links(|from, to| [from, to].contains(&name));
        let (gateway, worker) = (self.gateways.remove(name), self.workers.remove(name));
        let process = Process { gateway, worker, machine: self.machines.remove(name) };
        let Some(other) = self.beyond_a_split.insert(name, process) else {
            return self.start_elsewhere(name);
        };
        self.gateways.extend(other.gateway.map(|it| (name, it)));
        self.workers.extend(other.worker.map(|it| (name, it)));
        self.machines.extend(other.machine.map(|it| (name, it)));
    }

    pub fn kill(&mut self, name: Name) {
        self.gateways.remove(name);
        self.workers.remove(name);
        self.break_links(|from, to| [from, to].contains(&name));
    }

    pub fn add(&mut self, name: Name) {
        self.members.push(member(name));
        self.start(name);
        self.publish_members();
    }

    /// It leaves the list, and a gateway is retired too.
    pub fn remove(&mut self, name: Name) {
        self.kill(name);
        self.members.retain(|it| &*it.name != name);
        for it in self.table.table().status().leases.iter().filter(|it| &*it.lessee.name == name) {
            self.table
                .order(self.now, Order::Retire { lease: it.lease, renewed_at: it.renewed_at });
        }
        self.publish_members();
    }

    /// A worker's lease runs out, and it runs on.
    pub fn unlist(&mut self, name: Name) {
        self.members.retain(|it| &*it.name != name);
        self.publish_members();
    }

    /// The list of members has it in that zone from now on.
    pub fn relist_in(&mut self, name: Name, zone: &str) {
        self.members.retain(|it| &*it.name != name);
        self.members.push(Member { zone: Some(zone.into()), ..member(name) });
        self.publish_members();
    }

    pub fn list(&mut self, name: Name) {
        self.members.push(member(name));
        self.publish_members();
    }

    pub fn set_terms(&mut self, tenant: Tenant, terms: TenantTerms) {
        self.tenants = vec![(tenant, terms)];
        self.gateways.values_mut().for_each(|it| it.handle_tenants(self.now, &self.tenants));
    }

    fn publish_members(&mut self) {
        self.gateways.values_mut().for_each(|it| it.handle_members(self.now, &self.members));
    }

    pub fn cut_off(&mut self, name: Name) {
        self.cut_off.insert(name);
        self.break_links(|from, to| [from, to].contains(&name));
    }

    /// All its replicas start again from their disks.
    pub fn restart_the_table(&mut self) {
        self.break_links(|_, to| to == TABLE);
        self.table.restart(self.now);
    }

    /// An operator discards it, and founds another.
    pub fn replace_the_table(&mut self) {
        self.break_links(|_, to| to == TABLE);
        let settings = baton_ids::Settings::with_lease(self.table.table().status().lease);
        self.table = Group::new(self.now, table::TableId(self.next_serial()), settings);
    }

    /// Only those two lose touch.
    pub fn sever(&mut self, one: Name, other: Name) {
        self.severed.extend([(one, other), (other, one)]);
        self.break_links(|from, to| [(one, other), (other, one)].contains(&(from, to)));
    }

    pub fn vllm(&mut self, name: Name) -> &mut Vllm {
        &mut self.workers.get_mut(name).expect("it is running").1
    }

    /// The worker that has the only stream.
    pub fn busy_decode(&self) -> Name {
        let mut busy = self.workers.iter().filter(|(_, (worker, _))| !worker.is_idle());
        busy.next().expect("there is a stream").0
    }

    pub fn ask(&mut self, gateway: Name, chat: &Chat) -> ClientId {
        self.open(Client::new(gateway, chat))
    }

    /// Asks with no ID, as an HTTP thread would: again under an unlogged one, if it is told to.
    pub fn ask_with_no_id(&mut self, gateway: Name, chat: &Chat) -> ClientId {
        let mut chat = Chat { has_new_id: true, ..chat.clone() };
        let client = self.ask(gateway, &chat);
        let Some(Err(Error { retry: Some(Retry::Unlogged { cached_tokens_max }), .. })) =
            self.read(client, 1).ending
        else {
            return client;
        };
        let Id { key, unlogged, .. } =
            Id::new(chat.tenant, &self.gateways[gateway].maker().unlogged(chat.tenant));
        (chat.key, chat.unlogged, chat.terms.cached_tokens_max) =
            (key, unlogged, cached_tokens_max);
        self.ask(gateway, &chat)
    }

    /// Goes on from the last event that `earlier` has had.
    pub fn resume(&mut self, gateway: Name, earlier: &Client) -> ClientId {
        let chat = Chat {
            resume_after: earlier.cursor.map(|it| it.id()),
            has_new_id: false,
            ..earlier.chat.clone()
        };
        self.open(Client { gateway, chat, ending: None, ..earlier.clone() })
    }

    /// Its body waits to be parsed, and is then found to be bad.
    pub fn ask_in_vain(&mut self, gateway: Name, chat: &Chat) {
        let id = self.ask_early(gateway, chat);
        self.run(STEP);
        self.gateways.entry(gateway).and_modify(|it| it.handle_close(self.now, id));
    }

    /// Its body waits to be parsed.
    pub fn ask_early(&mut self, gateway: Name, chat: &Chat) -> ClientId {
        let id = ClientId(self.next_serial());
        let stage = chat.stage();
        self.gateways
            .entry(gateway)
            .and_modify(|it| it.handle_early(self.now, id, id_of(chat), stage));
        self.clients.insert(id, Client::new(gateway, chat));
        id
    }

    /// It is refused for its tenant's load, `waited` after it was read.
    pub fn refuse(&mut self, gateway: Name, chat: &Chat, waited: Duration) -> ClientId {
        let id = ClientId(self.next_serial());
        self.gateways
            .entry(gateway)
            .and_modify(|it| it.handle_lookup(self.now, id, &[chat.key], waited));
        self.clients.insert(id, Client::new(gateway, chat));
        id
    }

    /// The client that it returns ends with the cancel's answer.
    pub fn cancel(&mut self, gateway: Name, chat: &Chat) -> ClientId {
        let id = ClientId(self.next_serial());
        self.gateways.entry(gateway).and_modify(|it| it.handle_cancel(self.now, id, id_of(chat)));
        self.clients.insert(id, Client::new(gateway, chat));
        id
    }

    fn open(&mut self, client: Client) -> ClientId {
        let id = ClientId(self.next_serial());
        let gateway = self.gateways.get_mut(client.gateway).expect("it is running");
        gateway.handle_request(self.now, id, client.chat.clone(), self.write_delay);
        self.clients.insert(id, client);
        id
    }

    /// What it has once it has that many tokens, or has ended.
    pub fn read(&mut self, id: ClientId, tokens: usize) -> Client {
        let give_up_at = self.now + Duration::from_secs(100);
        while self.clients[&id].tokens.len() < tokens && self.clients[&id].ending.is_none() {
            assert!(self.now < give_up_at, "it hangs: {:?}", self.clients[&id]);
            self.run(STEP);
        }
        self.clients[&id].clone()
    }

    pub fn read_all(&mut self, id: ClientId) -> Client {
        self.read(id, usize::MAX)
    }

    pub fn hang_up_after(&mut self, id: ClientId, tokens: usize) -> Client {
        let client = self.read(id, tokens);
        self.gateways.entry(client.gateway).and_modify(|it| it.handle_close(self.now, id));
        self.run(STEP);
        client
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now += STEP;
            for (worker, vllm) in self.workers.values_mut() {
                vllm.step(self.now, worker);
                worker.tick(self.now);
            }
            self.table.tick(self.now);
            self.gateways.values_mut().for_each(|gateway| gateway.tick(self.now));
            self.dial_the_table();
            self.collect();
            let mut held = VecDeque::new();
            while let Some((caller, message)) = self.in_flight.pop_front() {
                let luck = |seed| mix(seed ^ mix(caller.0 ^ mix(self.now.as_millis() as u64)));
                let way = self.links.get(&caller).map(|it| match message {
                    Message::Call(_) | Message::ToTable(_) => (it.from, it.to),
                    _ => (it.to, it.from),
                });
                let is_stalled = way.is_some_and(|it| self.stalled.contains(&it));
                if is_stalled || self.lag_seed.is_some_and(|seed| luck(seed) % 2 == 0) {
                    held.push_back((caller, message));
                } else {
                    self.deliver(caller, message);
                    self.collect();
                }
            }
            self.in_flight = held;
        }
    }

    fn deliver(&mut self, caller: CallerId, message: Message) {
        let (Some(&Link { id, from, to }), now) = (self.links.get(&caller), self.now) else {
            return;
        };
        match (message, id, self.gateways.get_mut(from)) {
            _ if self.unplugged.is_some_and(|it| [from, to].contains(&it)) => {}
            (Message::Call(call), ..) => {
                self.workers.entry(to).and_modify(|(it, _)| it.call(now, caller, *call));
            }
            (Message::ToTable(call), ..) => {
                self.streams_named += streams_named_in(&call);
                self.table.handle_call(now, caller, call);
            }
            (Message::Reply(reply), Line::Worker(link), Some(it)) => {
                it.handle_reply(now, link, reply)
            }
            (Message::FromTable(reply), _, Some(it)) => it.handle_table_reply(now, 0, reply),
            _ => {}
        }
    }

    fn collect(&mut self) {
        for (worker, vllm) in self.workers.values_mut() {
            while let Some(action) = worker.poll_action() {
                match action {
                    Action::Reply(to, reply) => {
                        self.in_flight.push_back((to, Message::Reply(reply)))
                    }
                    Action::Order(order) => vllm.obey(order, || {
                        self.serial += 1;
                        mix(self.serial)
                    }),
                }
            }
        }
        self.in_flight
            .extend(self.table.poll_replies().map(|(to, it)| (to, Message::FromTable(it))));
        let mut actions = Vec::new();
        for (&name, gateway) in &mut self.gateways {
            for (id, update) in Vec::from_iter(gateway.poll_updates()) {
                let client = self.clients.get_mut(&id).expect("only clients get updates");
                let is_tokens = matches!(update, Update::Tokens(_));
                client.hear(update);
                if is_tokens && client.chat.unlogged.is_none() {
                    let (mut log, place) =
                        (self.table.table().tokens(client.chat.key), client.tokens.len());
                    let is_logged = log.nth(place - 1) == client.tokens.last().copied();
                    assert!(is_logged, "a token was delivered that the table does not have");
                }
                if client.ending == Some(Ok(())) && self.slow_reader != Some(id) {
                    gateway.handle_close(self.now, id);
                }
            }
            actions.extend(gateway.poll_actions(self.now).map(|action| (name, action)));
        }
        actions.into_iter().for_each(|(name, action)| self.carry_out(name, action));
    }

    fn carry_out(&mut self, from: Name, action: gateway::Action) {
        use baton_ids::Action::{HangUp, Send};
        match action {
            gateway::Action::Dial(link, address) => self.dial(from, Line::Worker(link), &address),
            gateway::Action::HangUp(link) => self.hang_up(from, Line::Worker(link)),
            gateway::Action::Table(HangUp(_)) => self.hang_up(from, Line::Table),
            gateway::Action::Call(link, call) => {
                self.send(from, Line::Worker(link), Message::Call(Box::new(call)))
            }
            gateway::Action::Table(Send(_, call)) => {
                if streams_named_in(&call) > 0 && std::mem::take(&mut self.stalls_at_a_new_stream) {
                    self.stalled.insert((from, TABLE));
                }
                self.send(from, Line::Table, Message::ToTable(call))
            }
            gateway::Action::CancelDone(id, answer) => {
                self.clients.entry(id).and_modify(|it| it.ending = Some(answer));
                self.gateways
                    .entry(from)
                    .and_modify(|it| it.handle_cancel_answered(self.now, id, false));
            }
            gateway::Action::Bill(_) => unreachable!("no request has a bill"),
            gateway::Action::LookupDone(id, cancelled, _) => {
                let error = if cancelled.is_empty() { Error::BUSY } else { Error::CANCELLED };
                self.clients.entry(id).and_modify(|it| it.ending = Some(Err(error)));
            }
        }
    }

    fn caller(&self, from: Name, id: Line) -> Option<CallerId> {
        let found = self.links.iter().find(|(_, it)| it.id == id && it.from == from);
        found.map(|(&caller, _)| caller)
    }

    fn send(&mut self, from: Name, id: Line, message: Message) {
        self.in_flight.extend(self.caller(from, id).map(|it| (it, message)));
    }

    fn hang_up(&mut self, from: Name, id: Line) {
        self.caller(from, id).into_iter().for_each(|it| self.close(it));
    }

    fn dial_the_table(&mut self) {
        for name in Vec::from_iter(self.gateways.keys().copied()) {
            if self.caller(name, Line::Table).is_none() {
                self.dial(name, Line::Table, TABLE);
            }
        }
    }

    fn dial(&mut self, from: Name, id: Line, address: &str) {
        let caller = CallerId(self.next_serial());
        let running = self.gateways.keys().chain(self.workers.keys()).chain([&TABLE]);
        let to = running.copied().find(|it| *it == address);
        let is_refused = self.is_refusing && to.is_none();
        let is_cut = |to| {
            [from, to].iter().any(|&it| self.cut_off.contains(it) || self.unplugged == Some(it))
        };
        let to = to.filter(|&to| !is_cut(to) || self.spared.contains(&(from, to)));
        let to = to.filter(|&to| !self.severed.contains(&(from, to)));
        let Some(to) = to else { return self.report_down(from, id, is_refused) };
        self.links.insert(caller, Link { id, from, to });
        let gateway = self.gateways.get_mut(from).expect("it has just dialled");
        match id {
            Line::Worker(link) => gateway.handle_link_up(self.now, link),
            Line::Table => gateway.handle_table_up(self.now, 0),
        }
    }

    fn report_down(&mut self, from: Name, id: Line, is_refused: bool) {
        self.gateways.entry(from).and_modify(|gateway| match id {
            Line::Worker(link) => gateway.handle_link_down(self.now, link, is_refused),
            Line::Table => gateway.handle_table_down(self.now, 0),
        });
    }

    fn break_links(&mut self, is_broken: impl Fn(Name, Name) -> bool) {
        for (caller, link) in self.links.clone() {
            if is_broken(link.from, link.to) {
                self.break_link(caller);
            }
        }
    }

    fn break_link(&mut self, caller: CallerId) {
        let Some(&Link { id, from, .. }) = self.links.get(&caller) else { return };
        self.close(caller);
        self.report_down(from, id, false);
    }

    fn close(&mut self, caller: CallerId) {
        let Some(Link { to, .. }) = self.links.remove(&caller) else { return };
        self.table.handle_hang_up(caller);
        self.workers.entry(to).and_modify(|(it, _)| it.hang_up(self.now, caller));
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

impl Client {
    fn new(gateway: Name, chat: &Chat) -> Self {
        Self {
            gateway,
            chat: chat.clone(),
            tokens: vec![],
            cursor: None,
            logprobs: vec![],
            scores: vec![],
            ending: None,
            cached_tokens: 0,
        }
    }

    /// It has had what `earlier` has, and its body is now parsed as that chat.
    pub fn resuming(earlier: &Self, chat: Chat) -> Self {
        Self { chat, ..earlier.clone() }
    }

    fn hear(&mut self, update: Update) {
        match (update, &mut self.cursor) {
            (Update::Start(start), cursor) => {
                *cursor = Some(start);
                assert_eq!(self.logprobs.len(), self.chat.score_count());
                self.scores.push(std::mem::take(&mut self.logprobs));
            }
            (Update::Skipped(_), _) => unreachable!("it wants no transcript"),
            (Update::Logprobs(logprobs), _) => self.logprobs.extend(logprobs.0),
            (Update::Tokens(tokens), Some(cursor)) => {
                let wanted = logprobs_of(&tokens, self.chat.sampling.logprobs_per_token());
                assert_eq!(std::mem::take(&mut self.logprobs), wanted);
                cursor.advance(&tokens);
                self.tokens.extend(tokens);
            }
            (Update::Finished(ending), _) => {
                (self.ending, self.cached_tokens) = (Some(Ok(())), ending.cached_tokens);
            }
            (Update::Failed(error), _) => self.ending = Some(Err(error)),
            (update, None) => panic!("{update:?} came before the start"),
        }
    }

    /// The whole answer, which it must have had.
    #[track_caller]
    pub fn answer(self) -> Vec<TokenId> {
        assert_eq!((self.ending, self.tokens.len()), (Some(Ok(())), self.chat.max_tokens as usize));
        self.tokens
    }

    #[track_caller]
    pub fn assert_failed_with(&self, words: &str) {
        let is_so = matches!(&self.ending, Some(Err(error)) if error.message.contains(words));
        assert!(is_so, "{:?} after {} tokens", self.ending, self.tokens.len());
    }
}

fn streams_named_in(call: &table::Call) -> usize {
    let table::Call::Propose(_, Proposal::Batch(batch)) = call else { return 0 };
    let appends = batch.commands.iter().filter_map(|it| match it {
        Command::Append(appends) => Some(appends.iter().flatten()),
        _ => None,
    });
    appends.flatten().filter(|it| it.extras.as_ref().is_some_and(|it| it.hint.is_some())).count()
}

fn member(name: &str) -> Member {
    let role = match name.as_bytes()[0] {
        b'g' => Role::Gateway,
        b'p' => Role::Prefill,
        _ => Role::Decode,
    };
    let zone = name.split_once('@').map(|(_, zone)| zone.into());
    let model = name.split_once('+').map(|(_, model)| model.into());
    Member { zone, model, ..Member::new(name, role, name) }
}
