//! What is left of one tenant's limit, as far as this gateway knows, and who may have it.
//!
//! | The last minute has | |
//! |---|---|
//! | the limit | New requests are refused |
//! | [`PAUSE_PERCENT`] of it | Running streams are paused, until it has [`CONTINUE_PERCENT`] |
//! | [`RESUME_PERCENT_MAX`] | A resume no longer gets the one token that it needs to start |
//!
//! A whole answer is only set aside while it is made. It is sent, and counts, once all of it fits.

use std::time::Duration;

use baton_protocol::Forecast;

use super::ledger::Ledger;
use super::others::Others;
use super::{ANSWER_WAIT_MAX, Claim, Delivery, Grant, Wait};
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

#[derive(Default)]
pub(super) struct Balance {
    pub(super) ledger: Ledger,
    pub(super) others: Others,
    /// What the other gateways had taken at the last refresh.
    taken_elsewhere: u64,
    is_paused: bool,
    /// Tokens that have been sent since the last report.
    unreported: u64,
    /// Those that have been promised since then, of which only one replica has heard.
    unreported_promises: u64,
    unconfirmed: Unconfirmed,
}

/// The tokens in reports that no replica has answered yet.
#[derive(Default)]
struct Unconfirmed {
    tokens: u64,
    /// The number of the last of those reports.
    report: u64,
    expires_at: Duration,
}

fn unconfirmed_max(claim: &Claim) -> u64 {
    claim.limit.get().div_ceil(UNCONFIRMED_DIVISOR)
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
        let limit = claim.limit.get();
        let overdraft = claim.percent(OVERDRAFT_PERCENT_MAX).min((claim.prompt_tokens / 2).into());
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

    pub(super) fn check_reader(
        &self,
        now: Duration,
        claim: &Claim,
        counted: u32,
    ) -> Result<(), Wait> {
        let needed = if counted == 0 { claim.first_tokens() } else { 1 };
        if claim.is_whole || self.ledger.promised.contains(claim.key) {
            Ok(())
        } else if self.taken().saturating_add(needed) > claim.percent(RESUME_PERCENT_MAX) {
            Err(Wait::ForRoom)
        } else if self.credit(now, claim) == 0 {
            Err(Wait::ForReply)
        } else {
            Ok(())
        }
    }

    /// Counts as many of the delivery's tokens as may be sent now.
    pub(super) fn spend(&mut self, now: Duration, claim: &Claim, delivery: Delivery) -> Grant {
        let Delivery { counted, ready, starts_reader, .. } = delivery;
        let pause_at = if self.is_paused { CONTINUE_PERCENT } else { PAUSE_PERCENT };
        self.is_paused = self.taken() >= claim.percent(pause_at);
        let room = if self.is_paused { 0 } else { claim.percent(PAUSE_PERCENT) - self.taken() };
        let tokens = room.min(self.credit(now, claim)).max(starts_reader.into()).min(ready.into());

        let (mut used, mut promised) = (tokens, 0);
        if counted == 0 && tokens > 0 {
            used += claim.first_tokens() - 1;
            promised = self.ledger.promised.remove(claim.key);
        }
        self.ledger.add_used(now, used);
        self.ledger.wanted.reduce(claim.key, tokens);
        self.unreported += used.saturating_sub(promised);

        let is_paused = self.is_paused && tokens < ready.into();
        if is_paused {
            let expected = counted.min(claim.max_tokens.saturating_sub(counted));
            self.ledger.wanted.set(claim.key, expected.min(WANTED_TOKENS_MAX).max(ready).into());
        }
        Grant { tokens: tokens as u32, is_paused }
    }

    /// Counts all of a whole answer, or nothing yet. Its room is promised before it is used, so that
    /// of two gateways that want the same room, the second sees the first.
    pub(super) fn spend_whole(
        &mut self,
        now: Duration,
        claim: &Claim,
        delivery: Delivery,
    ) -> Grant {
        let (Delivery { counted, ready, is_last, .. }, key) = (delivery, claim.key);
        let wait = |is_paused| Grant { tokens: 0, is_paused };
        if ready == 0 {
            return wait(false);
        }
        let needed = u64::from(ready) + if counted == 0 { claim.first_tokens() - 1 } else { 0 };
        let (promised, wanted) = (self.ledger.promised.remove(key), self.ledger.wanted.remove(key));
        let fits = self.taken() <= claim.percent(PAUSE_PERCENT).saturating_sub(needed);
        if !(is_last && fits) {
            self.ledger.wanted.set(key, needed);
            self.unreported_promises += needed.saturating_sub(promised + wanted);
            return wait(is_last);
        }
        self.unreported += needed.saturating_sub(promised);
        if self.credit(now, claim) == 0 {
            self.ledger.promised.set(key, needed);
            return wait(false);
        }
        self.ledger.add_used(now, needed);
        Grant { tokens: ready, is_paused: false }
    }

    pub(super) fn has_much_to_report(&self, claim: &Claim) -> bool {
        2 * (self.unreported + self.unreported_promises) >= unconfirmed_max(claim)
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

    fn taken(&self) -> u64 {
        self.ledger.taken().saturating_add(self.taken_elsewhere)
    }

    /// How many tokens may be sent before a replica next answers.
    fn credit(&self, now: Duration, claim: &Claim) -> u64 {
        unconfirmed_max(claim).saturating_sub(self.unheard(now))
    }

    /// The tokens that other gateways may not have heard of.
    fn unheard(&self, now: Duration) -> u64 {
        let Unconfirmed { tokens, expires_at, .. } = self.unconfirmed;
        self.unreported + if now < expires_at { tokens } else { 0 }
    }
}
