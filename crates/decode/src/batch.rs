//! Continuous batching: streams join and leave between steps, and each step gives each a token.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_model::{Finish, PAGE_TOKENS, TokenId, Word};
use baton_pool::Live;
use baton_protocol::{CallerId, Failure, Reply, Reserve, Run, Step};
use baton_transport::Memory;

use crate::node::{Decode, Owner};
use crate::sequence::{BrokenSeal, Sequence};

/// Other streams end all the time, so a short wait for a page is cheaper than a move.
const STARVATION_MAX: Duration = Duration::from_millis(200);

/// How late this process may be without delaying the next step.
const OVERLAP_MAX: Duration = Duration::from_millis(2);

/// When steps take no time, several run between two looks at the sockets, within this much reading.
const BURST_STEPS_MAX: usize = 64;
const BURST_BYTES_MAX: usize = 16 << 20;

/// A draining node hands its streams over slowly enough for prefill to keep up.
const HANDOVERS_PER_STEP: usize = 4;

#[derive(Default)]
pub(crate) struct Batch {
    /// The streams that were there when the current step began.
    stepping: Vec<Stream>,
    joining: Vec<Stream>,
    step_ends_at: Option<Duration>,
    starved: bool,
}

struct Stream {
    owner: Owner,
    pages: Live,
    sequence: Sequence,
    tokens_left: u32,
    ignore_eos: bool,
    joined_at: Duration,
    unstored: Option<Unstored>,
}

/// A word that has been sent, and whose state is waiting for a page.
#[derive(Clone, Copy)]
struct Unstored {
    word: Word,
    since: Duration,
}

enum Outcome {
    GoesOn,
    Finished(Finish),
    Failed(Failure),
}

impl From<BrokenSeal> for Outcome {
    fn from(_: BrokenSeal) -> Self {
        Self::Failed(Failure::BadMemory)
    }
}

impl Batch {
    pub(crate) fn len(&self) -> usize {
        self.stepping.len() + self.joining.len()
    }

    /// Some stream is waiting for a page.
    pub(crate) fn is_starved(&self) -> bool {
        self.starved
    }

    pub(crate) fn step_ends_at(&self) -> Option<Duration> {
        self.step_ends_at
    }

    /// Takes streams out, in mid-step too: a step touches their pages only when it ends.
    pub(crate) fn remove(&mut self, is_removed: impl Fn(Owner) -> bool) -> Vec<Live> {
        let stepping = self.stepping.extract_if(.., |stream| is_removed(stream.owner));
        let joining = self.joining.extract_if(.., |stream| is_removed(stream.owner));
        stepping.chain(joining).map(|stream| stream.pages).collect()
    }
}

impl<M: Memory> Decode<M> {
    pub(crate) fn join_batch(
        &mut self,
        now: Duration,
        owner: Owner,
        reserve: &Reserve,
        pages: Live,
    ) {
        let Ok(sequence) = self.model.load(pages.pages(), reserve.tokens as usize, &reserve.blocks)
        else {
            self.free(now, pages);
            return self.fail(owner, Failure::BadArrival);
        };
        let (tokens_left, ignore_eos) = (reserve.max_tokens.max(1), reserve.sampling.ignore_eos);
        let stream = Stream {
            owner,
            pages,
            sequence,
            tokens_left,
            ignore_eos,
            joined_at: now,
            unstored: None,
        };
        self.batch.joining.push(stream);
        if self.batch.step_ends_at.is_none() {
            self.begin_step(now);
        }
    }

    pub(crate) fn advance_batch(&mut self, now: Duration) {
        if let Some(ended_at) = self.batch.step_ends_at.filter(|&ends_at| ends_at <= now) {
            self.end_step(now);
            // An accelerator starts its next step while the host handles the last one's tokens.
            self.begin_step(ended_at.max(now.saturating_sub(OVERLAP_MAX)));
        }
    }

    fn begin_step(&mut self, at: Duration) {
        let Batch { stepping, joining, step_ends_at, .. } = &mut self.batch;
        // `at` may be in the past, and no stream may gain a step that began before it came.
        let at = match joining.first() {
            Some(first) if stepping.is_empty() => at.max(first.joined_at),
            _ => at,
        };
        stepping.extend(joining.extract_if(.., |stream| stream.joined_at <= at));
        let tokens = stepping.iter().map(|stream| stream.sequence.tokens).sum();
        let duration = self.settings.profile.step(stepping.len(), tokens);
        *step_ends_at = (!stepping.is_empty()).then_some(at + duration);
    }

    fn end_step(&mut self, now: Duration) {
        let mut steps = BTreeMap::<CallerId, Step>::new();
        let mut failures = Vec::new();
        let mut handovers = if self.draining { HANDOVERS_PER_STEP } else { 0 };
        let mut streams = mem::take(&mut self.batch.stepping);
        for stream in &streams {
            self.model.prefetch(&stream.sequence, stream.pages.pages());
        }
        let burst = self.burst(streams.len());
        let mut index = 0;
        while let Some(stream) = streams.get_mut(index) {
            let step = steps.entry(stream.owner.caller).or_default();
            match self.run_stream(now, stream, burst, step) {
                Outcome::GoesOn if handovers == 0 => {
                    index += 1;
                    continue;
                }
                Outcome::GoesOn => {
                    handovers -= 1;
                    failures.push((stream.owner, Failure::Preempted));
                }
                Outcome::Failed(failure) => failures.push((stream.owner, failure)),
                Outcome::Finished(_) => {}
            }
            self.free(now, streams.swap_remove(index).pages);
        }
        self.batch.starved = streams.iter().any(|stream| stream.unstored.is_some());
        self.batch.stepping = streams;

        for (caller, step) in steps {
            self.reply(caller, Reply::Step(step));
            self.report_load(caller);
        }
        // After the steps, so that a stream which is handed over keeps its last token.
        for (owner, failure) in failures {
            self.fail(owner, failure);
        }
    }

    /// How many steps to run at once.
    fn burst(&self, streams: usize) -> usize {
        if !self.settings.profile.step(streams, 0).is_zero() {
            return 1;
        }
        (BURST_BYTES_MAX / self.settings.layout.page_bytes() / streams.max(1))
            .clamp(1, BURST_STEPS_MAX)
    }

    /// Adds the stream's next `steps` tokens to `step`, as one run.
    fn run_stream(
        &mut self,
        now: Duration,
        stream: &mut Stream,
        steps: usize,
        step: &mut Step,
    ) -> Outcome {
        let position = (stream.sequence.tokens + usize::from(stream.unstored.is_some())) as u32;
        let words_before = step.tokens.len();
        let outcome = (0..steps)
            .map(|_| self.step_stream(now, stream, &mut step.tokens).unwrap_or_else(Outcome::from))
            .find(|outcome| !matches!(outcome, Outcome::GoesOn))
            .unwrap_or(Outcome::GoesOn);
        let count = (step.tokens.len() - words_before) as u32;
        if count > 0 {
            let finish = if let Outcome::Finished(finish) = outcome { Some(finish) } else { None };
            step.runs.push(Run { attempt: stream.owner.attempt, position, count, finish });
            self.counters.tokens += u64::from(count);
        }
        outcome
    }

    fn step_stream(
        &mut self,
        now: Duration,
        stream: &mut Stream,
        words: &mut Vec<TokenId>,
    ) -> Result<Outcome, BrokenSeal> {
        self.store_last_word(now, stream)?;
        if let Some(Unstored { since, .. }) = stream.unstored {
            let gives_up = now - since > STARVATION_MAX;
            return Ok(if gives_up {
                Outcome::Failed(Failure::Preempted)
            } else {
                Outcome::GoesOn
            });
        }

        let sample = self.model.sample(&stream.sequence, stream.pages.pages())?;
        stream.tokens_left -= 1;
        let finish = sample.finish(stream.tokens_left, stream.ignore_eos);
        if finish.is_some() {
            self.model.check_all(&stream.sequence, stream.pages.pages())?;
        }
        words.push(sample.word.id());
        if let Some(finish) = finish {
            return Ok(Outcome::Finished(finish));
        }
        stream.unstored = Some(Unstored { word: sample.word, since: now });
        self.store_last_word(now, stream).map(|()| Outcome::GoesOn)
    }

    /// Leaves the word unstored if it needs a page and the pool has none.
    fn store_last_word(&mut self, now: Duration, stream: &mut Stream) -> Result<(), BrokenSeal> {
        let Some(Unstored { word, .. }) = stream.unstored else { return Ok(()) };
        if stream.sequence.tokens.is_multiple_of(PAGE_TOKENS) {
            if self.pool.grow(&mut stream.pages).is_none() {
                return Ok(());
            }
            self.counters.pages_taken(now);
        }
        stream.unstored = None;
        self.model.append(&mut stream.sequence, stream.pages.pages(), word)
    }

    pub(crate) fn free(&mut self, now: Duration, pages: Live) {
        self.pool.free(pages);
        self.counters.pages_freed(now);
    }
}
