//! Interrupt moderation for a busy thread. A wake-up costs more than most messages do, to the sender too.
//! So a thread that runs out of work sleeps out its nap before it looks at its sockets again, and takes
//! all that has come meanwhile in one go.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

thread_local! {
    static NAP: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// `None` if it is to skip its next nap.
    static WOKE_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// From now on this thread wakes at most once in that time. It never sleeps while a task can run.
pub fn set_nap(nap: Duration) {
    NAP.set(nap);
}

/// This thread has work that waits only for a look at the sockets.
pub(crate) fn skip() {
    WOKE_AT.set(None);
}

pub(crate) fn before_park() {
    if let Some(woke_at) = WOKE_AT.get() {
        thread::sleep(NAP.get().saturating_sub(woke_at.elapsed()));
    }
}

pub(crate) fn after_park() {
    WOKE_AT.set((!NAP.get().is_zero()).then(Instant::now));
}
