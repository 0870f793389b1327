//! `baton status`: a fleet at a glance.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use baton_admin::Fleet;
use baton_admin::status::{Contact, FleetStatus};
use baton_cluster::membership::{Record, Servers};
use baton_protocol::Role;

use crate::state_dir;

#[derive(clap::Args)]
pub struct Args {
    /// Ask these admin ports, such as http://10.0.0.7:10001, instead of a fleet on this machine.
    #[arg(value_name = "ADMIN_URL", value_delimiter = ',', conflicts_with = "state_dir")]
    admin: Vec<String>,

    /// The directory that `baton up` was given, if it was given one.
    #[arg(long, value_name = "DIR")]
    state_dir: Option<PathBuf>,

    #[command(flatten)]
    etcd: Servers,

    /// Print everything, as JSON.
    // For a program to read; there is no gain to measure. Off, since a person wants the table. Turn
    // it on in scripts. No journal entry covers it.
    #[arg(long)]
    json: bool,
}

/// Fails if there is any trouble.
pub fn run(args: Args) -> Result<ExitCode> {
    let (mut is_from_etcd, mut has_no_gateway) = (false, false);
    let contacts: Vec<Contact> = if !args.admin.is_empty() {
        let contact = |admin: String| Contact { name: None, role: None, zone: None, admin };
        args.admin.into_iter().map(contact).collect()
    } else if let (None, Some(etcd)) = (&args.state_dir, args.etcd.checked()?) {
        let records = listed_in(etcd)?;
        is_from_etcd = true;
        has_no_gateway = records.iter().all(|it| it.member.role != Role::Gateway);
        let contact = |Record { member, admin, .. }| Contact {
            name: Some(member.name.to_string()),
            role: None,
            zone: member.zone.as_deref().map(Into::into),
            admin,
        };
        records.into_iter().map(contact).collect()
    } else {
        let fleet = Fleet::attach(&args.state_dir.unwrap_or_else(state_dir::default_path))
            .context("no fleet is running there (start one with `baton up`, or give --etcd)")?;
        fleet.nodes()?.into_iter().map(Contact::from).collect()
    };
    let mut status = FleetStatus::take(&contacts);
    status.troubles.extend(has_no_gateway.then(|| "the fleet has no gateway".into()));
    status.troubles.extend(status.unasked.iter().filter(|_| is_from_etcd).map(|name| {
        format!("{name} runs, and etcd does not list it: unless it is draining, it cannot use etcd")
    }));
    let text = if args.json { serde_json::to_string(&status)? } else { status.to_string() };
    // Whoever is reading may have seen enough.
    _ = writeln!(io::stdout(), "{text}");
    Ok(if status.troubles.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[tokio::main(flavor = "current_thread")]
async fn listed_in(etcd: Servers) -> Result<Vec<Record>> {
    let mut records = etcd.records().await.context("cannot read the list in --etcd")?;
    ensure!(!records.is_empty(), "--etcd lists no node");
    records.sort_by_key(|record| record.member.role as u8);
    Ok(records)
}
