//! The questions that a client is waiting for the table to answer, each with a deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::RequestKey;
use baton_protocol::table::Id;

use super::output::{CancelId, Error};
use crate::OF_A_SLOW_OPEN;

/// How long a request waits for a table that is out of reach. It outlasts a change of leader, and leaves
/// time for a refusal to reach its client within 150 ms.
pub(super) const REQUEST_WAIT_MAX: Duration = Duration::from_millis(120);

/// A slow open sees this often whether it may still wait.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// An open asks whether its ID is cancelled at every third check, since the table tells only holders of a cancel.
const CHECKS_PER_LOOKUP: u8 = 3;
pub(super) const LOOK_UP_INTERVAL: Duration =
    CHECK_INTERVAL.saturating_mul(CHECKS_PER_LOOKUP as u32);

/// It is refused so many checks after the last lookup that was answered, which is within a cancel's 200 ms.
/// Checks are counted, and not time, since an answer may be waiting for the same thread.
const UNHEARD_CHECKS_MAX: u8 = 8;

/// How long a cancel waits. It leaves half of the promised 200 ms to queues and the network.
const CANCEL_WAIT_MAX: Duration = Duration::from_millis(100);

/// The same once the table has answered that another gateway has the request. Telling that one, and
/// hearing that its stream has ended, takes up to one more commit. So it is longer by as long as that answer took,
/// and beside a quick table a silent gateway's 503 leaves the rest to a busy machine.
const HOLDER_WAIT_MIN: Duration = Duration::from_millis(110);
const HOLDER_WAIT_MAX: Duration = Duration::from_millis(140);

/// After this long with no answer, a cancel is sent to every replica, to pass on without a leader.
/// It is also asked again: its holder is told before any commit, and may have closed by now.
const PASS_ON_AFTER: Duration = Duration::from_millis(20);

/// How long an open waits for another body's request, which has had no token, to prove to be refused.
const CLOSE_WAIT_MAX: Duration = Duration::from_millis(70);

const ASK_AGAIN_AFTER_MIN: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaitId(pub(super) u64);

#[derive(Clone, Copy, Debug)]
pub(super) enum Question {
    Open(RequestKey),
    Cancel(CancelId, Id),
}

#[derive(Clone, Debug)]
pub(super) struct Wait {
    pub(super) question: Question,
    pub(super) since: Duration,
    /// When to ask next, unless an answer comes first.
    pub(super) ask_at: Option<Duration>,
    /// When a cancel is to be passed on, or an open is to see whether the table is in reach.
    pub(super) check_at: Option<Duration>,
    pub(super) freshness: Freshness,
    /// Why a cancel fails, if its deadline comes now.
    pub(super) error: Error,
    /// How long the table took to say that it waits for a gateway.
    pub(super) answered_after: Option<Duration>,
}

/// What a slow open has heard of whether its ID is cancelled. Its checks are numbered, and the numbers wrap.
#[derive(Clone, Copy, Debug)]
pub(super) struct Freshness {
    pub(super) check: u8,
    /// The last check whose lookup was answered, and when that answer came.
    heard: (u8, Duration),
}

impl Freshness {
    fn new(since: Duration) -> Self {
        Self { check: CHECKS_PER_LOOKUP - 1, heard: (0, since) }
    }

    /// Counts a check, and says whether a lookup is due.
    pub(super) fn count_check(&mut self) -> bool {
        self.check = self.check.wrapping_add(1);
        self.check.is_multiple_of(CHECKS_PER_LOOKUP)
    }

    pub(super) fn note_answer(&mut self, now: Duration, check: u8) {
        if self.check.wrapping_sub(check) < self.unheard_checks() {
            self.heard = (check, now);
        }
    }

    /// Whether it would still hear of a cancel in time. A link that broke since may have lost its lookups.
    pub(super) fn is_enough(&self, now: Duration, broke_at: Duration) -> bool {
        let (_, heard_at) = self.heard;
        self.unheard_checks() < UNHEARD_CHECKS_MAX
            && (broke_at <= heard_at || now < heard_at + REQUEST_WAIT_MAX)
    }

    pub(super) fn awaits_answer(&self) -> bool {
        self.unheard_checks() >= CHECKS_PER_LOOKUP
    }

    fn unheard_checks(&self) -> u8 {
        self.check.wrapping_sub(self.heard.0)
    }
}

impl WaitId {
    /// The number of its lookup at that check.
    pub(super) fn lookup_number(self, check: u8) -> u64 {
        OF_A_SLOW_OPEN | self.0 << u8::BITS | u64::from(check)
    }

    /// The wait and the check of a lookup, if it is a slow open's.
    pub(super) fn of_lookup(number: u64) -> Option<(Self, u8)> {
        number.checked_sub(OF_A_SLOW_OPEN).map(|it| (Self(it >> u8::BITS), it as u8))
    }
}

impl Wait {
    pub(super) fn new(since: Duration, question: Question) -> Self {
        let check_after = match question {
            Question::Open(_) => LOOK_UP_INTERVAL,
            Question::Cancel(..) => PASS_ON_AFTER,
        };
        Self {
            question,
            since,
            ask_at: None,
            check_at: Some(since + check_after),
            freshness: Freshness::new(since),
            error: Error::TableSilent,
            answered_after: None,
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        match (self.question, self.error) {
            (Question::Cancel(..), Error::GatewaySilent) => {
                self.since
                    + HOLDER_WAIT_MAX.min(HOLDER_WAIT_MIN + self.answered_after.unwrap_or_default())
            }
            (Question::Cancel(..), _) => self.since + CANCEL_WAIT_MAX,
            // While the table is in reach, only its request's own deadline ends it.
            (Question::Open(_), _) => Duration::MAX,
        }
    }

    pub(super) fn check_later(&mut self, now: Duration) {
        self.check_at = Some(now + CHECK_INTERVAL);
    }

    /// Asks a cancel again before its answer has come.
    pub(super) fn ask_meanwhile(&mut self, now: Duration) {
        self.ask_at = Some(now + PASS_ON_AFTER);
    }

    /// Asks again after half as long as it has waited, so about ten times in all.
    pub(super) fn ask_later(&mut self, now: Duration) {
        let after = now.saturating_sub(self.since) / 2;
        self.ask_at = Some(now + after.clamp(ASK_AGAIN_AFTER_MIN, REQUEST_WAIT_MAX / 2));
    }

    /// The same, unless it was about to ask.
    pub(super) fn ask_sooner(&mut self, now: Duration) {
        let planned = self.ask_at;
        self.ask_later(now);
        self.ask_at = self.ask_at.min(planned.or(self.ask_at));
    }

    /// The same, unless another body's holder has had time enough to close. Says whether it will ask.
    pub(super) fn ask_after_close(&mut self, now: Duration) -> bool {
        let last_at = self.since + CLOSE_WAIT_MAX;
        self.ask_later(now);
        self.ask_at = self.ask_at.min(Some(last_at));
        now < last_at
    }

    fn due_at(&self) -> Duration {
        self.ask_at.into_iter().chain(self.check_at).fold(self.deadline(), Duration::min)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Waits {
    waits: BTreeMap<WaitId, Wait>,
    due: BTreeSet<(Duration, WaitId)>,
    count: u64,
}

impl Waits {
    pub(super) fn next_id(&mut self) -> WaitId {
        self.count += 1;
        WaitId(self.count)
    }

    pub(super) fn insert(&mut self, id: WaitId, wait: Wait) {
        self.due.insert((wait.due_at(), id));
        self.waits.insert(id, wait);
    }

    pub(super) fn remove(&mut self, id: WaitId) -> Option<Wait> {
        let wait = self.waits.remove(&id)?;
        self.due.remove(&(wait.due_at(), id));
        Some(wait)
    }

    /// After a pause, a wait may be over before it has been given up.
    pub(super) fn goes_on(&self, now: Duration, id: WaitId) -> bool {
        self.waits.get(&id).is_some_and(|it| now < it.deadline())
    }

    pub(super) fn pop_due(&mut self, now: Duration) -> Option<(WaitId, Wait)> {
        let &(_, id) = self.due.first().filter(|(at, _)| *at <= now)?;
        Some((id, self.remove(id)?))
    }

    pub(super) fn wake_at(&self) -> Option<Duration> {
        self.due.first().map(|&(at, _)| at)
    }
}
