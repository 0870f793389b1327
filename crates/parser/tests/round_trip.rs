//! The test that a format must pass to be listed: what a model writes is what its client gets.

mod answers;
mod models;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use baton_parser::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::{RawValue, to_raw_value};

use self::answers::{Answer, Author, TOOLS};
use self::models::{
    Call, OLD_MISTRAL, Part, Style, TEMPLATES, Template, Tree, Value, reasoning_tags,
};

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
    /// The latest parser met a mistake.
    has_mistake: bool,
}

fn cases(has_quotes: bool) -> impl Iterator<Item = Case> {
    let common = REASONING_FORMATS.iter().filter(|it| it.opening == Opening::Optional);
    let reasoners = Vec::from_iter(common.flat_map(|it| it.names).copied());
    let names = TEMPLATES.iter().flat_map(|it| it.names.iter().map(move |&name| (name, it)));
    let seeds = names.flat_map(|it| (0..SEEDS).map(move |seed| (it, seed)));
    let mut known_quotes = BTreeMap::new();
    seeds.map(move |((name, template), seed)| {
        let reasoning_name =
            template.reasoner.unwrap_or(reasoners[seed as usize % reasoners.len()]);
        let tags @ [start, end] = reasoning_tags(reasoning_name);
        // Harmony's markup is special tokens alone, so its text cannot quote any.
        let is_harmony = name == "openai";
        let quotes = known_quotes.entry((name, template.call, start)).or_insert_with(|| {
            if has_quotes && !is_harmony { answers::quotes(template, tags) } else { Vec::new() }
        });
        let mut author = Author { random: StdRng::seed_from_u64(seed), template, quotes };
        let answer = author.answer();
        // The prompt may have opened the reasoning.
        let is_opened =
            author.random.random() && !answer.reasoning.trim_start().starts_with(['<', '[']);
        let start = if is_opened && !is_harmony { "" } else { start };
        let text = format!("{start}{}{end}{}", answer.reasoning, template.write(&answer.parts));
        Case {
            name,
            template,
            reasoning_name,
            answer,
            text,
            seed,
            random: author.random,
            has_mistake: false,
        }
    })
}

impl Case {
    /// Parses `text` whole, and in random chunks, which must come to the same.
    fn parse(&mut self, text: &str, end: End) -> Result<Vec<Piece>, Error> {
        let whole = self.parse_in_chunks([text], end);
        for bytes_max in [1, 12] {
            let (mut chunks, mut rest) = (Vec::new(), text);
            while !rest.is_empty() {
                let length = rest.ceil_char_boundary(self.random.random_range(1..=bytes_max));
                chunks.push(&rest[..length]);
                rest = &rest[length..];
            }
            let chunked = self.parse_in_chunks(chunks, end);
            assert_eq!(chunked.as_ref().ok(), whole.as_ref().ok(), "{self}\n{text:?}");
        }
        whole
    }

    fn parse_in_chunks<'a>(
        &mut self,
        chunks: impl IntoIterator<Item = &'a str>,
        end: End,
    ) -> Result<Vec<Piece>, Error> {
        let schema = to_raw_value(&answers::schema()).unwrap();
        let offered = TOOLS.map(|it| (it.into(), vec![Tool::new(Some(schema.clone()), false)]));
        let format = CallFormat::named(self.name).unwrap_or(&CallFormat::MISTRAL_LIST);
        let tools = Some(Tools::new(format, offered.into()));
        let format = ReasoningFormat::named(self.reasoning_name).unwrap();
        let reasoning =
            Some(Reasoning { format, begins_in: BeginsIn::Reasoning, ends_at_token: false });
        let mut parser = Parser::new(Setup { reasoning, tools, ..Setup::default() });
        let chunks = Vec::from_iter(chunks);
        let (text, mut pieces, mut at, mut cut) = (chunks.concat(), Vec::new(), 0, 0);
        let special_at = |at: usize| {
            self.template
                .special_tokens
                .iter()
                .find(|it| text.as_bytes()[at..].starts_with(it.as_bytes()))
        };
        // A special token comes whole, wherever the chunks were cut.
        for chunk in chunks {
            cut += chunk.len();
            while at < cut {
                let start = (at..cut).find(|&it| special_at(it).is_some()).unwrap_or(cut);
                parser.push(&text[at..start], &mut pieces)?;
                let special = special_at(start).filter(|_| start < cut);
                special.iter().try_for_each(|it| parser.push_special(it, &mut pieces))?;
                at = start + special.map_or(0, |it| it.len());
            }
        }
        parser.finish(end, &mut pieces)?;
        self.has_mistake = parser.has_given_up();
        Ok(pieces)
    }

    /// As a client puts them together. A call that has no end is left out.
    fn assemble(&self, pieces: &[Piece]) -> Answer {
        let mut answer = assemble(pieces);
        for part in answer.parts.iter_mut().filter(|_| !self.template.keeps_json()) {
            let Part::Call(call) = part else { continue };
            for (_, value) in &mut call.arguments {
                if let Value::Json(json) = value {
                    *json = Tree::of(json).write(Style::Json);
                }
            }
        }
        answer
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
        let optional = optional.chain(self.template.content).chain([self.template.between_calls]);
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
    let listed = CALL_FORMATS.iter().flat_map(|it| it.names).chain([&OLD_MISTRAL]);
    let listed = BTreeSet::from_iter(listed);
    assert_eq!(listed, TEMPLATES.iter().flat_map(|it| it.names).collect());
}

#[test]
fn an_ordinary_answer_arrives_exactly() {
    for mut case in cases(false) {
        let pieces = case.parse(&case.text.clone(), End::Stop);
        assert_eq!(pieces.map(|it| case.assemble(&it)).as_ref(), Ok(&case.answer), "{case}");
    }
}

#[test]
fn an_answer_arrives_exactly_wherever_it_is_split() {
    for mut case in cases(false).filter(|it| it.seed < 12) {
        let text = case.text.clone();
        for (at, _) in text.char_indices() {
            let pieces = case.parse_in_chunks([&text[..at], &text[at..]], End::Stop).unwrap();
            assert_eq!(case.assemble(&pieces), case.answer, "at {at} of {case}");
        }
    }
}

#[test]
fn an_answer_that_quotes_its_formats_tags_arrives_exactly_or_as_it_was_written() {
    let (mut exact, mut twins) = (0, 0);
    for mut case in cases(true) {
        let pieces = case.parse(&case.text.clone(), End::Stop).unwrap();
        // The first such tag ends the reasoning.
        if case.answer.reasoning.contains(reasoning_tags(case.reasoning_name)[1]) {
            continue;
        } else if case.has_mistake {
            assert_is_as_written(&case.text, &pieces);
            continue;
        }
        let answer = case.assemble(&pieces);
        assert!(
            answer == case.answer || case.is_twin(&answer),
            "{case}\n{answer:?}\n{:?}",
            case.answer
        );
        *(if answer == case.answer { &mut exact } else { &mut twins }) += 1;
    }
    assert!(exact > 10 * twins && twins > 0, "{exact} were exact, and {twins} had twins");
}

/// A broken call's arguments are no JSON. They are the model's own text, or else end with that text.
fn assert_is_as_written(text: &str, pieces: &[Piece]) {
    let is_right = match pieces {
        [.., Piece::Arguments(json), Piece::BrokenCall(written)] => {
            let is_no_json = serde_json::from_str::<&RawValue>(json).is_err();
            let is_own = |json| written.contains(json) || str::ends_with(json, written);
            text.ends_with(written)
                && is_no_json
                && json.strip_suffix(END_OF_BROKEN).is_some_and(is_own)
        }
        // It may follow other content, with markup between them.
        [.., Piece::Content(written)] => {
            written.match_indices(['<', '[', '{', ']']).any(|it| text.ends_with(&written[it.0..]))
                || text.ends_with(written)
        }
        _ => false,
    };
    assert!(is_right, "{text:?}\n{pieces:?}");
}

#[test]
fn an_answer_that_is_cut_off_has_only_true_calls_and_no_other_that_could_be_run() {
    for mut case in cases(false) {
        let (text, length) = (case.text.clone(), case.some_place());
        // No limit cuts a token in two.
        let mut tokens = case.template.special_tokens.iter().flat_map(|it| text.match_indices(it));
        let length =
            tokens.find(|it| (it.0..it.0 + it.1.len()).contains(&length)).map_or(length, |it| it.0);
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
            let pieces = case.parse(&text[..length], end).unwrap();
            if case.has_mistake && end == End::Stop {
                assert_is_as_written(&text, &pieces);
            }
            assert!(format!("{pieces:?}").contains("walnut"), "{case}\n{text:?}\n{pieces:?}");
            assemble(&pieces);
        }
    }
}
