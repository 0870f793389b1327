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
        let checked = |(index, endpoint)| match zones {
            Some(zones) => {
                let health: &watch::Receiver<_> = &zones.of(gateways)[index];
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
        let all = gateways.iter().enumerate().map(checked);
        let all = all.chain(spares.iter().map(|it| open(it, None))).collect();
        Self { gateways: all, spares_from: gateways.len(), turn: turn.into() }
    }

    pub fn get(&self, gateway: usize) -> &Gateway {
        &self.gateways[gateway]
    }

    /// Round robin.
    pub fn next(&self) -> usize {
        let turn = self.turn.replace(self.turn.get() + 1);
        let mut turns = turn..turn + self.spares_from;
        if let Some(turn) = turns.find(|turn| self.is_up(turn % self.spares_from)) {
            self.turn.set(turn + 1);
            return turn % self.spares_from;
        }
        match self.gateways.len() - self.spares_from {
            0 => turn % self.spares_from,
            spares => self.spares_from + turn % spares,
        }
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
