//! Prompts that are waiting for a pass, or for the link, earliest deadline first.
//!
//! A long prompt has a later deadline, so short ones slip in between its chunks. The same order
//! tells admission exactly whether one more prompt would make any other late.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Account, Owner, PerClass};

/// What a tenant over its share must leave for the others.
pub(super) const SLACK: Duration = Duration::from_millis(100);

/// A prompt keeps this much time in hand when it lets another go first.
const OVERTAKING_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub struct Waiting {
    pub due_at: Duration,
    pub owner: Owner,
    pub account: Account,
    /// What no pass has taken yet.
    pub work: Duration,
    /// The latest that it can be done, if its client is not to be failed.
    pub last_due_at: Duration,
    /// When its gateway fails it, however well its passes are going. A stream only pauses.
    pub fails_at: Option<Duration>,
    /// Its `due_at` has been moved to `last_due_at`, as a rule because its tenant is a heavy hitter.
    pub is_postponed: bool,
    /// Even that was not enough. It has lost its deadline, and goes behind all the others.
    pub is_deferred: bool,
    /// It is a stream in mid-answer.
    pub is_running: bool,
    /// It is a new request or batch work, so long that postponing it makes no time for others, and its
    /// first token may overrun its limit. No other is deferred, since it would then be failed.
    pub may_be_deferred: bool,
}

#[derive(Default)]
pub struct Queue {
    timely: BTreeMap<(Duration, Owner), Waiting>,
    timely_work: PerClass<Duration>,
    deferred: BTreeMap<(Duration, Owner), Waiting>,
    /// Those of either kind whose deadline is not the one that they came with.
    postponed: BTreeMap<Owner, Waiting>,
}

/// When the machine could start on the queue, and how fast it would go.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub starts_at: Duration,
    pub pace: f64,
    /// The best that a long prompt can hope for, with the machine to itself.
    pub best_pace: f64,
    /// It has only the time between its steps.
    pub is_lending: bool,
}

impl Waiting {
    fn can_be_postponed(&self) -> bool {
        self.due_at < self.last_due_at
    }

    pub(super) fn can_give_way(&self) -> bool {
        self.can_be_postponed() || self.may_be_deferred
    }
}

impl Forecast {
    pub fn done_at(self, work: Duration) -> Duration {
        self.starts_at + work.mul_f64(self.pace)
    }

    /// Whether the prompt would pass its limit, even with only that much work ahead of it.
    pub fn must_fail(self, prompt: &Waiting, work_ahead: Duration) -> bool {
        let done_at = Self { pace: self.best_pace, ..self }.done_at(work_ahead + prompt.work);
        prompt.fails_at.is_some_and(|fails_at| done_at > fails_at)
    }

    /// How long from `now` until the interactive prompts are done, and how much longer the batch ones take.
    pub fn time_for(self, now: Duration, queue: &Queue) -> PerClass<Duration> {
        let PerClass { interactive, batch } = queue.work_ahead();
        PerClass { interactive: self.done_at(interactive) - now, batch: batch.mul_f64(self.pace) }
    }
}

impl Queue {
    pub fn push(&mut self, waiting: Waiting) {
        let place = (waiting.due_at, waiting.owner);
        if waiting.is_postponed {
            self.postponed.insert(waiting.owner, waiting);
        }
        if waiting.is_deferred {
            self.deferred.insert(place, waiting);
        } else {
            self.timely.insert(place, waiting);
            self.timely_work[waiting.account.class] += waiting.work;
        }
    }

    /// In the order in which they are to run. An interactive prompt goes before batch prompts that are
    /// due sooner, if they can well afford to wait for it.
    pub fn in_turn(&self, forecast: Forecast) -> impl Iterator<Item = Waiting> {
        let can_overtake = |first: &Waiting| {
            let (mut work, mut ahead) =
                (first.work, self.iter().take_while(|it| it.account.is_batch()));
            ahead.all(|it| {
                work += it.work;
                it.is_deferred || forecast.done_at(work) + OVERTAKING_MARGIN <= it.due_at
            })
        };
        let first = self.iter().find(|it| !it.account.is_batch()).filter(can_overtake);
        let rest = self.iter().filter(move |it| first.is_none_or(|first| first.owner != it.owner));
        first.into_iter().chain(rest)
    }

    /// By their deadlines.
    pub fn iter(&self) -> impl Iterator<Item = Waiting> {
        self.timely.values().chain(self.deferred.values()).copied()
    }

    /// Says how much is left of a prompt that came with that deadline. With nothing left, it leaves.
    pub fn set_work(&mut self, due_at: Duration, owner: Owner, work: Duration) {
        if let Some(waiting) = self.remove(due_at, owner).filter(|_| !work.is_zero()) {
            self.push(Waiting { work, ..waiting });
        }
    }

    pub fn remove(&mut self, due_at: Duration, owner: Owner) -> Option<Waiting> {
        let due_at = self.postponed.remove(&owner).map_or(due_at, |waiting| waiting.due_at);
        let timely = self.timely.remove(&(due_at, owner));
        timely.inspect(|it| self.timely_work[it.account.class] -= it.work);
        timely.or_else(|| self.deferred.remove(&(due_at, owner)))
    }

    /// Those that have been postponed or deferred.
    pub fn put_off(&self) -> impl Iterator<Item = Waiting> {
        self.postponed.values().chain(self.deferred.values()).copied()
    }

    /// All that a new prompt might have to wait for.
    pub fn timely_work(&self) -> Duration {
        self.timely_work.interactive + self.timely_work.batch
    }

    /// What an interactive prompt is likely to wait for, and what a batch prompt waits for besides.
    pub fn work_ahead(&self) -> PerClass<Duration> {
        let deferred = self.deferred.values().filter(|it| it.account.is_batch());
        let batch = self.timely_work.batch + deferred.map(|it| it.work).sum();
        PerClass { batch, ..self.timely_work }
    }

    /// Brings forward the batch prompts that are due after `due_at`, so that they come before it.
    pub(super) fn hurry_batch(&mut self, due_at: Duration) {
        let later = self.timely.values().filter(|it| it.account.is_batch() && it.due_at >= due_at);
        for waiting in Vec::from_iter(later.copied()) {
            self.remove(waiting.due_at, waiting.owner);
            let due_at = due_at.saturating_sub(Duration::from_nanos(1));
            self.push(Waiting { due_at, last_due_at: due_at, is_postponed: true, ..waiting });
        }
    }

    /// Defers the batch prompts that may be, unless there is time for `new` beside them. Returns how many.
    pub(super) fn defer_batch_for(&mut self, forecast: Forecast, new: &Waiting) -> u64 {
        if self.timely_work.batch.is_zero() {
            return 0;
        }
        let long = self.timely.values().filter(|it| it.account.is_batch() && it.may_be_deferred);
        let long = Vec::from_iter(long.copied());
        if long.is_empty() || self.has_time_for(forecast, new, OVERTAKING_MARGIN, None) {
            return 0;
        }
        for waiting in &long {
            self.remove(waiting.due_at, waiting.owner);
            self.push(Waiting { is_deferred: true, ..*waiting });
        }
        long.len() as u64
    }

    /// Where a prompt that has been admitted is to go. A stream is due at once, but it goes behind any
    /// prompt that would be in time without it, and would be failed for waiting.
    pub fn place(&self, forecast: Forecast, new: Waiting) -> Waiting {
        let (mut work, mut due_at) = (Duration::ZERO, new.due_at);
        for it in self.timely.values().take_while(|_| new.is_running) {
            work += it.work;
            let behind_it = forecast.done_at(work + new.work) + OVERTAKING_MARGIN;
            if it.fails_at.is_some_and(|at| (forecast.done_at(work)..behind_it).contains(&at)) {
                due_at = due_at.max(it.due_at + Duration::from_nanos(1));
            }
        }
        Waiting { due_at, ..new }
    }

    pub(super) fn work_of(&self, is_counted: impl Fn(&Waiting) -> bool) -> Duration {
        self.timely.values().filter(|it| is_counted(it)).map(|it| it.work).sum()
    }

    pub(super) fn first_deferred(&self) -> Option<&Waiting> {
        self.deferred.values().find(|it| !it.account.is_batch())
    }

    pub(super) fn has_deferred(&self, account: Account) -> bool {
        self.put_off().any(|waiting| waiting.account == account)
    }

    /// Puts off the tenant's largest prompt. False if it has none. In steady overload a prompt with
    /// no deadline would never run, so none loses its deadline while another can be given a later one.
    pub(super) fn defer(&mut self, account: Account) -> bool {
        let own = self.timely.values().filter(|it| it.account == account && it.can_give_way());
        let largest = own.max_by_key(|it| (it.can_be_postponed(), it.work));
        let Some(&largest) = largest else { return false };
        self.remove(largest.due_at, largest.owner);
        self.push(if largest.can_be_postponed() {
            Waiting { due_at: largest.last_due_at, is_postponed: true, ..largest }
        } else {
            Waiting { is_deferred: true, ..largest }
        });
        true
    }

    /// Whether `new` can be done in time, and leave `slack` before every deadline that it affects,
    /// were the prompts of the tenant `without` deferred.
    pub(super) fn has_time_for(
        &self,
        forecast: Forecast,
        new: &Waiting,
        slack: Duration,
        without: Option<Account>,
    ) -> bool {
        let is_in_time = |work, due_at| forecast.done_at(work) + slack <= due_at;
        let stays = |it: &&Waiting| Some(it.account) != without || !it.can_give_way();
        let mut queued = self.timely.values().filter(stays).peekable();
        // The longest prompts are late even on an idle machine, and must still run somewhere.
        let Some(first) = queued.peek() else {
            let is_idle = !forecast.is_lending && forecast.starts_at <= new.last_due_at;
            return is_idle || is_in_time(new.work, new.due_at);
        };
        // Short of overload there is time for everything before the first deadline.
        if is_in_time(self.timely_work() + new.work, first.due_at.min(new.due_at)) {
            return true;
        }
        // Play the queue through, with the new work in its place.
        let mut work = new.work;
        while let Some(earlier) = queued.next_if(|other| other.due_at <= new.due_at) {
            work += earlier.work;
        }
        is_in_time(work, new.due_at)
            && queued.all(|later| {
                work += later.work;
                is_in_time(work, later.due_at)
            })
    }
}
