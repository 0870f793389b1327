//! Whose turn is next.
//!
//! Between payers it is start-time fair queueing: the one that has had the least time goes first.
//! Within a payer it is the same between four [`Lane`]s, of which the first two are FQ-CoDel's new
//! and old flows. So a cancel waits for neither another tenant's flood, nor its own tenant's long answers
//! and new connections.
//!
//! Strangers are many clients, and any of them may be about to show a key. So among their tasks it is
//! start-time fair queueing again, and one that has asked for little goes ahead of a flood.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::CHARGE_MAX;
use crate::Payer;

/// Strangers get a quarter of one thread, however many are idle. They pause once they are this far ahead.
const STRANGERS_PRICE: u32 = 4;
const STRANGERS_BURST_MAX: Duration = Duration::from_millis(20);

/// A stranger that has been idle is this far ahead of the others, which is enough to read a request's head.
const STRANGERS_CREDIT: Duration = Duration::from_millis(1);

/// Their clock gains this much in a round, which is less than any turn takes. Otherwise a flood of new
/// connections, which all start at the front, would keep the others waiting for as long as it lasted.
const STRANGERS_ROUND_MIN: Duration = Duration::from_micros(5);

/// A payer is behind once its tasks have waited this long on average, for that long.
const DELAY_MAX: Duration = Duration::from_millis(40);
const LATE_FOR_MAX: Duration = Duration::from_millis(250);

/// Nothing tells a cancel from a flood until its head is read, so that queue must be kept short.
const NEWCOMERS_WEIGHT: u32 = 4;

/// One decode step's tokens, which are cheaper to write in batches than tenant by tenant, unless
/// writers have been waiting for longer than that should take.
const WRITERS_FEW: usize = 256;
const WRITERS_DELAY_MAX: Duration = Duration::from_millis(5);

const ACCOUNTS_KEPT_MIN: usize = 256;

pub(super) struct FairQueue<T> {
    accounts: FxHashMap<Payer, Account<T>>,
    /// Those with a task that may run, by virtual time.
    backlogged: BTreeSet<(Duration, Payer)>,
    /// The virtual time at which the latest turn began.
    clock: Duration,
    accounts_after_sweep: usize,
    strangers_paid_until: Duration,
    are_strangers_paused: bool,
}

/// What decides a task's place among its payer's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Usage {
    pub(super) lane: Lane,
    /// At the end of its last turn. It only matters for a stranger.
    pub(super) virtual_time: Duration,
}

/// Each is first come, first served, and they share their payer's time equally.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Lane {
    Quiet,
    #[default]
    Busy,
    /// It has just shown its key. A flood of new connections queues here, and most need only a turn or two.
    Opening,
    /// It has more of one answer to render, and nothing else to do. Thousands of those take seconds a round.
    Bulk,
}

/// A task whose turn has come, with its lane and the virtual time at which the turn begins.
type Next<T> = (Usage, T);

struct Account<T> {
    virtual_time: Duration,
    /// Each with when it became ready.
    tasks: Tasks<(Duration, T)>,
    /// A moving average.
    delay: Duration,
    late_since: Option<Duration>,
    popped_at: Duration,
}

enum Tasks<T> {
    /// Each lane with its own virtual time.
    Lanes { lanes: [(Duration, VecDeque<T>); 4], clock: Duration },
    /// By virtual time, and then by arrival.
    Sorted { tasks: BTreeMap<(Duration, u64), T>, clock: Duration, arrivals: u64 },
}

impl<T> FairQueue<T> {
    pub(super) fn new() -> Self {
        Self {
            accounts: FxHashMap::default(),
            backlogged: BTreeSet::new(),
            clock: Duration::ZERO,
            accounts_after_sweep: 0,
            strangers_paid_until: Duration::ZERO,
            are_strangers_paused: false,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.backlogged.is_empty()
    }

    pub(super) fn push(&mut self, now: Duration, payer: Payer, usage: Usage, task: T) {
        self.sweep();
        let account = self.accounts.entry(payer).or_insert_with(|| Account::new(payer));
        if account.has_rested(now) {
            (account.delay, account.late_since) = (Duration::ZERO, None);
        }
        if account.is_empty() && !(payer == Payer::Strangers && self.are_strangers_paused) {
            // Time that was not used is not saved up.
            account.virtual_time = account.virtual_time.max(self.clock);
            self.backlogged.insert((account.virtual_time, payer));
        }
        account.tasks.push(usage, (now, task));
    }

    pub(super) fn waiting(&self, payer: Payer) -> usize {
        self.accounts.get(&payer).map_or(0, Account::len)
    }

    /// The writers' account is first come, first served, and one tenant's answers can fill it. So a
    /// writer waits in its own tenant's if that should take under half as long: long answers
    /// that end meanwhile make it slower than it looks.
    pub(super) fn quicker_for_writer(&self, tenant: Payer, lane: Lane) -> Payer {
        let turns =
            |payer| self.accounts.get(&payer).map_or(1, |it| it.tasks.turns_until_end_of(lane));
        let is_sooner = self.accounts.get(&Payer::Writers).is_some_and(|writers| {
            let is_slow = writers.len() > WRITERS_FEW || writers.delay > WRITERS_DELAY_MAX;
            is_slow && 2 * turns(tenant) * self.backlogged.len() < turns(Payer::Writers)
        });
        if is_sooner { tenant } else { Payer::Writers }
    }

    pub(super) fn next_payer(&self) -> Option<Payer> {
        self.backlogged.first().map(|&(_, payer)| payer)
    }

    pub(super) fn pop(&mut self, now: Duration) -> Option<(Payer, Next<T>)> {
        let &(virtual_time, payer) = self.backlogged.first()?;
        self.clock = self.clock.max(virtual_time);
        let account = self.accounts.get_mut(&payer).expect("a backlogged payer has an account");
        let task = account.pop(now).expect("a backlogged payer has a task");
        if account.is_empty() {
            self.backlogged.pop_first();
        }
        Some((payer, task))
    }

    /// If it returns a time, call [`FairQueue::resume_strangers`] after that long.
    pub(super) fn charge(
        &mut self,
        now: Duration,
        payer: Payer,
        lane: Lane,
        cost: Duration,
    ) -> Option<Duration> {
        // These two are everyone's, and so each weighs at least as much as all the others together.
        let everyone = self.backlogged.len().max(1) as u32;
        let weight = match payer {
            Payer::Newcomers => NEWCOMERS_WEIGHT * everyone,
            Payer::Writers => everyone,
            _ => 1,
        };
        let account = self.accounts.get_mut(&payer)?;
        let was_backlogged = self.backlogged.remove(&(account.virtual_time, payer));
        account.virtual_time += cost / weight;
        if let Tasks::Lanes { lanes, .. } = &mut account.tasks {
            lanes[lane as usize].0 += cost;
        }
        if payer == Payer::Strangers {
            self.strangers_paid_until = self.strangers_paid_until.max(now) + STRANGERS_PRICE * cost;
            let ahead = self.strangers_paid_until - now;
            if ahead > STRANGERS_BURST_MAX && !self.are_strangers_paused {
                self.are_strangers_paused = true;
                return Some(ahead - STRANGERS_BURST_MAX / 2);
            }
        }
        if was_backlogged {
            self.backlogged.insert((account.virtual_time, payer));
        }
        None
    }

    pub(super) fn resume_strangers(&mut self) {
        self.are_strangers_paused = false;
        if let Some(account) = self.accounts.get_mut(&Payer::Strangers).filter(|it| !it.is_empty())
        {
            account.virtual_time = account.virtual_time.max(self.clock);
            self.backlogged.insert((account.virtual_time, Payer::Strangers));
        }
    }

    pub(super) fn is_behind(&self, now: Duration, payer: Payer) -> bool {
        let account = self.accounts.get(&payer).filter(|account| !account.has_rested(now));
        let late_since = account.and_then(|account| account.late_since);
        late_since.is_some_and(|since| now > since + LATE_FOR_MAX)
    }

    /// Forgets idle tenants whenever the table has doubled.
    fn sweep(&mut self) {
        if self.accounts.len() > 2 * self.accounts_after_sweep + ACCOUNTS_KEPT_MIN {
            let is_keyless = |payer: &Payer| !matches!(payer, Payer::Tenant(_));
            self.accounts.retain(|payer, account| is_keyless(payer) || !account.is_empty());
            self.accounts_after_sweep = self.accounts.len();
        }
    }
}

impl<T> Account<T> {
    fn new(payer: Payer) -> Self {
        let tasks = if payer == Payer::Strangers {
            Tasks::Sorted { tasks: BTreeMap::new(), clock: Duration::ZERO, arrivals: 0 }
        } else {
            Tasks::Lanes { lanes: Default::default(), clock: Duration::ZERO }
        };
        let (virtual_time, delay, late_since, popped_at) = Default::default();
        Self { virtual_time, tasks, delay, late_since, popped_at }
    }

    /// Only turns move the average, so after a pause it speaks of a flood that is over.
    fn has_rested(&self, now: Duration) -> bool {
        now > self.popped_at + LATE_FOR_MAX && self.is_empty()
    }

    fn len(&self) -> usize {
        match &self.tasks {
            Tasks::Lanes { lanes, .. } => lanes.iter().map(|(_, tasks)| tasks.len()).sum(),
            Tasks::Sorted { tasks, .. } => tasks.len(),
        }
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn pop(&mut self, now: Duration) -> Option<Next<T>> {
        let (usage, (since, task)) = self.tasks.pop()?;
        // Many quick turns in the other lanes must not hide answers that are late.
        let since = self.tasks.first_in(Lane::Bulk).map_or(since, |&(bulk, _)| since.min(bulk));
        // One long stall counts for little. Turns must keep coming late.
        self.delay = (7 * self.delay + now.saturating_sub(since).min(2 * DELAY_MAX)) / 8;
        self.late_since = (self.delay > DELAY_MAX).then(|| self.late_since.unwrap_or(now));
        self.popped_at = now;
        Some((usage, task))
    }
}

impl<T> Tasks<T> {
    fn first_in(&self, lane: Lane) -> Option<&T> {
        let Self::Lanes { lanes, .. } = self else { return None };
        lanes[lane as usize].1.front()
    }

    /// Roughly, until a task that joined that lane now would have had its turn.
    fn turns_until_end_of(&self, lane: Lane) -> usize {
        let Self::Lanes { lanes, .. } = self else { return 1 };
        let ahead = lanes[lane as usize].1.len();
        let rivals = lanes.iter().filter(|(_, tasks)| !tasks.is_empty()).count();
        ahead * rivals + 1
    }

    fn push(&mut self, usage: Usage, task: T) {
        match self {
            Self::Lanes { lanes, clock } => {
                let (virtual_time, tasks) = &mut lanes[usage.lane as usize];
                *virtual_time = (*virtual_time).max(*clock);
                tasks.push_back(task);
            }
            Self::Sorted { tasks, clock, arrivals } => {
                // Turns that nobody had to wait for are not held against a task.
                if tasks.is_empty() {
                    *clock += STRANGERS_CREDIT + CHARGE_MAX;
                }
                *arrivals += 1;
                tasks.insert((usage.virtual_time.max(*clock - STRANGERS_CREDIT), *arrivals), task);
            }
        }
    }

    fn pop(&mut self) -> Option<Next<T>> {
        match self {
            Self::Lanes { lanes, clock } => {
                let (lane, (virtual_time, tasks)) =
                    [Lane::Quiet, Lane::Busy, Lane::Opening, Lane::Bulk]
                        .into_iter()
                        .zip(lanes)
                        .filter(|(_, (_, tasks))| !tasks.is_empty())
                        .min_by_key(|(_, (virtual_time, _))| *virtual_time)?;
                *clock = *virtual_time;
                Some((Usage { lane, virtual_time: Duration::ZERO }, tasks.pop_front()?))
            }
            Self::Sorted { tasks, clock, .. } => {
                let ((virtual_time, _), task) = tasks.pop_first()?;
                *clock = virtual_time.max(*clock + STRANGERS_ROUND_MIN / (tasks.len() as u32 + 1));
                Some((Usage { virtual_time, ..Usage::default() }, task))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;

    use super::*;

    const HOG: Payer = Payer::Tenant(Tenant([1; 16]));
    const BYSTANDER: Payer = Payer::Tenant(Tenant([2; 16]));
    const TURN: Duration = Duration::from_millis(1);
    const QUIET: Usage = Usage { lane: Lane::Quiet, virtual_time: Duration::ZERO };

    /// Runs a thousand tasks of `payer` that are always ready, for a second. Returns their turns.
    fn flood(queue: &mut FairQueue<&'static str>, payer: Payer) -> u32 {
        let usage = |virtual_time| Usage { lane: Lane::Busy, virtual_time };
        (0..1000).for_each(|_| queue.push(Duration::ZERO, payer, usage(Duration::ZERO), "flood"));
        let (mut turns, mut resume_at) = (0, None);
        for now in (0..1000).map(|turn| turn * TURN) {
            if resume_at.take_if(|at| *at <= now).is_some() {
                queue.resume_strangers();
            }
            if let Some((payer, (Usage { lane, virtual_time }, task))) = queue.pop(now) {
                resume_at = queue.charge(now, payer, lane, TURN).map(|pause| now + pause);
                queue.push(now, payer, usage(virtual_time + TURN), task);
                turns += 1;
            }
        }
        turns
    }

    #[test]
    fn a_flood_delays_neither_another_tenant_nor_its_own_quiet_connections() {
        let (mut queue, now) = (FairQueue::new(), 1000 * TURN);
        assert_eq!(flood(&mut queue, HOG), 1000);
        queue.push(now, HOG, QUIET, "quiet");
        queue.push(now, BYSTANDER, Usage::default(), "bystander");
        assert!(queue.is_behind(now, HOG) && !queue.is_behind(now, BYSTANDER));
        assert_eq!(queue.pop(now), Some((BYSTANDER, (Usage::default(), "bystander"))));
        assert_eq!(queue.pop(now), Some((HOG, (QUIET, "quiet"))));
    }

    #[test]
    fn a_tenants_long_answers_leave_its_short_turns_their_share_and_still_make_it_behind() {
        let (mut queue, mut now, bulk) =
            (FairQueue::new(), Duration::ZERO, Usage { lane: Lane::Bulk, ..QUIET });
        (0..1000).for_each(|_| queue.push(now, HOG, bulk, TURN));
        queue.push(now, HOG, QUIET, TURN / 50);
        let mut short_turns = 0;
        while now < 1000 * TURN {
            let (payer, (usage, cost)) = queue.pop(now).unwrap();
            now += cost;
            queue.charge(now, payer, usage.lane, cost);
            queue.push(now, payer, usage, cost);
            short_turns += usize::from(usage == QUIET);
        }
        assert!((24_900..=25_100).contains(&short_turns), "{short_turns}");
        assert!(queue.is_behind(now, HOG));
    }

    #[test]
    fn a_payer_is_no_longer_behind_once_its_flood_is_over() {
        let (mut queue, later) = (FairQueue::new(), 2000 * TURN);
        flood(&mut queue, HOG);
        while queue.pop(1500 * TURN).is_some() {}
        assert!(queue.is_behind(1500 * TURN, HOG) && !queue.is_behind(later, HOG));
        queue.push(later, HOG, QUIET, "next");
        assert!(!queue.is_behind(later, HOG));
    }

    #[test]
    fn new_connections_get_four_fifths_of_the_time_however_many_tenants_want_it() {
        let (mut queue, now) = (FairQueue::new(), Duration::ZERO);
        let tenants = (0..50).map(|tenant| Payer::Tenant(Tenant([tenant; 16])));
        tenants.chain([Payer::Newcomers]).for_each(|payer| queue.push(now, payer, QUIET, ()));
        let take_turn = |_| {
            let (payer, _) = queue.pop(now).unwrap();
            queue.charge(now, payer, Lane::Quiet, TURN);
            queue.push(now, payer, QUIET, ());
            payer
        };
        let turns = (0..2000).map(take_turn).filter(|&payer| payer == Payer::Newcomers).count();
        assert!((1550..=1650).contains(&turns), "{turns}");
    }

    #[test]
    fn strangers_get_a_quarter_of_a_thread() {
        assert!((245..=260).contains(&flood(&mut FairQueue::new(), Payer::Strangers)));
    }

    #[test]
    fn a_stranger_that_has_asked_for_little_goes_ahead_of_a_flood_that_pauses_to_look_quiet() {
        let (mut queue, now) = (FairQueue::new(), Duration::ZERO);
        let turn = |queue: &mut FairQueue<_>| {
            let (payer, (Usage { virtual_time: began, .. }, task)) = queue.pop(now).unwrap();
            queue.push(now, payer, Usage { virtual_time: began + TURN / 10, ..QUIET }, task);
            task
        };
        (0..1000).for_each(|_| queue.push(now, Payer::Strangers, QUIET, "flood"));
        (0..20_500).for_each(|_| _ = turn(&mut queue));
        queue.push(now, Payer::Strangers, QUIET, "pooled");
        assert_eq!([(); 3].map(|()| turn(&mut queue)), ["pooled"; 3]);
        // It has not saved up all the time that it was idle.
        assert!((0..10).any(|_| turn(&mut queue) == "flood"));
    }

    #[test]
    fn a_stranger_that_has_had_turns_is_not_starved_by_new_ones() {
        let (mut queue, now) = (FairQueue::new(), Duration::ZERO);
        // How many new ones go ahead of it, and its usage after a turn.
        let mut turn = |usage, crowd| {
            (0..crowd).for_each(|_| queue.push(now, Payer::Strangers, QUIET, "new"));
            queue.push(now, Payer::Strangers, usage, "probe");
            let found = (0..100_000).find_map(|ahead| match queue.pop(now).unwrap() {
                (_, (began, "probe")) => Some((ahead, began.virtual_time + TURN / 20)),
                _ => {
                    queue.push(now, Payer::Strangers, QUIET, "new");
                    None
                }
            });
            found.map(|(ahead, virtual_time)| (ahead, Usage { virtual_time, ..QUIET })).unwrap()
        };
        let usage = (0..100).fold(QUIET, |usage, _| turn(usage, 0).1);
        let (ahead, usage) = turn(usage, 100);
        assert_eq!(ahead, 100);
        assert!(turn(usage, 0).0 < 1200);
    }

    #[test]
    fn one_tenants_writers_do_not_keep_anothers_waiting() {
        let [hog, bystander] = [1, 2].map(|it| Payer::Tenant(baton_protocol::Tenant([it; 16])));
        let mut queue = FairQueue::new();
        for tenant in [hog; 1000].into_iter().chain([bystander]) {
            queue.push(
                Duration::ZERO,
                queue.quicker_for_writer(tenant, Lane::Busy),
                Usage::default(),
                tenant,
            );
        }
        let take_turn = |_| {
            let (payer, (_, tenant)) = queue.pop(Duration::ZERO).unwrap();
            queue.charge(Duration::ZERO, payer, Lane::Busy, Duration::from_micros(100));
            tenant
        };
        assert!((0..5).map(take_turn).any(|tenant| tenant == bystander));
    }

    #[test]
    fn a_writer_leaves_even_a_short_shared_queue_once_that_is_slow() {
        let (mut queue, now) = (FairQueue::new(), Duration::ZERO);
        (0..100)
            .for_each(|_| queue.push(now, queue.quicker_for_writer(HOG, Lane::Quiet), QUIET, ()));
        assert_eq!(queue.quicker_for_writer(BYSTANDER, Lane::Quiet), Payer::Writers);
        (0..8).for_each(|_| _ = queue.pop(10 * TURN));
        assert_eq!(queue.quicker_for_writer(BYSTANDER, Lane::Quiet), BYSTANDER);
    }
}
