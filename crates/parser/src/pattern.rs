//! Matches a format's markup against text that may not all be there yet.
//!
//! A pattern is literal text, except that `~` is any run of whitespace and `@` is a name. That
//! runs up to the pattern's next character, a `<` or a line's end. `$` is a [plain](is_plain) name,
//! `#` is a number, and `?` is one letter or digit.

/// No match is longer. So little text waits for a verdict, and little is read twice.
const MATCH_BYTES_MAX: usize = 1024;

pub(crate) const WHITESPACE: [char; 4] = [' ', '\t', '\n', '\r'];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Match<'a> {
    Yes {
        length: usize,
        name: &'a str,
    },
    No,
    /// It depends on the text to come.
    Maybe,
}

/// Text that has not been read yet.
#[derive(Clone, Copy)]
pub(crate) struct Text<'a> {
    pub(crate) rest: &'a str,
    /// How much of the answer comes before it.
    pub(crate) at: usize,
    /// Nothing follows it, so no match is a [`Match::Maybe`].
    pub(crate) is_all: bool,
}

impl<'a> Text<'a> {
    pub(crate) fn after(self, length: usize) -> Self {
        Self { rest: &self.rest[length..], at: self.at + length, ..self }
    }

    /// How many bytes of whitespace it begins with.
    pub(crate) fn padding(self) -> usize {
        self.rest.len() - self.rest.trim_start_matches(WHITESPACE).len()
    }

    pub(crate) fn begins_with(self, pattern: &str) -> Match<'a> {
        self.begins_with_all(&[pattern])
    }

    /// Matches the patterns one after another.
    pub(crate) fn begins_with_all(self, patterns: &[&str]) -> Match<'a> {
        let window = &self.rest[..self.rest.floor_char_boundary(MATCH_BYTES_MAX)];
        let may_grow = !self.is_all && self.rest.len() < MATCH_BYTES_MAX;
        let too_short = if may_grow { Match::Maybe } else { Match::No };
        let (mut rest, mut name) = (window, "");
        let mut wanted = patterns.iter().flat_map(|it| it.chars());
        while let Some(character) = wanted.next() {
            if character == '~' {
                rest = rest.trim_start_matches(WHITESPACE);
            } else if character == '@' {
                let next = wanted.clone().next();
                let is_end =
                    |it| it == '<' || it == '\n' || Some(it) == next.filter(|&it| it != '~');
                let Some(length) = rest.find(is_end) else { return too_short };
                (name, rest) = rest.split_at(length);
            } else if character == '$' || character == '#' {
                let belongs = if character == '$' { is_plain } else { char::is_numeric };
                match rest.find(|it| !belongs(it)) {
                    None => return too_short,
                    Some(0) => return Match::No,
                    Some(length) if character == '$' => (name, rest) = rest.split_at(length),
                    Some(length) => rest = &rest[length..],
                }
            } else if rest.is_empty() {
                return too_short;
            } else if let Some(after) = rest.strip_prefix(|it: char| {
                if character == '?' { it.is_alphanumeric() } else { it == character }
            }) {
                rest = after;
            } else {
                return Match::No;
            }
        }
        Match::Yes { length: window.len() - rest.len(), name }
    }

    /// The verdict of the first pattern that is not ruled out, with its index.
    pub(crate) fn begins_with_any<'p>(
        self,
        patterns: impl IntoIterator<Item = &'p str>,
    ) -> (usize, Match<'a>) {
        let mut verdicts = patterns.into_iter().map(|it| self.begins_with(it)).enumerate();
        verdicts.find(|&(_, verdict)| verdict != Match::No).unwrap_or((0, Match::No))
    }

    /// How much of it comes before any place where one of these patterns may begin.
    /// Each of them begins with a literal character.
    pub(crate) fn plain_length<'p>(self, patterns: impl Iterator<Item = &'p str> + Clone) -> usize {
        let may_begin = |&(at, byte): &(usize, u8)| {
            let mut candidates = patterns.clone().filter(|it| it.as_bytes().first() == Some(&byte));
            candidates.any(|it| self.after(at).begins_with(it) != Match::No)
        };
        self.rest.bytes().enumerate().find(may_begin).map_or(self.rest.len(), |(at, _)| at)
    }
}

/// The literal text that a pattern begins with.
pub(crate) fn lead(pattern: &str) -> &str {
    &pattern[..pattern.find(['~', '@', '$', '#', '?']).unwrap_or(pattern.len())]
}

/// Whether any tool's name might have it.
pub(crate) fn is_plain(character: char) -> bool {
    character.is_alphanumeric() || "_-.:/".contains(character)
}
