//! An entry of the log. It has all that a replica needs to apply it, so that replicas with other
//! flags, other clocks or another release apply it alike.

use std::time::Duration;

use baton_protocol::table::Proposal;
use minicbor::{Decode, Encode};

/// The latest version of the rules by which this release can apply an entry.
///
/// A release that changes the effect of any entry, or adds a command or a field, raises this and keeps
/// the old rules for entries that name them. Its leader may name the new rules only while every
/// replica knows them, and its gateways may send a new command only to such a leader.
pub(crate) const RULES: u32 = 4;

/// From these rules on, a table that has [gone back](super::setbacks) is restricted.
const RULES_WITH_SETBACKS: u32 = 4;

/// From these rules on, a lease keeps [a bill](super::bills) until its line is on disk.
const RULES_WITH_KEPT_BILLS: u32 = 4;

/// From these rules on, no tenant can take the last of the [room](super::room), and the disks limit the oldest log.
const RULES_WITH_RESERVES: u32 = 2;

/// From these on, an answer may begin with its prompt's scores.
const RULES_WITH_SCORES: u32 = 2;

/// From these on, an answer that is taken up again has its reservation again.
const RULES_WITH_RENEWED_RESERVATIONS: u32 = 3;

/// From these on, a body's choices have one beginning, a kept answer stays until another body's has begun,
/// and what a limit has counted is not billed.
const RULES_WITH_BEGINNINGS: u32 = 4;

/// The earliest that a disk can hold.
pub(crate) const FIRST_RULES: u32 = 1;

/// No time in an entry counts for more than ten years, so that no sum of them overflows.
const TIME_MAX: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Entry {
    /// For how long its leader has been at work since the entry before. Table time moves on by this
    /// much before the proposals are applied.
    #[n(0)]
    pub elapsed: Duration,
    #[n(1)]
    pub settings: Settings,
    #[n(2)]
    pub proposals: Vec<Proposal>,
}

impl Entry {
    pub(super) fn checked(mut self) -> Result<Self, UnknownRules> {
        let Settings { rules, lease, keep_answers, .. } = &mut self.settings;
        if !(FIRST_RULES..=RULES).contains(rules) {
            return Err(UnknownRules(*rules));
        }
        for time in [&mut self.elapsed, lease, keep_answers] {
            *time = TIME_MAX.min(*time);
        }
        Ok(self)
    }
}

/// The settings of the leader that wrote an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Settings {
    #[n(0)]
    pub rules: u32,
    #[n(1)]
    pub lease: Duration,
    /// What the table may use. New requests are refused at half of it.
    #[n(2)]
    pub room_bytes: u64,
    /// For how long after its last connection an answer is kept while there is room. It is kept for a
    /// minute in any case.
    #[n(3)]
    pub keep_answers: Duration,
    /// Once a tenant has so many cancelled IDs, its cancel of an unknown one is refused.
    #[n(4)]
    pub tenant_cancels_max: u64,
    /// A quarter of what a majority of the disks hold. None under the first rules.
    #[n(5)]
    pub disk_room_bytes: Option<u64>,
}

impl Settings {
    pub const MEMORY_BYTES_DEFAULT: u64 = 4 << 30;
    pub const KEEP_ANSWERS_DEFAULT: Duration = Duration::from_secs(30 * 60);

    pub fn new(lease: Duration, memory_bytes: u64, keep_answers: Duration) -> Self {
        let (room_bytes, tenant_cancels_max) = (memory_bytes, 100_000);
        Self {
            rules: RULES,
            lease,
            room_bytes,
            keep_answers,
            tenant_cancels_max,
            disk_room_bytes: None,
        }
    }

    pub fn with_lease(lease: Duration) -> Self {
        Self::new(lease, Self::MEMORY_BYTES_DEFAULT, Self::KEEP_ANSWERS_DEFAULT)
    }

    /// The same, with no more room than the disks have, if that is known.
    pub(crate) fn on_disks(self, disk_room_bytes: Option<u64>) -> Self {
        Self {
            room_bytes: self.room_bytes.min(disk_room_bytes.unwrap_or(u64::MAX)),
            disk_room_bytes: disk_room_bytes.filter(|_| self.has_reserves()),
            ..self
        }
    }

    pub(super) fn has_setbacks(&self) -> bool {
        self.rules >= RULES_WITH_SETBACKS
    }

    pub(super) fn keeps_bills(&self) -> bool {
        self.rules >= RULES_WITH_KEPT_BILLS
    }

    pub(super) fn has_scores(&self) -> bool {
        self.rules >= RULES_WITH_SCORES
    }

    pub(super) fn renews_reservations(&self) -> bool {
        self.rules >= RULES_WITH_RENEWED_RESERVATIONS
    }

    pub(super) fn has_beginnings(&self) -> bool {
        self.rules >= RULES_WITH_BEGINNINGS
    }

    pub(super) fn has_reserves(&self) -> bool {
        self.rules >= RULES_WITH_RESERVES
    }
}

/// The replica must stop, since applying the entry could give it another table than the others have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ID table's log follows rules {0}, and this release knows none after {RULES}: upgrade it"
)]
pub struct UnknownRules(pub u32);
