//! No message of Raft's makes a replica panic, and nor does any entry that it brings.

use std::panic::catch_unwind;

use protobuf::ProtobufEnum;
use raft::prelude::{Entry, EntryType, Message, MessageType};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::faults::seeds;
use super::{Body, Conditions, PeerMessage, World, ms};
use crate::Settings;

impl World {
    /// As a rule the usual value, or one beside it.
    fn near(&mut self, usual: u64) -> u64 {
        match self.random.random_range(0..40) {
            0 => *[0, 1, 1 << 40, u64::MAX - 1, u64::MAX].choose(&mut self.random).unwrap(),
            1..5 => usual.wrapping_add(self.random.random_range(1..4)),
            5..9 => usual.saturating_sub(self.random.random_range(1..4)),
            _ => usual,
        }
    }

    fn any_entry(&mut self, index: u64, term: u64) -> Entry {
        let settings = Settings::with_lease(ms(5_000));
        let settings = Settings { rules: self.near(settings.rules.into()) as u32, ..settings };
        let entry = crate::Entry { elapsed: ms(1), settings, proposals: Vec::new() };
        let mut data = minicbor::to_vec(entry).unwrap();
        data.truncate(self.near(data.len() as u64) as usize);
        let is_usual = !self.one_in(20);
        let entry_type = if is_usual { EntryType::EntryNormal } else { EntryType::EntryConfChange };
        let (index, term) = (self.near(index), self.near(term));
        Entry { index, term, entry_type, data: data.into(), ..Entry::default() }
    }

    /// One that the receiver might expect, but for some of its fields.
    fn any_message(&mut self, from: usize, to: usize) -> Option<Message> {
        let consensus = &self.machines[to].replica.as_ref()?.member.as_ref()?.consensus;
        let (term, last, committed) = (consensus.term(), consensus.last(), consensus.committed());
        let (term, index) = (self.near(term), self.near(last.index));
        let entries = (1..=self.random.random_range(0..3))
            .map(|it| self.any_entry(index.wrapping_add(it), term))
            .collect();
        let commit = if self.one_in(2) { committed } else { last.index + 2 };
        let any_kind = *MessageType::values().choose(&mut self.random)?;
        Some(Message {
            msg_type: if self.one_in(4) { MessageType::MsgAppend } else { any_kind },
            from: self.near(from as u64 + 1),
            to: self.near(to as u64 + 1),
            term,
            log_term: self.near(last.term),
            index,
            entries,
            commit: self.near(commit),
            commit_term: self.near(last.term),
            request_snapshot: self.near(0),
            reject: self.one_in(3),
            reject_hint: self.near(last.index),
            context: if self.one_in(4) { &b"CampaignTransfer"[..] } else { &[] }.into(),
            ..Message::default()
        })
    }

    fn forge(&mut self, from: usize, to: usize, message: Message) {
        let (history, lives) = (self.replica(to).history(), self.replica(to).lives);
        let body = Box::new(Body::Raft(message));
        self.machines[to].inbox.push(PeerMessage { from, history, lives, body });
    }
}

#[test]
fn no_raft_message_makes_a_replica_panic() {
    let fuzz = |seed: u64| {
        let mut world = World::new(Conditions::of([3, 5][seed as usize % 2]), seed);
        (world.is_judged, world.is_rough) = (false, world.one_in(2));
        let every = *[1, 3, 30].choose(&mut world.random).unwrap();
        for _ in 0..1_000 {
            let [from, to] = [(); 2].map(|()| world.random.random_range(world.ordinals()));
            while world.random.random_ratio(1, every + 1)
                && let Some(message) = world.any_message(from, to)
            {
                world.forge(from, to, message);
            }
            if world.one_in(300) {
                world.kill(to, 0);
            }
            if world.one_in(100) {
                world.machines[to].disk.sync_time = ms(world.random.random_range(0..50));
            }
            world.step();
        }
    };
    let failures = Vec::from_iter(seeds().filter(|&it| catch_unwind(|| fuzz(it)).is_err()));
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
}

#[test]
fn a_replica_that_cannot_apply_an_entry_stays_up_with_no_vote_and_says_why() {
    let mut world = World::of(3);
    let [leader, victim, _] = world.leader_first();
    world.judge.ignores = Some(victim);
    let last = world.replica(victim).member.as_ref().unwrap().consensus.last();
    let (term, index) = (last.term, last.index + 1);
    let message = Message {
        msg_type: MessageType::MsgAppend,
        from: leader as u64 + 1,
        to: victim as u64 + 1,
        term,
        log_term: term,
        index: last.index,
        entries: vec![Entry { term, index, data: vec![0xff].into(), ..Entry::default() }].into(),
        commit: index,
        ..Message::default()
    };
    world.forge(leader, victim, message);
    for _ in ["as it arrives", "at a start"] {
        world.run(1_000);
        let complaint = world.replica(victim).readiness().unwrap_err();
        assert!(complaint.contains(&format!("cannot apply entry {index}")), "{complaint}");
        assert!(world.replica(victim).standing().is_none() && world.commits_within(100));
        world.kill(victim, 0);
    }
    world.forget(victim, 0).wipe();
    world.recover();
}
