//! The tokens on their way to one shard. Every token that a gateway delivers passes here, so a run is
//! found by its index, and has room for a few tokens in itself.

use std::collections::VecDeque;
use std::mem;

use baton_protocol::packed::Packed;
use baton_protocol::table::{Append, Appends, Extras, Outcome, Rejection, Slot};
use baton_protocol::{Finish, Logprob, TokenId};
use baton_runtime::prefetch;
use smallvec::SmallVec;

use super::events::Events;
use super::output::{Event, RunId};

const TOKEN_BYTES: usize = size_of::<TokenId>();

/// An append has about this much at most, so that a long tail keeps no other stream waiting.
const APPEND_BYTES_MAX: usize = 32 << 10;

/// A command takes no further append once it has this much.
const COMMAND_BYTES: usize = 128 << 10;

/// About what an append of one token takes.
const APPEND_BYTES_USUAL: usize = 20;

/// While one run is used, the one so far behind it is loaded.
const PREFETCH_DISTANCE: usize = 8;

/// An append that has no outcome yet, and the log's length if it wins.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sent {
    run: RunId,
    length: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Ended,
    /// It has sent nothing yet.
    Begun,
    Writing,
    /// The gateway has yet to hear of that, and of what was committed before.
    Rejected,
}

/// The latest run of one slot.
#[derive(Clone, Debug, Default)]
struct Run {
    state: State,
    number: u32,
    /// The gateway's own number for it.
    tag: u32,
    /// That of its first unsent token.
    position: u32,
    delivered: u32,
    /// Both are packed.
    tokens: SmallVec<[u8; 4 * TOKEN_BYTES]>,
    logprobs: Vec<u8>,
    /// How many of those tokens have been sent.
    sent: usize,
    extras: Option<Box<Extras>>,
    is_queued: bool,
    /// The gateway has been told of a commit of this run, or of an earlier one of the same hold.
    has_committed: bool,
}

impl Run {
    fn is_running(&self, id: RunId) -> bool {
        self.number == id.number && matches!(self.state, State::Begun | State::Writing)
    }

    fn has_unsent(&self) -> bool {
        !self.tokens.is_empty() || self.extras.as_ref().is_some_and(|it| it.finish.is_some())
    }

    fn clear_tokens(&mut self) {
        (self.tokens, self.logprobs, self.sent) = (SmallVec::new(), Vec::new(), 0);
    }

    fn stop(&mut self, state: State) {
        (self.state, self.extras) = (state, None);
        self.clear_tokens();
    }

    /// Adds its next append, and returns the log's length after that.
    fn pack(&mut self, slot: Slot, appends: &mut Appends) -> u32 {
        let (all, first) = (self.tokens.len() / TOKEN_BYTES, self.sent);
        let scores = self.extras.as_ref().filter(|_| self.position == 0);
        let scores = scores.map_or(0, |it| it.score_bytes());
        let (end, logprob_bytes) = match self.logprobs.len() - scores {
            0 => (all.min(first + APPEND_BYTES_MAX / TOKEN_BYTES), 0),
            bytes => {
                let each = bytes / all.max(1);
                (all.min(first + APPEND_BYTES_MAX.div_ceil(TOKEN_BYTES + each)), each)
            }
        };
        let mut extras = self.extras.take();
        if end < all {
            let finish = extras.as_mut().and_then(|it| it.finish.take());
            self.extras = finish.map(|_| Box::new(Extras { finish, ..Extras::default() }));
        }
        let has_ending = extras.as_ref().is_some_and(|it| it.finish.is_some());
        let logprobs = &self.logprobs[first * logprob_bytes..scores + end * logprob_bytes];
        appends.push(&Append {
            slot,
            run: self.number,
            is_first: mem::replace(&mut self.state, State::Writing) == State::Begun,
            position: self.position,
            delivered: self.delivered,
            tokens: &self.tokens[first * TOKEN_BYTES..end * TOKEN_BYTES],
            logprobs: Some(logprobs).filter(|it| !it.is_empty()),
            extras,
        });
        (self.position, self.sent) = (self.position + (end - first) as u32, end);
        self.logprobs.drain(..scores);
        if end == all {
            self.clear_tokens();
        }
        self.position + u32::from(has_ending)
    }
}

#[derive(Clone, Debug)]
pub(super) struct Runs {
    shard: u16,
    by_slot: Vec<Run>,
    /// The slots that no hold has.
    free: Vec<Slot>,
    /// Those that have had something to send, each once.
    queue: VecDeque<Slot>,
    /// So many at its front have a token that should not wait for the next batch.
    hurried: usize,
}

/// Slots.
impl Runs {
    pub(super) fn new(shard: u16) -> Self {
        Self { shard, by_slot: Vec::new(), free: Vec::new(), queue: VecDeque::new(), hurried: 0 }
    }

    fn at(&mut self, Slot(slot): Slot) -> &mut Run {
        &mut self.by_slot[slot as usize]
    }

    pub(super) fn prefetch(&self, Slot(slot): Slot) {
        prefetch(&self.by_slot[slot as usize]);
    }

    /// Returns a slot for a new hold, unless there is none left.
    pub(super) fn take_slot(&mut self) -> Option<Slot> {
        self.free.pop().or_else(|| {
            let slot = Some(Slot(self.by_slot.len() as u32)).filter(|it| it.0 < Slot::COUNT)?;
            self.by_slot.push(Run::default());
            Some(slot)
        })
    }

    /// Ends the slot's run, and returns whether its hold has been told of any commit.
    pub(super) fn free_slot(&mut self, slot: Slot) -> bool {
        self.free.push(slot);
        self.at(slot).stop(State::Ended);
        mem::take(&mut self.at(slot).has_committed)
    }
}

/// What the gateway does with a run.
impl Runs {
    pub(super) fn begin(&mut self, slot: Slot, tag: u32, position: u32) -> RunId {
        let (shard, run) = (self.shard, self.at(slot));
        run.stop(State::Begun);
        (run.number, run.tag, run.position) = (run.number.wrapping_add(1), tag, position);
        RunId { shard, slot, number: run.number }
    }

    /// What is to go with the run's next append. None if it has ended.
    pub(super) fn extras(&mut self, id: RunId) -> Option<&mut Extras> {
        let run = self.at(id.slot);
        run.is_running(id).then(|| &mut **run.extras.get_or_insert_default())
    }

    pub(super) fn append(
        &mut self,
        id: RunId,
        tokens: &[TokenId],
        logprobs: &[Logprob],
        finish: Option<Finish>,
        delivered: u32,
    ) {
        let run = self.at(id.slot);
        if !run.is_running(id) {
            return;
        }
        tokens.iter().for_each(|it| run.tokens.extend_from_slice(&it.pack()));
        logprobs.iter().for_each(|it| run.logprobs.extend_from_slice(&it.pack()));
        if finish.is_some() {
            run.extras.get_or_insert_default().finish = finish;
        }
        run.delivered = delivered;
        if !mem::replace(&mut run.is_queued, true) {
            self.queue.push_back(id.slot);
        }
    }

    /// Moves the run that has just joined the queue to its front.
    pub(super) fn hurry(&mut self, id: RunId) {
        if self.queue.back() == Some(&id.slot) && self.hurried < self.queue.len() {
            self.queue.rotate_right(1);
            self.hurried += 1;
        }
    }

    pub(super) fn end(&mut self, id: RunId) {
        if self.is_heeded(id) {
            self.at(id.slot).stop(State::Ended);
        }
    }

    /// Whether the gateway still wants the run's events.
    pub(super) fn is_heeded(&self, id: RunId) -> bool {
        let run = &self.by_slot[id.slot.0 as usize];
        run.number == id.number && run.state != State::Ended
    }
}

/// Sending.
impl Runs {
    pub(super) fn has_unsent(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn hurried(&self) -> usize {
        self.hurried
    }

    /// Takes appends for one command, from each run in turn, for so many turns at most. None if those runs have ended since.
    pub(super) fn pack(&mut self, mut turns: usize) -> Option<(Appends, Vec<Sent>)> {
        let count = turns.min(self.queue.len()).min(COMMAND_BYTES / APPEND_BYTES_USUAL);
        let mut appends = Appends(Vec::with_capacity(count * APPEND_BYTES_USUAL));
        let mut sent = Vec::with_capacity(count);
        while appends.0.len() < COMMAND_BYTES
            && turns > 0
            && let Some(slot) = self.queue.pop_front()
        {
            (turns, self.hurried) = (turns - 1, self.hurried.saturating_sub(1));
            self.queue.get(PREFETCH_DISTANCE).inspect(|&&it| self.prefetch(it));
            let run = &mut self.by_slot[slot.0 as usize];
            if run.has_unsent() {
                let length = run.pack(slot, &mut appends);
                sent.push(Sent {
                    run: RunId { shard: self.shard, slot, number: run.number },
                    length,
                });
            }
            run.is_queued = run.has_unsent();
            if run.is_queued {
                self.queue.push_back(slot);
            }
        }
        (!sent.is_empty()).then_some((appends, sent))
    }

    pub(super) fn handle_outcome(&mut self, sent: &[Sent], outcome: Outcome, events: &mut Events) {
        let rejected = match outcome {
            Outcome::Appended(rejected) => rejected,
            _ => (0..sent.len() as u32).map(|it| (it, Rejection::Lost)).collect(),
        };
        let mut rejected = rejected.into_iter().peekable();
        for (index, &Sent { run: id, length }) in (0..).zip(sent) {
            sent.get(index as usize + PREFETCH_DISTANCE).inspect(|it| self.prefetch(it.run.slot));
            let rejection = rejected.next_if(|it| it.0 == index).map(|it| it.1);
            let run = self.at(id.slot);
            if !run.is_running(id) {
                continue;
            }
            events.push(match rejection {
                None => Event::Committed { slot: run.tag, run: id, length },
                Some(Rejection::Lost) => Event::Lost { slot: run.tag, run: id },
                Some(Rejection::NoRoom) => Event::NoRoom { slot: run.tag, run: id },
            });
            match rejection {
                None => run.has_committed = true,
                Some(_) => run.stop(State::Rejected),
            }
        }
    }
}
