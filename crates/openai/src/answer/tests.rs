//! Answers from a tokenizer whose tokens are cut anywhere in text that is hard to write.

use baton_gateway::{EventId, StopMatcher, Tail};
use baton_protocol::{BodyDigest, Finish, RequestKey, RequestName};
use proptest::prelude::*;
use serde_json::Value;

use super::*;
use crate::DIALECTS;
use crate::detokenizer::{Detokenizer, unfinished_character};
use crate::dialect::Usage;
use crate::judge::Verdict;
use crate::test_tokenizer::Pieces;

const MODEL: &str = "a \"quoted\" model";

fn pieces() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let texts = ["a", "é", "€", "🦀", "\"", "\\", "\n\ndata: [DONE]\n\n", "\0"].map(Vec::from);
    let broken = [vec![0xff], vec![0x80], vec![0xf0, 0x9f], vec![b'x'; 3000]];
    // Texts of two letters are full of false starts for `stop`.
    let letters = prop_oneof![Just([&texts[..], &broken].concat()), Just(texts[..2].to_vec())];
    let text = letters.prop_flat_map(|it| prop::collection::vec(prop::sample::select(it), 0..20));
    (text, prop::collection::vec(0..5_usize, 0..40)).prop_map(|(text, lengths)| {
        let mut rest = text.concat();
        let cut = |length: usize| Vec::from_iter(rest.drain(..length.min(rest.len())));
        let mut pieces = Vec::from_iter(lengths.into_iter().map(cut));
        pieces.push(rest);
        pieces
    })
}

#[derive(Clone, Debug)]
struct Case {
    pieces: Vec<Vec<u8>>,
    stop: Vec<String>,
    dialect: usize,
}

fn cases() -> impl Strategy<Value = Case> {
    (pieces(), prop::collection::vec("[aé]{1,5}|a€", 0..3), 0..4_usize)
        .prop_map(|(pieces, stop, dialect)| Case { pieces, stop, dialect })
}

impl Case {
    /// The text, by a plain search after each token. As in vLLM, last tokens that leave it ending in
    /// U+FFFD add nothing.
    fn expected(&self) -> String {
        let (mut text, mut shown) = (Vec::new(), String::new());
        for piece in &self.pieces {
            text.extend(piece);
            let is_match =
                |&at: &usize| self.stop.iter().any(|it| text[at..].starts_with(it.as_bytes()));
            if let Some(start) = (0..text.len()).find(is_match).filter(|_| !self.stop.is_empty()) {
                return String::from_utf8_lossy(&text[..start]).into_owned();
            }
            let so_far = String::from_utf8_lossy(&text);
            if !so_far.ends_with(char::REPLACEMENT_CHARACTER) {
                shown = so_far.into_owned();
            }
        }
        shown
    }

    /// A renderer that starts after `skipped` tokens, what it is told first, and the gateway's log.
    fn begin(&self, framing: Framing, skipped: usize) -> (Renderer, Unread, Vec<TokenId>) {
        let model = Arc::new(Model::new(MODEL, Arc::new(Pieces(self.pieces.clone()))));
        let stop =
            (!self.stop.is_empty()).then(|| StopMatcher::new(model.vocabulary.clone(), &self.stop));
        let mut log = Vec::from_iter((0..self.pieces.len() as u32).map(TokenId));
        if let Some(mut stop) = stop.clone() {
            // As if each token came to another gateway.
            let last = (0..log.len()).find(|&index| {
                stop.restart_after(&log[..index]);
                matches!(stop.push(log[index]).1, Tail::Match(_))
            });
            log.truncate(last.map_or(usize::MAX, |last| last + 1));
        }
        let mut cursor = Cursor::start(RequestKey([0; 16]), BodyDigest::of("", b""));
        cursor.advance(&log[..skipped]);
        let usage = match self.dialect {
            3 => Usage::Continuous { prompt_tokens: 1 },
            _ => Usage::Last,
        };
        let envelope = Envelope::new(RequestName::of("id"), skipped as u32, framing, usage);
        let renderer = Renderer::new(model, DIALECTS[self.dialect], envelope, stop);
        (renderer, Unread { start: Some(Box::new(cursor)), ..Unread::default() }, log)
    }

    /// The body of a response, when tokens come `batch` at a time.
    fn respond(&self, framing: Framing, skipped: usize, batch: usize, room: usize) -> String {
        let (mut renderer, mut unread, log) = self.begin(framing, skipped);
        let (mut batches, mut bytes) = (log[skipped..].chunks(batch), Vec::new());
        while !renderer.has_ended {
            if renderer.take(&mut unread) {
                renderer.render(room, &mut bytes);
            } else if let Some(batch) = batches.next() {
                unread.tokens.extend_from_slice(batch);
            } else {
                unread.end = Some(Box::new(Ok(ending(&log))));
            }
        }
        String::from_utf8(bytes).unwrap()
    }

    /// The id and the text of each event that has text.
    fn events(&self, body: &str, framing: Framing) -> Vec<(EventId, String)> {
        let mut recaps = 0;
        let parse = |event: &str| {
            let field = |name| event.split('\n').find_map(|line| line.strip_prefix(name));
            let data: Value =
                serde_json::from_str(field("data: ").filter(|&it| it != "[DONE]")?).unwrap();
            assert_eq!(field("event: "), data["type"].as_str());
            if field("event: ").is_some_and(|it| it.ends_with("done") || it.ends_with("completed"))
            {
                let places = [
                    "/text",
                    "/part/text",
                    "/item/content/0/text",
                    "/response/output/0/content/0/text",
                ];
                assert_eq!(data.pointer(places[recaps]).unwrap(), &self.expected());
                recaps += 1;
            }
            let place = ["/choices/0/delta/content", "/choices/0/text", "/delta", "/delta/text"]
                [self.dialect];
            let text = data.pointer(place)?.as_str().filter(|text| !text.is_empty())?.to_owned();
            assert_eq!(field("id: ").is_some(), framing == Framing::IdLines);
            assert_eq!(data["event_id"].is_string(), framing == Framing::IdFields);
            Some((field("id: ").or(data["event_id"].as_str()).unwrap().parse().unwrap(), text))
        };
        let events = body.strip_suffix("\n\n").unwrap().split("\n\n").filter_map(parse).collect();
        assert!(match self.dialect {
            2 => recaps == 4,
            3 => body.ends_with("\n\nevent: message_stop\ndata: {\"type\":\"message_stop\"}\n\n"),
            _ => body.ends_with("\n\ndata: [DONE]\n\n"),
        });
        events
    }
}

pub(super) fn ending(log: &[TokenId]) -> Ending {
    let (prompt_tokens, completion_tokens, cached_tokens, transcript) = (1, 1, 0, log.into());
    Ending {
        finish: Finish::Stop,
        prompt_tokens,
        completion_tokens,
        cached_tokens,
        stop_string: None,
        transcript,
    }
}

proptest! {
    #[test]
    fn a_resume_after_any_event_gives_exactly_the_rest(
        case in cases(),
        framing in prop::sample::select(&[Framing::IdLines, Framing::IdFields][..]),
        batch in 1..8_usize,
        room in 1..20_usize,
    ) {
        let mut so_far = String::new();
        for (id, text) in case.events(&case.respond(framing, 0, batch, room), framing) {
            so_far += &text;
            let rest = case.events(&case.respond(framing, id.tokens as usize, 3, 2000), framing);
            let rest = String::from_iter(rest.into_iter().map(|(_, text)| text));
            prop_assert_eq!(so_far.clone() + &rest, case.expected());
        }
        prop_assert_eq!(so_far, case.expected());
    }

    #[test]
    fn a_whole_answer_has_the_same_text(case in cases(), room in 1..20_usize) {
        let body: Value = serde_json::from_str(&case.respond(Framing::Whole, 0, 100, room)).unwrap();
        let places = ["/choices/0/message/content", "/choices/0/text", "/output/0/content/0/text", "/content/0/text"];
        prop_assert_eq!(&body["model"], MODEL);
        prop_assert_eq!(body.pointer(places[case.dialect]).unwrap(), &case.expected());
    }
}

#[test]
fn an_answer_that_is_cut_off_inside_a_character_ends_before_it() {
    for stop in [Vec::new(), vec!["x".to_owned()]] {
        let pieces = [&b"a"[..], b"\xff", b"b", b" \xf0\x9f", b"\xa6"].map(Vec::from).into();
        let body = Case { pieces, stop, dialect: 1 }.respond(Framing::Whole, 0, 100, 100);
        let body: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(body["choices"][0]["text"], "a\u{fffd}b");
    }
}

#[test]
fn an_answer_finishes_the_character_that_its_prompt_ends_inside() {
    let prompt = Pieces([&b"\xff"[..], b"a\xf0", b"\x9f", b"", b"", b""].map(Vec::from).into());
    let lead = |tokens| unfinished_character(&prompt, &Vec::from_iter((0..tokens).map(TokenId)));
    assert_eq!(lead(1), b"");
    assert_eq!(lead(6), lead(3));
    for stop in [Vec::new(), vec!["x".to_owned()]] {
        let pieces = [&b"\xa6"[..], b"\x80!"].map(Vec::from).into();
        let case = Case { pieces, stop, dialect: 1 };
        let (mut renderer, mut unread, log) = case.begin(Framing::IdLines, 0);
        renderer.begin_with(lead(3));
        let mut bytes = Vec::new();
        unread.tokens = log.into();
        renderer.take(&mut unread);
        renderer.render(100, &mut bytes);
        assert!(String::from_utf8(bytes).unwrap().contains(r#""🦀!""#));
    }
}

/// The text of a completion, with no `stop` and with one that it does not reach.
fn spelled(spelling: Spelling, pieces: &[&[u8]]) -> [String; 2] {
    [Vec::new(), vec!["x".to_owned()]].map(|stop| {
        let case = Case { pieces: pieces.iter().map(|it| it.to_vec()).collect(), stop, dialect: 1 };
        let (mut renderer, mut unread, log) = case.begin(Framing::IdLines, 0);
        renderer.spell(spelling);
        let mut bytes = Vec::new();
        for token in log {
            unread.tokens = vec![token].into();
            renderer.take(&mut unread);
            renderer.render(100, &mut bytes);
        }
        let body = String::from_utf8(bytes).unwrap();
        let events = body.lines().filter_map(|line| line.strip_prefix("data: "));
        let events = events.map(|it| serde_json::from_str::<Value>(it).unwrap());
        events.map(|it| it["choices"][0]["text"].as_str().unwrap().to_owned()).collect()
    })
}

const LLAMA_2: Spelling = Spelling {
    drops_first_space: true,
    replaces_each_byte: true,
    passes_replacements: false,
    keeps_stop: false,
};

#[test]
fn an_answer_is_spelled_as_its_tokenizer_would() {
    let pieces = [&b""[..], b" ", b" a", b"\xf0", b"\x9f", b" b"];
    assert_eq!(spelled(Spelling::default(), &pieces), ["  a\u{fffd} b"; 2]);
    assert_eq!(spelled(LLAMA_2, &pieces), [" a\u{fffd}\u{fffd} b"; 2]);
}

/// `test_renders.py` has these texts from vLLM.
#[test]
fn a_stray_byte_token_spoils_the_character_beside_it_as_in_vllm() {
    for (pieces, text) in [
        (&[&b"\xf0"[..], b"\xc3", b"\xa9", b"a"][..], "\u{fffd}\u{fffd}\u{fffd}a"),
        (&[b"\x80", b"", b"\n", b"a", b"\xc3", b"\xa9"], "\u{fffd}\u{fffd}aé"),
        (&[b"a", b"\xf0", b"\xc3", b"\xa9"], "a"),
    ] {
        assert_eq!(spelled(LLAMA_2, pieces), [text; 2], "vLLM replaces the whole run");
    }
}

#[test]
fn a_resume_among_byte_tokens_gives_exactly_the_rest() {
    let spelled = |it: &[&[u8]]| spelled(Spelling { drops_first_space: false, ..LLAMA_2 }, it);
    let tokens = [&b"a"[..], b"", b"\n", b"\xc3", b"\xa9", b"\xf0"];
    for number in 0..6_usize.pow(4) {
        let pieces = [1, 6, 36, 216].map(|place| tokens[number / place % 6]);
        let [text, with_stop] = spelled(&pieces);
        assert_eq!(text, with_stop);
        for sent in 1..pieces.len() {
            let [so_far, _] = spelled(&pieces[..sent]);
            if so_far != spelled(&pieces[..sent - 1])[0] {
                assert_eq!(so_far + &spelled(&pieces[sent..])[0], text, "{pieces:?}");
            }
        }
    }
}

/// The parser is given each token as it comes, and is then told of the end with no token.
#[test]
fn a_kept_stop_is_written_once_though_the_end_comes_apart_from_it() {
    let pieces = Arc::new(Pieces(vec![b"a".into(), b"b.".into(), b"!c".into()]));
    let mut detokenizer = Detokenizer::new(Some(StopMatcher::new(pieces.clone(), &[".!".into()])));
    detokenizer.spelling.keeps_stop = true;
    let mut text = String::new();
    for tokens in [&[TokenId(0)][..], &[TokenId(1)], &[TokenId(2)], &[]] {
        let emit = |_: &[TokenId], more: Option<&str>| text += more.unwrap_or_default();
        detokenizer.decode(&*pieces, tokens, tokens.is_empty(), 100, emit);
    }
    assert_eq!(text, "ab.!");
}

/// The closing events of an answer of so many words, whose deadline passes after their first piece.
fn events_around_an_error(words: usize) -> Vec<Value> {
    let case = Case { pieces: vec![b"word ".into(); words], stop: Vec::new(), dialect: 2 };
    let (mut renderer, mut unread, log) = case.begin(Framing::IdLines, words);
    unread.end = Some(Box::new(Ok(ending(&log))));
    let mut body = String::new();
    while !renderer.has_ended {
        let mut piece = Vec::new();
        assert!(renderer.take(&mut unread));
        renderer.render(1000, &mut piece);
        assert!(piece.len() < 3000);
        body += str::from_utf8(&piece).unwrap();
        unread.end = Some(Box::new(Err(Error::TIMEOUT)));
    }
    let data = body.lines().filter_map(|line| line.strip_prefix("data: "));
    data.map(|data| serde_json::from_str(data).unwrap()).collect()
}

#[test]
fn a_long_closing_event_is_rendered_in_pieces_and_an_error_waits_for_its_end() {
    let events = events_around_an_error(10_000);
    assert_eq!((events.len(), &events[0]["text"]), (2, &"word ".repeat(10_000).into()));
    assert_eq!([&events[1]["code"], &events[1]["error"]["code"]], ["timeout"; 2]);
}

/// The first closing event ends in the middle of a piece.
#[test]
fn an_error_waits_for_only_one_closing_event() {
    let events = events_around_an_error(10_050);
    assert_eq!(events.len(), 2, "more closing events began");
}

#[test]
fn with_continuous_usage_each_event_counts_the_tokens_up_to_its_end() {
    for dialect in [0, 1] {
        let case = Case { pieces: vec![b"a".into(); 3], stop: Vec::new(), dialect };
        let (mut renderer, mut unread, log) = case.begin(Framing::IdFields, 1);
        let usage = Usage::Continuous { prompt_tokens: 7 };
        renderer.envelope = Envelope::new(RequestName::of("id"), 1, Framing::IdFields, usage);
        unread.tokens.extend_from_slice(&log[1..]);
        unread.end = Some(Box::new(Ok(Ending { completion_tokens: 3, ..ending(&log) })));
        let mut bytes = Vec::new();
        while !renderer.has_ended && renderer.take(&mut unread) {
            renderer.render(1, &mut bytes);
        }
        let body = String::from_utf8(bytes).unwrap();
        let data = body.lines().filter_map(|it| it.strip_prefix("data: "));
        let usage = |it| serde_json::from_str::<Value>(it).unwrap()["usage"].take();
        let usages = Vec::from_iter(data.filter(|&it| it != "[DONE]").map(usage));
        assert_eq!(Vec::from_iter(usages.iter().map(|it| &it["completion_tokens"])), [2, 3, 3, 3]);
        assert_eq!([&usages[0]["prompt_tokens"], &usages[0]["total_tokens"]], [7, 9]);
    }
}

#[test]
fn all_of_a_plain_text_is_held_against_its_constraint_wherever_a_client_resumes() {
    let pieces = ["a", "b", "c"].map(Vec::from).into();
    let case = Case { pieces, stop: vec!["bx".into()], dialect: 0 };
    for (skipped, regex) in (0..=3).flat_map(|it| [(it, "abc"), (it, "b?c?")]) {
        let (mut renderer, mut unread, log) = case.begin(Framing::IdFields, skipped);
        renderer.constrain(Constraint::Regex(regex.into()));
        unread.tokens.extend_from_slice(&log[skipped..]);
        unread.end = Some(Box::new(Ok(ending(&log))));
        while !renderer.has_ended && renderer.take(&mut unread) {
            renderer.render(EVENT_BYTES, &mut Vec::new());
        }
        assert_eq!(renderer.has_failed(), regex != "abc");
    }
}

#[tokio::test]
async fn the_ending_of_a_text_that_stop_cuts_under_a_grammar_waits_for_its_verdict() {
    let pieces = ["a", "b", "c"].map(Vec::from).into();
    let case = Case { pieces, stop: vec!["c".into()], dialect: 0 };
    for framing in [Framing::Whole, Framing::IdFields] {
        for verdict in [Ok(()), Err(Error::HARMFUL)] {
            let ((mut renderer, mut unread, log), mut bytes) = (case.begin(framing, 0), Vec::new());
            let given = verdict.clone();
            renderer.constrain(Constraint::Grammar);
            renderer.judge_cuts(Arc::new(move |content| -> Verdict {
                assert_eq!(&*content, "ab");
                Box::pin(std::future::ready(given.clone()))
            }));
            unread.tokens.extend_from_slice(&log);
            let ending = Ending { stop_string: Some("c".into()), ..ending(&log) };
            unread.end = Some(Box::new(Ok(ending)));
            for is_judged in [false, true] {
                for _ in 0..5 {
                    if !renderer.has_ended && renderer.take(&mut unread) {
                        renderer.render(EVENT_BYTES, &mut bytes);
                    }
                }
                assert_eq!(renderer.has_ended, is_judged);
                poll_fn(|context| renderer.poll_verdict(context)).await;
            }
            let text = String::from_utf8(bytes).unwrap();
            assert_eq!(text.contains(r#""stop""#), verdict.is_ok(), "{text}");
        }
    }
}
