//! Where the links to other nodes are dialled, read and written.
//!
//! In a small fleet that is on the main thread, where a message wakes nobody else. In a large one the
//! system calls and the cipher would be a third of that thread, so the workers' links get their own.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use baton_protocol::Reply;
use baton_runtime::{Driver, Pump, Purpose, Secret, net};
use tokio::runtime::{Builder, Handle};
use tokio::task::{JoinHandle, yield_now};

use super::{GATHER, GatewayShell};
use crate::LinkId;

/// So many workers keep about a fifth of the main thread busy.
const WORKERS_ON_MAIN_THREAD_MAX: usize = 40;

/// The links' own thread has stalled if a task has waited this long for it.
const PROBE_WAIT_MAX: Duration = Duration::from_millis(100);

pub(super) struct Pumps {
    secret: Secret,
    main_thread: Handle,
    own_thread: Option<Handle>,
    /// The latest, and when it was sent. None until that thread has a link.
    probe: Option<(JoinHandle<()>, Duration)>,
}

impl Pumps {
    pub(super) fn start(secret: Secret, has_thread: bool) -> io::Result<Self> {
        let own_thread = has_thread.then(start_thread).transpose()?;
        Ok(Self { secret, main_thread: Handle::current(), own_thread, probe: None })
    }

    /// Whether the links' own thread has stopped getting round to them, while this one runs on.
    pub(super) fn is_stalled(&mut self, now: Duration) -> bool {
        let (Some(thread), Some((probe, sent_at))) = (&self.own_thread, &mut self.probe) else {
            return false;
        };
        let is_due = now > *sent_at + PROBE_WAIT_MAX;
        if is_due && probe.is_finished() {
            // A task from another thread jumps the queue, so it goes to the back first.
            (*probe, *sent_at) = (thread.spawn(yield_now()), now);
            return false;
        }
        is_due
    }

    /// `workers`: how many the gateway links to.
    pub(super) fn dial(
        &mut self,
        id: LinkId,
        address: Arc<str>,
        pump: Pump,
        workers: usize,
        driver: &Driver<GatewayShell>,
    ) {
        // Cancels travel between gateways, and should not queue behind tokens.
        let is_crowded = workers > WORKERS_ON_MAIN_THREAD_MAX && !id.is_to_gateway;
        let own_thread = self.own_thread.as_ref().filter(|_| is_crowded);
        if let (Some(thread), None) = (own_thread, &self.probe) {
            self.probe = Some((thread.spawn(yield_now()), Duration::ZERO));
        }
        let reporter = Reporter { driver: driver.clone(), is_on_main_thread: own_thread.is_none() };
        let run = run(id, address, pump, self.secret.clone(), reporter);
        own_thread.unwrap_or(&self.main_thread).spawn(run);
    }
}

/// It naps before it waits. While it is busy, then, there is always work after the nap, and nobody
/// pays for waking it.
fn start_thread() -> io::Result<Handle> {
    let nap = || thread::sleep(GATHER);
    let runtime = Builder::new_current_thread().enable_all().on_thread_park(nap).build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("pumps".into()).spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}

struct Reporter {
    driver: Driver<GatewayShell>,
    is_on_main_thread: bool,
}

impl Reporter {
    fn report(&self, event: impl FnOnce(&mut GatewayShell, Duration) + Send + 'static) {
        if self.is_on_main_thread { self.driver.with(event) } else { self.driver.post(event) }
    }
}

async fn run(id: LinkId, address: Arc<str>, pump: Pump, secret: Secret, reporter: Reporter) {
    let error = match net::dial(&address, &secret, Purpose::Calls(id.node.0)).await {
        Ok(connection) => {
            reporter.report(move |shell, now| shell.gateway.handle_link_up(now, id));
            let deliver = |replies: Vec<Reply>| {
                reporter.report(move |shell, now| {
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
    reporter.report(move |shell, now| shell.gateway.handle_link_down(now, id, refused));
}
