//! Arguments that are elements of XML, as MiniMax M3 writes them. One that has others in it is an object
//! or an array, and the schema says which.

use super::Target;
use super::value::Value;
use crate::formats::{Marked, Notation};
use crate::pattern::{Match, Text};
use crate::pieces::{Error, Step};
use crate::schema::{Allowed, Types};

pub(crate) struct ElementReader {
    /// What comes before each tag.
    mark: &'static str,
    /// Outermost first.
    open: Vec<Element>,
    /// That of the last, if it has text.
    pub(super) value: Option<Value>,
}

struct Element {
    name: String,
    /// Its place, if it is in an array.
    index: Option<usize>,
    /// How many items it has had, if it is an array.
    items: Option<usize>,
    /// That of its first child.
    item_name: String,
}

impl ElementReader {
    pub(super) fn new(mark: &'static str) -> Self {
        Self { mark, open: Vec::new(), value: None }
    }

    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        if let Some(value) = &mut self.value
            && let length @ 1.. = text.plain_length([self.mark].into_iter())
        {
            return value
                .push(&text.rest[..length], target.call, target.pieces)
                .map(|()| Some(length));
        } else if text.padding() > 0 {
            return Ok(Some(text.padding()));
        }
        let (length, name) = match text.begins_with_all(&[self.mark, "<@>"]) {
            Match::Yes { length, name } => (length, name),
            Match::Maybe => return Ok(None),
            Match::No => return Err(Error::misshapen()),
        };
        let Some(name) = name.strip_prefix('/') else {
            return Ok(self.open(name, text.after(length), target)?.then_some(length));
        };
        match (self.open.pop(), self.value.take()) {
            // That must be the call's end.
            (None, _) => return target.write("}").map(|()| Some(0)),
            (Some(element), _) if element.name != name => return Err(Error::misshapen()),
            (_, Some(mut value)) => value.end(target.call, target.pieces)?,
            (Some(element), None) => target.write(element.items.map_or("}", |_| "]"))?,
        }
        Ok(Some(length))
    }

    /// Returns whether enough of its content has come to tell what it is.
    fn open(&mut self, name: &str, content: Text, target: &mut Target) -> Result<bool, Error> {
        let child = match content.begins_with_all(&["~", self.mark, "<@>"]) {
            _ if self.value.is_some() => return Err(Error::misshapen()),
            Match::Yes { name, .. } => Some(name),
            Match::Maybe => return Ok(false),
            Match::No => None,
        };
        // An array has no place for names that tell its items apart.
        if self.open.last().is_some_and(|it| it.items.is_some() && it.item_name != name) {
            return Err(Error::misshapen());
        }
        let count = self.open.last_mut().and_then(|it| it.items.as_mut());
        let index = count.map(|it| std::mem::replace(it, *it + 1));
        let allowed = if self.open.is_empty() {
            target.allowed(name)?
        } else {
            let path = self.open.iter().map(|it| (&*it.name, it.index)).chain([(name, index)]);
            Allowed::at(&target.tools.parameters(&target.call.name)?, path, target.checker)?
        };
        let types = allowed.types.unwrap_or(Types::ALL);
        let is_empty = child.is_some_and(|it| it.starts_with('/'));
        let is_container = child.is_some() && !(is_empty && types.has(Types::STRING));
        // The template gives each item of a list that name.
        let is_array =
            types.has(Types::ARRAY) && (child == Some("item") || !types.has(Types::OBJECT));
        target.call.begin_value(index.is_none().then_some(name), target.pieces)?;
        if !is_container {
            let depth = target.call.depth();
            self.value = Some(Value::new(name, depth, allowed, Marked::Nothing, Notation::Json));
        } else if types.has(Types::ARRAY | Types::OBJECT) {
            target.write(if is_array { "[" } else { "{" })?;
        } else {
            return Err(Error::misshapen());
        }
        let items = (is_container && is_array).then_some(0);
        let item_name = child.unwrap_or_default().into();
        self.open.push(Element { name: name.into(), index, items, item_name });
        Ok(true)
    }
}
