//! Checks on the wire that a request's passes and its steps never run on the same machine.

use baton_protocol::{AttemptId, Call, NodeId, Reply, RequestKey};
use rustc_hash::FxHashMap;

/// Of one gateway's requests, each from its first reservation until a client opens it anew.
#[derive(Default)]
pub(crate) struct Stages {
    attempts: FxHashMap<AttemptId, RequestKey>,
    requests: FxHashMap<RequestKey, Machines>,
}

#[derive(Default)]
struct Machines {
    prefilling: Vec<AttemptId>,
    passed_on: Vec<NodeId>,
    stepped_on: Vec<NodeId>,
}

impl Stages {
    pub(crate) fn opened(&mut self, key: RequestKey) {
        self.requests.remove(&key);
    }

    pub(crate) fn sent(&mut self, call: &Call) {
        match call {
            Call::Reserve(reserve) => _ = self.attempts.insert(reserve.attempt, reserve.key),
            Call::Prefill(order) => self.of(order.attempt, |it| it.prefilling.push(order.attempt)),
            Call::Abort(attempt) => _ = self.attempts.remove(attempt),
            _ => {}
        }
    }

    pub(crate) fn heard(&mut self, node: NodeId, reply: &Reply) {
        match reply {
            &Reply::Accepted { attempt, .. } => self.of(attempt, |it| {
                it.passed_on.extend(it.prefilling.contains(&attempt).then_some(node));
            }),
            // An attempt's first token is enough.
            Reply::Step(step) if !self.attempts.is_empty() => {
                for run in &step.runs {
                    self.of(run.attempt, |it| it.stepped_on.push(node));
                    self.attempts.remove(&run.attempt);
                }
            }
            _ => {}
        }
    }

    fn of(&mut self, attempt: AttemptId, change: impl FnOnce(&mut Machines)) {
        let Some(&key) = self.attempts.get(&attempt) else { return };
        let machines = self.requests.entry(key).or_default();
        change(machines);
        let is_apart = machines.passed_on.iter().all(|node| !machines.stepped_on.contains(node));
        assert!(is_apart, "a request had a pass and a step on one machine");
    }
}
