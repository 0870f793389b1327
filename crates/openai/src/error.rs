//! An error as a client sees it: a status, a header of advice, and OpenAI's JSON.

use baton_gateway::{Code, Error};
use http::StatusCode;
use serde_json::{Value, json};

const fn row(code: Code) -> (u16, &'static str) {
    match code {
        Code::InvalidRequest => (400, "invalid_request_error"),
        Code::InvalidApiKey => (401, "authentication_error"),
        Code::ModelNotFound | Code::NoSuchRoute => (404, "invalid_request_error"),
        Code::Conflict | Code::Superseded => (409, "invalid_request_error"),
        Code::TooLarge => (413, "invalid_request_error"),
        Code::Busy => (429, "rate_limit_error"),
        Code::Cancelled => (499, "cancelled_error"),
        Code::Integrity => (500, "server_error"),
        Code::Unavailable => (503, "server_error"),
        Code::Timeout => (504, "timeout_error"),
    }
}

pub fn status(code: Code) -> StatusCode {
    StatusCode::from_u16(row(code).0).expect("the table holds valid codes")
}

/// OpenAI's clients retry 409 and 504 by themselves unless they are told not to.
pub(crate) const fn advice(code: Code) -> Option<(&'static str, &'static str)> {
    match code {
        Code::Busy => Some(("retry-after", "1")),
        Code::Conflict | Code::Superseded | Code::Timeout => Some(("x-should-retry", "false")),
        _ => None,
    }
}

pub(crate) fn to_json(Error { code, message, param }: &Error) -> Value {
    let (code, kind) = (code.as_str(), row(*code).1);
    json!({"error": {"message": message, "type": kind, "param": param, "code": code}})
}
