//! When a NIC is given up. It answers pings on a thread that moves no bytes, so busy is not silent.

use std::time::Duration;

use baton_transport::verbs::Command;

use crate::outbox::{Action, Outbox};

/// A quiet NIC is pinged, and replaced if it still says nothing.
const PING_AFTER: Duration = Duration::from_millis(100);
const SILENCE_MAX: Duration = Duration::from_millis(350);

/// A starved machine can take longer than that to start one. So each replacement gets twice as long
/// for its first answer as the last had, up to this.
const FIRST_SILENCE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Watchdog {
    state: State,
    silence_max: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Quiet { since: Duration },
    Pinged { at: Duration },
    BeingReplaced,
}

impl Watchdog {
    pub(crate) fn new() -> Self {
        Self { state: State::Quiet { since: Duration::ZERO }, silence_max: SILENCE_MAX }
    }

    pub(crate) fn heard(&mut self, now: Duration) {
        if !self.is_replacing() {
            *self = Self { state: State::Quiet { since: now }, silence_max: SILENCE_MAX };
        }
    }

    /// The NIC's silence counts from now.
    pub(crate) fn excuse(&mut self, now: Duration) {
        if !self.is_replacing() {
            self.state = State::Quiet { since: now };
        }
    }

    pub(crate) fn replaced(&mut self, now: Duration) {
        self.state = State::Quiet { since: now };
    }

    pub(crate) fn is_replacing(&self) -> bool {
        self.state == State::BeingReplaced
    }

    pub(crate) fn due_at(&self) -> Option<Duration> {
        match self.state {
            State::Quiet { since } => Some(since + PING_AFTER),
            State::Pinged { at } => Some(at + self.silence_max),
            State::BeingReplaced => None,
        }
    }

    pub(crate) fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        let Some(due) = self.due_at().filter(|&due| due <= now) else { return };
        // If this process was frozen, the NIC's answer may be waiting unread.
        let overslept = now - due > PING_AFTER;
        if matches!(self.state, State::Pinged { .. }) && !overslept {
            self.state = State::BeingReplaced;
            self.silence_max = FIRST_SILENCE_MAX.min(2 * self.silence_max);
            outbox.actions.push_back(Action::ReplaceNic);
        } else {
            self.state = State::Pinged { at: now };
            outbox.actions.push_back(Action::Nic(Command::Ping));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nic_that_is_slow_to_start_is_not_replaced_for_ever() {
        let mut watchdog = Watchdog::new();
        let life_ms = |watchdog: &mut Watchdog| {
            let mut now = Duration::ZERO;
            watchdog.replaced(now);
            while let Some(due) = watchdog.due_at() {
                now = due;
                watchdog.tick(now, &mut Outbox::default());
            }
            now.as_millis()
        };
        assert_eq!([(); 6].map(|()| life_ms(&mut watchdog)), [450, 800, 1500, 2900, 5100, 5100]);
        watchdog.replaced(Duration::ZERO);
        watchdog.heard(Duration::ZERO);
        assert_eq!(life_ms(&mut watchdog), 450);
    }
}
