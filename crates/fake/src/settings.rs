//! What an operator chooses about a node, and what its parts are told of that.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, PageLayout, Profile};
use baton_protocol::{ItlObjective, Role, ServedModel};
use baton_transfer::{SEAL_BYTES, Sabotage};
use baton_transport::{Encryption, Memory, Transport};
use baton_vllm::Sidecar;
use baton_vllm::worker::{Cost, Engine, Footprint, Stages, Tier, Worker};

/// A hit saves a pass, so the cache has the whole pool. But where roles are fixed, one at decode saves
/// only a transfer, and most of those are of a few system prompts.
const DECODE_CACHE_PAGES: u32 = 16_384;

/// A cap on the batch, for when steps take no time.
const STREAMS_MAX: usize = 4096;

/// The size of a page together with its seal.
pub const fn sealed_bytes(layout: PageLayout) -> usize {
    layout.page_bytes() + SEAL_BYTES
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// The stage that it was started for.
    pub role: Role,
    /// It takes work of the other stage too.
    pub is_elastic: bool,
    pub served: ServedModel,
    /// The model's state before its first token. It stands for the weights.
    pub model_seed: u64,
    /// Each token is drawn at random from four, so that no answer can be made again.
    pub is_sampled: bool,
    pub layout: PageLayout,
    pub profile: Profile,
    /// How many times as long as the profile says a pass or a step takes.
    pub slowdown: f64,
    pub itl_objective: ItlObjective,
    /// How many pages of memory the idle cache may add to what requests use. It has a default for
    /// each role.
    pub cache_pages: Option<u32>,
    /// Where other nodes call this one. On real sockets it is `NAME@HOST:PORT`.
    pub address: Arc<str>,
    /// Where senders reach this worker's NIC.
    pub nic_address: Arc<str>,
    /// Pages go only between workers that agree on these two.
    pub encryption: Encryption,
    pub transport: Transport,
    pub sabotage: Sabotage,
}

impl Settings {
    /// `cache_pages`, or its role's default.
    pub(crate) fn cache_budget(&self) -> usize {
        let is_decode_only = self.role == Role::Decode && !self.is_elastic;
        let default = if is_decode_only { DECODE_CACHE_PAGES } else { u32::MAX };
        self.cache_pages.unwrap_or(default) as usize
    }

    pub(crate) fn takes_pages(&self) -> bool {
        self.role == Role::Decode || self.is_elastic
    }

    pub(crate) fn worker(&self) -> Worker {
        let stages = Stages { role: self.role, is_elastic: self.is_elastic };
        Worker::new(stages, Some(self.itl_objective)).serving(self.served.clone())
    }

    pub(crate) fn for_sidecar(&self) -> baton_vllm::Settings {
        let (layout, nic_address) = (self.describe_layout().into(), self.nic_address.clone());
        baton_vllm::Settings { layout, nic_address, sabotage: self.sabotage }
    }

    /// What the engine says of itself. Its work is counted in the `quillmark` profile's time.
    pub(crate) fn describe(&self, sidecar: &Sidecar<impl Memory>) -> Engine {
        const WORK: Profile = Profile::Quillmark;
        const MANY: usize = 1000;
        let pace = if self.profile == Profile::Instant { 0.0 } else { self.slowdown };
        let attention_nanos = |more: Duration, pairs: usize| more.as_nanos() as f64 / pairs as f64;
        let pass_attention = attention_nanos(WORK.chunk(MANY, 1) - WORK.chunk(MANY, 0), MANY);
        let step_attention = attention_nanos(WORK.step(0, MANY) - WORK.step(0, 0), MANY);
        let token_work = WORK.chunk(1, 0) - Duration::from_nanos(1);
        let stream_work = WORK.step(1, 0) - WORK.step(0, 0);
        let pool_tokens = (sidecar.pool().size() * PAGE_TOKENS) as u64;
        Engine {
            identity: baton_model::NAME.into(),
            weights: Some(self.model_seed),
            layout: self.describe_layout().into(),
            pool_tokens,
            context_tokens: self.served.context_tokens,
            page_bytes: Some(self.layout.page_bytes() as u32),
            block_tokens: PAGE_TOKENS as u64,
            footprint: Footprint::default(),
            streams_max: STREAMS_MAX,
            takes_whole_prompts: false,
            waits_for_orders: true,
            prepares_prompts: true,
            can_pause: false,
            is_measured: false,
            cuts_anywhere: true,
            reads_only_pages: true,
            may_overrun: sidecar.cache.modelled_page_bytes() > PageLayout::default().page_bytes(),
            is_plaintext: self.encryption == Encryption::Off,
            is_rdma: self.transport == Transport::Rdma,
            dials_nics: true,
            pass_cost: Cost::new(WORK.pass_overhead(), token_work, pass_attention, pace),
            step_cost: Cost::new(WORK.step(0, 0), stream_work, step_attention, pace).steady(),
            tier: Tier {
                addresses: self.address.clone(),
                tokens: (sidecar.host.size() * PAGE_TOKENS) as u64,
                // Pages arrive in the engine's own memory, for which a stream has been admitted.
                staging_tokens: u64::MAX,
                serves_blocks: true,
                only_sends: !self.takes_pages(),
                nic: self.nic_address.clone(),
            },
        }
    }

    /// What decides a page's bytes. Pages go only between workers that agree on this.
    fn describe_layout(&self) -> String {
        match self.model_seed {
            0 => format!("{} bytes a page", self.layout),
            seed => format!("{} bytes a page and model seed {seed}", self.layout),
        }
    }
}
