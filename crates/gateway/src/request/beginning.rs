//! An ID and body have one beginning, which is committed with the first token of any choice.
//!
//! | It has | A request that differs |
//! |---|---|
//! | a name, a class, an engine, an adapter and a limit | takes the beginning's |
//! | a prompt, a model's name and parsers | fails, and says how its body must be parsed to match |
//!
//! A request learns it from the table's summary, or from one of its [`Siblings`](super::Siblings).

use baton_protocol::table::Beginning;
use baton_protocol::{Form, LocalTime, Origin, StreamId};

use super::{Context, Request};
use crate::{Began, Chat, Choices, Error, LinkId, Retry};

impl Request {
    /// That stream has made the log's first token.
    pub(super) fn make_beginning(
        &mut self,
        context: &mut Context,
        stream: StreamId,
        decode: LinkId,
    ) {
        let (chat, answer) = (&self.details.chat, &mut self.answer);
        let adapter = chat.sampling.adapter();
        let origin = |engine| Origin { prompt: context.prompt_digest(chat), engine, adapter };
        let beginning = Beginning {
            name: answer.sibling.as_ref().map_or(stream, |it| it.name),
            cached_tokens: answer.cache_hits.least().unwrap_or(0).min(answer.prompt_tokens),
            class: self.class,
            origin: context.router.engine(decode).map(origin),
            rendered_at: chat.prompt.rendered_at(),
            bill: chat.bill.clone(),
            scores: answer.scores.as_ref().map(|it| it.0.len() as u32),
            form: Some(chat.form()),
            max_tokens: Some(chat.max_tokens),
        };
        // One that has no readers may just have failed to match a sibling.
        if answer.sibling.is_none() && answer.has_readers() {
            context.siblings.set_beginning(chat, &beginning);
        }
        answer.beginning = Some(Box::new(beginning));
    }

    /// The table has said how its own answer began.
    pub(super) fn take_beginning(&mut self, context: &mut Context, beginning: &Beginning) {
        if self.hold_to(context, beginning, true) {
            self.answer.beginning = Some(Box::new(beginning.clone()));
        }
    }

    /// Takes the beginning of another choice at this gateway, unless it has one of its own.
    pub(super) fn follow_siblings(&mut self, context: &mut Context) {
        if self.answer.beginning.is_none()
            && self.answer.log.length() == 0
            && let Some(sibling) = context.siblings.beginning(&self.details.chat)
        {
            self.take_sibling(context, &sibling.clone());
        }
    }

    /// Fails if it has nothing committed and cannot match another choice, without waiting for the table to say so.
    pub(crate) fn yield_to_siblings(&mut self, context: &mut Context) {
        let chat = &self.details.chat;
        if self.commits.deliverable() == 0
            && let Some(sibling) = context.siblings.beginning(chat).cloned()
        {
            self.match_or_fail(context, &sibling, chat.terms.choices != Choices::OfList);
        }
    }

    /// Another choice has begun so, and this one has nothing committed. What workers have done for this one is dropped, unless it matches.
    pub(super) fn take_sibling(&mut self, context: &mut Context, sibling: &Beginning) {
        if self.answer.bodys_beginning().is_some_and(|it| it.name == sibling.name) {
            return;
        }
        let asked = |chat: &Chat| (chat.terms.class, chat.sampling.adapter(), chat.max_tokens);
        let before = asked(&self.details.chat);
        if !self.hold_to(context, sibling, self.details.chat.terms.choices != Choices::OfList) {
            return;
        }
        let engine = sibling.origin.map(|it| it.engine);
        let decode = self.state.transfer().map(|it| it.route.decode);
        if self.answer.log.length() > 0
            || asked(&self.details.chat) != before
            || decode.is_some_and(|it| context.router.engine(it) != engine)
        {
            self.drop_tail(context);
            self.answer.scores = None;
        }
        self.answer.sibling = Some(Box::new(sibling.clone()));
    }

    /// Makes the request match that beginning, or fails it and returns false. `is_of_its_prompt`: the
    /// beginning is its own, or that of another choice of the same prompt.
    fn hold_to(
        &mut self,
        context: &mut Context,
        beginning: &Beginning,
        is_of_its_prompt: bool,
    ) -> bool {
        // Even if this request fails, or its clients would be sent back by a beginning that has lost.
        context.siblings.set_beginning(&self.details.chat, beginning);
        if !self.match_or_fail(context, beginning, is_of_its_prompt) {
            return false;
        }
        let &Beginning { class, origin, max_tokens, .. } = beginning;
        let chat = &mut self.details.chat;
        if let Some((origin, attachments)) = origin.zip(chat.sampling.attachments.as_mut()) {
            attachments.adapter = origin.adapter;
        }
        if let Some(max_tokens) = max_tokens.filter(|_| is_of_its_prompt) {
            (chat.max_tokens, self.answer.max_tokens) = (max_tokens, max_tokens);
        }
        (self.class, chat.terms.class) = (class, class);
        true
    }

    /// Fails the request and returns false, unless its body was parsed as that beginning's was.
    fn match_or_fail(
        &mut self,
        context: &mut Context,
        &Beginning { origin, rendered_at, form, .. }: &Beginning,
        is_of_its_prompt: bool,
    ) -> bool {
        let chat = &self.details.chat;
        let has_same_prompt =
            !is_of_its_prompt || origin.is_none_or(|it| it.prompt == context.prompt_digest(chat));
        let checked = check(chat, has_same_prompt, rendered_at, form);
        checked.inspect_err(|error| self.fail(context, error)).is_ok()
    }

    /// Whether another connection with its ID and body may read this request's log.
    pub(crate) fn check_duplicate(&self, duplicate: &Chat) -> Result<(), Error> {
        let chat = &self.details.chat;
        let has_same_prompt = duplicate.prompt.name() == chat.prompt.name();
        check(duplicate, has_same_prompt, chat.prompt.rendered_at(), Some(chat.form()))
    }
}

/// Whether the chat's connection would show an answer as it began: at that time, and with that form.
fn check(
    chat: &Chat,
    has_same_prompt: bool,
    rendered_at: Option<LocalTime>,
    form: Option<Form>,
) -> Result<(), Error> {
    let own = chat.form();
    let form = form.unwrap_or(own);
    if form.needs_key.is_some() && own.needs_key.is_none() {
        return Err(Error::NEEDS_KEY);
    }
    let error = if !has_same_prompt || form.model != own.model {
        Error::MODEL_GONE
    } else if form.parsers != own.parsers {
        Error::PARSERS_GONE
    } else {
        return Ok(());
    };
    let began = |rendered_at, form: Form| Began {
        rendered_at,
        model: Some(form.model),
        may_reason: form.parsers.reasoning.is_some(),
    };
    let (first, today) = (began(rendered_at, form), began(chat.prompt.rendered_at(), own));
    Err(Error { retry: (first != today).then_some(Retry::As(first)), ..error })
}
