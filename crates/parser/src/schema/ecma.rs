//! Respells a pattern of ECMA-262, which JSON Schema has, for `regex_syntax`.

/// The spaces of ECMA-262, as they go between a class's brackets.
const SPACES: &str =
    "\t-\r \u{a0}\u{1680}\u{202f}\u{205f}\u{3000}\u{feff}\u{2028}\u{2029}\u{2000}-\u{200a}";

/// Of a surrogate pair, after its first `\u`.
const PAIR_LETTERS: usize = r"d83e\udd80".len();

/// Respells a pattern for Rust's `regex`, where classes nest and have operators, and `\d` is not only ASCII.
pub fn in_rusts_syntax(pattern: &str) -> String {
    let (mut rust, mut letters, mut is_in_class) =
        (String::new(), pattern.chars().peekable(), false);
    let literal = |letter: char| format!(r"\x{{{:x}}}", u32::from(letter));
    while let Some(letter) = letters.next() {
        let escaped = if letter == '\\' { letters.next() } else { None };
        let class = |members| {
            format!("[{}{members}]", if escaped.is_some_and(char::is_uppercase) { "^" } else { "" })
        };
        rust += &match (letter, escaped) {
            (_, Some('s' | 'S')) => class(SPACES),
            (_, Some('d' | 'D')) => class("0-9"),
            (_, Some('w' | 'W')) => class("0-9A-Za-z_"),
            (_, Some('b')) if is_in_class => literal('\x08'),
            (_, Some(it @ ('b' | 'B'))) => format!(r"(?-u:\{it})"),
            (_, Some('0')) if !letters.peek().is_some_and(char::is_ascii_digit) => literal('\0'),
            (_, Some('c')) if let Some(it) = letters.next_if(char::is_ascii_alphabetic) => {
                literal(char::from(it as u8 % 32))
            }
            (_, Some('u')) if let Some(it) = surrogate_pair(&letters) => {
                letters.nth(PAIR_LETTERS - 1);
                literal(it)
            }
            (_, Some(it)) if it.is_ascii_alphanumeric() => format!(r"\{it}"),
            (_, Some(it)) => literal(it),
            ('[' | '&' | '~', _) if is_in_class => literal(letter),
            ('.', _) if !is_in_class => r"[^\n\r\u2028\u2029]".into(),
            // A brace that begins no count stands for itself.
            ('{', _)
                if !letters.peek().is_some_and(char::is_ascii_digit) && !takes_braces(&rust) =>
            {
                literal(letter)
            }
            // It begins no range if a class follows it, and two are no operator.
            ('-', _) if is_in_class => {
                let next = String::from_iter(letters.clone().take(2)).to_ascii_lowercase();
                let is_plain = [r"\s", r"\d", r"\w"].contains(&&*next)
                    || rust.ends_with(['-', '['])
                    || rust.ends_with("[^");
                if is_plain { literal(letter) } else { letter.into() }
            }
            _ => {
                is_in_class = letter == '[' || (is_in_class && letter != ']');
                letter.into()
            }
        };
    }
    rust.replace("[^]", "(?s:.)")
}

fn takes_braces(start: &str) -> bool {
    [r"\p", r"\P", r"\u", r"\x"].iter().any(|it| start.ends_with(it))
}

/// The letter that `rest` begins with, if that is two escapes of UTF-16 without the first `\u`.
fn surrogate_pair(rest: &(impl Iterator<Item = char> + Clone)) -> Option<char> {
    let pair = String::from_iter(rest.clone().take(PAIR_LETTERS));
    serde_json::from_str(&format!(r#""\u{pair}""#)).ok().filter(|&it| it > '\u{ffff}')
}
