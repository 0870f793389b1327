//! Where bodies are parsed. A parse cannot give way, so a long one gets a thread.

use std::array;
use std::sync::Arc;

use baton_protocol::Tenant;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// A body of up to this size is parsed where it was read, which wakes no thread.
const INLINE_BYTES_MAX: usize = 64 << 10;

const THREADS_MAX: usize = 2;

/// Stochastic fair queueing: tenants are hashed to queues, and each queue has one body at a time waiting
/// for a thread. So one long prompt does not wait for another tenant's backlog.
pub(crate) struct Parsers {
    queues: [Arc<Semaphore>; 256],
    threads: Arc<Semaphore>,
}

impl Parsers {
    pub(crate) fn new() -> Self {
        let semaphore = |permits| Arc::new(Semaphore::new(permits));
        Self { queues: array::from_fn(|_| semaphore(1)), threads: semaphore(THREADS_MAX) }
    }

    /// Once it has begun, it keeps its thread and all that it holds, even if the caller stops waiting.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        tenant: Tenant,
        bytes: usize,
        parse: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if bytes <= INLINE_BYTES_MAX {
            return Some(parse());
        }
        let place = self.queues[usize::from(tenant.0[0])].clone().acquire_owned().await;
        let permits = (place, self.threads.clone().acquire_owned().await);
        spawn_blocking(move || (parse(), permits).0).await.ok()
    }
}
