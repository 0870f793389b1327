//! Writes an answer's log-probabilities and ids, and its prompt's, with the tokens' texts that vLLM would give them.
//!
//! Their JSON is ten times their size, and may be many megabytes. So it is never held: a writer
//! leaves a [`Placeholder`] in its output, which is filled in as the connection has room.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::{Logprob, TokenId, Vocabulary};
use serde::{Deserialize, Serialize};

use super::Extras;

/// What a request asks for.
#[derive(Clone)]
pub(crate) struct WantedLogprobs {
    /// How many each token has in the log, and how many of those a client is shown as its likeliest.
    pub(crate) per_token: u8,
    pub(crate) top: u8,
    /// Their names, by their ids.
    pub(crate) special_tokens: Arc<BTreeMap<u32, String>>,
}

/// Those of one choice. Its indexes count the tokens of [`Extras::prompt`], and then the answer's.
#[derive(Clone)]
pub(crate) struct LogprobTable {
    /// With none for each token, it has only ids and scores.
    wanted: WantedLogprobs,
    pub(crate) extras: Arc<Extras>,
    vocabulary: Arc<dyn Vocabulary>,
    /// The answer's, as far as their text has been parsed.
    tokens: Vec<TokenId>,
    /// The prompt's scores come first.
    entries: Vec<Logprob>,
    /// How many characters come before each token that is listed, and before the next.
    offsets: Vec<u32>,
    /// Events have been given the tokens before this one.
    taken: usize,
}

/// Stands for the items of a JSON list, one for each of those tokens.
#[derive(Deserialize, Serialize)]
pub(crate) struct Placeholder {
    pub(crate) choice: usize,
    pub(crate) list: List,
    pub(crate) tokens: Range<usize>,
}

/// The `logprobs` of a chat and of a response have the first, and a completion's the next four.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) enum List {
    Entries,
    Tokens,
    Values,
    Likeliest,
    Offsets,
    Ids,
    /// `prompt_logprobs`.
    Scores,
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
    /// It takes a while if the prompt is listed.
    pub(crate) fn new(
        wanted: WantedLogprobs,
        extras: Extras,
        vocabulary: Arc<dyn Vocabulary>,
    ) -> Self {
        let taken = if extras.lists_prompt { 0 } else { extras.prompt.len() };
        let (extras, tokens, entries) = (Arc::new(extras), Vec::new(), Vec::new());
        let mut table =
            Self { wanted, extras, vocabulary, tokens, entries, offsets: vec![0], taken };
        table.measure(taken);
        table
    }

    pub(super) fn has_logprobs(&self) -> bool {
        self.wanted.per_token > 0
    }

    pub(crate) fn extend(&mut self, entries: &[Logprob]) {
        self.entries.extend_from_slice(entries);
    }

    /// The text of these tokens has been parsed.
    pub(crate) fn advance(&mut self, tokens: &[TokenId]) {
        let first = self.end();
        self.tokens.extend_from_slice(tokens);
        self.measure(first);
    }

    /// Whether it has the entries of its prompt, and of every token that has been parsed.
    pub(crate) fn is_whole(&self) -> bool {
        let of_tokens = self.tokens.len() * usize::from(self.wanted.per_token);
        self.entries.len() >= self.extras.score_count() + of_tokens
    }

    /// The tokens that have been parsed since the last call. The first call has the prompt's too, if they are listed.
    pub(crate) fn take(&mut self) -> Range<usize> {
        let end = self.end();
        std::mem::replace(&mut self.taken, end)..end
    }

    /// Those of these tokens that are the answer's.
    pub(super) fn own(&self, tokens: Range<usize>) -> Range<usize> {
        tokens.start.max(self.extras.prompt.len())..tokens.end
    }

    /// Those of these tokens whose log-probabilities are shown.
    pub(super) fn listed(&self, tokens: Range<usize>) -> Range<usize> {
        tokens.start..if self.extras.hides_answer { self.extras.prompt.len() } else { tokens.end }
    }

    /// The one of the client's own that has ended the answer, if one has.
    pub(super) fn stop_token(&self) -> Option<TokenId> {
        let last = self.tokens.last()?;
        self.extras.stop_tokens.iter().copied().find(|it| it.as_stop() == *last)
    }

    /// Writes a list's item for the token at that index.
    pub(crate) fn write(&self, list: List, index: usize, bytes: &mut Vec<u8>) {
        let (row, top) = (self.row(index), usize::from(self.wanted.top));
        let name = |it: &Logprob| self.name(index, it.token);
        let begin_entry = |it: &Logprob, text: String, bytes: &mut Vec<u8>| {
            write_json(r#"{"token":"#, &name(it), bytes);
            write_json(r#","logprob":"#, &f64::from(it.value), bytes);
            write_json(r#","bytes":"#, text.as_bytes(), bytes);
        };
        match list {
            List::Ids => write_json("", &self.token(index), bytes),
            List::Tokens => write_json("", &self.name(index, self.token(index)), bytes),
            List::Offsets => {
                _ = write!(
                    bytes,
                    "{}",
                    self.offsets[self.offsets.len() - 1 - (self.end() - index)]
                );
            }
            // Nothing comes before a prompt's first token.
            _ if row.is_empty() => bytes.extend_from_slice(b"null"),
            List::Entries => {
                begin_entry(&row[0], self.text(index, row[0].token), bytes);
                bytes.extend_from_slice(br#","top_logprobs":["#);
                for (rank, it) in row[..top].iter().enumerate() {
                    begin_entry(it, name(it), bytes);
                    bytes.extend_from_slice(if rank + 1 < top { b"}," } else { b"}" });
                }
                bytes.extend_from_slice(b"]}");
            }
            List::Values => write_json("", &f64::from(row[0].value), bytes),
            List::Likeliest => {
                // The token that was drawn is one more, unless it is among them.
                let is_among = row.get(top).is_none_or(|it| top > 0 && it.value <= row[0].value);
                for (rank, it) in row.iter().take(top + usize::from(!is_among)).enumerate() {
                    write_json(if rank == 0 { "{" } else { "," }, &name(it), bytes);
                    write_json(":", &f64::from(it.value), bytes);
                }
                bytes.push(b'}');
            }
            List::Scores => {
                let scores = self.scores(index);
                for (place, it) in row.iter().enumerate() {
                    let rank = (1..).zip(&scores[1..]).find(|(_, other)| other.token == it.token);
                    let rank = rank.map_or(scores[0].token.0, |it| it.0);
                    write_json(if place == 0 { "{" } else { "," }, &it.token.0.to_string(), bytes);
                    write_json(r#":{"logprob":"#, &f64::from(it.value), bytes);
                    write_json(r#","rank":"#, &rank, bytes);
                    write_json(r#","decoded_token":"#, &self.text(index, it.token), bytes);
                    bytes.push(b'}');
                }
                bytes.push(b'}');
            }
        }
    }

    fn end(&self) -> usize {
        self.extras.prompt.len() + self.tokens.len()
    }

    fn token(&self, index: usize) -> TokenId {
        let prompt = &self.extras.prompt;
        prompt.get(index).unwrap_or_else(|| &self.tokens[index - prompt.len()]).unmarked()
    }

    /// Adds the offsets that follow the tokens from that index on.
    fn measure(&mut self, first: usize) {
        for index in if self.has_logprobs() { first..self.end() } else { 0..0 } {
            let length = self.name(index, self.token(index)).chars().count() as u32;
            self.offsets.push(self.offsets[self.offsets.len() - 1] + length);
        }
    }

    /// Those of a prompt's token, as in [`baton_protocol::Reply::Scored`].
    fn scores(&self, index: usize) -> &[Logprob] {
        let (Some(top), Some(before)) = (self.extras.scores, index.checked_sub(1)) else {
            return &[];
        };
        let length = usize::from(top) + 1;
        self.entries.get(before * length..(before + 1) * length).unwrap_or_default()
    }

    /// A token's own, and then those of the likeliest others.
    fn row(&self, index: usize) -> Cow<'_, [Logprob]> {
        if let Some(index) = index.checked_sub(self.extras.prompt.len()) {
            let length = usize::from(self.wanted.per_token);
            return self.entries[self.extras.score_count() + index * length..][..length].into();
        }
        let (token, scores) = (self.token(index), self.scores(index));
        let own = scores.first().map(|&it| Logprob { token, ..it });
        own.into_iter()
            .chain(scores.iter().skip(1).copied().filter(|it| it.token != token))
            .collect()
    }

    fn name(&self, index: usize, token: TokenId) -> String {
        if self.extras.names_by_id {
            format!("token_id:{}", token.0)
        } else {
            self.text(index, token)
        }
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
            let earlier = (0..index).rev().map(|it| self.bytes(self.token(it)));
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
