//! Shares a thread's time among the connections that have something to be read.
//!
//! All the work that a client causes begins with bytes that it has sent. So a connection reads only in a
//! [turn](Reader), and a round of the run queue has turns for only [`ROUND_TIME`]. A cancel then finds the
//! run queue short, whatever routes or frames a flood uses, and however many connections.
//!
//! Tenants share the turns by weight, by self-clocked fair queueing (Golestani). All connections that have
//! shown no key count as one tenant. As in FQ-CoDel, a tenant that asks for little goes first. Nobody waits
//! while the round has time left.

mod reader;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::Account;
use baton_runtime::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::task::yield_now;

pub(super) use self::reader::Reader;

/// A cancel on a new connection takes about ten rounds.
const ROUND_TIME: Duration = Duration::from_millis(3);

/// Enough for a hundred requests' heads, or a few hundred KB of their bodies.
pub(super) const TURN_TIME: Duration = Duration::from_micros(250);

/// A tenant with few connections has longer turns, or it could not use its share of a round.
const TURN_TIME_MAX: Duration = Duration::from_millis(1);

/// One thread's.
#[derive(Default)]
pub(super) struct ReadQueue(Mutex<Queues>);

#[derive(Default)]
struct Queues {
    /// None is empty. Tenants are keyed hashes, so no client can make them collide.
    by_party: FxHashMap<Party, VecDeque<Waiter>>,
    /// Parties that have just begun to wait, with a light connection. They have up to half of a round.
    express: VecDeque<Party>,
    /// The rest, by the virtual time of each one's next turn, and then by arrival.
    order: BTreeMap<(Duration, u64), Party>,
    virtual_time: Duration,
    arrivals: u64,
    /// By connections' tasks, in this round.
    spent: Duration,
    /// A task is counting rounds. It ends when they are far from full.
    is_dealing: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Party {
    account: Option<Account>,
    /// Connections that ask for little wait apart, so a health check is not behind a flood of pings.
    is_light: bool,
}

struct Waiter {
    /// What its last turn cost, with all that followed from it. The next is expected to cost as much.
    cost: Duration,
    /// For the length of its turn.
    turn: oneshot::Sender<Duration>,
}

impl ReadQueue {
    fn spend(self: &Arc<Self>, time: Duration) {
        let mut queues = self.0.lock();
        queues.spent += time;
        if queues.spent > ROUND_TIME / 2 && !queues.is_dealing {
            queues.is_dealing = true;
            tokio::spawn(self.clone().deal());
        }
    }

    async fn deal(self: Arc<Self>) {
        while self.0.lock().begin_round() {
            yield_now().await;
        }
    }
}

impl Queues {
    fn has_time(&self) -> bool {
        self.by_party.is_empty() && self.spent < ROUND_TIME
    }

    /// Whether the turns that were given have cost far more than was expected.
    fn is_overspent(&self) -> bool {
        self.spent > 2 * ROUND_TIME
    }

    fn waiting(&self, party: Party) -> usize {
        self.by_party.get(&party).map_or(0, VecDeque::len)
    }

    /// One that `was_due` has been given a turn that it could not use, and keeps its place.
    fn join(&mut self, party: Party, cost: Duration, was_due: bool) -> oneshot::Receiver<Duration> {
        // Any more may be a pause of the whole thread.
        let cost = cost.min(TURN_TIME_MAX);
        match self.waiting(party) {
            0 if party.is_light || was_due => self.express.push_back(party),
            0 => self.schedule(party, cost.min(TURN_TIME)),
            _ => {}
        }
        let ((turn, receiver), waiters) =
            (oneshot::channel(), self.by_party.entry(party).or_default());
        waiters.insert(if was_due { 0 } else { waiters.len() }, Waiter { cost, turn });
        receiver
    }

    fn schedule(&mut self, party: Party, cost: Duration) {
        let weight = party.account.map(|it| it.weight).unwrap_or_default().get();
        self.arrivals += 1;
        self.order.insert((self.virtual_time + cost / weight.into(), self.arrivals), party);
    }

    fn pop(&mut self, given: Duration) -> Option<Party> {
        if (given >= ROUND_TIME / 2 || self.express.is_empty())
            && let Some(((time, _), party)) = self.order.pop_first()
        {
            self.virtual_time = time;
            return Some(party);
        }
        self.express.pop_front()
    }

    /// Gives out a round's turns, and says whether another round is needed.
    fn begin_round(&mut self) -> bool {
        (self.spent, self.is_dealing) = (Duration::ZERO, !self.by_party.is_empty());
        let (mut given, parties) = (Duration::ZERO, self.by_party.len());
        while given < ROUND_TIME
            && let Some(party) = self.pop(given)
        {
            let waiters = self.by_party.get_mut(&party).expect("it is in the order");
            let share = ROUND_TIME / parties as u32 / waiters.len() as u32;
            let Waiter { cost, turn } = waiters.pop_front().expect("none is empty");
            if turn.send(share.clamp(TURN_TIME, TURN_TIME_MAX)).is_ok() {
                given += cost;
            }
            match waiters.front().map(|it| it.cost) {
                Some(cost) => self.schedule(party, cost),
                None => drop(self.by_party.remove(&party)),
            }
        }
        self.is_dealing
    }
}
