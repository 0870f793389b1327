//! Attempts: reserve pages on decode, have prefill write them, and take the tokens.
//!
//! Tokens are fenced as pages are: only the next position of the current attempt enters the log.
//! What follows when an attempt goes wrong is in [`crate::retries`].

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::Duration;

use baton_model::mix;
use baton_protocol::{AttemptId, Call, Destination, NodeId, Prefill, Priority, Reserve, Step};

use crate::Error;
use crate::affinity::Affinity;
use crate::fleet::LinkId;
use crate::node::Gateway;
use crate::request::Request;
use crate::retries::Retries;
use crate::routing::{Demand, NoRoute, Route};
use crate::story::Milestone;

/// What the first-token objective has to keep for the rest of a shared pass (55 ms), two full decode
/// steps (100 ms), the transfer, and the queues of a busy gateway. Overload fills prefill right up
/// to its deadlines, so if this is a little short, nearly every request is a little late.
const AFTER_PREFILL: Duration = Duration::from_millis(350);

#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    id: AttemptId,
    pub(crate) route: Route,
    pub(crate) stage: Stage,
    /// The log was empty when it began.
    is_from_the_start: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Reserving,
    Prefilling,
    Transferring { since: Duration },
    Streaming,
}

impl Request {
    pub(crate) fn is_streaming(&self) -> bool {
        self.attempt.is_some_and(|attempt| attempt.stage == Stage::Streaming)
    }

    pub(crate) fn depends_on(&self, nodes: &BTreeSet<NodeId>) -> bool {
        self.attempt_uses(nodes) || self.awaits(nodes)
    }

    pub(crate) fn attempt_uses(&self, nodes: &BTreeSet<NodeId>) -> bool {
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
        if is_new && self.is_saturated(now) {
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

        match route {
            Ok(route) => self.reserve(now, request, route),
            Err(no_route) => self.wait_or_give_up(now, request, no_route, backlog_max),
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
        self.mark(now, request, Milestone::Reserve, route.decode);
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
            gateway.mark(now, request, Milestone::Prefill, attempt.route.prefill);
            gateway.claim(now, request);
            request.attempt = Some(Attempt { stage: Stage::Prefilling, ..attempt });
        });
    }

    pub(crate) fn accepted(&mut self, now: Duration, id: AttemptId, cached_tokens: u32) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            if request.priority < Priority::Running {
                if attempt.is_from_the_start {
                    request.log.cached_tokens = cached_tokens.min(request.chat.prompt.len() as u32);
                }
                gateway.counters.queue_seconds.observe(now - request.opened_at);
            }
            request.priority = Priority::Running;
        });
    }

    pub(crate) fn sent(&mut self, now: Duration, id: AttemptId) {
        self.update_attempt(now, id, |gateway, request, attempt| {
            if attempt.stage == Stage::Prefilling {
                gateway.mark(now, request, Milestone::Transfer, attempt.route.decode);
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
                self.mark(now, request, Milestone::Transfer, attempt.route.decode);
            }
            self.mark(now, request, Milestone::Decode, attempt.route.decode);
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

    pub(crate) fn update_attempt(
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
