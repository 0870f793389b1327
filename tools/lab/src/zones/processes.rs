//! Starts a fleet of real processes in zones, and makes one of them fail.

use std::{
    fs,
    ops::Range,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::Deserialize;

use super::{
    FED_FOR, STARVED_FOR, ZoneFailure,
    network::{self, Network},
};
use crate::{
    check::Outage,
    client::Endpoint,
    clock::sleep_until,
    fleet::{Fleet, Node, Role, Signal, signal},
    load::allow_all_open_files,
    score::Share,
};

/// The zones of a fleet that was started here. Dropping this breaks every link.
pub struct Zones {
    network: Network,
    /// The zone that is to fail, which had the ID table's leader at the start.
    victim: u8,
}

/// A node, as `baton up` lists it before the fleet serves.
#[derive(Deserialize)]
struct Member {
    zone: String,
    address: String,
    nic_address: Option<String>,
}

impl Zones {
    /// As [`Fleet::start`], in so many zones, with that delay between them.
    pub fn start_fleet(
        program: &Path,
        mut arguments: Vec<String>,
        zones: u8,
        delay: Duration,
    ) -> Result<(Fleet, Self)> {
        allow_all_open_files();
        let (network, mut is_relaying) = (Network::new(zones, delay)?, false);
        arguments.extend([format!("--zones={zones}"), format!("--zone-relays={}", network.base)]);
        let fleet = Fleet::start_beside(program, arguments, &[], |state_dir| {
            let members = fs::read(state_dir.join("members.json")).ok().filter(|_| !is_relaying);
            let Some(members) = members else { return Ok(()) };
            is_relaying = true;
            for Member { zone, address, nic_address } in serde_json::from_slice::<Vec<_>>(&members)?
            {
                let to = number_of(&zone).context("a zone has no number")?;
                let nic = nic_address.map(|it| (it, true));
                for (address, carries_pages) in [(address, false)].into_iter().chain(nic) {
                    for from in (0..zones).map(Some) {
                        network
                            .relay(network::Path { from, to, carries_pages }, address.parse()?)?;
                    }
                }
            }
            Ok(())
        })?;
        let leader = fleet.nodes_of(Role::Ids)?.into_iter().find(Node::is_leader);
        let victim = leader.and_then(|it| number_of(&it.zone?)).unwrap_or(0);
        Ok((fleet, Self { network, victim }))
    }

    /// Whether the node is in the zone that is to fail.
    pub fn is_doomed(&self, node: &Node) -> bool {
        node.zone.as_deref().and_then(number_of) == Some(self.victim)
    }

    /// Where clients are to call the gateways: through a relay, if the failure comes between them.
    pub fn gateways(&self, fleet: &Fleet, failure: ZoneFailure) -> Result<Vec<Endpoint>> {
        let mut gateways = fleet.gateways()?;
        for (gateway, node) in gateways.iter_mut().zip(fleet.nodes_of(Role::Gateway)?) {
            if self.is_doomed(&node) && matches!(failure, ZoneFailure::Lost | ZoneFailure::CutOff) {
                let path = network::Path { from: None, to: self.victim, carries_pages: false };
                gateway.address = self.network.relay(path, gateway.address)?;
            }
        }
        Ok(gateways)
    }

    /// P2 and P5 do not bind calls to the failed zone's gateways meanwhile.
    pub fn outages(&self, fleet: &Fleet, during: &Range<Duration>) -> Result<Vec<Outage>> {
        let gateways = fleet.nodes_of(Role::Gateway)?.into_iter().enumerate();
        let doomed = gateways.filter(|(_, node)| self.is_doomed(node));
        Ok(doomed.map(|(gateway, _)| Outage { gateway, during: during.clone() }).collect())
    }

    /// Returns when the failure is over, and says whether the zone had the ID table's leader.
    pub fn fail(&self, fleet: &Fleet, failure: ZoneFailure, until: Instant) -> Result<bool> {
        let nodes = Vec::from_iter(fleet.nodes()?.into_iter().filter(|it| self.is_doomed(it)));
        let had_leader = nodes.iter().any(Node::is_leader);
        let pids = nodes.iter().flat_map(|it| [Some(it.pid), it.nic_pid]).flatten();
        // A NIC may have gone already, with its worker.
        let signal_all = |kind| pids.clone().for_each(|pid| _ = signal(pid, kind));
        self.network.set_failure(Some((self.victim, failure)));
        match failure {
            ZoneFailure::Killed | ZoneFailure::Lost => {
                // `baton up` restarts no node while it is stopped.
                let up = fleet.processes()?.into_iter().find(|it| it.role == "up");
                let up = up.context("the fleet was not started here")?.pid;
                signal(up, Signal::STOP)?;
                signal_all(Signal::KILL);
                sleep_until(until);
                signal(up, Signal::CONT)?;
            }
            ZoneFailure::Slow => {
                while Instant::now() < until {
                    signal_all(Signal::STOP);
                    sleep(STARVED_FOR);
                    signal_all(Signal::CONT);
                    sleep(FED_FOR);
                }
            }
            _ => sleep_until(until),
        }
        self.network.set_failure(None);
        Ok(had_leader)
    }

    /// Since the fleet started.
    pub fn page_bytes_across_zones(&self) -> Share {
        self.network.page_bytes_across_zones()
    }
}

fn number_of(zone: &str) -> Option<u8> {
    zone.strip_prefix("zone-")?.parse().ok()
}
