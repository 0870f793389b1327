//! What the table knows of one ID.

use std::time::Duration;

use baton_protocol::table::{Id, LeaseId, Slot, Unbilled};
use baton_protocol::{RequestKey, Tenant};
use minicbor::{Decode, Encode};
use smallvec::SmallVec;

use super::answer::Answer;
use crate::MEMORY;

#[derive(Clone, Debug, Encode, Decode)]
pub(super) struct Record {
    #[n(0)]
    pub(super) key: RequestKey,
    #[n(1)]
    pub(super) tenant: Tenant,
    /// None until a request with a body has opened it.
    #[n(2)]
    pub(super) answer: Option<Answer>,
    #[cbor(n(3), with = "holders")]
    pub(super) holders: Holders,
    /// Nothing removes its answer or its cancel before then, or while it has a holder.
    #[n(4)]
    pub(super) known_until: Duration,
    #[n(5)]
    pub(super) is_cancelled: bool,
    /// How many of its cancels may yet get their 200. It lasts while there is one.
    #[n(6)]
    pub(super) unanswered: u32,
    /// It is unlogged, and its maker has said that its stream has ended.
    #[n(7)]
    pub(super) is_ended_by_maker: bool,
    /// The answer of another body, which its holders have opened and which may yet be refused. It has no
    /// token, and `answer` is kept until it has.
    #[n(8)]
    pub(super) successor: Option<Box<Answer>>,
    /// So many of the table's views had begun when it last changed.
    #[cbor(skip)]
    pub(super) views_begun: u32,
}

/// A gateway with a connection for the ID.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Holder {
    #[n(0)]
    pub(super) lease: LeaseId,
    #[n(1)]
    pub(super) slot: Slot,
    /// An upload has none yet. Cancels must find it, but it keeps no other body out.
    #[n(2)]
    has_body: bool,
}

type Holders = SmallVec<[Holder; 1]>;

impl Record {
    pub(super) fn new(Id { tenant, key, .. }: Id) -> Self {
        Self {
            key,
            tenant,
            answer: None,
            holders: Holders::new(),
            known_until: Duration::ZERO,
            is_cancelled: false,
            unanswered: 0,
            is_ended_by_maker: false,
            successor: None,
            views_begun: 0,
        }
    }

    pub(super) fn log(&self) -> &[u8] {
        self.answer.as_ref().map_or(&[], |it| &it.log)
    }

    pub(super) fn without_log(&self) -> Self {
        let answer = self.answer.as_ref().map(Answer::without_log);
        Self { answer, holders: self.holders.clone(), successor: self.successor.clone(), ..*self }
    }

    /// The answer that a holder with a body has opened.
    pub(super) fn latest(&self) -> Option<&Answer> {
        self.successor.as_deref().or(self.answer.as_ref())
    }

    pub(super) fn latest_mut(&mut self) -> Option<&mut Answer> {
        self.successor.as_deref_mut().or(self.answer.as_mut())
    }

    /// Puts its successor in its answer's place.
    pub(super) fn succeed(&mut self) {
        if let Some(successor) = self.successor.take() {
            self.answer = Some(*successor);
        }
    }

    /// Its answer, if that has begun and has not been cancelled.
    pub(super) fn begun(&self) -> Option<&Answer> {
        self.answer.as_ref().filter(|it| it.has_begun() && !self.is_cancelled)
    }

    pub(super) fn is_held_with_body_by(&self, lease: LeaseId, slot: Slot) -> bool {
        self.holders.iter().any(|it| (it.lease, it.slot, it.has_body) == (lease, slot, true))
    }

    fn is_in_use(&self) -> bool {
        self.holders.iter().any(|it| it.has_body)
    }

    /// Whether no request has its body, and the last one's minute is over, so that another may take it.
    pub(super) fn has_lapsed(&self, now: Duration) -> bool {
        now >= self.known_until && !self.is_in_use()
    }

    /// Whether its body would be forgotten if its holders had refused their requests.
    pub(super) fn is_only_held(&self, now: Duration) -> bool {
        (self.successor.is_some() || self.begun().is_none()) && now >= self.known_until
    }

    /// Adds a holder, or gives one its body.
    pub(super) fn hold(&mut self, lease: LeaseId, slot: Slot, has_body: bool) {
        match self.holders.iter_mut().find(|it| (it.lease, it.slot) == (lease, slot)) {
            Some(holder) => holder.has_body |= has_body,
            None => self.holders.push(Holder { lease, slot, has_body }),
        }
    }

    /// Removes a holder. The ID's minute begins again, unless it has been of no use to that one's clients.
    pub(super) fn close(&mut self, now: Duration, lease: LeaseId, slot: Slot, was_admitted: bool) {
        let had_body = self.is_held_with_body_by(lease, slot);
        self.holders.retain(|it| (it.lease, it.slot) != (lease, slot));
        self.holders.shrink_to_fit();
        if self.successor.is_some() {
            if !self.is_in_use() {
                self.successor = None;
            }
            return;
        }
        // A retry may be refused before its gateway has heard that the answer had begun.
        let may_be_delivered = self.begun().is_some_and(|it| it.is_shared || it.delivered > 0);
        if self.is_cancelled || (had_body && (was_admitted || may_be_delivered)) {
            self.known_until = self.known_until.max(now + MEMORY);
        }
        let is_in_use = self.is_in_use();
        let Some(answer) = self.answer.as_mut().filter(|_| had_body) else { return };
        answer.writer.take_if(|it| (it.lease, it.slot) == (lease, slot));
        match () {
            () if is_in_use => {}
            () if now >= self.known_until => self.answer = None,
            () if answer.finish.is_none() => answer.end_reservation(),
            () => {}
        }
    }

    pub(super) fn cancel(&mut self, until: Duration) {
        self.succeed();
        (self.is_cancelled, self.known_until) = (true, self.known_until.max(until));
        self.answer.iter_mut().for_each(Answer::drop_log);
    }

    /// What that hold may have delivered, and not have billed.
    pub(super) fn unbilled_by(&self, lease: LeaseId, slot: Slot) -> Option<Unbilled> {
        self.latest().filter(|_| self.is_held_with_body_by(lease, slot))?.unbilled()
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
