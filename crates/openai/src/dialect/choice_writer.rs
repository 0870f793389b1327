//! One of the `choices` of a chat or a completion, in an answer that is parsed.
//!
//! [`ChoiceWriter`] adds its index, its log-probabilities, its [`Extras`] and its ending, and a [`ChoiceFormat`] writes the rest.

use std::io::Write;
use std::mem;
use std::ops::Range;

use baton_gateway::Ending;
use baton_parser::{END_OF_BROKEN, Piece, Setup};
use serde_json::{Value, json};

use super::choices::{Object, usage};
use super::logprobs::List;
use super::{Envelope, Events, Extras, MessageWriter, Placeholder};
use crate::Model;

pub(super) trait ChoiceFormat: Send + Sync {
    const WHOLE: Object;
    const CHUNK: Object;
    /// A chat's choice begins by saying who is speaking, and what is shown of its prompt is beside its `choices`.
    const IS_CHAT: bool = false;

    /// Takes the next piece of a whole answer.
    fn keep(&mut self, piece: Piece);

    /// The field that has all that was kept.
    fn whole(&self) -> String;

    /// The field that has a stream's next piece, if there is one.
    fn delta(&mut self, piece: Option<Piece>, has_begun: bool) -> String;

    /// The value of `logprobs`, for those tokens.
    fn logprobs(events: &Events, tokens: Range<usize>) -> String;

    fn finish_reason(&self, ending: &Ending) -> &'static str {
        ending.finish.as_str()
    }
}

pub(super) struct ChoiceWriter<F> {
    format: F,
    may_reason: bool,
    has_echoed: bool,
    has_shown_prompt: bool,
    is_in_call: bool,
}

impl<F: ChoiceFormat> ChoiceWriter<F> {
    pub(super) fn new(format: F, setup: &Setup) -> Self {
        let may_reason = setup.reasoning.is_some();
        Self { format, may_reason, has_echoed: false, has_shown_prompt: false, is_in_call: false }
    }

    /// Returns the choice's JSON, and the fields that follow `choices`.
    fn choice(&mut self, field: &str, ending: Option<&Ending>, events: &mut Events) -> [String; 2] {
        let (taken, mut more) = (events.take_tokens(), String::new());
        let (mut logprobs, mut prompt) = ("null".to_owned(), String::new());
        if let Some(table) = events.table() {
            if table.has_logprobs() {
                logprobs = F::logprobs(events, table.listed(taken.clone()));
            }
            if table.extras.has_ids {
                more +=
                    &format!(r#","token_ids":{}"#, events.logprobs(List::Ids, table.own(taken)));
            }
            if !mem::replace(&mut self.has_shown_prompt, true) {
                // A chat has one prompt, and any of its choices may be the last to finish.
                let choice = if F::IS_CHAT { 0 } else { events.choice };
                prompt = prompt_fields(&table.extras, choice, events.is_whole());
            }
        }
        if let Some(ending) = ending {
            let token = events.table().and_then(|it| it.stop_token()).map(|it| json!(it));
            let string = ending.stop_string.as_deref().map(Value::from);
            more += &format!(r#","stop_reason":{}"#, json!(string.or(token)));
        }
        if !F::IS_CHAT {
            more += &mem::take(&mut prompt);
        }
        let reason = ending.map(|it| self.format.finish_reason(it));
        [choice_json(events.choice, field, &(logprobs + &more), reason), prompt]
    }

    /// Whether this choice has had its first chunk. A new stream of several begins with an empty one
    /// for each: OpenAI's SDK needs them in order, and would count their log-probabilities twice.
    fn begin(&mut self, events: &mut Events) -> bool {
        let Events { model, envelope, bytes, choices, .. } = events;
        let is_new = !choices.have_begun && choices.places.0.iter().all(Option::is_none);
        if F::IS_CHAT && choices.len() > 1 && is_new {
            choices.have_begun = true;
            let delta = self.format.delta(None, false);
            for index in 0..choices.len() {
                let choice = [choice_json(index, &delta, "null", None), String::new()];
                Self::chunk(choice, 0)(model, envelope, bytes);
                bytes.extend_from_slice(b"}\n\n");
            }
        }
        choices.have_begun || envelope.has_begun
    }

    /// Writes an event with that choice, up to its closing brace.
    fn chunk(
        [choice, prompt]: [String; 2],
        tokens: u32,
    ) -> impl FnOnce(&Model, &Envelope, &mut Vec<u8>) {
        move |model, envelope, bytes| {
            F::CHUNK.begin_event(model, envelope, bytes);
            _ = write!(bytes, "{choice}]{prompt}");
            envelope.usage_so_far(tokens, bytes);
        }
    }

    fn echo(&mut self, events: &mut Events) {
        if !mem::replace(&mut self.has_echoed, true)
            && let Some(table) = events.table().filter(|it| !it.extras.echo.is_empty())
        {
            self.write(Piece::Content(table.extras.echo.clone()), events);
        }
    }

    fn write(&mut self, piece: Piece, events: &mut Events) {
        if events.is_whole() {
            self.format.keep(piece);
        } else if !matches!(piece, Piece::CallEnd | Piece::BrokenCall(_)) {
            let has_begun = self.begin(events);
            let delta = self.format.delta(Some(piece), has_begun);
            let choice = self.choice(&delta, None, events);
            events.send(Self::chunk(choice, events.place.id.tokens));
        }
    }
}

impl<F: ChoiceFormat> MessageWriter for ChoiceWriter<F> {
    fn piece(&mut self, piece: Piece, events: &mut Events) {
        self.echo(events);
        match piece {
            Piece::CallStart { .. } => self.is_in_call = true,
            Piece::CallEnd | Piece::BrokenCall(_) => self.is_in_call = false,
            _ => {}
        }
        if !events.table().is_some_and(|it| it.extras.hides_answer) {
            self.write(piece, events);
        }
    }

    fn ending(&mut self, ending: &Ending, events: &mut Events) {
        self.echo(events);
        events.choices.reasoning_tokens += events.reasoning_tokens;
        let reasoning_tokens = self.may_reason.then_some(events.choices.reasoning_tokens);
        // In a stream this comes with `length`, for which OpenAI's SDKs have an error that says more than a parser's.
        let end_of_call = self.is_in_call.then(|| Piece::Arguments(END_OF_BROKEN.into()));
        if events.is_whole() {
            end_of_call.into_iter().for_each(|it| self.format.keep(it));
            let [choice, prompt] = self.choice(&self.format.whole(), Some(ending), events);
            if let Some((choices, total)) = events.choices.finish(events.choice, choice, ending) {
                F::WHOLE.begin(events.model, events.envelope, events.bytes);
                _ = write!(events.bytes, "{choices}]{prompt}");
                usage(&total, reasoning_tokens, events.bytes);
            }
            return;
        }
        let has_begun = self.begin(events);
        let delta = self.format.delta(end_of_call, has_begun);
        let chunk =
            Self::chunk(self.choice(&delta, Some(ending), events), ending.completion_tokens);
        // A client that resumes gets an ending again, unless that would repeat a part of its answer.
        if events.table().is_some() || events.choices.len() > 1 {
            events.send(chunk);
        } else {
            chunk(events.model, events.envelope, events.bytes);
            events.bytes.extend_from_slice(b"}\n\n");
        }
        if let Some((_, total)) = events.choices.finish(events.choice, String::new(), ending) {
            let total = (&total, reasoning_tokens);
            F::CHUNK.close_stream(events.model, events.envelope, total, events.bytes);
        }
    }
}

/// `logprobs` may have more fields after it.
fn choice_json(index: usize, field: &str, logprobs: &str, reason: Option<&str>) -> String {
    let reason = json!(reason);
    format!(r#"{{"index":{index},{field},"logprobs":{logprobs},"finish_reason":{reason}}}"#)
}

/// What is shown of that choice's prompt, with a comma before each field.
fn prompt_fields(extras: &Extras, choice: usize, is_whole: bool) -> String {
    let list = |list| Placeholder { choice, list, tokens: 0..extras.prompt.len() };
    let ids = extras.has_ids.then(|| format!(r#","prompt_token_ids":{}"#, list(List::Ids)));
    let scores = extras.scores.filter(|_| is_whole);
    let scores = scores.map(|_| format!(r#","prompt_logprobs":{}"#, list(List::Scores)));
    let text = extras.prompt_text.as_ref().map(|it| format!(r#","prompt_text":{}"#, json!(it)));
    [ids, scores, text].into_iter().flatten().collect()
}
