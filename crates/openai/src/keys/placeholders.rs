//! Tells a key from what only stands in a key's place: a column's title, a remark, or a variable that
//! was never filled in. Anybody could guess those. A key may be short, so its length cannot tell.

/// A placeholder is made of these alone, in any case and with any punctuation: `API-Key`, `YOUR_KEY_HERE`.
const WORDS: &str = "access api auth authorization bearer blank blocked cancelled change \
    credential credentials deleted disabled empty example expired false fixme here id inactive \
    insert key keys me missing my na name nan nil no none null password pending placeholder \
    redacted removed replace revoked secret secrets sk string suspended tba tbd tenant todo token tokens \
    true undefined unknown unset value your";

/// Bounds the search.
const LETTERS_MAX: usize = 32;

pub(super) fn is_placeholder(word: &str) -> bool {
    let is_name = |it: &str| it.bytes().all(|it| it.is_ascii_uppercase() || it == b'_');
    let is_variable = word.starts_with("${")
        || word.starts_with("{{")
        || word.strip_prefix('$').is_some_and(is_name);
    let letters = String::from_iter(word.chars().filter(|it| it.is_alphanumeric())).to_lowercase();
    is_variable || (letters.len() <= LETTERS_MAX && is_made_of_words(&letters))
}

fn is_made_of_words(letters: &str) -> bool {
    // As in `sk-xxxx`.
    let is_blotted = letters.len() >= 3 && letters.bytes().all(|it| it == b'x');
    let mut rests = WORDS.split_whitespace().filter_map(|word| letters.strip_prefix(word));
    letters.is_empty() || is_blotted || rests.any(is_made_of_words)
}
