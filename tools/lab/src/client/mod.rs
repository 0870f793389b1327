//! Acts out plans over HTTP. A client belongs to one thread and shares nothing with the others.

mod balancer;
mod call;
mod connections;
pub mod control;
mod events;
pub(crate) mod http2;
mod reader;
mod response_head;
mod zone_health;

use std::{cell::RefCell, collections::BTreeMap, net::IpAddr, rc::Rc, time::Duration};

use baton_model::Reference;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use balancer::Failover;
pub use baton_admin::Endpoint;
pub use connections::Protocol;
pub use zone_health::{HEALTH_INTERVAL, HEALTH_TIMEOUT, ZoneHealth};

use crate::{
    record::{Record, Recorder},
    score::Score,
    traffic::{Plan, PlanId},
};
use balancer::Balancer;
use call::Call;

pub(crate) const CHAT: &str = "/v1/chat/completions";

const ERROR_KINDS_MAX: usize = 16;

/// Whom to call, and how.
#[derive(Clone, Debug)]
pub struct Target {
    pub gateways: Vec<Endpoint>,
    pub protocol: Protocol,
    /// The name of the model with each seed.
    pub models: Vec<String>,
    /// Each tenant's API key.
    pub keys: Vec<String>,
    pub check: Check,
    /// Resume at another gateway when a connection breaks.
    pub reconnect: bool,
    /// And never at the one where it broke, as behind a proxy. Otherwise all take turns.
    pub skip_broken: bool,
    /// And also when a gateway says that it is unavailable, as one that is draining does.
    pub retry_unavailable: bool,
    pub failover: Failover,
    /// Where each machine that has gateways also runs a [`control`].
    pub control_port: Option<u16>,
}

/// What every token is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// The fake model's one answer.
    Exact,
    /// The four words that it can draw with `--sampled`, and what earlier connections had.
    Sampled,
    /// Nothing: tokens are only counted.
    None,
}

impl Check {
    pub fn of_fake_model(is_sampled: bool) -> Self {
        if is_sampled { Self::Sampled } else { Self::Exact }
    }
}

impl Target {
    /// Each gateway, and then each spare.
    pub fn endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        self.gateways.iter().chain(&self.failover.spares)
    }

    /// The machine of each of those.
    pub fn machines(&self) -> Vec<IpAddr> {
        self.endpoints().map(|it| it.address.ip()).collect()
    }
}

pub struct Client {
    target: Target,
    gateways: Balancer,
    /// Starts every request ID, so that a second run with one seed is not taken for retries.
    name: u64,
    start: Instant,
    pub score: Rc<RefCell<Score>>,
    /// Why connections broke, and how often.
    pub errors: RefCell<BTreeMap<String, u64>>,
}

impl Client {
    pub fn new(target: Target, start: Instant, score: Score) -> Self {
        let (Target { gateways, failover, protocol, .. }, name) = (&target, rand::random());
        Self {
            gateways: Balancer::new(gateways, failover, *protocol, name as u16 as usize),
            target,
            name,
            start,
            score: Rc::new(score.into()),
            errors: RefCell::default(),
        }
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub fn request_id(&self, plan: PlanId) -> String {
        format!("{:x}-{:x}", self.name, plan.0)
    }

    /// Sends the request now, and follows it to its end or until `give_up`.
    pub async fn call(&self, plan: Plan, give_up: Duration) -> Record {
        let (id, tenant, class, conduct) = (plan.id, plan.tenant, plan.class, plan.conduct);
        let (body, recorder) = self.prepare(plan);
        let call = Call {
            client: self,
            request_id: self.request_id(id),
            key: &self.target.keys[tenant.0 as usize % self.target.keys.len()],
            class,
            conduct,
            recorder,
        };
        let work = async {
            if call.conduct.leaves_alone() {
                call.follow(body, None).await;
            } else {
                Box::pin(call.interfere(body)).await;
            }
        };
        let _ = tokio::time::timeout_at(self.start + give_up, work).await;
        let recorder = Rc::into_inner(call.recorder).expect("its readers have been dropped");
        recorder.into_inner().finish(self.now())
    }

    /// The request's body, and what checks its answer.
    fn prepare(&self, plan: Plan) -> (Bytes, Rc<RefCell<Recorder>>) {
        let tokens = plan.tokens();
        let body = plan.body(&self.target.models[plan.model as usize], &tokens);
        let Plan { model, max_tokens, ignore_eos, .. } = plan;
        let answer = || Reference::seeded(model, &tokens, max_tokens, ignore_eos);
        let recorder = match self.target.check {
            Check::Exact => Recorder::new(plan, Some(answer())),
            Check::Sampled => Recorder::sampled(plan, answer()),
            Check::None => Recorder::new(plan, None),
        };
        (body.into(), Rc::new(recorder.into()))
    }

    fn count_broken(&self, error: &anyhow::Error) {
        let (mut errors, error) = (self.errors.borrow_mut(), format!("{error:#}"));
        if errors.len() < ERROR_KINDS_MAX || errors.contains_key(&error) {
            *errors.entry(error).or_default() += 1;
        }
    }
}
