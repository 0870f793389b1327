//! Attempts: reserve pages on decode, have prefill write them, and take the tokens.
//!
//! There is one way to go on after any trouble: end the attempt, and start another on the prompt
//! and the log so far, with a fresh ticket. Tokens are fenced as pages are: only the next position
//! of the current attempt enters the log.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Duration;

use baton_model::mix;
use baton_protocol::{
    AttemptId, Call, Destination, Failure, NodeId, Prefill, Priority, Refusal, Reserve, Step,
};

use crate::affinity::Affinity;
use crate::fairness;
use crate::fleet::LinkId;
use crate::node::Gateway;
use crate::request::Request;
use crate::routing::{Demand, NoRoute, Route};
use crate::story::Turn;
use crate::{Code, Error};

/// How long a new request may wait for room. It leaves time to meet the first-token objective.
const NEW_WAIT_MAX: Duration = Duration::from_millis(600);

/// How long a new request may wait for any worker at all: enough for one to restart.
const NO_WORKERS_WAIT_MAX: Duration = Duration::from_millis(1500);

/// How long an admitted request may go from one fault to the next without a token.
const TROUBLE_MAX: Duration = Duration::from_secs(60);

/// From the last page leaving prefill to the first token. It doubles with every fault in a row.
const TRANSFER_PATIENCE: Duration = Duration::from_millis(500);

/// After this many refusals in a row, a request waits before it asks again.
const REFUSALS_IN_A_ROW_MAX: u32 = 3;
const REFUSED_BACKOFF: Duration = Duration::from_millis(20);

/// What the first-token objective has to keep for the rest of a shared pass (55 ms), two full decode
/// steps (100 ms), the transfer, and the queues of a busy gateway. Overload fills prefill right up
/// to its deadlines, so if this is a little short, nearly every request is a little late.
const AFTER_PREFILL: Duration = Duration::from_millis(350);

#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    id: AttemptId,
    route: Route,
    stage: Stage,
    /// The log was empty when it began.
    is_from_the_start: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Reserving,
    Prefilling,
    Transferring { since: Duration },
    Streaming,
}

/// A request's troubles since its last token. They slow its retries, so a fault cannot become a storm.
#[derive(Default)]
pub(crate) struct Retries {
    faults: u32,
    refusals: u32,
    troubled_since: Option<Duration>,
    not_before: Duration,
    /// The route of the last fault, which may not know yet that it is broken.
    avoid: Option<Route>,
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

impl Request {
    pub(crate) fn is_streaming(&self) -> bool {
        self.attempt.is_some_and(|attempt| attempt.stage == Stage::Streaming)
    }

    pub(crate) fn depends_on(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.attempt_uses(nodes) || self.awaits(nodes)
    }

    fn attempt_uses(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.attempt.is_some_and(|Attempt { route, stage, .. }| {
            nodes.contains(&route.decode.node)
                || (stage != Stage::Streaming && nodes.contains(&route.prefill.node))
        })
    }

    /// The first token is due within a second, and 25 ms more for every thousand prompt tokens.
    /// However long the prompt, admission must also keep it under five seconds.
    ///
    /// A prompt needs only a quarter of that allowance. In overload the rest would let long prompts
    /// in where short ones are refused, and the fleet would serve a few instead of many.
    fn pages_due_at(&self, is_overloaded: bool) -> Duration {
        let per_token = Duration::from_micros(if is_overloaded { 5 } else { 25 });
        let objective = Duration::from_secs(1) + per_token * self.tokens() as u32;
        self.opened_at + objective.min(Duration::from_millis(4500)) - AFTER_PREFILL
    }
}

impl Gateway {
    /// Starts an attempt, or leaves the request to wait for the next tick, or gives it up.
    pub(crate) fn start_attempt(&mut self, now: Duration, request: &mut Request) {
        if now < request.retries.not_before {
            return;
        }
        let is_new = request.priority < Priority::Running;
        if is_new && self.is_saturated() {
            return self.fail(request, &Error::BUSY);
        } else if is_new {
            request.priority = self.shares.priority(now, request.chat.tenant);
        } else if self.moves_left == 0 {
            return;
        } else {
            self.moves_left -= 1;
        }
        // A tenant over its share leaves half of the waiting room to the others.
        let backlog_max =
            self.fleet.backlog_max() >> u8::from(request.priority == Priority::Excess);
        let demand = Demand {
            priority: request.priority,
            tokens: request.tokens(),
            affinity: request
                .affinity
                .unwrap_or(Affinity(mix(request.serial ^ self.fleet.my_id.0))),
            is_attached: request.affinity.is_some(),
            lane: request.chat.lane,
            avoid: request.retries.avoid,
        };
        let route = if is_new && self.backlog.stuck > backlog_max {
            Err(NoRoute::Busy)
        } else {
            self.fleet.route(now, &demand)
        };

        let waited = now - request.opened_at;
        match route {
            Ok(route) => self.reserve(now, request, route),
            Err(NoRoute::Busy) if is_new => {
                let is_latecomer = waited < REFUSED_BACKOFF;
                if waited > NEW_WAIT_MAX || (is_latecomer && self.backlog.waiting >= backlog_max) {
                    self.fail(request, &Error::BUSY);
                } else if is_latecomer {
                    self.backlog.waiting += 1;
                    request.retries.not_before = request.opened_at + REFUSED_BACKOFF;
                }
            }
            // An admitted request never fails for want of room.
            Err(NoRoute::Busy) => {}
            Err(NoRoute::NoWorkers) => {
                let since = *request.retries.troubled_since.get_or_insert(now);
                if (is_new && waited > NO_WORKERS_WAIT_MAX) || now - since > TROUBLE_MAX {
                    self.fail(request, &Error::NO_WORKERS);
                }
            }
        }
    }

    fn reserve(&mut self, now: Duration, request: &mut Request, route: Route) {
        let id = AttemptId(self.next_serial());
        let reserve = Reserve {
            attempt: id,
            priority: request.priority,
            prefill: route.prefill.node,
            tokens: request.tokens() as u32,
            digest: request.digest(),
            max_tokens: request.chat.max_tokens - request.log.words.len() as u32,
            ignore_eos: request.chat.ignore_eos,
        };
        self.fleet.ask(now, route.decode, Call::Reserve(reserve), &mut self.actions);
        self.fleet.transfer_began(route, request.tokens());
        self.attempts.insert(id, request.chat.key);
        self.mark(now, request, Turn::Reserve, route.decode);
        request.attempt = Some(Attempt {
            id,
            route,
            stage: Stage::Reserving,
            is_from_the_start: request.log.words.is_empty(),
        });
    }

    pub(crate) fn granted(&mut self, now: Duration, id: AttemptId, destination: Destination) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            if attempt.stage != Stage::Reserving {
                return;
            }
            let is_overloaded = gateway.backlog.waiting > gateway.fleet.backlog_max() / 4;
            let prefill = Prefill {
                attempt: id,
                priority: request.priority,
                due_in: request.pages_due_at(is_overloaded).saturating_sub(now),
                tenant: request.chat.tenant,
                tokens: request.sequence(),
                destination,
            };
            gateway.fleet.ask(
                now,
                attempt.route.prefill,
                Call::Prefill(prefill),
                &mut gateway.actions,
            );
            gateway.mark(now, request, Turn::Prefill, attempt.route.prefill);
            gateway.claim(now, request);
            request.attempt = Some(Attempt { stage: Stage::Prefilling, ..attempt });
        });
    }

    pub(crate) fn accepted(&mut self, now: Duration, id: AttemptId, cached_tokens: u32) {
        self.update_attempt(now, id, |gateway, request, _| {
            if request.priority < Priority::Running {
                request.log.cached_tokens = cached_tokens.min(request.chat.prompt.len() as u32);
                gateway.counters.queue_seconds.observe(now - request.opened_at);
            }
            request.priority = Priority::Running;
        });
    }

    pub(crate) fn sent(&mut self, now: Duration, id: AttemptId) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            if attempt.stage == Stage::Prefilling {
                gateway.mark(now, request, Turn::Transfer, attempt.route.decode);
                request.attempt =
                    Some(Attempt { stage: Stage::Transferring { since: now }, ..attempt });
            }
        });
    }

    pub(crate) fn take_step(&mut self, now: Duration, link: LinkId, step: &Step) {
        // Each request was last touched a step ago. In a short loop its cache misses overlap.
        for key in step.runs.iter().filter_map(|run| self.attempts.get(&run.attempt)) {
            let request = &self.requests[key];
            black_box((
                request.log.words.last().copied(),
                request.is_streaming(),
                request.readers.len(),
                request.tokens(),
                request.claim.is_settled(),
                request.last_token_at,
            ));
        }

        let mut rest = step.words.as_slice();
        for run in &step.runs {
            let Some(words) = rest.split_off(..run.count as usize) else { return };
            let Some(&key) = self.attempts.get(&run.attempt) else { continue };
            let request = self.requests.get_mut(&key).expect("an attempt has a request");
            let attempt = request.attempt.expect("an attempt is forgotten when it ends");

            let length = request.log.words.len() + words.len();
            let has_room =
                length + usize::from(run.finish.is_none()) <= request.chat.max_tokens as usize;
            if attempt.route.decode != link
                || run.position as usize != request.tokens()
                || !has_room
            {
                self.counters.runs_out_of_order += 1;
                self.update(now, key, |gateway, request| gateway.retry_after_fault(now, request));
                continue;
            }
            request.log.words.extend_from_slice(words);
            request.log.finish = run.finish;
            self.counters.tokens(now, request);
            if attempt.stage == Stage::Streaming && run.finish.is_none() {
                // Nearly every token comes this way.
                request.deliver(&mut self.updates);
                if !request.readers.is_empty() {
                    continue;
                }
            }
            self.update(now, key, |gateway, request| gateway.took_tokens(now, request, attempt));
        }
    }

    fn took_tokens(&mut self, now: Duration, request: &mut Request, attempt: Attempt) {
        if attempt.stage != Stage::Streaming {
            // The first token can overtake prefill's word that the pages have left.
            if attempt.stage == Stage::Prefilling {
                self.mark(now, request, Turn::Transfer, attempt.route.decode);
            }
            self.mark(now, request, Turn::Decode, attempt.route.decode);
            self.fleet.transfer_ended(attempt.route, true);
            if attempt.is_from_the_start {
                self.counters.first_token(now, request);
            }
            request.retries = Retries::default();
            request.attempt = Some(Attempt { stage: Stage::Streaming, ..attempt });
        }
        if request.log.finish.is_some() {
            self.end_attempt(request);
        }
    }

    pub(crate) fn refused(&mut self, now: Duration, link: LinkId, id: AttemptId, refusal: Refusal) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            gateway.end_attempt(request);
            if refusal == Refusal::TooLarge {
                let error = Code::TooLarge
                    .because("The prompt and its answer do not fit in a machine's pool.");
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
                gateway.mark(now, request, Turn::Moved("evicted"), link);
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
        let is_unanswered = request.attempt.is_some() && request.priority < Priority::Running;
        if is_unanswered && now - request.opened_at > NO_WORKERS_WAIT_MAX {
            return self.fail(request, &Error::BUSY);
        }
        let patience = TRANSFER_PATIENCE * (1 << request.retries.faults.min(3));
        if let Some(Attempt { stage: Stage::Transferring { since }, .. }) = request.attempt
            && now - since > patience
        {
            self.retry_after_fault(now, request);
        }
    }

    fn retry_after_fault(&mut self, now: Duration, request: &mut Request) {
        if let Some(Attempt { route, .. }) = request.attempt {
            let reason = if request.is_streaming() { "stream lost" } else { "transfer failed" };
            self.mark(now, request, Turn::Moved(reason), route.decode);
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

    /// From here on, nothing that the workers say about the attempt counts.
    pub(crate) fn end_attempt(&mut self, request: &mut Request) {
        let Some(Attempt { id, route, stage, .. }) = request.attempt.take() else { return };
        self.attempts.remove(&id);
        if stage == Stage::Prefilling {
            self.fleet.tell(route.prefill, Call::Abort(id), &mut self.actions);
        }
        if request.log.finish.is_none() {
            self.fleet.tell(route.decode, Call::Abort(id), &mut self.actions);
        }
        if stage != Stage::Streaming {
            self.fleet.transfer_ended(route, false);
        }
        self.fleet.attempt_ended(route);
    }

    fn update_attempt(
        &mut self,
        now: Duration,
        id: AttemptId,
        change: impl FnOnce(&mut Self, &mut Request, Attempt),
    ) {
        let Some(&key) = self.attempts.get(&id) else { return };
        self.update(now, key, |gateway, request| {
            let attempt = request.attempt.expect("an attempt is forgotten when it ends");
            change(gateway, request, attempt);
        });
    }
}
