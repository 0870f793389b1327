//! A gateway's numbered commands to one table: batches, and sending them again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::Tenant;
use baton_protocol::table::{Batch, Command, Leader, LeaseId, Outcome, TableId};

use super::cancel_window::CancelWindow;
use super::congestion::{Congestion, LATE_AFTER};
use super::links::Route;
use crate::{WINDOW, table};

const BATCH_COMMANDS_MAX: usize = 1024;

/// Each batch wakes three processes, whatever its size. So the more requests a gateway has open, the
/// further apart its batches are, and a lone request waits for nothing.
const BATCH_INTERVAL_PER_HOLD: Duration = Duration::from_micros(20);
const BATCH_INTERVAL_MAX: Duration = Duration::from_millis(8);

/// The interval while a cancel waits, which may take three commits.
const CANCEL_INTERVAL_MAX: Duration = Duration::from_millis(2);

/// With no answer for this long, all is sent again, and the wait doubles. A new leader gets all at once,
/// so this is seldom needed, and must not add much to the work of a leader that is only busy.
const RESEND_AFTER_MIN: Duration = Duration::from_millis(250);
const RESEND_AFTER_MAX: Duration = Duration::from_secs(1);

/// With no answer for this long, the link to the leader may be at fault, and a follower is tried.
const DETOUR_AFTER: Duration = Duration::from_millis(60);

/// A cancel cannot afford that twice. So after this long, a copy goes by a follower too.
const COPY_AFTER: Duration = Duration::from_millis(25);

/// With no answer for this long, or this many commands waiting, the table counts as silent.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const PENDING_MAX: usize = 8 * WINDOW;

/// The table is far once every outcome has been late for this long. So one election is forgiven.
const FAR_AFTER: Duration = Duration::from_millis(200);

/// How late the last outcomes were.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lateness {
    Prompt,
    LateSince(Duration),
    Far,
}

/// Each command comes with a `T`, which says what its outcome is for.
#[derive(Clone, Debug)]
pub(super) struct Session<T> {
    pub(super) table: TableId,
    /// The commands with no outcome yet, each with when it was submitted.
    pending: VecDeque<(Command, T, Duration)>,
    /// The number of the first of them.
    first: u64,
    /// How many of them have been sent by `route`.
    sent: usize,
    route: Option<Route>,
    sent_at: Duration,
    /// The least time from one batch to the next.
    interval: Duration,
    is_hurried: bool,
    /// Since when it has waited without getting any outcome.
    waits_since: Duration,
    detour_at: Option<Duration>,
    copy_at: Option<Duration>,
    resend_at: Duration,
    resend_after: Duration,
    lateness: Lateness,
    congestion: Congestion,
    cancels: CancelWindow,
}

impl<T> Session<T> {
    pub(super) fn new(table: TableId) -> Self {
        Self {
            table,
            pending: VecDeque::new(),
            first: 0,
            sent: 0,
            route: None,
            sent_at: Duration::ZERO,
            interval: Duration::ZERO,
            is_hurried: false,
            waits_since: Duration::ZERO,
            detour_at: None,
            copy_at: None,
            resend_at: Duration::ZERO,
            resend_after: RESEND_AFTER_MIN,
            lateness: Lateness::Prompt,
            congestion: Congestion::default(),
            cancels: CancelWindow::new(),
        }
    }

    pub(super) fn submit(&mut self, now: Duration, command: Command, purpose: T) {
        if self.pending.is_empty() {
            self.begin_wait(now);
        }
        self.is_hurried |= matches!(command, Command::Cancel(..));
        self.cancels.note_submitted(&command);
        self.pending.push_back((command, purpose, now));
    }

    /// Sets the interval between batches for a gateway that holds so many IDs.
    pub(super) fn pace_for(&mut self, holds: usize) {
        self.interval = (BATCH_INTERVAL_PER_HOLD * holds as u32).min(BATCH_INTERVAL_MAX);
    }

    /// Whether nothing should be submitted that can be refused or put off.
    pub(super) fn is_silent(&self, now: Duration) -> bool {
        self.pending.len() >= PENDING_MAX
            || (!self.pending.is_empty() && now > self.waits_since + SILENT_AFTER)
    }

    /// Whether another open would only be late, and make others so.
    pub(super) fn is_congested(&self, now: Duration) -> bool {
        self.congestion.is_full(now, self.pending.len())
    }

    /// Whether the table has answered nothing for as long as a new request may wait.
    pub(super) fn is_stalled(&self, now: Duration) -> bool {
        !self.pending.is_empty() && now >= self.waits_since + LATE_AFTER
    }

    pub(super) fn has_room_for_open(&self, now: Duration) -> bool {
        self.has_room(now) && !self.is_congested(now)
    }

    pub(super) fn has_room_for_cancel(&self, tenant: Tenant) -> bool {
        self.cancels.has_room(tenant)
    }

    pub(super) fn is_far(&self) -> bool {
        self.lateness == Lateness::Far
    }

    /// Whether work that can wait may be submitted, without delaying that which cannot.
    pub(super) fn has_room(&self, now: Duration) -> bool {
        self.pending.len() < BATCH_COMMANDS_MAX && !self.is_silent(now)
    }

    /// Begins the wait for an answer. It begins again if this process has not been listening.
    pub(super) fn begin_wait(&mut self, now: Duration) {
        (self.waits_since, self.detour_at) = (now, Some(now + DETOUR_AFTER));
        self.copy_at = Some(now + COPY_AFTER);
    }

    /// The route that has left it waiting, once in each wait.
    pub(super) fn take_doubted(&mut self, now: Duration) -> Option<Route> {
        self.detour_at.take_if(|at| self.sent > 0 && *at <= now).and(self.route)
    }

    /// Returns the next batch to send by that route, if one is due.
    pub(super) fn poll_batch(
        &mut self,
        now: Duration,
        lease: LeaseId,
        route: Option<Route>,
    ) -> Option<Batch> {
        let route = route.filter(|it| it.standing.leader != Leader::Unknown);
        if route != self.route {
            (self.route, self.sent, self.resend_after) = (route, 0, RESEND_AFTER_MIN);
        } else if self.sent > 0 && now >= self.resend_at {
            (self.sent, self.resend_after) = (0, (self.resend_after * 2).min(RESEND_AFTER_MAX));
        }
        // Batches of one instant leave in one write.
        if now < self.send_at()? && now != self.sent_at {
            return None;
        }
        if self.sent == 0 {
            self.resend_at = now + self.resend_after;
        }
        let places = self.sent..self.sent + self.unsent().min(BATCH_COMMANDS_MAX);
        (self.sent, self.sent_at, self.is_hurried) = (places.end, now, false);
        Some(self.batch(now, lease, places))
    }

    /// Returns what it has sent, once in each wait, if a cancel is waiting. The leader drops copies.
    pub(super) fn poll_copy(&mut self, now: Duration, lease: LeaseId) -> Option<Batch> {
        self.copy_due_at().filter(|&at| at <= now)?;
        self.copy_at = None;
        self.has_room_for_open(now).then(|| self.batch(now, lease, 0..self.sent))
    }

    fn copy_due_at(&self) -> Option<Duration> {
        self.copy_at.filter(|_| self.sent > 0 && !self.cancels.is_empty() && !self.is_hurried)
    }

    fn batch(&self, now: Duration, lease: LeaseId, places: Range<usize>) -> Batch {
        let first = self.first + places.start as u64;
        let commands = self.pending.range(places);
        let commands = Vec::from_iter(
            commands.map(|(command, _, at)| as_sent_after(command, now.saturating_sub(*at))),
        );
        Batch { lease, acknowledged: self.first, first, commands, sent_at: None }
    }

    fn unsent(&self) -> usize {
        self.pending.len().min(WINDOW) - self.sent
    }

    fn send_at(&self) -> Option<Duration> {
        match (self.route?, self.unsent()) {
            (_, 0) => None,
            (_, BATCH_COMMANDS_MAX..) => Some(Duration::ZERO),
            _ if self.is_hurried => Some(self.sent_at + self.interval.min(CANCEL_INTERVAL_MAX)),
            _ => Some(self.sent_at + self.interval),
        }
    }

    pub(super) fn wake_at(&self) -> Option<Duration> {
        let overdue_at =
            self.detour_at.into_iter().chain([self.resend_at]).filter(|_| self.sent > 0);
        overdue_at.chain(self.send_at()).chain(self.copy_due_at()).min()
    }

    /// Pairs outcomes with their commands. Those that it has had before are skipped, and so are those
    /// after a gap, which will come again.
    pub(super) fn handle_outcomes(
        &mut self,
        now: Duration,
        first: u64,
        outcomes: Vec<Outcome>,
    ) -> Vec<(Command, T, Outcome)> {
        let Some(known) = self.first.checked_sub(first) else { return Vec::new() };
        let outcomes = outcomes.into_iter().skip(known as usize);
        let count = outcomes.len().min(self.pending.len());
        if count > 0 {
            let (.., submitted_at) = self.pending[count - 1];
            let wait = now.saturating_sub(submitted_at);
            self.congestion.observe(now, self.pending.len(), count, wait);
            self.cancels.observe(now, self.pending.range(..count).map(|(it, ..)| it), wait);
            self.lateness = match self.lateness {
                _ if now <= submitted_at + LATE_AFTER => Lateness::Prompt,
                Lateness::Prompt => Lateness::LateSince(now),
                Lateness::LateSince(since) if submitted_at > since + FAR_AFTER => Lateness::Far,
                same => same,
            };
            (self.first, self.sent) = (self.first + count as u64, self.sent.saturating_sub(count));
            self.begin_wait(now);
            (self.resend_at, self.resend_after) = (now + RESEND_AFTER_MIN, RESEND_AFTER_MIN);
        }
        let answered = self.pending.drain(..count).zip(outcomes);
        answered.map(|((command, purpose, _), outcome)| (command, purpose, outcome)).collect()
    }

    pub(super) fn into_pending(self) -> impl Iterator<Item = (Command, T)> {
        self.pending.into_iter().map(|(command, purpose, _)| (command, purpose))
    }
}

fn as_sent_after(command: &Command, waited: Duration) -> Command {
    let mut command = command.clone();
    table::age(&mut command, waited);
    command
}
