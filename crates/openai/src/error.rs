//! An error as a client sees it: a status, headers of advice, and OpenAI's or Anthropic's JSON.

use baton_gateway::{Code, Error};
use http::header::RETRY_AFTER;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use serde_json::{Value, json};

const fn row(code: Code) -> (u16, &'static str) {
    match code {
        Code::InvalidRequest => (400, "invalid_request_error"),
        Code::InvalidApiKey => (401, "authentication_error"),
        Code::ModelNotFound | Code::NoSuchRoute => (404, "invalid_request_error"),
        Code::Conflict | Code::Expired => (409, "invalid_request_error"),
        Code::TooSlow => (408, "timeout_error"),
        Code::TooLarge => (413, "invalid_request_error"),
        Code::Busy => (429, "rate_limit_error"),
        Code::Cancelled => (499, "cancelled_error"),
        Code::Integrity | Code::InvalidAnswer => (500, "server_error"),
        Code::Unavailable => (503, "server_error"),
        Code::Timeout => (504, "timeout_error"),
    }
}

pub fn status(code: Code) -> StatusCode {
    StatusCode::from_u16(row(code).0).expect("the table holds valid codes")
}

pub(crate) fn advise(error: &Error, headers: &mut HeaderMap) {
    match error.code {
        // OpenAI's clients add no jitter to a wait that they are told, and would all come back at once.
        Code::Busy => {
            let (seconds, least_ms) = match error.retry_after_s.map(u32::from) {
                Some(seconds) => (seconds.into(), 1000 * seconds),
                None => (HeaderValue::from_static("1"), 500),
            };
            headers.insert(RETRY_AFTER, seconds);
            let mut wait = HeaderValue::from(least_ms + rand::random_range(0..1000));
            // This keeps it out of HPACK's table.
            wait.set_sensitive(true);
            headers.insert(const { HeaderName::from_static("retry-after-ms") }, wait);
        }
        // They retry 409 and 504 by themselves unless they are told not to.
        Code::Conflict | Code::Expired | Code::Timeout => {
            headers.insert("x-should-retry", HeaderValue::from_static("false"));
        }
        _ => {}
    }
}

/// It has `code` and `param` too, since several codes share a type.
pub(crate) fn to_anthropic_json(error: &Error) -> Value {
    let mut json = to_json(error);
    json["type"] = "error".into();
    json["error"]["type"] = match error.code {
        Code::ModelNotFound | Code::NoSuchRoute => "not_found_error",
        Code::Conflict | Code::Expired => "conflict_error",
        Code::TooLarge => "request_too_large",
        Code::Integrity | Code::InvalidAnswer => "api_error",
        Code::Unavailable => "overloaded_error",
        code => row(code).1,
    }
    .into();
    // Anthropic's tool runner asks for a thread. With this, it goes on without one.
    if error.param == Some("thread") {
        json["error"]["details"] = json!({"error_code": "thread_unsupported_request"});
    }
    json
}

pub(crate) fn to_json(Error { code, message, param, .. }: &Error) -> Value {
    let (code, kind) = (code.as_str(), row(*code).1);
    json!({"error": {"message": message, "type": kind, "param": param, "code": code}})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusal_of_a_thread_tells_anthropics_sdk_to_go_on_without_one() {
        let json = to_anthropic_json(&Error::invalid(Some("thread"), ""));
        assert_eq!(json["error"]["details"]["error_code"], "thread_unsupported_request");
    }
}
