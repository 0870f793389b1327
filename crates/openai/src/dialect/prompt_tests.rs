//! A remembered prompt has the tokens and names of one that was encoded whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use baton_protocol::{BlockHash, Message, Tenant, TextEncoder, TokenId, Tokenizer, Vocabulary};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value, json};

use super::DIALECTS;
use crate::Model;
use crate::encode::{PromptEncoder, SEGMENT_BYTES};
use crate::limits::Prefixes;

const TENANT: Tenant = Tenant([1; 16]);
const CONTEXT_TOKENS: usize = 100_000;

/// A token is a word with all the spaces before it, as in a real tokenizer. So most cuts change a token.
#[derive(Default)]
struct Words {
    bytes_encoded: AtomicUsize,
}

fn cuts(text: &str, from: usize) -> impl Iterator<Item = usize> {
    let bytes = text.as_bytes();
    (from.max(1)..bytes.len()).filter(|&at| bytes[at] == b' ' && bytes[at - 1] != b' ')
}

impl TextEncoder for Words {
    fn encode(&self, text: &str) -> Vec<TokenId> {
        self.bytes_encoded.fetch_add(text.len(), Relaxed);
        let ends = cuts(text, 0).chain(Some(text.len()).filter(|&end| end > 0));
        let words = ends.scan(0, |start, end| Some(&text[std::mem::replace(start, end)..end]));
        let id = |word: &str| {
            word.bytes().fold(7_u32, |id, byte| id.wrapping_mul(257) ^ u32::from(byte))
        };
        words.map(id).map(TokenId).collect()
    }

    fn first_cut(&self, text: &str, from: usize) -> Option<usize> {
        cuts(text, from).next()
    }
}

impl Tokenizer for Words {
    fn context_tokens_max(&self) -> usize {
        CONTEXT_TOKENS
    }

    fn render_chat(
        &self,
        messages: &mut dyn Iterator<Item = Message<'_>>,
        write: &mut dyn FnMut(&str),
    ) {
        messages.flat_map(|it| [it.role, ":", it.content]).chain(["?"]).for_each(write);
    }

    fn has_token(&self, _: TokenId) -> bool {
        true
    }
}

impl Vocabulary for Words {
    fn decode(&self, _: TokenId, _: &mut Vec<u8>) {}
}

/// One request, whose history is the last one's with a change.
#[derive(Clone, Debug)]
struct Turn {
    /// The message that is rewritten. Otherwise one is added.
    edited: Option<Index>,
    message: (&'static str, String),
    dialect: usize,
    has_parts: bool,
    tenant: Tenant,
    salt: &'static str,
}

fn turn() -> impl Strategy<Value = Turn> {
    let atoms = [
        "a",
        "b",
        " ",
        " ",
        "  ",
        "\n",
        "é",
        "🦀",
        "\"",
        "\\",
        "a-word-that-is-longer-than-a-segment",
    ];
    let text = vec(select(atoms.to_vec()), 0..120).prop_map(|atoms| atoms.concat());
    let message = (select(&["user", "assistant", "system"][..]), text);
    let owner = (select(&[1, 1, 1, 2][..]), select(&["", "", "", "salt"][..]));
    let edited = prop::option::weighted(0.2, any::<Index>());
    (edited, message, 0..DIALECTS.len(), any::<bool>(), owner).prop_map(
        |(edited, message, dialect, has_parts, (tenant, salt))| Turn {
            edited,
            message,
            dialect,
            has_parts,
            tenant: Tenant([tenant; 16]),
            salt,
        },
    )
}

/// Every route reads its own field of it, and all of them come to `text`.
fn body(history: &[(&str, String)], text: &str, turn: &Turn) -> Vec<u8> {
    let content = |text: &str| match turn.has_parts {
        true => Value::from_iter(text.splitn(3, ' ').map(|it| json!({"type": "text", "text": it}))),
        false => json!(text),
    };
    let messages =
        history.iter().map(|(role, text)| json!({"role": role, "content": content(text)}));
    let messages = Value::from_iter(messages);
    let body = json!({"messages": messages, "input": messages, "prompt": text, "max_tokens": 1,
        "cache_salt": turn.salt});
    body.to_string().into()
}

proptest! {
    #[test]
    fn every_dialect_gives_the_plain_tokens_and_names_whatever_is_remembered(
        turns in vec(turn(), 1..16),
        segment_bytes in prop_oneof![1..40_usize, 40..600_usize],
        room_bytes in select(&[0, 8 << 10, 64 << 10, usize::MAX, usize::MAX][..]),
    ) {
        let (words, prefixes) = (Arc::new(Words::default()), Prefixes::new(room_bytes));
        let (model, mut history) = (Model::new("model", words.clone()), Vec::new());
        for turn in turns {
            match turn.edited.filter(|_| !history.is_empty()) {
                Some(index) => *index.get_mut(&mut history) = turn.message.clone(),
                None => history.push(turn.message.clone()),
            }
            let text = String::from_iter(history.iter().map(|(role, it)| format!("{role}:{it}"))) + "?";
            let tokens = words.encode(&text);
            let names = Vec::from_iter(BlockHash::root(turn.tenant, turn.salt).chain(&tokens));

            let mut encoder = PromptEncoder::new(&model, turn.tenant, &prefixes).unwrap();
            encoder.segment_bytes = segment_bytes;
            let body = body(&history, &text, &turn);
            let (_, prompt) = DIALECTS[turn.dialect].parse(&encoder, &body).unwrap();
            prop_assert_eq!(prompt.tokens().to_vec(), tokens);
            prop_assert_eq!(prompt.blocks(), names);
        }
    }
}

/// How many bytes of `text` were tokenized.
fn work(prefixes: &Prefixes, tenant: Tenant, model: &str, salt: &str, text: &str) -> usize {
    let words = Arc::new(Words::default());
    let model = Model::new(model, words.clone());
    PromptEncoder::new(&model, tenant, prefixes).unwrap().text(salt, text);
    words.bytes_encoded.load(Relaxed)
}

#[test]
fn only_the_same_tenant_salt_and_model_are_spared_any_work() {
    let (prefixes, text) = (Prefixes::new(usize::MAX), "word ".repeat(50_000));
    assert_eq!(work(&prefixes, TENANT, "model", "", &text), text.len());
    assert!(work(&prefixes, TENANT, "model", "", &format!("{text} and more")) < SEGMENT_BYTES);

    assert_eq!(work(&prefixes, TENANT, "model", "salt", &text), text.len());
    assert_eq!(work(&prefixes, Tenant([2; 16]), "model", "", &text), text.len());
    assert_eq!(work(&prefixes, TENANT, "other", "", &text), text.len());
}

#[test]
fn a_prompt_past_the_context_is_neither_tokenized_to_its_end_nor_remembered() {
    let (prefixes, text) = (Prefixes::new(usize::MAX), " a".repeat(10 * CONTEXT_TOKENS));
    for _ in 0..2 {
        let context_bytes = 2 * CONTEXT_TOKENS;
        assert!(
            (context_bytes..=context_bytes + SEGMENT_BYTES)
                .contains(&work(&prefixes, TENANT, "model", "", &text))
        );
    }
}
