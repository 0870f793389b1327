//! Checks on the wire that an attempt's passes and its steps never run on the same machine.

use baton_protocol::{AttemptId, Call, NodeId, Reply};
use rustc_hash::FxHashMap;

/// One gateway's attempts that have had no token yet, each with the worker that is to decode it.
#[derive(Default)]
pub(crate) struct Stages {
    attempts: FxHashMap<AttemptId, NodeId>,
}

impl Stages {
    pub(crate) fn sent(&mut self, node: NodeId, call: &Call) {
        match call {
            Call::Reserve(reserve) => _ = self.attempts.insert(reserve.attempt, node),
            Call::Prefill(order) => {
                let decode = self.attempts.get(&order.attempt).expect("it reserves first");
                assert_ne!(*decode, node, "an attempt had its passes and its steps on one machine");
            }
            Call::Abort(attempt) => _ = self.attempts.remove(attempt),
            _ => {}
        }
    }

    pub(crate) fn heard(&mut self, node: NodeId, reply: &Reply) {
        if let Reply::Step(step) = reply
            && !self.attempts.is_empty()
        {
            for decode in step.runs.iter().filter_map(|run| self.attempts.remove(&run.attempt)) {
                assert_eq!(decode, node, "an attempt took steps where it had not reserved");
            }
        }
    }
}
