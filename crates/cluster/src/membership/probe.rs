//! Whether a node's process still runs, as far as a dial of its address can tell.

use std::io;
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
    /// Something answers and fails the handshake, as the node would with another secret or release.
    Stranger,
    /// Its name could not be looked up, so nothing was dialled.
    Unknown,
    /// Nothing takes a connection, which a firewall can cause too.
    Absent,
}

/// A node answers only a dial for its own `purpose`.
pub async fn probe(address: &str, secret: &Secret, purpose: Purpose) -> Presence {
    let is_resolved = timeout(PROBE_TIMEOUT, baton_runtime::resolves(address));
    match tokio::join!(dial(address, secret, purpose), is_resolved) {
        (Presence::Absent, Ok(false) | Err(_)) => Presence::Unknown,
        (presence, _) => presence,
    }
}

async fn dial(address: &str, secret: &Secret, purpose: Purpose) -> Presence {
    let (dial, connect) = (net::dial(address, secret, purpose), baton_runtime::connect(address));
    match tokio::join!(timeout(PROBE_TIMEOUT, dial), timeout(PROBE_TIMEOUT, connect)) {
        (Ok(Ok(_)), _) => Presence::Answers,
        (Err(_), Ok(Ok(_))) => Presence::Paused,
        (Ok(Err(error)), _) if error.kind() == io::ErrorKind::InvalidData => Presence::Stranger,
        _ => Presence::Absent,
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    /// No resolver can be asked for a label so long.
    #[tokio::test]
    async fn a_name_that_cannot_be_looked_up_is_not_taken_for_absent() {
        let address = format!("{}.invalid:1", "a".repeat(300));
        assert_ne!(
            probe(&address, &Secret::new("secret"), Purpose::Calls(1)).await,
            Presence::Absent
        );
    }

    #[tokio::test]
    async fn a_node_with_another_secret_is_not_taken_for_absent() {
        let listener = net::listen("--listen", ([127, 0, 0, 1], 0).into()).unwrap();
        let (address, purpose) = (listener.local_addr().unwrap().to_string(), Purpose::Calls(1));
        tokio::spawn(net::serve(listener, Secret::new("the secret of last year"), purpose, |_| {
            pending()
        }));
        let presence = probe(&address, &Secret::new("the secret of this year"), purpose).await;
        assert!(matches!(presence, Presence::Stranger | Presence::Paused), "{presence:?}");
    }
}
