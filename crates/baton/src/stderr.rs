//! Standard error for a process that must not wait. If nobody reads it, lines are lost, and the
//! fleet goes on serving.

use std::io::{self, Write};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

const QUEUED_LINES_MAX: usize = 1024;

const LAST_WRITE_PATIENCE: Duration = Duration::from_secs(5);

static QUEUE: LazyLock<(NonBlocking, WorkerGuard)> = LazyLock::new(|| {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES_MAX);
    queue.lossy(true).thread_name("log").finish(io::stderr())
});

/// Each write is kept or lost as a whole, so it should be a whole line.
pub fn writer() -> NonBlocking {
    QUEUE.0.clone()
}

/// For a process that is about to exit. It waits for the write, but not for ever.
pub fn write_last(text: &str) {
    let write = |text: &str| _ = io::stderr().write_all(text.as_bytes());
    let ((done, is_done), copy) = (mpsc::sync_channel(1), text.to_owned());
    match thread::Builder::new().spawn(move || {
        write(&copy);
        done.send(())
    }) {
        Ok(_) => _ = is_done.recv_timeout(LAST_WRITE_PATIENCE),
        Err(_) => write(text),
    }
}
