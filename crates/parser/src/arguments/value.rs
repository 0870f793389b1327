//! An argument that is written between two tags, as JSON of the type that its schema gives it.
//!
//! Such a value has no quotes, so `1.10` may be a string or a number. If the schema allows both, it
//! is a string unless its text is just what a template would write for the other type.

use super::tokens;
use crate::call::Call;
use crate::formats::{Marked, Notation};
use crate::json;
use crate::pattern::WHITESPACE;
use crate::pieces::{Error, Pieces};
use crate::python::{self, Python, WORDS};
use crate::schema::{self, Allowed, Types};

pub(crate) struct Value {
    name: String,
    /// How many objects and arrays are open around it.
    depth: usize,
    types: Types,
    /// Strings that the schema lists. They stay strings, whatever they look like.
    listed: Vec<String>,
    is_type_unknown: bool,
    marked: Marked,
    notation: Notation,
    state: State,
}

enum State {
    /// Its text so far, which does not show its type yet.
    Undecided(String),
    String,
    /// An object or an array, which goes out as it is written.
    Container(Python),
}

impl Value {
    /// With no type in its schema, a value is the text that the model wrote, unless its tag says
    /// that it is JSON.
    pub(crate) fn new(
        name: &str,
        depth: usize,
        Allowed { types, listed, is_unknown, .. }: Allowed,
        marked: Marked,
        notation: Notation,
    ) -> Self {
        let types = match (types, marked) {
            (None, Marked::Json) => Types::ALL,
            (Some(types), Marked::Json) => types | Types::NULL,
            (Some(types), Marked::String) if types.has(Types::STRING) => Types::STRING,
            (types, _) => types.unwrap_or(Types::STRING),
        };
        Self {
            name: name.to_owned(),
            depth,
            types,
            listed,
            is_type_unknown: is_unknown && marked != Marked::Json,
            marked,
            notation,
            state: State::Undecided(String::new()),
        }
    }

    /// The text that has not gone out.
    pub(crate) fn held(&self) -> &str {
        match &self.state {
            State::Undecided(text) => text,
            State::String => "",
            State::Container(python) => python.held(),
        }
    }

    pub(crate) fn push(
        &mut self,
        text: &str,
        call: &mut Call,
        pieces: &mut Pieces,
    ) -> Result<(), Error> {
        match &mut self.state {
            State::String => call.write(&json::escaped(text), pieces),
            State::Container(python) => {
                let text = &python.rewrite(text);
                let taken = if call.depth() > self.depth {
                    call.write_until(self.depth, text, pieces)?
                } else {
                    0
                };
                let is_padding = text[taken..].trim_start_matches(WHITESPACE).is_empty();
                if is_padding { Ok(()) } else { Err(self.mistyped()) }
            }
            State::Undecided(held) if self.types.has(Types::STRING) => {
                held.push_str(text);
                if self.may_be_no_string() { Ok(()) } else { self.begin_string(call, pieces) }
            }
            State::Undecided(held) => {
                let text = if held.is_empty() { text.trim_start_matches(WHITESPACE) } else { text };
                if held.is_empty() && text.starts_with(['{', '[']) {
                    self.state = State::Container(Python::default());
                    call.write(&text[..1], pieces)?;
                    return self.push(&text[1..], call, pieces);
                }
                held.push_str(text);
                Ok(())
            }
        }
    }

    pub(crate) fn end(&mut self, call: &mut Call, pieces: &mut Pieces) -> Result<(), Error> {
        match &self.state {
            State::String => call.write("\"", pieces),
            State::Container(python) if call.depth() == self.depth && python.held().is_empty() => {
                Ok(())
            }
            State::Container(_) => Err(self.mistyped()),
            State::Undecided(text) if self.types.has(Types::STRING) => {
                if let Some(json) = self.as_json(text) {
                    if self.is_type_unknown {
                        let why =
                            format!("the type of the argument `{:.64}` is not known", self.name);
                        return Err(Error::new(why));
                    }
                    self.note_other_reading(schema::Value::String(text.clone()), call);
                    return call.write(&json, pieces);
                } else if let Some(other) = schema::Value::read(&Python::rewrite_whole(text)) {
                    self.note_other_reading(other, call);
                }
                self.begin_string(call, pieces)?;
                call.write("\"", pieces)
            }
            State::Undecided(text) => {
                let text = text.trim_end_matches(WHITESPACE);
                let is_boolean = self.types.has(Types::BOOLEAN) && !self.types.has(Types::NUMBER);
                let json = match text {
                    "0" | "1" if is_boolean => Some((text == "1").to_string()),
                    _ => Some(Python::rewrite_whole(text)).filter(|it| json::is_valid(it)),
                };
                let json = json.or_else(|| tokens::scalar(text)).ok_or_else(|| self.mistyped())?;
                call.write(&json, pieces)
            }
        }
    }

    fn note_other_reading(&self, other: schema::Value, call: &mut Call) {
        call.other_readings.extend((self.depth == 1).then(|| (self.name.clone(), other)));
    }

    fn begin_string(&mut self, call: &mut Call, pieces: &mut Pieces) -> Result<(), Error> {
        let start = format!("\"{}", json::escaped(self.held()));
        self.state = State::String;
        call.write(&start, pieces)
    }

    /// Whether its tag or its schema speaks against a string, so that any spelling of another type will do.
    fn is_unlikely_a_string(&self) -> bool {
        self.marked == Marked::Json || !self.types.has(Types::UNLISTED_STRING)
    }

    /// Whether the text so far could begin a value of one of its other types.
    fn may_be_no_string(&self) -> bool {
        let text = self.held();
        let is_word = || WORDS.iter().any(|it| it.0.starts_with(text) || it.1.starts_with(text));
        text.is_empty()
            || self.is_unlikely_a_string()
            || (self.types.has(type_by_start(text))
                && (!text.starts_with(char::is_alphabetic) || is_word()))
    }

    /// That whole text as JSON, unless it is a string with no quotes.
    fn as_json(&self, text: &str) -> Option<String> {
        if self.marked != Marked::Json && self.listed.iter().any(|it| it == text) {
            return None;
        }
        let trimmed = text.trim_matches(WHITESPACE);
        let (kind, json) = (type_by_start(trimmed), Python::rewrite_whole(trimmed));
        let is_as_templates_write = || match (kind, self.notation) {
            _ if trimmed != text => false,
            (Types::NUMBER, _) => {
                python::printed(text) == text
                    && (self.types.has(Types::FRACTION) || !text.contains(['.', 'e']))
            }
            (_, Notation::Python) | (Types::NULL | Types::BOOLEAN, Notation::PythonWords) => true,
            _ => json == text,
        };
        let is_allowed =
            self.types.has(kind) || (self.marked == Marked::Json && trimmed.starts_with('"'));
        let is_meant = self.is_unlikely_a_string() || is_as_templates_write();
        (is_allowed && is_meant && json::is_valid(&json)).then_some(json)
    }

    fn mistyped(&self) -> Error {
        Error::new(format!("the argument `{:.64}` is not of the type in its schema", self.name))
    }
}

/// The type, other than a string, of a value that begins so in JSON or in Python.
fn type_by_start(text: &str) -> Types {
    match text.bytes().next() {
        Some(b'{') => Types::OBJECT,
        Some(b'[') => Types::ARRAY,
        Some(b'-' | b'0'..=b'9') => Types::NUMBER,
        Some(b't' | b'T' | b'f' | b'F') => Types::BOOLEAN,
        Some(b'n' | b'N') => Types::NULL,
        _ => Types::NONE,
    }
}
