//! An answer that may hold tool calls or reasoning. vLLM's parser reads it once it is complete, so
//! a stream of one has an event with the role, and then one with the whole message.

use std::future::poll_fn;
use std::sync::Arc;

use baton_gateway::Error;
use baton_gateway::shell::{Subscription, Unread};
use baton_protocol::{RequestName, Tenant};

use crate::Model;
use crate::content::Content;
use crate::dialect::{Dialect, Envelope, Framing, begin_parsed, end_parsed};
use crate::limits::{Lease, Serving};
use crate::vllm::Parser;

pub(crate) struct ParsedAnswer {
    pub(crate) subscription: Subscription,
    pub(crate) parser: Parser,
    pub(crate) model: Arc<Model>,
    pub(crate) dialect: &'static dyn Dialect,
    pub(crate) tenant: Tenant,
    pub(crate) name: RequestName,
    pub(crate) envelope: Envelope,
    pub(crate) _serving: Serving,
}

impl ParsedAnswer {
    /// Returns when the status is known.
    pub(crate) async fn content(
        mut self: Box<Self>,
        lease: Option<Lease>,
    ) -> Result<Content, Error> {
        if self.envelope.framing == Framing::Whole {
            return Ok(Content::parsed(self.finish().await?, None, lease));
        }
        self.wait(|unread| (!unread.tokens.is_empty() || unread.end.is_some()).then_some(()))
            .await?;
        let mut start = Vec::new();
        begin_parsed(&self.model, &self.envelope, &mut start);
        let rest = async move {
            self.finish().await.unwrap_or_else(|error| {
                let mut bytes = Vec::new();
                self.dialect.failure(&mut self.envelope, &error, &mut bytes);
                bytes
            })
        };
        Ok(Content::parsed(start, Some(Box::pin(rest)), lease))
    }

    async fn finish(&self) -> Result<Vec<u8>, Error> {
        let end = |unread: &Unread| {
            let (ending, mut cursor) = (unread.end.clone()?.ok()?, **unread.start.as_ref()?);
            cursor.advance(&unread.tokens);
            Some((ending, (!unread.tokens.is_empty()).then(|| cursor.id())))
        };
        let (ending, id) = self.wait(end).await?;
        let message = tokio::select! {
            message = self.parser.parse(self.tenant, self.name, &ending) => message?,
            Err(error) = self.wait(|_| None::<()>) => return Err(error),
        };
        let mut bytes = Vec::new();
        end_parsed(&self.model, &self.envelope, id, &message, &ending, &mut bytes);
        Ok(bytes)
    }

    /// Until `look` finds something, or the request fails.
    async fn wait<T>(&self, look: impl Fn(&Unread) -> Option<T>) -> Result<T, Error> {
        let look = |unread: &Unread| match unread.end.as_deref() {
            Some(Err(error)) => Some(Err(error.clone())),
            _ => look(unread).map(Ok),
        };
        poll_fn(|context| self.subscription.poll_turn(context, look)).await
    }
}
