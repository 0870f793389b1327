//! Each state machine on simulated sockets. These follow the real shells step for step, down to
//! the places where those would crash.

mod callers;
mod gateway;
#[cfg(test)]
pub(crate) mod mistakes;
mod nic;
mod peers;
mod replica;
mod replica_links;
mod sampler;
mod worker;

use std::time::Duration;

use callers::{Callers, Heard};
pub(crate) use gateway::GatewayShell;
pub(crate) use nic::NicShell;
use peers::{FromPeer, Peers};
pub(crate) use replica::ReplicaShell;
pub(crate) use replica_links::replica_address;
use replica_links::{LinkEvent, ReplicaLinks};
pub(crate) use sampler::SamplerShell;
pub(crate) use worker::WorkerShell;

use crate::Hits;
use crate::clients::Clients;
use crate::events::Input;
use crate::network::Network;

pub(crate) enum Shell {
    Gateway(Box<GatewayShell>),
    Worker(Box<WorkerShell>),
    Sampler(Box<SamplerShell>),
    Nic(Box<NicShell>),
    Replica(Box<ReplicaShell>),
}

impl Shell {
    /// `now` counts from the start of the process. It touches nothing outside the shell.
    pub(crate) fn take(&mut self, now: Duration, input: Input) {
        match self {
            Self::Gateway(shell) => shell.take(now, input),
            Self::Worker(shell) => shell.take(now, input),
            Self::Sampler(shell) => shell.take(now, input),
            Self::Nic(shell) => shell.take(now, input),
            Self::Replica(shell) => shell.take(now, input),
        }
    }

    /// Carries out what the state machine wants done, and says when to tick.
    pub(crate) fn settle(
        &mut self,
        now: Duration,
        network: &mut Network,
        clients: &mut Clients,
    ) -> Option<Duration> {
        match self {
            Self::Gateway(shell) => shell.settle(network, clients),
            Self::Worker(shell) => shell.settle(network),
            Self::Sampler(shell) => shell.settle(network),
            Self::Nic(shell) => shell.settle(network),
            Self::Replica(shell) => shell.settle(now, network),
        }
    }

    pub(crate) fn is_drained(&self) -> bool {
        match self {
            Self::Gateway(shell) => shell.gateway.has_left(),
            Self::Worker(shell) => shell.machine.worker.is_drained(),
            Self::Sampler(shell) => shell.worker.is_drained(),
            Self::Nic(_) | Self::Replica(_) => false,
        }
    }

    /// What it still holds, if that is more than an idle node should.
    pub(crate) fn leftovers(&self) -> Option<String> {
        match self {
            Self::Gateway(shell) => {
                let open = shell.gateway.open_requests();
                (open > 0).then(|| format!("{open} open requests"))
            }
            Self::Worker(shell) => {
                let machine = &shell.machine;
                (!machine.is_idle()).then(|| format!("{:?}", machine.worker.pool().counts()))
            }
            Self::Sampler(shell) => shell.leftovers(),
            Self::Nic(_) | Self::Replica(_) => None,
        }
    }

    pub(crate) fn hits(&self) -> Hits {
        match self {
            Self::Gateway(shell) => Hits {
                streams_moved: shell.gateway.counters().streams_moved,
                migrations_called_off: shell.gateway.counters().migrations_called_off,
                runs_lost: shell.gateway.counters().runs_lost,
                requests_unlogged: shell.gateway.counters().requests_unlogged,
                role_changes: shell.gateway.counters().role_changes,
                ..Hits::default()
            },
            Self::Worker(shell) => {
                let counters = shell.machine.counters();
                let count = |name| counters(name) as u64;
                let transfers = shell.machine.worker.transfer_counters();
                Hits {
                    tickets_quarantined: transfers.tickets_quarantined,
                    stale_writes_refused: transfers.stale_writes_refused,
                    streams_preempted: count("streams_preempted"),
                    streams_migrated: count("streams_sent_away"),
                    streams_adopted: count("streams_unparked"),
                    pages_reused: count("pages_reused"),
                    pages_sent: transfers.pages_sent,
                    pages_fetched: count("pages_served"),
                    host_pages_saved: transfers.host_pages_saved,
                    host_pages_loaded: transfers.host_pages_loaded,
                    host_seal_failures: shell.machine.worker.host_seal_failures(),
                    passes_lent: count("passes_lent"),
                    nic_restarts: transfers.nic_restarts,
                    seal_failures: shell.machine.worker.seal_failures(),
                    ..Hits::default()
                }
            }
            Self::Sampler(_) | Self::Nic(_) | Self::Replica(_) => Hits::default(),
        }
    }
}
