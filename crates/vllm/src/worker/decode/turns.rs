//! Which streams the next steps leave out.
//!
//! Some of a heavy hitter's are held back while a step is too long. Those of batch requests take turns
//! in the time that is left. A stream is never held before its first token.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use baton_policy::decode::{Phase, RoundRobin, time_shares};
use baton_protocol::{Class, Priority};

use super::Decode;
use crate::worker::stream::Stream;
use crate::worker::{Job, Order, Outbox};

/// For how many ITL objectives a stream may be held back before it has a step again.
const HELD_BACK_MAX: u32 = 4;

/// Streams that are held back may add one part in this many to a step, however many they are.
const OVERDUE_DIVISOR: u32 = 3;

/// A burst of prompts is likely to be followed by others for this long.
const BURSTS_EXPECTED_FOR: Duration = Duration::from_secs(20);

/// Batch streams then have only one part in this many of the time that is left, so that none stands still.
const BURSTS_BACKFILL_DIVISOR: u32 = 32;

#[derive(Default)]
pub(super) struct Turns {
    round_robin: RoundRobin,
    /// The last [`Order::Hold`], and when it was last reviewed.
    pub(super) held: Vec<Job>,
    pub(super) taken_at: Duration,
    expects_bursts_until: Duration,
}

impl Decode {
    /// Chooses the streams of the next step. Streams grow, so this is needed even when none asks to join.
    pub(in crate::worker) fn take_turns(&mut self, now: Duration, outbox: &mut Outbox) {
        self.turns.taken_at = now;
        self.hold_heavy_hitters_back(now);
        self.choose_batch_streams(now);
        let held = self.streams.iter().filter(|it| it.held_since.is_some());
        let held = Vec::from_iter(held.filter_map(|it| it.job));
        if mem::replace(&mut self.turns.held, held) != self.turns.held {
            outbox.order(Order::Hold(self.turns.held.clone()));
        }
    }

    /// For a while, batch work may hardly slow interactive streams. Slower streams are more at once, and
    /// could not give their time back to a burst of prompts.
    pub(in crate::worker) fn expect_bursts(&mut self, now: Duration) {
        self.turns.expects_bursts_until = now + BURSTS_EXPECTED_FOR;
    }

    /// How much of a round is left for batch work, if interactive streams are what limits it.
    pub(in crate::worker) fn time_left(&self, now: Duration) -> Option<Duration> {
        let is_active =
            |it: &Stream| it.phase() == Phase::Stepping && !it.answer.account.is_batch();
        self.streams.iter().any(is_active).then(|| self.limits.cost.time(self.work_left(now)))
    }

    fn work_left(&self, now: Duration) -> Duration {
        let (totals, is_calm) = (self.totals(), now >= self.turns.expects_bursts_until);
        let pool_share = self.pool_share(Class::Interactive, &totals);
        self.limits.steps(&totals).work_left_beside(pool_share)
            / if is_calm { 1 } else { BURSTS_BACKFILL_DIVISOR }
    }

    fn choose_batch_streams(&mut self, now: Duration) {
        let takes_turns = |it: &Stream| it.answer.account.is_batch() && it.has_stepped();
        if !self.streams.iter().any(takes_turns) {
            return;
        }
        let (limits, lent) = (&self.limits, self.lent.div_f64(self.limits.cost.pace().max(0.001)));
        let work_max = match self.time_left(now) {
            Some(_) => self.work_left(now).saturating_sub(lent),
            // Only a step's end chooses again, so one has to be in it.
            None => limits.steps(&self.totals()).work_left().max(Duration::from_nanos(1)),
        };
        let members = self.streams.iter_mut().filter(|it| takes_turns(it));
        self.turns
            .round_robin
            .choose(members.map(|it| (limits.usage(it), &mut it.place)), work_max);
        for stream in self.streams.iter_mut().filter(|it| takes_turns(it)) {
            stream.held_since = (!stream.place.is_stepping()).then_some(now);
        }
    }

    fn hold_heavy_hitters_back(&mut self, now: Duration) {
        let limits = &self.limits;
        let limit = limits.steps(&Default::default()).work_max(Priority::New);
        // Streams whose pages are still arriving slow no step yet, and others may end before they do.
        let in_phase = |phase| {
            let streams = self.streams.iter().enumerate();
            streams.filter(move |(_, it)| it.phase() == phase && !it.answer.account.is_batch())
        };
        let next_step = in_phase(Phase::Stepping).chain(in_phase(Phase::Starting));
        let tokens = next_step.map(|(_, it)| it.tokens() as usize);
        let (mut count, tokens) = tokens.fold((0, 0), |(count, sum), it| (count + 1, sum + it));
        let mut work = limits.cost.work(0) + limits.cost.streams_work(count, tokens);
        let mut held = Vec::from_iter(in_phase(Phase::HeldBack).map(|(place, _)| place));
        if work <= limit && held.is_empty() {
            return;
        }
        held.sort_by_key(|&it| self.streams[it].held_since);
        // A tenant's longest stream frees the most time for the least harm.
        let mut candidates = Vec::from_iter(in_phase(Phase::Stepping).map(|(place, _)| place));
        candidates.sort_by_key(|&it| self.streams[it].tokens());

        // A stream is slowed, and never stopped: it has a step now and then, room or no room.
        let (overdue_max, mut next) = (work + limit / OVERDUE_DIVISOR, 0);
        while let Some(stream) = held.get(next).map(|&it| &mut self.streams[it])
            && stream.held_since.is_some_and(|it| now - it >= limits.objective.0 * HELD_BACK_MAX)
            && work < overdue_max
        {
            stream.held_since = None;
            (work, count, next) = (work + limits.work(stream), count + 1, next + 1);
        }

        let (mut shares, mut spared) =
            (time_shares(&self.admitted(), None).levelled(), BTreeSet::new());
        while work > limit
            && let Some(heavy) = shares.heavy_hitter_but(&spared)
        {
            let is_its = |&it: &usize| self.streams[it].answer.account == heavy;
            // Its streams have only just been let go, but the next tenant's may not have.
            let Some(place) = candidates.iter().rposition(is_its).map(|it| candidates.remove(it))
            else {
                spared.insert(heavy);
                continue;
            };
            let saved = limits.work(&self.streams[place]);
            shares.add(heavy, -saved.as_secs_f64());
            (work, count) = (work.saturating_sub(saved), count - 1);
            self.streams[place].held_since = Some(now);
            self.counters.streams_held_back += 1;
            held.push(place);
        }
        for &place in &held[next..] {
            let stream = &mut self.streams[place];
            let (account, need) = (stream.answer.account, limits.work(stream));
            if work + need > limit
                && !shares.is_within_level(account, need.as_secs_f64())
                && count > 0
            {
                break;
            }
            stream.held_since = None;
            shares.add(account, need.as_secs_f64());
            (work, count) = (work + need, count + 1);
        }
    }
}
