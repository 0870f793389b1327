//! One request and its response.
//!
//! No error can overtake what h2 has queued. So a stream gives it only what flow control would let
//! go, and the rest waits as tokens, which merge.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use baton_gateway::shell::Preview;
use baton_runtime::prefetch;
use bytes::{Buf, Bytes};
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use hyper::body::{Body, Frame};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::content::Content;
use crate::door::Connection;
use crate::http::CLIENT_SILENCE_MAX;
use crate::piece::Piece;
use crate::routes::{Api, Call};
use crate::{Model, body};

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

/// A stream that waits only for a token is a plain struct, and not a future, so that it can be prefetched.
pub(super) enum Stream {
    /// For its response, or for room. It yields nothing if the stream has ended or was reset.
    Waiting(Pin<Box<dyn Future<Output = Option<Box<Sender>>> + Send>>),
    Sending(Box<Sender>),
    Ended,
}

pub(super) struct Sender {
    stream: SendStream<Data>,
    content: Content,
    send_queue: Arc<Semaphore>,
    room: usize,
    window: usize,
    /// h2 will wake it if the stream is reset.
    is_watching: bool,
}

/// Why a sender cannot go on.
enum Shortage {
    Window,
    SendQueue(Piece),
}

impl Stream {
    pub(super) fn new(
        call: Call,
        body: RecvStream,
        mut reply: SendResponse<Data>,
        send_queue: Arc<Semaphore>,
        api: Arc<Api>,
        connection: Arc<Connection>,
    ) -> Self {
        Self::Waiting(Box::pin(async move {
            let (is_head, mut body) = (call.is_head, RequestBody(body));
            let response = tokio::select! {
                biased;
                response = api.respond(call, &mut body, &connection) => response,
                _ = poll_fn(|context| reply.poll_reset(context)) => return None,
            };
            let (head, content) = response.into_parts();
            let stream = reply.send_response(http::Response::from_parts(head, ()), is_head).ok()?;
            let sender = (!is_head).then(|| Sender::new(stream, content, send_queue))?;
            if body.is_end_stream() {
                return Some(sender);
            }
            // The response may wait for a window that never opens, while h2 buffers the rest of the body.
            let mut sending = Self::Sending(sender);
            tokio::join!(poll_fn(|context| sending.poll(context)), body::discard(body));
            None
        }))
    }

    /// Ready when it has ended.
    pub(super) fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        loop {
            *self = match self {
                Self::Waiting(wait) => {
                    ready!(wait.as_mut().poll(context)).map_or(Self::Ended, Self::Sending)
                }
                Self::Sending(sender) => {
                    match (ready!(sender.poll_send(context)), mem::replace(self, Self::Ended)) {
                        (Some(shortage), Self::Sending(sender)) => {
                            Self::Waiting(Box::pin(sender.wait_out(shortage)))
                        }
                        _ => Self::Ended,
                    }
                }
                Self::Ended => return Poll::Ready(()),
            }
        }
    }

    /// Each loop's cache misses overlap, and the next follows the pointers that it has loaded.
    pub(super) fn prefetch<'a>(streams: impl Iterator<Item = &'a Self> + Clone, model: &Model) {
        let senders = streams.filter_map(|stream| match stream {
            Self::Sending(sender) => Some(&**sender),
            _ => None,
        });
        senders.clone().for_each(prefetch);
        let mailboxes = senders.filter_map(|sender| sender.content.preview());
        mailboxes.clone().for_each(Preview::prefetch);
        mailboxes.for_each(|mailbox| model.prefetch_text(mailbox));
    }
}

impl Sender {
    fn new(stream: SendStream<Data>, content: Content, send_queue: Arc<Semaphore>) -> Box<Self> {
        Box::new(Self { stream, content, send_queue, room: 0, window: 0, is_watching: false })
    }

    /// `None` once it has all been sent, or the stream was reset.
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<Option<Shortage>> {
        let mut has_sent = false;
        while !self.content.has_ended() {
            if self.room == 0 {
                return Poll::Ready(Some(Shortage::Window));
            }
            if self.content.poll_ready(context).is_pending() {
                // After a reset, sending would have failed.
                if mem::replace(&mut self.is_watching, true) && has_sent {
                    return Poll::Pending;
                }
                return self.stream.poll_reset(context).map(|_| None);
            }
            let piece = self.content.take(self.room.min(FRAME_BYTES_MAX));
            self.room -= piece.remaining();
            if self.room < ROOM_BYTES_MIN {
                self.room = 0;
            }
            let Ok(place) = self.send_queue.clone().try_acquire_many_owned(cost_of(&piece)) else {
                return Poll::Ready(Some(Shortage::SendQueue(piece)));
            };
            has_sent = self.send(piece, place).is_some();
            if !has_sent {
                break;
            }
        }
        Poll::Ready(None)
    }

    fn send(&mut self, piece: Piece, place: OwnedSemaphorePermit) -> Option<()> {
        self.stream.send_data(Data { piece, _place: place }, self.content.has_ended()).ok()
    }

    async fn wait_out(mut self: Box<Self>, shortage: Shortage) -> Option<Box<Self>> {
        match shortage {
            Shortage::Window => {
                self.room = wait_for_room(&mut self.stream, &mut self.window).await?
            }
            Shortage::SendQueue(piece) => {
                let place = wait_for_place(&mut self.stream, &self.send_queue, cost_of(&piece));
                let place = place.await?;
                self.send(piece, place)?;
            }
        }
        // h2 keeps one waker for a stream, and may have used it up.
        self.is_watching = false;
        Some(self)
    }
}

fn cost_of(piece: &Piece) -> u32 {
    (piece.remaining() + FRAME_OVERHEAD_BYTES) as u32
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
                let stream = reply.send_response(http::Response::new(()), false).unwrap();
                let (content, queue) = (Content::whole("x".repeat(5000)), Semaphore::new(9999));
                let mut stream = Stream::Sending(Sender::new(stream, content, Arc::new(queue)));
                _ = tokio::join!(poll_fn(|context| stream.poll(context)), h2.accept());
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
