//! What an operator chooses for a replica.

use std::time::Duration;

use baton_protocol::table::Shard;

use crate::disk::Place;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub shard: Shard,
    /// Its place among its shard's replicas. No two running processes may have the same.
    pub ordinal: usize,
    pub replicas: usize,
    /// A digest of the cluster secret's salt. Request IDs are hashed under that, so with another salt the
    /// table would seem to know none of them.
    pub salt: u64,
    pub lease: Duration,
    pub memory_bytes: u64,
    pub keep_answers: Duration,
    /// How long ordinal 0 waits for a silent leader. Each later ordinal waits a fifth of it longer.
    pub election_timeout: Duration,
    /// How much of the log is kept in memory for replicas that are behind, besides as much as the table
    /// takes. One that can follow the log at all takes a copy before the log has grown by that copy's size.
    pub log_bytes_max: usize,
    /// The log on the disk may grow to this, however small the table is.
    pub compact_after_bytes: u64,
    /// What has left the table is in no snapshot that is begun this much later.
    pub purge_within: Duration,
}

impl Settings {
    pub fn new(ordinal: usize, replicas: usize) -> Self {
        let keep_answers = crate::Settings::KEEP_ANSWERS_DEFAULT;
        Self {
            shard: Shard::ONLY,
            ordinal,
            replicas,
            salt: 0,
            lease: Duration::from_secs(600),
            memory_bytes: crate::Settings::MEMORY_BYTES_DEFAULT,
            keep_answers,
            election_timeout: Duration::from_millis(50),
            log_bytes_max: 512 << 20,
            compact_after_bytes: 64 << 20,
            purge_within: Self::purge_within(keep_answers),
        }
    }

    /// A sixth of the time for which answers are kept, from 30 s to 5 minutes.
    pub fn purge_within(keep_answers: Duration) -> Duration {
        (keep_answers / 6).clamp(Duration::from_secs(30), Duration::from_secs(300))
    }

    /// The place in the whole list of its shard's replica with that ordinal.
    pub fn place_in_list(&self, ordinal: usize) -> usize {
        usize::from(self.shard.index) * self.replicas + ordinal
    }

    pub(super) fn place(&self) -> Place {
        Place { shard: self.shard, ordinal: self.ordinal, replicas: self.replicas }
    }
}
