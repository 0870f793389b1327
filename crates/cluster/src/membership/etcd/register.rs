//! Keeps one node's record in etcd, whatever happens to etcd.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use baton_protocol::Member;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::client::{Connection, Lease};
use super::{Endpoint, Etcd, Rota, jittered};

/// It can be long, because it only tidies up: gateways see a death on their own links.
const LEASE_LIFETIME: Duration = Duration::from_secs(20);
const RENEWAL_INTERVAL_MAX: Duration = Duration::from_secs(6);

/// A record can be deleted from under a living lease, so it is looked for now and then.
const RENEWALS_PER_CHECK: u32 = 4;

const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

/// A node's place in the list.
pub struct Registration {
    leave: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Registration {
    /// Takes the record out. If etcd does not answer soon, that is left to the lease.
    pub async fn leave(self) {
        drop(self.leave);
        _ = timeout(LEAVE_TIMEOUT, self.task).await;
    }
}

impl Etcd {
    /// Returns at once: a node that gateways already know must serve while etcd is down.
    pub fn register(self, me: Member, admin: String) -> Registration {
        let (leave, leaving) = oneshot::channel();
        let task = tokio::spawn(async move {
            let (mut rota, mut lease) = (Rota::new(&self.servers.endpoints), None);
            let stay = async {
                loop {
                    let Err(error) =
                        self.stay_listed(rota.endpoint(), &me, &admin, &mut lease).await;
                    rota.failed(error).await;
                }
            };
            tokio::select! {
                _ = leaving => {}
                () = stay => {}
            }
            // A successor of the same name has put the record under its own lease, and keeps it.
            if let Some((lease, _)) = lease
                && let Ok(mut etcd) = Connection::open(&self.servers, rota.endpoint()).await
            {
                _ = etcd.revoke(&lease).await;
            }
        });
        Registration { leave, task }
    }

    /// `held`: the lease, and the record that has been put under it.
    async fn stay_listed(
        &self,
        endpoint: &Endpoint,
        me: &Member,
        admin: &str,
        held: &mut Option<(Lease, Vec<u8>)>,
    ) -> io::Result<Infallible> {
        let (mut etcd, key) = (Connection::open(&self.servers, endpoint).await?, self.key(me));
        let (mut renewals, mut secrets) = (0, self.secret.changes());
        loop {
            let record = self.record(me, admin);
            let is_listed = match held {
                Some((lease, put)) if *put == record => {
                    etcd.renew(lease).await?
                        && (renewals % RENEWALS_PER_CHECK != 0 || etcd.contains(&key).await?)
                }
                _ => false,
            };
            if !is_listed {
                let (lease, put) = held.insert((etcd.grant(LEASE_LIFETIME).await?, Vec::new()));
                etcd.put(&key, &record, lease).await?;
                *put = record;
                tracing::debug!(%endpoint, "registered");
            }
            renewals += 1;
            _ = timeout(jittered(RENEWAL_INTERVAL_MAX), secrets.changed()).await;
        }
    }
}
