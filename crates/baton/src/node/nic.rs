//! A NIC's process, which its decode node starts.

use std::env;
use std::process::Stdio;

use anyhow::Result;
use clap::ValueEnum;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use super::log;
use super::process::run;

pub fn nic() -> Result<()> {
    let format = env::var("BATON_LOG_FORMAT").ok();
    let format = format.and_then(|format| log::Format::from_str(&format, false).ok());
    log::start(&env::var("BATON_NAME").unwrap_or_default(), format.unwrap_or_default());
    run(true, async {
        // A supervisor may signal a whole group. The NIC must serve until its decode has drained.
        let _ignored = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        Ok(baton_transport::process::run().await?)
    })
}

/// Runs [`nic`], which will log under this name and in this format.
pub fn command(name: &str, log_format: log::Format) -> Command {
    // This very program, even if an upgrade has replaced its file since.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("baton").arg("nic").stdout(Stdio::null());
    let log_format = log_format.to_possible_value().expect("no format is hidden");
    command.envs([("BATON_NAME", name), ("BATON_LOG_FORMAT", log_format.get_name())]);
    command
}
