//! One thread's connections to one gateway.

use std::{
    cell::{Cell, RefCell},
    net::{SocketAddr, ToSocketAddrs},
    rc::Rc,
    str::FromStr,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, Response, Uri, header::HOST};
use http_body_util::Full;
use hyper::{
    body::Incoming,
    client::conn::{http1, http2},
};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpStream, sync::OnceCell, task::spawn_local};

/// Small enough that a stalled reader pushes back, as it would over HTTP/1.1.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;

/// Where a gateway, or any OpenAI-compatible server, listens.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub address: SocketAddr,
    host: String,
    /// What comes before `/v1` in a path.
    root: String,
}

impl FromStr for Endpoint {
    type Err = anyhow::Error;

    fn from_str(url: &str) -> anyhow::Result<Self> {
        let uri: Uri = url.parse()?;
        ensure!(uri.scheme_str() == Some("http"), "must start with http://");
        let host =
            format!("{}:{}", uri.host().context("has no host")?, uri.port_u16().unwrap_or(80));
        let addresses = host.to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
        let address = addresses.min_by_key(SocketAddr::is_ipv6).context("has no address")?;
        let root = uri.path().trim_end_matches('/').trim_end_matches("/v1").to_owned();
        Ok(Self { address, host, root })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    Http1,
    /// Without TLS, and with prior knowledge.
    Http2 {
        streams_per_connection: usize,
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

type Shared = OnceCell<http2::SendRequest<Full<Bytes>>>;

/// A response's hold on its connection. Dropping it with the response hangs up.
pub enum Lease {
    Whole(http1::SendRequest<Full<Bytes>>),
    Stream { _connection: Rc<Shared> },
}

impl Connections {
    pub fn new(endpoint: Endpoint, protocol: Protocol) -> Self {
        let (idle, shared, cursor) = Default::default();
        Self { endpoint, protocol, idle, shared, cursor }
    }

    pub async fn post(
        &self,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> anyhow::Result<(Response<Incoming>, Lease)> {
        let Endpoint { host, root, .. } = &self.endpoint;
        let mut request = Request::new(Full::new(body));
        (*request.method_mut(), *request.headers_mut()) = (Method::POST, headers);
        match self.protocol {
            Protocol::Http1 => {
                *request.uri_mut() = format!("{root}{path}").try_into()?;
                request.headers_mut().insert(HOST, HeaderValue::from_str(host)?);
                self.send_alone(request).await
            }
            Protocol::Http2 { streams_per_connection } => {
                *request.uri_mut() = format!("http://{host}{root}{path}").try_into()?;
                let connection = self.with_room(streams_per_connection);
                let sender = connection.get_or_try_init(|| Box::pin(self.connect_shared())).await?;
                let response = sender.clone().send_request(request).await?;
                Ok((response, Lease::Stream { _connection: connection }))
            }
        }
    }

    /// Keeps a connection whose response has been read to its end.
    pub fn give_back(&self, lease: Lease) {
        if let Lease::Whole(sender) = lease {
            self.idle.borrow_mut().push(sender);
        }
    }

    async fn send_alone(
        &self,
        mut request: Request<Full<Bytes>>,
    ) -> anyhow::Result<(Response<Incoming>, Lease)> {
        let take_idle = || self.idle.borrow_mut().pop();
        while let Some(mut sender) = take_idle() {
            if sender.ready().await.is_ok() {
                match sender.try_send_request(request).await {
                    Ok(response) => return Ok((response, Lease::Whole(sender))),
                    // The server may have closed an idle connection before anything was written.
                    Err(mut error) => request = error.take_message().ok_or(error.into_error())?,
                }
            }
        }
        let (mut sender, connection) = http1::handshake(self.connect().await?).await?;
        spawn_local(connection);
        Ok((sender.send_request(request).await?, Lease::Whole(sender)))
    }

    fn with_room(&self, streams_max: usize) -> Rc<Shared> {
        let mut shared = self.shared.borrow_mut();
        let mut order = (self.cursor.get()..shared.len()).chain(0..self.cursor.get());
        let found = order.find(|&index| Rc::strong_count(&shared[index]) <= streams_max);
        let index = found.unwrap_or_else(|| {
            shared.push(Rc::default());
            shared.len() - 1
        });
        if shared[index].get().is_some_and(http2::SendRequest::is_closed) {
            shared[index] = Rc::default();
        }
        self.cursor.set(index);
        shared[index].clone()
    }

    async fn connect_shared(&self) -> anyhow::Result<http2::SendRequest<Full<Bytes>>> {
        let (sender, connection) = http2::Builder::new(ThisThread)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(1 << 30)
            // Tokens go on arriving for a moment after a hang-up, which is not the server's fault.
            .max_concurrent_reset_streams(4096)
            .handshake(self.connect().await?)
            .await?;
        spawn_local(connection);
        Ok(sender)
    }

    async fn connect(&self) -> anyhow::Result<TokioIo<TcpStream>> {
        let stream = TcpStream::connect(self.endpoint.address).await?;
        stream.set_nodelay(true)?;
        Ok(TokioIo::new(stream))
    }
}

#[derive(Clone)]
struct ThisThread;

impl<F: Future + 'static> hyper::rt::Executor<F> for ThisThread {
    fn execute(&self, future: F) {
        spawn_local(future);
    }
}
