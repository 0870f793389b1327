//! Forces a call in a format that vLLM has no grammar for, such as Gemma 4's.
//!
//! The grammar holds only the call's start, with its tool's name. The parser checks the rest.

use baton_parser::{BeginsIn, Choice, Opening};
use serde_json::{Value, json};

use super::plan::Plan;

/// What the engine is given in the place of what vLLM has rendered.
pub(super) struct Forcing {
    pub(super) structural_tag: Value,
    /// See [`Plan::reasoning_rules`]. `None` if the grammar alone follows the reasoning.
    pub(super) reasoning_rules: Option<Value>,
}

impl Forcing {
    /// `None` unless the answer owes a call and has no grammar.
    pub(super) fn of(plan: &Plan) -> Option<Self> {
        let tools = plan.setup.tools.as_ref().filter(|_| plan.setup.is_free)?;
        let names = match &tools.choice {
            Choice::Auto => return None,
            Choice::Required => Vec::from_iter(tools.offered.keys()),
            Choice::Named(name) => vec![name],
        };
        let text = |it: &str| json!({"type": "const_string", "value": it});
        let starts = names.into_iter().map(|it| Some(text(&tools.format.start_of_call(it)?)));
        let starts = json!({"type": "or", "elements": starts.collect::<Option<Vec<_>>>()?});
        let (padding, rest) =
            (json!({"type": "regex", "pattern": r"\n{0,2}"}), json!({"type": "any_text"}));
        let mut elements = vec![padding.clone()];
        elements.extend(
            tools.format.section_start().into_iter().flat_map(|it| [text(it), padding.clone()]),
        );
        elements.extend([starts, rest.clone()]);

        let mut reasoning_rules = plan.reasoning_rules();
        let mut tags = Vec::new();
        if let Some((reasoning, rules)) = plan.setup.reasoning.zip(reasoning_rules.as_mut()) {
            let (format, rules) =
                (reasoning.format, &mut rules["chat_template_kwargs"]["baton_reasoning"]);
            tags = vec![format.start, format.end];
            rules["is_free"] = false.into();
            if reasoning.begins_in == BeginsIn::OpenReasoning
                || (reasoning.begins_in == BeginsIn::Either && format.opening == Opening::Optional)
            {
                (rules["needs_answer"], rules["call_end"]) =
                    (true.into(), tools.format.last_tag().into());
            } else {
                // Only its first tag shows that the model reasons, so the grammar spells that out.
                let thought = json!({"type": "tag", "begin": format.start, "content": rest, "end": format.end});
                let ways = [thought, text(format.end), text("")];
                elements.insert(0, json!({"type": "or", "elements": ways}));
                (rules["has_headers"], rules["start"]) = (true.into(), format.start.into());
                reasoning_rules.take_if(|_| plan.thinking.is_none());
            }
        }
        // A grammar allows only the special tokens that it names, so a part that never comes names them.
        let is_used =
            |name: &str| tools.format.uses(name) || tags.iter().any(|it| it.contains(name));
        let used = plan.marks.special_tokens.iter().filter(|it| is_used(it.1));
        let tokens = used.map(|(id, _)| json!({"type": "token", "token": id}));
        let named = json!({"type": "sequence", "elements": Vec::from_iter([text("")].into_iter().chain(tokens))});
        let named = json!({"type": "or", "elements": [named, text("")]});
        elements.insert(0, json!({"type": "repeat", "min": 0, "max": 0, "content": named}));
        let format = json!({"type": "sequence", "elements": elements});
        let structural_tag = json!({"type": "structural_tag", "format": format});
        Some(Self { structural_tag, reasoning_rules })
    }
}
