//! Responses and Anthropic messages with reasoning and calls, from tokens that are cut anywhere.

use baton_parser::{END_OF_BROKEN, ToolKind};
use proptest::prelude::*;
use serde_json::{Value, json};

use super::parsing_tests::{ARGUMENTS, CALL, Case, MESSAGES, RESPONSES};

/// The events' types, with each run of deltas as one.
fn outline(events: &[Value]) -> String {
    let types = events.iter().map(|it| it["type"].as_str().unwrap());
    let mut types = Vec::from_iter(types.map(|it| it.trim_start_matches("response.")));
    types.dedup();
    types.join(" ")
}

/// Each block's deltas, joined.
fn texts(events: &[Value]) -> Vec<String> {
    let mut texts = Vec::new();
    for event in events {
        let Some(index) = event["index"].as_u64().or(event["output_index"].as_u64()) else {
            continue;
        };
        texts.resize(index as usize + 1, String::new());
        let places = ["/delta", "/delta/text", "/delta/thinking", "/delta/partial_json"];
        texts[index as usize].extend(places.iter().filter_map(|it| event.pointer(it)?.as_str()));
    }
    texts
}

proptest! {
    #[test]
    fn a_resume_after_any_event_gives_exactly_the_rest(
        lengths in prop::collection::vec(3..40_usize, 1..9),
        batch in 1..9_usize,
        dialect in RESPONSES..=MESSAGES,
    ) {
        let case = Case::of(dialect, &format!("Hm é</think>So:{CALL}\n{CALL}Done <"), &lengths);
        let events = case.events(None, batch);
        prop_assert_eq!(texts(&events), ["Hm é", "So:", ARGUMENTS, ARGUMENTS, "Done <"]);
        case.assert_resumes(&events, if dialect == MESSAGES { 2 } else { 1 });
    }
}

#[test]
fn a_message_has_a_block_for_its_thinking_its_text_and_each_call() {
    let case = Case::of(MESSAGES, &format!("Hm</think>So:{CALL}"), &[3]);
    let events = case.events(None, 1);
    let block = "content_block_start content_block_delta content_block_stop ";
    assert_eq!(
        outline(&events),
        format!("message_start {}message_delta message_stop", block.repeat(3))
    );
    assert_eq!(events[events.len() - 2]["delta"]["stop_reason"], "tool_use");

    let start = events.iter().find(|it| it["content_block"]["type"] == "tool_use").unwrap();
    let (id, input) = (&start["content_block"]["id"], ARGUMENTS.parse::<Value>().unwrap());
    assert!(id.as_str().unwrap().len() <= 40);
    let content = json!([
        {"type": "thinking", "thinking": "Hm", "signature": "unsigned"},
        {"type": "text", "text": "So:"},
        {"type": "tool_use", "id": id, "name": "w", "input": input},
    ]);
    let message = case.whole();
    assert_eq!((&message["content"], &message["stop_reason"]), (&content, &json!("tool_use")));
}

#[test]
fn a_response_has_an_item_for_its_reasoning_its_text_and_each_call() {
    let case = Case::of(RESPONSES, &format!("Hmm, so</think>So:{CALL}"), &[3]);
    let events = case.events(None, 1);
    let text = |kind| {
        format!(
            "output_item.added content_part.added {kind}.delta {kind}.done content_part.done output_item.done"
        )
    };
    let call = "output_item.added function_call_arguments.delta function_call_arguments.done output_item.done";
    let (reasoning, text) = (text("reasoning_text"), text("output_text"));
    assert_eq!(
        outline(&events),
        format!("created in_progress {reasoning} {text} {call} completed")
    );
    assert!(events.iter().zip(0..).all(|(event, number)| event["sequence_number"] == number));

    let response = case.whole();
    let closed = events.iter().filter(|it| it["type"] == "response.output_item.done");
    assert_eq!(response["output"], Value::from_iter(closed.map(|it| it["item"].clone())));
    assert_eq!(response["output"], events[events.len() - 1]["response"]["output"]);
    let places = ["/0/content/0/text", "/1/content/0/text", "/2/arguments"];
    let texts = places.map(|it| response["output"].pointer(it).unwrap());
    assert_eq!(texts, ["Hmm, so", "So:", ARGUMENTS]);
    assert_eq!(response["usage"]["output_tokens_details"]["reasoning_tokens"], 3);
}

#[test]
fn a_call_in_a_response_is_of_its_tools_kind() {
    let call = |arguments: &str, kind, length| {
        let text = format!(
            r#"</think><tool_call>{{"name": "n__w", "arguments": {arguments}}}</tool_call>"#
        );
        let mut case = Case::of(RESPONSES, &text, &[length]);
        (case.calls, case.tool, case.kind) = ("hermes", "n__w", kind);
        (case.events(None, 1), case.whole()["output"][0].take())
    };
    let (_, item) = call("{}", ToolKind { namespace: Some("n".into()), is_custom: false }, 3);
    assert_eq!([&item["type"], &item["namespace"], &item["name"]], ["function_call", "n", "w"]);

    for length in 1..12 {
        for (arguments, input) in [
            (r#"{ "input": "a\n\"é\u00e9\ud83e\udd80\\"}"#, "a\n\"éé🦀\\"),
            (r#"{"\u0069nput": "a"}"#, "a"),
        ] {
            let (events, item) =
                call(arguments, ToolKind { namespace: None, is_custom: true }, length);
            let kinds =
                "output_item.added custom_tool_call_input.delta custom_tool_call_input.done";
            assert_eq!(
                outline(&events),
                format!("created in_progress {kinds} output_item.done completed")
            );
            assert_eq!(texts(&events), [input]);
            assert!(
                events.iter().zip(0..).all(|(event, number)| event["sequence_number"] == number)
            );
            assert_eq!(
                [&item["type"], &item["name"], &item["input"]],
                ["custom_tool_call", "n__w", input]
            );
        }
    }
}

#[test]
fn no_event_closes_a_strict_call_that_fails_or_a_call_that_is_cut_off() {
    let response = "created in_progress output_item.added function_call_arguments.delta";
    let text =
        "content_block_start content_block_delta content_block_stop message_delta message_stop";
    for (dialect, start, end) in
        [(RESPONSES, response, "incomplete"), (MESSAGES, "message_start", text)]
    {
        let mut strict = Case::of(dialect, &format!("</think>{CALL}b</parameter>"), &[3]);
        strict.is_strict = true;
        let events = strict.events(None, 1);
        assert_eq!(outline(&events), format!("{start} error"));
        assert_eq!(events[events.len() - 1]["error"]["code"], "invalid_answer");

        let mut cut =
            Case::of(dialect, &format!("</think>{}", &CALL[..CALL.find('é').unwrap()]), &[3]);
        cut.is_cut_off = true;
        let events = cut.events(None, 1);
        assert_eq!(outline(&events), format!("{start} {end}"));
        let answer = cut.whole();
        match dialect {
            RESPONSES => {
                let (item, arguments) =
                    (&answer["output"][0], format!(r#"{{"x": "  {END_OF_BROKEN}"#));
                assert_eq!([&item["status"], &item["arguments"]], ["incomplete", &arguments]);
                assert_eq!(texts(&events), [arguments]);
            }
            _ => {
                let text = r#"{"name": "w", "input": {"x": "  "#;
                assert_eq!(answer["content"], json!([{"type": "text", "text": text}]));
                assert_eq!(answer["stop_reason"], "max_tokens");
                assert_eq!(texts(&events), [text]);
            }
        }
    }
}

#[test]
fn a_message_has_no_tool_use_for_a_broken_call() {
    let start = r#"<tool_call>{"name": "w", "arguments": {"x": "rm -r "#;
    for (rest, stop, reason) in [
        (r#"a", "dry_run": tr"#, "", "tool_use"),
        (r#"a", "x": "b"}}</tool_call>"#, "", "tool_use"),
        (r#""$OLD"/a"}}</tool_call>"#, "", "tool_use"),
        (r#"a", "#, r#""dry_run"#, "stop_sequence"),
    ] {
        let mut case = Case::of(MESSAGES, &format!("</think>{start}{rest}{stop}"), &[3]);
        case.calls = "hermes";
        case.stop.extend((!stop.is_empty()).then(|| stop.into()));
        let (events, message, written) =
            (case.events(None, 1), case.whole(), start.to_owned() + rest);
        assert!(events.iter().all(|it| it["content_block"]["type"] != "tool_use"), "{events:?}");
        assert_eq!(message["content"], json!([{"type": "text", "text": written}]));
        assert_eq!(texts(&events), [written]);
        let streamed = &events[events.len() - 2]["delta"]["stop_reason"];
        assert_eq!([streamed, &message["stop_reason"]], [reason; 2]);
    }
}

/// A gateway of 0.2.0 numbered a call's start, each part of its arguments and its end, as they came.
#[test]
fn a_message_that_had_the_start_of_a_call_resumes_with_the_rest_of_it() {
    let call = r#"<tool_call>{"name": "w", "arguments": {"x": "abcdefgh"}}</tool_call>"#;
    let mut case = Case::of(MESSAGES, &format!("</think>{call}"), &[26, 2, 15, 2, 100]);
    case.calls = "hermes";
    let end = "content_block_stop message_delta message_stop";
    let rest = format!("content_block_delta {end}");
    for (tokens, event, kinds, text) in [
        (4, 1, &*rest, r#""x": "abcdefgh"}"#),
        (5, 1, &rest, "}"),
        (7, 1, end, ""),
        (7, 2, "message_delta message_stop", ""),
    ] {
        let events = case.events(Some(case.place(tokens, event)), 1);
        assert_eq!((&*outline(&events), &*texts(&events).concat()), (kinds, text));
    }
}

#[test]
fn a_custom_call_with_no_whole_input_comes_as_a_function_call_that_does_not_parse() {
    for (arguments, end, status) in [
        (r#"{"input": "rm -r "$OLD"/a"}"#, "}</tool_call>", "completed"),
        (r#"{"input": "rm -r a", "dry_run": true}"#, "}</tool_call>", "completed"),
        (r#"{"patch": "a"}"#, "}</tool_call>", "completed"),
        (r#"{"input": "rm -r "#, "", "incomplete"),
    ] {
        let text = format!(r#"</think><tool_call>{{"name": "w", "arguments": {arguments}{end}"#);
        let mut case = Case::of(RESPONSES, &text, &[3]);
        (case.calls, case.kind.is_custom, case.is_cut_off) = ("hermes", true, end.is_empty());
        let (events, output) = (case.events(None, 1), case.whole()["output"].take());
        let fields = ["type", "arguments", "status"].map(|it| &output[0][it]);
        assert_eq!(fields, ["function_call", &format!("{arguments}{END_OF_BROKEN}"), status]);
        assert_eq!(events[events.len() - 1]["response"]["output"], output);
        assert!(!format!("{events:?}").contains("custom_tool_call"), "{events:?}");
        assert_eq!(texts(&events), [output[0]["arguments"].as_str().unwrap()]);
        let done = events.iter().filter(|it| it["type"] == "response.output_item.done");
        assert_eq!(done.count(), usize::from(!case.is_cut_off));
        case.assert_resumes(&events, 1);
    }
}

#[test]
fn a_response_that_had_the_start_of_a_custom_call_resumes_with_the_rest_of_it() {
    let call = r#"<tool_call>{"name": "w", "arguments": {"input": "abcdefgh"}}</tool_call>"#;
    let mut case = Case::of(RESPONSES, &format!("</think>{call}"), &[26, 16, 2, 100]);
    (case.calls, case.kind.is_custom) = ("hermes", true);
    let events = case.events(Some(case.place(4, 1)), 1);
    let kinds =
        "custom_tool_call_input.delta custom_tool_call_input.done output_item.done completed";
    assert_eq!((&*outline(&events), &*texts(&events).concat()), (kinds, "efgh"));
}
