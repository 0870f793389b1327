//! How a dialect writes an answer that is parsed: one that may have reasoning, calls,
//! log-probabilities or several choices.
//!
//! Its [`MessageWriter`] is given every piece of the answer, a token's at a time, even if the client
//! resumes in the middle. [`Events`] numbers what it sends, and leaves out what that client has had.
//! So a writer needs no code for resuming, as long as its events depend on nothing but the pieces.

use std::ops::Range;

use baton_gateway::Ending;
use baton_parser::Piece;

use super::logprobs::List;
use super::{Choices, Envelope, Framing, LogprobTable, Place, Placeholder};
use crate::Model;

pub trait MessageWriter: Send + Sync {
    /// Each call has an id by now. A whole answer writes nothing yet, since it may still fail.
    fn piece(&mut self, piece: Piece, events: &mut Events);

    /// A call that is open here was cut off at the answer's limit.
    fn ending(&mut self, ending: &Ending, events: &mut Events);
}

/// Takes the events of one token, or of the ending.
pub struct Events<'a> {
    pub(crate) model: &'a Model,
    pub(crate) envelope: &'a mut Envelope,
    /// What is written straight to these has no id, so a client that resumes gets it again.
    pub(crate) bytes: &'a mut Vec<u8>,
    pub(crate) choices: &'a mut Choices,
    /// The index of the one that it is for.
    pub(crate) choice: usize,
    /// That of the token's latest event, or with 0 before its first.
    pub(crate) place: Place,
    /// The client has had so many of this token's events.
    pub(crate) had: u32,
    /// How many of the answer's tokens it took to write its reasoning so far.
    pub(crate) reasoning_tokens: u32,
    /// The tokens that wrote the latest piece, if it is content and the answer has log-probabilities.
    pub(crate) content_tokens: Range<usize>,
}

impl Events<'_> {
    pub(crate) fn is_whole(&self) -> bool {
        self.envelope.framing == Framing::Whole
    }

    /// `None` if the answer shows only its tokens' text.
    pub(super) fn table(&self) -> Option<&LogprobTable> {
        self.choices.logprobs.get(self.choice)
    }

    /// The tokens that no event has listed. None, if the answer lists none.
    pub(super) fn take_tokens(&mut self) -> Range<usize> {
        self.choices.logprobs.get_mut(self.choice).map(LogprobTable::take).unwrap_or_default()
    }

    /// A JSON list for those tokens.
    pub(super) fn logprobs(&self, list: List, tokens: Range<usize>) -> Placeholder {
        Placeholder { choice: self.choice, list, tokens }
    }

    /// Sends an event with an id. `write` writes its lines, up to its JSON's closing brace, and is
    /// not called if the client has had it.
    pub(crate) fn send(&mut self, write: impl FnOnce(&Model, &Envelope, &mut Vec<u8>)) {
        self.place.event += 1;
        if self.place.event > self.had {
            self.choices.places.0[self.choice] = Some(self.place);
            self.envelope.id_line(&self.choices.places, self.bytes);
            write(self.model, self.envelope, self.bytes);
            self.envelope.id_field(&self.choices.places, self.bytes);
            self.envelope.has_begun = true;
        }
    }
}
