//! The buffer between a gateway's connections and the disk, and the two threads that serve it.
//!
//! One thread reads the open connections when they are due, and the other stores lines. Only that
//! one ever waits for the disk, and it holds no lock meanwhile. A line leaves the buffer once it is
//! synced. The buffer takes every line even when it is full: it is new requests that must stop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use baton_runtime::{Metrics, Mutex};

use crate::file::LogFile;
use crate::line::Event;
use crate::reading::{Connection, Reading};

/// This leaves half a second for the line to be on disk within 10 s of the last one.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(9500);

/// How long each thread sleeps between its rounds. All lines of that time share one sync.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);

/// No more are made or taken under the lock at a time, or stored in one write.
const BATCH_LINES_MAX: usize = 4096;

/// A write that has taken this long is reported.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// Clones share one log. Its threads end once the last has gone.
#[derive(Clone)]
pub struct UsageLog(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// How many lines have ever been queued, and how many of them are on disk.
    lines_made: AtomicU64,
    lines_stored: AtomicU64,
    lines_max: usize,
}

#[derive(Default)]
struct State {
    connections_begun: u64,
    open: BTreeMap<u64, Arc<Connection>>,
    /// When each is to be read next, soonest first. Some have ended since.
    due: VecDeque<(Instant, u64)>,
    /// Those to be read just before the next write. So a stalled disk makes them no lines.
    hurried: BTreeSet<u64>,
    queue: VecDeque<Reading>,
    disk: Disk,
}

#[derive(Default)]
enum Disk {
    #[default]
    Idle,
    WritingSince(Instant),
    Failing(String),
}

impl UsageLog {
    /// Opens the file, or creates it. `process` is a name that no other run of a gateway has.
    pub fn open(path: &Path, gateway: &str, process: &str, lines_max: usize) -> io::Result<Self> {
        let mut file = LogFile::open(path)?;
        let (lines_made, lines_stored) = (AtomicU64::new(0), AtomicU64::new(0));
        let shared =
            Arc::new(Shared { state: Mutex::default(), lines_made, lines_stored, lines_max });
        let (gateway, process) = (gateway.to_owned(), process.to_owned());
        repeat("usage-clock", Arc::downgrade(&shared), |it| while it.read_due(Instant::now()) {})?;
        repeat("usage-disk", Arc::downgrade(&shared), move |it| {
            while it.store_batch(&mut file, &gateway, &process) {}
            file.close_if_removed();
        })?;
        Ok(Self(shared))
    }

    /// Whether new requests must be refused.
    pub fn is_full(&self) -> bool {
        self.lines_waiting() >= self.0.lines_max
    }

    /// How many lines are not yet on disk.
    pub fn lines_waiting(&self) -> usize {
        let stored = self.lines_stored();
        (self.lines_made() - stored) as usize
    }

    /// Every line so far is on disk once [`Self::lines_stored`] has reached this.
    pub fn lines_made(&self) -> u64 {
        self.0.lines_made.load(SeqCst)
    }

    pub fn lines_stored(&self) -> u64 {
        self.0.lines_stored.load(SeqCst)
    }

    /// What an operator should know, if the disk is not keeping up.
    pub fn trouble(&self) -> Option<String> {
        match &self.0.state.lock().disk {
            Disk::Failing(error) => Some(format!("the usage log cannot be written: {error}")),
            Disk::WritingSince(since) if since.elapsed() > STALLED_AFTER => {
                Some("a write to the usage log is stuck".into())
            }
            _ => self.is_full().then(|| "the usage log's disk is too slow".into()),
        }
    }

    /// Logs the end of every connection that is still open, since the process is about to exit.
    pub fn end_all(&self, outcome: &'static str) {
        let open = Vec::from_iter(self.0.state.lock().open.keys().copied());
        open.into_iter().for_each(|number| self.end(number, outcome));
    }

    #[rustfmt::skip]
    pub fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("usage_lines_waiting", "Lines of the usage log that are not yet on disk", self.lines_waiting());
        metrics.gauge("usage_log_stalled", "Whether writes to the usage log fail, are stuck, or are too slow", u8::from(self.trouble().is_some()));
        metrics.gauge("usage_log_full", "Whether new requests are refused, since too many lines are waiting", u8::from(self.is_full()));
    }

    pub(crate) fn begin(&self, numbered: impl FnOnce(u64) -> Connection) -> Arc<Connection> {
        let mut state = self.0.state.lock();
        state.connections_begun += 1;
        let connection = Arc::new(numbered(state.connections_begun));
        state.open.insert(connection.number, connection.clone());
        state.due.push_back((Instant::now() + PROGRESS_INTERVAL, connection.number));
        self.0.push(&mut state, Reading::take(&connection, Event::First, None));
        connection
    }

    /// Gives the connection a line in the next write.
    pub(crate) fn hurry(&self, number: u64) {
        self.0.state.lock().hurried.insert(number);
    }

    pub(crate) fn end(&self, number: u64, outcome: &'static str) {
        let mut state = self.0.state.lock();
        state.hurried.remove(&number);
        if let Some(connection) = state.open.remove(&number) {
            self.0.push(&mut state, Reading::take(&connection, Event::End, Some(outcome)));
        }
    }
}

impl Shared {
    fn push(&self, state: &mut State, reading: Reading) {
        state.queue.push_back(reading);
        self.lines_made.fetch_add(1, SeqCst);
    }

    /// Makes a batch of the lines that are due. Returns whether more may be.
    fn read_due(&self, now: Instant) -> bool {
        let mut state = self.state.lock();
        for _ in 0..BATCH_LINES_MAX {
            let Some((_, number)) = state.due.pop_front_if(|(due, _)| *due <= now) else {
                return false;
            };
            if let Some(connection) = state.open.get(&number) {
                let reading = Reading::take(connection, Event::Progress, None);
                self.push(&mut state, reading);
                state.due.push_back((now + PROGRESS_INTERVAL, number));
            }
        }
        true
    }

    /// Stores a batch of lines, however many tries that takes. Returns whether more may be waiting.
    fn store_batch(&self, file: &mut LogFile, gateway: &str, process: &str) -> bool {
        let mut state = self.state.lock();
        while state.queue.len() < BATCH_LINES_MAX
            && let Some(number) = state.hurried.pop_first()
        {
            if let Some(connection) = state.open.get(&number) {
                let reading = Reading::take(connection, Event::Progress, None);
                self.push(&mut state, reading);
            }
        }
        let lines = state.queue.len().min(BATCH_LINES_MAX);
        if lines == 0 {
            return false;
        }
        let batch = Vec::from_iter(state.queue.drain(..lines));
        state.disk = Disk::WritingSince(Instant::now());
        drop(state);

        batch.into_iter().for_each(|it| it.write(gateway, process, file.unstored()));
        while let Err(error) = file.store() {
            let failing = Disk::Failing(error.to_string());
            let earlier = std::mem::replace(&mut self.state.lock().disk, failing);
            if !matches!(earlier, Disk::Failing(_)) {
                tracing::error!(%error, "cannot write the usage log: its lines wait in memory");
            }
            thread::sleep(ROUND_INTERVAL);
        }
        let earlier = std::mem::take(&mut self.state.lock().disk);
        if matches!(earlier, Disk::Failing(_)) {
            tracing::info!("the usage log is being written again");
        }
        self.lines_stored.fetch_add(lines as u64, SeqCst);
        lines == BATCH_LINES_MAX
    }
}

fn repeat(
    name: &str,
    shared: Weak<Shared>,
    mut round: impl FnMut(&Shared) + Send + 'static,
) -> io::Result<()> {
    let rounds = move || {
        while shared.upgrade().map(|it| round(&it)).is_some() {
            thread::sleep(ROUND_INTERVAL);
        }
    };
    thread::Builder::new().name(name.into()).spawn(rounds).map(drop)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_log_with_no_line_to_write_closes_a_file_that_has_been_removed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("usage");
        let _log = UsageLog::open(&path, "gateway", "process", 100).unwrap();
        fs::remove_file(&path).unwrap();
        let removed = format!("{} (deleted)", path.display());
        let is_open = || {
            let mut files = fs::read_dir("/proc/self/fd").unwrap().flatten();
            files.any(|it| fs::read_link(it.path()).is_ok_and(|it| it == Path::new(&removed)))
        };
        let deadline = Instant::now() + Duration::from_secs(20);
        while is_open() {
            assert!(Instant::now() < deadline, "the removed file is still open");
            thread::sleep(ROUND_INTERVAL);
        }
    }
}
