//! vLLM's streams as the policies see them.
//!
//! vLLM must compute a stream again once it has taken its blocks, so the blocks that each is likely to
//! need are set aside. A stream that gives way is paused by the connector, for as long as the newcomer lasts.
//! One that has no token yet is paused once it has, and till then the newcomer waits for it.

use std::time::Duration;

use baton_policy::decode::{
    Applicant, Engine, Phase, Steps, Usage, victim_for_pages, victim_for_place, victim_for_time,
};
use baton_policy::{PoolSpace, Room};
use baton_protocol::{Account, Class, ItlObjective, Owner, PerClass, Priority};

use super::cost::Cost;
use super::footprint::Footprint;
use super::stream::Stream;

/// This part of the pool is set aside too, for answers that are longer than was likely.
const SPARE_ONE_IN: usize = 8;

/// What this vLLM can take.
#[derive(Clone, Copy, Default)]
pub(super) struct Limits {
    pub(super) cost: Cost,
    pub(super) objective: ItlObjective,
    pub(super) pool_tokens: u64,
    pub(super) block_tokens: u64,
    pub(super) footprint: Footprint,
    pub(super) streams_max: usize,
    pub(super) expects_interactive: bool,
}

/// The streams that one stream would run beside. Orphans do not count, as they give way.
pub(super) struct Admitted<'a> {
    streams: Vec<&'a Stream>,
    limits: Limits,
}

impl Limits {
    /// How much of `pool_tokens` a stream of that length takes.
    pub(super) fn in_blocks(self, tokens: u32) -> u64 {
        self.blocks(tokens) as u64 * self.block_tokens
    }

    pub(super) fn steps<'a>(self, all: impl Iterator<Item = &'a Stream>) -> Steps {
        let mut counts = PerClass::<usize>::default();
        all.for_each(|it| counts[it.answer.account.class] += 1);
        let PerClass { interactive: streams, batch: batch_streams } = counts;
        Steps {
            streams,
            streams_max: self.streams_max,
            work: self.cost.work(streams),
            batch_streams,
            batch_work: self.cost.work_of_one_more() * batch_streams as u32,
            // A first token takes a few steps, so batch work may at most double them.
            batch_work_max: if self.expects_interactive {
                self.cost.work(streams.max(1))
            } else {
                Duration::MAX
            },
            empty_work: self.cost.work(0),
            // Where even a lone stream misses the objective, a few more cost it next to nothing.
            work_allowed: self.cost.work(1) * 3 / 2,
            pace: self.cost.pace(),
            objective: self.objective,
        }
    }

    pub(super) fn applicant(self, stream: &Stream, priority: Priority) -> Applicant {
        let Usage { account, standing, pages, work, .. } = self.usage(stream);
        Applicant { account, standing, priority, pages, work }
    }

    fn usage(self, stream: &Stream) -> Usage {
        Usage {
            owner: stream.answer.owner,
            account: stream.answer.account,
            standing: stream.answer.standing,
            phase: if stream.made() > 0 { Phase::Stepping } else { Phase::Arriving },
            pages: self.blocks(stream.likely_tokens()).min(self.pool_blocks()),
            work: self.cost.work_of_one_more(),
        }
    }

    fn blocks(self, tokens: u32) -> usize {
        self.footprint.blocks(u64::from(tokens).div_ceil(self.block_tokens)) as usize
    }

    fn pool_blocks(self) -> usize {
        (self.pool_tokens / self.block_tokens) as usize
    }
}

impl<'a> Admitted<'a> {
    pub(super) fn beside(stream: &Stream, all: &'a [Stream], limits: Limits) -> Self {
        let is_other = |it: &&Stream| it.owner().is_some_and(|it| it != stream.answer.owner);
        Self { streams: all.iter().filter(is_other).collect(), limits }
    }

    pub(super) fn space(&self) -> PoolSpace {
        let size = self.limits.pool_blocks();
        PoolSpace {
            page_tokens: self.limits.block_tokens as usize,
            size,
            whole_size: size,
            available: size.saturating_sub(self.filled_blocks()),
        }
    }

    /// The streams that must be paused for `new` to have its blocks, and a place in the batch. None if
    /// too few have to give way to it.
    pub(super) fn make_room(mut self, new: &Stream, room: &Room) -> Option<Vec<Owner>> {
        let (applicant, mut paused) = (self.limits.applicant(new, Priority::New), Vec::new());
        loop {
            let victim = if self.space().available < applicant.pages {
                victim_for_pages(&self, (self.space(), room), Some(applicant))?
            } else if self.streams.len() >= self.limits.streams_max {
                victim_for_place(&self, applicant.account)?
            } else if let Some(victim) = victim_for_time(&self, applicant) {
                victim
            } else {
                return Some(paused);
            };
            self.streams.retain(|it| it.answer.owner != victim);
            paused.push(victim);
        }
    }

    /// The streams that were to be paused for `new` when it was admitted. If its own tenant's have
    /// filled its room since, the newest of those too.
    pub(super) fn take_back_room(mut self, new: &Stream) -> Vec<Owner> {
        let (Usage { owner, account, pages, .. }, mut paused) =
            (self.limits.usage(new), new.pauses.clone());
        self.streams.retain(|it| !paused.contains(&it.answer.owner) && !it.pauses.contains(&owner));
        let is_own = |it: &&Stream| it.answer.account == account && it.made() > 0;
        while self.space().available < pages
            && let Some(newest) = self.streams.iter().rposition(is_own)
        {
            paused.push(self.streams.remove(newest).answer.owner);
        }
        paused
    }

    fn filled_blocks(&self) -> usize {
        self.streams.iter().map(|it| self.limits.blocks(it.tokens())).sum()
    }
}

impl Engine for Admitted<'_> {
    const CAN_HOLD_BACK: bool = false;
    const CAN_PAUSE: bool = true;

    fn steps(&self) -> Steps {
        self.limits.steps(self.streams.iter().copied())
    }

    fn streams(&self) -> impl Iterator<Item = Usage> {
        self.streams.iter().map(|it| self.limits.usage(it))
    }

    fn is_holding_back(&self, _: Account) -> bool {
        false
    }

    fn pages_set_aside(&self, class: Class) -> usize {
        let streams = self.streams.iter().filter(|it| it.answer.account.class <= class);
        let likely: usize = streams.clone().map(|it| self.limits.usage(it).pages).sum();
        let filled = streams.map(|it| self.limits.blocks(it.tokens())).sum();
        likely.saturating_sub(filled) + self.limits.pool_blocks() / SPARE_ONE_IN
    }
}
