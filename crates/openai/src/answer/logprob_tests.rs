//! Log-probabilities in each dialect that has them.

use baton_protocol::TokenId;
use proptest::prelude::*;
use serde_json::{Value, json};

use super::parsing_tests::{CALL, CHAT, COMPLETIONS, Case, RESPONSES};
use crate::dialect::Extras;

fn case(dialect: usize, text: &str, lengths: &[usize]) -> Case {
    let mut case = Case::new(text, lengths);
    (case.dialect, case.top_logprobs) = (dialect, Some(1));
    case.is_all_content = dialect == COMPLETIONS || !text.contains("</think>");
    case
}

/// The items of the list at that place in each event.
fn items(events: &[Value], pointer: &str) -> Value {
    events.iter().filter_map(|it| it.pointer(pointer)?.as_array()).flatten().cloned().collect()
}

proptest! {
    #[test]
    fn each_token_has_its_logprobs_once_wherever_a_client_resumes(
        lengths in prop::collection::vec(1..20_usize, 1..9),
        batch in 1..9_usize,
        dialect in CHAT..=RESPONSES,
        has_stop: bool,
    ) {
        let mut case = case(dialect, &format!("Hm é</think>So 🦀:{CALL}"), &lengths);
        case.stop.extend(has_stop.then(|| "o 🦀!".into()));
        let (events, whole) = (case.events(None, batch), [case.whole()]);
        let [in_stream, in_whole] = match dialect {
            CHAT => ["/choices/0/logprobs/content"; 2],
            COMPLETIONS => ["/choices/0/logprobs/text_offset"; 2],
            _ => ["/response/output/1/content/0/logprobs", "/output/1/content/0/logprobs"],
        };
        let all = items(&whole, in_whole);
        prop_assert_eq!(&items(&events, in_stream), &all);
        prop_assert!(dialect == RESPONSES || all.as_array().unwrap().len() == case.log.len());
        case.assert_resumes(&events, usize::from(dialect == RESPONSES));
    }

    #[test]
    fn a_prompt_is_echoed_and_each_id_is_given_once_wherever_a_client_resumes(
        lengths in prop::collection::vec(1..5_usize, 1..9),
        batch in 1..9_usize,
    ) {
        let mut case = case(COMPLETIONS, "So 🦀 <|end|>é", &lengths);
        let (prompt, echo) = (vec![TokenId(0), TokenId(2)], "</think><|end|>".into());
        case.extras = Extras { prompt, echo, scores: Some(0), lists_prompt: true, has_ids: true, ..Extras::default() };
        let (events, choice) = (case.events(None, batch), &case.whole()["choices"][0]);
        prop_assert_eq!(&choice["text"], "</think><|end|>So 🦀 é");
        prop_assert_eq!(&choice["token_ids"], &json!(case.log));
        let score = json!({"2": {"logprob": -9.0, "rank": 3, "decoded_token": "<|end|>"}});
        prop_assert_eq!(&choice["prompt_logprobs"], &json!([null, score]));
        let values = choice["logprobs"]["token_logprobs"].as_array().unwrap();
        prop_assert_eq!(json!(values[..4]), json!([null, -9.0, 0.0, -1.0]));
        for list in ["/token_ids", "/prompt_token_ids", "/logprobs/text_offset", "/logprobs/top_logprobs"] {
            prop_assert_eq!(&items(&events, &format!("/choices/0{list}")), choice.pointer(list).unwrap());
        }
        case.assert_resumes(&events, 0);
    }
}

#[test]
fn a_chat_counts_the_tokens_of_its_reasoning() {
    let usage = &case(CHAT, "Hm.</think>So", &[1]).whole()["usage"];
    assert_eq!(usage["completion_tokens_details"]["reasoning_tokens"], 3);
}

#[test]
fn the_token_that_finishes_a_character_has_all_of_it() {
    let entry = |token: &str, logprob: f64| json!({"token": token, "logprob": logprob, "bytes": token.as_bytes()});
    let entries =
        [("a", 0.0), ("", -1.0), ("é", -2.0), ("<|end|>", -3.0)].map(|(token, logprob)| {
            let mut whole = entry(token, logprob);
            whole["top_logprobs"] = json!([entry(token, logprob)]);
            whole
        });
    let choice = &case(CHAT, "aé<|end|>", &[1]).whole()["choices"][0];
    assert_eq!(choice["logprobs"]["content"], json!(entries));
    assert_eq!(choice["message"]["content"], "aé");
}

#[test]
fn a_completion_lists_the_token_that_was_drawn_beside_the_likeliest() {
    let logprobs = json!({
        "text_offset": [0, 2, 3], "tokens": ["a\0", "é", "b"], "token_logprobs": [0.0, -1.0, -2.0],
        "top_logprobs": [{"a\0": 0.0}, {"é": -1.0}, {"b": -2.0, "<|end|>": -1.5}],
    });
    assert_eq!(case(COMPLETIONS, "a\0éb", &[2]).whole()["choices"][0]["logprobs"], logprobs);
}

#[test]
fn a_response_has_the_logprobs_of_its_text_alone() {
    let events = case(RESPONSES, &format!("Hm</think>éb{CALL}"), &[1]).events(None, 1);
    let deltas = Vec::from_iter(events.into_iter().filter(|it| it["delta"].is_string()));
    let entries = items(&deltas, "/logprobs");
    assert_eq!(
        Vec::from_iter(entries.as_array().unwrap().iter().map(|it| &it["token"])),
        ["", "é", "b"]
    );
}

#[test]
fn text_that_had_to_wait_has_its_own_logprobs_in_a_response() {
    for text in [
        format!("Hm</think>First.{CALL}Then é.{CALL}Done.<|end|>"),
        "Hm</think>One line.\n<|end|>".into(),
        format!("Hm{CALL}<|end|>Done.<|end|>"),
    ] {
        let mut case = case(RESPONSES, &text, &[1]);
        (case.stop, case.is_all_content) = (vec!["\n\n".into()], false);
        let output = case.whole()["output"].take();
        let messages = output.as_array().unwrap().iter().filter(|it| it["type"] == "message");
        assert_eq!(messages.clone().count(), text.matches('.').count());
        for part in messages.map(|it| &it["content"][0]) {
            let tokens = part["logprobs"].as_array().unwrap().iter().map(|it| it["token"].as_str());
            assert_eq!(part["text"], String::from_iter(tokens.flatten()));
        }
    }
}

#[test]
fn a_whole_answers_logprobs_are_written_a_few_at_a_time() {
    let entries =
        &case(CHAT, &"a".repeat(20_000), &[1]).whole()["choices"][0]["logprobs"]["content"];
    assert_eq!(entries[19_999]["logprob"], -19_999.0);
}

#[test]
fn an_answer_whose_logprobs_are_too_few_ends_with_an_error() {
    let mut case = case(CHAT, "So it is", &[1]);
    case.logprobs_missing = 1;
    assert_eq!(case.events(None, 1).pop().unwrap()["error"]["code"], "integrity");
}
