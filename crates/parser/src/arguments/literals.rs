//! Arguments such as Gemma's `a:<|"|>x<|"|>,b:{c:1}}` and Llama's `a='x', b={'c': 1})`.

use super::Target;
use crate::formats::Literals;
use crate::json;
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::python::Python;

pub(crate) struct LiteralReader {
    literals: &'static Literals,
    pub(super) python: Python,
    /// It is in a string that has no escapes.
    is_quoted: bool,
}

impl LiteralReader {
    pub(super) fn new(literals: &'static Literals) -> Self {
        Self { literals, python: Python::default(), is_quoted: false }
    }

    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        let Literals { name, quote, end } = *self.literals;
        let (first, is_idle) =
            (&text.rest[..text.rest.ceil_char_boundary(1)], self.python.is_idle());
        let (json, length) = match text.begins_with_any(quote.filter(|_| is_idle)).1 {
            Match::Maybe => return Ok(None),
            Match::Yes { length, .. } => {
                self.is_quoted = !self.is_quoted;
                ("\"".into(), length)
            }
            Match::No if self.is_quoted => {
                let length = text.plain_length(quote.into_iter());
                (json::escaped(&text.rest[..length]), length)
            }
            Match::No if is_idle && target.call.depth() == 1 && first.starts_with(['}', ')']) => {
                (first.starts_with(end).then(|| "}".into()).ok_or_else(Error::misshapen)?, 1)
            }
            Match::No if target.call.arguments.expects_name() && !"\"'}".contains(first) => {
                match text.begins_with(name) {
                    _ if text.padding() > 0 => return Ok(Some(text.padding())),
                    // Such a name may be the rest of a value that has no quotes.
                    Match::Yes { name, .. } if name.contains([',', '{', '}', '[', ']']) => {
                        return Err(Error::misshapen());
                    }
                    Match::Yes { length, name } => {
                        target.call.begin_value(Some(name.trim_end()), target.pieces)?;
                        return Ok(Some(length));
                    }
                    Match::Maybe => return Ok(None),
                    Match::No => return Err(Error::misshapen()),
                }
            }
            Match::No => (self.python.rewrite(first), first.len()),
        };
        target.write(&json).map(|()| Some(length))
    }
}
