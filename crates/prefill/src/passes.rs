//! Chunked passes: one at a time, each over a bounded number of tokens from the front of the queue.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, PASS_TOKENS_MAX, Profile};

use crate::node::{Job, JobId, Prefill};

#[derive(Default)]
pub(crate) struct Passes {
    /// Jobs with pages left to compute, oldest first.
    queue: VecDeque<JobId>,
    running: Option<Pass>,
}

struct Pass {
    ends_at: Duration,
    /// For each job, how many of its pages exist once the pass has ended.
    chunks: Vec<(JobId, usize)>,
}

impl Passes {
    pub(crate) fn ends_at(&self) -> Option<Duration> {
        self.running.as_ref().map(|pass| pass.ends_at)
    }

    /// So that nothing meant for this job is done to a later one with the same id.
    pub(crate) fn forget(&mut self, id: JobId) {
        self.queue.retain(|queued| *queued != id);
        self.running.iter_mut().for_each(|pass| pass.chunks.retain(|(chunk, _)| *chunk != id));
    }
}

impl Job {
    /// The model's time for the job's pages from `first` to just before `end`.
    fn cost(&self, profile: Profile, first: usize, end: usize) -> Duration {
        let [first, end] = [first, end].map(|page| (page * PAGE_TOKENS).min(self.tokens.len()));
        profile.chunk(end - first, first)
    }
}

impl Prefill {
    pub(crate) fn enqueue(&mut self, now: Duration, id: JobId) {
        self.passes.queue.push_back(id);
        if self.passes.running.is_none() {
            self.begin_pass(now);
        }
    }

    /// How long until everything that has been accepted is computed.
    pub(crate) fn backlog(&self, now: Duration) -> Duration {
        let jobs = self.passes.queue.iter().filter_map(|id| self.jobs.get(id));
        let queued: Duration =
            jobs.map(|job| job.cost(self.profile, job.pages_computed, job.pins.len())).sum();
        queued.max(self.passes.ends_at().unwrap_or(now).saturating_sub(now))
    }

    pub(crate) fn advance_passes(&mut self, now: Duration) {
        let Some(pass) = self.passes.running.take_if(|pass| pass.ends_at <= now) else { return };
        for (id, end) in pass.chunks {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            let pages = job.tokens.chunks(PAGE_TOKENS).enumerate();
            for (position, tokens) in pages.take(end).skip(job.pages_computed) {
                self.store.compute(&job.pins, position, tokens, job.origins[position]);
            }
            job.pages_computed = end;
            self.send(now, id);
        }
        self.begin_pass(now);
    }

    fn begin_pass(&mut self, now: Duration) {
        let is_unfinished = |job: &Job| job.pages_computed < job.pins.len();
        self.passes.queue.retain(|id| self.jobs.get(id).is_some_and(is_unfinished));

        let mut pass = Pass { ends_at: now + self.profile.pass_overhead(), chunks: Vec::new() };
        let mut pages_left = PASS_TOKENS_MAX / PAGE_TOKENS;
        for id in &self.passes.queue {
            let job = &self.jobs[id];
            let end = job.pins.len().min(job.pages_computed + pages_left);
            pass.ends_at += job.cost(self.profile, job.pages_computed, end);
            pass.chunks.push((*id, end));
            pages_left -= end - job.pages_computed;
            if pages_left == 0 {
                break;
            }
        }
        self.passes.running = (!pass.chunks.is_empty()).then_some(pass);
    }
}
