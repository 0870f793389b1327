//! The request headers that Baton reads, other than the key.

use std::time::Duration;

use baton_gateway::Error;
use baton_gateway::shell::traces::Parent;
use http::header::{ACCEPT, CONTENT_ENCODING, CONTENT_LENGTH, EXPECT};
use http::{HeaderMap, HeaderName};

use crate::dialect::Places;

/// `only` is the header that an operator has chosen. With none, `Idempotency-Key` comes first,
/// because proxies add an `X-Request-Id` of their own.
pub(crate) fn request_id(
    headers: &HeaderMap,
    only: Option<&HeaderName>,
) -> Result<Option<String>, Error> {
    const KEY: HeaderName = HeaderName::from_static("idempotency-key");
    let key = headers.get(KEY).filter(|_| only.is_none_or(|it| it == KEY));
    // Its standard puts it in quotes, which are no part of the ID.
    let key =
        key.map(|it| if let [b'"', id @ .., b'"'] = it.as_bytes() { id } else { it.as_bytes() });
    let other = || only.map_or_else(|| headers.get("x-request-id"), |name| headers.get(name));
    key.or_else(|| Some(other()?.as_bytes())).map(checked_id).transpose()
}

pub(crate) fn checked_id(id: &[u8]) -> Result<String, Error> {
    let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._:-+/=".contains(byte);
    if !(1..=128).contains(&id.len()) || !id.iter().all(is_allowed) {
        return Err(Error::invalid(
            None,
            "A request ID must be 1 to 128 of A-Z, a-z, 0-9 and `._:-+/=`.",
        ));
    }
    Ok(String::from_utf8_lossy(id).into_owned())
}

pub(crate) fn allowed_time(headers: &HeaderMap) -> Result<Option<Duration>, Error> {
    let Some(value) = headers.get("x-request-timeout-ms") else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(milliseconds @ 1..) => Ok(Some(Duration::from_millis(milliseconds))),
        _ => Err(Error::invalid(None, "X-Request-Timeout-Ms must be a whole number, at least 1.")),
    }
}

pub(crate) fn last_event_id(headers: &HeaderMap) -> Result<Option<Places>, Error> {
    let Some(value) = headers.get("last-event-id").filter(|value| !value.is_empty()) else {
        return Ok(None);
    };
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or(Error::FOREIGN_EVENT)
}

/// A compressed body would otherwise be refused as bad JSON.
pub(crate) fn check_encoding(headers: &HeaderMap) -> Result<(), Error> {
    let is_plain = |name: &[u8]| {
        [&b""[..], b"identity", b"utf-8"].iter().any(|it| it.eq_ignore_ascii_case(name))
    };
    let why = "`Content-Encoding` is not supported. Send the body uncompressed.";
    let is_plain = headers.get(CONTENT_ENCODING).is_none_or(|it| is_plain(it.as_bytes()));
    is_plain.then_some(()).ok_or(Error::invalid(None, why))
}

/// Whether the client may wait for a `100 Continue` before it sends its body.
pub(crate) fn expects_continue(headers: &HeaderMap) -> bool {
    headers.get(EXPECT).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"))
}

pub(crate) fn content_length(headers: &HeaderMap) -> Option<usize> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// Whether `Accept` names `text/event-stream`. A wildcard does not.
pub(crate) fn accepts_events(headers: &HeaderMap) -> bool {
    let values = headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
    let mut words = values.flat_map(|value| value.split([',', ';']));
    words.any(|word| word.trim().eq_ignore_ascii_case("text/event-stream"))
}

/// W3C's `traceparent`. The standard asks that a malformed one be ignored.
pub(crate) fn trace_parent(headers: &HeaderMap) -> Option<Parent> {
    let mut fields = headers.get("traceparent")?.to_str().ok()?.split('-');
    let mut next = |digits: usize| {
        let field = fields.next().filter(|field| field.len() == digits)?;
        let is_hex = field.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        u128::from_str_radix(field, 16).ok().filter(|_| is_hex)
    };
    let (version, trace, span, flags) = (next(2)?, next(32)?, next(16)? as u64, next(2)?);
    let is_valid = version != 0xff && trace != 0 && span != 0;
    is_valid.then_some(Parent { trace, span, is_sampled: flags & 1 == 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(name: &str, value: &str) -> HeaderMap {
        HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())])
    }

    #[test]
    fn a_malformed_traceparent_is_ignored() {
        let parent = |text: &str| trace_parent(&header("traceparent", text));
        let good = format!("00-{:032x}-{:016x}-01", 10, 11);
        assert_eq!(parent(&good), Some(Parent { trace: 10, span: 11, is_sampled: true }));
        for (right, wrong) in [("a-", "0-"), ("b-", "0-"), ("a-", "A-"), ("-01", ""), ("-0", "-+")]
        {
            assert_eq!(parent(&good.replace(right, wrong)), None, "{wrong}");
        }
    }

    #[test]
    fn an_id_may_be_in_base64_and_has_no_space_or_quote() {
        assert_eq!(checked_id(b"a+b/c==").as_deref(), Ok("a+b/c=="));
        assert!(checked_id(b"a b").is_err() && checked_id(b"a\"b").is_err());
    }

    #[test]
    fn only_a_client_that_names_events_accepts_them() {
        let accepts = |value| accepts_events(&header("accept", value));
        assert!(
            accepts("text/event-stream") && accepts("application/json, Text/Event-Stream;q=0.9")
        );
        assert!(!accepts("*/*") && !accepts("text/*") && !accepts("application/json"));
    }
}
