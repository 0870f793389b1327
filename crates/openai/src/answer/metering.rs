//! Tells the usage log and a tenant's limit how far an answer has been written.
//!
//! A token counts once the connection has taken its text past flow control, and has written to its socket. One
//! that has no text of its own, or whose text has to wait, counts with the next piece. A whole answer
//! counts with its last piece, since a client can use no less.

use std::sync::Arc;
use std::task::{Context, Poll};

use baton_gateway::shell::Unread;
use baton_gateway::{Cursor, Error};
use baton_runtime::Mutex;
use baton_usage::Meter;

use super::{Answer, Renderer};
use crate::dialect::Framing;
use crate::receipt::Receipt;
use crate::socket::{Socket, UnsentReceipt};

pub(super) struct Metering {
    /// Its last line waits for its receipts.
    meter: Arc<Mutex<Meter>>,
    socket: Socket,
    /// Its choices may be written in any order.
    is_named: bool,
}

impl Metering {
    pub(super) fn prefetch(&self) {
        baton_runtime::prefetch(&*self.meter);
    }

    #[inline]
    fn receipt<'a>(
        &self,
        renderers: impl Iterator<Item = &'a Renderer>,
        is_last: bool,
    ) -> Box<UnsentReceipt> {
        let place = |renderer: &Renderer| {
            let cursor = renderer.cursor.as_ref().filter(|_| !renderer.has_failed())?;
            let choice = renderer.parsing.as_ref().map_or(0, |it| it.choice());
            if choice == 0 {
                self.meter.lock().set_origin(cursor.origin());
            }
            Some((choice, cursor.place()))
        };
        let places = renderers.filter_map(place).collect();
        self.socket.expect(Receipt { meter: self.meter.clone(), places, is_last })
    }
}

impl Answer {
    pub(crate) fn with_meter(self, meter: Option<Meter>, socket: &Socket) -> Self {
        let metering = |meter| Metering {
            meter: Arc::new(Mutex::new(meter)),
            socket: socket.clone(),
            is_named: false,
        };
        Self { meter: meter.map(metering), ..self }
    }

    /// Names the answer by its first choice, which is in front until something has been rendered.
    /// Pending while another choice could be written before it has a name.
    pub(super) fn meter_origin(&mut self, context: &Context<'_>) -> Poll<()> {
        let Some(Metering { meter, is_named: is_named @ false, .. }) = &mut self.meter else {
            return Poll::Ready(());
        };
        let origin = |unread: &Unread| unread.start.as_deref().map(Cursor::origin);
        self.subscription.poll_permit(context, origin).map(|origin| {
            meter.lock().set_origin(origin);
            *is_named = true;
        })
    }

    /// Tells its tenant's limit that the connection has begun to take all that has been rendered. That cannot
    /// wait for a receipt, or a client that left the last byte unread would have no limit.
    #[inline]
    pub(crate) fn note_sent(&mut self) {
        let others =
            self.others.iter_mut().flat_map(|it| &mut it.0).map(|(one, other)| (one, &*other));
        for (subscription, renderer) in
            [(&mut self.subscription, &self.renderer)].into_iter().chain(others)
        {
            let place = renderer.cursor.as_ref().map_or(0, Cursor::place);
            let is_whole = renderer.has_ended && !renderer.has_failed();
            // The prompt counts with the first choice's first token, whichever choice is sent first.
            subscription.note_sent(if is_whole { u32::MAX } else { place.max(1) });
        }
    }

    /// The receipt for what a choice has just rendered.
    #[inline]
    pub(crate) fn receipt(&self, has_bytes: bool) -> Option<Box<UnsentReceipt>> {
        let meter = self.meter.as_ref()?;
        if !self.has_ended() {
            let counts = has_bytes && self.renderer.envelope.framing != Framing::Whole;
            counts.then(|| meter.receipt([&self.renderer].into_iter(), false))
        } else if let Some(Err(error)) = self.renderer.end.as_deref() {
            self.meter_failure(error);
            None
        } else {
            Some(meter.receipt(self.choices().map(|(_, renderer)| renderer), true))
        }
    }

    pub(super) fn meter_failure(&self, error: &Error) {
        self.meter.iter().for_each(|it| it.meter.lock().set_outcome(error.code.as_str()));
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use baton_gateway::shell::WriteFence;
    use baton_gateway::{ClientId, Update};
    use baton_protocol::{BodyDigest, RequestKey, TokenId};
    use baton_usage::{Request, UsageLog};
    use smallvec::smallvec;
    use tempfile::NamedTempFile;
    use tokio::io::AsyncWriteExt;
    use tokio::time::timeout;

    use super::*;
    use crate::testing::Feed;

    fn meter(choices: usize) -> (Meter, UsageLog, NamedTempFile) {
        let file = NamedTempFile::new().unwrap();
        let log = UsageLog::open(file.path(), "gateway", "process", 100).unwrap();
        let request = Request {
            tenant: "ada".into(),
            model: "model".into(),
            id: "id".into(),
            prompt_tokens: 1,
            skipped: smallvec![0; choices],
        };
        (Meter::new(&log, request), log, file)
    }

    #[tokio::test]
    async fn choices_that_are_catching_up_have_their_status_and_only_their_tokens_wait_for_a_name()
    {
        let (meter, _log, _file) = meter(2);
        let (feed, mut answer) = Feed::with_choices(2, Some(meter), WriteFence::default()).await;
        let start = |client| {
            feed.gateway.tell(
                client,
                Update::Start(Cursor::start(RequestKey([1; 16]), BodyDigest([2; 16]))),
            );
            feed.gateway.tell(client, Update::Tokens(smallvec![TokenId(0)]));
        };
        feed.gateway.tell(ClientId(0), Update::CatchingUp);
        start(ClientId(1));
        timeout(Duration::from_secs(10), answer.status()).await.expect("it has no status").unwrap();
        let mut ready = poll_fn(|context| answer.poll_ready(context));
        assert!(timeout(Duration::from_millis(50), &mut ready).await.is_err());
        start(ClientId(0));
        timeout(Duration::from_secs(10), ready).await.unwrap();
    }

    /// A piece that found the socket full is taken only after those that hyper has buffered behind it.
    #[tokio::test]
    async fn a_receipt_that_comes_after_a_later_one_takes_no_token_off_the_bill() {
        let (meter, log, file) = meter(1);
        let (mut feed, mut content) = Feed::metered(Some(meter), WriteFence::default()).await;
        let (mut events, mut receipts) = (Vec::new(), Vec::new());
        for count in 1..=3 {
            feed.gateway.tell(ClientId(0), Update::Tokens(smallvec![TokenId(0)]));
            while receipts.len() < count {
                poll_fn(|context| content.poll_ready(context)).await;
                receipts.extend(content.next_piece(usize::MAX, &mut events));
            }
        }
        receipts.rotate_left(1);
        receipts.into_iter().for_each(|it| it.hand_over());
        feed.socket.flush().await.unwrap();

        drop((feed, content));
        while log.lines_waiting() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let lines = std::fs::read_to_string(&file).unwrap();
        assert!(lines.lines().last().unwrap().contains(r#""spans":[[0,3]]"#), "{lines}");
    }

    #[tokio::test]
    async fn a_token_that_is_rendered_as_the_lease_runs_out_is_not_billed() {
        let ((meter, log, file), fence) = (meter(1), WriteFence::default());
        let (mut feed, mut content) = Feed::metered(Some(meter), fence.clone()).await;
        feed.gateway.tell(ClientId(0), Update::Tokens(smallvec![TokenId(0)]));
        let mut event = Vec::new();
        while event.is_empty() {
            poll_fn(|context| content.poll_ready(context)).await;
            content.next_piece(usize::MAX, &mut event).into_iter().for_each(|it| it.hand_over());
        }

        fence.close_at(Duration::ZERO);
        assert!(feed.socket.write_all(&event).await.is_err());
        drop((feed, content));
        assert_eq!((log.lines_waiting(), std::fs::read(&file).unwrap()), (0, Vec::new()));
    }
}
