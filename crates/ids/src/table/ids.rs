//! The commands about one ID: to open it, own it, close it, cancel it or report it.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::table::{
    FirstStream, Id, LeaseId, MadeUp, Outcome, Owner, Reply, Report, Version,
};
use baton_protocol::{BodyDigest, RequestKey};

use super::record::Conflict;
use super::{FIRST_RULES, Notice, Settings, Table, entry};
use crate::MEMORY;

impl Table {
    pub(super) fn open(
        &mut self,
        lease: LeaseId,
        id: Id,
        body: Option<BodyDigest>,
        stream: Option<FirstStream>,
        Settings { rules, limits, .. }: Settings,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        if body.is_none() {
            // Its hold keeps the first choice, until its body shows whether it is a retry.
            self.keep_choices(lease, id.key, Duration::ZERO, notices);
        }
        let now = self.times.now;
        let record = self.records.get(now, id.key);
        if record.is_some_and(|it| it.is_cancelled) {
            return Outcome::Cancelled;
        }
        // A holder may read its record again. It is the swap that a new table refuses.
        let is_held = record.is_some_and(|it| it.is_held_with_body_by(lease));
        if now < self.times.opens_ids_at && !is_held {
            if rules >= entry::BEGINNINGS_FROM_RULES {
                self.renew_for_retry(lease, id, body, notices);
            }
            return Outcome::Restricted;
        }
        let first_owner = stream.and_then(|it| self.first_owner(id.made_up?, it));
        if let Some((maker, _)) = self.unannounced(id) {
            notices.push(Notice::Gateway(maker.lease, Reply::Wanted(maker.number)));
            // Its maker can go on with that stream alone. For any other it must swap, as anybody must.
            let is_settled = body.is_none()
                || record.is_some_and(|it| it.owner.is_some() && !it.yields_to(now, body));
            if first_owner.is_none() && !(is_settled && rules > FIRST_RULES) {
                return Outcome::Waiting;
            }
        }
        let may_be_forgotten = id.made_up.is_some() && now < self.records.overflows_until;
        if record.is_none()
            && (may_be_forgotten || !self.records.has_room_for_id(limits, id.tenant))
        {
            return Outcome::Full;
        }
        self.lease(lease).held.insert(id.key, false);
        let may_wait = id.made_up.is_none() && rules >= entry::CONTESTS_FROM_RULES;
        let outcome = self.records.upsert(now, id, |record| match record.hold(now, lease, body) {
            Ok(()) => {
                record.owner = record.owner.take().or(first_owner);
                Outcome::Owner(record.owner.clone().filter(|_| body.is_some()))
            }
            Err(Conflict) if may_wait && record.is_only_held(now) => Outcome::Waiting,
            Err(Conflict) => Outcome::Conflict,
        });
        // Or their own opens would renew them, for that body's next answer.
        if let (Outcome::Conflict, Some(body)) = (&outcome, body) {
            self.discard(lease, &self.later_choices_of(id.key, body), notices);
        }
        // A new answer has none of the last one's choices.
        if rules >= entry::GRACE_FROM_RULES && body.is_some() && outcome == Outcome::Owner(None) {
            for key in self.later_choices(id.key) {
                self.records.update(now, key, |it| it.end_grace(now));
            }
        }
        outcome
    }

    /// Forgets a sampled answer that is past its minute, if this request takes its ID. False if it would, but is too late.
    pub(super) fn make_way(
        &mut self,
        lease: LeaseId,
        key: RequestKey,
        body: Option<BodyDigest>,
        is_late: bool,
        notices: &mut Vec<Notice>,
    ) -> bool {
        self.forget_if_buried(key);
        let now = self.times.now;
        let record = self.records.get(now, key).filter(|it| it.is_sampled());
        let takes_the_id =
            now >= self.times.opens_ids_at && record.is_some_and(|it| it.yields_to(now, body));
        if takes_the_id && !is_late {
            self.discard(lease, &self.choices(key), notices);
        }
        !(takes_the_id && is_late)
    }

    /// Or else every answer that had ended would expire before a new table served its first resume.
    fn renew_for_retry(
        &mut self,
        lease: LeaseId,
        id: Id,
        body: Option<BodyDigest>,
        notices: &mut Vec<Notice>,
    ) {
        let now = self.times.now;
        let Some(owner) = self.records.update(now, id.key, |it| it.retry(now, body)).flatten()
        else {
            return;
        };
        let told = BTreeSet::from([lease, owner.version.lease]);
        let report = Box::new(Report { body, owner: Some(owner), ..Report::of(id) });
        notices
            .extend(told.into_iter().map(|it| Notice::Gateway(it, Reply::Retried(report.clone()))));
    }

    /// What a maker would have reported, with the addresses that are known. None if it has done so.
    fn first_owner(&self, maker: MadeUp, stream: FirstStream) -> Option<Owner> {
        let lease = self.leases.get(&maker.lease);
        lease.is_none_or(|it| !it.announced.contains(maker.number)).then(|| Owner {
            version: Version::first_of(maker.lease),
            gateway_address: lease.map(|it| it.lessee.address.clone()).unwrap_or_default(),
            stream: stream.id,
            decode: stream.decode,
            decode_address: Default::default(),
            cached_tokens: stream.cached_tokens,
            began_on: None,
            engine: None,
            other_streams: None,
            class: None,
            rendering: None,
            is_sampled: None,
        })
    }

    pub(super) fn set_owner(
        &mut self,
        lease: LeaseId,
        key: RequestKey,
        expected: Option<Version>,
        mut owner: Owner,
    ) -> Outcome {
        let is_restricted = self.times.now < self.times.opens_ids_at;
        self.records.share_addresses(&mut owner);
        let outcome = self.records.update(self.times.now, key, |record| {
            if record.is_cancelled {
                Outcome::Cancelled
            } else if !record.is_held_with_body_by(lease) {
                Outcome::Conflict
            } else if is_restricted && (record.is_restored || record.owner.is_none()) {
                Outcome::Restricted
            } else if record.version() != expected {
                Outcome::Owner(record.owner.clone())
            } else {
                (record.owner, record.is_restored) = (Some(owner), false);
                Outcome::Done
            }
        });
        outcome.unwrap_or(Outcome::Conflict)
    }

    pub(super) fn close(
        &mut self,
        lease: LeaseId,
        key: RequestKey,
        until: Option<Duration>,
        is_kept: bool,
    ) {
        self.lease(lease).held.remove(key);
        self.records.update(self.times.now, key, |record| record.close(lease, until, is_kept));
    }

    /// When a minute ends that began so long ago. None if it is over.
    pub(super) fn end_of_minute(&self, late_by: Option<Duration>) -> Option<Duration> {
        let left = MEMORY.saturating_sub(late_by.unwrap_or_default());
        (!left.is_zero()).then(|| self.times.now + left)
    }

    pub(super) fn cancel(
        &mut self,
        lease: LeaseId,
        id: Id,
        until: Duration,
        Settings { rules, limits, .. }: Settings,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        let now = self.times.now;
        let has_room = self.records.get(now, id.key).is_some()
            || self.records.has_room_for_cancel(limits, id.tenant);
        self.bury(lease, &self.choices(id.key), notices);
        if has_room {
            self.records.upsert(now, id, |record| record.cancel(until));
            self.index(id.key);
        }
        // Or a retry that is told of the cancel would renew them. Their streams end with the first's.
        if rules >= entry::CHOICES_FROM_RULES {
            for key in self.later_choices(id.key) {
                self.records.update(now, key, |record| record.cancel(until));
                self.index(key);
            }
        }
        match () {
            () if self.tell_holders(id, self.true_time(rules), notices) => Outcome::Waiting,
            () if !has_room => Outcome::Full,
            () if !self.restrictions().confirms_no_cancel_for.is_zero() => Outcome::Restricted,
            () => Outcome::Done,
        }
    }

    /// A report is never refused for want of room, since its stream may be running.
    pub(super) fn report(
        &mut self,
        lease: LeaseId,
        mut report: Report,
        Settings { rules, limits, .. }: Settings,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        let (now, id, cancels) = (self.times.now, report.id, report.is_cancelled);
        self.forget_if_buried(id.key);
        let closed =
            report.owner.as_ref().filter(|_| report.lasts.is_some() && report.is_sampled());
        if closed.is_some_and(|it| self.is_buried(id.key, it)) {
            return Outcome::Done;
        }
        let is_surplus = report.is_new
            && self.records.get(now, id.key).is_none()
            && !self.records.has_room_for_id(limits, id.tenant);
        let claimed = report.owner.as_ref().map(|it| it.version).filter(|it| it.lease == lease);
        report.owner.iter_mut().for_each(|it| self.records.share_addresses(it));
        let outcome = self.records.upsert(now, id, |record| {
            record.is_surplus |= is_surplus;
            match record.merge(now, lease, report) {
                _ if record.is_cancelled => Outcome::Cancelled,
                Err(Conflict) => Outcome::Conflict,
                Ok(()) if claimed.is_some() && claimed != record.version() => {
                    Outcome::Owner(record.owner.clone())
                }
                Ok(()) => Outcome::Done,
            }
        });
        self.index(id.key);
        if cancels {
            self.tell_holders(id, self.true_time(rules), notices);
        }
        outcome
    }

    /// The keys of all the choices of that ID's answer, which have a record each.
    pub(super) fn choices(&self, key: RequestKey) -> Vec<RequestKey> {
        [key].into_iter().chain(self.later_choices(key)).collect()
    }

    pub(super) fn later_choices(&self, key: RequestKey) -> Vec<RequestKey> {
        let body = self.records.get(self.times.now, key).and_then(|it| it.body);
        body.map_or_else(Vec::new, |body| self.later_choices_of(key, body))
    }

    fn later_choices_of(&self, key: RequestKey, body: BodyDigest) -> Vec<RequestKey> {
        let keys = (1..=u8::MAX).map(|choice| key.of_choice(body, choice));
        keys.take_while(|&it| self.records.get(self.times.now, it).is_some()).collect()
    }

    /// Notes a record in the leases that hold it.
    pub(super) fn index(&mut self, key: RequestKey) {
        let Some(record) = self.records.get(self.times.now, key) else { return };
        for holder in record.holders() {
            let lease = self.leases.get_mut(&holder).expect("holders have leases");
            lease.held.insert(key, record.is_cancelled);
        }
    }
}
