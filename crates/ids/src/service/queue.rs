//! What a leader has been asked to put in the log, until it has been applied.
//!
//! A gateway that hears nothing sends all of its commands again, and every gateway does so at the same
//! moment. If those copies went into the log, they would make the delay that caused them longer.
//!
//! Cancels and renewals go first, then appends, and then the rest. Each goes with its gateway's earlier commands.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::time::Duration;

use baton_protocol::table::{Batch, Command, LeaseId, Proposal};

/// Appends count as one more command for each so many of their bytes, which take as long to apply.
const APPENDED_BYTES_PER_COMMAND: usize = 256;

/// An entry takes no further proposal once it has this many commands.
const ENTRY_COMMANDS: usize = 2048;

/// Heartbeats share their links and their thread with entries, so only this much may be ahead of them.
const UNAPPLIED_COMMANDS_MAX: usize = 2 * ENTRY_COMMANDS;

/// Entries that wait for disks are ahead of nothing, and a commit waits for up to two syncs. So the log may also
/// have what a replica can apply in that time, unless the disks are taken to hang.
const COMMAND_TIME: Duration = Duration::from_micros(4);
const SYNC_TIME_MAX: Duration = Duration::from_millis(60);

/// While this many commands wait for the log, further proposals are dropped.
const WAITING_COMMANDS_MAX: usize = 1 << 18;

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Cancel,
    Append,
    Other,
}

impl Urgency {
    fn of(command: &Command) -> Self {
        match command {
            Command::Cancel { .. } | Command::Renew(..) => Self::Cancel,
            Command::Append(_) => Self::Append,
            _ => Self::Other,
        }
    }

    /// It overtakes others only until an entry has so many commands, so that a flood starves nobody.
    fn overtakes_until(self) -> usize {
        match self {
            Self::Cancel => ENTRY_COMMANDS / 2,
            Self::Append => ENTRY_COMMANDS / 8 * 7,
            Self::Other => 0,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Queue {
    /// By the order of their arrival.
    waiting: BTreeMap<u64, Proposal>,
    arrivals: u64,
    /// The batches among them, by the most urgent command in each or in a later one of its lease.
    by_urgency: BTreeSet<(Urgency, u64)>,
    by_lease: BTreeSet<(LeaseId, Urgency, u64)>,
    waiting_commands: usize,
    /// In entries that it has written.
    unapplied_commands: usize,
    /// How many of those may be waiting for the disks.
    syncing_commands: usize,
    /// For each gateway with a command that is not yet applied, the unbroken run of numbers that ends there.
    taken: BTreeMap<LeaseId, Range<u64>>,
}

impl Queue {
    /// Takes the commands that it has not taken already.
    pub(super) fn push(&mut self, mut proposal: Proposal) {
        if self.waiting_commands >= WAITING_COMMANDS_MAX {
            return;
        }
        if let Proposal::Batch(batch) = &mut proposal {
            let taken = self.taken.entry(batch.lease).or_insert(batch.first..batch.first);
            if !(taken.start..=taken.end).contains(&batch.first) {
                *taken = batch.first..batch.first;
            }
            if !skip_to(batch, taken.end) {
                return;
            }
            taken.end = end_of(batch);
            let urgency = batch.commands.iter().map(Urgency::of).min().unwrap_or(Urgency::Other);
            self.rank(batch.lease, urgency);
        }
        self.waiting_commands += commands_in(&proposal);
        self.waiting.insert(self.arrivals, proposal);
        self.arrivals += 1;
    }

    /// Notes the batch that is arriving, and makes its lease's earlier ones as urgent.
    fn rank(&mut self, lease: LeaseId, urgency: Urgency) {
        let later =
            (Excluded((lease, urgency, u64::MAX)), Included((lease, Urgency::Other, u64::MAX)));
        let raised = Vec::from_iter(self.by_lease.extract_if(later, |_| true));
        for (_, earlier, arrival) in raised.into_iter().chain([(lease, urgency, self.arrivals)]) {
            self.by_urgency.remove(&(earlier, arrival));
            self.by_urgency.insert((urgency, arrival));
            self.by_lease.insert((lease, urgency, arrival));
        }
    }

    pub(super) fn set_sync_time(&mut self, time: Duration) {
        self.syncing_commands =
            (2 * time.min(SYNC_TIME_MAX)).div_duration_f64(COMMAND_TIME) as usize;
    }

    /// How long a follower takes over the entries that are not yet applied.
    pub(super) fn backlog(&self) -> Duration {
        COMMAND_TIME * self.unapplied_commands as u32
    }

    /// Whether [`Self::take`] would give anything.
    pub(super) fn is_ready(&self) -> bool {
        !self.waiting.is_empty()
            && self.unapplied_commands < UNAPPLIED_COMMANDS_MAX + self.syncing_commands
    }

    /// The proposals for the next entry.
    pub(super) fn take(&mut self) -> Vec<Proposal> {
        let (mut proposals, mut commands) = (Vec::new(), 0);
        while commands < ENTRY_COMMANDS
            && self.is_ready()
            && let Some(proposal) = self.pop(commands)
        {
            commands += commands_in(&proposal);
            proposals.push(proposal);
        }
        self.waiting_commands -= commands;
        self.unapplied_commands += commands;
        proposals
    }

    /// Takes the next proposal for an entry that has so many commands.
    fn pop(&mut self, commands: usize) -> Option<Proposal> {
        let arrival = match self.by_urgency.first() {
            Some(&(urgency, arrival)) if commands < urgency.overtakes_until() => arrival,
            _ => *self.waiting.keys().next()?,
        };
        let proposal = self.waiting.remove(&arrival)?;
        if let Proposal::Batch(batch) = &proposal {
            for urgency in [Urgency::Cancel, Urgency::Append, Urgency::Other] {
                self.by_urgency.remove(&(urgency, arrival));
                self.by_lease.remove(&(batch.lease, urgency, arrival));
            }
        }
        Some(proposal)
    }

    /// It may be an earlier leader's. That only lets a little more into the log.
    pub(super) fn note_applied(&mut self, proposal: &Proposal) {
        self.unapplied_commands = self.unapplied_commands.saturating_sub(commands_in(proposal));
        if let Proposal::Batch(batch) = proposal
            && self.taken.get(&batch.lease).is_some_and(|it| it.end <= end_of(batch))
        {
            self.taken.remove(&batch.lease);
        }
    }
}

/// The number after its last command's.
pub(super) fn end_of(batch: &Batch) -> u64 {
    batch.first.saturating_add(batch.commands.len() as u64)
}

/// Drops the commands before that number. False if it has dropped them all.
pub(super) fn skip_to(batch: &mut Batch, number: u64) -> bool {
    let skipped = batch.commands.len().min(number.saturating_sub(batch.first) as usize);
    batch.commands.drain(..skipped);
    batch.first += skipped as u64;
    skipped == 0 || !batch.commands.is_empty()
}

pub(super) fn time_to_apply(proposal: &Proposal) -> Duration {
    COMMAND_TIME * commands_in(proposal) as u32
}

fn commands_in(proposal: &Proposal) -> usize {
    let weight = |command: &Command| match command {
        Command::Append(appends) => 1 + appends.0.len() / APPENDED_BYTES_PER_COMMAND,
        _ => 1,
    };
    match proposal {
        Proposal::Batch(batch) => batch.commands.iter().map(weight).sum::<usize>().max(1),
        Proposal::Acquire { .. } | Proposal::Order(..) => 1,
    }
}
