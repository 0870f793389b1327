//! A queue for each tenant that has work, so that none waits behind another's backlog.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use baton_protocol::Tenant;
use baton_runtime::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A queue lasts while anybody has one of its permits, or waits for one.
pub(crate) struct TenantQueues<Key = Tenant> {
    permits_each: usize,
    queues: Mutex<HashMap<Key, Weak<Semaphore>>>,
}

impl<Key: Eq + Hash> TenantQueues<Key> {
    pub(crate) fn new(permits_each: usize) -> Self {
        Self { permits_each, queues: Mutex::default() }
    }

    /// Waits for so many permits of that queue, or for all if it has fewer.
    pub(crate) async fn acquire(&self, key: Key, permits: usize) -> OwnedSemaphorePermit {
        let permits = permits.clamp(1, self.permits_each) as u32;
        self.queue_of(key).acquire_many_owned(permits).await.expect("no queue is closed")
    }

    fn queue_of(&self, key: Key) -> Arc<Semaphore> {
        let mut queues = self.queues.lock();
        if let Some(queue) = queues.get(&key).and_then(Weak::upgrade) {
            return queue;
        }
        if queues.len() == queues.capacity() {
            queues.retain(|_, it| it.strong_count() > 0);
        }
        let queue = Arc::new(Semaphore::new(self.permits_each));
        queues.insert(key, Arc::downgrade(&queue));
        queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn idle_queues_are_forgotten_and_no_other() {
        let queues = TenantQueues::new(2);
        let _held = queues.acquire(0, 2).await;
        for key in 1..10_000 {
            drop(queues.acquire(key, 1).await);
        }
        assert!(queues.queues.lock().len() < 100);
        assert_eq!(queues.queue_of(0).available_permits(), 0);
    }
}
