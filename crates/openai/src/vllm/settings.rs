//! What a response repeats of its request, as OpenAI's and vLLM's do.

use serde_json::{Value, json};

use super::rendered::SamplingParams;
use super::shape::Rule::May;
use super::shape::Shape::Schema;
use super::shape::{Field, find, listed};
use crate::dialect::options::parsed;

/// Three of a stream's events have them. A field that would pass this is left out.
const REPEATED_BYTES_MAX: usize = 16 << 10;

/// Their shapes are not checked here. Those that may be long come last.
#[rustfmt::skip]
const REPEATED: &[Field] = &[
    ("top_logprobs", May(Schema)), ("max_tool_calls", May(Schema)), ("reasoning", May(Schema)),
    ("prompt_cache_key", May(Schema)), ("safety_identifier", May(Schema)),
    ("user", May(Schema)), ("metadata", May(Schema)), ("text", May(Schema)), ("instructions", May(Schema)),
];

/// Returns fields of a response, with a comma after each.
pub(super) fn repeated(body: &[u8], params: &SamplingParams, is_truncated: bool) -> String {
    // vLLM leaves out what has its default.
    let used = json!({
        "temperature": params.temperature.unwrap_or(1.0),
        "top_p": params.top_p.unwrap_or(1.0),
        "presence_penalty": params.presence_penalty,
        "frequency_penalty": params.frequency_penalty,
        "truncation": if is_truncated { "auto" } else { "disabled" },
        "background": false,
    });
    let mut fields = used.to_string()[1..].replace('}', ",");
    let found = listed(&[REPEATED], body).unwrap_or_default();
    for (name, _) in REPEATED {
        let json =
            find(&found, name).filter(|it| fields.len() + it.get().len() <= REPEATED_BYTES_MAX);
        // It is written anew, since a line break would end an event.
        if let Some(value) = json.and_then(parsed::<Value>) {
            fields += &format!(r#""{name}":{value},"#);
        }
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_repeats_what_is_short_and_on_one_line() {
        let body =
            json!({"metadata": {"a": "b\n"}, "instructions": "a".repeat(REPEATED_BYTES_MAX)});
        let fields = repeated(format!("{body:#}").as_bytes(), &SamplingParams::default(), false);
        let response: Value = serde_json::from_str(&format!(r#"{{{fields}"id":1}}"#)).unwrap();
        assert!(!fields.contains('\n') && response.get("instructions").is_none());
        assert_eq!((&response["metadata"], &response["top_p"]), (&body["metadata"], &json!(1.0)));
    }
}
