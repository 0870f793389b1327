//! Writes answers as each model's chat template does. It shares nothing with the parser's tables.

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

/// In its markup `$ID`, `$NAME`, `$KEY` and `$STRING` stand for what they say.
pub struct Template {
    pub names: &'static [&'static str],
    /// Around a run of calls.
    pub section: [&'static str; 2],
    pub call: [&'static str; 2],
    pub between_calls: &'static str,
    /// Around each argument. With `None` they are one JSON object.
    pub argument: Option<[&'static str; 2]>,
}

const HERMES: Template = Template {
    names: &["hermes", "qwen3_json"],
    section: ["", ""],
    call: ["<tool_call>\n{\"name\": \"$NAME\", \"arguments\": ", "}\n</tool_call>"],
    between_calls: "\n",
    argument: None,
};

const QWEN: Template = Template {
    names: &["qwen3_coder", "qwen3_xml", "step3p5"],
    call: ["<tool_call>\n<function=$NAME>\n", "</function>\n</tool_call>"],
    argument: Some(["<parameter=$KEY>\n", "\n</parameter>\n"]),
    ..HERMES
};

const DEEPSEEK_V31: Template = Template {
    names: &["deepseek_v31"],
    section: ["<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"],
    call: ["<｜tool▁call▁begin｜>$NAME<｜tool▁sep｜>", "<｜tool▁call▁end｜>"],
    between_calls: "",
    argument: None,
};

const DEEPSEEK_V32: Template = Template {
    names: &["deepseek_v32"],
    section: ["<｜DSML｜function_calls>\n", "</｜DSML｜function_calls>"],
    call: ["<｜DSML｜invoke name=\"$NAME\">\n", "</｜DSML｜invoke>\n"],
    between_calls: "",
    argument: Some([
        "<｜DSML｜parameter name=\"$KEY\" string=\"$STRING\">",
        "</｜DSML｜parameter>\n",
    ]),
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
        argument: Some(["<parameter=$KEY>", "</parameter>\n"]),
        ..QWEN
    },
    Template {
        names: &["mimo"],
        call: ["<tool_call><function=$NAME>", "</function></tool_call>"],
        argument: Some(["<parameter=$KEY>", "</parameter>"]),
        ..QWEN
    },
    Template {
        names: &["glm45"],
        call: ["<tool_call>$NAME\n", "</tool_call>"],
        argument: Some(["<arg_key>$KEY</arg_key>\n<arg_value>", "</arg_value>\n"]),
        ..HERMES
    },
    Template {
        names: &["glm47", "ling3"],
        call: ["<tool_call>$NAME", "</tool_call>"],
        between_calls: "",
        argument: Some(["<arg_key>$KEY</arg_key><arg_value>", "</arg_value>"]),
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
        argument: Some([
            "<｜DSML｜ parameter name=\"$KEY\" string=\"$STRING\">",
            "</｜DSML｜ parameter>\n",
        ]),
    },
    Template {
        names: &["minimax_m2"],
        section: ["<minimax:tool_call>\n", "</minimax:tool_call>"],
        call: ["<invoke name=\"$NAME\">\n", "</invoke>\n"],
        between_calls: "",
        argument: Some(["<parameter name=\"$KEY\">", "</parameter>\n"]),
    },
];

/// What each model writes around its reasoning.
pub fn reasoning_tags(name: &str) -> [&'static str; 2] {
    if name == "seed_oss" { ["<seed:think>", "</seed:think>"] } else { ["<think>", "</think>"] }
}

impl Template {
    pub fn has_ids(&self) -> bool {
        self.call[0].contains("$ID")
    }

    pub fn write(&self, parts: &[Part]) -> String {
        let are_calls =
            |one: &Part, other: &Part| matches!((one, other), (Part::Call(_), Part::Call(_)));
        let write_run = |run: &[Part]| {
            let texts = run.iter().map(|part| match part {
                Part::Content(text) => text.clone(),
                Part::Call(call) => self.write_call(call),
            });
            let [start, end] = if let Part::Call(_) = run[0] { self.section } else { ["", ""] };
            format!("{start}{}{end}", Vec::from_iter(texts).join(self.between_calls))
        };
        parts.chunk_by(are_calls).map(write_run).collect()
    }

    fn write_call(&self, Call { id, name, arguments }: &Call) -> String {
        let quoted = |text: &str| serde_json::to_string(text).unwrap();
        let write_argument = |(key, value): &(String, Value)| match (self.argument, value) {
            (None, Value::String(text)) => format!("{}: {}", quoted(key), quoted(text)),
            (None, Value::Json(json)) => format!("{}: {json}", quoted(key)),
            (Some([start, end]), Value::String(text) | Value::Json(text)) => {
                let is_string = matches!(value, Value::String(_)).to_string();
                start.replace("$STRING", &is_string).replace("$KEY", key) + text + end
            }
        };
        let arguments = Vec::from_iter(arguments.iter().map(write_argument));
        let arguments = match self.argument {
            None => format!("{{{}}}", arguments.join(", ")),
            Some(_) => arguments.concat(),
        };
        let id = id.as_deref().unwrap_or_default();
        let [start, end] = self.call.map(|it| it.replace("$NAME", name).replace("$ID", id));
        start + &arguments + &end
    }
}
