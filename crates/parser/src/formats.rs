//! The formats that are served, under the names of vLLM's parsers for them.
//!
//! Markup is given as [patterns](crate::pattern). To list a format, add its row here, and its
//! model's template to `tests/models/`.

/// How a model writes its calls.
#[derive(Debug, PartialEq)]
pub struct CallFormat {
    /// vLLM's `--tool-call-parser`.
    pub names: &'static [&'static str],
    /// From one of these on, the text must be a call. Anything less is content.
    pub(crate) openers: &'static [&'static str],
    pub(crate) section: Option<Section>,
    pub(crate) call_start: &'static str,
    pub(crate) naming: Naming,
    /// With `None`, the arguments are a JSON object.
    pub(crate) tags: Option<Tags>,
    pub(crate) call_end: &'static str,
}

/// The markup around one call or more.
#[derive(Debug, PartialEq)]
pub(crate) struct Section {
    pub(crate) start: &'static str,
    pub(crate) end: &'static str,
}

/// What the name in a call's start is.
#[derive(Debug, PartialEq)]
pub(crate) enum Naming {
    Plain,
    /// A field of a JSON object, whose fields may also come in another order.
    Field,
    /// The call's id, such as `functions.edit:0`.
    Id,
    /// There is none, since the client has chosen the tool.
    Chosen,
}

/// Arguments that are each written between two tags, with no quotes or escapes.
#[derive(Debug, PartialEq)]
pub(crate) struct Tags {
    /// They all begin alike.
    pub(crate) starts: &'static [(&'static str, Marked)],
    pub(crate) end: &'static str,
    /// The template writes a newline before and after each value.
    pub(crate) wraps_in_newlines: bool,
    pub(crate) notation: Notation,
}

/// How a template writes a value that is no string. A model may write JSON in any case.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Notation {
    Json,
    /// `True`, `False` and `None`, but objects and arrays as JSON.
    PythonWords,
    Python,
}

/// What an argument's tag says of its value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Marked {
    Nothing,
    String,
    Json,
}

/// How a model sets off its reasoning.
#[derive(Debug, PartialEq)]
pub struct ReasoningFormat {
    /// vLLM's `--reasoning-parser`.
    pub names: &'static [&'static str],
    pub start: &'static str,
    pub end: &'static str,
}

#[rustfmt::skip]
pub static REASONING_FORMATS: &[ReasoningFormat] = &[
    ReasoningFormat {
        names: &[
            "deepseek_r1", "deepseek_v3", "deepseek_v4", "deepseek_v41", "glm45", "glm47", "holo2",
            "kimi_k2", "ling3", "mimo", "minimax_m2", "nemotron_v3", "qwen3", "step3p5",
        ],
        start: "<think>",
        end: "</think>",
    },
    ReasoningFormat { names: &["seed_oss"], start: "<seed:think>", end: "</seed:think>" },
];

macro_rules! hermes {
    ($names:expr, $tag:literal) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $tag, ">~{")],
            section: Some(Section {
                start: concat!("<", $tag, ">"),
                end: concat!("</", $tag, ">"),
            }),
            call_start: r#"{~"name"~:~"@"~,~"arguments"~:"#,
            naming: Naming::Field,
            tags: None,
            call_end: "}",
        }
    };
}

/// These models often leave out the start of their section.
macro_rules! qwen {
    ($names:expr, $tag:literal, wraps_in_newlines: $wraps:literal, $notation:expr) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $tag, ">~<function="), "<function="],
            section: Some(Section {
                start: concat!("<", $tag, ">"),
                end: concat!("</", $tag, ">"),
            }),
            call_start: "<function=@>",
            naming: Naming::Plain,
            tags: Some(Tags {
                starts: &[("<parameter=@>", Marked::Nothing)],
                end: "</parameter>",
                wraps_in_newlines: $wraps,
                notation: $notation,
            }),
            call_end: "</function>",
        }
    };
}

macro_rules! dsml {
    ($names:expr, $prefix:literal, $section:literal) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $prefix, $section, ">"), concat!("<", $prefix, "invoke")],
            section: Some(Section {
                start: concat!("<", $prefix, $section, ">"),
                end: concat!("</", $prefix, $section, ">"),
            }),
            call_start: concat!("<", $prefix, r#"invoke name="@">"#),
            naming: Naming::Plain,
            tags: Some(Tags {
                starts: &[
                    (concat!("<", $prefix, r#"parameter name="@" string="true">"#), Marked::String),
                    (concat!("<", $prefix, r#"parameter name="@" string="false">"#), Marked::Json),
                    (concat!("<", $prefix, r#"parameter name="@">"#), Marked::Nothing),
                ],
                end: concat!("</", $prefix, "parameter>"),
                wraps_in_newlines: false,
                notation: Notation::Json,
            }),
            call_end: concat!("</", $prefix, "invoke>"),
        }
    };
}

const DEEPSEEK_V31: CallFormat = CallFormat {
    names: &["deepseek_v31"],
    openers: &["<｜tool▁calls▁begin｜>", "<｜tool▁call▁begin｜>"],
    section: Some(Section {
        start: "<｜tool▁calls▁begin｜>", end: "<｜tool▁calls▁end｜>"
    }),
    call_start: "<｜tool▁call▁begin｜>@<｜tool▁sep｜>",
    naming: Naming::Plain,
    tags: None,
    call_end: "<｜tool▁call▁end｜>",
};

pub static CALL_FORMATS: &[CallFormat] = &[
    hermes!(&["hermes", "qwen3_json"], "tool_call"),
    hermes!(&["longcat"], "longcat_tool_call"),
    qwen!(&["qwen3_coder", "qwen3_xml", "step3p5"], "tool_call", wraps_in_newlines: true, Notation::PythonWords),
    qwen!(&["seed_oss"], "seed:tool_call", wraps_in_newlines: false, Notation::Python),
    qwen!(&["mimo"], "tool_call", wraps_in_newlines: false, Notation::PythonWords),
    CallFormat {
        names: &["glm45", "glm47", "ling3"],
        openers: &["<tool_call>"],
        section: None,
        call_start: "<tool_call>~@",
        naming: Naming::Plain,
        tags: Some(Tags {
            starts: &[("<arg_key>@</arg_key>~<arg_value>", Marked::Nothing)],
            end: "</arg_value>",
            wraps_in_newlines: false,
            notation: Notation::Json,
        }),
        call_end: "</tool_call>",
    },
    CallFormat {
        names: &["kimi_k2"],
        openers: &["<|tool_calls_section_begin|>", "<|tool_call_begin|>"],
        section: Some(Section {
            start: "<|tool_calls_section_begin|>",
            end: "<|tool_calls_section_end|>",
        }),
        call_start: "<|tool_call_begin|>~@~<|tool_call_argument_begin|>",
        naming: Naming::Id,
        tags: None,
        call_end: "<|tool_call_end|>",
    },
    CallFormat {
        names: &["deepseek_v3"],
        call_start: "<｜tool▁call▁begin｜>function<｜tool▁sep｜>@~```json",
        call_end: "```~<｜tool▁call▁end｜>",
        ..DEEPSEEK_V31
    },
    DEEPSEEK_V31,
    dsml!(&["deepseek_v32"], "｜DSML｜", "function_calls"),
    dsml!(&["deepseek_v4"], "｜DSML｜", "tool_calls"),
    dsml!(&["deepseek_v41"], "｜DSML｜ ", "calls"),
    CallFormat {
        names: &["minimax_m2"],
        openers: &["<minimax:tool_call>", "<invoke name="],
        section: Some(Section { start: "<minimax:tool_call>", end: "</minimax:tool_call>" }),
        call_start: r#"<invoke name="@">"#,
        naming: Naming::Plain,
        tags: Some(Tags {
            starts: &[(r#"<parameter name="@">"#, Marked::Nothing)],
            end: "</parameter>",
            wraps_in_newlines: false,
            notation: Notation::Json,
        }),
        call_end: "</invoke>",
    },
];

impl CallFormat {
    /// What vLLM makes a model write for `"tool_choice": "required"`, if it has no grammar for the
    /// model's own format.
    pub const JSON_LIST: Self = Self {
        names: &[],
        openers: &["["],
        section: Some(Section { start: "[", end: "]" }),
        call_start: r#"{~"name"~:~"@"~,~"parameters"~:"#,
        naming: Naming::Field,
        tags: None,
        call_end: "}",
    };

    /// Likewise, for a `tool_choice` that names a tool.
    pub const JSON_ARGUMENTS: Self = Self {
        names: &[],
        openers: &["{"],
        section: None,
        call_start: "",
        naming: Naming::Chosen,
        tags: None,
        call_end: "",
    };

    pub fn named(name: &str) -> Option<&'static Self> {
        CALL_FORMATS.iter().find(|it| it.names.contains(&name))
    }

    /// What an answer may begin with if its first words are a call.
    pub fn first_tags(&self) -> impl Iterator<Item = &'static str> {
        self.openers.iter().copied().map(crate::pattern::lead).filter(|it| it.starts_with('<'))
    }

    /// What an answer ends with if its last words are a whole call.
    pub fn last_tag(&self) -> &'static str {
        self.section.as_ref().map_or(self.call_end, |it| it.end)
    }

    /// The tag that is left over if a call was taken to end, or to be reasoning, where it only
    /// quoted a tag.
    pub(crate) fn closer(&self) -> Option<&'static str> {
        self.tags.as_ref().map(|it| it.end).or(self.section.as_ref().map(|it| it.end))
    }

    /// Whether any of its markup has that text.
    pub(crate) fn uses(&self, text: &str) -> bool {
        let section = self.section.iter().flat_map(|it| [it.start, it.end]);
        let tags = self.tags.iter().flat_map(|it| it.starts.iter().map(|it| it.0).chain([it.end]));
        section.chain(tags).chain([self.call_start, self.call_end]).any(|it| it.contains(text))
    }
}

impl ReasoningFormat {
    pub fn named(name: &str) -> Option<&'static Self> {
        REASONING_FORMATS.iter().find(|it| it.names.contains(&name))
    }
}
