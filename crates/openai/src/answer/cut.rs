//! An answer that `stop` has cut under a client's own grammar. Its ending waits for a renderer to say
//! whether the grammar may end there: the engine knows nothing of `stop`, and no gateway compiles one.

use std::task::{Context, Poll, ready};

use baton_gateway::Error;
use tokio::task::JoinSet;

use super::Renderer;
use crate::judge::Judge;

pub(super) struct Cut {
    judge: Judge,
    /// One at most. It is a task, since only one of an answer's choices is polled at a time.
    awaited: JoinSet<Result<(), Error>>,
}

impl Cut {
    /// Passes a parser's result on, unless that hangs on the grammar.
    pub(super) fn appeal(
        cut: Option<&mut Self>,
        parsed: Result<(), baton_parser::Error>,
    ) -> Result<(), baton_parser::Error> {
        match (cut, parsed) {
            (Some(cut), Err(baton_parser::Error { unless_allowed: Some(content), .. })) => {
                cut.awaited.spawn((cut.judge)(content));
                Ok(())
            }
            (_, parsed) => parsed,
        }
    }

    pub(super) fn is_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }
}

impl Renderer {
    pub(crate) fn judge_cuts(&mut self, judge: Judge) {
        self.cut = Some(Box::new(Cut { judge, awaited: JoinSet::new() }));
    }

    pub(super) fn awaits_verdict(&self) -> bool {
        self.cut.as_deref().is_some_and(Cut::is_awaited)
            && !self.has_failed()
            && !self.is_inside_event()
    }

    /// Ready once it awaits none.
    pub(super) fn poll_verdict(&mut self, context: &Context<'_>) -> Poll<()> {
        if self.awaits_verdict()
            && let Some(cut) = &mut self.cut
        {
            let context = &mut Context::from_waker(context.waker());
            let verdict = ready!(cut.awaited.poll_join_next(context)).and_then(Result::ok);
            verdict.unwrap_or(Err(Error::STOPPING)).unwrap_or_else(|error| self.fail(error));
        }
        Poll::Ready(())
    }
}
