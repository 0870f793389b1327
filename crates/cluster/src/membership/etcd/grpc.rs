//! Calls of gRPC, on one HTTP/2 connection.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use h2::{RecvStream, SendStream};
use http::header::{CONTENT_TYPE, TE};
use http::{HeaderMap, Request};
use prost::Message;

use super::servers::{Endpoint, Stream};

/// Room for a listing of some 100,000 members.
const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// A listing of 10,000 members takes a few round trips.
const WINDOW_BYTES: u32 = 1 << 20;

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;

#[derive(Clone)]
pub(super) struct Channel {
    endpoint: Endpoint,
    sender: SendRequest<Bytes>,
    /// Sent with every call.
    pub(super) token: Option<String>,
}

/// One call, which may have many messages each way. Dropping it cancels it.
pub(super) struct Call {
    method: &'static str,
    requests: SendStream<Bytes>,
    replies: RecvStream,
    unread: BytesMut,
}

/// How the server has failed a call.
#[derive(Debug, thiserror::Error)]
#[error("{method}: {reason}")]
pub(super) struct Status {
    method: &'static str,
    code: u8,
    reason: String,
}

impl Status {
    const UNKNOWN: u8 = 2;
    pub(super) const DEADLINE_EXCEEDED: u8 = 4;
    pub(super) const FAILED_PRECONDITION: u8 = 9;
    pub(super) const UNAVAILABLE: u8 = 14;

    /// `None` if the error is not the server's answer.
    pub(super) fn code_of(error: &io::Error) -> Option<u8> {
        Some(error.get_ref()?.downcast_ref::<Self>()?.code)
    }
}

impl Channel {
    pub(super) async fn open(stream: Box<dyn Stream>, endpoint: &Endpoint) -> io::Result<Self> {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        let (sender, connection) = builder.handshake(stream).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(Self { endpoint: endpoint.clone(), sender, token: None })
    }

    /// Makes a call that has one message each way.
    pub(super) async fn call<T: Message + Default>(
        &self,
        method: &'static str,
        request: &impl Message,
    ) -> io::Result<T> {
        let mut call = self.begin(method, request, true).await?;
        let reply = call.next().await?;
        call.end().await.map(|()| reply)
    }

    /// Sends a call's first message, which may be its last.
    pub(super) async fn begin(
        &self,
        method: &'static str,
        request: &impl Message,
        is_last: bool,
    ) -> io::Result<Call> {
        let mut head = Request::post(format!("{}/etcdserverpb.{method}", self.endpoint))
            .header(CONTENT_TYPE, "application/grpc")
            .header(TE, "trailers");
        if let Some(token) = &self.token {
            head = head.header("token", token);
        }
        let head = head.body(()).map_err(io::Error::other)?;
        let exchange = async {
            let mut sender = self.sender.clone().ready().await?;
            let (response, mut requests) = sender.send_request(head, false)?;
            requests.send_data(framed(request), is_last)?;
            Ok::<_, h2::Error>((response.await?.into_parts(), requests))
        };
        let ((response, replies), requests) = exchange.await.map_err(io::Error::other)?;
        if !response.status.is_success() {
            return Err(io::Error::other(format!("{method}: {}", response.status)));
        }
        check_status(method, &response.headers)?;
        Ok(Call { method, requests, replies, unread: BytesMut::new() })
    }
}

impl Call {
    pub(super) fn send(&mut self, request: &impl Message) -> io::Result<()> {
        self.requests.send_data(framed(request), false).map_err(io::Error::other)
    }

    /// The next message. Nothing is lost if the wait is given up.
    pub(super) async fn next<T: Message + Default>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = take_message(&mut self.unread)? {
                return Ok(T::decode(message)?);
            }
            let Some(bytes) = self.replies.data().await else {
                return self.end().await.and(Err(io::ErrorKind::UnexpectedEof.into()));
            };
            let bytes = bytes.map_err(io::Error::other)?;
            self.replies.flow_control().release_capacity(bytes.len()).map_err(io::Error::other)?;
            self.unread.put(bytes);
        }
    }

    async fn end(&mut self) -> io::Result<()> {
        let trailers = self.replies.trailers().await.map_err(io::Error::other)?;
        check_status(self.method, &trailers.unwrap_or_default())
    }
}

fn check_status(method: &'static str, headers: &HeaderMap) -> io::Result<()> {
    let text = |name| headers.get(name).map(|it| String::from_utf8_lossy(it.as_bytes()));
    let Some(code) = text("grpc-status").filter(|code| code != "0") else { return Ok(()) };
    let reason = text("grpc-message").unwrap_or("it has failed".into()).into();
    Err(io::Error::other(Status { method, code: code.parse().unwrap_or(Status::UNKNOWN), reason }))
}

fn framed(message: &impl Message) -> Bytes {
    let length = message.encoded_len() as u32;
    [&[0], &length.to_be_bytes()[..], &message.encode_to_vec()].concat().into()
}

/// The first message, if all of it has come.
fn take_message(unread: &mut BytesMut) -> io::Result<Option<BytesMut>> {
    let Some(&[_, length @ ..]) = unread.first_chunk::<PREFIX_BYTES>() else { return Ok(None) };
    let length = u32::from_be_bytes(length) as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("a message is over the limit"));
    } else if unread.len() < PREFIX_BYTES + length {
        return Ok(None);
    }
    unread.advance(PREFIX_BYTES);
    Ok(Some(unread.split_to(length)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_read_whole_however_their_bytes_are_cut() {
        let sent = ["first", "", "third"].map(String::from);
        let bytes = sent.each_ref().map(framed).concat();
        for piece_bytes in 1..=bytes.len() {
            let (mut unread, mut read) = (BytesMut::new(), Vec::new());
            for piece in bytes.chunks(piece_bytes) {
                unread.put(piece);
                while let Some(message) = take_message(&mut unread).unwrap() {
                    read.push(String::decode(message).unwrap());
                }
            }
            assert_eq!(read, sent);
        }
        assert!(take_message(&mut BytesMut::from(&[0, 255, 255, 255, 255][..])).is_err());
    }
}
