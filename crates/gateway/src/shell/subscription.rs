//! How an answer gets from the gateway's thread to its client's.
//!
//! A [`ClientId`] holds its place in a table, so a token finds its mailbox with one look-up. While a
//! client is slow, or its thread is, the tokens pile up there at four bytes each, and leave together.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use baton_protocol::TokenId;
use baton_runtime::{Driver, Mutex, prefetch, prefetch_line};
use smallvec::SmallVec;

use super::GatewayShell;
use super::traces::Parent;
use crate::{Chat, ClientId, Cursor, Ending, Error, Update, WorkerHint};

/// What a client has been told, and has not taken yet.
#[derive(Default)]
pub struct Unread {
    /// The place just before the first token.
    pub start: Option<Box<Cursor>>,
    pub moved_to: Option<WorkerHint>,
    pub tokens: SmallVec<[TokenId; 4]>,
    /// An ending follows `tokens`. A failure overtakes them, and can follow an ending.
    pub end: Option<Box<Result<Ending, Error>>>,
}

#[derive(Default)]
pub(super) struct Mailbox {
    unread: Unread,
    client: Option<ClientId>,
    /// Kept between waits, to save cloning it for every token.
    reader: Option<Waker>,
    is_waiting: bool,
}

impl Mailbox {
    pub(super) fn prefetch_reader(&self) {
        self.reader.iter().for_each(|reader| prefetch_line(reader.data()));
    }

    pub(super) fn post(&mut self, update: Update) {
        let unread = &mut self.unread;
        match update {
            Update::Start(cursor) => return unread.start = Some(Box::new(cursor)),
            Update::Moved(worker) => return unread.moved_to = Some(worker),
            Update::Tokens(tokens) if unread.tokens.is_empty() => unread.tokens = tokens,
            // Its reader has been woken for those already, or wants the whole answer.
            Update::Tokens(tokens) => return unread.tokens.extend_from_slice(&tokens),
            Update::Finished(ending) => unread.end = Some(Box::new(Ok(ending))),
            Update::Failed(error) => {
                (unread.tokens, unread.end) = (SmallVec::new(), Some(Box::new(Err(error))));
                // A reader that is working through a backlog must hear of it too.
                self.is_waiting = true;
            }
        }
        if let (true, Some(reader)) = (std::mem::take(&mut self.is_waiting), &self.reader) {
            reader.wake_by_ref();
        }
    }
}

/// A client's end of its answer. Dropping it tells the gateway that the client has gone.
pub struct Subscription {
    driver: Driver<GatewayShell>,
    mailbox: Preview,
}

/// A look into a mailbox, for whoever prefetches for its reader.
#[derive(Clone)]
pub struct Preview(Arc<Mutex<Mailbox>>);

impl Preview {
    pub fn prefetch(&self) {
        prefetch(&*self.0);
    }

    pub fn next_token(&self) -> Option<TokenId> {
        self.0.lock().unread.tokens.first().copied()
    }
}

impl Subscription {
    /// `is_behind`: tokens are queueing up on their way to this client's connection.
    pub fn open(
        driver: &Driver<GatewayShell>,
        request_id: &str,
        parent: Option<Parent>,
        chat: Chat,
        is_behind: bool,
    ) -> Self {
        let mailbox = Arc::<Mutex<Mailbox>>::default();
        let (ours, request_id) = (mailbox.clone(), Box::from(request_id));
        driver.post(move |shell, now| {
            let client = shell.subscribe(mailbox.clone());
            mailbox.lock().client = Some(client);
            shell.request_log.begin(now, client, request_id, parent);
            shell.gateway.handle_request(now, client, chat, is_behind);
        });
        Self { driver: driver.clone(), mailbox: Preview(ours) }
    }

    pub fn preview(&self) -> &Preview {
        &self.mailbox
    }

    /// Ready once `take` finds what it is waiting for.
    pub fn poll<T>(
        &self,
        context: &Context<'_>,
        take: impl FnOnce(&mut Unread) -> Option<T>,
    ) -> Poll<T> {
        let mailbox = &mut *self.mailbox.0.lock();
        let taken = take(&mut mailbox.unread);
        mailbox.is_waiting = taken.is_none();
        mailbox.reader.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        taken.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mailbox = self.mailbox.0.clone();
        self.driver.post(move |shell, now| {
            let client = mailbox.lock().client.expect("its opening was posted first");
            shell.unsubscribe(client);
            shell.request_log.end(now, client, None);
            shell.gateway.handle_close(now, client);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_leaves_its_tokens_sleeps_until_the_end() {
        let mut mailbox = Mailbox::default();
        let mut wakes = |update| {
            mailbox.is_waiting = true;
            mailbox.post(update);
            !mailbox.is_waiting
        };
        let token = || Update::Tokens(SmallVec::from_slice(&[TokenId(1)]));
        assert!(wakes(token()) && !wakes(token()) && wakes(Update::Failed(Error::TIMEOUT)));
    }
}
