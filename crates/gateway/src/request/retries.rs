//! A request's refusals and faults since its last token, and so when and where it may try again.
//!
//! They slow its retries, so that a fault cannot become a storm.

use std::mem;
use std::time::Duration;

use crate::router::Route;

const FAULT_BACKOFF: Duration = Duration::from_millis(50);

/// An attempt is making progress for this long after it has said so.
const PROGRESS_LIFETIME: Duration = Duration::from_millis(500);

/// A prompt that would be late on a worker now would be late there later too, and each try costs a
/// reservation. In overload it has one.
const PROMPT_REFUSALS_MAX: u32 = 3;

/// After this many refusals in a row, a request waits before it asks again.
const REFUSALS_IN_A_ROW_MAX: u32 = 3;
const REFUSED_BACKOFF: Duration = Duration::from_millis(20);

/// A batch stream may be paused for hours. It waits this long after each refusal, which is soon enough
/// for workers to go on saving room for it.
const PAUSED_BACKOFF: Duration = Duration::from_millis(100);

/// A stream asks its favourite workers this often, over about 100 ms. They usually have room by then,
/// and the one with the most room may be wanted for prompts.
const FAVOURITES_REFUSALS_MAX: u32 = 12;

/// For so long a preempted stream takes only free pages. By then its tenant may be the one that is under its share.
const PREEMPTS_NOBODY_FOR: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Retries {
    not_before: Duration,
    refusals: Refusals,
    faults: Faults,
    progressed_at: Option<Duration>,
    /// When a token came that was allowed to be late.
    excused_token_at: Option<Duration>,
    /// At any time in its life.
    has_failed_a_check: bool,
    preempted_at: Option<Duration>,
}

#[derive(Default)]
struct Refusals {
    count: u32,
    of_prompt: u32,
    of_stream: u32,
    /// A worker has refused it whose pool holds only a few such requests.
    needs_much_of_a_pool: bool,
    /// When a worker last said that it will have pages once some prompts have ended.
    owed_room_at: Option<Duration>,
}

#[derive(Default)]
struct Faults {
    count: u32,
    since: Option<Duration>,
    /// The furthest that its answer has been seen to have got.
    at_position: usize,
    route: Option<Route>,
    /// One has met it while its prefix was on its way to prefill.
    has_failed_a_fetch: bool,
    /// It was in mid-answer, so its client is waiting for its pages to be computed again.
    has_lost_its_worker: bool,
}

impl Retries {
    /// Whether its backoff is over.
    pub(super) fn is_due(&self, now: Duration) -> bool {
        now >= self.not_before
    }

    pub(super) fn wait_until(&mut self, time: Duration) {
        self.not_before = time;
    }

    /// A stream has begun, so its troubles are forgotten.
    pub(super) fn succeeded(&mut self) {
        *self = Self { has_failed_a_check: self.has_failed_a_check, ..Self::default() };
    }

    /// The time since the attempt last said so was no trouble.
    pub(super) fn progressed(&mut self, now: Duration) {
        if let (Some(before), Some(since)) =
            (self.progressed_at.replace(now), &mut self.faults.since)
        {
            *since += now - before.max(*since);
        }
    }

    /// It waits for room, memory or its tenant's limit. That is no trouble, however long it takes.
    pub(super) fn paused(&mut self) {
        self.faults.since = None;
    }

    pub(super) fn preempted(&mut self, now: Duration) {
        self.preempted_at.get_or_insert(now);
    }

    /// How long ago it was preempted, if it has had no stream since.
    pub(super) fn preempted_for(&self, now: Duration) -> Option<Duration> {
        self.preempted_at.map(|at| now - at)
    }

    pub(super) fn was_just_preempted(&self, now: Duration) -> bool {
        self.preempted_for(now).is_some_and(|it| it < PREEMPTS_NOBODY_FOR)
    }

    pub(super) fn is_progressing(&self, now: Duration) -> bool {
        self.progressed_at.is_some_and(|at| now - at < PROGRESS_LIFETIME)
    }

    pub(super) fn has_progressed_since(&self, time: Duration) -> bool {
        self.progressed_at >= Some(time)
    }

    pub(super) fn excuse_token(&mut self, now: Duration) {
        self.excused_token_at = Some(now);
    }

    pub(super) fn excused_token_at(&self) -> Option<Duration> {
        self.excused_token_at
    }
}

/// Refusals.
impl Retries {
    /// Counts a refusal, and backs off after every few. `is_paused`: it is batch work in mid-answer.
    pub(super) fn refused(&mut self, now: Duration, is_paused: bool) {
        self.paused();
        self.refusals.count += 1;
        if is_paused {
            self.not_before = now + PAUSED_BACKOFF;
        } else if self.refusals.count.is_multiple_of(REFUSALS_IN_A_ROW_MAX) {
            self.not_before = now + REFUSED_BACKOFF;
        }
    }

    pub(super) fn was_refused(&self) -> bool {
        self.refusals.count > 0
    }

    pub(super) fn prompt_refused(&mut self) {
        self.refusals.of_prompt += 1;
    }

    pub(super) fn was_prompt_refused(&self) -> bool {
        self.refusals.of_prompt > 0
    }

    pub(super) fn prompt_tries_left(&self, is_shedding: bool) -> u32 {
        let tries = if is_shedding { 1 } else { PROMPT_REFUSALS_MAX };
        tries.saturating_sub(self.refusals.of_prompt)
    }

    /// Its new clients have been told busy. Any others get all their tries again, after a pause.
    pub(super) fn begin_again(&mut self, now: Duration) {
        self.refusals.of_prompt = 0;
        self.not_before = now + REFUSED_BACKOFF * REFUSALS_IN_A_ROW_MAX;
    }

    pub(super) fn stream_refused(&mut self, needs_much_of_a_pool: bool) {
        self.refusals.of_stream += 1;
        self.refusals.needs_much_of_a_pool = needs_much_of_a_pool;
    }

    pub(super) fn needs_much_of_a_pool(&self) -> bool {
        self.refusals.needs_much_of_a_pool
    }

    /// Whether it should look beyond its favourite decodes. One that is owed room must keep asking
    /// where it was, or its claim lapses.
    pub(super) fn is_often_refused(&self) -> bool {
        self.refusals.of_stream >= FAVOURITES_REFUSALS_MAX && self.refusals.owed_room_at.is_none()
    }

    pub(super) fn room_promised(&mut self, now: Duration) {
        self.refusals.owed_room_at = Some(now);
    }

    pub(super) fn owed_room_at(&self) -> Option<Duration> {
        self.refusals.owed_room_at
    }

    /// Whether pages should soon be free for it.
    pub(super) fn expects_room(&self) -> bool {
        self.refusals.owed_room_at.is_some()
    }
}

/// Faults.
impl Retries {
    /// Counts a fault, and backs off: not at all the first time, then 50 ms, and doubling up to 0.8 s.
    pub(super) fn faulted(&mut self, now: Duration) {
        self.not_before = now + FAULT_BACKOFF * ((1 << self.faults.count.min(5)) / 2);
        self.faults.count += 1;
        self.progressed_at = None;
    }

    pub(super) fn faults(&self) -> u32 {
        self.faults.count
    }

    /// For how long its answer has been stuck at that position. It counts from the first such question.
    pub(super) fn troubled_for(&mut self, now: Duration, position: usize) -> Duration {
        let faults = &mut self.faults;
        // Tokens count wherever they came from, and a log from elsewhere brings some with no worker.
        if position > faults.at_position {
            (faults.since, faults.at_position) = (None, position);
        }
        now - *faults.since.get_or_insert(now)
    }

    pub(super) fn transfer_failed(&mut self, route: Route, may_be_fetching: bool) {
        self.faults.route = Some(route);
        self.faults.has_failed_a_fetch |= may_be_fetching;
    }

    /// Keeps the next attempt off that route, unless it is avoiding another.
    pub(super) fn avoid(&mut self, route: Route) {
        self.faults.route.get_or_insert(route);
    }

    pub(super) fn route_to_avoid(&self) -> Option<Route> {
        self.faults.route
    }

    pub(super) fn may_fetch(&self) -> bool {
        !self.faults.has_failed_a_fetch
    }

    pub(super) fn worker_lost(&mut self) {
        self.faults.has_lost_its_worker = true;
    }

    pub(super) fn has_lost_its_worker(&self) -> bool {
        self.faults.has_lost_its_worker
    }

    /// Takes the one retry that follows a failed check of a page. False if it has had that.
    pub(super) fn take_retry_after_check(&mut self) -> bool {
        !mem::replace(&mut self.has_failed_a_check, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The backoff in milliseconds after each of seven such events, a second apart.
    fn backoffs(event: impl Fn(&mut Retries, Duration)) -> [u128; 7] {
        let mut retries = Retries::default();
        [0, 1, 2, 3, 4, 5, 6].map(Duration::from_secs).map(|now| {
            event(&mut retries, now);
            retries.not_before.saturating_sub(now).as_millis()
        })
    }

    #[test]
    fn each_kind_of_trouble_has_its_own_backoff() {
        assert_eq!(backoffs(Retries::faulted), [0, 50, 100, 200, 400, 800, 800]);
        assert_eq!(backoffs(|it, now| it.refused(now, false)), [0, 0, 20, 0, 0, 20, 0]);
        assert_eq!(backoffs(|it, now| it.refused(now, true)), [100; 7]);
    }

    #[test]
    fn the_time_in_which_an_attempt_makes_progress_is_no_trouble() {
        let (mut retries, at) = (Retries::default(), Duration::from_secs);
        retries.troubled_for(at(0), 1);
        (2..=70).for_each(|second| retries.progressed(at(second)));
        retries.faulted(at(71));
        retries.progressed(at(75));
        assert_eq!(retries.troubled_for(at(75), 1), at(7));
    }

    #[test]
    fn a_token_does_not_restore_the_retry_after_a_check() {
        let mut retries = Retries::default();
        assert!(retries.take_retry_after_check());
        assert!(!retries.take_retry_after_check());
        retries.succeeded();
        assert!(!retries.take_retry_after_check());
    }
}
