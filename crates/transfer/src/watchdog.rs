//! When a NIC is given up. It answers pings on a thread that moves no bytes, so busy is not silent.

use std::time::Duration;

use baton_transport::verbs::Command;

use crate::outbox::{Action, Outbox};

/// A quiet NIC is pinged, and replaced if it still says nothing.
const PING_AFTER: Duration = Duration::from_millis(100);
const SILENCE_MAX: Duration = Duration::from_millis(350);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Watchdog {
    Heard { at: Duration },
    Pinged { at: Duration },
    BeingReplaced,
}

impl Watchdog {
    pub(crate) fn heard(&mut self, now: Duration) {
        if *self != Self::BeingReplaced {
            *self = Self::Heard { at: now };
        }
    }

    pub(crate) fn due_at(self) -> Option<Duration> {
        match self {
            Self::Heard { at } => Some(at + PING_AFTER),
            Self::Pinged { at } => Some(at + SILENCE_MAX),
            Self::BeingReplaced => None,
        }
    }

    pub(crate) fn tick(&mut self, now: Duration, outbox: &mut Outbox) {
        let Some(due) = self.due_at().filter(|&due| due <= now) else { return };
        // If this process was frozen, the NIC's answer may be waiting unread.
        let overslept = now - due > PING_AFTER;
        if matches!(self, Self::Pinged { .. }) && !overslept {
            *self = Self::BeingReplaced;
            outbox.actions.push_back(Action::ReplaceNic);
        } else {
            *self = Self::Pinged { at: now };
            outbox.actions.push_back(Action::Nic(Command::Ping));
        }
    }
}
