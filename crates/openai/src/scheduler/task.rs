//! A future, and who pays for its turns.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use baton_gateway::shell::Preview;
use baton_runtime::{Mutex, prefetch};

use super::{CHARGE_MAX, HAS_BULK_LEFT, Lane, RUNNING, Scheduler, Usage, may_read};
use crate::{Model, Payer};

/// A task that has not run for this long is quiet.
const QUIET_AFTER: Duration = Duration::from_millis(10);

/// Enough for a TLS handshake and a request's head.
const NEWCOMERS_TURNS_MAX: u32 = 16;

/// A connection that has just shown its key takes this many turns as a writer. That is enough to hand
/// in a body that came with its head, and to write a refusal, so `busy` skips its tenant's backlog.
const OPENING_TURNS: u32 = 4;

type BoxFuture = Pin<Box<dyn Future<Output = Option<()>> + Send>>;

pub(crate) struct Task {
    scheduler: Arc<Scheduler>,
    status: Mutex<Status>,
    future: Mutex<Option<BoxFuture>>,
    /// Where its next token will be, if it has only one stream.
    mailbox: Mutex<Option<(Preview, Arc<Model>)>>,
}

struct Status {
    state: State,
    payer: Payer,
    /// Since it began, or showed a key.
    turns: u32,
    ran_at: Duration,
    virtual_time: Duration,
    skips_opening_lane: bool,
    /// It keeps its place there, whatever other turns it has meanwhile.
    is_in_bulk_lane: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Asleep,
    Queued,
    Running { was_woken: bool },
    Ended,
}

impl Status {
    fn usage(&self, was_quiet: bool) -> Usage {
        let may_be_flood = !self.skips_opening_lane && !self.is_in_bulk_lane;
        let lane = match self.payer {
            Payer::Tenant(_) if self.turns < OPENING_TURNS && may_be_flood => Lane::Opening,
            _ if was_quiet => Lane::Quiet,
            _ => Lane::Busy,
        };
        Usage { lane, virtual_time: self.virtual_time }
    }

    fn is_writer(&self, was_quiet: bool) -> bool {
        (was_quiet || self.turns < OPENING_TURNS) && matches!(self.payer, Payer::Tenant(_))
    }
}

impl Task {
    /// It does nothing until it is started.
    pub(crate) fn new(scheduler: Arc<Scheduler>, payer: Payer) -> Arc<Self> {
        let (turns, ran_at, virtual_time, skips_opening_lane, is_in_bulk_lane) = Default::default();
        let status = Status {
            state: State::Asleep,
            payer,
            turns,
            ran_at,
            virtual_time,
            skips_opening_lane,
            is_in_bulk_lane,
        };
        let (future, mailbox) = Default::default();
        Arc::new(Self { scheduler, status: Mutex::new(status), future, mailbox })
    }

    pub(crate) fn start(
        self: &Arc<Self>,
        future: impl Future<Output = Option<()>> + Send + 'static,
    ) {
        *self.future.lock() = Some(Box::pin(future));
        if self.status.lock().state == State::Ended {
            return self.abort();
        }
        self.wake_by_ref();
    }

    /// Starts another task, with the same payer.
    pub(crate) fn spawn(&self, future: impl Future<Output = Option<()>> + Send + 'static) {
        Self::new(self.scheduler.clone(), self.payer()).start(future);
    }

    pub(crate) fn payer(&self) -> Payer {
        self.status.lock().payer
    }

    pub(crate) fn set_payer(&self, payer: Payer) {
        self.status.lock().payer = payer;
    }

    /// Its first turns will not wait behind its tenant's other new connections.
    pub(crate) fn skip_opening_lane(&self) {
        self.status.lock().skips_opening_lane = true;
    }

    /// Gives up the rest of this turn, and has the next among the strangers.
    pub(crate) async fn wait_as_stranger(&self) {
        self.set_payer(Payer::Strangers);
        let mut has_yielded = false;
        poll_fn(|context| {
            if mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    pub(crate) fn is_behind(&self) -> bool {
        self.scheduler.is_behind(self.payer())
    }

    /// Drops the future now, or at the end of its turn if it is running.
    pub(crate) fn abort(&self) {
        let state = mem::replace(&mut self.status.lock().state, State::Ended);
        if !matches!(state, State::Running { .. }) {
            self.let_go();
        }
    }

    /// Both of these hold its waker, and so would keep it alive.
    fn let_go(&self) {
        *self.future.lock() = None;
        *self.mailbox.lock() = None;
    }

    /// Has that mailbox prefetched before each turn.
    pub(crate) fn expect_tokens(&self, mailbox: Option<&Preview>, model: &Arc<Model>) {
        *self.mailbox.lock() = mailbox.map(|mailbox| (mailbox.clone(), model.clone()));
    }

    /// Each loop's cache misses overlap, and the next follows the pointers that it has loaded.
    pub(super) fn prefetch<'a>(tasks: impl Iterator<Item = &'a Self> + Clone) {
        tasks.clone().for_each(prefetch);
        for task in tasks.clone() {
            if let Some(Some(future)) = task.future.try_lock().as_deref() {
                prefetch(&**future);
            }
            if let Some((mailbox, _)) = &*task.mailbox.lock() {
                mailbox.prefetch();
            }
        }
        for task in tasks {
            if let Some((mailbox, model)) = &*task.mailbox.lock() {
                model.prefetch_text(mailbox);
            }
        }
    }

    /// Gives it a turn at `payer`'s cost, and returns the time afterwards.
    pub(super) fn run(
        self: Arc<Self>,
        payer: Payer,
        began: Duration,
        Usage { lane, virtual_time }: Usage,
    ) -> Duration {
        let mut status = self.status.lock();
        status.is_in_bulk_lane &= lane != Lane::Bulk;
        // Otherwise it has ended, or was woken while it waited in the bulk lane and has another turn.
        if status.state != if lane == Lane::Bulk { State::Asleep } else { State::Queued } {
            return self.scheduler.now();
        }
        status.state = State::Running { was_woken: false };
        drop(status);
        let waker = Waker::from(self.clone());
        RUNNING.set(waker.data());
        let poll = |future: &mut BoxFuture| future.as_mut().poll(&mut Context::from_waker(&waker));
        let has_ended = self.future.lock().as_mut().is_some_and(|future| poll(future).is_ready());

        let (mut status, now) = (self.status.lock(), self.scheduler.now());
        (status.ran_at, status.turns) = (now, status.turns.saturating_add(1));
        status.virtual_time = virtual_time + (now - began).min(CHARGE_MAX);
        if let (Payer::Newcomers | Payer::Strangers, Payer::Tenant(_)) = (payer, status.payer) {
            status.turns = 0;
        }
        if status.payer == Payer::Newcomers && status.turns >= NEWCOMERS_TURNS_MAX {
            status.payer = Payer::Strangers;
        }
        let has_bulk_left = HAS_BULK_LEFT.take();
        match status.state {
            State::Running { was_woken: false } if !has_ended => {
                status.state = State::Asleep;
                if has_bulk_left && !mem::replace(&mut status.is_in_bulk_lane, true) {
                    let usage = Usage { lane: Lane::Bulk, virtual_time: status.virtual_time };
                    self.scheduler.enqueue(now, status.payer, false, usage, self.clone());
                }
            }
            State::Running { was_woken: true } if !has_ended => {
                status.state = State::Queued;
                // A turn in which it could only write does not make it busy.
                let usage = status.usage(!may_read());
                self.scheduler.enqueue(
                    now,
                    status.payer,
                    status.is_writer(false),
                    usage,
                    self.clone(),
                );
            }
            _ => {
                status.state = State::Ended;
                drop(status);
                self.let_go();
            }
        }
        now
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut status = self.status.lock();
        match status.state {
            State::Asleep => {
                status.state = State::Queued;
                let now = self.scheduler.now();
                let was_quiet = status.turns == 0 || now >= status.ran_at + QUIET_AFTER;
                let usage = status.usage(was_quiet);
                let (payer, is_writer) = (status.payer, status.is_writer(was_quiet));
                drop(status);
                self.scheduler.enqueue(now, payer, is_writer, usage, self.clone());
            }
            State::Running { .. } => status.state = State::Running { was_woken: true },
            State::Queued | State::Ended => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use baton_protocol::Tenant;
    use tokio::sync::mpsc;

    use super::*;
    use crate::scheduler::poll_bulk_turn;

    #[tokio::test]
    async fn a_wake_up_does_not_wait_behind_its_own_tenants_long_answers() {
        const ANSWERS: usize = 100;
        let scheduler = Scheduler::start(NonZero::<usize>::MIN).unwrap();
        let (report, mut turns) = mpsc::channel(ANSWERS);
        let tasks = Vec::from_iter((0..ANSWERS).map(|number| {
            let task = Task::new(scheduler.clone(), Payer::Tenant(Tenant([1; 16])));
            let report = report.clone();
            task.start(poll_fn(move |context| {
                _ = report.try_send(number);
                while poll_bulk_turn(context).is_ready() {}
                Poll::Pending
            }));
            task
        }));
        let mut turns_until = async |number| {
            let mut count = 0;
            while turns.recv().await != Some(number) {
                count += 1;
            }
            count
        };
        turns_until(0).await;
        turns_until(0).await;
        tasks[0].wake_by_ref();
        assert!(turns_until(0).await < ANSWERS / 2);
        // It has kept its one place in the round.
        turns_until(0).await;
        assert_eq!(turns_until(0).await, ANSWERS - 1);
        tasks.iter().for_each(|task| task.abort());
    }

    #[tokio::test]
    async fn a_cancel_does_not_wait_behind_its_own_tenants_new_connections() {
        const FLOOD: usize = 100;
        let scheduler = Scheduler::start(NonZero::<usize>::MIN).unwrap();
        let (report, mut turns) = mpsc::channel(FLOOD + 1);
        for is_cancel in [false; FLOOD].into_iter().chain([true]) {
            let task = Task::new(scheduler.clone(), Payer::Tenant(Tenant([1; 16])));
            if is_cancel {
                task.skip_opening_lane();
            }
            let report = report.clone();
            task.start(async move { report.try_send(is_cancel).ok() });
        }
        for _ in 0..FLOOD / 2 {
            if turns.recv().await == Some(true) {
                return;
            }
        }
        panic!("it waited for the flood");
    }

    #[tokio::test]
    async fn a_new_connections_reply_does_not_wait_for_its_tenants_turn() {
        let scheduler = Scheduler::start(NonZero::<usize>::MIN).unwrap();
        for is_woken_while_running in [true, false] {
            let task = Task::new(scheduler.clone(), Payer::Newcomers);
            let (this, (report, mut turns)) = (task.clone(), mpsc::channel(2));
            task.start(poll_fn(move |context| {
                if is_woken_while_running && this.payer() == Payer::Newcomers {
                    context.waker().wake_by_ref();
                }
                this.set_payer(Payer::Tenant(Tenant([1; 16])));
                _ = report.try_send(may_read());
                Poll::Pending
            }));
            assert_eq!(turns.recv().await, Some(true));
            task.wake_by_ref();
            // Only a writer's turn may not read.
            assert_eq!(turns.recv().await, Some(false));
            task.abort();
        }
    }
}
