//! What a gateway asks about an ID: to open it, own it, close it, cancel it or look it up.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::table::{
    Begun, Command, FirstStream, Id, Outcome, Owner, Report, TableId, TableTime, Version,
};
use baton_protocol::{BodyDigest, RequestKey};

use super::ages::HINT_LIFETIME;
use super::hold::{Grant, Hold, Ownership};
use super::lease::Stage;
use super::output::{CancelId, Error, Event, Hints, LookupId, Stream, Swap};
use super::turns::Lane;
use super::waits::{Question, Wait, WaitId};
use super::{Client, Purpose};
use crate::MEMORY;

/// While the table is behind, so many of a tenant's new requests may wait for room. Their prefills begin meanwhile.
const TURNS_PER_TENANT_MAX: usize = 4;

/// Holds.
impl Client {
    /// Holds an ID, or adds the body to an upload's hold, or reads the owner again.
    ///
    /// With a body, [`Event::Opened`], [`Event::Refused`] or [`Event::Revoked`] follows within 150 ms.
    /// With none, only the last can. `is_new` says that the ID was made up for this very request. An
    /// error refuses only this client, and has changed nothing.
    pub fn open(
        &mut self,
        now: Duration,
        id: Id,
        body: Option<BodyDigest>,
        is_new: bool,
    ) -> Result<(), Error> {
        self.open_in(now, Lane::NewRequests, id, body, is_new, None)
    }

    /// The same, for a resume whose event id may name the ID's first stream. It goes before new requests.
    pub fn open_after(
        &mut self,
        now: Duration,
        id: Id,
        body: Option<BodyDigest>,
        is_new: bool,
        stream: Option<FirstStream>,
    ) -> Result<(), Error> {
        self.open_in(now, Lane::Resumes, id, body, is_new, stream)
    }

    fn open_in(
        &mut self,
        now: Duration,
        lane: Lane,
        id: Id,
        body: Option<BodyDigest>,
        is_new: bool,
        stream: Option<FirstStream>,
    ) -> Result<(), Error> {
        self.observe(now);
        let key = id.key;
        self.check(now, key, body)?;
        let is_congested = self.session.as_ref().is_some_and(|it| it.is_congested(now));
        let is_surplus = is_congested
            && lane == Lane::NewRequests
            && self.turns.count(lane, id.tenant) >= TURNS_PER_TENANT_MAX;
        // Its first lease may come within the wait.
        let may_wait = (self.is_answering(now) && !is_surplus) || !self.is_ready();
        if !self.holds.contains_key(&key) {
            let grant = match is_new && self.is_ready() && self.made_up.begin(id) {
                true => Grant::Unreported,
                false if may_wait => Grant::Nothing,
                false => return Err(Error::TableSilent),
            };
            self.serials += 1;
            self.holds.insert(key, Hold::new(id, self.serials, grant));
        } else if body.is_none() {
            return Ok(());
        }
        let hold = self.holds.get_mut(&key).expect("it has just been found or added");
        if !is_new {
            hold.opened_at = now;
        }
        if lane == Lane::Resumes {
            hold.lane = lane;
        }
        if hold.grant == Grant::Unreported {
            hold.body = body;
            if body.is_some() {
                self.events.push(Event::Opened { key, owner: hold.owner.clone() });
            }
        } else if hold.opening.is_none_or(|it| stream.is_some() && self.waits.lacks_a_stream(it))
            || hold.body != body
        {
            if !may_wait {
                return Err(Error::TableSilent);
            }
            // Whoever came first must not wait any longer for a silent table.
            let earlier = hold.opening.and_then(|it| self.waits.remove(it));
            let earlier = earlier.filter(|it| it.error == Error::TableSilent || stream.is_none());
            let wait = Wait::new(earlier.map_or(now, |it| it.since), Question::Open(key, stream));
            let wait_id = self.waits.next_id();
            (hold.body, hold.opening) = (body, Some(wait_id));
            self.ask(now, wait_id, wait);
        }
        Ok(())
    }

    fn check(&self, now: Duration, key: RequestKey, body: Option<BodyDigest>) -> Result<(), Error> {
        let held = self.holds.get(&key).and_then(|it| it.body);
        match () {
            () if self.is_cancelled(now, key) => Err(Error::Cancelled),
            () if self.lease.stage != Stage::Serving => Err(Error::Stopping),
            () if held.zip(body).is_some_and(|(held, body)| held != body) => Err(Error::Conflict),
            () => Ok(()),
        }
    }

    /// Notes that the request was admitted, so that its ID stays known after its close.
    pub fn keep(&mut self, key: RequestKey) {
        if let Some(hold) = self.holds.get_mut(&key) {
            hold.was_admitted = true;
        }
    }

    /// Takes that back, unless the answer had begun before. The hold must be closed next.
    pub fn withdraw(&mut self, key: RequestKey) {
        if let Some(hold) = self.holds.get_mut(&key) {
            hold.is_withdrawn = !hold.has_begun;
        }
    }

    /// Whether the ID is this gateway's to serve, with the body that it has opened it with.
    pub fn has_granted_body(&self, key: RequestKey) -> bool {
        self.holds.get(&key).is_some_and(|it| it.granted_body().is_some())
    }

    /// Makes this gateway the answer's owner, if that is still `expected`. Returns the new version, or
    /// None if the ID is not [open](Event::Opened). [`Event::Swapped`] follows once the table answers.
    ///
    /// A new made-up ID has no rival. Its first swap waits 120 ms at most, and only so that the request
    /// can be retried elsewhere.
    pub fn swap(
        &mut self,
        now: Duration,
        key: RequestKey,
        expected: Option<Version>,
        Stream { id: stream, decode, decode_address, cached_tokens, began_on, class }: Stream,
        Hints { engine, other_streams, rendering, is_sampled, version }: Hints,
    ) -> Option<Version> {
        self.observe(now);
        let (is_ready, is_answering) = (self.is_ready(), self.is_answering(now));
        if self.holds.get(&key)?.grant == Grant::Unreported {
            // Once it has had an owner, a resume may be a rival.
            self.report_hold(now, key);
        }
        let mut version = version.unwrap_or_else(|| self.version_after(expected));
        let hold = self.holds.get_mut(&key).filter(|it| is_ready && it.body.is_some())?;
        if hold.grant == Grant::Unreported {
            (version, hold.ownership) = (Version::first_of(self.id), Ownership::Unheard);
        }
        let gateway_address = self.lessee.address.clone();
        let owner = Owner {
            version,
            gateway_address,
            stream,
            decode,
            decode_address,
            cached_tokens,
            began_on,
            engine,
            other_streams,
            class,
            rendering,
            is_sampled: is_sampled.then_some(true),
        };
        hold.was_admitted |= matches!(hold.grant, Grant::Body | Grant::Unreported);
        match hold.grant {
            Grant::Nothing | Grant::Upload => return None,
            Grant::Body => {
                let purpose = Purpose::Hold(key, hold.serial);
                self.submit(now, Command::SetOwner { key, expected, owner }, purpose);
            }
            Grant::Unreported if is_answering => {
                let wait_id = self.waits.next_id();
                (hold.owner, hold.first_swap) = (Some(owner), Some(wait_id));
                self.waits.insert(wait_id, Wait::new(now, Question::FirstSwap(key, version)));
                self.report_hold(now, key);
            }
            Grant::Unreported => {
                hold.owner = Some(owner);
                self.backlog.push_back(key);
                self.events.push(Event::Swapped { key, version, result: Ok(()) });
            }
        }
        Some(version)
    }

    /// Notes a later owner of an answer that has ended here, for a new table.
    pub fn follow(&mut self, key: RequestKey, owner: &Owner) {
        self.holds.entry(key).and_modify(|it| it.owner = Some(owner.clone()));
    }

    /// Tells the table which decode has that version's log, unless it knows. The log must have its ending: all
    /// its copies then agree, so no new version is needed.
    pub fn relocate(&mut self, now: Duration, key: RequestKey, version: Version, stream: &Stream) {
        let owner = self
            .holds
            .get(&key)
            .filter(|it| it.grant == Grant::Body)
            .and_then(|it| it.owner.as_ref());
        if let Some(owner) = owner.filter(|it| (it.version, it.stream) == (version, stream.id))
            && owner.decode != stream.decode
            && self.refusal(now).is_none()
        {
            let (decode, decode_address) = (stream.decode, stream.decode_address.clone());
            let owner = Owner { decode, decode_address, ..owner.clone() };
            self.holds.entry(key).and_modify(|it| it.owner = Some(owner.clone()));
            self.submit(
                now,
                Command::SetOwner { key, expected: Some(version), owner },
                Purpose::Nothing,
            );
        }
    }

    /// The version for a swap that is to be sent later. None if the table has not granted the ID.
    pub fn reserve_version(
        &mut self,
        key: RequestKey,
        expected: Option<Version>,
    ) -> Option<Version> {
        let hold = self.holds.get(&key)?;
        (hold.grant == Grant::Body || hold.owner.is_some()).then(|| self.version_after(expected))
    }

    fn version_after(&mut self, expected: Option<Version>) -> Version {
        self.serials += 1;
        let count = expected.map_or(1, |it| it.count.saturating_add(1));
        Version { count, lease: self.id, serial: self.serials as u32 }
    }

    /// The time since which the table would remember another gateway's swap of this ID. An earlier one may
    /// have been lost with a table, or have expired before the table heard of this gateway's hold.
    pub fn unbroken_since(&self, key: RequestKey) -> Duration {
        self.holds.get(&key).map_or(Duration::MAX, |it| it.unbroken_since)
    }

    /// The ID's stream, if a resume could not learn that from the table.
    pub fn unheard_stream(&self, key: RequestKey) -> Option<FirstStream> {
        let hold = self.holds.get(&key).filter(|it| it.ownership == Ownership::Unheard)?;
        let &Owner { stream: id, decode, cached_tokens, .. } = hold.owner.as_ref()?;
        Some(FirstStream { id, decode, cached_tokens })
    }

    /// The table, if it is too new to let the ID's owner be replaced until that is [vouched for](Self::vouch).
    pub fn table_in_doubt(&self, now: Duration, key: RequestKey) -> Option<TableId> {
        let is_restored =
            || self.holds.get(&key).is_some_and(|it| it.ownership == Ownership::Restored);
        let is_in_doubt = self.refusal(now) == Some(Error::TableRefusesIds) && is_restored();
        self.session.as_ref().filter(|_| is_in_doubt).map(|it| it.table)
    }

    /// Says that nobody had detached this gateway from its stream by the time that it joined that table.
    pub fn vouch(&mut self, now: Duration, key: RequestKey, table: TableId) {
        if self.table_in_doubt(now, key) == Some(table)
            && let Some(hold) = self.holds.get_mut(&key)
        {
            hold.ownership = Ownership::Settled;
            let report = Report { is_vouched: Some(true), ..hold.report() };
            self.submit(now, Command::Report(Box::new(report)), Purpose::Nothing);
        }
    }

    /// Ends the hold, since the last of the ID's clients has gone.
    pub fn close(&mut self, now: Duration, key: RequestKey) {
        self.end_hold(now, key, false);
    }

    /// Keeps the hold for uploads alone, since the last client that had a body has gone.
    pub fn drop_body(&mut self, now: Duration, key: RequestKey) {
        let Some(hold) = self.holds.get(&key).filter(|it| it.body.is_some()) else { return };
        let (id, is_new) = (hold.id, hold.grant == Grant::Unreported);
        self.close(now, key);
        if let Err(error) = self.open(now, id, None, is_new) {
            self.events.push(Event::Revoked { key, error });
        }
    }

    /// `is_cancelled`: this gateway has heard of a cancel that the table may not have.
    fn end_hold(&mut self, now: Duration, key: RequestKey, is_cancelled: bool) -> bool {
        let Some(hold) = self.holds.remove(&key) else { return false };
        for wait in hold.opening.into_iter().chain(hold.first_swap) {
            self.waits.remove(wait);
        }
        self.events.forget(key);
        let is_remembered = (is_cancelled || hold.is_kept())
            && self.recent.insert(now, Report { is_cancelled, ..hold.report() });
        match hold.grant {
            Grant::Unreported if is_remembered => self.backlog.push_back(key),
            Grant::Unreported => {
                self.made_up.end(hold.id);
                self.made_up.refused.extend(hold.id.made_up.map(|it| it.number));
            }
            Grant::Nothing | Grant::Upload | Grant::Body => {
                if is_cancelled {
                    self.submit(now, Command::Cancel(hold.id, None, None), Purpose::Nothing);
                }
                // Its swap may have won, so the table is told that none of its minute is left.
                let (was_admitted, late_by) = (hold.is_kept(), hold.is_withdrawn.then_some(MEMORY));
                if hold.was_asked_for || hold.grant != Grant::Nothing {
                    self.submit(
                        now,
                        Command::Close { key, was_admitted, late_by },
                        Purpose::Nothing,
                    );
                }
            }
        }
        true
    }

    pub(super) fn revoke(&mut self, now: Duration, key: RequestKey, error: Error) {
        if self.end_hold(now, key, false) {
            self.events.push(Event::Revoked { key, error });
        }
    }

    /// Handles the outcome of a swap or a report, by a hold that is still open.
    pub(super) fn handle_owner(
        &mut self,
        now: Duration,
        key: RequestKey,
        sent: Command,
        outcome: Outcome,
    ) {
        let hold = self.holds.get_mut(&key).expect("the caller has found it");
        if matches!(sent, Command::Report(_)) {
            hold.unbroken_since = hold.unbroken_since.max(now.saturating_sub(MEMORY));
        }
        if let Command::Report(report) = &sent
            && hold.ownership == Ownership::Unheard
        {
            hold.ownership = if report.is_new { Ownership::Settled } else { Ownership::Restored };
        }
        let (version, result) = match (sent, outcome) {
            (_, Outcome::Cancelled) => return self.revoke(now, key, Error::Cancelled),
            (_, Outcome::Conflict) => return self.revoke(now, key, Error::Conflict),
            (Command::SetOwner { owner, .. }, Outcome::Done) => {
                (hold.owner.insert(owner).version, Ok(()))
            }
            (Command::SetOwner { owner, .. }, Outcome::Owner(current)) => {
                hold.owner.clone_from(&current);
                (owner.version, Err(Swap::Lost(current)))
            }
            (Command::SetOwner { owner, .. }, _) => (owner.version, Err(Swap::Restricted)),
            (_, Outcome::Owner(current)) => {
                hold.owner.clone_from(&current);
                return self.events.push(Event::Replaced { key, owner: current });
            }
            _ => {
                let wait = hold.first_swap.take().and_then(|it| self.waits.remove(it));
                return wait.into_iter().for_each(|it| self.give_up(now, it));
            }
        };
        self.events.push(Event::Swapped { key, version, result });
    }

    /// A yet newer table must be told of that retry too, by the gateway that had it.
    pub(super) fn handle_retried(&mut self, now: Duration, report: Report) {
        let (key, Some(owner)) = (report.id.key, report.owner.clone()) else { return };
        self.events.push(Event::Retried { key, owner });
        if self.holds.contains_key(&key) && report.body.is_some() {
            self.recent.insert(now, report);
        }
    }

    pub(super) fn handle_opened(
        &mut self,
        now: Duration,
        key: RequestKey,
        result: Result<Option<Owner>, Error>,
    ) {
        let hold = self.holds.get_mut(&key).expect("a hold's waits end with it");
        hold.opening = None;
        match result {
            Ok(_) if hold.body.is_none() => hold.grant = Grant::Upload,
            Ok(owner) => {
                // A duplicate that joins this hold may read the hold's own swap.
                let is_own = |it: &Owner| hold.grant == Grant::Body && it.version.lease == self.id;
                hold.has_begun |= owner.as_ref().is_some_and(|it| !is_own(it));
                (hold.grant, hold.owner, hold.lane) = (Grant::Body, owner.clone(), Lane::Resumes);
                hold.was_admitted |= owner.is_some();
                self.events.push(Event::Opened { key, owner });
            }
            Err(error @ Error::Conflict) if hold.grant != Grant::Body => {
                (hold.grant, hold.body, hold.was_admitted) = (Grant::Upload, None, false);
                self.events.push(Event::Refused { key, error });
            }
            Err(error @ (Error::TableSilent | Error::GatewaySilent))
                if hold.grant == Grant::Body =>
            {
                self.events.push(Event::Refused { key, error });
            }
            Err(error) => self.revoke(now, key, error),
        }
    }
}

/// Cancels and lookups.
impl Client {
    /// Cancels a request, which may be running anywhere. [`Event::CancelDone`] follows within 150 ms.
    /// If that is a success, the ID stays barred until the cancel is [answered](Self::answered).
    pub fn cancel(&mut self, now: Duration, cancel: CancelId, id: Id) {
        self.observe(now);
        self.cancel_here(now, id.key);
        self.answers.begin(cancel.0, id);
        let mut wait = Wait::new(now, Question::Cancel(cancel, id));
        if self.lease.stage == Stage::Serving {
            let wait_id = self.waits.next_id();
            self.ask(now, wait_id, wait);
        } else {
            self.pass_on_cancel(now, id, Duration::ZERO);
            wait.error = Error::Stopping;
            self.give_up(now, wait);
        }
    }

    /// Notes that the cancel's answer has been written, or never will be. If it `was_late`, the ID's
    /// minute begins again.
    pub fn answered(&mut self, now: Duration, cancel: CancelId, was_late: bool) {
        self.observe(now);
        if let Some(id) = self.answers.end(cancel.0).filter(|_| was_late) {
            self.cancel_here(now, id.key);
            self.remember_cancel(now, id);
            self.submit(now, Command::Cancel(id, None, None), Purpose::Nothing);
        }
    }

    pub(super) fn remember_cancel(&mut self, made_at: Duration, id: Id) {
        self.recent.insert(made_at, Report { is_cancelled: true, ..Report::of(id) });
    }

    /// Ends the ID's hold, if there is one, and makes sure that the table gets the cancel.
    pub(super) fn cancel_here(&mut self, now: Duration, key: RequestKey) {
        if self.end_hold(now, key, true) {
            self.events.push(Event::Revoked { key, error: Error::Cancelled });
        }
    }

    /// Whether this gateway has seen the ID cancelled in the last minute.
    pub fn is_cancelled(&self, now: Duration, key: RequestKey) -> bool {
        self.recent.is_cancelled(now, key)
    }

    /// Asks which IDs have been cancelled, of requests that are being refused. It writes nothing to the
    /// log. The oldest request has had `waited` of the time that this may take.
    pub fn look_up(&mut self, now: Duration, id: LookupId, keys: &[RequestKey], waited: Duration) {
        self.observe(now);
        let cancelled =
            Vec::from_iter((0..keys.len()).filter(|&it| self.is_cancelled(now, keys[it])));
        if cancelled.len() == keys.len() || !self.is_answering(now) {
            return self.events.push(Event::LookupDone { id, cancelled, begun: None });
        }
        let wait_id = self.waits.next_id();
        self.waits.insert(wait_id, Wait::new(now.saturating_sub(waited), Question::Lookup(id)));
        self.lookups.begin(id, wait_id, keys, cancelled);
    }

    pub(super) fn handle_lookups(
        &mut self,
        now: Duration,
        answers: Vec<(u64, bool)>,
        as_of: Option<TableTime>,
        begun: Option<Vec<(u64, Begun)>>,
    ) {
        let is_news = self.age_of(now, as_of) <= HINT_LIFETIME;
        let mut begun = BTreeMap::from_iter(begun.filter(|_| is_news).into_iter().flatten());
        for answers in answers.chunk_by(|a, b| a.0 == b.0) {
            if let Some(Wait { question: Question::Lookup(id), .. }) =
                self.waits.remove(WaitId(answers[0].0))
            {
                let cancelled = (0..answers.len()).filter(|&it| is_news && answers[it].1);
                self.events.push(self.lookups.finish(id, cancelled, begun.remove(&answers[0].0)));
            }
        }
    }
}
