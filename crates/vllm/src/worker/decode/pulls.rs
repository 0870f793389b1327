//! From a pull to the request that the engine is given.
//!
//! An early pull lets pages cross while the prompt is computed. It is only a head start: it is called
//! off if it fails, if a pause or a suspect would have to wait for it, or if the handle changes. The
//! stream then starts like any other, once its pages are all staged.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Owner, Sampling};

use super::Decode;
use crate::worker::admitted::Admitted;
use crate::worker::stream::{Pull, Stream};
use crate::worker::{Outbox, Place, Request};

/// Early pulls may take this part of a pool that pages only pass through. The rest is for pages that can come at once.
const EARLY_ONE_IN: u64 = 2;

impl Decode {
    pub(in crate::worker) fn pull(
        &mut self,
        now: Duration,
        owner: Owner,
        pull: Pull,
        is_suspect: bool,
        outbox: &mut Outbox,
    ) {
        let Some(index) = self.streams.iter().position(|it| it.awaits_pull(owner)) else { return };
        let stream = &self.streams[index];
        let others = || Admitted::beside(stream, &self.streams, &self.limits);
        let pauses = others().make_room(stream, &self.room);
        let pauses = pauses.unwrap_or_else(|| others().take_back_room(stream));
        for other in self.streams.iter_mut().filter(|it| it.early.is_some()) {
            if is_suspect || pauses.contains(&other.answer.owner) {
                outbox.stop(other.job.take());
            }
        }
        self.streams[index].pauses = pauses;
        self.census.expire();
        let request = self.request_for(&self.streams[index], pull);
        let stream = &mut self.streams[index];
        (stream.request, stream.is_suspect, stream.heard_at) =
            (Some(Box::new(request)), is_suspect, now);
    }

    pub(in crate::worker) fn pull_early(
        &mut self,
        now: Duration,
        owner: Owner,
        pull: Pull,
        outbox: &mut Outbox,
    ) {
        let Some(index) = self.streams.iter().position(|it| it.awaits_pull(owner)) else { return };
        let stream = &self.streams[index];
        let early = self.streams.iter().filter(|it| it.early.is_some() && it.job.is_some());
        let early_blocks: usize =
            early.chain([stream]).map(|it| self.limits.blocks(it.start)).sum();
        let early_tokens = (early_blocks * self.limits.block_tokens) as u64;
        let is_in_the_way =
            |it: &Stream| it.pauses.contains(&owner) || (it.is_suspect && !it.has_stepped());
        let may_start = (!self.limits.can_pause
            || early_tokens <= self.staging_tokens / EARLY_ONE_IN)
            && !self.streams.iter().any(is_in_the_way)
            && stream.pauses.is_empty()
            && Admitted::beside(stream, &self.streams, &self.limits)
                .make_room(stream, &self.room)
                .is_some_and(|it| it.is_empty());
        let job = may_start.then(|| outbox.start(self.request_for(stream, pull.clone())));
        let stream = &mut self.streams[index];
        (stream.job, stream.early, stream.heard_at) = (job, Some(Box::new(pull)), now);
        self.census.expire();
    }

    /// All the pages of an early pull exist now.
    pub(in crate::worker) fn staged(
        &mut self,
        now: Duration,
        owner: Owner,
        handle: Arc<str>,
        outbox: &mut Outbox,
    ) {
        let Some(stream) = self.streams.iter_mut().find(|it| it.owner() == Some(owner)) else {
            return;
        };
        let Some(pull) = stream.early.take() else { return };
        stream.heard_at = now;
        if stream.job.is_none() || pull.handle != handle {
            outbox.stop(stream.job.take());
            self.pull(now, owner, Pull { handle, ..*pull }, false, outbox);
        }
    }

    /// A pre-copy's pages stay in the engine's cache.
    fn request_for(&self, stream: &Stream, Pull { prompt, log, handle }: Pull) -> Request {
        let (sampling, logged) = match stream.is_pre_copy() {
            true => (
                Sampling {
                    attachments: stream.sampling.attachments.clone(),
                    ..Sampling::default()
                },
                0,
            ),
            false => (stream.sampling.clone(), log.len()),
        };
        Request::Decode {
            tokens: [prompt, log].concat(),
            salt: stream.blocks[0],
            blocks: stream.blocks.clone(),
            length: stream.start,
            max_tokens: stream.answer.max_tokens,
            sampling,
            logged,
            handle: Some(handle),
            place: Some(self.place_of(stream)),
        }
    }

    /// Each of a pair names the other, since either may reach vLLM first.
    fn place_of(&self, stream: &Stream) -> Place {
        let pauses = self.owned().filter(|it| stream.pauses.contains(&it.answer.owner));
        let yields_to = self.owned().filter(|it| it.pauses.contains(&stream.answer.owner));
        Place {
            key: stream.answer.key,
            account: stream.answer.account,
            pauses: pauses.map(|it| it.answer.key).collect(),
            yields_to: yields_to.map(|it| it.answer.key).collect(),
        }
    }
}
