//! What came of the faults: which gateways lived when, which replicas led, and what the operator said.

use std::ops::Range;
use std::time::Duration;

use baton_protocol::table::LeaseId;

use crate::faults::Fault;
use crate::ids::ProcessId;

/// What has yet to happen is at [`Duration::MAX`].
pub(crate) struct History {
    /// As they began, and so with the leader that each was aimed at.
    pub(crate) faults: Vec<Fault>,
    pub(crate) tenures: Vec<Tenure>,
    pub(crate) shards: Vec<Shard>,
    /// Each time that a replica ended because its disk was full.
    pub(crate) failed_writes: Vec<(ProcessId, Duration)>,
}

#[derive(Clone, Default)]
pub(crate) struct Shard {
    /// Each replica that has led, with the time for which it believed so.
    pub(crate) leaders: Vec<(ProcessId, Range<Duration>)>,
    /// Of its latest leader, with all that any leader has committed.
    latest: Lead,
    /// Each time that the operator ran `trust`.
    pub(crate) trusted_at: Vec<Duration>,
}

/// One life of a gateway.
pub(crate) struct Tenure {
    pub(crate) gateway: ProcessId,
    pub(crate) lease: LeaseId,
    /// It started where the one before it had run.
    pub(crate) is_in_place: bool,
    pub(crate) during: Range<Duration>,
    /// When its drain found nothing left to wait for.
    pub(crate) drained_at: Duration,
    /// When it had drained, and set out to release its lease.
    pub(crate) stopped_at: Duration,
    /// When it gave its lease up for lost.
    pub(crate) lapsed_at: Duration,
    pub(crate) retired_at: Duration,
}

/// What a replica that leads says of its log.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lead {
    pub(crate) term: u64,
    pub(crate) last: u64,
    pub(crate) committed: u64,
}

impl History {
    pub(crate) fn new(shards: usize) -> Self {
        let shards = vec![Shard::default(); shards];
        Self { faults: Vec::new(), tenures: Vec::new(), shards, failed_writes: Vec::new() }
    }

    pub(crate) fn started(
        &mut self,
        gateway: ProcessId,
        lease: LeaseId,
        is_in_place: bool,
        at: Duration,
    ) {
        let never = Duration::MAX;
        self.tenures.push(Tenure {
            gateway,
            lease,
            is_in_place,
            during: at..never,
            drained_at: never,
            stopped_at: never,
            lapsed_at: never,
            retired_at: never,
        });
    }

    pub(crate) fn latest(&mut self, gateway: ProcessId) -> &mut Tenure {
        self.tenures.iter_mut().rfind(|it| it.gateway == gateway).expect("it has started")
    }

    /// The life that the gateway was in at that time, if it was running.
    pub(crate) fn tenure(&self, gateway: ProcessId, at: Duration) -> Option<&Tenure> {
        let has_begun = |it: &&Tenure| it.gateway == gateway && it.during.start <= at;
        self.tenures.iter().rfind(has_begun).filter(|it| at <= it.during.end)
    }

    /// The later lives in the same place.
    pub(crate) fn successors(&self, tenure: &Tenure) -> impl Iterator<Item = &Tenure> {
        let lives = self.tenures.iter().filter(|it| it.gateway == tenure.gateway);
        lives.skip_while(|it| it.lease != tenure.lease).skip(1).take_while(|it| it.is_in_place)
    }

    /// The world calls this moment zero.
    pub(crate) fn rewind(&mut self) {
        for Shard { leaders, .. } in &mut self.shards {
            leaders.retain(|(_, term)| term.end == Duration::MAX);
            leaders.iter_mut().for_each(|(_, term)| term.start = Duration::ZERO);
        }
    }
}

impl Shard {
    /// `lead` is None unless it leads. Panics if a new leader lacks what an earlier one committed.
    pub(crate) fn note_leader(&mut self, replica: ProcessId, lead: Option<Lead>, at: Duration) {
        let is_its_term = |it: &&mut (_, Range<_>)| it.0 == replica && it.1.end == Duration::MAX;
        match (self.leaders.iter_mut().rfind(is_its_term), lead) {
            (Some((_, term)), None) => term.end = at,
            (None, Some(_)) => self.leaders.push((replica, at..Duration::MAX)),
            _ => {}
        }
        let latest = self.latest;
        let Some(lead) = lead.filter(|it| it.term >= latest.term) else { return };
        // A leader begins by adding an entry of its own.
        let is_complete = lead.term == latest.term || lead.last > latest.committed;
        assert!(is_complete, "a leader lacks committed entries: {lead:?} after {latest:?}");
        self.latest = Lead { committed: lead.committed.max(latest.committed), ..lead };
    }

    /// The replicas that led in some of that time.
    pub(crate) fn leaders_in(&self, time: Range<Duration>) -> impl Iterator<Item = ProcessId> {
        let led =
            self.leaders.iter().filter(move |(_, it)| it.start <= time.end && time.start <= it.end);
        led.map(|&(replica, _)| replica)
    }
}
