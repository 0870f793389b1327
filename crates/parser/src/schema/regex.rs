//! A client's regular expression, as ECMA-262 means it, matched at a cost that is counted.
//!
//! A lazy DFA makes its states as the text needs them, so its growth shows how much work was done.

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::{Anchored, Input};

use super::{Budget, TooCostly};

/// The spaces of ECMA-262, as they go between a class's brackets.
const SPACES: &str =
    "\t-\r \u{a0}\u{1680}\u{202f}\u{205f}\u{3000}\u{feff}\u{2028}\u{2029}\u{2000}-\u{200a}";

/// Of a surrogate pair, after its first `\u`.
const PAIR_LETTERS: usize = r"d83e\udd80".len();

const NFA_BYTES_MAX: usize = 1 << 20;

/// How much of each kind of automaton is made in a step.
const NFA_BYTES_PER_STEP: usize = 128;
const DFA_BYTES_PER_STEP: usize = 16;

pub(super) struct Regex {
    dfa: DFA,
    cache: Cache,
    /// Of the largest state so far. No transition costs more to find than that did.
    state_bytes: usize,
}

impl Regex {
    /// `None` if the pattern cannot be read.
    pub(super) fn new(pattern: &str, budget: &mut Budget) -> Result<Option<Self>, TooCostly> {
        let pattern = &in_rusts_syntax(pattern);
        budget.spend(pattern.len())?;
        let dfa = DFA::builder()
            .thompson(thompson::Config::new().nfa_size_limit(Some(NFA_BYTES_MAX)))
            .build(pattern)
            .ok();
        let bytes = dfa.as_ref().map_or(NFA_BYTES_MAX, |it| it.get_nfa().memory_usage());
        budget.spend(bytes / NFA_BYTES_PER_STEP)?;
        Ok(dfa.map(|dfa| Self { cache: dfa.create_cache(), dfa, state_bytes: 0 }))
    }

    pub(super) fn is_match(&mut self, text: &str, budget: &mut Budget) -> Result<bool, TooCostly> {
        let Self { dfa, cache, state_bytes } = self;
        budget.spend(text.len() / 8)?;
        let is_anchored = dfa.get_nfa().is_always_start_anchored();
        let input =
            Input::new(text).anchored(if is_anchored { Anchored::Yes } else { Anchored::No });
        let mut bytes = cache.memory_usage();
        let mut charge = |cache: &Cache| {
            let before = std::mem::replace(&mut bytes, cache.memory_usage());
            *state_bytes = bytes.saturating_sub(before).max(*state_bytes);
            budget.spend(*state_bytes / DFA_BYTES_PER_STEP)
        };
        let mut state = dfa.start_state_forward(cache, &input).map_err(|_| TooCostly)?;
        charge(cache)?;
        for byte in text.bytes() {
            if state.is_tagged() {
                return Ok(state.is_match());
            }
            let is_new = dfa.next_state_untagged(cache, state, byte).is_unknown();
            state = dfa.next_state(cache, state, byte).map_err(|_| TooCostly)?;
            if is_new {
                charge(cache)?;
            }
        }
        Ok(state.is_match() || dfa.next_eoi_state(cache, state).map_err(|_| TooCostly)?.is_match())
    }
}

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
