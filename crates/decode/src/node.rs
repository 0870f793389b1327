//! Decode's state, its inputs and its outputs, and whom it admits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{CONTEXT_TOKENS_MAX, PAGE_TOKENS, PageLayout, Profile, pages_for};
use baton_pool::{Incarnation, Key, Pool};
use baton_protocol::{AttemptId, Call, CallerId, Failure, Load, Priority, Refusal, Reply, Reserve};
use baton_transport::{Memory, verbs::Command};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::batch::Batch;
use crate::sequence::Model;
use crate::transfers::{Arrival, Cause, NicHealth, Quarantined};
use crate::{Counters, Sabotage};

/// A good answer's tokens come 50 ms apart at most, on average.
const NEW_STEP_MAX: Duration = Duration::from_micros(49_400);

/// For a stream that has lost its machine, slow is better than stopped.
const RUNNING_STEP_MAX: Duration = Duration::from_millis(80);

/// A long stream that needs a new home would never find room if short prompts took every page as
/// it came free. Its gateway asks again well within this time.
const ROOM_SAVED_FOR: Duration = Duration::from_millis(200);

/// The bound that is left when steps take no time.
const STREAMS_MAX: usize = 4096;

#[derive(Clone, Debug)]
pub struct Settings {
    pub layout: PageLayout,
    pub profile: Profile,
    /// Where senders reach this node's NIC.
    pub nic_address: Arc<str>,
    pub sabotage: Sabotage,
}

#[derive(Debug)]
pub enum Action {
    Reply(CallerId, Reply),
    Nic(Command),
    /// Kill the NIC. When it has been seen to exit, start another and call [`Decode::nic_replaced`].
    ReplaceNic,
}

/// Who asked for a transfer or a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Owner {
    pub(crate) caller: CallerId,
    pub(crate) attempt: AttemptId,
}

/// A decode node. Feed it events and the time, and then carry out its [`Decode::actions`].
pub struct Decode<M> {
    pub(crate) settings: Settings,
    pub(crate) pool: Pool,
    pub(crate) model: Model<M>,
    pub(crate) arrivals: BTreeMap<Key, Arrival>,
    pub(crate) quarantined: BTreeMap<Key, Quarantined>,
    pub(crate) leases_checked_at: Duration,
    pub(crate) nic: NicHealth,
    pub(crate) batch: Batch,
    pub(crate) callers: BTreeSet<CallerId>,
    saves_room_until: Duration,
    pub(crate) draining: bool,
    pub(crate) keys: StdRng,
    pub(crate) counters: Counters,
    pub(crate) actions: Vec<Action>,
}

impl<M: Memory> Decode<M> {
    /// `memory` must be fresh: no NIC of an earlier incarnation may have mapped it. The incarnation
    /// and every key come from `seed`.
    pub fn new(settings: Settings, memory: M, seed: [u8; 32]) -> Self {
        let mut keys = StdRng::from_seed(seed);
        Self {
            pool: Pool::new(Incarnation(keys.random()), memory.pages() as u32),
            model: Model::new(memory, settings.layout, !settings.sabotage.no_seals),
            settings,
            arrivals: BTreeMap::new(),
            quarantined: BTreeMap::new(),
            leases_checked_at: Duration::ZERO,
            nic: NicHealth::default(),
            batch: Batch::default(),
            callers: BTreeSet::new(),
            saves_room_until: Duration::ZERO,
            draining: false,
            keys,
            counters: Counters::default(),
            actions: Vec::new(),
        }
    }

    pub fn call(&mut self, now: Duration, caller: CallerId, call: Call) {
        match call {
            Call::Hello(_) => {
                self.callers.insert(caller);
                self.reply(
                    caller,
                    Reply::Welcome(baton_model::worker_info(
                        self.settings.layout,
                        self.pool.size(),
                    )),
                );
                self.report_load(caller);
            }
            Call::Ping => self.report_load(caller),
            Call::Reserve(reserve) => self.reserve(now, caller, reserve),
            Call::Abort(attempt) => {
                self.abandon(now, Cause::Aborted, |owner| owner == Owner { caller, attempt })
            }
            _ => {}
        }
    }

    pub fn hang_up(&mut self, now: Duration, caller: CallerId) {
        self.callers.remove(&caller);
        self.abandon(now, Cause::GatewayLost, |owner| owner.caller == caller);
    }

    /// Takes no more work, and hands the streams back a few at a time.
    pub fn drain(&mut self) {
        self.draining = true;
        for &caller in &self.callers {
            self.actions.push(Action::Reply(caller, Reply::Draining));
        }
    }

    pub fn is_drained(&self) -> bool {
        self.draining && self.requests() == 0
    }

    pub fn tick(&mut self, now: Duration) {
        self.watch_transfers(now);
        self.advance_batch(now);
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.batch.step_ends_at().into_iter().chain(self.next_transfer_check()).min()
    }

    /// A tick is coming within a step's time, whatever else happens.
    pub fn is_stepping(&self) -> bool {
        self.batch.step_ends_at().is_some()
    }

    pub fn actions(&mut self) -> impl Iterator<Item = Action> {
        self.actions.drain(..)
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    pub fn is_ready(&self) -> bool {
        !self.draining && !self.nic.is_being_replaced()
    }

    fn reserve(&mut self, now: Duration, caller: CallerId, reserve: Reserve) {
        let Reserve { attempt, priority, .. } = reserve;
        let opened = self.admit(now, &reserve).and_then(|()| self.open(now, caller, reserve));
        if let Err(refusal) = opened {
            if (priority, refusal) == (Priority::Running, Refusal::NoRoom) {
                self.saves_room_until = now + ROOM_SAVED_FOR;
            }
            self.report_load(caller);
            self.reply(caller, Reply::Refused { attempt, refusal });
        }
    }

    fn admit(&self, now: Duration, reserve: &Reserve) -> Result<(), Refusal> {
        let tokens = reserve.tokens as usize;
        // The last token is never stored.
        let certain_growth =
            if reserve.sampling.ignore_eos { reserve.max_tokens.saturating_sub(1) } else { 0 };
        if !(1..=CONTEXT_TOKENS_MAX).contains(&tokens)
            || pages_for(tokens + certain_growth as usize) > self.pool.size()
        {
            return Err(Refusal::TooLarge);
        }
        // Pages are grown as they are needed, because most clients ask for far more tokens than
        // they get. New requests leave a little for that, and nothing while a stream is waiting.
        let is_stream_waiting = self.batch.is_starved() || now < self.saves_room_until;
        let growth = self.requests().min(self.pool.size() / 50);
        let (step_max, spare_pages) = match reserve.priority {
            Priority::New if is_stream_waiting => {
                return Err(Refusal::Busy);
            }
            Priority::New => (NEW_STEP_MAX, growth),
            Priority::Running => (RUNNING_STEP_MAX, 0),
        };
        if !self.is_ready()
            || self.requests() >= STREAMS_MAX
            || self.step_with(1, tokens) > step_max
        {
            return Err(Refusal::Busy);
        }
        if pages_for(tokens) + spare_pages > self.pool.counts().free {
            return Err(Refusal::NoRoom);
        }
        Ok(())
    }

    /// A stream's pages are freed at once. A transfer's may still be written, and are quarantined.
    fn abandon(&mut self, now: Duration, cause: Cause, is_abandoned: impl Fn(Owner) -> bool) {
        self.cancel_transfers(now, cause, |arrival| is_abandoned(arrival.owner));
        for pages in self.batch.remove(is_abandoned) {
            self.free(now, pages);
        }
    }

    pub(crate) fn requests(&self) -> usize {
        self.arrivals.len() + self.batch.len()
    }

    /// What a step would take with every request that has been admitted, and some more.
    fn step_with(&self, requests: usize, tokens: usize) -> Duration {
        let counts = self.pool.counts();
        let held = (counts.live + counts.receiving) * PAGE_TOKENS;
        self.settings.profile.step(self.requests() + requests, held + tokens)
    }

    pub(crate) fn report_load(&mut self, caller: CallerId) {
        let load = Load {
            step_time: self.step_with(0, 0),
            stream_time: self.step_with(1, 0) - self.step_with(0, 0),
            streams: self.requests() as u32,
            free_tokens: (self.pool.counts().free * PAGE_TOKENS) as u64,
            ..Load::default()
        };
        self.reply(caller, if self.draining { Reply::Draining } else { Reply::Load(load) });
    }

    pub(crate) fn fail(&mut self, Owner { caller, attempt }: Owner, failure: Failure) {
        self.counters.failed(failure);
        self.reply(caller, Reply::Failed { attempt, failure });
    }

    pub(crate) fn reply(&mut self, caller: CallerId, reply: Reply) {
        self.actions.push(Action::Reply(caller, reply));
    }
}
