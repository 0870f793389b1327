//! How busy a worker says that it is.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::Role;

/// Times are at the pace that the worker has measured, and not at the one that it was built for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode, Deserialize)]
pub struct Load {
    /// From one token to the next, with every stream that has been admitted.
    #[n(0)]
    pub step_time: Duration,
    /// What one more stream would add to that.
    #[n(1)]
    pub stream_time: Duration,
    #[n(2)]
    pub streams: u32,
    /// Until every prompt that has been accepted is computed.
    #[n(3)]
    pub queue_time: Duration,
    /// What one more token of a prompt would add to that.
    #[n(4)]
    pub prompt_token_time: Duration,
    /// Until every page that has been promised has left, and what one more token would add to that.
    #[n(5)]
    pub link_time: Duration,
    #[n(6)]
    pub link_token_time: Duration,
    /// Of the pages that it is waiting for.
    #[n(7)]
    pub arriving_tokens: u32,
    /// Idle cache counts as free.
    #[n(8)]
    pub free_tokens: u64,
    /// How much of its time or its pool its streams would take, were their tokens just fast enough.
    #[n(9)]
    pub decode_share: f32,
    /// How much of its time has lately gone to passes.
    #[n(10)]
    pub prefill_share: f32,
    /// How much of its link's time has lately gone to the pages that it sends.
    #[n(11)]
    pub link_share: f32,
    /// Until every prefix that it is fetching, or loading from host memory, is in its pool.
    #[n(12)]
    pub prefix_time: Option<Duration>,
    /// The other fields leave out batch work, since it gives way.
    #[n(45)]
    pub batch: Option<BatchLoad>,
}

/// What batch work adds to each field of a [`Load`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode, Deserialize)]
pub struct BatchLoad {
    #[n(0)]
    pub step_time: Duration,
    #[n(1)]
    pub streams: u32,
    #[n(2)]
    pub queue_time: Duration,
    #[n(3)]
    pub link_time: Duration,
    /// Its part of `free_tokens`.
    #[n(4)]
    pub tokens: u64,
    #[n(5)]
    pub decode_share: f32,
    #[n(6)]
    pub prefill_share: f32,
    #[n(7)]
    pub link_share: f32,
}

/// A change of the stage that gateways use a worker for. It takes work of both, as before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Turn {
    #[n(0)]
    pub stage: Role,
    /// Interactive prompts are queueing, as the gateway that asked for it sees them.
    #[n(1)]
    pub are_prompts_queueing: bool,
}

impl BatchLoad {
    /// A worker with no batch work says nothing of it.
    pub fn if_any(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }
}

impl Load {
    /// The load that a batch request meets, which is that of both classes.
    pub fn with_batch(self) -> Self {
        let Some(batch) = self.batch else { return self };
        Self {
            step_time: self.step_time.saturating_add(batch.step_time),
            streams: self.streams.saturating_add(batch.streams),
            queue_time: self.queue_time.saturating_add(batch.queue_time),
            link_time: self.link_time.saturating_add(batch.link_time),
            free_tokens: self.free_tokens.saturating_sub(batch.tokens),
            decode_share: self.decode_share + batch.decode_share,
            prefill_share: self.prefill_share + batch.prefill_share,
            link_share: self.link_share + batch.link_share,
            batch: None,
            ..self
        }
    }
}
