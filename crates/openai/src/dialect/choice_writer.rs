//! One of the `choices` of a chat or a completion, in an answer that is parsed.
//!
//! [`ChoiceWriter`] adds its index, its log-probabilities and its ending, and a [`ChoiceFormat`] writes the rest.

use std::io::Write;

use baton_gateway::Ending;
use baton_parser::Piece;
use serde_json::json;

use super::choices::{Object, usage};
use super::{Envelope, Events, MessageWriter};
use crate::Model;

pub(super) trait ChoiceFormat: Send + Sync {
    const WHOLE: Object;
    const CHUNK: Object;
    /// Whether a choice's first chunk says who is speaking.
    const HAS_ROLE: bool = false;

    /// Takes the next piece of a whole answer.
    fn keep(&mut self, piece: Piece);

    /// The field that has all that was kept.
    fn whole(&self) -> String;

    /// The field that has a stream's next piece, or nothing at its end.
    fn delta(&mut self, piece: Option<Piece>, has_begun: bool) -> String;

    /// The value of `logprobs`, for the tokens that no event has had.
    fn logprobs(events: &mut Events) -> String;

    fn finish_reason(&self, ending: &Ending) -> &'static str {
        ending.finish.as_str()
    }
}

pub(super) struct ChoiceWriter<F>(pub(super) F);

impl<F: ChoiceFormat> ChoiceWriter<F> {
    fn choice(field: &str, reason: Option<&str>, events: &mut Events) -> String {
        let logprobs = if events.has_logprobs() { F::logprobs(events) } else { "null".into() };
        choice_json(events.choice, field, &logprobs, reason)
    }

    /// Whether this choice has had its first chunk. A new stream of several begins with an empty one
    /// for each: OpenAI's SDK needs them in order, and would count their log-probabilities twice.
    fn begin(&mut self, events: &mut Events) -> bool {
        let Events { model, envelope, bytes, choices, .. } = events;
        let is_new = !choices.have_begun && choices.places.0.iter().all(Option::is_none);
        if F::HAS_ROLE && choices.len() > 1 && is_new {
            choices.have_begun = true;
            let delta = self.0.delta(None, false);
            for index in 0..choices.len() {
                Self::chunk(&choice_json(index, &delta, "null", None), 0)(model, envelope, bytes);
                bytes.extend_from_slice(b"}\n\n");
            }
        }
        choices.have_begun || envelope.has_begun
    }

    /// Writes an event with that choice, up to its closing brace.
    fn chunk(choice: &str, tokens: u32) -> impl FnOnce(&Model, &Envelope, &mut Vec<u8>) {
        move |model, envelope, bytes| {
            F::CHUNK.begin_event(model, envelope, bytes);
            _ = write!(bytes, "{choice}]");
            envelope.usage_so_far(tokens, bytes);
        }
    }
}

impl<F: ChoiceFormat> MessageWriter for ChoiceWriter<F> {
    fn piece(&mut self, piece: Piece, events: &mut Events) {
        if events.is_whole() {
            self.0.keep(piece);
        } else if !matches!(piece, Piece::CallEnd | Piece::BrokenCall(_)) {
            let has_begun = self.begin(events);
            let delta = self.0.delta(Some(piece), has_begun);
            let choice = Self::choice(&delta, None, events);
            events.send(Self::chunk(&choice, events.place.id.tokens));
        }
    }

    fn ending(&mut self, ending: &Ending, events: &mut Events) {
        let reason = Some(self.0.finish_reason(ending));
        if events.is_whole() {
            let choice = Self::choice(&self.0.whole(), reason, events);
            if let Some((choices, total)) = events.choices.finish(events.choice, choice, ending) {
                F::WHOLE.begin(events.model, events.envelope, events.bytes);
                _ = write!(events.bytes, "{choices}]");
                usage(&total, events.bytes);
            }
            return;
        }
        let has_begun = self.begin(events);
        let choice = Self::choice(&self.0.delta(None, has_begun), reason, events);
        let chunk = Self::chunk(&choice, ending.completion_tokens);
        // A client that resumes gets an ending again, unless that would repeat a part of its answer.
        if events.has_logprobs() || events.choices.len() > 1 {
            events.send(chunk);
        } else {
            chunk(events.model, events.envelope, events.bytes);
            events.bytes.extend_from_slice(b"}\n\n");
        }
        if let Some((_, total)) = events.choices.finish(events.choice, String::new(), ending) {
            F::CHUNK.close_stream(events.model, events.envelope, &total, events.bytes);
        }
    }
}

fn choice_json(index: usize, field: &str, logprobs: &str, reason: Option<&str>) -> String {
    let reason = json!(reason);
    format!(r#"{{"index":{index},{field},"logprobs":{logprobs},"finish_reason":{reason}}}"#)
}
