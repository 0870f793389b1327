//! Holds a retry to how its answer began: its name, its class, its engine and its prompt.
//!
//! The answer's owner has those. Once the table has forgotten it, or if it never heard of it, a
//! resume's event id has them too: see [`crate::signer`].

use baton_protocol::table::Owner;

use super::{Context, Request};
use crate::{Error, EventId};

impl Request {
    /// Whether its log is left from an earlier use of its ID, which no client here goes on with.
    pub(super) fn has_a_forgotten_log(&self, owner: Option<&Owner>) -> bool {
        owner.is_none()
            && self.takeover.log_of().is_some()
            && !self.answer.has_any_reader_started()
            && !self.details.chat.terms.is_part_of_resume
            && self.answer.resumed_events().next().is_none()
    }

    /// False while only a tag says which engine began it, and this gateway has met no such worker.
    pub(super) fn find_tagged_engine(&mut self, context: &Context) -> bool {
        let (None, Some(tag)) = (self.answer.log.origin, self.details.engine_tag) else {
            return true;
        };
        let engine = context.router.engine_tagged(tag);
        self.answer.log.origin = engine.map(|it| context.origin_of(&self.details.chat, it));
        engine.is_some()
    }

    /// Follows a read of the owner, whose stream the answer has by now.
    pub(super) fn recall_beginning(&mut self, context: &mut Context, owner: Option<&Owner>) {
        let chat = &self.details.chat;
        let forgotten = |it| context.signer.beginning_on(chat, it).filter(|_| owner.is_none());
        let beginning = |it: EventId| it.beginning.or_else(|| forgotten(it.stream?));
        let signed = self.answer.resumed_events().find_map(beginning);
        let signed = signed.filter(|it| self.source().is_none_or(|own| own.first() == it.name));
        // An owner with no address was made of an event id alone.
        let unheard = owner.filter(|it| it.decode_address.is_empty() && it.engine.is_none());
        let unheard_tag = unheard.and_then(|it| context.signer.verify_stream(chat, it.stream));
        self.answer.beginning = signed;
        self.answer.has_unproven_name = unheard.is_some() && unheard_tag.is_none();

        // If its log is lost, only the same weights can generate it again.
        let origin = owner.and_then(|it| it.engine).map(|it| context.origin_of(chat, it));
        self.answer.log.origin = self.answer.log.origin.or(origin);
        let tag = unheard_tag.or(signed.map(|it| it.engine_tag));
        self.details.engine_tag = tag.filter(|&it| it != 0);
        self.find_tagged_engine(context);
        let chat = &self.details.chat;

        if let Some(first) = owner.and_then(|it| it.rendering.as_deref())
            && first.prompt != context.prompt_digest(chat)
            && chat.prompt.rendered_at().is_some_and(|it| it != first.time)
        {
            let error = Error::rendered_otherwise(first.time);
            self.answer.fail(context, |newcomer| newcomer.map(|_| error.clone()));
        }
        if let Some(class) = self.source().and_then(|it| it.class).or(signed.map(|it| it.class)) {
            (self.class, self.details.chat.terms.class) = (class, class);
        }
    }
}
