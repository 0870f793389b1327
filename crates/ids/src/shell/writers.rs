//! The threads that write a replica's disk, so that its own thread never waits for one.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use baton_runtime::{Driver, Mutex};
use serde::Deserialize;

use super::ReplicaShell;
use crate::disk::{Directory, Kind, Write};

const FAULT_POLL: Duration = Duration::from_millis(2);

/// The last fault that was injected, and when.
type Fault = Arc<Mutex<Option<(DiskFault, Instant)>>>;

/// Each thread has one write at a time.
pub(super) struct Writers {
    log: SyncSender<Write>,
    snapshots: SyncSender<Write>,
    fault: Fault,
}

/// The threads, before they have a replica to report to.
pub(super) struct Threads([(&'static str, Receiver<Write>); 2], Fault);

/// Makes every sync take `sync_ms`, for the next `for_ms`. One that would take longer hangs until then.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DiskFault {
    sync_ms: u64,
    for_ms: u64,
}

impl Writers {
    pub fn new() -> (Self, Threads) {
        let [(log, logs), (snapshots, chunks)] = [sync_channel(1), sync_channel(1)];
        let writers = Self { log, snapshots, fault: Fault::default() };
        let threads = Threads([("log", logs), ("snapshots", chunks)], writers.fault.clone());
        (writers, threads)
    }

    pub fn submit(&self, write: Write) {
        let writer = if write.kind() == Kind::Log { &self.log } else { &self.snapshots };
        // One that has failed is gone, and never asked again.
        writer.try_send(write).expect("it has ended its last write");
    }

    pub fn slow_down(&self, fault: DiskFault) {
        *self.fault.lock() = Some((fault, Instant::now()));
    }
}

impl Threads {
    /// The future resolves once a write has failed.
    pub fn start(
        self,
        directory: Arc<Directory>,
        driver: &Driver<ReplicaShell>,
    ) -> io::Result<impl Future<Output = io::Error> + use<>> {
        let (failed, mut failures) = tokio::sync::mpsc::channel(1);
        for (name, writes) in self.0 {
            let (fault, directory) = (self.1.clone(), directory.clone());
            let (driver, failed) = (driver.clone(), failed.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                for write in writes {
                    suffer(&fault);
                    let written = match directory.write(&write) {
                        Ok(written) => written,
                        Err(error) => return drop(failed.try_send(error)),
                    };
                    driver.post(move |shell, now| shell.replica.handle_written(now, written));
                }
            })?;
        }
        Ok(async move { failures.recv().await.expect("the replica keeps its writers") })
    }
}

fn suffer(fault: &Fault) {
    let began = Instant::now();
    let is_slow = |(DiskFault { sync_ms, for_ms }, since): (DiskFault, Instant)| {
        began.elapsed() < Duration::from_millis(sync_ms)
            && since.elapsed() < Duration::from_millis(for_ms)
    };
    while { *fault.lock() }.is_some_and(is_slow) {
        thread::sleep(FAULT_POLL);
    }
}
