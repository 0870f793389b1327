//! An entry of the log. It has all that a replica needs to apply it, so that replicas with other
//! flags, other clocks or another release apply it alike.

use std::time::Duration;

use baton_protocol::table::{Command, Proposal};
use minicbor::{Decode, Encode};

/// The latest version of the rules by which this release can apply an entry.
///
/// A release that changes the effect of any entry, or adds a command or a field, raises this and keeps
/// the old rules for entries that name them. Its leader may name the new rules only while every
/// replica knows them, and its gateways may send a new command only to such a leader.
pub(crate) const RULES: u32 = 4;

/// Those of a replica that does not say which it knows.
pub(crate) const FIRST_RULES: u32 = 1;

/// The first by which an owner names its engine and its answer's other streams.
const HINTS_FROM_RULES: u32 = 3;

/// The first by which an owner says how its answer began, and any retry of that answer renews its ID.
pub(super) const BEGINNINGS_FROM_RULES: u32 = 4;

/// The first by which an ended lease is remembered for longer than its IDs.
pub(super) const MAKERS_FROM_RULES: u32 = 4;

/// The first by which a cancel lasts until its answer has been written.
pub(super) const ANSWERS_FROM_RULES: u32 = 4;

/// The first by which table time never stands still, and commands have an age.
pub(super) const AGES_FROM_RULES: u32 = 4;

/// The first by which another body waits for an ID whose request may have been refused.
pub(super) const CONTESTS_FROM_RULES: u32 = 4;

/// The first by which a sampled answer may be kept past its minute.
pub(super) const GRACE_FROM_RULES: u32 = 4;

/// The first by which a cancel bars its answer's later choices too.
pub(super) const CHOICES_FROM_RULES: u32 = 4;

/// The first by which a renewal lists the gateways.
pub(super) const ROSTER_FROM_RULES: u32 = 4;

/// The first by which gateways tell each other of those that have another table.
pub(super) const STRANDED_FROM_RULES: u32 = 4;

/// Removes the fields that a replica with only those rules would not read.
pub(super) fn keep_to_rules(command: &mut Command, rules: u32) {
    let mut owner = match command {
        Command::SetOwner { owner, .. } => Some(owner),
        Command::Report(report) => report.owner.as_mut(),
        _ => None,
    };
    if let Some(owner) = owner.as_mut().filter(|_| rules < BEGINNINGS_FROM_RULES) {
        (owner.class, owner.rendering) = (None, None);
    }
    if let Some(owner) = owner.as_mut().filter(|_| rules < GRACE_FROM_RULES) {
        owner.is_sampled = None;
    }
    if let Some(owner) = owner.filter(|_| rules < HINTS_FROM_RULES) {
        (owner.engine, owner.other_streams) = (None, None);
    }
    if let Command::Report(report) = command {
        report.needs_heir.take_if(|_| rules < GRACE_FROM_RULES);
    }
    match command {
        Command::Cancel(_, number, late_by) if rules < ANSWERS_FROM_RULES => {
            (*number, *late_by) = (None, None)
        }
        Command::Renew(.., stranded) if rules < STRANDED_FROM_RULES => *stranded = None,
        _ if rules > FIRST_RULES => {}
        Command::Open(_, _, stream, _) => *stream = None,
        Command::Close { late_by, .. } => *late_by = None,
        Command::Report(report) => report.is_vouched = None,
        _ => {}
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Entry {
    /// For how long its leader has been at work since the entry before. Leases run out only by this.
    #[n(0)]
    pub elapsed: Duration,
    #[n(1)]
    pub settings: Settings,
    #[n(2)]
    pub proposals: Vec<Proposal>,
    /// Table time moves on by this much, or else by `elapsed`, before the proposals are applied.
    #[n(3)]
    pub gap: Option<Gap>,
}

/// The time since the entry before was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Gap {
    /// One leader wrote both.
    #[n(0)]
    Exactly(#[n(0)] Duration),
    #[n(1)]
    AtLeast(#[n(0)] Duration),
}

impl Entry {
    pub(crate) fn counted_gap(&self) -> Option<Gap> {
        self.gap.filter(|_| self.settings.rules >= AGES_FROM_RULES)
    }

    /// The part of its gap in which no leader was at work.
    pub(super) fn outage(&self) -> Duration {
        let gap = self.counted_gap().map(|(Gap::Exactly(it) | Gap::AtLeast(it))| it);
        gap.unwrap_or_default().saturating_sub(self.elapsed)
    }
}

/// The settings of the leader that wrote an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Settings {
    #[n(0)]
    pub rules: u32,
    #[n(1)]
    pub lease: Duration,
    #[n(2)]
    pub limits: Limits,
}

impl Settings {
    pub fn with_lease(lease: Duration) -> Self {
        let limits = Limits {
            tenant_quota: 100_000,
            records_soft_max: 12_000_000,
            records_max: 14_000_000,
            cancels_max: 2_000_000,
        };
        Self { rules: RULES, lease, limits }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Limits {
    /// A tenant's quota of records, and of cancels.
    #[n(0)]
    pub tenant_quota: u64,
    /// Above this many records, only tenants within their quota get more.
    #[n(1)]
    pub records_soft_max: u64,
    #[n(2)]
    pub records_max: u64,
    /// Above this many cancels, or its tenant's quota, a cancel of an unknown ID is refused.
    #[n(3)]
    pub cancels_max: u64,
}

/// The replica must stop, since applying the entry could give it another table than the others have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ID table's log follows rules {0}, and this release knows none after {RULES}: upgrade it"
)]
pub struct UnknownRules(pub u32);
