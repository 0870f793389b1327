//! Clients that act out scripts, and tell the lab's recorder what they get.
//!
//! They sit beside the gateways, as an edge proxy would: no partition parts them, and they read
//! each token the moment that it is written.

mod desk;

use std::iter::Peekable;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_gateway::{Chat, ClientId};
use baton_lab::load::Tally;
use baton_lab::record::{Cancel, ErrorCode, Outcome, Recorder};
use baton_lab::score::Score;
use baton_lab::traffic::{CancelBy, Plan};
use baton_model::{Reference, TokenId, mix};
use baton_protocol::{BodyDigest, RequestKey, Tenant};
use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::agenda::{Event, ProcessId};
use crate::network::Network;
use crate::shells::Input;
use desk::{Desk, Stream};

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
    Resume(ClientId),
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
    calls: FxHashMap<CallId, Call>,
    /// One for each gateway.
    desks: Vec<Mutex<Desk>>,
    /// Streams between two connections, by the first.
    pausing: FxHashMap<ClientId, Stream>,
    cancels: FxHashMap<ClientId, (CallId, Cancel)>,
    /// By a hash of the prompt.
    aiming: FxHashMap<u64, (CallId, Duration)>,
    numbers: u64,
}

/// One request, over however many connections it takes.
struct Call {
    script: Script,
    recorder: Arc<Mutex<Recorder>>,
    /// Streams, cancels and duplicates that are under way or still to come.
    parts: u32,
    /// Its connections, open or not.
    clients: Vec<(ProcessId, ClientId)>,
    has_cancelled: bool,
}

impl Clients {
    /// `window` is what is scored.
    pub(crate) fn new(gateways: usize, window: Range<Duration>) -> Self {
        let desks = (0..gateways).map(|_| Mutex::new(Desk::new(window.clone()))).collect();
        Self {
            desks,
            tally: Tally { score: Score::new(window), ..Tally::default() },
            ..Self::default()
        }
    }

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

    /// Records what is still open as unfinished, and completes the tally.
    pub(crate) fn give_up(&mut self, now: Duration) {
        self.pausing.clear();
        for desk in &mut self.desks {
            self.tally.score.merge(&desk.get_mut().clear());
        }
        for (_, (call, cancel)) in mem::take(&mut self.cancels) {
            self.call(call).recorder.lock().cancel(Cancel { answered: now, ..cancel });
        }
        mem::take(&mut self.calls).into_values().for_each(|call| self.file(call, now));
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
            Act::Resume(client) => {
                self.pausing.remove(&client).into_iter().for_each(|it| self.resume(it, network));
            }
            _ => {}
        }
    }

    pub(crate) fn desks(&self) -> &[Mutex<Desk>] {
        &self.desks
    }

    /// Acts on the connections that have ended at that gateway.
    pub(crate) fn follow_up(&mut self, gateway: ProcessId, network: &mut Network) {
        for (client, stream, outcome) in mem::take(&mut self.desk(gateway).ended) {
            self.ended(client, stream, outcome, network);
        }
    }

    pub(crate) fn transfer_begins(&mut self, tokens: &[TokenId], network: &mut Network) {
        if let Some((call, delay)) = self.aiming.remove(&mark(tokens)) {
            network.agenda.after(delay, Event::Client(Act::Cancel(call)));
        }
    }

    pub(crate) fn cancel_done(&mut self, client: ClientId, status: Option<u16>, now: Duration) {
        let Some((call, cancel)) = self.cancels.remove(&client) else { return };
        self.call(call).recorder.lock().cancel(Cancel { answered: now, status, ..cancel });
        self.end_part(call, now);
    }

    pub(crate) fn gateway_started(&mut self, gateway: ProcessId) {
        self.desk(gateway).is_up = true;
    }

    pub(crate) fn gateway_died(&mut self, gateway: ProcessId, network: &mut Network) {
        self.desk(gateway).break_all(network.now());
        self.follow_up(gateway, network);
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
        let recorder = Arc::new(Mutex::new(Recorder::new(plan.clone(), Some(answer))));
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
        self.calls.insert(id, call);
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
        let Call { script, recorder, .. } = self.call(call);
        let connection = recorder.lock().open(now, gateway.0);
        let stream = Stream {
            call,
            recorder: recorder.clone(),
            connection,
            is_left_alone: script.plan.conduct.leaves_alone(),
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
            return self.end_part(stream.into_call(), now);
        }
        let connection = call.recorder.lock().resume(now, gateway.0, stream.connection);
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
        clients.push((gateway, client));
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
        self.desk(gateway)
            .streams
            .insert(client, Stream { reaches_at: network.now() + trip, ..stream });
        if !self.desk(gateway).is_up {
            self.end(gateway, client, Outcome::Broken, network);
        }
    }

    fn cancel(&mut self, id: CallId, network: &mut Network) {
        let (gateway, sent) = (self.choose_gateway(id, network), network.now());
        let (client, call) = (ClientId(self.number()), self.call(id));
        call.has_cancelled = true;
        if let Some((_, CancelBy::Close)) = call.script.plan.conduct.cancel {
            call.recorder.lock().end_all(sent, Outcome::Closed);
            for (gateway, client) in mem::take(&mut call.clients) {
                self.end(gateway, client, Outcome::Closed, network);
            }
            return;
        }
        call.parts += 1;
        let ((tenant, key), trip) = (call.script.names(), network.trip());
        network.post(gateway, trip, Input::Cancel(client, tenant, key));
        let cancel = Cancel { gateway: gateway.0, sent, answered: sent, status: None };
        self.cancels.insert(client, (id, cancel));
        if !self.desk(gateway).is_up {
            self.cancel_done(client, None, sent);
        }
    }

    fn end(
        &mut self,
        gateway: ProcessId,
        client: ClientId,
        outcome: Outcome,
        network: &mut Network,
    ) {
        self.desk(gateway).end(client, network.now(), outcome);
        self.follow_up(gateway, network);
    }

    fn ended(&mut self, client: ClientId, stream: Stream, outcome: Outcome, network: &mut Network) {
        let now = network.now();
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
                network.agenda.after(pause, Event::Client(Act::Resume(client)));
                self.pausing.insert(client, stream);
            }
            None => self.end_part(stream.into_call(), now),
        }
    }

    fn end_part(&mut self, id: CallId, now: Duration) {
        self.call(id).parts -= 1;
        if self.call(id).parts == 0 {
            let call = self.calls.remove(&id).expect("it is open");
            self.file(call, now);
        }
    }

    fn file(&mut self, call: Call, now: Duration) {
        let recorder = Arc::into_inner(call.recorder).expect("its streams have ended");
        let record = recorder.into_inner().finish(now);
        if self.keeps_records {
            self.tally.records.push(record);
        } else {
            self.tally.score.add(&record);
            self.tally.checker.add(&record);
        }
    }

    fn choose_gateway(&mut self, call: CallId, network: &mut Network) -> ProcessId {
        let any = ProcessId(network.random.random_range(0..self.desks.len()));
        self.call(call).script.gateway.unwrap_or(any)
    }

    fn desk(&mut self, gateway: ProcessId) -> &mut Desk {
        self.desks[gateway.0].get_mut()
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
