//! The gateways that call a worker, and its drain, which lasts for as long as they may need its logs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{
    CHECK_IN_INTERVAL, Call, CallerId, LOG_LIFETIME, NodeId, RESUME_WINDOW, Reply,
};

/// A gateway that runs pings a worker that has been quiet for much less.
const QUIET_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Gateways {
    /// Each with when it was last sent a reply, if the worker [notes](Gateways::replied) that.
    callers: BTreeMap<CallerId, Option<Duration>>,
    /// Who each caller was when it last checked in, and when that was.
    checked_in: BTreeMap<CallerId, (NodeId, Duration)>,
    /// Those whose clients may need a log from here if they die.
    with_logs: BTreeSet<CallerId>,
    /// Those of an earlier release, which drain without saying that they leave logs here.
    reticent: BTreeSet<CallerId>,
    resumable_until: Duration,
    /// When a draining worker began to wait for a word from each of those. That proves that it has
    /// not died or frozen unseen, and so has its logs itself.
    roll_called_at: Option<Duration>,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Serving,
    /// It takes no more work, and is finishing what it has.
    Draining,
    KeepingLogs {
        until: Duration,
    },
    Drained,
}

impl Gateways {
    /// Every call comes here first.
    pub fn heard(&mut self, caller: CallerId, call: &Call) {
        if self.roll_called_at.is_some() {
            self.with_logs.remove(&caller);
        }
        match call {
            Call::Hello(_) => _ = self.callers.insert(caller, None),
            Call::Reserve(it) if it.hands_logs_over.is_none() => _ = self.reticent.insert(caller),
            Call::Goodbye => _ = self.with_logs.remove(&caller),
            Call::Detach(_) | Call::Keep(..) | Call::Park(_) => self.uses_a_log(caller),
            _ => {}
        }
    }

    pub fn replied(&mut self, now: Duration, caller: CallerId) {
        self.callers.entry(caller).and_modify(|at| *at = Some(now));
    }

    /// Those that have had no reply for a while, and have sent no ping for one. They are frozen or lost,
    /// and the kernel finds that out only on a link that has something to send.
    pub fn absent(&self, now: Duration) -> impl Iterator<Item = CallerId> {
        let is_absent = move |at: &Option<Duration>| at.is_some_and(|at| now > at + QUIET_MAX);
        self.callers.iter().filter(move |(_, at)| is_absent(at)).map(|(&caller, _)| caller)
    }

    /// Answers a [`Call::CheckIn`].
    pub fn check_in(&mut self, now: Duration, caller: CallerId, gateway: NodeId) -> Reply {
        self.checked_in.insert(caller, (gateway, now));
        self.checked_in.retain(|_, (_, at)| now < *at + 2 * CHECK_IN_INTERVAL);
        Reply::Present(self.checked_in.values().map(|&(gateway, _)| gateway).collect())
    }

    /// That gateway has begun a stream here, or is reading a log.
    pub fn uses_a_log(&mut self, caller: CallerId) {
        self.with_logs.insert(caller);
        self.roll_called_at = None;
    }

    pub fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.callers.remove(&caller);
        self.checked_in.remove(&caller);
        self.reticent.remove(&caller);
        if self.with_logs.remove(&caller) {
            self.stay_for(now, RESUME_WINDOW);
        }
    }

    /// Clients may come for their logs within that time, and no gateway will have them.
    pub fn stay_for(&mut self, now: Duration, time: Duration) {
        self.resumable_until = self.resumable_until.max(now + time.min(LOG_LIFETIME));
    }

    /// A sampled answer is running or being read. It may be retried for as long as its log lasts, which a
    /// gateway of an earlier release does not say.
    pub fn note_sampled_answer(&mut self, now: Duration) {
        if !self.reticent.is_empty() {
            self.stay_for(now, LOG_LIFETIME);
        }
    }

    /// Until then, the clients of a gateway that has hung up may come for their logs.
    pub fn resumable_until(&self) -> Duration {
        self.resumable_until
    }

    pub fn drain(&mut self, send: impl FnMut(CallerId, Reply)) {
        self.state = State::Draining;
        self.tell_all(&Reply::Draining, send);
    }

    pub fn is_draining(&self) -> bool {
        self.state != State::Serving
    }

    /// Takes a drain as far as it can go now.
    pub fn advance_drain(&mut self, now: Duration, has_work: bool, has_logs: bool) {
        self.state = match self.state {
            State::Serving => State::Serving,
            _ if has_work => State::Draining,
            _ => match has_logs.then(|| self.logs_needed_until(now)) {
                Some(until) if now < until => State::KeepingLogs { until },
                _ => State::Drained,
            },
        };
    }

    /// When [`Gateways::advance_drain`] is next due.
    pub fn wake_at(&self, has_work: bool) -> Option<Duration> {
        match self.state {
            State::Draining if !has_work => Some(Duration::ZERO),
            State::KeepingLogs { until } => Some(until),
            _ => None,
        }
    }

    pub fn is_drained(&self, has_work: bool, has_logs: bool) -> bool {
        self.is_draining() && !has_work && (!has_logs || self.state == State::Drained)
    }

    /// For a draining worker that has no work left: until when it must keep its logs, as far as is
    /// known. A gateway needs them until it has spoken since the first time that this was asked.
    fn logs_needed_until(&mut self, now: Duration) -> Duration {
        let called_at = *self.roll_called_at.get_or_insert(now);
        match self.with_logs.is_empty() {
            true => self.resumable_until,
            false => self.resumable_until.max(called_at + RESUME_WINDOW),
        }
    }

    pub fn tell_all(&self, reply: &Reply, mut send: impl FnMut(CallerId, Reply)) {
        self.callers.keys().for_each(|&caller| send(caller, reply.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(100);

    fn logs_needed_until_after(history: impl Fn(&mut Gateways, CallerId)) -> Duration {
        let (mut gateways, caller) = (Gateways::default(), CallerId(1));
        history(&mut gateways, caller);
        gateways.hang_up(NOW, caller);
        gateways.logs_needed_until(NOW)
    }

    #[test]
    fn a_drain_waits_only_for_a_gateway_that_had_a_log_here_and_said_no_goodbye() {
        assert_eq!(logs_needed_until_after(Gateways::uses_a_log), NOW + RESUME_WINDOW);
        assert_eq!(
            logs_needed_until_after(|it, caller| it.heard(caller, &Call::Ping)),
            Duration::ZERO
        );
        let leave = |gateways: &mut Gateways, caller| {
            gateways.uses_a_log(caller);
            gateways.heard(caller, &Call::Goodbye);
        };
        assert_eq!(logs_needed_until_after(leave), Duration::ZERO);
    }

    #[test]
    fn gateways_that_die_one_after_another_do_not_prolong_a_drain() {
        let mut gateways = Gateways::default();
        [1, 2].map(CallerId).into_iter().for_each(|caller| gateways.uses_a_log(caller));
        gateways.hang_up(NOW, CallerId(1));
        assert_eq!(gateways.logs_needed_until(NOW), NOW + RESUME_WINDOW);
        gateways.heard(CallerId(2), &Call::Ping);
        let later = NOW + RESUME_WINDOW / 2;
        gateways.hang_up(later, CallerId(2));
        assert_eq!(gateways.logs_needed_until(later), NOW + RESUME_WINDOW);
    }
}
