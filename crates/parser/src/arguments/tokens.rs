//! The tokens of Python's literals, and their text as JSON.

use crate::json;
use crate::pattern::{Match, Text};
use crate::pieces::Error;
use crate::python::WORDS;

/// No number, word or escape is longer.
pub(super) const BYTES_MAX: usize = 1024;

/// What a text begins with, and its length. `None` if more must come first.
type Next<T> = Result<Option<(usize, T)>, Error>;

pub(super) enum Token {
    Space,
    /// The start of a string.
    Quotes(Quotes),
    Number(String),
    Word(&'static str),
    Opener {
        closer: char,
    },
    /// Any other character.
    Mark(char),
}

#[derive(Clone, Copy)]
pub(super) struct Quotes {
    end: &'static str,
    is_raw: bool,
    is_formatted: bool,
}

impl Token {
    /// `text` is not empty.
    pub(super) fn next(text: Text) -> Next<Self> {
        let first = text.rest.chars().next().expect("there is text");
        let token = match first {
            ' ' | '\t' | '\n' | '\r' | '\x0c' => Self::Space,
            '(' => Self::Opener { closer: ')' },
            '[' => Self::Opener { closer: ']' },
            '{' => Self::Opener { closer: '}' },
            '\\' => match text.begins_with_any(["\\\n", "\\\r"]).1 {
                Match::Yes { .. } => Self::Space,
                Match::Maybe => return Ok(None),
                Match::No => Self::Mark(first),
            },
            '0'..='9' | '.' | '\'' | '"' | 'a'..='z' | 'A'..='Z' => return Self::word(text),
            _ => Self::Mark(first),
        };
        Ok(Some((first.len_utf8(), token)))
    }

    /// Reads a number, a word, or a string's start with its prefix.
    fn word(text: Text) -> Next<Self> {
        let mut last = ' ';
        let belongs = |it: char| {
            let is_sign = "+-".contains(it) && "eE".contains(last);
            last = it;
            it.is_ascii_alphanumeric() || "_.".contains(it) || is_sign
        };
        let Some(word) = run(text, BYTES_MAX, belongs) else { return Ok(None) };
        let (prefix, quotes) = (word.to_ascii_lowercase(), ["'''", "\"\"\"", "'", "\""]);
        let token = match (word, text.after(word.len()).begins_with_any(quotes)) {
            _ if word.len() == BYTES_MAX => return Err(Error::misshapen()),
            (_, (_, Match::Maybe)) => return Ok(None),
            (_, (index, Match::Yes { length, .. }))
                if ["", "u", "r", "f", "rf", "fr"].contains(&&*prefix) =>
            {
                let (is_raw, is_formatted) = (prefix.contains('r'), prefix.contains('f'));
                let quotes = Quotes { end: quotes[index], is_raw, is_formatted };
                return Ok(Some((word.len() + length, Self::Quotes(quotes))));
            }
            ("True" | "true", _) => Self::Word("true"),
            ("False" | "false", _) => Self::Word("false"),
            ("None" | "null", _) => Self::Word("null"),
            _ => Self::Number(number(word).ok_or_else(Error::misshapen)?),
        };
        Ok(Some((word.len(), token)))
    }
}

impl Quotes {
    /// The next part of their string as JSON, or `None` for its end. `text` is not empty.
    pub(super) fn next(self, text: Text) -> Next<Option<String>> {
        let braces = ["{{", "}}"].into_iter().filter(|_| self.is_formatted);
        let marks = [self.end, "\\", "\r\n"].into_iter().chain(braces);
        let is_plain = |it| !"'\"\\\r\n{}".contains(it);
        let plain = text.rest.len() - text.rest.trim_start_matches(is_plain).len();
        let (length, part) = match (text.begins_with_any(marks), &text.rest[..plain.max(1)]) {
            ((_, Match::Maybe), _) => return Ok(None),
            ((0, Match::Yes { length, .. }), _) => return Ok(Some((length, None))),
            (_, "\\") => {
                let escape = self.escape(text.after(1))?;
                return Ok(escape.map(|(length, json)| (1 + length, Some(json))));
            }
            (_, "\r" | "\n") if self.end.len() == 1 => return Err(Error::misshapen()),
            ((_, Match::Yes { length, .. }), _) => (length, &text.rest[1..length]),
            (_, "{" | "}") if self.is_formatted => return Err(Error::misshapen()),
            (_, "\r") => (1, "\n"),
            (_, part) => (part.len(), part),
        };
        Ok(Some((length, Some(json::escaped(part)))))
    }

    /// Reads what follows a backslash.
    fn escape(self, text: Text) -> Next<String> {
        let Some(first) = text.rest.chars().next() else { return Ok(None) };
        let code = |code| char::from_u32(code).ok_or_else(Error::misshapen);
        let (length, character) = match first {
            '\r' | '\n' => {
                let json = json::escaped(if self.is_raw { "\\\n" } else { "" });
                return Ok(match text.begins_with("\r\n") {
                    Match::Maybe => None,
                    Match::Yes { length, .. } => Some((length, json)),
                    Match::No => Some((1, json)),
                });
            }
            '\\' | '\'' | '"' if self.is_raw => {
                return Ok(Some((1, json::escaped(&format!("\\{first}")))));
            }
            _ if self.is_raw => (0, '\\'),
            '\\' | '\'' | '"' => (1, first),
            'a' => (1, '\x07'),
            'b' => (1, '\x08'),
            'f' => (1, '\x0c'),
            'n' => (1, '\n'),
            'r' => (1, '\r'),
            't' => (1, '\t'),
            'v' => (1, '\x0b'),
            '0'..='7' => {
                let Some(digits) = run(text, 3, |it| it.is_digit(8)) else { return Ok(None) };
                (digits.len(), code(u32::from_str_radix(digits, 8).expect("they are octal"))?)
            }
            'x' | 'u' | 'U' => {
                let count = if first == 'x' { 2 } else { 4 << usize::from(first == 'U') };
                let Some(digits) = run(text.after(1), count, |it| it.is_ascii_hexdigit()) else {
                    return Ok(None);
                };
                match u32::from_str_radix(digits, 16).ok().filter(|_| digits.len() == count) {
                    // JSON has this escape too, and only it can spell half of a pair.
                    Some(_) if first == 'u' => return Ok(Some((5, format!("\\u{digits}")))),
                    number => (1 + count, code(number.ok_or_else(Error::misshapen)?)?),
                }
            }
            'N' => match text.begins_with("N{@}") {
                Match::Yes { length, name } => {
                    (length, unicode_names2::character(name).ok_or_else(Error::misshapen)?)
                }
                Match::Maybe => return Ok(None),
                Match::No => return Err(Error::misshapen()),
            },
            _ => (0, '\\'),
        };
        Ok(Some((length, json::escaped(&character.to_string()))))
    }
}

/// The characters that `text` begins with and that belong, up to so many. `None` if more may follow.
pub(super) fn run<'a>(
    text: Text<'a>,
    most: usize,
    mut belongs: impl FnMut(char) -> bool,
) -> Option<&'a str> {
    let length =
        text.rest.chars().take(most).take_while(|&it| belongs(it)).map(char::len_utf8).sum();
    (length < text.rest.len() || length >= most || text.is_all).then(|| &text.rest[..length])
}

/// The JSON for a number or a word in any spelling that Python's `int` and `float` or vLLM would take, such as `+5.` or `TRUE`.
pub(super) fn scalar(text: &str) -> Option<String> {
    let word = WORDS.iter().find(|it| [it.0, it.1].iter().any(|it| it.eq_ignore_ascii_case(text)));
    let (sign, digits) = text.split_at(text.starts_with(['+', '-']).into());
    let zeros =
        digits.as_bytes().windows(2).take_while(|it| it[0] == b'0' && it[1].is_ascii_digit());
    let number = || Some(sign.replace('+', "") + &number(&digits[zeros.count()..])?);
    word.map(|it| it.1.into()).or_else(number)
}

/// A number with no sign as JSON. It keeps its digits, if JSON allows them.
fn number(source: &str) -> Option<String> {
    let radix = match source.get(..2) {
        Some("0x" | "0X") => 16,
        Some("0o" | "0O") => 8,
        Some("0b" | "0B") => 2,
        _ => 10,
    };
    let is_digit = |it: char| it.is_digit(radix);
    if source.len() > BYTES_MAX || !source.starts_with(|it| is_digit(it) || it == '.') {
        return None;
    }
    let is_between_digits = |(at, _)| {
        let follows_prefix = radix != 10 && at == 2;
        (follows_prefix || source[..at].ends_with(is_digit))
            && source[at + 1..].starts_with(is_digit)
    };
    let text = source.match_indices('_').all(is_between_digits).then(|| source.replace('_', ""))?;
    if radix != 10 {
        return in_decimal(&text[2..], radix);
    }
    let (mantissa, exponent) = text.split_at(text.find(['e', 'E']).unwrap_or(text.len()));
    let (whole, fraction) = mantissa.split_at(mantissa.find('.').unwrap_or(mantissa.len()));
    let digits = Some(whole.trim_start_matches('0')).filter(|it| !it.is_empty()).unwrap_or("0");
    // Elsewhere `010` is octal, and Python refuses it.
    let is_octal = whole == text && digits != whole && digits != "0";
    let json = format!("{digits}{}{exponent}", if fraction == "." { ".0" } else { fraction });
    (mantissa.contains(is_digit) && !is_octal && json::is_valid(&json)).then_some(json)
}

fn in_decimal(digits: &str, radix: u32) -> Option<String> {
    // Lowest first.
    let mut places = Vec::new();
    for digit in digits.chars() {
        let mut carry = digit.to_digit(radix)?;
        for place in &mut places {
            carry += *place * radix;
            (*place, carry) = (carry % 10, carry / 10);
        }
        while carry > 0 || places.is_empty() {
            places.push(carry % 10);
            carry /= 10;
        }
    }
    (!places.is_empty()).then(|| places.iter().rev().map(u32::to_string).collect())
}
