//! Stops a gateway's writes to clients once its lease has run out.
//!
//! The state machine ends its streams well before that. But after a pause, any thread may wake first,
//! with tokens of a request whose cancel has been confirmed meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_runtime::time_since_boot;

/// Every thread that writes to clients has a clone. By default it is open.
#[derive(Clone)]
pub struct WriteFence {
    /// In nanoseconds since boot.
    closes_at: Arc<AtomicU64>,
}

impl Default for WriteFence {
    fn default() -> Self {
        Self { closes_at: Arc::new(AtomicU64::new(u64::MAX)) }
    }
}

impl WriteFence {
    /// Whether a write may begin now.
    pub fn is_open(&self) -> bool {
        (time_since_boot().as_nanos() as u64) < self.closes_at.load(Relaxed)
    }

    /// `time` counts from boot.
    pub fn close_at(&self, time: Duration) {
        let nanoseconds = u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        // Other threads read it at every write, so their caches are left alone if it has not changed.
        if self.closes_at.load(Relaxed) != nanoseconds {
            self.closes_at.store(nanoseconds, Relaxed);
        }
    }
}
