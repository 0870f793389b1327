//! One connection's turns, and what they cost.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use baton_protocol::Account;
use baton_runtime::Mutex;
use tokio::sync::oneshot;

use super::{Party, Queues, ReadQueue, TURN_TIME};

/// A new connection may read so often with no turn, which is enough to say whose it is. Accepting has
/// a limit of its own for each round.
const FREE_READS: u8 = 8;

/// A connection is light if its last turn had time for only a request or two, or was several rounds ago.
const BRIEF_TIME_MAX: Duration = Duration::from_micros(80);
const REST_MIN: Duration = Duration::from_millis(20);

const ACCOUNTS_MAX: usize = 4;

/// A connection's place in its thread's [`ReadQueue`]. Clones share it.
#[derive(Clone)]
pub(in crate::http) struct Reader(Arc<Shared>);

struct Shared {
    queue: Arc<ReadQueue>,
    state: Mutex<State>,
}

struct State {
    turn: Turn,
    free_reads: u8,
    has_had_request: bool,
    /// Those of its latest requests, the oldest first.
    accounts: Vec<Account>,
    /// What its tasks have taken since its last turn began.
    cost: Duration,
    /// Likewise, between that turn and the one before.
    cost_before: Duration,
    light_from: Instant,
}

enum Turn {
    None,
    Awaited(Party, oneshot::Receiver<Duration>),
    /// It ends with this poll of the connection's task, at the latest.
    Begun {
        at: Instant,
        length: Duration,
    },
}

impl Reader {
    pub(in crate::http) fn new(queue: Arc<ReadQueue>) -> Self {
        let state = Mutex::new(State {
            turn: Turn::None,
            free_reads: FREE_READS + 1,
            has_had_request: false,
            accounts: Vec::new(),
            cost: Duration::ZERO,
            cost_before: Duration::ZERO,
            light_from: Instant::now() + REST_MIN,
        });
        Self(Arc::new(Shared { queue, state }))
    }

    /// Charges the connection for all the time that one of its tasks takes.
    pub(in crate::http) fn charge<F: Future>(self, task: F) -> impl Future<Output = F::Output> {
        let mut task = Box::pin(task);
        poll_fn(move |context| {
            let began = Instant::now();
            let polled = task.as_mut().poll(context);
            let (now, mut state) = (Instant::now(), self.0.state.lock());
            if let Turn::Begun { at, .. } = state.turn {
                state.turn = Turn::None;
                state.light_from = if now - at < BRIEF_TIME_MAX { now } else { now + REST_MIN };
            }
            state.cost += now - began;
            self.0.queue.spend(now - began);
            polled
        })
    }

    pub(in crate::http) fn note_request(&self, account: Option<Account>) {
        let State { accounts, free_reads, has_had_request, .. } = &mut *self.0.state.lock();
        if mem::replace(has_had_request, true) {
            *free_reads = 0;
        }
        if let Some(account) = account {
            accounts.retain(|it| *it != account);
            if accounts.len() == ACCOUNTS_MAX {
                accounts.remove(0);
            }
            accounts.push(account);
        }
    }

    /// Whether it still reads with no turn.
    pub(in crate::http) fn is_new(&self) -> bool {
        self.0.state.lock().free_reads > 0
    }

    /// It has read enough to say whose it is.
    pub(in crate::http) fn end_free_reads(&self) {
        let free_reads = &mut self.0.state.lock().free_reads;
        *free_reads = (*free_reads).min(1);
    }

    /// Ready if the connection may take a little more from its client. Only its own task may ask.
    pub(in crate::http) fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()> {
        let state = &mut *self.0.state.lock();
        let length = loop {
            match &mut state.turn {
                _ if state.free_reads > 0 => {
                    state.free_reads -= 1;
                    // h2 hands over no request until a read has to wait, and that says whose it is.
                    if state.free_reads == 0 {
                        context.waker().wake_by_ref();
                        return Poll::Pending;
                    }
                    state.light_from = Instant::now() + REST_MIN;
                    return Poll::Ready(());
                }
                Turn::Begun { at, length } if at.elapsed() < *length => return Poll::Ready(()),
                Turn::Begun { at, .. } => {
                    let mut queues = self.0.queue.0.lock();
                    if queues.has_time() {
                        context.waker().wake_by_ref();
                        return Poll::Pending;
                    }
                    // The streams that this turn began have yet to run.
                    let cost = state.cost_before.max(at.elapsed());
                    state.light_from = Instant::now() + REST_MIN;
                    state.join(&mut queues, cost);
                }
                Turn::None => match &mut *self.0.queue.0.lock() {
                    queues if queues.has_time() => break TURN_TIME,
                    queues => state.join(queues, state.cost),
                },
                Turn::Awaited(party, turn) => {
                    let length =
                        ready!(Pin::new(&mut *turn).poll(context)).expect("it keeps the queue");
                    match &mut *self.0.queue.0.lock() {
                        queues if queues.is_overspent() => {
                            *turn = queues.join(*party, state.cost, true)
                        }
                        _ => break length,
                    }
                }
            }
        };
        state.turn = Turn::Begun { at: Instant::now(), length };
        state.cost_before = mem::take(&mut state.cost);
        Poll::Ready(())
    }
}

impl State {
    /// A proxy's connection waits with whichever of its tenants has the shortest line, so that none can
    /// hold up the others by a flood on other connections.
    fn join(&mut self, queues: &mut Queues, cost: Duration) {
        let is_light = self.light_from <= Instant::now();
        let party = |account| Party { account, is_light };
        let parties = self.accounts.iter().rev().map(|&it| party(Some(it)));
        let party = parties.min_by_key(|&it| queues.waiting(it)).unwrap_or(party(None));
        self.turn = Turn::Awaited(party, queues.join(party, cost, false));
    }
}
