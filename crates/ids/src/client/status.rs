//! What a gateway can learn of the table and of the other gateways.

use std::time::Duration;

use baton_protocol::table::{LeaseId, Lessee, Restrictions, Sighting, TableId};

use super::lease::Stage;
use super::session::Session;
use super::{Client, Error, Maker};
use crate::Grace;

impl Client {
    pub fn lease(&self) -> LeaseId {
        self.id
    }

    pub fn maker(&self) -> Maker {
        self.made_up.maker.clone()
    }

    /// Which sampled answers this gateway must keep past their minute.
    pub fn grace(&self) -> Grace {
        self.grace
    }

    /// Whether it has a lease, and so may serve.
    pub fn is_ready(&self) -> bool {
        self.lease.stage == Stage::Serving && self.lease.stop_at().is_some()
    }

    /// The table that it has restored its records to, and renewed its lease in.
    pub fn table(&self) -> Option<TableId> {
        self.lease.restrictions.and(self.session.as_ref()).map(|it| it.table)
    }

    /// Whether it has a table, and no replica of that answers at this place in its list.
    pub fn lacks_replica(&self, ordinal: usize) -> bool {
        self.table().is_some_and(|table| self.links.table_of(ordinal) != Some(table))
    }

    /// What it tells another gateway of its table.
    pub fn sighting(&self, now: Duration) -> Option<Sighting> {
        let renewed_ago = now.saturating_sub(self.lease.renewed_at()?);
        Some(Sighting { table: self.table()?, renewed_ago })
    }

    /// Notes what another gateway has answered to a question that left at `asked_at`.
    ///
    /// Returns whether that one is stranded with another table. IDs are then refused until a minute after
    /// the last such answer, so it must be asked again within a second.
    pub fn handle_sighting(
        &mut self,
        asked_at: Duration,
        gateway: LeaseId,
        sighting: Sighting,
    ) -> bool {
        self.rivals.hear(asked_at, sighting);
        let is_stranded = !self.rivals.has_joined(sighting.table) && !self.roster.has(gateway);
        if is_stranded {
            self.rivals.note_stranded(asked_at, gateway, sighting.table);
            self.lease.hurry();
        } else {
            self.rivals.note_restored(gateway);
        }
        is_stranded
    }

    /// False once the table has left a command unanswered for a second.
    pub fn is_answering(&self, now: Duration) -> bool {
        !self.lease.is_over() && self.session.as_ref().is_some_and(|it| !it.is_silent(now))
    }

    /// Whether it has since been out of touch for so long that other gateways' IDs could come and go.
    pub fn has_been_away_since(&self, time: Duration) -> bool {
        self.returned_at > time + crate::MEMORY
    }

    /// The gateways that have lately renewed their leases, whether or not they are listed as members.
    pub fn gateways(&self) -> impl Iterator<Item = &Lessee> {
        self.roster.present()
    }

    /// That gateway has called this one. It may be too new for the table's last list.
    pub fn note_gateway(&mut self, now: Duration, gateway: LeaseId) {
        self.roster.meet(now, gateway);
    }

    /// Whether a table has since been lost with a gateway that this one knew, while this one was paused or had only just woken.
    pub fn has_slept_through_a_loss_since(&self, time: Duration) -> bool {
        self.overslept_at > time && self.roster.has_lost_a_known_one_since(time)
    }

    /// Whether a table may since have been lost with a gateway that has not come back.
    pub fn has_lost_a_gateway_since(&self, time: Duration) -> bool {
        self.roster.has_lost_any_since(time)
    }

    /// Makes that answer exact by the time that the next command has its outcome.
    pub fn look_for_lost_gateways(&mut self, now: Duration) {
        if self.is_ready() && self.roster.take_refresh(now) {
            self.lease.insist();
            self.keep_lease(now);
        }
    }

    /// Whether a command that was sent now would be answered, as far as the last heartbeats show.
    pub fn reaches_a_leader(&self, now: Duration) -> bool {
        let is_led = |it: &Session<_>| self.links.hears_of_a_leader(now, it.table);
        self.is_answering(now) && self.session.as_ref().is_some_and(is_led)
    }

    /// Whether the table has answered a command that was sent since then. If not, one is sent.
    pub fn has_answered_since(&mut self, now: Duration, since: Duration) -> bool {
        let has_answered = self.lease.renewed_at() >= Some(since);
        if !has_answered && now >= since {
            self.lease.hurry();
        }
        has_answered
    }

    /// Whether the table has answered nothing for as long as a new request may wait.
    pub fn is_stalled(&self, now: Duration) -> bool {
        self.session.as_ref().is_some_and(|it| it.is_stalled(now))
    }

    /// Whether the table keeps answering too late to open an ID in time, and its distance is the cause.
    /// One that is only busy is as late for every gateway.
    pub fn is_far(&self) -> bool {
        self.session.as_ref().is_some_and(Session::is_far) && !self.links.is_near_a_majority()
    }

    /// Why requests that bring an ID are refused just now.
    pub fn refusal(&self, now: Duration) -> Option<Error> {
        self.hindrance(now, |it| it.refuses_ids_for, Error::TableRefusesIds)
            .or_else(|| self.rivals.may_know_ids(now).then_some(Error::TwoTables))
    }

    /// Why no cancel is confirmed just now.
    pub fn cancel_refusal(&self, now: Duration) -> Option<Error> {
        self.hindrance(now, |it| it.confirms_no_cancel_for, Error::TableConfirmsNoCancel)
            .or_else(|| self.rivals.has_second_table(now).then_some(Error::TwoTables))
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
