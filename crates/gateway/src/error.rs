//! Every way in which a request can fail.

use std::borrow::Cow;

use baton_protocol::{Class, LocalTime, NameDigest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Code {
    InvalidRequest,
    InvalidApiKey,
    ModelNotFound,
    #[strum(serialize = "not_found")]
    NoSuchRoute,
    Conflict,
    Expired,
    TooLarge,
    Busy,
    Cancelled,
    Integrity,
    /// The model wrote what the request forbade, or what cannot be read.
    InvalidAnswer,
    Unavailable,
    /// The body did not come in time. Only its status differs from `Unavailable`'s.
    #[strum(serialize = "unavailable")]
    TooSlow,
    Timeout,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub code: Code,
    pub message: Cow<'static, str>,
    /// The field of the request that was wrong.
    pub param: Option<&'static str>,
    /// When there will be room, if its tenant is at its limit of tokens a minute.
    pub retry_after_s: Option<u8>,
    /// How the request may yet be served, with no word to its client.
    pub retry: Option<Retry>,
}

/// How whoever serves a client is to submit its request again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// With its body parsed as it was when its answer began.
    As(Began),
    /// Under an [unlogged](crate::Maker::unlogged) ID, and with this as its [`crate::Terms::cached_tokens_max`].
    Unlogged { cached_tokens_max: Option<u32> },
}

/// What a body must be parsed with, if it is to match its answer's beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Began {
    /// What the clock showed, if the chat template read that.
    pub rendered_at: Option<LocalTime>,
    /// `None` if the table does not have it.
    pub model: Option<NameDigest>,
    /// Its text is read with a parser of reasoning, if its model has one.
    pub may_reason: bool,
}

impl Code {
    pub fn as_str(self) -> &'static str {
        self.into()
    }

    pub const fn because(self, message: &'static str) -> Error {
        self.with(Cow::Borrowed(message))
    }

    pub fn saying(self, message: String) -> Error {
        self.with(Cow::Owned(message))
    }

    const fn with(self, message: Cow<'static, str>) -> Error {
        Error { code: self, message, param: None, retry_after_s: None, retry: None }
    }
}

impl Error {
    pub fn invites_retry(&self) -> bool {
        matches!(self.code, Code::Busy | Code::Unavailable)
    }

    /// Its message, unless that was made for this request, and so may quote its body.
    pub(crate) fn reason(&self) -> Option<&'static str> {
        if let Cow::Borrowed(message) = self.message { Some(message) } else { None }
    }

    pub const STALE_CANCEL: Self =
        Code::Unavailable.because("This gateway was held up before it answered. Cancel it again.");
    pub const BUSY: Self = Code::Busy.because("The fleet is at capacity. Try again shortly.");
    const BATCH_BUSY: Self =
        Code::Busy.because("Nothing is left over for batch work now. Try again later.");
    pub const CANCELLED: Self = Code::Cancelled.because("The request was cancelled.");
    pub(crate) const DUPLICATES: Self =
        Code::Busy.because("Too many connections are reading this answer. Try again shortly.");
    pub(crate) const EXPIRED: Self =
        Code::Expired.because("This request's answer is no longer kept. Ask again with a new ID.");
    pub const TIMEOUT: Self = Code::Timeout.because("X-Request-Timeout-Ms has run out.");
    pub const STOPPING: Self =
        Code::Unavailable.because("This gateway is stopping. Retry through another.");
    pub const USAGE_LOG_FULL: Self = Code::Unavailable
        .because("This gateway cannot write its usage log. Retry through another.");
    pub(crate) const NO_WORKERS: Self = Code::Unavailable
        .because("No prefill or no decode node of this model is working. Try again later.");
    pub const NO_SUCH_MODEL: Self = Code::ModelNotFound
        .because("That model does not exist, or no worker serves it. GET /v1/models lists them.");
    pub(crate) const UNCOMMITTED: Self = Code::Unavailable
        .because("The ID table does not answer, so this answer cannot go on. Resume it later.");
    pub(crate) const LEASE_LOST: Self =
        Code::Unavailable.because("This gateway has lost its lease. Retry through another.");
    pub const MODEL_GONE: Self = Code::Unavailable
        .because("The model has changed since this answer began. Ask again with a new ID.");
    pub(crate) const PARSERS_GONE: Self = Code::Unavailable.because(
        "The model's parsers have changed since this answer began. Ask again with a new ID.",
    );
    pub const HARMFUL: Self = Code::Unavailable.because(
        "Several engines have died or hung on this request, so it is not tried again. Change it.",
    );
    pub(crate) const TOO_LONG: Self = Code::TooLarge.because(
        "The prompt and `max_tokens` do not fit in a worker's pool. Ask for fewer tokens.",
    );
    pub(crate) const OTHER_BODY: Self =
        Code::Conflict.because("This request ID was used with another body. Choose a new ID.");
    pub(crate) const NEEDS_KEY: Self = Code::Conflict.because(
        "This request ID was used under API keys, and this gateway has none. Choose a new ID.",
    );
    pub const FOREIGN_EVENT: Self =
        Code::Conflict.because("Last-Event-ID does not belong to this answer. Retry without it.");

    pub fn busy(class: Class) -> Self {
        if class.is_batch() { Self::BATCH_BUSY } else { Self::BUSY }
    }

    pub(crate) fn failed_in_engine(why: &str) -> Self {
        Code::Unavailable.saying(format!("The engine cannot go on with this request: {why}"))
    }

    /// Refuses a request for want of the ID table. One that brought no ID can be served without it.
    pub(crate) fn table_out_of_reach(has_new_id: bool, cached_tokens_max: Option<u32>) -> Self {
        let retry = has_new_id.then_some(Retry::Unlogged { cached_tokens_max });
        Self { retry, ..baton_ids::Error::TableSilent.into() }
    }

    pub fn invalid(param: Option<&'static str>, message: impl Into<Cow<'static, str>>) -> Self {
        Self { param, ..Code::InvalidRequest.with(message.into()) }
    }

    /// Its name in the metrics. A tenant that is at its limit does not mean that the fleet is busy.
    pub(crate) fn outcome(&self) -> &'static str {
        match self.retry {
            _ if self.retry_after_s.is_some() => "over_limit",
            Some(Retry::As(_)) => "rendered_again",
            Some(Retry::Unlogged { .. }) => "sent_again_unlogged",
            None if *self == Self::BATCH_BUSY => "batch_busy",
            None => self.code.as_str(),
        }
    }
}

impl From<baton_ids::Error> for Error {
    fn from(error: baton_ids::Error) -> Self {
        use baton_ids::Error::*;
        match error {
            Cancelled => Self::CANCELLED,
            Conflict => Self::OTHER_BODY,
            Expired => Self::EXPIRED,
            Stopping => Self::STOPPING,
            NoRoom | TableBusy | TooManyCancels => Code::Busy.because(error.into()),
            TableSilent | TableRefusesIds | TableConfirmsNoCancel | GatewaySilent | WasPaused => {
                Code::Unavailable.because(error.into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_by_the_id_table_has_a_reason_for_the_log() {
        for refusal in [baton_ids::Error::TableBusy, baton_ids::Error::TableSilent] {
            assert_eq!(Error::from(refusal).reason(), Some(&*refusal.to_string()));
        }
    }
}
