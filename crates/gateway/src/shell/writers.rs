//! The loop that uses a batch of write permits, with no task woken for each stream.

use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};

use baton_protocol::TokenId;
use rustc_hash::FxHashMap;

/// Writes the next tokens of a connection's streams, on behalf of their tasks.
pub trait Writer: Send + Sync {
    /// Begins to load what that permit's write will read, beyond the writer itself.
    fn prefetch(&self, _: TokenPermit) {}

    /// Uses these permits. If a stream has to wait for anything, it wakes that one's task instead.
    fn write(&self, permits: &[TokenPermit]);
}

/// A permit that brings only tokens.
#[derive(Clone, Copy)]
pub struct TokenPermit {
    /// The writer's own name for the stream.
    pub key: usize,
    pub first_token: TokenId,
}

/// A batch of permits, by their writers.
#[derive(Default)]
pub(super) struct Writes {
    writers: Vec<Arc<dyn Writer>>,
    /// Those of the writer at the same place. The lists are kept for the next batch.
    permits: Vec<Vec<TokenPermit>>,
    /// Each writer's place, by its address.
    places: FxHashMap<usize, usize>,
}

/// How a permit's tokens will be written.
pub(super) enum Added {
    InANewWrite,
    ToAnEarlierWrite,
}

impl Writes {
    /// `None` if the writer has gone.
    pub(super) fn add(&mut self, writer: &Weak<dyn Writer>, permit: TokenPermit) -> Option<Added> {
        match self.places.entry(writer.as_ptr().addr()) {
            Entry::Occupied(place) => {
                self.permits[*place.get()].push(permit);
                Some(Added::ToAnEarlierWrite)
            }
            Entry::Vacant(place) => {
                self.writers.push(writer.upgrade()?);
                self.permits.resize_with(self.permits.len().max(self.writers.len()), Vec::new);
                self.permits[*place.insert(self.writers.len() - 1)].push(permit);
                Some(Added::InANewWrite)
            }
        }
    }

    /// The mailboxes must not be locked.
    pub(super) fn write_all(&mut self) {
        self.writers.iter().zip(&self.permits).for_each(|(writer, it)| writer.prefetch(it[0]));
        for (writer, permits) in self.writers.drain(..).zip(&mut self.permits) {
            writer.write(permits);
            permits.clear();
        }
        self.places.clear();
    }
}
