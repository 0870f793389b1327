//! Chunked passes, one at a time, over the prompts whose first token is due soonest.
//!
//! A long prompt has a later deadline, so short ones slip in between its chunks. The same order
//! tells admission exactly whether one more prompt would make any other late.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, PASS_TOKENS_MAX, Profile, pages_for};

use crate::node::{Job, JobId, Prefill};

#[derive(Default)]
pub(crate) struct Passes {
    /// Jobs with pages that no pass has taken yet, by deadline, with the time that those need.
    queue: BTreeMap<(Duration, JobId), Duration>,
    queued_time: Duration,
    running: Option<Pass>,
}

struct Pass {
    ends_at: Duration,
    jobs: Vec<JobId>,
}

impl Passes {
    pub(crate) fn ends_at(&self) -> Option<Duration> {
        self.running.as_ref().map(|pass| pass.ends_at)
    }

    pub(crate) fn is_queue_empty(&self) -> bool {
        self.queue.is_empty()
    }

    fn enqueue(&mut self, profile: Profile, id: JobId, job: &Job) {
        let time = time_left(profile, job.tokens.len(), job.pages_scheduled);
        self.queue.insert((job.due_at, id), time);
        self.queued_time += time;
    }

    fn dequeue(&mut self, id: JobId, due_at: Duration) {
        self.queued_time -= self.queue.remove(&(due_at, id)).unwrap_or_default();
    }

    /// So that nothing meant for this job is done to a later one with the same id.
    pub(crate) fn forget(&mut self, id: JobId, due_at: Duration) {
        self.dequeue(id, due_at);
        self.running.iter_mut().for_each(|pass| pass.jobs.retain(|other| *other != id));
    }
}

/// The model's time for a prompt's pages from `first` to just before `end`.
fn chunk_time(profile: Profile, tokens: usize, first: usize, end: usize) -> Duration {
    let [first, end] = [first, end].map(|page| (page * PAGE_TOKENS).min(tokens));
    profile.chunk(end - first, first)
}

/// As [`chunk_time`] to the prompt's end, with its share of the passes' overhead.
pub(crate) fn time_left(profile: Profile, tokens: usize, first: usize) -> Duration {
    let overhead = profile.pass_overhead() * tokens.saturating_sub(first * PAGE_TOKENS) as u32;
    chunk_time(profile, tokens, first, pages_for(tokens)) + overhead / PASS_TOKENS_MAX as u32
}

impl Prefill {
    pub(crate) fn enqueue(&mut self, now: Duration, id: JobId) {
        self.passes.enqueue(self.profile, id, &self.jobs[&id]);
        if self.passes.running.is_none() {
            self.begin_pass(now);
        }
    }

    /// How long until everything that has been accepted is computed.
    pub(crate) fn backlog(&self, now: Duration) -> Duration {
        self.passes.queued_time + self.pass_left(now)
    }

    /// Whether `time` of work can be done by `due_at`, and leave `slack` before every deadline that
    /// it affects.
    pub(crate) fn has_time_for(
        &self,
        now: Duration,
        time: Duration,
        due_at: Duration,
        slack: Duration,
    ) -> bool {
        let mut queued =
            self.passes.queue.iter().map(|(&(due_at, _), &time)| (due_at, time)).peekable();
        let soonest = queued.peek().map_or(due_at, |&(first, _)| first.min(due_at));
        // Short of overload there is time for everything before the first deadline.
        if now + self.backlog(now) + time + slack <= soonest {
            return true;
        }
        // Play the queue through, with the new work in its place.
        let mut clock = now + self.pass_left(now);
        while let Some((_, earlier)) = queued.next_if(|&(other_due_at, _)| other_due_at <= due_at) {
            clock += earlier;
        }
        clock += time;
        clock + slack <= due_at
            && queued.all(|(other_due_at, later)| {
                clock += later;
                clock + slack <= other_due_at
            })
    }

    fn pass_left(&self, now: Duration) -> Duration {
        self.passes.ends_at().unwrap_or(now).saturating_sub(now)
    }

    pub(crate) fn advance_passes(&mut self, now: Duration) {
        let Some(pass) = self.passes.running.take_if(|pass| pass.ends_at <= now) else { return };
        for id in pass.jobs {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            let pages = job.tokens.chunks(PAGE_TOKENS).enumerate();
            for (position, tokens) in pages.take(job.pages_scheduled).skip(job.pages_computed) {
                self.store.compute(&job.pins, position, tokens, job.origins[position]);
            }
            job.pages_computed = job.pages_scheduled;
            self.send(now, id);
        }
        self.begin_pass(now);
    }

    fn begin_pass(&mut self, now: Duration) {
        let mut pass = Pass { ends_at: now + self.profile.pass_overhead(), jobs: Vec::new() };
        let mut pages_left = PASS_TOKENS_MAX / PAGE_TOKENS;
        while pages_left > 0
            && let Some(&(_, id)) = self.passes.queue.keys().next()
        {
            let job = self.jobs.get_mut(&id).expect("a job leaves the queue when it is removed");
            // Another job may have computed the same prefix while this one waited.
            while job.pages_computed + 1 < job.pins.len()
                && let Some(cached) = self.store.pin_cached(job.origins[job.pages_computed])
            {
                self.store.unpin(std::mem::replace(&mut job.pins[job.pages_computed], cached));
                job.pages_computed += 1;
            }
            job.pages_scheduled = job.pins.len().min(job.pages_computed + pages_left);
            pages_left -= job.pages_scheduled - job.pages_computed;
            pass.ends_at +=
                chunk_time(self.profile, job.tokens.len(), job.pages_computed, job.pages_scheduled);
            pass.jobs.push(id);
            self.passes.dequeue(id, job.due_at);
            if job.pages_scheduled < job.pins.len() {
                self.passes.enqueue(self.profile, id, job);
            }
        }
        self.passes.running = (!pass.jobs.is_empty()).then_some(pass);
    }
}
