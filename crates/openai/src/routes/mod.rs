//! The routes. [`Api::route`] keeps what it needs of a request's head, and [`Api::respond`] does the rest.

mod about;
mod by_model;
mod cancel;
mod generate;
mod head;
mod listener;
mod parsed;
mod prompt;
mod refusal;
mod response;
mod tokenize;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::{Dispatcher, HealthCheck};
use baton_gateway::{Code, Error, Maker, Terms};
use baton_protocol::table::Id;
use baton_protocol::{Account, Tenant, Weight};
use baton_usage::UsageLog;
use http::request::Parts;
use http::{HeaderName, Method};
use percent_encoding::percent_decode_str;

use self::about::health_check_at;
use self::cancel::Cancel;
use self::head::Generate;
pub(crate) use self::refusal::Refusal;
use self::response::{Response, failure, json, name_request};
use crate::body::{self, RequestBody};
use crate::dialect::{DIALECTS, MESSAGES};
use crate::limits::Connection;
use crate::parse_queue::ParseQueue;
use crate::parsers::Parsers;
use crate::vllm::TOKENIZERS;
use crate::{ApiKeys, Catalog, headers};

const NO_SUCH_ROUTE: Error =
    Code::NoSuchRoute.because("No such route. Try POST /v1/chat/completions.");

/// Each thread has one.
pub(crate) struct Api {
    pub(crate) keys: ApiKeys,
    pub(crate) id_header: Option<HeaderName>,
    pub(crate) catalog: Catalog,
    pub(crate) parsers: Arc<Parsers>,
    pub(crate) parse_queue: Arc<ParseQueue>,
    pub(crate) gateway: Arc<Dispatcher>,
    pub(crate) maker: Maker,
    pub(crate) usage_log: Option<UsageLog>,
}

/// A request, without its body.
pub(crate) struct Call {
    /// None if it has no valid key, or needs none.
    pub(crate) tenant: Option<Tenant>,
    weight: Weight,
    id: String,
    /// Its errors have the shape that Anthropic's clients read.
    is_anthropics: bool,
    route: Result<Route, Error>,
}

enum Route {
    Generate(Result<Box<Generate>, Error>),
    Tokenize(&'static str, Box<Generate>),
    Cancel(Cancel),
    Models,
    Model(String),
    Health(HealthCheck),
}

impl Api {
    pub(crate) fn route(&self, head: &Parts) -> Call {
        let tenant = self.keys.look_up(&head.headers);
        // With no keys configured, a health check would otherwise pass for the tenant with no key.
        let needs_key =
            head.uri.path().starts_with("/v1/") || TOKENIZERS.contains(&head.uri.path());
        let payer = tenant.as_ref().ok().map(|it| it.0).filter(|_| needs_key);
        let weight = tenant.as_ref().map(|it| it.1.weight).unwrap_or_default();
        let made_up = || Id::make_up(rand::random());
        let id = headers::request_id(&head.headers, self.id_header.as_ref());
        let route =
            self.find_route(head, tenant, id.as_ref().map(Option::as_deref).map_err(Error::clone));
        let id = id.ok().flatten().unwrap_or_else(made_up);
        let is_anthropics =
            head.uri.path().starts_with(MESSAGES) || head.headers.contains_key("anthropic-version");
        Call { tenant: payer, weight, id, is_anthropics, route }
    }

    fn find_route(
        &self,
        head: &Parts,
        tenant: Result<(Tenant, Terms), Error>,
        id: Result<Option<&str>, Error>,
    ) -> Result<Route, Error> {
        let path = head.uri.path();
        let cancel_of =
            path.strip_prefix("/v1/requests/").and_then(|rest| rest.strip_suffix("/cancel"));
        let dialect = DIALECTS.into_iter().find(|dialect| dialect.route() == path);
        if let (&Method::POST, Some(dialect)) = (&head.method, dialect) {
            let mut generate = Generate::of(dialect, head, tenant, id?);
            if let Ok(head) = &mut generate {
                self.screen(head);
            }
            return Ok(Route::Generate(generate));
        }
        if let (&Method::POST, Some(path)) =
            (&head.method, TOKENIZERS.iter().find(|it| **it == path))
        {
            // Its headers mean what a chat's do.
            return Ok(Route::Tokenize(path, Generate::of(DIALECTS[0], head, tenant, id?)?));
        }
        match (&head.method, path, cancel_of, path.strip_prefix("/v1/models/")) {
            (&Method::POST, _, Some(id), _) => {
                let (tenant, id) = (tenant?.0, Vec::from_iter(percent_decode_str(id)));
                let id = headers::checked_id(&id)?;
                Ok(Route::Cancel(Cancel::new(tenant, id, self.gateway.clone())))
            }
            (&Method::GET, "/v1/models", ..) => tenant.map(|_| Route::Models),
            (&Method::GET, _, _, Some(name)) => {
                tenant?;
                Ok(Route::Model(percent_decode_str(name).decode_utf8_lossy().into()))
            }
            (&Method::GET | &Method::HEAD, ..) => {
                health_check_at(path).map(Route::Health).ok_or(NO_SUCH_ROUTE)
            }
            _ => Err(NO_SUCH_ROUTE),
        }
    }

    pub(crate) async fn respond(
        &self,
        Call { mut id, is_anthropics, route, .. }: Call,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Response {
        let result = match route {
            Ok(Route::Generate(Ok(head))) if head.dialect.only_counts() => {
                Box::pin(self.count(&id, head, body, connection)).await
            }
            Ok(Route::Generate(head)) => self.generate(&mut id, head, body, connection).await,
            Ok(Route::Tokenize(path, head)) => {
                Box::pin(self.tokenize(path, head, body, connection)).await
            }
            Ok(Route::Cancel(cancel)) => {
                body::discard_during(body, cancel.respond(connection)).await
            }
            Ok(Route::Models) => Ok(json(self.cards().to_string())),
            Ok(Route::Model(name)) => self.card(&name).map(|card| json(card.to_string())),
            Ok(Route::Health(check)) => body::discard_during(body, self.health(check)).await,
            Err(error) => Err(error),
        };
        let mut response = result.unwrap_or_else(|error| failure(&error, is_anthropics));
        name_request(response.headers_mut(), id, is_anthropics);
        response
    }
}

impl Call {
    /// Gives a cancel the longest that it may have lain in its socket.
    pub(crate) fn aged(mut self, age_max: impl FnOnce() -> Duration) -> Self {
        if let Ok(Route::Cancel(cancel)) = &mut self.route {
            cancel.age_max = age_max();
        }
        self
    }

    pub(crate) fn is_cancel(&self) -> bool {
        matches!(self.route, Ok(Route::Cancel(_)))
    }

    /// Whose time its connection takes.
    pub(crate) fn account(&self) -> Option<Account> {
        self.payer().map(|it| Account { weight: self.weight, ..Account::ordinary(it) })
    }

    /// Who pays for its HTTP/2 stream. A tenant's cancels have an account of their own, so that it
    /// can stop whatever has used up its other one.
    pub(crate) fn payer(&self) -> Option<Tenant> {
        match &self.route {
            Ok(Route::Cancel(cancel)) => Some(Tenant(cancel.tenant.0.map(|byte| !byte))),
            _ => self.tenant,
        }
    }
}
