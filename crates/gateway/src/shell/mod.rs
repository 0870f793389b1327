//! The gateway on real sockets. Its state machine runs on one thread, and clients call in from any.

mod delivery;
mod pumps;
mod request_log;
mod subscription;
pub mod traces;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, CallerId, Member, RequestKey, Tenant, TtftObjective};
use baton_runtime::{Driver, Link, Metrics, Mutex, Secret, Shell, admin::Admin};
use rustc_hash::FxHashMap;
use slab::Slab;
use tokio::sync::oneshot;

use self::delivery::{Delivery, Pace, Parcel};
use self::pumps::Pumps;
use self::request_log::{RequestLog, log_failure};
use self::subscription::Mailbox;
pub use self::subscription::{Preview, Subscription, Unread};
use self::traces::Tracer;
use crate::{Action, ClientId, Error, Gateway, LinkId, Update};

/// A [`ClientId`] is a serial number, and below that the place of its mailbox.
const PLACE_BITS: u32 = 20;

/// The threads beside the main one let their work gather for this long, so that nobody need wake them.
const GATHER: Duration = Duration::from_micros(500);

pub struct GatewayShell {
    pub gateway: Gateway,
    pumps: Pumps,
    links: FxHashMap<LinkId, Link>,
    callers: Callers,
    places: Slab<()>,
    delivery: Arc<Delivery>,
    parcels: Vec<Parcel>,
    pace: Pace,
    cancels: FxHashMap<ClientId, oneshot::Sender<Result<(), Error>>>,
    clients: u64,
    request_log: RequestLog,
    other_metrics: Box<dyn Fn(&mut Metrics) + Send>,
}

/// Only workers that serve `model` get work.
pub fn start(
    me: Member,
    model: &str,
    objective: TtftObjective,
    secret: Secret,
    tracer: Option<Tracer>,
    threads: NonZero<usize>,
) -> io::Result<Driver<GatewayShell>> {
    let mut gateway = Gateway::new(me, model, objective, &secret);
    (gateway.telemetry.keeps_moves, gateway.telemetry.keeps_stages) = (true, tracer.is_some());
    Driver::start(GatewayShell {
        gateway,
        pumps: Pumps::start(secret, threads.get() > 1)?,
        links: FxHashMap::default(),
        callers: Callers::default(),
        places: Slab::new(),
        delivery: Delivery::start(threads.get() > 1)?,
        parcels: Vec::new(),
        pace: Pace::default(),
        cancels: FxHashMap::default(),
        clients: 0,
        request_log: RequestLog::new(tracer),
        other_metrics: Box::new(|_| ()),
    })
}

/// Cancels a request, wherever it is running.
pub async fn cancel(
    driver: &Driver<GatewayShell>,
    tenant: Tenant,
    key: RequestKey,
) -> Result<(), Error> {
    let (sender, done) = oneshot::channel();
    driver.post(move |shell, now| {
        let client = shell.next_client(0);
        shell.cancels.insert(client, sender);
        shell.gateway.handle_cancel(now, client, tenant, key);
    });
    done.await.unwrap_or(Err(Error::STOPPING))
}

/// Notes a request that failed before the state machine could hear of it.
pub fn turn_away(driver: &Driver<GatewayShell>, request_id: &str, error: &Error) {
    let outcome = error.code.as_str();
    driver.post(move |shell, _| shell.gateway.telemetry.counters.count(outcome));
    log_failure(request_id, None, error);
}

impl GatewayShell {
    /// Adds the metrics of whatever serves the clients.
    pub fn report_also(&mut self, metrics: impl Fn(&mut Metrics) + Send + 'static) {
        self.other_metrics = Box::new(metrics);
    }

    fn subscribe(&mut self, mailbox: Arc<Mutex<Mailbox>>) -> ClientId {
        let place = self.places.insert(());
        let client = self.next_client(place);
        self.parcels.push(Parcel::Open(client, mailbox));
        client
    }

    fn unsubscribe(&mut self, client: ClientId) {
        self.places.remove(place_of(client));
        self.parcels.push(Parcel::Close(client));
    }

    fn next_client(&mut self, place: usize) -> ClientId {
        assert!(place < 1 << PLACE_BITS, "the door lets in fewer clients than that");
        self.clients += 1;
        ClientId(self.clients << PLACE_BITS | place as u64)
    }
}

fn place_of(client: ClientId) -> usize {
    client.0 as usize % (1 << PLACE_BITS)
}

impl Shell for GatewayShell {
    fn tick(&mut self, now: Duration) {
        if self.pumps.is_stalled(now) {
            self.gateway.handle_links_stalled(now);
        }
        self.gateway.tick(now);
    }

    fn settle(&mut self, now: Duration, driver: &Driver<Self>) -> Option<Duration> {
        for (client, event) in self.gateway.telemetry.span_events.drain(..) {
            self.request_log.note(client, event);
        }
        // Updates go first, so that a stream ends before its cancel is acknowledged.
        for (client, update) in self.gateway.poll_updates() {
            if matches!(update, Update::Finished(_) | Update::Failed(_)) {
                self.request_log.end(now, client, Some(&update));
            }
            self.parcels.push(Parcel::Update(client, update));
        }
        let workers = self.gateway.workers();
        for action in self.gateway.poll_actions() {
            match action {
                Action::Dial(id, address) => {
                    let (link, pump) = Link::new();
                    self.links.insert(id, link);
                    self.pumps.dial(id, address, pump, workers, driver);
                }
                Action::HangUp(id) => drop(self.links.remove(&id)),
                Action::Call(id, call) => {
                    self.callers.sent.add_call(&call);
                    self.links[&id].send_within(call.delay_max(), &call);
                }
                Action::Reply(caller, reply) => self.callers.reply(caller, &reply),
                Action::CancelDone(client, result) => {
                    let sender = self.cancels.remove(&client);
                    self.parcels.extend(sender.map(|sender| Parcel::CancelDone(sender, result)));
                }
            }
        }
        let wake_at = self.gateway.wake_at();
        let is_behind = self.pace.is_behind(now, wake_at, self.parcels.len());
        self.delivery.send(&mut self.parcels, is_behind);
        Some(wake_at)
    }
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
        self.request_log.metrics(metrics);
        (self.other_metrics)(metrics);
        self.callers.metrics(self.links.len(), metrics);
    }

    fn status(&self, now: Duration) -> serde_json::Value {
        self.gateway.status(now)
    }

    fn is_ready(&self) -> bool {
        self.gateway.is_ready()
    }
}
