//! Runs connections in short turns, fairly, on as few threads as will do.
//!
//! Tokio watches the sockets and timers, on the thread that also has the links to the workers. While
//! everything fits on that thread, connections run there too, and a token wakes nobody. Past that
//! they move to helper threads, and one more helper is woken whenever work has been waiting for a few milliseconds.
//!
//! Tokio's own scheduler is first come, first served, so a client could buy time with connections.

mod fair_queue;
mod task;

use std::cell::Cell;
use std::num::NonZero;
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, ptr};

use baton_runtime::Mutex;
use smallvec::SmallVec;
use tokio::runtime::{Handle, RuntimeMetrics};
use tokio::sync::Notify;
use tokio::task::{coop, yield_now};

use self::fair_queue::{FairQueue, Lane, Usage};
pub(crate) use self::task::Task;
use crate::Payer;

/// A task should return once it has run for this long: see [`poll_turn`].
const TURN: Duration = Duration::from_micros(500);
const SHORT_TURN: Duration = Duration::from_micros(100);

/// So many writers take their turns together, so that their cache misses overlap.
const WRITERS_IN_A_BATCH: usize = 8;

/// A longer turn was probably preempted, which is not its payer's doing.
const CHARGE_MAX: Duration = Duration::from_millis(2);

/// How long the links wait for connections.
const SLICE: Duration = Duration::from_millis(1);

/// With more new connections waiting than a slice can read, the links wait longer.
const NEWCOMERS_IN_A_SLICE: usize = 16;
const LONG_SLICE: Duration = Duration::from_millis(5);

/// How long connections wait before one more helper is woken. One decode step's writes take less, and
/// are cheaper on one core.
const WAIT_MAX: Duration = Duration::from_millis(5);

/// The load is light while links and connections together take this part of one thread.
const LIGHT_LOAD_MAX: f32 = 0.8;
const LOAD_WINDOW: Duration = Duration::from_millis(200);

thread_local! {
    static TURN_ENDS_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    static MAY_READ: Cell<bool> = const { Cell::new(true) };
    /// Not in a tenant's other lanes, where every socket that had room again would take a whole turn.
    static MAY_DO_BULK: Cell<bool> = const { Cell::new(true) };
    /// The data of the running task's waker.
    static RUNNING: Cell<*const ()> = const { Cell::new(ptr::null()) };
    static HAS_BULK_LEFT: Cell<bool> = const { Cell::new(false) };
}

/// Ready while the turn lasts. After that the task goes to the back of its queue.
pub(crate) fn poll_turn(context: &Context<'_>) -> Poll<()> {
    if is_turn_over() {
        context.waker().wake_by_ref();
        return Poll::Pending;
    }
    Poll::Ready(())
}

/// The same, between the pieces of an answer. A task that has only that answer waits for the rest in
/// [`Lane::Bulk`], asleep, so that a failure can wake it sooner. An HTTP/2 stream has a waker of its
/// own, and its connection has others to serve.
pub(crate) fn poll_bulk_turn(context: &Context<'_>) -> Poll<()> {
    if context.waker().data() != RUNNING.get() {
        return poll_turn(context);
    }
    if !MAY_DO_BULK.get() || is_turn_over() {
        HAS_BULK_LEFT.set(true);
        return Poll::Pending;
    }
    Poll::Ready(())
}

fn is_turn_over() -> bool {
    TURN_ENDS_AT.get().is_some_and(|end| Instant::now() >= end)
}

/// If not, the running task should wake itself, and read in its next turn.
pub(crate) fn may_read() -> bool {
    MAY_READ.get()
}

pub(crate) struct Scheduler {
    state: Mutex<State>,
    started: Instant,
    has_helpers: bool,
    runtime: RuntimeMetrics,
    /// Wakes the task that takes turns on the links' thread.
    home: Notify,
}

struct State {
    queue: FairQueue<Arc<Task>>,
    /// Threads that will look at the queue before they sleep.
    awake: usize,
    is_home_awake: bool,
    /// A stack, so that the same few stay warm.
    asleep: Vec<Thread>,
    /// Since the queue was last empty, or a helper was last woken.
    waiting_since: Duration,
    window_began: Duration,
    /// All the time that helpers have worked.
    helped: Duration,
    busy_before_window: Duration,
    is_light: bool,
}

impl Scheduler {
    /// `threads` counts this one.
    pub(crate) fn start(threads: NonZero<usize>) -> io::Result<Arc<Self>> {
        let state = State {
            queue: FairQueue::new(),
            awake: 0,
            is_home_awake: false,
            asleep: Vec::new(),
            waiting_since: Duration::ZERO,
            window_began: Duration::ZERO,
            helped: Duration::ZERO,
            busy_before_window: Duration::ZERO,
            is_light: true,
        };
        let scheduler = Arc::new(Self {
            state: Mutex::new(state),
            started: Instant::now(),
            has_helpers: threads.get() > 1,
            runtime: Handle::current().metrics(),
            home: Notify::new(),
        });
        for _ in 1..threads.get() {
            let (scheduler, runtime) = (scheduler.clone(), Handle::current());
            thread::Builder::new().name("connections".into()).spawn(move || {
                let _in_runtime = runtime.enter();
                scheduler.help();
            })?;
        }
        tokio::spawn(coop::unconstrained(scheduler.clone().run_at_home()));
        Ok(scheduler)
    }

    /// Whether this payer's connections have been waiting too long for their turns.
    pub(crate) fn is_behind(&self, payer: Payer) -> bool {
        let (state, now) = (self.state.lock(), self.now());
        state.queue.is_behind(now, payer) || state.queue.is_behind(now, Payer::Writers)
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn enqueue(&self, now: Duration, payer: Payer, is_writer: bool, usage: Usage, task: Arc<Task>) {
        let state = &mut *self.state.lock();
        if state.queue.is_empty() {
            state.waiting_since = now;
        }
        let payer =
            if is_writer { state.queue.quicker_for_writer(payer, usage.lane) } else { payer };
        state.queue.push(now, payer, usage, task);
        self.wake_thread(state, now);
    }

    /// Wakes a thread if none is awake, or if those that are cannot keep up.
    fn wake_thread(&self, state: &mut State, now: Duration) {
        if state.queue.is_empty() || (state.awake > 0 && now < state.waiting_since + WAIT_MAX) {
            return;
        }
        state.waiting_since = now;
        if state.is_light && !state.is_home_awake {
            (state.is_home_awake, state.awake) = (true, state.awake + 1);
            self.home.notify_one();
        } else if let Some(helper) = state.asleep.pop() {
            state.awake += 1;
            helper.unpark();
        }
    }

    async fn run_at_home(self: Arc<Self>) {
        loop {
            self.home.notified().await;
            while self.run_slice() {
                yield_now().await;
            }
        }
    }

    /// Returns whether there is more to do on this thread.
    fn run_slice(self: &Arc<Self>) -> bool {
        let (mut state, mut now) = (self.state.lock(), self.now());
        let has_newcomers = state.queue.waiting(Payer::Newcomers) > NEWCOMERS_IN_A_SLICE;
        let until = now + if has_newcomers { LONG_SLICE } else { SLICE };
        while state.is_light && !state.queue.is_empty() {
            if now >= until {
                return true;
            }
            (state, now) = self.take_turn(state, now);
        }
        (state.is_home_awake, state.awake) = (false, state.awake - 1);
        self.wake_thread(&mut state, now);
        false
    }

    fn help(self: &Arc<Self>) {
        let (me, mut state) = (thread::current(), self.state.lock());
        state.awake += 1;
        loop {
            let mut now = self.now();
            while !state.queue.is_empty() {
                let began = now;
                (state, now) = self.take_turn(state, began);
                state.helped += now - began;
            }
            state.awake -= 1;
            state.asleep.push(me.clone());
            while state.asleep.iter().any(|helper| helper.id() == me.id()) {
                drop(state);
                thread::park();
                state = self.state.lock();
            }
        }
    }

    /// Runs the next task, or the next few writers, and returns the time.
    fn take_turn<'a>(
        self: &'a Arc<Self>,
        mut state: MutexGuard<'a, State>,
        began: Duration,
    ) -> (MutexGuard<'a, State>, Duration) {
        let Some(payer) = state.queue.next_payer() else { return (state, began) };
        let count = if payer == Payer::Writers { state.queue.waiting(payer) } else { 1 };
        let batch: SmallVec<[_; WRITERS_IN_A_BATCH]> = (0..count.min(WRITERS_IN_A_BATCH))
            .filter_map(|_| Some(state.queue.pop(began)?.1))
            .collect();
        drop(state);
        let lane = batch[0].0.lane;

        let turn = if matches!(payer, Payer::Tenant(_)) { TURN } else { SHORT_TURN };
        MAY_READ.set(payer != Payer::Writers);
        MAY_DO_BULK.set(payer == Payer::Writers || lane == Lane::Bulk);
        Task::prefetch(batch.iter().map(|(_, task)| &**task));
        let now = batch.into_iter().fold(began, |began, (usage, task)| {
            TURN_ENDS_AT.set(Some(self.started + began + turn));
            task.run(payer, began, usage)
        });

        let mut state = self.state.lock();
        let cost = (now - began).min(CHARGE_MAX);
        if let Some(pause) = state.queue.charge(now, payer, lane, cost) {
            tokio::spawn(self.clone().resume_strangers(pause));
        }
        let window = now.saturating_sub(state.window_began);
        if window >= LOAD_WINDOW {
            let busy = state.helped + self.runtime.worker_total_busy_duration(0);
            let load = (busy - state.busy_before_window).div_duration_f32(window);
            state.is_light = load <= LIGHT_LOAD_MAX || !self.has_helpers;
            (state.window_began, state.busy_before_window) = (now, busy);
        }
        self.wake_thread(&mut state, now);
        (state, now)
    }

    async fn resume_strangers(self: Arc<Self>, pause: Duration) {
        tokio::time::sleep(pause).await;
        let (state, now) = (&mut *self.state.lock(), self.now());
        state.queue.resume_strangers();
        self.wake_thread(state, now);
    }
}
