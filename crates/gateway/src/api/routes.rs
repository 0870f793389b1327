//! The routes and their headers.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{BodyDigest, RequestKey, RequestName, Sampling, Tenant};
use baton_runtime::Driver;
use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode};
use percent_encoding::percent_decode_str;
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::answer::Answer;
use super::body::RequestBody;
use super::parse_queue::ParseQueue;
use super::render::Renderer;
use super::{ApiKeys, Ask, body, parse_chat};
use crate::otlp::Parent;
use crate::shell::GatewayShell;
use crate::story::Title;
use crate::{Chat, Code, ConnectionId, Error, EventId, Prompt};

type Response = http::Response<Content>;

pub(super) enum Content {
    Whole(Bytes),
    Events(Answer),
}

pub(super) struct Api {
    keys: ApiKeys,
    driver: Driver<GatewayShell>,
    bodies: Arc<body::Budget>,
    parse_queue: Arc<ParseQueue>,
}

impl Api {
    pub(super) fn new(keys: ApiKeys, driver: Driver<GatewayShell>) -> Self {
        Self { keys, driver, bodies: Arc::default(), parse_queue: Arc::default() }
    }

    pub(super) async fn respond(
        &self,
        request: Request<impl RequestBody>,
        lane: Option<ConnectionId>,
    ) -> Response {
        let (head, mut body) = request.into_parts();
        let named = request_id(&head.headers).transpose();
        let id = named
            .clone()
            .ok()
            .flatten()
            .unwrap_or_else(|| format!("req-{:016x}", rand::random::<u64>()));
        let path = head.uri.path();
        let cancel_of =
            path.strip_prefix("/v1/requests/").and_then(|rest| rest.strip_suffix("/cancel"));

        let result = match (named, &head.method, path, cancel_of) {
            (Err(error), ..) => Err(error),
            (_, &Method::POST, "/v1/chat/completions", _) => {
                self.chat(&id, &head.headers, &mut body, lane).await
            }
            (_, &Method::POST, _, Some(target)) => self.cancel(&head.headers, target).await,
            (_, &Method::GET, "/v1/models", _) => self.models(&head.headers),
            (_, &Method::GET | &Method::HEAD, "/health", _) => self.health(),
            _ => Err(Code::NoSuchRoute.because("No such route. Try POST /v1/chat/completions.")),
        };
        body::discard(body);
        let mut response = result.unwrap_or_else(|error| refusal(&error));
        let id = HeaderValue::try_from(id).expect("request IDs are plain ASCII");
        response.headers_mut().insert("x-request-id", id);
        response
    }

    async fn chat(
        &self,
        id: &str,
        headers: &HeaderMap,
        body: &mut impl RequestBody,
        lane: Option<ConnectionId>,
    ) -> Result<Response, Error> {
        let (chat, renderer, stream) = (self.read_chat(id, headers, body, lane).await)
            .inspect_err(|error| self.driver.inspect(|shell| shell.turn_away(id, error)))?;
        let title = Title { id: id.into(), parent: Parent::of(headers) };
        let answer = Answer::open(&self.driver, title, chat, renderer)?;
        if !stream {
            return Ok(json(StatusCode::OK, answer.whole().await?));
        }
        answer.started().await?;
        let mut response = Response::new(Content::Events(answer));
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/event-stream"));
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-cache"));
        Ok(response)
    }

    /// The request, how to write its answer, and whether to stream it.
    async fn read_chat(
        &self,
        id: &str,
        headers: &HeaderMap,
        body: &mut impl RequestBody,
        lane: Option<ConnectionId>,
    ) -> Result<(Chat, Renderer, bool), Error> {
        let arrived = Instant::now();
        let tenant = self.keys.tenant(headers)?;
        let (allowed, resume_after) = (allowed_time(headers)?, last_event_id(headers)?);

        let (ask, body) = match allowed {
            Some(allowed) => {
                timeout(allowed, self.read_ask(tenant, body)).await.map_err(|_| Error::TIMEOUT)?
            }
            None => self.read_ask(tenant, body).await,
        }?;

        let Ask { prompt, max_tokens, ignore_eos, stream, include_usage } = ask;
        let key = RequestKey::new(tenant, id);
        let timeout = allowed.map(|allowed| allowed.saturating_sub(arrived.elapsed()));
        let (prompt, sampling) =
            (Prompt::new(tenant, "", prompt), Sampling { ignore_eos, ..Sampling::default() });
        let chat = Chat {
            tenant,
            key,
            body,
            prompt,
            max_tokens,
            sampling,
            resume_after,
            timeout,
            connection: lane,
        };
        Ok((chat, Renderer::new(RequestName::of(id), include_usage), stream))
    }

    async fn read_ask(
        &self,
        tenant: Tenant,
        body: &mut impl RequestBody,
    ) -> Result<(Ask, BodyDigest), Error> {
        let mut share = self.bodies.share(tenant);
        let bytes = body::read(body, &mut share).await?;
        let parse = |bytes: &[u8]| Ok((parse_chat(bytes)?, BodyDigest::of(bytes)));
        self.parse_queue.submit(bytes, share, parse)?.await.unwrap_or(Err(Error::STOPPING))
    }

    async fn cancel(&self, headers: &HeaderMap, target: &str) -> Result<Response, Error> {
        let tenant = self.keys.tenant(headers)?;
        let id = checked_id(&percent_decode_str(target).collect::<Vec<u8>>())?;
        let key = RequestKey::new(tenant, &id);
        let done = self.driver.with(|shell, now| shell.cancel(now, tenant, key));
        done.await.unwrap_or(Err(Error::STOPPING))?;
        Ok(json(StatusCode::OK, json!({"id": id, "cancelled": true}).to_string()))
    }

    fn models(&self, headers: &HeaderMap) -> Result<Response, Error> {
        self.keys.tenant(headers)?;
        let model =
            json!({"id": baton_model::NAME, "object": "model", "created": 0, "owned_by": "baton"});
        Ok(json(StatusCode::OK, json!({"object": "list", "data": [model]}).to_string()))
    }

    fn health(&self) -> Result<Response, Error> {
        if self.driver.with(|shell, _| shell.gateway.is_ready()) {
            Ok(json(StatusCode::OK, r#"{"status":"ok"}"#))
        } else {
            Err(Code::Unavailable
                .because("This gateway is starting or stopping, or has no workers."))
        }
    }
}

fn request_id(headers: &HeaderMap) -> Option<Result<String, Error>> {
    let value = headers.get("x-request-id").or_else(|| headers.get("idempotency-key"))?;
    Some(checked_id(value.as_bytes()))
}

fn checked_id(id: &[u8]) -> Result<String, Error> {
    let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._:-".contains(byte);
    if !(1..=128).contains(&id.len()) || !id.iter().all(is_allowed) {
        return Err(Error::invalid(
            None,
            "A request ID must be 1 to 128 of A-Z, a-z, 0-9 and `._:-`.",
        ));
    }
    Ok(String::from_utf8_lossy(id).into_owned())
}

fn allowed_time(headers: &HeaderMap) -> Result<Option<Duration>, Error> {
    let Some(value) = headers.get("x-request-timeout-ms") else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(milliseconds @ 1..) => Ok(Some(Duration::from_millis(milliseconds))),
        _ => Err(Error::invalid(None, "X-Request-Timeout-Ms must be a whole number, at least 1.")),
    }
}

fn last_event_id(headers: &HeaderMap) -> Result<Option<EventId>, Error> {
    let Some(value) = headers.get("last-event-id").filter(|value| !value.is_empty()) else {
        return Ok(None);
    };
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or(Error::FOREIGN_EVENT)
}

fn refusal(error: &Error) -> Response {
    let mut response = json(error.code.status(), error.to_json());
    if let Some((name, value)) = error.code.advice() {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn json(status: StatusCode, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Content::Whole(body.into()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}
