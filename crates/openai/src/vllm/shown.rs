//! The fields that change what is shown of an answer, and none of its tokens. A renderer is told of none.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_gateway::Error;
use baton_protocol::{Logprob, TokenId, Vocabulary};
use serde_json::value::RawValue;

use super::allowed::COMPLETIONS;
use super::as_chat::texts;
use super::samples::{Samples, TOP_LOGPROBS_MAX, count};
use super::shape::{Found, find, is_same};
use crate::dialect::options::parsed;
use crate::dialect::{Extras, listed_prompts};

/// A prompt's log-probabilities go to the ID table in one append.
const SCORES_MAX: usize = (1 << 20) / size_of::<Logprob>();

const SCORES: &str = "prompt_logprobs";

pub(super) struct Shown {
    /// All but what depends on a prompt.
    pub(super) extras: Extras,
    /// The text that each prompt's answers begin with. `None` stands for that of its tokens.
    echoes: Vec<Option<String>>,
    has_prompt_text: bool,
    pub(super) has_special_tokens: bool,
    /// The string or the token that stops the answer.
    pub(super) has_stop: bool,
}

/// A vocabulary in which more tokens have text.
pub(super) struct FullerVocabulary {
    pub(super) plain: Arc<dyn Vocabulary>,
    /// The names of those that are shown.
    pub(super) special_tokens: Arc<BTreeMap<u32, String>>,
    pub(super) has_stop: bool,
}

impl Shown {
    /// `options` and `prompt` have been checked against their shapes.
    pub(super) fn of(
        path: &str,
        (options, prompt): (&Found, &Found),
        samples: &Samples,
        hides_answer: bool,
    ) -> Result<Self, Error> {
        let is = |name, json| find(options, name).is_some_and(|it| is_same(it, json));
        let (has_echo, has_ids) = (is("echo", "true"), is("return_token_ids", "true"));
        let top = samples.logprobs.as_ref().map(|it| it.top).filter(|_| has_echo);
        let scores = find(options, SCORES).map(|_| count(options, SCORES, 0..=TOP_LOGPROBS_MAX));
        let echoes = match find(prompt, "prompt") {
            _ if !has_echo => Vec::new(),
            Some(_) if has_ids => Vec::new(),
            Some(json) => listed_prompts(json)?.into_iter().map(parsed).collect(),
            None => vec![Some(last_message(prompt, is("add_generation_prompt", "false")))],
        };
        let extras = Extras {
            scores: scores.transpose()?.or(top).or((has_echo && path != COMPLETIONS).then_some(0)),
            lists_prompt: path == COMPLETIONS && top.is_some(),
            hides_answer,
            has_ids,
            names_by_id: is("return_tokens_as_token_ids", "true"),
            stop_tokens: find(options, "stop_token_ids").and_then(parsed).unwrap_or_default(),
            ..Extras::default()
        };
        Ok(Self {
            extras,
            echoes,
            has_prompt_text: is("return_prompt_text", "true"),
            has_special_tokens: is("skip_special_tokens", "false"),
            has_stop: is("include_stop_str_in_output", "true"),
        })
    }

    /// Of the prompt at that index, or `None` if no prompt has any. `text` spells it, with its special tokens.
    pub(super) fn extras(
        &self,
        (index, prompt): (usize, &[TokenId]),
        is_stream: bool,
        text: impl Fn() -> String,
    ) -> Result<Option<Extras>, Error> {
        let mut extras = self.extras.clone();
        if extras == Extras::default() && self.echoes.is_empty() && !self.has_prompt_text {
            return Ok(None);
        } else if is_stream && !extras.lists_prompt {
            if extras.scores > Some(0) && self.echoes.is_empty() {
                let why = "`prompt_logprobs` are not available when `stream` is true.";
                return Err(Error::invalid(Some(SCORES), why));
            }
            extras.scores = None;
        }
        if let Some(most) = extras.scores.map(|it| SCORES_MAX / (usize::from(it) + 1))
            && prompt.len() > most
        {
            let why = format!(
                "A prompt may have at most {most} tokens with so many log-probabilities for each. Lower one of them."
            );
            return Err(Error::invalid(Some("prompt"), why));
        }
        if extras.has_ids || extras.scores.is_some() {
            extras.prompt = prompt.to_vec();
        }
        let echo = self.echoes.get(index).map(|it| it.clone().unwrap_or_else(&text));
        let prompt_text = self.has_prompt_text.then(text);
        Ok(Some(Extras { echo: echo.unwrap_or_default(), prompt_text, ..extras }))
    }
}

/// The text that a chat echoes: its last message's, if the answer has that one's role.
fn last_message(prompt: &Found, takes_its_role: bool) -> String {
    let last =
        find(prompt, "messages").and_then(parsed::<Vec<&RawValue>>).and_then(|mut it| it.pop());
    let last: BTreeMap<String, &RawValue> = last.and_then(parsed).unwrap_or_default();
    let is_echoed =
        takes_its_role || last.get("role").is_some_and(|it| is_same(it, "\"assistant\""));
    let texts = last.get("content").filter(|_| is_echoed).and_then(|it| texts(Some(it)).ok());
    texts.unwrap_or_default().join("\n")
}

impl Vocabulary for FullerVocabulary {
    fn decode(&self, token: TokenId, bytes: &mut Vec<u8>) {
        let token = if self.has_stop { token.unmarked() } else { token };
        self.plain.decode(token, bytes);
        bytes.extend(self.special_tokens.get(&token.0).into_iter().flat_map(|it| it.bytes()));
    }

    fn is_byte_token(&self, token: TokenId) -> bool {
        self.plain.is_byte_token(token)
    }
}
