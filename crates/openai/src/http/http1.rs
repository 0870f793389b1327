//! HTTP/1.1, by hyper.

use std::pin::pin;
use std::sync::Arc;

use http::Request;
use hyper::body::{Body, Incoming};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};

use super::{BUFFER_BYTES_MAX, CLIENT_SILENCE_MAX, Io, pause};
use crate::body;
use crate::limits::Connection;
use crate::routes::Api;

pub(super) async fn serve(
    io: impl Io,
    connection: Arc<Connection>,
    api: Arc<Api>,
) -> hyper::Result<()> {
    let (connection, api) = (&connection, &api);
    let respond = |request: Request<Incoming>| {
        let (head, mut body) = request.into_parts();
        let call = api.route(&head);
        let delay = connection.count_request(call.tenant);
        Box::pin(async move {
            let respond = async {
                pause(delay).await;
                api.respond(call, &mut body, connection).await
            };
            // Hyper stops looking for the end of the connection once it has read any byte ahead.
            let response = tokio::select! {
                biased;
                response = respond => Ok(response),
                error = connection.socket.hung_up() => Err(error),
            };
            if !body.is_end_stream() {
                tokio::spawn(body::discard(body));
            }
            response
        })
    };
    let mut hyper = pin!(
        Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_SILENCE_MAX)
            .max_buf_size(BUFFER_BYTES_MAX)
            .serve_connection(TokioIo::new(io), service_fn(respond))
    );
    tokio::select! {
        biased;
        ended = &mut hyper => return ended,
        () = connection.closing.cancelled() => hyper.as_mut().graceful_shutdown(),
    }
    hyper.await
}
