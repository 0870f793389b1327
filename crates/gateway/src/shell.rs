//! The gateway on real sockets.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Member, Reply, RequestKey, Tenant};
use baton_runtime::{Driver, Link, Metrics, Pump, Purpose, Secret, Shell, admin::Admin, net};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::api::{Courier, Mailbox};
use crate::otlp::Tracer;
use crate::story::{Stories, Title, log_failure};
use crate::{Action, Chat, ClientId, Error, Gateway, LinkId};

/// Answers that are open, or have ended and are still unread.
const ANSWERS_MAX: usize = 100_000;

pub struct GatewayShell {
    pub gateway: Gateway,
    secret: Secret,
    links: FxHashMap<LinkId, Link>,
    callers: Callers,
    mailboxes: FxHashMap<ClientId, Mailbox>,

    courier: Courier,
    stories: Stories,
    cancels: FxHashMap<ClientId, oneshot::Sender<Result<(), Error>>>,
    clients: u64,
}

pub fn start(
    me: Member,
    secret: Secret,
    tracer: Option<Tracer>,
) -> io::Result<Driver<GatewayShell>> {
    let mut gateway = Gateway::new(me, baton_model::NAME, &secret);
    (gateway.telemetry.keeps_moves, gateway.telemetry.keeps_stages) = (true, tracer.is_some());
    Driver::start(GatewayShell {
        gateway,
        secret,
        links: FxHashMap::default(),
        callers: Callers::default(),
        mailboxes: FxHashMap::default(),

        courier: Courier::start()?,
        stories: Stories::new(tracer),
        cancels: FxHashMap::default(),
        clients: 0,
    })
}

impl GatewayShell {
    pub(crate) fn open(
        &mut self,
        now: Duration,
        title: Title,
        chat: Chat,
        mailbox: Mailbox,
    ) -> Result<ClientId, Error> {
        if self.mailboxes.len() >= ANSWERS_MAX {
            self.turn_away(&title.id, &Error::BUSY);
            return Err(Error::BUSY);
        }
        let client = self.next_client();
        self.mailboxes.insert(client, mailbox);
        self.stories.begin(now, client, title);
        self.gateway.handle_request(now, client, chat, false);
        Ok(client)
    }

    /// Notes a request that failed before the state machine could hear of it.
    pub(crate) fn turn_away(&mut self, request_id: &str, error: &Error) {
        self.gateway.telemetry.counters.count(error.code.as_str());
        log_failure(request_id, None, error);
    }

    pub(crate) fn mailbox(&mut self, client: ClientId) -> &mut Mailbox {
        self.mailboxes.get_mut(&client).expect("a mailbox stays until its client is closed")
    }

    pub(crate) fn close(&mut self, now: Duration, client: ClientId) {
        self.mailboxes.remove(&client);
        self.stories.end(now, client, None);
        self.gateway.handle_close(now, client);
    }

    pub(crate) fn cancel(
        &mut self,
        now: Duration,
        tenant: Tenant,
        key: RequestKey,
    ) -> oneshot::Receiver<Result<(), Error>> {
        let (client, (sender, receiver)) = (self.next_client(), oneshot::channel());
        self.cancels.insert(client, sender);
        self.gateway.handle_cancel(now, client, tenant, key);
        receiver
    }

    fn next_client(&mut self) -> ClientId {
        self.clients += 1;
        ClientId(self.clients)
    }
}

impl Shell for GatewayShell {
    fn tick(&mut self, now: Duration) {
        self.gateway.tick(now);
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        for (client, mark) in self.gateway.telemetry.span_events.drain(..) {
            self.stories.mark(client, mark);
        }
        // Updates go first, so that a stream ends before its cancel is acknowledged.
        for (client, update) in self.gateway.poll_updates() {
            self.stories.hear(now, client, &update);
            if let Some(mailbox) = self.mailboxes.get_mut(&client) {
                mailbox.post(update, &mut self.courier);
            }
        }
        self.courier.flush();
        for action in self.gateway.poll_actions() {
            match action {
                Action::Dial(id, address) => {
                    let (link, pump) = Link::new();
                    self.links.insert(id, link);
                    tokio::spawn(run_link(id, address, pump, self.secret.clone(), driver.clone()));
                }
                Action::HangUp(id) => drop(self.links.remove(&id)),
                Action::Call(id, call) => self.links[&id].send(&call),
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::CancelDone(client, result) => {
                    self.cancels.remove(&client).map(|sender| sender.send(result));
                }
            }
        }
        Some(self.gateway.wake_at())
    }
}

async fn run_link(
    id: LinkId,
    address: Arc<str>,
    pump: Pump,
    secret: Secret,
    driver: Driver<GatewayShell>,
) {
    let error = match net::dial(&address, &secret, Purpose::Calls).await {
        Ok(connection) => {
            driver.with(|shell, now| shell.gateway.handle_link_up(now, id));
            let deliver = |replies: Vec<Reply>| {
                driver.with(|shell, now| {
                    replies
                        .into_iter()
                        .for_each(|reply| shell.gateway.handle_reply(now, id, reply));
                });
            };
            let error = pump.run(connection, deliver).await;
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!(%address, %error, "link dropped");
            } else {
                tracing::info!(%address, %error, "link lost");
            }
            error
        }
        Err(error) => error,
    };
    let refused = error.kind() == io::ErrorKind::ConnectionRefused;
    driver.with(|shell, now| shell.gateway.handle_link_down(now, id, refused));
}

impl Callee for GatewayShell {
    fn callers(&mut self) -> &mut Callers {
        &mut self.callers
    }

    fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        self.gateway.handle_call(now, caller, call);
    }

    fn hang_up(&mut self, _: Duration, caller: CallerId) {
        self.gateway.handle_hang_up(caller);
    }
}

impl Admin for GatewayShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        self.gateway.metrics(now, metrics);
        self.stories.metrics(metrics);
        metrics.gauge(
            "links",
            "Connections to other nodes",
            self.links.len() + self.callers.count(),
        );
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.gateway.status(now)
    }

    fn is_ready(&self) -> bool {
        self.gateway.is_ready()
    }
}
