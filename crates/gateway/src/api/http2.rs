//! HTTP/2, by h2. A step's tokens are queued on their streams, and then leave in one write.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http::{Method, Request};
use hyper::body::{Body, Frame};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::answer::{self, Answer};
use super::render::WORD_EVENT_BYTES_MAX;
use super::routes::{Api, Content};
use super::{CLIENT_SILENCE_MAX, Closing};
use crate::ConnectionId;

/// An edge proxy should put many streams on few connections: one write then carries them all.
const STREAMS_MAX: u32 = 10_000;

/// h2 queues whatever it is given, and no error can overtake that. So a stream gives it only what
/// flow control would let go, and looks again after this much at the latest.
const ROOM_BYTES_MAX: usize = 8 << 10;

/// Using every scrap of a window as it comes back would cut the stream into ever smaller frames.
const ROOM_BYTES_MIN: usize = 512;
const SCRAPS_WAIT_MAX: Duration = Duration::from_millis(50);

pub(super) async fn serve(
    io: impl AsyncRead + AsyncWrite + Unpin,
    api: Arc<Api>,
    mut closing: Closing,
) -> Option<()> {
    let handshake = Builder::new()
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(1024)
        .max_concurrent_reset_streams(1024)
        .max_header_list_size(16 << 10)
        .initial_window_size(1 << 20)
        .initial_connection_window_size(16 << 20)
        .handshake(io);
    let mut connection = timeout(CLIENT_SILENCE_MAX, handshake).await.ok()?.ok()?;
    let lane = ConnectionId(rand::random());
    // Dropping the set ends the streams, and so stops their work.
    let mut streams = JoinSet::new();
    loop {
        let next = async {
            if streams.join_next().await.is_none() {
                sleep(CLIENT_SILENCE_MAX).await;
                return None;
            }
            Some(())
        };
        tokio::select! {
            accepted = connection.accept() => {
                let (request, reply) = accepted?.ok()?;
                streams.spawn(respond(request, reply, lane, api.clone()));
            }
            in_use = next => in_use?,
            Ok(()) = closing.changed() => connection.graceful_shutdown(),
        }
    }
}

async fn respond(
    request: Request<RecvStream>,
    mut reply: SendResponse<Data>,
    lane: ConnectionId,
    api: Arc<Api>,
) -> Option<()> {
    let is_head = request.method() == Method::HEAD;
    // Boxed, so that a stream does not carry the state of its parsing for its whole life.
    let response = tokio::select! {
        response = Box::pin(api.respond(request.map(RequestBody), Some(lane))) => response,
        _ = poll_fn(|context| reply.poll_reset(context)) => return None,
    };
    let (head, content) = response.into_parts();
    let mut stream = reply.send_response(http::Response::from_parts(head, ()), is_head).ok()?;
    let answer = match content {
        Content::Whole(_) if is_head => return Some(()),
        Content::Whole(bytes) => return stream.send_data(Data::Shared(bytes), true).ok(),
        Content::Events(answer) => answer,
    };
    loop {
        let room = wait_for_room(&mut stream).await?;
        let events;
        (stream, events) = next_events(&answer, stream, room).await?;
        if let Some((bytes, is_last)) = events {
            stream.send_data(Data::Shared(bytes), is_last).ok()?;
            if is_last {
                return Some(());
            }
        }
    }
}

/// How many bytes flow control would let go now, after everything that is queued.
async fn wait_for_room(stream: &mut SendStream<Data>) -> Option<usize> {
    stream.reserve_capacity(ROOM_BYTES_MAX);
    let Ok(scrap) = timeout(CLIENT_SILENCE_MAX, capacity_of(stream, 1)).await else {
        stream.send_reset(Reason::CANCEL);
        return None;
    };
    scrap?;
    timeout(SCRAPS_WAIT_MAX, capacity_of(stream, ROOM_BYTES_MIN)).await.unwrap_or(Some(()))?;
    let room = stream.capacity().max(ROOM_BYTES_MIN);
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

/// Lends the stream to the mailbox until there are events or a reason to look. `None` on a reset.
async fn next_events(
    answer: &Answer,
    stream: SendStream<Data>,
    room: usize,
) -> Option<(SendStream<Data>, Option<(Bytes, bool)>)> {
    let mut ours = Some(Shortcut { stream, events_left: room / WORD_EVENT_BYTES_MAX });
    poll_fn(|context| {
        if let Some(answer::Shortcut::Http2(lent)) = answer.take_shortcut() {
            ours = Some(lent);
        }
        let shortcut = ours.as_mut().expect("the stream is either ours or lent");
        let events = if shortcut.stream.poll_reset(context).is_ready() {
            return Poll::Ready(None);
        } else if shortcut.is_open() {
            Some(ready!(
                answer.poll_events(context, room, || ours.take().map(answer::Shortcut::Http2))
            ))
        } else {
            None
        };
        Poll::Ready(ours.take().map(|shortcut| (shortcut.stream, events)))
    })
    .await
}

/// Queues events on a stream while its task sleeps.
pub(super) struct Shortcut {
    stream: SendStream<Data>,
    events_left: usize,
}

impl Shortcut {
    pub(super) fn is_open(&self) -> bool {
        self.events_left > 0
    }

    pub(super) fn send(&mut self, scratch: &mut BytesMut, render: impl FnOnce(&mut BytesMut)) {
        render(scratch);
        let mut event = [0; WORD_EVENT_BYTES_MAX];
        let start = event.len() - scratch.len();
        event[start..].copy_from_slice(scratch);
        scratch.clear();
        let is_queued = self.stream.send_data(Data::Inline { event, start }, false).is_ok();
        self.events_left = if is_queued { self.events_left - 1 } else { 0 };
    }
}

/// What h2 queues. One word's event is held in place, so it needs no allocation.
#[expect(clippy::large_enum_variant)]
enum Data {
    Inline { event: [u8; WORD_EVENT_BYTES_MAX], start: usize },
    Shared(Bytes),
}

impl Buf for Data {
    fn remaining(&self) -> usize {
        self.chunk().len()
    }

    fn chunk(&self) -> &[u8] {
        match self {
            Self::Inline { event, start } => &event[*start..],
            Self::Shared(bytes) => bytes,
        }
    }

    fn advance(&mut self, count: usize) {
        match self {
            Self::Inline { start, .. } => *start += count,
            Self::Shared(bytes) => bytes.advance(count),
        }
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
        Poll::Ready(ready!(self.0.poll_data(context)).map(|data| {
            let data = data?;
            self.0.flow_control().release_capacity(data.len())?;
            Ok(Frame::data(data))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }
}
