//! The ID table of a fleet that is all on this machine. It stays in the state directory from one run
//! to the next.

use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::status::{Contact, FleetStatus};
use baton_ids::shell::operator;
use baton_protocol::Role;
use baton_protocol::table::{LeaseStatus, Order, Shard};
use baton_runtime::Secret;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::state_dir::Entry;

/// Of each shard. With one, every crash would stop the table.
pub(super) const REPLICAS: u16 = 3;

/// A file beside the replicas' directories, with the number of shards. Once it is there, no table is
/// founded: replicas that have none have lost it.
const FOUNDED: &str = "founded";

const POLL: Duration = Duration::from_millis(5);
/// From when the replicas have read their disks.
const LEADER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct OwnTable {
    directory: PathBuf,
    shards: u16,
    is_founded: bool,
    /// Each replica's `--run-dir`, as a file with no name, which goes however this process ends. The
    /// replicas end with it, so the next run needs none.
    proofs: Vec<(OwnedFd, PathBuf)>,
}

impl OwnTable {
    /// `directory` is to have a directory for each replica.
    pub fn find(directory: PathBuf, shards: u16) -> Result<Self> {
        let path = directory.join(FOUNDED);
        let founded = match fs::read_to_string(&path) {
            Ok(text) => text.trim().parse::<u16>().ok(),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(error) => bail!("cannot read {}: {error}", path.display()),
        };
        if let Some(found) = founded {
            ensure!(
                found == shards,
                "--shards {shards}: this directory's ID table has {found}. Say --shards {found}, or {}",
                how_to_discard(&directory)
            );
        }
        let proofs = (0..shards * REPLICAS).map(|_| nameless_file());
        let proofs = proofs.collect::<Result<_>>().context("cannot make a file in memory")?;
        Ok(Self { directory, shards, is_founded: founded.is_some(), proofs })
    }

    pub fn replica_flags(&self, command: &mut Command, ordinal: u16) {
        command.arg(format!("--ordinal={ordinal}"));
        command.arg("--data-dir").arg(self.directory.join(ordinal.to_string()));
        command.arg("--run-dir").arg(&self.proofs[usize::from(ordinal)].1);
    }

    /// Founds the table in the first run. In any run, it ends the leases of earlier runs' gateways,
    /// whose names `is_own` knows, and confirms it. That is true only while no gateway has started.
    pub async fn open(
        &self,
        nodes: &[Entry],
        secret: &Secret,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let replicas = Vec::from_iter(nodes.iter().filter(|it| it.role == Role::Ids).cloned());
        let ids = Vec::from_iter(replicas.iter().map(|replica| replica.address.clone()));
        if self.is_founded {
            self.until_led(&replicas).await?;
        } else {
            operator::init(&ids, self.shards, secret, false).await?;
        }
        for index in 0..self.shards {
            let shard = Shard { index, count: self.shards };
            loop {
                let status = operator::status(&ids, shard, secret).await?;
                let left = status.leases.iter().filter(|it| is_own(&it.lessee.name));
                let mut orders =
                    Vec::from_iter(left.map(|&LeaseStatus { lease, renewed_at, .. }| {
                        Order::Retire { lease, renewed_at }
                    }));
                // Whoever has discarded a table by hand says whether its IDs may be forgotten.
                if !status.restrictions.confirms_no_cancel_for.is_zero() {
                    orders.push(Order::Confirm { none_lost: !self.is_founded });
                }
                let mut are_done = true;
                for order in orders {
                    are_done &= operator::order(&ids, shard, secret, status.table, order).await?;
                }
                if are_done {
                    break;
                }
            }
        }
        if !self.is_founded {
            let path = self.directory.join(FOUNDED);
            fs::write(&path, format!("{}\n", self.shards))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Fails at once if a shard has lost most of its disks, since no wait would help.
    async fn until_led(&self, replicas: &[Entry]) -> Result<()> {
        let began = Instant::now();
        for group in replicas.chunks(REPLICAS.into()) {
            loop {
                let FleetStatus { tables, nodes, .. } = ask(group, &[Role::Ids]).await;
                if tables.iter().any(|table| table.is_leader) {
                    break;
                }
                let is_lost = nodes.iter().filter(|it| it.has_empty_disk).count() > group.len() / 2;
                let reasons = nodes.iter().filter_map(|it| Some((&it.name, it.reason.as_ref()?)));
                ensure!(
                    !is_lost && began.elapsed() < LEADER_TIMEOUT,
                    "the ID table {}. Put its files back, or {}{}",
                    if is_lost { "has lost most of its replicas' files" } else { "does not start" },
                    how_to_discard(&self.directory),
                    String::from_iter(reasons.map(|(name, reason)| format!("\n{name}: {reason}")))
                );
                sleep(POLL).await;
            }
        }
        Ok(())
    }
}

/// With the path by which other processes can open it.
fn nameless_file() -> Result<(OwnedFd, PathBuf)> {
    let file = memfd_create("baton-ids", MemfdFlags::CLOEXEC)?;
    let path = fs::canonicalize("/proc/self/fd")?.join(file.as_raw_fd().to_string());
    Ok((file, path))
}

fn how_to_discard(directory: &Path) -> String {
    format!(
        "remove {} to start a new one, which knows no earlier ID or cancel",
        directory.display()
    )
}

pub(super) async fn ask(nodes: &[Entry], roles: &[Role]) -> FleetStatus {
    let contact = |it: &Entry| Contact {
        name: Some(it.name.clone()),
        role: None,
        zone: None,
        admin: it.admin.clone(),
    };
    let contacts = Vec::from_iter(nodes.iter().filter(|it| roles.contains(&it.role)).map(contact));
    spawn_blocking(move || FleetStatus::take(&contacts)).await.expect("asking does not panic")
}
