//! The replicated state machine: leases, the IDs that they hold, and each ID's answer.
//!
//! | Part | Owns |
//! |---|---|
//! | [`leases`] | how a gateway's lease begins, is renewed and ends |
//! | [`holds`] | opening and closing an ID |
//! | [`appends`] | which append wins |
//! | [`tails`] | a running answer's last few tokens |
//! | [`bills`] | what a gateway's usage log may lack |
//! | [`cancels`] | when a cancel is confirmed |
//! | [`records`] | finding a [`record`], and forgetting it |
//! | [`room`] | who may use how much memory |
//! | [`tombstones`] | the answers that have gone in the last hour |
//! | [`setbacks`] | noticing that the table has gone back |
//! | [`views`] | the table as it was, while it is copied |
//! | [`copy`] | snapshots |
//!
//! Applying an entry never panics, whatever it holds, since it would do so again at every replay.

mod ages;
mod answer;
mod appends;
mod bills;
mod cancels;
mod copy;
mod entry;
mod holds;
mod lease;
mod leases;
mod record;
mod records;
mod room;
mod sabotage;
mod setbacks;
mod tails;
mod tombstones;
mod views;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_protocol::table::{
    AnswerNumber, Batch, Command, LeaseId, LeaseStatus, Outcome, Piece, Proposal, Read, Reply,
    Restrictions, Status, Summary, TableId, TableTime, Unbilled,
};
use baton_protocol::{BodyDigest, NameDigest, RequestKey, TokenId, packed};
use minicbor::{Decode, Encode};

pub(crate) use self::ages::age;
use self::answer::{Answer, TOKEN_BYTES};
use self::copy::View;
pub use self::copy::{Chunk, Cursor};
use self::entry::FIRST_RULES;
pub(crate) use self::entry::RULES;
pub use self::entry::{Entry, Settings, UnknownRules};
use self::lease::Lease;
use self::record::Record;
use self::records::Records;
pub(crate) use self::sabotage::Planted;
pub use self::sabotage::RuleMistake;
use self::setbacks::Setback;
use crate::MEMORY;

#[derive(Clone, Debug)]
pub struct Table {
    id: TableId,
    head: Head,
    leases: BTreeMap<LeaseId, Lease>,
    records: Records,
    /// They wait for the next renewal of a gateway that has a usage log.
    unbilled: VecDeque<Unbilled>,
    /// By their readers.
    views: BTreeMap<usize, View>,
    pub(crate) planted: Planted,
}

/// All that a table has only one of. Table time starts at zero, never runs fast, and stands still while
/// there is no leader.
#[derive(Clone, Copy, Debug, Encode, Decode)]
struct Head {
    #[n(0)]
    now: Duration,
    /// As the last entry had them.
    #[n(1)]
    settings: Settings,
    #[n(2)]
    opens_ids_at: Duration,
    /// None before the first entry, which says how long a lease is.
    #[n(3)]
    confirms_cancels_at: Option<Duration>,
    #[n(4)]
    last_answer: AnswerNumber,
    /// The oldest answer that has lately needed room which the table lacks, and when it last did.
    #[n(5)]
    oldest_in_need: Option<(AnswerNumber, Duration)>,
    #[n(6)]
    setback: Option<Setback>,
}

/// What applying an entry has to tell someone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Notice {
    Gateway(LeaseId, Reply),
    /// The outcomes of a lease's commands, from that number on.
    Applied(LeaseId, u64, Vec<Outcome>),
    /// An order's number, and whether it was carried out.
    Operator(u64, bool),
}

/// Applying entries.
impl Table {
    pub fn new(id: TableId) -> Self {
        let head = Head {
            now: Duration::ZERO,
            settings: Settings::with_lease(Duration::ZERO),
            opens_ids_at: MEMORY,
            confirms_cancels_at: None,
            last_answer: AnswerNumber(0),
            oldest_in_need: None,
            setback: None,
        };
        Self {
            id,
            head,
            leases: BTreeMap::new(),
            records: Records::default(),
            unbilled: VecDeque::new(),
            views: BTreeMap::new(),
            planted: Planted::default(),
        }
    }

    /// Applies an entry as it is stored, and tells nobody.
    pub fn apply_bytes(&mut self, entry: &[u8]) -> Result<(), minicbor::decode::Error> {
        self.apply(minicbor::decode(entry)?, &mut Vec::new())
            .map_err(minicbor::decode::Error::custom)
    }

    pub(crate) fn apply(
        &mut self,
        entry: Entry,
        notices: &mut Vec<Notice>,
    ) -> Result<(), UnknownRules> {
        let Entry { elapsed, settings, proposals } = entry.checked()?;
        let now = self.head.now + elapsed;
        let earlier = mem::replace(&mut self.head.now, now);
        let before = mem::replace(&mut self.head.settings, settings);
        if before.has_beginnings() && !settings.has_beginnings() {
            self.forget_beginnings();
        }
        if before.keeps_bills() && !settings.keeps_bills() {
            self.forget_kept_bills();
        }
        // A copy at 0.2.0 has only the waits.
        self.head.setback.take_if(|_| !settings.has_setbacks());
        self.head.confirms_cancels_at.get_or_insert(settings.lease);
        self.records.expire(earlier, now, settings);
        self.expire_leases(notices);
        for proposal in proposals {
            match proposal {
                Proposal::Acquire { lease, lessee } => {
                    notices.push(Notice::Gateway(lease, self.acquire(lease, lessee)));
                }
                Proposal::Batch(batch) => self.apply_batch(batch, notices),
                Proposal::Order(number, order) => {
                    let is_done = self.obey(order, notices);
                    notices.push(Notice::Operator(number, is_done));
                }
            }
        }
        Ok(())
    }

    fn apply_batch(&mut self, batch: Batch, notices: &mut Vec<Notice>) {
        let (id, table, count) = (batch.lease, self.id, batch.commands.len());
        if self.is_behind(&batch) {
            self.note_setback();
            if self.live_lease(id).is_some() {
                return self.end_lease(id, notices);
            }
        }
        let Some(lease) = self.live_lease(id) else {
            return notices.push(Notice::Gateway(id, Reply::LeaseEnded(table)));
        };
        let Some(applied) = lease.outcomes.receive(&batch) else { return };
        let waited = batch.sent_at.map_or(Duration::ZERO, |it| self.head.now.saturating_sub(it));
        for mut command in batch.commands.into_iter().skip(applied) {
            age(&mut command, waited);
            let outcome = match command {
                // Its request was refused long ago, and its gateway may not live to close it.
                Command::Open(_) if waited >= MEMORY => Outcome::Waiting,
                command => self.execute(id, command, waited, notices),
            };
            let Some(lease) = self.live_lease(id) else { return };
            lease.outcomes.push(outcome);
        }
        let Some(lease) = self.live_lease(id) else { return };
        let (first, outcomes) = lease.outcomes.of(batch.first, count);
        notices.push(Notice::Applied(id, first, outcomes));
    }

    fn execute(
        &mut self,
        lease: LeaseId,
        command: Command,
        waited: Duration,
        notices: &mut Vec<Notice>,
    ) -> Outcome {
        match command {
            Command::Open(open) => return self.open(lease, open, waited),
            Command::Append(appends) => return self.append_all(lease, &appends),
            Command::Cancel { id, number, late_by } => {
                return self.cancel(lease, id, number, late_by.unwrap_or_default(), notices);
            }
            Command::Renew(answered, billing) => {
                answered.into_iter().for_each(|it| self.end_answer(lease, it));
                return self.renew(lease, billing);
            }
            Command::Close { slot, was_admitted } => self.close(lease, slot, was_admitted),
            Command::Delivered { key, name, tokens, is_billed } => {
                self.note_delivered(lease, (key, name), tokens, is_billed == Some(true));
            }
            Command::Release(ended) => self.end_lease(ended, notices),
        }
        Outcome::Done
    }
}

/// Reading.
impl Table {
    pub fn id(&self) -> TableId {
        self.id
    }

    /// As of the last entry that it has applied.
    pub fn time(&self) -> TableTime {
        TableTime { table: self.id, time: self.head.now }
    }

    /// Those of the last entry that it has applied, which may be in its snapshot.
    pub(crate) fn rules(&self) -> u32 {
        let has_entries = self.head.confirms_cancels_at.is_some();
        if has_entries { self.head.settings.rules } else { FIRST_RULES }
    }

    /// The room that is taken or reserved. A snapshot is smaller.
    pub fn used_bytes(&self) -> u64 {
        self.records.room.used()
    }

    pub fn status(&self) -> Status {
        let describe = |(lease, it): (LeaseId, &Lease)| LeaseStatus {
            lease,
            lessee: it.lessee.clone(),
            renewed_at: it.renewed_at,
            silent_for: self.head.now - it.renewed_at,
            held: it.held.iter().count() as u64,
        };
        Status {
            table: self.id,
            restrictions: self.restrictions(),
            lease: self.head.settings.lease,
            records: self.records.len(),
            leases: self.live_leases().map(describe).collect(),
            used_bytes: self.used_bytes(),
            room_bytes: self.head.settings.room_bytes,
            tombstones: self.records.tombstones.len(),
        }
    }

    /// None unless the ID has a body, and is not cancelled.
    pub fn summary(&self, key: RequestKey) -> Option<Summary> {
        self.summary_of(self.record(key)?)
    }

    fn summary_of(&self, record: &Record) -> Option<Summary> {
        let (answer, sibling) = (record.latest()?, self.records.sibling_of(record));
        let summary = self.records.tails.of(answer).summary(answer, self.head.now);
        Some(Summary { sibling: sibling.cloned().map(Box::new), ..summary })
    }

    /// The ID's committed tokens.
    pub fn tokens(&self, key: RequestKey) -> impl ExactSizeIterator<Item = TokenId> {
        let answer = self.answer(key).map(|it| it.number).unwrap_or_default();
        let piece = self.read(Read { key, answer, from: 0 }, usize::MAX, true);
        piece.and_then(|it| packed::unpack(&it.tokens)).unwrap_or_default().into_iter()
    }

    pub fn is_cancelled(&self, key: RequestKey) -> bool {
        self.records.cancelled.contains(&key)
    }

    /// Gives at least one token if there is one, and otherwise no more than `bytes_max` of them. The
    /// first token comes with its prompt's scores, so it is left out unless the reader `takes_scores`.
    pub(crate) fn read(&self, read: Read, bytes_max: usize, takes_scores: bool) -> Option<Piece> {
        let Read { key, answer, from } = read;
        let record = self.record(key)?;
        let answer = record.latest().filter(|it| it.number == answer)?;
        let summary = self.summary_of(record)?;
        if from == 0 && answer.has_scores() && !takes_scores {
            return Some(Piece { key, summary, from, tokens: Vec::new(), logprobs: Vec::new() });
        }
        let ((mut tokens, logprobs), tail) =
            (answer.read(from, bytes_max), self.records.tails.of(answer));
        tokens.extend(tail.tokens_from(from as usize + tokens.len() / TOKEN_BYTES));
        tokens.truncate((bytes_max / TOKEN_BYTES).max(1) * TOKEN_BYTES);
        Some(Piece { key, summary, from, tokens, logprobs })
    }

    /// The body and the model of the ID's answer, if that has begun.
    pub(crate) fn begun(&self, key: RequestKey) -> Option<(BodyDigest, Option<NameDigest>)> {
        let answer = self.record(key)?.begun()?;
        Some((answer.body, answer.beginning.as_ref().and_then(|it| Some(it.form?.model))))
    }

    fn record(&self, key: RequestKey) -> Option<&Record> {
        self.records.get(key).filter(|it| !it.is_cancelled)
    }

    fn answer(&self, key: RequestKey) -> Option<&Answer> {
        self.record(key)?.latest()
    }

    /// The outcomes of a batch's commands that have been applied already, and the number of the first.
    pub(crate) fn outcomes_of(&self, batch: &Batch) -> Option<(u64, Vec<Outcome>)> {
        let kept = self.leases.get(&batch.lease)?.outcomes.of(batch.first, batch.commands.len());
        Some(kept).filter(|(_, outcomes)| !outcomes.is_empty())
    }

    /// A new table does not know what an earlier one did. So it refuses IDs until those would have
    /// expired, and confirms no cancel until that table's leases have, unless an operator confirms it.
    fn restrictions(&self) -> Restrictions {
        let Head { now, opens_ids_at, confirms_cancels_at, .. } = self.head;
        Restrictions {
            refuses_ids_for: opens_ids_at.saturating_sub(now),
            confirms_no_cancel_for: confirms_cancels_at.unwrap_or(MEMORY).saturating_sub(now),
        }
    }
}
