//! Reads an answer of gpt-oss, which is a list of messages. Each one's header says what it is.
//!
//! ```text
//! <|channel|>analysis<|message|>reasoning<|end|>
//! <|start|>assistant<|channel|>commentary to=functions.edit <|constrain|>json<|message|>{"a": 1}
//! ```
//!
//! Only special tokens are markup, so no text has two readings.

use std::mem;

use crate::call::Call;
use crate::json;
use crate::offsets::Offsets;
use crate::pattern::{Text, WHITESPACE};
use crate::pieces::{End, Error, Piece, Pieces};
use crate::schema::Checker;
use crate::tools::Tools;

/// Anything longer is content.
const HEADER_BYTES_MAX: usize = 1024;

const ROLE: &str = "assistant";
const CHANNELS: [&str; 3] = ["analysis", "commentary", "final"];

/// The formats of a message, and the recipients that are no tool of the client's.
const MARKUP: [&str; 4] = ["json", "code", "to=assistant", "to=python"];

/// A header with more words beside its role and its channel is no header, as in the `openai-harmony` library.
const OTHER_WORDS_MAX: usize = 2;

pub(crate) struct Harmony {
    tools: Option<Tools>,
    message: Message,
    /// The latest message so far, while it is in its header or is a call.
    written: String,
    pub(crate) calls: usize,
    /// Where the content was in the answer.
    pub(crate) offsets: Offsets,
    checker: Checker,
}

enum Message {
    Header,
    Reasoning,
    Content,
    /// With where its arguments begin in what is written, and how far they have gone out.
    Call {
        name: String,
        start: usize,
        sent: usize,
    },
}

/// What a header says. Models stray from its usual words, so only its special tokens give them a meaning.
#[derive(Default)]
struct Header<'a> {
    channel: Option<&'a str>,
    /// Its recipient, and the format of its content.
    others: Vec<&'a str>,
}

impl<'a> Header<'a> {
    /// `None` if it is no header of the assistant's.
    fn of(text: &'a str) -> Option<Self> {
        let mut header = Self::default();
        // The prompt has the first header's start.
        for (index, part) in text.split("<|").enumerate() {
            let (token, rest) = if index == 0 { ("", part) } else { part.split_once("|>")? };
            let mut words = rest.split_whitespace().peekable();
            match token {
                "" if index == 0 => _ = words.next_if_eq(&ROLE),
                "start" if words.next().is_none_or(|it| it == ROLE) => {}
                "channel" => header.channel = words.next_if(|it| !it.starts_with("to=")),
                "constrain" | "message" => {}
                _ => return None,
            }
            header.others.extend(words.filter(|&it| it != "to="));
        }
        (header.others.len() <= OTHER_WORDS_MAX).then_some(header)
    }

    /// Its words that are no markup, nor the name of the tool that it calls. They must not be lost with it.
    fn stray_words(&self, called: Option<&str>) -> impl Iterator<Item = &'a str> {
        let is_channel = |word: &&str| {
            let word = word.trim_end_matches(|it: char| it.is_ascii_punctuation()).to_lowercase();
            CHANNELS.iter().any(|it| it.starts_with(&word))
        };
        let is_markup = move |word: &&str| {
            let name = word.strip_prefix("to=").unwrap_or(word);
            MARKUP.iter().any(|it| it.eq_ignore_ascii_case(word))
                || called == Some(name.strip_prefix("functions.").unwrap_or(name))
        };
        let others = self.others.clone().into_iter().filter(move |it| !is_markup(it));
        self.channel.filter(|it| !is_channel(it)).into_iter().chain(others)
    }

    /// The name of the tool that it is for.
    fn recipient(&self, is_offered: impl Fn(&str) -> bool) -> Option<&'a str> {
        let is_final = self.channel == Some("final");
        let addressed = self.others.iter().find_map(|it| it.strip_prefix("to="));
        let recipient = addressed.or(self.others.first().copied())?;
        let is_tool = match addressed {
            Some(ROLE) => false,
            Some(name) => !is_final || is_offered(name),
            None => !is_final && is_offered(recipient),
        };
        recipient.strip_prefix("functions.").or(is_tool.then_some(recipient))
    }
}

impl Harmony {
    pub(crate) fn new(tools: Option<Tools>) -> Self {
        let checker = tools.as_ref().map_or_else(|| Checker::new(0), Tools::checker);
        let (message, written) = (Message::Header, String::new());
        Self { tools, message, written, calls: 0, offsets: Offsets::default(), checker }
    }

    pub(crate) fn push(&mut self, Text { rest: text, at, .. }: Text, pieces: &mut Pieces) {
        if let Message::Reasoning = self.message {
            return pieces.push(Piece::Reasoning(text.into()));
        }
        self.written.push_str(text);
        match &mut self.message {
            Message::Header if may_be_header(&self.written) => {}
            // Its last brace is held back, since a client may run a call as soon as its arguments parse.
            Message::Call { sent, .. } => {
                let kept = text.trim_end_matches(|it| it == '}' || WHITESPACE.contains(&it)).len();
                if kept > 0 {
                    let end = self.written.len() - text.len() + kept;
                    pieces
                        .push(Piece::Arguments(self.written[mem::replace(sent, end)..end].into()));
                }
            }
            _ => self.release_content(at + text.len(), pieces),
        }
    }

    /// `end` is where its name ends in the answer.
    pub(crate) fn push_special(
        &mut self,
        name: &str,
        end: usize,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        let text = Text { rest: name, at: end - name.len(), is_all: false };
        if ["<|end|>", "<|call|>", "<|return|>", "<|start|>"].contains(&name) {
            self.end_message(End::Stop, text.at, pieces)?;
            self.written.extend(Some(name).filter(|&it| it == "<|start|>"));
        } else if let Message::Header | Message::Call { .. } = self.message {
            self.push(text, pieces);
            if name == "<|message|>" && matches!(self.message, Message::Header) {
                self.read_header(end, pieces);
            }
        }
        Ok(())
    }

    fn read_header(&mut self, end: usize, pieces: &mut Pieces) {
        let (Some(header), tools) = (Header::of(&self.written), self.tools.as_ref()) else {
            return self.release_content(end, pieces);
        };
        let is_reasoning = header.channel.is_some_and(|it| it.starts_with(['a', 'A']));
        match header.recipient(|name| tools.is_some_and(|it| !it.named(name).is_empty())) {
            Some(name) if tools.is_some_and(|it| it.allow(name, self.calls)) => {
                for word in header.stray_words(Some(name)) {
                    let start = self.written.find(word).unwrap_or_default();
                    self.offsets.push(end - self.written.len() + start, word.len());
                    pieces.push(Piece::Content(word.into()));
                }
                self.calls += 1;
                pieces.push(Piece::CallStart { id: None, name: name.into() });
                let start = self.written.len();
                self.message = Message::Call { name: name.into(), start, sent: start };
            }
            None if header.stray_words(None).next().is_none() => {
                self.message = if is_reasoning { Message::Reasoning } else { Message::Content };
                self.written.clear();
            }
            _ => self.release_content(end, pieces),
        }
    }

    /// What is written is content, and ends there in the answer.
    fn release_content(&mut self, end: usize, pieces: &mut Pieces) {
        self.message = Message::Content;
        self.offsets.push(end - self.written.len(), self.written.len());
        pieces.push(Piece::Content(mem::take(&mut self.written)));
    }

    pub(crate) fn end_message(
        &mut self,
        end: End,
        at: usize,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        if matches!(self.message, Message::Header) && !is_start_of_header(&self.written) {
            self.release_content(at, pieces);
        }
        let (message, written) =
            (mem::replace(&mut self.message, Message::Header), mem::take(&mut self.written));
        let (Message::Call { name, start, sent }, Some(tools)) = (message, &self.tools) else {
            return Ok(());
        };
        let (mut call, arguments) = (Call::new(&name), written[start..].trim_matches(WHITESPACE));
        self.checker.earn(arguments.len());
        let verdict = match arguments.starts_with('{') && json::is_valid(arguments) {
            true => call.write(arguments, &mut Pieces(&mut Vec::new())),
            false if end == End::Length => return Ok(()),
            false => Err(json::malformed()),
        };
        match verdict.and_then(|()| call.check(tools, &mut self.checker)) {
            Ok(()) => {
                pieces.push(Piece::Arguments(written[sent..].into()));
                pieces.push(Piece::CallEnd);
            }
            Err(why) if tools.is_strict(&name) => return Err(why),
            Err(_) => pieces.push_broken(&written[sent..], written.clone()),
        }
        Ok(())
    }
}

/// The prompt ends within the first header, just after its role.
fn may_be_header(text: &str) -> bool {
    let begins = |start: &str| {
        let text = text.trim_start();
        text.starts_with(start) || start.starts_with(text)
    };
    text.len() <= HEADER_BYTES_MAX && ["<|", "to=", "functions.", ROLE].into_iter().any(begins)
}

/// Whether the text is only the markup of a usual header, so that nothing is lost without it.
fn is_start_of_header(text: &str) -> bool {
    let text = text.trim_start();
    let text = text.strip_prefix("<|start|>").map_or(text, |it| it.trim_start_matches(ROLE));
    CHANNELS.iter().any(|it| format!("<|channel|>{it}").starts_with(text))
}
