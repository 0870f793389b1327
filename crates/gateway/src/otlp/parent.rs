//! W3C's `traceparent` header.

use http::HeaderMap;

/// The caller's span.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Parent {
    pub(super) trace: u128,
    pub(super) span: u64,
    pub(super) is_sampled: bool,
}

impl Parent {
    /// The standard asks that a malformed header be ignored.
    pub(crate) fn of(headers: &HeaderMap) -> Option<Self> {
        let mut fields = headers.get("traceparent")?.to_str().ok()?.split('-');
        let mut next = |digits: usize| {
            let field = fields.next().filter(|field| field.len() == digits)?;
            let is_hex = field.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            u128::from_str_radix(field, 16).ok().filter(|_| is_hex)
        };
        let (version, trace, span, flags) = (next(2)?, next(32)?, next(16)? as u64, next(2)?);
        let is_valid = version != 0xff && trace != 0 && span != 0;
        is_valid.then_some(Self { trace, span, is_sampled: flags & 1 == 1 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_traceparent_is_ignored() {
        let parent = |text: String| {
            let name = "traceparent".parse().unwrap();
            Parent::of(&HeaderMap::from_iter([(name, text.parse().unwrap())]))
        };
        let good = format!("00-{:032x}-{:016x}-01", 10, 11);
        assert_eq!(parent(good.clone()), Some(Parent { trace: 10, span: 11, is_sampled: true }));
        for (right, wrong) in [("a-", "0-"), ("b-", "0-"), ("a-", "A-"), ("-01", ""), ("-0", "-+")]
        {
            assert_eq!(parent(good.replace(right, wrong)), None, "{wrong}");
        }
    }
}
