//! One node as a process: how each role starts, and how it drains.

mod address;
mod announce;
mod args;
mod catalog;
mod config;
mod gateway;
pub mod gateway_memory;
mod ids;
pub mod log;
mod nic;
mod orphans;
mod page_path;
mod process;
mod sidecar;
mod usage_log;
mod vllm;
mod worker;

use std::time::Duration;

pub use address::Advertised;
pub use announce::{Addresses, Announcement};
pub use args::{GatewayArgs, MaxModelLen, Model, Ttft, WorkerArgs, model_name, slowdown, zone};
pub use config::with_settings;
pub use gateway::gateway;
pub use ids::{IdsArgs, TableAccess, check_ids, ids, keep_answers, lease};
pub use nic::{command as nic_command, nic};
pub use page_path::RdmaPort;
pub use process::{allow_most_files, read_secret};
pub use sidecar::{SidecarArgs, sidecar};
pub use usage_log::{LinesLost, share_streams};
pub use vllm::{check_installed, keep};
pub use worker::worker;

/// Time for a drained node's last bytes to leave, and to have their effect.
const LINGER: Duration = Duration::from_millis(250);
