//! A line of JSON for each request that failed or was not good, so that it can be found in the nodes' logs.

use std::{fs::File, io::Write, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;

use crate::{
    client::Target,
    record::{Connection, Fate, Record},
    score::{is_served, judge},
};

/// Its clones write to one file.
#[derive(Clone, Debug)]
pub struct MissLog(Arc<File>);

impl MissLog {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("--misses {}", path.display()))?;
        Ok(Self(file.into()))
    }

    /// Takes any request that has ended. Times are in seconds from the start of the run.
    pub(crate) fn add(&self, record: &Record, id: impl FnOnce() -> String, target: &Target) {
        let miss = judge(record).and_then(Result::err);
        let is_wrong = record.flaws().next().is_some();
        let was_only_refused = record.fate() == Fate::Busy && record.failure().is_none();
        let has_failed = is_wrong || !(is_served(record) || was_only_refused);
        if !has_failed && miss.is_none() && record.failure().is_none() {
            return;
        }
        let describe = |it: &Connection| {
            json!({
                "gateway": target.endpoints().nth(it.gateway).map(|it| &it.host),
                "sent": seconds(it.sent),
                "first_token": it.first_token.map(seconds),
                "ended": seconds(it.ended),
                "tokens": [it.resumed_at, it.position()],
                "longest_gap": [seconds(it.longest_gap.began), seconds(it.longest_gap.length)],
                "outcome": format!("{:?}", it.outcome),
                "error": it.error,
                "flaw": it.flaw,
            })
        };
        let line = json!({
            "id": id(),
            "failed": has_failed,
            "miss": miss,
            "due": seconds(record.due),
            "class": record.class,
            "model": record.model,
            "prompt_tokens": record.prompt_tokens,
            "cached_tokens": record.cached_tokens,
            "max_tokens": record.max_tokens,
            "tries": Vec::from_iter(record.connections.iter().map(describe)),
        });
        // One write, so that the threads' lines do not mix.
        if let Err(error) = (&*self.0).write_all(format!("{line}\n").as_bytes()) {
            eprintln!("--misses: {error}: {line}");
        }
    }
}

fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1000.0
}
