//! Writes a client's pattern as a regular expression for llguidance, which must match all of a text.
//!
//! It is read as the gateway's check reads it. llguidance's own reading would allow a letter in JSON
//! only as itself, so a model that began `\u00e9` would be made to write another letter.

use std::slice;

use anyhow::{Result, anyhow, bail};
use regex_syntax::hir::{Class, Hir, HirKind, Look, Repetition};

#[derive(Clone, Copy, PartialEq)]
pub enum Spelling {
    Plain,
    /// Between a JSON string's quotes.
    Json,
}

/// What may lie beyond one end of a part of a pattern.
#[derive(Clone, Copy, PartialEq)]
enum Beyond {
    AnyText,
    Nothing,
    MoreOfThePattern,
}

/// Code points, from the first to the last.
type Range = (u32, u32);

const EVERY_LETTER: Range = (0, 0x10ffff);
const UNESCAPED: [Range; 3] = [(0x20, 0x21), (0x23, 0x5b), (0x5d, 0x10ffff)];
const SHORT_ESCAPES: [(u8, u8); 8] = [
    (b'"', b'"'),
    (b'\\', b'\\'),
    (b'/', b'/'),
    (8, b'b'),
    (12, b'f'),
    (10, b'n'),
    (13, b'r'),
    (9, b't'),
];

/// Matches the texts in which `pattern` finds something.
pub fn searching(pattern: &str, spelling: Spelling) -> Result<String> {
    let tree = regex_syntax::parse(&baton_parser::in_rusts_syntax(pattern)).map_err(|why| {
        let why = why.to_string();
        anyhow!("a pattern cannot be enforced: {}", why.rsplit("error: ").next().unwrap_or(&why))
    })?;
    write(&tree, Beyond::AnyText, Beyond::AnyText, spelling)
}

/// Matches the texts that can go on with `letter` to one in which `pattern` finds something.
pub fn before(letter: char, pattern: &str) -> Result<String> {
    let whole = regex_syntax::parse(&searching(pattern, Spelling::Plain)?)?;
    let starts = starts_before(letter, &[whole]).unwrap_or_else(Hir::fail);
    write(&starts, Beyond::Nothing, Beyond::Nothing, Spelling::Plain)
}

/// Of a match of those parts in a row. They are halved, or the result would be too long or too deep.
fn starts_before(letter: char, parts: &[Hir]) -> Option<Hir> {
    let of = |part: &Hir| starts_before(letter, slice::from_ref(part));
    let either = |ways: Vec<_>| (!ways.is_empty()).then(|| Hir::alternation(ways));
    let [part] = parts else {
        let (first, rest) = parts.split_at(parts.len() / 2);
        let later = starts_before(letter, rest).map(|it| Hir::concat([first, &[it]].concat()));
        return either(starts_before(letter, first).into_iter().chain(later).collect());
    };
    match part.kind() {
        HirKind::Capture(group) => of(&group.sub),
        HirKind::Concat(parts) => starts_before(letter, parts),
        HirKind::Alternation(ways) => either(ways.iter().filter_map(of).collect()),
        HirKind::Repetition(repeat) => {
            let max = repeat.max.map(|it| it.saturating_sub(1));
            let earlier = Hir::repetition(Repetition { min: 0, max, ..repeat.clone() });
            Some(Hir::concat(vec![earlier, of(&repeat.sub)?]))
        }
        HirKind::Literal(text) => {
            let text = String::from_utf8_lossy(&text.0);
            let start = |(at, _)| Hir::literal(&text.as_bytes()[..at]);
            either(text.match_indices(letter).map(start).collect())
        }
        HirKind::Class(Class::Unicode(class)) => {
            class.iter().any(|it| (it.start()..=it.end()).contains(&letter)).then(Hir::empty)
        }
        HirKind::Class(Class::Bytes(_)) | HirKind::Empty | HirKind::Look(_) => None,
    }
}

fn write(tree: &Hir, before: Beyond, after: Beyond, spelling: Spelling) -> Result<String> {
    const INNER: Beyond = Beyond::MoreOfThePattern;
    let is = |part: &Hir, anchor| *part.kind() == HirKind::Look(anchor);
    let body = match tree.kind() {
        HirKind::Look(Look::Start) if before != INNER => {
            return write(&Hir::empty(), Beyond::Nothing, after, spelling);
        }
        HirKind::Look(Look::End) if after != INNER => {
            return write(&Hir::empty(), before, Beyond::Nothing, spelling);
        }
        HirKind::Look(_) => bail!("a pattern cannot be enforced: it has `\\b` or an inner anchor"),
        HirKind::Capture(group) => return write(&group.sub, before, after, spelling),
        HirKind::Alternation(ways) => {
            let ways = ways.iter().map(|it| write(it, before, after, spelling));
            return Ok(format!("({})", ways.collect::<Result<Vec<_>>>()?.join("|")));
        }
        HirKind::Concat(parts) if before != INNER && is(&parts[0], Look::Start) => {
            return write(&Hir::concat(parts[1..].into()), Beyond::Nothing, after, spelling);
        }
        HirKind::Concat(parts) => {
            let last = parts.len() - 1;
            if after != INNER && is(&parts[last], Look::End) {
                return write(
                    &Hir::concat(parts[..last].into()),
                    before,
                    Beyond::Nothing,
                    spelling,
                );
            }
            let part = |(index, it)| {
                let beyond = |end, outer| if index == end { outer } else { INNER };
                write(it, beyond(0, before), beyond(last, after), spelling)
            };
            return parts.iter().enumerate().map(part).collect();
        }
        HirKind::Repetition(repeat) if (repeat.min, repeat.max) == (0, Some(1)) => {
            let ways = Hir::alternation(vec![(*repeat.sub).clone(), Hir::empty()]);
            return write(&ways, before, after, spelling);
        }
        HirKind::Repetition(repeat) => {
            // Any text holds the further repeats, and the lexer then need not count from every letter.
            let is_padded = [before, after].contains(&Beyond::AnyText);
            let most = if is_padded { Some(repeat.min) } else { repeat.max };
            let most = most.map(|it| it.to_string()).unwrap_or_default();
            format!("({}){{{},{most}}}", write(&repeat.sub, INNER, INNER, spelling)?, repeat.min)
        }
        HirKind::Empty => "()".into(),
        HirKind::Literal(text) => {
            let letter = |it| one_of(&[(u32::from(it), u32::from(it))], spelling);
            String::from_utf8_lossy(&text.0).chars().map(letter).collect()
        }
        HirKind::Class(Class::Unicode(class)) => {
            let ranges = class.iter().map(|it| (it.start().into(), it.end().into()));
            one_of(&Vec::from_iter(ranges), spelling)
        }
        HirKind::Class(Class::Bytes(class)) => {
            let ranges = class.iter().map(|it| (it.start().into(), it.end().into()));
            one_of(&Vec::from_iter(ranges), spelling)
        }
    };
    let padding = |beyond| match beyond {
        Beyond::AnyText => one_of(&[EVERY_LETTER], spelling) + "*",
        _ => String::new(),
    };
    Ok(padding(before) + &body + &padding(after))
}

/// Matches one letter in those ranges.
fn one_of(ranges: &[Range], spelling: Spelling) -> String {
    // No writer of JSON escapes these, and a grammar is smaller without.
    let is_plain = |code| {
        u8::try_from(code).is_ok_and(|it| it.is_ascii_alphanumeric() || b" _.:-".contains(&it))
    };
    if spelling == Spelling::Plain || ranges.iter().all(|it| (it.0..=it.1).all(is_plain)) {
        return class(ranges.iter().copied());
    }
    let within = |limits: Range| {
        let cut = ranges.iter().map(move |it| (it.0.max(limits.0), it.1.min(limits.1)));
        cut.filter(|it| it.0 <= it.1)
    };
    let has = |letter: u8| within((letter.into(), letter.into())).next().is_some();
    let short = SHORT_ESCAPES.iter().filter(|it| has(it.0)).map(|it| (it.1.into(), it.1.into()));
    let mut escapes = vec![class(short)];
    for (first, last) in within((0, 0xd7ff)).chain(within((0xe000, 0xffff))) {
        escapes.extend(blocks(first, last, 16, 4).iter().map(|it| format!("u{}", hex(it))));
    }
    for (first, last) in within((0x10000, 0x10ffff)) {
        for halves in blocks(first - 0x10000, last - 0x10000, 0x400, 2) {
            let unit = |base, (first, last): Range| {
                let ways = blocks(base + first, base + last, 16, 4).into_iter().map(|it| hex(&it));
                format!("u({})", Vec::from_iter(ways).join("|"))
            };
            escapes.push(format!(r"{}\\{}", unit(0xd800, halves[0]), unit(0xdc00, halves[1])));
        }
    }
    format!(r"({}|\\({}))", class(UNESCAPED.into_iter().flat_map(within)), escapes.join("|"))
}

fn class(ranges: impl Iterator<Item = Range>) -> String {
    match String::from_iter(ranges.map(|(first, last)| format!(r"\x{{{first:x}}}-\x{{{last:x}}}")))
    {
        none if none.is_empty() => "[a&&b]".into(),
        members => format!("[{members}]"),
    }
}

/// Splits the numbers from `first` to `last` into blocks, in which each of so many digits has a range of its own.
fn blocks(first: u32, last: u32, base: u32, digits: u32) -> Vec<Vec<Range>> {
    if digits == 0 {
        return vec![Vec::new()];
    }
    let unit = base.pow(digits - 1);
    let (low, high) = (first / unit, last / unit);
    let split_before = |at| [blocks(first, at - 1, base, digits), blocks(at, last, base, digits)];
    if low < high && !first.is_multiple_of(unit) {
        split_before((low + 1) * unit).concat()
    } else if low < high && last % unit != unit - 1 {
        split_before(high * unit).concat()
    } else {
        let rests = blocks(first % unit, last % unit, base, digits - 1);
        rests.into_iter().map(|rest| [vec![(low, high)], rest].concat()).collect()
    }
}

fn hex(digits: &[Range]) -> String {
    let members = |&(first, last): &Range| {
        let letters = String::from_iter((first..=last).map(|it| format!("{it:x}")));
        format!(
            "[{letters}{}]",
            letters.trim_start_matches(|it: char| it.is_ascii_digit()).to_uppercase()
        )
    };
    digits.iter().map(members).collect()
}
