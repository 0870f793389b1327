//! A link between two nodes: a stream of [frames](crate::frame), in the encrypted records of
//! [`crate::cipher`].

use std::any::type_name;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::cipher::{RecordReader, encrypt_records};
use crate::{Cipher, Connection, Frame, Mutex, count_bad_frame, decode_frames, encode_frame};

/// A peer that falls this far behind loses its link.
const OUTBOX_BYTES_MAX: usize = 64 << 20;

/// A buffer that one large message blew up is let go, because a node may have hundreds of links.
/// A gateway writes long prompts to every prefill node, so it is the outbox that must be small.
const IDLE_BUFFER_BYTES_MAX: usize = 128 << 10;
const IDLE_OUTBOX_BYTES_MAX: usize = 16 << 10;
const READ_BYTES_MIN: usize = 4 << 10;

/// A backlog is encrypted as the socket takes it, and not copied whole.
const WRITE_BYTES_MAX: usize = 256 << 10;

/// The sending end of a link. Sending never blocks, and dropping this closes the link.
pub struct Link(Arc<Outbox>);

/// The task's end of a link: it moves the bytes.
pub struct Pump(Arc<Outbox>);

#[derive(Default)]
struct Outbox {
    unsent: Mutex<Unsent>,
    filled: Notify,
    closed: Notify,
}

#[derive(Default)]
struct Unsent {
    bytes: Vec<u8>,
    /// Set while all of them may wait.
    due_at: Option<Instant>,
}

impl Link {
    /// Sends one call, and hangs up at its first reply.
    pub async fn ask_once<M: Frame>(connection: Connection, call: &impl Frame) -> Option<M> {
        let ((link, pump), (replied, mut replies)) = (Self::new(), tokio::sync::mpsc::channel(1));
        link.send(call);
        let deliver =
            |messages: Vec<M>| messages.into_iter().for_each(|it| _ = replied.try_send(it));
        tokio::select! {
            biased;
            reply = replies.recv() => reply,
            _ = pump.run(connection, deliver) => None,
        }
    }

    pub fn new() -> (Self, Pump) {
        let outbox = Arc::<Outbox>::default();
        (Self(Arc::clone(&outbox)), Pump(outbox))
    }

    /// Messages sent in one go leave in one write. One that is too large for a frame is lost, and the link goes on.
    pub fn send(&self, message: &impl Frame) {
        self.send_within(Duration::ZERO, message);
    }

    /// The message waits that long for another to leave with. A write of its own would wake the
    /// peer, which costs both ends more than most messages do.
    pub fn send_within<M: Frame>(&self, delay: Duration, message: &M) {
        let Unsent { bytes, due_at } = &mut *self.0.unsent.lock();
        let own = (!delay.is_zero()).then(|| Instant::now() + delay);
        let all_due_at = if bytes.is_empty() { own } else { own.min(*due_at) };
        if let Err(error) = encode_frame(message, bytes) {
            return tracing::error!(kind = type_name::<M>(), %error, "message not sent");
        }
        *due_at = all_due_at;
        if bytes.len() > OUTBOX_BYTES_MAX {
            self.0.closed.notify_one();
        }
        self.0.filled.notify_one();
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.0.closed.notify_one();
    }
}

impl Pump {
    /// Runs until the link breaks or is closed, and says why. `deliver` gets each read's messages.
    pub async fn run<M: Frame>(
        self,
        Connection { mut stream, session }: Connection,
        deliver: impl FnMut(Vec<M>),
    ) -> io::Error {
        let ((reader, writer), records) = (stream.split(), RecordReader::new(session.receiving));
        let (read, write) = (read(reader, records, deliver), self.write(writer, session.sending));
        let error = tokio::select! {
            biased;
            () = self.0.closed.notified() => io::ErrorKind::ConnectionAborted.into(),
            Err(error) = read => error,
            Err(error) = write => error,
        };
        if error.kind() == io::ErrorKind::InvalidData {
            count_bad_frame();
        }
        error
    }

    async fn write(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        mut cipher: Cipher,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        loop {
            self.until_due().await;
            bytes = mem::replace(&mut *self.0.unsent.lock(), Unsent { bytes, due_at: None }).bytes;
            for piece in bytes.chunks(WRITE_BYTES_MAX) {
                writer.write_all(&encrypt_records(&mut cipher, piece)).await?;
            }
            bytes.clear();
            // Shrinking would keep a block that has pages of its own, and each growth would then fault.
            if bytes.capacity() > IDLE_OUTBOX_BYTES_MAX {
                bytes = Vec::new();
            }
        }
    }

    async fn until_due(&self) {
        self.0.filled.notified().await;
        let due_at = || self.0.unsent.lock().due_at;
        while let Some(at) = due_at()
            && timeout_at(at, self.0.filled.notified()).await.is_ok()
        {}
    }
}

async fn read<M: Frame>(
    mut reader: impl AsyncRead + Unpin,
    mut records: RecordReader,
    mut deliver: impl FnMut(Vec<M>),
) -> io::Result<()> {
    let (mut buffer, mut plain_bytes) = (Vec::new(), 0);
    loop {
        buffer.reserve(READ_BYTES_MIN);
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        plain_bytes = records.decrypt(&mut buffer, plain_bytes)?;
        let (messages, used) = decode_frames(&buffer[..plain_bytes])?;
        buffer.drain(..used);
        plain_bytes -= used;
        if buffer.is_empty() && buffer.capacity() > IDLE_BUFFER_BYTES_MAX {
            buffer = Vec::new();
        }
        if !messages.is_empty() {
            deliver(messages);
        }
    }
}
