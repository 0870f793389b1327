//! The test that a format must pass to be listed: what a model writes is what its client gets.

mod answers;
mod models;

use std::collections::BTreeSet;
use std::fmt;

use baton_parser::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::{RawValue, to_raw_value};

use self::answers::{Answer, Author, TOOLS};
use self::models::{Call, Part, TEMPLATES, Template, Value, reasoning_tags};

const SEEDS: u64 = 1500;

/// An answer, and its text as one model writes it.
struct Case {
    name: &'static str,
    template: &'static Template,
    reasoning_name: &'static str,
    answer: Answer,
    text: String,
    seed: u64,
    random: StdRng,
}

fn cases(has_quotes: bool) -> impl Iterator<Item = Case> {
    let reasoners = Vec::from_iter(REASONING_FORMATS.iter().flat_map(|it| it.names).copied());
    let names = TEMPLATES.iter().flat_map(|it| it.names.iter().map(move |&name| (name, it)));
    let seeds = names.flat_map(|it| (0..SEEDS).map(move |seed| (it, seed)));
    seeds.map(move |((name, template), seed)| {
        let reasoning_name = reasoners[seed as usize % reasoners.len()];
        let tags @ [start, end] = reasoning_tags(reasoning_name);
        let quotes = if has_quotes { answers::quotes(template, tags) } else { Vec::new() };
        let mut author = Author { random: StdRng::seed_from_u64(seed), template, quotes };
        let answer = author.answer();
        // The prompt may have opened the reasoning.
        let is_opened = author.random.random() && !answer.reasoning.trim_start().starts_with('<');
        let start = if is_opened { "" } else { start };
        let text = format!("{start}{}{end}{}", answer.reasoning, template.write(&answer.parts));
        Case { name, template, reasoning_name, answer, text, seed, random: author.random }
    })
}

impl Case {
    /// Parses `text` whole, and in random chunks, which must come to the same.
    fn parse(&mut self, text: &str, end: End) -> Result<Vec<Piece>, Error> {
        let whole = self.parse_in_chunks(text, end, usize::MAX / 2);
        for bytes_max in [1, 12] {
            let chunked = self.parse_in_chunks(text, end, bytes_max);
            assert_eq!(chunked.as_ref().ok(), whole.as_ref().ok(), "{self}\n{text:?}");
        }
        whole
    }

    fn parse_in_chunks(
        &mut self,
        mut text: &str,
        end: End,
        bytes_max: usize,
    ) -> Result<Vec<Piece>, Error> {
        let schema = to_raw_value(&answers::schema()).unwrap();
        let tools = Tools {
            format: CallFormat::named(self.name).unwrap(),
            choice: Choice::Auto,
            allows_parallel_calls: true,
            offered: TOOLS
                .map(|it| (it.into(), vec![Tool::new(Some(schema.clone()), false)]))
                .into(),
        };
        let format = ReasoningFormat::named(self.reasoning_name).unwrap();
        let reasoning =
            Some(Reasoning { format, begins_in: BeginsIn::Reasoning, ends_at_token: false });
        let mut parser = Parser::new(Setup { reasoning, tools: Some(tools), ..Setup::default() });
        let mut pieces = Vec::new();
        while !text.is_empty() {
            let length = text.ceil_char_boundary(self.random.random_range(1..=bytes_max));
            parser.push(&text[..length], &mut pieces)?;
            text = &text[length..];
        }
        parser.finish(end, &mut pieces).map(|()| pieces)
    }

    fn some_place(&mut self) -> usize {
        self.text.floor_char_boundary(self.random.random_range(0..=self.text.len()))
    }

    /// Whether that other answer has a whole call or argument that this one only quotes, and is written
    /// the same but for whitespace and the tags around calls. No parser can tell the two apart.
    fn is_twin(&self, other: &Answer) -> bool {
        let [start, end] = self.template.call;
        let wrappers = start.split_inclusive('>').chain(end.split_inclusive('>'));
        let optional =
            wrappers.filter(|it| it.ends_with("tool_call>")).chain(self.template.section);
        let outline = |answer: &Answer| {
            let text = format!("{}\0{}", answer.reasoning, self.template.write(&answer.parts));
            let text = optional.clone().fold(text, |text, tag| text.replace(tag.trim(), ""));
            text.split_whitespace().collect::<String>()
        };
        let size = |answer: &Answer| -> usize {
            let of =
                |it: &Part| if let Part::Call(call) = it { 1 + call.arguments.len() } else { 0 };
            answer.parts.iter().map(of).sum()
        };
        size(other) > size(&self.answer) && outline(&self.answer) == outline(other)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} with seed {}: {:?}", self.name, self.seed, self.text)
    }
}

/// As a client puts them together. A call that has no end is left out.
fn assemble(pieces: &[Piece]) -> Answer {
    let mut answer = Answer { reasoning: String::new(), parts: Vec::new() };
    for (index, piece) in pieces.iter().enumerate() {
        match (piece, &pieces[index + 1..]) {
            (Piece::Reasoning(text), _) => answer.reasoning += text,
            (Piece::Content(text), _) => answer.parts.push(Part::Content(text.clone())),
            (Piece::CallStart { id, name }, [Piece::Arguments(json), Piece::CallEnd, ..]) => {
                let mut reader = serde_json::Deserializer::from_str(json);
                let arguments = reader.deserialize_map(InOrder).unwrap();
                reader.end().unwrap();
                answer.parts.push(Part::Call(Call {
                    id: id.clone(),
                    name: name.clone(),
                    arguments,
                }));
            }
            _ => {}
        }
    }
    answer
}

/// Reads an object with every field that it has, and with its numbers as they are written.
struct InOrder;

impl<'de> Visitor<'de> for InOrder {
    type Value = Vec<(String, Value)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut fields = Vec::new();
        while let Some((name, json)) = map.next_entry::<String, &RawValue>()? {
            assert!(fields.iter().all(|(it, _)| *it != name), "a client would lose one `{name}`");
            let string = serde_json::from_str(json.get()).map(Value::String);
            fields.push((name, string.unwrap_or_else(|_| Value::Json(json.get().into()))));
        }
        Ok(fields)
    }
}

#[test]
fn every_listed_format_has_a_template_here() {
    let listed = BTreeSet::from_iter(CALL_FORMATS.iter().flat_map(|it| it.names));
    assert_eq!(listed, TEMPLATES.iter().flat_map(|it| it.names).collect());
}

#[test]
fn an_ordinary_answer_arrives_exactly() {
    for mut case in cases(false) {
        let pieces = case.parse(&case.text.clone(), End::Stop);
        assert_eq!(pieces.map(|it| assemble(&it)).as_ref(), Ok(&case.answer), "{case}");
    }
}

#[test]
fn an_answer_that_quotes_its_formats_tags_arrives_exactly_or_is_an_error() {
    let (mut exact, mut twins) = (0, 0);
    for mut case in cases(true) {
        let Ok(pieces) = case.parse(&case.text.clone(), End::Stop) else { continue };
        let answer = assemble(&pieces);
        assert!(answer == case.answer || case.is_twin(&answer), "{case}\n{answer:?}");
        *(if answer == case.answer { &mut exact } else { &mut twins }) += 1;
    }
    assert!(exact > 10 * twins && twins > 0, "{exact} were exact, and {twins} had twins");
}

#[test]
fn an_answer_that_is_cut_off_has_only_true_calls_and_no_other_that_could_be_run() {
    for mut case in cases(false) {
        let (text, length) = (case.text.clone(), case.some_place());
        let whole = case.parse(&text, End::Stop).unwrap();
        let cut = case.parse(&text[..length], End::Length).unwrap();
        let of_calls = |it: &&Piece| !matches!(it, Piece::Reasoning(_) | Piece::Content(_));
        let mut cut = Vec::from_iter(cut.iter().filter(of_calls));
        let whole = Vec::from_iter(whole.iter().filter(of_calls));
        if let Some(Piece::Arguments(start)) = cut.pop_if(|it| matches!(it, Piece::Arguments(_))) {
            assert!(
                matches!(whole[cut.len()], Piece::Arguments(it) if it.starts_with(start)),
                "{case}"
            );
            assert!(serde_json::from_str::<&RawValue>(start).is_err(), "{case}");
        }
        assert!(whole.starts_with(&cut), "{case}");
    }
}

#[test]
fn no_word_vanishes_from_an_answer_that_is_damaged_anywhere() {
    let mut served = 0;
    for mut case in cases(true) {
        let (from, place) = (case.some_place(), case.some_place());
        let to = case.text.ceil_char_boundary(from + case.random.random_range(0..20));
        let mut text = case.text.clone();
        text.insert_str(place, "walnut");
        if to < place && case.random.random() {
            text.replace_range(from..to, "");
        }
        for (end, length) in
            [(End::Stop, text.len()), (End::Length, text.find("walnut").unwrap() + 6)]
        {
            let Ok(pieces) = case.parse(&text[..length], end) else { continue };
            assert!(format!("{pieces:?}").contains("walnut"), "{case}\n{text:?}\n{pieces:?}");
            assemble(&pieces);
            served += 1;
        }
    }
    assert!(served > SEEDS);
}
