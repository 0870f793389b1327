//! From tokens to text.
//!
//! A token may end inside a UTF-8 character. Its text then waits for the next token, all of it, so
//! that every piece of text ends where a token does. A client that resumes after any piece gets
//! exactly the rest. Bytes that are not UTF-8 become U+FFFD.
//!
//! A token that may hold the start of a `stop` string waits likewise. So no match straddles a place
//! where a client can resume, and the matcher needs none of the text before it.

use std::cell::RefCell;

use baton_gateway::{StopMatcher, Tail};
use baton_protocol::{TokenId, Vocabulary};

thread_local! {
    /// Shared, because a buffer for each stream would be one more cache miss for each token.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Detokenizer {
    /// The text of tokens that ended inside a character.
    held: Vec<u8>,
    holdback: Option<Box<Holdback>>,
}

/// The tokens that wait, in an answer that has `stop` strings.
struct Holdback {
    matcher: StopMatcher,
    tokens: Vec<TokenId>,
    /// Where each one ends in `text`.
    ends: Vec<usize>,
    text: Vec<u8>,
    tail: Tail,
}

impl Detokenizer {
    pub(crate) fn new(stop: Option<StopMatcher>) -> Self {
        let holdback = stop.map(|matcher| {
            let (tokens, ends, text) = Default::default();
            Box::new(Holdback { matcher, tokens, ends, text, tail: Tail::Partial(0) })
        });
        Self { held: Vec::new(), holdback }
    }

    /// Takes tokens until their text has about `bytes` bytes, and returns how many. Calls `emit` with
    /// the tokens that the client's place moves past, and with their text unless it is empty or must wait.
    /// `is_last`: no tokens come after these, and once they are all taken it is ready for another answer.
    pub(crate) fn decode(
        &mut self,
        vocabulary: &dyn Vocabulary,
        tokens: &[TokenId],
        is_last: bool,
        bytes: usize,
        emit: impl FnOnce(&[TokenId], Option<&str>),
    ) -> usize {
        if let Some(holdback) = &mut self.holdback {
            return holdback.decode(tokens, is_last, bytes, emit);
        }
        SCRATCH.with_borrow_mut(|text| {
            text.clear();
            text.append(&mut self.held);
            let mut taken = 0;
            // The count is bounded too, because tokens may have no text.
            for &token in tokens.iter().take(bytes) {
                vocabulary.decode(token, text);
                taken += 1;
                if text.len() >= bytes && !ends_inside_character(text) {
                    break;
                }
            }
            if ends_inside_character(text) && !(is_last && taken == tokens.len()) {
                self.held.append(text);
            }
            let text = String::from_utf8_lossy(text);
            emit(&tokens[..taken], Some(&*text).filter(|text| !text.is_empty()));
            taken
        })
    }
}

impl Holdback {
    #[inline(never)]
    fn decode(
        &mut self,
        tokens: &[TokenId],
        is_last: bool,
        bytes: usize,
        emit: impl FnOnce(&[TokenId], Option<&str>),
    ) -> usize {
        let (enough, mut taken) = (self.text.len() + bytes, 0);
        while taken < tokens.len().min(bytes) && self.text.len() < enough {
            let (text, tail) = self.matcher.push(tokens[taken]);
            self.text.extend_from_slice(text);
            self.tokens.push(tokens[taken]);
            self.ends.push(self.text.len());
            (self.tail, taken) = (tail, taken + 1);
        }

        let has_ended = is_last && taken == tokens.len();
        let clear = match self.tail {
            Tail::Partial(_) if has_ended => self.text.len(),
            Tail::Partial(bytes) | Tail::Match(bytes) => self.text.len() - bytes,
        };
        let may_leave =
            |&end: &usize| has_ended || (end <= clear && !ends_inside_character(&self.text[..end]));
        if let Some(last) = self.ends.iter().rposition(may_leave) {
            let end = self.ends[last];
            let text = String::from_utf8_lossy(&self.text[..end.min(clear)]);
            emit(&self.tokens[..=last], Some(&*text).filter(|text| !text.is_empty()));
            self.text.drain(..end);
            self.tokens.drain(..=last);
            self.ends.drain(..=last);
            self.ends.iter_mut().for_each(|later| *later -= end);
        }
        if has_ended {
            self.matcher.restart_after(&[]);
            self.tail = Tail::Partial(0);
        }
        taken
    }
}

fn ends_inside_character(text: &[u8]) -> bool {
    let is_start = |byte: &u8| byte & 0xc0 != 0x80;
    let tail = &text[text.len().saturating_sub(3)..];
    let last = tail.iter().rposition(is_start).map_or(&[][..], |start| &tail[start..]);
    !last.is_ascii() && str::from_utf8(last).is_err_and(|error| error.error_len().is_none())
}
