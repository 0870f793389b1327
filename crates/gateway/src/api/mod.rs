//! OpenAI's chat API, over HTTP/1.1 and HTTP/2 on one port.

mod answer;
mod body;
mod keys;
mod parse;
mod render;
mod routes;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_runtime::{Driver, net};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

pub(crate) use answer::Mailbox;
pub use keys::ApiKeys;
pub use parse::{Ask, parse_chat};
use routes::Api;

use crate::shell::GatewayShell;

/// How long a client may take over its headers, stay idle, or leave its stream unread.
const CLIENT_SILENCE_MAX: Duration = Duration::from_secs(60);

/// An edge proxy should put many streams on few connections: one write then carries them all.
const STREAMS_PER_CONNECTION_MAX: u32 = 10_000;

/// After `closing` it takes no more connections, and returns when every response has been written.
pub async fn serve(
    listener: TcpListener,
    keys: ApiKeys,
    driver: Driver<GatewayShell>,
    closing: impl Future,
) {
    let api = Arc::new(Api::new(keys, driver));
    let mut server = Builder::new(TokioExecutor::new());
    server.http1().timer(TokioTimer::new()).header_read_timeout(CLIENT_SILENCE_MAX);
    server.http2().timer(TokioTimer::new()).max_concurrent_streams(STREAMS_PER_CONNECTION_MAX);
    let server = Arc::new(server);
    let (mut closing, connections) = (pin!(closing), watch::Sender::new(()));
    loop {
        let stream = tokio::select! {
            stream = net::accept(&listener) => stream,
            _ = &mut closing => break,
        };
        let (api, server, mut closing) = (api.clone(), server.clone(), connections.subscribe());
        tokio::spawn(async move {
            net::give_up_after(&stream, CLIENT_SILENCE_MAX).ok()?;
            tokio::select! {
                spoke = timeout(CLIENT_SILENCE_MAX, stream.readable()) => spoke.ok()?.ok()?,
                _ = closing.changed() => return None,
            }
            let service = service_fn(|request| {
                let api = api.clone();
                async move { Ok::<_, Infallible>(api.respond(request).await) }
            });
            let mut connection = pin!(server.serve_connection(TokioIo::new(stream), service));
            tokio::select! {
                ended = &mut connection => return ended.ok(),
                _ = closing.changed() => connection.as_mut().graceful_shutdown(),
            }
            connection.await.ok()
        });
    }
    drop(listener);
    connections.send_replace(());
    connections.closed().await;
}
