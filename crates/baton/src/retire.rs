//! `baton retire`: an operator's word that a gateway is gone for good, which ends its lease early.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use baton_cluster::membership::{Presence, probe};
use baton_ids::shell::operator;
use baton_protocol::peer;
use baton_protocol::table::{LeaseStatus, Lessee, Order, Shard};
use baton_runtime::{Purpose, Secret};

use crate::node::TableAccess;

/// A gateway renews its lease every second.
const SILENT_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The gateway's --name, or its address if several have that. Switch it off first: one that is
    /// only cut off may still have streams.
    name: String,

    #[command(flatten)]
    access: TableAccess,

    /// Even if no lease has that name, every other gateway is silent too, its address cannot be
    /// looked up, or something that cannot be identified has its port.
    // Ends a lease where nothing can show that its gateway is gone; that gain was not measured.
    // Off, since to retire one that still runs makes a cancel's 200 false. Turn it on once you have
    // seen that its process has ended. See journal/bugs/a-way-out-for-the-operator.md.
    #[arg(long)]
    force: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { name, access, force }: Args) -> Result<()> {
    let (ids, shards, secret) = access.read()?;
    let mut statuses = Vec::new();
    for index in 0..shards {
        let shard = Shard { index, count: shards };
        statuses.push((shard, operator::status(&ids, shard, &secret).await?));
    }
    let all = last_heard(statuses.iter().flat_map(|(_, status)| &status.leases));
    let silent = silent_leases(&name, &all, force)?;
    for lease in &silent {
        check_address(&lease.lessee, &all, &secret, force).await?;
    }
    for (shard, status) in &statuses {
        let is_silent = |it: &&LeaseStatus| silent.iter().any(|silent| silent.lease == it.lease);
        for &LeaseStatus { lease, renewed_at, .. } in status.leases.iter().filter(is_silent) {
            let order = Order::Retire { lease, renewed_at };
            let has_ended = operator::order(&ids, *shard, &secret, status.table, order).await?;
            ensure!(has_ended, "{name} has just renewed its lease, so it runs");
        }
    }
    _ = writeln!(io::stdout(), "{name} is retired");
    Ok(())
}

/// Each lease once, as the shard has it that heard from its gateway last.
fn last_heard<'a>(leases: impl Iterator<Item = &'a LeaseStatus>) -> Vec<LeaseStatus> {
    let mut leases = Vec::from_iter(leases.cloned());
    leases.sort_by_key(|it| (it.lease, it.silent_for));
    leases.dedup_by_key(|it| it.lease);
    leases
}

fn is_silent(lease: &LeaseStatus) -> bool {
    lease.silent_for >= SILENT_AFTER
}

/// Those of that name. A namesake that renews its lease is another process, and is spared.
fn silent_leases<'a>(
    name: &str,
    all: &'a [LeaseStatus],
    force: bool,
) -> Result<Vec<&'a LeaseStatus>> {
    let is_named = |it: &&LeaseStatus| [&*it.lessee.name, &*it.lessee.address].contains(&name);
    let named = Vec::from_iter(all.iter().filter(is_named));
    ensure!(
        force || !named.is_empty(),
        "no gateway called {name} has a lease: check the name, or it has left already"
    );
    let silent = Vec::from_iter(named.iter().copied().filter(|it| is_silent(it)));
    ensure!(
        named.is_empty() || !silent.is_empty(),
        "{name} answers the ID table, or did within {SILENT_AFTER:?}: stop it with SIGTERM, and it \
         retires by itself"
    );
    let addresses = BTreeSet::from_iter(silent.iter().map(|it| &*it.lessee.address));
    ensure!(
        addresses.len() <= 1,
        "several silent gateways are called {name}, and one may only be cut off: give the address of \
         the one that is switched off, from {addresses:?}"
    );
    ensure!(
        force || all.len() == named.len() || !all.iter().all(is_silent),
        "no other gateway answers the ID table either, so {name} may only be cut off from it: say \
         --force if it is switched off"
    );
    Ok(silent)
}

/// Fails if there is a sign that the gateway still runs, though the table does not hear it.
async fn check_address(
    Lessee { name, address, .. }: &Lessee,
    all: &[LeaseStatus],
    secret: &Secret,
    force: bool,
) -> Result<()> {
    if all.iter().any(|it| it.lessee.address == *address && !is_silent(it)) {
        // What answers there is a later gateway.
        return Ok(());
    }
    match probe(address, secret, Purpose::Calls(peer::GATEWAY.0)).await {
        Presence::Answers => bail!(
            "{name} answers at {address}, though it is cut off from the ID table: stop it first"
        ),
        Presence::Paused if !force => bail!(
            "{name} seems to be paused at {address}: end that process, or say --force if it is \
             another program"
        ),
        Presence::Stranger if !force => bail!(
            "something answers at {address}, which may be {name} with another secret: end that \
             process, or say --force if it is another program"
        ),
        Presence::Unknown if !force => bail!(
            "{address} cannot be looked up from here, so {name} may still run: say --force if it is \
             switched off"
        ),
        Presence::Paused | Presence::Stranger | Presence::Unknown | Presence::Absent => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::table::LeaseId;

    use super::*;

    #[test]
    fn of_two_silent_namesakes_only_the_one_whose_address_is_given_is_retired() {
        let leases = [("dead:1", 9), ("cut-off:1", 5), ("well:1", 0)].map(|(address, silence)| {
            LeaseStatus {
                lease: LeaseId::new(silence),
                lessee: Lessee { name: "gateway".into(), address: address.into(), seat: None },
                renewed_at: Duration::ZERO,
                silent_for: Duration::from_secs(silence),
                held: 0,
            }
        });
        let refusal = silent_leases("gateway", &leases, false).unwrap_err().to_string();
        assert!(refusal.contains("dead:1") && refusal.contains("cut-off:1"), "{refusal}");
        assert_eq!(silent_leases("dead:1", &leases, false).unwrap(), [&leases[0]]);
    }
}
