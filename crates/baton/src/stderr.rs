//! Standard error for a process that must not wait. If nobody reads it, lines are lost, and the
//! fleet goes on serving.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

const QUEUED_LINES_MAX: usize = 1024;

static QUEUE: LazyLock<SyncSender<Vec<u8>>> = LazyLock::new(|| {
    let (queue, lines) = mpsc::sync_channel::<Vec<u8>>(QUEUED_LINES_MAX);
    let write = || lines.into_iter().for_each(|line| _ = io::stderr().write_all(&line));
    _ = thread::Builder::new().name("log".into()).spawn(write);
    queue
});

pub fn write_line(line: impl Into<Vec<u8>>) {
    _ = QUEUE.try_send(line.into());
}

/// [`write_line`] for `tracing`, which writes a whole line at a time.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        write_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
