//! The text for a `custom` tool, which a model writes as a function's one argument.

use serde::Deserialize;

const START: [&str; 4] = ["{", "\"input\"", ":", "\""];

/// Decodes it while it is written.
#[derive(Default)]
pub(super) enum CustomInput {
    #[default]
    NotBegun,
    /// So much of the arguments has been read.
    Open(usize),
    Over,
}

impl CustomInput {
    /// `None` unless the arguments are just that text.
    pub(super) fn whole(arguments: &str) -> Option<String> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Arguments {
            input: String,
        }
        serde_json::from_str::<Arguments>(arguments).ok().map(|it| it.input)
    }

    /// What is new in the arguments so far.
    pub(super) fn next(&mut self, arguments: &str) -> String {
        let head = &arguments[..arguments.floor_char_boundary(64)];
        let after_start =
            || START.iter().try_fold(head, |rest, it| rest.trim_start().strip_prefix(it));
        let start = match self {
            Self::NotBegun => after_start().map(|rest| head.len() - rest.len()),
            Self::Open(read) => Some(*read),
            Self::Over => None,
        };
        let Some(start) = start else { return String::new() };
        let mut end = start;
        loop {
            let length = match arguments.as_bytes()[end..] {
                [] | [b'"', ..] => break,
                // The first of a pair.
                [b'\\', b'u', b'd' | b'D', b'8' | b'9' | b'a' | b'b' | b'A' | b'B', ..] => 12,
                [b'\\', b'u', ..] => 6,
                [b'\\', ..] => 2,
                _ => 1,
            };
            if end + length > arguments.len() {
                break;
            }
            end += length;
        }
        let text = arguments
            .get(start..end)
            .and_then(|it| serde_json::from_str(&format!("\"{it}\"")).ok());
        *self = if text.is_some() { Self::Open(end) } else { Self::Over };
        text.unwrap_or_default()
    }
}
