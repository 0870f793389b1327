//! Rewrites a value as JSON if it is written as Python prints it, as some templates do.
//!
//! JSON comes through unchanged, and so does whatever is neither, which the call's check then finds.

use crate::json;

pub(crate) const WORDS: [(&str, &str); 3] =
    [("True", "true"), ("False", "false"), ("None", "null")];

#[derive(Default)]
pub(crate) struct Python {
    /// That of the string that is open.
    quote: Option<char>,
    /// The start of a word or of an escape.
    held: String,
}

impl Python {
    pub(crate) fn rewrite_whole(text: &str) -> String {
        let mut python = Self::default();
        python.rewrite(text) + python.held()
    }

    pub(crate) fn held(&self) -> &str {
        &self.held
    }

    /// Whether it is in no string and no word.
    pub(crate) fn is_idle(&self) -> bool {
        self.quote.is_none() && self.held.is_empty()
    }

    pub(crate) fn rewrite(&mut self, text: &str) -> String {
        let mut json = String::new();
        for character in text.chars() {
            self.held.push(character);
            if let Some(rewritten) = self.rewrite_held() {
                json += &rewritten;
                self.held.clear();
            }
        }
        json
    }

    /// `None` if more must come first.
    fn rewrite_held(&mut self) -> Option<String> {
        let held = self.held.as_str();
        let rewritten = match (self.quote, held) {
            (None, "'" | "\"") => {
                self.quote = held.chars().next();
                "\""
            }
            (None, _) => match WORDS.iter().find(|it| it.0.starts_with(held)) {
                Some(&(word, json)) => (word == held).then_some(json)?,
                None => held,
            },
            (Some('\''), "'") | (Some('"'), "\"") => {
                self.quote = None;
                "\""
            }
            (_, "\"") => "\\\"",
            (_, "\\") => return None,
            (_, "\\'") => "'",
            _ if held.starts_with("\\x") => return code_point(held, 2),
            _ if held.starts_with("\\U") => return code_point(held, 8),
            _ => held,
        };
        Some(rewritten.to_owned())
    }
}

/// That JSON number as Python would print it.
pub(crate) fn printed(number: &str) -> String {
    let is_float = number.contains(['.', 'e', 'E']);
    let Some(shortest) = number.parse().ok().filter(|_| is_float).map(shortest) else {
        return if number == "-0" { "0" } else { number }.into();
    };
    match shortest.split_once('e').map(|it| (it.0, it.1.parse::<i32>())) {
        Some((digits, Ok(exponent))) => format!("{digits}e{exponent:+03}"),
        _ => shortest,
    }
}

/// Of two last digits that are equally near, Rust prints the higher, and Python the even one.
fn shortest(number: f64) -> String {
    let (mut text, digits) = (format!("{number:?}"), format!("{:e}", number.abs()));
    let decimals = digits.find('e').unwrap_or(0).saturating_sub("0.".len());
    let even = format!("{:.decimals$e}", number.abs());
    if even != digits
        && even.parse() == Ok(number.abs())
        && let Some((mantissa, _)) = even.split_once('e')
    {
        let end = text.find('e').unwrap_or(text.len());
        text.replace_range(end - 1..end, &mantissa[mantissa.len() - 1..]);
    }
    text
}

fn code_point(escape: &str, digits: usize) -> Option<String> {
    let hex = Some(&escape["\\x".len()..]).filter(|it| it.len() >= digits)?;
    let character = u32::from_str_radix(hex, 16).ok().and_then(char::from_u32);
    Some(character.map_or(escape.to_owned(), |it| json::escaped(&it.to_string())))
}
