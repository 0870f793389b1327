//! When the faults may have kept the ID table from answering, and for how long it may be restricted.
//!
//! It is worked out from the faults, and from which replica led when each came. A replica's own
//! account of its health counts for nothing.

use std::ops::Range;
use std::time::Duration;

use crate::faults::{Fault, Harm};
use crate::history::{Founding, History, Tenure};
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

/// For so long a replica waits for a commit among a majority, before it gives its table up.
const STUCK: Duration = Duration::from_secs(10);

/// Enough for a gateway that reaches the table to take a lease, and to tell it all that it has to.
pub(crate) const EXCHANGE: Duration = Duration::from_millis(200);

/// For so long a new table refuses clients' own IDs.
pub(crate) const IDS_REFUSED_FOR: Duration = Duration::from_secs(61);

/// How often a gateway renews its lease, and so hears that a restriction is over.
pub(crate) const RENEWAL: Duration = Duration::from_secs(1);

pub(crate) struct Reach<'a> {
    history: &'a History,
    lease: Duration,
    /// While there may be no majority of replicas that have caught up and can hear each other.
    pub(crate) lost_majorities: Spans,
    /// Those, and the elections.
    silences: Spans,
    /// For each gateway: those, and whatever else may keep it from the table.
    hindrances: Vec<Spans>,
}

impl<'a> Reach<'a> {
    pub(crate) fn new(setup: &Setup, history: &'a History) -> Self {
        let lost_majorities = lost_majorities(setup, &history.faults);
        let silences = Spans::from_iter(lost_majorities.iter().chain(failovers(setup, history)));
        let hindrances = |gateway| {
            let hinders = |fault: &&Fault| {
                fault.victim() == Some(gateway) && !fault.ends_its_victim_cleanly()
                    || history.leaders_in(fault.felt()).any(|it| fault.parts(it, gateway))
            };
            silences.iter().chain(history.faults.iter().filter(hinders).map(Fault::felt)).collect()
        };
        let hindrances = (0..setup.gateways).map(ProcessId).map(hindrances).collect();
        Self { history, lease: setup.table.lease, lost_majorities, silences, hindrances }
    }

    /// When that gateway may have been unable to reach the table.
    pub(crate) fn hindrances(&self, gateway: ProcessId) -> &Spans {
        &self.hindrances[gateway.0]
    }

    /// By when the table must have heard what the gateway had to tell it at that time, if it lived.
    pub(crate) fn heard_by(&self, gateway: ProcessId, at: Duration) -> Duration {
        self.hindrances(gateway).after_a_gap(at, EXCHANGE)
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

    /// By when the table must have ended the lease of a life that is over.
    pub(crate) fn lease_ends_by(&self, tenure: &Tenure) -> Duration {
        let Tenure { gateway, during, stopped_at, retired_at, .. } = tenure;
        let in_life = |at: Duration, life: &Tenure| (at <= life.during.end).then_some(at);
        let released = in_life(self.heard_by(*gateway, *stopped_at), tenure);
        let succeeded = self.history.successors(tenure);
        let succeeded =
            succeeded.filter_map(|it| in_life(self.heard_by(*gateway, it.during.start), it));
        let retired = self.silences.after_a_gap(*retired_at, 2 * EXCHANGE);
        // Its last renewal may be applied only when the table is next at work.
        let run_out = self.table_time_after(during.end, self.lease);
        succeeded.chain(released).fold(retired.min(run_out), Duration::min)
    }

    /// Until when the table may refuse an ID that a life which is over made up, and never announced.
    pub(crate) fn refuses_unseen_ids_until(&self, tenure: &Tenure) -> Duration {
        self.table_time_after(self.lease_ends_by(tenure), IDS_REFUSED_FOR)
    }

    /// When a new table may refuse clients' own IDs, and let no answer change its owner.
    pub(crate) fn refusing_ids(&self) -> Spans {
        self.new_tables()
            .map(|it| self.restriction(it.at, IDS_REFUSED_FOR, it.none_lost_at))
            .collect()
    }

    /// When a new table may confirm no cancel.
    pub(crate) fn confirming_nothing(&self) -> Spans {
        self.new_tables().map(|it| self.restriction(it.at, self.lease, it.confirmed_at)).collect()
    }

    /// Whether the gateway may have stayed away from a new table for so long that, by the end of that
    /// time, the table serves an ID that only the gateway knows of.
    /// - id-table.md: "Only the IDs of a gateway that stays away for those 61 s are forgotten"
    pub(crate) fn may_be_forgotten(&self, gateway: ProcessId, time: &Range<Duration>) -> bool {
        let Some(tenure) = self.history.tenure(gateway, time.start) else { return false };
        let is_late = |it: &Founding| {
            // Clocks may differ by 1%.
            let opens_at = it.at + IDS_REFUSED_FOR.mul_f64(0.99);
            let restored_by = self.heard_by(gateway, it.at);
            opens_at <= time.end && (restored_by > opens_at || restored_by > tenure.during.end)
        };
        self.new_tables().filter(|it| it.at >= tenure.during.start).any(is_late)
    }

    /// The tables after the first, which was confirmed before anything happened.
    pub(crate) fn new_tables(&self) -> impl Iterator<Item = &'a Founding> + use<'a> {
        self.history.tables.iter().skip(1)
    }

    fn restriction(
        &self,
        from: Duration,
        length: Duration,
        lifted_at: Duration,
    ) -> Range<Duration> {
        let lifted_by = self.silences.after_a_gap(lifted_at, 2 * EXCHANGE);
        from..lifted_by.min(self.table_time_after(from, length))
    }

    /// By when the table's time has gone on by `length`. It stands still while there is no leader, and
    /// a leader's clock may be 1% slow.
    fn table_time_after(&self, start: Duration, length: Duration) -> Duration {
        let mut left = length.mul_f64(1.011) + EXCHANGE;
        for gap in self.silences.gaps(&(start..Duration::MAX)) {
            if gap.end - gap.start >= left {
                return gap.start + left;
            }
            left -= gap.end - gap.start;
        }
        Duration::MAX
    }
}

/// The times at which half of the replicas or more were troubled at once, and what it takes to get
/// over that. Meanwhile a new table may have only a bare majority, so any further fault prolongs it.
fn lost_majorities(setup: &Setup, faults: &[Fault]) -> Spans {
    let faults = Vec::from_iter(faults.iter().filter(|it| !it.troubled_replicas(setup).is_empty()));
    let is_lost = |at: Duration| {
        let felt = faults.iter().filter(|it| it.felt().contains(&at));
        let mut troubled = Vec::from_iter(felt.flat_map(|it| it.troubled_replicas(setup)));
        troubled.sort();
        troubled.dedup();
        troubled.len() > setup.table.replicas / 2
    };
    let mut edges = Vec::from_iter(faults.iter().flat_map(|it| [it.felt().start, it.felt().end]));
    edges.sort();
    let losses = edges.windows(2).filter(|it| is_lost(it[0]));
    let prolong = |loss: &[Duration]| {
        // The survivors may give up one after another.
        let refounding = (STUCK + RETURN) * (setup.table.replicas / 2) as u32;
        let mut end = loss[1] + refounding;
        for fault in &faults {
            if loss[1] <= fault.last_strike() && fault.during.start <= end {
                end = end.max(fault.last_strike() + refounding);
            }
        }
        loss[0]..end
    };
    losses.map(prolong).collect()
}

/// The elections that faults may have caused. A follower's loss causes none, unless the leader is
/// troubled too.
fn failovers(setup: &Setup, history: &History) -> Vec<Range<Duration>> {
    let touches = |fault: &Fault, replica| {
        fault.victim() == Some(replica) || setup.replicas().any(|it| fault.parts(it, replica))
    };
    let faults = history.faults.iter().filter(|it| !it.troubled_replicas(setup).is_empty());
    let failover = |fault: &Fault| {
        let (start, end) = (fault.during.start, fault.last_strike());
        let felt = || faults.clone().filter(|it| it.is_felt(&(start..end), it.recovery()));
        let mut leaders = history.leaders_in(start..end + FAILOVER);
        leaders.any(|leader| felt().any(|it| touches(it, leader))).then_some(start..end + FAILOVER)
    };
    faults.clone().filter_map(failover).collect()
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

    /// The fewest replicas without which the others would feel nothing of it.
    fn troubled_replicas(&self, setup: &Setup) -> Vec<ProcessId> {
        let Some((one, other)) = self.sides() else {
            return Vec::from_iter(self.victim().filter(|&it| setup.is_replica(it)));
        };
        let sides = [one, other]
            .map(|side| Vec::from_iter(setup.replicas().filter(|it| side.contains(it))));
        sides.into_iter().min_by_key(Vec::len).unwrap_or_default()
    }
}
