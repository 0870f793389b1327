//! OpenAI's API in front of a gateway, over HTTP/1.1 and HTTP/2 on one port.
//!
//! A connection passes the `door` and gets a task from the `scheduler`. `http` reads its requests,
//! `routes` answers them, and a `dialect` turns a body into tokens and an answer's text into JSON.
//! All that it knows of the model is a name and a [`Tokenizer`].

mod answer;
mod body;
mod content;
mod detokenizer;
mod dialect;
mod door;
mod error;
mod headers;
mod http;
mod keys;
pub mod otlp;
mod parse_queue;
mod piece;
mod routes;
mod scheduler;

use std::io;
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::{GatewayShell, Preview};
use baton_protocol::{Tenant, Tokenizer};
use baton_runtime::{Driver, net, prefetch_line};
use tokio::net::TcpListener;
use tokio::task::yield_now;
use tokio::time::sleep;

pub use self::dialect::{Ask, DIALECTS, Dialect};
use self::door::Door;
pub use self::error::status;
pub use self::http::Tls;
pub use self::keys::ApiKeys;
use self::routes::Api;
use self::scheduler::{Scheduler, Task};

/// The links share this thread, and must not wait for a flood of connections.
const ACCEPTS_PER_TURN: usize = 128;

/// The model, as clients know it.
pub struct Model {
    name: String,
    /// With its quotes.
    name_as_json: String,
    tokenizer: Arc<dyn Tokenizer>,
}

impl Model {
    pub fn new(name: &str, tokenizer: Arc<dyn Tokenizer>) -> Self {
        let name_as_json = serde_json::Value::from(name).to_string();
        Self { name: name.into(), name_as_json, tokenizer }
    }

    /// Asks for the text of the next token in that mailbox.
    fn prefetch_text(&self, mailbox: &Preview) {
        if let Some(entry) = mailbox.next_token().and_then(|token| self.tokenizer.entry_of(token)) {
            prefetch_line(entry);
        }
    }
}

/// Who is charged for memory and time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Payer {
    /// All the connections that have just opened, and have sent no request yet.
    Newcomers,
    /// All those that have shown no valid key.
    Strangers,
    /// For time only. A tenant's connection that wakes after a quiet spell first gets a short turn
    /// on this account, in which it may only write, or close. So admitted streams are served in order,
    /// however many of them one tenant has.
    Writers,
    Tenant(Tenant),
}

pub struct Server {
    listener: TcpListener,
    tls: Option<Tls>,
    api: Arc<Api>,
    door: Arc<Door>,
    scheduler: Arc<Scheduler>,
}

impl Server {
    /// `threads` counts this one, on which the gateway's links run.
    pub fn start(
        listener: TcpListener,
        tls: Option<Tls>,
        keys: ApiKeys,
        model: Model,
        gateway: Driver<GatewayShell>,
        threads: NonZero<usize>,
    ) -> io::Result<Self> {
        http::prepare(&listener)?;
        let (door, scheduler) = (Door::new(), Scheduler::start(threads)?);
        let reported = door.clone();
        gateway.inspect(|shell| shell.report_also(move |metrics| reported.metrics(metrics)));
        Ok(Self { listener, tls, api: Arc::new(Api::new(keys, model, gateway)), door, scheduler })
    }

    /// After `closing` it takes no more connections, and returns when every response has been written.
    pub async fn serve(self, closing: impl Future) {
        let Self { listener, tls, api, door, scheduler } = self;
        let accept = async {
            loop {
                for _ in 0..ACCEPTS_PER_TURN {
                    let stream = net::accept(&listener).await;
                    let task = Task::new(scheduler.clone(), Payer::Newcomers);
                    let connection = door.enter(task.clone());
                    task.start(http::serve(stream, tls.clone(), api.clone(), connection));
                }
                yield_now().await;
            }
        };
        tokio::select! {
            () = accept => {}
            _ = pin!(closing) => {}
        }
        drop(listener);
        door.close();
        while door.connections() > 0 {
            sleep(Duration::from_millis(20)).await;
        }
    }
}
