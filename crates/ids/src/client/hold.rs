//! One ID for which this gateway has a connection.

use std::time::Duration;

use baton_protocol::BodyDigest;
use baton_protocol::table::{Id, Owner, Report};

use super::turns::Lane;
use super::waits::WaitId;

#[derive(Clone, Debug)]
pub(super) struct Hold {
    pub(super) id: Id,
    /// Tells it from the ID's earlier holds.
    pub(super) serial: u64,
    /// When its latest client came. Zero if its ID can have had no earlier use.
    pub(super) opened_at: Duration,
    pub(super) body: Option<BodyDigest>,
    pub(super) grant: Grant,
    /// The latest that this gateway has heard of.
    pub(super) owner: Option<Owner>,
    pub(super) ownership: Ownership,
    /// The table would remember any swap by another gateway since then.
    pub(super) unbroken_since: Duration,
    /// A swap counts as admission, since it may have won. So does any retry of an answer that has begun.
    pub(super) was_admitted: bool,
    /// Its answer had begun before an open.
    pub(super) has_begun: bool,
    /// Its only client was refused after all, and was sent nothing.
    pub(super) is_withdrawn: bool,
    /// Where its opens wait for room.
    pub(super) lane: Lane,
    /// An open has been submitted, so a close must be.
    pub(super) was_asked_for: bool,
    /// The open that is under way.
    pub(super) opening: Option<WaitId>,
    pub(super) first_swap: Option<WaitId>,
}

/// What the table has agreed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Grant {
    Nothing,
    /// Cancels will find the hold, but it has no body yet.
    Upload,
    Body,
    /// It needs nothing: this gateway has made the ID up, and has told no table of it.
    Unreported,
}

/// What the table knows of the hold's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ownership {
    /// It is the first of a made-up ID, and no table has answered its report.
    Unheard,
    /// It is from a lost table, which may have had a later one. A new table lets nobody replace it.
    Restored,
    Settled,
}

impl Hold {
    pub(super) fn new(id: Id, serial: u64, grant: Grant) -> Self {
        Self {
            id,
            serial,
            opened_at: Duration::ZERO,
            body: None,
            grant,
            owner: None,
            ownership: Ownership::Settled,
            unbroken_since: Duration::ZERO,
            was_admitted: false,
            has_begun: false,
            is_withdrawn: false,
            lane: Lane::NewRequests,
            was_asked_for: false,
            opening: None,
            first_swap: None,
        }
    }

    /// Whether the ID must stay known after its close.
    pub(super) fn is_kept(&self) -> bool {
        self.granted_body().is_some() && self.was_admitted && !self.is_withdrawn
    }

    pub(super) fn granted_body(&self) -> Option<BodyDigest> {
        self.body.filter(|_| matches!(self.grant, Grant::Body | Grant::Unreported))
    }

    pub(super) fn report(&self) -> Report {
        Report {
            id: self.id,
            body: self.granted_body(),
            owner: self.owner.clone(),
            is_cancelled: false,
            lasts: None,
            is_new: self.grant == Grant::Unreported,
            is_vouched: None,
            needs_heir: None,
        }
    }
}
