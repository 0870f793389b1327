//! Cancels.
//!
//! A cancel is confirmed once the records of the ID's choices are marked and have no holder. That is proof,
//! because a gateway holds an ID while it serves it, and stops before its lease ends. An unlogged ID has
//! no holds, so its maker counts as its holder until that has cancelled it too.
//!
//! A cancel then lasts until its 200 has been written, however late that is, and for its minute.

use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::{Id, LeaseId, Outcome, Reply, TableTime};

use super::record::Record;
use super::{Notice, Table};
use crate::MEMORY;

impl Table {
    pub(super) fn cancel(
        &mut self,
        lease: LeaseId,
        id: Id,
        number: Option<u64>,
        late_by: Duration,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        if late_by >= MEMORY {
            return Outcome::Waiting;
        }
        let has_room = self.mark_cancelled(lease, id, self.head.now + (MEMORY - late_by));
        let told = notices.len();
        for (key, holder) in self.holders(id) {
            let commands = self.leases.get(&holder).map_or(0, |it| it.outcomes.next());
            let table = self.id;
            notices.push(Notice::Gateway(holder, Reply::Revoked { table, key, commands }));
        }
        let maker = self.running_maker(id);
        notices
            .extend(maker.map(|it| Notice::Gateway(it, Reply::Cancelled(id, Some(self.time())))));
        let outcome = match () {
            () if !has_room => return Outcome::Full,
            () if notices.len() > told => return Outcome::Waiting,
            () if self.restrictions().confirms_no_cancel_for.is_zero() => Outcome::Done,
            () => Outcome::Restricted,
        };
        if let Some(number) = number {
            self.end_answer(lease, number);
            let Some(lease) = self.live_lease(lease) else { return Outcome::Waiting };
            lease.unanswered.insert(number, id.key);
            self.update(id.key, |it| it.unanswered += 1);
        }
        outcome
    }

    /// Drops the logs and tombstones of all the ID's choices. False if there is no room to remember that.
    fn mark_cancelled(&mut self, lease: LeaseId, id: Id, until: Duration) -> bool {
        let records = &mut self.records;
        match records.get(id.key) {
            Some(record) if record.tenant == id.tenant => {}
            None if records.room.admits_cancel(id.tenant.into(), self.head.settings) => {
                records.insert(Record { known_until: until, ..Record::new(id) });
            }
            _ => return false,
        }
        records.tombstones.remove_family(id.key, &mut records.room);
        for place in Vec::from_iter(records.family(id)) {
            self.records.update(self.head.now, place, |record| {
                record.cancel(until);
                record.is_ended_by_maker |= id.unlogged == Some(lease);
            });
            self.index(place);
        }
        true
    }

    fn update(&mut self, key: RequestKey, change: impl FnOnce(&mut Record)) {
        if let Some(place) = self.records.find(key) {
            self.records.update(self.head.now, place, change);
        }
    }

    /// Notes that a cancel's 200 has been written, or never will be.
    pub(super) fn end_answer(&mut self, lease: LeaseId, number: u64) {
        if let Some(key) = self.live_lease(lease).and_then(|it| it.unanswered.remove(&number)) {
            self.update(key, |it| it.unanswered = it.unanswered.saturating_sub(1));
        }
    }

    /// A lease is ending, and its gateway may only just have written the 200s for these IDs.
    pub(super) fn assume_answered(&mut self, keys: impl Iterator<Item = RequestKey>) {
        let until = self.head.now + MEMORY;
        for key in keys {
            self.update(key, |record| {
                record.unanswered = record.unanswered.saturating_sub(1);
                record.cancel(until);
            });
        }
    }

    /// The holders of each of the ID's choices.
    fn holders(&self, id: Id) -> impl Iterator<Item = (RequestKey, LeaseId)> {
        let records = self.records.family(id).map(|it| self.records.at(it));
        records.flat_map(|record| record.holders.iter().map(|it| (record.key, it.lease)))
    }

    /// The maker of an unlogged ID, if that may still be serving it.
    fn running_maker(&self, id: Id) -> Option<LeaseId> {
        let has_ended = || self.records.get(id.key).is_some_and(|it| it.is_ended_by_maker);
        id.unlogged.filter(|it| self.leases.get(it).is_some_and(|it| !it.has_ended) && !has_ended())
    }

    /// Tells the gateways that may be serving the ID of a cancel that is not in the log. Returns whether
    /// this copy of the table knows of any, or proves that there is none.
    pub(crate) fn pass_on_cancel(
        &self,
        id: Id,
        made_at: Option<TableTime>,
        notices: &mut Vec<Notice>,
    ) -> bool {
        let told = notices.len();
        let serving = self.holders(id).chain(self.running_maker(id).map(|it| (id.key, it)));
        for (key, lease) in serving {
            notices.push(Notice::Gateway(lease, Reply::Cancelled(Id { key, ..id }, made_at)));
        }
        notices.len() > told
            || (self.is_cancelled(id.key) && self.restrictions().confirms_no_cancel_for.is_zero())
    }
}
