//! Each state machine on simulated sockets. These follow the real shells step for step, down to
//! the places where those would crash.

mod callers;
mod decode;
mod gateway;
mod nic;
mod prefill;

use std::time::Duration;

use baton_gateway::{Chat, ClientId};
use baton_protocol::{Member, RequestKey, Tenant};

use callers::{Callers, Heard};
pub(crate) use decode::DecodeShell;
pub(crate) use gateway::GatewayShell;
pub(crate) use nic::NicShell;
pub(crate) use prefill::PrefillShell;

use crate::Hits;
use crate::clients::Clients;
use crate::network::{Frame, Network, Socket};

#[derive(Debug)]
pub(crate) enum Input {
    Timer,
    Frame(Socket, Frame),
    /// The socket has room for more pages.
    Writable(Socket),
    /// SIGTERM.
    Drain,
    /// The end of the time that a drain allows.
    Stop,

    // To a gateway.
    Members(Vec<Member>),
    Open(ClientId, Chat),
    Close(ClientId),
    Cancel(ClientId, Tenant, RequestKey),

    // To decode.
    NicExited,

    // To a NIC.
    Inject(baton_transport::Fault),
}

pub(crate) enum Shell {
    Gateway(Box<GatewayShell>),
    Prefill(Box<PrefillShell>),
    Decode(Box<DecodeShell>),
    Nic(Box<NicShell>),
}

impl Shell {
    /// `now` counts from the start of the process. It touches nothing outside the shell.
    pub(crate) fn take(&mut self, now: Duration, input: Input) {
        match self {
            Self::Gateway(shell) => shell.take(now, input),
            Self::Prefill(shell) => shell.take(now, input),
            Self::Decode(shell) => shell.take(now, input),
            Self::Nic(shell) => shell.take(now, input),
        }
    }

    /// Carries out what the state machine wants done, and says when to tick.
    pub(crate) fn settle(
        &mut self,
        network: &mut Network,
        clients: &mut Clients,
    ) -> Option<Duration> {
        match self {
            Self::Gateway(shell) => shell.settle(network, clients),
            Self::Prefill(shell) => shell.settle(network),
            Self::Decode(shell) => shell.settle(network),
            Self::Nic(shell) => shell.settle(network),
        }
    }

    pub(crate) fn is_drained(&self) -> bool {
        match self {
            Self::Gateway(shell) => shell.gateway.open_requests() == 0,
            Self::Prefill(shell) => shell.prefill.is_drained(),
            Self::Decode(shell) => shell.decode.is_drained(),
            Self::Nic(_) => false,
        }
    }

    /// What it still holds, if that is more than an idle node should.
    pub(crate) fn leftovers(&self) -> Option<String> {
        match self {
            Self::Gateway(shell) => {
                let open = shell.gateway.open_requests();
                (open > 0).then(|| format!("{open} open requests"))
            }
            Self::Prefill(shell) => {
                let counts = shell.prefill.counts();
                (counts.pinned > 0).then(|| format!("{counts:?}"))
            }
            Self::Decode(shell) => {
                let pool = shell.decode.pool();
                (pool.counts().free < pool.size()).then(|| format!("{:?}", pool.counts()))
            }
            Self::Nic(_) => None,
        }
    }

    pub(crate) fn hits(&self) -> Hits {
        match self {
            Self::Gateway(shell) => {
                Hits { streams_moved: shell.gateway.counters().streams_moved, ..Hits::default() }
            }
            Self::Decode(shell) => {
                let counters = shell.decode.counters();
                Hits {
                    tickets_quarantined: counters.tickets_quarantined,
                    stale_writes_refused: counters.stale_writes_refused,
                    streams_evicted: counters.streams_evicted,
                    nic_restarts: counters.nic_restarts,
                    seal_failures: counters.seal_failures,
                    ..Hits::default()
                }
            }
            Self::Prefill(_) | Self::Nic(_) => Hits::default(),
        }
    }
}
