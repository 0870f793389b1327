//! Writes answers as each model's chat template does. It shares nothing with the parser's tables.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    String(String),
    /// Any other type, as JSON.
    Json(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Call {
    pub id: Option<String>,
    pub name: String,
    pub arguments: Vec<(String, Value)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Part {
    Content(String),
    Call(Call),
}

/// In its markup `$ID`, `$NAME`, `$KEY`, `$STRING` and `$TYPE` stand for what they say.
pub struct Template {
    pub names: &'static [&'static str],
    /// Around a run of calls.
    pub section: [&'static str; 2],
    pub call: [&'static str; 2],
    pub between_calls: &'static str,
    pub argument: Style,
    /// Around each content.
    pub content: [&'static str; 2],
    /// Its own `--reasoning-parser`, unless it goes with any that has `<think>`.
    pub reasoner: Option<&'static str>,
    pub special_tokens: &'static [&'static str],
}

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// They are one object.
    Json,
    /// Around each argument.
    Tags([&'static str; 2]),
    Gemma,
    Python,
    Elements,
}

const HERMES: Template = Template {
    names: &["hermes", "qwen3_json"],
    section: ["", ""],
    call: ["<tool_call>\n{\"name\": \"$NAME\", \"arguments\": ", "}\n</tool_call>"],
    between_calls: "\n",
    argument: Style::Json,
    content: ["", ""],
    reasoner: None,
    special_tokens: &[],
};

const MISTRAL: Template = Template {
    names: &["mistral"],
    call: ["[TOOL_CALLS]$NAME[ARGS]", ""],
    between_calls: "",
    reasoner: Some("mistral"),
    special_tokens: &["[TOOL_CALLS]", "[CALL_ID]", "[ARGS]", "[THINK]", "[/THINK]"],
    ..HERMES
};

const HARMONY: Template = Template {
    names: &["openai"],
    call: [
        "<|start|>assistant<|channel|>commentary to=functions.$NAME <|constrain|>json<|message|>",
        "<|call|>",
    ],
    between_calls: "",
    content: ["<|start|>assistant<|channel|>final<|message|>", "<|end|>"],
    reasoner: Some("openai_gptoss"),
    special_tokens: &[
        "<|start|>",
        "<|channel|>",
        "<|constrain|>",
        "<|message|>",
        "<|call|>",
        "<|end|>",
    ],
    ..HERMES
};

const MINIMAX: &str = "]<]minimax[>[";

const QWEN: Template = Template {
    names: &["qwen3_coder", "qwen3_xml", "step3p5"],
    call: ["<tool_call>\n<function=$NAME>\n", "</function>\n</tool_call>"],
    argument: Style::Tags(["<parameter=$KEY>\n", "\n</parameter>\n"]),
    ..HERMES
};

const DEEPSEEK_V31: Template = Template {
    names: &["deepseek_v31"],
    section: ["<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"],
    call: ["<｜tool▁call▁begin｜>$NAME<｜tool▁sep｜>", "<｜tool▁call▁end｜>"],
    between_calls: "",
    ..HERMES
};

const DEEPSEEK_V32: Template = Template {
    names: &["deepseek_v32"],
    section: ["<｜DSML｜function_calls>\n", "</｜DSML｜function_calls>"],
    call: ["<｜DSML｜invoke name=\"$NAME\">\n", "</｜DSML｜invoke>\n"],
    between_calls: "",
    argument: Style::Tags([
        "<｜DSML｜parameter name=\"$KEY\" string=\"$STRING\">",
        "</｜DSML｜parameter>\n",
    ]),
    ..HERMES
};

pub const TEMPLATES: &[Template] = &[
    HERMES,
    // Hermes 2 Pro writes the name last.
    Template {
        names: &["hermes"],
        call: ["<tool_call>\n{\"arguments\": ", ", \"name\": \"$NAME\"}\n</tool_call>"],
        ..HERMES
    },
    Template {
        names: &["longcat"],
        call: [
            "<longcat_tool_call>\n{\"name\": \"$NAME\", \"arguments\": ",
            "}\n</longcat_tool_call>",
        ],
        ..HERMES
    },
    QWEN,
    Template {
        names: &["seed_oss"],
        call: ["<seed:tool_call>\n<function=$NAME>\n", "</function>\n</seed:tool_call>"],
        argument: Style::Tags(["<parameter=$KEY>", "</parameter>\n"]),
        ..QWEN
    },
    Template {
        names: &["mimo"],
        call: ["<tool_call><function=$NAME>", "</function></tool_call>"],
        argument: Style::Tags(["<parameter=$KEY>", "</parameter>"]),
        ..QWEN
    },
    Template {
        names: &["glm45"],
        call: ["<tool_call>$NAME\n", "</tool_call>"],
        argument: Style::Tags(["<arg_key>$KEY</arg_key>\n<arg_value>", "</arg_value>\n"]),
        ..HERMES
    },
    Template {
        names: &["glm47", "ling3"],
        call: ["<tool_call>$NAME", "</tool_call>"],
        between_calls: "",
        argument: Style::Tags(["<arg_key>$KEY</arg_key><arg_value>", "</arg_value>"]),
        ..HERMES
    },
    Template {
        names: &["kimi_k2"],
        section: ["<|tool_calls_section_begin|>", "<|tool_calls_section_end|>"],
        call: ["<|tool_call_begin|>$ID<|tool_call_argument_begin|>", "<|tool_call_end|>"],
        ..DEEPSEEK_V31
    },
    Template {
        names: &["deepseek_v3"],
        call: [
            "<｜tool▁call▁begin｜>function<｜tool▁sep｜>$NAME\n```json\n",
            "\n```<｜tool▁call▁end｜>",
        ],
        between_calls: "\n",
        ..DEEPSEEK_V31
    },
    DEEPSEEK_V31,
    DEEPSEEK_V32,
    Template {
        names: &["deepseek_v4"],
        section: ["<｜DSML｜tool_calls>\n", "</｜DSML｜tool_calls>"],
        ..DEEPSEEK_V32
    },
    Template {
        names: &["deepseek_v41"],
        section: ["<｜DSML｜ calls>\n", "</｜DSML｜ calls>"],
        call: ["<｜DSML｜ invoke name=\"$NAME\">\n", "</｜DSML｜ invoke>\n"],
        between_calls: "",
        argument: Style::Tags([
            "<｜DSML｜ parameter name=\"$KEY\" string=\"$STRING\">",
            "</｜DSML｜ parameter>\n",
        ]),
        ..HERMES
    },
    Template {
        names: &["minimax_m2"],
        section: ["<minimax:tool_call>\n", "</minimax:tool_call>"],
        call: ["<invoke name=\"$NAME\">\n", "</invoke>\n"],
        between_calls: "",
        argument: Style::Tags(["<parameter name=\"$KEY\">", "</parameter>\n"]),
        ..HERMES
    },
    Template {
        names: &["step3"],
        section: ["<｜tool_calls_begin｜>\n", "<｜tool_calls_end｜>"],
        call: [
            "<｜tool_call_begin｜>function<｜tool_sep｜><steptml:invoke name=\"$NAME\">\n",
            "</steptml:invoke><｜tool_call_end｜>\n",
        ],
        argument: Style::Tags(["<steptml:parameter name=\"$KEY\">", "</steptml:parameter>\n"]),
        ..HERMES
    },
    Template {
        names: &["kimi_k3"],
        section: ["<|open|>tools<|sep|>", "<|close|>tools<|sep|>"],
        call: ["<|open|>call tool=\"$NAME\" index=\"1\"<|sep|>", "<|close|>call<|sep|>"],
        between_calls: "",
        argument: Style::Tags([
            "<|open|>argument key=\"$KEY\" type=\"$TYPE\"<|sep|>",
            "<|close|>argument<|sep|>",
        ]),
        content: ["<|open|>response<|sep|>", "<|close|>response<|sep|>"],
        reasoner: Some("kimi_k3"),
        special_tokens: &["<|open|>", "<|close|>", "<|sep|>"],
    },
    Template {
        names: &["minimax_m3"],
        section: ["]<]minimax[>[<tool_call>\n", "]<]minimax[>[</tool_call>"],
        call: ["]<]minimax[>[<invoke name=\"$NAME\">", "]<]minimax[>[</invoke>\n"],
        between_calls: "",
        argument: Style::Elements,
        reasoner: Some("minimax_m3"),
        ..HERMES
    },
    Template {
        names: &["gemma4"],
        call: ["<|tool_call>call:$NAME", "<tool_call|>"],
        between_calls: "",
        argument: Style::Gemma,
        reasoner: Some("gemma4"),
        special_tokens: &["<|tool_call>", "<tool_call|>", "<|\"|>", "<|channel>", "<channel|>"],
        ..HERMES
    },
    Template {
        names: &["llama3_json", "llama4_json"],
        section: ["<|python_tag|>", ""],
        call: ["{\"name\": \"$NAME\", \"parameters\": ", "}"],
        between_calls: "; ",
        special_tokens: &["<|python_tag|>"],
        ..HERMES
    },
    Template {
        names: &["llama3_json"],
        call: ["{\"type\": \"function\", \"name\": \"$NAME\", \"parameters\": ", "}"],
        ..HERMES
    },
    Template {
        names: &["llama4_pythonic", "pythonic"],
        section: ["<|python_start|>[", "]<|python_end|>"],
        call: ["$NAME(", ")"],
        between_calls: ", ",
        argument: Style::Python,
        ..HERMES
    },
    MISTRAL,
    Template { call: ["[TOOL_CALLS]$NAME[CALL_ID]a1B2c3D4e[ARGS]", ""], ..MISTRAL },
    Template { call: ["[TOOL_CALLS]$NAME", ""], ..MISTRAL },
    Template {
        names: &[OLD_MISTRAL],
        section: ["[TOOL_CALLS] [", "]"],
        call: ["{\"name\": \"$NAME\", \"arguments\": ", ", \"id\": \"a1B2c3D4e\"}"],
        between_calls: ", ",
        ..MISTRAL
    },
    HARMONY,
    Template {
        call: [
            "<|start|>assistant to=functions.$NAME<|channel|>analysis json<|message|>",
            "<|call|>",
        ],
        content: ["<|start|>assistant<|channel|>commentary<|message|>", "<|end|>"],
        ..HARMONY
    },
];

/// vLLM has no name for it.
pub const OLD_MISTRAL: &str = "mistral before [ARGS]";

/// What each model writes around its reasoning.
pub fn reasoning_tags(name: &str) -> [&'static str; 2] {
    match name {
        "seed_oss" => ["<seed:think>", "</seed:think>"],
        "gemma4" => ["<|channel>thought\n", "<channel|>"],
        "kimi_k3" => ["<|open|>think<|sep|>", "<|close|>think<|sep|>"],
        "minimax_m3" => ["<mm:think>", "</mm:think>"],
        "mistral" => ["[THINK]", "[/THINK]"],
        "openai_gptoss" => ["<|channel|>analysis<|message|>", "<|end|>"],
        _ => ["<think>", "</think>"],
    }
}

/// A value's parts, with every number as it is written.
pub enum Tree {
    String(String),
    Word(String),
    Array(Vec<Tree>),
    Object(Vec<(String, Tree)>),
}

impl Tree {
    pub fn of(json: &str) -> Self {
        if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json) {
            Self::Array(items.iter().map(|it| Self::of(it.get())).collect())
        } else if let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(json) {
            Self::Object(fields.into_iter().map(|it| (it.0, Self::of(it.1.get()))).collect())
        } else {
            serde_json::from_str(json).map_or(Self::Word(json.into()), Self::String)
        }
    }

    pub fn write(&self, style: Style) -> String {
        let element = |name: &str, it: &Self| {
            format!("{MINIMAX}<{name}>{}{MINIMAX}</{name}>", it.write(style))
        };
        let field = |(name, it): &(String, Self)| match style {
            Style::Gemma => format!("{name}:{}", it.write(style)),
            _ => format!("{}: {}", Self::String(name.clone()).write(style), it.write(style)),
        };
        match (self, style) {
            (Self::String(text) | Self::Word(text), Style::Elements) => text.clone(),
            (Self::String(text), Style::Gemma) => format!("<|\"|>{text}<|\"|>"),
            (Self::String(text), Style::Python) => {
                let escape = |it: char| match it {
                    '\\' | '\'' => format!("\\{it}"),
                    ..' ' => format!("\\x{:02x}", it as u8),
                    _ => it.into(),
                };
                format!("'{}'", String::from_iter(text.chars().map(escape)))
            }
            (Self::String(text), _) => serde_json::to_string(text).unwrap(),
            (Self::Word(word), Style::Python) => {
                word.replace("null", "None").replace("true", "True").replace("false", "False")
            }
            (Self::Word(word), _) => word.clone(),
            (Self::Array(items), Style::Elements) => {
                items.iter().map(|it| element("item", it)).collect()
            }
            (Self::Object(fields), Style::Elements) => {
                fields.iter().map(|it| element(&it.0, &it.1)).collect()
            }
            (Self::Array(items), _) => {
                format!("[{}]", Vec::from_iter(items.iter().map(|it| it.write(style))).join(", "))
            }
            (Self::Object(fields), _) => {
                format!("{{{}}}", Vec::from_iter(fields.iter().map(field)).join(","))
            }
        }
    }
}

impl Template {
    pub fn has_ids(&self) -> bool {
        self.call[0].contains("$ID")
    }

    /// Whether it writes an object or an array just as it is given.
    pub fn keeps_json(&self) -> bool {
        matches!(self.argument, Style::Json | Style::Tags(_))
    }

    /// Whether it can write an argument with that name.
    pub fn can_name(&self, key: &str) -> bool {
        match self.argument {
            Style::Gemma => !key.contains(':'),
            Style::Python => !key.contains(' '),
            _ => true,
        }
    }

    pub fn write(&self, parts: &[Part]) -> String {
        let are_calls =
            |one: &Part, other: &Part| matches!((one, other), (Part::Call(_), Part::Call(_)));
        let write_run = |run: &[Part]| {
            let texts = run.iter().map(|part| match part {
                Part::Content(text) => self.content.join(text),
                Part::Call(call) => self.write_call(call),
            });
            let [start, end] = if let Part::Call(_) = run[0] { self.section } else { ["", ""] };
            format!("{start}{}{end}", Vec::from_iter(texts).join(self.between_calls))
        };
        parts.chunk_by(are_calls).map(write_run).collect()
    }

    fn write_call(&self, Call { id, name, arguments }: &Call) -> String {
        let trees = arguments.iter().map(|(key, value)| match value {
            Value::String(text) => (key.clone(), Tree::String(text.clone())),
            Value::Json(json) if self.keeps_json() => (key.clone(), Tree::Word(json.clone())),
            Value::Json(json) => (key.clone(), Tree::of(json)),
        });
        let tagged = |[start, end]: [&str; 2], (key, value): &(String, Value)| {
            let (Value::String(text) | Value::Json(text)) = value;
            let is_string = matches!(value, Value::String(_));
            let start = start.replace("$TYPE", if is_string { "string" } else { "object" });
            start.replace("$STRING", &is_string.to_string()).replace("$KEY", key) + text + end
        };
        let arguments = match self.argument {
            Style::Tags(tags) => arguments.iter().map(|it| tagged(tags, it)).collect(),
            Style::Python => {
                Vec::from_iter(trees.map(|it| it.0 + "=" + &it.1.write(Style::Python))).join(", ")
            }
            style => Tree::Object(trees.collect()).write(style),
        };
        let id = id.as_deref().unwrap_or_default();
        let [start, end] = self.call.map(|it| it.replace("$NAME", name).replace("$ID", id));
        start + &arguments + &end
    }
}
