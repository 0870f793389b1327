//! When the faults may have kept one shard of the ID table from answering.
//!
//! It is worked out from the faults, and from which replica led when each came. A replica's own
//! account of its health counts for nothing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::faults::{Fault, Harm};
use crate::history::{History, Shard, Tenure};
use crate::ids::ProcessId;
use crate::setup::Setup;
use crate::spans::Spans;

/// From the last fault until every link should be back: a dial's timeout, and a redial.
pub(crate) const RECOVERY: Duration = Duration::from_secs(6);

/// The same if no dial can have been lost: a redial, and for a replica a copy of the table.
const RETURN: Duration = Duration::from_secs(1);

/// What the loss of the leader may cost.
/// - promises.md: "under 0.2 s of refusals"
const FAILOVER: Duration = Duration::from_millis(200);

/// For a leader to find that its own disk is slow or hangs, and to hand over.
const HANDOVER: Duration = Duration::from_secs(1);

/// The most syncs in a row that it takes to rejoin, to elect a leader and to commit.
const SYNCS_IN_A_ROW: u32 = 8;

/// Enough for a gateway that reaches the table to take a lease, and to tell it all that it has to.
pub(crate) const EXCHANGE: Duration = Duration::from_millis(200);

/// How often a gateway renews its lease.
pub(crate) const RENEWAL: Duration = Duration::from_secs(1);

pub(crate) struct Reach<'a> {
    history: &'a History,
    lease: Duration,
    /// While there may be no leader with a majority of replicas that have caught up.
    silences: Spans,
    /// For each gateway: those, and whatever else may keep it from the table.
    hindrances: Vec<Spans>,
    /// While the table is in reach, and a commit may have to wait for a disk that is slow or hangs.
    pub(crate) slowdowns: Spans,
}

impl<'a> Reach<'a> {
    pub(crate) fn new(setup: &Setup, history: &'a History, shard: usize) -> Self {
        let group = Group::new(setup, history, shard);
        let slowdowns = group.slowdowns();
        let silences = group.lost_majorities(false).into_iter().chain(group.failovers());
        let silences = Spans::from_iter(silences.map(|it| group.prolonged(it)));
        let hindrances = |gateway| {
            let while_linked = |replica, time: &Range<Duration>| {
                let cuts = history.faults.iter().filter(|it| it.parts(replica, gateway));
                Spans::from_iter(cuts.map(|it| it.during.clone())).gaps(time)
            };
            // The times at which one replica is away, and the gateway is cut off from all the others.
            let alone = history.faults.iter().flat_map(|fault| {
                let lost = fault.victim().filter(|it| group.replicas.contains(it))?;
                let others = group.replicas.iter().filter(|&&it| it != lost);
                let linked = others.flat_map(|&it| while_linked(it, &fault.felt()));
                Some(Spans::from_iter(linked).gaps(&fault.felt()))
            });
            let hinders = |fault: &&Fault| {
                fault.victim() == Some(gateway) && !fault.ends_its_victim_cleanly()
                    || group.past.leaders_in(fault.felt()).any(|it| fault.parts(it, gateway))
            };
            let own = history.faults.iter().filter(hinders).map(Fault::felt);
            silences.iter().chain(own).chain(alone.flatten()).collect()
        };
        let hindrances = (0..setup.gateways).map(ProcessId).map(hindrances).collect();
        Self { history, lease: setup.table.lease, silences, hindrances, slowdowns }
    }

    /// When that gateway may have been unable to reach the table.
    pub(crate) fn hindrances(&self, gateway: ProcessId) -> &Spans {
        &self.hindrances[gateway.0]
    }

    /// Those times, and the slowdowns.
    pub(crate) fn delays(&self, gateway: ProcessId) -> Spans {
        self.hindrances(gateway).iter().chain(self.slowdowns.iter()).collect()
    }

    /// By when the table must have heard what the gateway had to tell it at that time, if it lived.
    pub(crate) fn heard_by(&self, gateway: ProcessId, at: Duration) -> Duration {
        self.delays(gateway).after_a_gap(at, EXCHANGE)
    }

    /// Whether that life may have had no time yet to take a lease.
    pub(crate) fn may_lack_a_lease(&self, tenure: &Tenure, at: Duration) -> bool {
        at < self.heard_by(tenure.gateway, tenure.during.start)
    }

    /// Whether the gateway may have renewed nothing in the nine tenths of a lease before then.
    pub(crate) fn may_have_lapsed(&self, gateway: ProcessId, at: Duration) -> bool {
        let since = at.saturating_sub(self.lease * 9 / 10);
        self.hindrances(gateway).after_a_gap(since, RENEWAL + EXCHANGE) > at
    }

    /// Whether that life may be out of the table's reach in that time, or be over and still have its lease.
    pub(crate) fn may_be_silent(&self, life: &Tenure, time: &Range<Duration>) -> bool {
        match life.during.end.min(life.lapsed_at).min(life.stopped_at) <= time.end {
            true => time.start <= self.lease_ends_by(life),
            false => self.hindrances(life.gateway).meet(time),
        }
    }

    /// By when the table must have ended the lease of a life that is over.
    pub(crate) fn lease_ends_by(&self, tenure: &Tenure) -> Duration {
        let Tenure { gateway, during, stopped_at, retired_at, .. } = tenure;
        let in_life = |at: Duration, life: &Tenure| (at <= life.during.end).then_some(at);
        let released = in_life(self.heard_by(*gateway, *stopped_at), tenure);
        let succeeded = self.history.successors(tenure);
        let succeeded =
            succeeded.filter_map(|it| in_life(self.heard_by(*gateway, it.during.start), it));
        let retired = self.standstills().after_a_gap(*retired_at, 2 * EXCHANGE);
        // Its last renewal may be applied only when the table is next at work.
        let run_out = self.table_time_after(during.end, self.lease);
        succeeded.chain(released).fold(retired.min(run_out), Duration::min)
    }

    /// By when the table's time has gone on by `length`. It stands still while there is no leader, and
    /// a leader's clock may be 1% slow.
    pub(crate) fn table_time_after(&self, start: Duration, length: Duration) -> Duration {
        let mut left = length.mul_f64(1.011) + EXCHANGE;
        for gap in self.standstills().gaps(&(start..Duration::MAX)) {
            if gap.end - gap.start >= left {
                return gap.start + left;
            }
            left -= gap.end - gap.start;
        }
        Duration::MAX
    }

    fn standstills(&self) -> Spans {
        self.silences.iter().chain(self.slowdowns.iter()).collect()
    }
}

/// One shard's replicas, and what has befallen them.
struct Group<'a> {
    replicas: BTreeSet<ProcessId>,
    past: &'a Shard,
    /// Each with the fewest replicas without which the others would feel nothing of it.
    faults: Vec<(&'a Fault, BTreeSet<ProcessId>)>,
}

impl<'a> Group<'a> {
    fn new(setup: &Setup, history: &'a History, shard: usize) -> Self {
        let replicas = BTreeSet::from_iter(setup.replicas_of(shard));
        let troubled = |fault: &Fault| match (&fault.harm, fault.sides()) {
            (_, Some((one, other))) => {
                std::cmp::min_by_key(one & &replicas, other & &replicas, BTreeSet::len)
            }
            (&Harm::SlowDisk(replica, _), _) => &replicas & &[replica].into(),
            _ => &replicas & &fault.victim().into_iter().collect(),
        };
        let faults = history.faults.iter().map(|it| (it, troubled(it)));
        let faults = faults.filter(|(_, troubled)| !troubled.is_empty()).collect();
        Self { replicas, past: &history.shards[shard], faults }
    }

    /// The times at which no majority of the replicas were well and had caught up. A slow disk makes its
    /// replica unwell only if `needs_speed`.
    ///
    /// One that has lost its proof catches up once it is well beside a majority that have, or beside
    /// all the others, or when the operator trusts it.
    /// - promises.md: "catches up before it votes or answers"
    fn lost_majorities(&self, needs_speed: bool) -> Vec<Range<Duration>> {
        let faults = self.faults.iter().filter(|(it, _)| needs_speed || it.sync_time().is_none());
        let felt = |fault: &Fault| match fault.harm {
            Harm::Abandon(_) => fault.during.start..Duration::MAX,
            _ => self.prolonged(fault.felt()),
        };
        let faults = Vec::from_iter(faults.map(|(it, troubled)| (it, felt(it), troubled)));
        let trusted = Vec::from_iter(self.past.trusted_at.iter().map(|&it| it + RETURN));
        let edges = faults.iter().flat_map(|(_, felt, _)| [felt.start, felt.end]);
        let edges = Vec::from_iter(BTreeSet::from_iter(edges.chain(trusted.iter().copied())));
        let (majority, mut rejoining) = (self.replicas.len() / 2 + 1, BTreeSet::new());
        let is_lost = |time: &Range<Duration>| {
            let mut well = self.replicas.clone();
            for (fault, _, troubled) in faults.iter().filter(|it| it.1.contains(&time.start)) {
                well = &well - troubled;
                rejoining.extend(troubled.iter().filter(|_| fault.voids_the_proof()));
            }
            let has_majority = (&well - &rejoining).len() >= majority;
            if has_majority || well == self.replicas || trusted.contains(&time.start) {
                rejoining = &rejoining - &well;
            }
            (&well - &rejoining).len() < majority
        };
        edges.windows(2).map(|it| it[0]..it[1]).filter(is_lost).collect()
    }

    /// The elections that faults may have caused. A follower's loss causes none, unless the leader is
    /// troubled too.
    fn failovers(&self) -> Vec<Range<Duration>> {
        let touches = |fault: &Fault, replica| {
            fault.victim() == Some(replica)
                || self.replicas.iter().any(|&it| fault.parts(it, replica))
        };
        let faults = self.faults.iter().map(|(it, _)| *it).filter(|it| !it.slows_a_disk());
        let failover = |fault: &Fault| {
            let (start, end) = (fault.during.start, fault.last_strike());
            let felt = || faults.clone().filter(|it| it.is_felt(&(start..end), it.recovery()));
            let mut leaders = self.past.leaders_in(start..end + FAILOVER);
            let has_hit = leaders.any(|leader| felt().any(|it| touches(it, leader)));
            has_hit.then_some(start..end + FAILOVER)
        };
        faults.clone().filter_map(failover).collect()
    }

    /// A majority needs a slow disk, or the leader has one and has yet to hand over.
    fn slowdowns(&self) -> Spans {
        let of_disks = self.faults.iter().filter(|(it, _)| it.slows_a_disk());
        let handovers = of_disks.flat_map(|(fault, troubled)| {
            let terms = self.past.leaders.iter().filter(|(it, _)| troubled.contains(it));
            let terms = terms.filter(|(_, it)| fault.is_felt(it, Duration::ZERO));
            terms.map(|(_, term)| term.start.max(fault.during.start)).map(|at| at..at + HANDOVER)
        });
        self.lost_majorities(true).into_iter().chain(handovers).collect()
    }

    /// What is done in that time takes longer, if it ends while a disk is slow.
    fn prolonged(&self, time: Range<Duration>) -> Range<Duration> {
        let felt = self.faults.iter().filter(|(it, _)| it.is_felt(&(time.end..time.end), RETURN));
        let sync_time = felt.filter_map(|(it, _)| it.sync_time()).max().unwrap_or_default();
        time.start..time.end.saturating_add(SYNCS_IN_A_ROW * sync_time)
    }
}

impl Fault {
    /// A silence may have swallowed a dial. What a process does, its machine soon reports.
    pub(crate) fn recovery(&self) -> Duration {
        match self.harm {
            Harm::Lose(_) | Harm::Replace(_) | Harm::Partition { .. } => RECOVERY,
            _ => RETURN,
        }
    }

    /// Most faults strike once. Flipped bits break links again and again.
    fn last_strike(&self) -> Duration {
        if let Harm::FlipBits { .. } = self.harm { self.during.end } else { self.during.start }
    }

    fn felt(&self) -> Range<Duration> {
        self.during.start..self.healed_at() + self.recovery()
    }

    /// Whether its victim has the table for as long as it lives, as does any successor.
    fn ends_its_victim_cleanly(&self) -> bool {
        !matches!(
            self.harm,
            Harm::Freeze(_) | Harm::Lose(_) | Harm::Reset(_) | Harm::FlipBits { .. }
        )
    }

    /// Whether a replica that it befalls can no longer tell by itself that its disk is current.
    fn voids_the_proof(&self) -> bool {
        matches!(self.harm, Harm::Lose(_) | Harm::LoseDisk(..) | Harm::FillDisk(_))
    }

    fn slows_a_disk(&self) -> bool {
        matches!(self.harm, Harm::SlowDisk(..) | Harm::HangDisk(_))
    }

    fn sync_time(&self) -> Option<Duration> {
        if let Harm::SlowDisk(_, sync_time) = self.harm { Some(sync_time) } else { None }
    }
}
