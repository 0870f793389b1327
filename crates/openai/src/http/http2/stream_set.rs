//! The streams of one connection, each polled only when it has been woken.
//!
//! This is `FuturesUnordered`, except that it keeps to the turn, and that the connection itself has
//! a place in the queue. So the first token of a step schedules a write, which comes after the last.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker, ready};

use baton_runtime::{Mutex, prefetch};

use super::stream::Stream;
use crate::Model;
use crate::scheduler::poll_turn;

const CONNECTION: usize = 0;

/// The connection is polled at least this often, so that a cancel is read during a long batch.
const POLLS_BETWEEN_WRITES_MAX: usize = 256;

/// Frames are encoded after so many streams, so the same few buffers are used again while they are warm.
const POLLS_BETWEEN_ENCODINGS: usize = 8;

/// So many streams' memory fits in the processor's nearest cache.
const PREFETCHED_MAX: usize = 32;

/// Each stream comes with a `T`, which is given back when it ends.
pub(super) struct StreamSet<T> {
    slots: Vec<Slot<T>>,
    vacant: Vec<usize>,
    /// Taken from `woken` in one go.
    batch: VecDeque<usize>,
    /// How many at its front.
    prefetched: usize,
    polls_since_write: usize,
    woken: Arc<Mutex<Woken>>,
}

struct Slot<T> {
    bell: Arc<SlotWaker>,
    waker: Waker,
    stream: Option<(Stream, T)>,
}

#[derive(Default)]
struct Woken {
    slots: VecDeque<usize>,
    /// None while the task is awake.
    task: Option<Waker>,
}

struct SlotWaker {
    slot: usize,
    is_queued: AtomicBool,
    woken: Arc<Mutex<Woken>>,
}

impl<T> StreamSet<T> {
    pub(super) fn new() -> Self {
        let (slots, vacant, batch, prefetched, polls_since_write, woken) = Default::default();
        let mut set = Self { slots, vacant, batch, prefetched, polls_since_write, woken };
        set.add_slot();
        set.slots[CONNECTION].waker.wake_by_ref();
        set
    }

    pub(super) fn len(&self) -> usize {
        self.slots.len() - self.vacant.len() - 1
    }

    pub(super) fn connection_waker(&self) -> Waker {
        self.slots[CONNECTION].waker.clone()
    }

    pub(super) fn spawn(&mut self, stream: Stream, with: T) {
        let index = self.vacant.pop().unwrap_or_else(|| self.add_slot());
        self.slots[index].stream = Some((stream, with));
        self.slots[index].waker.wake_by_ref();
    }

    /// Runs streams until the connection should be polled. `encode` empties h2's queue of frames.
    pub(super) fn poll(
        &mut self,
        context: &Context<'_>,
        model: &Model,
        mut encode: impl FnMut(),
        ended: &mut Vec<T>,
    ) -> Poll<()> {
        while self.polls_since_write < POLLS_BETWEEN_WRITES_MAX {
            if self.batch.is_empty() {
                let mut woken = self.woken.lock();
                if woken.slots.is_empty() {
                    woken.task = Some(context.waker().clone());
                    return Poll::Pending;
                }
                mem::swap(&mut self.batch, &mut woken.slots);
            }
            ready!(poll_turn(context));
            if self.prefetched == 0 {
                self.prefetch(model);
            }
            self.prefetched -= 1;
            let index = self.batch.pop_front().expect("it was just filled");
            let Slot { bell, waker, stream } = &mut self.slots[index];
            bell.is_queued.swap(false, AcqRel);
            if index == CONNECTION {
                break;
            }
            self.polls_since_write += 1;
            let context = &mut Context::from_waker(waker);
            if let Some((_, with)) = stream.take_if(|(it, _)| it.poll(context).is_ready()) {
                ended.push(with);
                self.vacant.push(index);
            }
            if self.polls_since_write.is_multiple_of(POLLS_BETWEEN_ENCODINGS) {
                encode();
            }
        }
        self.polls_since_write = 0;
        Poll::Ready(())
    }

    fn prefetch(&mut self, model: &Model) {
        self.prefetched = self.batch.len().min(PREFETCHED_MAX);
        let slots = self.batch.range(..self.prefetched).map(|&index| &self.slots[index]);
        slots.clone().for_each(prefetch);
        slots.clone().for_each(|slot| prefetch(&*slot.bell));
        Stream::prefetch(slots.filter_map(|slot| Some(&slot.stream.as_ref()?.0)), model);
    }

    fn add_slot(&mut self) -> usize {
        let (slot, woken) = (self.slots.len(), self.woken.clone());
        let bell = Arc::new(SlotWaker { slot, is_queued: AtomicBool::new(false), woken });
        self.slots.push(Slot { waker: bell.clone().into(), bell, stream: None });
        slot
    }
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, AcqRel) {
            let mut woken = self.woken.lock();
            woken.slots.push_back(self.slot);
            if let Some(task) = woken.task.take() {
                drop(woken);
                task.wake();
            }
        }
    }
}
