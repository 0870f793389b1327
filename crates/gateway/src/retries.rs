//! When an attempt is refused or goes wrong.
//!
//! There is one way to go on after any trouble: end the attempt, and start another on the prompt
//! and the log so far, with a fresh ticket. This decides how soon, and when to give up instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{AttemptId, Failure, NodeId, Priority, Refusal};

use crate::attempts::{Attempt, Stage};
use crate::fleet::LinkId;
use crate::node::Gateway;
use crate::request::Request;
use crate::routing::{NoRoute, Route};
use crate::story::Milestone;
use crate::{Code, Error, fairness};

/// How long a new request may wait for room. It leaves time to meet the first-token objective.
const NEW_WAIT_MAX: Duration = Duration::from_millis(600);

/// How long a new request may wait for any worker at all: enough for one to restart.
const NO_WORKERS_WAIT_MAX: Duration = Duration::from_millis(1500);

/// How long an admitted request may go from one fault to the next without a token.
const TROUBLE_MAX: Duration = Duration::from_secs(60);

/// From the last page leaving prefill to the first token. It doubles with every fault in a row.
const TRANSFER_PATIENCE: Duration = Duration::from_millis(500);

/// Decode gives a stream a token at every step, or hands it back within 200 ms.
const STREAM_SILENCE_MAX: Duration = Duration::from_secs(2);
const STREAM_WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// After this many refusals in a row, a request waits before it asks again.
const REFUSALS_IN_A_ROW_MAX: u32 = 3;
const REFUSED_BACKOFF: Duration = Duration::from_millis(20);

/// A request's troubles since its last token. They slow its retries, so a fault cannot become a storm.
#[derive(Default)]
pub(crate) struct Retries {
    faults: u32,
    refusals: u32,
    troubled_since: Option<Duration>,
    pub(crate) not_before: Duration,
    /// The route of the last fault, which may not know yet that it is broken.
    pub(crate) avoid: Option<Route>,
}

/// How many requests are held up. Past a bound, new ones get busy instead of joining them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog {
    pub(crate) waiting: usize,
    pub(crate) stuck: usize,
}

impl Backlog {
    pub(crate) fn of<'a>(requests: impl Iterator<Item = &'a Box<Request>>) -> Self {
        requests.fold(Self::default(), |Self { waiting, stuck }, request| Self {
            waiting: waiting
                + usize::from(request.attempt.is_none() && request.priority < Priority::Running),
            stuck: stuck + usize::from(request.retries.faults > 1),
        })
    }
}

impl Gateway {
    pub(crate) fn wait_or_give_up(
        &mut self,
        now: Duration,
        request: &mut Request,
        no_route: NoRoute,
        backlog_max: usize,
    ) {
        let is_new = request.priority < Priority::Running;
        let waited = now - request.opened_at;
        match no_route {
            NoRoute::Busy if is_new => {
                let is_latecomer = waited < REFUSED_BACKOFF;
                if waited > NEW_WAIT_MAX || (is_latecomer && self.backlog.waiting >= backlog_max) {
                    self.fail(request, &Error::BUSY);
                } else if is_latecomer {
                    self.backlog.waiting += 1;
                    request.retries.not_before = request.opened_at + REFUSED_BACKOFF;
                }
            }
            // An admitted request never fails for want of room.
            NoRoute::Busy => {}
            NoRoute::NoWorkers => {
                let since = *request.retries.troubled_since.get_or_insert(now);
                if (is_new && waited > NO_WORKERS_WAIT_MAX) || now - since > TROUBLE_MAX {
                    self.fail(request, &Error::NO_WORKERS);
                }
            }
        }
    }

    pub(crate) fn refused(&mut self, now: Duration, link: LinkId, id: AttemptId, refusal: Refusal) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            gateway.end_attempt(request);
            if refusal == Refusal::TooLarge {
                let error = Code::TooLarge
                    .because("The prompt and its answer do not fit in a node's pool.");
                return gateway.fail(request, &error);
            }
            let is_decode = link == attempt.route.decode;
            gateway.shares.refused_by(
                now,
                if is_decode { fairness::Stage::Decode } else { fairness::Stage::Prefill },
            );
            let from_tokens = if refusal == Refusal::NoRoom { request.tokens() } else { 0 };
            gateway.fleet.refused(now, link, request.priority, from_tokens);
            if request.priority < Priority::Running && now - request.opened_at > NEW_WAIT_MAX {
                return gateway.fail(request, &Error::BUSY);
            }
            let retries = &mut request.retries;
            retries.troubled_since = None;
            retries.refusals += 1;
            if retries.refusals.is_multiple_of(REFUSALS_IN_A_ROW_MAX) {
                retries.not_before = now + REFUSED_BACKOFF;
            }
        });
    }

    pub(crate) fn failed(&mut self, now: Duration, link: LinkId, id: AttemptId, failure: Failure) {
        self.update_attempt(now, id, |gateway, request, _| match failure {
            Failure::TransferBroken => gateway.retry_after_fault(now, request),
            Failure::Evicted => {
                gateway.mark(now, request, Milestone::Moved("evicted"), link);
                gateway.fleet.refused(now, link, Priority::Running, request.tokens());
                gateway.end_attempt(request);
                request.priority = Priority::Running;
            }
            // Trying again would probably work, and would hide a broken fence or broken memory.
            Failure::Integrity => {
                gateway.fail(
                    request,
                    &Code::Integrity.because("A page failed its check. Retry the request."),
                );
            }
        });
    }

    pub(crate) fn lose_links(
        &mut self,
        now: Duration,
        request: &mut Request,
        lost: &BTreeSet<NodeId>,
    ) {
        request.stop_awaiting(lost);
        if request.attempt_uses(lost) {
            self.retry_after_fault(now, request);
        }
    }

    pub(crate) fn watch_attempt(&mut self, now: Duration, request: &mut Request) {
        // A worker that streams to us is never silent, though our calls may not be reaching it.
        let is_unanswered = request.attempt.is_some() && !request.is_admitted();
        if is_unanswered && now - request.opened_at > NO_WORKERS_WAIT_MAX {
            return self.fail(request, &Error::BUSY);
        }
        let patience = TRANSFER_PATIENCE * (1 << request.retries.faults.min(3));
        // The first token may have come in time, and be waiting in the inbox.
        let read_up_to = self.inbox.waiting_since().unwrap_or(now);
        if let Some(Attempt { stage: Stage::Transferring { since }, .. }) = request.attempt
            && read_up_to > since + patience
        {
            self.retry_after_fault(now, request);
        }
    }

    /// Watchdog for a stream that has stopped while its link has not. It is a scan, so that a token
    /// need not reset a timer.
    pub(crate) fn watch_streams(&mut self, now: Duration) {
        if now - self.streams_watched_at < STREAM_WATCH_INTERVAL {
            return;
        }
        self.streams_watched_at = now;
        let read_up_to = self.inbox.waiting_since().unwrap_or(now);
        let silent = self.requests.values().filter(|request| {
            request.is_streaming()
                && request.last_token_at.is_some_and(|at| read_up_to > at + STREAM_SILENCE_MAX)
        });
        let silent: BTreeMap<_, _> = silent.map(|it| (it.serial, it.chat.key)).collect();
        for key in silent.into_values() {
            self.update(now, key, |gateway, request| gateway.retry_after_fault(now, request));
        }
    }

    pub(crate) fn retry_after_fault(&mut self, now: Duration, request: &mut Request) {
        if let Some(Attempt { route, .. }) = request.attempt {
            let reason = if request.is_streaming() { "stream lost" } else { "transfer failed" };
            self.mark(now, request, Milestone::Moved(reason), route.decode);
        }
        if let Some(Attempt { route, stage, .. }) = request.attempt
            && stage != Stage::Streaming
        {
            self.fleet.suspect(route);
            request.retries.avoid = Some(route);
        }
        self.end_attempt(request);
        self.counters.streams_moved += 1;
        request.priority = Priority::Running;

        // At once the first time, then 50 ms, and doubling up to 0.8 s.
        let retries = &mut request.retries;
        retries.not_before = now + Duration::from_millis(50) * ((1 << retries.faults.min(5)) / 2);
        retries.faults += 1;
        if now - *retries.troubled_since.get_or_insert(now) > TROUBLE_MAX {
            self.fail(
                request,
                &Code::Unavailable.because("No transfer has got through. Try again later."),
            );
        }
    }
}
