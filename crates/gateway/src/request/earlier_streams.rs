//! The streams that a request has left, and that may yet spare it a new prefill.

use baton_protocol::AttemptId;

use super::Stream;
use crate::LinkId;

#[derive(Default)]
pub(super) struct EarlierStreams {
    /// An ended stream whose pages may still be on its worker.
    preempted: Option<Stream>,
    /// A stream whose worker is silent, until it or a later attempt makes a token.
    standby: Option<Stream>,
    /// Why the stream that its hint names is worth asking for, until another attempt makes a token.
    parked: Option<Parked>,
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

impl EarlierStreams {
    pub(super) fn preempt(&mut self, stream: Stream) {
        self.preempted = Some(stream);
    }

    pub(super) fn preempted(&self) -> Option<Stream> {
        self.preempted
    }

    /// A source has been asked for pages. A preempted stream's are asked for only once.
    pub(super) fn source_asked(&mut self) {
        self.preempted = None;
    }

    pub(super) fn stand_by(&mut self, stream: Stream) {
        self.standby = Some(stream);
    }

    pub(super) fn standby(&self) -> Option<Stream> {
        self.standby
    }

    pub(super) fn take_standby(&mut self) -> Option<Stream> {
        self.standby.take()
    }

    pub(super) fn take_standby_if_it_is(&mut self, link: LinkId, id: AttemptId) -> Option<Stream> {
        self.standby.take_if(|stream| stream.id == id && stream.decode == link)
    }

    pub(super) fn park(&mut self, parked: Parked) {
        self.parked = Some(parked);
    }

    pub(super) fn parked(&self) -> Option<Parked> {
        self.parked
    }

    pub(super) fn unpark(&mut self) {
        self.parked = None;
    }
}
