//! Chats with reasoning and calls, from tokens that are cut anywhere.

use baton_parser::{
    BeginsIn, CallFormat, END_OF_BROKEN, Reasoning, ReasoningFormat, Setup, Tool, ToolKind, Tools,
};
use baton_protocol::{BodyDigest, Finish, Logprob, Logprobs, RequestKey, RequestName};
use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;
use crate::DIALECTS;
use crate::dialect::{Choices, Extras, LogprobTable, Place, Places, Usage, WantedLogprobs};
use crate::test_tokenizer::Pieces;
use crate::vllm::Marks;

/// Each of these is one token. All but the first are special, and have no text.
const MARKED: [&str; 3] = ["</think>", "<tool_call>", "<|end|>"];

/// Places in [`DIALECTS`].
pub(super) const CHAT: usize = 0;
pub(super) const COMPLETIONS: usize = 1;
pub(super) const RESPONSES: usize = 2;
pub(super) const MESSAGES: usize = 3;

pub(super) const CALL: &str = "<tool_call>\n<function=w>\n<parameter=x>\n  é\"🦀<|end|>\n</parameter>\n</function>\n</tool_call>";
pub(super) const ARGUMENTS: &str = r#"{"x": "  é\"🦀<|end|>"}"#;

#[derive(Clone, Default)]
pub(super) struct Case {
    pub(super) dialect: usize,
    pub(super) calls: &'static str,
    pub(super) tool: &'static str,
    pub(super) kind: ToolKind,
    pub(super) is_strict: bool,
    vocabulary: Vec<Vec<u8>>,
    pub(super) log: Vec<TokenId>,
    pub(super) stop: Vec<String>,
    pub(super) is_cut_off: bool,
    hides_reasoning: bool,
    pub(super) is_all_content: bool,
    /// Token `i` then has `-i`, and `<|end|>` has -1.5 in its place.
    pub(super) top_logprobs: Option<u8>,
    /// Each of its prompt's scores is then -9, for the token 3.
    pub(super) extras: Extras,
    /// So many of its last log-probabilities never come.
    pub(super) logprobs_missing: usize,
}

impl Case {
    pub(super) fn new(text: &str, lengths: &[usize]) -> Self {
        let mut vocabulary = vec![MARKED[0].into(), Vec::new(), Vec::new()];
        let (mut log, mut rest, mut lengths) =
            (Vec::new(), text.as_bytes(), lengths.iter().cycle());
        let marked = |text: &[u8]| MARKED.iter().position(|it| text.starts_with(it.as_bytes()));
        while !rest.is_empty() {
            let (token, length) =
                marked(rest).map(|it| (it, MARKED[it].len())).unwrap_or_else(|| {
                    let most = rest.len().min(*lengths.next().unwrap());
                    let length =
                        (1..most).find(|&at| marked(&rest[at..]).is_some()).unwrap_or(most);
                    vocabulary.push(rest[..length].into());
                    (vocabulary.len() - 1, length)
                });
            log.push(TokenId(token as u32));
            rest = &rest[length..];
        }
        Self { calls: "qwen3_coder", tool: "w", vocabulary, log, ..Self::default() }
    }

    pub(super) fn of(dialect: usize, text: &str, lengths: &[usize]) -> Self {
        Self { dialect, ..Self::new(text, lengths) }
    }

    pub(super) fn whole(&self) -> Value {
        self.respond(Framing::Whole, None, 100).parse().unwrap()
    }

    /// A client that resumes after any of `events`, but for the last `unnamed`, gets exactly the rest.
    pub(super) fn assert_resumes(&self, events: &[Value], unnamed: usize) {
        for (index, event) in events[..events.len() - unnamed].iter().enumerate() {
            let place = event["event_id"].as_str().unwrap().parse().unwrap();
            assert_eq!(self.events(Some(place), 3), events[index + 1..]);
        }
    }

    /// The id of an event of the last of so many tokens.
    pub(super) fn place(&self, tokens: usize, event: u32) -> Places {
        let mut cursor = Cursor::start(RequestKey([0; 16]), BodyDigest::of("", b""));
        cursor.advance(&self.log[..tokens]);
        Places([Some(Place { id: cursor.id(), event })].into())
    }

    fn plan(&self) -> Plan {
        let format = ReasoningFormat::named("qwen3").unwrap();
        let reasoning =
            Some(Reasoning { format, begins_in: BeginsIn::Reasoning, ends_at_token: true });
        let format = CallFormat::named(self.calls).unwrap();
        let mut tool = Tool::new(None, self.is_strict);
        tool.kind = self.kind.clone();
        let tools = Some(Tools::new(format, [(self.tool.into(), vec![tool])].into()));
        let special_tokens = Arc::new([1, 2].map(|id| (id, MARKED[id as usize].into())).into());
        let logprobs =
            |top| WantedLogprobs { per_token: 2, top, special_tokens: Arc::clone(&special_tokens) };
        let setup = Setup { reasoning, tools, ..Setup::default() };
        let mut plan = Plan {
            setup: if self.is_all_content { Setup::default() } else { setup },
            choices: 1,
            logprobs: self.top_logprobs.map(logprobs),
            marks: Marks { special_tokens, reasoning_end: Some(TokenId(0)), ..Marks::default() },
            hides_reasoning: self.hides_reasoning,
            thinking: None,
        };
        plan.stop_at(&self.extras.stop_tokens, &Pieces(self.vocabulary.clone()));
        plan
    }

    fn stop_string(&self) -> Option<Box<str>> {
        let texts = self.log.iter().filter_map(|it| self.vocabulary.get(it.0 as usize));
        let text = Vec::from_iter(texts.flatten().copied());
        self.stop.iter().find(|it| text.ends_with(it.as_bytes())).map(|it| it.as_str().into())
    }

    /// The body of a response, when tokens come `batch` at a time.
    pub(super) fn respond(&self, framing: Framing, after: Option<Places>, batch: usize) -> String {
        let model = Arc::new(Model::new("m", Arc::new(Pieces(self.vocabulary.clone()))));
        let stop =
            (!self.stop.is_empty()).then(|| StopMatcher::new(model.vocabulary.clone(), &self.stop));
        let (skipped, rest) = self
            .log
            .split_at(after.as_ref().and_then(|it| it.0[0]).map_or(0, |it| it.id.tokens as usize));
        let usage = match self.dialect {
            CHAT | COMPLETIONS => Usage::Omitted,
            _ => Usage::Continuous { prompt_tokens: 1 },
        };
        let envelope = Envelope::new(RequestName::of("id"), 0, framing, usage);
        let table = self
            .plan()
            .logprobs
            .map(|it| LogprobTable::new(it, self.extras.clone(), model.vocabulary.clone()));
        let choices = Choices::new((1, 1), after, Vec::from_iter(table)).unwrap();
        let mut renderer = Renderer::new(model, DIALECTS[self.dialect], envelope, stop);
        renderer
            .parse(self.plan(), 0, Arc::new(Mutex::new(Shared { choices, _lease: None })))
            .unwrap();
        let mut cursor = Cursor::start(RequestKey([0; 16]), BodyDigest::of("", b""));
        cursor.advance(skipped);
        let mut unread =
            Unread { skipped: skipped.into(), start: Some(Box::new(cursor)), ..Unread::default() };
        let row = |(index, &token)| {
            [Logprob { token, value: -(index as f32) }, Logprob { token: TokenId(2), value: -1.5 }]
        };
        let scores = vec![Logprob { token: TokenId(3), value: -9.0 }; self.extras.score_count()];
        let rows = scores.into_iter().chain(self.log.iter().enumerate().flat_map(row));
        let mut rows = Vec::from_iter(rows);
        rows.truncate(rows.len() - self.logprobs_missing);
        unread.logprobs = self.top_logprobs.and_then(|_| Logprobs::boxed(rows));
        let (mut batches, mut bytes) = (rest.chunks(batch), Vec::new());
        while !renderer.has_ended {
            if renderer.take(&mut unread) {
                let before = bytes.len();
                renderer.render(EVENT_BYTES, &mut bytes);
                assert!(bytes.len() - before < 2 * LOGPROB_BYTES_PER_WRITE_MAX);
            } else if let Some(batch) = batches.next() {
                unread.tokens.extend_from_slice(batch);
            } else {
                let stop_string = self.stop_string();
                let finish = if self.is_cut_off { Finish::Length } else { Finish::Stop };
                let ending = Ending { finish, stop_string, ..super::tests::ending(&self.log) };
                unread.end = Some(Box::new(Ok(ending)));
            }
        }
        String::from_utf8(bytes).unwrap()
    }

    /// Each event's JSON, without what differs between connections.
    pub(super) fn events(&self, after: Option<Places>, batch: usize) -> Vec<Value> {
        let body = self.respond(Framing::IdFields, after, batch);
        let data =
            body.lines().filter_map(|it| it.strip_prefix("data: ")).filter(|&it| it != "[DONE]");
        let mut events = Vec::from_iter(data.map(|it| serde_json::from_str::<Value>(it).unwrap()));
        for (index, event) in events.iter_mut().enumerate() {
            event.as_object_mut().unwrap().remove("created");
            if let Some(time) = event.pointer_mut("/response/created_at") {
                time.take();
            }
            if let Some(Value::Object(delta)) = event.pointer_mut("/choices/0/delta") {
                assert_eq!(delta.remove("role").is_some(), index == 0);
            }
        }
        events
    }
}

fn joined(events: &[Value], field: &str) -> String {
    let pointer = format!("/choices/0/delta/{field}");
    events.iter().filter_map(|it| it.pointer(&pointer)?.as_str()).collect()
}

proptest! {
    #[test]
    fn a_resume_after_any_event_gives_exactly_the_rest(
        lengths in prop::collection::vec(1..40_usize, 1..9),
        batch in 1..9_usize,
        has_stop: bool,
    ) {
        let mut case = Case::new(&format!("Hm é</think>So<|end|>:{CALL}\n{CALL}Done <"), &lengths);
        // These hold tokens back, marked ones too, and never match.
        case.stop.extend(["é</think>S!", "o:\n!", "🦀\n!"].map(String::from).into_iter().filter(|_| has_stop));
        let events = case.events(None, batch);
        prop_assert_eq!(joined(&events, "reasoning"), "Hm é");
        prop_assert_eq!(joined(&events, "content"), "So:Done <");
        prop_assert_eq!(joined(&events, "tool_calls/0/function/arguments"), ARGUMENTS.repeat(2));
        prop_assert_eq!(&events[events.len() - 1]["choices"][0]["finish_reason"], "tool_calls");
        case.assert_resumes(&events, 1);
    }
}

#[test]
fn a_resume_far_into_an_answer_takes_several_writes_and_repeats_nothing() {
    let case = Case::new(&format!("{}</think>{CALL}", "a".repeat(5000)), &[1]);
    let events = case.events(None, 10_000);
    let place = events[5003]["event_id"].as_str().unwrap().parse().unwrap();
    assert_eq!(case.events(Some(place), 10_000), events[5004..]);
}

#[test]
fn a_whole_answer_has_the_same_message() {
    let mut case = Case::new(&format!("Hm</think>{CALL}"), &[3]);
    let id = joined(&case.events(None, 1), "tool_calls/0/id");
    let call =
        json!({"id": id, "type": "function", "function": {"name": "w", "arguments": ARGUMENTS}});
    let mut message =
        json!({"role": "assistant", "content": null, "reasoning": null, "tool_calls": [call]});
    for hides_reasoning in [true, false] {
        case.hides_reasoning = hides_reasoning;
        assert_eq!(case.whole()["choices"][0]["message"], message);
        message["reasoning"] = "Hm".into();
    }
}

#[test]
fn a_strict_call_that_fails_ends_its_stream_with_an_error_and_cannot_be_run() {
    let case = Case { is_strict: true, ..Case::new(&format!("</think>{CALL}b</parameter>"), &[3]) };
    let events = case.events(None, 1);
    assert_eq!(joined(&events, "tool_calls/0/function/arguments") + "}", ARGUMENTS);
    assert_eq!(events[events.len() - 1]["error"]["code"], "invalid_answer");
    assert!(events.iter().all(|it| it["choices"][0]["finish_reason"].is_null()));
    assert!(!case.respond(Framing::IdLines, None, 1).contains("[DONE]"));
}

#[test]
fn a_call_that_is_cut_off_finishes_with_length() {
    let case = Case::new(&format!("</think>{}", &CALL[..CALL.find('é').unwrap()]), &[3]);
    let events = Case { is_cut_off: true, ..case }.events(None, 1);
    let (parts, last) = events.split_at(events.len() - 1);
    assert_eq!(joined(parts, "tool_calls/0/function/arguments"), r#"{"x": "  "#);
    assert_eq!(joined(last, "tool_calls/0/function/arguments"), END_OF_BROKEN);
    assert_eq!(last[0]["choices"][0]["finish_reason"], "length");
}

#[test]
fn a_call_that_is_cut_off_anywhere_has_arguments_that_no_client_could_run() {
    let hermes = r#"<tool_call>{"name": "w", "arguments": {"x": {}}"#;
    let cuts = |(calls, call): (_, &'static str)| {
        call.char_indices().map(move |it| (calls, &call[..it.0]))
    };
    for (calls, start) in [("qwen3_coder", CALL), ("hermes", hermes)].into_iter().flat_map(cuts) {
        let case = Case::new(&format!("</think>{start}"), &[3]);
        let body = Case { calls, is_cut_off: true, ..case }.respond(Framing::Whole, None, 9);
        let message = &body.parse::<Value>().unwrap()["choices"][0]["message"];
        if let Some(arguments) = message["tool_calls"][0]["function"]["arguments"].as_str() {
            assert!(arguments.ends_with(END_OF_BROKEN), "{body}");
        }
    }
}

#[test]
fn a_replacement_character_is_kept_and_moves_no_marked_token() {
    let call = CALL.replace('🦀', "\u{fffd}");
    for stop in [vec![], vec!["never".into()]] {
        let case = Case::new(&format!("a\u{fffd}</think>{call}b\u{fffd}"), &[1]);
        let events = Case { stop, ..case }.events(None, 1);
        assert_eq!(joined(&events, "reasoning"), "a\u{fffd}");
        let arguments = joined(&events, "tool_calls/0/function/arguments");
        assert_eq!(arguments, ARGUMENTS.replace('🦀', "\u{fffd}"));
        assert_eq!(joined(&events, "content"), "b\u{fffd}");
    }
}

#[test]
fn reasoning_ends_at_its_token_after_half_a_character() {
    for stop in [vec![], vec!["never".into()]] {
        let mut case = Case { stop, ..Case::new("a</think>b", &[1]) };
        case.vocabulary[3].push(0xe6);
        let events = case.events(None, 1);
        assert_eq!(joined(&events, "reasoning"), "a\u{fffd}");
        assert_eq!(joined(&events, "content"), "b");
    }
}

#[test]
fn a_stop_string_does_not_make_a_call_of_a_draft() {
    let arguments = |text: String| {
        let case = Case { stop: vec!["Stop".into()], ..Case::new(&text, &[2]) };
        let events = case.events(None, 1);
        (joined(&events, "tool_calls/0/function/arguments"), joined(&events, "reasoning"))
    };
    assert_eq!(arguments(format!("Hm{CALL}No. Stop")), (String::new(), format!("Hm{CALL}No. ")));
    assert_eq!(arguments(format!("Hm{CALL}\nStop")), (String::new(), format!("Hm{CALL}\n")));
    assert_eq!(arguments(format!("Hm{CALL}Done.")), (ARGUMENTS.into(), "Hm".into()));
}

#[test]
fn a_stop_token_does_not_make_a_call_of_a_draft_unless_it_is_an_end_of_the_turn() {
    for (last, arguments) in [("!", ""), ("</think>", ""), ("<|end|>", ARGUMENTS)] {
        let mut case = Case::new(&format!("Hm{CALL} No{last}"), &[1]);
        let token = case.log.pop().unwrap();
        case.log.push(token.as_stop());
        (case.extras.stop_tokens, case.hides_reasoning) = (vec![token], true);
        let events = case.events(None, 1);
        assert_eq!(joined(&events, "tool_calls/0/function/arguments"), arguments, "{last}");
        assert_eq!(joined(&events, "content").is_empty(), arguments.is_empty());
    }
}

#[test]
fn a_special_token_within_a_stop_string_is_cut_off_with_it() {
    let case = Case { stop: vec!["bc".into()], ..Case::new("</think>ab<tool_call>c", &[1]) };
    assert_eq!(joined(&case.events(None, 1), "content"), "a");
}

#[test]
fn a_stop_string_ends_an_answer_after_its_call() {
    let case = Case::new(&format!("</think>{CALL}Observation:"), &[5]);
    let events = Case { stop: vec!["Observation:".into()], ..case }.events(None, 1);
    assert_eq!(joined(&events, "tool_calls/0/function/arguments"), ARGUMENTS);
    assert_eq!(joined(&events, "content"), "");
}

#[test]
fn a_call_that_is_not_strict_and_cannot_be_parsed_arrives_as_it_was_written() {
    let tagged = "<tool_call>\n<function=w>\n<parameter x>\nParis\n</function>\n</tool_call>";
    let quoted = r#"{"x": "echo "a""}"#;
    let hermes = format!("<tool_call>\n{{\"name\": \"w\", \"arguments\": {quoted}}}\n</tool_call>");
    for (calls, call, arguments) in
        [("qwen3_coder", tagged, &*format!("{{\n{tagged}")), ("hermes", &hermes, quoted)]
    {
        let arguments = format!("{arguments}{END_OF_BROKEN}");
        let case = |dialect| Case { calls, dialect, ..Case::new(&format!("</think>{call}"), &[3]) };
        let whole =
            |dialect| case(dialect).respond(Framing::Whole, None, 9).parse::<Value>().unwrap();
        assert_eq!(
            whole(0)["choices"][0]["message"]["tool_calls"][0]["function"]["arguments"],
            arguments
        );
        assert_eq!(whole(2)["output"][0]["arguments"], arguments);
        for (dialect, delta, (from_end, place, ending)) in [
            (
                0,
                "/choices/0/delta/tool_calls/0/function/arguments",
                (1, "/choices/0/finish_reason", "tool_calls"),
            ),
            (2, "/delta", (2, "/type", "response.output_item.done")),
        ] {
            let events = case(dialect).events(None, 1);
            assert_eq!(
                String::from_iter(events.iter().filter_map(|it| it.pointer(delta)?.as_str())),
                arguments
            );
            assert_eq!(events[events.len() - from_end].pointer(place).unwrap(), ending);
        }
    }
}

#[test]
fn an_answer_may_mention_the_tag_that_ends_its_reasoning() {
    let events = Case::new("Hm</think>Split it at </think>.", &[3]).events(None, 1);
    assert_eq!(joined(&events, "content"), "Split it at </think>.");
    assert_eq!(events[events.len() - 1]["choices"][0]["finish_reason"], "stop");
}

#[test]
fn mistrals_calls_have_ids_that_its_template_takes() {
    let case = Case::new(&format!("</think>{}", "[TOOL_CALLS]w[ARGS]{}".repeat(2)), &[3]);
    let ids = joined(&Case { calls: "mistral", ..case }.events(None, 1), "tool_calls/0/id");
    assert!(ids.len() == 18 && ids[..9] != ids[9..] && ids.chars().all(char::is_alphanumeric));
}
