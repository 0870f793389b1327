//! How a client connects, and what it does when its connection ends.

use std::mem;
use std::time::Duration;

use baton_gateway::{Chat, ClientId, Stage};
use baton_lab::record::{ErrorCode, Outcome};
use baton_model::TokenId;
use baton_protocol::Tenant;
use baton_protocol::table::Id;
use rand::Rng;

use super::desk::Stream;
use super::{Clients, Naming, Request};
use crate::events::{Act, Input};
use crate::ids::{ProcessId, RequestNumber};
use crate::network::Network;
use crate::samples::Reading;
use crate::setup::Engine;

const RECONNECT_PAUSE_MAX: Duration = Duration::from_millis(200);
const RECONNECTS_MAX: u32 = 100;

/// A client that has half an answer goes on this slowly for as many tries again, which outlasts any fault.
const LATE_RECONNECT_PAUSE: Duration = Duration::from_secs(5);

/// Enough to fill a gateway's window on the table, and the line of every tenant that a script has.
const FLOOD_UPLOADS: u32 = 2000;
const FLOOD_TENANTS: u32 = 8;

impl Clients {
    /// Acts on the connections that have ended at that gateway.
    pub(crate) fn follow_up(&mut self, gateway: ProcessId, network: &mut Network) {
        for (client, stream, outcome) in mem::take(&mut self.desk(gateway).ended) {
            self.ended(client, stream, outcome, network);
        }
    }

    pub(super) fn read_from_the_start(
        &mut self,
        request: RequestNumber,
        prompt: Vec<TokenId>,
        hang_up_at: Option<u32>,
        network: &mut Network,
    ) {
        let (any, now) = (self.choose_gateway(request, network), network.now());
        let Request { script, clients, .. } = self.request(request);
        let is_first = clients.is_empty();
        let gateway = script.first_gateway.filter(|_| is_first).unwrap_or(any);
        let (is_running, keeps_samples) = (self.desk(gateway).lease.is_some(), self.keeps_samples);
        let is_checked = self.engine != Engine::Vllm;
        let chance = network.random.random();
        let Request { script, recorder, naming, .. } = self.request(request);
        // With no gateway to make one up, the client tries again under an ID of its own.
        if is_running && is_first && script.brings_no_id {
            *naming.lock() = Naming::made_up(Id::new(script.id().tenant, &Id::make_up(chance)));
        }
        let connection = recorder.lock().open(now, gateway.0);
        let stream = Stream {
            request,
            recorder: recorder.clone(),
            naming: naming.clone(),
            unanswered: None,
            connection,
            is_left_alone: script.plan.conduct.leaves_alone(),
            is_checked,
            gateway,
            reaches_at: now,
            cursor: None,
            last_event: None,
            hang_up_at,
            stalls_at: script.stalls_at,
            reconnects: 0,
            reading: keeps_samples.then(Reading::default),
        };
        self.connect(stream, prompt, network);
    }

    pub(super) fn resume(&mut self, stream: Stream, network: &mut Network) {
        let (gateway, now) = (self.choose_gateway(stream.request, network), network.now());
        let request = self.request(stream.request);
        if request.has_cancelled {
            return self.end_stream(stream, now);
        }
        let connection = request.recorder.lock().resume(now, gateway.0, stream.connection);
        let (prompt, reconnects) = (request.script.plan.tokens(), stream.reconnects + 1);
        let stream = Stream { connection, gateway, cursor: None, reconnects, ..stream };
        self.connect(stream, prompt, network);
    }

    fn connect(&mut self, stream: Stream, prompt: Vec<TokenId>, network: &mut Network) {
        let (client, gateway, trip) = (ClientId(self.number()), stream.gateway, network.trip());
        let Request { script, clients, naming, .. } = self.request(stream.request);
        clients.push((gateway, client));
        let naming = *naming.lock();
        let chat = script.chat(naming.id(), prompt, stream.last_event);
        let chat = Chat { has_new_id: naming.known.is_none(), ..chat };
        let unanswered = chat.has_new_id.then(|| Box::new(chat.clone()));
        let fits = chat.prompt.tokens().len() + chat.max_tokens as usize <= self.context.tokens();
        if fits && network.now() >= self.desk(gateway).cut_until {
            // The HTTP side, which is not simulated, keeps a deadline until the body is parsed.
            let waited = network.conditions.resume_parse_time;
            if waited.is_zero() || chat.resume_after.is_none() || chat.timeout.is_some() {
                network.post(gateway, trip, Input::Open(client, chat));
            } else {
                network.post(gateway, trip, Input::Upload(client, chat.id(), chat.stage()));
                let chat = Box::new(Chat { waited, ..chat });
                network.agenda.after(trip + waited, Act::Parsed(gateway, client, chat));
            }
        }
        let stream = Stream { reaches_at: network.now() + trip, unanswered, ..stream };
        self.desk(gateway).streams.insert(client, stream);
        if self.desk(gateway).lease.is_none() {
            self.end(gateway, client, Outcome::Broken, network);
        } else if !fits {
            self.end(gateway, client, Outcome::Error(ErrorCode::Other), network);
        }
    }

    /// Has a gateway hold the IDs of many uploads that never end, half of them at once and the rest by `until`.
    pub(crate) fn flood(&mut self, gateway: ProcessId, until: Duration, network: &mut Network) {
        let length = until - network.now();
        for number in 0..FLOOD_UPLOADS {
            let client = ClientId(self.number());
            let tenant = Tenant::named(&(number % FLOOD_TENANTS).to_le_bytes());
            let id = Id::new(tenant, &format!("upload {}", client.0));
            let delay = length * (2 * number).saturating_sub(FLOOD_UPLOADS) / FLOOD_UPLOADS;
            network.post(gateway, delay, Input::Upload(client, id, Stage::New));
            network.post(gateway, length, Input::Close(client));
        }
    }

    pub(super) fn end(
        &mut self,
        gateway: ProcessId,
        client: ClientId,
        outcome: Outcome,
        network: &mut Network,
    ) {
        self.desk(gateway).end(client, network.now(), outcome);
        self.follow_up(gateway, network);
    }

    /// Resumes the stream after a pause, or is done with it.
    fn ended(&mut self, client: ClientId, stream: Stream, outcome: Outcome, network: &mut Network) {
        let (now, own) = (network.now(), self.request(stream.request).script.id());
        stream.naming.lock().known.get_or_insert(own);
        if matches!(outcome, Outcome::Closed | Outcome::Malformed) {
            let delay = stream.reaches_at.saturating_sub(now) + network.trip();
            network.post(stream.gateway, delay, Input::Close(client));
        }
        let is_persistent = self.keeps_samples && stream.last_event.is_some();
        let mut up_to = |limit| match stream.reconnects / RECONNECTS_MAX {
            0 => Some(network.up_to(limit)),
            1 if is_persistent => Some(LATE_RECONNECT_PAUSE),
            _ => None,
        };
        let pause = match outcome {
            Outcome::Closed => up_to(Duration::ZERO),
            Outcome::Broken => up_to(RECONNECT_PAUSE_MAX),
            Outcome::Error(ErrorCode::Busy) if self.retries_busy => up_to(RECONNECT_PAUSE_MAX),
            Outcome::Error(ErrorCode::Unavailable) if self.retries_unavailable => {
                up_to(RECONNECT_PAUSE_MAX)
            }
            Outcome::Error(ErrorCode::Busy) if stream.last_event.is_none() => {
                let class = self.request(stream.request).script.plan.class;
                let pause = class.pause_after_busy(stream.reconnects, &mut network.random);
                let window = &self.tally.score.window;
                pause.filter(|&it| window.is_empty() || now + it < window.end)
            }
            // Half an answer is worth another try.
            Outcome::Error(ErrorCode::Busy | ErrorCode::Unavailable) => {
                stream.last_event.and_then(|_| up_to(RECONNECT_PAUSE_MAX))
            }
            _ => None,
        };
        match pause {
            Some(pause) => {
                network.agenda.after(pause, Act::Resume(client));
                self.pausing.insert(client, stream);
            }
            None => self.end_stream(stream, now),
        }
    }
}
