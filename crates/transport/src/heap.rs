//! Gives freed memory back to the kernel.
//!
//! glibc keeps whatever is freed below the last block in use. Left alone, a process stays as large
//! as its worst moment, such as a NIC holding writes or a gateway moving a dead node's streams, and
//! the longer it runs, the worse that moment is.

#![allow(unsafe_code)]

use std::time::{Duration, Instant};

use tokio::runtime::Handle;

/// Nothing else runs during a trim, so a large heap is trimmed less often than a small one.
const REST_PER_TRIM: u32 = 1000;
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(10);

/// A busier thread has no time for a trim, and will soon use that memory again.
const LOAD_MAX: f32 = 0.8;

/// Never returns. Every node's process runs this.
pub async fn keep_trimmed() {
    let runtime = Handle::current().metrics();
    let mut rest = REST_MIN;
    loop {
        let (rested_at, busy_before) = (Instant::now(), runtime.worker_total_busy_duration(0));
        tokio::time::sleep(rest).await;
        let (began, busy) = (Instant::now(), runtime.worker_total_busy_duration(0) - busy_before);
        rest = if busy.div_duration_f32(began - rested_at) > LOAD_MAX {
            REST_MAX
        } else {
            trim();
            (began.elapsed() * REST_PER_TRIM).clamp(REST_MIN, REST_MAX)
        };
    }
}

/// Other C libraries have no such call.
fn trim() {
    // SAFETY: it takes the allocator's own locks, and touches only memory that has been freed.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
