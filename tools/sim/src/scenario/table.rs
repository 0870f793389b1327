//! Worlds whose troubles are the ID table's: its replicas, its leader, its majority and its leases.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::Role;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::gateways::MINUTES;
use super::{Dice, milliseconds};
use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;
use crate::setup::{Engine, Setup, TableSetup};

/// To outlast a longer one would take too long to simulate.
const LEASE_LAPSING_MAX: Duration = Duration::from_secs(30);

/// A replica that is away for a second then needs a snapshot.
pub(super) const SHORT_LOG_BYTES: u64 = 4096;

#[derive(Clone, Copy)]
enum Trouble {
    /// One replica is killed, lost, frozen, or has bad links.
    Replica,
    /// The same befalls most of them at once.
    Majority,
    /// They restart in turn, perhaps faster than each can catch up.
    RollingRestart,
    /// Some followers fall behind, the others restart, and the leader stops just as the first are back.
    Amnesia,
    /// Some replicas are parted from the others, perhaps with some nodes.
    Split,
    /// A gateway is parted from some replicas, or from all.
    GatewayCutOff,
    /// A gateway is frozen, killed, or has a successor under a new name.
    GatewayAway,
    /// A gateway is frozen or cut off for about as long as its lease.
    Lapse,
    /// A gateway and a decode node go together, so that only the table has their answers.
    GatewayAndDecode,
}

const TROUBLES: [Trouble; 9] = [
    Trouble::Replica,
    Trouble::Majority,
    Trouble::RollingRestart,
    Trouble::Amnesia,
    Trouble::Split,
    Trouble::GatewayCutOff,
    Trouble::GatewayAway,
    Trouble::Lapse,
    Trouble::GatewayAndDecode,
];

impl Dice {
    /// With the time over which its requests come.
    pub(super) fn setup_of_the_table(&mut self, is_sampling: bool) -> (Setup, Duration) {
        let (setup, _) = self.setup_of_gateways();
        let lease = Duration::from_secs(self.pick([10, 10, 10, 30, 600]));
        let setup = Setup {
            gateways: self.pick([1, 2, 2, 3, 3, 4]),
            engine: if is_sampling { Engine::Vllm } else { Engine::SampledFake },
            is_elastic: setup.is_elastic && !is_sampling,
            table: TableSetup {
                lease,
                log_bytes: self.one_in(3).then_some(SHORT_LOG_BYTES),
                ..setup.table
            },
            ..setup
        };
        let span = milliseconds(self.pick([500, 2000, 5000, 15_000, 30_000]));
        (setup, if self.one_in(20) { MINUTES } else { span })
    }

    pub(super) fn faults_of_the_table(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let mut faults = match self.0.random_range(0..4) {
            0 => self.faults_of_gateways(setup, span),
            1 => self.losses_for_good(setup, span),
            _ => Vec::new(),
        };
        let troubles: Vec<_> = TROUBLES.into_iter().filter(|_| self.one_in(2)).collect();
        for _ in 0..if troubles.is_empty() { 0 } else { self.pick([1, 2, 2, 4, 8]) } {
            let (during, trouble) = (self.during(&faults, span), self.pick(&troubles));
            faults.extend(self.unfold(trouble, during, setup));
        }
        faults
    }

    /// Gateways that nobody retires, and newcomers. The first is there from the start to the end.
    fn losses_for_good(&mut self, setup: &Setup, span: Duration) -> Vec<Fault> {
        let fault = |gateway| match (self.during(&[], span), self.one_in(3)) {
            (during, true) => {
                Fault { during: Duration::ZERO..during.start, harm: Harm::Join(gateway) }
            }
            (during, false) => Fault { during, harm: Harm::Abandon(gateway) },
        };
        setup.with_role(Role::Gateway).skip(1).map(fault).collect()
    }

    fn unfold(
        &mut self,
        trouble: Trouble,
        mut during: Range<Duration>,
        setup: &Setup,
    ) -> Vec<Fault> {
        let gateway = self.process(setup.with_role(Role::Gateway));
        let replicas = BTreeSet::from_iter(setup.replicas());
        let harms = match trouble {
            Trouble::Replica => {
                let replica = self.process(setup.replicas().take(2));
                vec![self.harm_of_a_replica(replica)]
            }
            Trouble::Majority => return self.loss_of_a_majority(during, setup),
            Trouble::RollingRestart => return self.rolling_restart(during.start, setup),
            Trouble::Amnesia => return self.amnesia(during.start, setup),
            Trouble::Lapse => {
                let lease = setup.table.lease.min(LEASE_LAPSING_MAX);
                during.end = during.start + lease * 8 / 10 + self.time(lease);
                let cut = self.parting([gateway].into(), replicas);
                vec![if self.one_in(2) { Harm::Freeze(gateway) } else { cut }]
            }
            Trouble::Split => {
                let mut one = self.some(setup.replicas());
                one.extend(self.some(setup.nodes()).into_iter().filter(|_| self.one_in(3)));
                let all = if self.one_in(2) { setup.machines().collect() } else { replicas };
                let other = if self.one_in(4) { self.some(all.into_iter()) } else { all };
                vec![self.parting(&other - &one, one)]
            }
            Trouble::GatewayCutOff => {
                let lost = if self.one_in(3) { self.some(setup.replicas()) } else { replicas };
                vec![self.parting([gateway].into(), lost)]
            }
            Trouble::GatewayAway => {
                vec![
                    self.pick([Harm::Freeze, Harm::Freeze, Harm::Kill, Harm::Lose, Harm::Replace])(
                        gateway,
                    ),
                ]
            }
            Trouble::GatewayAndDecode => {
                let victims = [gateway, self.process(setup.with_role(Role::Decode))];
                victims.map(|it| self.pick([Harm::Freeze, Harm::Kill, Harm::Lose])(it)).into()
            }
        };
        let fault = |harm| Fault { during: during.clone(), harm: Harm::AtLeader(Box::new(harm)) };
        harms.into_iter().map(fault).collect()
    }

    fn harm_of_a_replica(&mut self, replica: ProcessId) -> Harm {
        match self.0.random_range(0..8) {
            0..3 => Harm::Kill(replica),
            3 => Harm::Lose(replica),
            4..6 => Harm::Freeze(replica),
            6 => Harm::Reset(replica),
            _ => Harm::FlipBits { node: replica, one_in: self.pick([2, 10, 100]) },
        }
    }

    /// Half of the time they are all killed, and otherwise each has a harm of its own.
    fn loss_of_a_majority(&mut self, during: Range<Duration>, setup: &Setup) -> Vec<Fault> {
        let (replicas, are_killed) = (setup.table.replicas, self.one_in(2));
        let count = self.0.random_range(replicas / 2 + 1..=replicas);
        let victims = setup.replicas_of(0).choose_multiple(&mut self.0, count);
        let fault = |replica| {
            let start = during.start + self.short_time(200);
            let end = start + self.time(during.end - during.start);
            let harm =
                if are_killed { Harm::Kill(replica) } else { self.harm_of_a_replica(replica) };
            Fault { during: start..end, harm }
        };
        victims.into_iter().map(fault).collect()
    }

    /// Only the leader is left with the last entries.
    pub(super) fn amnesia(&mut self, start: Duration, setup: &Setup) -> Vec<Fault> {
        let replicas = Vec::from_iter(setup.replicas_of(0));
        let (ahead, behind) = replicas.split_at(replicas.len() / 2 + 1);
        let restart_at = start + milliseconds(100) + self.short_time(200);
        let back_at = restart_at + self.short_time(200);
        let [one, other] = [ahead, behind].map(|it| it.iter().copied().collect());
        let mut faults = vec![
            (start..back_at, Harm::Reject { one, other }),
            (back_at..back_at + self.short_time(1000), Harm::Freeze(ahead[0])),
        ];
        faults.extend(ahead[1..].iter().map(|&it| (restart_at..restart_at, Harm::Kill(it))));
        let aimed = |(during, harm)| Fault { during, harm: Harm::AtLeader(Box::new(harm)) };
        faults.into_iter().map(aimed).collect()
    }

    fn rolling_restart(&mut self, mut at: Duration, setup: &Setup) -> Vec<Fault> {
        let pause = milliseconds(self.pick([30, 100, 300, 2000]));
        let fault = |replica| {
            let during = at..at + self.short_time(100);
            at = during.end + pause + self.time(pause);
            Fault { during, harm: Harm::Kill(replica) }
        };
        setup.replicas().map(fault).collect()
    }

    /// By silence, one way or both, or by a firewall that rejects.
    pub(super) fn parting(&mut self, one: BTreeSet<ProcessId>, other: BTreeSet<ProcessId>) -> Harm {
        match self.0.random_range(0..5) {
            0 => Harm::Reject { one, other },
            1 => Harm::Partition { from: one, to: other, both_ways: false },
            2 => Harm::Partition { from: other, to: one, both_ways: false },
            _ => Harm::Partition { from: one, to: other, both_ways: true },
        }
    }
}

/// Deals the replicas among the gateways' zones, so that what parts two gateways parts the table too.
pub(super) fn take_replicas_along(fault: &mut Fault, setup: &Setup) {
    let (Harm::Partition { from: one, to: other, .. } | Harm::Reject { one, other }) =
        &mut fault.harm
    else {
        return;
    };
    for side in [one, other] {
        let beside = setup.replicas().zip((0..setup.gateways).cycle());
        let along = beside.filter(|&(_, gateway)| side.contains(&ProcessId(gateway)));
        side.extend(Vec::from_iter(along.map(|(replica, _)| replica)));
    }
}
