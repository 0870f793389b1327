//! What streams leave for prompts, where one engine has both: time in each step, and blocks of the pool.
//!
//! An engine that waits for orders is given one short pass after each step. Any other computes a part of each
//! prompt in the same step as its streams' tokens, and is told how large that part may be. Either way a round
//! fits in the ITL objective, and those that overrun are made up for.

use std::mem;
use std::time::Duration;

use baton_policy::lending::{self, RESCUE_PASS_TIME, TimeSlices};
use baton_protocol::{
    self as protocol, Class, ItlObjective, Owner, PASS_TIME_MIN, Priority, Refusal, Reserve,
};

use super::chunks::Chunks;
use super::decode::Decode;
use super::prefill::Prefill;
use super::{Order, Outbox};

/// Interactive prompts that take this long to clear, or find no time, show that the fleet is short of passes.
const BURST_QUEUE_TIME: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Lender {
    slices: TimeSlices,
    /// The last [`Order::Lend`].
    limit: Option<u32>,
    /// Streams were running when the last step ended, so the time since then is a gap between tokens.
    had_streams: bool,
    /// A pass has run since then.
    has_lent: bool,
    pub(super) steps_lent: u64,
}

impl Lender {
    /// A new engine has no limit.
    pub(super) fn set_engine(&mut self, objective: ItlObjective, outbox: &mut Outbox) {
        self.slices = TimeSlices::new(objective);
        self.set_limit(None, outbox);
    }

    /// Offers `prefill` a prompt, if the streams leave time and blocks for it.
    pub(super) fn admit_prompt(
        &mut self,
        now: Duration,
        (owner, order): (Owner, protocol::Prefill),
        (prefill, decode): (&mut Prefill, &mut Decode),
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let class = order.account().class;
        let admitted = self.offer_prompt(now, (owner, order), (prefill, decode), outbox);
        if !class.is_batch()
            && (matches!(admitted, Err(Refusal::NoTime | Refusal::Busy))
                || prefill.queue_time(now).interactive >= BURST_QUEUE_TIME)
        {
            decode.expect_bursts(now);
        }
        admitted
    }

    fn offer_prompt(
        &mut self,
        now: Duration,
        (owner, order): (Owner, protocol::Prefill),
        (prefill, decode): (&mut Prefill, &mut Decode),
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        self.set_loan(now, prefill, decode);
        // The prompt's own stream takes no step until the prompt is done, and will have the same blocks.
        let class = order.account().class;
        let loan =
            decode.step_time_beside(class, Some(owner)).map(|it| self.slices.loan_beside(it));
        prefill.loan = loan;
        let has_time = loan.is_none_or(|it| it.has_room() && !self.slices.is_urgent);
        // A suspect begins beside no other request, unless there is no other worker.
        let may_share_blame =
            !decode.has(owner) && decode.beginners().any(|it| it || order.is_suspect);
        let pages = prefill.holding(&order).pages;
        if prefill.prepares_prompts {
            decode.room.note(now, order.account(), pages);
            if pages > decode.space().size {
                return Err(Refusal::TooLarge);
            } else if !class.is_batch() {
                decode.take_back_pages(now, pages, outbox);
            }
        }
        if may_share_blame || (order.priority == Priority::New && !has_time) {
            return Err(Refusal::Busy);
        } else if prefill.prepares_prompts {
            let others = (&decode.room, decode.pages_of(class.other()));
            prefill.find_pages(now, &order, (decode.space(), others), decode.blocks())?;
            return prefill.accept(now, owner, order, outbox);
        }
        let victims =
            decode.victims_for(owner, class, order.tokens.len()).ok_or(Refusal::NoRoom)?;
        prefill.accept(now, owner, order, outbox).map(|()| decode.preempt(now, &victims, outbox))
    }

    /// Offers `decode` a stream, if that leaves enough for the prompts that have been admitted.
    pub(super) fn admit_stream(
        now: Duration,
        (owner, reserve): (Owner, Reserve),
        (prefill, decode): (&Prefill, &mut Decode),
        outbox: &mut Outbox,
    ) -> Result<protocol::Grant, Refusal> {
        let for_others = || prefill.admitted().filter(|it| !decode.has(it.owner));
        if for_others().any(|it| it.is_suspect)
            || (reserve.priority == Priority::New && needs_the_machine(now, prefill))
        {
            return Err(Refusal::Busy);
        }
        // An engine that prepares none puts other prompts aside for the one that it is computing.
        let longest =
            for_others().map(|it| it.length as u32).max().filter(|_| !prefill.prepares_prompts);
        if longest.is_some_and(|it| !decode.leaves_room_for(&[it, reserve.tokens], &[])) {
            return Err(Refusal::NoRoomYet);
        }
        decode.reserve(now, owner, reserve, &prefill.cache, outbox)
    }

    /// Whether a step that ends now has had a part of a prompt.
    pub(super) fn is_lending(&self, prefill: &Prefill) -> bool {
        self.has_lent
            || (!prefill.chunks.are_awaited && prefill.computing() > 0 && self.limit != Some(0))
    }

    /// What prompts have of the coming round.
    pub(super) fn lent(&self, prefill: &Prefill) -> Duration {
        let part = |tokens| prefill.cost.of_one_more() * tokens * prefill.computing() as u32;
        self.limit.map_or(Duration::MAX, part).min(prefill.time_of_handed())
    }

    /// The recent time between tokens.
    pub(super) fn gap(&self) -> Duration {
        self.slices.gap()
    }

    /// Streams have had a token, in a step that may have had a part of a prompt too.
    pub(super) fn step_ended(&mut self, now: Duration, was_lent: bool, has_streams: bool) {
        (self.steps_lent, self.has_lent) = (self.steps_lent + u64::from(was_lent), false);
        if mem::replace(&mut self.had_streams, has_streams) && was_lent {
            self.slices.lent();
        }
        self.slices.step_ended(now);
    }

    /// Tells `prefill` what the streams that have been admitted will leave it.
    pub(super) fn set_loan(&mut self, now: Duration, prefill: &mut Prefill, decode: &Decode) {
        prefill.rest(now);
        self.slices.is_urgent = prefill.admitted().any(|it| it.is_urgent);
        let step_time = decode.step_time_beside(Class::Interactive, None);
        prefill.loan = step_time.map(|it| self.slices.loan_beside(it));
    }

    /// Gives the engine its next chunks, and as much time for them as the streams leave.
    pub(super) fn review(
        &mut self,
        now: Duration,
        prefill: &mut Prefill,
        decode: &Decode,
        outbox: &mut Outbox,
    ) {
        if decode.stepping().next().is_none() {
            self.had_streams = false;
            self.slices.forgive_overruns();
        }
        self.set_loan(now, prefill, decode);
        let is_busy = prefill.chunks.are_awaited && prefill.computing() > 0;
        let Some(first) = (!is_busy).then(|| prefill.in_turn(now).next()).flatten() else {
            // The step that a later prompt finds under way must not count as its own.
            return self.slices.pass_over_step();
        };
        let step_time = decode.next_step_time(first.account.class);
        let is_pressed = decode.len() > 0 && needs_the_machine(now, prefill);
        let is_starved = lending::is_starved(now, &first, prefill.queue(), prefill.cost.pace());
        // A batch prompt has only the time that batch streams would.
        let idle_time = first.account.is_batch().then(|| decode.time_left(now)).flatten();
        let limit = |time: Duration| idle_time.map_or(time, |it| time.min(it.max(PASS_TIME_MIN)));
        let full = Chunks::pass_work(&prefill.cost);
        if prefill.chunks.are_awaited {
            let is_pressed = is_pressed && step_time.is_some();
            if is_pressed {
                self.slices.forgive_overruns();
            }
            let work =
                self.slices.next(now, step_time).0.map(|time| match (is_pressed, is_starved) {
                    (true, _) => prefill.cost.work_within(RESCUE_PASS_TIME),
                    (_, true) => full,
                    _ => prefill.cost.work_within(limit(time)).min(full),
                });
            self.has_lent |= prefill.begin_pass(now, work, outbox) && step_time.is_some();
            return;
        }
        let pass_time = match step_time.filter(|_| !is_pressed && !is_starved) {
            Some(step_time) => {
                Some(self.slices.pass_time_beside(step_time).map_or(Duration::ZERO, limit))
            }
            // A longer step would look like a hang, or hold up a first token.
            None => decode.suspects().next().map(|_| RESCUE_PASS_TIME),
        };
        let work = prefill.loan.map_or(full, |it| Chunks::lent_work(it.pass_time(), &prefill.cost));
        // The limit must be there before a chunk begins, and is then shared by all that have.
        self.share_out(pass_time, prefill, outbox);
        prefill.begin_pass(now, Some(work), outbox);
        self.share_out(pass_time, prefill, outbox);
    }

    fn share_out(&mut self, pass_time: Option<Duration>, prefill: &Prefill, outbox: &mut Outbox) {
        let token_time = prefill.cost.of_one_more() * prefill.computing().max(1) as u32;
        let tokens = |time: Duration| {
            (time.div_duration_f64(token_time) as u32).max((!time.is_zero()).into())
        };
        self.set_limit(pass_time.map(tokens), outbox);
    }

    fn set_limit(&mut self, limit: Option<u32>, outbox: &mut Outbox) {
        if mem::replace(&mut self.limit, limit) != limit {
            outbox.order(Order::Lend(limit));
        }
    }
}

fn needs_the_machine(now: Duration, prefill: &Prefill) -> bool {
    lending::needs_the_machine(now, prefill.in_turn(now), prefill.cost.pace())
}
