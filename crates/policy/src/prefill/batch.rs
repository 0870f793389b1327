//! Which batch prompts there is time for.
//!
//! An admitted batch prompt is promised a first token, so it waits in the same queue as any other. Its
//! deadline is seconds later, and interactive prompts overtake it. It is admitted only while the queue is
//! short, and only if it would be in time were they to go on as they have. So it seldom comes near that
//! deadline, which is the only time that it keeps an interactive prompt out.

use std::time::Duration;

use baton_protocol::Refusal;

use super::leads::Leads;
use super::queue::{Forecast, Queue, Waiting};
use crate::fairness::Shares;

/// The longest that a batch prompt may be expected to wait. It is twice as long for a tenant within its
/// share, and for a stream that was paused.
pub(super) const QUEUE_TIME_MAX: Duration = Duration::from_millis(400);

/// Interactive prompts come in bursts, so a forecast allows for this many times their recent work.
const BURST_FACTOR: f64 = 1.25;

/// A lender's passes shrink as streams join it.
const LENDING_FACTOR: f64 = 2.0;

/// `interactive_share` is how much of the machine's time interactive prompts have lately been given.
pub(super) fn share_left(interactive_share: f64) -> f64 {
    (1.0 - BURST_FACTOR * interactive_share).max(0.01)
}

pub(super) fn admit(
    now: Duration,
    new: &Waiting,
    forecast: Forecast,
    queue: &Queue,
    interactive_share: f64,
    shares: &Shares,
    leads: &Leads,
) -> Result<(), Refusal> {
    let share_left = share_left(interactive_share);
    let stretch = if forecast.is_lending { LENDING_FACTOR } else { 1.0 } / share_left;
    let queued: Duration = queue.iter().map(|it| it.work).sum();
    let wait = forecast.done_at(queued.div_f64(share_left)).saturating_sub(now);
    // The longest prompts are late even on an idle machine, and must still run somewhere.
    let is_idle = wait.is_zero() && interactive_share == 0.0;
    let is_in_time = forecast.done_at((queued + new.work).mul_f64(stretch)) <= new.due_at;
    let is_favoured = new.is_running
        || match leads.is_ahead(new.account) {
            Some(is_ahead) => !is_ahead,
            None => !shares.has_one_tenant() && shares.is_within_fair(new.account, 0.0),
        };
    if wait > 2 * QUEUE_TIME_MAX || !(is_in_time || is_idle || new.is_deferred) {
        Err(Refusal::NoTime)
    } else if wait > QUEUE_TIME_MAX && !is_favoured {
        Err(Refusal::OverShare)
    } else {
        Ok(())
    }
}
