//! What follows an answer's reasoning: content, and the calls in it.
//!
//! ```text
//! Content ──opener──▶ Section ──call's start──▶ Object, or Arguments ⇄ Value
//!    ▲                 │   ▲                                │
//!    └──section's end──┘   └───────────call's end───────────┘
//! ```
//!
//! A value between tags has no escapes, so it ends at the first closing tag that the rest of a call
//! could follow. If it only quoted those tags, its real closing tag is left over, and that is an
//! error. So such a call ends only once the next has started or the answer is over.

use std::mem;

use serde::Deserialize;
use serde_json::value::RawValue;

use crate::call::Call;
use crate::formats::{CallFormat, Naming, Tags};
use crate::json::{self, Json};
use crate::offsets::Offsets;
use crate::pattern::{Match, Text, WHITESPACE, lead};
use crate::pieces::{End, Error, Piece, Pieces};
use crate::schema::{Allowed, Budget};
use crate::tools::{Choice, Tools};
use crate::value::Value;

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
    /// Content that has not gone out. It is blank, or it follows a call that is due.
    held: String,
    /// Where that ends in the answer.
    held_end: usize,
    /// Where the content that has gone out was in the answer.
    pub(crate) offsets: Offsets,
    /// The reasoning has ended by its tag, or never began. Until then the engine holds no call to a grammar.
    pub(crate) has_grammar: bool,
    /// It never does.
    is_free: bool,
    leeway: Leeway,
    /// Some content is more than whitespace.
    has_text: bool,
    /// Content has gone out since the latest call. Whitespace alone is only a call's padding.
    has_content: bool,
    /// A call has been opened, if only in the reasoning. A closing tag is no content after that.
    pub(crate) has_opened: bool,
    /// A client's grammar allows either calls or content, so its content may quote an opener.
    is_exclusive: bool,
    budget: Budget,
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
}

/// Where in a call the text is.
enum Part {
    /// A JSON object with the name and the arguments in an unusual form. It is read whole.
    Whole(Json),
    BeforeObject,
    Object,
    AfterObject,
    /// Between two arguments that have tags.
    Arguments,
    /// Just after an argument's tag.
    ValueStart(Value),
    Value(Value),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WholeCall<'a> {
    id: Option<String>,
    name: String,
    #[serde(borrow, alias = "parameters")]
    arguments: Option<&'a RawValue>,
}

/// How much text a step has read, or `None` if it must wait for more.
type Step = Result<Option<usize>, Error>;

impl Body {
    pub(crate) fn new(leeway: Leeway, tools: Tools, is_free: bool, is_exclusive: bool) -> Self {
        Self {
            tools,
            state: State::Content,
            call: Call::default(),
            calls: 0,
            calls_before_opener: 0,
            is_call_due: false,
            held: String::new(),
            held_end: 0,
            offsets: Offsets::default(),
            has_grammar: true,
            is_free,
            leeway,
            has_text: false,
            has_content: false,
            has_opened: false,
            is_exclusive,
            budget: Budget::new(),
        }
    }

    pub(crate) fn format(&self) -> &'static CallFormat {
        self.tools.format
    }

    pub(crate) fn has_call(&self) -> bool {
        self.calls > 0
    }

    pub(crate) fn is_in_call(&self) -> bool {
        !matches!(self.state, State::Content)
    }

    /// Reads the next of `text`. Content also ends at `boundary`, which is the caller's to read.
    pub(crate) fn step(&mut self, text: Text, boundary: Option<&str>, pieces: &mut Pieces) -> Step {
        let length = match mem::replace(&mut self.state, State::Content) {
            State::Content => self.read_content(text, boundary, pieces),
            State::Opener => Ok(self.read_opener(text)),
            State::Section { has_start } => self.read_section(has_start, text, pieces),
            State::InCall { has_start, part } => self.read_call(has_start, part, text, pieces),
        }?;
        self.budget.earn(length.unwrap_or(0));
        Ok(length)
    }

    /// `unread` is the text that no step could read.
    pub(crate) fn finish(
        &mut self,
        end: End,
        Text { rest: unread, at, .. }: Text,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        let is_whole = match (&self.state, end) {
            (State::Section { has_start }, End::StopString(it)) => {
                *has_start && self.may_follow_a_call(it)
            }
            (state, _) => matches!(state, State::Content | State::Section { has_start: true }),
        };
        if end != End::Length && !(is_whole && unread.is_empty() && self.has_all_its_calls()) {
            return Err(Error::new(match (self.calls, is_whole, &self.tools.choice) {
                (0, true, Choice::Required | Choice::Named(_)) => {
                    "it has no call, though `tool_choice` demands one"
                }
                _ => "it stops in the middle of a call, or a value quotes its format's tags",
            }));
        }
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
            State::InCall { part: Part::Value(value), .. } => value.held(),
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
        let mut markup =
            format.section.iter().map(|it| it.end).chain([format.call_start]).map(lead);
        let is_markup = markup.any(|it| it.starts_with(stop) || stop.starts_with(it));
        format.tags.is_none() || (is_markup && !stop.is_empty())
    }

    fn has_all_its_calls(&self) -> bool {
        self.section_has_a_call() || (self.tools.choice == Choice::Auto && !self.is_in_call())
    }

    fn section_has_a_call(&self) -> bool {
        self.calls > self.calls_before_opener
    }

    fn read_content(&mut self, text: Text, boundary: Option<&str>, pieces: &mut Pieces) -> Step {
        let format = self.format();
        let may_call = !(self.is_exclusive && self.has_content);
        let openers = format.openers.iter().copied().filter(|_| may_call);
        let closer = format.closer().filter(|_| self.has_opened);
        let mut length = text.plain_length(openers.clone().chain(closer).chain(boundary));
        if self.is_exclusive && !self.has_content && length > text.padding() {
            // No opener counts after this character.
            length = text.rest.ceil_char_boundary(text.padding() + 1);
        }
        if length > 0 {
            self.held_end = text.at + length;
            self.push_content(&text.rest[..length], pieces);
            return Ok(Some(length));
        }
        if let (_, Match::Yes { .. }) = text.begins_with_any(closer) {
            return Err(Error::new("a value of a call quotes its format's tags"));
        }
        if let (_, Match::Yes { .. }) = text.begins_with_any(openers) {
            (self.state, self.has_opened) = (State::Opener, true);
            return Ok(Some(0));
        }
        Ok(None)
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
        } else if text.padding() > 0 || (is_listed && text.rest.starts_with(',')) {
            return Ok(Some(text.padding().max(1)));
        }
        let end = format.section.as_ref().map(|it| it.end).filter(|_| self.section_has_a_call());
        let enter = |part| State::InCall { has_start, part };
        match text.begins_with_any([format.call_start].into_iter().chain(end)) {
            (_, Match::Maybe) => Ok(None),
            (0, Match::Yes { length, name }) if !(is_listed && name.contains('\\')) => {
                let (id, name) = self.id_and_name(name)?;
                self.start_call(id, &name, pieces)?;
                let part = if format.tags.is_some() { Part::Arguments } else { Part::BeforeObject };
                self.state = enter(part);
                Ok(Some(length))
            }
            (1, Match::Yes { length, .. }) => {
                if format.tags.is_none() {
                    self.end_call(pieces);
                }
                self.state = State::Content;
                Ok(Some(length))
            }
            _ if is_listed && text.rest.starts_with('{') => {
                self.state = enter(Part::Whole(Json::default()));
                Ok(Some(0))
            }
            _ => Err(misshapen()),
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
            _ => Ok((None, written.into())),
        }
    }

    fn start_call(
        &mut self,
        id: Option<String>,
        name: &str,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        self.tools.admit(name, self.calls)?;
        match self.tools.named(name) {
            [] => self.admit(Leeway::Anything, "it calls a tool that is not offered")?,
            _ => self.admit(Leeway::OfferedCalls, "it has a call")?,
        }
        self.end_call(pieces);
        if !is_blank(&self.held) {
            self.release_content(pieces);
        }
        self.held.clear();
        (self.call, self.has_content) = (Call::new(name), false);
        self.calls += 1;
        pieces.push(Piece::CallStart { id, name: name.into() });
        if self.format().tags.is_some() { self.call.write("{", pieces) } else { Ok(()) }
    }

    fn end_call(&mut self, pieces: &mut Pieces) {
        if mem::take(&mut self.is_call_due) {
            Call::end(pieces);
        }
    }

    /// The call's last tag has been read.
    fn check_call(&mut self, has_start: bool, pieces: &mut Pieces) -> Result<(), Error> {
        // Only the start of a section sets the engine's grammar off.
        let is_set_off = has_start || self.format().section.is_none();
        let had_grammar = self.has_grammar && !self.is_free && is_set_off;
        self.call.check(&self.tools, had_grammar, &mut self.budget)?;
        self.is_call_due = true;
        match (&self.format().section, &self.format().tags) {
            (Some(_), _) => self.state = State::Section { has_start },
            (None, Some(_)) => {}
            (None, None) => self.end_call(pieces),
        }
        Ok(())
    }

    fn read_call(&mut self, has_start: bool, part: Part, text: Text, pieces: &mut Pieces) -> Step {
        let format = self.format();
        let (part, length) = match (part, &format.tags) {
            (Part::AfterObject, _) if format.call_end.is_empty() => (None, Some(0)),
            (part, _) if text.rest.is_empty() => (Some(part), None),
            (part @ (Part::BeforeObject | Part::AfterObject | Part::Arguments), _)
                if text.padding() > 0 =>
            {
                (Some(part), Some(text.padding()))
            }
            (Part::Whole(mut json), _) => {
                let length = json.take(text.rest, 0)?.len();
                if json.depth() == 0 {
                    self.read_whole_call(json.text(), pieces)?;
                }
                ((json.depth() > 0).then_some(Part::Whole(json)), Some(length))
            }
            (Part::BeforeObject, _) if !text.rest.starts_with('{') => {
                self.call.write("{}", pieces)?;
                (Some(Part::AfterObject), Some(0))
            }
            (Part::BeforeObject | Part::Object, _) => {
                let length = self.call.write_until(0, text.rest, pieces)?;
                let part = if self.call.depth() > 0 { Part::Object } else { Part::AfterObject };
                (Some(part), Some(length))
            }
            (Part::Arguments, Some(tags)) => self.read_tag(tags, text, pieces)?,
            (Part::ValueStart(value), Some(tags)) => {
                let is_wrapped = tags.wraps_in_newlines && text.rest.starts_with('\n');
                (Some(Part::Value(value)), Some(is_wrapped.into()))
            }
            (Part::Value(mut value), Some(tags)) => {
                let (length, has_ended) = value_length(format, tags, text)?;
                value.push(&text.rest[..length], &mut self.call, pieces)?;
                match has_ended {
                    Some(tag_length) => {
                        value.end(&mut self.call, pieces)?;
                        (Some(Part::Arguments), Some(length + tag_length))
                    }
                    None => (Some(Part::Value(value)), (length > 0).then_some(length)),
                }
            }
            (part, _) => match text.begins_with(format.call_end) {
                Match::Yes { length, .. } => (None, Some(length)),
                Match::Maybe => (Some(part), None),
                Match::No => return Err(misshapen()),
            },
        };
        match part {
            Some(part) => self.state = State::InCall { has_start, part },
            None => self.check_call(has_start, pieces)?,
        }
        Ok(length)
    }

    fn read_whole_call(&mut self, json: &str, pieces: &mut Pieces) -> Result<(), Error> {
        let call: WholeCall = serde_json::from_str(json).map_err(|_| misshapen())?;
        let arguments = call.arguments.map_or("{}", RawValue::get);
        if !arguments.starts_with('{') {
            return Err(json::malformed());
        }
        self.start_call(call.id, &call.name, pieces)?;
        self.call.write(arguments, pieces)
    }

    /// Reads an argument's tag, or the call's end, after which there is no part.
    fn read_tag(
        &mut self,
        tags: &Tags,
        text: Text,
        pieces: &mut Pieces,
    ) -> Result<(Option<Part>, Option<usize>), Error> {
        let starts = tags.starts.iter().map(|it| it.0);
        let (index, length, name) =
            match text.begins_with_any(starts.chain([self.format().call_end])) {
                (index, Match::Yes { length, name }) => (index, length, name),
                (_, Match::Maybe) => return Ok((Some(Part::Arguments), None)),
                (_, Match::No) => return Err(misshapen()),
            };
        let Some(&(_, marked)) = tags.starts.get(index) else {
            self.call.write("}", pieces)?;
            return Ok((None, Some(length)));
        };
        let argument = self.call.next_argument(name);
        let allowed = Allowed::of(self.tools.named(&self.call.name), argument, &mut self.budget)?;
        let comma = if self.call.has_arguments() { ", " } else { "" };
        self.call.write(&format!("{comma}\"{}\": ", json::escaped(name)), pieces)?;
        let value = Value::new(name, allowed, marked, tags.notation);
        Ok((Some(Part::ValueStart(value)), Some(length)))
    }
}

/// How much of `text` is surely a value's, and the length of its closing tag if that comes next.
fn value_length(
    format: &CallFormat,
    tags: &Tags,
    text: Text,
) -> Result<(usize, Option<usize>), Error> {
    let (argument, newline) = (lead(tags.starts[0].0), tags.wraps_in_newlines.then_some("\n"));
    let length = text.plain_length([tags.end, argument].into_iter().chain(newline));
    if length > 0 {
        return Ok((length, None));
    }
    match text.begins_with(argument) {
        Match::Yes { .. } => {
            return Err(Error::new("a value of a call quotes its format's tags, or lacks its end"));
        }
        Match::Maybe => return Ok((0, None)),
        Match::No => {}
    }
    let newline = newline.filter(|it| text.rest.starts_with(it)).unwrap_or_default();
    let after_value = |sequel: [&str; 3]| {
        text.begins_with_all(&[newline, tags.end, "~", sequel[0], sequel[1], sequel[2]])
    };
    let call_end = format.call_end;
    let verdicts = match &format.section {
        None => [[argument, "", ""], [call_end, "", ""], [call_end, "", ""]],
        Some(section) => [
            [argument, "", ""],
            [call_end, "~", section.end],
            [call_end, "~", lead(format.call_start)],
        ],
    }
    .map(after_value);
    let ends_answer = matches!(after_value([call_end, "~", ""]),
        Match::Yes { length, .. } if text.is_all && length == text.rest.len());
    Ok(if ends_answer || verdicts.iter().any(|it| matches!(it, Match::Yes { .. })) {
        (0, Some(newline.len() + tags.end.len()))
    } else if verdicts.contains(&Match::Maybe) {
        (0, None)
    } else {
        (1, None)
    })
}

fn is_blank(text: &str) -> bool {
    text.trim_start_matches(WHITESPACE).is_empty()
}

fn misshapen() -> Error {
    Error::new("a call is not in its model's format")
}
