//! Holds back the entries that a leader sends to followers beyond its quorum.
//!
//! Waking a process costs far more than an entry does. So those followers get their entries together,
//! with the next heartbeat. If one of the quorum fails, they have overtaken it by then, and take its place.
//!
//! The library also sends a follower's next entries again at each heartbeat, until it has an answer. That
//! answer waits for a disk, or behind the copies on a slow link. So most of those copies are dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::prelude::{Message, MessageType};

/// For so long after a follower has passed a proposal on, nothing is held back.
const HURRY_FOR: Duration = Duration::from_secs(2);

/// The same entries are sent the first, second, fourth time and so on, and then once in so many.
const REPEATS_PER_SEND_MAX: u32 = 32;

#[derive(Default)]
pub(super) struct Pacing {
    /// The followers that no commit needs.
    spares: Vec<u64>,
    held: Vec<Message>,
    hurries_for: Duration,
    /// By follower: the term and the index after which it was last to get entries, and how often.
    repeats: BTreeMap<u64, ((u64, u64), u32)>,
}

impl Pacing {
    /// Notes that a gateway is waiting at a follower, which can answer only what it has applied.
    pub fn hurry(&mut self) {
        self.hurries_for = HURRY_FOR;
    }

    pub fn is_hurried(&self) -> bool {
        !self.hurries_for.is_zero()
    }

    pub fn pass(&mut self, time: Duration) {
        self.hurries_for = self.hurries_for.saturating_sub(time);
    }

    /// Call it at each heartbeat.
    pub fn set_spares(&mut self, spares: Vec<u64>) {
        self.spares = spares;
    }

    pub fn retain(&mut self, keep: impl FnMut(&Message) -> bool) {
        self.held.retain(keep);
    }

    /// Sends the message or holds it. Each follower gets its messages in order.
    pub fn send(&mut self, message: Message, send: &mut impl FnMut(Message)) {
        let is_entries = message.msg_type == MessageType::MsgAppend;
        if !message.entries.is_empty() && self.is_needless_repeat(&message) {
            return;
        }
        if is_entries && !self.is_hurried() && self.spares.contains(&message.to) {
            return self.held.push(message);
        }
        self.held.extract_if(.., |it| it.to == message.to).for_each(&mut *send);
        send(message);
    }

    fn is_needless_repeat(&mut self, message: &Message) -> bool {
        let (place, (last, count)) =
            ((message.term, message.index), self.repeats.entry(message.to).or_default());
        *count = if std::mem::replace(last, place) == place { *count + 1 } else { 1 };
        !count.is_power_of_two() && *count % REPEATS_PER_SEND_MAX != 0
    }
}
