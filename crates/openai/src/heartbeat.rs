//! Keeps a stream from being silent, which a proxy or a client would take for its death.
//!
//! A stream has nothing to send while its reasoning is hidden, its text waits for a verdict, or its
//! worker is being replaced.

use std::mem;
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep};

/// Clients of server-sent events ignore it.
pub(crate) const COMMENT: &[u8] = b": ping\n\n";

/// A comment follows a whole period with no write, so no silence lasts two. A token resets no timer.
const PERIOD: Duration = Duration::from_secs(4);

pub(crate) struct Heartbeat {
    period: Pin<Box<Sleep>>,
    has_written: bool,
}

impl Heartbeat {
    pub(crate) fn new() -> Self {
        Self { period: Box::pin(sleep(PERIOD)), has_written: false }
    }

    pub(crate) fn note_write(&mut self) {
        self.has_written = true;
    }

    /// Whether to send a comment now. If not, the task is woken when the period ends.
    pub(crate) fn is_due(&mut self, context: &mut Context<'_>) -> bool {
        while self.period.as_mut().poll(context).is_ready() {
            self.period.as_mut().reset(Instant::now() + PERIOD);
            if !mem::take(&mut self.has_written) {
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_comment_follows_a_silence_of_four_to_eight_seconds() {
        let mut heartbeat = Heartbeat::new();
        for (has_written, seconds) in [(true, 8), (false, 4), (true, 8)] {
            let began = Instant::now();
            if has_written {
                heartbeat.note_write();
            }
            poll_fn(
                |context| if heartbeat.is_due(context) { Poll::Ready(()) } else { Poll::Pending },
            )
            .await;
            assert_eq!(began.elapsed().as_secs(), seconds);
        }
    }
}
