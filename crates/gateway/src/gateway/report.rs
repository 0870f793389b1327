//! What the gateway shows operators: its metrics and its status.

use std::time::Duration;

use baton_protocol::Role;
use baton_runtime::Metrics;
use serde_json::{Value, json};
use strum::VariantArray;

use super::Gateway;
use crate::models::{Model, ModelId};
use crate::router::Unhealthy;

impl Gateway {
    #[rustfmt::skip]
    pub(crate) fn metrics(&self, now: Duration, metrics: &mut Metrics) {
        let stuck = self.requests.unsettled().filter(|(_, request)| request.is_stuck()).count();
        metrics.gauge("requests_open", "Requests that have a client", self.requests.len());
        metrics.gauge("requests_stuck", "Requests with two faults or more since their last token", stuck);
        metrics.gauge("request_bytes", "Memory charged to clients for prompts and answers", self.models.known().map(|model| model.admission.bytes()).sum::<usize>());
        metrics.gauge("ids_refusing", "Whether it refuses the requests that bring an ID, since the ID table is new or does not answer", u8::from(self.ids.refusal(now).is_some()));
        metrics.gauge("cancels_refusing", "Whether it can confirm no cancel, for the same reasons", u8::from(self.ids.cancel_refusal(now).is_some()));
        metrics.gauge("lease_left_seconds", "How long its lease lasts if the ID table never answers again", self.ids.lease_left(now).unwrap_or_default().as_secs_f64());
        self.telemetry.counters.metrics(metrics);
        let are_several = self.models.known().count() > 1;
        for (id, model) in self.models.reported() {
            metrics.of_model(&model.card.name, are_several || model.is_named, |metrics| self.model_metrics(now, id, metrics));
        }
    }

    #[rustfmt::skip]
    fn model_metrics(&self, now: Duration, id: ModelId, metrics: &mut Metrics) {
        let Model { router, admission, counters, .. } = &self.models[id];
        let unhealthy = Unhealthy::VARIANTS.iter().map(|&it| (it.into_str(), router.count_with(now, it)));
        metrics.vllm().gauge("num_requests_waiting", "New requests that are waiting for room", admission.waiting());
        metrics.vllm().gauge("num_requests_running", "The other open requests", self.requests.count_of(id).saturating_sub(admission.waiting()));
        metrics.vllm().gauge("kv_cache_usage_perc", "The share of its decoding workers' pools that is in use or set aside, from 0 to 1", router.pool_usage());
        metrics.gauge("transfers_stalled", "Whether transfers are failing, so that requests are refused for it", u8::from(router.are_transfers_stalled(now)));
        metrics.gauges("workers", "stage", "Workers of this gateway's, by what they are doing", [("prefill", Role::Prefill), ("decode", Role::Decode)].map(|(name, stage)| (name, router.count_doing(stage))));
        metrics.gauge("workers_listed", "Workers on the fleet's list, whether or not this gateway uses them", router.workers_listed());
        metrics.gauge("workers_wanted", "How many more workers the model needs, or could spare if negative", router.workers_wanted(now));
        metrics.gauges("stage_workers_needed", "stage", "How many workers should be started for each stage", ["prefill", "decode"].into_iter().zip(router.workers_needed(now).map(|it| it.1 as usize)));
        metrics.gauges("workers_short", "of", "Workers that have run short, by what they are short of", router.shortages(now));
        metrics.gauges("workers_unhealthy", "reason", "Workers that this gateway is avoiding", unhealthy);
        metrics.counters("page_bytes", "path", "Bytes of pages that workers have sent for this gateway", [("within_a_zone", router.page_bytes.within_a_zone), ("across_zones", router.page_bytes.across_zones)]);
        metrics.gauge("model_ready", "Whether the model has a worker for each stage", u8::from(router.is_ready()));
        counters.metrics(metrics);
    }

    /// The names of the models that have metrics.
    pub(crate) fn reported_models(&self) -> impl Iterator<Item = &str> {
        self.models.reported().map(|(_, model)| &*model.card.name)
    }

    pub(crate) fn status(&self, now: Duration) -> Value {
        let models = self.models.reported().map(|(id, Model { card, router, objective, .. })| {
            json!({
                "name": card.name,
                "reason": (!router.is_ready()).then(|| router.describe_workers()),
                "requests_open": self.requests.count_of(id),
                "workers_wanted": router.workers_wanted(now),
                "ttft_objective_ms": objective.base.as_millis() as u64,
            })
        });
        let peers = self.models.known().flat_map(|model| {
            model.router.status(now).map(|mut peer| {
                peer["model"] = json!(model.card.name);
                peer
            })
        });
        json!({
            "requests_open": self.requests.len(),
            "models": Value::from_iter(models),
            "peers": Value::from_iter(peers),
            "ids": {
                "table": self.ids.table().map(|it| it.to_string()),
                "lease": self.ids.lease().to_string(),
                "lease_left_s": self.ids.lease_left(now).map(|it| it.as_secs()),
                "refusing": self.ids.refusal(now).map(explain),
                "confirms_no_cancel": self.ids.cancel_refusal(now).map(explain),
            },
        })
    }
}

/// A refusal's own message is for a client, who can only try again.
fn explain(refusal: baton_ids::Error) -> String {
    match refusal {
        baton_ids::Error::TableSilent => {
            "The ID table does not answer. Check its --ids, and that it can reach a majority."
                .into()
        }
        other => other.to_string(),
    }
}
