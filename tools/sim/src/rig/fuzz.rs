//! What must hold for any bytes at all. The targets in `fuzz/` and the everyday tests run these.

use std::fmt::Debug;
use std::sync::Arc;

use baton_gateway::EventId;
use baton_model::{ContextLength, FakeTokenizer, Reference};
use baton_openai::{ApiKeys, DIALECTS, Model};
use baton_protocol::{Call, Reply, Role, table};
use baton_runtime::{Frame, decode_frames, encode_frame};
use baton_transport::verbs::{Command, Event};
use baton_transport::{FaultKind, FenceKind, wire::Packet};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::{Lane, Message, Rig, chat};

/// A body that is accepted asks for something that fits the model.
pub fn chat_body(bytes: &[u8]) {
    let model = Model::new(baton_model::NAME, Arc::new(FakeTokenizer::default()));
    for (ask, prompt) in DIALECTS.iter().filter_map(|&it| model.parse_alone(it, bytes)?.ok()) {
        let tokens = prompt.tokens().len();
        assert!(tokens > 0 && ask.max_tokens > 0);
        assert!(tokens + ask.max_tokens as usize <= ContextLength::default().tokens());
    }
}

/// An event id has one spelling, and an error in the keys file quotes nothing from the file.
pub fn text(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(id) = text.parse::<EventId>() {
        assert_eq!(id.to_string(), text);
    }
    if let Err(error) =
        ApiKeys::none(baton_runtime::Secret::new("")).replace(&text.replace('k', "secret"))
    {
        assert!(!error.contains("secret"));
    }
}

/// Whatever is decoded survives a round trip.
pub fn frames(bytes: &[u8]) {
    round_trip::<Call>(bytes);
    round_trip::<Reply>(bytes);
    round_trip::<table::Call>(bytes);
    round_trip::<table::Reply>(bytes);
    round_trip::<Command>(bytes);
    round_trip::<Event>(bytes);
}

/// Few bytes are a frame by chance. So this draws a message from them, which must cross a link
/// unchanged, and then changes one byte of its frame.
pub fn messages(bytes: &[u8], offset: usize, change: u8) {
    cross::<Call>(bytes, offset, change);
    cross::<Reply>(bytes, offset, change);
}

fn cross<M: Frame + DeserializeOwned + Debug>(bytes: &[u8], offset: usize, change: u8) {
    let Ok(message) = postcard::from_bytes::<M>(bytes) else { return };
    let mut frame = Vec::new();
    let Ok(()) = encode_frame(&message, &mut frame) else { return };
    let (crossed, _) = decode_frames::<M>(&frame).expect("it was just encoded");
    assert_eq!(format!("{crossed:?}"), format!("{:?}", [message]));
    let offset = offset % frame.len();
    frame[offset] ^= change;
    frames(&frame);
}

fn round_trip<M: Frame>(bytes: &[u8]) {
    let encode = |messages: &[M]| {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| encode_frame(message, &mut bytes).expect("it is small"));
        bytes
    };
    let Ok((messages, used)) = decode_frames::<M>(bytes) else { return };
    assert!(used <= bytes.len());
    let encoded = encode(&messages);
    let (again, used) = decode_frames::<M>(&encoded).expect("it was just encoded");
    assert_eq!((encode(&again), used), (encoded.clone(), encoded.len()));
}

/// A packet is a whole page or none, takes only its own bytes, and survives a round trip.
pub fn packets(mut bytes: &[u8]) {
    const PAGE_BYTES: usize = 8;
    let mut left = bytes.len();
    while let Ok(Some(packet)) = Packet::decode(&mut bytes, PAGE_BYTES) {
        assert!(!matches!(packet, Packet::Write(_, page) if page.len() != PAGE_BYTES));
        let mut encoded = Vec::new();
        packet.encode(&mut encoded);
        left -= encoded.len();
        assert_eq!(Packet::decode(&mut &encoded[..], PAGE_BYTES).ok(), Some(Some(packet)));
    }
    assert_eq!(bytes.len(), left);
}

/// Its numbers are bytes, so that most inputs decode.
#[derive(Deserialize)]
enum Step {
    Wait { milliseconds: u8 },
    Open { name: u8, pages: u8, resume: bool },
    Cancel { name: u8 },
    Hold(u8),
    Release(u8),
    Inject { kind: FaultKind, for_centiseconds: u8, up_to_ms: Option<u8> },
    BreakLink(Role),
    Restart { prefill: bool },
    KillNic,
    Lie(Box<Lie>),
    BreakPeerLinks,
}

/// What no node of a healthy fleet would say.
#[derive(Deserialize)]
enum Lie {
    Call(Role, Call),
    Reply(Role, Reply),
    /// An earlier call, reply or packet, once more. A packet gets one byte changed.
    Again {
        back: u8,
        offset: u8,
        change: u8,
    },
}

const LANES: [Lane; 11] = [
    Lane::Writes,
    Lane::Socket,
    Lane::Commands,
    Lane::Events,
    Lane::NicExit,
    Lane::To(Role::Prefill),
    Lane::To(Role::Decode),
    Lane::From(Role::Prefill),
    Lane::From(Role::Decode),
    Lane::Asks,
    Lane::Answers,
];

const STEPS_MAX: usize = 64;

/// Reads the bytes as a script of requests, faults and lies, and plays it on a [`Rig`].
///
/// Whatever is said, no node panics, no page is lost, and nothing gets past the revoke fence. If
/// there were no lies, that goes for the drain fence too, and every token is right.
pub fn nodes(bytes: &[u8]) {
    let Some((first, mut script)) = bytes.split_first() else { return };
    let fence = if first & 1 == 0 { FenceKind::Revoke } else { FenceKind::Drain };
    let mut rig = Rig::new(fence, 4);
    let begun = chat("0", 1);
    let first = Reference::new(&begun.prompt.tokens().to_vec(), 1, true).map(|(word, _)| word.id());
    rig.gateway.give_to_peer(&begun, "lost", (&Vec::from_iter(first), None));
    let (mut steps, mut is_honest) = (0, true);
    while steps < STEPS_MAX && !script.is_empty() {
        let Ok((step, rest)) = postcard::take_from_bytes::<Step>(script) else {
            script = &script[1..];
            continue;
        };
        is_honest &= !matches!(step, Step::Lie(_));
        play(&mut rig, step);
        (steps, script) = (steps + 1, rest);
    }

    for client in Vec::from_iter(rig.answers.keys().copied()) {
        rig.close(client);
    }
    rig.break_link(Role::Prefill);
    rig.break_link(Role::Decode);
    if is_honest {
        rig.finish(&[])
    } else {
        rig.heal()
    }
    assert!(rig.stray_copies == 0 || fence == FenceKind::Drain);
    assert_eq!(rig.gateway.open_requests(), 0);
}

fn play(rig: &mut Rig, step: Step) {
    let named = |name: u8, pages: u8| chat(&(name % 4).to_string(), usize::from(pages % 4) + 1);
    match step {
        Step::Wait { milliseconds } => rig.run_ms(milliseconds.into()),
        Step::Open { name, pages, resume } => {
            let last_event = rig.answers.values().rev().find_map(|answer| answer.cursor);
            let mut chat = named(name, pages);
            chat.resume_after = last_event.filter(|_| resume).map(|cursor| cursor.id());
            rig.open(chat);
        }
        Step::Cancel { name } => rig.cancel(&named(name, 0)),
        Step::Hold(lane) => rig.hold(LANES[usize::from(lane) % LANES.len()]),
        Step::Release(lane) => rig.release(LANES[usize::from(lane) % LANES.len()]),
        Step::Inject { kind, for_centiseconds, up_to_ms } => {
            rig.inject(kind, 10 * u32::from(for_centiseconds), up_to_ms.map(u32::from));
        }
        Step::BreakLink(role) => rig.break_link(role),
        Step::Restart { prefill: true } => rig.restart(Role::Prefill),
        Step::Restart { prefill: false } => rig.restart(Role::Decode),
        Step::BreakPeerLinks => rig.break_peer_links(),
        Step::KillNic => rig.send([Message::NicExit]),
        Step::Lie(lie) => _ = tell(rig, *lie),
    }
}

/// None if there is nobody to tell it to, or nothing to say again.
fn tell(rig: &mut Rig, lie: Lie) -> Option<()> {
    let message = match lie {
        Lie::Call(role, call) => Message::Call(role, rig.caller(role)?, call),
        Lie::Reply(role, reply) => Message::Reply(role, rig.caller(role)?, reply),
        Lie::Again { back, offset, change } => {
            match rig.history.iter().nth_back(back.into())?.clone() {
                Message::Call(role, _, call) => Message::Call(role, rig.caller(role)?, call),
                Message::Packet(outlet, mut bytes) => {
                    *bytes.get_mut(usize::from(offset))? ^= change;
                    Message::Packet(outlet, bytes)
                }
                it @ (Message::Reply(..) | Message::Ask(_, _, Some(_)) | Message::Answer(..)) => it,
                _ => return None,
            }
        }
    };
    rig.send([message]);
    Some(())
}
