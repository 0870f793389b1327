//! Carries out a request's [`Takeover`]: finds the answer so far, and wins the right to deliver it.
//!
//! An ordinary request finds no owner, and swaps once, at its first token. A resume, a duplicate or a
//! replay finds one, and first takes its log: see [`super::detach`].

use std::time::Duration;

use baton_ids::Swap;
use baton_protocol::table::{Owner, Version};

use super::swaps::Withheld;
use super::{Context, Hold, Meter, Request, State, Stream, Taker, is_cut_off};
use crate::backups::length_of;
use crate::retry_cache::Base;
use crate::takeover::{OwnLog, Takeover, Verdict};
use crate::telemetry::Milestone;
use crate::{Error, EventId, LinkId};

/// How soon the owner is read again for a client that is waiting to start.
const READ_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// How long a running stream waits for a silent table. It outlasts a stream's wait for workers.
pub(super) const SWAP_WAIT_MAX: Duration = Duration::from_secs(65);
const SWAP_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// A client that has had no token waits only so long for a swap. Then the table counts as silent.
const FIRST_SWAP_WAIT_MAX: Duration = Duration::from_secs(1);

/// The same, once the table has answered nothing at all for as long as an open waits. That is only
/// for a client in its first second, whose refusal wastes little work.
const STALLED_SWAP_WAIT_MAX: Duration = Duration::from_millis(100);

impl Request {
    /// Takes whichever step is due. True if the request may begin an attempt.
    pub(super) fn recover(&mut self, context: &mut Context) -> bool {
        let has_lost_its_worker = self.details.retries.has_lost_its_worker();
        self.review_detach(context);
        let has_moved = self.takeover.is_swapping()
            && self.answer.has_any_reader_started()
            && !self.goes_on_without_owning();
        if (has_lost_its_worker || has_moved)
            && is_cut_off(context.now, context.ids, context.backups, context.router)
        {
            self.fail(context, &Error::CUT_OFF);
        }
        self.ask_for_proof(context);
        let is_swap_due = match self.takeover {
            // Until then, the log at the owner's gateway must stay good for a resume.
            Takeover::Detached { .. } => self.is_admitted() && self.answer.has_news(),
            Takeover::Postponed { .. } => self.details.retries.is_due(context.awake),
            _ => self.must_swap_again(context),
        };
        if is_swap_due {
            self.swap(context);
        }
        self.may_begin(context)
    }

    /// Whether the takeover has got far enough for an attempt. Fails clients that have waited too long for it.
    fn may_begin(&mut self, context: &mut Context) -> bool {
        match self.takeover {
            Takeover::Reading { .. } if self.answer.has_any_reader_started() => {
                if self.details.swaps.waited(context.awake) > SWAP_WAIT_MAX {
                    self.give_way(context);
                }
                false
            }
            Takeover::Reading { log_of } => log_of.is_none() && self.may_begin_unread(),
            Takeover::Detaching { .. } => false,
            Takeover::Detached { .. } | Takeover::Delivering(_) => !self.reconnect(context),
            _ if self.goes_on_without_owning() => !self.reconnect(context),
            Takeover::Swapping { .. } | Takeover::Postponed { .. } => {
                let waited = self.details.swaps.waited(context.awake);
                let awake = context.awake;
                let is_stalled =
                    !self.details.chat.has_new_id && context.ids.is_stalled(context.now);
                self.answer.fail(context, |newcomer| {
                    let limit = match newcomer {
                        Some(it) if is_stalled && awake < it.since + FIRST_SWAP_WAIT_MAX => {
                            STALLED_SWAP_WAIT_MAX
                        }
                        Some(_) => FIRST_SWAP_WAIT_MAX,
                        None => SWAP_WAIT_MAX,
                    };
                    (waited > limit).then_some(Error::UNSWAPPED)
                });
                false
            }
        }
    }

    /// Most requests are new, so their prefill need not wait for the table. But a refusal for want
    /// of room must not cost a sampled answer's client the only stream that there is.
    fn may_begin_unread(&self) -> bool {
        let chat = &self.details.chat;
        chat.has_new_id || (chat.resume_after.is_none() && !self.is_sampled())
    }

    pub(super) fn open_id(&mut self, context: &mut Context, after: Option<EventId>) {
        let (chat, stream) = (&self.details.chat, after.and_then(|it| it.stream));
        let (id, body) = (chat.id(), Some(chat.body));
        let opened = match after {
            None => context.ids.open(context.now, id, body, chat.has_new_id),
            Some(_) => context.ids.open_after(context.now, id, body, chat.has_new_id, stream),
        };
        if let Err(error) = opened {
            self.handle_not_opened(context, &error.into());
        }
    }

    /// The table has granted the ID, and names its owner.
    pub(crate) fn handle_opened(&mut self, context: &mut Context, owner: Option<Owner>) {
        self.answer.confirm_newcomers();
        if self.hold == Hold::Awaited {
            self.hold = Hold::Granted;
            self.read_owner(context, owner);
        }
    }

    fn read_owner(&mut self, context: &mut Context, owner: Option<Owner>) {
        self.details.swaps.sole_at = context.now;
        self.note_owner(owner.as_ref());
        // An earlier request here may have left a swap that never won.
        let version = owner.as_ref().map(|it| it.version);
        if let Some(base) = self.answer.base.take_if(|it| Some(it.version) == version) {
            self.answer.restart(&self.details.chat, base.of(&self.answer.log));
            self.answer.stream = owner.clone().map(Into::into);
            self.takeover = Takeover::Reading { log_of: version };
            self.end_attempt(context);
        }
        // The table has forgotten this ID, so another gateway may have gone further than the cached log.
        if owner.is_none()
            && self.is_sampled()
            && self.details.chat.resume_after.is_some()
            && self.answer.log.finish.is_none()
            && matches!(self.takeover, Takeover::Reading { log_of: Some(_) })
        {
            self.fail(context, &Error::INTERRUPTED);
        }
        let own_stream = self.answer.stream.as_ref().map(|it| it.id);
        let has_its_ending =
            self.answer.log.finish.is_some() && owner.as_ref().map(|it| it.stream) == own_stream;
        let is_forgotten = self.has_a_forgotten_log(owner.as_ref());
        if is_forgotten {
            self.meter = Meter::of(context, &self.details.chat, 0);
        }
        if self.takeover.read(owner.clone(), has_its_ending) == OwnLog::Drop || is_forgotten {
            let is_elsewhere =
                owner.as_ref().is_some_and(|it| it.version.lease != context.ids.lease());
            self.details.swaps.set_has_a_rival(is_elsewhere && !self.is_sampled());
            let had_room = self.state.transfer().is_some();
            self.details.retries.set_has_given_up_room(had_room);
            self.end_standby(context);
            self.end_attempt(context);
            self.details.earlier.forget_pages();
            self.answer.restart(&self.details.chat, self.answer.delivered());
            self.enter(context, State::Queued);
        }
        if let Some(owner) = &owner {
            self.details.unheard.add(owner);
            self.answer.stream = Some(owner.clone().into());
        }
        self.recall_beginning(context, owner.as_ref());
        // The owner may never hear that it has won, so its swap alone ends nobody's answer.
        if self.answer.has_any_reader_started() {
            self.takeover.ask_rival_first();
        }
    }

    /// Asks the table to make this gateway the owner, with the stream that the log now comes from.
    pub(super) fn swap(&mut self, context: &mut Context) {
        if self.answer.stream.is_none() {
            return;
        }
        self.begin_swapping(context);
        // No table has heard of a swap that is still withheld, so this one takes its place.
        let replaced = self.take_withheld_swap();
        self.backing.iter_mut().filter(|_| replaced.is_some()).for_each(|it| it.abandon(context));
        let copies_first = self.is_sampled() && self.needs_backup(context);
        let mut takeover = self.takeover.clone();
        let result = takeover.swap(|expected| {
            let expected = replaced.map_or(expected, |it| it.expected);
            match copies_first.then(|| context.ids.reserve_version(self.key(), expected)).flatten()
            {
                Some(to) => {
                    let length = length_of(self.log());
                    self.details.swaps.withheld = Some(Withheld { expected, to, length });
                    Ok(to)
                }
                None => self.send_swap(context, expected, None).ok_or(()),
            }
        });
        self.takeover = takeover;
        if result.is_err() {
            self.fail(context, &Error::UNSWAPPED);
        }
    }

    pub(super) fn send_withheld_swap(&mut self, context: &mut Context) {
        if let Some(Withheld { expected, to, .. }) = self.take_withheld_swap()
            && self.send_swap(context, expected, Some(to)).is_none()
        {
            self.fail(context, &Error::UNSWAPPED);
        }
    }

    fn take_withheld_swap(&mut self) -> Option<Withheld> {
        let is_awaited = self.details.swaps.is_withheld(&self.takeover);
        self.details.swaps.withheld.take().filter(|_| is_awaited)
    }

    fn send_swap(
        &self,
        context: &mut Context,
        expected: Option<Version>,
        version: Option<Version>,
    ) -> Option<Version> {
        let stream = self.answer.stream.clone()?;
        let other_streams = self.details.unheard.besides(stream.id).filter(|_| !self.is_sampled());
        let engine = self.answer.log.origin.map(|it| it.engine);
        let rendering = context.rendering_of(&self.details.chat);
        let is_sampled = self.is_sampled();
        if self.needs_proof(context) {
            context.ids.look_for_lost_gateways(context.now);
        }
        let hints = baton_ids::Hints { engine, other_streams, rendering, is_sampled, version };
        context.ids.swap(context.now, self.key(), expected, stream, hints)
    }

    /// If not, a swap would hold its tokens until the table was back.
    pub(super) fn can_swap(&self, context: &Context) -> bool {
        self.takeover.may_deliver()
            && context.ids.reaches_a_leader(context.now)
            && self.home_with_proof(context).is_none()
            && context.ids.table_in_doubt(context.now, self.key()).is_none()
    }

    /// Notes when the log began to wait for a swap, and how much of it is the last owner's.
    fn begin_swapping(&mut self, context: &Context) {
        if !self.takeover.is_swapping() {
            let (tokens, finish) = (self.answer.log.tokens.len(), self.answer.log.finish);
            let version = self.takeover.log_of().filter(|_| self.is_sampled());
            self.answer.base = version.map(|version| Box::new(Base { version, tokens, finish }));
            self.details.swaps.begin_wait(context.awake);
        }
    }

    pub(crate) fn handle_swapped(
        &mut self,
        context: &mut Context,
        version: Version,
        result: Result<(), Swap>,
    ) {
        let (verdict, owner) = match result {
            Ok(()) => (Verdict::Won, None),
            Err(Swap::Lost(owner)) => (Verdict::Lost(owner.as_ref().map(|it| it.version)), owner),
            Err(Swap::Restricted) => (Verdict::Postponed, None),
        };
        if self.takeover.finish_swap(version, verdict).is_err() {
            return self.handle_swap_lost(context, owner);
        }
        if matches!(self.takeover, Takeover::Delivering(_) | Takeover::Postponed { .. }) {
            let stream = self.source().map(|it| it.id);
            self.details.swaps.announced(stream);
        }
        if self.takeover.may_deliver() {
            self.answer.base = None;
            self.check_win(context);
        } else if matches!(self.takeover, Takeover::Postponed { .. }) {
            // The table answers, so its restriction will end. Only a running stream waits for that.
            self.answer.fail(context, |newcomer| newcomer.map(|_| Error::UNSWAPPED));
            self.details.swaps.begin_wait(context.awake);
            self.details.retries.wait_until(context.awake + SWAP_AGAIN_AFTER);
        }
    }

    /// The table has refused the ID, or is silent. That ends only the clients that waited for it.
    pub(crate) fn handle_not_opened(&mut self, context: &mut Context, error: &Error) {
        let is_granted = self.hold == Hold::Granted;
        self.answer.fail(context, |newcomer| {
            newcomer.filter(|it| !(is_granted && it.is_confirmed)).map(|_| error.clone())
        });
        if !is_granted {
            self.read_again_later(context);
        }
    }

    /// Another gateway may have gone on since this one read the owner, if it has yet to swap.
    pub(super) fn read_again(&mut self, context: &mut Context) {
        if let Takeover::Detached { from } = self.takeover {
            self.end_attempt(context);
            (self.takeover, self.hold) =
                (Takeover::Reading { log_of: from }, Hold::DueAt(Duration::ZERO));
        }
    }

    pub(super) fn read_again_later(&mut self, context: &Context) {
        let is_patient = self.answer.has_every_reader_started();
        let delay = if is_patient { SWAP_AGAIN_AFTER } else { READ_AGAIN_AFTER };
        self.hold = Hold::DueAt(context.awake + delay);
    }

    /// Another gateway had taken the answer over, in a table that has since been lost.
    pub(crate) fn handle_replaced(&mut self, context: &mut Context, owner: Option<Owner>) {
        self.takeover = Takeover::Reading { log_of: None };
        self.details.swaps.begin_wait(context.awake);
        self.handle_swap_lost(context, owner);
    }

    fn handle_swap_lost(&mut self, context: &mut Context, owner: Option<Owner>) {
        context.telemetry.counters.swaps_lost += 1;
        if !self.is_sampled()
            && (self.answer.has_any_reader_started() || self.details.swaps.has_a_rival())
        {
            // Every stream gives the same answer, so its readers need not give way to the winner's.
            // Only an answer's first owner must be detached to learn that it has rivals.
            self.takeover = Takeover::Detached { from: owner.as_ref().map(|it| it.version) };
            self.details.swaps.set_has_a_rival(true);
            owner.iter().for_each(|it| self.details.unheard.add(it));
            return self.swap(context);
        }
        self.read_owner(context, owner);
    }

    /// Ends the clients that have had tokens here.
    pub(super) fn give_way(&mut self, context: &mut Context) {
        self.answer.fail(context, |newcomer| newcomer.is_none().then_some(Error::SUPERSEDED));
    }

    /// Its decode has given the stream to another gateway. That one may yet fail to swap, so this
    /// ends no client's answer.
    pub(super) fn handle_detached(&mut self, context: &mut Context, decode: LinkId) {
        self.note(context, Milestone::Moved("detached"), decode);
        let taker = if self.state.stream().is_some() { Taker::Adopting } else { Taker::Unknown };
        self.note_shared(self.version(), taker);
        self.end_attempt(context);
        self.details.swaps.set_has_a_rival(true);
        self.details.home = None;
        if self.is_sampled() {
            self.begin_swapping(context);
            self.takeover.doubt();
            self.details.retries.wait_until(context.awake + SWAP_AGAIN_AFTER);
        }
    }

    /// Whether a running stream may deliver, whoever the owner is. All streams of a deterministic answer
    /// agree, so each waits only for its first swap: no resume could find one that the table never saw.
    pub(super) fn goes_on_without_owning(&self) -> bool {
        !self.is_sampled()
            && self.answer.has_any_reader_started()
            && self.details.swaps.has_announced(self.source().map(|it| it.id))
    }

    /// A stream with a rival keeps swapping, so that a resume does not find one that ended long ago.
    fn must_swap_again(&self, context: &Context) -> bool {
        self.delivering_stream().is_some()
            && self.goes_on_without_owning()
            && self.details.swaps.is_repeat_due(context.awake)
    }

    /// Whether a running stream has something to tell the table.
    pub(crate) fn owes_the_table(&self, context: &Context) -> bool {
        self.must_swap_again(context) || self.doubted_stream(context).is_some()
    }

    pub(super) fn delivering_stream(&self) -> Option<Stream> {
        let State::Streaming(stream) = self.state else { return None };
        self.takeover.may_deliver().then_some(stream)
    }

    /// Whether a client is getting the answer here, under that version or a later one.
    pub(crate) fn delivers_since(&self, version: Version) -> bool {
        matches!(self.takeover, Takeover::Delivering(own) if own.count >= version.count)
            && self.answer.has_any_reader_started()
    }
}
