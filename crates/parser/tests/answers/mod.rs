//! Random answers, and the tools that they call.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use crate::models::{Call, Part, Style, Template, Tree, Value};

pub const TOOLS: [&str; 3] = ["edit", "files.get-all", "天気"];

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "    return x\n", "\n", "\n\n", " ", "\t", "\r\n", "null", "true", "None", "1.10", "007", "1e5",
    "123456789012345678901234567890", "é", "中文", "🦀", "\u{2028}", "\u{a0}", "\0", "\"", "\\", "\\n",
    "'", "if a < b && c > d {", "}", "]", "{\"k\": [1, null]}", "<div class=\"a\">", "</div>", "<",
    "</", "&lt;", "<![CDATA[", "```json", "```", "Vec<Option<T>>", "word", "a: b, c", "|>", "<|", "~@",
];

/// Each argument's name, and values of its type. The rest are strings.
#[rustfmt::skip]
const TYPED: &[(&str, &[&str])] = &[
    ("count", &["0", "-7", "123456789012345678901234567890"]),
    ("ratio", &["1.10", "1e400", "-0.000000000000000000001", "3"]),
    ("is_on", &["true", "false"]),
    ("note", &["null"]),
    ("limit", &["null", "12"]),
    ("list", &["[]", "[1.10, \"1.10\", null]", "[\n  [\"a\\n\", \"]\"]\n]"]),
    ("point", &["{}", "{\"x\": {\"x\": 1.0}, \"y\": \"}<é>\"}"]),
];
const STRINGS: [&str; 4] = ["text", "og:title", "path name", "größe"];

pub fn schema() -> serde_json::Value {
    let mut properties = json!({
        "count": {"type": "integer"}, "ratio": {"type": "number"}, "is_on": {"type": "boolean"},
        "note": {"type": ["string", "null"]},
        "limit": {"anyOf": [{"type": "integer"}, {"type": "null"}]},
        "list": {"prefixItems": [{"type": ["number", "array"]}], "items": {"type": ["string", "null"]}},
        "point": {"$ref": "#/$defs/point"},
    });
    STRINGS.iter().for_each(|it| properties[it] = json!({"type": "string"}));
    let point =
        json!({"properties": {"x": {"anyOf": [{"$ref": "#/$defs/point"}, {"type": "number"}]}}});
    json!({"type": "object", "properties": properties, "$defs": {"point": point}})
}

#[derive(Clone, Debug, PartialEq)]
pub struct Answer {
    pub reasoning: String,
    pub parts: Vec<Part>,
}

pub struct Author<'a> {
    pub random: StdRng,
    pub template: &'a Template,
    /// Runs of the format's own tags. With none, the answer is an ordinary one.
    pub quotes: &'a [String],
}

/// Every run of the tags in two calls, and the tags of reasoning.
pub fn quotes(template: &Template, reasoning_tags: [&str; 2]) -> Vec<String> {
    let arguments = vec![("text".into(), Value::String("q".into()))];
    let id = template.has_ids().then(|| "functions.edit:0".into());
    let call = Part::Call(Call { id, name: "edit".into(), arguments });
    let text = template.write(&[call.clone(), call]);
    let starts = text.match_indices(['<', '[']).map(|it| it.0);
    let starts = starts.chain(text.match_indices("]<").map(|it| it.0));
    let ends = || text.match_indices(['>', ']']).map(|it| it.0 + 1);
    let runs =
        starts.flat_map(|start| ends().filter(move |&it| it > start).map(move |it| start..it));
    let short = runs.clone().filter(|it| text[it.clone()].matches('<').count() <= 3);
    let runs = runs.chain(short.clone()).chain(short).map(|it| &text[it]);
    // Text leaves out Llama's special tokens.
    let runs = runs.filter(|it| !it.contains("<|python_"));
    runs.chain(reasoning_tags.repeat(8)).map(str::to_owned).collect()
}

impl Author<'_> {
    pub fn answer(&mut self) -> Answer {
        let mut parts = Vec::new();
        for index in 0..self.random.random_range(0..5) {
            let follows_content = matches!(parts.last(), Some(Part::Content(_)));
            parts.push(match follows_content || self.random.random_bool(0.6) {
                true => Part::Call(self.call(index)),
                false => Part::Content(self.prose()),
            });
        }
        // Its answer is calls or else content.
        if self.template.argument == Style::Python {
            let is_call = |it: &Part| matches!(it, Part::Call(_));
            let has_calls = parts.iter().any(is_call);
            parts.retain(|it| is_call(it) == has_calls);
        }
        Answer { reasoning: self.prose(), parts }
    }

    fn call(&mut self, index: usize) -> Call {
        let name = *TOOLS.choose(&mut self.random).unwrap();
        let mut arguments = Vec::new();
        for key in STRINGS {
            let value = self.text();
            arguments.push((key.to_owned(), Value::String(value)));
        }
        for &(key, values) in TYPED {
            let value = match key == "note" && self.random.random() {
                true => Value::String(self.prose()),
                false => Value::Json(self.json(values)),
            };
            arguments.push((key.to_owned(), value));
        }
        arguments.retain(|it| self.template.can_name(&it.0));
        arguments.shuffle(&mut self.random);
        arguments.truncate(self.random.random_range(0..5));
        if !self.quotes.is_empty() && !arguments.is_empty() && self.random.random_bool(0.05) {
            arguments.push((arguments[0].0.clone(), Value::Json("null".into())));
        }
        let id = self.template.has_ids().then(|| format!("functions.{name}:{index}"));
        Call { id, name: name.into(), arguments }
    }

    fn json(&mut self, values: &[&str]) -> String {
        let json = *values.choose(&mut self.random).unwrap();
        if self.template.keeps_json() { json.into() } else { Tree::of(json).write(Style::Json) }
    }

    /// Text that is not blank.
    fn prose(&mut self) -> String {
        self.text() + "." + &self.text()
    }

    fn text(&mut self) -> String {
        let mut words = Vec::from_iter(
            (0..self.random.random_range(0..4)).map(|_| *WORDS.choose(&mut self.random).unwrap()),
        );
        if let Some(quote) = self.quotes.choose(&mut self.random)
            && self.random.random_bool(0.15)
        {
            words.insert(self.random.random_range(0..=words.len()), quote);
        }
        words.concat()
    }
}
