//! HTTP/1.1, by hyper.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::Request;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};

use super::socket::Socket;
use super::{CLIENT_SILENCE_MAX, Io};
use crate::body;
use crate::content::{Content, EVENT_BYTES};
use crate::door::Connection;
use crate::routes::Api;

/// For a request's head, and for what hyper holds for a slow reader.
const BUFFER_BYTES_MAX: usize = 16 << 10;

pub(super) async fn serve(
    io: impl Io,
    socket: Socket,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> Option<()> {
    let respond = |request: Request<Incoming>| {
        let (head, mut body) = request.into_parts();
        let call = api.route(&head, &connection);
        let (api, connection, socket) = (&api, &connection, &socket);
        Box::pin(async move {
            // Hyper stops looking for the end of the connection once it has read any byte ahead.
            let response = tokio::select! {
                biased;
                response = api.respond(call, &mut body, connection) => Ok(response),
                error = socket.hung_up() => Err(error),
            };
            if !body.is_end_stream() {
                connection.task.spawn(body::discard(body));
            }
            response
        })
    };
    let mut hyper = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(CLIENT_SILENCE_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(io), service_fn(respond));

    let mut is_closing = false;
    poll_fn(|context| {
        if !is_closing && connection.is_closing() {
            is_closing = true;
            Pin::new(&mut hyper).graceful_shutdown();
        }
        Pin::new(&mut hyper).poll(context)
    })
    .await
    .ok()
}

impl Body for Content {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if self.has_ended() {
            return Poll::Ready(None);
        }
        let piece = ready!(self.poll_piece(context, 2 * EVENT_BYTES));
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.has_ended()
    }

    fn size_hint(&self) -> SizeHint {
        self.length().map_or_else(SizeHint::new, |length| SizeHint::with_exact(length as u64))
    }
}
