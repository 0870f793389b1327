//! What the table knows of one ID.

use std::num::NonZeroU32;
use std::time::Duration;

use baton_protocol::table::{Begun, LeaseId, Owner, Report, Version};
use baton_protocol::{BodyDigest, Tenant};
use minicbor::{Decode, Encode};
use smallvec::SmallVec;

use crate::{Grace, MEMORY};

#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Record {
    #[n(0)]
    pub(super) tenant: Tenant,
    #[n(1)]
    pub(super) body: Option<BodyDigest>,
    #[n(2)]
    pub(super) owner: Option<Owner>,
    #[cbor(n(3), with = "holders")]
    holders: Holders,
    /// The record lasts until then, and for as long as it has a holder.
    #[n(4)]
    pub(super) expires_at: Duration,
    #[n(5)]
    pub(super) is_cancelled: bool,
    /// Its owner is from a lost table, so a gateway that has yet to restore may know of a later one.
    #[n(6)]
    pub(super) is_restored: bool,
    /// It is a made-up ID for which there was no room, so it lasts only while it has a holder.
    #[n(7)]
    pub(super) is_surplus: bool,
    /// How many of its cancels may yet get their 200. It lasts while there is one.
    #[n(8)]
    unanswered: Option<NonZeroU32>,
    /// Its sampled answer is kept until that second, if only for its own body.
    #[n(9)]
    kept_until_s: Option<NonZeroU32>,
}

/// A gateway with a connection for the ID.
#[derive(Clone, Copy, Debug, Encode, Decode)]
struct Holder {
    #[n(0)]
    lease: LeaseId,
    /// An upload has none yet. Cancels must find it, but it keeps no other body out.
    #[n(1)]
    has_body: bool,
    /// It found a sampled answer, and has yet to show whether it has that one's body.
    #[n(2)]
    may_be_retry: Option<bool>,
}

type Holders = SmallVec<[Holder; 1]>;

/// The ID is known with another body.
pub(super) struct Conflict;

impl Record {
    pub(super) fn begun(&self) -> Option<Begun> {
        Some(Begun { body: self.body.filter(|_| !self.is_cancelled)?, owner: self.owner.clone()? })
    }

    pub(super) fn new(tenant: Tenant) -> Self {
        Self {
            tenant,
            body: None,
            owner: None,
            holders: Holders::new(),
            expires_at: Duration::ZERO,
            is_cancelled: false,
            is_restored: false,
            is_surplus: false,
            unanswered: None,
            kept_until_s: None,
        }
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = LeaseId> {
        self.holders.iter().map(|it| it.lease)
    }

    pub(super) fn is_held_with_body_by(&self, lease: LeaseId) -> bool {
        self.holders.iter().any(|it| it.lease == lease && it.has_body)
    }

    pub(super) fn version(&self) -> Option<Version> {
        self.owner.as_ref().map(|it| it.version)
    }

    pub(super) fn is_live(&self, now: Duration, grace: Option<Grace>) -> bool {
        !self.holders.is_empty()
            || self.unanswered.is_some()
            || (!self.is_surplus && (now < self.expires_at || self.is_graced(now, grace)))
    }

    pub(super) fn is_sampled(&self) -> bool {
        !self.is_cancelled && self.owner.as_ref().is_some_and(|it| it.is_sampled == Some(true))
    }

    /// Whether no request has its body, and the last one's minute is over.
    fn has_lapsed(&self, now: Duration) -> bool {
        now >= self.expires_at && !self.is_in_use()
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.holders.iter().any(|it| it.has_body)
    }

    fn is_graced(&self, now: Duration, grace: Option<Grace>) -> bool {
        self.is_sampled()
            && (self.kept_until_s.is_some_and(|it| now.as_secs() < it.get().into())
                || self.holders.iter().any(|it| it.may_be_retry.is_some())
                || grace.is_some_and(|it| it.covers(now, self.expires_at)))
    }

    /// Whether that body takes the ID from an answer that is kept past its minute.
    pub(super) fn yields_to(&self, now: Duration, body: Option<BodyDigest>) -> bool {
        self.has_lapsed(now) && self.body.zip(body).is_some_and(|(own, other)| own != other)
    }

    pub(super) fn keep_until(&mut self, time: Duration) {
        let seconds = NonZeroU32::new(time.as_secs() as u32).filter(|_| self.is_sampled());
        self.kept_until_s = self.kept_until_s.max(seconds);
    }

    pub(super) fn forget_grace(&mut self) {
        self.kept_until_s = None;
        self.holders.iter_mut().for_each(|it| it.may_be_retry = None);
        self.owner.iter_mut().for_each(|it| it.is_sampled = None);
    }

    pub(super) fn may_be_retried_at(&self, lease: LeaseId) -> bool {
        self.holders.iter().any(|it| it.lease == lease && it.may_be_retry.is_some())
    }

    /// Forgets an answer that has only grace left.
    pub(super) fn end_grace(&mut self, now: Duration) {
        if self.has_lapsed(now) {
            self.forget_body();
        }
    }

    pub(super) fn forget_body(&mut self) {
        if self.is_sampled() {
            // Or the next answer would have this one's grace.
            self.expires_at = Duration::ZERO;
        }
        (self.body, self.owner, self.kept_until_s) = (None, None, None);
    }

    /// Whether its body would be forgotten if its holders had refused their requests.
    pub(super) fn is_only_held(&self, now: Duration) -> bool {
        self.owner.is_none() && now >= self.expires_at
    }

    /// Forgets what has expired. An upload keeps the record and its cancel, but not an earlier answer.
    pub(super) fn expire(&mut self, now: Duration, grace: Option<Grace>) {
        if !self.is_live(now, grace) {
            *self = Self::new(self.tenant);
        } else if self.has_lapsed(now) && !self.is_graced(now, grace) {
            self.forget_body();
        }
    }

    /// Adds a holder, even if its body is refused.
    pub(super) fn hold(
        &mut self,
        now: Duration,
        lease: LeaseId,
        body: Option<BodyDigest>,
    ) -> Result<(), Conflict> {
        if self.yields_to(now, body) {
            self.forget_body();
        }
        let result = self.set_body(body);
        let has_body = body.is_some() && result.is_ok();
        let may_be_retry = (body.is_none() && self.is_sampled()).then_some(true);
        match self.holders.iter_mut().find(|it| it.lease == lease) {
            Some(it) => (it.has_body, it.may_be_retry) = (it.has_body || has_body, may_be_retry),
            None => self.holders.push(Holder { lease, has_body, may_be_retry }),
        }
        result
    }

    /// Removes a holder. The ID lasts `until` then if it is cancelled, or `is_kept` with that one's body.
    pub(super) fn close(&mut self, lease: LeaseId, until: Option<Duration>, is_kept: bool) {
        let Some(index) = self.holders.iter().position(|it| it.lease == lease) else { return };
        let has_body = self.holders.remove(index).has_body;
        if let Some(until) = until.filter(|_| self.is_cancelled || (has_body && is_kept)) {
            self.expires_at = self.expires_at.max(until);
        }
    }

    /// Begins the minute again, if that is the body of an answer that has begun. Returns its owner.
    pub(super) fn retry(&mut self, now: Duration, body: Option<BodyDigest>) -> Option<Owner> {
        let owner = self.owner.clone().filter(|_| body.is_some() && body == self.body)?;
        self.expires_at = self.expires_at.max(now + MEMORY);
        Some(owner)
    }

    pub(super) fn cancel(&mut self, until: Duration) {
        (self.is_cancelled, self.expires_at) = (true, self.expires_at.max(until));
    }

    pub(super) fn count_unanswered(&mut self, change: i32) {
        let count = self.unanswered.map_or(0, NonZeroU32::get);
        self.unanswered = NonZeroU32::new(count.saturating_add_signed(change));
    }

    /// Adds what a gateway knows. Where they disagree, what happened in this table stands.
    pub(super) fn merge(
        &mut self,
        now: Duration,
        lease: LeaseId,
        report: Report,
    ) -> Result<(), Conflict> {
        // What is past its minute may be of an earlier use of the ID, so it never stands against what is not.
        let is_graced = report.lasts == Some(Duration::ZERO) && report.is_sampled();
        if is_graced && !self.has_lapsed(now) {
            return Ok(());
        }
        let is_outdated =
            self.is_restored && self.has_lapsed(now) && report.body.is_some() && !is_graced;
        if is_outdated || self.yields_to(now, report.body) {
            self.forget_body();
        }
        self.is_cancelled |= report.is_cancelled;
        let result = match report.lasts {
            None => self.hold(now, lease, report.body),
            Some(lasts) => {
                // Zero would mean that it never had a minute, and a table's time begins there.
                let least = Duration::from_nanos(is_graced.into());
                self.expires_at = self.expires_at.max(now + lasts.min(MEMORY)).max(least);
                self.set_body(report.body)
            }
        };
        let is_its_owner = report.owner.as_ref().map(|it| it.version) == self.version();
        self.is_restored &= !(is_its_owner && report.is_vouched == Some(true));
        let is_later = |owner: &Owner| {
            self.version().is_none_or(|it| self.is_restored && it.count < owner.version.count)
        };
        if let Some(owner) = report.owner.filter(|it| result.is_ok() && is_later(it)) {
            (self.owner, self.is_restored) = (Some(owner), !report.is_new);
        }
        result
    }

    fn set_body(&mut self, body: Option<BodyDigest>) -> Result<(), Conflict> {
        match body {
            Some(body) if *self.body.get_or_insert(body) != body => Err(Conflict),
            _ => Ok(()),
        }
    }
}

/// Encodes the holders as a list.
mod holders {
    use minicbor::decode::Error as DecodeError;
    use minicbor::encode::{Error as EncodeError, Write};
    use minicbor::{Decoder, Encoder};

    use super::{Holder, Holders};

    pub(super) fn encode<C, W: Write>(
        holders: &[Holder],
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), EncodeError<W::Error>> {
        encoder.encode(holders)?.ok()
    }

    pub(super) fn decode<C>(decoder: &mut Decoder, _: &mut C) -> Result<Holders, DecodeError> {
        decoder.array_iter()?.collect()
    }
}
