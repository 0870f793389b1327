//! Who is in the fleet.
//!
//! The list says whom to dial, and which gateways have been retired. Gateways judge health from their
//! own links, and no request ever waits for it.

mod disk;
mod etcd;
mod file;
mod names;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use baton_protocol::Member;

pub use etcd::{Etcd, Record, Registration, Servers};
pub use names::{Holder, Namesakes, Tenure};

/// Until its first list has come a gateway is of no use, so it looks often.
const FIRST_LIST_INTERVAL: Duration = Duration::from_millis(10);

/// After a longer wait to write a retirement, what the writer had found out before it is too old.
const STALE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub enum Membership {
    /// A JSON array of members, which somebody else keeps up to date.
    File(PathBuf),
    /// Each node lists itself.
    Etcd(Etcd),
}

impl Membership {
    pub async fn list(&self) -> io::Result<Vec<Member>> {
        match self {
            Self::File(path) => {
                let path = path.clone();
                disk::run(move || file::read(&path)).await
            }
            Self::Etcd(etcd) => etcd.list().await,
        }
    }

    /// Waits for etcd. A file may be written only once its nodes have started, and until then is empty.
    pub async fn wait_for_list(&self) -> Vec<Member> {
        match self {
            Self::File(_) => self.list().await.unwrap_or_default(),
            Self::Etcd(etcd) => etcd.wait_for_list().await,
        }
    }

    /// Records that this life of a gateway is over. False if it waited so long that the caller must
    /// make sure of that again.
    pub async fn retire(&self, gateway: &Member) -> io::Result<bool> {
        match self {
            Self::File(path) => {
                file::replace(path, &Member { address: Member::RETIRED.into(), ..gateway.clone() })
            }
            Self::Etcd(etcd) => etcd.retire(gateway).await,
        }
    }

    /// Calls `changed` with the whole list, first when it is known and then whenever it changes.
    pub async fn watch(self, changed: impl FnMut(Vec<Member>) + Send) {
        match self {
            Self::File(path) => file::watch(&path, changed).await,
            Self::Etcd(etcd) => etcd.watch(changed).await,
        }
    }
}
