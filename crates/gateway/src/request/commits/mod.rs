//! How much of an answer the ID table has committed, and whether this gateway is the one that adds to it.
//!
//! A token is delivered only once it is committed, and whoever commits the next token owns the answer.
//!
//! ```text
//! Opening ──▶ Following ── no writer, or the log has stopped growing ──▶ Writing ◀──▶ OutOfRoom
//!    │            ▲                                                         │
//!    ▼            └───────── another run has won ───────────────────────────┘
//! Unlogged
//! ```
//!
//! A *run* is one attempt to extend the committed log. Only the table ends one, so every race has a winner.
//! [`Commits`] only decides: it is told what the table
//! has said and the time, and [`super::table`] carries out its [`Step`]s. Lengths count positions, of which
//! an ending takes one.

use std::num::NonZeroU32;
use std::time::Duration;

/// A stream waits this long for the table, whatever the cause. It can then be resumed.
const TABLE_WAIT_MAX: Duration = Duration::from_secs(30);

/// A follower leaves a writer this long to add a token, unless its model is slower.
pub(super) const STALL_MIN: Duration = Duration::from_millis(250);

/// It is left the time for a commit too, up to this.
const COMMIT_TIME_MAX: Duration = Duration::from_secs(1);

/// That time doubles with each lost run, so that duplicates of a slow stream stop taking it from each other.
const DOUBLINGS_MAX: u8 = 5;

/// Half of the gateway's tick, so that a follower reads at every tick.
const READ_INTERVAL: Duration = Duration::from_millis(10);

/// A writer with nothing to append reads this often, in case another gateway has gone on meanwhile.
const IDLE_READ_INTERVAL: Duration = Duration::from_secs(1);

/// One that may have a rival reads after this part of the time for which it has had one. So it soon sees that
/// rival's tokens, and a zone's resumes do not flood the table while they wait for workers.
const RIVAL_READ_DIVISOR: u32 = 4;

/// A read that has had no reply for this long is made again.
const READ_TIMEOUT: Duration = Duration::from_millis(150);

const ROOM_BACKOFF: Duration = Duration::from_millis(250);

/// The commit of one token in this many is timed, beginning with the first.
const TOKENS_PER_SAMPLE: u32 = 16;

/// `R` names a run.
pub(super) struct Commits<R> {
    role: Role<R>,
    /// So much of this gateway's log is committed.
    length: u32,
    /// The length after the append that is being timed.
    timed: Option<NonZeroU32>,
    /// Since when the table has owed it a commit or a read.
    waiting_since: Duration,
    /// What only a change of role or a read needs, out of the way of the tokens.
    view: Box<View>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role<R> {
    /// The table has yet to say whether the ID has an answer.
    Opening,
    Following,
    /// The run has been given the log up to `appended`.
    Writing {
        run: R,
        appended: u32,
        has_won: bool,
    },
    /// The table had no room for its tail. It begins another run then.
    OutOfRoom {
        until: Duration,
    },
    /// No table has its ID, so it waits for no commit.
    Unlogged,
}

/// What it knows of the log in the table.
struct View {
    length: u32,
    /// Another run may be adding to it.
    has_writer: bool,
    /// For how long it has not grown, counting only time in which the table commits.
    idle: Duration,
    /// Its own last run lost here. So the log has a writer, whatever a replica that lags may say.
    lost_at: Option<u32>,
    lost_runs: u8,
    /// Since when another run may have been racing its own, which has not won since.
    raced_since: Option<Duration>,
    stall: Duration,
    /// No append has won since one found no room.
    lacks_room: bool,
    read_at: Duration,
    next_read_at: Duration,
    /// When the append that is being timed was made.
    timed_since: Duration,
}

/// What an open or a read says of the log.
#[derive(Clone, Copy)]
pub(super) struct Sight {
    pub(super) length: usize,
    pub(super) has_writer: bool,
}

/// What a request is to do next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Wait,
    /// Read the log, from what is committed here.
    Read,
    /// Begin a run, and [say so](Commits::begin).
    Begin,
    /// End the clients' answers, since the table has been waited for too long.
    GiveUp,
}

impl<R: Copy + PartialEq> Commits<R> {
    pub(super) fn new(now: Duration, is_logged: bool) -> Self {
        let view = Box::new(View {
            length: 0,
            has_writer: false,
            idle: Duration::ZERO,
            lost_at: None,
            lost_runs: 0,
            raced_since: None,
            stall: STALL_MIN,
            lacks_room: false,
            read_at: Duration::ZERO,
            next_read_at: Duration::ZERO,
            timed_since: Duration::ZERO,
        });
        let role = if is_logged { Role::Opening } else { Role::Unlogged };
        Self { role, length: 0, timed: None, waiting_since: now, view }
    }

    /// So much of the log may be delivered.
    #[inline]
    pub(super) fn deliverable(&self) -> usize {
        if self.is_unlogged() { usize::MAX } else { self.length as usize }
    }

    #[inline]
    pub(super) fn is_unlogged(&self) -> bool {
        matches!(self.role, Role::Unlogged)
    }

    pub(super) fn is_opening(&self) -> bool {
        self.role == Role::Opening
    }

    pub(super) fn is_following(&self) -> bool {
        self.role == Role::Following
    }

    /// Whether workers may make its next tokens.
    pub(super) fn is_writing(&self) -> bool {
        matches!(self.role, Role::Writing { has_won: true, .. } | Role::Unlogged)
            || (self.run().is_some() && !self.view.lacks_room)
    }

    /// Whether another gateway was writing the answer when this one last followed it.
    pub(super) fn has_another_writer(&self) -> bool {
        self.view.has_writer
    }

    pub(super) fn length_in_table(&self) -> usize {
        self.view.length as usize
    }

    /// Whether an open or an append has yet to be answered.
    pub(super) fn waits_for_table(&self) -> bool {
        match self.role {
            Role::Opening | Role::OutOfRoom { .. } => true,
            Role::Writing { appended, .. } => appended > self.length,
            Role::Following | Role::Unlogged => false,
        }
    }

    pub(super) fn is_overdue(&self, now: Duration) -> bool {
        let is_owed = self.is_following() || self.waits_for_table();
        is_owed && now - self.waiting_since > TABLE_WAIT_MAX
    }

    /// Decides the next step of an answer whose ending is not committed. One that `is_streaming` learns of
    /// another run from its own appends, and need not read.
    pub(super) fn step(&mut self, now: Duration, is_streaming: bool) -> Step {
        match self.role {
            _ if self.is_overdue(now) => Step::GiveUp,
            Role::Following if self.length == self.view.length && self.view.is_abandoned() => {
                Step::Begin
            }
            Role::OutOfRoom { until } if now >= until => Step::Begin,
            Role::Following => self.view.take_read(now),
            Role::Writing { .. } if !is_streaming && !self.waits_for_table() => {
                self.view.take_read(now)
            }
            _ => Step::Wait,
        }
    }

    /// The gateway itself is what keeps it from reading, so that time is not held against the table.
    pub(super) fn pause(&mut self, now: Duration) {
        (self.waiting_since, self.view.read_at) = (now, now);
    }
}

/// Following.
impl<R: Copy + PartialEq> Commits<R> {
    /// The ID is open. Its log had not grown for `idle`, and a writer is to be left `stall` for a token.
    pub(super) fn opened(&mut self, now: Duration, sight: Sight, idle: Duration, stall: Duration) {
        let view = &mut *self.view;
        (view.length, view.has_writer) = (sight.length as u32, sight.has_writer);
        // The writer's commits are about as slow as this open was.
        let commit_time = (now - self.waiting_since).min(COMMIT_TIME_MAX);
        (view.idle, view.stall) = (idle, stall + commit_time);
        self.follow(now);
    }

    /// Takes note of a read. `is_committing`: a writer could have added to the log since the last one.
    pub(super) fn saw(&mut self, now: Duration, sight: Sight, is_committing: bool) {
        let (is_following, view) = (self.is_following(), &mut *self.view);
        let (length, known) = (sight.length as u32, view.length.max(self.length));
        let passed = now - std::mem::replace(&mut view.read_at, now);
        if length > known {
            (view.length, view.idle) = (length, Duration::ZERO);
        } else if length == known && is_committing {
            view.idle += passed.min(READ_TIMEOUT);
        }
        // A replica that lags says nothing new.
        if is_following && length >= known {
            view.has_writer = sight.has_writer;
        }
        if is_following && (length > known || is_committing) {
            self.waiting_since = now;
        }
        view.next_read_at =
            now + if is_following { READ_INTERVAL } else { view.writers_read_interval(now) };
    }

    /// A follower's log has been read up to there.
    pub(super) fn read_up_to(&mut self, now: Duration, length: usize) {
        if length as u32 > self.length {
            (self.length, self.waiting_since) = (length as u32, now);
            if self.length < self.view.length {
                self.view.next_read_at = now;
            }
        }
    }

    /// Its last run lost to another choice's beginning, and not to a writer that it should wait for.
    pub(super) fn forget_rival(&mut self) {
        self.view.lost_at = None;
    }

    fn follow(&mut self, now: Duration) {
        (self.role, self.view.lacks_room, self.view.next_read_at) = (Role::Following, false, now);
        self.pause(now);
    }
}

/// Writing.
impl<R: Copy + PartialEq> Commits<R> {
    /// That run is to go on from what is committed.
    pub(super) fn begin(&mut self, now: Duration, run: R) {
        self.role = Role::Writing { run, appended: self.length, has_won: false };
        self.timed = None;
        self.view.raced_since = (self.length > 0).then_some(now);
        self.view.next_read_at = now + self.view.writers_read_interval(now);
    }

    pub(super) fn run(&self) -> Option<R> {
        let Role::Writing { run, .. } = self.role else { return None };
        Some(run)
    }

    /// The log has grown to that length. Returns the run that is to append the rest, and from where.
    #[inline]
    pub(super) fn append(&mut self, now: Duration, length: usize) -> Option<(R, usize)> {
        let Role::Writing { run, appended, .. } = &mut self.role else { return None };
        let from = std::mem::replace(appended, length as u32);
        if from == self.length {
            self.waiting_since = now;
        }
        if from.next_multiple_of(TOKENS_PER_SAMPLE) < *appended && self.timed.is_none() {
            (self.timed, self.view.timed_since) = (NonZeroU32::new(*appended), now);
        }
        (from < *appended).then_some((*run, from as usize))
    }

    /// That run has committed the log up to there. False if it is an earlier one, whose tokens may have been
    /// dropped since, so that its outcome says nothing of this log.
    #[inline]
    pub(super) fn committed(&mut self, now: Duration, run: R, length: usize) -> bool {
        let Role::Writing { run: own, has_won, .. } = &mut self.role else { return false };
        if *own != run {
            return false;
        } else if !std::mem::replace(has_won, true) {
            (self.view.raced_since, self.view.lacks_room) = (None, false);
        }
        (self.length, self.waiting_since) = (length as u32, now);
        true
    }

    /// How long the append that is being timed has taken, once it is committed.
    #[inline]
    pub(super) fn take_commit_time(&mut self, now: Duration) -> Option<Duration> {
        self.timed.take_if(|it| it.get() <= self.length).map(|_| now - self.view.timed_since)
    }

    /// Another gateway has taken its stream, and either's append may yet win. It watches the log, and
    /// returns until when it is to leave that one alone.
    pub(super) fn give_way(&mut self, now: Duration) -> Duration {
        if let Role::Writing { has_won, .. } = &mut self.role {
            (*has_won, self.view.raced_since, self.view.next_read_at) = (true, Some(now), now);
        }
        now + self.view.patience()
    }

    /// Whether the table has more than its own run has appended, which only another can have added.
    pub(super) fn is_overtaken(&self) -> bool {
        matches!(self.role, Role::Writing { appended, .. } if self.view.length > appended)
    }

    /// Gives its run up to another gateway, and follows. What is not committed must be dropped.
    pub(super) fn lose(&mut self, now: Duration) {
        let view = &mut *self.view;
        view.length = view.length.max(self.length);
        (view.has_writer, view.idle, view.lost_at) = (true, Duration::ZERO, Some(self.length));
        view.lost_runs = DOUBLINGS_MAX.min(view.lost_runs + 1);
        self.follow(now);
    }

    /// Its run has found no room. It keeps its tail for the next.
    pub(super) fn find_no_room(&mut self, now: Duration) {
        (self.role, self.waiting_since) = (Role::OutOfRoom { until: now + ROOM_BACKOFF }, now);
        self.view.lacks_room = true;
    }
}

impl View {
    fn is_abandoned(&self) -> bool {
        let has_a_rival = self.has_writer || self.lost_at == Some(self.length);
        !has_a_rival || self.idle >= self.patience()
    }

    fn patience(&self) -> Duration {
        self.stall * (1 << self.lost_runs)
    }

    fn writers_read_interval(&self, now: Duration) -> Duration {
        let interval = |since: Duration| (now - since) / RIVAL_READ_DIVISOR;
        self.raced_since
            .map_or(IDLE_READ_INTERVAL, interval)
            .clamp(READ_INTERVAL, IDLE_READ_INTERVAL)
    }

    fn take_read(&mut self, now: Duration) -> Step {
        if now < self.next_read_at {
            return Step::Wait;
        }
        self.next_read_at = now + READ_TIMEOUT;
        Step::Read
    }
}

#[cfg(test)]
mod tests;
