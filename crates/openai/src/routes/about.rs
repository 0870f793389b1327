//! The routes that describe this gateway: its models and its health.

use baton_gateway::shell::HealthCheck;
use baton_gateway::{Code, Error};
use serde_json::{Value, json};

use super::Api;
use super::response::{Response, json};
use crate::CatalogEntry;

/// It has what OpenAI's clients read, and what Anthropic's do.
fn card(CatalogEntry { name, parent, model, .. }: &CatalogEntry) -> Value {
    json!({"id": name, "object": "model", "created": 0, "owned_by": "baton", "type": "model",
        "display_name": name, "created_at": "1970-01-01T00:00:00Z", "lifecycle": "active",
        "parent": parent, "max_model_len": model.as_ref().and_then(|it| it.context_tokens())})
}

pub(super) fn health_check_at(path: &str) -> Option<HealthCheck> {
    match path {
        "/health" => Some(HealthCheck::Ready),
        "/health/zone" => Some(HealthCheck::Preferred),
        "/health/cancels" => Some(HealthCheck::Cancels),
        "/in-service" => Some(HealthCheck::InService),
        _ => None,
    }
}

impl Api {
    pub(super) fn card(&self, name: &str) -> Result<Value, Error> {
        self.catalog.listing().find(name).map(card)
    }

    pub(super) fn cards(&self) -> Value {
        let cards = Vec::from_iter(
            self.catalog.listing().entries.iter().filter(|it| it.is_listed).map(card),
        );
        let [first, last] = [cards.first(), cards.last()].map(|card| card.map(|it| &it["id"]));
        json!({"object": "list", "data": cards, "has_more": false, "first_id": first, "last_id": last})
    }

    pub(super) async fn health(&self, check: HealthCheck) -> Result<Response, Error> {
        if self.gateway.passes(check).await {
            return Ok(json(r#"{"status":"ok"}"#.into()));
        }
        Err(Code::Unavailable.because(match check {
            HealthCheck::Ready => {
                "This gateway is starting or stopping, or lacks workers, a renderer or its usage log."
            }
            HealthCheck::Preferred => "This gateway stalls, or cannot serve some requests.",
            HealthCheck::InService => {
                "This gateway is starting or stopping, or another can serve more."
            }
            HealthCheck::Cancels => "This gateway has no lease from the ID table, or is stopping.",
        }))
    }
}
