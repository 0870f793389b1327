//! The fake model's own worker or, with `BATON_ONE=1`, the one worker with the fake engine.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use baton_fake::{Action, Node};
use baton_pool::Pool;
use baton_protocol::{Call, CallerId, Reply};
use baton_runtime::Metrics;
use baton_transfer::{Done, HostTier};
use baton_transport::{send, verbs};
use baton_worker::{Settings, Worker};

use crate::memory::CheckedMemory;

pub static IS_ONE: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("BATON_ONE").is_some_and(|it| it == "1"));

pub enum Either {
    Old(Box<Worker<CheckedMemory>>),
    One(Box<Node<CheckedMemory>>),
}

macro_rules! forward {
    ($([$($this:tt)+] $name:ident($($arg:ident: $kind:ty),*) $(-> $result:ty)?;)*) => {$(
        pub fn $name(self: $($this)+ Self, $($arg: $kind),*) $(-> $result)? {
            match self {
                Self::Old(it) => it.$name($($arg),*),
                Self::One(it) => it.$name($($arg),*),
            }
        }
    )*};
}

#[allow(clippy::needless_arbitrary_self_type)]
impl Either {
    pub fn new(old: Settings, address: Arc<str>, memory: CheckedMemory, seed: [u8; 32]) -> Self {
        if !*IS_ONE {
            return Self::Old(Box::new(Worker::new(old, memory, seed)));
        }
        let settings = baton_fake::Settings {
            address,
            role: old.role,
            is_elastic: old.is_elastic,
            served: old.served,
            model_seed: old.model_seed,
            is_sampled: old.is_sampled,
            layout: old.layout,
            profile: old.profile,
            slowdown: old.slowdown,
            itl_objective: old.itl_objective,
            cache_pages: old.cache_pages,
            nic_address: old.nic_address,
            encryption: old.encryption,
            transport: old.transport,
            sabotage: old.sabotage,
        };
        Self::One(Box::new(Node::new(settings, memory, seed)))
    }

    forward! {
        [&mut] add_host_memory(memory: CheckedMemory);
        [&mut] call(now: Duration, caller: CallerId, call: Call);
        [&mut] hang_up(now: Duration, caller: CallerId);
        [&mut] nic_event(now: Duration, event: verbs::Event);
        [&mut] nic_replaced(now: Duration);
        [&mut] send_event(now: Duration, event: send::Event);
        [&mut] job_done(now: Duration, done: Done);
        [&mut] tick(now: Duration);
        [&mut] drain();
        [&] wake_at() -> Option<Duration>;
        [&] is_drained() -> bool;
        [&] is_stepping() -> bool;
        [&] pool() -> &Pool;
        [&] host() -> &HostTier;
        [&] transfer_counters() -> &baton_transfer::Counters;
        [&] seal_failures() -> u64;
        [&] host_seal_failures() -> u64;
        [&] longest_quarantine(now: Duration) -> Duration;
        [&] metrics(now: Duration, metrics: &mut Metrics);
    }

    pub fn reply(&mut self, now: Duration, from: &str, reply: Reply) {
        if let Self::One(it) = self {
            it.reply(now, from, reply);
        }
    }

    pub fn link_lost(&mut self, now: Duration, peer: &str, why: &str) {
        if let Self::One(it) = self {
            it.link_lost(now, peer, why);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        match self {
            Self::Old(it) => it.poll_action().map(Action::Transfer),
            Self::One(it) => it.poll_action(),
        }
    }
}
