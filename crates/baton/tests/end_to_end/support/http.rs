//! A blocking HTTP client, with a connection for each request so that dropping one hangs up.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::{HeaderMap, Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::PATIENCE;

const SILENCE: Duration = Duration::from_secs(1);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

#[track_caller]
fn wait<T>(future: impl Future<Output = T>) -> T {
    RUNTIME.block_on(async { timeout(PATIENCE, future).await }).expect("the gateway went silent")
}

#[derive(Clone, Copy, Debug)]
pub struct Gateway {
    pub address: SocketAddr,
    pub version: Version,
}

/// A request that has no status line yet.
pub struct Pending(JoinHandle<anyhow::Result<Response<Incoming>>>);

/// A response whose body is read only as it is asked for.
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    body: Incoming,
    unread: Vec<u8>,
}

/// An HTTP/2 connection that outlasts its requests, as one of a pool does.
pub struct KeptConnection(http2::SendRequest<String>);

impl KeptConnection {
    /// Each stream may be sent so many bytes, and no more until they are read.
    pub fn open(gateway: Gateway, window_bytes: u32) -> Self {
        wait(async {
            let socket = TokioIo::new(TcpStream::connect(gateway.address).await.unwrap());
            let mut client = http2::Builder::new(TokioExecutor::new());
            let handshake = client.initial_stream_window_size(window_bytes).handshake(socket);
            let (sender, connection) = handshake.await.unwrap();
            tokio::spawn(connection);
            Self(sender)
        })
    }

    /// Dropping its reply resets only its stream.
    pub fn post(&mut self, path: &str, body: &Value) -> Pending {
        let request = Request::post(format!("http://baton{path}")).body(body.to_string());
        self.request(request.unwrap())
    }

    pub fn request(&mut self, request: Request<String>) -> Pending {
        let response = self.0.send_request(request);
        Pending(RUNTIME.spawn(async { Ok(response.await?) }))
    }
}

impl Gateway {
    pub fn over_http2(self) -> Self {
        Self { version: Version::HTTP_2, ..self }
    }

    pub fn get(self, path: &str) -> Reply {
        self.request("GET", path, &HeaderMap::new(), String::new()).reply()
    }

    pub fn request(self, method: &str, path: &str, headers: &HeaderMap, body: String) -> Pending {
        let request = Request::builder().method(method);
        let request = match self.version {
            Version::HTTP_2 => request.uri(format!("http://{}{path}", self.address)),
            _ => request.uri(path).header("host", self.address.to_string()),
        };
        let mut request = request.body(body).unwrap();
        request.headers_mut().extend(headers.clone());

        Pending(RUNTIME.spawn(async move {
            let socket = TcpStream::connect(self.address).await?;
            socket.set_nodelay(true)?;
            let socket = TokioIo::new(socket);
            Ok(if self.version == Version::HTTP_2 {
                let (mut sender, connection) = http2::Builder::new(TokioExecutor::new())
                    // The protocol's default, so that a reader that stalls soon pushes back.
                    .initial_stream_window_size(65_535)
                    .handshake(socket)
                    .await?;
                tokio::spawn(connection);
                sender.send_request(request).await?
            } else {
                let (mut sender, connection) = http1::handshake(socket).await?;
                tokio::spawn(connection);
                sender.send_request(request).await?
            })
        }))
    }
}

impl Pending {
    pub fn has_ended(&self) -> bool {
        self.0.is_finished()
    }

    #[track_caller]
    pub fn reply(mut self) -> Reply {
        let (head, body) = wait(&mut self.0).unwrap().unwrap().into_parts();
        Reply { status: head.status.as_u16(), headers: head.headers, body, unread: Vec::new() }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Reply {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap())
    }

    #[track_caller]
    pub fn json(&mut self) -> Value {
        serde_json::from_slice(&wait((&mut self.body).collect()).unwrap().to_bytes()).unwrap()
    }

    /// Reads to the end, and says whether that was an error of HTTP's.
    #[track_caller]
    pub fn breaks(self) -> bool {
        wait(self.body.collect()).is_err()
    }

    /// Reads until the body has ended or broken, or is silent for a second.
    pub fn take_what_has_come(&mut self) -> String {
        let mut next = || RUNTIME.block_on(async { timeout(SILENCE, self.body.frame()).await });
        let mut bytes = std::mem::take(&mut self.unread);
        while let Ok(Some(Ok(frame))) = next() {
            bytes.extend(frame.data_ref().into_iter().flatten());
        }
        String::from_utf8(bytes).unwrap()
    }

    /// The text up to the next empty line, unless the body has ended.
    #[track_caller]
    pub fn paragraph(&mut self) -> Option<String> {
        self.try_paragraph().expect("the connection broke")
    }

    /// The same. Fails if the connection breaks.
    #[track_caller]
    pub fn try_paragraph(&mut self) -> hyper::Result<Option<String>> {
        loop {
            if let Some(end) = self.unread.windows(2).position(|pair| pair == b"\n\n") {
                return Ok(Some(
                    String::from_utf8(self.unread.drain(..end + 2).collect()).unwrap(),
                ));
            }
            let Some(frame) = wait(self.body.frame()) else {
                assert_eq!(self.unread, b"", "the body ended in the middle of an event");
                return Ok(None);
            };
            let frame = frame?;
            let Some(bytes) = frame.data_ref() else { return Ok(None) };
            self.unread.extend(bytes);
        }
    }
}
