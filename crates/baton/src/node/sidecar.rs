//! A sidecar's process, which vLLM's connector starts. Its standard input is a socket to the connector.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use baton_protocol::Role;
use baton_transport::FenceKind;
use baton_vllm::{Claim, Settings, Size, sealed_bytes, shell};

use super::args::Common;
use super::nic;
use super::page_path::PagePath;
use super::process::{Node, run};

#[derive(clap::Args)]
pub struct SidecarArgs {
    #[command(flatten)]
    common: Common,
    /// Where the NIC takes writes.
    #[arg(long, value_name = "IP:PORT")]
    nic_listen: SocketAddr,
    /// The size of the pool.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pages: u32,
    /// Take fewer pages if that is more than a share of the memory, as one of an engine's N ranks.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    ranks: Option<u32>,
    /// The size of one of the engine's blocks, across all layers.
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u32).range(1..))]
    block_bytes: u32,
    /// Everything but the prompt that decides a block's bytes.
    #[arg(long, value_name = "KEY=VALUE …")]
    layout: String,
    #[command(flatten)]
    path: PagePath,
    /// How many sidecars the engine has had before this one.
    #[arg(long, value_name = "N", default_value_t = 0)]
    restarts: u64,
    /// Accept injected faults from anyone who can reach the admin port.
    // Lets a test hold and delay writes, and gains a user nothing to measure. Off, since the admin
    // port has no password. Turn it on only for tests and demonstrations. See
    // journal/chaos-runs.md.
    #[arg(long)]
    faults: bool,
    /// Switch defences off: any of `no-fence`, `no-pin`, `no-seals` and `no-generations`.
    // Shows that the tests can fail: with no fence and no seals, 1,630 streams had a wrong token.
    // Off for that very reason. Turn it on only to check a test. See journal/chaos-runs.md.
    #[cfg(feature = "sabotage")]
    #[arg(long, env = "BATON_SABOTAGE")]
    sabotage: Option<baton_fake::Sabotage>,
}

pub fn sidecar(args: SidecarArgs) -> Result<()> {
    #[cfg(feature = "sabotage")]
    let sabotage = args.sabotage.unwrap_or_default();
    #[cfg(not(feature = "sabotage"))]
    let sabotage = baton_fake::Sabotage::default();

    let share = args.ranks.map(|ranks| Size::Share { pages_max: args.pages, ranks });
    let size = share.unwrap_or(Size::Exactly(args.pages));
    let claim = Claim::new(size, sealed_bytes(args.block_bytes as usize))?;
    run(true, async {
        let mut node = Node::bind(&args.common, Role::Decode)?;
        let nic_listener = node.ports.listen_for_nic(args.nic_listen).await?;
        let settings = Settings {
            layout: args.layout.into(),
            nic_address: nic_listener.local_addr()?.to_string().into(),
            sabotage,
        };
        let options = shell::Options {
            settings,
            pages: claim.pages,
            block_bytes: args.block_bytes as usize,
            encryption: args.path.encryption(),
            rdma: args.path.rdma(FenceKind::Revoke)?,
            allow_faults: args.faults,
            restarts: args.restarts,
            secret: node.secret.clone(),
            address: node.addresses.listen,
            admin: node.addresses.admin,
            nic_listener,
        };
        let socket = io::stdin().as_fd().try_clone_to_owned()?.into();
        let (driver, supervisor, engine) = shell::start(options, socket)?;

        let nic_name = format!("{}/nic", node.me.name);
        let nic_command = || nic::command(&nic_name, args.common.log_format);
        let started = |pid| driver.inspect(|shell| shell.nic_pid = Some(pid));
        node.me = driver.inspect(|shell| shell.me().clone());
        tokio::select! {
            // A supervisor may signal a whole group. The sidecar must serve until its engine has gone.
            Err(error) = node.serve_until_stopped(&driver) => Err(error),
            result = engine.run(driver.clone()) => result.context("cannot read the connector's order"),
            result = supervisor.run(driver.clone(), nic_command, started) => result.context("cannot run the NIC"),
        }
    })
}
