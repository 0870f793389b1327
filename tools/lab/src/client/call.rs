//! One request: its connections, its cancel, and what they saw.

use std::{cell::RefCell, rc::Rc, time::Duration};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    CHAT, Client,
    connections::Body,
    events::error_code,
    reader::{Answer, Reader, Stop},
};
use crate::{
    record::{Cancel, ConnectionId, ErrorCode, Outcome, Recorder},
    traffic::{CancelBy, Class, Conduct},
};

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const RECONNECTS_MAX: u32 = 100;

/// What a cancel has taken until it is answered, so that one which never is counts as late.
const NEVER: Duration = Duration::from_hours(1);

/// One request, over however many connections it takes.
pub(super) struct Call<'a> {
    pub client: &'a Client,
    pub request_id: String,
    pub key: &'a str,
    pub class: Class,
    pub conduct: Conduct,
    pub recorder: Rc<RefCell<Recorder>>,
}

impl Call<'_> {
    /// As [`Call::follow`], for a plan that cancels, duplicates or hangs up.
    pub async fn interfere(&self, body: Bytes) {
        let began = Instant::now();
        let streams = async {
            let first = self.follow(body.clone(), self.conduct.retry_after_tokens);
            tokio::pin!(first);
            let Some(after) = self.conduct.duplicate_after else { return first.await };
            if tokio::time::timeout_at(began + after, &mut first).await.is_err() {
                tokio::join!(first, self.follow(body, None));
            }
        };
        tokio::pin!(streams);
        let Some((after, by)) = self.conduct.cancel else { return streams.await };
        tokio::select! {
            biased;
            () = &mut streams => return,
            () = sleep_until(began + after) => {}
        }
        match by {
            CancelBy::Close => {
                self.recorder.borrow_mut().end_all(self.client.now(), Outcome::Closed)
            }
            CancelBy::Api => _ = tokio::join!(streams, self.cancel()),
        }
    }

    /// Reads the answer, resuming after a planned hang-up, a broken connection or, if it is batch, `busy`.
    pub async fn follow(&self, mut body: Bytes, mut hang_up_at: Option<u32>) {
        let client = self.client;
        let mut gateway = client.gateways.next();
        let mut id = self.recorder.borrow_mut().open(client.now(), gateway);
        let (mut last_event, mut refusals) = (None, 0);
        let mut reconnects = if client.target.reconnect { RECONNECTS_MAX } else { 0 };
        loop {
            // Most bodies are needed only once, and all those of open streams would be gigabytes.
            let once = reconnects == 0 && hang_up_at.is_none() && self.class != Class::Batch;
            let body = if once { std::mem::take(&mut body) } else { body.clone() };
            let reader = self.reader(id, hang_up_at);
            let headers = self.chat_headers(last_event.clone());
            let outcome = tokio::select! {
                biased;
                outcome = self.stream(gateway, headers, body, &reader) => outcome,
                Err(error) = client.gateways.get(gateway).until_down::<()>() => self.broken(&reader, &error),
            };
            self.recorder.borrow_mut().end(id, client.now(), outcome);
            let retries_busy = client.target.failover.retries_busy;
            let is_worth_retrying = outcome == Outcome::Broken
                || (outcome == Outcome::Error(ErrorCode::Unavailable)
                    && client.target.retry_unavailable)
                || (outcome == Outcome::Error(ErrorCode::Busy) && retries_busy);
            match outcome {
                Outcome::Closed => hang_up_at = None,
                Outcome::Error(ErrorCode::Busy) if !retries_busy => {
                    let pause = self.class.pause_after_busy(refusals, &mut rand::rng());
                    let end = client.score.borrow().window.end;
                    let Some(pause) = pause.filter(|&it| client.now() + it < end) else { return };
                    refusals += 1;
                    Box::pin(sleep(pause)).await;
                }
                _ if is_worth_retrying && reconnects > 0 => {
                    if reconnects < RECONNECTS_MAX {
                        sleep(RECONNECT_PAUSE).await;
                    }
                    reconnects -= 1;
                }
                _ => return,
            }
            let newest = reader.borrow().last_event_id().and_then(|id| id.try_into().ok());
            last_event = newest.or(last_event);
            let broken = std::mem::replace(&mut gateway, client.gateways.next());
            if client.target.skip_broken && gateway == broken {
                gateway = client.gateways.next();
            }
            id = self.recorder.borrow_mut().resume(client.now(), gateway, id);
        }
    }

    fn headers(&self) -> HeaderMap {
        let mut headers = HeaderMap::with_capacity(8);
        let key = format!("Bearer {}", self.key).try_into();
        headers.extend(key.ok().map(|key| (header::AUTHORIZATION, key)));
        headers
    }

    fn chat_headers(&self, last_event: Option<HeaderValue>) -> HeaderMap {
        let mut headers = self.headers();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(header::ACCEPT, HeaderValue::from_static("text/event-stream"));
        headers.insert("x-request-id", self.request_id.parse().expect("an ID is hexadecimal"));
        if let Some(timeout) = self.conduct.timeout {
            headers.insert("x-request-timeout-ms", (timeout.as_millis() as u64).max(1).into());
        }
        if let Some(last_event) = last_event {
            headers.insert("last-event-id", last_event);
        }
        headers
    }

    fn reader(&self, id: ConnectionId, hang_up_at: Option<u32>) -> Rc<RefCell<Reader>> {
        let is_resumed = self.recorder.borrow().connection(id).resumed_at > 0;
        let answer = Answer {
            recorder: self.recorder.clone(),
            score: self.client.score.clone(),
            id,
            start: self.client.start,
            paced: self.conduct.leaves_alone() && !is_resumed,
            hang_up_at,
            stalls: self.conduct.read_stall.is_some(),
            finish: None,
            ending: None,
        };
        Rc::new(Reader::new(answer).into())
    }

    /// One connection, from the request to its outcome.
    async fn stream(
        &self,
        gateway: usize,
        headers: HeaderMap,
        body: Bytes,
        reader: &Rc<RefCell<Reader>>,
    ) -> Outcome {
        let connections = &self.client.gateways.get(gateway).connections;
        // Boxed so that an open stream does not go on paying for the memory that connecting took.
        let response = connections.send(Method::POST, CHAT, headers, body);
        let (head, mut body) = match Box::pin(response).await {
            Ok(response) => response,
            Err(error) => return self.broken(reader, &error),
        };
        if head.is_unlogged {
            reader.borrow_mut().note_unlogged();
        }
        let outcome = match head.status {
            StatusCode::OK => {
                reader.borrow_mut().note_accepted(self.client.now());
                self.read(&mut body, reader).await
            }
            _ => refusal(head.status, &body.whole().await, reader),
        };
        if matches!(outcome, Outcome::Finished(_) | Outcome::Error(_)) {
            connections.give_back(body);
        }
        outcome
    }

    async fn read(&self, body: &mut Body, reader: &Rc<RefCell<Reader>>) -> Outcome {
        let ending = || reader.borrow().ending();
        loop {
            match body.feed(reader).await {
                Ok(Some(Stop::Stall)) => {
                    Box::pin(sleep(self.conduct.read_stall.unwrap_or_default())).await
                }
                Ok(Some(Stop::End(outcome))) => return outcome,
                Ok(None) => return ending().unwrap_or(Outcome::Malformed),
                Err(error) => return ending().unwrap_or_else(|| self.broken(reader, &error)),
            }
        }
    }

    fn broken(&self, reader: &RefCell<Reader>, error: &anyhow::Error) -> Outcome {
        self.client.count_broken(error);
        reader.borrow_mut().note_error(format!("{error:#}"));
        Outcome::Broken
    }

    async fn cancel(&self) {
        let (gateway, sent) = (self.client.gateways.next(), self.client.now());
        let called = self.client.gateways.get(gateway);
        let path = format!("/v1/requests/{}/cancel", self.request_id);
        let mut cancel = Cancel { gateway, sent, answered: sent + NEVER, status: None };
        self.recorder.borrow_mut().cancel(cancel);
        let result = tokio::select! {
            biased;
            result = called.connections.send(Method::POST, &path, self.headers(), Bytes::new()) => result,
            down = called.until_down() => down,
        };
        cancel.answered = self.client.now();
        cancel.status = result.as_ref().ok().map(|(head, _)| head.status.as_u16());
        self.recorder.borrow_mut().cancel(cancel);
        match result {
            Ok((_, mut body)) => {
                body.whole().await;
                called.connections.give_back(body);
            }
            Err(error) => self.client.count_broken(&error),
        }
    }
}

fn refusal(status: StatusCode, body: &[u8], reader: &RefCell<Reader>) -> Outcome {
    let body: Value = serde_json::from_slice(body).unwrap_or_default();
    let message = body["error"]["message"].as_str().unwrap_or_default();
    reader.borrow_mut().note_error(format!("{status}: {message}"));
    Outcome::Error(match error_code(&body["error"]) {
        ErrorCode::Other if status == StatusCode::TOO_MANY_REQUESTS => ErrorCode::Busy,
        code => code,
    })
}
