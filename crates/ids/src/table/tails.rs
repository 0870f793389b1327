//! The last few tokens of each running answer, which wait in two cache lines beside its gateway's others.
//!
//! A record and the end of its log are in no cache when the next token comes, and nor are their pages'
//! addresses. So most appends touch only a tail. A tail changes no outcome: it is a part of its answer,
//! which goes back there before any other change, and a copy has none.

use std::time::Duration;

use baton_protocol::CONTEXT_TOKENS_MAX;
use baton_protocol::table::{Append, LeaseId, Slot, Summary};
use rustc_hash::FxHashMap;

use super::answer::{Answer, Run, TOKEN_BYTES};

const TAIL_TOKENS: usize = 24;

/// The default takes nothing.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(128))]
pub(super) struct Tail {
    run: u32,
    /// The log's length, with these tokens.
    length: u32,
    delivered: u32,
    grew_at: Duration,
    count: u8,
    /// No more than the answer has room for.
    count_max: u8,
    tokens: [[u8; TOKEN_BYTES]; TAIL_TOKENS],
}

impl Tail {
    /// Whether the append would win, and fits.
    pub(super) fn takes(&self, append: &Append) -> bool {
        (append.run, append.position) == (self.run, self.length)
            && (1..=usize::from(self.count_max - self.count) * TOKEN_BYTES)
                .contains(&append.tokens.len())
            && append.tokens.len().is_multiple_of(TOKEN_BYTES)
            && append.logprobs.is_none()
            && append.extras.is_none()
    }

    pub(super) fn push(&mut self, now: Duration, append: &Append) {
        let Append { tokens, position, delivered, .. } = *append;
        for token in tokens.as_chunks().0 {
            self.tokens[usize::from(self.count)] = *token;
            (self.count, self.length) = (self.count + 1, self.length + 1);
        }
        (self.delivered, self.grew_at) = (self.delivered.max(delivered.min(position)), now);
    }

    pub(super) fn tokens(&self) -> &[u8] {
        self.tokens[..self.count.into()].as_flattened()
    }

    /// Those from that position on. None of them if it begins later.
    pub(super) fn tokens_from(&self, position: usize) -> &[u8] {
        let bytes = (self.length as usize).saturating_sub(position) * TOKEN_BYTES;
        self.tokens().len().checked_sub(bytes).map_or(&[], |start| &self.tokens()[start..])
    }

    /// Gives its answer all but its tokens.
    pub(super) fn amend(&self, answer: &mut Answer) {
        if self.count > 0 {
            (answer.delivered, answer.grew_at) = (self.delivered, self.grew_at);
        }
    }

    pub(super) fn summary(&self, answer: &Answer, now: Duration) -> Summary {
        let (summary, Self { length, delivered, grew_at, .. }) = (answer.summary(now), *self);
        match self.count {
            0 => summary,
            _ => {
                let delivered = delivered.max(summary.delivered);
                Summary { length, delivered, idle_for: now - grew_at, ..summary }
            }
        }
    }
}

/// By the lease and the slot of each answer's writer.
#[derive(Clone, Debug, Default)]
pub(super) struct Tails(FxHashMap<LeaseId, Vec<Tail>>);

impl Tails {
    /// By slot.
    pub(super) fn of_lease(&mut self, lease: LeaseId) -> &mut [Tail] {
        self.0.get_mut(&lease).map_or(&mut [], |it| it)
    }

    pub(super) fn of(&self, answer: &Answer) -> Tail {
        let tail = answer.writer.and_then(|it| self.0.get(&it.lease)?.get(it.slot.0 as usize));
        tail.copied().unwrap_or_default()
    }

    /// Gives an answer that has just had an append a tail, if it may go on with bare tokens.
    pub(super) fn begin(&mut self, answer: &Answer) {
        let Some(Run { lease, slot: Slot(slot), number }) = answer.writer else { return };
        if answer.finish.is_some() || answer.bytes_per_token() != TOKEN_BYTES {
            return;
        }
        let (tails, length) = (self.0.entry(lease).or_default(), answer.length());
        let tokens = TAIL_TOKENS.min(CONTEXT_TOKENS_MAX.saturating_sub(length as usize));
        let room = answer.room.saturating_sub(answer.log.len() as u64);
        let count_max = (room / TOKEN_BYTES as u64).min(tokens as u64) as u8;
        tails.resize(tails.len().max(slot as usize + 1), Tail::default());
        tails[slot as usize] =
            Tail { run: number, length, delivered: answer.delivered, count_max, ..Tail::default() };
    }

    /// Moves the answer's tail into it.
    pub(super) fn end(&mut self, answer: &mut Answer) {
        let Some(Run { lease, slot: Slot(slot), .. }) = answer.writer else { return };
        if let Some(tail) = self.of_lease(lease).get_mut(slot as usize) {
            answer.log.extend_from_slice(tail.tokens());
            tail.amend(answer);
            (tail.count, tail.count_max) = (0, 0);
        }
    }

    /// The lease has closed all its holds.
    pub(super) fn forget(&mut self, lease: LeaseId) {
        self.0.remove(&lease);
    }
}
