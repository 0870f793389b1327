//! Arguments in Python's source, such as Llama's `a='x', b={'c': 1})`.
//!
//! A string goes out as it is written. Any other value waits for its end, since only that tells a set
//! from a dictionary, and a tuple from a value in brackets.

use std::mem;

use super::Target;
use super::tokens::{Quotes, Token};
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::python;

/// As in Python.
const DEPTH_MAX: usize = 200;

#[derive(Default)]
pub(crate) struct SourceReader {
    /// It is past an argument's name.
    is_in_value: bool,
    is_in_comment: bool,
    /// Those of the string that is open.
    quotes: Option<Quotes>,
    /// Outermost first.
    open: Vec<Group>,
    /// The value since the latest bracket, comma or colon.
    item: Option<Item>,
    /// Whether the signs before that make it negative, if it has any.
    sign: Option<bool>,
    /// The source that has not gone out.
    pub(super) held: String,
}

/// What is between two brackets.
struct Group {
    closer: char,
    /// That of the item that it will be.
    sign: Option<bool>,
    /// As JSON. A dictionary's are its keys and values in turn.
    items: Vec<String>,
    is_dictionary: bool,
}

enum Item {
    /// As JSON with no quotes, since another string may follow and join it. An argument's own has gone out.
    String(String),
    Number(String),
    /// As JSON.
    Other(String),
}

impl SourceReader {
    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        if let Some(quotes) = self.quotes {
            let Some((length, part)) = quotes.next(text)? else { return Ok(None) };
            self.held.extend((!self.open.is_empty()).then_some(&text.rest[..length]));
            match part {
                Some(json) => self.extend_string(&json, target)?,
                None => self.quotes = None,
            }
            return Ok(Some(length));
        } else if self.is_in_comment || text.rest.starts_with('#') {
            let end = text.rest.find(['\n', '\r']);
            self.is_in_comment = end.is_none();
            return Ok(Some(end.unwrap_or(text.rest.len())));
        } else if !self.is_in_value {
            match text.begins_with("$~=") {
                Match::Yes { length, name } => {
                    self.is_in_value = true;
                    return target
                        .call
                        .begin_value(Some(name), target.pieces)
                        .map(|()| Some(length));
                }
                Match::Maybe => return Ok(None),
                Match::No => {}
            }
        }
        let Some((length, token)) = Token::next(text)? else { return Ok(None) };
        self.held.extend(self.is_in_value.then_some(&text.rest[..length]));
        self.take(token, target).map(|()| Some(length))
    }

    fn take(&mut self, token: Token, target: &mut Target) -> Result<(), Error> {
        match (token, &self.item) {
            (Token::Space, _) => {}
            (Token::Mark(')'), _) if !self.is_in_value => target.write("}")?,
            _ if !self.is_in_value => return Err(Error::misshapen()),
            (Token::Quotes(quotes), None | Some(Item::String(_))) if self.sign.is_none() => {
                if self.open.is_empty() {
                    self.held.clear();
                    target.write(if self.item.is_none() { "\"" } else { "" })?;
                }
                self.item.get_or_insert(Item::String(String::new()));
                self.quotes = Some(quotes);
            }
            (Token::Number(json), None) => self.item = Some(Item::Number(json)),
            (Token::Word(json), None) => self.item = Some(Item::Other(json.into())),
            (Token::Mark(sign @ ('+' | '-')), None) => {
                self.sign = Some(self.sign.unwrap_or(false) != (sign == '-'));
            }
            (Token::Opener { closer }, None) if self.open.len() < DEPTH_MAX => {
                let (sign, items) = (self.sign.take(), Vec::new());
                self.open.push(Group { closer, sign, items, is_dictionary: false });
            }
            (Token::Mark(mark), _) => return self.end_item(mark, target),
            _ => return Err(Error::misshapen()),
        }
        Ok(())
    }

    fn extend_string(&mut self, json: &str, target: &mut Target) -> Result<(), Error> {
        match &mut self.item {
            Some(Item::String(text)) if !self.open.is_empty() => text.push_str(json),
            _ => target.write(json)?,
        }
        Ok(())
    }

    /// `mark` is what follows it. After a comma or an opener there may be none.
    fn end_item(&mut self, mark: char, target: &mut Target) -> Result<(), Error> {
        let item = match (self.item.take(), self.sign.take()) {
            (item, None) | (item @ Some(Item::Number(_)), Some(false)) => item,
            (Some(Item::Number(json)), Some(true)) => Some(Item::Number(
                json.strip_prefix('-').map_or_else(|| format!("-{json}"), String::from),
            )),
            _ => return Err(Error::misshapen()),
        };
        let Some(group) = self.open.last_mut() else {
            return self.end_argument(item.ok_or_else(Error::misshapen)?, mark, target);
        };
        let is_first = group.items.is_empty();
        group.is_dictionary |= is_first && mark == ':' && group.closer == '}';
        let expects_key = group.is_dictionary && group.items.len() % 2 == 0;
        match (item, mark) {
            (Some(item), ':') if expects_key => group.items.push(item.into_key()?),
            (Some(item), ',') if !expects_key => group.items.push(item.into_json()),
            (item, _) if mark == group.closer => {
                let mut group = self.open.pop().expect("a group is open");
                self.sign = group.sign;
                self.item = Some(match item {
                    Some(Item::String(text)) if is_first && mark == ')' && self.open.is_empty() => {
                        Item::Other(format!("\"{text}\""))
                    }
                    Some(item) if is_first && mark == ')' => item,
                    item => {
                        group.items.extend(item.map(Item::into_json));
                        Item::Other(group.into_json()?)
                    }
                });
            }
            _ => return Err(Error::misshapen()),
        }
        Ok(())
    }

    fn end_argument(&mut self, item: Item, mark: char, target: &mut Target) -> Result<(), Error> {
        let end = match mark {
            ',' => "",
            ')' => "}",
            _ => return Err(Error::misshapen()),
        };
        mem::take(self);
        match item {
            Item::String(_) => target.write(&format!("\"{end}")),
            item => target.write(&(item.into_json() + end)),
        }
    }
}

impl Group {
    fn into_json(self) -> Result<String, Error> {
        if !self.is_dictionary && (self.closer != '}' || !self.items.is_empty()) {
            return Ok(format!("[{}]", self.items.join(", ")));
        } else if self.items.len() % 2 == 1 {
            return Err(Error::misshapen());
        }
        let fields = Vec::from_iter(self.items.chunks(2).map(|it| it.join(": ")));
        Ok(format!("{{{}}}", fields.join(", ")))
    }
}

impl Item {
    fn into_json(self) -> String {
        match self {
            Self::String(text) => format!("\"{text}\""),
            Self::Number(json) | Self::Other(json) => json,
        }
    }

    /// As Python's `json.dumps` writes it.
    fn into_key(self) -> Result<String, Error> {
        let text = match self {
            Self::Other(json) if json.starts_with(['[', '{']) => return Err(Error::misshapen()),
            Self::Number(json) => python::printed(&json),
            Self::String(text) | Self::Other(text) => text,
        };
        Ok(format!("\"{text}\""))
    }
}
