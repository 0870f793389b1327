//! Arguments in Python's source, such as Llama's `a='x', b={'c': 1})`.
//!
//! What follows `{` or `(` waits for the end of its first item, since only that tells a set from a
//! dictionary, and a tuple from a value in brackets.

use std::mem;

use super::Target;
use super::tokens::{Quotes, Token};
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::python;
use crate::schema::Types;

/// As in Python.
const DEPTH_MAX: usize = 200;

#[derive(Default)]
pub(crate) struct SourceReader {
    /// It is past an argument's name.
    is_in_value: bool,
    /// That argument's schema allows no array, so its own brace begins no set.
    is_no_set: bool,
    is_in_comment: bool,
    /// Those of the string that is open.
    quotes: Option<Quotes>,
    /// Outermost first.
    open: Vec<Group>,
    /// The value since the latest bracket, comma or colon.
    item: Option<Item>,
    /// Whether the signs before that make it negative, if it has any.
    sign: Option<bool>,
    /// The JSON that has not gone out.
    json: String,
    /// The source that has not gone out.
    pub(super) held: String,
}

/// What is between two brackets.
struct Group {
    closer: char,
    /// That of the item that it will be.
    sign: Option<bool>,
    /// Where its first bracket belongs in the JSON, until that is known.
    start: Option<usize>,
    /// A dictionary's keys count too.
    items: usize,
    is_dictionary: bool,
}

enum Item {
    /// It is in the JSON but for its last quote, since another string may follow and join it.
    OpenString,
    String,
    Container,
    /// These are not in the JSON yet, since they may be keys.
    Number(String),
    Word(&'static str),
}

impl SourceReader {
    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        if !self.is_in_value && !self.is_in_comment {
            match text.begins_with("$~=") {
                Match::Yes { length, name } => {
                    let types = target.allowed(name).ok().and_then(|it| it.types);
                    self.is_no_set = types.is_some_and(|it| !it.has(Types::ARRAY));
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
        let Some(length) = self.read(text)? else { return Ok(None) };
        self.held.push_str(&text.rest[..length]);
        if self.open.iter().all(|it| it.start.is_none()) {
            target.write(&mem::take(&mut self.json))?;
            if !matches!(self.item, Some(Item::Number(_) | Item::Word(_))) && self.sign.is_none() {
                self.held.clear();
            }
        }
        Ok(Some(length))
    }

    fn read(&mut self, text: Text) -> Step {
        if let Some(quotes) = self.quotes {
            let Some((length, part)) = quotes.next(text)? else { return Ok(None) };
            match part {
                Some(json) => self.json += &json,
                None => self.quotes = None,
            }
            return Ok(Some(length));
        } else if self.is_in_comment || text.rest.starts_with('#') {
            let end = text.rest.find(['\n', '\r']);
            self.is_in_comment = end.is_none();
            return Ok(Some(end.unwrap_or(text.rest.len())));
        }
        let Some((length, token)) = Token::next(text)? else { return Ok(None) };
        match (token, &self.item) {
            (Token::Space, _) => {}
            (Token::Mark(')'), _) if !self.is_in_value => self.json.push('}'),
            _ if !self.is_in_value => return Err(Error::misshapen()),
            (Token::Quotes(quotes), Some(Item::OpenString)) => self.quotes = Some(quotes),
            (Token::Quotes(quotes), None) => {
                self.begin_item(Some(Item::OpenString), "\"");
                self.quotes = Some(quotes);
            }
            (Token::Number(json), None) => self.begin_item(Some(Item::Number(json)), ""),
            (Token::Word(json), None) => self.begin_item(Some(Item::Word(json)), ""),
            (Token::Mark(sign @ ('+' | '-')), None) => {
                self.sign = Some(self.sign.unwrap_or(false) != (sign == '-'));
            }
            (Token::Opener { closer }, None) if self.open.len() < DEPTH_MAX => {
                let is_dictionary = closer == '}' && self.open.is_empty() && self.is_no_set;
                let bracket =
                    if is_dictionary { Some("{") } else { (closer == ']').then_some("[") };
                self.begin_item(None, bracket.unwrap_or_default());
                let (sign, start) =
                    (self.sign.take(), bracket.is_none().then_some(self.json.len()));
                self.open.push(Group { closer, sign, start, items: 0, is_dictionary });
            }
            (Token::Mark(mark), _) => self.end_item(mark)?,
            _ => return Err(Error::misshapen()),
        }
        Ok(Some(length))
    }

    fn begin_item(&mut self, item: Option<Item>, json: &str) {
        if self.open.last().is_some_and(|it| it.items > 0 && !it.expects_value()) {
            self.json += ", ";
        }
        self.json += json;
        self.item = item;
    }

    /// `mark` is what follows it. After a comma or an opener there may be none.
    fn end_item(&mut self, mark: char) -> Result<(), Error> {
        let item = match (self.item.take(), self.sign.take()) {
            (Some(Item::OpenString), None) => {
                self.json.push('"');
                Some(Item::String)
            }
            (item, None) | (item @ Some(Item::Number(_)), Some(false)) => item,
            (Some(Item::Number(json)), Some(true)) => Some(Item::Number(
                json.strip_prefix('-').map_or_else(|| format!("-{json}"), String::from),
            )),
            _ => return Err(Error::misshapen()),
        };
        let Some(group) = self.open.last_mut() else {
            self.json +=
                item.as_ref().filter(|_| ",)".contains(mark)).ok_or_else(Error::misshapen)?.rest();
            self.json.extend((mark == ')').then_some('}'));
            self.is_in_value = false;
            return Ok(());
        };
        if let Some(start) = group.start.take() {
            if item.is_some() && (mark, group.closer) == (')', ')') {
                (self.item, self.sign) = (item, group.sign);
                self.open.pop();
                return Ok(());
            }
            group.is_dictionary = group.closer == '}' && (mark == ':' || item.is_none());
            self.json.insert(start, if group.is_dictionary { '{' } else { '[' });
        }
        let (expects_key, is_end) =
            (group.is_dictionary && !group.expects_value(), mark == group.closer);
        match item {
            Some(item) if expects_key && mark == ':' => self.json += &(item.rest_of_key()? + ": "),
            Some(item) if !expects_key && (mark == ',' || is_end) => self.json += item.rest(),
            None if is_end && !group.expects_value() => {}
            _ => return Err(Error::misshapen()),
        }
        group.items += 1;
        if let Some(group) = self.open.pop_if(|_| is_end) {
            self.json.push(if group.is_dictionary { '}' } else { ']' });
            (self.item, self.sign) = (Some(Item::Container), group.sign);
        }
        Ok(())
    }
}

impl Group {
    fn expects_value(&self) -> bool {
        self.is_dictionary && self.items % 2 == 1
    }
}

impl Item {
    /// What the JSON lacks of it.
    fn rest(&self) -> &str {
        match self {
            Self::Number(json) => json,
            Self::Word(json) => json,
            Self::OpenString | Self::String | Self::Container => "",
        }
    }

    /// As Python's `json.dumps` writes it.
    fn rest_of_key(&self) -> Result<String, Error> {
        match self {
            Self::Number(json) => Ok(format!("\"{}\"", python::printed(json))),
            Self::Word(json) => Ok(format!("\"{json}\"")),
            Self::OpenString | Self::String => Ok(String::new()),
            Self::Container => Err(Error::misshapen()),
        }
    }
}
