//! Who has the pool's blocks, and who gives them up.

use std::time::Duration;

use baton_policy::PoolSpace;
use baton_policy::decode::{batch_victim_for_pages, victim_for_growth, victim_for_pages};
use baton_protocol::{BLOCK_TOKENS, BlockHash, Class, Failure, Owner, Priority, Refusal, Reply};

use super::Decode;
use crate::worker::Outbox;
use crate::worker::admitted::Admitted;
use crate::worker::stream::Stream;

/// Other streams end all the time, so a short wait for a block is cheaper than a move.
const STARVATION_MAX: Duration = Duration::from_millis(200);

/// Beside batch streams, a block is kept available for one stream in this many. That is twice as many
/// as need one in a step, so an interactive stream seldom has to wait a step for its own.
const STREAMS_PER_SPARE_BLOCK: usize = BLOCK_TOKENS / 2;

/// Streams that have missed steps for want of a block.
#[derive(Clone, Copy)]
pub(super) struct Starvation {
    /// Since when some have, at every step.
    since: Duration,
    /// How many did at the last.
    streams: usize,
}

impl Decode {
    /// What is available leaves out the blocks of every stream that has been admitted.
    pub(in crate::worker) fn space(&self) -> PoolSpace {
        self.limits.space(&self.totals(), 0)
    }

    /// The names of those with which each stream began.
    pub(in crate::worker) fn blocks(&self) -> impl Iterator<Item = &[BlockHash]> {
        self.streams.iter().map(|it| &*it.blocks)
    }

    /// About how many blocks the streams of that class have.
    pub(in crate::worker) fn pages_of(&self, class: Class) -> usize {
        self.totals().blocks[class]
    }

    /// Whether requests of those lengths have their blocks and their places in the batch, beside all
    /// streams `but` those. Each stream may grow by a block meanwhile.
    pub(in crate::worker) fn leaves_room_for(&self, lengths: &[u32], but: &[Owner]) -> bool {
        let limits = &self.limits;
        let others = self.streams.iter().filter(|it| !but.contains(&it.answer.owner));
        let grown = others.map(|it| {
            let tokens = it.likely_tokens().min(it.tokens() + limits.block_tokens as u32);
            limits.own_blocks(it) + limits.blocks(tokens).saturating_sub(limits.blocks(it.tokens()))
        });
        let all = grown.chain(lengths.iter().map(|&it| limits.blocks(it)));
        let requests = all.clone().count();
        requests == 1
            || (requests <= limits.streams_max && all.sum::<usize>() <= limits.pool_blocks)
    }

    /// The streams that must end if a prompt is to have its blocks, or none if too few give way to it.
    /// Those do that its own stream was to pause, and for an interactive prompt those of batch requests.
    pub(in crate::worker) fn victims_for(
        &self,
        prompt: Owner,
        class: Class,
        tokens: usize,
    ) -> Option<Vec<Owner>> {
        let own = self.owned().find(|it| it.answer.owner == prompt);
        let gives_way = |it: &&Stream| {
            it.has_stepped()
                && (class < it.answer.account.class
                    || own.is_some_and(|own| own.pauses.contains(&it.answer.owner)))
        };
        let (mut candidates, mut left_out) =
            (self.streams.iter().rev().filter(gives_way), vec![prompt]);
        while !self.leaves_room_for(&[tokens as u32], &left_out) {
            left_out.push(candidates.next()?.answer.owner);
        }
        Some(left_out.split_off(1))
    }

    /// Preempts batch streams until that many blocks are available. Returns whether it has preempted any.
    pub(in crate::worker) fn take_back_pages(
        &mut self,
        now: Duration,
        blocks: usize,
        outbox: &mut Outbox,
    ) -> bool {
        if !self.streams.iter().any(|it| it.answer.account.is_batch()) {
            return false;
        }
        let victims = self.admitted().take_victims(|it| {
            let lacking = blocks.checked_sub(it.space().available).filter(|&it| it > 0)?;
            batch_victim_for_pages(it, lacking)
        });
        if !victims.is_empty() {
            self.admission.save_room(now, Class::Batch);
        }
        self.preempt(now, &victims, outbox);
        !victims.is_empty()
    }

    /// Their gateways find them another place.
    pub(in crate::worker) fn preempt(
        &mut self,
        now: Duration,
        victims: &[Owner],
        outbox: &mut Outbox,
    ) {
        if victims.is_empty() {
            return;
        }
        let is_victim = |it: &Stream| victims.contains(&it.answer.owner);
        for Owner { caller, attempt } in
            self.streams.iter().filter(|it| is_victim(it)).filter_map(Stream::owner)
        {
            outbox
                .reply(caller, Reply::Failed { attempt, failure: Failure::Preempted, cause: None });
            self.counters.streams_preempted += 1;
        }
        // Until the engine has said how many that frees.
        let held = self.streams.iter().filter(|it| is_victim(it) && it.job.is_some());
        let freed: usize = held.map(|it| self.limits.own_blocks(it)).sum();
        self.limits.available = self.limits.available.map(|it| it + freed as isize);
        self.end(now, is_victim, outbox);
    }

    /// Admits a stream, and returns those that are to be paused for it.
    pub(super) fn find_room(
        &mut self,
        now: Duration,
        new: &Stream,
        priority: Priority,
        outbox: &mut Outbox,
    ) -> Result<Vec<Owner>, Refusal> {
        let mut others = Admitted::beside(new, &self.streams, &self.limits);
        let (applicant, blocks) =
            (self.limits.applicant(new, priority), self.limits.new_blocks(new));
        self.room.note(now, applicant.account, applicant.pages);
        self.admission.find_time(&others, applicant)?;
        let pool = (others.space(), &self.room);
        let need = self.admission.find_pages(now, &others, applicant, blocks, pool)?;
        if self.limits.can_pause {
            return others.make_room(new, &self.room).ok_or(Refusal::NoRoom);
        }
        // Blocks that were freed for starved streams are theirs, or the victim would take them back.
        let owed = self.starvation.map_or(0, |it| it.streams.min(self.len()));
        let victims = others.take_victims(|it| {
            let victim = || victim_for_pages(it, (it.space(), &self.room), Some(applicant));
            (it.space().available < need + owed).then(victim)?
        });
        let has_room = others.space().available >= blocks + owed;
        self.preempt(now, &victims, outbox);
        // What is missing belongs to prompts, which cannot be preempted.
        has_room.then(Vec::new).ok_or(Refusal::NoRoomYet)
    }

    /// Finds a block for each stream that has missed a step. Batch streams and a heavy hitter's give way at
    /// once. Otherwise the shortest do after a while.
    pub(super) fn feed_starved(&mut self, now: Duration, starved: usize, outbox: &mut Outbox) {
        let wanted = starved + self.len() / STREAMS_PER_SPARE_BLOCK;
        let has_fed = self.take_back_pages(now, wanted, outbox) && self.space().available >= wanted;
        let since = self.starvation.map_or(now, |it| it.since);
        self.starvation =
            (starved > 0 && !has_fed).then_some(Starvation { since, streams: starved });
        if self.starvation.is_none() {
            return;
        }
        self.admission.save_room(now, Class::Interactive);
        let victims = self.admitted().take_victims(|it| {
            let pool = (it.space(), &self.room);
            let shortest =
                || (now - since > STARVATION_MAX).then(|| victim_for_growth(it, pool))?;
            let victim = || victim_for_pages(it, pool, None).or_else(shortest);
            (it.space().available < starved.min(it.begun())).then(victim)?
        });
        self.preempt(now, &victims, outbox);
    }
}
