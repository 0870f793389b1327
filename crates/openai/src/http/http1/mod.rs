//! HTTP/1.1, by hyper.

mod in_turns;
mod response;
mod shared_io;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use baton_runtime::Mutex;
use http::header::CONNECTION;
use http::{HeaderValue, Request, Version};
use hyper::body::{Body, Incoming};
use hyper::{server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};

use self::in_turns::InTurns;
use self::response::ResponseBody;
use self::shared_io::SharedIo;
use super::{BUFFER_BYTES_MAX, CLIENT_SILENCE_MAX, Io, Reader, pause};
use crate::limits::Connection;
use crate::routes::Api;
use crate::{body, headers};

/// Hyper allows as many trailers, which take 100 bytes each and are charged to nobody. Its own limit is 100.
const HEADERS_MAX: usize = 128;

pub(super) async fn serve(
    io: impl Io,
    connection: Arc<Connection>,
    api: Arc<Api>,
    reader: Reader,
) -> hyper::Result<()> {
    let (io, connection, api) =
        (&SharedIo::new(InTurns::new(io, reader.clone())), &connection, &api);
    let (is_http10, discarding) = (AtomicBool::new(false), &Mutex::new(None));
    let has_had_request = AtomicBool::new(false);
    let respond = |request: Request<Incoming>| {
        let (head, mut body) = request.into_parts();
        // HTTP/1.0, which nginx speaks by default, ends a stream by closing. So only a reset can tell
        // the reader that a stream was cut short.
        let is_chunked = head.version != Version::HTTP_10;
        if !is_chunked {
            is_http10.store(true, Relaxed);
            connection.socket.reset_on_close(true);
        }
        let (mut call, is_kept) = (
            api.route(&head).aged(|| connection.socket.silent_for()),
            has_had_request.swap(true, Relaxed),
        );
        let delay = connection.count_request(call.tenant);
        let expects_continue = headers::expects_continue(&head.headers);
        reader.note_request(call.account());
        let turn = poll_fn(|context| reader.poll_turn(context));
        Box::pin(async move {
            let (is_cancel, has_tenant) = (call.is_cancel(), call.tenant.is_some());
            let respond = async {
                // One read may have brought hundreds of requests.
                turn.await;
                api.look_ahead(&mut call, &mut body);
                if api.takes_quick_refusal(&call, is_kept) && body::discard_so_far(&mut body) {
                    return api.refuse_at_once(call);
                }
                pause(delay).await;
                Box::pin(api.respond(call, &mut body, connection)).await
            };
            // A hang-up stops any work but a cancel, behind which more of them may have been sent.
            let mut response = tokio::select! {
                biased;
                response = respond => Ok(response),
                error = connection.socket.hung_up(), if !is_cancel => Err(error),
            };
            let mut is_last = connection.leaving.is_cancelled();
            if !body.is_end_stream() && !body::discard_so_far(&mut body) {
                let (limit, rest) = (api.catalog.listing().body_limit(), body.size_hint().exact());
                // The next request can be found only if the rest is sure to come, and has a known length.
                is_last |=
                    expects_continue || rest.is_none_or(|it| limit.check(it as usize).is_err());
                // A client with no valid key may not hold up a drain.
                let stop = if has_tenant { Default::default() } else { connection.closing.clone() };
                let discard = stop.run_until_cancelled_owned(body::discard(body, limit));
                *discarding.lock() = Some(tokio::spawn(discard));
            }
            if let Ok(response) = &mut response
                && is_last
            {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            let body =
                |it| ResponseBody::new(it, io.clone(), connection.socket.clone(), is_chunked);
            response.map(|response| response.map(body))
        })
    };
    let mut hyper = pin!(
        Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_SILENCE_MAX)
            // It would miss a hang-up once it had read any byte ahead, so that is watched for here.
            .half_close(true)
            .max_buf_size(BUFFER_BYTES_MAX)
            .max_headers(HEADERS_MAX)
            .serve_connection(TokioIo::new(io.clone()), service_fn(respond))
    );
    let closing = async {
        connection.closing.cancelled().await;
        // Hyper has written its last response, and would close on a client that is still sending.
        let discarding = discarding.lock().take();
        if let Some(discarding) = discarding {
            _ = discarding.await;
        }
    };
    let abandoned = async {
        connection.socket.hung_up().await;
        // An answer begins only while hyper is polled, which this follows.
        poll_fn(|_| if connection.is_serving() { Poll::Ready(()) } else { Poll::Pending }).await;
    };
    let served = async {
        tokio::select! {
            biased;
            ended = &mut hyper => return ended,
            () = closing => hyper.as_mut().graceful_shutdown(),
        }
        hyper.await
    };
    tokio::select! {
        biased;
        ended = served => ended?,
        () = abandoned => return Ok(()),
    }
    if is_http10.load(Relaxed) {
        connection.socket.reset_on_close(false);
    }
    Ok(())
}
