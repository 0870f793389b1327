//! What is counted of one connection, and a reading of that count.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::SystemTime;

use smallvec::SmallVec;

use crate::line::{Event, Line, VERSION};

/// What is known of a connection before its first token.
pub struct Request {
    pub tenant: Arc<str>,
    pub model: Arc<str>,
    pub id: Box<str>,
    pub prompt_tokens: u32,
    /// For each choice, how many tokens the client has had already.
    pub skipped: SmallVec<[u32; 1]>,
}

/// What all connections that read one answer have in common, at any gateway.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// Names the answer. Its ID cannot, since that may be forgotten and used again.
    pub answer: u64,
    pub cached_tokens: u32,
    pub class: &'static str,
}

/// Whatever pays for a connection's lines. It is dropped once the last has left the buffer.
pub(crate) type Deposit = Box<dyn Send + Sync>;

pub(crate) struct Connection {
    pub number: u64,
    pub request: Request,
    pub origin: Origin,
    /// For each choice, the place up to which it has been written.
    pub places: SmallVec<[AtomicU32; 1]>,
    pub _deposit: Option<Deposit>,
}

/// A line that has yet to be spelt out, which is left to the log's own thread.
pub(crate) struct Reading {
    connection: Arc<Connection>,
    time: SystemTime,
    event: Event,
    places: SmallVec<[u32; 1]>,
    outcome: Option<&'static str>,
}

impl Reading {
    pub fn take(connection: &Arc<Connection>, event: Event, outcome: Option<&'static str>) -> Self {
        let places = connection.places.iter().map(|it| it.load(Relaxed)).collect();
        Self { connection: connection.clone(), time: SystemTime::now(), event, places, outcome }
    }

    /// `process` tells this gateway's connections from those of every other, and of its earlier runs.
    pub fn write(&self, gateway: &str, process: &str, bytes: &mut Vec<u8>) {
        let Connection { number, request, origin, .. } = &*self.connection;
        let spans = request.skipped.iter().zip(&self.places).map(|(&from, &to)| [from, to]);
        let line = Line {
            v: VERSION,
            time: humantime::format_rfc3339_millis(self.time).to_string(),
            event: self.event,
            gateway: gateway.into(),
            connection: format!("{process}-{number}"),
            tenant: (*request.tenant).into(),
            model: (*request.model).into(),
            class: origin.class.into(),
            id: (*request.id).into(),
            answer: format!("{:016x}", origin.answer),
            prompt_tokens: request.prompt_tokens,
            cached_tokens: origin.cached_tokens,
            answer_tokens: spans.clone().map(|[from, to]| u64::from(to - from)).sum(),
            spans: spans.collect(),
            outcome: self.outcome.map(Into::into),
        };
        serde_json::to_writer(&mut *bytes, &line).expect("a vector takes any bytes");
        bytes.push(b'\n');
    }
}
