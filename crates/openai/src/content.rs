//! The body of a response, in pieces of whatever size the connection has room for.

use std::mem;
use std::task::{Context, Poll, ready};

use bytes::Bytes;

use crate::answer::Answer;
use crate::door::Lease;

/// The text in one event, roughly. An error cannot overtake an event that has been rendered.
pub(crate) const EVENT_BYTES: usize = 1750;

pub(crate) struct Content {
    rendered: Bytes,
    rest: Option<Answer>,
    /// For `rendered`, if that is more than an event.
    _lease: Option<Lease>,
}

impl Content {
    pub(crate) fn whole(bytes: impl Into<Bytes>) -> Self {
        Self { rendered: bytes.into(), rest: None, _lease: None }
    }

    pub(crate) fn answer(start: Vec<u8>, rest: Answer, lease: Option<Lease>) -> Self {
        Self { rendered: start.into(), rest: (!rest.has_ended()).then_some(rest), _lease: lease }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.rendered.is_empty() && self.rest.is_none()
    }

    /// If it is known.
    pub(crate) fn length(&self) -> Option<usize> {
        self.rest.is_none().then_some(self.rendered.len())
    }

    pub(crate) fn poll_piece(&mut self, context: &Context<'_>, bytes_max: usize) -> Poll<Bytes> {
        if let Some(answer) = self.rest.as_mut().filter(|_| self.rendered.is_empty()) {
            self.rendered = ready!(answer.poll_render(context, EVENT_BYTES)).into();
            self.rest.take_if(|answer| answer.has_ended());
        }
        Poll::Ready(if self.rendered.len() <= bytes_max {
            mem::take(&mut self.rendered)
        } else {
            self.rendered.split_to(bytes_max)
        })
    }
}
