//! One HTTP/2 connection's streams and flow control, with no I/O: frames go in, and frames come out.

use std::{cell::RefCell, ops::ControlFlow, rc::Rc, task::Waker};

use anyhow::{Context, Result, anyhow, bail, ensure};
use httlib_hpack::{Decoder, Encoder};
use http::StatusCode;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Head;
use super::frame::*;
use crate::client::reader::{Reader, Stop};
use crate::client::response_head::ResponseHead;

/// Small enough that a stalled reader pushes back, as it would over HTTP/1.1.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
const HEADER_BYTES_MAX: usize = 1 << 20;

pub struct Session {
    pub streams: FxHashMap<u32, Stream>,
    /// To be written to the socket. Flow control bounds it.
    pub outbox: Vec<u8>,
    /// Why no stream may be opened any more.
    pub closed: Option<String>,
    /// Zero until the server's settings have come.
    pub streams_max: usize,
    /// Something has happened that may let a request go on being sent.
    pub has_new_room: bool,
    next_stream: u32,
    send_window: i64,
    initial_send_window: i64,
    /// Received, and not yet given back to the server's window.
    owed_bytes: u32,
    /// None unless requests' headers are compressed.
    encoder: Option<Encoder<'static>>,
    decoder: Decoder<'static>,
    /// The stream, the flags and the bytes of a header block that is not yet whole.
    headers: Option<(u32, u8, Vec<u8>)>,
}

#[derive(Default)]
pub struct Stream {
    pub head: Option<ResponseHead>,
    /// While it is lent, data goes straight to it and wakes nobody.
    pub reader: Option<Rc<RefCell<Reader>>>,
    /// Why the reader was given back.
    pub stop: Option<Stop>,
    /// What came while there was no reader.
    pub unread: Vec<u8>,
    pub end: Option<Result<(), Box<str>>>,
    pub waker: Option<Waker>,
    /// The request has been sent to its end, or the server has reset the stream.
    is_sent: bool,
    send_window: i64,
    owed_bytes: u32,
}

impl Session {
    pub fn new(compresses_headers: bool) -> Self {
        let mut outbox = PREFACE.to_vec();
        write_settings(
            &[(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, STREAM_WINDOW_BYTES)],
            &mut outbox,
        );
        write_number(WINDOW_UPDATE, 0, CONNECTION_WINDOW_BYTES - DEFAULT_WINDOW_BYTES, &mut outbox);
        Self {
            streams: FxHashMap::default(),
            outbox,
            closed: None,
            streams_max: 0,
            has_new_room: false,
            next_stream: 1,
            send_window: DEFAULT_WINDOW_BYTES.into(),
            initial_send_window: DEFAULT_WINDOW_BYTES.into(),
            owed_bytes: 0,
            encoder: compresses_headers.then(Encoder::default),
            decoder: Decoder::default(),
            headers: None,
        }
    }

    /// None if the server allows no more streams for now.
    pub fn open(&mut self, head: &Head<'_>, has_body: bool) -> Result<Option<u32>> {
        if let Some(reason) = &self.closed {
            bail!("{reason}");
        }
        if self.streams.len() >= self.streams_max {
            return Ok(None);
        }
        let block = head.encode(self.encoder.as_mut())?;
        let id = self.next_stream;
        self.next_stream += 2;
        if self.next_stream > STREAM_ID_MAX {
            self.closed = Some("the connection has no more stream IDs".into());
        }
        let flags = END_HEADERS | if has_body { 0 } else { END_STREAM };
        Frame { kind: HEADERS, flags, stream: id, payload: &block }.write(&mut self.outbox);
        let send_window = self.initial_send_window;
        self.streams.insert(id, Stream { send_window, is_sent: !has_body, ..Stream::default() });
        Ok(Some(id))
    }

    /// Sends as much of `body` as flow control allows. All of it counts as sent once the server
    /// has answered, as it may refuse a request without reading it.
    pub fn send(&mut self, id: u32, body: &mut &[u8]) {
        let stream = self.streams.get_mut(&id).expect("only its handle forgets a stream");
        if stream.head.is_some() || stream.end.is_some() {
            *body = &[];
        }
        while !body.is_empty() && stream.send_window > 0 && self.send_window > 0 {
            let room = stream.send_window.min(self.send_window) as usize;
            let payload;
            (payload, *body) = body.split_at(body.len().min(room).min(PAYLOAD_BYTES_MAX));
            stream.is_sent = body.is_empty();
            let flags = if stream.is_sent { END_STREAM } else { 0 };
            Frame { kind: DATA, flags, stream: id, payload }.write(&mut self.outbox);
            stream.send_window -= payload.len() as i64;
            self.send_window -= payload.len() as i64;
        }
    }

    /// Gives `reader` what has come so far, and lends it to the stream unless it stops.
    pub fn lend(&mut self, id: u32, reader: Rc<RefCell<Reader>>, now: Instant) {
        let stream = self.streams.get_mut(&id).expect("only its handle forgets a stream");
        let unread = std::mem::take(&mut stream.unread);
        stream.reader = Some(reader);
        stream.deliver(id, &unread, now, &mut self.outbox);
    }

    /// Forgets a stream, and hangs up on it if it is still open.
    pub fn close(&mut self, id: u32) {
        if self.streams.remove(&id).is_some_and(|it| it.end.is_none() || !it.is_sent) {
            write_number(RST_STREAM, id, CANCEL, &mut self.outbox);
        }
    }

    /// Ends every stream after `last_stream`, and allows no new ones.
    pub fn fail(&mut self, last_stream: u32, reason: String) {
        for (_, stream) in self.streams.iter_mut().filter(|(id, _)| **id > last_stream) {
            stream.finish(Err(reason.as_str().into()));
        }
        (self.closed, self.has_new_room) = (Some(reason), true);
    }

    /// Fails if the server has broken the protocol.
    pub fn receive(&mut self, frame: Frame, now: Instant) -> Result<()> {
        let Frame { kind, flags, stream: id, payload } = frame;
        ensure!(id < self.next_stream, "a frame for a stream that was never opened");
        ensure!(self.headers.is_some() == (kind == CONTINUATION), "a header block was broken up");
        match kind {
            DATA => return self.receive_data(frame, now),
            HEADERS => self.receive_headers((id, flags, frame.content()?.to_vec()), frame)?,
            CONTINUATION => {
                let (first_id, flags, block) = self.headers.take().expect("checked above");
                ensure!(first_id == id && block.len() < HEADER_BYTES_MAX, "a bad CONTINUATION");
                self.receive_headers((id, flags, [&block, payload].concat()), frame)?;
            }
            RST_STREAM => {
                if let Some(stream) = self.streams.get_mut(&id) {
                    stream.is_sent = true;
                    stream.finish(Err(format!("stream reset, code {}", frame.number()?).into()));
                }
            }
            SETTINGS | PING if frame.has(ACK) => {}
            SETTINGS => self.receive_settings(frame),
            PING => Frame { flags: ACK, ..frame }.write(&mut self.outbox),
            GOAWAY => self.fail(frame.number()?, "the server sent GOAWAY".into()),
            WINDOW_UPDATE if id == 0 => self.send_window += i64::from(frame.number()?),
            WINDOW_UPDATE => {
                if let Some(stream) = self.streams.get_mut(&id) {
                    stream.send_window += i64::from(frame.number()?);
                }
            }
            PUSH_PROMISE => bail!("a push, which the settings forbade"),
            _ => {}
        }
        self.has_new_room = true;
        Ok(())
    }

    fn receive_data(&mut self, frame: Frame, now: Instant) -> Result<()> {
        self.owed_bytes += frame.payload.len() as u32;
        if self.owed_bytes >= CONNECTION_WINDOW_BYTES / 2 {
            write_number(WINDOW_UPDATE, 0, std::mem::take(&mut self.owed_bytes), &mut self.outbox);
        }
        // Tokens go on arriving for a moment after a hang-up, which is not the server's fault.
        let Some(stream) = self.streams.get_mut(&frame.stream) else { return Ok(()) };
        ensure!(stream.head.is_some() && stream.end.is_none(), "data outside a response");
        stream.owed_bytes += frame.payload.len() as u32;
        ensure!(stream.owed_bytes <= STREAM_WINDOW_BYTES, "more data than the window allows");
        stream.deliver(frame.stream, frame.content()?, now, &mut self.outbox);
        if frame.has(END_STREAM) {
            stream.finish(Ok(()));
        }
        Ok(())
    }

    fn receive_headers(&mut self, mut headers: (u32, u8, Vec<u8>), last: Frame) -> Result<()> {
        if !last.has(END_HEADERS) {
            self.headers = Some(headers);
            return Ok(());
        }
        // Even a closed stream's headers change the decoder's table.
        let ((id, flags, block), mut fields) = (&mut headers, Vec::new());
        self.decoder.decode(block, &mut fields).map_err(|error| anyhow!("HPACK: {error}"))?;
        let Some(stream) = self.streams.get_mut(id) else { return Ok(()) };
        if stream.head.is_none() {
            let status = fields.first().filter(|(name, ..)| name == b":status");
            let status = StatusCode::from_bytes(&status.context("a response has no status")?.1)?;
            let headers = fields.iter().map(|(name, value, _)| (&name[..], &value[..]));
            stream.head = (!status.is_informational()).then(|| ResponseHead::new(status, headers));
            stream.wake();
        }
        if *flags & END_STREAM != 0 {
            stream.finish(Ok(()));
        }
        Ok(())
    }

    fn receive_settings(&mut self, frame: Frame) {
        if self.streams_max == 0 {
            self.streams_max = usize::MAX;
        }
        for (name, value) in frame.settings() {
            match name {
                MAX_CONCURRENT_STREAMS => self.streams_max = value as usize,
                INITIAL_WINDOW_SIZE => {
                    let change = i64::from(value) - self.initial_send_window;
                    self.initial_send_window = value.into();
                    self.streams.values_mut().for_each(|stream| stream.send_window += change);
                }
                _ => {}
            }
        }
        Frame { flags: ACK, payload: &[], ..frame }.write(&mut self.outbox);
    }
}

impl Stream {
    /// The window reopens only as a reader takes the bytes.
    fn deliver(&mut self, id: u32, bytes: &[u8], now: Instant, outbox: &mut Vec<u8>) {
        let Some(reader) = &self.reader else { return self.unread.extend_from_slice(bytes) };
        let flow = reader.borrow_mut().read(bytes, now);
        if let ControlFlow::Break(stop) = flow {
            (self.reader, self.stop) = (None, Some(stop));
            self.wake();
        }
        if self.owed_bytes >= STREAM_WINDOW_BYTES / 2 && self.end.is_none() {
            write_number(WINDOW_UPDATE, id, std::mem::take(&mut self.owed_bytes), outbox);
        }
    }

    fn finish(&mut self, end: Result<(), Box<str>>) {
        self.end.get_or_insert(end);
        self.wake();
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `:status: 200`.
    const OK: Frame = Frame { kind: HEADERS, flags: END_HEADERS, stream: 1, payload: &[0x88] };
    const CHUNK: Frame =
        Frame { kind: DATA, flags: 0, stream: 1, payload: &[0; PAYLOAD_BYTES_MAX] };

    fn with_a_request() -> Session {
        let mut session = Session::new(false);
        let head =
            Head { method: "POST", host: "baton", path: "/", headers: &http::HeaderMap::new() };
        assert_eq!(
            session.open(&head, true).unwrap(),
            None,
            "the server has allowed no stream yet"
        );
        let settings = Frame { kind: SETTINGS, flags: 0, stream: 0, payload: &[] };
        session.receive(settings, Instant::now()).unwrap();
        assert_eq!(session.open(&head, true).unwrap(), Some(1));
        session
    }

    #[test]
    fn a_server_that_breaks_the_protocol_is_caught() {
        let is_accepted = |frames: &[Frame]| {
            let mut session = with_a_request();
            frames.iter().all(|&frame| session.receive(frame, Instant::now()).is_ok())
        };
        let full_window = [&[OK][..], &[CHUNK; 16]].concat();
        assert!(is_accepted(&full_window));
        assert!(!is_accepted(&[&full_window[..], &[CHUNK]].concat()));
        assert!(!is_accepted(&[CHUNK]));
        assert!(!is_accepted(&[OK, Frame { flags: END_STREAM, ..CHUNK }, CHUNK]));
        assert!(!is_accepted(&[Frame { stream: 3, ..OK }]));
        assert!(!is_accepted(&[Frame { flags: 0, ..OK }, CHUNK]));
    }

    #[test]
    fn a_body_waits_for_both_windows() {
        let (mut session, mut body) = (with_a_request(), &[0; 65_545][..]);
        for stream in [0, 1] {
            session.send(1, &mut body);
            assert_eq!(body.len(), 10);
            let update = Frame { kind: WINDOW_UPDATE, flags: 0, stream, payload: &[0, 0, 0, 10] };
            session.receive(update, Instant::now()).unwrap();
        }
        session.send(1, &mut body);
        assert!(body.is_empty());
    }
}
