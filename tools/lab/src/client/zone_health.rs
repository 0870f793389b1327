//! The health checks of a load balancer in front of several zones.
//!
//! They have threads and connections of their own. A client's thread is late just when thousands of
//! streams resume, and would then take every gateway for dead, and hang up on them all.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, OnceLock},
    thread::{self, sleep},
    time::Duration,
};

use baton_admin::{Endpoint, Exchange};
use tokio::sync::{Semaphore, watch};

pub const HEALTH_INTERVAL: Duration = Duration::from_millis(100);
pub const HEALTH_TIMEOUT: Duration = Duration::from_millis(400);

/// At most one gateway in so many loses its connections, as with Envoy's `max_ejection_percent`.
const GATEWAYS_PER_EJECTION: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Health {
    Up,
    /// It gets no new requests, and keeps those that it has.
    Unready,
    Down,
}

/// Its clones share one set of checks, which ends when the last is dropped.
#[derive(Clone, Debug, Default)]
pub struct ZoneHealth(Arc<OnceLock<Vec<watch::Receiver<Health>>>>);

impl ZoneHealth {
    /// The first call begins the checks.
    pub(super) fn of(&self, gateways: &[Endpoint]) -> &[watch::Receiver<Health>] {
        self.0.get_or_init(|| {
            let ejections =
                Arc::new(Semaphore::new(gateways.len().div_ceil(GATEWAYS_PER_EJECTION)));
            let begin = |gateway: &Endpoint| {
                let (sender, receiver) = watch::channel(Health::Up);
                let (address, ejections) = (gateway.address, ejections.clone());
                thread::spawn(move || keep_checking(address, &sender, &ejections));
                receiver
            };
            gateways.iter().map(begin).collect()
        })
    }
}

/// A closed port is no silence. Its gateway has yet to start, or has closed its connections itself, or
/// has drained and is sending its last bytes. `deploy/haproxy.cfg` has the same rule.
fn is_refused(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::ConnectionRefused)
}

fn keep_checking(gateway: SocketAddr, health: &watch::Sender<Health>, ejections: &Semaphore) {
    let mut ejection = None;
    while !health.is_closed() {
        let check = Exchange::begin(gateway, "GET /health/zone", &[], "", HEALTH_TIMEOUT);
        let status = check.and_then(Exchange::finish).map(|(status, _)| status);
        ejection = match &status {
            Err(error) if !is_refused(error) => ejection.or_else(|| ejections.try_acquire().ok()),
            _ => None,
        };
        let found = match status {
            Ok(200) => Health::Up,
            _ if ejection.is_some() => Health::Down,
            _ => Health::Unready,
        };
        health.send_if_modified(|health| std::mem::replace(health, found) != found);
        sleep(HEALTH_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn a_closed_port_keeps_its_streams_and_uses_no_ejection() {
        let closed = TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let gateways = [closed.local_addr(), silent.local_addr()]
            .map(|it| format!("http://{}", it.unwrap()).parse().unwrap());
        let checks = ZoneHealth::default();
        for (health, expected) in checks.of(&gateways).iter().zip([Health::Unready, Health::Down]) {
            assert_eq!(*health.clone().wait_for(|&it| it != Health::Up).await.unwrap(), expected);
        }
    }
}
