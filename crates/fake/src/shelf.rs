//! Pages that are ready for another worker to pull, and the handles that say where they are.
//!
//! A sidecar holds nothing for anyone who has not asked. But its pool is busy with requests here, and
//! evicts spare pages at once. So staged pages stay pinned for the moment that an ask takes to come.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_pool::{Live, Pool};
use baton_protocol::Promise;

const WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Shelf {
    /// Where this node's sidecar takes calls.
    pub(crate) address: Arc<str>,
    first_promise: u64,
    next_promise: u64,
    /// Oldest first, each with when it is let go.
    staged: VecDeque<(Promise, Live, Duration)>,
}

/// The promise and the address in a handle.
pub fn read_handle(handle: &str) -> Option<(Promise, &str)> {
    let (promise, address) = handle.split_once(' ')?;
    Some((Promise(promise.parse().ok()?), address))
}

impl Shelf {
    /// Promises start from `random`, so that none is taken for an earlier incarnation's.
    pub(crate) fn new(address: Arc<str>, random: u64) -> Self {
        let first_promise = random / 2;
        Self { address, first_promise, next_promise: first_promise, staged: VecDeque::new() }
    }

    pub(crate) fn promise(&mut self) -> Promise {
        self.next_promise += 1;
        Promise(self.next_promise - 1)
    }

    pub(crate) fn has_made(&self, Promise(number): Promise) -> bool {
        (self.first_promise..self.next_promise).contains(&number)
    }

    pub(crate) fn handle(&self, Promise(number): Promise) -> Arc<str> {
        format!("{number} {}", self.address).into()
    }

    pub(crate) fn put(&mut self, now: Duration, promise: Promise, pins: Live) {
        self.staged.push_back((promise, pins, now + WAIT_MAX));
    }

    pub(crate) fn take(&mut self, promise: Promise) -> Live {
        let place = self.staged.iter().position(|it| it.0 == promise);
        place.and_then(|it| self.staged.remove(it)).map(|it| it.1).unwrap_or_default()
    }

    pub(crate) fn expire(&mut self, now: Duration, pool: &mut Pool) {
        while let Some((_, pins, _)) = self.staged.pop_front_if(|it| it.2 <= now) {
            pool.release(pins);
        }
    }

    pub(crate) fn wake_at(&self) -> Option<Duration> {
        self.staged.front().map(|it| it.2)
    }
}
