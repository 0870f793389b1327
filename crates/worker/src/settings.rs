//! What an operator chooses about a worker.

use std::sync::Arc;

use baton_model::{PageLayout, Profile};
use baton_protocol::{ItlObjective, Role, ServedModel};
use baton_transfer::Sabotage;
use baton_transport::{Encryption, Transport};

/// A hit saves a pass, so the cache has the whole pool. But where roles are fixed, one at decode saves
/// only a transfer, and most of those are of a few system prompts.
const DECODE_CACHE_PAGES: u32 = 16_384;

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

    /// What decides a page's bytes. Pages go only between workers that agree on this.
    pub(crate) fn describe_layout(&self) -> String {
        match self.model_seed {
            0 => format!("{} bytes a page", self.layout),
            seed => format!("{} bytes a page and model seed {seed}", self.layout),
        }
    }
}
