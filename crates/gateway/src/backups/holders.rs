//! The gateways that may hold this one's backups, and which of them answer.

use std::sync::Arc;
use std::time::Duration;

/// How long a holder may be silent, on top of its round trips.
const SILENCE_MAX: Duration = Duration::from_millis(300);

/// While a holder is being sought, one that is not in use is asked this often.
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// A holder that failed longer ago may be back, and is waited for before a stream goes without one.
const FAILURE_MEMORY: Duration = Duration::from_millis(1500);

/// The first that is willing gets new backups. One that fails, drains or is full goes last.
#[derive(Default)]
pub(super) struct Holders {
    list: Vec<Holder>,
    is_sought: bool,
}

#[derive(Clone, Default)]
struct Holder {
    address: Arc<str>,
    is_willing: bool,
    /// When that was last so, or not.
    judged_at: Option<Duration>,
    passed_over_at: Option<Duration>,
    round_trip: Duration,
}

/// Where a new backup is to go.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    Holder(Arc<str>),
    /// Some are being asked.
    Pending,
    Nobody,
}

impl Holders {
    /// Of those that have never been passed over, the `dealt` one comes first.
    pub(super) fn set(&mut self, addresses: Vec<Arc<str>>, dealt: Option<Arc<str>>) {
        let holder = |address| {
            let known = self.list.iter().find(|it| it.address == address);
            known.cloned().unwrap_or(Holder { address, ..Holder::default() })
        };
        self.list = addresses.into_iter().map(holder).collect();
        self.list.sort_by_key(|it| (it.passed_over_at, Some(&it.address) != dealt.as_ref()));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Only one that has answered a call which was made `since` then will do.
    pub(super) fn choose(&mut self, now: Duration, since: Duration) -> Choice {
        let may_be_back = |it: &Holder| it.judged_at.is_none_or(|at| now > at + FAILURE_MEMORY);
        let choice = match self.list.iter().find(|it| it.is_willing) {
            Some(it) if it.judged_at >= Some(since) => return Choice::Holder(it.address.clone()),
            Some(_) => Choice::Pending,
            None if self.list.iter().any(may_be_back) => Choice::Pending,
            None => Choice::Nobody,
        };
        self.is_sought = true;
        choice
    }

    pub(super) fn is_sought(&self) -> bool {
        self.is_sought
    }

    /// Those that are to be asked whether they are willing. Once one has failed, all are, so that their silences overlap.
    pub(super) fn take_due(&mut self, now: Duration) -> Vec<Arc<str>> {
        let is_sought = std::mem::take(&mut self.is_sought);
        let first = self.list.iter().position(|it| it.is_willing);
        let first = first.or_else(|| self.list.iter().position(|it| it.judged_at.is_none()));
        let has_just_failed =
            |it: &Holder| it.passed_over_at.is_some_and(|at| now <= at + FAILURE_MEMORY);
        let asks_all = first.is_none() || self.list.iter().any(has_just_failed);
        let is_due = |&(index, it): &(usize, &Holder)| {
            Some(index) == first
                || (asks_all && it.judged_at.is_none_or(|at| now > at + ASK_INTERVAL))
        };
        let due = self.list.iter().enumerate().filter(|it| is_sought && is_due(it));
        due.map(|(_, it)| it.address.clone()).collect()
    }

    pub(super) fn silence_max(&self, address: &str) -> Duration {
        let holder = self.list.iter().find(|it| *it.address == *address);
        SILENCE_MAX + 2 * holder.map_or(Duration::ZERO, |it| it.round_trip)
    }

    /// It has answered a call that was made then, and will take more.
    pub(super) fn note_willing(&mut self, now: Duration, address: &str, asked_at: Duration) {
        if let Some(it) = self.list.iter_mut().find(|it| *it.address == *address) {
            (it.is_willing, it.judged_at, it.round_trip) = (true, Some(asked_at), now - asked_at);
        }
    }

    /// Its link has broken. If it was willing until then, only a new dial can show that it is gone.
    pub(super) fn note_broken_link(&mut self, now: Duration, address: &str) {
        let was_willing = self.list.iter().any(|it| *it.address == *address && it.is_willing);
        self.pass_over(now, address);
        for it in self.list.iter_mut().filter(|it| was_willing && *it.address == *address) {
            it.judged_at = None;
        }
    }

    pub(super) fn pass_over(&mut self, now: Duration, address: &str) {
        if let Some(it) = self.list.iter_mut().find(|it| *it.address == *address) {
            self.is_sought |= it.is_willing;
            (it.is_willing, it.judged_at, it.passed_over_at) = (false, Some(now), Some(now));
            self.list.sort_by_key(|it| it.passed_over_at);
        }
    }
}
