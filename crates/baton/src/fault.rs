//! `baton fault`: makes the NICs of a running fleet misbehave.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::{Fleet, NicFault, NicFaultKind, Node};

use crate::state_dir;

#[derive(clap::Args)]
pub struct Args {
    /// What goes wrong.
    kind: NicFaultKind,

    /// How long the fault lasts. This command does not wait for that. `0s` ends it now.
    #[arg(long = "for", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = humantime::parse_duration)]
    duration: Duration,

    /// The longest random delay, such as `50ms`. [default: 20ms]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    up_to: Option<Duration>,

    /// Only this worker, instead of all of them.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,

    /// The directory that `baton up` was given.
    #[arg(long, value_name = "DIR", default_value_os_t = state_dir::default_path())]
    state_dir: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let fleet = Fleet::attach(&args.state_dir)
        .context("no fleet is running there (start one with `baton up --faults`)")?;
    let mut nodes = fleet.nodes()?;
    nodes.retain(|node| node.role.is_worker());
    if let Some(name) = &args.node {
        nodes.retain(|node| node.name == *name);
        ensure!(!nodes.is_empty(), "--node {name}: the fleet has no worker of that name");
    }
    inject(&nodes, NicFault { kind: args.kind, lasts: args.duration, up_to: args.up_to })
}

/// All at once, so that a frozen node neither delays the others nor spares them.
pub fn inject(nodes: &[Node], fault: NicFault) -> Result<()> {
    thread::scope(|scope| {
        let calls: Vec<_> = nodes.iter().map(|node| scope.spawn(|| node.inject(fault))).collect();
        calls.into_iter().try_for_each(|call| call.join().expect("a call does not panic"))
    })
}
