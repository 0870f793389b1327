//! A worker before an engine that samples. No page of its crosses the network.

use std::time::Duration;

use baton_model::{PAGE_TOKENS, Profile};
use baton_protocol::ServedModel;
use baton_vllm::worker::{Action, Cost, Engine, Stages, Worker};
use rand::Rng;

use super::{Callers, Heard};
use crate::events::Input;
use crate::network::Network;
use crate::vllm::Vllm;

/// How often an idle worker is ticked, as a real one is.
const IDLE_TICK: Duration = Duration::from_millis(100);

pub(crate) struct SamplerShell {
    pub(crate) worker: Worker,
    vllm: Vllm,
    step_time: Duration,
    callers: Callers,
    stepped_at: Duration,
}

impl SamplerShell {
    /// The worker is told that its engine is as fast as the fake model.
    pub(crate) fn new(stages: Stages, served: ServedModel, profile: Profile, pages: u32) -> Self {
        let (mut worker, pool_tokens) =
            (Worker::new(stages, None).serving(served), u64::from(pages) * PAGE_TOKENS as u64);
        let (vllm, step_time) = (Vllm::default(), profile.step(1, 0));
        let pass_cost = Cost::through(step_time, 8192, step_time + profile.chunk(8192, 0));
        let step_cost = Cost::through(step_time, 256, profile.step(256, 0));
        worker.engine_found(Engine { pass_cost, step_cost, pool_tokens, ..vllm.engine() });
        Self { worker, vllm, step_time, callers: Callers::default(), stepped_at: Duration::ZERO }
    }

    pub(super) fn take(&mut self, now: Duration, input: Input) {
        match input {
            Input::Timer => {
                self.stepped_at = now;
                self.vllm.step(now, &mut self.worker);
                self.worker.tick(now);
            }
            Input::Drain => self.worker.drain(),
            Input::Frame(socket, frame) => match self.callers.hear(socket, frame) {
                Some(Heard::Call(caller, call)) => self.worker.call(now, caller, *call),
                Some(Heard::HangUp(caller)) => self.worker.hang_up(now, caller),
                None => {}
            },
            _ => {}
        }
    }

    pub(super) fn settle(&mut self, network: &mut Network) -> Option<Duration> {
        self.callers.settle(network);
        while let Some(action) = self.worker.poll_action() {
            match action {
                Action::Reply(caller, reply) => self.callers.reply(caller, reply, network),
                Action::Order(order) => self.vllm.obey(order, || network.random.random()),
            }
        }
        Some(self.stepped_at + if self.vllm.requests() > 0 { self.step_time } else { IDLE_TICK })
    }

    pub(super) fn leftovers(&self) -> Option<String> {
        let is_idle = self.worker.is_idle() && self.vllm.requests() == 0;
        (!is_idle).then(|| format!("work, with {} requests in its engine", self.vllm.requests()))
    }
}
