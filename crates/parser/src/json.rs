//! Follows the nesting of JSON while it is written. Whether it is well formed is checked at its end.

use std::collections::BTreeSet;

use crate::pieces::Error;

/// Python reads no deeper JSON than this.
pub(crate) const DEPTH_MAX: usize = 1000;

#[derive(Default)]
pub(crate) struct Json {
    text: String,
    /// The objects and arrays that are open.
    open: Vec<Container>,
    place: Place,
    /// Where the latest string began and ended.
    string: (usize, usize),
}

enum Container {
    /// With the names that it has had.
    Object(BTreeSet<String>),
    Array,
}

#[derive(Default)]
enum Place {
    #[default]
    Outside,
    InString,
    InEscape,
}

impl Json {
    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    pub(crate) fn depth(&self) -> usize {
        self.open.len()
    }

    /// Whether it has just opened an object, or has just had a comma in one.
    pub(crate) fn expects_name(&self) -> bool {
        matches!((&self.place, self.open.last()), (Place::Outside, Some(Container::Object(_))))
            && self.text.ends_with(['{', ','])
    }

    /// Takes `text` up to the bracket that leaves only `depth` containers open, or else all of it.
    /// Returns what it took.
    pub(crate) fn take<'a>(&mut self, text: &'a str, depth: usize) -> Result<&'a str, Error> {
        let start = self.text.len();
        for character in text.chars() {
            self.text.push(character);
            if self.step(character)? && self.depth() <= depth {
                break;
            }
        }
        Ok(&text[..self.text.len() - start])
    }

    /// Returns whether that character closed a container.
    fn step(&mut self, character: char) -> Result<bool, Error> {
        let has_room = self.depth() < DEPTH_MAX;
        match (&self.place, character, self.open.last_mut()) {
            (Place::InEscape, ..) => self.place = Place::InString,
            (Place::InString, '\\', _) => self.place = Place::InEscape,
            (Place::InString, '"', _) => {
                self.place = Place::Outside;
                self.string.1 = self.text.len();
            }
            (Place::InString, ..) => {}
            (_, '"', _) => {
                self.place = Place::InString;
                self.string.0 = self.text.len() - 1;
            }
            // A client would keep only one of two values with the same name.
            (_, ':', Some(Container::Object(names))) => {
                let quoted = &self.text[self.string.0..self.string.1];
                let name: String = serde_json::from_str(quoted).map_err(|_| malformed())?;
                if let Some(name) = names.replace(name) {
                    return Err(Error::new(format!("a call has two values named `{name:.64}`")));
                }
                self.string = (0, 0);
            }
            (_, '{', _) if has_room => self.open.push(Container::Object(BTreeSet::new())),
            (_, '[', _) if has_room => self.open.push(Container::Array),
            (_, '{' | '[', _) => return Err(Error::new("a call is nested too deeply")),
            (_, '}', Some(Container::Object(_))) | (_, ']', Some(Container::Array)) => {
                self.open.pop();
                return Ok(true);
            }
            (_, '}' | ']' | '<', _) => return Err(malformed()),
            _ => {}
        }
        Ok(false)
    }
}

pub(crate) fn malformed() -> Error {
    Error::new("a call's arguments are not a JSON object")
}

pub(crate) fn is_valid(text: &str) -> bool {
    serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok()
}

/// `text` as it goes between a JSON string's quotes.
pub(crate) fn escaped(text: &str) -> String {
    let quoted = serde_json::to_string(text).expect("any string is JSON");
    quoted[1..quoted.len() - 1].to_owned()
}
