//! The streams of batch requests, which fill the time that the others leave in each step.

use std::mem;
use std::time::Duration;

use baton_policy::decode::{Answer, Place, RoundRobin};
use baton_transfer::Cache;
use baton_transport::Memory;

use super::draws::Draws;
use super::stepped::Stepped;
use super::stream::{Outcome, Stream};
use crate::pace::WORK;

/// A stream that has had no step for this long is sent an empty run, or its gateway would take it for lost.
const SILENCE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Backfill {
    members: Vec<Member>,
    tokens: usize,
    round_robin: RoundRobin,
    reassured_at: Duration,
}

struct Member {
    stream: Stream,
    joined_at: Duration,
    /// How many tokens it had made when silent streams were last looked for.
    made_before: u32,
    place: Place,
}

impl Backfill {
    pub(super) fn len(&self) -> usize {
        self.members.len()
    }

    pub(super) fn tokens(&self) -> usize {
        self.tokens
    }

    pub(super) fn streams(&self) -> impl Iterator<Item = &Stream> {
        self.members.iter().map(|it| &it.stream)
    }

    /// Those in the current step, or the last.
    pub(super) fn stepping(&self) -> impl Iterator<Item = &Stream> + Clone {
        self.members.iter().filter(|it| it.place.is_stepping()).map(|it| &it.stream)
    }

    pub(super) fn answers_mut(&mut self) -> impl Iterator<Item = &mut Answer> {
        self.members.iter_mut().map(|it| &mut it.stream.answer)
    }

    /// When the one came that has been here longest.
    pub(super) fn first_joined_at(&self) -> Option<Duration> {
        self.members.first().map(|it| it.joined_at)
    }

    pub(super) fn join(&mut self, now: Duration, stream: Stream) {
        self.tokens += stream.sequence.tokens();
        self.members.push(Member {
            stream,
            joined_at: now,
            made_before: 0,
            place: Place::default(),
        });
    }

    pub(super) fn remove(&mut self, is_removed: impl Fn(&Stream) -> bool) -> Vec<Stream> {
        let removed = self.members.extract_if(.., |it| is_removed(&it.stream));
        removed.map(|it| it.stream).inspect(|it| self.tokens -= it.sequence.tokens()).collect()
    }

    /// Chooses the streams of a step, and returns what they add to it.
    pub(super) fn begin_step(&mut self, at: Duration, work_max: Duration) -> Duration {
        let present = self.members.iter_mut().filter(|it| it.joined_at <= at);
        self.round_robin.choose(present.map(|it| (it.stream.usage(), &mut it.place)), work_max);
        let tokens = self.stepping().map(|it| it.sequence.tokens());
        WORK.step(tokens.clone().count(), tokens.sum()) - WORK.step(0, 0)
    }

    pub(super) fn end_step(
        &mut self,
        draws: &mut Draws,
        cache: &mut Cache<impl Memory>,
        stepped: &mut Stepped,
    ) {
        let mut index = 0;
        while let Some(Member { stream, place, .. }) = self.members.get_mut(index) {
            self.tokens -= stream.sequence.tokens();
            let outcome = place.is_stepping().then(|| stepped.run(stream, draws, cache));
            if let Some(outcome @ (Outcome::Finished | Outcome::BadMemory)) = outcome {
                stepped.left.push((self.members.remove(index).stream, outcome));
            } else {
                self.tokens += stream.sequence.tokens();
                index += 1;
            }
        }
    }

    /// Now and then, returns the streams that have had no step since the last time.
    pub(super) fn take_silent(&mut self, now: Duration) -> impl Iterator<Item = &Stream> {
        let is_due = now - self.reassured_at >= SILENCE_MAX;
        if is_due {
            self.reassured_at = now;
        }
        let members = if is_due { &mut self.members[..] } else { &mut [] };
        members.iter_mut().filter_map(|Member { stream, made_before, .. }| {
            let made = stream.answer.made();
            (mem::replace(made_before, made) == made && made > 0).then_some(&*stream)
        })
    }
}
