//! One thread's connections to one gateway.

use std::{
    cell::{Cell, RefCell},
    ops::ControlFlow,
    rc::Rc,
};

use anyhow::Result;
use baton_admin::Endpoint;
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, sync::OnceCell, task::spawn_local, time::Instant};

use super::{
    http2,
    reader::{Reader, Stop},
    response_head::ResponseHead,
};

const SMALL_BODY_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    Http1,
    /// Without TLS, and with prior knowledge.
    Http2 {
        streams_per_connection: usize,
        compresses_headers: bool,
    },
}

pub struct Connections {
    endpoint: Endpoint,
    protocol: Protocol,
    idle: RefCell<Vec<http1::SendRequest<Full<Bytes>>>>,
    /// Each stream holds a reference to its connection, so the count of references is its load.
    shared: RefCell<Vec<Rc<Shared>>>,
    /// Where the search for a shared connection with room starts.
    cursor: Cell<usize>,
}

type Shared = OnceCell<Rc<http2::Connection>>;

/// A response's body, and its hold on its connection. Dropping it hangs up.
pub enum Body {
    Http1(Incoming, http1::SendRequest<Full<Bytes>>),
    Http2 { response: http2::Response, _connection: Rc<Shared> },
}

impl Connections {
    pub fn new(endpoint: Endpoint, protocol: Protocol) -> Self {
        let (idle, shared, cursor) = Default::default();
        Self { endpoint, protocol, idle, shared, cursor }
    }

    pub async fn send(
        &self,
        method: Method,
        path: &str,
        mut headers: HeaderMap,
        body: Bytes,
    ) -> Result<(ResponseHead, Body)> {
        let (host, path) = (&self.endpoint.host, format!("{}{path}", self.endpoint.root));
        match self.protocol {
            Protocol::Http1 => {
                headers.insert(header::HOST, HeaderValue::from_str(host)?);
                let mut request = Request::new(Full::new(body));
                (*request.method_mut(), *request.headers_mut()) = (method, headers);
                *request.uri_mut() = path.try_into()?;
                self.send_alone(request).await
            }
            Protocol::Http2 { streams_per_connection, compresses_headers } => {
                headers.insert(header::CONTENT_LENGTH, body.len().into());
                let head =
                    http2::Head { method: method.as_str(), host, path: &path, headers: &headers };
                let shared = self.with_room(streams_per_connection);
                let connect = async || {
                    self.connect().await.map(|it| http2::Connection::start(it, compresses_headers))
                };
                let connection = shared.get_or_try_init(connect).await?;
                let (head, response) = connection.send(&head, &body).await?;
                Ok((head, Body::Http2 { response, _connection: shared }))
            }
        }
    }

    /// Keeps a connection whose response has been read to its end.
    pub fn give_back(&self, body: Body) {
        if let Body::Http1(_, sender) = body {
            self.idle.borrow_mut().push(sender);
        }
    }

    /// Later requests open new connections.
    pub fn forget_all(&self) {
        _ = (self.idle.take(), self.shared.take(), self.cursor.take());
    }

    async fn send_alone(&self, mut request: Request<Full<Bytes>>) -> Result<(ResponseHead, Body)> {
        let split = |response: http::Response<Incoming>, sender| {
            let headers = response.headers().iter();
            let headers = headers.map(|(name, value)| (name.as_ref(), value.as_bytes()));
            Ok((
                ResponseHead::new(response.status(), headers),
                Body::Http1(response.into_body(), sender),
            ))
        };
        let take_idle = || self.idle.borrow_mut().pop();
        while let Some(mut sender) = take_idle() {
            if sender.ready().await.is_ok() {
                match sender.try_send_request(request).await {
                    Ok(response) => return split(response, sender),
                    // The server may have closed an idle connection before anything was written.
                    Err(mut error) => request = error.take_message().ok_or(error.into_error())?,
                }
            }
        }
        let (mut sender, connection) =
            http1::handshake(TokioIo::new(self.connect().await?)).await?;
        spawn_local(connection);
        split(sender.send_request(request).await?, sender)
    }

    fn with_room(&self, streams_max: usize) -> Rc<Shared> {
        let mut shared = self.shared.borrow_mut();
        let has_room = |shared: &Rc<Shared>| {
            let allowed = shared.get().and_then(|it| it.streams_max()).unwrap_or(streams_max);
            Rc::strong_count(shared) <= streams_max.min(allowed)
        };
        let mut order = (self.cursor.get()..shared.len()).chain(0..self.cursor.get());
        let index = order.find(|&index| has_room(&shared[index])).unwrap_or_else(|| {
            shared.push(Rc::default());
            shared.len() - 1
        });
        if shared[index].get().is_some_and(|connection| connection.is_closed()) {
            shared[index] = Rc::default();
        }
        self.cursor.set(index);
        shared[index].clone()
    }

    async fn connect(&self) -> Result<TcpStream> {
        let stream = TcpStream::connect(self.endpoint.address).await?;
        stream.set_nodelay(true)?;
        Ok(stream)
    }
}

impl Body {
    /// Feeds `reader` until it stops, or the body ends.
    pub async fn feed(&mut self, reader: &Rc<RefCell<Reader>>) -> Result<Option<Stop>> {
        let body = match self {
            Self::Http1(body, _) => body,
            Self::Http2 { response, .. } => return response.feed(reader).await,
        };
        while let Some(frame) = body.frame().await {
            if let Some(bytes) = frame?.data_ref()
                && let ControlFlow::Break(stop) = reader.borrow_mut().read(bytes, Instant::now())
            {
                return Ok(Some(stop));
            }
        }
        Ok(None)
    }

    /// All of a small body.
    pub async fn whole(&mut self) -> Bytes {
        match self {
            Self::Http1(body, _) => {
                let collected = Limited::new(body, SMALL_BODY_BYTES_MAX).collect().await;
                collected.map(|body| body.to_bytes()).unwrap_or_default()
            }
            Self::Http2 { response, .. } => response.whole().await,
        }
    }
}
