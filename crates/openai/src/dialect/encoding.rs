//! Mends JSON that clients commonly write, and that a strict reader refuses.

use std::borrow::Cow;

use memchr::memchr;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const REPLACEMENT: &[u8; 6] = br"\ufffd";

/// Drops a byte-order mark, and puts U+FFFD in the place of each escaped surrogate that has no partner.
/// JavaScript writes one when it cuts a tool's output inside an emoji, and then in every later turn.
pub(crate) fn mended(body: &[u8]) -> Cow<'_, [u8]> {
    let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(body);
    let (mut mended, mut at) = (Cow::Borrowed(body), 0);
    while let Some(distance) = body.get(at..).and_then(|rest| memchr(b'\\', rest)) {
        at += distance;
        at += match surrogate(&body[at..]) {
            None => 2,
            Some(Half::High) if surrogate(&body[at + 6..]) == Some(Half::Low) => 12,
            Some(_) => {
                mended.to_mut()[at..][..6].copy_from_slice(REPLACEMENT);
                6
            }
        };
    }
    mended
}

#[derive(PartialEq)]
enum Half {
    High,
    Low,
}

fn surrogate(json: &[u8]) -> Option<Half> {
    let digits = json.strip_prefix(br"\u")?.get(..4)?;
    match u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()? {
        0xd800..0xdc00 => Some(Half::High),
        0xdc00..0xe000 => Some(Half::Low),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mark_and_surrogates_with_no_partner_are_changed() {
        for (json, text) in [
            ("\u{feff}\"a\"", "a"),
            (r#""\ud83e\uDD80 \ud83e""#, "🦀 \u{fffd}"),
            (r#""\udd80\ud83e\ud83e\udd80\n""#, "\u{fffd}\u{fffd}🦀\n"),
            (r#""\\ud83e \u00e9""#, r"\ud83e é"),
        ] {
            assert_eq!(serde_json::from_slice::<String>(&mended(json.as_bytes())).unwrap(), text);
        }
        assert!(matches!(mended(br#""\ud8\"#), Cow::Borrowed(_)));
    }
}
