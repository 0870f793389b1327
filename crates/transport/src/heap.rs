//! Gives freed memory back to the kernel.
//!
//! glibc keeps whatever is freed below the last block in use. Left alone, a process stays as large
//! as its worst moment, such as a NIC holding writes or a gateway moving a dead node's streams, and
//! the longer it runs, the worse that moment is.

#![allow(unsafe_code)]

use std::fs;
use std::time::{Duration, Instant};

use rustix::param::page_size;
use tokio::runtime::Handle;

/// Nothing else runs during a trim, so a large heap is trimmed less often than a small one.
const REST_PER_TRIM: u32 = 1000;
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(10);

/// Trimming a larger heap can take 100 ms, so it waits until the thread has little else to do.
const SMALL_HEAP_BYTES_MAX: usize = 128 << 20;
const QUIET_LOAD_MAX: f32 = 0.2;

/// Never returns. Every node's process runs this.
pub async fn keep_trimmed() {
    let runtime = Handle::current().metrics();
    let mut rest = REST_MIN;
    loop {
        let busy_before = runtime.worker_total_busy_duration(0);
        tokio::time::sleep(rest).await;
        let load = (runtime.worker_total_busy_duration(0) - busy_before).div_duration_f32(rest);
        rest = REST_MAX;
        if load <= QUIET_LOAD_MAX || heap_bytes().is_none_or(|it| it <= SMALL_HEAP_BYTES_MAX) {
            let began = Instant::now();
            trim();
            rest = (began.elapsed() * REST_PER_TRIM).clamp(REST_MIN, REST_MAX);
        }
    }
}

/// What is resident, less what is shared.
fn heap_bytes() -> Option<usize> {
    let statm = fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = statm.split(' ').skip(1).map_while(|field| field.parse::<usize>().ok());
    Some(pages.next()?.saturating_sub(pages.next()?) * page_size())
}

/// Other C libraries have no such call.
fn trim() {
    // SAFETY: it takes the allocator's own locks, and touches only memory that has been freed.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
