//! What a client may send to a real model, on each route and at every depth.
//!
//! A field that vLLM knows is listed, unless it does nothing to an answer, like `user`.
//! `python/tests/test_gateway_fields.py` holds these lists against vLLM's own.

use super::shape::Rule::{May, Must, Only};
use super::shape::Shape::*;
use super::shape::{ANY, Field, NEVER, Shape};

pub(super) const CHAT: &str = "/v1/chat/completions";
pub(super) const COMPLETIONS: &str = "/v1/completions";

pub(super) struct Route {
    pub(super) path: &'static str,
    pub(super) prompt: &'static [Field],
    /// Names for the limit on the answer. The first that a body has counts.
    pub(super) limits: &'static [Field],
    /// vLLM's name for it.
    pub(super) limit: &'static str,
    /// If a name is here twice, the first counts.
    pub(super) options: &'static [&'static [Field]],
    /// Messages, parts, tools and so on. vLLM checks each on its event loop, in about 0.1 s for all.
    pub(super) objects_max: usize,
}

#[rustfmt::skip]
pub(super) const ROUTES: [Route; 3] = [
    Route {
        path: CHAT,
        prompt: &[
            ("messages", Must(List(ANY, &MESSAGE))),
            ("documents", May(List(ANY, &Map(16, &Text, &Text)))),
        ],
        limits: MAX_TOKENS,
        limit: "max_completion_tokens",
        options: &[CHAT_OPTIONS, COMPLETION_OPTIONS, TEMPLATE, SAMPLING, REFUSED],
        objects_max: 4096,
    },
    Route {
        path: COMPLETIONS,
        prompt: &[("prompt", Must(Either(&[Text, TOKENS, BATCH_OF_ONE])))],
        limits: MAX_TOKENS,
        limit: "max_tokens",
        options: &[COMPLETION_OPTIONS, SAMPLING, REFUSED],
        objects_max: 4096,
    },
    Route {
        path: "/v1/responses",
        prompt: &[("input", Must(Either(&[Text, List(ANY, &ITEM)]))), ("instructions", May(Text))],
        limits: &[("max_output_tokens", May(Integer))],
        limit: "max_output_tokens",
        options: &[RESPONSE_OPTIONS, TEMPLATE, SAMPLING, REFUSED],
        objects_max: 512,
    },
];

/// With more in one list, vLLM's runner for GPUs raises an error that ends its engine.
const TOKEN_IDS_MAX: usize = 1024;
const BAD_WORDS_MAX: usize = 128;

const MAX_TOKENS: &[Field] =
    &[("max_completion_tokens", May(Integer)), ("max_tokens", May(Integer))];

#[rustfmt::skip]
const SAMPLING: &[Field] = &[
    ("temperature", May(Number)), ("top_p", May(Number)), ("top_k", May(Integer)),
    ("min_p", May(Number)), ("seed", May(Integer)), ("ignore_eos", May(Bool)),
    ("frequency_penalty", May(Number)), ("presence_penalty", May(Number)),
    ("repetition_penalty", May(Number)),
    ("logit_bias", May(Map(TOKEN_IDS_MAX, &TokenKey, &Number))),
    ("structured_outputs", May(STRUCTURED_OUTPUTS)),
];

const COMPLETION_OPTIONS: &[Field] = &[
    ("min_tokens", May(Integer)),
    ("allowed_token_ids", May(List(TOKEN_IDS_MAX, &TokenId))),
    ("bad_words", May(List(BAD_WORDS_MAX, &Text))),
    ("response_format", May(RESPONSE_FORMAT)),
    ("add_special_tokens", May(Bool)),
];

const CHAT_OPTIONS: &[Field] = &[
    ("tools", May(List(ANY, &TOOL))),
    ("tool_choice", May(Either(&[Word(&["none", "auto", "required"]), NAMED_TOOL]))),
    ("parallel_tool_calls", May(Bool)),
    ("reasoning_effort", May(EFFORT)),
    ("add_generation_prompt", May(Bool)),
    ("continue_final_message", May(Bool)),
];

#[rustfmt::skip]
const RESPONSE_OPTIONS: &[Field] = &[
    ("text", May(Object(&[&[("format", May(TEXT_FORMAT)), ("verbosity", Only("\"medium\""))]]))),
    ("reasoning", May(Object(&[&[
        ("effort", May(EFFORT)), ("summary", Only("\"auto\"")), ("generate_summary", Only("\"auto\"")),
        ("context", Only("\"auto\"")), ("mode", Only("\"standard\"")), ("experimental", NEVER),
    ]]))),
    // All but log-probabilities. An answer has none of these parts.
    ("include", May(List(16, &Word(&[
        "code_interpreter_call.outputs", "computer_call_output.output.image_url",
        "file_search_call.results", "message.input_image.image_url", "reasoning.encrypted_content",
    ])))),
    ("prompt", NEVER),
    // vLLM would ignore these, though its other routes honour them.
    ("min_tokens", Only("0")), ("allowed_token_ids", NEVER), ("bad_words", Only("[]")),
    ("response_format", Only(r#"{"type": "text"}"#)),
];

/// The template's variables are read by [`super::fields::Template`].
const TEMPLATE: &[Field] =
    &[("chat_template_kwargs", May(Schema)), ("include_reasoning", May(Bool))];

#[rustfmt::skip]
const REFUSED: &[Field] = &[
    ("n", Only("1")), ("best_of", Only("1")), ("use_beam_search", Only("false")),
    ("length_penalty", Only("1")), ("logprobs", Only("false")), ("top_logprobs", Only("0")),
    ("prompt_logprobs", NEVER), ("logprob_token_ids", Only("[]")), ("echo", Only("false")),
    ("suffix", Only("\"\"")), ("stop_token_ids", Only("[]")),
    ("include_stop_str_in_output", Only("false")), ("skip_special_tokens", Only("true")),
    ("spaces_between_special_tokens", Only("true")), ("truncate_prompt_tokens", NEVER),
    ("truncation", Only("\"disabled\"")), ("truncation_side", NEVER),
    ("return_token_ids", Only("false")), ("return_prompt_text", Only("false")),
    ("return_token_offsets", Only("false")), ("return_tokens_as_token_ids", Only("false")),
    ("routed_experts_prompt_start", Only("0")), ("enable_response_messages", Only("false")),
    ("chat_template", NEVER), ("prompt_embeds", NEVER), ("priority", Only("0")),
    ("vllm_xargs", Only("{}")), ("kv_transfer_params", NEVER), ("ec_transfer_params", NEVER),
    ("media_io_kwargs", Only("{}")), ("mm_processor_kwargs", Only("{}")), ("mm_payload", NEVER),
    ("return_mm_kwargs", NEVER), ("request_id", NEVER), ("session_id", NEVER),
    ("watermarking", NEVER), ("thinking_token_budget", NEVER), ("repetition_detection", NEVER),
    ("stream_interval", Only("1")), ("tools", Only("[]")), ("functions", Only("[]")),
    ("tool_choice", May(Word(&["none", "auto"]))), ("function_call", Only("\"none\"")),
    ("modalities", Only("[\"text\"]")), ("audio", NEVER), ("web_search_options", NEVER),
    ("previous_response_id", NEVER), ("previous_input_messages", NEVER), ("conversation", NEVER),
    ("background", Only("false")), ("return_weight_versions", Only("false")),
    ("stream_options", May(Object(&[&[CONTINUOUS_USAGE]]))),
];

pub(super) const CONTINUOUS_USAGE: Field = ("continuous_usage_stats", May(Bool));

/// These are checked, and then vLLM has no use for them.
pub(super) const UNTOLD: [&str; 3] = ["stream_options", "include", "include_reasoning"];

const EFFORT: Shape = Word(&["none", "minimal", "low", "medium", "high", "xhigh", "max"]);

const TOKENS: Shape = List(1 << 20, &TokenId);
const BATCH_OF_ONE: Shape = List(1, &Either(&[Text, TOKENS]));

// A conversation.

#[rustfmt::skip]
const MESSAGE: Shape = Tagged("role", &[
    (&["assistant"], Object(&[&[("content", May(CONTENT))], MESSAGE_FIELDS])),
    (&["system", "developer", "user", "tool"], Object(&[&[("content", Must(CONTENT))], MESSAGE_FIELDS])),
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
    ("audio", NEVER), ("function_call", NEVER), ("refusal", NEVER), ("tools", NEVER), ("task", NEVER),
];

const CONTENT: Shape = Either(&[Text, List(ANY, &PART)]);
const PART: Shape =
    Object(&[&[("type", Must(Synonyms(&["text", "input_text", "output_text"])))], PART_FIELDS]);

/// With a `uuid`, vLLM looks for an image in a part of any type.
const PART_FIELDS: &[Field] = &[("text", Must(Text)), ("uuid", NEVER)];

#[rustfmt::skip]
const ITEM: Shape = Tagged("type", &[
    (&["", "message"], Tagged("role", &[
        // vLLM would drop every part but the first.
        (&["assistant"], Object(&[&[("content", Must(Either(&[Text, List(1, &INPUT_PART)])))], INPUT_FIELDS])),
        (&["system", "developer", "user"], Object(&[&[("content", Must(INPUT_CONTENT))], INPUT_FIELDS])),
    ])),
    (&["function_call"], Object(&[&[
        ("type", Must(Text)), ("call_id", Must(Text)), ("name", Must(Text)),
        ("arguments", Must(Arguments)), ("namespace", May(Text)),
    ]])),
    (&["function_call_output"], Object(&[&[
        ("type", Must(Text)), ("call_id", Must(Text)), ("output", Must(INPUT_CONTENT)),
    ]])),
]);

/// A last message that is not complete is continued.
const INPUT_FIELDS: &[Field] =
    &[("role", Must(Text)), ("status", May(Word(&["in_progress", "completed", "incomplete"])))];

const INPUT_CONTENT: Shape = Either(&[Text, List(ANY, &INPUT_PART)]);
const INPUT_PART: Shape =
    Object(&[&[("type", Must(Synonyms(&["input_text", "text", "output_text"])))], PART_FIELDS]);

// Tools and grammars.

const FUNCTION: Shape = Word(&["function"]);

#[rustfmt::skip]
const TOOL: Shape = Object(&[&[
    ("type", May(FUNCTION)),
    ("function", Must(Object(&[&[
        ("name", Must(Text)), ("description", May(Text)), ("parameters", May(Schema)),
        ("strict", May(Bool)), ("defer_loading", May(Bool)),
    ]]))),
    ("defer_loading", May(Bool)),
]]);

const NAMED_TOOL: Shape =
    Object(&[&[("type", May(FUNCTION)), ("function", Must(Object(&[&[("name", Must(Text))]])))]]);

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
