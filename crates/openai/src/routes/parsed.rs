//! A request's body, once it has been parsed.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::Prompt;
use baton_protocol::BodyDigest;

use crate::Model;
use crate::dialect::Ask;
use crate::vllm::Plan;

/// What is worked out from a body.
#[derive(Clone)]
pub(super) struct Parsed {
    pub(super) model: Arc<Model>,
    pub(super) ask: Ask,
    pub(super) prompt: Prompt,
    pub(super) digest: BodyDigest,
    pub(super) plan: Option<Plan>,
    pub(super) waited: Duration,
}

impl Parsed {
    pub(super) fn new(model: Arc<Model>, ask: Ask, prompt: Prompt, digest: BodyDigest) -> Self {
        let plan = (!ask.later.is_empty()).then(Plan::for_texts);
        Self { model, ask, prompt, digest, plan, waited: Duration::ZERO }
    }
}
