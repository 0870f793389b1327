//! What an operator chooses about RDMA.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};

use super::ports::{Choice, DeviceName};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    /// None if only one port is up.
    pub device: Option<DeviceName>,
    pub gid_index: Option<u8>,
    pub reach: Reach,
    /// Take the error state for proof, and wait for no flush. Only the probe can ask for this, over
    /// a pool of its own, to show that it can fail.
    #[serde(default)]
    pub(crate) skips_flush: bool,
    /// For a NIC, what its worker made of `device` and `gid_index`.
    #[serde(default)]
    pub(crate) choice: Option<Choice>,
}

/// What a sender can write while its ticket is open.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString,
)]
#[strum(serialize_all = "lowercase", parse_err_ty = String, parse_err_fn = no_such_reach)]
pub enum Reach {
    /// That ticket's pages, which are registered for its lane alone.
    #[default]
    Ticket,
    /// Any page. The pool is registered once, and the sender is trusted.
    Pool,
}

impl Settings {
    pub fn new(device: Option<DeviceName>, gid_index: Option<u8>, reach: Reach) -> Self {
        Self { device, gid_index, reach, skips_flush: false, choice: None }
    }

    pub(super) fn device_name(&self) -> Option<&str> {
        let chosen = self.choice.as_ref().map(|it| &*it.device);
        chosen.or(self.device.as_ref().map(|it| &*it.name))
    }
}

fn no_such_reach(_: &str) -> String {
    "must be `ticket` or `pool`".into()
}
