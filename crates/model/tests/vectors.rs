use std::time::Duration;

use baton_model::{PageLayout, Profile, Prompt, Reference, TokenId, mix};
use serde_json::Value;

fn tokenise(messages: &Value) -> Vec<TokenId> {
    let mut prompt = Prompt::default();
    for message in messages.as_array().unwrap() {
        prompt.role(message["role"].as_str().unwrap());
        match &message["content"] {
            Value::Array(parts) => {
                parts.iter().for_each(|part| prompt.text(part["text"].as_str().unwrap()));
            }
            text => prompt.text(text.as_str().unwrap()),
        }
    }
    prompt.finish()
}

#[test]
fn the_model_matches_its_worked_examples() {
    for line in include_str!("vectors.jsonl").lines() {
        let vector: Value = serde_json::from_str(line).unwrap();
        let prompt = tokenise(&vector["messages"]);
        assert_eq!(prompt.len(), vector["prompt_tokens"]);

        let max_tokens = vector["max_tokens"].as_u64().unwrap() as u32;
        let answer: Vec<_> =
            Reference::new(&prompt, max_tokens, vector["ignore_eos"] == true).collect();
        let text: Vec<u8> = answer.iter().flat_map(|(word, _)| word.text()).collect();
        assert_eq!(String::from_utf8(text).unwrap(), vector["content"]);
        assert_eq!(answer.last().unwrap().1.unwrap().as_str(), vector["finish_reason"]);
    }
}

#[test]
fn prefilling_the_answer_so_far_continues_the_same_answer() {
    let mut sequence = vec![TokenId(1), TokenId(2)];
    let answer: Vec<_> = Reference::new(&sequence, 60, true).collect();
    sequence.extend(answer[..25].iter().map(|(word, _)| word.id()));
    assert_eq!(Reference::new(&sequence, 35, true).collect::<Vec<_>>(), answer[25..]);
}

#[test]
fn a_slot_is_a_state_and_then_its_filler() {
    let mut page = [0; 384];
    PageLayout::new(384).unwrap().write_state(&mut page, 1, 7);
    assert_eq!(page[24..48], [7, mix(8), mix(9)].map(u64::to_le_bytes).concat());

    // Long enough for vector instructions, with some words left over.
    let mut slot = [0; 8 * 101];
    PageLayout::new(128 * 101).unwrap().write_state(&mut slot, 0, 7);
    assert!(slot[8..].iter().copied().eq((8..108).flat_map(|it| mix(it).to_le_bytes())));
}

#[test]
fn the_quillmark_profile_is_frozen() {
    assert_eq!(Profile::Quillmark.chunk(1600, 1000), Duration::from_micros(10_000 + 288));
    assert_eq!(Profile::Quillmark.step(200, 400_000), Duration::from_millis(33));
}
