//! What a parser gives out.

/// Ends the arguments of a call that must not be run. A client that mends partial JSON closes what is
/// open and drops what is left over, but it gives up at `[}`. One of these two is outside any string.
pub const END_OF_BROKEN: &str = "\n[}\"[}";

/// A part of an answer. No text is empty.
#[derive(Clone, Debug, PartialEq)]
pub enum Piece {
    Reasoning(String),
    Content(String),
    /// `id` is the one that the model wrote, if its format has any.
    CallStart {
        id: Option<String>,
        name: String,
    },
    /// The next text of the open call's JSON object.
    Arguments(String),
    /// The open call has passed its checks. One that the answer's limit cuts off has no end.
    CallEnd,
    /// The open call could not be read, and its arguments have ended with [`END_OF_BROKEN`]. This is
    /// all of it, as the model wrote it.
    BrokenCall(String),
}

/// Why an answer has no more text.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End<'a> {
    /// The model ended its turn.
    Stop,
    /// It wrote this one of its client's stop strings.
    StopString(&'a str),
    /// It wrote this one of its client's stop tokens, which is not the end of its turn.
    StopToken(&'a str),
    /// It was cut off at its limit. Text whose meaning is still open then comes as content.
    Length,
}

/// Why a call cannot be read, or why an answer breaks its schema.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{why}")]
pub struct Error {
    why: String,
    /// The answer may be right, but its request has a schema that it cannot be checked against.
    pub is_of_the_request: bool,
    /// The answer is right after all, if this content keeps to a grammar that no parser can read.
    pub unless_allowed: Option<Box<str>>,
}

/// The caller's list of pieces. Text joins the last one, if that is of its kind.
pub(crate) struct Pieces<'a>(pub(crate) &'a mut Vec<Piece>);

/// How much text a step has read, or `None` if it must wait for more.
pub(crate) type Step = Result<Option<usize>, Error>;

impl Error {
    pub(crate) fn new(why: impl Into<String>) -> Self {
        Self { why: why.into(), is_of_the_request: false, unless_allowed: None }
    }

    pub(crate) fn of_the_request(why: impl Into<String>) -> Self {
        Self { is_of_the_request: true, ..Self::new(why) }
    }

    pub(crate) fn after(self, cause: &str) -> Self {
        Self { why: format!("{cause}{}", self.why), ..self }
    }

    pub(crate) fn misshapen() -> Self {
        Self::new("a call is not in its model's format")
    }
}

impl Pieces<'_> {
    pub(crate) fn push(&mut self, piece: Piece) {
        use Piece::{Arguments, Content, Reasoning};
        match (self.0.last_mut(), piece) {
            (_, Reasoning(text) | Content(text) | Arguments(text)) if text.is_empty() => {}
            (Some(Reasoning(last)), Reasoning(text))
            | (Some(Content(last)), Content(text))
            | (Some(Arguments(last)), Arguments(text)) => last.push_str(&text),
            (_, piece) => self.0.push(piece),
        }
    }

    /// Ends a broken call. The `rest` of its arguments is in one piece with their end, since it may make them parse.
    pub(crate) fn push_broken(&mut self, rest: &str, written: String) {
        self.push(Piece::Arguments(format!("{rest}{END_OF_BROKEN}")));
        self.push(Piece::BrokenCall(written));
    }
}
