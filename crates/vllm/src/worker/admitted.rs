//! An engine's streams as the policies see them.
//!
//! An engine that pauses must compute a stream again once it has taken its blocks, so the blocks that each is
//! likely to need are set aside. A stream that gives way is paused for as long as the newcomer lasts. One
//! that has no token yet is paused once it has, and till then the newcomer waits for it.
//!
//! On any other engine streams grow block by block, since one that finds none is cheap to move.

use std::time::Duration;

use baton_policy::decode::{
    Applicant, Engine, Phase, Steps, Usage, victim_for_pages, victim_for_place,
};
use baton_policy::{PoolSpace, Room};
use baton_protocol::{Account, BLOCK_TOKENS, Class, ItlObjective, Owner, PerClass, Priority};

use super::cost::Cost;
use super::footprint::Footprint;
use super::stream::Stream;

/// A pool counts as full without this part. It is for answers that are longer than was likely, and for
/// turns, which must find room on the worker that has their prefix.
pub(super) const SPARE_ONE_IN: usize = 8;

/// However slow the engine, a step may have this many short streams, if they add little to a lone one's.
const STREAMS_MIN: usize = 17;

/// A stream that has been admitted joins only after its prefill, and others end meanwhile. Those of this
/// many steps are counted on, at their recent rate, but for no more than half of what is arriving.
const ENDINGS_FORESEEN_STEPS: f64 = 10.0;

/// What the engine can take, and what is known of it now.
#[derive(Clone, Copy, Default)]
pub(super) struct Limits {
    pub(super) cost: Cost,
    pub(super) objective: ItlObjective,
    pub(super) pool_blocks: usize,
    pub(super) block_tokens: usize,
    pub(super) footprint: Footprint,
    pub(super) streams_max: usize,
    pub(super) can_pause: bool,
    pub(super) expects_interactive: bool,
    /// The share of a step's streams that end with it: a moving average.
    pub(super) ending_share: f64,
    /// The last [`super::Report::Available`].
    pub(super) available: Option<isize>,
}

/// Some of an engine's streams, at one instant.
pub(super) struct Admitted<'a> {
    streams: Vec<&'a Stream>,
    limits: &'a Limits,
    totals: Totals,
    /// The blocks of the streams that have been left out since the engine's last report.
    freed: usize,
}

/// Sums over streams.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub(super) streams: PerClass<usize>,
    /// Those that have a token and are not held back, and those that have none.
    stepping: PerClass<Sequences>,
    arriving: PerClass<Sequences>,
    /// With each block that streams share counted once, and then once for each.
    pub(super) filled: usize,
    pub(super) blocks: PerClass<usize>,
    /// How many more they are likely to need.
    pub(super) growth: PerClass<usize>,
    /// Those that the engine has yet to be asked for, and all those that have yet to come.
    promised: usize,
    pub(super) receiving: usize,
    /// Their tokens, less those that this worker has cached.
    pub(super) tokens_to_come: usize,
}

#[derive(Clone, Copy, Default)]
struct Sequences {
    count: usize,
    tokens: usize,
}

impl Limits {
    /// How many blocks a stream of that length takes.
    pub(super) fn blocks(&self, tokens: u32) -> usize {
        self.footprint.blocks(tokens.div_ceil(self.block_tokens as u32).into()) as usize
    }

    /// Those of a stream's blocks that no older stream has.
    pub(super) fn own_blocks(&self, stream: &Stream) -> usize {
        self.blocks(stream.tokens()).saturating_sub(self.shared_blocks(stream))
    }

    /// What a stream needs to begin. That has room for its next token, so that some stream makes one
    /// between any two admissions.
    pub(super) fn new_blocks(&self, stream: &Stream) -> usize {
        let next = self.blocks(stream.start + u32::from(stream.answer.max_tokens > 1));
        let all = self.likely_blocks(stream).max(next).min(self.pool_blocks);
        all.saturating_sub(self.shared_blocks(stream))
    }

    pub(super) fn work(&self, stream: &Stream) -> Duration {
        self.cost.streams_work(1, stream.tokens() as usize)
    }

    pub(super) fn applicant(&self, stream: &Stream, priority: Priority) -> Applicant {
        let Usage { account, standing, pages, work, .. } = self.usage(stream);
        Applicant { account, standing, priority, may_preempt: stream.may_preempt, pages, work }
    }

    pub(super) fn usage(&self, stream: &Stream) -> Usage {
        Usage {
            owner: stream.answer.owner,
            account: stream.answer.account,
            standing: stream.answer.standing,
            phase: stream.phase(),
            pages: self.likely_blocks(stream),
            work: self.work(stream),
        }
    }

    pub(super) fn totals<'a>(&self, streams: impl Iterator<Item = &'a Stream>) -> Totals {
        let mut totals = Totals::default();
        for stream in streams {
            let (class, blocks) = (stream.answer.account.class, self.blocks(stream.tokens()));
            let own = blocks.saturating_sub(self.shared_blocks(stream));
            totals.streams[class] += 1;
            totals.filled += own;
            totals.blocks[class] += blocks;
            if self.can_pause {
                totals.growth[class] += self.likely_blocks(stream).saturating_sub(blocks);
            }
            let sequences = match stream.phase() {
                Phase::HeldBack => continue,
                Phase::Starting | Phase::Stepping => &mut totals.stepping[class],
                Phase::Arriving => {
                    // A prompt that is computed here has the blocks that its stream will have.
                    let is_promised = stream.job.is_none() && !stream.is_own_source;
                    totals.promised += own * usize::from(is_promised);
                    totals.receiving += own;
                    totals.tokens_to_come += stream.tokens_to_come as usize;
                    &mut totals.arriving[class]
                }
            };
            sequences.count += 1;
            sequences.tokens += stream.tokens() as usize;
        }
        totals
    }

    pub(super) fn steps(&self, totals: &Totals) -> Steps {
        let Self { cost, .. } = self;
        let [stepping, arriving] = [totals.stepping, totals.arriving]
            .map(|it| [it.interactive, it.batch].map(|it| cost.streams_work(it.count, it.tokens)));
        let ending = stepping[0].mul_f64((self.ending_share * ENDINGS_FORESEEN_STEPS).min(1.0));
        let work = cost.work(0) + stepping[0] + arriving[0] - ending.min(arriving[0] / 2);
        // A first token takes a few steps, so batch work may at most double those that are long.
        let short_step = ItlObjective::default().0.div_f64(cost.pace().max(0.001));
        Steps {
            streams: totals.streams.interactive,
            streams_max: self.streams_max,
            work,
            batch_streams: totals.streams.batch,
            batch_work: stepping[1] + arriving[1],
            batch_work_max: match self.expects_interactive {
                true => work.max(cost.work(1)).max(short_step),
                false => Duration::MAX,
            },
            empty_work: cost.work(0),
            work_allowed: cost.work(STREAMS_MIN).min(cost.work(1) * 3 / 2),
            pace: cost.pace(),
            objective: self.objective,
        }
    }

    /// The pool beside those streams, once the engine has `freed` so many more blocks.
    pub(super) fn space(&self, totals: &Totals, freed: usize) -> PoolSpace {
        let size = self.pool_blocks;
        let available = match self.available {
            Some(available) => {
                freed.saturating_add_signed(available).saturating_sub(totals.promised).min(size)
            }
            None => size.saturating_sub(totals.filled),
        };
        PoolSpace { page_tokens: self.block_tokens, size, whole_size: size, available }
    }

    fn likely_blocks(&self, stream: &Stream) -> usize {
        let tokens = if self.can_pause { stream.likely_tokens() } else { stream.tokens() };
        self.blocks(tokens).min(self.pool_blocks)
    }

    fn shared_blocks(&self, stream: &Stream) -> usize {
        match stream.shared {
            0 => 0,
            names => names * BLOCK_TOKENS / self.block_tokens * self.footprint.full as usize,
        }
    }
}

impl<'a> Admitted<'a> {
    /// Orphans do not count, as they give way.
    pub(super) fn new(all: &'a [Stream], but: Option<Owner>, limits: &'a Limits) -> Self {
        let streams = all.iter().filter(|it| it.owner().is_some_and(|it| Some(it) != but));
        let streams = Vec::from_iter(streams);
        Self { totals: limits.totals(streams.iter().copied()), streams, limits, freed: 0 }
    }

    /// The streams that one stream would run beside.
    pub(super) fn beside(stream: &Stream, all: &'a [Stream], limits: &'a Limits) -> Self {
        Self::new(all, Some(stream.answer.owner), limits)
    }

    pub(super) fn space(&self) -> PoolSpace {
        self.limits.space(&self.totals, self.freed)
    }

    /// Leaves out one victim after another, for as long as `next` names one. Returns them.
    pub(super) fn take_victims(&mut self, next: impl Fn(&Self) -> Option<Owner>) -> Vec<Owner> {
        let mut victims = Vec::new();
        while let Some(victim) = next(self) {
            self.leave_out(|it| it.answer.owner == victim);
            victims.push(victim);
        }
        victims
    }

    /// How many are in the batch.
    pub(super) fn begun(&self) -> usize {
        self.streams.iter().filter(|it| it.phase() != Phase::Arriving).count()
    }

    /// The streams that must be paused for `new` to have its blocks, and a place in the batch. None if
    /// too few have to give way to it.
    pub(super) fn make_room(mut self, new: &Stream, room: &Room) -> Option<Vec<Owner>> {
        if !self.limits.can_pause {
            return Some(Vec::new());
        }
        let applicant = self.limits.applicant(new, Priority::New);
        let lacks_blocks = |it: &Self| it.space().available < it.limits.new_blocks(new);
        let lacks_a_place = |it: &Self| it.streams.len() >= it.limits.streams_max;
        let paused = self.take_victims(|it| match lacks_blocks(it) {
            true => victim_for_pages(it, (it.space(), room), Some(applicant)),
            false => lacks_a_place(it).then(|| victim_for_place(it, applicant))?,
        });
        (!lacks_blocks(&self) && !lacks_a_place(&self)).then_some(paused)
    }

    /// The streams that were to be paused for `new` when it was admitted. If its own tenant's have
    /// filled its room since, the newest of those too.
    pub(super) fn take_back_room(mut self, new: &Stream) -> Vec<Owner> {
        let (owner, account) = (new.answer.owner, new.answer.account);
        self.leave_out(|it| new.pauses.contains(&it.answer.owner) || it.pauses.contains(&owner));
        let own = self.take_victims(|it| {
            let is_own = |it: &&&Stream| it.answer.account == account && it.has_stepped();
            let newest = it.streams.iter().rfind(is_own)?;
            (it.space().available < it.limits.new_blocks(new)).then_some(newest.answer.owner)
        });
        [new.pauses.clone(), own].concat()
    }

    fn leave_out(&mut self, is_left_out: impl Fn(&Stream) -> bool) {
        let left_out = self.streams.extract_if(.., |it| is_left_out(it));
        let held = left_out.filter(|it| it.job.is_some());
        self.freed += held.map(|it| self.limits.own_blocks(it)).sum::<usize>();
        self.totals = self.limits.totals(self.streams.iter().copied());
    }
}

impl Engine for Admitted<'_> {
    fn can_pause(&self) -> bool {
        self.limits.can_pause
    }

    fn steps(&self) -> Steps {
        self.limits.steps(&self.totals)
    }

    fn streams(&self) -> impl Iterator<Item = Usage> {
        self.streams.iter().map(|it| self.limits.usage(it))
    }

    fn is_holding_back(&self, account: Account) -> bool {
        self.streams.iter().any(|it| it.phase() == Phase::HeldBack && it.answer.account == account)
    }

    fn pages_set_aside(&self, class: Class) -> usize {
        let spare = usize::from(self.limits.can_pause) * self.limits.pool_blocks / SPARE_ONE_IN;
        met_by(class, self.totals.growth) + spare
    }
}

/// The part of a sum that does not give way to that class.
pub(super) fn met_by(class: Class, sum: PerClass<usize>) -> usize {
    sum.interactive + if class.is_batch() { sum.batch } else { 0 }
}
