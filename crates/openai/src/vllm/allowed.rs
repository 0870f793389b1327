//! What a client may send to a real model, on each route and at every depth.
//!
//! A field that vLLM knows is listed, unless it does nothing to an answer, like `user`.
//! `python/tests/test_gateway_fields.py` holds these lists against vLLM's own.

use baton_gateway::Error;

use super::as_chat::{self, Body};
use super::shape::Rule::{Instead, May, Must, Only};
use super::shape::Shape::*;
use super::shape::{ANY, Field, NEVER, Shape};
use crate::dialect::{COUNT_TOKENS, MESSAGES};

pub(super) const CHAT: &str = "/v1/chat/completions";
pub(super) const COMPLETIONS: &str = "/v1/completions";
pub(crate) const TOKENIZERS: [&str; 2] = ["/tokenize", "/detokenize"];
pub(super) const RESPONSES: &str = "/v1/responses";

pub(super) struct Route {
    pub(super) path: &'static str,
    pub(super) prompt: &'static [Field],
    /// Names for the limit on the answer. The first that a body has counts.
    pub(super) limits: &'static [Field],
    /// The name that vLLM is told, and that errors give.
    pub(super) limit: &'static str,
    /// If a name is here twice, the first counts.
    pub(super) options: &'static [&'static [Field]],
    /// Messages, parts, tools and so on. vLLM checks each on its event loop.
    pub(super) objects_max: usize,
    /// Rewrites its body as a chat's, unless vLLM renders it as it is.
    pub(super) as_chat: Option<fn(&mut Body) -> serde_json::Result<()>>,
    /// Options that are checked, and then ask nothing of that chat.
    pub(super) idle: &'static [&'static str],
    /// That chat's fields, with this route's names for them.
    pub(super) names: &'static [(&'static str, &'static str)],
}

impl Route {
    pub(super) fn at(path: &str) -> &'static Self {
        ROUTES.iter().find(|it| it.path == path).expect("it is listed")
    }

    /// Has an error about a chat name the field that the client sent.
    pub(super) fn renamed(&self, error: Error) -> Error {
        let Some(&(chats, own)) = self.names.iter().find(|it| Some(it.0) == error.param) else {
            return error;
        };
        let message = error.message.replacen(&format!("`{chats}`"), &format!("`{own}`"), 1);
        Error::invalid(Some(own), message)
    }
}

const OBJECTS_MAX: usize = 16_384;

/// What a route has unless it says otherwise: no limit on its answer, and no rewriting.
#[rustfmt::skip]
const AS_IT_IS: Route = Route {
    path: "", prompt: &[], limits: &[], limit: "", options: &[],
    objects_max: OBJECTS_MAX, as_chat: None, idle: &[], names: &[],
};

#[rustfmt::skip]
pub(super) const ROUTES: [Route; 7] = [
    Route {
        path: CHAT,
        prompt: &[
            ("messages", Must(List(ANY, &MESSAGE))),
            DOCUMENTS,
        ],
        limits: MAX_TOKENS,
        limit: "max_completion_tokens",
        options: &[CHAT_OPTIONS, COMPLETION_OPTIONS, TEMPLATE, SAMPLING, REFUSED],
        ..AS_IT_IS
    },
    Route {
        path: COMPLETIONS,
        prompt: &[("prompt", Must(Either(&[Text, TOKENS, List(ANY, &Either(&[Text, TOKENS]))])))],
        limits: MAX_TOKENS,
        limit: "max_tokens",
        options: &[&[("logprobs", May(Either(&[Integer, Bool])))], COMPLETION_OPTIONS, SAMPLING, REFUSED],
        ..AS_IT_IS
    },
    Route {
        path: RESPONSES,
        prompt: &[("input", Must(Either(&[Text, List(ANY, &ITEM)]))), ("instructions", May(Text))],
        limits: &[("max_output_tokens", May(Integer))],
        limit: "max_output_tokens",
        options: &[RESPONSE_OPTIONS, TEMPLATE, SAMPLING, REFUSED],
        objects_max: OBJECTS_MAX / 2,
        as_chat: Some(as_chat::responses::rewrite),
        idle: &[],
        names: &[
            ("messages", "input"), ("response_format", "text"), ("reasoning_effort", "reasoning"),
            ("max_completion_tokens", "max_output_tokens"),
        ],
    },
    MESSAGES_ROUTE,
    Route { path: COUNT_TOKENS, limits: &[], ..MESSAGES_ROUTE },
    Route {
        path: TOKENIZERS[0],
        prompt: &[("prompt", May(Text)), ("messages", May(List(ANY, &MESSAGE)))],
        options: &[&[
            ("tools", May(List(ANY, &TOOL))), ("chat_template_kwargs", May(Schema)),
            DOCUMENTS, ("reasoning_effort", May(EFFORT)), ("response_format", May(RESPONSE_FORMAT)),
            ("add_generation_prompt", May(Bool)), ("continue_final_message", May(Bool)),
            ("add_special_tokens", May(Bool)), ("return_token_strs", May(Bool)),
            ("chat_template", NEVER), ("media_io_kwargs", Only("{}")), ("mm_processor_kwargs", Only("{}")),
        ]],
        ..AS_IT_IS
    },
    Route {
        path: TOKENIZERS[1],
        prompt: &[("tokens", Must(TOKENS))],
        objects_max: 0,
        ..AS_IT_IS
    },
];

#[rustfmt::skip]
const MESSAGES_ROUTE: Route = Route {
    path: MESSAGES,
    prompt: &[("messages", Must(List(ANY, &TURN))), ("system", May(TEXT_BLOCKS))],
    limits: &[("max_tokens", Must(Integer))],
    limit: "max_tokens",
    options: &[MESSAGE_OPTIONS, TEMPLATE, SAMPLING, REFUSED],
    objects_max: OBJECTS_MAX / 2,
    as_chat: Some(as_chat::messages::rewrite),
    idle: &["context_management"],
    names: &[
        ("response_format", "output_config"), ("reasoning_effort", "output_config"),
        ("thinking_token_budget", "thinking"), ("max_completion_tokens", "max_tokens"),
    ],
};

/// With more in one list, vLLM's runner for GPUs raises an error that ends its engine.
const TOKEN_IDS_MAX: usize = 1024;
const BAD_WORDS_MAX: usize = 128;
/// It takes 128, with the model's own.
const STOP_TOKENS_MAX: usize = 100;

/// Logits are floats. Scaled by much more than this, they become infinite or NaN, and any token is drawn.
const SCALE_MAX: f64 = 1e9;

const DOCUMENTS: Field = ("documents", May(List(ANY, &Map(16, &Text, &Text))));

const MAX_TOKENS: &[Field] =
    &[("max_completion_tokens", May(Integer)), ("max_tokens", May(Integer))];

#[rustfmt::skip]
const SAMPLING: &[Field] = &[
    ("temperature", May(Number)), ("top_p", May(Number)), ("top_k", May(Integer)),
    ("min_p", May(Number)), ("seed", May(Integer)), ("ignore_eos", May(Bool)),
    ("frequency_penalty", May(Number)), ("presence_penalty", May(Number)),
    ("repetition_penalty", May(Between(1.0 / SCALE_MAX, SCALE_MAX))),
    ("logit_bias", May(Map(TOKEN_IDS_MAX, &TokenKey, &Number))),
    ("structured_outputs", May(STRUCTURED_OUTPUTS)), ("watermarking", May(Bool)),
    ("min_tokens", May(Integer)), ("stop_token_ids", May(List(STOP_TOKENS_MAX, &TokenId))),
    ("include_stop_str_in_output", May(Bool)), ("skip_special_tokens", May(Bool)),
];

const COMPLETION_OPTIONS: &[Field] = &[
    ("n", May(Integer)),
    ("allowed_token_ids", May(List(TOKEN_IDS_MAX, &TokenId))),
    ("bad_words", May(List(BAD_WORDS_MAX, &Text))),
    ("response_format", May(RESPONSE_FORMAT)),
    ("add_special_tokens", May(Bool)),
    ("truncate_prompt_tokens", May(Integer)),
    ("truncation_side", May(Word(&["left", "right"]))),
    ("echo", May(Bool)),
    ("prompt_logprobs", May(Integer)),
    ("return_token_ids", May(Bool)),
    ("return_tokens_as_token_ids", May(Bool)),
];

const CHAT_OPTIONS: &[Field] = &[
    ("logprobs", May(Bool)),
    ("top_logprobs", May(Integer)),
    ("tools", May(List(ANY, &TOOL))),
    ("tool_choice", May(Either(&[CHOICE, NAMED_TOOL]))),
    ("parallel_tool_calls", May(Bool)),
    ("reasoning_effort", May(EFFORT)),
    ("thinking_token_budget", May(Integer)),
    ("add_generation_prompt", May(Bool)),
    ("continue_final_message", May(Bool)),
    ("return_prompt_text", May(Bool)),
];

#[rustfmt::skip]
const RESPONSE_OPTIONS: &[Field] = &[
    ("tools", May(List(ANY, &Tagged("type", &[FUNCTION_TOOL, CUSTOM_TOOL, NAMESPACE, PROVIDERS_TOOL])))),
    ("tool_choice", May(Either(&[CHOICE, Tagged("type", &[CHOSEN_TOOL, ALLOWED_TOOLS])]))),
    ("parallel_tool_calls", May(Bool)),
    ("text", May(Object(&[&[("format", May(TEXT_FORMAT)), ("verbosity", Only("\"medium\""))]]))),
    ("reasoning", May(Object(&[&[
        ("effort", May(EFFORT)), ("summary", May(SUMMARY)), ("generate_summary", May(SUMMARY)),
        ("context", Only("\"auto\"")), ("mode", Only("\"standard\"")), ("experimental", NEVER),
    ]]))),
    ("top_logprobs", May(Integer)), ("thinking_token_budget", May(Integer)),
    // An answer has none of these parts but the first.
    ("include", May(List(16, &Word(&[
        as_chat::responses::LOGPROBS,
        "code_interpreter_call.outputs", "computer_call_output.output.image_url",
        "file_search_call.results", "message.input_image.image_url", "reasoning.encrypted_content",
        "web_search_call.action.sources", "web_search_call.results",
    ])))),
    ("truncation", May(Word(&["auto", "disabled"]))),
    ("prompt", NEVER), ("context_management", Only("[]")),
    // vLLM's route would ignore these, though its others honour them.
    ("allowed_token_ids", NEVER), ("bad_words", Only("[]")),
    ("response_format", Only(r#"{"type": "text"}"#)),
];

#[rustfmt::skip]
const MESSAGE_OPTIONS: &[Field] = &[
    ("tools", May(List(ANY, &Tagged("type", &[(&["", "custom"], Object(&[&[
        ("name", Must(Text)), ("description", May(Text)), ("input_schema", Must(Schema)),
        ("strict", May(Bool)), ("defer_loading", May(Bool)), ("input_examples", Only("[]")),
        ("allowed_callers", Only(r#"["direct"]"#)),
    ]]))])))),
    ("tool_choice", May(Tagged("type", &[
        (&["auto", "any", "none"], Object(&[TYPE, ONE_CALL])),
        (&["tool"], Object(&[TYPE, ONE_CALL, NAME])),
    ]))),
    ("thinking", May(Tagged("type", &[
        (&["enabled"], Object(&[TYPE, DISPLAY, &[("budget_tokens", Must(Integer))]])),
        (&["adaptive", "disabled"], Object(&[TYPE, DISPLAY])),
    ]))),
    ("output_config", May(Object(&[&[
        ("effort", May(EFFORT)), ("format", May(OUTPUT_FORMAT)), ("task_budget", NEVER),
    ]]))),
    ("output_format", May(OUTPUT_FORMAT)),
    // The one edit that changes nothing. Claude Code asks for it.
    ("context_management", May(Object(&[&[("edits", May(List(16, &Tagged("type", &[
        (&["clear_thinking_20251015"], Object(&[&[("keep", Must(Either(&[
            Word(&["all"]), Tagged("type", &[(&["all"], Object(&[]))]),
        ])))]])),
    ]))))]]))),
    ("mcp_servers", Only("[]")), ("container", NEVER), ("compaction", NEVER), ("thread", NEVER),
];

const ONE_CALL: &[Field] = &[("disable_parallel_tool_use", May(Bool))];
const DISPLAY: &[Field] = &[("display", May(Word(&["summarized", "omitted"])))];
const OUTPUT_FORMAT: Shape =
    Tagged("type", &[(&["json_schema"], Object(&[&[("schema", Must(Schema))]]))]);

/// The template's variables are read by [`super::fields::Template`].
const TEMPLATE: &[Field] =
    &[("chat_template_kwargs", May(Schema)), ("include_reasoning", May(Bool))];

#[rustfmt::skip]
const REFUSED: &[Field] = &[
    ("n", Only("1")), ("best_of", Only("1")), ("use_beam_search", Only("false")),
    ("logprobs", Only("false")), ("top_logprobs", Only("0")),
    ("prompt_logprobs", NEVER), ("logprob_token_ids", Only("[]")), ("echo", Only("false")),
    ("suffix", Only("\"\"")), ("truncate_prompt_tokens", NEVER),
    ("truncation", Only("\"disabled\"")), ("truncation_side", NEVER),
    ("return_token_ids", Only("false")), ("return_prompt_text", Only("false")),
    ("return_tokens_as_token_ids", Only("false")), ("enable_response_messages", Only("false")),
    ("chat_template", NEVER), ("prompt_embeds", NEVER), ("priority", Only("0")),
    ("vllm_xargs", Only("{}")), ("kv_transfer_params", NEVER), ("ec_transfer_params", NEVER),
    ("media_io_kwargs", Only("{}")), ("mm_processor_kwargs", Only("{}")),
    ("thinking_token_budget", NEVER), ("repetition_detection", NEVER),
    ("tools", Only("[]")), ("functions", Only("[]")),
    ("tool_choice", May(Word(&["none", "auto"]))), ("function_call", Only("\"none\"")),
    ("modalities", Only("[\"text\"]")), ("audio", NEVER), ("web_search_options", NEVER),
    ("previous_response_id", NEVER), ("previous_input_messages", NEVER), ("conversation", NEVER),
    ("background", Only("false")), ("return_weight_versions", Only("false")),
    ("stream_options", May(Object(&[&[CONTINUOUS_USAGE]]))),
];

pub(super) const CONTINUOUS_USAGE: Field = ("continuous_usage_stats", May(Bool));

/// These are checked, and then a renderer has no use for them.
#[rustfmt::skip]
pub(super) const UNTOLD: &[&str] = &[
    "stream_options", "include_reasoning", "n", "logprobs", "top_logprobs", "echo", "prompt_logprobs",
    "return_token_ids", "return_tokens_as_token_ids", "return_prompt_text", "skip_special_tokens",
    "include_stop_str_in_output",
];

const EFFORT: Shape = Word(&["none", "minimal", "low", "medium", "high", "xhigh", "max"]);

/// Reasoning is given whole, so it needs none.
const SUMMARY: Shape = Word(&["auto", "concise", "detailed"]);

const TOKENS: Shape = List(1 << 20, &TokenId);

// A conversation.

#[rustfmt::skip]
const MESSAGE: Shape = Tagged("role", &[
    (&["assistant"], Object(&[&[("content", May(CONTENT))], MESSAGE_FIELDS])),
    (&["system", "developer"], Object(&[&[("content", Must(CONTENT))], MESSAGE_FIELDS])),
    (&["user", "tool"], Object(&[&[("content", Must(CHAT_CONTENT))], MESSAGE_FIELDS])),
]);

#[rustfmt::skip]
const MESSAGE_FIELDS: &[Field] = &[
    ("role", Must(Text)), ("name", May(Text)), ("tool_call_id", May(Text)),
    ("reasoning", May(Text)), ("reasoning_content", May(Text)),
    ("tool_calls", May(List(ANY, &Object(&[&[
        ("id", Must(Text)),
        ("type", Must(FUNCTION)),
        ("function", Must(Object(&[&[("name", Must(Text)), ("arguments", Must(Arguments))]]))),
    ]])))),
    ("audio", NEVER), ("function_call", NEVER), ("tools", NEVER), ("task", NEVER),
    ("refusal", Instead("content", Text)),
];

const CONTENT: Shape = Either(&[Text, List(ANY, &Tagged("type", &[TEXT_PART, REFUSAL]))]);

/// An image's `uuid` is left out, since its bytes name it. vLLM ignores its `detail`.
#[rustfmt::skip]
const CHAT_CONTENT: Shape = Either(&[Text, List(ANY, &Tagged("type", &[TEXT_PART, REFUSAL,
    (&["image_url"], Object(&[TYPE, &[("image_url", Must(Object(&[IMAGE_URL])))]])),
]))]);
#[rustfmt::skip]
const INPUT_CONTENT: Shape = Either(&[Text, List(ANY, &Tagged("type", &[TEXT_PART, REFUSAL,
    (&["input_image"], Object(&[TYPE, &[("file_id", NEVER), ("image_url", Must(Image))]])),
]))]);

const TEXT_PART: Kind =
    (TEXT_TYPES, Object(&[&[("type", Must(Synonyms(TEXT_TYPES)))], PART_FIELDS]));
const REFUSAL: Kind = (&["refusal"], Object(&[TYPE, &[("refusal", Must(Text)), ("uuid", NEVER)]]));
const IMAGE_URL: &[Field] = &[("url", Must(Image))];
const TEXT_TYPES: &[&str] = &["text", "input_text", "output_text"];

/// With a `uuid`, vLLM looks for an image in a part of any type.
const PART_FIELDS: &[Field] = &[("text", Must(Text)), ("uuid", NEVER)];

#[rustfmt::skip]
const ITEM: Shape = Tagged("type", &[
    (&["", "message"], Tagged("role", &[
        (&["assistant", "system", "developer"], Object(&[ROLE, STATUS, &[("content", Must(CONTENT))]])),
        (&["user"], Object(&[ROLE, STATUS, &[("content", Must(INPUT_CONTENT))]])),
    ])),
    (&["reasoning"], Object(&[TYPE, &[
        ("content", May(REASONING_PARTS)), ("summary", May(REASONING_PARTS)),
    ]])),
    (&["function_call"], Object(&[&[
        ("type", Must(Text)), ("call_id", Must(Text)), ("name", Must(Text)),
        ("arguments", Must(Arguments)), ("namespace", May(Text)),
    ]])),
    (&["custom_tool_call"], Object(&[TYPE, NAME, &[
        ("call_id", Must(Text)), ("input", Must(Text)), ("namespace", May(Text)),
    ]])),
    (&["function_call_output", "custom_tool_call_output"], Object(&[&[
        ("type", Must(Text)), ("call_id", Must(Text)), ("output", Must(INPUT_CONTENT)),
    ]])),
]);

/// A last message that is not complete is continued.
const STATUS: &[Field] = &[("status", May(Word(&["in_progress", "completed", "incomplete"])))];

const REASONING_PARTS: Shape = List(ANY, &Object(&[TEXT]));
const TEXT: &[Field] = &[("text", Must(Text))];

/// One of Anthropic's messages.
#[rustfmt::skip]
const TURN: Shape = Tagged("role", &[
    (&["system"], Object(&[ROLE, &[("content", Must(TEXT_BLOCKS))]])),
    (&["user"], Object(&[ROLE, &[("content", Must(Either(&[Text, List(ANY, &Tagged("type", &[
        TEXT_BLOCK, IMAGE_BLOCK,
        (&["tool_result"], Object(&[TYPE, &[
            ("tool_use_id", Must(Text)), ("is_error", May(Bool)),
            ("content", May(Either(&[Text, List(ANY, &Tagged("type", &[TEXT_BLOCK, IMAGE_BLOCK]))]))),
        ]])),
    ]))])))]])),
    (&["assistant"], Object(&[ROLE, &[("content", Must(Either(&[Text, List(ANY, &Tagged("type", &[
        TEXT_BLOCK,
        (&["thinking"], Object(&[TYPE, &[("thinking", Must(Text))]])),
        (&["redacted_thinking"], Object(&[TYPE])),
        (&["tool_use"], Object(&[TYPE, NAME, &[("id", Must(Text)), ("input", Must(Schema))]])),
    ]))])))]])),
]);

const ROLE: &[Field] = &[("role", Must(Text))];
const TEXT_BLOCK: (&[&str], Shape) = (&["text"], Object(&[TYPE, TEXT]));
const TEXT_BLOCKS: Shape = Either(&[Text, List(ANY, &Tagged("type", &[TEXT_BLOCK]))]);

#[rustfmt::skip]
const IMAGE_BLOCK: Kind = (&["image"], Object(&[TYPE, &[("source", Must(Tagged("type", &[
    (&["base64"], Object(&[&[
        ("media_type", Must(Word(&["image/png", "image/jpeg", "image/gif", "image/webp"]))),
        ("data", Must(Text)),
    ]])),
    (&["url"], Object(&[IMAGE_URL])),
])))]]));

// Tools and grammars.

const FUNCTION: Shape = Word(&["function"]);

#[rustfmt::skip]
const TOOL: Shape = Object(&[&[
    ("type", May(FUNCTION)),
    ("function", Must(Object(&[FUNCTION_FIELDS]))),
    ("defer_loading", May(Bool)),
]]);

#[rustfmt::skip]
const FUNCTION_FIELDS: &[Field] = &[
    ("name", Must(Text)), ("description", May(Text)), ("parameters", May(Schema)),
    ("strict", May(Bool)), ("defer_loading", May(Bool)),
];

/// The words for a type of object, and its shape.
type Kind = (&'static [&'static str], Shape);

const FUNCTION_TOOL: Kind = (&["function"], Object(&[TYPE, FUNCTION_FIELDS]));

/// As in vLLM, its text can have no grammar.
#[rustfmt::skip]
const CUSTOM_TOOL: Kind = (&["custom"], Object(&[TYPE, NAME, &[
    ("description", May(Text)), ("format", May(Tagged("type", &[(&["text"], Object(&[]))]))),
]]));

#[rustfmt::skip]
const NAMESPACE: Kind = (&["namespace"], Object(&[TYPE, NAME, &[
    ("tools", Must(List(ANY, &Tagged("type", &[FUNCTION_TOOL, CUSTOM_TOOL])))),
]]));

/// Codex offers these unless it is told not to. As in vLLM, no model hears of them.
const PROVIDERS_TOOL: Kind = (&["image_generation", "tool_search", "web_search"], Object(&[TYPE]));

const CHOSEN_TOOL: Kind =
    (&["function", "custom"], Object(&[TYPE, NAME, &[("namespace", May(Text))]]));

#[rustfmt::skip]
const ALLOWED_TOOLS: Kind = (&["allowed_tools"], Object(&[TYPE, &[
    ("mode", Must(Word(&["auto", "required"]))),
    ("tools", Must(List(ANY, &Object(&[&[("type", May(Text)), ("name", May(Text)), ("namespace", May(Text))]])))),
]]));

const NAME: &[Field] = &[("name", Must(Text))];
const CHOICE: Shape = Word(&["none", "auto", "required"]);
const NAMED_TOOL: Shape =
    Object(&[&[("type", May(FUNCTION)), ("function", Must(Object(&[NAME])))]]);

#[rustfmt::skip]
const STRUCTURED_OUTPUTS: Shape = Object(&[&[
    ("json", May(Either(&[Schema, Text]))), ("json_object", May(Bool)), ("regex", May(Text)),
    ("choice", May(List(1 << 14, &Text))), ("grammar", May(Text)), ("structural_tag", May(Text)),
    // vLLM takes these from a request, and never looks at them.
    ("disable_any_whitespace", Only("false")), ("disable_additional_properties", Only("false")),
    ("whitespace_pattern", NEVER),
]]);

const TYPE: &[Field] = &[("type", Must(Text))];

#[rustfmt::skip]
const NAMED_SCHEMA: &[Field] = &[
    ("name", Must(Text)), ("description", May(Text)), ("schema", Must(Schema)), ("strict", May(Bool)),
];

#[rustfmt::skip]
const RESPONSE_FORMAT: Shape = Tagged("type", &[
    (&["text", "json_object"], Object(&[TYPE])),
    (&["json_schema"], Object(&[TYPE, &[("json_schema", Must(Object(&[NAMED_SCHEMA])))]])),
    (&["structural_tag"], Object(&[TYPE, &[
        ("format", May(Schema)),
        ("triggers", May(List(64, &Text))),
        ("structures", May(List(ANY, &Object(&[&[
            ("begin", Must(Text)), ("schema", Must(Schema)), ("end", Must(Text)),
        ]])))),
    ]])),
]);

#[rustfmt::skip]
const TEXT_FORMAT: Shape = Tagged("type", &[
    (&["text", "json_object"], Object(&[TYPE])),
    (&["json_schema"], Object(&[TYPE, NAMED_SCHEMA])),
]);
