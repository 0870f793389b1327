//! What the gateway shows operators: its metrics and its status.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Role, peer::Sighting};
use baton_registry::{Awaited, Joining};
use baton_runtime::{Metrics, quoted};
use serde_json::{Value, json};

use super::Gateway;
use crate::router::Unhealthy;

impl Gateway {
    #[rustfmt::skip]
    pub(crate) fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let stuck = self.requests.unsettled().filter(|(_, request)| request.is_stuck()).count();
        let unhealthy = Unhealthy::ALL.map(|reason| (reason.as_str(), self.router.count_with(now, reason)));
        metrics.gauge("requests_open", "Requests that have a client", self.requests.len());
        metrics.vllm().gauge("num_requests_waiting", "New requests that are waiting for room", self.admission.waiting());
        metrics.vllm().gauge("num_requests_running", "The other open requests", self.requests.len().saturating_sub(self.admission.waiting()));
        metrics.vllm().gauge("kv_cache_usage_perc", "The share of its decoding workers' pools that is in use or set aside, from 0 to 1", self.router.pool_usage());
        metrics.gauge("requests_stuck", "Requests with two faults or more since their last token", stuck);
        metrics.gauge("transfers_stalled", "Whether transfers are failing, so that requests are refused for it", u8::from(self.router.are_transfers_stalled(now)));
        metrics.gauge("request_bytes", "Memory charged to clients for prompts and answers", self.admission.bytes());
        metrics.gauge("retry_cache_bytes", "Memory that ended answers have, until clients need it", self.retry_cache.bytes());
        metrics.gauge("request_ids_known", "IDs remembered for retries", self.registry.ids());
        metrics.gauges("workers", "stage", "Workers of this gateway's, by what they are doing", [("prefill", Role::Prefill), ("decode", Role::Decode)].map(|(name, stage)| (name, self.router.count_doing(stage))));
        metrics.gauge("workers_wanted", "How many more workers the fleet needs, or could spare if negative", self.router.workers_wanted());
        metrics.gauges("workers_short", "of", "Workers that have run short, by what they are short of", self.router.shortages());
        metrics.gauges("workers_unhealthy", "reason", "Workers that this gateway is avoiding", unhealthy);
        metrics.labelled_gauges("gateway_awaited", "Whether this gateway is waiting for that one to answer, or to hand over its IDs and cancels", self.waits());
        metrics.gauge("gateway_joining", "Whether it has yet to join the other gateways, and serves only requests that bring no ID", u8::from(self.registry.joining().is_some()));
        self.telemetry.counters.metrics(metrics);
    }

    pub fn awaits_a_gateway(&self) -> bool {
        !self.registry.awaited().is_empty()
    }

    pub fn is_outlived(&self) -> bool {
        self.registry.is_outlived()
    }

    pub fn census(&self) -> Vec<Sighting> {
        self.registry.census()
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let gateway = |(name, state)| json!({"name": name, "role": Role::Gateway, "state": state});
        let peers =
            Value::from_iter(self.registry.status().map(gateway).chain(self.router.status(now)));
        let wait = |(name, what)| json!({"name": name, "is_silent": what == Awaited::Answer});
        json!({
            "requests_open": self.requests.len(),
            "peers": peers,
            "awaited": Value::from_iter(self.registry.awaited().into_iter().map(wait)),
            "joining": self.joining(),
        })
    }

    /// Why it serves only requests that bring no ID, if it does.
    pub(crate) fn joining(&self) -> Option<String> {
        self.registry.joining().map(explain)
    }

    /// For the label of each gateway that has not left, whether this one is waiting for it.
    fn waits(&self) -> BTreeMap<String, u8> {
        let label = |name: &str| format!("gateway={}", quoted(name));
        let members = self.registry.census().into_iter().filter(|it| !it.member.is_retired());
        let awaited = self.registry.awaited().into_iter().map(|(name, _)| (label(name), 1));
        members.map(|it| (label(&it.member.name), 0)).chain(awaited).collect()
    }
}

fn explain(joining: Joining) -> String {
    match joining {
        Joining::TooFewGateways { known, min } => format!(
            "it knows {known} of the {min} gateways that --min-gateways asks for. Start the others, \
             or if the fleet has shrunk, start it again with a lower number"
        ),
        Joining::NotListed => "its own record is not on the list".into(),
        Joining::NotIntroduced => "no worker has said which gateways call it".into(),
        Joining::NotGreeted => "another gateway has yet to answer it".into(),
    }
}
