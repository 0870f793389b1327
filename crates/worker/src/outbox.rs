//! What a worker wants done, and what its stages have counted.

use std::ops::{Deref, DerefMut};

pub(crate) use baton_transfer::{Action, Owner};

use crate::counters::Counters;

/// The stages share one queue of actions with the transfers, so that all replies keep their order.
#[derive(Default)]
pub(crate) struct Outbox {
    pub(crate) transfers: baton_transfer::Outbox,
    pub(crate) counters: Counters,
}

impl Deref for Outbox {
    type Target = baton_transfer::Outbox;

    fn deref(&self) -> &Self::Target {
        &self.transfers
    }
}

impl DerefMut for Outbox {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.transfers
    }
}
