//! Tells the usage log and a tenant's limit how far an answer has been written.
//!
//! A token counts once the connection has taken its text past flow control, and has written to its socket. One
//! that has no text of its own, or whose text has to wait, counts with the next piece. A whole answer
//! is billed with its last piece, since a client can use no less.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll};

use baton_gateway::shell::Unread;
use baton_gateway::{Cursor, Error};
use baton_runtime::Mutex;
use baton_usage::Meter;

use super::{Answer, Renderer};
use crate::dialect::Framing;
use crate::receipt::{Choice, End, Receipt, Span, Tally};
use crate::socket::{Socket, UnsentReceipt};

pub(super) struct Metering {
    /// Its receipts keep it.
    tally: Arc<Mutex<Tally>>,
    socket: Socket,
    /// The usage log has yet to be told. Its choices may be written in any order.
    needs_name: bool,
}

impl Metering {
    pub(super) fn prefetch(&self) {
        baton_runtime::prefetch(&*self.tally);
    }

    #[inline]
    fn receipt<'a>(
        &self,
        renderers: impl Iterator<Item = &'a Renderer>,
        end: End,
    ) -> Box<UnsentReceipt> {
        let Tally { choices, meter } = &mut *self.tally.lock();
        let mut has_logprobs = false;
        let span = |renderer: &Renderer| {
            has_logprobs |= renderer.parsing.as_ref().is_some_and(|it| it.has_logprobs());
            let cursor = renderer.cursor.as_ref().filter(|_| !renderer.has_failed())?;
            let choice = renderer.parsing.as_ref().map_or(0, |it| it.choice());
            if choice == 0 && self.needs_name {
                meter.iter_mut().for_each(|it| it.set_origin(cursor.origin()));
            }
            let to = cursor.place();
            Some(Span { choice, from: mem::replace(&mut choices[choice].rendered, to), to })
        };
        let spans = renderers.filter_map(span).collect();
        self.socket.expect(Receipt { tally: self.tally.clone(), spans, end, has_logprobs })
    }
}

impl Answer {
    /// Has it counted. `skipped` is how many tokens of each choice its client has had already.
    pub(crate) fn count(&mut self, meter: Option<Meter>, skipped: &[u32], socket: &Socket) {
        let others = self.others.iter_mut().flat_map(|it| &mut it.0).map(|it| &mut it.0);
        let subscriptions = [&mut self.subscription].into_iter().chain(others).zip(skipped);
        let choices =
            subscriptions.map(|(it, &rendered)| Choice { written: it.count(), rendered }).collect();
        let needs_name = meter.is_some();
        let tally = Arc::new(Mutex::new(Tally { choices, meter }));
        self.meter = Some(Metering { tally, socket: socket.clone(), needs_name });
    }

    /// Names the answer by its first choice, which is in front until something has been rendered.
    /// As in its `usage`, a prompt is cached only as far as every choice found it so.
    /// Pending while another choice could be written before it has a name.
    pub(super) fn meter_origin(&mut self, context: &Context<'_>) -> Poll<()> {
        let Some(Metering { tally, needs_name: needs_name @ true, .. }) = &mut self.meter else {
            return Poll::Ready(());
        };
        let origin = |unread: &Unread| unread.start.as_deref().map(Cursor::origin);
        self.subscription.poll_permit(context, origin).map(|mut first| {
            let mut cached = BTreeMap::from([(0, first.cached_tokens)]);
            for (other, renderer) in self.others.iter().flat_map(|it| &it.0) {
                if let Poll::Ready(other) = other.poll_permit(context, origin) {
                    let prompt = renderer.parsing.as_ref().map_or(0, |it| it.prompt());
                    let least = cached.entry(prompt).or_insert(u32::MAX);
                    *least = other.cached_tokens.min(*least);
                }
            }
            first.cached_tokens = cached.values().sum();
            tally.lock().meter.iter_mut().for_each(|it| it.set_origin(first));
            *needs_name = false;
        })
    }

    /// The receipt for what a choice has just rendered.
    #[inline]
    pub(crate) fn receipt(&self, has_bytes: bool) -> Option<Box<UnsentReceipt>> {
        let meter = self.meter.as_ref()?;
        let all = || self.choices().map(|(_, renderer)| renderer);
        if !self.has_ended() {
            has_bytes.then(|| match self.renderer.envelope.framing {
                Framing::Whole => meter.receipt(all(), End::Nothing),
                _ => meter.receipt([&self.renderer].into_iter(), End::Event),
            })
        } else if let Some(Err(error)) = self.renderer.end.as_deref() {
            self.meter_failure(error);
            None
        } else {
            Some(meter.receipt(all(), End::Answer))
        }
    }

    pub(super) fn meter_failure(&self, error: &Error) {
        self.meter.iter().for_each(|it| it.tally.lock().set_outcome(error.code));
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use baton_gateway::shell::WriteFence;
    use baton_gateway::shell::testing::start_with_cached;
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

    async fn last_line(log: &UsageLog, file: &NamedTempFile) -> String {
        while log.lines_waiting() > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        std::fs::read_to_string(file).unwrap().lines().last().unwrap().into()
    }

    #[tokio::test]
    async fn choices_that_have_started_have_their_status_before_any_token() {
        let (meter, _log, _file) = meter(2);
        let (feed, mut answer) = Feed::with_choices(2, Some(meter), WriteFence::default()).await;
        let start = || Update::Start(Cursor::start(RequestKey([1; 16]), BodyDigest([2; 16])));
        feed.gateway.tell(ClientId(1), start());
        assert!(timeout(Duration::from_millis(50), answer.status()).await.is_err());
        feed.gateway.tell(ClientId(0), start());
        timeout(Duration::from_secs(10), answer.status()).await.expect("it has no status").unwrap();
    }

    #[tokio::test]
    async fn a_prompt_is_billed_as_cached_only_as_far_as_every_choice_found_it_so() {
        let (meter, log, file) = meter(2);
        let (mut feed, mut answer) =
            Feed::with_choices(2, Some(meter), WriteFence::default()).await;
        for (client, cached) in [(ClientId(0), 32), (ClientId(1), 16)] {
            feed.gateway.tell(client, start_with_cached(cached));
            feed.gateway.tell(client, Update::Tokens(smallvec![TokenId(0)]));
        }
        answer.status().await.unwrap();
        poll_fn(|context| answer.poll_ready(context)).await;
        answer.render(&mut Vec::new());
        answer.receipt(true).unwrap().hand_over();
        feed.socket.flush().await.unwrap();

        drop((feed, answer));
        let line = last_line(&log, &file).await;
        assert!(line.contains(r#""cached_tokens":16"#), "{line}");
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
        let line = last_line(&log, &file).await;
        assert!(line.contains(r#""spans":[[0,3]]"#), "{line}");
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
