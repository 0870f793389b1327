//! Arguments such as Gemma's `a:<|"|>x<|"|>,b:{c:1}}`.

use super::{Target, tokens};
use crate::json;
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::python::Python;
use crate::schema::Types;

pub(crate) struct LiteralReader {
    /// What stands on each side of a string that has no escapes.
    quote: &'static str,
    pub(super) python: Python,
    /// It is in such a string.
    is_quoted: bool,
    /// The name of the latest argument, until its value begins.
    name: Option<String>,
}

impl LiteralReader {
    pub(super) fn new(quote: &'static str) -> Self {
        Self { quote, python: Python::default(), is_quoted: false, name: None }
    }

    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        let (first, is_idle) =
            (&text.rest[..text.rest.ceil_char_boundary(1)], self.python.is_idle());
        let (json, length) = match text.begins_with_any(is_idle.then_some(self.quote)).1 {
            Match::Maybe => return Ok(None),
            Match::Yes { length, .. } => {
                self.is_quoted = !self.is_quoted;
                ("\"".into(), length)
            }
            Match::No if self.is_quoted => {
                let length = text.plain_length([self.quote].into_iter());
                (json::escaped(&text.rest[..length]), length)
            }
            Match::No if is_idle && text.padding() > 0 => return Ok(Some(text.padding())),
            Match::No if !is_idle || "\"'}".contains(first) => {
                (self.python.rewrite(first), first.len())
            }
            Match::No if target.call.arguments.expects_name() => {
                return self.read_name(text, target);
            }
            Match::No if first == "," => return read_comma(text, target),
            Match::No if "{[]:".contains(first) => (first.into(), 1),
            Match::No => {
                let is_bare = |it| !",{}[]<\"".contains(it);
                let Some(bare) = tokens::run(text, tokens::BYTES_MAX, is_bare) else {
                    return Ok(None);
                };
                (self.json_of_bare(bare, target)?, bare.len())
            }
        };
        self.name = None;
        target.write(&json).map(|()| Some(length))
    }

    fn read_name(&mut self, text: Text, target: &mut Target) -> Step {
        match text.begins_with("@:") {
            // Such a name may be the rest of a value that has no quotes.
            Match::Yes { length, name } if !name.contains([',', '{', '}', '[', ']']) => {
                self.name = (target.call.depth() == 1).then(|| name.trim_end().into());
                target.call.begin_value(Some(name.trim_end()), target.pieces).map(|()| Some(length))
            }
            Match::Maybe => Ok(None),
            _ => Err(Error::misshapen()),
        }
    }

    /// A value with no quotes is a string if it is no JSON, unless it may be a number or a word in another spelling.
    fn json_of_bare(&self, bare: &str, target: &mut Target) -> Result<String, Error> {
        let (text, json) = (bare.trim_end(), Python::rewrite_whole(bare.trim_end()));
        if bare.is_empty() || bare.len() >= tokens::BYTES_MAX {
            return Err(Error::misshapen());
        } else if json::is_valid(&json) {
            return Ok(json);
        }
        let allowed = self.name.as_ref().map(|it| target.allowed(it)).transpose()?;
        let string = format!("\"{}\"", json::escaped(text));
        match (allowed.and_then(|it| it.types), tokens::scalar(text)) {
            (None, None) => Ok(string),
            (Some(types), _) if types.has(Types::STRING) => Ok(string),
            (Some(_), Some(json)) => Ok(json),
            _ => Err(Error::misshapen()),
        }
    }
}

/// JSON has none after a last item.
fn read_comma(text: Text, target: &mut Target) -> Step {
    let follows_item = !target.call.arguments.text().ends_with(['[', '{']);
    match text.begins_with_any([",~]", ",~}"]).1 {
        Match::Maybe => Ok(None),
        Match::Yes { length, .. } if follows_item => Ok(Some(length - 1)),
        _ => target.write(",").map(|()| Some(1)),
    }
}
