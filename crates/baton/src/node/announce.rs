//! How a node tells its supervisor what port 0 turned into: a line of JSON on standard output.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::process;

use serde::{Deserialize, Serialize};
use serde_json::json;

/// Where a node listens.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Addresses {
    pub listen: SocketAddr,
    pub admin: SocketAddr,
    /// Only a gateway has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// Only a worker has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nic: Option<SocketAddr>,
}

impl Addresses {
    /// The flags that make a node listen here.
    pub fn flags(self) -> impl Iterator<Item = String> {
        let flags = [
            ("--listen", Some(self.listen)),
            ("--admin", Some(self.admin)),
            ("--http", self.http),
            ("--nic-listen", self.nic),
        ];
        flags.into_iter().filter_map(|(flag, address)| Some(format!("{flag}={}", address?)))
    }
}

/// A node makes one once its ports are bound, and another whenever it replaces its NIC.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    #[serde(flatten)]
    pub addresses: Addresses,
    pub nic_pid: Option<u32>,
    /// The process that ends its vLLM when it dies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keeper_pid: Option<u32>,
}

impl Announcement {
    pub(super) fn tell_supervisor(self) {
        // A supervisor that has gone before this node could ask to die with it is noticed here.
        if writeln!(io::stdout(), "{}", json!(self)).is_err() {
            process::exit(1);
        }
    }
}
