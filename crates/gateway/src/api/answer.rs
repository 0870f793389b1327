//! One client's view of an answer, from the gateway's updates to the bytes of a response.
//!
//! Updates wait in a [`Mailbox`] until the response's task takes them. Waking that task for every
//! token would cost as much as writing the token. So a task that has caught up leaves a
//! [`Shortcut`] behind, through which single tokens go straight to the connection.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker};
use std::{io, mem};

use baton_protocol::TokenId;
use baton_runtime::Driver;
use bytes::{Bytes, BytesMut};

use super::render::{self, Renderer};
use super::{chunks, http2};
use crate::shell::GatewayShell;
use crate::story::Title;
use crate::{Chat, ClientId, Cursor, Ending, Error, Update};

/// What a client has not been sent yet. For a slow reader that is four bytes a token.
pub(crate) struct Mailbox {
    shortcut: Option<Shortcut>,
    renderer: Renderer,
    /// Just before `words`.
    cursor: Option<Cursor>,
    words: Vec<TokenId>,
    end: Option<Box<Result<Ending, Error>>>,
    task: Option<Waker>,
}

pub(super) enum Shortcut {
    Http1(chunks::Shortcut),
    Http2(http2::Shortcut),
}

/// What all shortcuts share.
pub(crate) struct Courier {
    writers: chunks::Writers,
    scratch: BytesMut,
}

impl Courier {
    pub(crate) fn start() -> io::Result<Self> {
        Ok(Self { writers: chunks::Writers::start()?, scratch: BytesMut::new() })
    }

    /// Follows every round of [`Mailbox::post`].
    pub(crate) fn flush(&mut self) {
        self.writers.flush();
    }
}

impl Mailbox {
    pub(crate) fn post(&mut self, update: Update, courier: &mut Courier) {
        match update {
            Update::Start(cursor) => self.cursor = Some(cursor),
            Update::Moved(worker) => self.cursor.iter_mut().for_each(|it| it.move_to(worker)),
            Update::Tokens(words) => {
                let is_caught_up = self.task.is_some() && words.len() == 1;
                match (&mut self.shortcut, &mut self.cursor) {
                    (Some(shortcut), Some(cursor)) if is_caught_up && shortcut.is_open() => {
                        shortcut.send(courier, |bytes| self.renderer.words(&words, cursor, bytes));
                        if shortcut.is_open() {
                            return;
                        }
                    }
                    _ => self.words.extend_from_slice(&words),
                }
            }
            Update::Finished(ending) => self.end = Some(Box::new(Ok(ending))),
            Update::Failed(error) => {
                // A cancel does not queue behind a backlog.
                self.words.clear();
                self.end = Some(Box::new(Err(error)));
            }
        }
        if let Some(task) = self.task.take() {
            task.wake();
        }
    }

    /// The next events, and whether they are the last.
    fn take_events(&mut self, room: usize) -> Option<(Bytes, bool)> {
        let mut bytes = BytesMut::new();
        if let Some(cursor) = self.cursor.as_mut().filter(|_| !self.words.is_empty()) {
            let ready = self.words.drain(..self.words.len().min(render::words_within(room)));
            self.renderer.words(ready.as_slice(), cursor, &mut bytes);
        }
        let end = self.end.take_if(|_| self.words.is_empty());
        match end.as_deref() {
            Some(Ok(ending)) => self.renderer.ending(ending, &mut bytes),
            Some(Err(error)) => render::failure(error, &mut bytes),
            None => {}
        }
        (!bytes.is_empty()).then(|| (bytes.freeze(), end.is_some()))
    }
}

impl Shortcut {
    fn is_open(&self) -> bool {
        match self {
            Self::Http1(shortcut) => shortcut.is_open(),
            Self::Http2(shortcut) => shortcut.is_open(),
        }
    }

    fn send(&mut self, courier: &mut Courier, render: impl FnOnce(&mut BytesMut)) {
        match self {
            Self::Http1(shortcut) => shortcut.send(&mut courier.writers, render),
            Self::Http2(shortcut) => shortcut.send(&mut courier.scratch, render),
        }
    }
}

/// The task's handle on its mailbox. Dropping it tells the gateway that the client has gone.
pub(super) struct Answer {
    driver: Driver<GatewayShell>,
    client: ClientId,
}

impl Answer {
    pub(super) fn open(
        driver: &Driver<GatewayShell>,
        title: Title,
        chat: Chat,
        renderer: Renderer,
    ) -> Result<Self, Error> {
        let (shortcut, cursor, words, end, task) = Default::default();
        let mailbox = Mailbox { shortcut, renderer, cursor, words, end, task };
        let client = driver.with(|shell, now| shell.open(now, title, chat, mailbox))?;
        Ok(Self { driver: driver.clone(), client })
    }

    /// Waits for all of it, as one JSON object.
    pub(super) async fn whole(self) -> Result<Bytes, Error> {
        let take = |mailbox: &mut Mailbox| {
            Some((mailbox.end.take()?, mem::take(&mut mailbox.words), mailbox.renderer))
        };
        let (end, words, renderer) = poll_fn(|context| self.poll(context, take)).await;
        Ok(renderer.completion(&words, &(*end)?))
    }

    /// Waits for the first token, so that an early failure gets a true status code.
    pub(super) async fn started(&self) -> Result<(), Error> {
        let outcome = |mailbox: &mut Mailbox| match mailbox.end.as_deref() {
            Some(Err(error)) => Some(Err(error.clone())),
            end => (end.is_some() || !mailbox.words.is_empty()).then_some(Ok(())),
        };
        poll_fn(|context| self.poll(context, outcome)).await
    }

    /// The next events, of about `room` bytes at most, and whether they are the last. While there
    /// are none, `shortcut` is used.
    pub(super) fn poll_events(
        &self,
        context: &Context<'_>,
        room: usize,
        shortcut: impl FnOnce() -> Option<Shortcut>,
    ) -> Poll<(Bytes, bool)> {
        self.poll(context, |mailbox| {
            let events = mailbox.take_events(room);
            if events.is_none() {
                mailbox.shortcut = shortcut();
            }
            events
        })
    }

    pub(super) fn take_shortcut(&self) -> Option<Shortcut> {
        self.driver.inspect(|shell| shell.mailbox(self.client).shortcut.take())
    }

    fn poll<T>(
        &self,
        context: &Context<'_>,
        take: impl FnOnce(&mut Mailbox) -> Option<T>,
    ) -> Poll<T> {
        self.driver.inspect(|shell| {
            let mailbox = shell.mailbox(self.client);
            let taken = take(mailbox);
            mailbox.task = taken.is_none().then(|| context.waker().clone());
            taken.map_or(Poll::Pending, Poll::Ready)
        })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.driver.with(|shell, now| shell.close(now, self.client));
    }
}
