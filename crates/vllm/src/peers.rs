//! The links that a sidecar has opened to others, on real sockets.

use std::sync::Arc;
use std::time::Duration;

use baton_cluster::{Callee, Callers};
use baton_protocol::{Call, Reply};
use baton_runtime::{Driver, Link, Pump, Purpose, Secret, net};
use rustc_hash::FxHashMap;
use tokio::task::AbortHandle;

use crate::action::member_at;

/// A shell that has a sidecar.
pub trait Dialler: Callee {
    fn peers(&mut self) -> &mut Peers;

    fn reply(&mut self, now: Duration, from: &str, reply: Reply);

    fn link_lost(&mut self, now: Duration, peer: &str, error: &str);
}

pub struct Peers {
    links: FxHashMap<Arc<str>, (Link, Option<AbortHandle>)>,
    /// Those that have been opened, and not yet dialled.
    new: Vec<(Arc<str>, Pump)>,
    secret: Secret,
}

impl Peers {
    pub fn new(secret: Secret) -> Self {
        Self { links: FxHashMap::default(), new: Vec::new(), secret }
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }

    /// Calls wait on the link until it has been [dialled](Peers::dial).
    pub fn open(&mut self, peer: Arc<str>) {
        let (link, pump) = Link::new();
        self.links.insert(peer.clone(), (link, None));
        self.new.push((peer, pump));
    }

    pub fn dial(&mut self, driver: &Driver<impl Dialler>) {
        while let Some((peer, pump)) = self.new.pop() {
            self.dial_one(peer, pump, driver.clone());
        }
    }

    fn dial_one(&mut self, peer: Arc<str>, pump: Pump, driver: Driver<impl Dialler>) {
        let (secret, key) = (self.secret.clone(), peer.clone());
        let task = tokio::spawn(async move {
            let deliver = |replies: Vec<Reply>| {
                driver.with(|shell, now| {
                    for reply in replies {
                        shell.callers().received.add_reply(&reply);
                        shell.reply(now, &peer, reply);
                    }
                });
            };
            let member = member_at(&peer);
            let error =
                match net::dial(&member.address, &secret, Purpose::Calls(member.id().0)).await {
                    Ok(connection) => pump.run(connection, deliver).await,
                    Err(error) => error,
                };
            driver.with(|shell, now| {
                shell.peers().links.remove(&peer);
                shell.link_lost(now, &peer, &error.to_string());
            });
        });
        self.links.entry(key).and_modify(|it| it.1 = Some(task.abort_handle()));
    }

    /// It is dropped if there is no such link.
    pub fn call(&mut self, peer: &str, call: &Call, callers: &mut Callers) {
        if let Some((link, _)) = self.links.get(peer) {
            callers.sent.add_call(call);
            link.send(call);
        }
    }

    pub fn hang_up(&mut self, peer: &str) {
        self.links.remove(peer).and_then(|it| it.1).inspect(AbortHandle::abort);
    }
}
