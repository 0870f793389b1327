//! The routes. [`Api::route`] keeps what it needs of a request's head, and [`Api::respond`] does the rest.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::Dispatcher;
use baton_gateway::shell::traces::Parent;
use baton_gateway::{Chat, Code, Error, EventId, Prompt};
use baton_protocol::{BodyDigest, NodeId, RequestKey, RequestName, Tenant};
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderValue, Method, Version};
use percent_encoding::percent_decode_str;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::answer::{Answer, EVENT_BYTES, Renderer};
use crate::body::{self, RequestBody};
use crate::content::Content;
use crate::dialect::{Ask, DIALECTS, Dialect, Envelope, Framing, check_model};
use crate::limits::Connection;
use crate::parsers::Parsers;
use crate::{ApiKeys, Model, error, headers};

/// A whole answer of up to this size is rendered before its head, and so gets a `Content-Length`.
const WHOLE_ANSWER_BYTES: usize = 64 << 10;

type Response = http::Response<Content>;

/// Each thread has one.
pub(crate) struct Api {
    pub(crate) keys: ApiKeys,
    pub(crate) model: Arc<Model>,
    pub(crate) parsers: Arc<Parsers>,
    pub(crate) gateway: Arc<Dispatcher>,
    pub(crate) node: NodeId,
}

/// A request, without its body.
pub(crate) struct Call {
    /// None if it has no valid key, or needs none.
    pub(crate) tenant: Option<Tenant>,
    id: String,
    route: Result<Route, Error>,
}

enum Route {
    Generate(Result<Box<Generate>, Error>),
    Cancel(Tenant, String),
    Models,
    Model,
    Health,
}

/// The headers of a request for text.
struct Generate {
    dialect: &'static dyn Dialect,
    tenant: Tenant,
    has_new_id: bool,
    arrived: Instant,
    allowed: Option<Duration>,
    resume_after: Option<EventId>,
    parent: Option<Parent>,
    stream_framing: Framing,
    is_multiplexed: bool,
}

/// What is worked out from a body. Its `ask` has given up its prompt.
struct Parsed {
    ask: Ask,
    prompt: Prompt,
    digest: BodyDigest,
}

impl Api {
    pub(crate) fn route(&self, head: &Parts) -> Call {
        let tenant = self.keys.tenant(&head.headers);
        // With no keys configured, a health check would otherwise pass for the tenant with no key.
        let payer = tenant.as_ref().ok().copied().filter(|_| head.uri.path().starts_with("/v1/"));
        let made_up = || RequestName::make_up(self.node, rand::random());
        let (id, route) = match headers::request_id(&head.headers) {
            Ok(id) => (id.unwrap_or_else(made_up), self.find_route(head, tenant)),
            Err(error) => (made_up(), Err(error)),
        };
        Call { tenant: payer, id, route }
    }

    fn find_route(&self, head: &Parts, tenant: Result<Tenant, Error>) -> Result<Route, Error> {
        let path = head.uri.path();
        let cancel_of =
            path.strip_prefix("/v1/requests/").and_then(|rest| rest.strip_suffix("/cancel"));
        let dialect = DIALECTS.into_iter().find(|dialect| dialect.route() == path);
        if let (&Method::POST, Some(dialect)) = (&head.method, dialect) {
            return Ok(Route::Generate(Generate::of(dialect, head, tenant)));
        }
        match (&head.method, path, cancel_of, path.strip_prefix("/v1/models/")) {
            (&Method::POST, _, Some(id), _) => Ok(Route::Cancel(
                tenant?,
                headers::checked_id(&Vec::from_iter(percent_decode_str(id)))?,
            )),
            (&Method::GET, "/v1/models", ..) => tenant.map(|_| Route::Models),
            (&Method::GET, _, _, Some(name)) => {
                tenant?;
                check_model(&self.model, Some(&percent_decode_str(name).decode_utf8_lossy()))?;
                Ok(Route::Model)
            }
            (&Method::GET | &Method::HEAD, "/health", ..) => Ok(Route::Health),
            _ => Err(Code::NoSuchRoute.because("No such route. Try POST /v1/chat/completions.")),
        }
    }

    pub(crate) async fn respond(
        &self,
        Call { id, route, .. }: Call,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Response {
        let result = match route {
            Ok(Route::Generate(head)) => self.generate(&id, head, body, connection).await,
            Ok(Route::Cancel(tenant, target)) => {
                body::discard_during(body, self.cancel(tenant, &target)).await
            }
            Ok(Route::Models) => {
                Ok(json(json!({"object": "list", "data": [self.card()]}).to_string()))
            }
            Ok(Route::Model) => Ok(json(self.card().to_string())),
            Ok(Route::Health) => body::discard_during(body, self.health()).await,
            Err(error) => Err(error),
        };
        let mut response = result.unwrap_or_else(|error| refusal(&error));
        let id = HeaderValue::try_from(id).expect("request IDs are plain ASCII");
        response.headers_mut().insert("x-request-id", id);
        response
    }

    async fn generate(
        &self,
        id: &str,
        head: Result<Box<Generate>, Error>,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Response, Error> {
        let opened = async { self.open(id, *head?, body, connection).await }.await;
        let (mut answer, tenant, framing) =
            opened.inspect_err(|error| self.gateway.count_failure(id, error))?;
        // The status line waits, so that an early failure gets a true status code.
        answer.status().await?;
        if framing == Framing::Whole {
            let lease = connection.memory().lease(Some(tenant), WHOLE_ANSWER_BYTES).ok();
            let bytes = if lease.is_some() { WHOLE_ANSWER_BYTES } else { EVENT_BYTES };
            let start = answer.render_start(bytes).await?;
            return Ok(typed("application/json", Content::answer(start, answer, lease)));
        }
        let mut response = typed("text/event-stream", Content::answer(Vec::new(), answer, None));
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        // Or nginx would hold tokens back until its buffer was full.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        Ok(response)
    }

    /// Reads the body, and hands the request to the gateway.
    async fn open(
        &self,
        id: &str,
        head: Generate,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<(Answer, Tenant, Framing), Error> {
        let Generate { dialect, tenant, allowed, .. } = head;
        let time_left = || allowed.map(|allowed| allowed.saturating_sub(head.arrived.elapsed()));
        let read = self.read(dialect, tenant, body, connection);
        let Parsed { ask, prompt, digest } = match time_left() {
            Some(time_left) => timeout(time_left, read).await.map_err(|_| Error::TIMEOUT)?,
            None => read.await,
        }?;

        let serving = connection.serve(tenant)?;
        let chat = Chat {
            tenant,
            key: RequestKey::new(tenant, id),
            has_new_id: head.has_new_id,
            body: digest,
            prompt,
            max_tokens: ask.max_tokens,
            sampling: ask.sampling,
            stop: ask.stop.clone().map(Box::new),
            wants_transcript: ask.stream && dialect.has_recaps(),
            resume_after: head.resume_after,
            timeout: time_left(),
            connection: head.is_multiplexed.then(|| connection.number()),
        };
        let subscription = self.gateway.subscribe(id, head.parent, chat);
        let framing = if ask.stream { head.stream_framing } else { Framing::Whole };
        let skipped = head.resume_after.map_or(0, |id| id.tokens);
        let envelope = Envelope::new(RequestName::of(id), skipped, framing, ask.include_usage);
        let renderer = Renderer::new(self.model.clone(), dialect, envelope, ask.stop);
        Ok((Answer::new(subscription, renderer, serving), tenant, framing))
    }

    async fn read(
        &self,
        dialect: &'static dyn Dialect,
        tenant: Tenant,
        body: &mut impl RequestBody,
        connection: &Connection,
    ) -> Result<Parsed, Error> {
        let mut lease = connection.memory().lease(Some(tenant), 0)?;
        let bytes = body::read(body, &mut lease).await?;
        let (model, length) = (self.model.clone(), bytes.len());
        let parse = move || {
            let (mut ask, _lease) = (dialect.parse(&model, &bytes)?, lease);
            let (salt, tokens) =
                (std::mem::take(&mut ask.cache_salt), std::mem::take(&mut ask.prompt));
            Ok(Parsed {
                prompt: Prompt::new(tenant, &salt, tokens),
                digest: BodyDigest::of(dialect.route(), &bytes),
                ask,
            })
        };
        self.parsers.run(tenant, length, parse).await.unwrap_or(Err(Error::STOPPING))
    }

    async fn cancel(&self, tenant: Tenant, id: &str) -> Result<Response, Error> {
        self.gateway.cancel(tenant, RequestKey::new(tenant, id)).await?;
        Ok(json(json!({"id": id, "cancelled": true}).to_string()))
    }

    fn card(&self) -> Value {
        json!({"id": self.model.name, "object": "model", "created": 0, "owned_by": "baton"})
    }

    async fn health(&self) -> Result<Response, Error> {
        if self.gateway.is_ready().await {
            Ok(json(r#"{"status":"ok"}"#.into()))
        } else {
            Err(Code::Unavailable
                .because("This gateway is starting or stopping, or has no workers."))
        }
    }
}

impl Generate {
    fn of(
        dialect: &'static dyn Dialect,
        head: &Parts,
        tenant: Result<Tenant, Error>,
    ) -> Result<Box<Self>, Error> {
        let accepts_events = headers::accepts_events(&head.headers);
        Ok(Box::new(Self {
            dialect,
            tenant: tenant?,
            has_new_id: headers::request_id(&head.headers)?.is_none(),
            arrived: Instant::now(),
            allowed: headers::allowed_time(&head.headers)?,
            resume_after: headers::last_event_id(&head.headers)?,
            parent: headers::trace_parent(&head.headers),
            stream_framing: if accepts_events { Framing::IdLines } else { Framing::IdFields },
            is_multiplexed: head.version == Version::HTTP_2,
        }))
    }
}

fn refusal(error: &Error) -> Response {
    let mut response = json(error::to_json(error).to_string());
    *response.status_mut() = error::status(error.code);
    error::advise(error.code, response.headers_mut());
    response
}

fn json(body: String) -> Response {
    typed("application/json", Content::whole(body))
}

fn typed(content_type: &'static str, content: Content) -> Response {
    let mut response = Response::new(content);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
