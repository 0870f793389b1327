//! The second step of a takeover: gets the answer so far from a node that has it.
//!
//! If its decode still has the stream's pages, the stream goes on there, so no token is generated twice.
//! The same is done for a stream whose link has only broken.

use std::time::Duration;

use baton_protocol::peer::{self, Log};
use baton_protocol::table::Version;
use baton_protocol::{AttemptId, Call, Detach, Logprobs, ParkedLog, Priority};

use super::search::RECALL_WAIT_MAX;
use super::{Arrival, Context, Request, State, Stream, Taker};
use crate::router::Reach;
use crate::takeover::{Source, Takeover};
use crate::telemetry::Milestone;
use crate::{Error, LinkId};

/// How long each of an owner's two nodes is waited for. Both fit in the time for a refusal.
const DETACH_WAIT_MAX: Duration = Duration::from_millis(800);

/// A log may be missing only because its owner is being replaced, so it is looked for again for a while.
pub(super) const MISSING_LOG_WAIT_MAX: Duration = Duration::from_secs(1);

/// The same while a likely holder of its backup is silent. One more round fits in the time for a first token.
const SILENT_HOLDER_WAIT_MAX: Duration = Duration::from_millis(2500);

/// One try in this many goes elsewhere, in case no link to the stream's own worker ever lasts.
const RECONNECT_SKIPPED_ONE_IN: u32 = 4;

/// Whose log a request is waiting for.
#[derive(Clone, Copy)]
pub(super) enum Asked {
    /// The decode is being dialled.
    NobodyYet,
    Decode(Stream),
    Gateway(AttemptId),
    /// For the backup of a sampled answer.
    Holders,
}

/// Why a source has given no log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Miss {
    /// It has replied that it has none.
    Denial,
    /// It has not replied, or has no time now. That proves nothing.
    Silence,
}

/// Another gateway that says it is delivering the answer.
#[derive(Clone, Copy)]
pub(crate) struct Rival {
    /// Its latest client's. An earlier release does not say.
    pub(crate) arrival: Option<Arrival>,
}

/// Whether a sampled answer is known to be lost. Its sources are asked in rounds, one for each reading of its owner.
#[derive(Default)]
pub(super) struct Denials {
    has_met_silence: bool,
    /// The version of which every source had no log, in the last round.
    denied: Option<Version>,
}

impl Denials {
    /// True after two rounds of denials, since an owner that is just being replaced denies its log too.
    fn end_round(&mut self, version: Version) -> bool {
        let denied = (!std::mem::take(&mut self.has_met_silence)).then_some(version);
        std::mem::replace(&mut self.denied, denied) == denied && denied.is_some()
    }
}

impl Request {
    /// Gives up on a source that has been silent for too long, and asks the next.
    pub(super) fn review_detach(&mut self, context: &mut Context) {
        let has_lost_its_worker = self.details.retries.has_lost_its_worker();
        let wait_max = match self.state {
            State::Detaching(Asked::Gateway(_)) if has_lost_its_worker && !self.is_sampled() => {
                RECALL_WAIT_MAX
            }
            State::Detaching(_) => DETACH_WAIT_MAX,
            _ => Duration::MAX,
        };
        if self.silence(context) > wait_max {
            self.miss_log(context, Miss::Silence);
        }
        while let Err(miss) = self.ask_for_log(context) {
            self.miss_log(context, miss);
        }
        self.ask_the_unheard(context);
        self.review_search(context);
    }

    /// Asks the next source, unless it has been asked. An error if it cannot be.
    fn ask_for_log(&mut self, context: &mut Context) -> Result<(), Miss> {
        let Takeover::Detaching { owner, source, .. } = &self.takeover else { return Ok(()) };
        let asked = match (&self.state, source) {
            (State::Detaching(Asked::Decode(_) | Asked::Gateway(_) | Asked::Holders), _) => {
                return Ok(());
            }
            (state, Source::Decode) => {
                match context.router.reach(context.now, owner.decode, &owner.decode_address) {
                    Reach::Linked(decode) => self.ask_decode(context, decode, Priority::New),
                    Reach::Dialling if matches!(state, State::Detaching(_)) => return Ok(()),
                    Reach::Dialling => Asked::NobodyYet,
                    Reach::Unreachable => return Err(Miss::Silence),
                }
            }
            _ if owner.version.lease == context.ids.lease() => return Err(Miss::Denial),
            _ if owner.gateway_address.is_empty() => return Err(Miss::Silence),
            (_, Source::Rival | Source::Gateway) => {
                let id = self.slot.attempt(context.next_serial());
                let only_asks = (*source == Source::Rival).then_some(true);
                let (version, lease) = (owner.version, Some(context.ids.lease()));
                let detach = peer::Detach { id, key: self.key(), version, only_asks, lease };
                context.peers.ask(
                    context.now,
                    &owner.gateway_address,
                    id,
                    peer::Call::Detach(detach),
                );
                Asked::Gateway(id)
            }
        };
        self.enter(context, State::Detaching(asked));
        Ok(())
    }

    pub(super) fn ask_decode(
        &mut self,
        context: &mut Context,
        decode: LinkId,
        priority: Priority,
    ) -> Asked {
        self.details.swaps.detached_at = context.now;
        let stream = self.answer.stream.as_ref().expect("an owner or a token has named it").id;
        let id = self.slot.attempt(context.next_serial());
        let detach = Detach { attempt: id, stream, key: self.key(), priority };
        context.router.ask(context.now, decode, Call::Detach(detach));
        context.router.stream_began(decode);
        Asked::Decode(Stream { id, decode, inherited: 0 })
    }

    pub(crate) fn handle_decodes_log(
        &mut self,
        context: &mut Context,
        id: AttemptId,
        log: Option<ParkedLog>,
        goes_on: bool,
        is_orphan: bool,
    ) {
        let State::Detaching(Asked::Decode(stream)) = self.state else { return };
        if stream.id != id {
            return;
        }
        self.answer.stream.iter().for_each(|it| self.details.unheard.remove(it.id));
        let Some(log) = log else { return self.miss_log(context, Miss::Denial) };
        let prompt = self.details.chat.prompt.name();
        let weight = self.details.chat.sampling.token_weight();
        let Some((earlier, logprobs)) =
            context.cipher.open(self.key(), prompt, log.earlier, weight)
        else {
            if self.is_sampled() {
                self.fail(context, &Error::MODEL_GONE);
            }
            return self.miss_log(context, Miss::Denial);
        };
        let (inherited, takeovers) = (earlier.len() as u32, log.takeovers.unwrap_or(0));
        let log = Log {
            tokens: [earlier, log.tokens].concat(),
            logprobs: Logprobs::boxed([&logprobs, Logprobs::of(&log.logprobs)].concat()),
            finish: log.finish,
            origin: context.origin_on(&self.details.chat, stream.decode),
        };
        // A refusal would stop a stream that another gateway has just lost. The pools bound their logs.
        if !self.answer.take_over(context, &self.details.chat, &log, !goes_on) {
            return self.miss_log(context, Miss::Silence);
        }
        // That stream may itself have been generating the answer again.
        if let Takeover::Detaching { owner, .. } = &self.takeover {
            self.recall_backup(context, owner.gateway_address.clone());
        }
        self.take_log(context);
        if goes_on && log.finish.is_none() {
            context.telemetry.counters.streams_adopted += 1;
            self.note(context, Milestone::Decode, stream.decode);
            self.admit(context);
            self.details.retries.succeeded();
            self.end_standby(context);
            self.enter(context, State::Streaming(Stream { inherited, ..stream }));
        } else {
            self.end_attempt(context);
            if is_orphan && log.finish.is_none() {
                self.admit_lost_stream(context);
            }
        }
        // The log may have grown, and a stream that was its own may have been another's since.
        if self.settle_on(context, stream.decode, takeovers) {
            self.details.swaps.sole_at = self.details.swaps.detached_at;
        } else if goes_on || !matches!(self.takeover, Takeover::Detached { .. }) {
            self.swap(context);
        }
    }

    pub(crate) fn handle_gateways_log(
        &mut self,
        context: &mut Context,
        id: AttemptId,
        log: Result<Log, Miss>,
        rival: Option<Rival>,
    ) {
        if !matches!(self.state, State::Detaching(Asked::Gateway(asked)) if asked == id) {
            return;
        }
        match rival {
            Some(rival) if self.must_give_way(context, rival) => self.give_way(context),
            // It waits as for a silent gateway. If its client is still here then, it takes the stream back.
            Some(Rival { arrival: None }) => return self.details.has_met_a_rival = true,
            // A rival sends no log, so its decode is asked next.
            Some(_) | None => {}
        }
        match log {
            Ok(log) if context.is_of_another_prompt(&self.details.chat, &log) => {
                self.fail(context, &Error::MODEL_GONE);
            }
            Ok(log) if self.answer.take_over(context, &self.details.chat, &log, true) => {
                self.take_log(context);
                self.end_attempt(context);
            }
            Ok(_) => self.miss_log(context, Miss::Silence),
            Err(miss) => self.miss_log(context, miss),
        }
    }

    /// The later connection has the answer, and all of its choices.
    fn must_give_way(&self, context: &Context, rival: Rival) -> bool {
        let Takeover::Detaching { owner, .. } = &self.takeover else { return true };
        let leases = context.ids.lease().cmp(&owner.version.lease);
        match self.latest_arrival(context.now).zip(rival.arrival) {
            Some((own, rivals)) => own.precedes(rivals, self.silence(context), leases),
            // An earlier release gives way only for a first choice. If both are still there when they
            // meet again, that one has ended or is not being read, and the leases decide.
            None => {
                self.details.chat.sampling.choice.is_none()
                    || (self.details.has_met_a_rival && leases.is_lt())
            }
        }
    }

    pub(crate) fn latest_arrival(&self, now: Duration) -> Option<Arrival> {
        self.details.arrivals.latest(&self.answer, now)
    }

    fn take_log(&mut self, context: &mut Context) {
        let is_anothers = matches!(self.takeover, Takeover::Detaching { .. });
        context.telemetry.counters.logs_taken += u64::from(is_anothers);
        self.takeover.take_log();
    }

    /// The source that was asked has no log, or is silent.
    pub(super) fn miss_log(&mut self, context: &mut Context, miss: Miss) {
        let has_asked_holders = matches!(self.state, State::Detaching(Asked::Holders));
        self.details.reminders.kept_on = None;
        self.details.home.take_if(|_| miss == Miss::Denial);
        let search = self.details.search.take_if(|_| has_asked_holders);
        self.end_attempt(context);
        let Takeover::Detaching { owner, source, .. } = &self.takeover else { return };
        let (version, gateway) = (owner.version, owner.gateway_address.clone());
        self.details.denials.has_met_silence |= miss == Miss::Silence;
        // Whether that decode is gone or has only restarted, the stream is lost.
        if *source == Source::Decode {
            self.admit_lost_stream(context);
            self.recall_backup(context, gateway);
        } else if !has_asked_holders && self.recall_sample(context) {
            return;
        }
        if self.takeover.miss_log(!self.is_sampled()).is_ok() {
            return;
        }
        // The owner may have no client. So those in mid-answer wait for a silent decode, as any stream does.
        if !self.source().is_some_and(|it| self.details.unheard.contains(it.id)) {
            self.give_way(context);
        }
        let is_lost = self.details.denials.end_round(version);
        let error = if is_lost { Error::INTERRUPTED } else { Error::LOG_MISSING };
        let wait_max = match search.is_some_and(|it| it.awaits_a_likely_holder()) {
            true => SILENT_HOLDER_WAIT_MAX,
            false => MISSING_LOG_WAIT_MAX,
        };
        if self.waited(context) > wait_max && !self.answer.has_every_reader_started() {
            context.telemetry.counters.logs_missing += 1;
            self.answer.fail(context, |newcomer| newcomer.map(|_| error.clone()));
        }
        self.read_again_later(context);
    }

    /// A fault has ended the stream that a client is resuming. Workers had admitted that, so it goes
    /// before new requests, and is not refused.
    fn admit_lost_stream(&mut self, context: &mut Context) {
        let chat = &self.details.chat;
        if chat.resume_after.is_some() || chat.terms.is_part_of_resume {
            self.admit(context);
            self.details.retries.worker_lost();
            self.answer.forgo_refusals();
        }
    }

    /// Asks another of a deterministic answer's streams for its log, while this one is short of the
    /// place where a client resumes. That stream may be longer, or its silent decode may be back.
    fn ask_the_unheard(&mut self, context: &mut Context) {
        let is_asking =
            matches!(self.takeover, Takeover::Reading { .. } | Takeover::Detaching { .. });
        if !is_asking
            && !self.is_sampled()
            && !matches!(self.state, State::Detaching(_) | State::Finished)
            && self.answer.is_behind_a_newcomer()
            && let Some((stream, decode)) =
                self.details.unheard.take_linked(context.router, context.now)
        {
            self.end_standby(context);
            self.end_attempt(context);
            self.answer.stream = Some(stream);
            self.details.earlier.unpark();
            let asked = self.ask_decode(context, decode, Priority::New);
            self.enter(context, State::Detaching(asked));
        }
    }

    /// A worker parks the streams of a link that breaks. Once it is linked again, they can go on there
    /// with no pass and no write. False if this one must look for another home.
    pub(super) fn reconnect(&mut self, context: &mut Context) -> bool {
        let (Some(worker), State::Queued) = (self.details.earlier.parked_on(), &self.state) else {
            return false;
        };
        if self.answer.is_paused
            || self.details.retries.faults().is_multiple_of(RECONNECT_SKIPPED_ONE_IN)
        {
            return false;
        }
        match context.router.reach_again(context.now, worker) {
            Reach::Linked(decode) => {
                self.details.earlier.unpark();
                let asked = self.ask_decode(context, decode, Priority::Running);
                self.enter(context, State::Detaching(asked));
                true
            }
            Reach::Dialling => true,
            Reach::Unreachable => false,
        }
    }

    /// Another gateway is taking the log, so it must not grow under this version. The request goes
    /// on with a new stream, in case that gateway never swaps.
    pub(crate) fn give_up_log(&mut self, context: &mut Context, taker: Taker) -> Log {
        self.details.swaps.set_has_a_rival(true);
        self.details.home = None;
        self.note_shared(self.version(), taker);
        self.end_standby(context);
        if matches!(self.state, State::Streaming(_) | State::Moving(_)) {
            self.end_attempt(context);
        }
        self.answer.log.clone()
    }
}
