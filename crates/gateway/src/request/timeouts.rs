//! How long a request waits for what, and when it is given up.
//!
//! A wait for a worker counts from the last word of the attempt, so progress puts its timeout off.

use std::time::Duration;

use baton_protocol::{FirstTokenLimit, QUEUE_WAIT_MAX};

use super::answer::{Deadline, Newcomer};
use super::deadlines::{FIRST_TOKEN_LIMIT, REFUSE_AFTER};
use super::stage::Shortage;
use super::{Context, Fill, Request, State, Transfer};
use crate::LinkId;

/// Silence after a call, and after the last page was staged. Both double with every fault in a row.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

/// Silence after the longest that a prompt may be in a queue, and otherwise. Links show a dead worker
/// long before, so these are only for one that has lost track of the attempt.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// A measured engine can say only that an attempt is not overdue. That excuses a late first token
/// only where passes grow faster than the objective does.
const EXCUSED_PROMPT_TOKENS_MIN: usize = 1024;

/// A shorter batch prompt takes too little time to keep an interactive one out.
const GIVES_WAY_FROM_TOKENS: usize = 32_768;

/// A first token that was allowed to be late has this long for its commit. If it was only just in time, it has
/// what is left of the promise.
const EXCUSED_COMMIT_MAX: Duration = Duration::from_secs(1);
const TIMELY_COMMIT_MAX: Duration = Duration::from_millis(150);

/// A turn waits for the worker that has its conversation for this part of the time that is allowed for
/// those tokens. It asks seldom, since each try sends the names of all its pages.
const CACHE_WAIT_ONE_IN: u32 = 3;
const CACHE_WAIT_MAX: Duration = Duration::from_secs(1);
pub(super) const CACHE_BACKOFF: Duration = Duration::from_millis(60);

/// A short turn's allowance would not cover a second try, and a full batch has room every few steps.
const SHORT_CACHE_WAIT: Duration = Duration::from_millis(200);

impl Request {
    /// Looks at every wait.
    pub(crate) fn review(&mut self, context: &mut Context) {
        self.review_move(context, REPLY_TIMEOUT);
        if let State::Reserving(it) | State::Filling(it, Fill::Asked | Fill::Staged) = self.state {
            context.router.transfer_is_silent(context.now, it.route, self.silence(context));
        }
        if matches!(self.state, State::Adopting(_)) && self.is_adoption_late(context) {
            self.miss_stream(context);
        } else if self.is_silent(context) {
            self.retry_after_fault(context);
        }
        if !self.answer.has_every_reader_started() {
            self.limit_first_tokens(context);
        }
    }

    /// How long its client has waited for a first token.
    pub(super) fn waited(&self, context: &Context) -> Duration {
        self.details.deadlines.waited(context.awake)
    }

    /// How long the workers have been silent, less the inbox's delay: their reply may be queued
    /// there.
    pub(super) fn silence(&self, context: &Context) -> Duration {
        (context.awake - self.heard_at).saturating_sub(context.inbox_delay)
    }

    /// Whether a running stream has waited too long, for its worker or for the table.
    pub(crate) fn is_overdue(&self, context: &Context) -> bool {
        self.is_silent(context) || self.commits.is_overdue(context.awake)
    }

    /// The watchdog.
    fn is_silent(&self, context: &Context) -> bool {
        let silence = self.silence(context);
        if silence < TRANSFER_TIMEOUT {
            return false;
        }
        let doubled = |timeout: Duration| timeout * (1 << self.details.retries.faults().min(3));
        // While the worker answers other calls, ours is only queued, and to repeat it would add to the queue.
        let after_call = |link| match context.now - context.router.answered_at(link) {
            since if since < ANSWER_TIMEOUT => doubled(ANSWER_TIMEOUT).max(REPLY_TIMEOUT),
            _ => doubled(ANSWER_TIMEOUT),
        };
        let between_tokens = |decode| REPLY_TIMEOUT.max(4 * context.router.step_time(decode));
        silence
            > match self.state {
                State::Reserving(it) => after_call(it.route.decode),
                State::Filling(it, Fill::Asked) => after_call(it.route.source),
                State::Filling(_, Fill::Accepted) => {
                    QUEUE_WAIT_MAX + self.extra_wait(context).unwrap_or_default() + QUEUE_TIMEOUT
                }
                State::Filling(it, Fill::Staged) => {
                    let step_time = context.router.step_time(it.route.decode);
                    // That one is measured, and so needs no backoff.
                    let usual = (2 * context.router.delivery.slowest()).min(FIRST_TOKEN_LIMIT);
                    doubled(TRANSFER_TIMEOUT.max(4 * step_time)).max(usual)
                }
                State::Streaming(it) => between_tokens(it.decode),
                State::Moving(ref it) => between_tokens(it.from.decode),
                State::Adopting(_) | State::Queued | State::Finished => Duration::MAX,
            }
    }

    /// How much longer than usual its objective lets its prompt wait in a queue.
    pub(super) fn extra_wait(&self, context: &Context) -> Option<Duration> {
        self.details.deadlines.first_token_limit(context.objective).checked_sub(QUEUE_WAIT_MAX)
    }

    /// A new request is held to stricter terms while the fleet is overloaded, unless its tenant is
    /// under its share.
    pub(super) fn is_shedding(&self, context: &Context) -> bool {
        !self.has_begun()
            && context.router.overload[self.class].sheds(self.answer.position())
            && context.admission.asks_for_its_share(self.details.chat.account())
    }

    /// How soon the pages must leave prefill for the first token to meet its objective.
    pub(super) fn pages_due_in(&self, context: &Context) -> Duration {
        // A prompt needs only a third of its allowance. In overload the rest would let long prompts in
        // where short ones are refused, and the fleet would serve a few instead of many.
        let is_shedding = self.is_shedding(context);
        let tokens = self.answer.position() / if is_shedding { 3 } else { 1 };
        let margin = context.router.delivery.margin();
        let owed_room_at = self.details.retries.owed_room_at();
        let due_at =
            self.details.deadlines.first_token_due_at(context.objective, tokens, owed_room_at);
        let due_in = due_at.saturating_sub(context.awake + margin);
        // Short prompts would keep every queue too long for a long one to be in time.
        let yields = is_shedding
            && !self.class.is_batch()
            && context.router.overload[self.class].starves_long_prompts();
        if yields { due_in / 2 } else { due_in }
    }

    /// A worker in front of a real engine overfills its queue for modest tenants, and that engine's
    /// pace varies. Neither may carry an admitted request past its limit.
    pub(super) fn pass_due_in(&self, context: &Context, source: LinkId) -> Duration {
        let due_in = self.pages_due_in(context);
        let is_long = self.answer.position() >= EXCUSED_PROMPT_TOKENS_MIN;
        if is_long || !context.router.capabilities(source).is_measured {
            return due_in;
        }
        let due_at = self.details.deadlines.safe_pass_due_at(context.objective);
        due_in.min(due_at.saturating_sub(context.awake))
    }

    /// A new client is told busy while that is still prompt, unless its first token is on its way. If that
    /// then fails to come, it is told so too, and does not wait for the fault to heal.
    fn limit_first_tokens(&mut self, context: &mut Context) {
        let retries = &self.details.retries;
        let (faults, is_progressing) = (retries.faults(), retries.is_progressing(context.awake));
        let waits_for_table = self.commits.waits_for_table();
        let is_on_its_way = match self.state {
            // Its progress through prefill says nothing of its transfer.
            State::Filling(_, Fill::Staged)
                if faults > 0 && !retries.has_progressed_since(self.heard_at) =>
            {
                is_progressing && !context.router.are_transfers_stalled(context.now)
            }
            State::Filling(_, Fill::Accepted | Fill::Staged) => faults == 0 || is_progressing,
            State::Streaming(_) | State::Moving(_) | State::Finished => true,
            _ => self.commits.is_following() || (waits_for_table && !self.is_speculating()),
        };
        let fails_at = self.details.deadlines.fails_at(context.objective);
        let is_committing = |at| {
            context.awake - at <= if at > fails_at { EXCUSED_COMMIT_MAX } else { TIMELY_COMMIT_MAX }
        };
        let is_excused = waits_for_table && retries.excused_token_at().is_some_and(is_committing);
        let gives_way = self.is_refused_when_late(context);
        let may_run_on = (self.may_overrun(context) && is_progressing && !gives_way) || is_excused;
        let now = context.awake;
        let is_due =
            |it: &Newcomer| now - it.since > REFUSE_AFTER && it.deadline == Some(Deadline::Refusal);
        let shortage = if faults > 0 { Shortage::TRANSFERS } else { Shortage::of_room(self.class) };
        if !is_on_its_way && self.refuse_if(context, shortage, is_due) {
            context.router.overload[self.class].count(self.answer.position(), false);
        }
        self.answer.newcomers.iter_mut().for_each(|it| it.pass_refusal(now));

        let limit = self.details.deadlines.first_token_limit(context.objective);
        let is_late = |it: &Newcomer| now - it.since > limit && !may_run_on;
        let shortage = match waits_for_table {
            true => Shortage::COMMITS,
            false if gives_way && is_progressing => Shortage::of_room(self.class),
            false => Shortage::TIME,
        };
        if self.refuse_if(context, shortage, is_late) && !waits_for_table {
            context.router.overload[self.class].count_unserved();
        }
    }

    /// It is batch work that has given way, and has no answer to lose. Its retry finds its passes cached.
    fn is_refused_when_late(&self, context: &Context) -> bool {
        let limit = self.state.transfer().map(|it| self.limit_at(context, it.route.source));
        self.answer.log.tokens.is_empty()
            && limit.is_some_and(|it| !it.may_overrun && it.may_give_way == Some(true))
    }

    /// Whether the token of this attempt may come after the limit.
    pub(super) fn may_overrun(&self, context: &Context) -> bool {
        let limit = self.state.transfer().map(|it| self.limit_at(context, it.route.source));
        limit.is_some_and(|it| it.may_overrun || it.may_give_way == Some(true))
    }

    /// How long that source may take over the prompt before the request is failed.
    pub(super) fn limit_at(&self, context: &Context, source: LinkId) -> FirstTokenLimit {
        let source = context.router.capabilities(source);
        // An image may take as long as many more tokens than it has.
        let is_long = self.answer.position() >= EXCUSED_PROMPT_TOKENS_MIN
            || self.details.chat.sampling.image_bytes() > 0;
        let fails_at = self.details.deadlines.fails_at(context.objective);
        FirstTokenLimit {
            due_in: fails_at.saturating_sub(context.awake + context.router.delivery.margin()),
            may_overrun: self.details.retries.faults() == 0
                && source.may_overrun
                && (is_long || !source.is_measured),
            may_give_way: (self.class.is_batch()
                && self.answer.position() >= GIVES_WAY_FROM_TOKENS)
                .then_some(true),
            may_wait: self.may_wait(context).then(|| self.pages_due_in(context)),
        }
    }

    /// Only on its last try, since another worker may have time to meet its objective. In overload it
    /// would take the time of prompts that could be in time, and in a full pool the pages of streams.
    fn may_wait(&self, context: &Context) -> bool {
        let own_pages = self.details.placement.pages_missing(self.answer.position());
        let has_room = |it: Transfer| !context.router.is_short_of_pages(it.route.decode, own_pages);
        !self.has_begun()
            && !self.class.is_batch()
            && self.details.retries.prompt_tries_left(false) <= 1
            && !context.router.overload[self.class].has_refused_more_than_a_burst()
            && self.state.transfer().is_some_and(has_room)
    }

    /// How long a new request may wait for room. As a rule that leaves time to meet the objective.
    pub(super) fn room_wait_max(&self, context: &Context) -> Duration {
        // So many pages seldom come free together, even in a fleet that keeps up with its load.
        let waits_for_a_gap = self.details.retries.needs_much_of_a_pool()
            && !context.router.overload[self.class].is_refusing_many();
        match self.details.retries.expects_room() || waits_for_a_gap {
            true => REFUSE_AFTER,
            false => context.objective.base * 3 / 5 + self.cache_wait(context),
        }
    }

    /// A full pool soon has room, and to compute a long prefix again holds up many other prompts. But
    /// the request's last try is kept for another worker.
    pub(super) fn waits_for_cache(&self, context: &Context) -> bool {
        !self.has_begun()
            && self.details.retries.prompt_tries_left(false) > 1
            && self.waited(context) < self.cache_wait(context)
    }

    fn cache_wait(&self, context: &Context) -> Duration {
        let cached = self.details.placement.location().map_or(0, |it| it.tokens as usize);
        if cached > 0 && self.details.placement.is_short_and_recorded(self.answer.position()) {
            return SHORT_CACHE_WAIT;
        }
        (context.objective.allowance(cached) / CACHE_WAIT_ONE_IN).min(CACHE_WAIT_MAX)
    }
}
