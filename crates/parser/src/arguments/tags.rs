//! Arguments that are each between two tags.
//!
//! A value has no escapes, so it ends at the first closing tag that the rest of a call could follow.
//! A grammar cannot mask that markup, which might be more of the value. So it lets a model begin an
//! argument too many, or end its call too early, and leads it on from there. That is passed over here.

use std::mem;

use super::Target;
use super::value::Value;
use crate::formats::{CallFormat, Tags};
use crate::pattern::{Match, Text, lead};
use crate::pieces::{Error, Step};

pub(crate) struct TagReader {
    tags: &'static Tags,
    /// `None` between two arguments.
    pub(super) value: Option<Value>,
    /// It has just read an argument's tag, after which a newline is markup.
    awaits_newline: bool,
    /// Whether the arguments so far break their tool's strict schema, once that has been asked.
    is_lacking: Option<bool>,
}

impl TagReader {
    pub(super) fn new(tags: &'static Tags) -> Self {
        Self { tags, value: None, awaits_newline: false, is_lacking: None }
    }

    pub(super) fn step(&mut self, text: Text, target: &mut Target) -> Step {
        let Some(value) = &mut self.value else { return self.read_tag(text, target) };
        if mem::take(&mut self.awaits_newline) {
            return Ok(Some(text.rest.starts_with('\n').into()));
        }
        let (length, tag_length) = value_length(target.tools.format, self.tags, text)?;
        value.push(&text.rest[..length], target.call, target.pieces)?;
        if let Some(tag_length) = tag_length {
            value.end(target.call, target.pieces)?;
            self.value = None;
            return Ok(Some(length + tag_length));
        }
        Ok((length > 0).then_some(length))
    }

    /// Reads an argument's tag, or finds the call's end.
    fn read_tag(&mut self, text: Text, target: &mut Target) -> Step {
        if text.padding() > 0 {
            return Ok(Some(text.padding()));
        }
        match self.stray_markup(text, target) {
            Match::Yes { length, .. } => return Ok(Some(length)),
            Match::Maybe => return Ok(None),
            Match::No => {}
        }
        let (format, starts) = (target.tools.format, self.tags.starts.iter().map(|it| it.0));
        let (index, length, name) = match text.begins_with_any(starts.chain([format.call_ends[0]]))
        {
            (index, Match::Yes { length, name }) => (index, length, format.naming.unescaped(name)),
            (_, Match::Maybe) => return Ok(None),
            (_, Match::No) => return Err(Error::misshapen()),
        };
        let Some(&(_, marked)) = self.tags.starts.get(index) else {
            return target.write("}").map(|()| Some(0));
        };
        // It may be the rest of the string before it, which a client would then get cut short.
        if target.call.arguments.text().ends_with('"')
            && target.tools.forbid(&target.call.name, &name)
        {
            return Err(Error::new(format!("a call has `{name:.64}`, which its schema forbids")));
        }
        self.value = Some(Value::new(&name, 1, target.allowed(&name)?, marked, self.tags.notation));
        (self.awaits_newline, self.is_lacking) = (self.tags.wraps_in_newlines, None);
        target.call.begin_value(Some(&name), target.pieces).map(|()| Some(length))
    }

    /// Matches an argument's start that the call's end follows, or an early end that an argument follows.
    fn stray_markup<'t>(&mut self, text: Text<'t>, target: &mut Target) -> Match<'t> {
        let Target { call, tools, checker, .. } = target;
        let (argument, call_end) = (lead(self.tags.starts[0].0), tools.format.call_ends[0]);
        let before =
            |stray: &[&str], next| match text.begins_with_all(&[stray, &["~", next]].concat()) {
                Match::Yes { .. } => text.begins_with_all(stray),
                verdict => verdict,
            };
        if !tools.is_strict(&call.name) {
            return Match::No;
        } else if !matches!(text.begins_with(call_end), Match::Yes { .. }) {
            return before(&[argument], call_end);
        } else if !*self.is_lacking.get_or_insert_with(|| !call.could_end(tools, checker)) {
            return Match::No;
        }
        let verdicts = sequels(tools.format).map(|it| before(&[call_end, "~", it], argument));
        verdicts.into_iter().find(|it| *it != Match::No).unwrap_or(Match::No)
    }
}

/// What shows that a call's end was one, when it follows that.
fn sequels(format: &CallFormat) -> [&'static str; 2] {
    format.section.as_ref().map_or(["", ""], |it| [it.end, lead(format.call_starts[0])])
}

/// How much of `text` is surely a value's, and the length of its closing tag if that comes next.
fn value_length(
    format: &CallFormat,
    tags: &Tags,
    text: Text,
) -> Result<(usize, Option<usize>), Error> {
    let (argument, newline) = (lead(tags.starts[0].0), tags.wraps_in_newlines.then_some("\n"));
    let length = text.plain_length([tags.end, argument].into_iter().chain(newline));
    if length > 0 {
        return Ok((length, None));
    }
    match text.begins_with(argument) {
        Match::Yes { .. } => {
            return Err(Error::new("a value of a call quotes its format's tags, or lacks its end"));
        }
        Match::Maybe => return Ok((0, None)),
        Match::No => {}
    }
    let newline = newline.filter(|it| text.rest.starts_with(it)).unwrap_or_default();
    let after_value = |sequel: [&str; 3]| {
        text.begins_with_all(&[newline, tags.end, "~", sequel[0], sequel[1], sequel[2]])
    };
    let call_end = format.call_ends[0];
    let [one, other] = sequels(format).map(|it| [call_end, "~", it]);
    let verdicts = [[argument, "", ""], one, other].map(after_value);
    let ends_answer = matches!(after_value([call_end, "~", ""]),
        Match::Yes { length, .. } if text.is_all && length == text.rest.len());
    Ok(if ends_answer || verdicts.iter().any(|it| matches!(it, Match::Yes { .. })) {
        (0, Some(newline.len() + tags.end.len()))
    } else if verdicts.contains(&Match::Maybe) {
        (0, None)
    } else {
        (1, None)
    })
}
