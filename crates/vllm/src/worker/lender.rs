//! What streams leave for prompts, where one engine has both: time in each step, and blocks of the pool.
//!
//! The engine computes a part of each prompt in the same step as its streams' tokens. It is told how large
//! that part may be, so that the step fits in the ITL objective. Steps that overrun are made up for.

use std::mem;
use std::time::Duration;

use baton_policy::lending::{self, RESCUE_PASS_TIME, TimeSlices};
use baton_protocol::{self as protocol, Class, ItlObjective, Owner, Priority, Refusal, Reserve};

use super::decode::Decode;
use super::prefill::Prefill;
use super::{Action, Order, Outbox};

#[derive(Default)]
pub(super) struct Lender {
    slices: TimeSlices,
    /// The last [`Order::Lend`].
    limit: Option<u32>,
    /// Streams were running when the last step ended, so the time since then is a gap between tokens.
    had_streams: bool,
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
        self.review(now, prefill, decode, outbox);
        // The prompt's own stream takes no step until the prompt is done, and will have the same blocks.
        let class = order.account().class;
        let loan =
            decode.step_time_beside(class, Some(owner)).map(|it| self.slices.loan_beside(it));
        prefill.set_loan(loan);
        let has_time = loan.is_none_or(|it| it.has_room() && !self.slices.is_urgent);
        // A suspect begins beside no other request, unless there is no other worker.
        let may_share_blame =
            !decode.has(owner) && decode.beginners().any(|it| it || order.is_suspect);
        if may_share_blame || (order.priority == Priority::New && !has_time) {
            return Err(Refusal::Busy);
        }
        let victims = decode.victims_for(owner, class, order.length()).ok_or(Refusal::NoRoom)?;
        prefill.accept(now, owner, order, outbox).map(|()| decode.preempt(now, &victims, outbox))
    }

    /// Offers `decode` a stream, if that leaves enough for the prompts that have been admitted.
    pub(super) fn admit_stream(
        now: Duration,
        (owner, reserve): (Owner, Reserve),
        (prefill, decode): (&Prefill, &mut Decode),
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let for_others = || prefill.admitted().filter(|it| !decode.has(it.owner));
        if for_others().any(|it| it.is_suspect)
            || (reserve.priority == Priority::New && needs_the_machine(now, prefill))
        {
            return Err(Refusal::Busy);
        }
        // The engine puts other prompts aside for the one that it is computing, so only the longest counts.
        let longest = for_others().map(|it| it.length as u32).max();
        if longest.is_some_and(|it| !decode.leaves_room_for(&[it, reserve.tokens], &[])) {
            return Err(Refusal::NoRoomYet);
        }
        decode.reserve(now, owner, reserve, &prefill.cache.pool, outbox)
    }

    /// Whether a step that ends now has had a part of a prompt.
    pub(super) fn is_lending(&self, prefill: &Prefill) -> bool {
        prefill.computing() > 0 && self.limit != Some(0)
    }

    /// The recent time between tokens.
    pub(super) fn gap(&self) -> Duration {
        self.slices.gap()
    }

    /// Streams have had a token, in a step that may have had a part of a prompt too.
    pub(super) fn step_ended(&mut self, now: Duration, was_lent: bool, has_streams: bool) {
        self.steps_lent += u64::from(was_lent);
        if mem::replace(&mut self.had_streams, has_streams) && was_lent {
            self.slices.lent();
        }
        self.slices.step_ended(now);
    }

    /// Gives prompts their part of the coming steps.
    pub(super) fn review(
        &mut self,
        now: Duration,
        prefill: &mut Prefill,
        decode: &Decode,
        outbox: &mut Outbox,
    ) {
        if decode.next_step_time(Class::Batch).is_none() {
            self.had_streams = false;
            self.slices.forgive_overruns();
        }
        self.slices.is_urgent = prefill.admitted().any(|it| it.is_urgent);
        let step_time = decode.step_time_beside(Class::Interactive, None);
        prefill.set_loan(step_time.map(|it| self.slices.loan_beside(it)));

        let (first, pace) = (prefill.in_turn(now).next(), prefill.cost.alone().pace());
        let class = first.map_or(Class::Interactive, |it| it.account.class);
        let cannot_wait = needs_the_machine(now, prefill)
            || first.is_some_and(|it| lending::is_starved(now, &it, prefill.queue(), pace));
        let pass_time = match decode.next_step_time(class).filter(|_| !cannot_wait) {
            Some(step_time) => Some(self.slices.pass_time_beside(step_time).unwrap_or_default()),
            // A longer step would look like a hang, or hold up a first token.
            None => decode.suspects().next().map(|_| RESCUE_PASS_TIME),
        };
        let token_time = prefill.cost.alone().of_one_more() * prefill.computing().max(1) as u32;
        let tokens = |time: Duration| {
            (time.div_duration_f64(token_time) as u32).max((!time.is_zero()).into())
        };
        self.set_limit(pass_time.map(tokens), outbox);
    }

    fn set_limit(&mut self, limit: Option<u32>, outbox: &mut Outbox) {
        if mem::replace(&mut self.limit, limit) != limit {
            outbox.actions.push_back(Action::Order(Order::Lend(limit)));
        }
    }
}

fn needs_the_machine(now: Duration, prefill: &Prefill) -> bool {
    lending::needs_the_machine(now, prefill.in_turn(now), prefill.cost.alone().pace())
}
