//! What a worker's stages count for its operator.

#[derive(Debug, Default)]
pub struct Counters {
    pub prompt_tokens: u64,
    pub cached_tokens: u64,
    pub prompts_deferred: u64,
    pub passes_lent: u64,
    /// The time that the model has had for each stage.
    pub pass_seconds: f64,
    pub step_seconds: f64,
    pub tokens: u64,
    pub streams_preempted: u64,
    pub streams_migrated: u64,
    pub streams_adopted: u64,
    pub streams_held_back: u64,
    pub pages_served: u64,
    pub pages_reused: u64,
}
