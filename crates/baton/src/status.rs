//! `baton status`: a fleet at a glance.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use baton_lab::fleet::Fleet;
use baton_lab::status::{Contact, FleetStatus};

use crate::state_dir;

#[derive(clap::Args)]
pub struct Args {
    /// Ask these admin ports, such as http://10.0.0.7:10001, instead of a fleet on this machine.
    #[arg(value_name = "ADMIN_URL", value_delimiter = ',', conflicts_with = "state_dir")]
    admin: Vec<String>,

    /// The directory that `baton up` was given.
    #[arg(long, value_name = "DIR", default_value_os_t = state_dir::default_path())]
    state_dir: PathBuf,

    /// Print everything, as JSON.
    #[arg(long)]
    json: bool,
}

/// Fails unless every node is ready.
pub fn run(args: Args) -> Result<ExitCode> {
    let contacts: Vec<Contact> = if args.admin.is_empty() {
        let fleet = Fleet::attach(&args.state_dir)
            .context("no fleet is running there (start one with `baton up`, or give admin URLs)")?;
        fleet.nodes()?.into_iter().map(Contact::from).collect()
    } else {
        let contact = |admin: String| Contact { name: admin.clone(), role: None, admin };
        args.admin.into_iter().map(contact).collect()
    };
    let status = FleetStatus::take(&contacts);
    let text = if args.json { serde_json::to_string(&status)? } else { status.to_string() };
    // Whoever is reading may have seen enough.
    _ = writeln!(io::stdout(), "{text}");
    Ok(if status.ready() == contacts.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
