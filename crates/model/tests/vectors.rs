use std::time::Duration;

use baton_model::{
    Finish, PageLayout, Profile, Prompt, Reference, Sample, SampledAnswer, TokenId, mix,
};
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
fn a_draw_is_mixed_in_with_the_total_and_the_look() {
    for draw in 0..4 {
        let hash = mix(7 ^ mix(9) ^ u64::from(draw));
        assert_eq!(u64::from(Sample::new(7, 9, draw).word.bits()), hash & 0x3_ffff);
    }
}

#[test]
fn a_sampled_answer_takes_each_of_its_four_words_and_then_keeps_to_it() {
    let reference = Reference::new(&[TokenId(1)], 2, true);
    let firsts = reference.draws().map(|draw| draw.unwrap().0);
    for first in firsts {
        let (mut answer, mut reference) =
            (SampledAnswer::new(reference.clone()), reference.clone());
        assert!(!answer.accept(0, b"bababa ") && answer.accept(0, &first.text()));
        assert!(firsts.iter().all(|word| answer.accept(0, &word.text()) == (*word == first)));
        assert!(!answer.accept_ending(1, Finish::Length));

        reference.advance(first);
        let second = reference.draws()[3].unwrap().0.text();
        assert!(!answer.accept(2, &second) && answer.accept(1, &second));
        assert!(!answer.accept_ending(2, Finish::Stop) && answer.accept_ending(2, Finish::Length));
        assert!(!answer.accept(2, &second));
    }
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
