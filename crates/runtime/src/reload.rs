//! Settings that live in a file, and may change while a node runs.

use std::path::Path;
use std::time::Duration;

use tokio::fs;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

/// The text is compared, and not its time, because Kubernetes swaps a link to a directory.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Never returns. Gives `apply` the file's text at once, on SIGHUP, and whenever it changes. If
/// `apply` fails it must have changed nothing, and its reason must not quote the text.
pub async fn follow(path: &Path, mut apply: impl FnMut(&str) -> Result<(), String>) {
    let mut hang_up = signal(SignalKind::hangup()).expect("the runtime handles signals");
    let mut seen = None;
    loop {
        let text = fs::read_to_string(path).await.map_err(|error| error.to_string());
        if seen.as_ref() != Some(&text) {
            let path = path.display();
            match text.clone().and_then(|text| apply(&text)) {
                Ok(()) => tracing::info!(%path, "read"),
                Err(error) => tracing::warn!(%path, error, "keeping the old settings"),
            }
        }
        let is_unasked = timeout(POLL_INTERVAL, hang_up.recv()).await.is_err();
        seen = is_unasked.then_some(text);
    }
}
