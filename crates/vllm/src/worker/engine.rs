//! What a worker knows of its engine, and tells gateways of it.

use std::sync::Arc;

use baton_protocol::{Capabilities, ItlObjective, Role, ServedModel, TtftObjective, WorkerInfo};
use serde::Deserialize;

use super::cost::Cost;
use super::footprint::Footprint;

/// With no objective given, a step may take this many times as long as a lone stream's.
const STEPS_PER_OBJECTIVE: u32 = 4;

/// What an engine has said of itself, and what it was measured to do.
#[derive(Default)]
pub struct Engine {
    pub identity: Arc<str>,
    pub layout: Arc<str>,
    pub pool_tokens: u64,
    /// None if it has no limit of its own.
    pub context_tokens: Option<u32>,
    /// What 16 tokens take, over all of its ranks.
    pub page_bytes: Option<u32>,
    /// It stands for the weights, where those are only a number.
    pub weights: Option<u64>,
    /// As in [`Capabilities`].
    pub may_overrun: bool,
    pub is_plaintext: bool,
    pub is_rdma: bool,
    pub dials_nics: bool,
    /// Its costs are estimates from a few trials, and not known beforehand.
    pub is_measured: bool,
    /// It can hand a stream off at any token, and even after the stream has stopped.
    pub cuts_anywhere: bool,
    /// It computes a stream from its pages, and needs no token ids.
    pub reads_only_pages: bool,
    pub block_tokens: u64,
    pub footprint: Footprint,
    pub streams_max: usize,
    /// It has no chunked prefill.
    pub takes_whole_prompts: bool,
    /// It begins nothing until it has the orders that its last report has led to. Then it computes all
    /// the chunks that it is allowed in one pass, or if there are none, takes a step.
    pub waits_for_orders: bool,
    /// It takes a prompt whose first chunk is empty: gives it its blocks, and ends that chunk once it has
    /// its cached prefix. The blocks stay the prompt's while it waits.
    pub prepares_prompts: bool,
    /// It takes a stream's blocks when others need them, and later computes it again. Otherwise the
    /// worker preempts a stream, and its gateway moves it.
    pub can_pause: bool,
    /// By a pass's tokens, and by a step's streams. Only those of its worker's stages are measured.
    pub pass_cost: Cost,
    pub step_cost: Cost,
    pub tier: Tier,
}

impl Engine {
    pub(super) fn describe(
        &self,
        served: &ServedModel,
        stages: Stages,
        itl_objective: Option<ItlObjective>,
    ) -> WorkerInfo {
        let measured = ItlObjective::default().0.max(STEPS_PER_OBJECTIVE * self.step_cost.of(1));
        let is_measured = stages.include(Role::Decode);
        let itl_objective = itl_objective.or(is_measured.then_some(ItlObjective(measured)));
        WorkerInfo {
            model: self.identity.clone(),
            layout: self.layout.clone(),
            pool_tokens: self.pool_tokens,
            page_bytes: self.page_bytes,
            host_tokens: Some(self.tier.tokens),
            location: self.tier.is_shared().then(|| self.tier.location()),
            served: Some(Box::new(self.complete(served, stages))),
            weights: self.weights,
            itl_objective: itl_objective.unwrap_or_default(),
            capabilities: Capabilities {
                caches_answers: self.tier.is_shared(),
                may_overrun: self.may_overrun,
                is_plaintext: self.is_plaintext,
                is_rdma: self.is_rdma,
                needs_samples: !self.dials_nics,
                // A pre-copy is of use only to an engine that keeps it.
                hands_off: self.tier.is_shared(),
                cuts_anywhere: self.cuts_anywhere,
                reads_only_pages: self.reads_only_pages,
                is_measured: self.is_measured,
                is_elastic: stages.is_elastic,
            },
        }
    }

    /// A gateway may know nothing of a model that a worker names. So its prefill gives an objective
    /// that this engine can meet, unless one was set.
    fn complete(&self, served: &ServedModel, stages: Stages) -> ServedModel {
        let mut served = ServedModel { context_tokens: self.context_tokens, ..served.clone() };
        if served.name.is_some() && self.is_measured && stages.include(Role::Prefill) {
            let measured = TtftObjective::for_engine(self.pass_cost.of_one_more());
            served.ttft_base.get_or_insert(measured.base);
            served.ttft_per_1k_tokens.get_or_insert(measured.per_1k_tokens);
        }
        served
    }
}

/// Which stages a worker does.
#[derive(Clone, Copy)]
pub struct Stages {
    /// The one that it was started for.
    pub role: Role,
    /// It takes work of the other too.
    pub is_elastic: bool,
}

impl Stages {
    pub fn fixed(role: Role) -> Self {
        Self { role, is_elastic: false }
    }

    pub(super) fn include(self, stage: Role) -> bool {
        self.is_elastic || self.role == stage
    }
}

/// The pools in host memory that keep what a vLLM has evicted.
#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct Tier {
    /// Where each rank's sidecar takes calls, with commas between.
    pub addresses: Arc<str>,
    /// Zero if the tier is off.
    pub tokens: u64,
    /// Its size even then, since all pages pass through it.
    #[serde(skip)]
    pub staging_tokens: u64,
    /// Other workers can fetch what is in the engine's own blocks too.
    #[serde(skip)]
    pub serves_blocks: bool,
    /// Nobody checks that its NIC can be reached, so it fetches no prefix.
    #[serde(skip)]
    pub only_sends: bool,
    /// Where senders reach the first rank's NIC.
    #[serde(skip)]
    pub nic: Arc<str>,
}

impl Tier {
    /// What a grant says of it. A prefill knows by the NIC whether the way there is slow.
    pub(super) fn location(&self) -> Arc<str> {
        format!("{} {}", self.addresses, self.nic).into()
    }

    /// The addresses and the NIC in a [`Tier::location`].
    pub(super) fn read_location(location: &str) -> (&str, &str) {
        location.rsplit_once(' ').unwrap_or((location, ""))
    }

    /// Whether its worker fetches prefixes, and others can fetch from it.
    pub(super) fn is_shared(&self) -> bool {
        self.tokens > 0 || self.serves_blocks
    }
}

/// How often a sidecar has seen slow work get further. It has a process of its own, which no copy holds up.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Progress {
    /// Copies between vLLM's blocks and the pool.
    pub copies: u64,
    /// Transfers from other sidecars.
    pub fetches: u64,
}
