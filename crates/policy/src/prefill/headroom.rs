//! The time that a tenant over its share must leave in the queue.
//!
//! A long prompt's deadline is seconds away, and close to the limit at which it is failed. So it cannot
//! give way, and a queue that is full up to that deadline would keep every other tenant out until then.

use std::time::Duration;

use baton_protocol::{Account, Demand, FairShare, QUEUE_WAIT_MAX};

use super::leads::is_flood;
use super::queue::{Forecast, Queue, Waiting};
use crate::fairness::{per_second, weight_of};

/// A short prompt is due this soon, so it goes before those that are due later.
const SHORT_DUE_IN: Duration = Duration::from_secs(1);

/// A prompt that is due sooner than this leaves enough by the usual slack, or by being postponed.
const LONG_DUE_IN: Duration = Duration::from_millis(1250);

/// Whether its tenant asks for over its share of the machine, and it would leave too little time for
/// those that ask for far less and do not flood it too, and for one that has yet to ask. `asked` has each
/// tenant's part of the machine.
pub(super) fn would_shut_others_out(
    now: Duration,
    new: &Waiting,
    forecast: Forecast,
    queue: &Queue,
    asked: impl Iterator<Item = (Account, f64)> + Clone,
) -> bool {
    let is_long = |it: &Waiting| {
        it.due_at > now + LONG_DUE_IN && !it.may_be_deferred && !it.account.is_batch()
    };
    let later = || queue.iter().filter(|it| !it.is_deferred && it.due_at > new.due_at);
    if forecast.is_lending || (new.can_give_way() && !later().chain([*new]).any(|it| is_long(&it)))
    {
        return false;
    }
    let own = asked.clone().find(|it| it.0 == new.account).map_or(0.0, |it| it.1);
    let demands = asked.clone().map(|(it, part)| Demand::of_holder(it.weight, part));
    let fair = FairShare::new(1.0, demands);
    let excess = own - fair.of(new.account.weight);
    if excess <= 0.0 {
        return false;
    }
    let is_modest = |&(it, part): &(Account, f64)| {
        !is_flood(fair, it, part) && part / weight_of(it) < own / weight_of(new.account) / 2.0
    };
    let modest = asked.clone().filter(is_modest).map(|it| it.1).sum::<f64>();
    // Another tenant may come, or one of those may go on to ask for its whole share.
    let weights = asked.map(|it| weight_of(it.0)).sum::<f64>();
    let part_kept = (modest + 1.0 / (weights + 1.0)).clamp(1.0 / weights.max(2.0), 1.0);
    let is_crowded = |it: &Waiting, work| {
        // Where an objective allows a longer queue, another tenant's prompt can wait in it too.
        let due_at = it.due_at.min(now + it.work.mul_f64(forecast.pace) + QUEUE_WAIT_MAX);
        let kept = due_at.saturating_sub(now + SHORT_DUE_IN).mul_f64(part_kept);
        is_long(it) && forecast.done_at(work) + kept > it.due_at
    };

    let mut work = queue.work_of(|it| it.due_at <= new.due_at) + new.work;
    let slowed = Forecast { pace: forecast.pace / (1.0 - modest).max(0.01), ..forecast };
    let would_be_late = modest > 0.0 && !new.can_give_way() && slowed.done_at(work) > new.due_at;
    // The machine is not left idle for a tenant that may never come.
    if would_be_late || (work > new.work && is_crowded(new, work)) {
        return true;
    }
    // One long prompt does not get its own tenant's short ones refused.
    let own_later = later().filter(|it| it.account == new.account).map(|it| it.work.as_secs_f64());
    excess > per_second(own_later.sum()) * forecast.pace
        && later().any(|it| {
            work += it.work;
            is_crowded(&it, work)
        })
}
