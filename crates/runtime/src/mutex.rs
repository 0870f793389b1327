//! The lock for whatever a node's main thread shares with others.

use std::sync::{self, MutexGuard};

/// The standard library's mutex, without poisoning: a panic ends the process.
///
/// It spins briefly and then sleeps. `parking_lot`'s calls `sched_yield` up to seven times first, and
/// on a machine with no idle core each call can give away a whole time slice.
#[derive(Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    pub const fn new(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(sync::PoisonError::into_inner)
    }

    #[inline]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().ok()
    }
}
