//! Prefill on real sockets.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_model::seal;
use baton_protocol::{Call, CallerId};
use baton_runtime::{Driver, Metrics, Purpose, Secret, Shell, admin::Admin, encrypt_records, net};
use baton_transport::{Encryption, wire::Terms};
use rustc_hash::FxHashMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{sync::Notify, task::AbortHandle};

use crate::{Action, OutletId, Prefill, Settings};

pub struct PrefillShell {
    pub prefill: Prefill,
    callers: Callers,
    secret: Secret,
    terms: Terms,
    writers: FxHashMap<OutletId, Writer>,
}

/// The task behind an outlet. Dropping it closes the connection.
struct Writer {
    has_work: Arc<Notify>,
    task: AbortHandle,
}

pub fn start(
    settings: Settings,
    secret: Secret,
    encryption: Encryption,
) -> io::Result<Driver<PrefillShell>> {
    baton_runtime::check_memory(settings.pages, seal::sealed_bytes(settings.layout))?;
    let terms = Terms { page_bytes: seal::sealed_bytes(settings.layout), encryption };
    let (prefill, callers) = (Prefill::new(settings), Callers::default());
    Driver::start(PrefillShell { prefill, callers, secret, terms, writers: FxHashMap::default() })
}

impl Shell for PrefillShell {
    fn tick(&mut self, now: Duration) {
        self.prefill.tick(now);
    }

    fn settle(&mut self, _: Duration, driver: &Driver<Self>) -> Option<Duration> {
        for action in self.prefill.actions() {
            match action {
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::Connect(outlet, address) => {
                    let writer = Writer::spawn(outlet, address, &self.secret, driver);
                    self.writers.insert(outlet, writer);
                }
                Action::Flush(outlet) => self.writers[&outlet].has_work.notify_one(),
                Action::Disconnect(outlet) => drop(self.writers.remove(&outlet)),
            }
        }
        self.prefill.wake_at()
    }
}

impl Writer {
    fn spawn(
        outlet: OutletId,
        address: Arc<str>,
        secret: &Secret,
        driver: &Driver<PrefillShell>,
    ) -> Self {
        let has_work = Arc::new(Notify::new());
        let (work, secret, driver) = (has_work.clone(), secret.clone(), driver.clone());
        let task = tokio::spawn(async move {
            _ = write_pages(outlet, &address, &secret, &work, &driver).await;
            driver.with(|shell, _| shell.prefill.outlet_broke(outlet));
        });
        Self { has_work, task: task.abort_handle() }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn write_pages(
    outlet: OutletId,
    address: &str,
    secret: &Secret,
    has_work: &Notify,
    driver: &Driver<PrefillShell>,
) -> io::Result<()> {
    let terms = driver.inspect(|shell| shell.terms);
    let mut connection = net::dial(address, secret, Purpose::Writes).await?;
    terms.agree(&mut connection).await.inspect_err(|error| net::report(address, error))?;
    let (mut stream, mut cipher) = (connection.stream, connection.session.sending);
    loop {
        tokio::select! {
            () = has_work.notified() => {}
            // A NIC never speaks, so this is the end of the connection.
            end = stream.read_u8() => return end.map(drop),
        }
        let mut bytes = Vec::new();
        loop {
            driver.with(|shell, now| shell.prefill.fill(now, outlet, &mut bytes));
            if bytes.is_empty() {
                break;
            }
            if terms.encryption == Encryption::On {
                bytes = encrypt_records(&mut cipher, &bytes);
            }
            stream.write_all(&bytes).await?;
            bytes.clear();
        }
    }
}

impl Callee for PrefillShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.prefill.call(now, caller, call);
    }

    fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.prefill.hang_up(now, caller);
    }
}

impl Admin for PrefillShell {
    fn metrics(&self, _: Duration, metrics: &mut Metrics) {
        self.prefill.metrics(metrics);
        let links = self.callers.count() + self.prefill.outlets.count();
        metrics.gauge("links", "Connections to other nodes", links);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.prefill.status(now)
    }

    fn is_ready(&self) -> bool {
        self.prefill.is_ready()
    }
}
