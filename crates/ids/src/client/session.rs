//! A gateway's numbered commands to one shard: batches, and sending them again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::Tenant;
use baton_protocol::table::{Batch, Command, Leader, LeaseId, Outcome, TableId};

use super::cancel_window::CancelWindow;
use super::congestion::{Congestion, LATE_AFTER};
use super::links::Route;
use super::output::Commit;
use crate::{WINDOW, table};

const BATCH_COMMANDS_MAX: usize = 1024;

/// Each batch wakes three processes, whatever its size. So the more requests a gateway has open, the
/// further apart its batches are, and a lone request waits for nothing.
const BATCH_INTERVAL_PER_HOLD: Duration = Duration::from_micros(20);
const BATCH_INTERVAL_MAX: Duration = Duration::from_millis(16);

/// First tokens leave in an extra batch, this long after the last one at the earliest. No other token goes with
/// them: a full batch costs a write to each client's connection, which all shards' share only while they keep in step.
const EXTRA_BATCH_AFTER: Duration = Duration::from_millis(4);

/// While so many commands of appends have no outcome, or so many bytes, further tokens wait and merge.
const APPENDS_PENDING_MAX: usize = 128;
const APPENDED_BYTES_PENDING_MAX: usize = 2 << 20;

/// Once outcomes take longer than this, appends are further apart, by up to so many intervals. Each stream's tokens
/// then merge, and an append of several costs the table no more than one. So an overloaded table catches up.
const MERGE_AFTER: Duration = Duration::from_millis(40);
const MERGED_INTERVALS_MAX: u32 = 8;

/// The interval while a cancel waits, which may take two commits.
const CANCEL_INTERVAL_MAX: Duration = Duration::from_millis(2);

/// With no answer for this long, all is sent again, and the wait doubles. A new leader gets all at once,
/// so this is seldom needed, and must not add much to the work of a leader that is only busy.
const RESEND_AFTER_MIN: Duration = Duration::from_millis(250);
const RESEND_AFTER_MAX: Duration = Duration::from_secs(1);

/// With no answer for this long, the link to the leader may be at fault, and a follower is tried.
const DETOUR_AFTER: Duration = Duration::from_millis(60);

/// A cancel cannot afford that twice. So after this long, a copy goes by a follower too.
const COPY_AFTER: Duration = Duration::from_millis(25);

/// With no answer for this long, the table counts as silent.
pub(super) const SILENT_AFTER: Duration = Duration::from_secs(1);

/// After so long with no outcome, only heartbeats can show that the table is in reach.
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// Ten syncs of the slowest disk that is waited for. A request with no ID can still be served in time.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(3);

/// With this many commands waiting, none is added that can be refused.
const PENDING_MAX: usize = 8 * WINDOW;

/// The table is far once every outcome has been late for this long. So one election is forgiven.
const FAR_AFTER: Duration = Duration::from_millis(200);

/// The least time from one batch to the next, for a gateway that holds so many IDs in all.
pub(super) fn interval(holds: usize) -> Duration {
    BATCH_INTERVAL_MAX.min(BATCH_INTERVAL_PER_HOLD * holds as u32)
}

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
    /// How many of them are appends, and their bytes.
    appends: usize,
    appended_bytes: usize,
    /// How many of them have been sent by `route`.
    sent: usize,
    route: Option<Route>,
    /// When the last regular batch left, and the last extra one.
    sent_at: Duration,
    extra_at: Duration,
    /// The least time from one batch to the next.
    interval: Duration,
    /// It takes no appends after the start of this, until its end.
    merging: Range<Duration>,
    is_hurried: bool,
    /// When it last had an outcome, and how that was committed.
    pub(super) answered_at: Duration,
    pub(super) last_commit: Commit,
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
    pub(super) fn new(now: Duration, table: TableId) -> Self {
        Self {
            table,
            pending: VecDeque::new(),
            first: 0,
            appends: 0,
            appended_bytes: 0,
            sent: 0,
            route: None,
            sent_at: Duration::ZERO,
            extra_at: Duration::ZERO,
            interval: Duration::ZERO,
            merging: now..now,
            is_hurried: false,
            answered_at: now,
            last_commit: Commit::default(),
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

    pub(super) fn next_number(&self) -> u64 {
        self.first + self.pending.len() as u64
    }

    /// Returns the command's number.
    pub(super) fn submit(&mut self, now: Duration, command: Command, purpose: T) -> u64 {
        if self.pending.is_empty() {
            self.begin_wait(now);
        }
        match &command {
            Command::Cancel { .. } => self.is_hurried = true,
            Command::Append(appends) => {
                let late_by = now.saturating_sub(self.waiting_since().unwrap_or(now) + MERGE_AFTER);
                self.merging = now..now + (late_by / 2).min(MERGED_INTERVALS_MAX * self.interval);
                self.appends += 1;
                self.appended_bytes += appends.0.len();
            }
            _ => {}
        }
        self.cancels.note_submitted(&command);
        self.pending.push_back((command, purpose, now));
        self.next_number() - 1
    }

    /// Submits a command that leaves now. Call it only from [`Self::extra_batch_at`] on.
    pub(super) fn submit_in_extra_batch(&mut self, now: Duration, command: Command, purpose: T) {
        self.submit(now, command, purpose);
        self.extra_at = now;
    }

    /// When its oldest command with no outcome was submitted.
    pub(super) fn waiting_since(&self) -> Option<Duration> {
        self.pending.front().map(|&(.., at)| at)
    }

    /// Since when it has waited and had no outcome at all.
    pub(super) fn unanswered_since(&self) -> Option<Duration> {
        (!self.pending.is_empty()).then_some(self.waits_since)
    }

    pub(super) fn is_overflowing(&self) -> bool {
        self.pending.len() >= PENDING_MAX
    }

    /// Whether it has had no outcome for longer than that.
    pub(super) fn has_waited(&self, now: Duration, time: Duration) -> bool {
        self.unanswered_since().is_some_and(|at| now > at + time)
    }

    /// Whether another open would only be late, and make others so.
    pub(super) fn is_congested(&self, now: Duration) -> bool {
        self.congestion.is_full(now, self.pending.len() - self.appends)
    }

    /// Whether the table has answered nothing for as long as it takes to find that it is out of reach.
    pub(super) fn is_stalled(&self, now: Duration) -> bool {
        self.stalls_at().is_some_and(|at| now >= at)
    }

    pub(super) fn stalls_at(&self) -> Option<Duration> {
        self.unanswered_since().map(|at| at + STALLED_AFTER)
    }

    pub(super) fn has_room_for_open(&self, now: Duration) -> bool {
        self.pending.len() < WINDOW / 2 && !self.is_congested(now)
    }

    pub(super) fn has_room_for_cancel(&self, tenant: Tenant) -> bool {
        self.cancels.has_room(tenant)
    }

    pub(super) fn has_few_cancels(&self, tenant: Tenant) -> bool {
        self.cancels.has_few(tenant)
    }

    pub(super) fn is_far(&self) -> bool {
        self.lateness == Lateness::Far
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

    /// Sets the way to the log, and the interval between batches. All goes again by a new route, and when it is overdue.
    pub(super) fn set_route(&mut self, now: Duration, route: Option<Route>, interval: Duration) {
        let route = route.filter(|it| it.standing.leader != Leader::Unknown);
        if route != self.route {
            (self.route, self.sent, self.resend_after) = (route, 0, RESEND_AFTER_MIN);
        } else if self.sent > 0 && now >= self.resend_at {
            (self.sent, self.resend_after) = (0, (self.resend_after * 2).min(RESEND_AFTER_MAX));
        }
        self.interval = interval;
    }

    /// Whether appends that were submitted now would leave now.
    pub(super) fn takes_appends(&self, now: Duration) -> bool {
        let Some(appends_at) = self.appends_at() else { return false };
        let is_merging = self.merging.start < now && now < self.merging.end;
        appends_at <= now || (!is_merging && self.send_at().is_some_and(|at| at <= now))
    }

    /// None while the table is behind, or has no room for appends.
    pub(super) fn extra_batch_at(&self) -> Option<Duration> {
        let at = self.sent_at.max(self.extra_at) + EXTRA_BATCH_AFTER;
        let is_behind = self.waiting_since().is_some_and(|since| at > since + MERGE_AFTER);
        self.appends_at().filter(|_| !is_behind).map(|_| at.max(self.merging.end))
    }

    fn appends_at(&self) -> Option<Duration> {
        let has_room = self.appends < APPENDS_PENDING_MAX
            && self.appended_bytes < APPENDED_BYTES_PENDING_MAX
            && self.pending.len() < WINDOW;
        self.route.filter(|_| has_room).map(|_| self.merging.end.max(self.sent_at + self.interval))
    }

    /// Returns the next batch to send, if one is due. `time` is the latest that the table's may be, and
    /// `is_awaited` says whether anyone still waits for a command's outcome.
    pub(super) fn poll_batch(
        &mut self,
        now: Duration,
        lease: LeaseId,
        time: Option<Duration>,
        is_awaited: impl Fn(&T) -> bool,
    ) -> Option<Batch> {
        // Batches of one instant leave in one write.
        if now >= self.send_at()? {
            self.sent_at = now;
        } else if now != self.sent_at && now != self.extra_at {
            return None;
        }
        if self.sent == 0 {
            self.resend_at = now + self.resend_after;
        }
        let places = self.sent..self.sent + self.unsent().min(BATCH_COMMANDS_MAX);
        (self.sent, self.is_hurried) = (places.end, false);
        Some(self.batch(now, lease, time, places, is_awaited))
    }

    /// Returns what it has sent, once in each wait, if a cancel is waiting. The leader drops copies.
    pub(super) fn poll_copy(
        &mut self,
        now: Duration,
        lease: LeaseId,
        time: Option<Duration>,
        is_awaited: impl Fn(&T) -> bool,
    ) -> Option<Batch> {
        self.copy_due_at().filter(|&at| at <= now)?;
        self.copy_at = None;
        let is_small = self.sent < BATCH_COMMANDS_MAX && !self.is_congested(now);
        is_small.then(|| self.batch(now, lease, time, 0..self.sent, is_awaited))
    }

    /// A batch of its oldest command with no outcome, for which nobody waits any more.
    pub(super) fn oldest(&self, now: Duration, lease: LeaseId, time: Option<Duration>) -> Batch {
        self.batch(now, lease, time, 0..self.pending.len().min(1), |_| false)
    }

    fn copy_due_at(&self) -> Option<Duration> {
        self.copy_at.filter(|_| self.sent > 0 && !self.cancels.is_empty() && !self.is_hurried)
    }

    fn batch(
        &self,
        now: Duration,
        lease: LeaseId,
        sent_at: Option<Duration>,
        places: Range<usize>,
        is_awaited: impl Fn(&T) -> bool,
    ) -> Batch {
        let first = self.first + places.start as u64;
        let as_of_now = |(command, purpose, at): &(Command, T, Duration)| {
            let mut command = command.clone();
            table::age(&mut command, now.saturating_sub(*at));
            // Its request has ended, so it must not take the ID from an answer of another body.
            if let Command::Open(open) = &mut command
                && !is_awaited(purpose)
            {
                open.body = None;
            }
            command
        };
        let commands = self.pending.range(places).map(as_of_now).collect();
        Batch { lease, acknowledged: self.first, first, commands, sent_at }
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

    pub(super) fn wake_at(&self, has_appends: bool) -> Option<Duration> {
        let overdue_at =
            self.detour_at.into_iter().chain([self.resend_at]).filter(|_| self.sent > 0);
        let appends_at = self.appends_at().filter(|_| has_appends);
        overdue_at.chain(appends_at).chain(self.send_at()).chain(self.copy_due_at()).min()
    }

    /// Pairs outcomes with their commands. Those that it has had before are skipped, and so are those
    /// after a gap, which will come again.
    pub(super) fn handle_outcomes(
        &mut self,
        now: Duration,
        first: u64,
        outcomes: Vec<Outcome>,
        commit_time: Duration,
    ) -> Vec<(Command, T, Outcome)> {
        let Some(known) = self.first.checked_sub(first) else { return Vec::new() };
        let outcomes = outcomes.into_iter().skip(known as usize);
        let count = outcomes.len().min(self.pending.len());
        if count > 0 {
            let (.., submitted_at) = self.pending[count - 1];
            let wait = now.saturating_sub(submitted_at);
            // A command may wait for the entry before its own, even if the table has nothing else to do.
            let queued_for = wait.saturating_sub(commit_time.saturating_mul(2));
            self.congestion.observe(now, self.pending.len() - self.appends, count, queued_for);
            self.cancels.observe(now, self.pending.range(..count).map(|(it, ..)| it), wait);
            self.lateness = match self.lateness {
                _ if now <= submitted_at + LATE_AFTER => Lateness::Prompt,
                Lateness::Prompt => Lateness::LateSince(now),
                Lateness::LateSince(since) if submitted_at > since + FAR_AFTER => Lateness::Far,
                same => same,
            };
            (self.first, self.sent) = (self.first + count as u64, self.sent.saturating_sub(count));
            self.answered_at = now;
            self.last_commit = Commit { submitted_at, replication: commit_time };
            self.begin_wait(now);
            (self.resend_at, self.resend_after) = (now + RESEND_AFTER_MIN, RESEND_AFTER_MIN);
        }
        for (command, ..) in self.pending.range(..count) {
            if let Command::Append(appends) = command {
                self.appends -= 1;
                self.appended_bytes -= appends.0.len();
            }
        }
        let answered = self.pending.drain(..count).zip(outcomes);
        answered.map(|((command, purpose, _), outcome)| (command, purpose, outcome)).collect()
    }
}
