//! `baton retire`: an operator's word that a gateway is gone for good.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_cluster::membership::{Membership, Namesakes, Servers};
use baton_protocol::{Member, Role};
use baton_runtime::Secret;

use crate::node::{life_by_the_clock, membership, read_secret};

const WITNESS_PATIENCE: Duration = Duration::from_secs(2);

const ATTEMPTS_MAX: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The gateway's --name. Switch it off first: one that is only cut off may still have streams.
    name: String,

    /// A node's TOML file of settings, for those below.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,

    #[command(flatten)]
    etcd: Servers,

    /// Instead of --etcd, the gateways' JSON list of the fleet's nodes. It is rewritten.
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,

    /// Holds the cluster secret, which otherwise comes from BATON_SECRET.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,

    /// Even if nobody knows the name, no other gateway answers, or something that does not answer as this gateway has its port.
    // Gets a fleet out of waiting where nothing can prove that a gateway is gone; that gain was not
    // measured. Off, since to retire one that still runs makes a cancel's 200 false. Turn it on
    // once you have seen that its process has ended. See journal/a-way-out-for-the-operator.md.
    #[arg(long)]
    force: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { name, etcd, members, secret_file, force, .. }: Args) -> Result<()> {
    let secret = read_secret(secret_file.as_deref())?.unwrap_or_else(|| Secret::new(""));
    let membership = membership(&etcd, members, &secret)?;
    for _ in 0..ATTEMPTS_MAX {
        let gateway = silent_gateway(&name, &membership, &secret, force).await?;
        if membership.retire(&gateway).await.context("cannot write to the list of members")? {
            _ = writeln!(io::stdout(), "{name} is retired");
            return Ok(());
        }
    }
    ensure!(
        !etcd.is_given(),
        "etcd keeps taking over a second: run this nearer to it, or once it is well"
    );
    bail!(
        "--members keeps taking too long to rewrite: see `lslocks` and its file system, and try again"
    )
}

/// The last life of that name, if there is no sign that it still runs.
async fn silent_gateway(
    name: &str,
    membership: &Membership,
    secret: &Secret,
    force: bool,
) -> Result<Member> {
    let list = membership.list().await.context("cannot read the list of members")?;
    // Under another secret no record in etcd can be read, and nobody would heed one that was written.
    ensure!(
        !list.is_empty(),
        "the list has no members: check the cluster secret, and where the list is"
    );
    let namesakes = Namesakes::find(name, &list, secret, WITNESS_PATIENCE).await;
    let gateway = match namesakes.last(None) {
        Some(last) => last.clone(),
        None if force => Member {
            name: name.into(),
            role: Role::Gateway,
            address: Member::RETIRED.into(),
            life: life_by_the_clock()?,
        },
        None => bail!(
            "neither the list nor any gateway on it knows {name}: check the name and the cluster \
             secret, or say --force"
        ),
    };
    ensure!(gateway.role == Role::Gateway, "{name} is a worker, and needs no retiring");
    if let Some(holder) = namesakes.holder(None, secret).await {
        ensure!(
            !holder.is_certain(),
            "{name} {holder}: stop it with SIGTERM, and it retires by itself"
        );
        ensure!(
            force,
            "{name} {holder}: end that process, or say --force if it is another program"
        );
    }
    ensure!(
        force || gateway.is_retired() || !namesakes.asked_in_vain(),
        "no other gateway answers either, so {name} may only be out of reach from here: run this \
         where the gateways can be reached, or say --force if it is switched off"
    );
    Ok(gateway)
}
