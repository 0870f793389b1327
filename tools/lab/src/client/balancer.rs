//! Which gateway a client calls next, as a load balancer would decide it.
//!
//! A gateway that is cut off breaks no connection: it just goes silent. So where there are spares or
//! zones, each gateway has its health checked, and one that does not answer loses its connections.

use std::{cell::Cell, future::pending, rc::Rc};

use anyhow::{Result, bail};
use baton_admin::Endpoint;
use bytes::Bytes;
use http::{HeaderMap, Method, StatusCode};
use tokio::{
    sync::watch,
    task::spawn_local,
    time::{sleep, timeout},
};

use super::connections::{Connections, Protocol};
use super::zone_health::{HEALTH_INTERVAL, HEALTH_TIMEOUT, Health, ZoneHealth};
use crate::check::Outage;

/// For a run in which a gateway is to be cut off from its clients.
#[derive(Clone, Debug, Default)]
pub struct Failover {
    /// Called only while every other gateway is down.
    pub spares: Vec<Endpoint>,
    pub outages: Vec<Outage>,
    /// Every gateway is checked, though there are no spares, and one that is cut off from the other zones fails.
    pub zones: Option<ZoneHealth>,
    /// A client that gets `busy` asks again at once, and heeds no `Retry-After`.
    pub retries_busy: bool,
}

pub(super) struct Balancer {
    /// The spares come last.
    gateways: Vec<Rc<Gateway>>,
    spares_from: usize,
    turn: Cell<usize>,
}

pub(super) struct Gateway {
    pub connections: Connections,
    /// None if its health is not checked.
    health: Option<watch::Receiver<Health>>,
}

impl Balancer {
    pub fn new(
        gateways: &[Endpoint],
        Failover { spares, zones, .. }: &Failover,
        protocol: Protocol,
        turn: usize,
    ) -> Self {
        let open = |endpoint: &Endpoint, health| {
            Rc::new(Gateway { connections: Connections::new(endpoint.clone(), protocol), health })
        };
        let all = [gateways, spares].concat();
        let checked = |(index, endpoint)| match zones {
            Some(zones) => {
                let health: &watch::Receiver<_> = &zones.of(&all)[index];
                let gateway = open(endpoint, Some(health.clone()));
                spawn_local(gateway.clone().follow(health.clone()));
                gateway
            }
            None if spares.is_empty() => open(endpoint, None),
            None => {
                let (sender, health) = watch::channel(Health::Up);
                let gateway = open(endpoint, Some(health));
                spawn_local(gateway.clone().check_health(sender));
                gateway
            }
        };
        let all = all.iter().enumerate().map(checked).collect();
        Self { gateways: all, spares_from: gateways.len(), turn: turn.into() }
    }

    pub fn get(&self, gateway: usize) -> &Gateway {
        &self.gateways[gateway]
    }

    /// Round robin, among those that are up. If none is, it is among the spares, or else among all.
    pub fn next(&self) -> usize {
        let turn = self.turn.replace(self.turn.get() + 1);
        let mut chosen = 0;
        for tier in [0..self.spares_from, self.spares_from..self.gateways.len()] {
            let at = |turn| tier.start + turn % tier.len();
            if let Some(turn) = (turn..turn + tier.len()).find(|&turn| self.is_up(at(turn))) {
                self.turn.set(turn + 1);
                return at(turn);
            }
            if !tier.is_empty() {
                chosen = at(turn);
            }
        }
        chosen
    }

    /// A spare is called only while all the others are down.
    pub fn is_called(&self, gateway: usize) -> bool {
        gateway < self.spares_from || !(0..self.spares_from).any(|it| self.is_up(it))
    }

    fn is_up(&self, gateway: usize) -> bool {
        self.get(gateway).health.as_ref().is_none_or(|it| *it.borrow() == Health::Up)
    }
}

impl Gateway {
    /// Fails once the gateway is down.
    pub async fn until_down<T>(&self) -> Result<T> {
        let Some(health) = &self.health else { return pending().await };
        Box::pin(health.clone().wait_for(|&it| it == Health::Down)).await?;
        bail!("the gateway failed its health check")
    }

    /// Forgets its connections whenever another's check finds it down.
    async fn follow(self: Rc<Self>, mut health: watch::Receiver<Health>) {
        while health.changed().await.is_ok() {
            if *health.borrow() == Health::Down {
                self.connections.forget_all();
            }
        }
    }

    async fn check_health(self: Rc<Self>, health: watch::Sender<Health>) {
        loop {
            let check =
                self.connections.send(Method::GET, "/health", HeaderMap::new(), Bytes::new());
            let reply = timeout(HEALTH_TIMEOUT, check).await;
            let is_up = matches!(reply, Ok(Ok((head, _))) if head.status == StatusCode::OK);
            if !is_up {
                self.connections.forget_all();
            }
            let found = if is_up { Health::Up } else { Health::Down };
            health.send_if_modified(|health| std::mem::replace(health, found) != found);
            sleep(HEALTH_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::TcpListener,
        thread,
        time::Duration,
    };

    use tokio::task::LocalSet;

    use super::*;

    /// A gateway whose every answer has that status.
    fn gateway(status: u16) -> Endpoint {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                _ = stream.read(&mut [0; 1024]);
                _ = write!(stream, "HTTP/1.0 {status} -\r\n\r\n");
            }
        });
        endpoint
    }

    #[tokio::test]
    async fn a_spare_that_fails_its_health_check_is_not_called() {
        let (spares, zones) = ([503, 200, 503].map(gateway).into(), Some(ZoneHealth::default()));
        let failover = Failover { spares, zones, ..Failover::default() };
        let settle = async {
            let balancer = Balancer::new(&[gateway(503)], &failover, Protocol::Http1, 0);
            while [(); 3].map(|()| balancer.next()) != [2; 3] {
                sleep(HEALTH_INTERVAL).await;
            }
        };
        LocalSet::new().run_until(timeout(Duration::from_secs(30), settle)).await.unwrap();
    }
}
