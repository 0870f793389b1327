//! What follows an answer's reasoning: content, and the calls in it.
//!
//! ```text
//! Content ──opener──▶ Section ──call's start──▶ InCall
//!    ▲                 │   ▲                       │
//!    └──section's end──┘   └──────call's end───────┘
//! ```
//!
//! A value with no escapes may only have quoted the markup that ends its call. Its real end is then left
//! over. So such a call ends only once the next has started or the answer is over.
//!
//! Nothing after a mistake is parsed, since it may be quoted in a value. It comes as it was written: as
//! the arguments of the call that has started, or else as content.

use std::collections::BTreeSet;
use std::mem;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::arguments::{Reader, Target};
use crate::call::Call;
use crate::formats::{CallFormat, Naming};
use crate::json::{self, Json};
use crate::offsets::Offsets;
use crate::pattern::{Match, Text, WHITESPACE, lead};
use crate::pieces::{End, Error, Piece, Pieces, Step};
use crate::schema::Checker;
use crate::tools::{Choice, Tools};

pub(crate) struct Body {
    tools: Tools,
    state: State,
    /// The latest.
    call: Call,
    calls: usize,
    /// How many of those came before the latest opener.
    calls_before_opener: usize,
    /// The latest call has passed its check, and has yet to be ended.
    is_call_due: bool,
    /// The answer's text from the start of the call that is open or due, or else from the latest opener.
    written: String,
    /// Where that has the start of a call which has no name yet.
    unnamed_at: Option<usize>,
    /// Where it has the latest call's arguments, if they go out as they are written.
    arguments_at: Option<usize>,
    /// Content that has not gone out. It is blank, or it follows a call that is due.
    held: String,
    /// Where that ends in the answer.
    held_end: usize,
    /// Where the content that has gone out was in the answer.
    pub(crate) offsets: Offsets,
    /// The reasoning has ended by its tag, or never began. Until then the engine holds no call to a grammar.
    pub(crate) has_grammar: bool,
    leeway: Leeway,
    /// Some content is more than whitespace.
    has_text: bool,
    /// Content has gone out since the latest call. Whitespace alone is only a call's padding.
    has_content: bool,
    /// It has either calls or content, so its content may quote an opener.
    is_exclusive: bool,
    /// Where the answer has an opener's token.
    pub(crate) opener_tokens_at: BTreeSet<usize>,
    /// It has spelled an opener that has a token, so any other opener that is no token may be part of a quotation.
    has_quoted: bool,
    /// The answer was cut off in text that may be reasoning, so any call may be a draft.
    may_be_draft: bool,
    checker: Checker,
}

/// What an answer may have if its grammar never began: only what is checked here in that grammar's place.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Leeway {
    /// Only the engine can check a client's `grammar` or structural tag.
    Nothing,
    /// With a strict tool, calls may take the place of such a grammar.
    OfferedCalls,
    /// A call is forced, or the content has a [`Constraint`](crate::Constraint).
    OfferedCallsAndContent,
    /// The request constrains no more than its strict tools' arguments.
    Anything,
}

enum State {
    Content,
    /// At an opener.
    Opener,
    /// Before or after a call. `has_start`: the section's start was written.
    Section {
        has_start: bool,
    },
    InCall {
        has_start: bool,
        part: Part,
    },
    /// After a mistake in the latest call.
    Broken,
    /// After any other mistake.
    AsWritten,
}

/// Where in a call the text is.
enum Part {
    /// A JSON object with the name and the arguments in an unusual form. It is read whole.
    Whole(Json),
    BeforeObject,
    Object,
    /// Arguments that are no JSON.
    Rewritten(Reader),
    AfterObject,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WholeCall<'a> {
    id: Option<String>,
    name: String,
    #[serde(borrow, alias = "parameters")]
    arguments: Option<&'a RawValue>,
}

impl Body {
    pub(crate) fn new(leeway: Leeway, tools: Tools, is_exclusive: bool) -> Self {
        Self {
            is_exclusive: is_exclusive || tools.format.opens_only_at_start,
            checker: tools.checker(),
            tools,
            state: State::Content,
            call: Call::default(),
            calls: 0,
            calls_before_opener: 0,
            is_call_due: false,
            written: String::new(),
            unnamed_at: None,
            arguments_at: None,
            held: String::new(),
            held_end: 0,
            offsets: Offsets::default(),
            has_grammar: true,
            leeway,
            has_text: false,
            has_content: false,
            opener_tokens_at: BTreeSet::new(),
            has_quoted: false,
            may_be_draft: false,
        }
    }

    /// Begins again, and takes its first call for a broken one, which no client runs.
    pub(crate) fn for_a_draft(self) -> Self {
        let Self { tools, is_exclusive, opener_tokens_at, .. } = self;
        Self {
            opener_tokens_at,
            may_be_draft: true,
            ..Self::new(Leeway::Anything, tools, is_exclusive)
        }
    }

    pub(crate) fn format(&self) -> &'static CallFormat {
        self.tools.format
    }

    pub(crate) fn has_call(&self) -> bool {
        self.calls > 0
    }

    pub(crate) fn has_given_up(&self) -> bool {
        matches!(self.state, State::Broken | State::AsWritten)
    }

    pub(crate) fn is_in_call(&self) -> bool {
        !matches!(self.state, State::Content)
    }

    /// Reads the next of `text`. Content leaves out any of `wrappers`.
    pub(crate) fn step(&mut self, text: Text, wrappers: &[&str], pieces: &mut Pieces) -> Step {
        let step = match mem::replace(&mut self.state, State::Content) {
            State::Content => self.read_content(text, wrappers, pieces),
            State::Opener => Ok(self.read_opener(text)),
            State::Section { has_start } => self.read_section(has_start, text, pieces),
            State::InCall { has_start, part } => self.read_call(has_start, part, text, pieces),
            state => {
                self.state = state;
                self.read_as_written(text, pieces);
                return Ok((!text.rest.is_empty()).then_some(text.rest.len()));
            }
        };
        let length = step.or_else(|why| self.give_up(why, text.at, pieces).map(|()| Some(0)))?;
        if self.is_in_call() || self.is_call_due {
            self.written.push_str(&text.rest[..length.unwrap_or(0)]);
        }
        self.checker.earn(length.unwrap_or(0));
        Ok(length)
    }

    /// Stops parsing at that place in the answer, unless a schema or a grammar would be broken.
    fn give_up(&mut self, why: Error, at: usize, pieces: &mut Pieces) -> Result<(), Error> {
        let Some(start) = self.unnamed_at else {
            if self.tools.is_strict(&self.call.name) && !self.may_be_draft {
                return Err(why);
            }
            (self.state, self.is_call_due) = (State::Broken, false);
            self.held.clear();
            return Ok(());
        };
        self.admit(Leeway::OfferedCallsAndContent, "it has a call")?;
        self.end_call(pieces);
        (self.state, self.held_end) = (State::AsWritten, at);
        let text = self.written.split_off(start);
        self.push_content(&text, pieces);
        Ok(())
    }

    fn read_as_written(&mut self, text: Text, pieces: &mut Pieces) {
        if let State::Broken = self.state {
            self.written.push_str(text.rest);
        } else {
            self.held_end = text.at + text.rest.len();
            self.push_content(text.rest, pieces);
        }
    }

    /// The rest of a broken call's arguments. Those that were rewritten as JSON cannot be taken back, so they
    /// are followed by the whole call, on a line of its own.
    fn broken_arguments(&self) -> String {
        let (taken, sent) = (self.call.arguments.text(), self.call.sent);
        let Some(start) = self.arguments_at else {
            let end = taken.len() - usize::from(self.call.depth() == 0 && !taken.is_empty());
            return format!("{}\n{}", &taken[sent..end], self.written);
        };
        let (format, text) = (self.format(), self.written[start..].trim_start_matches(WHITESPACE));
        let section_end = format.section.iter().map(|it| it.end);
        let mut markup = section_end.chain(format.call_ends[0].rsplit('~'));
        let bare = markup.try_fold(text, |text, it| text.trim_end().strip_suffix(it));
        // Where a brace is missing, the last may be the arguments' own.
        let is_whole = |it: &&str| {
            it.len() >= taken.len() && it.matches('}').count() >= it.matches('{').count()
        };
        let own = bare.map(str::trim_end).filter(is_whole).unwrap_or(text);
        own[sent..].to_owned()
    }

    /// `unread` is the text that no step could read.
    pub(crate) fn finish(
        &mut self,
        end: End,
        mut unread: Text,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        let is_whole = match (&self.state, end) {
            (State::Content | State::Broken | State::AsWritten, _) | (_, End::Length) => true,
            (State::Section { has_start: true }, End::Stop) => self.section_has_a_call(),
            (State::Section { has_start: true }, End::StopString(it)) => {
                self.section_has_a_call() && self.may_follow_a_call(it)
            }
            _ => false,
        };
        if !is_whole {
            let why = "it stops in the middle of a call, or a value quotes its format's tags";
            self.give_up(Error::new(why), unread.at, pieces)?;
            self.read_as_written(unread, pieces);
            unread = unread.after(unread.rest.len());
        }
        if let State::Broken = self.state {
            pieces.push_broken(&self.broken_arguments(), mem::take(&mut self.written));
        }
        let Text { rest: unread, at, .. } = unread;
        if end != End::Length && (self.has_text || self.calls == 0) {
            self.admit(Leeway::OfferedCallsAndContent, "it has content")?;
        }
        // What was cut off may have been the rest of a value.
        let has_sequel = !is_blank(&self.held) || (!self.is_in_call() && !unread.is_empty());
        if end != End::Length || !has_sequel {
            self.end_call(pieces);
        }
        self.held.push_str(match &self.state {
            State::InCall { part: Part::Whole(json), .. } => json.text(),
            State::InCall { part: Part::Rewritten(reader), .. } => reader.held(),
            _ => "",
        });
        self.held.push_str(unread);
        self.held_end = at + unread.len();
        if self.has_content || self.calls == 0 || !is_blank(&self.held) {
            self.release_content(pieces);
        }
        Ok(())
    }

    fn admit(&self, needed: Leeway, what: &str) -> Result<(), Error> {
        if self.has_grammar || self.leeway >= needed {
            return Ok(());
        }
        Err(Error::new(format!("{what}, and never ended its reasoning, where its grammar begins")))
    }

    /// Whether a stop string within a section shows that the call before it was whole. After any
    /// other, that call's last tags were quoted in a value.
    fn may_follow_a_call(&self, stop: &str) -> bool {
        let (format, stop) = (self.format(), stop.trim_start_matches(WHITESPACE));
        let starts = format.call_starts.iter().copied();
        let mut markup = format.section.iter().map(|it| it.end).chain(starts).map(lead);
        let is_markup = markup.any(|it| it.starts_with(stop) || stop.starts_with(it));
        format.closer().is_none() || (is_markup && !stop.is_empty())
    }

    fn section_has_a_call(&self) -> bool {
        self.calls > self.calls_before_opener
    }

    fn read_content(&mut self, text: Text, wrappers: &[&str], pieces: &mut Pieces) -> Step {
        let format = self.format();
        if let (_, Match::Yes { length, .. }) = text.begins_with_any(wrappers.iter().copied()) {
            return Ok(Some(length));
        }
        // It is padding if a call follows.
        let separator = format.separator.filter(|_| format.section.is_none());
        let follows_call = self.calls > 0 && !self.has_content;
        if follows_call && separator.is_some_and(|it| text.rest.starts_with(it)) {
            let mut verdicts =
                format.openers.iter().map(|it| text.after(1).begins_with_all(&["~", it]));
            match verdicts.find(|it| *it != Match::No).unwrap_or(Match::No) {
                Match::Yes { .. } => return Ok(Some(1)),
                Match::Maybe => return Ok(None),
                Match::No => {}
            }
        }
        let may_call = !(self.is_exclusive && self.has_content);
        let openers = format.openers.iter().copied().filter(|_| may_call);
        let closer = format.closer().filter(|_| self.is_call_due);
        let mut length =
            text.plain_length(openers.clone().chain(closer).chain(wrappers.iter().copied()));
        if follows_call && separator.is_some() && text.padding() > 0 {
            length = text.padding();
        }
        if self.is_exclusive && !self.has_content && length > text.padding() {
            // No opener counts after this character.
            length = text.rest.ceil_char_boundary(text.padding() + 1);
        }
        if length > 0 {
            self.held_end = text.at + length;
            self.push_content(&text.rest[..length], pieces);
            return Ok(Some(length));
        }
        match (text.begins_with_any(openers).1, text.begins_with_any(closer).1) {
            (Match::Yes { .. }, _) if self.is_quoted(text) => {
                self.held_end = text.at + text.rest.ceil_char_boundary(1);
                self.push_content(&text.rest[..self.held_end - text.at], pieces);
                Ok(Some(self.held_end - text.at))
            }
            (Match::Yes { .. }, _) => {
                if !self.is_call_due {
                    self.written.clear();
                }
                (self.state, self.unnamed_at) = (State::Opener, Some(self.written.len()));
                Ok(Some(0))
            }
            (Match::No, Match::Yes { .. }) => {
                Err(Error::new("a value of a call quotes its format's tags"))
            }
            _ => Ok(None),
        }
    }

    /// Whether the opener that `text` begins with is only quoted.
    fn is_quoted(&mut self, text: Text) -> bool {
        let is_token = self.opener_tokens_at.contains(&text.at);
        let has_token = self.tools.opener_tokens.iter().any(|it| text.rest.starts_with(it));
        self.has_quoted = !is_token && (has_token || self.has_quoted);
        self.has_quoted
    }

    fn push_content(&mut self, text: &str, pieces: &mut Pieces) {
        self.held.push_str(text);
        self.has_text |= !is_blank(text);
        if !self.is_call_due && (self.has_content || !is_blank(text)) {
            self.has_content = true;
            self.release_content(pieces);
        }
    }

    fn release_content(&mut self, pieces: &mut Pieces) {
        self.offsets.push(self.held_end - self.held.len(), self.held.len());
        pieces.push(Piece::Content(mem::take(&mut self.held)));
    }

    fn read_opener(&mut self, text: Text) -> Option<usize> {
        let start = self.format().section.as_ref().map(|it| it.start);
        let (has_start, length) = match text.begins_with_any(start).1 {
            Match::Yes { length, .. } => (true, length),
            _ => (false, 0),
        };
        self.state = State::Section { has_start };
        self.calls_before_opener = self.calls;
        Some(length)
    }

    fn read_section(&mut self, has_start: bool, text: Text, pieces: &mut Pieces) -> Step {
        self.state = State::Section { has_start };
        let format = self.format();
        let is_listed = format.naming == Naming::Field;
        if text.rest.is_empty() {
            return Ok(None);
        } else if text.padding() > 0 || format.separator.is_some_and(|it| text.rest.starts_with(it))
        {
            return Ok(Some(text.padding().max(1)));
        }
        let end = format.section.as_ref().map(|it| it.end).filter(|_| self.section_has_a_call());
        let starts = format.call_starts.iter().copied();
        let (index, verdict) = text.begins_with_any(starts.clone().chain(end));
        let (start, enter) =
            (format.call_starts.get(index), |part| State::InCall { has_start, part });
        match (verdict, start) {
            (Match::Maybe, _) => return Ok(None),
            (Match::Yes { length, .. }, None) => {
                if format.closer().is_none() {
                    self.end_call(pieces);
                }
                self.state = State::Content;
                return Ok(Some(length));
            }
            _ if starts.map(lead).any(|it| text.rest.starts_with(it)) => {
                self.unnamed_at.get_or_insert(self.written.len());
            }
            _ => {}
        }
        match (verdict, start) {
            (Match::Yes { mut length, name }, Some(start))
                if !(is_listed && name.contains('\\')) =>
            {
                let (id, name) = self.id_and_name(name)?;
                self.start_call(id, &name, pieces)?;
                if let Some(reader) = Reader::of(format) {
                    self.call.write("{", pieces)?;
                    self.state = enter(Part::Rewritten(reader));
                } else {
                    length -= usize::from(start.ends_with('{'));
                    self.arguments_at = Some(self.written.len() + length);
                    self.state = enter(Part::BeforeObject);
                }
                Ok(Some(length))
            }
            _ if is_listed && text.rest.starts_with('{') => {
                self.state = enter(Part::Whole(Json::default()));
                Ok(Some(0))
            }
            _ => Err(Error::misshapen()),
        }
    }

    fn id_and_name(&self, written: &str) -> Result<(Option<String>, String), Error> {
        let is_quoted = self.format().naming == Naming::Field;
        let written = if is_quoted { written } else { written.trim_matches(WHITESPACE) };
        match (&self.format().naming, &self.tools.choice) {
            (Naming::Id, _) => {
                let is_number =
                    |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
                let Some((name, _)) = written.rsplit_once(':').filter(|it| is_number(it.1)) else {
                    return Err(Error::new(format!("the call `{written:.64}` names no tool")));
                };
                Ok((Some(written.into()), name.strip_prefix("functions.").unwrap_or(name).into()))
            }
            (Naming::Chosen, Choice::Named(name)) => Ok((None, name.clone())),
            (naming, _) => Ok((None, naming.unescaped(written))),
        }
    }

    fn start_call(
        &mut self,
        id: Option<String>,
        name: &str,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        if !self.tools.allow(name, self.calls) {
            return Err(Error::new("the request does not allow that call"));
        }
        match self.tools.named(name) {
            [] => self.admit(Leeway::Anything, "it calls a tool that is not offered")?,
            _ => self.admit(Leeway::OfferedCalls, "it has a call")?,
        }
        self.end_call(pieces);
        if !is_blank(&self.held) {
            self.release_content(pieces);
        }
        self.held.clear();
        self.written.drain(..self.unnamed_at.take().unwrap_or(0));
        (self.call, self.arguments_at, self.has_content) = (Call::new(name), None, false);
        self.calls += 1;
        pieces.push(Piece::CallStart { id, name: name.into() });
        Ok(())
    }

    fn end_call(&mut self, pieces: &mut Pieces) {
        if mem::take(&mut self.is_call_due) {
            Call::end(pieces);
        }
    }

    /// The call's last tag has been read.
    fn check_call(&mut self, has_start: bool, pieces: &mut Pieces) -> Result<(), Error> {
        if self.may_be_draft {
            return Err(Error::new("its call may be a draft"));
        }
        self.call.check(&self.tools, &mut self.checker)?;
        self.is_call_due = true;
        match (&self.format().section, self.format().closer()) {
            (Some(_), _) => self.state = State::Section { has_start },
            (None, Some(_)) => {}
            (None, None) => self.end_call(pieces),
        }
        Ok(())
    }

    fn read_call(&mut self, has_start: bool, part: Part, text: Text, pieces: &mut Pieces) -> Step {
        let format = self.format();
        let ends = format.call_ends.iter().copied();
        let (part, length) = match part {
            Part::AfterObject if format.call_ends == [""] => (None, Some(0)),
            part if text.rest.is_empty() => (Some(part), None),
            Part::BeforeObject | Part::AfterObject if text.padding() > 0 => {
                (Some(part), Some(text.padding()))
            }
            Part::Whole(mut json) => {
                let length = json.take(text.rest, 0)?.len();
                if json.depth() == 0 {
                    self.read_whole_call(json.text(), pieces)?;
                }
                ((json.depth() > 0).then_some(Part::Whole(json)), Some(length))
            }
            Part::Object => {
                let length = self.call.write_until(0, text.rest, pieces)?;
                let part = if self.call.depth() > 0 { Part::Object } else { Part::AfterObject };
                (Some(part), Some(length))
            }
            Part::Rewritten(mut reader) => {
                let Self { call, tools, checker, .. } = self;
                let length = reader.step(text, &mut Target { call, tools, checker, pieces })?;
                let has_ended = self.call.depth() == 0;
                (Some(if has_ended { Part::AfterObject } else { Part::Rewritten(reader) }), length)
            }
            Part::BeforeObject if text.rest.starts_with('{') => (Some(Part::Object), Some(0)),
            part => match (text.begins_with_any(ends).1, part) {
                (Match::Maybe, part) => (Some(part), None),
                (Match::Yes { length, .. }, Part::AfterObject) => (None, Some(length)),
                (Match::Yes { length: length @ 1.., .. }, _) => {
                    self.arguments_at = None;
                    self.call.write("{}", pieces)?;
                    (None, Some(length))
                }
                _ => return Err(Error::misshapen()),
            },
        };
        match part {
            Some(part) => self.state = State::InCall { has_start, part },
            None => self.check_call(has_start, pieces)?,
        }
        Ok(length)
    }

    fn read_whole_call(&mut self, json: &str, pieces: &mut Pieces) -> Result<(), Error> {
        let call: WholeCall = serde_json::from_str(json).map_err(|_| Error::misshapen())?;
        let arguments = call.arguments.map_or("{}", RawValue::get);
        if !arguments.starts_with('{') {
            return Err(json::malformed());
        }
        self.start_call(call.id, &call.name, pieces)?;
        self.call.write(arguments, pieces)
    }
}

fn is_blank(text: &str) -> bool {
    text.trim_start_matches(WHITESPACE).is_empty()
}
