//! Plain HTTP to a nearby server, with a connection for each request. Dropping a request or its
//! response closes that, which is how an engine is told to stop.

use std::io;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use http::{Method, Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;

const BODY_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, derive_more::Display)]
#[display("http://{address}")]
pub struct Server {
    address: Arc<str>,
    key: Option<Arc<str>>,
}

impl Server {
    /// `address` is `HOST:PORT`.
    pub fn at(address: String) -> Self {
        Self { address: address.into(), key: None }
    }

    /// Its requests will carry this bearer token.
    pub fn with_key(self, key: Option<Arc<str>>) -> Self {
        Self { key, ..self }
    }

    /// `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// A GET, or with `json` a POST. Returns when the head has come.
    pub async fn open(&self, path: &str, json: Option<Bytes>) -> io::Result<Response<Incoming>> {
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
        let request = request.body(Full::new(json.unwrap_or_default()));
        sender.send_request(request.map_err(io::Error::other)?).await.map_err(io::Error::other)
    }

    /// As [`Server::open`], but it reads the body too.
    pub async fn call(&self, path: &str, json: Option<Bytes>) -> io::Result<(StatusCode, Bytes)> {
        let (head, body) = self.open(path, json).await?.into_parts();
        let body = Limited::new(body, BODY_BYTES_MAX).collect().await.map_err(io::Error::other)?;
        Ok((head.status, body.to_bytes()))
    }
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
