//! Eight gateways' quotas and five replicas' forecasts, on a simulated clock, with one tenant.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::task::Poll;
use std::time::Duration;

use baton_ids::Forecasts;
use baton_protocol::table::{Call, LeaseId};
use baton_protocol::{CallerId, Forecast, RequestKey, Tenant};

use super::{Claim, Delivery, Quotas, Verdict};
use crate::ClientId;

pub(super) const LIMIT: u64 = 120_000;
pub(super) const GATEWAYS: usize = 8;
pub(super) const REPLICAS: usize = 5;
pub(super) const TICKS_PER_SECOND: u64 = 100;

/// A message takes one tick, and a token three.
const TICKS_PER_TOKEN: u64 = 3;
const TICKS_TO_FIRST_TOKEN: u64 = 20;

/// Its first replica is number 0.
const TENANT: Tenant = Tenant([0; 16]);

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub prompt_tokens: u32,
    pub answer_tokens: u32,
    pub max_tokens: u32,
}

#[derive(Default)]
pub(super) struct Fleet {
    pub ticks: u64,
    gateways: Vec<Gateway>,
    pub replicas: Vec<Replica>,
    /// A gateway, and a replica that does not hear it.
    pub cut: Option<(usize, usize)>,
    serials: u64,
    /// The tokens that were really used, in each second.
    used: Vec<u64>,
    pub admitted: usize,
    /// The wait that each refusal has advised.
    pub refusals: Vec<u8>,
    pub calls: usize,
    /// In ticks, between two tokens of one stream.
    pub longest_pause: u64,
    /// Clients hang up on a paused stream at once, and resume it at the next gateway.
    pub resumes_when_paused: bool,
}

pub(super) enum Replica {
    Running(Forecasts),
    Paused,
    Dead,
}

struct Gateway {
    lease: LeaseId,
    quotas: Quotas,
    waiting: BTreeMap<ClientId, Request>,
    running: Vec<Stream>,
    replies: VecDeque<(usize, u64, Box<Forecast>)>,
}

struct Stream {
    claim: Claim,
    answer_tokens: u32,
    sent: u32,
    /// The tick at which its next token is ready.
    ready_at: u64,
    is_starting: bool,
}

fn claim_of(client: ClientId, request: Request) -> Claim {
    Claim {
        tenant: TENANT,
        key: RequestKey(u128::from(client.0).to_le_bytes()),
        prompt_tokens: request.prompt_tokens,
        shares_prompt: false,
        max_tokens: request.max_tokens,
        whole: None,
    }
}

impl Gateway {
    fn start(lease: LeaseId) -> Self {
        let mut quotas = Quotas::new(lease, REPLICAS);
        quotas.set_limit(TENANT, NonZeroU64::new(LIMIT));
        (0..REPLICAS).for_each(|replica| quotas.handle_link_up(replica));
        Self {
            lease,
            quotas,
            waiting: BTreeMap::new(),
            running: Vec::new(),
            replies: VecDeque::new(),
        }
    }
}

impl Fleet {
    pub fn new() -> Self {
        Self {
            gateways: (0..GATEWAYS as u64).map(LeaseId::new).map(Gateway::start).collect(),
            replicas: (0..REPLICAS).map(|_| Replica::Running(Forecasts::default())).collect(),
            serials: GATEWAYS as u64,
            ..Self::default()
        }
    }

    /// Each gateway's clock has begun at another time.
    fn now_at(&self, gateway: usize) -> Duration {
        Duration::from_millis(self.ticks * 1000 / TICKS_PER_SECOND + 1370 * gateway as u64)
    }

    pub fn send(&mut self, gateway: usize, request: Request) {
        self.serials += 1;
        let (client, now) = (ClientId(self.serials), self.now_at(gateway));
        let claim = claim_of(client, request);
        self.gateways[gateway].waiting.insert(client, request);
        if let Poll::Ready(result) = self.gateways[gateway].quotas.apply(now, client, claim) {
            self.follow(gateway, (client, result));
        }
    }

    pub fn restart_gateway(&mut self, gateway: usize) {
        for replica in &mut self.replicas {
            if let Replica::Running(forecasts) = replica {
                forecasts.handle_hang_up(CallerId(self.gateways[gateway].lease.get()));
            }
        }
        self.serials += 1;
        self.gateways[gateway] = Gateway::start(LeaseId::new(self.serials));
    }

    pub fn kill_replica(&mut self, replica: usize) {
        self.replicas[replica] = Replica::Dead;
        for index in 0..GATEWAYS {
            let (now, gateway) = (self.now_at(index), &mut self.gateways[index]);
            gateway.replies.retain(|it| it.0 != replica);
            gateway.quotas.handle_link_down(now, replica);
        }
    }

    pub fn start_replica(&mut self, replica: usize) {
        self.replicas[replica] = Replica::Running(Forecasts::default());
        self.gateways.iter_mut().for_each(|it| it.quotas.handle_link_up(replica));
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        self.used.resize((self.ticks / TICKS_PER_SECOND) as usize + 1, 0);
        for index in 0..GATEWAYS {
            self.generate(index);
            let (now, gateway) = (self.now_at(index), &mut self.gateways[index]);
            for (replica, number, others) in gateway.replies.drain(..) {
                gateway.quotas.handle_reply(now, replica, (TENANT, number), others);
            }
            gateway.quotas.tick(now);
            while let Some(verdict) = self.gateways[index].quotas.poll_verdict() {
                self.follow(index, verdict);
            }
            self.deliver_calls(index);
        }
    }

    /// The fullest minute, and the mean of all, in percent of the limit.
    pub fn percents(&self) -> (u64, u64) {
        let fullest = self.used.windows(60).map(|it| it.iter().sum::<u64>()).max().unwrap();
        let mean = self.used.iter().sum::<u64>() * 60 / self.used.len() as u64;
        (fullest * 100 / LIMIT, mean * 100 / LIMIT)
    }

    pub fn streams(&self) -> usize {
        self.gateways.iter().map(|it| it.running.len()).sum()
    }

    fn follow(&mut self, index: usize, (client, result): Verdict) {
        let gateway = &mut self.gateways[index];
        let request = gateway.waiting.remove(&client).unwrap();
        match result {
            Ok(()) => {
                self.admitted += 1;
                gateway.running.push(Stream {
                    claim: claim_of(client, request),
                    answer_tokens: request.answer_tokens,
                    sent: 0,
                    ready_at: self.ticks + TICKS_TO_FIRST_TOKEN,
                    is_starting: true,
                });
            }
            Err(error) => self.refusals.push(error.retry_after_s.unwrap()),
        }
    }

    fn generate(&mut self, index: usize) {
        let (now, Gateway { quotas, running, .. }) =
            (self.now_at(index), &mut self.gateways[index]);
        let has_left = |stream: &mut Stream| {
            let Stream { ref claim, sent, ready_at, is_starting, .. } = *stream;
            if self.ticks < ready_at {
                return false;
            }
            let delivery = Delivery {
                answer: None,
                counted: sent,
                ready: 1,
                starts_reader: is_starting,
                is_last: false,
            };
            let grant = quotas.spend(now, claim, delivery);
            if grant.tokens > 0 {
                let prompt = if sent == 0 { claim.prompt_tokens } else { 0 };
                *self.used.last_mut().unwrap() += u64::from(prompt) + 1;
                self.longest_pause = self.longest_pause.max(self.ticks - ready_at);
                (stream.sent, stream.is_starting) = (sent + 1, false);
                stream.ready_at = self.ticks + TICKS_PER_TOKEN;
            }
            stream.sent == stream.answer_tokens
                || (grant.is_paused && !stream.is_starting && self.resumes_when_paused)
        };
        let left = Vec::from_iter(running.extract_if(.., has_left));
        left.iter().for_each(|it| quotas.end(&it.claim));
        let resumed = left.into_iter().filter(|it| it.sent < it.answer_tokens);
        let next = &mut self.gateways[(index + 1) % GATEWAYS];
        next.running.extend(resumed.map(|it| Stream { is_starting: true, ..it }));
    }

    fn deliver_calls(&mut self, index: usize) {
        let (now, Gateway { quotas, replies, .. }) = (self.now_at(0), &mut self.gateways[index]);
        for (replica, call) in quotas.poll_calls() {
            self.calls += 1;
            if let Replica::Running(forecasts) = &mut self.replicas[replica]
                && let Call::Forecast { gateway, tenant, number, forecast, made_at } = call
                && self.cut != Some((index, replica))
            {
                forecasts.pass_time(now);
                let others = forecasts.exchange(
                    CallerId(gateway.get()),
                    gateway,
                    tenant,
                    number,
                    made_at,
                    forecast,
                );
                replies.push_back((replica, number, others));
            }
        }
    }
}
