//! The beginnings of the bodies that have several choices open at this gateway.
//!
//! The ID table lets a body have only one beginning. Choices learn it here as soon as one of them has a token,
//! so that their appends do not lose to each other, and so that an unlogged body has one too.

use std::collections::hash_map::Entry;

use baton_protocol::table::Beginning;
use baton_protocol::{BodyDigest, RequestKey};
use rustc_hash::FxHashMap;

use crate::{Chat, Choices};

/// By the key of the first choice.
#[derive(Default)]
pub(crate) struct Siblings(FxHashMap<(RequestKey, BodyDigest), Body>);

#[derive(Default)]
struct Body {
    requests: usize,
    /// Of one of its choices. It may not be committed yet.
    beginning: Option<Box<Beginning>>,
}

impl Siblings {
    /// A request has been opened. It must be [removed](Self::remove).
    pub(super) fn add(&mut self, chat: &Chat) {
        if let Some(key) = key_of(chat) {
            self.0.entry(key).or_default().requests += 1;
        }
    }

    pub(super) fn remove(&mut self, chat: &Chat) {
        if let Some(Entry::Occupied(mut body)) = key_of(chat).map(|it| self.0.entry(it)) {
            body.get_mut().requests -= 1;
            if body.get().requests == 0 {
                body.remove();
            }
        }
    }

    pub(super) fn beginning(&self, chat: &Chat) -> Option<&Beginning> {
        self.0.get(&key_of(chat)?)?.beginning.as_deref()
    }

    pub(super) fn set_beginning(&mut self, chat: &Chat, beginning: &Beginning) {
        if let Some(body) = key_of(chat).and_then(|it| self.0.get_mut(&it)) {
            body.beginning = Some(Box::new(beginning.clone()));
        }
    }
}

/// `None` if it is its body's only choice.
fn key_of(chat: &Chat) -> Option<(RequestKey, BodyDigest)> {
    let first = chat.terms.first_choice.unwrap_or(chat.key);
    (chat.terms.choices != Choices::One).then_some((first, chat.body))
}
