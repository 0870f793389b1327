//! Decides how an answer is parsed, from its request and from the parsers that vLLM was given.
//!
//! Those parsers still make the grammars, and tell whether thinking is off. They read no answer, and
//! the engine is [told](Plan::reasoning_rules) where the reasoning ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_gateway::{Error, TextWeights};
use baton_parser::{
    BeginsIn, CALL_FORMATS, CallFormat, Choice, Constraint, Opening, REASONING_FORMATS, Reasoning,
    ReasoningFormat, Setup, Tool, Tools,
};
use baton_protocol::{NameDigest, TokenId, Vocabulary};
use serde::Deserialize;
use serde_json::{Value, json};

use super::demands::{Calls, Demands, Function, Grammar};
use super::forcing;
use super::marks::{Marks, text_of};
use super::samples::Samples;
use super::thinking::Thinking;
use crate::dialect::{WantedLogprobs, escape};

/// A prompt's last tag, and the whitespace after it, are within so many tokens.
const PROMPT_END_TOKENS: usize = 32;

/// The name of parsers whose formats depend on the vocabulary.
const MISTRAL: &str = "mistral";

/// What a renderer says of its parsers.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Parsers {
    /// Its `--tool-call-parser`.
    tools: Option<String>,
    /// Its `--reasoning-parser`.
    reasoning: Option<String>,
    /// The grammar of a forced call is plain JSON, and not the model's own format.
    forces_json: bool,
    are_all_tools_strict: bool,
    /// Their names, by their ids. They have no text in the vocabulary.
    special_tokens: Arc<BTreeMap<u32, String>>,
    #[serde(skip)]
    reasoning_end: Option<TokenId>,
    #[serde(skip)]
    openers: Vec<(TokenId, &'static str)>,
    #[serde(skip)]
    call_format: Option<&'static CallFormat>,
    #[serde(skip)]
    reasoning_format: Option<&'static ReasoningFormat>,
}

/// What vLLM has made of a request.
pub(super) struct Prompt<'a> {
    pub(super) tokens: &'a [TokenId],
    pub(super) has_reasoning_parser: bool,
    /// Whether the engine holds the answer to its grammar from the first token.
    pub(super) has_reasoned: &'a mut Option<bool>,
    /// Whether it has a grammar, and that is a structural tag.
    pub(super) is_tagged: Option<bool>,
}

/// How one answer is parsed.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    pub(crate) setup: Setup,
    pub(crate) marks: Marks,
    pub(crate) hides_reasoning: bool,
    /// `None` if its reasoning has no budget.
    pub(crate) thinking: Option<Thinking>,
    /// For each prompt.
    pub(crate) choices: u8,
    pub(crate) logprobs: Option<WantedLogprobs>,
}

impl Parsers {
    /// Finds their formats, and the token that ends reasoning, for a vocabulary with these texts.
    pub(super) fn knowing(mut self, tokens: &[Box<[u8]>]) -> Result<Self, String> {
        let find = |text: &str| {
            let plain = tokens.iter().position(|it| **it == *text.as_bytes()).map(|it| it as u32);
            plain.or_else(|| self.special_tokens.iter().find(|it| it.1 == text).map(|it| *it.0))
        };
        if let Some(name) = self.tools.as_deref() {
            let names = CALL_FORMATS.iter().flat_map(|it| it.names);
            let format =
                CallFormat::named(name).ok_or_else(|| unlisted("tool-call", name, names))?;
            let is_old = name == MISTRAL && find("[ARGS]").is_none();
            let format = if is_old { &CallFormat::MISTRAL_LIST } else { format };
            self.openers =
                format.first_tags().filter_map(|it| Some((TokenId(find(it)?), it))).collect();
            self.call_format = Some(format);
        }
        if let Some(name) = self.reasoning.as_deref() {
            let names = REASONING_FORMATS.iter().flat_map(|it| it.names);
            let format =
                ReasoningFormat::named(name).ok_or_else(|| unlisted("reasoning", name, names))?;
            // Mistral's first reasoning models have no tokens for their tags, and write the usual ones.
            let is_old = name == MISTRAL && find(format.start).is_none();
            let format = if is_old { &ReasoningFormat::TAGGED } else { format };
            self.reasoning_end = find(format.end).map(TokenId);
            self.reasoning_format = Some(format);
        }
        Ok(self)
    }

    /// Of the tokens with these texts. A special one has its name, as it does in a call.
    pub(super) fn text_weights(&self, tokens: &[Box<[u8]>]) -> TextWeights {
        let weights = tokens.iter().zip(0..).map(|(bytes, id)| {
            let (name, mut json) = (self.special_tokens.get(&id).map_or("", |it| it), Vec::new());
            escape(&(String::from_utf8_lossy(bytes) + name), &mut json);
            json.len().try_into().unwrap_or(u16::MAX)
        });
        TextWeights(weights.collect())
    }

    pub(super) fn has_reasoning(&self) -> bool {
        self.reasoning.is_some()
    }

    /// Those that the plan reads its answer with. The ID table stores them, so they are told by the operator's names.
    pub(super) fn used_by(&self, Plan { setup, .. }: &Plan) -> baton_protocol::Parsers {
        let calls = setup.tools.as_ref().zip(self.tools.as_ref()).map(|(tools, name)| {
            let is_own_format = Some(tools.format) == self.call_format;
            NameDigest::of(&format!("{name} {is_own_format} {}", self.are_all_tools_strict))
        });
        let reasoning = setup.reasoning.and(self.reasoning.as_deref()).map(NameDigest::of);
        baton_protocol::Parsers { calls, reasoning }
    }

    /// Refuses a request whose calls could not be read, before vLLM sees it.
    pub(super) fn admit(&self, demands: &Demands) -> Result<(), Error> {
        demands.calls.iter().try_for_each(|_| self.call_format().map(drop))
    }

    /// `None` if vLLM's own grammar stands. `is_tagged` is as a [`Prompt`]'s.
    pub(super) fn tag_that_forces_a_call(
        &self,
        demands: &Demands,
        is_tagged: Option<bool>,
    ) -> Option<Value> {
        // A client's format would mask the call, and the parser checks any content against it.
        let is_only_format = is_tagged == Some(false)
            && matches!(demands.grammar, Some(Grammar::Content(_)))
            && !self.forces_json
            && self.tools.as_deref() != Some(MISTRAL);
        if is_tagged.is_some() && !is_only_format {
            return None;
        }
        forcing::structural_tag(self.call_format?, demands.calls.as_ref()?, &self.special_tokens)
    }

    fn call_format(&self) -> Result<&'static CallFormat, Error> {
        let why =
            "Tools are served only if vLLM has --enable-auto-tool-choice and a --tool-call-parser.";
        self.call_format.ok_or_else(|| Error::invalid(Some("tools"), why))
    }

    /// It also decides whether a grammar holds from the first token.
    pub(super) fn plan(
        &self,
        vocabulary: &dyn Vocabulary,
        demands: Demands,
        mut prompt: Prompt,
    ) -> Result<Plan, Error> {
        let is_forced = demands.calls.as_ref().is_some_and(|it| it.choice != Choice::Auto);
        // A grammar for calls that the model may or may not make leaves it free to reason.
        let has_grammar = prompt.is_tagged.is_some() && (is_forced || demands.grammar.is_some());
        let reasoning =
            if let Some(format) = self.reasoning_format.filter(|_| prompt.has_reasoning_parser) {
                self.reasoning(format, vocabulary, &demands, has_grammar, &mut prompt)
            } else {
                // An engine with a reasoning parser would hold a grammar back until the reasoning had ended.
                *prompt.has_reasoned = Some(true);
                None
            };

        // vLLM allows calls beside such a grammar only if it has put both in a structural tag.
        let is_for_content = matches!(demands.grammar, Some(Grammar::Content(_)));
        let constraint = match demands.grammar {
            Some(Grammar::Content(constraint)) => Some(constraint),
            Some(Grammar::Markup) => Some(Constraint::Grammar),
            None => None,
        };
        let is_exclusive = is_for_content && !is_forced;
        let has_content = !demands.continued.is_empty()
            && !REASONING_FORMATS.iter().any(|it| demands.continued.ends_with(it.end));
        let is_json = is_exclusive && matches!(constraint, Some(Constraint::Schema(_)));
        if has_content && reasoning.is_none() && is_json {
            let why = "`messages` ends with text to be continued, and a JSON format would start again after it. Leave one of them out.";
            return Err(Error::invalid(Some("messages"), why));
        }
        if is_exclusive && demands.calls.is_some() && prompt.is_tagged != Some(true) {
            let why = "`tools` could never be called beside this format for the answer. Set `tool_choice` to none. With most models it is enough to make one of them strict.";
            return Err(Error::invalid(Some("tools"), why));
        }
        let mut tools =
            demands.calls.map(|it| self.tools(it, prompt.is_tagged == Some(false))).transpose()?;
        let unchecked =
            |field, why| Error::invalid(field, format!("A schema cannot be used: {why}."));
        tools.iter().try_for_each(Tools::survey).map_err(|it| unchecked(Some("tools"), it))?;
        constraint.iter().try_for_each(Constraint::survey).map_err(|it| unchecked(None, it))?;
        let has_grammar = has_grammar && *prompt.has_reasoned != Some(true);
        // A grammar that leaves the model no choice may make it spell an opener.
        let is_chosen = |it: &&mut Tools| it.choice == Choice::Auto && constraint.is_none();
        let openers = tools.as_mut().filter(is_chosen).map_or_else(Vec::new, |tools| {
            tools.opener_tokens = self.openers.iter().map(|it| it.1).collect();
            self.openers.clone()
        });
        let marks = Marks {
            openers,
            special_tokens: self.special_tokens.clone(),
            reasoning_end: self
                .reasoning_end
                .filter(|_| reasoning.is_some_and(|it| it.ends_at_token)),
            cuts: Vec::new(),
        };
        let (Samples { choices, logprobs }, hides_reasoning) =
            (demands.samples, demands.hides_reasoning);
        if logprobs.is_some() && hides_reasoning && reasoning.is_some() {
            let why = "Log-probabilities would show the reasoning that `include_reasoning` hides. Leave one out.";
            return Err(Error::invalid(Some("include_reasoning"), why));
        }
        let special_tokens = self.special_tokens.clone();
        let logprobs = logprobs.map(|it| WantedLogprobs { special_tokens, ..it });
        let (is_free, is_reasoning_secret) = (prompt.is_tagged.is_none(), hides_reasoning);
        let setup = Setup {
            reasoning,
            tools,
            has_grammar,
            is_free,
            is_exclusive,
            is_reasoning_secret,
            constraint,
        };
        Ok(Plan { setup, marks, hides_reasoning, thinking: None, choices, logprobs })
    }

    fn reasoning(
        &self,
        format: &'static ReasoningFormat,
        vocabulary: &dyn Vocabulary,
        demands: &Demands,
        has_grammar: bool,
        prompt: &mut Prompt,
    ) -> Option<Reasoning> {
        // Its grammars hold from the first token, and spell out the reasoning.
        if format.opening == Opening::Header {
            *prompt.has_reasoned = Some(true);
            return Some(Reasoning { format, begins_in: BeginsIn::Either, ends_at_token: false });
        }
        let (start, continued) = (format.start.trim_end(), &*demands.continued);
        let end = self.end_of(vocabulary, prompt.tokens, PROMPT_END_TOKENS + continued.len());
        let before = end.strip_suffix(continued).unwrap_or_default().trim_end();
        let is_open = (before.ends_with(start) || continued.starts_with(start))
            && !continued.contains(format.end);
        let is_in_content = !is_open && !continued.is_empty();
        let is_off = *prompt.has_reasoned == Some(true) || end.ends_with(format.end);

        // Reasoning that the prompt has opened goes on even if thinking is off, unless a grammar forbids it.
        let may_reason = !is_in_content
            && if has_grammar { !is_off && !demands.hides_reasoning } else { is_open || !is_off };
        *prompt.has_reasoned = Some(!may_reason);
        // Such a grammar holds from the first token, and may spell out reasoning of its own.
        let may_spell_it = !may_reason && !is_off && demands.grammar == Some(Grammar::Markup);
        let begins_in = match (may_reason, is_open, has_grammar) {
            _ if is_in_content && has_grammar => return None,
            (true, true, _) => BeginsIn::OpenReasoning,
            (true, false, true) if format.opening == Opening::Tag => BeginsIn::TagOrGrammar,
            (true, false, true) => BeginsIn::Reasoning,
            (true, false, false) => BeginsIn::Either,
            (false, _, true) if !may_spell_it => return None,
            (false, true, _) => BeginsIn::Either,
            (false, false, _) => BeginsIn::Body,
        };
        let ends_at_token = self.reasoning_end.is_some() && !may_spell_it;
        Some(Reasoning { format, begins_in, ends_at_token })
    }

    fn tools(&self, calls: Calls, has_plain_grammar: bool) -> Result<Tools, Error> {
        let is_mistral = self.tools.as_deref() == Some(MISTRAL);
        let format = match (&calls.choice, self.forces_json && has_plain_grammar) {
            (Choice::Required | Choice::Named(_), _) if is_mistral && has_plain_grammar => {
                &CallFormat::MISTRAL_FORCED
            }
            (Choice::Required, true) => &CallFormat::JSON_LIST,
            (Choice::Named(_), true) => &CallFormat::JSON_ARGUMENTS,
            _ => self.call_format()?,
        };
        let mut offered = BTreeMap::<_, Vec<_>>::new();
        for Function { name, parameters, strict } in calls.functions {
            let is_strict = self.are_all_tools_strict || strict == Some(true);
            let mut tool = Tool::new(parameters, is_strict);
            tool.kind = calls.given.kinds.get(&name).cloned().unwrap_or_default();
            offered.entry(name).or_default().push(tool);
        }
        Ok(Tools {
            format,
            choice: calls.choice,
            allows_parallel_calls: calls.may_be_parallel,
            offered,
            allows_other_names: !calls.given.are_only_allowed,
            opener_tokens: Vec::new(),
        })
    }

    /// The last of a prompt's text, with its special tokens and without its padding.
    fn end_of(&self, vocabulary: &dyn Vocabulary, prompt: &[TokenId], tokens: usize) -> String {
        let text = text_of(
            vocabulary,
            &self.special_tokens,
            &prompt[prompt.len().saturating_sub(tokens)..],
        );
        String::from_utf8_lossy(&text).trim_end().to_owned()
    }
}

impl Plan {
    /// For a list of prompts, each with one plain text for an answer.
    pub(crate) fn for_texts() -> Self {
        Self { choices: 1, ..Self::default() }
    }

    /// The answer is one text, which needs no parser while it is written.
    pub(super) fn is_plain(&self) -> bool {
        self.setup.is_all_content() && self.choices == 1 && self.logprobs.is_none()
    }

    /// Notes which of its client's stop tokens are not just another end of the model's turn.
    pub(crate) fn stop_at(&mut self, tokens: &[TokenId], vocabulary: &dyn Vocabulary) {
        let Self { setup, marks, .. } = self;
        for &token in tokens {
            let name = marks.special_tokens.get(&token.0);
            if name.is_none_or(|it| !setup.has_headers() && setup.is_markup(it)) {
                let text = text_of(vocabulary, &marks.special_tokens, &[token]);
                marks.cuts.push((token.as_stop(), String::from_utf8_lossy(&text).into()));
            }
        }
    }

    pub(crate) fn bytes_held(&self) -> usize {
        self.setup.tools.as_ref().map_or(0, Tools::bytes_held)
            + self.setup.constraint.as_ref().map_or(0, Constraint::bytes_held)
    }

    /// The `reasoning_parser_kwargs` that make a grammar begin where the parser ends the reasoning, and
    /// keep that to its budget. `baton_kv/reasoning.py` reads them.
    pub(super) fn reasoning_rules(&self) -> Option<Value> {
        let Setup { reasoning, tools, has_grammar, is_free, .. } = &self.setup;
        let Reasoning { format, begins_in, .. } = (*reasoning)?;
        let end = self.marks.reasoning_end.map_or(json!(format.end), |it| json!(it.0));
        // The parser finds only calls with tags in the reasoning.
        let last_tag = tools.as_ref().map(|it| it.format.last_tag());
        let call_end =
            last_tag.filter(|it| self.setup.may_call_before_its_grammar() && it.starts_with('<'));
        // A call that is the answer's first token is no draft, unless the prompt has opened the reasoning.
        let may_call = tools.iter().filter(|_| begins_in != BeginsIn::OpenReasoning);
        let call_starts = Vec::from_iter(may_call.flat_map(|it| it.format.first_tags()));
        Some(json!({"chat_template_kwargs": {"baton_reasoning": {
            "end": end, "call_starts": call_starts, "call_end": call_end, "needs_answer": has_grammar,
            "is_free": is_free, "budget": self.thinking.as_ref().map(|it| it.budget),
            "start": matches!(begins_in, BeginsIn::Either | BeginsIn::TagOrGrammar).then_some(format.start),
            "has_headers": format.opening == Opening::Header,
        }}}))
    }
}

fn unlisted<'a>(kind: &str, name: &str, names: impl Iterator<Item = &'a &'a str>) -> String {
    let mut names = Vec::from_iter(names.copied());
    names.sort_unstable();
    let names = names.join(", ");
    format!(
        "the gateway cannot read the format of --{kind}-parser {name}: use the connector alone, or one of {names}"
    )
}

#[cfg(test)]
mod tests {
    use baton_parser::{End, Parser, Piece};

    use super::super::allowed::CHAT;
    use super::super::fields::{Draft, Template};
    use super::*;

    /// A token is a byte.
    struct Bytes;

    impl Vocabulary for Bytes {
        fn decode(&self, token: TokenId, bytes: &mut Vec<u8>) {
            bytes.push(token.0 as u8);
        }
    }

    fn demands(mut body: Value) -> Demands {
        if body["messages"].is_null() {
            body["messages"] = json!([{"role": "user", "content": "Hi"}]);
        }
        Draft::of(CHAT, body.to_string().as_bytes(), Template::default().renderer())
            .unwrap()
            .demands
    }

    fn with_tools(mut body: Value) -> Value {
        body["tools"] = json!([{"function": {"name": "f"}}]);
        body
    }

    /// Also returns whether the engine is told that the reasoning has ended.
    fn plan(parsers: Value, body: Value, prompt: &str, is_tagged: Option<bool>) -> (Setup, bool) {
        let parsers = known(parsers).unwrap();
        let tokens = &Vec::from_iter(prompt.bytes().map(|it| TokenId(it.into())));
        let (has_reasoning_parser, has_reasoned) = (parsers.reasoning.is_some(), &mut Some(false));
        let prompt = Prompt { tokens, has_reasoning_parser, has_reasoned, is_tagged };
        let plan = parsers.plan(&Bytes, demands(body), prompt).unwrap();
        (plan.setup, *has_reasoned == Some(true))
    }

    fn known(parsers: Value) -> Result<Parsers, String> {
        serde_json::from_value::<Parsers>(parsers).unwrap().knowing(&[])
    }

    #[test]
    fn a_renderer_whose_parser_is_not_listed_is_refused_with_the_list() {
        let why = known(json!({"tools": "jamba"})).err().unwrap();
        assert!(why.contains("--tool-call-parser jamba") && why.contains("hermes, kimi_k2"));
        let why = known(json!({"reasoning": "granite"})).err().unwrap();
        assert!(why.contains("--reasoning-parser granite") && why.contains("qwen3"));
    }

    #[test]
    fn an_answer_depends_only_on_the_parsers_that_read_it() {
        let used = |parsers: Value, body| {
            let (setup, _) = plan(parsers.clone(), body, "", None);
            known(parsers).unwrap().used_by(&Plan { setup, ..Plan::default() })
        };
        let [one, other] = ["hermes", "qwen3_coder"].map(|it| json!({"tools": it}));
        assert_eq!(used(one.clone(), json!({})), Default::default());
        assert_ne!(used(one, with_tools(json!({}))), used(other, with_tools(json!({}))));
        let reasoning = used(json!({"reasoning": "qwen3"}), json!({})).reasoning;
        assert_eq!(reasoning, Some(NameDigest::of("qwen3")));
    }

    #[test]
    fn tools_need_a_parser_unless_none_may_be_called() {
        let admit = |body| known(json!({})).unwrap().admit(&demands(with_tools(body))).is_ok();
        assert!(admit(json!({"tool_choice": "none"})) && !admit(json!({})));
    }

    #[test]
    fn mistrals_calls_are_in_the_format_that_its_vocabulary_or_its_grammar_has() {
        let (old, new) = (json!({}), json!({"900": "[ARGS]"}));
        for (tokens, choice, is_tagged, format) in [
            (&old, "auto", None, &CallFormat::MISTRAL_LIST),
            (&new, "auto", None, CallFormat::named("mistral").unwrap()),
            (&new, "required", Some(false), &CallFormat::MISTRAL_FORCED),
        ] {
            let parsers = json!({"tools": "mistral", "special_tokens": tokens});
            let (setup, _) =
                plan(parsers, with_tools(json!({"tool_choice": choice})), "", is_tagged);
            assert_eq!(setup.tools.unwrap().format, format);
        }
    }

    #[test]
    fn only_a_call_that_is_the_models_own_choice_needs_its_openers_token() {
        let parsers = json!({"tools": "hermes", "special_tokens": {"900": "<tool_call>"}});
        for (choice, tokens) in [("auto", &["<tool_call>"][..]), ("required", &[])] {
            let body = with_tools(json!({"tool_choice": choice}));
            let (setup, _) = plan(parsers.clone(), body, "", Some(true));
            assert_eq!(setup.tools.unwrap().opener_tokens, tokens);
        }
    }

    #[test]
    fn a_renderer_that_makes_all_tools_strict_has_their_calls_checked() {
        let tool = json!({"function": {"name": "f", "parameters": {"required": ["a"]}}});
        for is_strict in [false, true] {
            let parsers = json!({"tools": "hermes", "are_all_tools_strict": is_strict});
            let (setup, _) = plan(parsers, json!({"tools": [tool]}), "", Some(true));
            let (mut parser, pieces) = (Parser::new(setup), &mut Vec::new());
            let call = "<tool_call>\n{\"name\": \"f\", \"arguments\": {}}\n</tool_call>";
            let result = parser.push(call, pieces).and_then(|()| parser.finish(End::Stop, pieces));
            assert_eq!(result.is_err(), is_strict);
        }
    }

    #[test]
    fn the_parser_and_the_engine_agree_on_where_a_grammar_begins() {
        let json_object = json!({"response_format": {"type": "json_object"}});
        let markup = json!({"structured_outputs": {"grammar": ""}});
        let hidden = |mut body: Value| {
            body["include_reasoning"] = false.into();
            body
        };
        for (body, prompt, is_tagged, begins_in, has_reasoned) in [
            (json!({}), "", None, Some(BeginsIn::Either), false),
            (json!({}), "</think>\n\n", None, Some(BeginsIn::Body), true),
            (
                hidden(with_tools(json!({}))),
                "<think>",
                Some(true),
                Some(BeginsIn::OpenReasoning),
                false,
            ),
            (json_object.clone(), "", Some(false), Some(BeginsIn::Reasoning), false),
            (json_object.clone(), "</think>", Some(false), None, true),
            (hidden(json_object), "<think>", Some(false), None, true),
            (hidden(markup), "<think>\n", Some(false), Some(BeginsIn::Either), true),
        ] {
            let parsers = json!({"tools": "hermes", "reasoning": "qwen3"});
            let (setup, is_told) = plan(parsers, body.clone(), prompt, is_tagged);
            assert_eq!(
                (setup.reasoning.map(|it| it.begins_in), is_told),
                (begins_in, has_reasoned),
                "{body}"
            );
        }
    }

    /// The model reasons if the engine lets it, and then answers.
    #[test]
    fn an_answer_is_content_whatever_bears_on_its_reasoning() {
        let formats = REASONING_FORMATS.iter().filter(|it| it.opening != Opening::Header);
        let names = formats.flat_map(|it| it.names);
        let formats = names.flat_map(|name| CALL_FORMATS.iter().map(move |it| (name, it.names[0])));
        for ((name, tools), case) in formats.flat_map(|it| (0..96).map(move |case| (it, case))) {
            let parsers = known(json!({"tools": tools, "reasoning": name})).unwrap();
            let ReasoningFormat { start, end, opening: how, .. } =
                parsers.reasoning_format.unwrap();
            let [is_off, is_shown, has_tools, has_format] = [1, 2, 4, 8].map(|it| case & it > 0);
            let (closed, open) = (format!("{start}{end}"), format!("{start}So"));
            let (opening, begun) =
                [("", ""), (start, ""), (&closed, ""), ("", "So"), ("", &open), (start, "So")]
                    [case / 16];
            let mut body = json!({"include_reasoning": is_shown, "continue_final_message": !begun.is_empty(),
                "messages": [{"role": "assistant", "content": begun}],
                "response_format": has_format.then(|| json!({"type": "json_object"}))});
            body = if has_tools { with_tools(body) } else { body };

            let tokens =
                &Vec::from_iter(format!("{opening}\n{begun}").bytes().map(|it| TokenId(it.into())));
            let (has_reasoned, is_tagged) =
                (&mut Some(is_off), (has_tools || has_format).then_some(has_tools));
            let prompt = Prompt { tokens, has_reasoning_parser: true, has_reasoned, is_tagged };
            let plan = parsers.plan(&Bytes, demands(body.clone()), prompt);
            let would_restart = has_format && !begun.is_empty() && *has_reasoned == Some(true);
            assert_eq!(plan.is_err(), would_restart, "{case} {body}");
            let Ok(plan) = plan else { continue };
            let mut text = "{}".to_owned();
            if *has_reasoned == Some(false) {
                let told = plan.reasoning_rules().unwrap();
                let end = told["chat_template_kwargs"]["baton_reasoning"]["end"].as_str().unwrap();
                let lacks_tag = *how == Opening::Tag && opening.is_empty() && begun.is_empty();
                text = format!("{}Hm{end}{text}", if lacks_tag { start } else { "" });
            }
            let (mut parser, mut pieces) = (Parser::new(plan.setup), Vec::new());
            parser
                .push(&text, &mut pieces)
                .and_then(|()| parser.finish(End::Stop, &mut pieces))
                .unwrap();
            assert_eq!(pieces.last(), Some(&Piece::Content("{}".into())), "{case} {body}");
        }
    }

    #[test]
    fn tools_that_a_grammar_would_keep_from_being_called_are_refused() {
        let parsers = known(json!({"tools": "hermes"})).unwrap();
        let body = with_tools(json!({"response_format": {"type": "json_object"}}));
        let prompt = Prompt {
            tokens: &[],
            has_reasoning_parser: false,
            has_reasoned: &mut None,
            is_tagged: Some(false),
        };
        assert!(
            parsers.plan(&Bytes, demands(body), prompt).is_err_and(|it| it.param == Some("tools"))
        );
    }

    #[test]
    fn a_rule_that_cannot_be_checked_is_refused() {
        let schema = json!({"not": {"pattern": "(?=a)"}});
        let tool = json!({"function": {"name": "f", "parameters": schema, "strict": true}});
        for body in [json!({"tools": [tool]}), json!({"structured_outputs": {"json": schema}})] {
            let why = refusal("hermes", body, Some(true));
            assert!(why.contains("lookaround"), "{why}");
        }
    }

    #[test]
    fn a_call_is_forced_in_a_format_that_has_no_grammar() {
        let start = |choice| {
            let demands = demands(with_tools(json!({"tool_choice": choice})));
            let tag = known(json!({"tools": "gemma4"}))
                .unwrap()
                .tag_that_forces_a_call(&demands, None)?;
            Some(tag["format"]["elements"][2]["elements"][0]["value"].clone())
        };
        assert_eq!([start("required"), start("auto")], [Some("<|tool_call>call:f{".into()), None]);
    }

    #[test]
    fn such_a_call_takes_the_place_of_a_format_that_would_mask_it() {
        let format = json!({"tool_choice": "required", "response_format": {"type": "json_object"}});
        let own = json!({"tool_choice": "required", "structured_outputs": {"grammar": "a"}});
        for (parsers, body, is_tagged, is_forced) in [
            (json!({"tools": "gemma4"}), &format, false, true),
            (json!({"tools": "gemma4"}), &format, true, false),
            (json!({"tools": "gemma4"}), &own, false, false),
            (json!({"tools": "gemma4", "forces_json": true}), &format, false, false),
        ] {
            let demands = demands(with_tools(body.clone()));
            let tag = known(parsers).unwrap().tag_that_forces_a_call(&demands, Some(is_tagged));
            assert_eq!(tag.is_some(), is_forced, "{body}");
        }
    }

    #[test]
    fn a_model_that_always_tags_its_reasoning_may_begin_with_its_format() {
        let body = json!({"response_format": {"type": "json_object"}});
        let setup = plan(json!({"reasoning": "minimax_m3"}), body, "", Some(false)).0;
        let rules = Plan { setup: setup.clone(), ..Plan::default() }.reasoning_rules().unwrap();
        assert_eq!(rules["chat_template_kwargs"]["baton_reasoning"]["start"], "<mm:think>");
        for text in ["{}", "<mm:think>Hm</mm:think>{}", "</mm:think>{}"] {
            let (mut parser, mut pieces) = (Parser::new(setup.clone()), Vec::new());
            parser.push(text, &mut pieces).unwrap();
            parser.finish(End::Stop, &mut pieces).unwrap();
            assert_eq!(pieces.last(), Some(&Piece::Content("{}".into())), "{text}");
        }
    }

    fn refusal(format: &str, body: Value, is_tagged: Option<bool>) -> String {
        let prompt =
            Prompt { tokens: &[], has_reasoning_parser: false, has_reasoned: &mut None, is_tagged };
        let plan = known(json!({"tools": format})).unwrap().plan(&Bytes, demands(body), prompt);
        let error = plan.err().expect("it is refused");
        assert_eq!(error.code, baton_gateway::Code::InvalidRequest);
        error.message.to_string()
    }

    #[test]
    fn calls_are_read_in_the_format_that_their_grammar_has() {
        let (own, json_object) = (CallFormat::named("seed_oss"), json!({"type": "json_object"}));
        for (body, is_tagged, format) in [
            (json!({}), None, own),
            (json!({"tool_choice": "none"}), None, None),
            (json!({"tool_choice": "required"}), Some(true), own),
            (json!({"tool_choice": "required"}), Some(false), Some(&CallFormat::JSON_LIST)),
            (
                json!({"tool_choice": {"function": {"name": "f"}}}),
                Some(false),
                Some(&CallFormat::JSON_ARGUMENTS),
            ),
            (json!({"response_format": json_object, "tool_choice": "none"}), Some(false), None),
            (json!({"response_format": json_object}), Some(true), own),
        ] {
            let parsers = json!({"tools": "seed_oss", "forces_json": true});
            assert_eq!(
                plan(parsers, with_tools(body), "", is_tagged).0.tools.map(|it| it.format),
                format
            );
        }
    }
}
