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
use tokio::runtime::Handle;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, sleep, timeout};

pub use self::dialect::{Ask, DIALECTS, Dialect};
use self::door::Door;
pub use self::error::status;
pub use self::http::Tls;
pub use self::keys::ApiKeys;
use self::routes::Api;
use self::scheduler::{Scheduler, Task};

/// The links share this thread, and must not wait for a flood of connections.
const ACCEPTS_PER_TURN: usize = 128;

/// If that many come so quickly, another thread accepts them until it is over, and closes others to make
/// room. This one may be busy, and a client that finds the kernel's queue full waits for a second.
const FLOODED_TURN_MAX: Duration = Duration::from_millis(100);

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
        let (door, gateway) = (self.door.clone(), self.api.gateway.clone());
        tokio::select! {
            () = Arc::new(self).accept() => {}
            () = door.share_memory(&gateway) => {}
            _ = pin!(closing) => {}
        }
        door.close();
        while door.connections() > 0 {
            sleep(Duration::from_millis(20)).await;
        }
    }

    async fn accept(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            self.accept_some().await;
            if began.elapsed() < FLOODED_TURN_MAX {
                let (this, runtime) = (self.clone(), Handle::current());
                let accept = async move {
                    while !this.door.is_closing()
                        && timeout(FLOODED_TURN_MAX, this.accept_some()).await.is_ok()
                    {
                    }
                };
                _ = spawn_blocking(move || runtime.block_on(accept)).await;
            }
            yield_now().await;
        }
    }

    async fn accept_some(&self) {
        for _ in 0..ACCEPTS_PER_TURN {
            let stream = net::accept(&self.listener).await;
            let task = Task::new(self.scheduler.clone(), Payer::Newcomers);
            let connection = self.door.enter(task.clone());
            task.start(http::serve(stream, self.tls.clone(), self.api.clone(), connection));
        }
    }
}
