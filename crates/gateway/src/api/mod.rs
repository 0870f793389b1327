//! OpenAI's chat API, over HTTP/1.1 and HTTP/2 on one port.

mod answer;
mod body;
mod chunks;
mod http1;
mod http2;
mod keys;
mod parse;
mod render;
mod routes;
mod tls;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_runtime::{Driver, net};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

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
    loop {
        let mut start = [0; PREFACE.len()];
        let length = stream.peek(&mut start).await?;
        if length == 0 || length == PREFACE.len() || !PREFACE.starts_with(&start[..length]) {
            return Ok(start == *PREFACE);
        }
        sleep(Duration::from_millis(20)).await;
    }
}
