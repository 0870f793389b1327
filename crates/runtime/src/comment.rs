//! Tells a comment from a key or a secret.
//!
//! Taken for one, it would be a key that anyone could guess, or keep one that was meant to be revoked.

/// How common kinds of file begin a comment or a remark.
const MARKS: [&str; 14] =
    ["#", "//", "/*", "*", ";", "--", "::", "%", "!", "'", "\"", "<", "(", "["];

pub fn is_like_a_comment(word: &str) -> bool {
    MARKS.iter().any(|mark| word.starts_with(mark))
        || ["REM", "rem"].contains(&word)
        || !word.contains(char::is_alphanumeric)
}
