//! What a worker tells its operator.

use std::collections::BTreeMap;

use baton_runtime::Metrics;
use serde_json::{Value, json};

use super::Worker;

impl Worker {
    pub fn readiness(&self) -> Result<(), &'static str> {
        if self.hand_over.has_begun() { Err("it is draining") } else { Ok(()) }
    }

    pub fn status(&self) -> Value {
        json!({
            "prompts": self.prefill.len(),
            "streams": self.decode.len(),
            "prompt_token_us": self.prefill.cost.of_one_more().as_micros() as u64,
            "itl_objective_ms": self.info.as_ref().map(|it| it.itl_objective.0.as_millis() as u64),
        })
    }

    /// How many of vLLM's blocks are in each state, by the worker's count. Idle cache counts as free.
    pub(super) fn blocks(&self) -> Option<BTreeMap<&'static str, u64>> {
        let all = self.info.as_ref()?.pool_tokens / self.block_tokens;
        let [streams, receiving] = self.decode.live_and_receiving_blocks().map(|it| it as u64);
        let live = (streams + self.prefill.live_tokens().div_ceil(self.block_tokens)).min(all);
        let receiving = receiving.min(all - live);
        Some([("live", live), ("receiving", receiving), ("free", all - live - receiving)].into())
    }

    pub fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauge("engine_up", "Whether vLLM answers", u8::from(self.info.is_some()));
        metrics.gauge("pace", "Wall time of recent passes or steps, over their cost", self.pace());
        self.prefill.metrics(metrics);
        self.decode.metrics(metrics);
        metrics.counter(
            "passes_lent",
            "Steps that had a part of a prompt too",
            self.lender.steps_lent,
        );
    }

    pub fn pace(&self) -> f64 {
        self.prefill.cost.pace().max(self.decode.pace())
    }
}
