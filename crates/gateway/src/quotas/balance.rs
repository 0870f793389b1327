//! What is left of one tenant's limit, as far as this gateway knows, and who may have it.
//!
//! | The last minute has | |
//! |---|---|
//! | the limit | New requests are refused |
//! | [`PAUSE_PERCENT`] of it | Running streams are paused, until it has [`CONTINUE_PERCENT`] |
//! | [`RESUME_PERCENT_MAX`] | A resume no longer gets one token before it pauses |
//!
//! A whole answer is only set aside while it is made. It is sent, and counts, once all its choices fit.

use std::num::NonZeroU64;
use std::time::Duration;

use baton_protocol::{Forecast, RequestKey};

use super::ledger::Ledger;
use super::others::Others;
use super::wholes::Wholes;
use super::{ANSWER_WAIT_MAX, Claim, Delivery, Grant};
use crate::{Code, Error};

const CONTINUE_PERCENT: u64 = 105;
const PAUSE_PERCENT: u64 = 110;
const RESUME_PERCENT_MAX: u64 = 115;

/// Prompts come whole, so a minute may pass its limit by half of the last one, up to this much.
const OVERDRAFT_PERCENT_MAX: u64 = 5;

/// A gateway sends no more than this part of a limit before it hears what the others have sent. It reports
/// at half of it, so that a steady stream never waits for the reply.
const UNCONFIRMED_DIVISOR: u64 = 200;

/// Room is kept for a paused stream to become twice as long, or for about a minute of it.
const WANTED_TOKENS_MAX: u32 = 2000;

/// So many streams can wait for their turn at the credit.
const TURNS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Balance {
    /// None once it has been lifted.
    pub(super) limit: Option<NonZeroU64>,
    pub(super) ledger: Ledger,
    pub(super) wholes: Wholes,
    pub(super) others: Others,
    /// What the other gateways had taken at the last refresh.
    taken_elsewhere: u64,
    is_paused: bool,
    /// Tokens that have been sent since the last report.
    unreported: u64,
    /// Those that have been promised since then, of which only one replica has heard.
    unreported_promises: u64,
    unconfirmed: Unconfirmed,
    /// The streams that have found no credit, in the order of their turns, and when each last asked.
    short_of_credit: Vec<(RequestKey, Duration)>,
}

/// The tokens in reports that no replica has answered yet.
#[derive(Default)]
struct Unconfirmed {
    tokens: u64,
    /// The number of the last of those reports.
    report: u64,
    expires_at: Duration,
}

impl Balance {
    /// Admits a new request and promises it a first token, or refuses it.
    pub(super) fn admit(&mut self, now: Duration, claim: &Claim) -> Result<(), Error> {
        self.check(now, claim)?;
        self.ledger.promised.set(claim.key, claim.first_tokens());
        self.unreported_promises += claim.first_tokens();
        Ok(())
    }

    /// Checks that a new request fits. A refusal says when it would.
    pub(super) fn check(&self, now: Duration, claim: &Claim) -> Result<(), Error> {
        let mut fleet = self.ledger.forecast(now);
        fleet += &self.others.forecast(now);
        let limit = self.percent(100);
        let overdraft = self.percent(OVERDRAFT_PERCENT_MAX).min((claim.prompt_tokens / 2).into());
        let needed = fleet.promised.saturating_add(fleet.wanted) + claim.first_tokens().min(limit);
        let fits = |used: &u64| used.saturating_add(needed) <= limit.saturating_add(overdraft);
        let steps = fleet.used.iter().position(fits).unwrap_or(Forecast::STEPS);
        if steps == 0 {
            return Ok(());
        }
        let seconds = Forecast::STEP.as_secs() * steps as u64;
        let error = Code::Busy.saying(format!(
            "This tenant is at its limit of {limit} tokens a minute. Try again in {seconds} s."
        ));
        Err(Error { retry_after_s: Some(seconds as u8), ..error })
    }

    /// Counts as many of the delivery's tokens as may be sent now.
    pub(super) fn spend(&mut self, now: Duration, claim: &Claim, delivery: Delivery) -> Grant {
        let Delivery { counted, ready, starts_reader, .. } = delivery;
        let pause_at = if self.is_paused { CONTINUE_PERCENT } else { PAUSE_PERCENT };
        self.is_paused = self.taken() >= self.percent(pause_at);
        let (is_promised, credit) =
            (counted == 0 && self.ledger.promised.contains(claim.key), self.credit(now));
        let next = if counted == 0 { claim.first_tokens().min(self.percent(100)) } else { 1 };
        let next_fits =
            is_promised || self.taken().saturating_add(next) <= self.percent(RESUME_PERCENT_MAX);
        let has_room = next_fits && !self.is_paused;
        let room = if has_room { self.percent(PAUSE_PERCENT) - self.taken() } else { 0 };
        let is_owed = starts_reader && (is_promised || (next_fits && credit > 0));
        let own_credit = self.take_turn(now, claim.key, credit, room.min(ready.into()));
        let tokens = own_credit.max(is_owed.into()).min(ready.into());

        let (mut used, mut promised) = (tokens, 0);
        if counted == 0 && tokens > 0 {
            used += claim.first_tokens() - 1;
            promised = self.ledger.promised.remove(claim.key);
        }
        self.ledger.add_used(now, used);
        self.ledger.wanted.reduce(claim.key, tokens);
        self.unreported += used.saturating_sub(promised);

        let is_paused = !has_room && tokens < ready.into();
        // A resume gets its first token long before any new request fits.
        if is_paused && (!starts_reader || tokens > 0 || counted == 0) {
            let expected = counted.min(claim.max_tokens.saturating_sub(counted));
            let wanted = u64::from(expected.min(WANTED_TOKENS_MAX).max(ready));
            self.ledger.wanted.set(claim.key, wanted.max(if tokens == 0 { next } else { 1 }));
        }
        Grant { tokens: tokens as u32, is_paused }
    }

    /// How much of what it wants a stream may have of the credit. Each that waits before it is left a token.
    fn take_turn(&mut self, now: Duration, key: RequestKey, credit: u64, wanted: u64) -> u64 {
        let waiting = &mut self.short_of_credit;
        waiting.retain(|&(_, asked_at)| now < asked_at + ANSWER_WAIT_MAX);
        let place = waiting.iter().position(|it| it.0 == key);
        let tokens = wanted.min(credit.saturating_sub(place.unwrap_or(waiting.len()) as u64));
        match (place, tokens == 0 && wanted > 0) {
            (Some(place), true) => waiting[place].1 = now,
            (Some(place), false) => _ = waiting.remove(place),
            (None, true) if waiting.len() < TURNS_MAX => waiting.push((key, now)),
            (None, _) => {}
        }
        tokens
    }

    /// Counts all of a whole answer, or nothing yet. Its room is promised before it is used, so that
    /// of two gateways that want the same room, the second sees the first.
    pub(super) fn spend_whole(
        &mut self,
        now: Duration,
        whole: RequestKey,
        claim: &Claim,
        delivery: Delivery,
    ) -> Grant {
        let (Delivery { counted, ready, is_last, .. }, key) = (delivery, claim.key);
        let wait = |is_paused| Grant { tokens: 0, is_paused };
        if ready == 0 || self.wholes.is_counted(whole, key) {
            return Grant { tokens: ready, is_paused: false };
        }
        let needed = u64::from(ready) + if counted == 0 { claim.first_tokens() - 1 } else { 0 };
        let choices = if is_last { self.wholes.finish(whole, key, needed) } else { None };
        let Some(choices) = choices else {
            self.want(key, needed);
            return wait(is_last);
        };
        let needed: u64 = choices.iter().map(|it| it.1).sum();
        let promised: u64 = choices.iter().map(|&(key, tokens)| self.want(key, tokens)).sum();
        if self.taken() > self.percent(PAUSE_PERCENT).saturating_sub(needed) {
            return wait(true);
        }
        self.unreported += needed.saturating_sub(promised);
        choices.iter().for_each(|it| _ = self.ledger.wanted.remove(it.0));
        if self.credit(now) == 0 {
            choices.iter().for_each(|&(key, tokens)| self.ledger.promised.set(key, tokens));
            return wait(false);
        }
        self.ledger.add_used(now, needed);
        self.wholes.count(whole);
        Grant { tokens: ready, is_paused: false }
    }

    /// Sets that many aside for the request, as merely wanted. Returns how many it had been promised.
    fn want(&mut self, key: RequestKey, tokens: u64) -> u64 {
        let (promised, wanted) = (self.ledger.promised.remove(key), self.ledger.wanted.remove(key));
        self.ledger.wanted.set(key, tokens);
        self.unreported_promises += tokens.saturating_sub(promised + wanted);
        promised
    }

    pub(super) fn has_much_to_report(&self) -> bool {
        2 * (self.unreported + self.unreported_promises) >= self.unconfirmed_max()
    }

    pub(super) fn note_report(&mut self, now: Duration, report: u64) {
        let expires_at = now + ANSWER_WAIT_MAX;
        self.unconfirmed = Unconfirmed { tokens: self.unheard(now), report, expires_at };
        (self.unreported, self.unreported_promises) = (0, 0);
    }

    /// Takes in a replica's answer to the report with that number.
    pub(super) fn hear(&mut self, now: Duration, replica: usize, report: u64, sum: Box<Forecast>) {
        self.others.hear(now, replica, report, sum);
        if report >= self.unconfirmed.report {
            self.unconfirmed.tokens = 0;
        }
        self.refresh(now);
    }

    pub(super) fn refresh(&mut self, now: Duration) {
        self.ledger.pass_time(now);
        self.taken_elsewhere = self.others.forecast(now).taken();
    }

    /// So many percent of the limit, rounded up.
    fn percent(&self, percent: u64) -> u64 {
        self.limit.map_or(u64::MAX, NonZeroU64::get).saturating_mul(percent).div_ceil(100)
    }

    fn unconfirmed_max(&self) -> u64 {
        self.percent(100).div_ceil(UNCONFIRMED_DIVISOR)
    }

    fn taken(&self) -> u64 {
        self.ledger.taken().saturating_add(self.taken_elsewhere)
    }

    /// How many tokens may be sent before a replica next answers.
    fn credit(&self, now: Duration) -> u64 {
        self.unconfirmed_max().saturating_sub(self.unheard(now))
    }

    /// The tokens that other gateways may not have heard of.
    fn unheard(&self, now: Duration) -> u64 {
        let Unconfirmed { tokens, expires_at, .. } = self.unconfirmed;
        self.unreported + if now < expires_at { tokens } else { 0 }
    }
}
