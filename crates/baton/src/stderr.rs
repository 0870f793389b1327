//! Standard error for a process that must not wait. If nobody reads it, lines are lost, and the
//! fleet goes on serving.

use std::io;
use std::sync::LazyLock;

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

const QUEUED_LINES_MAX: usize = 1024;

static QUEUE: LazyLock<(NonBlocking, WorkerGuard)> = LazyLock::new(|| {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES_MAX);
    queue.lossy(true).thread_name("log").finish(io::stderr())
});

/// Each write is kept or lost as a whole, so it should be a whole line.
pub fn writer() -> NonBlocking {
    QUEUE.0.clone()
}
