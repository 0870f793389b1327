//! OpenAI's chat API, over HTTP/1.1 and HTTP/2 on one port.

mod answer;
mod body;
mod chunks;
mod http1;
mod http2;
mod keys;
mod parse;
mod parse_queue;
mod render;
mod routes;
mod tls;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_runtime::{Driver, net};
use rustix::net::{RecvFlags, recv};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

pub(crate) use answer::{Courier, Mailbox};
pub use keys::ApiKeys;
pub use parse::{Ask, parse_chat};
use routes::Api;
pub use tls::Tls;

use crate::shell::GatewayShell;

/// How long a client may take over its headers, stay idle, or leave its stream unread.
const CLIENT_SILENCE_MAX: Duration = Duration::from_secs(60);

/// The kernel would take megabytes for a slow reader, and a cancel would have to queue behind them.
const UNSENT_BYTES_MAX: u32 = 32 << 10;

/// After `closing` it takes no more connections, and returns when every response has been written.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Tls>,
    keys: ApiKeys,
    driver: Driver<GatewayShell>,
    closing: impl Future,
) {
    let api = Arc::new(Api::new(keys, driver));
    let (mut closing, connections) = (pin!(closing), watch::Sender::new(()));
    loop {
        let stream = tokio::select! {
            stream = net::accept(&listener) => stream,
            _ = &mut closing => break,
        };
        tokio::spawn(converse(stream, tls.clone(), api.clone(), connections.subscribe()));
    }
    drop(listener);
    connections.send_replace(());
    connections.closed().await;
}

/// Changes when the connection should finish its responses and close.
type Closing = watch::Receiver<()>;

async fn converse(
    stream: TcpStream,
    tls: Option<Tls>,
    api: Arc<Api>,
    mut closing: Closing,
) -> Option<()> {
    net::give_up_after(&stream, CLIENT_SILENCE_MAX).ok()?;
    SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok()?;
    if let Some(tls) = tls {
        return Box::pin(tls.serve(stream, api, closing)).await;
    }
    let is_http2 = tokio::select! {
        spoke = timeout(CLIENT_SILENCE_MAX, speaks_http2(&stream)) => spoke.ok()?.ok()?,
        _ = closing.changed() => return None,
    };
    if is_http2 {
        // Boxed, or every HTTP/1.1 connection would be as large.
        Box::pin(http2::serve(stream, api, closing)).await
    } else {
        http1::serve(stream, api, closing).await
    }
}

/// HTTP/2 opens with a method that HTTP/1.1 reserves for the purpose.
async fn speaks_http2(stream: &TcpStream) -> io::Result<bool> {
    const PREFACE: &[u8; 4] = b"PRI ";
    let peek = || {
        let mut start = [0; PREFACE.len()];
        let (length, _) = recv(stream, &mut start, RecvFlags::PEEK)?;
        if length < PREFACE.len() && PREFACE.starts_with(&start[..length]) {
            // Too few bytes to tell. This clears the socket's readiness until more arrive.
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(start == *PREFACE)
    };
    loop {
        let has_hung_up = stream.ready(Interest::READABLE).await?.is_read_closed();
        match stream.try_io(Interest::READABLE, peek) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && !has_hung_up => {}
            result => return result,
        }
    }
}
