//! Clients that act out scripts, and tell the lab's recorder what they get.
//!
//! They sit beside the gateways, as an edge proxy would: no partition parts them, and they read
//! each token the moment that it is written.

use std::iter::Peekable;
use std::time::Duration;

use baton_gateway::{Chat, ClientId, Code, Cursor, EventId, Update};
use baton_lab::load::Tally;
use baton_lab::record::{Cancel, ConnectionId, ErrorCode, Outcome, Record, Recorder};
use baton_lab::traffic::{CancelBy, Plan};
use baton_model::{Reference, TokenId, mix};
use baton_protocol::{BodyDigest, RequestKey, Tenant};
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::agenda::{Event, ProcessId};
use crate::network::Network;
use crate::shells::Input;

const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(200);
const RECONNECTS_MAX: u32 = 100;

/// A plan, and what only a simulated client can add to one.
#[derive(Clone, Debug)]
pub(crate) struct Script {
    pub(crate) plan: Plan,
    /// Two scripts of one tenant with one request ID clash.
    pub(crate) request_id: u64,
    /// Cancel this long after prefill is given the ticket, if that is sooner than the plan says.
    pub(crate) aim: Option<Duration>,
    /// How many duplicates, if the plan has any.
    pub(crate) duplicates: u32,
    /// None for a different one each time.
    pub(crate) gateway: Option<ProcessId>,
}

impl From<Plan> for Script {
    fn from(plan: Plan) -> Self {
        Self { request_id: plan.id.0, plan, aim: None, duplicates: 1, gateway: None }
    }
}

pub(crate) enum Act {
    /// The next script of that source is due.
    Begin(usize),
    Duplicate(CallId),
    Cancel(CallId),
    Resume(Box<Stream>),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CallId(u64);

#[derive(Default)]
pub(crate) struct Clients {
    pub(crate) tally: Tally,
    /// Keep the records in the tally, instead of checking and scoring each as it ends.
    pub(crate) keeps_records: bool,
    sources: Vec<Peekable<Box<dyn Iterator<Item = Script>>>>,
    sources_left: usize,
    calls: FxHashMap<CallId, Box<Call>>,
    streams: FxHashMap<ClientId, Stream>,
    cancels: FxHashMap<ClientId, (CallId, Cancel)>,
    /// By a hash of the prompt.
    aiming: FxHashMap<u64, (CallId, Duration)>,
    gateways_up: Vec<bool>,
    numbers: u64,
}

/// One request, over however many connections it takes.
struct Call {
    script: Script,
    recorder: Recorder,
    /// Streams, cancels and duplicates that are under way or still to come.
    parts: u32,
    /// Its connections, open or not.
    clients: Vec<ClientId>,
    has_cancelled: bool,
}

/// One reading of an answer, which goes on from one connection to the next.
pub(crate) struct Stream {
    call: CallId,
    connection: ConnectionId,
    gateway: ProcessId,
    /// When the gateway gets the request. Nothing else on the connection can come sooner.
    reaches_at: Duration,
    cursor: Option<Cursor>,
    last_event: Option<EventId>,
    hang_up_at: Option<u32>,
    reconnects: u32,
}

impl Clients {
    /// `scripts` come in the order in which they are due.
    pub(crate) fn add(
        &mut self,
        scripts: impl Iterator<Item = Script> + 'static,
        network: &mut Network,
    ) {
        self.sources.push((Box::new(scripts) as Box<dyn Iterator<Item = _>>).peekable());
        self.sources_left += 1;
        self.await_next(self.sources.len() - 1, network);
    }

    pub(crate) fn are_done(&self) -> bool {
        self.sources_left == 0 && self.calls.is_empty()
    }

    /// Records what is still open as unfinished.
    pub(crate) fn give_up(&mut self, now: Duration) {
        self.streams.clear();
        for (_, (call, cancel)) in std::mem::take(&mut self.cancels) {
            self.call(call).recorder.cancel(Cancel { answered: now, ..cancel });
        }
        for (_, call) in std::mem::take(&mut self.calls) {
            self.file(call.recorder.finish(now));
        }
    }

    pub(crate) fn act(&mut self, act: Act, network: &mut Network) {
        match act {
            Act::Begin(source) => {
                let script = self.sources[source].next().expect("it was peeked at");
                self.begin(script, network);
                self.await_next(source, network);
            }
            Act::Duplicate(call) if self.calls.contains_key(&call) => {
                let tokens = self.call(call).script.plan.tokens();
                self.read_from_the_start(call, tokens, None, network);
            }
            Act::Cancel(call) if self.calls.get(&call).is_some_and(|it| !it.has_cancelled) => {
                self.cancel(call, network);
            }
            Act::Resume(stream) if self.calls.contains_key(&stream.call) => {
                self.resume(*stream, network);
            }
            _ => {}
        }
    }

    pub(crate) fn update(&mut self, client: ClientId, update: Update, network: &mut Network) {
        let Some(stream) = self.streams.get_mut(&client) else { return };
        let Call { script, recorder, .. } = &mut **self.calls.get_mut(&stream.call).expect("open");
        let outcome = match (update, &mut stream.cursor) {
            (Update::Start(start), cursor @ None) => return *cursor = Some(start),
            (Update::Words(words), Some(cursor)) => {
                cursor.advance(&words);
                stream.last_event = Some(cursor.id());
                let (now, id) = (network.now(), stream.connection);
                let is_paced = script.plan.conduct.leaves_alone() && stream.reconnects == 0;
                for word in words {
                    let arrival = recorder.text(id, now, &word.text());
                    self.tally.score.add_tokens(now, arrival, is_paced);
                }
                let position = recorder.connection(id).position();
                if stream.hang_up_at.take_if(|at| position >= *at).is_none() {
                    return;
                }
                Outcome::Closed
            }
            (Update::Finished(ending), Some(_))
                if ending.completion_tokens
                    == recorder.connection(stream.connection).position() =>
            {
                recorder.cached_tokens(ending.cached_tokens);
                Outcome::Finished(ending.finish)
            }
            (Update::Failed(error), _) => Outcome::Error(error_code(error.code)),
            _ => Outcome::Malformed,
        };
        self.end(client, outcome, network);
    }

    pub(crate) fn transfer_begins(&mut self, tokens: &[TokenId], network: &mut Network) {
        if let Some((call, delay)) = self.aiming.remove(&mark(tokens)) {
            network.agenda.after(delay, Event::Client(Act::Cancel(call)));
        }
    }

    pub(crate) fn cancel_done(&mut self, client: ClientId, status: Option<u16>, now: Duration) {
        let Some((call, cancel)) = self.cancels.remove(&client) else { return };
        self.call(call).recorder.cancel(Cancel { answered: now, status, ..cancel });
        self.end_part(call, now);
    }

    pub(crate) fn gateway_started(&mut self, ProcessId(gateway): ProcessId) {
        self.gateways_up.resize(self.gateways_up.len().max(gateway + 1), false);
        self.gateways_up[gateway] = true;
    }

    pub(crate) fn gateway_died(&mut self, gateway: ProcessId, network: &mut Network) {
        self.gateways_up[gateway.0] = false;
        let streams = self.streams.iter().filter(|(_, stream)| stream.gateway == gateway);
        for client in streams.map(|(&client, _)| client).collect::<Vec<_>>() {
            self.end(client, Outcome::Broken, network);
        }
        let cancels = self.cancels.iter().filter(|(_, (_, cancel))| cancel.gateway == gateway.0);
        for client in cancels.map(|(&client, _)| client).collect::<Vec<_>>() {
            self.cancel_done(client, None, network.now());
        }
    }

    fn await_next(&mut self, source: usize, network: &mut Network) {
        match self.sources[source].peek() {
            Some(script) => network.agenda.at(script.plan.due, Event::Client(Act::Begin(source))),
            None => self.sources_left -= 1,
        }
    }

    fn begin(&mut self, script: Script, network: &mut Network) {
        let (id, plan, conduct) = (CallId(self.number()), &script.plan, script.plan.conduct);
        let tokens = plan.tokens();
        let answer = Reference::new(&tokens, plan.max_tokens, plan.ignore_eos);
        let recorder = Recorder::new(plan.clone(), Some(answer));
        let mut parts = 1;
        if let Some(after) = conduct.duplicate_after {
            parts += script.duplicates;
            (0..script.duplicates)
                .for_each(|_| network.agenda.after(after, Event::Client(Act::Duplicate(id))));
        }
        if let Some((after, _)) = conduct.cancel {
            network.agenda.after(after, Event::Client(Act::Cancel(id)));
            self.aiming.extend(script.aim.map(|delay| (mark(&tokens), (id, delay))));
        }
        let call = Call { script, recorder, parts, clients: Vec::new(), has_cancelled: false };
        self.calls.insert(id, Box::new(call));
        self.read_from_the_start(id, tokens, conduct.retry_after_tokens, network);
    }

    fn read_from_the_start(
        &mut self,
        call: CallId,
        prompt: Vec<TokenId>,
        hang_up_at: Option<u32>,
        network: &mut Network,
    ) {
        let (gateway, now) = (self.choose_gateway(call, network), network.now());
        let stream = Stream {
            call,
            connection: self.call(call).recorder.open(now, gateway.0),
            gateway,
            reaches_at: now,
            cursor: None,
            last_event: None,
            hang_up_at,
            reconnects: 0,
        };
        self.connect(stream, prompt, network);
    }

    fn resume(&mut self, stream: Stream, network: &mut Network) {
        let (gateway, now) = (self.choose_gateway(stream.call, network), network.now());
        let call = self.call(stream.call);
        if call.has_cancelled {
            return self.end_part(stream.call, now);
        }
        let connection = call.recorder.resume(now, gateway.0, stream.connection);
        let (prompt, reconnects) = (call.script.plan.tokens(), stream.reconnects + 1);
        self.connect(
            Stream { connection, gateway, cursor: None, reconnects, ..stream },
            prompt,
            network,
        );
    }

    fn connect(&mut self, stream: Stream, prompt: Vec<TokenId>, network: &mut Network) {
        let (client, gateway, trip) = (ClientId(self.number()), stream.gateway, network.trip());
        let Call { script, clients, .. } = self.call(stream.call);
        clients.push(client);
        let (tenant, key) = script.names();
        let Plan { id, max_tokens, ignore_eos, conduct, .. } = script.plan;
        let (body, timeout) = (BodyDigest::of(&id.0.to_le_bytes()), conduct.timeout);
        let resume_after = stream.last_event;
        let chat = Chat {
            lane: None,
            tenant,
            key,
            body,
            prompt,
            max_tokens,
            ignore_eos,
            resume_after,
            timeout,
        };
        network.post(gateway, trip, Input::Open(client, chat));
        self.streams.insert(client, Stream { reaches_at: network.now() + trip, ..stream });
        if !self.gateways_up[gateway.0] {
            self.end(client, Outcome::Broken, network);
        }
    }

    fn cancel(&mut self, id: CallId, network: &mut Network) {
        let (gateway, sent) = (self.choose_gateway(id, network), network.now());
        let (client, call) = (ClientId(self.number()), self.call(id));
        call.has_cancelled = true;
        if let Some((_, CancelBy::Close)) = call.script.plan.conduct.cancel {
            call.recorder.end_all(sent, Outcome::Closed);
            for client in std::mem::take(&mut call.clients) {
                self.end(client, Outcome::Closed, network);
            }
            return;
        }
        call.parts += 1;
        let ((tenant, key), trip) = (call.script.names(), network.trip());
        network.post(gateway, trip, Input::Cancel(client, tenant, key));
        let cancel = Cancel { gateway: gateway.0, sent, answered: sent, status: None };
        self.cancels.insert(client, (id, cancel));
        if !self.gateways_up[gateway.0] {
            self.cancel_done(client, None, sent);
        }
    }

    fn end(&mut self, client: ClientId, outcome: Outcome, network: &mut Network) {
        let (Some(stream), now) = (self.streams.remove(&client), network.now()) else { return };
        self.call(stream.call).recorder.end(stream.connection, now, outcome);
        if matches!(outcome, Outcome::Closed | Outcome::Malformed) {
            let delay = stream.reaches_at.saturating_sub(now) + network.trip();
            network.post(stream.gateway, delay, Input::Close(client));
        }
        let pause = match outcome {
            Outcome::Closed => Some(Duration::ZERO),
            Outcome::Broken => Some(RECONNECT_PAUSE_MAX),
            // Half an answer is worth another try.
            Outcome::Error(ErrorCode::Busy | ErrorCode::Unavailable) => {
                stream.last_event.map(|_| RECONNECT_PAUSE_MAX)
            }
            _ => None,
        };
        match pause.filter(|_| stream.reconnects < RECONNECTS_MAX) {
            Some(pause) => {
                let pause = network.up_to(pause);
                network.agenda.after(pause, Event::Client(Act::Resume(Box::new(stream))));
            }
            None => self.end_part(stream.call, now),
        }
    }

    fn end_part(&mut self, id: CallId, now: Duration) {
        self.call(id).parts -= 1;
        if self.call(id).parts == 0 {
            let call = self.calls.remove(&id).expect("it is open");
            self.file(call.recorder.finish(now));
        }
    }

    fn file(&mut self, record: Record) {
        if self.keeps_records {
            self.tally.records.push(record);
        } else {
            self.tally.score.add(&record);
            self.tally.checker.add(&record);
        }
    }

    fn choose_gateway(&mut self, call: CallId, network: &mut Network) -> ProcessId {
        let any = ProcessId(network.random.random_range(0..self.gateways_up.len()));
        self.call(call).script.gateway.unwrap_or(any)
    }

    fn call(&mut self, id: CallId) -> &mut Call {
        self.calls.get_mut(&id).expect("a call outlives its parts")
    }

    fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

impl Script {
    fn names(&self) -> (Tenant, RequestKey) {
        let tenant = Tenant::named(&self.plan.tenant.0.to_le_bytes());
        (tenant, RequestKey::new(tenant, &self.request_id.to_string()))
    }
}

/// Tells one prompt from another well enough to aim by.
fn mark(tokens: &[TokenId]) -> u64 {
    tokens.iter().rev().take(4).fold(tokens.len() as u64, |mark, it| mix(mark) ^ u64::from(it.0))
}

fn error_code(code: Code) -> ErrorCode {
    match code {
        Code::Conflict => ErrorCode::Conflict,
        Code::Superseded => ErrorCode::Superseded,
        Code::TooLarge => ErrorCode::TooLarge,
        Code::Busy => ErrorCode::Busy,
        Code::Cancelled => ErrorCode::Cancelled,
        Code::Integrity => ErrorCode::Integrity,
        Code::Unavailable => ErrorCode::Unavailable,
        Code::Timeout => ErrorCode::Timeout,
        _ => ErrorCode::Other,
    }
}
