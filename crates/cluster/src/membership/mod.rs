//! Who is in the fleet.
//!
//! The list says whom to dial. Gateways judge health from their own links, and no request ever waits
//! for it.

mod disk;
mod etcd;
mod file;
mod probe;

use std::path::PathBuf;
use std::time::Duration;

use baton_protocol::Member;

pub use etcd::{Etcd, Record, Registration, Servers};
pub use probe::{Presence, probe};

/// Until its first list has come a gateway is of no use, so it looks often.
const FIRST_LIST_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub enum Membership {
    /// A JSON array of members, which somebody else keeps up to date.
    File(PathBuf),
    /// Each node lists itself.
    Etcd(Etcd),
}

impl Membership {
    /// Calls `changed` with the whole list, first when it is known and then whenever it changes.
    pub async fn watch(self, changed: impl FnMut(Vec<Member>) + Send) {
        match self {
            Self::File(path) => file::watch(&path, changed).await,
            Self::Etcd(etcd) => etcd.watch(changed).await,
        }
    }
}
