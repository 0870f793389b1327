//! OpenAI's chat API, over HTTP/1.1 and HTTP/2 on one port.

mod answer;
mod body;
mod keys;
mod parse;
mod render;
mod routes;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use baton_runtime::{Driver, net};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::net::TcpListener;

pub(crate) use answer::Mailbox;
pub use keys::ApiKeys;
pub use parse::{Ask, parse_chat};
use routes::Api;

use crate::shell::GatewayShell;

/// How long a client may take over its headers, stay idle, or leave its stream unread.
const CLIENT_SILENCE_MAX: Duration = Duration::from_secs(60);

/// An edge proxy should put many streams on few connections: one write then carries them all.
const STREAMS_PER_CONNECTION_MAX: u32 = 10_000;

pub async fn serve(listener: TcpListener, keys: ApiKeys, driver: Driver<GatewayShell>) {
    let api = Arc::new(Api::new(keys, driver));
    let mut server = Builder::new(TokioExecutor::new());
    server.http1().timer(TokioTimer::new()).header_read_timeout(CLIENT_SILENCE_MAX);
    server.http2().timer(TokioTimer::new()).max_concurrent_streams(STREAMS_PER_CONNECTION_MAX);
    let server = Arc::new(server);
    loop {
        let stream = net::accept(&listener).await;
        let (api, server) = (api.clone(), server.clone());
        tokio::spawn(async move {
            net::give_up_after(&stream, CLIENT_SILENCE_MAX).ok()?;
            tokio::time::timeout(CLIENT_SILENCE_MAX, stream.readable()).await.ok()?.ok()?;
            let service = service_fn(|request| {
                let api = api.clone();
                async move { Ok::<_, Infallible>(api.respond(request).await) }
            });
            server.serve_connection(TokioIo::new(stream), service).await.ok()
        });
    }
}
