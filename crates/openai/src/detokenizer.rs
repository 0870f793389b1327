//! From tokens to text.
//!
//! A token may end inside a UTF-8 character. Its text then waits for the next token, all of it, so
//! that every piece of text ends where a token does. A client that resumes after any piece gets
//! exactly the rest. Bytes that are not UTF-8 become U+FFFD.

use std::cell::RefCell;

use baton_protocol::{TokenId, Tokenizer};

thread_local! {
    /// Shared, because a buffer for each stream would be one more cache miss for each token.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(crate) struct Detokenizer {
    /// The text of tokens that ended inside a character.
    held: Vec<u8>,
}

impl Detokenizer {
    /// Takes tokens until their text has about `bytes` bytes. Calls `emit` with the text, unless it is
    /// empty or must wait, and with how many tokens were taken. `is_last`: no tokens come after these.
    pub(crate) fn decode(
        &mut self,
        tokenizer: &dyn Tokenizer,
        tokens: &[TokenId],
        is_last: bool,
        bytes: usize,
        emit: impl FnOnce(usize, Option<&str>),
    ) {
        SCRATCH.with_borrow_mut(|text| {
            text.clear();
            text.append(&mut self.held);
            let mut taken = 0;
            // The count is bounded too, because tokens may have no text.
            for &token in tokens.iter().take(bytes) {
                tokenizer.decode(token, text);
                taken += 1;
                if text.len() >= bytes && !ends_inside_character(text) {
                    break;
                }
            }
            if ends_inside_character(text) && !(is_last && taken == tokens.len()) {
                self.held.append(text);
            }
            emit(taken, Some(&*String::from_utf8_lossy(text)).filter(|text| !text.is_empty()));
        });
    }
}

fn ends_inside_character(text: &[u8]) -> bool {
    let is_start = |byte: &u8| byte & 0xc0 != 0x80;
    let tail = &text[text.len().saturating_sub(3)..];
    let last = tail.iter().rposition(is_start).map_or(&[][..], |start| &tail[start..]);
    !last.is_ascii() && str::from_utf8(last).is_err_and(|error| error.error_len().is_none())
}
