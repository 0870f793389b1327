//! The streams that a request has left, and that may yet spare it a new prefill.

use super::Stream;

#[derive(Default)]
pub(super) struct EarlierStreams {
    /// An ended stream whose pages may still be on its worker. They are asked for only once.
    pub(super) preempted: Option<Stream>,
    /// A stream whose worker is silent, until it or a later attempt makes a token.
    pub(super) standby: Option<Stream>,
    /// Why the stream that its hint names is worth asking for, until another attempt makes a token.
    pub(super) parked: Option<Parked>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Parked {
    /// The stream was this request's until its link broke.
    Own,
    /// The stream was this request's until another gateway took it, which may have lost its run since.
    Taken,
    /// It wrote the log's last tokens, for whichever gateway.
    Hinted,
}
