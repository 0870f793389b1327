//! Reads what vLLM has rendered, as what is asked of the gateway for each of a body's prompts.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use baton_gateway::{Error, Prompt};
use baton_parser::Constraint;
use baton_protocol::{Attachments, CONTEXT_TOKENS_MAX, Sampling, Tenant, TokenId};
use serde::de::IgnoredAny;

use super::allowed::RESPONSES;
use super::marks::text_of;
use super::rendered::{Rendered, SamplingParams, check_room_for_images};
use super::shown::FullerVocabulary;
use super::thinking::Thinking;
use super::{Draft, Plan, Vllm, plan, samples, settings};
use crate::Model;
use crate::detokenizer::{Spelling, unfinished_character};
use crate::dialect::options::{self, Count, Options, refuse};
use crate::dialect::{Ask, Dialect, LogprobTable, MESSAGES, Usage, WantedLogprobs};
use crate::judge::{Judge, Verdict};

/// The model as this answer shows it, the first prompt, and how to parse the answer, unless it is one plain text.
type Asked = (Arc<Model>, Ask, Prompt, Option<Plan>);

/// What the prompts of one body share.
struct Common<'a> {
    vllm: &'a Arc<Vllm>,
    model: &'a Model,
    tenant: Tenant,
    options: Options<'a>,
    draft: &'a Draft,
    plan: &'a Plan,
    special_tokens: Arc<BTreeMap<u32, String>>,
    opaque: Arc<str>,
}

impl Vllm {
    /// Step 3: reads vLLM's reply.
    pub(crate) fn ask(
        self: &Arc<Self>,
        (mut model, tenant): (Arc<Model>, Tenant),
        dialect: &dyn Dialect,
        body: &[u8],
        mut draft: Draft,
        rendered: &[u8],
    ) -> Result<Asked, Error> {
        let mut all = Rendered::all(rendered)?;
        let (options, _) = options::read::<IgnoredAny>(&model, "a request for text", body)?;

        // The prompts of a list differ only in their tokens and limits, so the first stands for all.
        let (first, params) = &mut all[0];
        let is_tagged = params.structured_outputs.as_ref().map(|it| it.structural_tag.is_some());
        if let Some(tag) = self.parsers.tag_that_forces_a_call(&draft.demands, is_tagged) {
            first.set_structural_tag(&tag, params);
        }
        let prompt = plan::Prompt {
            tokens: &first.token_ids,
            has_reasoning_parser: first.reasoning_parser_kwargs.is_some()
                && draft.began.is_none_or(|it| it.may_reason),
            has_reasoned: &mut first.reasoning_ended,
            is_tagged: params.structured_outputs.as_ref().map(|it| it.structural_tag.is_some()),
        };
        let mut plan = self.parsers.plan(&**self, mem::take(&mut draft.demands), prompt)?;
        let budget = plan.setup.reasoning.zip(params.thinking_token_budget);
        plan.thinking = budget.and_then(|(reasoning, budget)| Thinking::new(reasoning, budget));
        first.hand_over_reasoning(&plan, params);
        refuse([
            ("messages", first.features.is_some()),
            // The engine would index its logits with it.
            (
                "stop_token_ids",
                params.stop_token_ids.iter().flatten().any(|&it| it >= self.tokens.len()),
            ),
        ])?;

        plan.stop_at(&draft.shown.extras.stop_tokens, &**self);

        // No token is shown that would break the answer's format.
        let has_special_tokens = draft.shown.has_special_tokens && !plan.setup.has_headers();
        let is_free = params.structured_outputs.is_none() && plan.setup.tools.is_none();
        let has_stop = draft.shown.has_stop && is_free && !plan.setup.has_headers();
        let special_tokens = plan.marks.special_tokens.clone();
        if has_stop || has_special_tokens {
            // Those that are shown are text like any other to a parser.
            let shown = has_special_tokens.then(|| mem::take(&mut plan.marks.special_tokens));
            let (plain, special_tokens) = (self.clone(), shown.unwrap_or_default());
            Arc::make_mut(&mut model).vocabulary =
                Arc::new(FullerVocabulary { plain, special_tokens, has_stop });
        }
        if draft.route.path == RESPONSES {
            Arc::make_mut(&mut model).repeated =
                settings::repeated(body, params, draft.is_truncated);
        }

        let common = Common {
            vllm: self,
            model: &model,
            tenant,
            options: dialect.adapt(options),
            draft: &draft,
            plan: &plan,
            special_tokens,
            opaque: first.opaque()?.into(),
        };
        let asks = all.into_iter().enumerate().map(|(index, it)| common.ask(index, it));
        let mut later = asks.collect::<Result<Vec<_>, _>>()?;
        let (ask, prompt) = later.remove(0);
        let is_plain = plan.is_plain() && ask.table.is_none() && later.is_empty();
        let parsers = self.parsers.used_by(&plan);
        Ok((model, Ask { later, parsers, ..ask }, prompt, (!is_plain).then_some(plan)))
    }
}

impl Common<'_> {
    /// For the prompt at that index.
    fn ask(
        &self,
        index: usize,
        (rendered, params): (Rendered, SamplingParams),
    ) -> Result<(Ask, Prompt), Error> {
        let (&Self { vllm, draft, plan, .. }, tokens) = (self, rendered.token_ids);
        let mut ask = self.within_limit(tokens.len(), params.max_tokens())?;
        if draft.wants_continuous_usage && ask.usage == Usage::Last {
            ask.usage = Usage::Continuous { prompt_tokens: tokens.len() as u32 };
        }
        let extras = draft.shown.extras((index, &tokens), ask.stream, || self.text(&tokens))?;
        let adapter = self.model.adapter.as_ref();
        let images = rendered.images.map(|it| it.get().into());
        let attachments = Attachments { adapter: adapter.map(|it| it.digest), images };
        ask.sampling = Sampling {
            attachments: (attachments != Attachments::default()).then(|| attachments.into()),
            opaque: Some(self.opaque.clone()),
            logprobs: plan.logprobs.as_ref().map(|it| it.per_token),
            scores: extras.as_ref().and_then(|it| it.scores),
            has_own_seed: (params.seed.is_some() && params.temperature != Some(0.0))
                .then_some(true),
            has_grammar: params.structured_outputs.is_some(),
            ..ask.sampling
        };
        ask.max_tokens = samples::fit_log((draft.route.limit, draft.max_tokens.is_some()), &ask)?;
        check_room_for_images(&ask.sampling, tokens.len() + ask.max_tokens as usize, plan.choices)?;
        ask.constraint = plan.setup.constraint.clone();
        let may_be_cut = ask.constraint == Some(Constraint::Grammar) && ask.stop.is_some();
        ask.judge = may_be_cut.then(|| self.judge());
        ask.stop = ask.stop.map(|it| it.with_min_tokens(params.min_tokens));
        ask.lead = unfinished_character(&**vllm, &tokens);
        ask.spelling = Spelling { keeps_stop: draft.shown.has_stop, ..vllm.spelling };
        let has_text =
            |it: &TokenId| vllm.tokens.get(it.0 as usize).is_some_and(|it| !it.is_empty());
        // A grammar may have asked for that space.
        ask.spelling.drops_first_space &= !ask.sampling.has_grammar && !tokens.iter().any(has_text);

        // A matcher sees only the answer's own tokens.
        let may_stop_at =
            |start| ask.stop.as_ref().is_some_and(|it| it.has_string_beginning(start));
        let is_secret = plan.hides_reasoning && plan.setup.reasoning.is_some();
        refuse([
            (self.options.stop_field(), !ask.lead.is_empty() && may_stop_at(&ask.lead)),
            (self.options.stop_field(), ask.spelling.drops_first_space && may_stop_at(b" ")),
            ("return_token_ids", is_secret && extras.as_ref().is_some_and(|it| it.has_ids)),
        ])?;
        if plan.logprobs.is_some() || extras.is_some() {
            let special_tokens = self.special_tokens.clone();
            let none = WantedLogprobs { per_token: 0, top: 0, special_tokens };
            let (wanted, extras) =
                (plan.logprobs.clone().unwrap_or(none), extras.unwrap_or_default());
            ask.table = Some(Box::new(LogprobTable::new(wanted, extras, vllm.clone())));
        }
        // An answer that is resumed keeps its version of the adapter, so only the name counts here.
        let salt = adapter.map(|it| format!("{:?}{}", it.name, ask.cache_salt));
        let salt = salt.as_deref().unwrap_or(&ask.cache_salt);
        let prompt = Prompt::with_images(self.tenant, salt, tokens, rendered.marks);
        Ok((ask, prompt.with_time(rendered.rendered_at)))
    }

    fn judge(&self) -> Judge {
        let (vllm, tenant, rendered) = (self.vllm.clone(), self.tenant, self.opaque.clone());
        Arc::new(move |content| -> Verdict {
            let (vllm, rendered) = (vllm.clone(), rendered.clone());
            Box::pin(async move { vllm.renderers.judge(tenant, &rendered, &content).await })
        })
    }

    /// A limit gives way to the operator's. It gives way to the context only in Anthropic's API,
    /// or beside a prompt that is cut to fit.
    fn within_limit(&self, prompt_tokens: usize, room: u64) -> Result<Ask, Error> {
        let Draft { route, max_tokens, context_tokens, is_truncated, .. } = *self.draft;
        let gives_way = |context| is_truncated || prompt_tokens as u64 + room < context;
        let is_too_long = |limit, context| limit > context || (limit > room && !gives_way(context));
        let (context, limit) = match max_tokens.zip(context_tokens) {
            Some((limit, context))
                if is_too_long(limit, context as u64) && route.path != MESSAGES =>
            {
                (context, Some(Count(limit)))
            }
            _ => ((prompt_tokens + room as usize).min(CONTEXT_TOKENS_MAX), None),
        };
        let prompt = (route.prompt[0].0, prompt_tokens);
        self.options.clone().ask(self.model, context, prompt, (route.limit, limit), room)
    }

    /// Of a prompt, with its special tokens.
    fn text(&self, tokens: &[TokenId]) -> String {
        let text = text_of(&**self.vllm, &self.special_tokens, tokens);
        let rest = text.strip_prefix(b" ").filter(|_| self.vllm.spelling.drops_first_space);
        String::from_utf8_lossy(rest.unwrap_or(&text)).into()
    }
}
