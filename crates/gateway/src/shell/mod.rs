//! The gateway on real sockets. Its state machine and its links run on one thread. Each thread that
//! serves clients reaches it through a [`Dispatcher`].

mod dispatcher;
mod mailboxes;
mod request_log;
mod tenants;
pub mod traces;

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Reply, peer};
use baton_runtime::{Driver, Link, Metrics, Pump, Purpose, Secret, Shell, admin::Admin, net};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::dispatcher::Outboxes;
pub use self::dispatcher::{CONFIRMATION_DELAY_MAX, Dispatcher, Subscription};
pub use self::mailboxes::Unread;
use self::request_log::RequestLog;
use self::traces::Tracer;
use crate::{Action, ClientId, Error, Gateway, LinkId, Update};

/// How soon, and how often, the log says why a gateway has not joined the others.
const JOINING_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct GatewayShell {
    pub gateway: Gateway,
    model_name: String,
    is_name_in_doubt: bool,
    has_been_ready: bool,
    joining_checked_at: Duration,
    is_leaving: bool,
    is_about_to_stop: bool,
    secret: Secret,
    runtime: Handle,
    links: FxHashMap<LinkId, Link>,
    callers: Callers,
    outboxes: Outboxes,
    cancels: FxHashMap<ClientId, PendingCancel>,
    lookups: FxHashMap<ClientId, oneshot::Sender<bool>>,
    request_log: RequestLog,
    other_metrics: Box<dyn Fn(&mut Metrics) + Send>,
}

/// A success says when the cancel began, since its minute is counted from then.
struct PendingCancel {
    since: Duration,
    done: oneshot::Sender<Result<Duration, Error>>,
}

/// Runs `gateway` on this thread.
pub fn start(
    mut gateway: Gateway,
    model_name: &str,
    secret: Secret,
    tracer: Option<Tracer>,
) -> io::Result<Driver<GatewayShell>> {
    (gateway.telemetry.keeps_moves, gateway.telemetry.keeps_stages) = (true, tracer.is_some());
    Driver::start(GatewayShell {
        gateway,
        model_name: model_name.into(),
        is_name_in_doubt: false,
        has_been_ready: false,
        joining_checked_at: Duration::ZERO,
        is_leaving: false,
        is_about_to_stop: false,
        secret,
        runtime: Handle::current(),
        links: FxHashMap::default(),
        callers: Callers::default(),
        outboxes: Outboxes::default(),
        cancels: FxHashMap::default(),
        lookups: FxHashMap::default(),
        request_log: RequestLog::new(tracer),
        other_metrics: Box::new(|_| ()),
    })
}

impl GatewayShell {
    /// While another process may have its name, it answers no gateway. Those that called dial again.
    pub fn doubt_name(&mut self, is_in_doubt: bool) {
        if mem::replace(&mut self.is_name_in_doubt, is_in_doubt) != is_in_doubt {
            self.callers.close_all();
        }
    }

    /// It serves on, until it is [drained](Gateway::drain).
    pub fn fail_health(&mut self) {
        self.is_leaving = true;
    }

    /// It still takes those that come, until it has left.
    pub fn fail_health_for_cancels(&mut self) {
        self.is_about_to_stop = true;
    }

    /// Adds the metrics of whatever serves the clients.
    pub fn report_also(&mut self, metrics: impl Fn(&mut Metrics) + Send + 'static) {
        self.other_metrics = Box::new(metrics);
    }

    /// Whether a cancel could end anything from here. That needs no workers, and outlasts `/health`.
    fn takes_cancels(&self) -> bool {
        let is_in_fleet = self.has_been_ready || self.gateway.joining().is_none();
        is_in_fleet && !self.is_name_in_doubt && !self.is_about_to_stop && !self.gateway.has_left()
    }
}

impl Shell for GatewayShell {
    fn tick(&mut self, now: Duration) {
        self.gateway.tick(now);
        self.has_been_ready = self.has_been_ready || self.gateway.is_ready();
        if now >= self.joining_checked_at + JOINING_WARNING_INTERVAL {
            self.joining_checked_at = now;
            // Otherwise it serves nothing, and its health check says why.
            if let Some(reason) = self.gateway.joining().filter(|_| self.gateway.is_ready()) {
                tracing::warn!("serving only requests that bring no ID: {reason}");
            }
        }
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        for (client, event) in self.gateway.telemetry.span_events.drain(..) {
            self.request_log.note(client, event);
        }
        // Updates go first, so that a stream is told to end before its cancel is acknowledged.
        for (client, update) in self.gateway.poll_updates() {
            if matches!(update, Update::Finished(_) | Update::Failed(_)) {
                self.request_log.end(now, client, Some(&update));
            }
            self.outboxes.push(client, update);
        }
        self.outboxes.flush();
        for action in self.gateway.poll_actions() {
            match action {
                Action::Dial(id, address) => {
                    let (link, pump) = Link::new();
                    self.links.insert(id, link);
                    let (secret, driver) = (self.secret.clone(), driver.clone());
                    self.runtime.spawn(run_link(id, address, pump, secret, driver));
                }
                Action::HangUp(id) => drop(self.links.remove(&id)),
                Action::Call(id, call) => {
                    self.callers.sent.add_call(&call);
                    self.links[&id].send_within(call.delay_max(), &call);
                }
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::HangUpOnCaller(caller) => self.callers.close(caller),
                Action::CancelDone(client, result) => {
                    if let Some(PendingCancel { since, done }) = self.cancels.remove(&client) {
                        _ = done.send(result.map(|()| since));
                    }
                }
                Action::LookupDone(client, is_cancelled) => {
                    _ = self.lookups.remove(&client).map(|sender| sender.send(is_cancelled));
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
    let purpose = Purpose::Calls(id.node.0);
    let dialled = if id.is_to_gateway {
        net::dial_urgently(&address, &secret, purpose).await
    } else {
        net::dial(&address, &secret, purpose).await
    };
    let error = match dialled {
        Ok(connection) => {
            driver.with(|shell, now| shell.gateway.handle_link_up(now, id));
            let deliver = |replies: Vec<Reply>| {
                driver.with(|shell, now| {
                    for reply in replies {
                        shell.callers.received.add_reply(&reply);
                        shell.gateway.handle_reply(now, id, reply);
                    }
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
        match call {
            Call::Peer(peer::Call::Census) => {
                self.callers
                    .reply(caller, &Reply::Peer(peer::Reply::Census(self.gateway.census())));
            }
            _ if self.is_name_in_doubt => {}
            call => self.gateway.handle_call(now, caller, call),
        }
    }

    fn hang_up(&mut self, _: Duration, caller: CallerId) {
        self.gateway.handle_hang_up(caller);
    }
}

impl Admin for GatewayShell {
    fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        metrics.name_model(&self.model_name);
        self.gateway.metrics(now, metrics);
        self.request_log.metrics(metrics);
        (self.other_metrics)(metrics);
        self.callers.metrics(self.links.len(), metrics);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.gateway.status(now)
    }

    fn readiness(&self) -> Result<(), String> {
        if self.is_leaving {
            Err("it is draining".into())
        } else if self.is_name_in_doubt {
            Err("it must be sure that no other process has its --name".into())
        } else {
            self.gateway.readiness()
        }
    }

    /// It must still get cancels while its workers are silent.
    fn is_in_service(&self) -> bool {
        self.has_been_ready && !self.is_leaving
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use baton_protocol::{Life, Member, Role, TtftObjective};
    use tokio::net::TcpSocket;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// A listener whose queue is full drops SYNs, as a cut does.
    #[tokio::test(start_paused = true)]
    async fn another_gateway_is_reached_within_a_cancels_wait_once_a_cut_has_healed() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, other) = (socket.local_addr().unwrap(), socket.listen(1).unwrap());
        let queued = [(); 2].map(|()| std::net::TcpStream::connect(address).unwrap());
        let member = |name: &str| Member {
            name: name.into(),
            role: Role::Gateway,
            address: address.to_string().into(),
            life: Life(1),
        };
        let secret = Secret::new("");
        let gateway = Gateway::new(member("g0"), "model", TtftObjective::default(), &secret);
        let driver = start(gateway, "model", secret, None).unwrap();
        // Or the paused clock would leap while a socket was awaited.
        tokio::spawn(async {
            loop {
                sleep(Duration::from_millis(1)).await;
                thread::sleep(Duration::from_millis(1));
            }
        });
        driver.with(|shell, now| shell.gateway.handle_members(now, &[member("g1")]));
        driver.until(|shell| !shell.links.is_empty()).await;
        sleep(Duration::from_millis(200)).await;
        for _ in &queued {
            other.accept().await.unwrap();
        }
        let dial = timeout(Duration::from_millis(110), other.accept()).await;
        assert!(dial.is_ok(), "its dial waits for the kernel to send a SYN again");
    }
}
