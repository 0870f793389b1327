//! Two ways to make sure that no more writes get in under a key.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_pool::{Key, Page};
use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};

use crate::verbs::{Epoch, Sender};
use crate::wire::Write;

/// How long the drain fence waits for a sender's last write.
const SENDER_TIMEOUT: Duration = Duration::from_secs(1);

/// A key is *barred* once [`Fence::admits`] will never again be true for a write under it.
pub(crate) trait Fence: Send {
    fn bind(&mut self, key: Key, sender: Sender) -> Epoch;

    /// `bound` is the page that is bound at the write's key and position, unless the key is barred.
    fn admits(&self, write: &Write, bound: Option<Page>) -> bool;

    /// Starts barring a key. True if it is barred now.
    fn close(&mut self, now: Duration, key: Key) -> bool;

    /// The sender's last write has gone by. True if that bars the key.
    fn sender_finished(&mut self, _key: Key) -> bool {
        false
    }

    /// The keys that the fence has barred because their senders timed out.
    fn tick(&mut self, _now: Duration) -> Vec<Key> {
        Vec::new()
    }

    fn wake_at(&self) -> Option<Duration> {
        None
    }
}

/// For NICs with a key for each transfer. Closing one concerns nobody else, and needs no sender.
struct Revoke;

impl Fence for Revoke {
    fn bind(&mut self, _: Key, _: Sender) -> Epoch {
        Epoch::NONE
    }

    fn admits(&self, write: &Write, bound: Option<Page>) -> bool {
        bound == Some(write.page)
    }

    fn close(&mut self, _: Duration, _: Key) -> bool {
        true
    }
}

/// For NICs that can check only the connection. A ticket is barred when its sender's last write has
/// gone by or, if the sender stays silent, when its whole epoch is closed, innocent tickets and all.
#[derive(Default)]
struct Drain {
    open: BTreeMap<Epoch, Sender>,
    tickets: BTreeMap<Key, Draining>,
}

struct Draining {
    epoch: Epoch,
    sender_finished: bool,
    /// Set once the ticket is being closed.
    close_epoch_at: Option<Duration>,
}

impl Drain {
    /// True if the key is now barred: it is being closed, and its sender has finished.
    fn update(&mut self, key: Key, change: impl FnOnce(&mut Draining)) -> bool {
        let Some(ticket) = self.tickets.get_mut(&key) else { return false };
        change(ticket);
        let barred = ticket.sender_finished && ticket.close_epoch_at.is_some();
        if barred {
            self.tickets.remove(&key);
        }
        barred
    }
}

impl Fence for Drain {
    fn bind(&mut self, key: Key, sender: Sender) -> Epoch {
        let current = self.open.iter().find_map(|(&epoch, &of)| (of == sender).then_some(epoch));
        // Named after its first ticket's random key. A counter would start again in the NIC that
        // replaces this one, and so reopen epochs that writes are still on their way to.
        let epoch = current.unwrap_or(Epoch((u128::from_le_bytes(key.0) as u64).max(1)));
        self.open.insert(epoch, sender);
        self.tickets.insert(key, Draining { epoch, sender_finished: false, close_epoch_at: None });
        epoch
    }

    fn admits(&self, write: &Write, _: Option<Page>) -> bool {
        self.open.contains_key(&write.epoch)
    }

    fn close(&mut self, now: Duration, key: Key) -> bool {
        self.update(key, |ticket| _ = ticket.close_epoch_at.get_or_insert(now + SENDER_TIMEOUT))
    }

    fn sender_finished(&mut self, key: Key) -> bool {
        self.update(key, |ticket| ticket.sender_finished = true)
    }

    fn tick(&mut self, now: Duration) -> Vec<Key> {
        for ticket in self.tickets.values() {
            if ticket.close_epoch_at.is_some_and(|at| at <= now) {
                self.open.remove(&ticket.epoch);
            }
        }
        let closed =
            self.tickets.extract_if(.., |_, ticket| !self.open.contains_key(&ticket.epoch));
        closed.map(|(key, _)| key).collect()
    }

    fn wake_at(&self) -> Option<Duration> {
        self.tickets.values().filter_map(|ticket| ticket.close_epoch_at).min()
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Display, EnumString,
)]
#[strum(serialize_all = "lowercase", parse_err_ty = String, parse_err_fn = no_such_fence)]
pub enum FenceKind {
    #[default]
    Revoke,
    Drain,
}

impl FenceKind {
    pub(crate) fn build(self) -> Box<dyn Fence> {
        match self {
            Self::Revoke => Box::new(Revoke),
            Self::Drain => Box::<Drain>::default(),
        }
    }
}

fn no_such_fence(_: &str) -> String {
    "must be `revoke` or `drain`".into()
}
