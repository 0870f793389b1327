//! What the engine has said that it will stage, so that an ask can come before its pages do.
//!
//! A promise is only a number. The connector makes them in rising order, so one that is above all
//! that have been heard of is still on its way here. A decode that has none makes one up, to mark
//! the pieces of a prompt that has been staged.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Promise;

/// Beyond this many, the oldest that have ended are forgotten, and with them their deadlines.
const PROMISES_MAX: usize = 4096;

/// From here on they are made up, and nothing is waited for.
const MADE_UP: Promise = Promise(1 << 63);

#[derive(Default)]
pub(crate) struct Promises {
    terms: BTreeMap<Promise, Terms>,
}

#[derive(Default)]
struct Terms {
    due_at: Option<Duration>,
    has_ended: bool,
}

impl Promises {
    /// Makes it, or gives it another deadline.
    pub(crate) fn schedule(&mut self, promise: Promise, due_at: Duration) {
        self.change(promise, |terms| terms.due_at = Some(due_at));
    }

    pub(crate) fn end(&mut self, promise: Promise) {
        self.change(promise, |terms| terms.has_ended = true);
    }

    /// Whether the engine may yet stage pages for it.
    pub(crate) fn is_pending(&self, promise: Promise) -> bool {
        let next = self.terms.range(promise..).next();
        promise < MADE_UP
            && next.is_none_or(|(&number, terms)| number == promise && !terms.has_ended)
    }

    pub(crate) fn due_at(&self, promise: Promise) -> Option<Duration> {
        if promise < MADE_UP { self.terms.get(&promise)?.due_at } else { Some(Duration::ZERO) }
    }

    fn change(&mut self, promise: Promise, change: impl FnOnce(&mut Terms)) {
        let has_ended = !self.is_pending(promise);
        change(self.terms.entry(promise).or_insert(Terms { has_ended, due_at: None }));
        if self.terms.len() > PROMISES_MAX {
            let oldest = self.terms.iter().find(|(_, terms)| terms.has_ended).map(|it| *it.0);
            self.terms.remove(&oldest.unwrap_or(promise));
        }
    }
}
