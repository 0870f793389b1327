//! Troubles under which a node serves on, and which only an operator can mend.
//!
//! A warning is logged once, and is easily missed. These show in `/status` and `/metrics` while they last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Mutex;

static CURRENT: Mutex<BTreeMap<u64, String>> = Mutex::new(BTreeMap::new());

/// One thing that may go wrong. It is over when it is dropped.
pub struct Trouble(u64);

impl Default for Trouble {
    fn default() -> Self {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        Self(COUNT.fetch_add(1, Relaxed))
    }
}

impl Trouble {
    /// Returns whether that is news.
    pub fn report(&self, text: String) -> bool {
        CURRENT.lock().insert(self.0, text.clone()) != Some(text)
    }

    pub fn clear(&self) {
        CURRENT.lock().remove(&self.0);
    }

    /// All of this process's, each text once.
    pub(crate) fn all() -> BTreeSet<String> {
        CURRENT.lock().values().cloned().collect()
    }
}

impl Drop for Trouble {
    fn drop(&mut self) {
        self.clear();
    }
}
