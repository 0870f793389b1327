//! Writes a response that may have reasoning and calls, and the JSON around any response.
//!
//! Any text is a valid `input`, and so a client runs every `custom_tool_call` that is done. So such a call
//! is held back. If it has no whole `input`, it comes as what its model wrote: a `function_call` that does not parse.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use baton_gateway::Ending;
use baton_parser::{Choice, END_OF_BROKEN, Setup, ToolKind};
use baton_protocol::{Finish, RequestName};
use serde_json::{Value, json};

use super::blocks::{Block, BlockFormat, Hold, Kind};
use super::custom_input::CustomInput;
use super::logprobs::List;
use super::{Envelope, Events, Placeholder, begin_typed_event, tier};
use crate::Model;

/// What a response that may call nothing says of its request's tools.
pub(super) const NO_TOOLS: &str = r#""tools":[],"tool_choice":"auto","parallel_tool_calls":false"#;

/// A `status`, and its `incomplete_details`.
pub(super) type Status = (&'static str, &'static str);
pub(super) const IN_PROGRESS: Status = ("in_progress", "null");

#[derive(Default)]
pub(super) struct ResponseItems {
    /// As [`NO_TOOLS`]. A tool has only its name, because three events repeat this.
    tools: String,
    kinds: BTreeMap<String, ToolKind>,
    /// That of the open call, if its tool is custom.
    input: Option<CustomInput>,
    hold: Hold,
}

impl ResponseItems {
    pub(super) fn new(setup: &Setup) -> Self {
        let Some(tools) = &setup.tools else {
            return Self { tools: NO_TOOLS.into(), ..Self::default() };
        };
        let function = |name| json!({"type": "function", "name": name});
        let choice = match &tools.choice {
            Choice::Auto => json!("auto"),
            Choice::Required => json!("required"),
            Choice::Named(name) => function(name),
        };
        let (list, parallel) =
            (Value::from_iter(tools.offered.keys().map(function)), tools.allows_parallel_calls);
        Self {
            tools: format!(
                r#""tools":{list},"tool_choice":{choice},"parallel_tool_calls":{parallel}"#
            ),
            kinds: tools.offered.iter().map(|it| (it.0.clone(), it.1[0].kind.clone())).collect(),
            ..Self::default()
        }
    }

    fn send_item(&self, kind: &str, block: &Block, status: &str, events: &mut Events) {
        send(kind, events, |_, envelope| {
            let item = item(block, self.kind_of(block), status, envelope);
            format!(r#""output_index":{},"item":{item}"#, block.index)
        });
    }

    /// Sends a call that was held back, up to its closing events.
    fn release(&mut self, block: &Block, events: &mut Events) {
        self.send_item("response.output_item.added", block, IN_PROGRESS.0, events);
        self.input = CustomInput::whole(&block.text).map(|_| CustomInput::NotBegun);
        if self.input.is_none() {
            self.extend(block, &arguments(block, self.kind_of(block)), 0..0, events);
        }
    }

    fn kind_of(&self, block: &Block) -> Option<&ToolKind> {
        if let Kind::Call { name, .. } = &block.kind { self.kinds.get(name) } else { None }
    }
}

impl BlockFormat for ResponseItems {
    const REPEATS_TEXT: bool = true;

    fn begin(&self, events: &mut Events) {
        for kind in ["response.created", "response.in_progress"] {
            send(kind, events, |model, envelope| {
                let start = begin_response(model, envelope, &self.tools);
                format!(r#""response":{start}{}"#, end_response(IN_PROGRESS, "null"))
            });
        }
    }

    fn open(&mut self, block: &Block, events: &mut Events) {
        self.input = self.kind_of(block).filter(|it| it.is_custom).map(|_| CustomInput::NotBegun);
        self.hold = Hold(self.input.is_some());
        if !self.hold.lasts(events) {
            self.send_item("response.output_item.added", block, IN_PROGRESS.0, events);
        }
        if !block.kind.is_call() {
            send_within("response.content_part.added", block, events, || part_field(block));
        }
    }

    fn extend(&mut self, block: &Block, text: &str, tokens: Range<usize>, events: &mut Events) {
        if let Some(input) = &mut self.input {
            let text = input.next(&block.text);
            if !self.hold.lasts(events) {
                send_input("delta", "delta", &text, block, events);
            }
            return;
        }
        let kind = match block.kind {
            Kind::Reasoning => "response.reasoning_text.delta",
            Kind::Text => "response.output_text.delta",
            Kind::Call { .. } => "response.function_call_arguments.delta",
        };
        send_within(kind, block, events, || text_fields(block, "delta", text, tokens));
    }

    fn close(&mut self, block: &Block, is_cut: bool, events: &mut Events) {
        if self.hold.end(events) {
            self.release(block, events);
        }
        let (kind, field) = match block.kind {
            Kind::Reasoning => ("response.reasoning_text.done", "text"),
            Kind::Text => ("response.output_text.done", "text"),
            Kind::Call { .. } => ("response.function_call_arguments.done", "arguments"),
        };
        match (&self.input, self.input.as_ref().and_then(|_| CustomInput::whole(&block.text))) {
            (None, _) => send_within(kind, block, events, || {
                let text = if block.kind.is_call() {
                    &arguments(block, self.kind_of(block))
                } else {
                    &block.text
                };
                text_fields(block, field, text, block.tokens.clone())
            }),
            (Some(so_far), Some(input)) => {
                if let CustomInput::NotBegun = so_far {
                    send_input("delta", "delta", &input, block, events);
                }
                send_input("done", "input", &input, block, events);
            }
            (Some(_), None) => {}
        }
        if !block.kind.is_call() {
            send_within("response.content_part.done", block, events, || part_field(block));
        }
        self.send_item("response.output_item.done", block, item_status(is_cut), events);
    }

    fn abandon(&mut self, block: &Block, events: &mut Events) {
        if self.hold.end(events) {
            self.release(block, events);
        } else if self.input.is_none() {
            self.extend(block, END_OF_BROKEN, 0..0, events);
        }
    }

    fn end(&self, blocks: &[Block], ending: &Ending, events: &mut Events) {
        let Events { model, envelope, reasoning_tokens, .. } = events;
        let items = blocks.iter().map(|block| {
            let is_last_text = block.index + 1 == blocks.len() && !block.kind.is_call();
            let is_cut = !block.is_closed || (is_last_text && ending.finish == Finish::Length);
            item(block, self.kind_of(block), item_status(is_cut), envelope)
        });
        let response = begin_response(model, envelope, &self.tools)
            + &Vec::from_iter(items).join(",")
            + &end_response(status(ending), &usage(ending, *reasoning_tokens));
        if events.is_whole() {
            return events.bytes.extend_from_slice(response.as_bytes());
        }
        begin_event(
            &format!("response.{}", status(ending).0),
            events.envelope.events,
            events.bytes,
        );
        _ = write!(events.bytes, "\"response\":{response}}}\n\n");
    }
}

/// Numbers an event, also if the client has had it. `fields` follow those that every event has.
fn send(kind: &str, events: &mut Events, fields: impl FnOnce(&Model, &Envelope) -> String) {
    events.send(|model, envelope, bytes| {
        begin_event(kind, envelope.events, bytes);
        bytes.extend_from_slice(fields(model, envelope).as_bytes());
    });
    events.envelope.events += 1;
}

/// Sends an event about a custom tool's text.
fn send_input(kind: &str, field: &str, text: &str, block: &Block, events: &mut Events) {
    if kind == "done" || !text.is_empty() {
        let kind = format!("response.custom_tool_call_input.{kind}");
        send_within(&kind, block, events, || text_fields(block, field, text, 0..0));
    }
}

/// Sends an event about an item's text or arguments.
fn send_within(kind: &str, block: &Block, events: &mut Events, fields: impl FnOnce() -> String) {
    send(kind, events, |_, envelope| {
        let part = if block.kind.is_call() { "" } else { r#""content_index":0,"# };
        let id = item_id(block, envelope);
        format!(r#""item_id":"{id}","output_index":{},{part}{}"#, block.index, fields())
    });
}

fn text_fields(block: &Block, field: &str, text: &str, tokens: Range<usize>) -> String {
    let text = format!(r#""{field}":{}"#, json!(text));
    let logprobs = Placeholder { choice: 0, list: List::Entries, tokens };
    if block.kind == Kind::Text { format!(r#""logprobs":{logprobs},{text}"#) } else { text }
}

fn part_field(block: &Block) -> String {
    format!(r#""part":{}"#, part(block))
}

fn part(block: &Block) -> String {
    let text = text_fields(block, "text", &block.text, block.tokens.clone());
    match block.kind {
        Kind::Reasoning => format!(r#"{{"type":"reasoning_text",{text}}}"#),
        _ => format!(r#"{{"type":"output_text","annotations":[],{text}}}"#),
    }
}

/// Its part comes after it has opened.
fn item(block: &Block, tool: Option<&ToolKind>, status: &str, envelope: &Envelope) -> String {
    let content = || if block.is_closed { part(block) } else { String::new() };
    let fields = match &block.kind {
        Kind::Reasoning => format!(r#""type":"reasoning","summary":[],"content":[{}]"#, content()),
        Kind::Text => format!(r#""type":"message","role":"assistant","content":[{}]"#, content()),
        Kind::Call { id, name } => {
            let namespace = tool.and_then(|it| it.namespace.as_ref());
            let namespace =
                namespace.map_or(String::new(), |it| format!(r#","namespace":{}"#, json!(it)));
            let (id, name) = (json!(id), json!(tool.map_or(&**name, |it| it.own_name(name))));
            let input =
                tool.filter(|it| it.is_custom).and_then(|_| CustomInput::whole(&block.text));
            let (kind, field, text) = match input {
                Some(input) => ("custom_tool_call", "input", input),
                None => ("function_call", "arguments", arguments(block, tool)),
            };
            let text = json!(if status == IN_PROGRESS.0 { "" } else { &text });
            format!(r#""type":"{kind}","call_id":{id},"name":{name}{namespace},"{field}":{text}"#)
        }
    };
    format!(r#"{{"id":"{}",{fields},"status":"{status}"}}"#, item_id(block, envelope))
}

/// Those of a `function_call`. The parser has ended only a broken one's.
fn arguments(block: &Block, tool: Option<&ToolKind>) -> String {
    let lacks_input = tool.is_some_and(|it| it.is_custom) && block.broken.is_none();
    block.text.clone() + if lacks_input || !block.is_closed { END_OF_BROKEN } else { "" }
}

fn item_id(block: &Block, envelope: &Envelope) -> String {
    let prefix = match block.kind {
        Kind::Reasoning => "rs",
        Kind::Text => "msg",
        Kind::Call { .. } => "fc",
    };
    format!("{prefix}_{}{}", envelope.name.escape_ascii(), block.index)
}

fn item_status(is_cut: bool) -> &'static str {
    if is_cut { "incomplete" } else { "completed" }
}

/// Up to the comma after the fields that every event has.
#[inline]
pub(super) fn begin_event(kind: &str, number: u32, bytes: &mut Vec<u8>) {
    begin_typed_event(kind, bytes);
    bytes.extend_from_slice(br#","sequence_number":"#);
    bytes.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    bytes.push(b',');
}

/// Up to its first item.
pub(super) fn begin_response(model: &Model, envelope: &Envelope, tools: &str) -> String {
    let (prefix, name) = (RequestName::RESPONSE_PREFIX, envelope.name.escape_ascii());
    let (created, repeated, model) = (envelope.created, &model.repeated, &model.name_as_json);
    let tier = tier::openai_field(envelope.tier);
    let limit = match repeated.is_empty() {
        true => String::new(),
        false => format!(r#""max_output_tokens":{},"#, envelope.max_tokens),
    };
    format!(
        r#"{{"id":"{prefix}{name}","object":"response","created_at":{created},"model":{model}{tier},"error":null,"store":false,{limit}{repeated}{tools},"output":["#
    )
}

/// From after its last item.
pub(super) fn end_response((status, details): Status, usage: &str) -> String {
    format!(r#"],"status":"{status}","incomplete_details":{details},"usage":{usage}}}"#)
}

pub(super) fn status(ending: &Ending) -> Status {
    match ending.finish {
        Finish::Stop => ("completed", "null"),
        Finish::Length => ("incomplete", r#"{"reason":"max_output_tokens"}"#),
    }
}

pub(super) fn usage(ending: &Ending, reasoning_tokens: u32) -> String {
    let &Ending { prompt_tokens, completion_tokens, cached_tokens, .. } = ending;
    let total_tokens = prompt_tokens + completion_tokens;
    format!(
        r#"{{"input_tokens":{prompt_tokens},"input_tokens_details":{{"cached_tokens":{cached_tokens},"cache_write_tokens":0}},"output_tokens":{completion_tokens},"output_tokens_details":{{"reasoning_tokens":{reasoning_tokens}}},"total_tokens":{total_tokens}}}"#
    )
}
