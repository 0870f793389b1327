//! How a connection is ended, so that its client loses no request and opens another.
//!
//! A GOAWAY does that, and the streams that have begun go on. But Python's h2, and so httpx and the SDKs
//! on it, fails every open stream when it reads one, and some requests that it is just sending. It is told
//! only when its requests would be refused anyway, and it has no streams.

use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use baton_runtime::Mutex;
use h2::{Reason, server};
use tokio::io::AsyncRead;
use tokio::time::{Sleep, sleep};
use tokio_util::io::InspectReader;

use super::data::Data;
use super::output::{Output, Padded};
use crate::http::Io;

/// The last of the settings with which Python's h2 opens: 100 streams, and 64 KiB of headers. Unlike a
/// `User-Agent`, they are those of the connection's own peer.
const PYTHON_SETTINGS: &[u8] = b"\0\x03\0\0\0\x64\0\x06\0\x01\0\0";

/// The preface, and a frame of seven settings.
const OPENING_BYTES: usize = 24 + 9 + 7 * 6;

/// httpx also fails finished answers if it reads a GOAWAY before their tasks have taken them.
const READING_TIME: Duration = Duration::from_millis(250);

/// A client reads so much without giving its window back, which would reset a connection that has closed.
const UNREAD_BYTES_MAX: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Ending {
    stage: Stage,
    /// The client's first bytes.
    opening: Arc<Mutex<Vec<u8>>>,
    /// It counts from when the connection last began a stream while it had none.
    output: Output,
    was_idle: bool,
    /// Runs from when a connection whose end is deferred first has no streams.
    reading: Option<Pin<Box<Sleep>>>,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) enum Stage {
    #[default]
    Open,
    /// It will end once it has no streams. The client has not been told.
    Deferred,
    /// The client has been told. Requests that are on their way are still taken. The close is left to the
    /// client, since Node drops what it has buffered for a stream when the server closes first.
    Announced,
    /// It takes no more requests.
    Final,
}

impl Ending {
    pub(super) fn watch<R: AsyncRead>(&self, reader: R) -> impl AsyncRead + use<R> {
        let (opening, mut wanted) = (self.opening.clone(), OPENING_BYTES);
        InspectReader::new(reader, move |bytes| {
            if wanted > 0 {
                opening.lock().extend(bytes.iter().take(wanted));
                wanted = wanted.saturating_sub(bytes.len());
            }
        })
    }

    pub(super) fn wrap<W>(&self, writer: W) -> Padded<W> {
        self.output.wrap(writer)
    }

    /// Whether a client that has not answered the GOAWAY's ping could lose an answer by a close. It may be a
    /// slow reader, or one that reads only when it has a request. To be called whenever `is_idle` changes.
    pub(super) fn may_have_unread(&mut self, is_idle: bool) -> bool {
        if mem::replace(&mut self.was_idle, is_idle) && !is_idle {
            self.output.restart_count();
        }
        !is_idle || self.output.bytes() > UNREAD_BYTES_MAX
    }

    pub(super) fn stage(&self) -> Stage {
        self.stage
    }

    fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.output.let_client_close_first(stage == Stage::Announced);
    }

    /// Whether a GOAWAY may cost this client requests.
    pub(super) fn is_costly(&self) -> bool {
        self.opening.lock().windows(PYTHON_SETTINGS.len()).any(|it| it == PYTHON_SETTINGS)
    }

    /// Has the connection end once its streams have.
    pub(super) fn wind_up(&mut self, h2: &mut server::Connection<impl Io, Data>) {
        if self.is_costly() {
            self.enter(Stage::Deferred);
        } else {
            self.enter(Stage::Announced);
            h2.graceful_shutdown();
        }
    }

    /// Tells any client at once. The caller has h2 ignore the requests that are on their way.
    pub(super) fn turn_away(&mut self, h2: &mut server::Connection<impl Io, Data>) {
        self.enter(Stage::Final);
        h2.graceful_shutdown();
    }

    /// Ends a connection that has no streams. Its GOAWAY says that any later request was not read.
    pub(super) fn close(&mut self, h2: &mut server::Connection<impl Io, Data>) {
        self.enter(Stage::Final);
        h2.abrupt_shutdown(Reason::NO_ERROR);
    }

    /// To be called after each poll of h2.
    pub(super) fn close_if_due(
        &mut self,
        h2: &mut server::Connection<impl Io, Data>,
        context: &mut Context<'_>,
    ) {
        if self.stage == Stage::Deferred
            && !h2.has_streams()
            && self.output.is_flushed()
            && self
                .reading
                .get_or_insert_with(|| Box::pin(sleep(READING_TIME)))
                .as_mut()
                .poll(context)
                .is_ready()
        {
            self.output.pad();
            self.close(h2);
            context.waker().wake_by_ref();
        }
    }
}
