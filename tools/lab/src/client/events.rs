//! Reads a streamed chat answer: server-sent events that carry JSON.
//!
//! Parsing JSON would be most of a token's cost. But a stream's events differ only in their
//! content, so once one is parsed, the bytes around its content recognise the rest.

use std::{
    borrow::Cow,
    ops::{ControlFlow, Range},
};

use baton_model::Finish;
use serde::Deserialize;
use serde_json::Value;
use smallvec::SmallVec;

use crate::record::ErrorCode;

/// A server that sends more than this without ending an event is not speaking this protocol.
const EVENT_BYTES_MAX: usize = 16 << 20;

#[derive(Debug, PartialEq)]
pub enum Event<'a> {
    Delta {
        text: Cow<'a, [u8]>,
        finish: Option<Finish>,
        cached_tokens: Option<u32>,
    },
    Done,
    /// With its message.
    Error(ErrorCode, String),
    Malformed,
}

/// A stream is touched once a step, so every pointer is a cache miss, and what fits is kept inline.
#[derive(Default)]
pub struct Events {
    /// The start of an event whose end has not come.
    partial: Vec<u8>,
    last_id: SmallVec<[u8; 64]>,
    template: Template,
}

/// An event that held content and nothing else, with the content cut out at `split`.
#[derive(Default)]
struct Template {
    bytes: SmallVec<[u8; 224]>,
    split: usize,
}

#[derive(Deserialize)]
struct Chunk<'a> {
    #[serde(borrow, default)]
    choices: Vec<Choice<'a>>,
    usage: Option<Usage>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Choice<'a> {
    #[serde(borrow)]
    delta: Option<Delta<'a>>,
    finish_reason: Option<Finish>,
}

#[derive(Deserialize)]
struct Delta<'a> {
    #[serde(borrow)]
    content: Option<Content<'a>>,
}

#[derive(Deserialize)]
struct Content<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
struct Usage {
    prompt_tokens_details: Option<Details>,
}

#[derive(Deserialize)]
struct Details {
    cached_tokens: Option<u32>,
}

/// The code in the `error` object of an OpenAI-shaped error.
pub fn error_code(error: &Value) -> ErrorCode {
    ErrorCode::deserialize(&error["code"]).unwrap_or(ErrorCode::Other)
}

impl Events {
    /// Calls `on_event` for each event that `bytes` completes, until it breaks.
    pub fn read<B>(
        &mut self,
        bytes: &[u8],
        mut on_event: impl FnMut(Event) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        if self.partial.is_empty() {
            let read_bytes = self.read_whole(bytes, &mut on_event)?;
            self.partial.extend_from_slice(&bytes[read_bytes..]);
        } else {
            let mut joined = std::mem::take(&mut self.partial);
            joined.extend_from_slice(bytes);
            joined.drain(..self.read_whole(&joined, &mut on_event)?);
            self.partial = joined;
        }
        if self.partial.len() > EVENT_BYTES_MAX {
            on_event(Event::Malformed)?;
        }
        ControlFlow::Continue(())
    }

    /// The `id:` of the last whole event that had one.
    pub fn last_id(&self) -> Option<&[u8]> {
        (!self.last_id.is_empty()).then_some(&self.last_id)
    }

    /// Says how many bytes the whole events took.
    fn read_whole<B>(
        &mut self,
        bytes: &[u8],
        on_event: &mut impl FnMut(Event) -> ControlFlow<B>,
    ) -> ControlFlow<B, usize> {
        let (mut read_bytes, mut start) = (0, 0);
        let (mut id, mut data) = (None, None::<Range<usize>>);
        for newline in memchr::memchr_iter(b'\n', bytes) {
            let line = bytes[start..newline].trim_ascii_end();
            let end = start + line.len();
            start = newline + 1;
            if let Some(value) = line.strip_prefix(b"data:") {
                let begin = end - value.trim_ascii_start().len();
                data = Some(data.map_or(begin, |earlier| earlier.start)..end);
            } else if let Some(value) = line.strip_prefix(b"id:") {
                id = Some(value.trim_ascii_start());
            } else if line.is_empty() {
                read_bytes = start;
                if let Some(id) = id.take() {
                    self.last_id.clear();
                    self.last_id.extend_from_slice(id);
                }
                if let Some(data) = data.take() {
                    on_event(self.template.read(&bytes[data]))?;
                }
            }
        }
        ControlFlow::Continue(read_bytes)
    }
}

impl Template {
    fn read<'a>(&mut self, data: &'a [u8]) -> Event<'a> {
        let (before, after) = self.bytes.split_at(self.split);
        if !before.is_empty()
            && let Some(text) = data.strip_prefix(before).and_then(|it| it.strip_suffix(after))
            && text.iter().all(|byte| !matches!(byte, b'"' | b'\\' | ..b' '))
        {
            return Event::Delta { text: Cow::Borrowed(text), finish: None, cached_tokens: None };
        }
        if data == b"[DONE]" {
            Event::Done
        } else if memchr::memchr(b'\n', data).is_some() {
            self.parse_lines(data)
        } else {
            self.parse(data)
        }
    }

    /// Data may be spread over several lines, of which only the first has lost its field name.
    fn parse_lines(&mut self, data: &[u8]) -> Event<'static> {
        let mut lines = data.split(|&byte| byte == b'\n');
        let mut joined = lines.next().unwrap_or_default().to_vec();
        joined.extend(lines.filter_map(|line| line.strip_prefix(b"data:")).flatten());
        match self.parse(&joined) {
            Event::Delta { text, finish, cached_tokens } => {
                Event::Delta { text: text.into_owned().into(), finish, cached_tokens }
            }
            Event::Error(code, message) => Event::Error(code, message),
            Event::Done | Event::Malformed => Event::Malformed,
        }
    }

    fn parse<'a>(&mut self, data: &'a [u8]) -> Event<'a> {
        let Ok(Chunk { choices, usage, error }) = serde_json::from_slice(data) else {
            return Event::Malformed;
        };
        if let Some(error) = error {
            let message = error["message"].as_str().unwrap_or_default();
            return Event::Error(error_code(&error), message.into());
        }
        let choice = choices.into_iter().next();
        let finish = choice.as_ref().and_then(|choice| choice.finish_reason);
        let text = match choice.and_then(|choice| choice.delta?.content) {
            Some(Content(Cow::Borrowed(text))) => {
                if finish.is_none() && usage.is_none() {
                    self.split = text.as_ptr().addr() - data.as_ptr().addr();
                    self.bytes.clear();
                    self.bytes.extend_from_slice(&data[..self.split]);
                    self.bytes.extend_from_slice(&data[self.split + text.len()..]);
                }
                Cow::Borrowed(text.as_bytes())
            }
            Some(Content(Cow::Owned(text))) => Cow::Owned(text.into_bytes()),
            None => Cow::default(),
        };
        let cached_tokens = usage.and_then(|usage| usage.prompt_tokens_details?.cached_tokens);
        Event::Delta { text, finish, cached_tokens }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: &str = concat!(
        ": comment\n\n",
        "id: 1\ndata: {\"choices\":[{\"delta\":{\"content\":\"a \"},\"finish_reason\":null}]}\n\n",
        "id: 2\ndata: {\"choices\":[{\"delta\":{\"content\":\"b \"},\"finish_reason\":null}]}\n\n",
        "data: {\"choices\":[{\"delta\":{\"content\":\"\\u0063 \"},\"finish_reason\":null}]}\n\n",
        "data:{\"choices\":[{\"delta\":\r\ndata: {\"content\":\"d \"}}]}\r\nid:4\r\n\r\n",
        "data: {\"choices\":[{\"delta\":{\"content\":\"e \"},\"finish_reason\":\"stop\"}]}\n\n",
        "data: {\"choices\":[],\"usage\":{\"prompt_tokens_details\":{\"cached_tokens\":16}}}\n\n",
        "event: error\ndata: {\"error\":{\"code\":\"timeout\"}}\n\n",
        "data: [DONE]\n\n",
        "id: 9\ndata: {\"choices\"",
    );

    #[test]
    fn a_stream_reads_the_same_however_it_is_cut_up() {
        let delta = |text: &'static str, finish, cached_tokens| Event::Delta {
            text: text.as_bytes().into(),
            finish,
            cached_tokens,
        };
        for size in 1..=STREAM.len() {
            let mut expected =
                ["a ", "b ", "c ", "d "].map(|it| delta(it, None, None)).into_iter().chain([
                    delta("e ", Some(Finish::Stop), None),
                    delta("", None, Some(16)),
                    Event::Error(ErrorCode::Timeout, String::new()),
                    Event::Done,
                ]);
            let mut events = Events::default();
            for piece in STREAM.as_bytes().chunks(size) {
                _ = events.read::<()>(piece, |event| {
                    assert_eq!(Some(event), expected.next());
                    ControlFlow::Continue(())
                });
            }
            assert_eq!(expected.next(), None);
            assert_eq!(events.last_id(), Some(&b"4"[..]), "half an event does not count");
        }
    }
}
