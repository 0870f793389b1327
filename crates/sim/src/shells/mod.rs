//! Each state machine on simulated sockets. These follow the real shells step for step, down to
//! the places where those would crash.

mod decode;
mod gateway;
mod nic;
mod prefill;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use baton_gateway::{Chat, ClientId};
use baton_protocol::{Call, CallerId, Member, Reply, RequestKey, Tenant};
use rustc_hash::FxHashMap;

pub(crate) use decode::DecodeShell;
pub(crate) use gateway::GatewayShell;
pub(crate) use nic::NicShell;
pub(crate) use prefill::PrefillShell;

use crate::clients::Clients;
use crate::network::{Frame, Network, Socket};

#[derive(Debug)]
pub(crate) enum Input {
    Timer,
    Frame(Socket, Frame),
    Writable(Socket),
    /// SIGTERM, and the end of the time that it allows.
    Drain,
    Stop,

    // To a gateway.
    Members(Vec<Member>),
    Open(ClientId, Chat),
    Close(ClientId),
    Cancel(ClientId, Tenant, RequestKey),

    // To decode.
    NicExited,

    // To a NIC.
    Inject(baton_fabric::Fault),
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

/// The nodes' own counters: proof that the faults hit something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hits {
    pub tickets_quarantined: u64,
    pub stale_writes_refused: u64,
    pub streams_moved: u64,
    pub streams_evicted: u64,
    pub nic_restarts: u64,
    pub seal_failures: u64,
}

impl Hits {
    pub(crate) fn add(&mut self, other: Self) {
        self.tickets_quarantined += other.tickets_quarantined;
        self.stale_writes_refused += other.stale_writes_refused;
        self.streams_moved += other.streams_moved;
        self.streams_evicted += other.streams_evicted;
        self.nic_restarts += other.nic_restarts;
        self.seal_failures += other.seal_failures;
    }
}

impl fmt::Display for Hits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} tickets quarantined, {} stale writes refused, {} streams moved, {} evicted, \
             {} NICs replaced, {} seal failures",
            self.tickets_quarantined,
            self.stale_writes_refused,
            self.streams_moved,
            self.streams_evicted,
            self.nic_restarts,
            self.seal_failures
        )
    }
}

/// The listening end of the gateways' links.
#[derive(Default)]
struct Callers {
    links: BTreeMap<CallerId, (Socket, Option<Member>)>,
    by_socket: FxHashMap<Socket, CallerId>,
    accepted: u64,
    /// The earlier links of gateways that have dialled again.
    replaced: Vec<Socket>,
}

enum Heard {
    Call(CallerId, Call),
    HangUp(CallerId),
}

impl Callers {
    fn hear(&mut self, socket: Socket, frame: Frame) -> Option<Heard> {
        match frame {
            Frame::Accepted => {
                self.accepted += 1;
                self.links.insert(CallerId(self.accepted), (socket, None));
                self.by_socket.insert(socket, CallerId(self.accepted));
                None
            }
            Frame::Call(call) => {
                let caller = self.by_socket[&socket];
                if let Call::Hello(member) = &call {
                    let is_replaced = |_: &_, (_, known): &mut (_, Option<Member>)| {
                        known.as_ref() == Some(member)
                    };
                    for (_, (earlier, _)) in self.links.extract_if(..caller, is_replaced) {
                        self.replaced.push(earlier);
                    }
                    self.links.insert(caller, (socket, Some(member.clone())));
                }
                Some(Heard::Call(caller, call))
            }
            Frame::Ended { .. } => {
                let caller = self.by_socket.remove(&socket)?;
                self.links.remove(&caller);
                Some(Heard::HangUp(caller))
            }
            _ => None,
        }
    }

    fn settle(&mut self, network: &mut Network) {
        self.replaced.drain(..).for_each(|socket| network.reset(socket));
    }

    fn reply(&self, caller: CallerId, reply: Reply, network: &mut Network) {
        if let Some(&(socket, _)) = self.links.get(&caller) {
            network.send(socket, Frame::Reply(reply));
        }
    }
}
