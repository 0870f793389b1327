//! Answers from a tokenizer whose tokens are cut anywhere in text that is hard to write.

use baton_gateway::EventId;
use baton_protocol::{BodyDigest, Finish, Message, RequestKey, RequestName, Tokenizer};
use proptest::prelude::*;
use serde_json::Value;

use super::*;
use crate::ChatCompletions;

const MODEL: &str = "a \"quoted\" model";

/// Token `n` is the `n`th of these.
struct Pieces(Vec<Vec<u8>>);

impl Tokenizer for Pieces {
    fn context_tokens_max(&self) -> usize {
        usize::MAX
    }

    fn encode_chat(&self, _: &mut dyn Iterator<Item = Message<'_>>) -> Vec<TokenId> {
        Vec::new()
    }

    fn decode(&self, token: TokenId, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.0[token.0 as usize]);
    }
}

fn pieces() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let texts = ["a", "é", "€", "🦀", "\"", "\\", "\n\ndata: [DONE]\n\n", "\0"].map(Vec::from);
    let broken = [vec![0xff], vec![0x80], vec![0xf0, 0x9f], vec![b'x'; 3000]];
    let text = prop::collection::vec(prop::sample::select([&texts[..], &broken].concat()), 0..20);
    (text, prop::collection::vec(0..5_usize, 0..40)).prop_map(|(text, lengths)| {
        let mut rest = text.concat();
        let cut = |length: usize| Vec::from_iter(rest.drain(..length.min(rest.len())));
        let mut pieces = Vec::from_iter(lengths.into_iter().map(cut));
        pieces.push(rest);
        pieces
    })
}

/// The body of a response that starts after `skipped` tokens, when they come `batch` at a time.
fn respond(
    pieces: &[Vec<u8>],
    framing: Framing,
    skipped: usize,
    batch: usize,
    room: usize,
) -> String {
    let model = Arc::new(Model::new(MODEL, Arc::new(Pieces(pieces.to_vec()))));
    let envelope = Envelope::new(RequestName::of("id"), framing, true);
    let mut renderer = Renderer::new(model, &ChatCompletions, envelope);
    let tokens = Vec::from_iter((0..pieces.len() as u32).map(TokenId));
    let mut cursor = Cursor::start(RequestKey([0; 16]), BodyDigest::of(b""));
    cursor.advance(&tokens[..skipped]);

    let mut unread = Unread { start: Some(Box::new(cursor)), ..Unread::default() };
    let (mut batches, mut bytes) = (tokens[skipped..].chunks(batch), Vec::new());
    while !renderer.has_ended {
        if renderer.take(&mut unread) {
            renderer.render(room, &mut bytes);
        } else if let Some(batch) = batches.next() {
            unread.tokens.extend_from_slice(batch);
        } else {
            let (prompt_tokens, completion_tokens, cached_tokens) = (1, 1, 0);
            let ending =
                Ending { finish: Finish::Stop, prompt_tokens, completion_tokens, cached_tokens };
            unread.end = Some(Box::new(Ok(ending)));
        }
    }
    String::from_utf8(bytes).unwrap()
}

/// The id and the text of each event that has text.
fn events(body: &str, framing: Framing) -> Vec<(EventId, String)> {
    let parse = |event: &str| {
        let field = |name| event.split('\n').find_map(|line| line.strip_prefix(name));
        let data: Value = serde_json::from_str(field("data: ").unwrap()).unwrap();
        assert_eq!(data["model"], MODEL);
        let text = data["choices"][0]["delta"]["content"].as_str()?.to_owned();
        assert_eq!(field("id: ").is_some(), framing == Framing::IdLines);
        assert_eq!(data["event_id"].is_string(), framing == Framing::IdFields);
        Some((field("id: ").or(data["event_id"].as_str()).unwrap().parse().unwrap(), text))
    };
    body.strip_suffix("\n\ndata: [DONE]\n\n").unwrap().split("\n\n").filter_map(parse).collect()
}

proptest! {
    #[test]
    fn a_resume_after_any_event_gives_exactly_the_rest(
        pieces in pieces(),
        framing in prop::sample::select(&[Framing::IdLines, Framing::IdFields][..]),
        batch in 1..8_usize,
        room in 1..20_usize,
    ) {
        let expected = String::from_utf8_lossy(&pieces.concat()).into_owned();
        let mut so_far = String::new();
        for (id, text) in events(&respond(&pieces, framing, 0, batch, room), framing) {
            so_far += &text;
            let rest = events(&respond(&pieces, framing, id.tokens as usize, 3, 2000), framing);
            let rest = String::from_iter(rest.into_iter().map(|(_, text)| text));
            prop_assert_eq!(&(so_far.clone() + &rest), &expected);
        }
        prop_assert_eq!(so_far, expected);
    }

    #[test]
    fn a_whole_answer_has_the_same_text(pieces in pieces(), room in 1..20_usize) {
        let body: Value = serde_json::from_str(&respond(&pieces, Framing::Whole, 0, 100, room)).unwrap();
        let expected = String::from_utf8_lossy(&pieces.concat()).into_owned();
        prop_assert_eq!(&body["choices"][0]["message"]["content"], &expected);
    }
}
