//! Opening an ID, and closing it. A gateway holds an ID from before its first token until after its last.

use std::time::Duration;

use baton_protocol::BodyDigest;
use baton_protocol::table::{LeaseId, Open, Outcome, Slot};

use super::answer::{Answer, TOKEN_BYTES};
use super::record::Record;
use super::records::Place;
use super::room::RECORD_BYTES;
use super::{RuleMistake, Table};

/// A new answer reserves room for at most so many tokens. A longer one asks for more as it grows.
const RESERVED_TOKENS_MAX: u32 = 4096;

fn reservation(open: Open) -> u64 {
    u64::from(open.tokens_max.min(RESERVED_TOKENS_MAX)) * TOKEN_BYTES as u64
}

impl Table {
    pub(super) fn open(&mut self, lease: LeaseId, open: Open, waited: Duration) -> Outcome {
        let (now, Open { slot, id, body, is_new, .. }) = (self.head.now, open);
        let Some(holder) = self.live_lease(lease) else { return Outcome::Full };
        let (held, place) = (holder.held.get(slot), self.records.find(id.key));
        let record = place.map(|it| self.records.at(it));
        let answer = record.and_then(Record::latest);
        let is_retry = answer.is_some_and(|it| Some(it.body) == body);
        // An answer that began in this table had an ID that no earlier one knew. A holder was told of any cancel.
        let is_holder = record.is_some_and(|it| it.is_held_with_body_by(lease, slot));
        let is_known = answer.is_some_and(|it| !self.doubts(it))
            || (is_holder && self.head.settings.has_setbacks());
        match (record, body) {
            // No gateway sends either of these.
            _ if slot.0 >= Slot::COUNT || held.is_some_and(|it| Some(it) != place) => Outcome::Full,
            (Some(record), _) if record.tenant != id.tenant => Outcome::Full,
            (Some(record), _) if record.is_cancelled => Outcome::Cancelled,
            _ if id.unlogged.is_some() => Outcome::Expired,
            _ if now < self.head.opens_ids_at && !is_new && !is_known => Outcome::Restricted,
            (_, None) => {
                if place.is_none() && !self.admits(open, RECORD_BYTES) {
                    return Outcome::Full;
                }
                self.hold(lease, open, |it| it.hold(lease, slot, false));
                Outcome::Done
            }
            (_, Some(_)) if is_retry => self.join(lease, open),
            (_, Some(body)) => self.begin(lease, open, body, waited),
        }
    }

    /// Opens an ID whose answer has this body. If that was left unfinished, it reserves again where it can.
    fn join(&mut self, lease: LeaseId, open: Open) -> Outcome {
        let place = self.hold(lease, open, |record| {
            let is_another = !record.is_held_with_body_by(lease, open.slot);
            record.latest_mut().into_iter().for_each(|it| it.is_shared |= is_another);
            record.hold(lease, open.slot, true);
        });
        let (now, settings, records) = (self.head.now, self.head.settings, &mut self.records);
        let unfinished =
            records.at(place).latest().filter(|it| it.has_begun() && it.finish.is_none());
        let lacking = unfinished.map_or(0, |it| reservation(open).saturating_sub(it.room));
        if lacking > 0 && settings.renews_reservations() {
            records.make_room(now, lacking, settings);
            if records.room.admits_growth(open.id.tenant.into(), lacking, settings) {
                records.update(now, place, |it| {
                    it.answer.iter_mut().for_each(|it| it.room += lacking)
                });
            }
        }
        self.opened(place)
    }

    /// Opens an ID that has no answer, or one of another body.
    fn begin(&mut self, lease: LeaseId, open: Open, body: BodyDigest, waited: Duration) -> Outcome {
        let (now, Open { slot, id, .. }) = (self.head.now, open);
        if self.has_expired(open, body) {
            return Outcome::Expired;
        }
        // An open that was sent within the ID's minute may have been refused since, and must not end an answer.
        let sent_at = now.saturating_sub(waited);
        let taken =
            self.records.get(id.key).filter(|it| it.answer.is_some() && !it.has_lapsed(sent_at));
        if let Some(may_be_freed) = taken.map(|it| it.is_only_held(now)) {
            self.hold(lease, open, |it| it.hold(lease, slot, false));
            return if may_be_freed { Outcome::Waiting } else { Outcome::Conflict };
        }
        let room = reservation(open);
        if !self.admits(open, RECORD_BYTES + room) {
            return Outcome::Full;
        }
        self.head.last_answer.0 += 1;
        let answer = Answer::new(now, self.head.last_answer, body, room);
        let place = self.hold(lease, open, |record| {
            match record.begun() {
                Some(_) => record.successor = Some(Box::new(answer)),
                None => record.answer = Some(answer),
            }
            record.hold(lease, slot, true);
        });
        if !self.head.settings.has_beginnings() {
            self.records.succeed(now, place);
        }
        self.opened(place)
    }

    fn has_expired(&self, open: Open, body: BodyDigest) -> bool {
        self.records.tombstones.has(self.head.now, open.id.key, body)
            && !self.planted.is(RuleMistake::NoTombstone)
    }

    fn admits(&mut self, open: Open, bytes: u64) -> bool {
        self.records.make_room(self.head.now, bytes, self.head.settings);
        self.records.room.admits_request(open.id.tenant.into(), bytes, self.head.settings)
    }

    /// Puts the ID's record in the lease's slot. It begins empty if there is none, and `change` adds the holder.
    fn hold(&mut self, lease: LeaseId, open: Open, change: impl FnOnce(&mut Record)) -> Place {
        let place = match self.records.find(open.id.key) {
            Some(place) => {
                self.records.update(self.head.now, place, change);
                place
            }
            None => {
                let mut record = Record::new(open.id);
                change(&mut record);
                self.records.insert(record)
            }
        };
        if let Some(lease) = self.live_lease(lease) {
            lease.held.insert(open.slot, place, false);
        }
        place
    }

    fn opened(&self, place: Place) -> Outcome {
        Outcome::Opened(Box::new(self.summary_of(self.records.at(place)).unwrap_or_default()))
    }

    pub(super) fn close(&mut self, lease: LeaseId, slot: Slot, was_admitted: bool) {
        let now = self.head.now;
        if let Some(place) = self.live_lease(lease).and_then(|it| it.held.remove(slot)) {
            let record = self.records.at_mut(place);
            let (key, bill) = (record.key, record.unbilled_by(lease, slot));
            self.keep_bill(lease, key, bill);
            self.records.close(now, place, (lease, slot), was_admitted);
        }
    }

    /// The rules have gone back for a replica of 0.2.0, whose copy of the table has neither successors nor forms.
    /// Each successor takes its ID, as it would have done under those rules.
    pub(super) fn forget_beginnings(&mut self) {
        let held = self.leases.values().flat_map(|it| it.held.iter()).map(|(_, place)| place);
        let held = held.filter(|&it| self.records.at(it).successor.is_some());
        for place in Vec::from_iter(held.chain(self.records.choices())) {
            self.records.succeed(self.head.now, place);
            self.records.update(self.head.now, place, |record| {
                if let Some(beginning) = record.answer.as_mut().and_then(|it| it.beginning.as_mut())
                {
                    beginning.form = None;
                }
            });
        }
    }

    /// Notes a record in the leases that hold it.
    pub(super) fn index(&mut self, place: Place) {
        let record = self.records.at(place);
        for holder in &record.holders {
            if let Some(lease) = self.leases.get_mut(&holder.lease) {
                lease.held.insert(holder.slot, place, record.is_cancelled);
            }
        }
    }
}
