//! `baton fault`: makes the NICs of a running fleet misbehave.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use hyper::{Method, StatusCode};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::{
    admin,
    state_dir::{self, Entry, Role},
};

#[derive(clap::Args)]
pub struct Args {
    kind: Kind,

    /// How long the fault lasts. `0s` ends it now.
    #[arg(long = "for", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = humantime::parse_duration)]
    duration: Duration,

    /// The longest random delay, such as `50ms`.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    #[arg(required_if_eq_any = [("kind", "delay-writes"), ("kind", "delay-fences")])]
    up_to: Option<Duration>,

    /// Only this decode machine, instead of all of them.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,

    /// The directory that `baton up` was given.
    #[arg(long, value_name = "DIR", default_value_os_t = state_dir::default_path())]
    state_dir: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    /// Apply no write, and then all of them in one burst.
    HoldWrites,
    /// Delay each write at random.
    DelayWrites,
    /// Apply writes out of order.
    ReorderWrites,
    /// Apply each write, and later again.
    DuplicateWrites,
    /// Apply half of each write, and later the rest.
    TearWrites,
    /// Check each write now and copy it later: without --up-to, when the fault ends.
    StallCopies,
    /// Delay each fence at random.
    DelayFences,
    /// Break the connection when a write is refused, as reliable RDMA does.
    BreakOnRefusal,
}

#[derive(Serialize)]
struct Fault {
    kind: Kind,
    for_ms: u128,
    #[serde(skip_serializing_if = "Option::is_none")]
    up_to_ms: Option<u128>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let mut nodes = state_dir::read_fleet(&args.state_dir)?;
    nodes.retain(|node| node.role == Role::Decode);
    if let Some(name) = &args.node {
        nodes.retain(|node| node.name == *name);
        ensure!(!nodes.is_empty(), "--node {name}: the fleet has no decode machine of that name");
    }
    let fault = serde_json::to_string(&Fault {
        kind: args.kind,
        for_ms: args.duration.as_millis(),
        up_to_ms: args.up_to.map(|delay| delay.as_millis()),
    })?;

    // Every node is tried before a failure is reported, so that one dead node spares no other.
    let calls: JoinSet<_> = nodes.into_iter().map(|node| inject(node, fault.clone())).collect();
    calls.join_all().await.into_iter().collect()
}

async fn inject(Entry { name, admin, .. }: Entry, fault: String) -> Result<()> {
    let answer = admin::call(&admin, Method::POST, "/fault", fault).await;
    match answer.with_context(|| format!("cannot reach {name} at {admin}"))? {
        (status, _) if status.is_success() => Ok(()),
        (StatusCode::FORBIDDEN, _) => bail!("this fleet takes no faults: start it with --faults"),
        (status, body) => bail!("{name} answered {status}: {}", body.trim()),
    }
}
