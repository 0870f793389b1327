//! The replicated state machine: leases and their commands.
//!
//! A cancel is confirmed once the record is marked and has no holder. That is proof, because a gateway
//! holds an ID from before its first token until after its last, and stops before its lease ends.
//! Two things could hide a stream, and each has one rule:
//!
//! - A gateway serves the IDs that it makes up without waiting. Until it has *announced* one, a cancel
//!   waits for its maker as for a holder, and no other may open it without knowing its stream.
//! - A new table does not know which gateways exist. It refuses IDs until those of the lost table have
//!   expired, and confirms no cancel until that table's leases have, unless an operator confirms it.

mod ages;
mod answers;
mod copy;
mod entry;
mod grace;
mod ids;
mod lease;
mod record;
mod records;
mod stranded;
mod tombstones;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_protocol::table::{
    Batch, Begun, Command, Id, LeaseId, LeaseStatus, Lessee, MadeUp, Order, Outcome, Proposal,
    Renewal, Reply, Restrictions, Status, TableId, TableTime,
};
use baton_protocol::{GRACE_MAX, RequestKey};
use minicbor::{Decode, Encode};

pub(crate) use self::ages::age;
pub use self::copy::{CHUNK_RECORDS_MAX, Chunk, Cursor};
pub use self::entry::{Entry, Gap, Limits, Settings, UnknownRules};
pub(crate) use self::entry::{FIRST_RULES, RULES};
use self::lease::{Lease, Stage};
use self::records::Records;
use crate::MEMORY;

/// How many missed cancels a renewal names.
const CANCELS_PER_RENEWAL_MAX: usize = 4096;

/// For so much longer, an ended lease says which of its IDs were announced. Their event ids may name a
/// stream that they have left, whose log lasts for as long as its decode stands still.
const MAKER_MEMORY: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug)]
pub struct Table {
    id: TableId,
    times: Times,
    leases: BTreeMap<LeaseId, Lease>,
    records: Records,
}

/// In table time, which starts at zero and from no entry to any later one runs fast.
#[derive(Clone, Copy, Debug, Encode, Decode)]
struct Times {
    #[n(0)]
    now: Duration,
    /// As the last entry had it.
    #[n(1)]
    lease: Duration,
    #[n(2)]
    opens_ids_at: Duration,
    /// None before the first entry, which says how long a lease is.
    #[n(3)]
    confirms_cancels_at: Option<Duration>,
}

/// What applying an entry has to tell someone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Notice {
    Gateway(LeaseId, Reply),
    /// An order's number, and whether it was carried out.
    Operator(u64, bool),
}

/// Leases.
impl Table {
    pub fn new(id: TableId) -> Self {
        let times = Times {
            now: Duration::ZERO,
            lease: Duration::ZERO,
            opens_ids_at: MEMORY,
            confirms_cancels_at: None,
        };
        Self { id, times, leases: BTreeMap::new(), records: Records::default() }
    }

    pub(crate) fn apply(
        &mut self,
        entry: Entry,
        notices: &mut Vec<Notice>,
    ) -> Result<(), UnknownRules> {
        let Settings { rules, lease, .. } = entry.settings;
        if !(FIRST_RULES..=RULES).contains(&rules) {
            return Err(UnknownRules(rules));
        }
        if rules < entry::ANSWERS_FROM_RULES {
            self.forget_answers();
        }
        if rules < entry::STRANDED_FROM_RULES {
            self.forget_stranded();
        }
        self.times.lease = lease;
        self.times.confirms_cancels_at.get_or_insert(lease);
        self.wait_out(entry.outage());
        self.advance(entry.elapsed + entry.outage(), entry.settings, notices);
        for proposal in entry.proposals {
            match proposal {
                Proposal::Acquire { lease, lessee, tables_joined, asked_at } => {
                    let times = asked_at.zip(self.true_time(rules).map(|it| it.time));
                    let reply = match self.acquire(lease, lessee) {
                        true => Reply::Acquired { table: self.id, tables_joined, times },
                        false => Reply::LeaseEnded(self.id),
                    };
                    notices.push(Notice::Gateway(lease, reply));
                }
                Proposal::Batch(batch) => self.apply_batch(batch, entry.settings, notices),
                Proposal::Order(number, order) => {
                    let is_done = self.obey(order, notices);
                    notices.push(Notice::Operator(number, is_done));
                }
            }
        }
        Ok(())
    }

    /// Leases and restrictions wait for gateways, so a time in which none could be heard does not count.
    fn wait_out(&mut self, outage: Duration) {
        let Times { now, opens_ids_at, confirms_cancels_at, .. } = &mut self.times;
        for end in confirms_cancels_at.iter_mut().chain([opens_ids_at]).filter(|it| **it > *now) {
            *end += outage;
        }
        for lease in self.leases.values_mut().filter(|_| !outage.is_zero()) {
            *lease.unheard_for.get_or_insert_default() += outage;
            lease.expires_at += outage;
        }
    }

    fn advance(&mut self, elapsed: Duration, settings: Settings, notices: &mut Vec<Notice>) {
        let (now, rules) = (self.times.now + elapsed, settings.rules);
        self.review_grace(now, settings);
        self.records.sweep(mem::replace(&mut self.times.now, now), now);
        let expired = self.leases.iter().filter(|(_, it)| match it.stage {
            Stage::Ended if rules >= entry::MAKERS_FROM_RULES => {
                it.expires_at + MAKER_MEMORY <= now
            }
            _ => it.expires_at <= now,
        });
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            match self.live_lease(id) {
                Some(lease) => {
                    // Its gateway may only be paused, with its clients still waiting.
                    for key in lease.held.all.clone() {
                        self.records.update(now, key, |it| it.keep_until(now + GRACE_MAX));
                    }
                    // So may those that have come to it since, for any other answer.
                    self.records
                        .grace
                        .iter_mut()
                        .for_each(|it| it.extend(now, (Duration::ZERO, GRACE_MAX)));
                    self.end_lease(id, notices);
                }
                None => _ = self.leases.remove(&id),
            }
        }
    }

    fn live_lease(&mut self, id: LeaseId) -> Option<&mut Lease> {
        self.leases.get_mut(&id).filter(|it| it.stage != Stage::Ended)
    }

    /// False if that lease has ended.
    fn acquire(&mut self, id: LeaseId, lessee: Lessee) -> bool {
        let lease = self.leases.entry(id).or_insert_with(|| Lease {
            lessee,
            stage: Stage::Acquired,
            renewed_at: self.times.now,
            expires_at: self.times.now + self.times.lease,
            announced: Default::default(),
            outcomes: Default::default(),
            unanswered: None,
            unheard_for: None,
            stranded: None,
            held: Default::default(),
        });
        lease.stage != Stage::Ended
    }

    fn apply_batch(&mut self, batch: Batch, settings: Settings, notices: &mut Vec<Notice>) {
        let (id, table, count) = (batch.lease, self.id, batch.commands.len());
        let Some(lease) = self.live_lease(id) else {
            return notices.push(Notice::Gateway(id, Reply::LeaseEnded(table)));
        };
        let Some(applied) = lease.outcomes.receive(&batch) else { return };
        let times = self.true_time(settings.rules).zip(batch.sent_at);
        let waited =
            times.map_or(Duration::ZERO, |(now, sent_at)| now.time.saturating_sub(sent_at));
        for mut command in batch.commands.into_iter().skip(applied) {
            age(&mut command, waited);
            let outcome = match command {
                // Its request was refused long ago, and its gateway may not live to close it.
                Command::Open(..) if waited >= MEMORY => Outcome::Waiting,
                command => self.execute(id, command, settings, notices),
            };
            let Some(lease) = self.live_lease(id) else { return };
            lease.outcomes.push(outcome);
        }
        let (first, outcomes) = self.leases[&id].outcomes.of(batch.first, count);
        notices.push(Notice::Gateway(id, Reply::Applied { table, first, outcomes }));
    }

    fn execute(
        &mut self,
        lease: LeaseId,
        mut command: Command,
        settings: Settings,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        entry::keep_to_rules(&mut command, settings.rules);
        match command {
            Command::Open(id, body, stream, is_late) => {
                if !self.make_way(lease, id.key, body, is_late.is_some(), notices) {
                    return Outcome::Restricted;
                }
                return self.open(lease, id, body, stream, settings, notices);
            }
            Command::SetOwner { key, expected, owner } => {
                return self.set_owner(lease, key, expected, owner);
            }
            Command::Cancel(id, number, late_by) => {
                let Some(until) = self.end_of_minute(late_by) else { return Outcome::Waiting };
                let outcome = self.cancel(lease, id, until, settings, notices);
                if let (Some(number), Outcome::Done | Outcome::Restricted) = (number, &outcome) {
                    self.await_answer(lease, number, id.key);
                }
                return outcome;
            }
            Command::Report(report) if report.needs_heir.is_some() => {
                self.bequeath(lease, report, notices)
            }
            Command::Report(report) => return self.report(lease, *report, settings, notices),
            Command::Renew(announced_below, answered, retried, stranded) => {
                self.note_stranded(lease, stranded);
                retried
                    .into_iter()
                    .flatten()
                    .for_each(|it| self.keep_for_retry(lease, it, notices));
                answered.into_iter().flatten().for_each(|it| self.end_answer(lease, it));
                return self.renew(lease, announced_below, settings.rules);
            }
            Command::Close { key, was_admitted, late_by } => {
                // A retry may be refused before its gateway has heard that the answer had begun.
                let has_begun = settings.rules >= entry::BEGINNINGS_FROM_RULES
                    && self.records.get(self.times.now, key).is_some_and(|it| it.owner.is_some());
                let counts = settings.rules >= entry::AGES_FROM_RULES || !self.is_cancelled(key);
                // Its client may not have heard of a close that is as late as that.
                let is_graced = was_admitted && self.has_a_sampled_answer(key);
                let until = self.end_of_minute(late_by.filter(|_| counts));
                let until = until.or(is_graced.then_some(self.times.now));
                // A gateway that has failed to take the answer over may not reach its owner.
                let record = self.records.get(self.times.now, key);
                let is_anothers =
                    record.and_then(|it| it.version()).is_some_and(|it| it.lease != lease);
                if (is_graced && late_by.is_none() && is_anothers)
                    || record.is_some_and(|it| it.may_be_retried_at(lease))
                {
                    self.keep_for_retry(lease, key, notices);
                }
                self.close(lease, key, until, was_admitted || has_begun);
            }
            Command::Announce(number) => self.lease(lease).announced.insert(number),
            Command::Release(ended) => {
                // A gateway that releases its own lease has reported all that it served.
                if ended == lease {
                    self.lease(lease).announced.insert_all_below(u64::MAX);
                }
                self.end_lease(ended, notices);
            }
        }
        Outcome::Done
    }

    fn lease(&mut self, id: LeaseId) -> &mut Lease {
        self.leases.get_mut(&id).expect("senders and holders have leases")
    }

    fn renew(&mut self, id: LeaseId, announced_below: u64, rules: u32) -> Outcome {
        let Times { now, lease: lasts, .. } = self.times;
        let lease = self.lease(id);
        (lease.stage, lease.renewed_at, lease.unheard_for) = (Stage::Renewed, now, None);
        // Its gateway may not hear that leases have become shorter.
        lease.expires_at = lease.expires_at.max(now + lasts);
        lease.announced.insert_all_below(announced_below);
        let cancelled =
            lease.held.cancelled.iter().take(CANCELS_PER_RENEWAL_MAX).copied().collect();
        let seat = lease.lessee.seat;
        let others = self.live_leases().filter(|&(other, _)| other != id && seat.is_some());
        let predecessors =
            others.filter(|(_, it)| it.lessee.seat == seat).map(|(id, _)| id).collect();
        let (restrictions, time) = (self.restrictions(), self.true_time(rules).map(|it| it.time));
        let is_active = |it: &Lease| it.stage == Stage::Renewed && now < it.renewed_at + MEMORY;
        let gateways = self.live_leases().filter(|(_, it)| is_active(it));
        let gateways = gateways.map(|(id, it)| (id, it.lessee.clone()));
        let grace = self.records.grace.and_then(|it| it.span(now));
        Outcome::Renewed(Box::new(Renewal {
            lasts,
            predecessors,
            cancelled,
            restrictions,
            time,
            grace,
            gateways: (rules >= entry::ROSTER_FROM_RULES).then(|| gateways.collect()),
            stranded: self.stranded(),
        }))
    }

    /// Closes all that the lease held.
    fn end_lease(&mut self, id: LeaseId, notices: &mut Vec<Notice>) {
        let now = self.times.now;
        let Some(lease) = self.live_lease(id) else { return };
        (lease.stage, lease.expires_at) = (Stage::Ended, now + MEMORY);
        lease.outcomes = Default::default();
        for key in mem::take(&mut lease.held).all {
            self.close(id, key, Some(now + MEMORY), true);
        }
        self.assume_answered(id);
        notices.push(Notice::Gateway(id, Reply::LeaseEnded(self.id)));
    }

    fn obey(&mut self, order: Order, notices: &mut Vec<Notice>) -> bool {
        match order {
            Order::Confirm { none_lost } => {
                self.times.confirms_cancels_at = Some(Duration::ZERO);
                if none_lost {
                    self.times.opens_ids_at = Duration::ZERO;
                }
            }
            Order::Retire { lease, renewed_at } => {
                if self.live_lease(lease).is_some_and(|it| it.renewed_at != renewed_at) {
                    return false;
                }
                self.end_lease(lease, notices);
            }
        }
        true
    }
}

/// Reading.
impl Table {
    pub fn id(&self) -> TableId {
        self.id
    }

    /// As of the last entry that it has applied.
    pub fn time(&self) -> TableTime {
        TableTime { table: self.id, time: self.times.now }
    }

    /// None under rules by which it may stand still.
    fn true_time(&self, rules: u32) -> Option<TableTime> {
        (rules >= entry::AGES_FROM_RULES).then_some(self.time())
    }

    pub(crate) fn records(&self) -> u64 {
        self.records.len()
    }

    pub fn status(&self) -> Status {
        let describe = |(lease, it): (LeaseId, &Lease)| LeaseStatus {
            lease,
            lessee: it.lessee.clone(),
            renewed_at: it.renewed_at,
            silent_for: self.times.now - it.renewed_at - it.unheard_for.unwrap_or_default(),
            has_restored: it.stage == Stage::Renewed,
            held: it.held.all.len() as u64,
        };
        Status {
            table: self.id,
            restrictions: self.restrictions(),
            lease: self.times.lease,
            records: self.records.len(),
            leases: self.live_leases().map(describe).collect(),
        }
    }

    pub(crate) fn is_cancelled(&self, key: RequestKey) -> bool {
        self.records.get(self.times.now, key).is_some_and(|it| it.is_cancelled)
    }

    pub(crate) fn begun(&self, key: RequestKey) -> Option<Begun> {
        self.records.get(self.times.now, key)?.begun()
    }

    /// For an ID with no holder: whether this proves that no gateway is serving it.
    pub(crate) fn has_confirmed_cancel(&self, key: RequestKey) -> bool {
        self.is_cancelled(key) && self.restrictions().confirms_no_cancel_for.is_zero()
    }

    /// The outcomes of a batch's commands that have been applied already, and the number of the first.
    pub(crate) fn outcomes_of(&self, batch: &Batch) -> Option<(u64, Vec<Outcome>)> {
        let kept = self.leases.get(&batch.lease)?.outcomes.of(batch.first, batch.commands.len());
        Some(kept).filter(|(_, outcomes)| !outcomes.is_empty())
    }

    /// Tells of a cancel to every gateway that may be serving the ID, and returns whether there is any.
    pub(crate) fn tell_holders(
        &self,
        id: Id,
        made_at: Option<TableTime>,
        notices: &mut Vec<Notice>,
    ) -> bool {
        let told = notices.len();
        let record = self.records.get(self.times.now, id.key);
        for holder in record.into_iter().flat_map(|it| it.holders()) {
            notices.push(Notice::Gateway(holder, Reply::Cancelled(id, made_at)));
        }
        if let Some((maker, Stage::Acquired | Stage::Renewed)) = self.unannounced(id) {
            let replies = [Reply::Cancelled(id, made_at), Reply::Wanted(maker.number)];
            notices.extend(replies.map(|it| Notice::Gateway(maker.lease, it)));
        }
        notices.len() > told
    }

    /// The maker of an ID that may have been served without the table's knowledge.
    fn unannounced(&self, id: Id) -> Option<(MadeUp, Stage)> {
        let made_up = id.made_up?;
        let lease = self.leases.get(&made_up.lease).filter(|it| self.times.now < it.expires_at)?;
        (!lease.announced.contains(made_up.number)).then_some((made_up, lease.stage))
    }

    fn live_leases(&self) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.leases.iter().filter(|(_, it)| it.stage != Stage::Ended).map(|(&id, it)| (id, it))
    }

    fn restrictions(&self) -> Restrictions {
        let Times { now, opens_ids_at, confirms_cancels_at, .. } = self.times;
        Restrictions {
            refuses_ids_for: opens_ids_at.saturating_sub(now),
            confirms_no_cancel_for: confirms_cancels_at.unwrap_or(MEMORY).saturating_sub(now),
        }
    }
}
