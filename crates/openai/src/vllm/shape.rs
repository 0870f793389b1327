//! A client's JSON is read against a [`Shape`] and written anew, so vLLM sees nothing that is not
//! listed. It would fetch any URL in a part, and it spends milliseconds on each item that it cannot read.
//!
//! Keys keep the client's order. No tree is built: one can be a hundred times the size of its text.

use std::borrow::Cow;
use std::fmt;

use baton_gateway::Error;
use serde::de::{IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::dialect::options::parsed;

#[derive(Clone, Copy)]
pub(super) enum Shape {
    Bool,
    Integer,
    Number,
    /// A number from the one to the other.
    Between(f64, f64),
    Text,
    /// A string that vLLM parses as JSON.
    Arguments,
    /// An image in a `data:` URL. vLLM would fetch any other.
    Image,
    TokenId,
    /// One in quotes.
    TokenKey,
    Word(&'static [&'static str]),
    /// Words for one thing. vLLM is told the first.
    Synonyms(&'static [&'static str]),
    /// Any object, as it was written. A renderer reads it where that can do no harm.
    Schema,
    /// Of at most this length.
    List(usize, &'static Shape),
    /// Its length at most, its keys, and its values.
    Map(usize, &'static Shape, &'static Shape),
    /// Groups of fields. Any other field is left out.
    Object(&'static [&'static [Field]]),
    /// The first that fits.
    Either(&'static [Shape]),
    /// An object whose shape follows from one of its fields. `""` stands for none.
    Tagged(&'static str, &'static [(&'static [&'static str], Shape)]),
}

pub(super) type Field = (&'static str, Rule);

#[derive(Clone, Copy)]
pub(super) enum Rule {
    May(Shape),
    Must(Shape),
    /// It stands in for that field, which must then be absent.
    Instead(&'static str, Shape),
    /// It cannot be honoured. This JSON asks for nothing, and any other is refused.
    Only(&'static str),
}

pub(super) const NEVER: Rule = Rule::Only("null");

/// A list of objects needs no limit of its own, since a [`Writer`] counts those.
pub(super) const ANY: usize = usize::MAX;

/// In the arguments of all calls. vLLM builds that many lists in about 0.1 s.
const BRACKETS_MAX: usize = 1 << 17;

/// A template may print a schema indented, in time and space that grow with its depth times its length.
const DEPTH_MAX: usize = 64;
pub(super) const TOO_DEEP: &str = "is nested too deeply";

/// The listed fields that an object has, in its order. A null counts as absent.
pub(super) type Found<'a> = Vec<(&'static Field, &'a RawValue)>;

/// Writes one object, and counts those within it.
#[derive(Clone)]
pub(super) struct Writer {
    bytes: Vec<u8>,
    objects: usize,
    objects_max: usize,
    brackets: usize,
    pub(super) images: ImageCount,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ImageCount {
    pub(super) count: usize,
    pub(super) bytes: usize,
}

/// What is wrong, and where in its field.
struct Fault {
    path: String,
    why: Cow<'static, str>,
}

impl Writer {
    pub(super) fn new(objects_max: usize) -> Self {
        Self {
            bytes: vec![b'{'],
            objects: 0,
            objects_max,
            brackets: 0,
            images: ImageCount::default(),
        }
    }

    /// Writes fields of a body.
    pub(super) fn fields(
        &mut self,
        groups: &[&[Field]],
        found: &[(&'static Field, &RawValue)],
    ) -> Result<(), Error> {
        self.entries(groups, found).map_err(|(field, Fault { path, why })| {
            Error::invalid(Some(field), format!("`{field}{path}` {why}."))
        })
    }

    /// Writes a field that needs no reading.
    pub(super) fn trusted(&mut self, name: &str, value: &(impl Serialize + ?Sized)) {
        self.key(name);
        self.write(value);
    }

    pub(super) fn objects(&self) -> usize {
        self.objects
    }

    pub(super) fn into_object(mut self) -> Vec<u8> {
        self.bytes.push(b'}');
        self.bytes
    }

    fn entries(
        &mut self,
        groups: &[&[Field]],
        found: &[(&'static Field, &RawValue)],
    ) -> Result<(), (&'static str, Fault)> {
        for &(&(name, rule), json) in found {
            match rule {
                Rule::May(shape) | Rule::Must(shape) => {
                    self.key(name);
                    self.value(shape, json).map_err(|fault| (name, fault))?;
                }
                Rule::Instead(other, shape) if find(found, other).is_none() => {
                    self.key(other);
                    self.value(shape, json).map_err(|fault| (name, fault))?;
                }
                Rule::Instead(other, _) => {
                    return Err((name, Fault::new(format!("cannot be used with `{other}`"))));
                }
                Rule::Only(nothing) if is_same(json, nothing) => {}
                Rule::Only(_) => return Err((name, Fault::new("is not supported. Leave it out"))),
            }
        }
        let is_missing =
            |(name, rule): &&Field| matches!(rule, Rule::Must(_)) && find(found, name).is_none();
        let missing = groups.iter().copied().flatten().find(is_missing);
        missing.map_or(Ok(()), |&(name, _)| Err((name, Fault::new("is missing"))))
    }

    fn value(&mut self, shape: Shape, json: &RawValue) -> Result<(), Fault> {
        let wrong = || Fault::new(format!("must be {shape}"));
        let word = |words: &[&str]| parsed::<String>(json).is_some_and(|it| words.contains(&&*it));
        if !shape.may_begin(json.get()) {
            return Err(wrong());
        }
        let fits = match shape {
            Shape::Schema if is_too_deep(json) => return Err(Fault::new(TOO_DEEP)),
            Shape::Bool | Shape::Schema => true,
            Shape::Integer => parsed::<f64>(json).is_some_and(|it| it.fract() == 0.0),
            Shape::Number => parsed::<f64>(json).is_some(),
            Shape::Between(least, most) => {
                parsed(json).is_some_and(|it: f64| (least..=most).contains(&it))
            }
            Shape::Text => parsed::<String>(json).is_some(),
            Shape::Arguments => {
                let text = parsed::<String>(json).ok_or_else(wrong)?;
                self.brackets += text.bytes().filter(|byte| b"[{".contains(byte)).count();
                if self.brackets > BRACKETS_MAX {
                    return Err(Fault::new("has too many lists and objects"));
                }
                true
            }
            Shape::Image => {
                self.images.count += 1;
                self.images.bytes += json.get().len();
                parsed::<String>(json).is_some_and(|it| it.starts_with("data:image/"))
            }
            Shape::TokenId => parsed::<u32>(json).is_some(),
            Shape::TokenKey => parsed::<String>(json).is_some_and(|it| it.parse::<u32>().is_ok()),
            Shape::Word(words) => word(words),
            Shape::Synonyms(words) => {
                return word(words).then(|| self.write(words[0])).ok_or_else(wrong);
            }
            Shape::List(length_max, &item) => return self.list(length_max, item, json),
            Shape::Map(length_max, &key, &value) => return self.map(length_max, key, value, json),
            Shape::Object(groups) => return self.object(groups, json),
            Shape::Either(shapes) => {
                let (length, mut first_fault) = (self.bytes.len(), None);
                for &shape in shapes.iter().filter(|it| it.may_begin(json.get())) {
                    self.bytes.truncate(length);
                    let Err(fault) = self.value(shape, json) else { return Ok(()) };
                    first_fault.get_or_insert(fault);
                }
                return Err(first_fault.unwrap_or_else(wrong));
            }
            Shape::Tagged(tag, cases) => return self.value(case_of(tag, cases, json)?, json),
        };
        fits.then(|| self.write(json)).ok_or_else(wrong)
    }

    fn object(&mut self, groups: &[&'static [Field]], json: &RawValue) -> Result<(), Fault> {
        self.open_object()?;
        let found = listed(groups, json.get().as_bytes()).ok_or(Fault::UNREADABLE)?;
        self.entries(groups, &found).map_err(|(name, fault)| fault.within(format!(".{name}")))?;
        self.bytes.push(b'}');
        Ok(())
    }

    fn list(&mut self, length_max: usize, item: Shape, json: &RawValue) -> Result<(), Fault> {
        self.bytes.push(b'[');
        for_each(json.get().as_bytes(), |index, _, json| {
            Fault::unless_under(index, length_max)?;
            self.bytes.extend((index > 0).then_some(b','));
            self.value(item, json).map_err(|fault| fault.within(format!("[{index}]")))
        })?;
        self.bytes.push(b']');
        Ok(())
    }

    fn map(
        &mut self,
        length_max: usize,
        keys: Shape,
        values: Shape,
        json: &RawValue,
    ) -> Result<(), Fault> {
        self.open_object()?;
        for_each(json.get().as_bytes(), |index, key, json| {
            Fault::unless_under(index, length_max)?;
            self.bytes.extend((index > 0).then_some(b','));
            let key = self.value(keys, key.ok_or(Fault::UNREADABLE)?);
            key.map_err(|_| Fault::new(format!("has a key that is not {keys}")))?;
            self.bytes.push(b':');
            self.value(values, json).map_err(|fault| fault.within(".*".into()))
        })?;
        self.bytes.push(b'}');
        Ok(())
    }

    fn open_object(&mut self) -> Result<(), Fault> {
        self.objects += 1;
        if self.objects > self.objects_max {
            let objects_max = self.objects_max;
            return Err(Fault::new(format!(
                "is past the {objects_max} objects that a body may have"
            )));
        }
        self.bytes.push(b'{');
        Ok(())
    }

    fn key(&mut self, name: &str) {
        self.bytes.extend(self.bytes.last().filter(|&&last| last != b'{').map(|_| b','));
        self.write(name);
        self.bytes.push(b':');
    }

    fn write(&mut self, value: &(impl Serialize + ?Sized)) {
        serde_json::to_writer(&mut self.bytes, value).expect("it is JSON");
    }
}

impl Shape {
    fn may_begin(self, json: &str) -> bool {
        match self {
            Self::Bool => json.starts_with(['t', 'f']),
            Self::Integer | Self::Number | Self::Between(..) | Self::TokenId => {
                json.starts_with(|it: char| it == '-' || it.is_ascii_digit())
            }
            Self::Text
            | Self::Arguments
            | Self::Image
            | Self::TokenKey
            | Self::Word(_)
            | Self::Synonyms(_) => json.starts_with('"'),
            Self::List(..) => json.starts_with('['),
            Self::Schema | Self::Map(..) | Self::Object(_) | Self::Tagged(..) => {
                json.starts_with('{')
            }
            Self::Either(shapes) => shapes.iter().any(|it| it.may_begin(json)),
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&match self {
            Self::Bool => "true or false".into(),
            Self::Integer => "an integer".into(),
            Self::Number => "a number".into(),
            Self::Between(least, most) => format!("a number from {least} to {most}"),
            Self::Text | Self::Arguments => "a string".into(),
            Self::Image => "an image in a `data:` URL, since no URL is fetched".into(),
            Self::TokenId | Self::TokenKey => "a token id".into(),
            Self::Word(words) | Self::Synonyms(words) => one_of(words.iter()),
            Self::List(..) => "a list".into(),
            Self::Schema | Self::Map(..) | Self::Object(_) | Self::Tagged(..) => "an object".into(),
            Self::Either(shapes) => {
                let mut names = Vec::from_iter(shapes.iter().map(Self::to_string));
                names.dedup();
                names.join(" or ")
            }
        })
    }
}

impl Fault {
    const UNREADABLE: Self = Self { path: String::new(), why: Cow::Borrowed("is not valid JSON") };

    fn new(why: impl Into<Cow<'static, str>>) -> Self {
        Self { path: String::new(), why: why.into() }
    }

    fn unless_under(index: usize, length_max: usize) -> Result<(), Self> {
        let too_long = || Self::new(format!("is too long: its limit is {length_max}"));
        (index < length_max).then_some(()).ok_or_else(too_long)
    }

    fn within(self, step: String) -> Self {
        Self { path: step + &self.path, ..self }
    }
}

/// As in Python, the last of two fields with one name counts.
pub(super) fn listed<'a>(groups: &[&'static [Field]], object: &'a [u8]) -> Option<Found<'a>> {
    let mut found = Found::new();
    let read = for_each(object, |_, key, json| {
        let name = key.and_then(parsed::<String>).unwrap_or_default();
        if let Some(field) = groups.iter().copied().flatten().find(|it| it.0 == name) {
            found.retain(|(other, _)| other.0 != name);
            found.extend((json.get() != "null").then_some((field, json)));
        }
        Ok(())
    });
    read.ok().map(|()| found)
}

pub(super) fn find<'a>(found: &[(&Field, &'a RawValue)], name: &str) -> Option<&'a RawValue> {
    found.iter().find(|(field, _)| field.0 == name).map(|&(_, json)| json)
}

/// However it is spaced or escaped. `other` is short.
pub(super) fn is_same(json: &RawValue, other: &str) -> bool {
    let value = |json: &str| match serde_json::from_str(json).ok()? {
        Value::Number(number) => number.as_f64().map(Value::from),
        value => Some(value),
    };
    json.get().len() <= 64 && value(json.get()) == value(other)
}

pub(super) fn is_too_deep(json: &RawValue) -> bool {
    let (mut bytes, mut depth, mut is_in_string) = (json.get().bytes(), 0, false);
    while let Some(byte) = bytes.next().filter(|_| depth <= DEPTH_MAX) {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    depth > DEPTH_MAX
}

fn case_of(tag: &str, cases: &[(&[&str], Shape)], object: &RawValue) -> Result<Shape, Fault> {
    let mut word = Some(String::new());
    for_each(object.get().as_bytes(), |_, key, json| {
        if key.and_then(parsed::<String>).is_some_and(|name| name == tag) {
            word = parsed::<Option<String>>(json).map(Option::unwrap_or_default);
        }
        Ok(())
    })?;
    let case = word.as_ref().and_then(|word| cases.iter().find(|it| it.0.contains(&&**word)));
    case.map(|it| it.1).ok_or_else(|| {
        let words = one_of(cases.iter().flat_map(|it| it.0));
        let given = word.filter(|it| !it.is_empty()).map(|it| format!(", and not \"{it:.40}\""));
        Fault::new(format!("must be {words}{}", given.unwrap_or_default()))
            .within(format!(".{tag}"))
    })
}

fn one_of<'a>(words: impl Iterator<Item = &'a &'a str>) -> String {
    let words = words.filter(|it| !it.is_empty()).map(|it| format!("\"{it}\""));
    Vec::from_iter(words).join(" or ")
}

/// Visits a list's items or an object's entries, with each one's index and key, up to the first fault.
fn for_each<'a>(
    json: &'a [u8],
    visit: impl FnMut(usize, Option<&'a RawValue>, &'a RawValue) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let mut reader = serde_json::Deserializer::from_slice(json);
    reader.deserialize_any(Each(visit)).unwrap_or(Err(Fault::UNREADABLE))
}

struct Each<F>(F);

impl<'de, F> Visitor<'de> for Each<F>
where
    F: FnMut(usize, Option<&'de RawValue>, &'de RawValue) -> Result<(), Fault>,
{
    type Value = Result<(), Fault>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list or an object")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut index = 0;
        while let Some(json) = items.next_element()? {
            if let Err(fault) = self.0(index, None, json) {
                return IgnoredAny.visit_seq(items).map(|_| Err(fault));
            }
            index += 1;
        }
        Ok(Ok(()))
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut index = 0;
        while let Some((key, json)) = entries.next_entry()? {
            if let Err(fault) = self.0(index, Some(key), json) {
                return IgnoredAny.visit_map(entries).map(|_| Err(fault));
            }
            index += 1;
        }
        Ok(Ok(()))
    }
}
