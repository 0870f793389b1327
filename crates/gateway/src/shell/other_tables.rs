//! Asks the fleet's other gateways which ID table they have. Replicas with different lists may be
//! unable to see each other, but their gateways are on one list of members.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_ids::MEMORY;
use baton_protocol::table::{LeaseId, Sighting};
use baton_protocol::{Member, Role, peer};
use baton_runtime::{Driver, Link, Secret, net};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::GatewayShell;
use super::links::TO_A_GATEWAY;

/// A gateway that has just been listed may have no table yet.
const ASK_AGAIN_AFTER_MIN: Duration = Duration::from_millis(200);

/// The wait doubles up to this, which is well within a new table's first minute.
const ASK_AGAIN_AFTER_MAX: Duration = Duration::from_secs(25);

/// An ID is remembered for a second more than its minute, and a stranded gateway's exit must be seen within that.
const ASK_STRANDED_AFTER: Duration = Duration::from_millis(500);

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct OtherTables {
    driver: Driver<GatewayShell>,
    secret: Secret,
    own_address: Arc<str>,
    /// Each is dropped to tell the task that asks its address that this is no longer listed.
    askers: BTreeMap<Arc<str>, Arc<()>>,
}

impl OtherTables {
    pub fn new(own_address: Arc<str>, driver: &Driver<GatewayShell>) -> Self {
        let secret = driver.inspect(|shell| shell.secret.clone());
        Self { driver: driver.clone(), secret, own_address, askers: BTreeMap::new() }
    }

    /// Asks these members' gateways from now on, on the caller's thread.
    pub fn handle_members(&mut self, members: &[Member]) {
        let mut earlier = std::mem::take(&mut self.askers);
        let is_another = |it: &&Member| it.role == Role::Gateway && it.address != self.own_address;
        for Member { address, .. } in members.iter().filter(is_another) {
            self.askers.entry(address.clone()).or_insert_with(|| {
                earlier.remove(address).unwrap_or_else(|| {
                    let (listing, secret, driver) =
                        (Arc::new(()), self.secret.clone(), self.driver.clone());
                    tokio::spawn(keep_asking(
                        address.clone(),
                        Arc::downgrade(&listing),
                        secret,
                        driver,
                    ));
                    listing
                })
            });
        }
    }
}

/// A stranded gateway is asked even after it has left the list, since it may still be draining.
async fn keep_asking(
    address: Arc<str>,
    listing: Weak<()>,
    secret: Secret,
    driver: Driver<GatewayShell>,
) {
    let (mut wait, mut stranded_until) = (ASK_AGAIN_AFTER_MIN, Duration::ZERO);
    while listing.strong_count() > 0 || driver.now() < stranded_until {
        let asked_at = driver.now();
        if let Ok(Some((lease, sighting))) = timeout(ANSWER_WAIT_MAX, ask(&address, &secret)).await
        {
            let (tell, is_stranded) = oneshot::channel();
            driver.post(move |shell, _| {
                _ = tell.send(shell.gateway.handle_sighting(asked_at, lease, sighting));
            });
            stranded_until =
                if is_stranded.await == Ok(true) { asked_at + MEMORY } else { Duration::ZERO };
        }
        sleep(if asked_at < stranded_until { ASK_STRANDED_AFTER } else { wait }).await;
        wait = (2 * wait).min(ASK_AGAIN_AFTER_MAX);
    }
}

async fn ask(address: &str, secret: &Secret) -> Option<(LeaseId, Sighting)> {
    let connection = net::dial(address, secret, TO_A_GATEWAY).await.ok()?;
    match Link::ask_once(connection, &peer::Call::Identify).await? {
        peer::Reply::Identity { lease, table, .. } => Some((lease, table?)),
        _ => None,
    }
}
