//! One request and its response.
//!
//! No error can overtake what h2 has queued. So a stream gives it only what flow control would let
//! go, and the rest waits as tokens, which merge.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use hyper::body::{Body, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::body;
use crate::content::Content;
use crate::door::Connection;
use crate::http::CLIENT_SILENCE_MAX;
use crate::piece::Piece;
use crate::routes::{Api, Call};

/// A stream looks at its window again after this much at the latest.
const ROOM_BYTES_MAX: usize = 16 << 10;

/// Using every scrap of a window as it comes back would cut the stream into ever smaller frames.
const ROOM_BYTES_MIN: usize = 512;
const SCRAPS_WAIT_MAX: Duration = Duration::from_millis(50);

/// h2 makes a system call of its own for anything longer.
const FRAME_BYTES_MAX: usize = 1023;

/// What h2 keeps for a queued frame, beside its bytes.
const FRAME_OVERHEAD_BYTES: usize = 320;

/// A frame's bytes, and its place in the connection's send queue.
pub(super) struct Data {
    piece: Piece,
    _place: OwnedSemaphorePermit,
}

/// `None` if the stream was reset. All that is not needed for each token is boxed, to keep it small.
pub(super) fn respond(
    call: Call,
    body: RecvStream,
    mut reply: SendResponse<Data>,
    send_queue: Arc<Semaphore>,
    api: Arc<Api>,
    connection: Arc<Connection>,
) -> impl Future<Output = Option<()>> {
    let send_head = Box::pin(async move {
        let (is_head, mut body) = (call.is_head, RequestBody(body));
        let response = tokio::select! {
            biased;
            response = api.respond(call, &mut body, &connection) => response,
            _ = poll_fn(|context| reply.poll_reset(context)) => return None,
        };
        let (head, content) = response.into_parts();
        let stream = reply.send_response(http::Response::from_parts(head, ()), is_head).ok()?;
        (!is_head).then_some((stream, content, body))
    });
    async move {
        let (mut stream, mut content, body) = send_head.await?;
        if body.is_end_stream() {
            drop(body);
            return send(&mut stream, &mut content, &send_queue).await;
        }
        // The response may wait for a window that never opens, while h2 buffers the rest of the body.
        let send = send(&mut stream, &mut content, &send_queue);
        Box::pin(async { tokio::join!(send, body::discard(body)).0 }).await
    }
}

async fn send(
    stream: &mut SendStream<Data>,
    content: &mut Content,
    send_queue: &Arc<Semaphore>,
) -> Option<()> {
    let (mut room, mut window) = (0, 0);
    while !content.has_ended() {
        if room < ROOM_BYTES_MIN {
            room = Box::pin(wait_for_room(stream, &mut window)).await?;
        }
        poll_fn(|context| match content.poll_ready(context) {
            Poll::Ready(()) => Poll::Ready(Some(())),
            Poll::Pending => stream.poll_reset(context).map(|_| None),
        })
        .await?;
        let piece = content.take(room.min(FRAME_BYTES_MAX));
        room -= piece.remaining();
        let cost = (piece.remaining() + FRAME_OVERHEAD_BYTES) as u32;
        let place = match send_queue.clone().try_acquire_many_owned(cost).ok() {
            Some(place) => place,
            None => Box::pin(wait_for_place(stream, send_queue, cost)).await?,
        };
        stream.send_data(Data { piece, _place: place }, content.has_ended()).ok()?;
    }
    Some(())
}

/// How many bytes flow control would let go now, after everything that is queued.
///
/// Silly window avoidance, as in RFC 1122: it waits for half of `window`, which is the most room that
/// there has been. If that does not come, the window has shrunk.
async fn wait_for_room(stream: &mut SendStream<Data>, window: &mut usize) -> Option<usize> {
    stream.reserve_capacity(ROOM_BYTES_MAX);
    let Ok(scrap) = timeout(CLIENT_SILENCE_MAX, capacity_of(stream, 1)).await else {
        stream.send_reset(Reason::CANCEL);
        return None;
    };
    scrap?;
    match timeout(SCRAPS_WAIT_MAX, capacity_of(stream, ROOM_BYTES_MIN.min(*window / 2))).await {
        Ok(enough) => enough?,
        Err(_) => *window = 0,
    }
    let room = stream.capacity().max(1);
    *window = room.max(*window);
    // The connection's window is for all its streams.
    stream.reserve_capacity(0);
    Some(room)
}

async fn capacity_of(stream: &mut SendStream<Data>, bytes: usize) -> Option<()> {
    while stream.capacity() < bytes {
        poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
    }
    Some(())
}

async fn wait_for_place(
    stream: &mut SendStream<Data>,
    send_queue: &Arc<Semaphore>,
    bytes: u32,
) -> Option<OwnedSemaphorePermit> {
    tokio::select! {
        biased;
        place = timeout(CLIENT_SILENCE_MAX, send_queue.clone().acquire_many_owned(bytes)) => place.ok()?.ok(),
        _ = poll_fn(|context| stream.poll_reset(context)) => None,
    }
}

impl Buf for Data {
    fn remaining(&self) -> usize {
        self.piece.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.piece.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.piece.advance(count);
    }
}

struct RequestBody(RecvStream);

impl Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.0.poll_data(context)) else {
            // h2 would keep them for as long as the stream.
            _ = self.0.poll_trailers(context);
            return Poll::Ready(None);
        };
        Poll::Ready(Some(data.and_then(|data| {
            self.0.flow_control().release_capacity(data.len())?;
            Ok(Frame::data(data))
        })))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use h2::{client, server};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_with_a_small_window_is_never_kept_waiting() {
        for window in [1, 100, 511, 1000] {
            let (near, far) = tokio::io::duplex(1 << 16);
            tokio::spawn(async {
                let mut h2 = server::Builder::new().handshake::<_, Data>(far).await.unwrap();
                let (_, mut reply) = h2.accept().await.unwrap().unwrap();
                let mut stream = reply.send_response(http::Response::new(()), false).unwrap();
                let (mut content, queue) = (Content::whole("x".repeat(5000)), Semaphore::new(9999));
                let send_queue = Arc::new(queue);
                _ = tokio::join!(send(&mut stream, &mut content, &send_queue), h2.accept());
            });
            let mut client = client::Builder::new();
            let handshake = client.initial_window_size(window).handshake::<_, Bytes>(near);
            let (mut client, connection) = handshake.await.unwrap();
            tokio::spawn(connection);

            let (request, began) = (http::Request::get("http://baton/").body(()), Instant::now());
            let response = client.send_request(request.unwrap(), true).unwrap().0.await.unwrap();
            let body = http_body_util::BodyExt::collect(RequestBody(response.into_body())).await;
            assert_eq!((body.unwrap().to_bytes().len(), began.elapsed()), (5000, Duration::ZERO));
        }
    }
}
