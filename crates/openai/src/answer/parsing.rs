//! Reads an answer's tokens as reasoning, content and calls, for its dialect to write.
//!
//! Tokens are parsed one at a time, so that an answer has the same events however its tokens
//! arrive. To resume, it reads the tokens that the client has had once more, and sends nothing.

use std::mem;
use std::sync::Arc;

use baton_gateway::{Code, Cursor, Ending, Error};
use baton_parser::{End, Parser, Piece};
use baton_protocol::{Finish, Logprob, TokenId};
use baton_runtime::Mutex;

use super::cut::Cut;
use super::token_spans::TokenSpans;
use super::unsent::Unsent;
use crate::Model;
use crate::detokenizer::Detokenizer;
use crate::dialect::{Choices, Envelope, Events, MessageWriter, Place};
use crate::limits::Lease;
use crate::vllm::{Mark, Marks, Plan, Thinking};

/// One write covers no more tokens, whether or not they make events. That takes under a millisecond.
const TOKENS_PER_WRITE_MAX: usize = 1024;

/// One write holds no more log-probabilities. Only an event that is larger than this is left unfinished.
pub(crate) const LOGPROB_BYTES_PER_WRITE_MAX: usize = 64 << 10;

/// After an ending of more than this, an answer takes one more write. So it is charged until that has left.
const UNCHARGED_BYTES_MAX: usize = 4 << 10;

const LOGPROBS_MISSING: Error = Code::Integrity
    .because("Some of this answer's log-probabilities are missing. Ask again with a new ID.");

/// What the choices of a parsed answer share.
pub(crate) struct Shared {
    pub(crate) choices: Choices,
    /// For their schemas, and for one write's log-probabilities.
    pub(crate) _lease: Option<Lease>,
}

pub(super) struct Parsing {
    shared: Arc<Mutex<Shared>>,
    choice: usize,
    parser: Parser,
    marks: Marks,
    /// `None` if the answer has no log-probabilities.
    spans: Option<TokenSpans>,
    /// Its events list its tokens, or its prompt's.
    has_table: bool,
    hides_reasoning: bool,
    thinking: Option<Thinking>,
    /// That of a call's id, if its model's template demands one.
    id_length: Option<usize>,
    writer: Box<dyn MessageWriter>,
    calls: usize,
    tokens_read: u32,
    last_token: Option<TokenId>,
    reasoning_tokens: u32,
    /// The tokens that the client has had, but for those that have been read again.
    skipped: std::vec::IntoIter<TokenId>,
    /// How many events the latest token has made, and how many of those the client has had.
    events: u32,
    events_had: u32,
    /// How many the client has had of the last skipped token's.
    resumes_after: u32,
    unsent: Unsent,
    has_parsed_all: bool,
    has_finished: bool,
    is_last_write_large: bool,
}

/// What it borrows of its renderer.
pub(super) struct Output<'a> {
    pub(super) model: &'a Model,
    pub(super) envelope: &'a mut Envelope,
    pub(super) detokenizer: &'a mut Detokenizer,
    pub(super) cursor: &'a mut Cursor,
    pub(super) bytes: &'a mut Vec<u8>,
    pub(super) cut: Option<&'a mut Cut>,
}

impl Parsing {
    pub(super) fn new(
        plan: Plan,
        writer: Box<dyn MessageWriter>,
        choice: usize,
        shared: Arc<Mutex<Shared>>,
    ) -> Self {
        let after = shared.lock().choices.places.0[choice];
        let has_table = !shared.lock().choices.logprobs.is_empty();
        Self {
            has_table,
            shared,
            choice,
            id_length: plan.setup.tools.as_ref().and_then(|it| it.format.id_length),
            parser: Parser::new(plan.setup),
            marks: plan.marks,
            spans: plan.logprobs.map(|_| TokenSpans::default()),
            hides_reasoning: plan.hides_reasoning,
            thinking: plan.thinking,
            writer,
            calls: 0,
            tokens_read: 0,
            last_token: None,
            reasoning_tokens: 0,
            skipped: Vec::new().into_iter(),
            events: 0,
            events_had: 0,
            resumes_after: after.map_or(0, |it| it.event),
            unsent: Unsent::default(),
            has_parsed_all: false,
            has_finished: false,
            is_last_write_large: false,
        }
    }

    pub(super) fn choice(&self) -> usize {
        self.choice
    }

    pub(super) fn prompt(&self) -> usize {
        self.shared.lock().choices.prompt_of(self.choice)
    }

    pub(super) fn skip(&mut self, tokens: Box<[TokenId]>) {
        self.skipped = tokens.into_vec().into_iter();
    }

    pub(super) fn add_logprobs(&mut self, logprobs: &[Logprob]) {
        if let Some(table) = self.shared.lock().choices.logprobs.get_mut(self.choice) {
            table.extend(logprobs);
        }
    }

    pub(super) fn has_logprobs(&self) -> bool {
        self.has_table
    }

    pub(super) fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Nothing else may be written before its next permit.
    pub(super) fn is_inside_event(&self) -> bool {
        self.has_unsent() || (self.has_finished && self.is_last_write_large)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_finished && !self.is_inside_event()
    }

    /// Renders one write, and returns how many of `tokens` it has read. `ending` comes after them.
    pub(super) fn render(
        &mut self,
        tokens: &[TokenId],
        ending: Option<&Ending>,
        bytes_max: usize,
        output: &mut Output,
    ) -> Result<usize, Error> {
        let (shared, start) = (self.shared.clone(), output.bytes.len());
        let choices = &mut shared.lock().choices;
        let mut read = Ok(0);
        if !self.is_inside_event() {
            read = self.read(tokens, bytes_max, choices, output).and_then(|taken| {
                if let Some(ending) =
                    ending.filter(|_| taken == tokens.len() && !self.is_catching_up())
                {
                    self.finish(ending, choices, output)?;
                }
                Ok(taken)
            });
            if !choices.logprobs.is_empty() {
                // After an error these are dropped, since it could not be told inside an event.
                let written = output.bytes.split_off(start);
                read = read.inspect(|_| self.unsent.push(&written));
            }
        }
        self.unsent.send(&choices.logprobs, LOGPROB_BYTES_PER_WRITE_MAX, output.bytes);
        self.is_last_write_large = output.bytes.len() - start > UNCHARGED_BYTES_MAX;
        read
    }

    fn is_catching_up(&self) -> bool {
        self.skipped.len() > 0
    }

    /// Reads until it has written about `bytes_max`. Returns how many of `tokens` that took.
    fn read(
        &mut self,
        tokens: &[TokenId],
        bytes_max: usize,
        choices: &mut Choices,
        output: &mut Output,
    ) -> Result<usize, Error> {
        let (enough, mut taken) = (output.bytes.len() + bytes_max, 0);
        for _ in 0..TOKENS_PER_WRITE_MAX {
            let token = if let Some(token) = self.skipped.next() {
                self.events_had = if self.is_catching_up() { u32::MAX } else { self.resumes_after };
                token
            } else if let Some(&token) = tokens.get(taken).filter(|_| output.bytes.len() < enough) {
                output.cursor.advance(&[token]);
                (self.events_had, taken) = (0, taken + 1);
                token
            } else {
                break;
            };
            self.events = 0;
            (self.tokens_read, self.last_token) = (self.tokens_read + 1, Some(token));
            if let Some(thinking) = &mut self.thinking {
                thinking.count(token, &*output.model.vocabulary, &self.marks);
            }
            self.parse(&[token], None, choices, output)?;
        }
        Ok(taken)
    }

    /// What the end makes certain counts among the last token's events.
    fn finish(
        &mut self,
        ending: &Ending,
        choices: &mut Choices,
        output: &mut Output,
    ) -> Result<(), Error> {
        let cut = self.marks.cuts.iter().find(|it| Some(it.0) == self.last_token).cloned();
        let end = match (end_of(ending), &cut) {
            (End::Stop, Some((_, text))) => End::StopToken(text),
            (end, _) => end,
        };
        if !mem::replace(&mut self.has_parsed_all, true) {
            self.parse(&[], Some(end), choices, output)?;
        }
        if output.cut.as_deref().is_some_and(Cut::is_awaited) {
            return Ok(());
        }
        self.has_finished = true;
        let mut events = self.events(choices, output);
        self.writer.ending(ending, &mut events);
        Ok(())
    }

    fn parse(
        &mut self,
        tokens: &[TokenId],
        end: Option<End>,
        choices: &mut Choices,
        output: &mut Output,
    ) -> Result<(), Error> {
        let (mut pieces, mut parsed) = (Vec::new(), Ok(()));
        let vocabulary = &*output.model.vocabulary;
        output.detokenizer.decode(vocabulary, tokens, end.is_some(), 1 << 20, |passed, text| {
            choices.logprobs.get_mut(self.choice).into_iter().for_each(|it| it.advance(passed));
            parsed = self.push(output.model, passed, text.unwrap_or_default(), &mut pieces);
            if text.is_some() {
                self.spans.iter_mut().for_each(|it| it.settle(&self.parser));
            }
        });
        if choices.logprobs.get(self.choice).is_some_and(|it| !it.is_whole()) {
            return Err(LOGPROBS_MISSING);
        }
        if let (Ok(()), Some(end)) = (&parsed, end) {
            parsed = Cut::appeal(output.cut.as_deref_mut(), self.parser.finish(end, &mut pieces));
        }
        if pieces.iter().any(|it| matches!(it, Piece::Reasoning(_))) {
            self.thinking.iter().filter(|_| end.is_none()).try_for_each(Thinking::check)?;
            self.reasoning_tokens = self.tokens_read;
        }
        let mut events = self.events(choices, output);
        for mut piece in pieces {
            events.content_tokens = match (&piece, &mut self.spans) {
                (Piece::Content(text), Some(spans)) => spans.take(text, &self.parser),
                _ => 0..0,
            };
            match &mut piece {
                Piece::Reasoning(_) if self.hides_reasoning => continue,
                Piece::CallStart { id, .. } => {
                    id.get_or_insert_with(|| {
                        events.envelope.call_id(self.choice, self.calls, self.id_length)
                    });
                    self.calls += 1;
                }
                _ => {}
            }
            self.writer.piece(piece, &mut events);
        }
        self.events = events.place.event;
        parsed.map_err(of_no_use)
    }

    /// `text` is that of `tokens`. There are several only if some had to wait for a `stop` string.
    fn push(
        &mut self,
        model: &Model,
        tokens: &[TokenId],
        mut text: &str,
        pieces: &mut Vec<Piece>,
    ) -> Result<(), baton_parser::Error> {
        let mut before = Vec::new();
        for &token in tokens {
            let start = before.len();
            model.vocabulary.decode(token, &mut before);
            self.spans.iter_mut().for_each(|it| it.push(before.len() - start));
            // It counts for nothing if a stop string began before it.
            let Some(mark) = self.marks.of(token).filter(|_| start <= text.len()) else { continue };
            let own = mem::take(&mut before).split_off(start);
            // A broken character before it moves it further on, and a stop string may have cut it.
            let start = text.floor_char_boundary(start);
            let place = (start..=text.len()).find(|&at| text.as_bytes()[at..].starts_with(&own));
            let (plain, rest) = text.split_at(place.unwrap_or(start));
            self.parser.push(plain, pieces)?;
            let is_whole = place.is_some();
            text = if is_whole { &rest[own.len()..] } else { rest };
            match mark {
                Mark::ReasoningEnd if is_whole => self.parser.push_reasoning_end(pieces)?,
                Mark::Opener(name) if is_whole => self.parser.push_special(name, pieces)?,
                Mark::Special(name) => self.parser.push_special(name, pieces)?,
                Mark::ReasoningEnd | Mark::Opener(_) => {}
            }
            self.spans.iter_mut().for_each(|it| it.settle(&self.parser));
        }
        self.parser.push(text, pieces)
    }

    fn events<'a>(&self, choices: &'a mut Choices, output: &'a mut Output) -> Events<'a> {
        let place = Place { id: output.cursor.id(), event: self.events };
        let Output { model, envelope, bytes, .. } = output;
        let (had, reasoning_tokens) = (self.events_had, self.reasoning_tokens);
        Events {
            model,
            envelope,
            bytes,
            choices,
            choice: self.choice,
            place,
            had,
            reasoning_tokens,
            content_tokens: 0..0,
        }
    }
}

pub(super) fn end_of(ending: &Ending) -> End<'_> {
    match ending.finish {
        Finish::Stop => ending.stop_string.as_deref().map_or(End::Stop, End::StopString),
        Finish::Length => End::Length,
    }
}

pub(super) fn of_no_use(why: baton_parser::Error) -> Error {
    if why.is_of_the_request {
        return Error::invalid(None, format!("The answer cannot be held to its schema: {why}."));
    }
    Code::InvalidAnswer.saying(format!("The model's answer is of no use: {why}."))
}
