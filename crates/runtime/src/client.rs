//! HTTP to a server that is no node, with a connection for each request. Dropping a request or its
//! response closes that. Calls to Baton's own routes in a vLLM go in [envelopes](crate::envelope).

use std::io;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use http::{Method, Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;

use crate::Secret;
use crate::envelope::{Envelope, HEADER};

const BODY_BYTES_MAX: usize = 32 << 20;
const OWN_ROUTES: &str = "/baton/";

/// The body that takes the place of an answer with no proof. Its status is 401.
pub const UNPROVEN: &str = "it did not prove the cluster secret: give it the same BATON_SECRET or \
    BATON_SECRET_FILE, and this release's wheel";

/// What becomes of a server that answers without proving the secret, as those of 0.2.0 do.
#[derive(Clone, Copy, PartialEq)]
pub enum Unproven {
    Refuse,
    Accept,
}

#[derive(Clone, derive_more::Display)]
#[display("http://{address}")]
pub struct Server {
    address: Arc<str>,
    key: Option<Arc<str>>,
    trust: Option<Arc<Trust>>,
}

struct Trust {
    secret: Secret,
    unproven: Unproven,
    /// Whether its last answer to a GET was accepted with no proof. It then gets bodies in plain text.
    is_plain: AtomicBool,
}

impl Server {
    /// `address` is `HOST:PORT`.
    pub fn at(address: String) -> Self {
        Self { address: address.into(), key: None, trust: None }
    }

    /// Its requests will carry this bearer token.
    pub fn with_key(self, key: Option<Arc<str>>) -> Self {
        Self { key, ..self }
    }

    /// Both ends of each call to Baton's own routes will prove `secret`.
    pub fn with_secret(self, secret: Secret, unproven: Unproven) -> Self {
        let trust = Trust { secret, unproven, is_plain: AtomicBool::new(false) };
        Self { trust: Some(trust.into()), ..self }
    }

    /// `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// A GET, or with `json` a POST. Returns when the head has come.
    pub async fn open(&self, path: &str, json: Option<Bytes>) -> io::Result<Response<Incoming>> {
        self.send(path, None, json).await
    }

    async fn send(
        &self,
        path: &str,
        envelope: Option<String>,
        json: Option<Bytes>,
    ) -> io::Result<Response<Incoming>> {
        let stream = crate::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        let (mut sender, connection) =
            http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        let mut request = Request::builder()
            .method(if json.is_some() { Method::POST } else { Method::GET })
            .uri(path)
            .header(HOST, &*self.address)
            .header(CONTENT_TYPE, "application/json");
        if let Some(key) = &self.key {
            request = request.header(AUTHORIZATION, format!("Bearer {key}"));
        }
        if let Some(envelope) = envelope {
            request = request.header(HEADER, envelope);
        }
        let request = request.body(Full::new(json.unwrap_or_default()));
        sender.send_request(request.map_err(io::Error::other)?).await.map_err(io::Error::other)
    }

    /// As [`Server::open`], but it reads the body too.
    pub async fn call(&self, path: &str, json: Option<Bytes>) -> io::Result<(StatusCode, Bytes)> {
        let is_plain = |trust: &Trust| json.is_some() && trust.is_plain.load(Ordering::Relaxed);
        match self.trust.as_deref() {
            Some(trust) if path.starts_with(OWN_ROUTES) && !is_plain(trust) => {
                self.call_in_envelope(trust, path, json).await
            }
            _ => {
                let (head, body) = self.open(path, json).await?.into_parts();
                Ok((head.status, read(body).await?))
            }
        }
    }

    async fn call_in_envelope(
        &self,
        trust: &Trust,
        path: &str,
        json: Option<Bytes>,
    ) -> io::Result<(StatusCode, Bytes)> {
        let (mut envelope, header) = Envelope::new(&trust.secret, path);
        let may_be_plain = json.is_none() && trust.unproven == Unproven::Accept;
        let json = json.map(|it| envelope.enclose(&it).into());
        let route = path.split_once('?').map_or(path, |it| it.0);
        let (head, body) = self.send(route, Some(header), json).await?.into_parts();
        let (status, body) = (head.status, read(body).await?);
        let header = head.headers.get(HEADER);
        if may_be_plain {
            trust.is_plain.store(header.is_none(), Ordering::Relaxed);
        }
        let opened = match header {
            Some(header) => envelope.open(status.as_u16(), header.as_bytes(), body.into()),
            None if may_be_plain => return Ok((status, body)),
            // So says a vLLM that lacks Baton's routes.
            None if status == StatusCode::NOT_FOUND => Some(Vec::new()),
            None => None,
        };
        Ok(opened.map_or((StatusCode::UNAUTHORIZED, UNPROVEN.into()), |it| (status, it.into())))
    }
}

async fn read(body: Incoming) -> io::Result<Bytes> {
    Ok(Limited::new(body, BODY_BYTES_MAX).collect().await.map_err(io::Error::other)?.to_bytes())
}

impl FromStr for Server {
    type Err = &'static str;

    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let is_plain = |uri: &Uri| uri.scheme_str() == Some("http") && uri.path() == "/";
        let uri = url.parse().ok().filter(is_plain).ok_or("must be like http://HOST:PORT")?;
        let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
        Ok(Self::at(format!("{host}:{port}")))
    }
}
