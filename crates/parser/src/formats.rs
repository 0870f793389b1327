//! The formats that are served, under the names of vLLM's parsers for them.
//!
//! Markup is given as [patterns](crate::pattern). To list a format, add its row here, and its
//! model's template to `tests/models/`.

use crate::pattern::lead;

/// How a model writes its calls.
#[derive(Debug, PartialEq)]
pub struct CallFormat {
    /// vLLM's `--tool-call-parser`.
    pub names: &'static [&'static str],
    /// From one of these on, the text is a call. Anything less is content.
    pub(crate) openers: &'static [&'static str],
    /// They are too common in text to count after any.
    pub(crate) opens_only_at_start: bool,
    pub(crate) section: Option<Section>,
    /// A brace at the end of one is the first of arguments in JSON.
    pub(crate) call_starts: &'static [&'static str],
    pub(crate) naming: Naming,
    pub(crate) arguments: Arguments,
    pub(crate) call_ends: &'static [&'static str],
    /// What may stand between two calls, beside whitespace.
    pub(crate) separator: Option<char>,
    /// Markup that means nothing, wherever it stands in content.
    pub(crate) wrappers: &'static [&'static str],
    /// Its template refuses a call whose id is not just so many letters and digits.
    pub id_length: Option<usize>,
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
    /// An attribute, in which `&` and `"` are escaped as in XML. So is each argument's.
    Escaped,
    /// A field of a JSON object, whose fields may also come in another order.
    Field,
    /// The call's id, such as `functions.edit:0`.
    Id,
    /// There is none, since the client has chosen the tool.
    Chosen,
}

/// How a call's arguments are written.
#[derive(Debug, PartialEq)]
pub(crate) enum Arguments {
    Json,
    Tags(Tags),
    /// As JSON with no quotes around names, and with this on each side of a string that has no escapes.
    Literals(&'static str),
    /// As the keyword arguments of a call in Python.
    Source,
    /// As elements of XML that may nest, such as `<name>` and `</name>`, with this before each tag.
    Elements(&'static str),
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
    pub opening: Opening,
    /// As a [`CallFormat`]'s.
    pub(crate) wrappers: &'static [&'static str],
}

/// What shows that a model reasons, where its prompt has not opened the reasoning.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Opening {
    /// Only the end of its reasoning may.
    Optional,
    /// The tag that starts it.
    Tag,
    /// Its answer is a list of messages, and each has a header. `harmony` reads those.
    Header,
}

#[rustfmt::skip]
const THINK: ReasoningFormat = ReasoningFormat {
    names: &[
        "deepseek_r1", "deepseek_v3", "deepseek_v4", "deepseek_v41", "glm45", "glm47", "holo2",
        "kimi_k2", "ling3", "mimo", "minimax_m2", "nemotron_v3", "qwen3", "step3", "step3p5",
    ],
    start: "<think>",
    end: "</think>",
    opening: Opening::Optional,
    wrappers: &[],
};

const TAGGED: ReasoningFormat = ReasoningFormat::TAGGED;

const KIMI_K3_WRAPPERS: &[&str] =
    &["<|open|>response<|sep|>", "<|close|>response<|sep|>", "<|close|>message<|sep|>"];

#[rustfmt::skip]
pub static REASONING_FORMATS: &[ReasoningFormat] = &[
    THINK,
    ReasoningFormat { names: &["seed_oss"], start: "<seed:think>", end: "</seed:think>", ..THINK },
    ReasoningFormat { names: &["gemma4"], start: "<|channel>thought\n", end: "<channel|>", ..TAGGED },
    ReasoningFormat { names: &["minimax_m3"], start: "<mm:think>", end: "</mm:think>", ..TAGGED },
    ReasoningFormat { names: &["mistral"], start: "[THINK]", end: "[/THINK]", ..TAGGED },
    ReasoningFormat {
        names: &["kimi_k3"], start: "<|open|>think<|sep|>", end: "<|close|>think<|sep|>",
        wrappers: KIMI_K3_WRAPPERS, ..TAGGED
    },
    ReasoningFormat {
        names: &["openai_gptoss"], start: "<|channel|>analysis<|message|>", end: "<|end|>",
        opening: Opening::Header, ..THINK
    },
];

/// What a row has where it does not say.
const USUAL: CallFormat = CallFormat {
    names: &[],
    openers: &[],
    opens_only_at_start: false,
    section: None,
    call_starts: &[""],
    naming: Naming::Plain,
    arguments: Arguments::Json,
    call_ends: &[""],
    separator: None,
    wrappers: &[],
    id_length: None,
};

const NAME_AND_ARGUMENTS: &str = r#"{~"name"~:~"@"~,~"arguments"~:"#;
const NAME_AND_PARAMETERS: &str = r#"{~"name"~:~"@"~,~"parameters"~:"#;

/// Calls that are objects of JSON.
const OBJECTS: CallFormat = CallFormat {
    call_starts: &[NAME_AND_ARGUMENTS],
    naming: Naming::Field,
    call_ends: &["}"],
    separator: Some(','),
    ..USUAL
};

const fn section(start: &'static str, end: &'static str) -> Option<Section> {
    Some(Section { start, end })
}

/// With no newlines around a value, and with JSON for any that is no string.
const fn tags(starts: &'static [(&'static str, Marked)], end: &'static str) -> Arguments {
    Arguments::Tags(Tags { starts, end, wraps_in_newlines: false, notation: Notation::Json })
}

macro_rules! hermes {
    ($names:expr, $tag:literal) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $tag, ">~{")],
            section: section(concat!("<", $tag, ">"), concat!("</", $tag, ">")),
            ..OBJECTS
        }
    };
}

/// These models often leave out the start of their section.
macro_rules! qwen {
    ($names:expr, $tag:literal, wraps_in_newlines: $wraps:literal, $notation:expr) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $tag, ">~<function="), "<function="],
            section: section(concat!("<", $tag, ">"), concat!("</", $tag, ">")),
            call_starts: &["<function=@>"],
            arguments: Arguments::Tags(Tags {
                starts: &[("<parameter=@>", Marked::Nothing)],
                end: "</parameter>",
                wraps_in_newlines: $wraps,
                notation: $notation,
            }),
            call_ends: &["</function>"],
            ..USUAL
        }
    };
}

macro_rules! dsml {
    ($names:expr, $prefix:literal, $section:literal) => {
        CallFormat {
            names: $names,
            openers: &[concat!("<", $prefix, $section, ">"), concat!("<", $prefix, "invoke")],
            section: section(
                concat!("<", $prefix, $section, ">"),
                concat!("</", $prefix, $section, ">"),
            ),
            call_starts: &[concat!("<", $prefix, r#"invoke name="@">"#)],
            arguments: tags(
                &[
                    (concat!("<", $prefix, r#"parameter name="@" string="true">"#), Marked::String),
                    (concat!("<", $prefix, r#"parameter name="@" string="false">"#), Marked::Json),
                    (concat!("<", $prefix, r#"parameter name="@">"#), Marked::Nothing),
                ],
                concat!("</", $prefix, "parameter>"),
            ),
            call_ends: &[concat!("</", $prefix, "invoke>")],
            ..USUAL
        }
    };
}

const DEEPSEEK_V31: CallFormat = CallFormat {
    names: &["deepseek_v31"],
    openers: &["<｜tool▁calls▁begin｜>", "<｜tool▁call▁begin｜>"],
    section: section("<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"),
    call_starts: &["<｜tool▁call▁begin｜>@<｜tool▁sep｜>"],
    call_ends: &["<｜tool▁call▁end｜>"],
    ..USUAL
};

/// Nothing but their fields tells these from other JSON.
const LLAMA_STARTS: &[&str] = &[
    NAME_AND_PARAMETERS,
    NAME_AND_ARGUMENTS,
    r#"{~"type"~:~"function"~,~"name"~:~"@"~,~"parameters"~:"#,
];

#[rustfmt::skip]
pub static CALL_FORMATS: &[CallFormat] = &[
    hermes!(&["hermes", "qwen3_json"], "tool_call"),
    hermes!(&["longcat"], "longcat_tool_call"),
    qwen!(&["qwen3_coder", "qwen3_xml", "step3p5"], "tool_call", wraps_in_newlines: true, Notation::PythonWords),
    qwen!(&["seed_oss"], "seed:tool_call", wraps_in_newlines: false, Notation::Python),
    qwen!(&["mimo"], "tool_call", wraps_in_newlines: false, Notation::PythonWords),
    CallFormat {
        names: &["glm45", "glm47", "ling3"],
        openers: &["<tool_call>"],
        call_starts: &["<tool_call>~@"],
        arguments: tags(&[("<arg_key>@</arg_key>~<arg_value>", Marked::Nothing)], "</arg_value>"),
        call_ends: &["</tool_call>"],
        ..USUAL
    },
    CallFormat {
        names: &["kimi_k2"],
        openers: &["<|tool_calls_section_begin|>", "<|tool_call_begin|>"],
        section: section("<|tool_calls_section_begin|>", "<|tool_calls_section_end|>"),
        call_starts: &["<|tool_call_begin|>~@~<|tool_call_argument_begin|>"],
        naming: Naming::Id,
        call_ends: &["<|tool_call_end|>"],
        ..USUAL
    },
    CallFormat {
        names: &["kimi_k3"],
        openers: &["<|open|>tools<|sep|>", "<|open|>call "],
        section: section("<|open|>tools<|sep|>", "<|close|>tools<|sep|>"),
        call_starts: &[r##"<|open|>call tool="@" index="#"<|sep|>"##, r#"<|open|>call tool="@"<|sep|>"#],
        naming: Naming::Escaped,
        arguments: tags(
            &[
                (r#"<|open|>argument key="@" type="string"<|sep|>"#, Marked::String),
                (r#"<|open|>argument key="@" type="number"<|sep|>"#, Marked::Json),
                (r#"<|open|>argument key="@" type="boolean"<|sep|>"#, Marked::Json),
                (r#"<|open|>argument key="@" type="null"<|sep|>"#, Marked::Json),
                (r#"<|open|>argument key="@" type="object"<|sep|>"#, Marked::Json),
                (r#"<|open|>argument key="@" type="array"<|sep|>"#, Marked::Json),
                (r#"<|open|>argument key="@"<|sep|>"#, Marked::Nothing),
            ],
            "<|close|>argument<|sep|>",
        ),
        call_ends: &["<|close|>call<|sep|>"],
        wrappers: KIMI_K3_WRAPPERS,
        ..USUAL
    },
    CallFormat {
        names: &["deepseek_v3"],
        call_starts: &["<｜tool▁call▁begin｜>function<｜tool▁sep｜>@~```json"],
        call_ends: &["```~<｜tool▁call▁end｜>"],
        ..DEEPSEEK_V31
    },
    DEEPSEEK_V31,
    dsml!(&["deepseek_v32"], "｜DSML｜", "function_calls"),
    dsml!(&["deepseek_v4"], "｜DSML｜", "tool_calls"),
    dsml!(&["deepseek_v41"], "｜DSML｜ ", "calls"),
    CallFormat {
        names: &["minimax_m2"],
        openers: &["<minimax:tool_call>", "<invoke name="],
        section: section("<minimax:tool_call>", "</minimax:tool_call>"),
        call_starts: &[r#"<invoke name="@">"#],
        arguments: tags(&[(r#"<parameter name="@">"#, Marked::Nothing)], "</parameter>"),
        call_ends: &["</invoke>"],
        ..USUAL
    },
    CallFormat {
        names: &["minimax_m3"],
        openers: &["]<]minimax[>[<tool_call>", "]<]minimax[>[<invoke name="],
        section: section("]<]minimax[>[<tool_call>", "]<]minimax[>[</tool_call>"),
        call_starts: &[
            r#"]<]minimax[>[<invoke name="@">"#, "]<]minimax[>[<invoke name='@'>", "]<]minimax[>[<invoke name=$>",
        ],
        arguments: Arguments::Elements("]<]minimax[>["),
        call_ends: &["]<]minimax[>[</invoke>"],
        ..USUAL
    },
    CallFormat {
        names: &["step3"],
        openers: &["<｜tool_calls_begin｜>", "<｜tool_call_begin｜>"],
        section: section("<｜tool_calls_begin｜>", "<｜tool_calls_end｜>"),
        call_starts: &[r#"<｜tool_call_begin｜>function<｜tool_sep｜>~<steptml:invoke name="@">"#],
        arguments: tags(&[(r#"<steptml:parameter name="@">"#, Marked::Nothing)], "</steptml:parameter>"),
        call_ends: &["</steptml:invoke>~<｜tool_call_end｜>"],
        ..USUAL
    },
    CallFormat {
        names: &["gemma4"],
        openers: &["<|tool_call>"],
        call_starts: &["<|tool_call>~call:$~{", "<|tool_call>~:$~{"],
        arguments: Arguments::Literals(r#"<|"|>"#),
        call_ends: &["<tool_call|>"],
        ..USUAL
    },
    CallFormat {
        names: &["llama3_json", "llama4_json"],
        openers: LLAMA_STARTS,
        call_starts: LLAMA_STARTS,
        separator: Some(';'),
        wrappers: &["<|python_tag|>"],
        ..OBJECTS
    },
    CallFormat {
        names: &["llama4_pythonic", "pythonic"],
        openers: &["[~$(~$~=", "[~$(~)"],
        opens_only_at_start: true,
        section: section("[", "]"),
        call_starts: &["$("],
        arguments: Arguments::Source,
        separator: Some(','),
        wrappers: &["<|python_start|>", "<|python_end|>"],
        ..USUAL
    },
    CallFormat {
        names: &["mistral"],
        openers: &["[TOOL_CALLS]"],
        call_starts: &["[TOOL_CALLS]~$[ARGS]", "[TOOL_CALLS]~$[CALL_ID]?????????[ARGS]", "[TOOL_CALLS]~$~{"],
        id_length: Some(9),
        ..USUAL
    },
    // Its calls are messages, which only `harmony` reads.
    CallFormat { names: &["openai"], ..USUAL },
];

impl CallFormat {
    /// What vLLM makes a model write for `"tool_choice": "required"`, if it has no grammar for the
    /// model's own format.
    pub const JSON_LIST: Self = Self {
        openers: &["["],
        section: section("[", "]"),
        call_starts: &[NAME_AND_PARAMETERS],
        ..OBJECTS
    };

    /// Likewise, for a `tool_choice` that names a tool.
    pub const JSON_ARGUMENTS: Self = Self { openers: &["{"], naming: Naming::Chosen, ..USUAL };

    /// What Mistral's models write if they have no token `[ARGS]`, and what vLLM makes any of them write
    /// for a call that is forced.
    pub const MISTRAL_LIST: Self = Self {
        openers: &["[TOOL_CALLS]~["],
        section: section("[TOOL_CALLS]~[", "]"),
        call_ends: &["}", r#",~"id"~:~"?????????"~}"#],
        id_length: Some(9),
        ..OBJECTS
    };
    pub const MISTRAL_FORCED: Self =
        Self { openers: &["["], section: section("[", "]"), ..Self::MISTRAL_LIST };

    pub fn named(name: &str) -> Option<&'static Self> {
        CALL_FORMATS.iter().find(|it| it.names.contains(&name))
    }

    /// Its openers, but for those of plain JSON. Those are too common in reasoning, and their grammar waits for its end.
    pub(crate) fn own_openers(&self) -> impl Iterator<Item = &'static str> + Clone + use<> {
        self.openers.iter().copied().filter(|it| lead(it).len() > 1)
    }

    /// What an answer may begin with if its first words are a call.
    pub fn first_tags(&self) -> impl Iterator<Item = &'static str> {
        self.own_openers().map(lead)
    }

    /// What an answer ends with if its last words are a whole call.
    pub fn last_tag(&self) -> &'static str {
        self.section.as_ref().map_or(self.call_ends[0], |it| it.end)
    }

    pub fn section_start(&self) -> Option<&'static str> {
        self.section.as_ref().map(|it| it.start)
    }

    /// How a call of that tool begins, if only its markup and its name stand there.
    pub fn start_of_call(&self, name: &str) -> Option<String> {
        let (before, after) = self.call_starts[0].split_once(['@', '$'])?;
        let [before, after] = [before, after].map(|it| it.replace('~', ""));
        (self.naming == Naming::Plain && !after.is_empty())
            .then(|| format!("{before}{name}{after}"))
    }

    /// The markup that is left over if a value with no escapes was taken to end where it only quoted that.
    pub(crate) fn closer(&self) -> Option<&'static str> {
        match &self.arguments {
            Arguments::Json | Arguments::Source => None,
            Arguments::Tags(tags) => Some(tags.end),
            Arguments::Literals(mark) | Arguments::Elements(mark) => Some(mark),
        }
    }

    /// Whether its markup around a call has that text.
    pub fn uses(&self, text: &str) -> bool {
        let section = self.section.iter().flat_map(|it| [it.start, it.end]);
        let lists =
            [self.call_starts, self.call_ends, self.wrappers].into_iter().flatten().copied();
        let tags = if let Arguments::Tags(tags) = &self.arguments { tags.starts } else { &[] };
        let tags = tags.iter().map(|it| it.0).chain(self.closer());
        section.chain(lists).chain(tags).any(|it| it.contains(text))
    }
}

impl Naming {
    pub(crate) fn unescaped(&self, name: &str) -> String {
        match self {
            Self::Escaped => name.replace("&quot;", "\"").replace("&amp;", "&"),
            _ => name.into(),
        }
    }
}

impl ReasoningFormat {
    /// The usual tags, from a model that never leaves out the first.
    pub const TAGGED: Self = Self { names: &[], opening: Opening::Tag, ..THINK };

    pub fn named(name: &str) -> Option<&'static Self> {
        REASONING_FORMATS.iter().find(|it| it.names.contains(&name))
    }
}
