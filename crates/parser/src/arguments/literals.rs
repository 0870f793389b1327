//! Arguments such as Gemma's `a:<|"|>x<|"|>,b:{c:1}}` and Llama's `a='x', b={'c': 1})`.

use super::Target;
use crate::formats::Literals;
use crate::json;
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::python::Python;

const LONG_QUOTES: [&str; 2] = ["'''", "\"\"\""];
/// Python keeps a backslash that comes before anything else.
const ESCAPES: &str = "\n\r\\'\"abfnrtvxNuU01234567";

pub(crate) struct LiteralReader {
    literals: &'static Literals,
    pub(super) python: Python,
    /// It is in a string that has no escapes.
    is_quoted: bool,
    /// It is in a string that has those triple quotes.
    long_quote: Option<&'static str>,
    /// The depth of each tuple that is open, and whether it has had a comma.
    tuples: Vec<(usize, bool)>,
}

impl LiteralReader {
    pub(super) fn new(literals: &'static Literals) -> Self {
        let (python, tuples) = (Python::default(), Vec::new());
        Self { literals, python, is_quoted: false, long_quote: None, tuples }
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
            Match::No if is_idle && first == "," => return self.read_comma(text, target),
            Match::No if quote.is_none() => return self.read_python(text, first, target),
            Match::No => (self.python.rewrite(first), first.len()),
        };
        target.write(&json).map(|()| Some(length))
    }

    /// JSON has none after a last item.
    fn read_comma(&mut self, text: Text, target: &mut Target) -> Step {
        let (depth, json) = (target.call.depth(), target.call.arguments.text());
        let follows_item = !json.trim_end().ends_with(['[', '{']);
        self.tuples.last_mut().into_iter().for_each(|it| it.1 |= it.0 == depth);
        match text.begins_with_any([",~]", ",~}", ",~)"]).1 {
            Match::Maybe => Ok(None),
            Match::Yes { length, .. } if follows_item => Ok(Some(length - 1)),
            _ => target.write(",").map(|()| Some(1)),
        }
    }

    /// Reads what Python's source may have, beside all that Python prints.
    fn read_python(&mut self, text: Text, first: &str, target: &mut Target) -> Step {
        let (is_idle, held) = (self.python.is_idle(), self.python.held());
        let ends = |it: &&str| held.is_empty() && self.long_quote == Some(it);
        let quotes = LONG_QUOTES.into_iter().filter(|it| is_idle || ends(it));
        let (depth, before) = (target.call.depth(), target.call.arguments.text());
        let json = match (text.begins_with_any(quotes).1, first) {
            (Match::Maybe, _) => return Ok(None),
            (Match::Yes { length, .. }, _) => {
                self.long_quote =
                    LONG_QUOTES.into_iter().find(|it| is_idle && it.starts_with(first));
                self.python.set_long_string(is_idle);
                return target.write("\"").map(|()| Some(length));
            }
            _ if held == "\\" && !ESCAPES.contains(first) => {
                self.python.rewrite(&format!("\\{first}"))
            }
            (_, "\n" | "\t") if self.long_quote.is_some() && held.is_empty() => {
                json::escaped(first)
            }
            (_, "(") if is_idle => {
                self.tuples.push((depth + 1, false));
                "[".into()
            }
            (_, ")" | "]") if is_idle => match (self.tuples.pop_if(|it| it.0 == depth), first) {
                (Some((_, has_comma)), ")") if has_comma || before.ends_with('[') => "]".into(),
                (None, "]") => "]".into(),
                _ => return Err(Error::misshapen()),
            },
            (_, ".") if is_idle && !before.ends_with(|it: char| it.is_ascii_digit()) => "0.".into(),
            _ => self.python.rewrite(first),
        };
        target.write(&json).map(|()| Some(first.len()))
    }
}
