//! One voter of one table's Raft group: elections, the log, and which messages wait for the disk.
//!
//! Only a vote, a request for one and an acknowledgement wait. So heartbeats go on while a disk hangs,
//! and a leader applies what a majority has synced, whether or not its own disk is among them.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use raft::prelude::{ConfState, Entry, HardState, Message, MessageType};
use raft::{Config, RaftState, RawNode, StateRole};

use super::log::Log;
use super::pacing::Pacing;
use super::sluggishness::Sluggishness;
use super::timeouts::{TICK, Timeouts};
use super::{REPLICAS_MAX, Settings};
use crate::disk::Position;

/// A leader sends heartbeats at least this often.
const HEARTBEAT_TICKS_MAX: usize = 4;

/// With [`MESSAGES_IN_FLIGHT_MAX`], it keeps a slow follower's backlog within a link's outbox. A
/// link on which no whole message arrives in a second is taken for broken.
const ENTRY_BYTES_MAX: usize = 32 << 10;
const MESSAGES_IN_FLIGHT_MAX: usize = 128;

/// A leader proposes no more while so many entries wait for a majority.
const UNCOMMITTED_ENTRIES_MAX: u64 = 256;

/// A replica takes no more entries while so many bytes of them wait for its disk.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

/// A term, and the vote that was cast in it.
pub(super) type Ballot = (u64, u64);

pub(super) struct Consensus {
    node: RawNode<Log>,
    replicas: usize,
    pub timeouts: Timeouts,
    pacing: Pacing,
    sluggishness: Sluggishness,
    /// What waits for the next write to the disk, and for the one in flight.
    unwritten: Waiting,
    writing: Option<Waiting>,
    synced_ballot: Ballot,
    /// How many ticks after its own turn to stand every other replica has had one.
    others_ticks: u32,
    /// For how many ticks it has had no leader, since it let its turn pass.
    deferred_ticks: Option<u32>,
    /// Messages whose write has ended.
    released: Vec<Message>,
}

#[derive(Default)]
struct Waiting {
    /// The number of the library's last `Ready`.
    ready: u64,
    ballot: Ballot,
    messages: Vec<Message>,
}

/// Raft takes zero to mean nobody.
pub(super) fn raft_id(ordinal: usize) -> u64 {
    ordinal as u64 + 1
}

fn ordinal_of(id: u64) -> Option<usize> {
    id.checked_sub(1).map(|it| it as usize)
}

impl Consensus {
    /// Starts as a follower, with a snapshot at `base` and the entries that follow it on its disk.
    pub fn start(
        settings: &Settings,
        (base, entries): (Position, VecDeque<Entry>),
        committed: u64,
        (term, vote): Ballot,
    ) -> Self {
        let &Settings { ordinal, replicas, election_timeout, .. } = settings;
        // Election timeouts are staggered by ordinal. So votes seldom split, and nothing is drawn at random.
        let ticks = election_timeout.div_duration_f64(TICK).round() as usize;
        let stagger = ticks.div_ceil(5);
        let heartbeat_tick = (ticks * 2 / 5).min(HEARTBEAT_TICKS_MAX);
        let min_election_tick = ticks + ordinal * stagger;
        let config = Config {
            id: raft_id(ordinal),
            applied: base.index,
            heartbeat_tick,
            // The others must have given up on the leader by the time that the first one stands.
            election_tick: ticks - stagger,
            min_election_tick,
            max_election_tick: min_election_tick + 1,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: ENTRY_BYTES_MAX as u64,
            max_inflight_msgs: MESSAGES_IN_FLIGHT_MAX,
            ..Config::default()
        };
        let commit = committed.max(base.index);
        let state = HardState { term, vote, commit, ..HardState::default() };
        let voters = ConfState::from(((0..replicas).map(raft_id), []));
        let log = Log::new(RaftState::new(state, voters), base, entries);
        let node = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        Self {
            node: node.expect("the settings are valid"),
            replicas,
            timeouts: Timeouts::new(election_timeout),
            pacing: Pacing::default(),
            sluggishness: Sluggishness::default(),
            unwritten: Waiting::default(),
            writing: None,
            synced_ballot: (term, vote),
            others_ticks: ((REPLICAS_MAX - ordinal) * stagger) as u32,
            deferred_ticks: None,
            released: Vec::new(),
        }
    }

    pub fn log(&self) -> &Log {
        self.node.store()
    }

    pub fn log_mut(&mut self) -> &mut Log {
        self.node.mut_store()
    }

    /// As [`Log::trim`]. The library reads each entry once more, after the disk has it.
    pub fn trim(&mut self, unwanted: u64, applied: u64, bytes_max: usize) {
        let done = applied.min(self.node.raft.raft_log.applied);
        self.log_mut().trim(unwanted, done, bytes_max);
    }

    /// With the entries that have come since it last settled.
    pub fn unwritten_bytes(&self) -> usize {
        self.log().unwritten_bytes() + self.node.raft.raft_log.unstable.entries_size
    }

    pub fn first_index(&self) -> u64 {
        self.node.raft.raft_log.first_index()
    }

    pub fn last(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }

    pub fn committed(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    pub fn ballot(&self) -> Ballot {
        (self.node.raft.term, self.node.raft.vote)
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    /// The leader's ordinal.
    pub fn leader(&self) -> Option<usize> {
        ordinal_of(self.node.raft.leader_id)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Learns that this entry is committed. False if its log does not reach so far.
    pub fn commit_to(&mut self, Position { term, index }: Position) -> bool {
        let log = &mut self.node.raft.raft_log;
        index <= log.committed || log.maybe_commit(index, term)
    }

    /// Goes on in that term, unless its own is higher, as one in which it has voted.
    pub fn spend_vote(&mut self, term: u64) {
        let raft = &mut self.node.raft;
        raft.become_follower(term.max(raft.term), raft::INVALID_ID);
        raft.vote = raft.id;
    }

    /// Stops counting on what that replica, which may be this one, did in its earlier lives.
    pub fn note_new_life(&mut self, ordinal: usize) {
        let (id, raft) = (raft_id(ordinal), &mut self.node.raft);
        let (next, is_own) = (raft.raft_log.last_index() + 1, id == raft.id);
        // A campaign goes on unless it has that vote. Or else one that keeps restarting would end them all.
        let has_its_vote =
            raft.state != StateRole::Follower && raft.prs().votes().contains_key(&id);
        if raft.state == StateRole::Leader && !is_own {
            let progress = raft.mut_prs().get_mut(id).expect("every ordinal is a voter");
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
            raft.lead_transferee.take_if(|it| *it == id);
        } else if has_its_vote || raft.leader_id == id || is_own {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        let is_current = |it: &Message| !is_own && it.to != id;
        let writing = self.writing.iter_mut().map(|it| &mut it.messages);
        let waiting = [&mut raft.msgs, &mut self.unwritten.messages, &mut self.released];
        writing.chain(waiting).for_each(|it| it.retain(is_current));
        self.pacing.retain(is_current);
    }

    /// `sync_time` is that of the disks which a commit needs. No other leader would be spared its `backlog`.
    pub fn tick(&mut self, ticks: u32, sync_time: Duration, backlog: Duration) {
        if self.is_leader() && ticks >= self.ticks_to_sleep() {
            self.pacing.set_spares(self.spare_followers());
        }
        self.pacing.pass(TICK * ticks);
        self.timeouts.set_delays(sync_time, backlog);
        let has_followers = self.is_leader() && self.replicas > 1;
        let log_ends = has_followers.then(|| (self.last().index, self.committed()));
        if self.sluggishness.must_resign(TICK * ticks, log_ends, 3 * sync_time + backlog) {
            self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        for _ in 0..ticks {
            let awaits_disk = self.leader().is_none() && self.ballot() != self.synced_ballot;
            if !awaits_disk && self.timeouts.counts_tick() {
                self.node.tick();
                let raft = &self.node.raft;
                if self.is_leader() && raft.election_elapsed + 1 == raft.election_timeout() {
                    self.timeouts.note_roll_call();
                }
            } else if self.is_leader() {
                // Heartbeats keep their pace.
                let elapsed = &mut self.node.raft.election_elapsed;
                *elapsed = elapsed.saturating_sub(1);
                self.node.tick();
            }
        }
        let was_needed = self.is_needed();
        self.deferred_ticks = self.deferred_ticks.map(|it| it.saturating_add(ticks));
        if self.is_needed() && !was_needed && self.node.raft.state == StateRole::PreCandidate {
            _ = self.node.campaign();
        }
    }

    /// Whether the others have failed to elect a leader. It may have entries that they all lack.
    fn is_needed(&self) -> bool {
        self.deferred_ticks.is_some_and(|ticks| ticks >= self.others_ticks)
    }

    /// How long until its next heartbeat, or until it must look whether its leader is silent.
    pub fn ticks_to_sleep(&self) -> u32 {
        let raft = &self.node.raft;
        let ticks = match self.is_leader() {
            true => raft.heartbeat_timeout().saturating_sub(raft.heartbeat_elapsed()),
            false => raft.randomized_election_timeout().saturating_sub(raft.election_elapsed),
        };
        // A follower that slept for its whole timeout could not tell a pause from its leader's silence.
        ticks.clamp(1, raft.heartbeat_timeout() + 2) as u32
    }

    /// The voters beyond the majority that has the longest logs.
    fn spare_followers(&self) -> Vec<u64> {
        let raft = &self.node.raft;
        let voters = (0..self.replicas).map(raft_id);
        let mut followers = Vec::from_iter(voters.filter(|&id| id != raft.id));
        // The lowest ordinal is the first to stand, and can win only with the whole log.
        followers.sort_by_key(|&id| (Reverse(raft.prs().get(id).map(|it| it.matched)), id));
        followers.into_iter().skip(self.replicas / 2).collect()
    }

    /// Has every follower told of each entry and each commit at once, for a while.
    pub fn hurry(&mut self) {
        self.pacing.hurry();
    }

    /// Whether the leader counts on entries that this replica has forgotten. The library would panic.
    pub fn has_forgotten(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgHeartbeat
            && message.term >= self.term()
            && message.commit > self.last().index
    }

    /// It neither stands nor votes for a log that ends before `floor`.
    pub fn step(&mut self, message: Message, floor: Position) {
        let is_refused = match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                Position { term: message.log_term, index: message.index } < floor
            }
            MessageType::MsgTimeoutNow => self.last() < floor,
            // The library would count a stale grant towards the next term, and so depose a healthy leader.
            MessageType::MsgRequestPreVoteResponse => {
                !message.reject && (message.term <= self.term() || self.last() < floor)
            }
            // Nobody can have answered a request that still waits for the disk, or have entries that were never sent.
            MessageType::MsgRequestVoteResponse => self.ballot() != self.synced_ballot,
            MessageType::MsgAppendResponse => {
                message.term == self.term() && message.index > self.last().index
            }
            MessageType::MsgAppend => self.unwritten_bytes() > UNWRITTEN_BYTES_MAX,
            _ => false,
        };
        if message.msg_type == MessageType::MsgHeartbeat && message.term >= self.term() {
            self.timeouts.note_leader();
        }
        if !is_refused {
            _ = self.node.step(message);
        }
    }

    /// That replica says that it does not lead. If it was the leader, its silence need not be waited for.
    pub fn note_not_leading(&mut self, ordinal: usize) {
        let raft = &mut self.node.raft;
        if raft.leader_id == raft_id(ordinal) {
            raft.election_elapsed = raft.election_elapsed.max(raft.election_timeout());
            self.timeouts.note_resignation();
        }
    }

    pub fn can_propose(&self) -> bool {
        self.is_leader()
            && self.node.raft.lead_transferee.is_none()
            && self.last().index - self.committed() < UNCOMMITTED_ENTRIES_MAX
            && self.unwritten_bytes() <= UNWRITTEN_BYTES_MAX
    }

    /// Call it only if it [can](Self::can_propose). Returns the entry's position.
    pub fn propose(&mut self, data: Vec<u8>) -> Position {
        self.node.propose(Vec::new(), data).expect("a leader takes proposals");
        self.last()
    }

    /// Goes on with a follower that had fallen behind the log, and whose copy reaches `applied`.
    pub fn resume(&mut self, ordinal: usize, applied: u64) {
        // That copy's donor may know of a commit which a new leader does not.
        let (first, last) = (self.first_index(), self.last().index);
        if self.is_leader()
            && (first..=last + 1).contains(&(applied + 1))
            && let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(ordinal))
            && progress.next_idx < first
        {
            progress.become_probe();
            progress.next_idx = applied + 1;
        }
    }

    /// Asks the one with the longest log, of those given, to lead. It proposes nothing meanwhile.
    pub fn hand_over(&mut self, willing: impl Iterator<Item = usize>) {
        let progress = self.node.raft.prs();
        let successor =
            willing.map(raft_id).max_by_key(|&id| progress.get(id).map(|it| it.matched));
        if let (Some(successor), None) = (successor, self.node.raft.lead_transferee) {
            self.node.transfer_leader(successor);
        }
    }

    /// Does what the library has made ready. A replica that is not `fit_to_lead` stands only as the last.
    pub fn settle(&mut self, fit_to_lead: bool, mut send: impl FnMut(usize, Message)) {
        let mut send = |it: Message| send(ordinal_of(it.to).expect("it is to a voter"), it);
        match self.node.raft.state {
            _ if self.leader().is_some() => self.deferred_ticks = None,
            StateRole::PreCandidate if !fit_to_lead => _ = self.deferred_ticks.get_or_insert(0),
            _ => {}
        }
        let may_stand = fit_to_lead || self.is_needed();
        // Otherwise followers learn of a commit from the next entry or heartbeat.
        self.node.skip_bcast_commit(!self.pacing.is_hurried());
        self.released.drain(..).for_each(&mut send);
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            for message in [ready.take_messages(), ready.take_persisted_messages()].concat() {
                match (message.msg_type, message.reject) {
                    (MessageType::MsgRequestPreVote, _) if !may_stand => {}
                    (MessageType::MsgRequestPreVoteResponse, false) => {
                        self.timeouts.note_pre_vote_granted();
                        send(message);
                    }
                    (
                        MessageType::MsgRequestVote
                        | MessageType::MsgRequestVoteResponse
                        | MessageType::MsgAppendResponse,
                        false,
                    ) => self.unwritten.hold(message),
                    _ => self.pacing.send(message, &mut send),
                }
            }
            self.node.mut_store().append(ready.take_entries());
            self.unwritten.ready = ready.number();
            self.node.advance_append_async(ready);
            self.node.advance_apply();
        }
    }

    /// Notes that a write with its ballot and its whole log has begun. It must be [settled](Self::settle).
    pub fn begin_write(&mut self) {
        self.writing = Some(Waiting { ballot: self.ballot(), ..mem::take(&mut self.unwritten) });
    }

    /// Notes that this write is synced.
    pub fn end_write(&mut self) {
        let Some(Waiting { ready, ballot, mut messages }) = self.writing.take() else { return };
        self.node.on_persist_ready(ready);
        self.released.append(&mut messages);
        if mem::replace(&mut self.synced_ballot, ballot) != ballot && self.leader().is_none() {
            self.timeouts.note_vote_synced(ordinal_of(self.node.raft.id).expect("it is a voter"));
        }
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }
}

impl Waiting {
    /// Of two messages that say the same, or acknowledge one leader's entries, it keeps only the greater.
    fn hold(&mut self, message: Message) {
        let gist = |it: &Message| (it.msg_type, it.to, it.term);
        match self.messages.iter_mut().find(|it| gist(it) == gist(&message)) {
            Some(held) if held.index <= message.index => *held = message,
            Some(_) => {}
            None => self.messages.push(message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(ordinal: usize, term: u64) -> Consensus {
        let log = (Position { term: 1, index: 1 }, VecDeque::new());
        Consensus::start(&Settings::new(ordinal, 3), log, 1, (term, raft::INVALID_ID))
    }

    /// The term in which those replicas have a leader after 60 ticks, if each message takes `delay` ticks.
    fn elect(replicas: usize, head_starts: &[(usize, u32)], delay: usize) -> Option<u64> {
        let mut group = Vec::from_iter(head_starts.iter().map(|&(ordinal, head_start)| {
            let log = (Position { term: 1, index: 1 }, VecDeque::new());
            let settings = Settings::new(ordinal, replicas);
            let mut member = Consensus::start(&settings, log, 1, (1, raft::INVALID_ID));
            member.tick(head_start, Duration::ZERO, Duration::ZERO);
            (ordinal, member)
        }));
        let mut network = VecDeque::from(vec![Vec::<(usize, Message)>::new(); delay]);
        for _ in 0..60 {
            let (arrived, mut sent) = (network.pop_front().unwrap(), Vec::new());
            for (ordinal, member) in &mut group {
                member.tick(1, Duration::ZERO, Duration::ZERO);
                let its = arrived.iter().filter(|(to, _)| to == ordinal);
                its.for_each(|(_, it)| member.step(it.clone(), Position::default()));
                member.settle(true, |to, it| sent.push((to, it)));
                member.begin_write();
                member.end_write();
                member.settle(true, |to, it| sent.push((to, it)));
            }
            network.push_back(sent);
        }
        group.iter().find(|(_, it)| it.is_leader()).map(|(_, it)| it.term())
    }

    #[test]
    fn votes_split_only_once_though_a_message_takes_as_long_as_the_stagger() {
        for (delay, head_start) in (1..=3).flat_map(|delay| (0..5).map(move |it| (delay, it))) {
            let term = elect(3, &[(1, 0), (2, head_start)], delay);
            assert!(matches!(term, Some(2 | 3)), "{term:?} with {delay} and {head_start}");
        }
    }

    /// All three must agree, and one of them has only voted.
    #[test]
    fn nor_do_they_split_again_among_three_replicas_of_five() {
        for [a, b, c] in [[0, 1, 2], [1, 2, 3], [1, 2, 4], [1, 3, 4], [2, 3, 4]] {
            for (delay, starts) in (1..=2).flat_map(|delay| (0..25).map(move |it| (delay, it))) {
                let group = [(a, 0), (b, starts / 5), (c, starts % 5)];
                let term = elect(5, &group, delay);
                assert!(matches!(term, Some(2 | 3)), "{term:?} with {delay} and {group:?}");
            }
        }
    }

    #[test]
    fn a_leader_goes_on_with_a_follower_whose_copy_is_past_the_last_commit_that_it_knows_of() {
        let entries = VecDeque::from([Entry { term: 1, index: 6, ..Entry::default() }]);
        let log = (Position { term: 1, index: 5 }, entries);
        let mut leader = Consensus::start(&Settings::new(0, 3), log, 5, (1, raft::INVALID_ID));
        leader.node.raft.become_candidate();
        leader.node.raft.become_leader();
        leader.node.raft.mut_prs().get_mut(raft_id(1)).unwrap().next_idx = 2;
        leader.resume(1, 6);
        assert_eq!(leader.node.raft.prs().get(raft_id(1)).unwrap().next_idx, 7);
    }

    #[test]
    fn a_pre_vote_that_was_granted_for_an_earlier_term_starts_no_election() {
        let mut consensus = start(0, 3);
        consensus.tick(10, Duration::ZERO, Duration::ZERO);
        for term in [3, 4] {
            let (msg_type, from, to) = (MessageType::MsgRequestPreVoteResponse, 2, 1);
            let grant = Message { msg_type, from, to, term, ..Message::default() };
            consensus.step(grant, Position::default());
            assert_eq!(consensus.term(), term);
        }
    }
}
