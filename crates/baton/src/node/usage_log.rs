//! How a gateway's process opens its usage log, and finishes it.

use std::future::pending;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use baton_gateway::Code;
use baton_protocol::table::LeaseId;
use baton_usage::UsageLog;
use rustix::fs::{OFlags, Stat, fcntl_getfl, fcntl_setfl, fstat, stat};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use super::GatewayArgs;

/// An error that a process's exit status tells from any other.
#[derive(Debug, derive_more::Display)]
pub struct LinesLost(pub String);

impl LinesLost {
    /// `EX_IOERR`.
    pub const STATUS: u8 = 74;
}

/// The numbers of this process's standard streams that are that file. They are made to append, or
/// their writes would land on its lines.
pub fn share_streams(path: &Path) -> Vec<i32> {
    let identity = |it: Stat| (it.st_dev, it.st_ino);
    let (output, error, mut shared) = (io::stdout(), io::stderr(), Vec::new());
    for stream in [output.as_fd(), error.as_fd()] {
        if stat(path).is_ok_and(|it| fstat(stream).map(identity) == Ok(identity(it))) {
            _ = fcntl_getfl(stream).and_then(|it| fcntl_setfl(stream, it | OFlags::APPEND));
            shared.push(stream.as_raw_fd());
        }
    }
    shared
}

pub(super) fn open(args: &GatewayArgs, name: &str, lease: LeaseId) -> Result<Option<UsageLog>> {
    let Some(path) = &args.usage_log else { return Ok(None) };
    share_streams(path);
    // At a limit on the size of files, a write must fail as on a full disk, and not end the process.
    _ = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
    let log = UsageLog::open(path, name, &lease.to_string(), args.usage_log_buffer.get() as usize);
    log.map(Some).with_context(|| format!("--usage-log {}", path.display()))
}

/// Resolves on SIGQUIT, which stops a gateway with no drain but lets it finish its usage log.
pub(super) fn quit_signal(has_usage_log: bool) -> Result<impl Future<Output = ()>> {
    let quit = has_usage_log.then(|| signal(SignalKind::quit())).transpose()?;
    Ok(async {
        match quit {
            Some(mut quit) => _ = quit.recv().await,
            None => pending().await,
        }
    })
}

/// Ends the connections that the exit will cut, and waits until every line is on disk.
pub(super) async fn flush(log: Option<UsageLog>, limit: Duration) -> Result<()> {
    let Some(log) = log else { return Ok(()) };
    log.end_all(Code::Unavailable.as_str());
    if let Some(trouble) = log.trouble() {
        tracing::warn!(lines = log.lines_waiting(), "the exit is waiting, since {trouble}");
    }
    let stored = async {
        while log.lines_waiting() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(limit, stored).await.map_err(|_| {
        let why = log.trouble().unwrap_or("the usage log's disk is too slow".into());
        anyhow!(LinesLost(format!("{why}: its last {} lines are lost", log.lines_waiting())))
    })
}
