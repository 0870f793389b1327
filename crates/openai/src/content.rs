//! The body of a response, in pieces of whatever size the connection has room for.

use std::task::{Context, Poll, ready};

use baton_gateway::shell::Preview;
use bytes::Buf;

use crate::answer::Answer;
use crate::door::Lease;
use crate::piece::Piece;

pub(crate) struct Content {
    rendered: Piece,
    rest: Option<Answer>,
    /// For `rendered`, if that is more than an event.
    _lease: Option<Box<Lease>>,
}

impl Content {
    pub(crate) fn whole(text: String) -> Self {
        Self { rendered: text.into_bytes().into(), rest: None, _lease: None }
    }

    pub(crate) fn answer(start: Piece, rest: Answer, lease: Option<Lease>) -> Self {
        let rest = (!rest.has_ended()).then_some(rest);
        Self { rendered: start, rest, _lease: lease.map(Box::new) }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.length() == Some(0)
    }

    pub(crate) fn preview(&self) -> Option<&Preview> {
        self.rest.as_ref().map(Answer::preview)
    }

    /// What is left, once it has all been rendered.
    pub(crate) fn length(&self) -> Option<usize> {
        self.rest.is_none().then_some(self.rendered.remaining())
    }

    /// Ready when there is something to [take](Content::take).
    pub(crate) fn poll_ready(&mut self, context: &Context<'_>) -> Poll<()> {
        if let Some(answer) = self.rest.as_mut().filter(|_| !self.rendered.has_remaining()) {
            self.rendered = ready!(answer.poll_render(context));
            self.rest.take_if(|answer| answer.has_ended());
        }
        Poll::Ready(())
    }

    pub(crate) fn take(&mut self, bytes_max: usize) -> Piece {
        self.rendered.split_to(bytes_max)
    }
}
