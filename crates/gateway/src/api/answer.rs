//! One client's view of an answer, from the gateway's updates to the bytes of a response.

use std::convert::Infallible;
use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use baton_model::Word;
use baton_runtime::Driver;
use bytes::Bytes;
use hyper::body::{Body, Frame};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::render::{self, Renderer};
use crate::shell::GatewayShell;
use crate::{Chat, ClientId, Cursor, Ending, Error, Update};

const EVENT_WORDS_MAX: usize = 1024;

/// Updates that a client has not read yet. For a slow reader they are four bytes a token.
#[derive(Default)]
pub(crate) struct Mailbox(Mutex<Unread>);

#[derive(Default)]
struct Unread {
    /// Just before `words`.
    cursor: Option<Cursor>,
    words: Vec<Word>,
    end: Option<Result<Ending, Error>>,
    reader: Option<Waker>,
}

impl Mailbox {
    pub(crate) fn post(&self, update: Update) {
        let mut unread = self.0.lock();
        match update {
            Update::Start(cursor) => unread.cursor = Some(cursor),
            Update::Words(words) => unread.words.extend_from_slice(&words),
            Update::Finished(ending) => unread.end = Some(Ok(ending)),
            Update::Failed(error) => {
                // A cancel does not queue behind a backlog.
                unread.words.clear();
                unread.end = Some(Err(error));
            }
        }
        if let Some(reader) = unread.reader.take() {
            reader.wake();
        }
    }

    fn poll<T>(
        &self,
        context: &Context<'_>,
        read: impl FnOnce(&mut Unread) -> Option<T>,
    ) -> Poll<T> {
        let mut unread = self.0.lock();
        read(&mut unread).map(Poll::Ready).unwrap_or_else(|| {
            unread.reader = Some(context.waker().clone());
            Poll::Pending
        })
    }
}

/// Dropping it tells the gateway that the client has gone.
pub(super) struct Answer {
    driver: Driver<GatewayShell>,
    client: ClientId,
    mailbox: Arc<Mailbox>,
    has_ended: bool,
    _slot: OwnedSemaphorePermit,
}

impl Answer {
    pub(super) fn open(
        driver: &Driver<GatewayShell>,
        chat: Chat,
        slot: OwnedSemaphorePermit,
    ) -> Self {
        let mailbox = Arc::<Mailbox>::default();
        let client = driver.with(|shell, now| shell.open(now, chat, mailbox.clone()));
        Self { driver: driver.clone(), client, mailbox, has_ended: false, _slot: slot }
    }

    /// Waits for all of it.
    pub(super) async fn whole(mut self) -> Result<(Vec<Word>, Ending), Error> {
        let take = |unread: &mut Unread| Some((unread.end.take()?, mem::take(&mut unread.words)));
        let (end, words) = poll_fn(|context| self.mailbox.poll(context, take)).await;
        self.has_ended = true;
        Ok((words, end?))
    }

    /// Waits for the first token, so that an early failure gets a true status code.
    pub(super) async fn events(self, renderer: Renderer) -> Result<Events, Error> {
        let started = |unread: &mut Unread| match &unread.end {
            Some(Err(error)) => Some(Err(error.clone())),
            end => (end.is_some() || !unread.words.is_empty()).then_some(Ok(())),
        };
        poll_fn(|context| self.mailbox.poll(context, started)).await?;
        Ok(Events { answer: self, renderer })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if !self.has_ended {
            self.driver.with(|shell, now| shell.close(now, self.client));
        }
    }
}

/// The body of a streamed response.
pub(super) struct Events {
    answer: Answer,
    renderer: Renderer,
}

impl Body for Events {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Self { answer: Answer { mailbox, has_ended, .. }, renderer } = self.get_mut();
        if *has_ended {
            return Poll::Ready(None);
        }
        mailbox.poll(context, |Unread { cursor, words, end, .. }| {
            let mut bytes = Vec::new();
            if let Some(cursor) = cursor.as_mut().filter(|_| !words.is_empty()) {
                let ready = words.drain(..words.len().min(EVENT_WORDS_MAX));
                cursor.advance(ready.as_slice());
                renderer.words(ready.as_slice(), cursor, &mut bytes);
            }
            if let Some(end) = end.take_if(|_| words.is_empty()) {
                *has_ended = true;
                match end {
                    Ok(ending) => renderer.ending(&ending, &mut bytes),
                    Err(error) => render::failure(&error, &mut bytes),
                }
            }
            (!bytes.is_empty()).then(|| Some(Ok(Frame::data(bytes.into()))))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.answer.has_ended
    }
}
