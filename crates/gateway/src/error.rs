//! Every way in which a request can fail, and what the client is told.

use std::borrow::Cow;

use http::StatusCode;
use serde_json::json;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Code {
    InvalidRequest,
    InvalidApiKey,
    ModelNotFound,
    NoSuchRoute,
    Conflict,
    Superseded,
    TooLarge,
    Busy,
    Cancelled,
    Integrity,
    Unavailable,
    Timeout,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: Code,
    message: Cow<'static, str>,
    param: Option<&'static str>,
}

impl Code {
    const fn row(self) -> (&'static str, u16, &'static str) {
        match self {
            Self::InvalidRequest => ("invalid_request", 400, "invalid_request_error"),
            Self::InvalidApiKey => ("invalid_api_key", 401, "authentication_error"),
            Self::ModelNotFound => ("model_not_found", 404, "invalid_request_error"),
            Self::NoSuchRoute => ("not_found", 404, "invalid_request_error"),
            Self::Conflict => ("conflict", 409, "invalid_request_error"),
            Self::Superseded => ("superseded", 409, "invalid_request_error"),
            Self::TooLarge => ("too_large", 413, "invalid_request_error"),
            Self::Busy => ("busy", 429, "rate_limit_error"),
            Self::Cancelled => ("cancelled", 499, "cancelled_error"),
            Self::Integrity => ("integrity", 500, "server_error"),
            Self::Unavailable => ("unavailable", 503, "server_error"),
            Self::Timeout => ("timeout", 504, "timeout_error"),
        }
    }

    pub const fn as_str(self) -> &'static str {
        self.row().0
    }

    pub fn status(self) -> StatusCode {
        StatusCode::from_u16(self.row().1).expect("the table holds valid codes")
    }

    /// OpenAI's clients retry 409 and 504 by themselves unless they are told not to.
    pub(crate) const fn advice(self) -> Option<(&'static str, &'static str)> {
        match self {
            Self::Busy => Some(("retry-after", "1")),
            Self::Conflict | Self::Superseded | Self::Timeout => Some(("x-should-retry", "false")),
            _ => None,
        }
    }

    pub(crate) const fn because(self, message: &'static str) -> Error {
        Error { code: self, message: Cow::Borrowed(message), param: None }
    }
}

impl Error {
    pub(crate) const BUSY: Self =
        Code::Busy.because("The fleet is at capacity. Try again shortly.");
    pub(crate) const CANCELLED: Self = Code::Cancelled.because("The request was cancelled.");
    pub(crate) const TIMEOUT: Self = Code::Timeout.because("X-Request-Timeout-Ms has run out.");
    pub(crate) const STOPPING: Self =
        Code::Unavailable.because("This gateway is stopping. Retry through another.");
    pub(crate) const NO_WORKERS: Self =
        Code::Unavailable.because("No prefill or no decode node is working. Try again later.");
    pub(crate) const NO_FIRST_TOKEN: Self =
        Code::Unavailable.because("No token came in time. Retry the request.");
    pub(crate) const TOO_LONG: Self = Code::TooLarge.because(
        "The prompt and `max_tokens` do not fit in a worker's pool. Ask for fewer tokens.",
    );
    pub(crate) const OTHER_BODY: Self =
        Code::Conflict.because("This request ID was used with another body. Choose a new ID.");
    pub(crate) const FOREIGN_EVENT: Self =
        Code::Conflict.because("Last-Event-ID does not belong to this answer. Retry without it.");

    pub(crate) fn invalid(
        param: Option<&'static str>,
        message: impl Into<Cow<'static, str>>,
    ) -> Self {
        Self { code: Code::InvalidRequest, message: message.into(), param }
    }

    pub(crate) fn to_json(&self) -> String {
        let (code, _, kind) = self.code.row();
        json!({"error": {"message": self.message, "type": kind, "param": self.param, "code": code}})
            .to_string()
    }
}
