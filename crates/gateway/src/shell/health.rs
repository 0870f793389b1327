//! What a gateway tells load balancers.
//!
//! A gateway that refuses at once has the fewest connections, so a balancer would send it every request.
//! It therefore steps aside whenever another gateway can admit more, and stays if all lack the same.
//! See journal/bugs/one-sick-gateway-took-every-request.md. It does the same if it [stalls](super::stalls).

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use baton_protocol::peer::Fitness;
use baton_usage::UsageLog;

use super::GatewayShell;
use super::stalls::Stalls;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HealthCheck {
    /// Some request could be served.
    Ready,
    /// A balancer's first choice. It is ready, reaches the ID table, knows of no fitter gateway, and has not
    /// stepped aside for a stall.
    Preferred,
    /// A balancer's last choice, or its only list. It has started, is not draining, and knows of no
    /// fitter gateway.
    InService,
    /// A cancel could end something from here. That needs no workers, and outlasts the others.
    Cancels,
}

#[derive(Default)]
pub(super) struct Health {
    has_been_ready: Cell<bool>,
    is_leaving: bool,
    is_about_to_stop: bool,
    /// The models for which no renderer answers.
    unrendered: BTreeSet<Arc<str>>,
    /// What another gateway said in the last round: a fitter one, if there was any. None if none was asked.
    pub(super) peers_fitness: Option<Fitness>,
    pub(super) stalls: Stalls,
}

/// A gateway that serves a model is fitter than one that serves none. The table counts next, since
/// every model needs it.
pub(super) fn rank(fitness: Fitness) -> impl Ord + Copy {
    (fitness.models > 0, fitness.reaches_table, fitness.models)
}

impl GatewayShell {
    /// It serves on, until it is [drained](crate::Gateway::drain).
    pub fn fail_health(&mut self) {
        self.health.is_leaving = true;
    }

    /// It still takes those that come, until it has left.
    pub fn fail_health_for_cancels(&mut self) {
        self.health.is_about_to_stop = true;
    }

    /// Notes whether any renderer of that model answers.
    pub fn set_has_renderer(&mut self, model: &Arc<str>, has_one: bool) {
        if has_one && self.health.unrendered.remove(model) {
            tracing::info!(model = &**model, "a renderer answers again");
        } else if !has_one && self.health.unrendered.insert(model.clone()) {
            tracing::warn!(model = &**model, "no renderer answers: check its vLLM");
        }
    }

    pub(super) fn passes(&self, check: HealthCheck) -> bool {
        match check {
            HealthCheck::Ready => self.check_readiness().is_ok(),
            HealthCheck::Preferred => {
                self.passes(HealthCheck::Ready)
                    && self.gateway.reaches_table()
                    && !self.is_outdone()
                    && !self.health.stalls.is_aside()
            }
            HealthCheck::InService => self.takes_requests() && !self.is_outdone(),
            HealthCheck::Cancels => {
                let has_lease = self.has_been_ready() || self.gateway.ids().is_ready();
                let has_ended = self.gateway.has_left() || self.gateway.lease_lost().is_some();
                has_lease && !self.health.is_about_to_stop && !has_ended
            }
        }
    }

    pub(super) fn check_readiness(&self) -> Result<(), String> {
        if self.usage_log.as_ref().is_some_and(UsageLog::is_full) {
            return Err("the buffer of its usage log is full, so it refuses new requests".into());
        } else if self.health.is_leaving {
            return Err("it is draining".into());
        }
        self.gateway.readiness()?;
        if self.usable_models() == 0 {
            return Err(
                "no renderer answers it: check its --vllm, or its workers' --renderer".into()
            );
        }
        Ok(())
    }

    pub(super) fn fitness(&self) -> Fitness {
        let models = if self.passes(HealthCheck::Ready) { self.usable_models() } else { 0 };
        let reaches_table = self.takes_requests() && self.gateway.reaches_table();
        let delayed_percent = Some(self.health.stalls.delayed_percent());
        Fitness { models: models as u32, reaches_table, delayed_percent }
    }

    /// Whether it is meant to take requests, and another gateway could be fitter.
    pub(super) fn lacks_something(&self) -> bool {
        let models = self.gateway.staffed_models().count().max(1) as u32;
        let own = self.fitness();
        self.takes_requests()
            && (own.models != models || !own.reaches_table || self.health.stalls.needs_peers())
    }

    fn takes_requests(&self) -> bool {
        self.has_been_ready() && !self.health.is_leaving
    }

    /// Whoever sees it ready notes that, so it never turns false again, however brief that was.
    pub(super) fn has_been_ready(&self) -> bool {
        self.health.has_been_ready.update(|it| it || self.gateway.is_ready());
        self.health.has_been_ready.get()
    }

    fn is_outdone(&self) -> bool {
        self.health.peers_fitness.is_some_and(|it| rank(it) > rank(self.fitness()))
    }

    /// How many have both workers and a renderer.
    fn usable_models(&self) -> usize {
        let has_renderer = |name| !self.health.unrendered.contains(name);
        self.gateway
            .staffed_models()
            .filter(|&(name, is_ready)| is_ready && has_renderer(name))
            .count()
    }
}
