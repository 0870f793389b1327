//! Whether a node's process still runs, as far as a dial of its address can tell.

use std::time::Duration;

use baton_runtime::{Purpose, Secret, net};
use tokio::time::timeout;

/// Time for a busy process to answer, or for TCP to send a lost packet again.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Answers,
    /// Connections are accepted and never answered, as a paused process's are.
    Paused,
    /// Nothing accepts a connection, which a firewall can cause too. Or another program does.
    Absent,
}

/// A node answers only a dial for its own `purpose`.
pub async fn probe(address: &str, secret: &Secret, purpose: Purpose) -> Presence {
    let (dial, connect) = (net::dial(address, secret, purpose), baton_runtime::connect(address));
    match tokio::join!(timeout(PROBE_TIMEOUT, dial), timeout(PROBE_TIMEOUT, connect)) {
        (Ok(Ok(_)), _) => Presence::Answers,
        (Err(_), Ok(Ok(_))) => Presence::Paused,
        _ => Presence::Absent,
    }
}
