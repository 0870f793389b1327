//! The values of `format` that a schema may have.

use std::net::{Ipv4Addr, Ipv6Addr};

use super::{TooCostly, Walk};

macro_rules! date {
    () => {
        r"\d{4}-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])"
    };
}
macro_rules! time {
    () => {
        r"([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)"
    };
}
macro_rules! after_scheme {
    () => {
        concat!(
            r"(//([\w.~!$&'()*+,;=:%-]*@)?\[[\w.:]+\])?",
            r"([\w.~!$&'()*+,;=:@/?-]|%[\dA-Fa-f]{2})*(#([\w.~!$&'()*+,;=:@/?-]|%[\dA-Fa-f]{2})*)?$"
        )
    };
}

impl Walk<'_> {
    /// A format that is not listed here is an annotation, or was refused.
    pub(super) fn has_format(&mut self, format: &str, text: &str) -> Result<bool, TooCostly> {
        let pattern = match format {
            "ipv4" => return Ok(text.parse::<Ipv4Addr>().is_ok()),
            "ipv6" => return Ok(text.parse::<Ipv6Addr>().is_ok()),
            "date" => concat!("^", date!(), "$"),
            "time" => concat!("^", time!(), "$"),
            "date-time" => concat!("^", date!(), "T", time!(), "$"),
            "duration" if text.ends_with(['P', 'T']) => return Ok(false),
            "duration" => r"^P(\d+W|(\d+Y)?(\d+M)?(\d+D)?(T(\d+H)?(\d+M)?(\d+S)?)?)$",
            "email" => {
                r"^[\w!#$%&'*+/=?^`{|}~-]+(\.[\w!#$%&'*+/=?^`{|}~-]+)*@[^\W_]+((-+|\.)[^\W_]+)*$"
            }
            "hostname" => r"^[^\W_]+((-+|\.)[^\W_]+)*$",
            "uuid" => r"^[\dA-Fa-f]{8}(-[\dA-Fa-f]{4}){3}-[\dA-Fa-f]{12}$",
            "uri-reference" if text.matches([':', '/', '?', '#']).next() != Some(":") => {
                concat!("^", after_scheme!())
            }
            "uri" | "uri-reference" => concat!(r"^[A-Za-z][A-Za-z\d+.-]*:", after_scheme!()),
            "uri-template" => {
                r#"^([^\x00-\x20\x7f"'%<>\\^`{|}]|%[\dA-Fa-f]{2}|\{[+#./;?&=,!@|]?[\w%][\w%.,:*]*\})*$"#
            }
            _ => return Ok(true),
        };
        Ok(self.search(pattern, text)? == Some(true) && is_in_range(format, text))
    }
}

/// The limits that a pattern does not show. `text` has matched that of its format.
fn is_in_range(format: &str, text: &str) -> bool {
    let number = |at: usize, digits: usize| text[at..at + digits].parse::<i32>().unwrap_or(0);
    let minutes = |at| 60 * number(at, 2) + number(at + 3, 2);
    match format {
        "date" => {
            let year = number(0, 4);
            let days = match number(5, 2) {
                2 => 28 + i32::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
                4 | 6 | 9 | 11 => 30,
                _ => 31,
            };
            number(8, 2) <= days
        }
        // A leap second is the last of a day in UTC.
        "time" if number(6, 2) == 60 => {
            let offset = |sign| text.find(sign).map_or(0, |at| minutes(at + 1));
            (minutes(0) + 1 - offset('+') + offset('-')) % (24 * 60) == 0
        }
        "date-time" => is_in_range("date", &text[..10]) && is_in_range("time", &text[11..]),
        "hostname" => text.len() <= 253 && text.split('.').all(|label| label.len() <= 63),
        "email" => text.split_once('@').is_some_and(|(mailbox, host)| {
            text.len() <= 254 && mailbox.len() <= 64 && is_in_range("hostname", host)
        }),
        _ => true,
    }
}
