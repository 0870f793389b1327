//! Members listed in a file.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use baton_protocol::Member;
use tokio::time::sleep;

use super::FIRST_LIST_INTERVAL;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) async fn watch(path: &Path, mut changed: impl FnMut(Vec<Member>)) {
    let mut seen = None;
    loop {
        let version = fs::metadata(path).ok().map(|file| (file.ino(), file.modified().ok()));
        if version.is_some() && version != seen {
            seen = version;
            match read(path) {
                Ok(members) => changed(members),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "keeping the last list of members");
                }
            }
        }
        sleep(if seen.is_some() { POLL_INTERVAL } else { FIRST_LIST_INTERVAL }).await;
    }
}

fn read(path: &Path) -> io::Result<Vec<Member>> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}
