//! Whether the cache must be kept for interactive conversations.
//!
//! Batch prompts would push their pages out between two turns. So beside conversations that are too long
//! to compute again in passing, the pages of batch requests are spare, and are evicted first. That costs
//! batch work most of its own hits, which is why it is not always so.

use std::time::Duration;

use baton_protocol::Class;

/// Its passes take 400 ms with nothing cached.
pub(crate) const LONG_FROM_TOKENS: usize = 40_000;
const NEXT_TURN_EXPECTED_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Conversations {
    expected_until: Duration,
}

impl Conversations {
    pub(crate) fn note_turn(&mut self, now: Duration, class: Class, tokens: usize) {
        if class == Class::Interactive && tokens >= LONG_FROM_TOKENS {
            self.expected_until = now + NEXT_TURN_EXPECTED_FOR;
        }
    }

    /// Whether the pages of that class are to be evicted first.
    pub(crate) fn outrank(&self, now: Duration, class: Class) -> bool {
        class.is_batch() && now < self.expected_until
    }
}
