//! `/v1/completions`.

use std::ops::Range;

use baton_gateway::{Ending, Error, EventId, Prompt};
use baton_parser::{Piece, Setup};
use baton_protocol::RequestName;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;

use super::choice_writer::{ChoiceFormat, ChoiceWriter};
use super::choices::{Object, finish, usage};
use super::logprobs::List;
use super::one_pass::Text;
use super::options::{self, Count, parsed, refuse};
use super::{
    Ask, CHOICES_MAX, Dialect, Envelope, Events, Framing, MessageWriter, Recap, Sink, escape,
};
use crate::Model;
use crate::encode::PromptEncoder;

const DEFAULT_MAX_TOKENS: u64 = 16;

const COMPLETION: Object = Object(RequestName::COMPLETION_PREFIX, "text_completion");

pub(super) struct Completions;

/// The text so far, of a whole answer that has log-probabilities or several choices.
struct CompletionText(String);

#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct Body<'a> {
    #[serde(borrow)]
    prompt: &'a RawValue,
    max_completion_tokens: Option<Count>,
    max_tokens: Option<Count>,

    best_of: Option<u64>,
    echo: Option<bool>,
    logprobs: Option<IgnoredAny>,
    suffix: Option<String>,
}

impl Dialect for Completions {
    fn route(&self) -> &'static str {
        "/v1/completions"
    }

    fn parse(&self, encoder: &PromptEncoder, bytes: &[u8]) -> Result<(Ask, Prompt), Error> {
        let (options, body) =
            options::read_plain::<Body>(encoder.model, "a completion request", bytes)?;
        refuse([
            ("best_of", body.best_of.is_some_and(|count| count != 1)),
            ("echo", body.echo == Some(true)),
            ("logprobs", body.logprobs.is_some()),
            ("suffix", body.suffix.is_some_and(|suffix| !suffix.is_empty())),
        ])?;
        let max_tokens = options::max_tokens(body.max_completion_tokens, body.max_tokens);
        let mut asks = listed_prompts(body.prompt)?.into_iter().map(|json| {
            let why =
                "`prompt` must be a string, a list of the model's token ids, or a list of those.";
            let prompt = encode(encoder, options.salt(), json);
            let prompt = ("prompt", prompt.ok_or_else(|| Error::invalid(Some("prompt"), why))?);
            options.clone().ask_with(encoder, prompt, max_tokens, DEFAULT_MAX_TOKENS)
        });
        let (first, prompt) = asks.next().expect("an empty list is one prompt")?;
        Ok((Ask { later: asks.collect::<Result<_, _>>()?, ..first }, prompt))
    }

    fn text(&self, Sink { model, envelope, bytes }: Sink, id: EventId, text: &str) {
        envelope.id_line(id, bytes);
        begin_text(model, envelope, bytes);
        escape(text, bytes);
        if envelope.framing != Framing::Whole {
            bytes.extend_from_slice(br#"","finish_reason":null}]"#);
            envelope.usage_so_far(id.tokens, bytes);
            envelope.id_field(id, bytes);
        }
    }

    fn ending(&self, Sink { model, envelope, bytes }: Sink, ending: &Ending) -> Vec<Recap> {
        begin_text(model, envelope, bytes);
        bytes.push(b'"');
        finish(model, ending, bytes);
        if envelope.framing == Framing::Whole {
            usage(ending, None, bytes);
        } else {
            COMPLETION.end_stream(model, envelope, ending, bytes);
        }
        Vec::new()
    }

    fn message_writer(&self, setup: &Setup) -> Option<Box<dyn MessageWriter>> {
        let writer = || Box::new(ChoiceWriter::new(CompletionText(String::new()), setup)) as _;
        setup.is_all_content().then(writer)
    }
}

impl ChoiceFormat for CompletionText {
    const WHOLE: Object = COMPLETION;
    const CHUNK: Object = COMPLETION;

    fn keep(&mut self, piece: Piece) {
        if let Piece::Content(text) = piece {
            self.0 += &text;
        }
    }

    fn whole(&self) -> String {
        format!(r#""text":{}"#, json!(self.0))
    }

    fn delta(&mut self, piece: Option<Piece>, _: bool) -> String {
        self.0.clear();
        piece.into_iter().for_each(|it| self.keep(it));
        self.whole()
    }

    fn logprobs(events: &Events, taken: Range<usize>) -> String {
        let [offsets, values, tokens, likeliest] =
            [List::Offsets, List::Values, List::Tokens, List::Likeliest]
                .map(|it| events.logprobs(it, taken.clone()));
        format!(
            r#"{{"text_offset":{offsets},"token_logprobs":{values},"tokens":{tokens},"top_logprobs":{likeliest}}}"#
        )
    }
}

fn encode(encoder: &PromptEncoder, salt: &str, prompt: &RawValue) -> Option<Prompt> {
    if let Some(Text(text)) = parsed(prompt) {
        return Some(encoder.text(salt, &text));
    }
    encoder.ids(salt, parsed(prompt)?)
}

/// The items of a `prompt` that is a list of prompts, or else that one prompt.
pub(crate) fn listed_prompts(json: &RawValue) -> Result<Vec<&RawValue>, Error> {
    let first = json.get().strip_prefix('[').map(str::trim_start);
    if !first.is_some_and(|it| it.starts_with(['"', '['])) {
        return Ok(vec![json]);
    }
    // They are counted first, which takes no memory.
    let fits = parsed::<Vec<IgnoredAny>>(json).is_some_and(|it| it.len() <= CHOICES_MAX.into());
    fits.then(|| parsed(json)).flatten().ok_or_else(|| {
        let why = format!("`prompt` may list {CHOICES_MAX} prompts. Send the rest apart.");
        Error::invalid(Some("prompt"), why)
    })
}

/// Up to the text's opening quote, unless this is a whole answer that has had that.
fn begin_text(model: &Model, envelope: &Envelope, bytes: &mut Vec<u8>) {
    match envelope.framing {
        Framing::Whole if envelope.has_begun => return,
        Framing::Whole => COMPLETION.begin(model, envelope, bytes),
        Framing::IdLines | Framing::IdFields => COMPLETION.begin_event(model, envelope, bytes),
    }
    bytes.extend_from_slice(br#"{"index":0,"logprobs":null,"text":""#);
}
