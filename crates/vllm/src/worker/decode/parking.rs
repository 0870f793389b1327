//! Streams that lose their gateway, or go to another worker.
//!
//! A stream whose gateway has gone is an *orphan*. Another gateway may take it over, or else its log.
//! An engine that pauses would have to compute it again, so there it runs on while there is room. On
//! any other it stops, and can go on for as long as its blocks stay cached.

use std::time::Duration;

use baton_policy::decode::{self as policy, Reader};
use baton_protocol::{
    BlockHash, BodyDigest, CallerId, Detach, Owner, Priority, RESUME_WINDOW, Refusal, Sampling,
};

use super::Decode;
use crate::worker::stream::Stream;
use crate::worker::{Action, Job, Order, Outbox};

/// What a parked stream needs in order to go on.
pub(in crate::worker) struct Stopped {
    /// If the engine may still have its blocks.
    pub(super) job: Option<Job>,
    pub(super) body: BodyDigest,
    pub(super) sampling: Sampling,
}

impl Decode {
    pub(in crate::worker) fn orphan(
        &mut self,
        now: Duration,
        caller: CallerId,
        outbox: &mut Outbox,
    ) {
        let is_its = |it: &Stream| it.owner().is_some_and(|it| it.caller == caller);
        if !self.limits.can_pause {
            self.end(now, is_its, outbox);
        }
        self.parked.orphan(caller);
        for stream in self.streams.iter_mut().filter(|it| it.has_stepped() && is_its(it)) {
            stream.answer.reader = Reader::Detached { expires_at: now + RESUME_WINDOW };
        }
    }

    /// Takes a stream from its gateway, and answers with its log. One that is running goes on for the
    /// caller. So does one that is parked, if it `may_go_on` and the engine can resume it.
    pub(in crate::worker) fn detach(
        &mut self,
        now: Duration,
        (caller, detach): (CallerId, Detach),
        may_go_on: bool,
        outbox: &mut Outbox,
    ) {
        if may_go_on && let Some(mut stream) = self.unpark(now, &detach) {
            outbox.actions.extend(stream.job.map(Order::Resume).map(Action::Order));
            stream.adopter = Some(Box::new((caller, detach)));
            self.streams.push(stream);
        } else {
            let running = self.streams.iter_mut().map(|it| &mut it.answer);
            let parked = self.parked.named_by(&detach).map(|it| &it.answer);
            let reply = |to, reply| outbox.reply(to, reply);
            let goes_on = policy::detach(caller, &detach, running, parked, reply);
            self.counters.streams_adopted += u64::from(goes_on);
        }
        self.census.expire();
    }

    /// The job of a stream that has stepped, whether it is running or parked.
    pub(in crate::worker) fn job_of(&self, owner: Owner) -> Option<Job> {
        let running = self.owned().find(|it| it.answer.owner == owner && it.has_stepped());
        running.map_or_else(|| self.parked.of_owner(owner)?.remains.job, |it| it.job)
    }

    /// Gives an ended answer's blocks their names, so that the next turn can reuse them.
    pub(in crate::worker) fn name_blocks(
        &mut self,
        owner: Owner,
        (first_block, blocks): (u32, Vec<BlockHash>),
        spare_from: Option<u32>,
        outbox: &mut Outbox,
    ) {
        if let Some(job) = self.parked.of_owner(owner).and_then(|it| it.remains.job) {
            let order = Order::Name { job, first_block, blocks, spare_from };
            outbox.order(order);
        }
    }

    /// `owner` is to pull the pages of the stream `from`.
    pub(in crate::worker) fn hand_off(
        &mut self,
        owner: Owner,
        from: Owner,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let is_it = |it: &&mut Stream| it.owner() == Some(from) && it.has_stepped();
        let stream = self.streams.iter_mut().find(is_it).ok_or(Refusal::Gone)?;
        stream.hand_off.order(owner, stream.job.ok_or(Refusal::Gone)?, outbox);
        Ok(())
    }

    /// None if it has finished, the engine has nothing of it, or there is no time for it.
    fn unpark(&mut self, now: Duration, detach: &Detach) -> Option<Stream> {
        let parked = self.parked.named_by(detach).filter(|it| it.answer.log.finish.is_none())?;
        let (answer, Stopped { job, body, sampling }) = (&parked.answer, &parked.remains);
        let priority = if answer.is_attached() { detach.priority } else { Priority::Running };
        let stream = Stream::new(now, answer.clone(), *body, sampling.clone());
        let stream = Stream { job: Some((*job)?), ..stream };
        self.admission
            .find_time(&self.admitted(), self.limits.applicant(&stream, priority))
            .ok()?;
        self.parked.take_stream(detach.stream).and(Some(stream))
    }
}
