//! Rewrites a call's arguments as a JSON object while they are written, if its format has no JSON.

mod elements;
mod literals;
mod source;
mod tags;
mod tokens;
mod value;

use self::elements::ElementReader;
use self::literals::LiteralReader;
use self::source::SourceReader;
use self::tags::TagReader;
use crate::call::Call;
use crate::formats::{Arguments, CallFormat};
use crate::pattern::Text;
use crate::pieces::{Error, Pieces, Step};
use crate::schema::{Allowed, Checker};
use crate::tools::Tools;

/// It begins after the object's first brace, and has ended once it has written the last.
pub(crate) enum Reader {
    Tags(TagReader),
    Literals(LiteralReader),
    Source(SourceReader),
    Elements(ElementReader),
}

/// The call that a reader writes to.
pub(crate) struct Target<'a, 'p> {
    pub(crate) call: &'a mut Call,
    pub(crate) tools: &'a Tools,
    pub(crate) checker: &'a mut Checker,
    pub(crate) pieces: &'a mut Pieces<'p>,
}

impl Reader {
    pub(crate) fn of(format: &'static CallFormat) -> Option<Self> {
        Some(match &format.arguments {
            Arguments::Json => return None,
            Arguments::Tags(tags) => Self::Tags(TagReader::new(tags)),
            Arguments::Literals(quote) => Self::Literals(LiteralReader::new(quote)),
            Arguments::Source => Self::Source(SourceReader::default()),
            Arguments::Elements(mark) => Self::Elements(ElementReader::new(mark)),
        })
    }

    /// `text` is not empty.
    pub(crate) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        match self {
            Self::Tags(reader) => reader.step(text, target),
            Self::Literals(reader) => reader.step(text, target),
            Self::Source(reader) => reader.step(text, target),
            Self::Elements(reader) => reader.step(text, target),
        }
    }

    /// The text that it has read, and that has not gone out.
    pub(crate) fn held(&self) -> &str {
        match self {
            Self::Tags(TagReader { value, .. }) | Self::Elements(ElementReader { value, .. }) => {
                value.as_ref().map_or("", |it| it.held())
            }
            Self::Literals(reader) => reader.python.held(),
            Self::Source(reader) => &reader.held,
        }
    }
}

impl Target<'_, '_> {
    fn write(&mut self, json: &str) -> Result<(), Error> {
        self.call.write(json, self.pieces)
    }

    /// What the schema allows for the next argument.
    fn allowed(&mut self, name: &str) -> Result<Allowed, Error> {
        Allowed::of(
            &self.tools.parameters(&self.call.name)?,
            self.call.next_argument(name),
            self.checker,
        )
    }
}
