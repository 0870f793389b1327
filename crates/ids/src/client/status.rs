//! What a gateway can learn of its lease, and of the table's state.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{LeaseId, Restrictions, TableId, TableTime};

use super::lease::Stage;
use super::session::{SILENT_AFTER, STUCK_AFTER, Session};
use super::shard::ShardClient;
use super::{Client, Commit, Error};

/// A table that leaves a command unanswered for longer is not committing, for whatever cause.
const COMMIT_TIME_MAX: Duration = Duration::from_millis(100);

/// The lease. A gateway has one in each shard, and stops at the earliest.
impl Client {
    pub fn lease(&self) -> LeaseId {
        self.id
    }

    /// Whether it has a lease, and so may serve.
    pub fn is_ready(&self) -> bool {
        self.shards.iter().all(ShardClient::is_ready)
    }

    /// Whether the lease is over, so that there is nothing left to wait for.
    pub fn has_released(&self) -> bool {
        self.shards.iter().all(|it| it.lease.is_over())
    }

    /// Whether it has lost its lease, and some shard has not answered since. Its process should stay, since
    /// only a gateway can show that shard that it has gone back. That ends with its lease there.
    pub fn is_witness(&self) -> bool {
        self.shards.iter().any(|it| it.lease.stage == Stage::Witnessing)
    }

    /// No write to a client may begin at or after this time. None before the first lease.
    pub fn write_until(&self) -> Option<Duration> {
        self.shards.iter().filter_map(|it| it.lease.write_until()).min()
    }

    /// How long until the gateway must end its streams, if no renewal is acknowledged.
    pub fn lease_left(&self, now: Duration) -> Option<Duration> {
        Some(self.shards.iter().filter_map(|it| it.lease.stop_at()).min()?.saturating_sub(now))
    }
}

/// The table.
impl Client {
    /// How many replicas all shards have.
    pub fn replicas(&self) -> usize {
        self.replicas_per_shard * self.shards.len()
    }

    /// Token limits use so many, which are those of the first shard.
    pub fn replicas_per_shard(&self) -> usize {
        self.replicas_per_shard
    }

    /// The first shard's table, once the gateway has renewed its lease there.
    pub fn table(&self) -> Option<TableId> {
        self.shards[0].lease.restrictions.and(self.shards[0].table())
    }

    /// Whether it has a table, and no replica of that answers at this place in its list.
    pub fn lacks_replica(&self, ordinal: usize) -> bool {
        let (shard, ordinal) = self.locate(ordinal);
        let shard = &self.shards[shard];
        shard.table().is_some_and(|table| shard.links.table_of(ordinal) != Some(table))
    }

    /// The date for a hint to a replica of the first shard.
    pub fn date_for(&self, now: Duration) -> Option<TableTime> {
        self.shards[0].date(now)
    }

    /// The age of such a hint. Zero if it cannot be known.
    pub fn age_of(&self, now: Duration, date: Option<TableTime>) -> Duration {
        self.shards[0].age_of(now, date)
    }

    /// Whether the gateway reaches a majority of the ID's shard, though that commits slowly. It stays so
    /// through an election.
    pub fn is_in_reach(&self, now: Duration, key: RequestKey) -> bool {
        self.shard(key).is_in_reach(now)
    }

    /// Whether it no longer does. A gateway that has just started may have its lease within an open's wait.
    pub fn has_lost_reach(&self, now: Duration, key: RequestKey) -> bool {
        self.shard(key).is_ready() && !self.is_in_reach(now, key)
    }

    pub fn reaches_all_shards(&self, now: Duration) -> bool {
        self.shards.iter().all(|it| it.is_in_reach(now))
    }

    /// Whether the ID's shard is in reach, and has left no command of this gateway's waiting for long.
    pub fn is_committing(&self, now: Duration, key: RequestKey) -> bool {
        let shard = self.shard(key);
        let waiting_since = shard.session.as_ref().and_then(Session::waiting_since);
        waiting_since.is_none_or(|at| now < at + COMMIT_TIME_MAX) && shard.is_in_reach(now)
    }

    /// When the ID's shard last answered a command of this gateway's. It renews its lease every second.
    pub fn committed_at(&self, key: RequestKey) -> Duration {
        self.shard(key).session.as_ref().map_or(Duration::ZERO, |it| it.answered_at)
    }

    /// How that command was committed.
    pub fn last_commit(&self, key: RequestKey) -> Commit {
        self.shard(key).session.as_ref().map(|it| it.last_commit).unwrap_or_default()
    }

    /// Whether a shard keeps answering late, and its distance is the cause. One that is only busy is as
    /// late for every gateway.
    pub fn is_far(&self) -> bool {
        let is_far = |it: &ShardClient| it.session.as_ref().is_some_and(Session::is_far);
        self.shards.iter().any(|it| is_far(it) && !it.links.is_near_a_majority())
    }

    /// Why requests that bring an ID are refused just now, by some shard.
    pub fn refusal(&self, now: Duration) -> Option<Error> {
        let restriction = |it: Restrictions| it.refuses_ids_for;
        self.shards.iter().find_map(|it| it.hindrance(now, restriction, Error::TableRefusesIds))
    }

    /// Why some shard confirms no cancel just now.
    pub fn cancel_refusal(&self, now: Duration) -> Option<Error> {
        let (restriction, error) =
            (|it: Restrictions| it.confirms_no_cancel_for, Error::TableConfirmsNoCancel);
        self.shards.iter().find_map(|it| it.hindrance(now, restriction, error))
    }
}

impl ShardClient {
    pub(super) fn is_ready(&self) -> bool {
        self.lease.stage == Stage::Serving && self.lease.stop_at().is_some()
    }

    /// Heartbeats prove that it reaches a majority, and so do outcomes that come by any one replica.
    pub(super) fn is_in_reach(&self, now: Duration) -> bool {
        self.session.as_ref().filter(|_| !self.lease.is_over()).is_some_and(|it| {
            (!it.is_stalled(now) && self.links.hears_of_a_leader(now, it.table))
                || (!it.has_waited(now, STUCK_AFTER)
                    && self.links.reaches_a_majority(now, it.table))
        })
    }

    /// Whether a command is worth sending. It is for a second after the table has gone out of reach.
    pub(super) fn is_answering(&self, now: Duration) -> bool {
        self.session.as_ref().filter(|_| !self.lease.is_over()).is_some_and(|it| {
            !it.is_overflowing() && (!it.has_waited(now, SILENT_AFTER) || self.is_in_reach(now))
        })
    }

    fn hindrance(
        &self,
        now: Duration,
        restriction: fn(Restrictions) -> Duration,
        restricted: Error,
    ) -> Option<Error> {
        match self.lease.restrictions {
            _ if self.lease.stage != Stage::Serving => Some(Error::Stopping),
            _ if !self.is_answering(now) => Some(Error::TableSilent),
            Some(restrictions) if restriction(restrictions).is_zero() => None,
            _ => Some(restricted),
        }
    }
}
