//! Writes an answer's log-probabilities, with the tokens' texts that vLLM would give them.
//!
//! Their JSON is ten times their size, and may be many megabytes. So it is never held: a writer
//! leaves a [`Placeholder`] in its output, which is filled in as the connection has room.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::{Logprob, TokenId, Vocabulary};
use serde::{Deserialize, Serialize};

/// What a request asks for.
#[derive(Clone)]
pub(crate) struct WantedLogprobs {
    /// How many each token has in the log, and how many of those a client is shown as its likeliest.
    pub(crate) per_token: u8,
    pub(crate) top: u8,
    /// Their names, by their ids.
    pub(crate) special_tokens: Arc<BTreeMap<u32, String>>,
}

/// Those of one choice.
pub(crate) struct LogprobTable {
    wanted: WantedLogprobs,
    vocabulary: Arc<dyn Vocabulary>,
    entries: Vec<Logprob>,
    /// How many characters come before each token that has been parsed, and before the next.
    offsets: Vec<u32>,
    /// So many tokens have been given to an event.
    taken: usize,
}

/// Stands for the items of a JSON list, one for each of those tokens.
#[derive(Deserialize, Serialize)]
pub(crate) struct Placeholder {
    pub(crate) choice: usize,
    pub(crate) list: List,
    pub(crate) tokens: Range<usize>,
}

/// A chat and a response have the first. A completion has the other four.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) enum List {
    Entries,
    Tokens,
    Values,
    Likeliest,
    Offsets,
}

impl Placeholder {
    /// It comes before and after each. JSON has this byte only as an escape.
    pub(crate) const MARK: u8 = 0;
}

impl fmt::Display for Placeholder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.tokens.is_empty() {
            return formatter.write_str("[]");
        }
        let (mark, json) =
            (char::from(Self::MARK), serde_json::to_string(self).expect("it is JSON"));
        write!(formatter, "[{mark}{json}{mark}]")
    }
}

impl LogprobTable {
    pub(crate) fn new(wanted: WantedLogprobs, vocabulary: Arc<dyn Vocabulary>) -> Self {
        Self { wanted, vocabulary, entries: Vec::new(), offsets: vec![0], taken: 0 }
    }

    pub(crate) fn extend(&mut self, entries: &[Logprob]) {
        self.entries.extend_from_slice(entries);
    }

    /// The text of so many more tokens has been parsed.
    pub(crate) fn advance(&mut self, tokens: usize) {
        for index in (self.offsets.len() - 1..).take(tokens) {
            let text = self.text(index, self.row(index)[0].token);
            self.offsets.push(self.offsets[index] + text.chars().count() as u32);
        }
    }

    /// The tokens that have been parsed since the last call.
    pub(crate) fn take(&mut self) -> Range<usize> {
        let parsed = self.offsets.len() - 1;
        std::mem::replace(&mut self.taken, parsed)..parsed
    }

    /// Writes a list's item for the token at that index.
    pub(crate) fn write(&self, list: List, index: usize, bytes: &mut Vec<u8>) {
        let (row, top) = (self.row(index), usize::from(self.wanted.top));
        let text = |it: &Logprob| self.text(index, it.token);
        let begin_entry = |it: &Logprob, bytes: &mut Vec<u8>| {
            let text = text(it);
            write_json(r#"{"token":"#, &text, bytes);
            write_json(r#","logprob":"#, &f64::from(it.value), bytes);
            write_json(r#","bytes":"#, text.as_bytes(), bytes);
        };
        match list {
            List::Entries => {
                begin_entry(&row[0], bytes);
                bytes.extend_from_slice(br#","top_logprobs":["#);
                for (rank, it) in row[..top].iter().enumerate() {
                    begin_entry(it, bytes);
                    bytes.extend_from_slice(if rank + 1 < top { b"}," } else { b"}" });
                }
                bytes.extend_from_slice(b"]}");
            }
            List::Tokens => write_json("", &text(&row[0]), bytes),
            List::Values => write_json("", &f64::from(row[0].value), bytes),
            List::Likeliest => {
                // The token that was drawn is one more, unless it is among them.
                let is_among = row.get(top).is_none_or(|it| top > 0 && it.value <= row[0].value);
                for (rank, it) in row[..top + usize::from(!is_among)].iter().enumerate() {
                    write_json(if rank == 0 { "{" } else { "," }, &text(it), bytes);
                    write_json(":", &f64::from(it.value), bytes);
                }
                bytes.push(b'}');
            }
            List::Offsets => _ = write!(bytes, "{}", self.offsets[index]),
        }
    }

    fn row(&self, index: usize) -> &[Logprob] {
        let length = usize::from(self.wanted.per_token);
        &self.entries[index * length..][..length]
    }

    /// The text of a token at that index. One that ends inside a character has none, and the one
    /// that finishes the character has all of it.
    fn text(&self, index: usize, token: TokenId) -> String {
        let whole = |bytes: &[u8]| {
            let text = String::from_utf8_lossy(bytes);
            (!text.ends_with(char::REPLACEMENT_CHARACTER)).then(|| text.into_owned())
        };
        let mut bytes = self.bytes(token);
        whole(&bytes).unwrap_or_else(|| {
            let earlier = (0..index).rev().map(|it| self.bytes(self.row(it)[0].token));
            let mut unfinished =
                earlier.take(char::MAX_LEN_UTF8).take_while(|it| whole(it).is_none());
            let joined = unfinished.find_map(|before| {
                bytes.splice(..0, before);
                whole(&bytes)
            });
            joined.unwrap_or_default()
        })
    }

    fn bytes(&self, token: TokenId) -> Vec<u8> {
        let mut bytes =
            self.wanted.special_tokens.get(&token.0).cloned().unwrap_or_default().into();
        self.vocabulary.decode(token, &mut bytes);
        bytes
    }
}

fn write_json(before: &str, value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) {
    bytes.extend_from_slice(before.as_bytes());
    serde_json::to_writer(bytes, value).expect("it is JSON");
}
