//! An argument that is written between two tags, as JSON of the type that its schema gives it.
//!
//! Such a value has no quotes, so `1.10` may be a string or a number. If the schema allows both, it
//! is a string unless its text is just what a template would write for the other type.

use crate::call::Call;
use crate::formats::Marked;
use crate::json;
use crate::pattern::WHITESPACE;
use crate::pieces::{Error, Pieces};
use crate::python::Python;
use crate::schema::{Allowed, Types};

pub(crate) struct Value {
    name: String,
    types: Types,
    /// Strings that the schema lists, though they look like another type.
    listed: Vec<String>,
    marked: Marked,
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
    pub(crate) fn new(name: &str, Allowed { types, listed }: Allowed, marked: Marked) -> Self {
        let types = match (types, marked) {
            (None, Marked::Json) => Types::ALL,
            (Some(types), Marked::Json) => types | Types::NULL,
            (Some(types), Marked::String) if types.has(Types::STRING) => Types::STRING,
            (types, _) => types.unwrap_or(Types::STRING),
        };
        Self {
            name: name.to_owned(),
            types,
            listed,
            marked,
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
                let taken = if call.depth() > 1 { call.write_until(1, text, pieces)? } else { 0 };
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
            State::Container(python) if call.depth() == 1 && python.held().is_empty() => Ok(()),
            State::Container(_) => Err(self.mistyped()),
            State::Undecided(text) if self.types.has(Types::STRING) => {
                if self.is_no_string(text) {
                    return call.write(text, pieces);
                }
                self.begin_string(call, pieces)?;
                call.write("\"", pieces)
            }
            State::Undecided(text) => {
                let mut python = Python::default();
                let json = python.rewrite(text.trim_end_matches(WHITESPACE)) + python.held();
                if json::is_valid(&json) { call.write(&json, pieces) } else { Err(self.mistyped()) }
            }
        }
    }

    fn begin_string(&mut self, call: &mut Call, pieces: &mut Pieces) -> Result<(), Error> {
        let start = format!("\"{}", json::escaped(self.held()));
        self.state = State::String;
        call.write(&start, pieces)
    }

    /// Whether the text so far could begin a value of one of its other types.
    fn may_be_no_string(&self) -> bool {
        let text = self.held();
        let words = [(Types::NULL, "null"), (Types::BOOLEAN, "true"), (Types::BOOLEAN, "false")];
        match text.bytes().next() {
            None => true,
            Some(b'{') => self.types.has(Types::OBJECT),
            Some(b'[') => self.types.has(Types::ARRAY),
            Some(b'-' | b'0'..=b'9') => self.types.has(Types::NUMBER),
            Some(_) => words.iter().any(|&(it, word)| self.types.has(it) && word.starts_with(text)),
        }
    }

    /// Whether that whole text, which began as one of its other types does, is a value of that type.
    fn is_no_string(&self, text: &str) -> bool {
        if text.ends_with(WHITESPACE) || !json::is_valid(text) {
            false
        } else if self.marked == Marked::Json {
            true
        } else if self.listed.iter().any(|it| it == text) {
            false
        } else if text.starts_with(|it: char| it == '-' || it.is_ascii_digit()) {
            let is_shortest = || text.parse::<f64>().is_ok_and(|it| format!("{it:?}") == text);
            !text.contains(['.', 'e', 'E']) || (self.types.has(Types::FRACTION) && is_shortest())
        } else {
            true
        }
    }

    fn mistyped(&self) -> Error {
        Error::new(format!("the argument `{:.64}` is not of the type in its schema", self.name))
    }
}
