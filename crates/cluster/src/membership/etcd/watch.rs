//! A gateway's copy of the list: one listing, and then its changes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use baton_protocol::Member;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::client::{Connection, Endpoint, Entry};
use super::{Attempts, DIRECTORY, Etcd};

/// Thousands of nodes may start at once, and a gateway should not redraw its topology for each.
const DELIVERY_INTERVAL: Duration = Duration::from_millis(200);

/// An etcd that has lost its data lists nobody. This is ample for the living to register again.
const GRACE: Duration = Duration::from_secs(30);

/// A watch on a server that is frozen or cut off looks just like a watch on a quiet fleet.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct List {
    /// By key. A member that the last listing lacked has the time at which its grace ends.
    members: BTreeMap<Vec<u8>, (Member, Option<Instant>)>,
    has_changed: bool,
}

impl List {
    fn start_afresh(&mut self, now: Instant) {
        self.has_changed = true;
        for (_, grace_ends) in self.members.values_mut() {
            *grace_ends = Some(now + GRACE);
        }
    }

    fn apply(&mut self, etcd: &Etcd, entries: Vec<Entry>) {
        for Entry { key, value } in entries {
            if value.is_empty() {
                self.has_changed |= self.members.remove(&key).is_some();
            } else if let Some(member) = etcd.verify(&key, &value) {
                self.members.insert(key, (member, None));
                self.has_changed = true;
            } else {
                let key = String::from_utf8_lossy(&key);
                tracing::warn!(
                    ?key,
                    "ignoring a record that is not signed with the cluster secret"
                );
            }
        }
    }

    fn take_news(&mut self, now: Instant) -> Option<Vec<Member>> {
        let count = self.members.len();
        self.members.retain(|_, (_, grace_ends)| grace_ends.is_none_or(|end| now < end));
        let has_changed = std::mem::take(&mut self.has_changed) || self.members.len() < count;
        has_changed.then(|| self.members.values().map(|(member, _)| member.clone()).collect())
    }
}

impl Etcd {
    pub(in crate::membership) async fn watch(self, mut changed: impl FnMut(Vec<Member>)) {
        let list = Mutex::new(List::default());
        let follow = async {
            let mut attempts = Attempts::new(&self.endpoints);
            loop {
                let Err(error) = self.follow(attempts.endpoint(), &list).await;
                attempts.failed(error).await;
            }
        };
        let deliver = async {
            // Until the first list has come, the node is of no use.
            let mut interval = DELIVERY_INTERVAL / 20;
            loop {
                sleep(interval).await;
                let news = list.lock().take_news(Instant::now());
                if let Some(members) = news {
                    changed(members);
                    interval = DELIVERY_INTERVAL;
                }
            }
        };
        tokio::join!(follow, deliver);
    }

    /// Every connection starts with a listing. An old revision may have been compacted away, or
    /// may mean something else to an etcd that has started again from nothing.
    async fn follow(&self, endpoint: &Endpoint, list: &Mutex<List>) -> io::Result<Infallible> {
        let mut etcd = Connection::open(endpoint).await?;
        let listing = etcd.list(DIRECTORY).await?;
        let mut watch = Connection::open(endpoint).await?.watch(DIRECTORY, &listing).await?;
        list.lock().start_afresh(Instant::now());
        list.lock().apply(self, listing.entries);

        let changes = async {
            loop {
                let entries = watch.next().await?;
                list.lock().apply(self, entries);
            }
        };
        let probes = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                etcd.contains(DIRECTORY).await?;
            }
        };
        tokio::select! {
            failure = changes => failure,
            failure = probes => failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Role;
    use baton_runtime::Secret;

    use super::*;

    #[test]
    fn a_member_missing_from_a_listing_has_its_grace_and_a_deleted_one_has_none() {
        let etcd = Etcd { endpoints: Vec::new(), secret: Secret::new("secret") };
        let member =
            |name: &str| Member { name: name.into(), role: Role::Decode, address: "".into() };
        let put =
            |name| Entry { key: etcd.key(&member(name)).into(), value: etcd.record(&member(name)) };
        let (mut list, now) = (List::default(), Instant::now());
        assert_eq!(list.take_news(now), None);
        list.apply(&etcd, vec![put("back"), put("deleted"), put("missing")]);

        list.start_afresh(now);
        list.apply(&etcd, vec![put("back"), Entry { value: Vec::new(), ..put("deleted") }]);
        assert_eq!(list.take_news(now), Some(vec![member("back"), member("missing")]));
        assert_eq!(list.take_news(now + GRACE / 2), None);
        assert_eq!(list.take_news(now + GRACE), Some(vec![member("back")]));
    }
}
