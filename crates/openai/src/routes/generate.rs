//! Hands a request for text to the gateway, and begins its answer.

use std::iter::{once, repeat_n};
use std::sync::Arc;

use baton_gateway::{self as gateway, Chat, Error, Prompt, Retry, Terms};
use baton_protocol::table::Id;
use baton_protocol::{BLOCK_TOKENS, BlockHash, RequestKey, RequestName, Tenant};
use baton_runtime::Mutex;
use baton_usage::Meter;
use http::HeaderValue;
use http::header::CACHE_CONTROL;
use serde_json::json;

use super::Api;
use super::head::Generate;
use super::listener::Listener;
use super::parsed::Parsed;
use super::response::{Response, json, typed};
use crate::Model;
use crate::answer::{Answer, EVENT_BYTES, LOGPROB_BYTES_PER_WRITE_MAX, Renderer, Shared};
use crate::body::{self, RequestBody};
use crate::content::Content;
use crate::detokenizer::Spelling;
use crate::dialect::{Ask, Choices, Dialect, Envelope, Framing, Place};
use crate::limits::{Connection, Lease};
use crate::model_key::ModelKey;
use crate::vllm::Plan;

/// A whole answer of up to this size is rendered before its head, and so gets a `Content-Length`.
const WHOLE_ANSWER_BYTES: usize = 64 << 10;

/// A body is parsed again to match its answer's beginning, or a duplicate that has yet to find that.
const REPARSES_MAX: usize = 4;

impl Api {
    /// A request that brought no ID gets another `id` if it must be served without the table.
    pub(super) async fn generate(
        &self,
        id: &mut String,
        head: Result<Box<Generate>, Error>,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Response, Error> {
        let mut head =
            head.inspect_err(|error| self.gateway.count_failures(None, [(&**id, None, error)]))?;
        let name = self.keys.name_of(head.tenant);
        let (mut is_unlogged, mut reparses) = (false, 0);
        loop {
            let opened = match self.open(id, name.clone(), &mut head, body, connection).await {
                Ok(opened) => opened,
                Err(error) => {
                    head.kept_body = None;
                    let error = self.unless_cancelled(error, id, &head, body).await;
                    self.gateway.count_failures(head.model, [(&**id, name, &error)]);
                    return Err(error);
                }
            };
            if head.kept_body.is_some() && opened.0.matches_its_beginning().await {
                head.kept_body = None;
            }
            match Self::begin(opened, head.sender(), connection).await {
                Err(Error { retry: Some(Retry::As(began)), .. })
                    if Some(began) != head.began
                        && head.kept_body.is_some()
                        && reparses < REPARSES_MAX =>
                {
                    (head.began, reparses) = (Some(began), reparses + 1);
                }
                Err(Error { retry: Some(Retry::Unlogged { cached_tokens_max }), .. })
                    if head.kept_prompt.is_some() =>
                {
                    *id = self.maker.unlogged(head.tenant);
                    (is_unlogged, head.terms.cached_tokens_max) = (true, cached_tokens_max);
                }
                Err(error) => {
                    head.kept_body = None;
                    return Err(self.unless_cancelled(error, id, &head, body).await);
                }
                Ok(mut response) => {
                    if is_unlogged {
                        let no = HeaderValue::from_static("false");
                        response.headers_mut().insert("x-baton-resumable", no);
                    }
                    return Ok(response);
                }
            }
        }
    }

    pub(super) async fn count(
        &self,
        id: &str,
        mut head: Box<Generate>,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Response, Error> {
        let id = Id::new(head.tenant, id);
        let parsed = self.read(&mut head, id, body, connection, &mut None).await?;
        Ok(json(json!({"input_tokens": parsed.prompt.tokens().len()}).to_string()))
    }

    /// A refusal invites a retry, and may have come before anybody looked at the ID.
    async fn unless_cancelled(
        &self,
        error: Error,
        id: &str,
        head: &Generate,
        body: &mut impl RequestBody,
    ) -> Error {
        if head.has_new_id || !error.invites_retry() {
            return error;
        }
        let keys = vec![RequestKey::new(head.tenant, id)];
        let lookup = self.gateway.find_cancelled(keys, head.waited());
        // Hyper would ask for the body with a `100 Continue`, and holds none of it meanwhile.
        let cancelled = if head.is_multiplexed {
            body::discard_during(body, lookup).await
        } else {
            lookup.await
        };
        if cancelled.is_empty() { error } else { Error::CANCELLED }
    }

    async fn begin(
        (mut answer, framing, held): (Box<Answer>, Framing, Option<Lease>),
        (tenant, model): (Tenant, ModelKey),
        connection: &Connection,
    ) -> Result<Response, Error> {
        // The status line waits, so that an early failure gets a true status code.
        answer.status().await?;
        if framing == Framing::Whole {
            let lease = connection.memory().lease_for(Some(tenant), model, WHOLE_ANSWER_BYTES).ok();
            let bytes = if lease.is_some() { WHOLE_ANSWER_BYTES } else { EVENT_BYTES };
            let content = Content::answer(answer.render_start(bytes).await?, *answer, lease);
            return Ok(typed("application/json", content));
        }
        let mut response = typed("text/event-stream", Content::stream(*answer, held));
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        // Or nginx would hold tokens back until its buffer was full.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        Ok(response)
    }

    /// Reads the body, and hands the request to the gateway.
    async fn open(
        &self,
        id: &str,
        tenant_name: Option<Arc<str>>,
        head: &mut Generate,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<(Box<Answer>, Framing, Option<Lease>), Error> {
        let Generate { dialect, tenant, .. } = *head;
        let whole_id @ Id { key, unlogged, .. } = Id::new(tenant, id);
        let mut early = None;
        let parsed = match head.kept_prompt.take() {
            Some(kept) => Parsed { waited: head.waited(), ..*kept },
            None => {
                let parsed = self.read(head, whole_id, body, connection, &mut early).await?;
                head.kept_prompt = head.has_new_id.then(|| Box::new(parsed.clone()));
                parsed
            }
        };
        let Parsed { model, ask, prompt, digest, plan, waited } = parsed;
        let lines = self.find_room_in_usage_log(head, connection.memory())?;

        let choices_per_prompt = plan.as_ref().map_or(1, |it| it.choices.into());
        let images = choices_per_prompt * ask.sampling.image_bytes();
        // Admission counts only tokens, and a schema or an image may be far larger.
        let held =
            ask.sampling.opaque.as_ref().map(|it| it.len() + 4 * model.repeated.len() + images);
        let held =
            held.map(|bytes| connection.memory().lease_for(Some(tenant), head.model_key, bytes));
        let (held, serving) = (held.transpose()?, connection.serve(tenant)?);
        let framing = if ask.stream { head.stream_framing } else { Framing::Whole };
        let class = head.terms.class.max(ask.tier.unwrap_or_default());
        let choices = match (ask.later.len(), choices_per_prompt) {
            (0, 1) => gateway::Choices::One,
            (0, _) => gateway::Choices::OfOnePrompt,
            _ => gateway::Choices::OfList,
        };
        let (tier, parsers) = (ask.tier, ask.parsers);
        let mut chat = Chat {
            model: model.name.clone(),
            tenant,
            terms: Terms { class, choices, parsers, is_whole: !ask.stream, ..head.terms },
            key,
            has_new_id: head.has_new_id,
            unlogged,
            body: digest,
            prompt,
            max_tokens: ask.max_tokens,
            sampling: ask.sampling.clone(),
            stop: ask.stop.clone().map(Box::new),
            wants_transcript: plan.is_some()
                || ask.constraint.is_some()
                || (ask.stream && dialect.has_recaps()),
            text_weights: plan.as_ref().and_then(|_| model.text_weights()),
            resume_after: None,
            waited,
            timeout: head.time_left(),
            connection: head.is_multiplexed.then(|| connection.number()),
            bill: None,
        };
        let renderer = |ask: &Ask, skipped| {
            let envelope = Envelope::new(RequestName::of(id), skipped, framing, ask.usage);
            Self::renderer(&model, dialect, ask, envelope.with_tier(tier))
        };
        let skipped = head.skipped((1 + ask.later.len()) * choices_per_prompt);
        let usage = self.usage_of(id, &tenant_name, (&model, &chat), &ask.later, &skipped);
        let subscribe = |choice, mut chat: Chat| {
            chat.bill = usage.as_ref().map(|it| it.bill(choice));
            self.gateway.subscribe(id, tenant_name.clone(), head.parent, chat)
        };
        let mut answer = if let Some(plan) = plan {
            let choices = (0..).zip(Self::choices((&ask, chat), plan, head, connection, renderer)?);
            let mut choices =
                Vec::from_iter(choices.map(|(index, (chat, it))| (subscribe(index, chat), it)));
            Answer::new(choices.remove(0), choices, serving)
        } else {
            // Plain text has one event for a token at most.
            chat.resume_after = match head.resume_after.as_ref().map(|it| &*it.0) {
                None => None,
                Some(&[Some(Place { id, event: 1 })]) => Some(id),
                Some(_) => return Err(Error::FOREIGN_EVENT),
            };
            let mut renderer = renderer(&ask, chat.resume_after.map_or(0, |it| it.tokens));
            ask.constraint.into_iter().for_each(|it| renderer.constrain(it));
            Answer::new((subscribe(0, chat), renderer), Vec::new(), serving)
        };
        early.into_iter().for_each(Listener::hand_over);
        let meter = self.usage_log.as_ref().zip(usage).map(|(log, usage)| Meter::new(log, usage));
        let meter = meter.map(|it| it.unlogged(unlogged.is_some()).paid_with(lines));
        if meter.is_some() || self.keys.has_limit(tenant) {
            answer.count(meter, &skipped, &connection.socket);
        }
        Ok((Box::new(answer), framing, held))
    }

    /// Makes a request and a renderer for each choice of an answer that is parsed. `first` is its first choice's.
    fn choices(
        (ask, first): (&Ask, Chat),
        plan: Plan,
        head: &Generate,
        connection: &Connection,
        renderer: impl Fn(&Ask, u32) -> Renderer,
    ) -> Result<Vec<(Chat, Renderer)>, Error> {
        let each = usize::from(plan.choices);
        let prompts = once((ask, &first.prompt)).chain(ask.later.iter().map(|it| (&it.0, &it.1)));
        let all = Vec::from_iter(prompts.flat_map(|it| repeat_n(it, each)));
        let tables = all.iter().filter_map(|(ask, _)| ask.table.as_deref());
        // Choices share a prompt's tokens, but its blocks' names are copied before admission sees them.
        let blocks: usize = all[1..].iter().map(|it| it.1.tokens().len() / BLOCK_TOKENS).sum();
        let bytes = all.len() * plan.bytes_held()
            + blocks * size_of::<BlockHash>()
            + tables.clone().map(|it| it.extras.bytes_held()).sum::<usize>()
            + ask.table.as_ref().map_or(0, |_| LOGPROB_BYTES_PER_WRITE_MAX);
        let lease = connection.memory().lease_for(Some(first.tenant), head.model_key, bytes)?;
        let (shape, after) = ((all.len() / each, each), head.resume_after.clone());
        let choices = Choices::new(shape, after, tables.cloned().collect())?;
        let places = choices.places.0.clone();
        let shared = Arc::new(Mutex::new(Shared { choices, _lease: Some(lease) }));
        let choice = |(index, (ask, prompt)): (usize, (&Ask, &Prompt))| {
            let mut chat = Chat {
                prompt: prompt.clone(),
                max_tokens: ask.max_tokens,
                resume_after: places[index].map(|it| it.id),
                ..first.clone()
            };
            chat.terms.is_part_of_resume = places.iter().any(Option::is_some);
            if index > 0 {
                let (own, earlier) = (index % each, index - index % each);
                chat.terms.first_choice = Some(chat.key);
                chat.key = chat.key.of_choice(chat.body, index as u8);
                chat.sampling.choice = (own > 0).then_some(own as u8);
                // Or a prompt that is listed twice would have the same answer twice.
                chat.sampling.seed = chat.sampling.seed.map(|it| it.wrapping_add(earlier as u64));
            }
            let mut renderer = renderer(ask, 0);
            renderer.parse(plan.clone(), index, shared.clone()).map(|()| (chat, renderer))
        };
        all.into_iter().enumerate().map(choice).collect()
    }

    fn renderer(
        model: &Arc<Model>,
        dialect: &'static dyn Dialect,
        ask: &Ask,
        envelope: Envelope,
    ) -> Renderer {
        let reads_from_start = envelope.skipped == 0;
        let stop = ask.stop.clone().map(|it| it.after(envelope.skipped as usize));
        let mut renderer = Renderer::new(model.clone(), dialect, envelope, stop);
        let drops_first_space = ask.spelling.drops_first_space && reads_from_start;
        renderer.spell(Spelling { drops_first_space, ..ask.spelling });
        ask.judge.iter().for_each(|it| renderer.judge_cuts(it.clone()));
        if reads_from_start {
            renderer.begin_with(ask.lead.clone());
        }
        renderer
    }
}
