//! What vLLM is told of the bodies that agents send.

use baton_gateway::Error;
use serde_json::{Value, json};

use super::allowed::{CHAT, RESPONSES};
use super::fields::{Draft, Template};
use crate::dialect::{COUNT_TOKENS, MESSAGES};

fn text_told(route: &str, body: &str, needs_system_first: bool) -> Result<String, Error> {
    let template = json!({"variables": ["enable_thinking", "thinking"], "arguments": [],
        "needs_system_first": needs_system_first});
    let template: Template = serde_json::from_value(template).unwrap();
    let draft = Draft::of(route, body.as_bytes(), template.renderer())?;
    assert_eq!(draft.rendered_as, CHAT);
    Ok(String::from_utf8(draft.request).unwrap())
}

fn told(route: &str, body: &Value) -> Result<Value, Error> {
    Ok(text_told(route, &body.to_string(), false)?.parse().unwrap())
}

/// `fields` are added to a greeting.
fn greeting(fields: Value) -> Value {
    let mut body =
        json!({"input": "Hi", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 2000});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

/// The chat that both dialects' histories stand for.
fn history() -> Value {
    let call = |id| json!({"id": id, "type": "function", "function": {"name": "f", "arguments": "{\"a\":1}"}});
    let texts = json!([{"type": "text", "text": "One."}, {"type": "text", "text": "Two."}]);
    json!({
        "model": "m", "max_completion_tokens": 9, "reasoning_effort": "low",
        "tools": [{"type": "function", "function": {"name": "f", "parameters": {"type": "object"}}}],
        "tool_choice": {"type": "function", "function": {"name": "f"}}, "parallel_tool_calls": false,
        "messages": [
            {"role": "system", "content": "Be brief."},
            {"role": "user", "content": "Go."},
            {"role": "assistant", "content": texts, "reasoning": "Hm", "tool_calls": [call("1"), call("2")]},
            {"role": "tool", "tool_call_id": "1", "content": "a"},
            {"role": "tool", "tool_call_id": "2", "content": "Error: b"},
            {"role": "user", "content": "More."},
        ],
    })
}

#[test]
fn a_billing_header_takes_no_other_text_with_it() {
    let body = json!({"max_tokens": 9, "system": "x-anthropic-billing-header: 1\nBe brief.",
        "messages": [{"role": "user", "content": "Go."}]});
    assert_eq!(told(MESSAGES, &body).unwrap()["messages"][0]["content"], "Be brief.");
}

#[test]
fn a_history_of_blocks_is_a_chat() {
    let text = |text| json!({"type": "text", "text": text, "cache_control": {"type": "ephemeral"}});
    let call = |id| json!({"type": "tool_use", "id": id, "name": "f", "input": {"a": 1}});
    let body = json!({
        "max_tokens": 9.0, "metadata": {"user_id": "me"}, "output_config": {"effort": "low"},
        "context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        "system": [text("x-anthropic-billing-header: 1"), text("Be "), text("brief.")],
        "tools": [{"name": "f", "input_schema": {"type": "object"}, "eager_input_streaming": true}],
        "tool_choice": {"type": "tool", "name": "f", "disable_parallel_tool_use": true},
        "messages": [
            {"role": "user", "content": "Go."},
            {"role": "assistant", "content": [
                {"type": "thinking", "thinking": "Hm", "signature": "s"},
                {"type": "redacted_thinking", "data": "d"},
                text("One."), call("1"), call("2"), text("Two."),
            ]},
            {"role": "user", "content": [
                {"type": "tool_result", "tool_use_id": "1", "content": "a"},
                {"type": "tool_result", "tool_use_id": "2", "content": [text("b")], "is_error": true},
                text("More."),
            ]},
        ],
    });
    assert_eq!(told(MESSAGES, &body), Ok(history()));
    assert_eq!(told(COUNT_TOKENS, &body).unwrap()["messages"], history()["messages"]);
}

#[test]
fn a_history_of_items_is_a_chat() {
    let said = |part| json!({"type": "message", "id": "i", "role": "assistant", "status": "completed", "content": [part]});
    let call =
        |id| json!({"type": "function_call", "call_id": id, "name": "f", "arguments": "{\"a\":1}"});
    let body = json!({
        "max_output_tokens": 9, "instructions": "Be brief.", "store": false, "truncation": "auto",
        "reasoning": {"effort": "low", "summary": "detailed"}, "include": ["reasoning.encrypted_content"],
        "tools": [{"type": "function", "name": "f", "parameters": {"type": "object"}, "strict": null}],
        "tool_choice": {"type": "function", "name": "f"}, "parallel_tool_calls": false,
        "input": [
            {"role": "user", "content": [{"type": "input_text", "text": "Go."}]},
            {"type": "reasoning", "summary": [], "encrypted_content": "e"},
            {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "Hm"}]},
            said(json!({"type": "output_text", "text": "One.", "annotations": []})),
            call("1"), call("2"),
            said(json!({"type": "refusal", "refusal": "Two."})),
            {"type": "function_call_output", "call_id": "1", "output": "a"},
            {"type": "function_call_output", "call_id": "2", "output": [{"type": "input_text", "text": "Error: b"}]},
            {"role": "user", "content": "More."},
        ],
    });
    let mut wanted = history();
    wanted["truncate_prompt_tokens"] = json!(-1);
    assert_eq!(told(RESPONSES, &body), Ok(wanted));
}

#[test]
fn every_kind_of_a_responses_tool_is_a_function_or_is_left_out() {
    let function = |name| json!({"type": "function", "name": name});
    let tools = json!([
        function("f"), {"type": "custom", "name": "patch", "format": {"type": "text"}}, {"type": "web_search"},
        {"type": "namespace", "name": "n", "description": "", "tools": [function("f"), function("g")]},
    ]);
    let allowing = |mode, tools| json!({"type": "allowed_tools", "mode": mode, "tools": tools});
    let named = |name| json!({"type": "function", "function": {"name": name}});
    for (choice, names, told_choice) in [
        (json!("auto"), "f patch n__f n__g", json!("auto")),
        (function("f"), "f patch n__f n__g", named("f")),
        (function("g"), "f patch n__f n__g", named("n__g")),
        (json!({"type": "custom", "name": "patch"}), "f patch n__f n__g", named("patch")),
        (
            allowing("required", json!([function("g"), function("patch")])),
            "patch n__g",
            json!("required"),
        ),
        (allowing("auto", json!([function("f"), function("n")])), "f", json!("auto")),
        (allowing("auto", json!([{"type": "namespace", "name": "n"}])), "n__f n__g", json!("auto")),
    ] {
        let chat =
            told(RESPONSES, &greeting(json!({"tools": tools, "tool_choice": choice}))).unwrap();
        let told_names = chat["tools"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["function"]["name"].as_str().unwrap());
        assert_eq!(
            (&*Vec::from_iter(told_names).join(" "), &chat["tool_choice"]),
            (names, &told_choice)
        );
    }
    let long = json!([{"type": "namespace", "name": "n".repeat(129), "tools": [function("f")]}]);
    let error = told(RESPONSES, &greeting(json!({"tools": long}))).unwrap_err();
    assert!(error.message.contains("may have 128 bytes"), "{}", error.message);
    let input = json!([
        {"type": "custom_tool_call", "call_id": "1", "name": "patch", "input": "a\n"},
        {"type": "custom_tool_call_output", "call_id": "1", "output": "Done"},
    ]);
    let chat = told(RESPONSES, &json!({"tools": tools, "input": input})).unwrap();
    assert_eq!(chat["tools"][1]["function"]["parameters"]["required"], json!(["input"]));
    assert_eq!(chat["messages"][0]["tool_calls"][0]["function"]["arguments"], r#"{"input":"a\n"}"#);
    assert_eq!(
        chat["messages"][1],
        json!({"role": "tool", "tool_call_id": "1", "content": "Done"})
    );
}

#[test]
fn a_schema_keeps_its_order_and_its_digits() {
    let schema = r#"{"properties": {"z": {"maximum": 1.50}, "a": {}}}"#;
    for (route, fields) in [
        (MESSAGES, r#""tools":[{"name":"f","input_schema":*}]"#),
        (MESSAGES, r#""output_config":{"format":{"type":"json_schema","schema":*}}"#),
        (RESPONSES, r#""tools":[{"type":"function","name":"f","parameters":*}]"#),
        (RESPONSES, r#""text":{"format":{"type":"json_schema","name":"s","schema":*}}"#),
    ] {
        let body = format!(r#"{{"input":"","messages":[],"max_tokens":1,{fields}}}"#);
        assert!(text_told(route, &body.replace('*', schema), false).unwrap().contains(schema));
    }
}

#[test]
fn thinking_sets_the_templates_variables_and_a_budget_that_can_be_reached() {
    let chat = |thinking| told(MESSAGES, &greeting(json!({"thinking": thinking}))).unwrap();
    let variables = |is_on| json!({"enable_thinking": is_on, "thinking": is_on});
    assert_eq!(chat(json!({"type": "disabled"}))["chat_template_kwargs"], variables(false));
    assert_eq!(chat(json!({"type": "adaptive"}))["chat_template_kwargs"], variables(true));
    let budget =
        |it| chat(json!({"type": "enabled", "budget_tokens": it}))["thinking_token_budget"].take();
    assert_eq!([budget(1024), budget(1999)], [json!(1024), Value::Null]);
}

#[test]
fn a_last_message_of_the_assistants_is_continued() {
    let said = json!({"role": "assistant", "content": "It is", "status": "incomplete"});
    let turns = json!([{"role": "user", "content": "Hi"}, said]);
    for route in [MESSAGES, RESPONSES] {
        let chat = told(route, &greeting(json!({"messages": turns, "input": turns}))).unwrap();
        assert_eq!(
            [&chat["continue_final_message"], &chat["add_generation_prompt"]],
            [true, false]
        );
    }
}

/// A template writes a message's calls after its text, and the prompt is cut where that text ends.
#[test]
fn a_continued_message_drops_no_call_from_the_prompt() {
    let call = json!({"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"});
    let said = json!({"role": "assistant", "content": "It is", "status": "incomplete"});
    let mut chat = told(RESPONSES, &json!({"input": [call, said]})).unwrap();
    let last = chat["messages"].as_array_mut().unwrap().pop();
    assert_eq!(last, Some(json!({"role": "assistant", "content": "It is"})));
    assert_eq!(told(CHAT, &chat).unwrap_err().param, Some("continue_final_message"));
}

#[test]
fn a_later_system_message_moves_to_the_front_only_if_the_template_needs_that() {
    let [user, later] = [("user", "Hi"), ("system", "b")]
        .map(|(role, text)| json!({"role": role, "content": text}));
    let body = greeting(json!({"system": "a", "messages": [user, later]}));
    assert_eq!(told(MESSAGES, &body).unwrap()["messages"][2], later);
    let chat: Value = text_told(MESSAGES, &body.to_string(), true).unwrap().parse().unwrap();
    assert_eq!(chat["messages"], json!([{"role": "system", "content": "a\n\nb"}, user]));
}

#[test]
fn a_refusal_in_a_history_is_what_the_assistant_said() {
    let parts = json!({"role": "assistant", "content": [{"type": "refusal", "refusal": "No."}]});
    let field = json!({"role": "assistant", "content": null, "refusal": "No."});
    let chat = told(CHAT, &json!({"messages": [parts, field]})).unwrap();
    assert_eq!(chat["messages"], json!([parts, {"role": "assistant", "content": "No."}]));
}

#[test]
fn an_agents_long_history_and_many_tools_are_taken() {
    let call = json!({"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"});
    let result = json!({"type": "function_call_output", "call_id": "1", "output": ""});
    let tools = |count| {
        vec![json!({"type": "function", "name": "f", "description": "a".repeat(2000)}); count]
    };
    let input = vec![[call, result]; 3800].concat();
    assert!(told(RESPONSES, &json!({"input": input, "tools": tools(500)})).is_ok());
    let error = told(RESPONSES, &greeting(json!({"tools": tools(520)}))).unwrap_err();
    assert!(error.message.starts_with("`tools` is too large"));
}

#[test]
fn what_cannot_be_honoured_is_refused_by_the_name_that_the_client_gave_it() {
    let image = json!({"type": "image", "source": {"type": "url", "url": "http://10.0.0.1"}});
    let user = |block: &Value| json!({"messages": [{"role": "user", "content": [block]}]});
    let result = json!({"type": "tool_result", "tool_use_id": "1", "content": [image]});
    let edits = json!({"edits": [{"type": "clear_tool_uses_20250919"}]});
    for (route, fields, path) in [
        (MESSAGES, user(&image), "messages[0].content[0].source.url"),
        (MESSAGES, user(&result), "messages[0].content[0].content[0].source.url"),
        (MESSAGES, json!({"max_tokens": null}), "max_tokens"),
        (MESSAGES, json!({"tools": [{"type": "web_search_20250305"}]}), "tools[0].type"),
        (MESSAGES, json!({"mcp_servers": [{"url": "http://10.0.0.1"}]}), "mcp_servers"),
        (MESSAGES, json!({"context_management": edits}), "context_management.edits[0].type"),
        (MESSAGES, json!({"kv_transfer_params": {}}), "kv_transfer_params"),
        (RESPONSES, json!({"input": [{"type": "item_reference", "id": "1"}]}), "input[0].type"),
        (RESPONSES, json!({"tool_choice": {"type": "mcp"}}), "tool_choice.type"),
    ] {
        let message = told(route, &greeting(fields)).unwrap_err().message;
        assert!(message.starts_with(&format!("`{path}` ")), "{message}");
    }
}
