//! No entry makes the table panic, since it would do so again at every replay.

use std::collections::VecDeque;
use std::time::Duration;

use baton_ids::{Cursor, Entry, Output, Settings};
use baton_protocol::table::{
    Append, Batch, Billing, Call, Command, Extras, Hint, Id, Open, Order, Proposal, Read, Reply,
    Slot, StreamId,
};
use baton_protocol::{CallerId, Finish, NodeId, RequestKey};

use crate::log::{Log, TABLE, Write, appends, beginning, first, opening, slot};
use crate::model::Draws;
use crate::{BODY, OTHER_TENANT, TENANT, lease, lessee, seconds};

impl Draws {
    fn number(&mut self) -> u64 {
        self.one_of(&[0, 0, 1, 1, 2, 3, 1 << 20, u32::MAX.into(), u64::MAX - 1, u64::MAX])
    }

    fn time(&mut self) -> Duration {
        self.one_of(&[Duration::ZERO, seconds(1), seconds(61), seconds(4000), Duration::MAX])
    }

    /// Its tenant and its maker need not be those of its key, and it may be another's choice.
    fn odd_id(&mut self) -> Id {
        let RequestKey(mut key) = self.id().key;
        key[14] = self.below(2) as u8;
        let unlogged = self.one_of(&[None, None, Some(lease(1)), Some(lease(9))]);
        Id { tenant: self.one_of(&[TENANT, OTHER_TENANT]), key: RequestKey(key), unlogged }
    }

    fn odd_append(&mut self, log: &Log) -> Command {
        let (id, bytes) = (self.id(), [7; 4 * 2048 + 8]);
        let hint = Hint { stream: StreamId(1), decode: NodeId(1), address: "decode:1".into() };
        let extras = Extras {
            beginning: self.one_of(&[None, Some(beginning(1))]),
            hint: self.one_of(&[None, Some(hint)]),
            finish: self.one_of(&[None, None, Some(Finish::Length)]),
        };
        let positions = [log.tokens(id).len() as u32, self.number() as u32];
        appends(&[Append {
            slot: slot(id),
            run: self.number() as u32,
            is_first: true,
            position: self.one_of(&positions),
            delivered: self.number() as u32,
            tokens: &bytes[..self.one_of(&[0, 3, 4, 4, 8, 4096])],
            logprobs: Some(&bytes[..self.one_of(&[0, 0, 7, 8, 16, 2048, 2056, 8192])]),
            extras: self.one_of(&[None, Some(Box::new(extras))]),
        }])
    }

    /// One that no gateway would send, as a rule.
    fn odd_command(&mut self, log: &Log) -> Command {
        let (id, number) = (self.odd_id(), self.number());
        let slot = self.one_of(&[slot(id), Slot(0), Slot(Slot::COUNT), Slot(u32::MAX)]);
        match self.below(8) {
            0 | 1 => Command::Open(Open {
                slot,
                tokens_max: number as u32,
                is_new: true,
                ..opening(id, BODY)
            }),
            2 => Command::Close { slot, was_admitted: number == 0 },
            3 => Command::Cancel { id, number: Some(number), late_by: Some(self.time()) },
            4 => Command::Delivered {
                key: id.key,
                name: StreamId(1),
                tokens: number as u32,
                is_billed: self.one_of(&[None, Some(true)]),
            },
            5 => {
                let log = Billing::Log { logged: vec![id.key], takes_bills: number == 0 };
                Command::Renew(
                    vec![number, number],
                    self.one_of(&[None, Some(Billing::NoLog), Some(log)]),
                )
            }
            _ => self.odd_append(log),
        }
    }

    fn odd_proposal(&mut self, log: &Log) -> Proposal {
        let (gateway, number) = (self.below(5) as u64, self.number());
        match self.below(9) {
            0 | 1 => Proposal::Acquire { lease: lease(gateway), lessee: lessee(number) },
            2 => Proposal::Order(
                number,
                Order::Retire { lease: lease(gateway), renewed_at: self.time() },
            ),
            3 => Proposal::Order(number, Order::Confirm { none_lost: true }),
            _ => {
                // It may end its own lease, or a holder's, between two commands.
                let release = Command::Release(lease(self.below(5) as u64));
                let commands = [self.odd_command(log), self.command(gateway, log), release];
                let first = self.one_of(&[number, log.next_of(gateway)]);
                let acknowledged = [self.number(), first];
                Proposal::Batch(Batch {
                    lease: lease(gateway),
                    acknowledged: self.one_of(&acknowledged),
                    first,
                    commands: (0..self.below(6)).map(|_| self.one_of(&commands)).collect(),
                    sent_at: Some(self.time()),
                })
            }
        }
    }
}

/// Applies an entry whose bytes have been changed, if they still decode.
fn apply_damaged(draws: &mut Draws, log: &mut Log, command: Command) {
    let batch = Batch {
        lease: lease(1),
        acknowledged: 0,
        first: log.next_of(1),
        commands: vec![command],
        sent_at: None,
    };
    let proposals = vec![Proposal::Batch(batch)];
    let entry = Entry { elapsed: Duration::ZERO, settings: log.settings, proposals };
    let mut bytes = minicbor::to_vec(entry).unwrap();
    let place = draws.below(bytes.len());
    bytes[place] = draws.below(256) as u8;
    _ = log.table.apply_bytes(&bytes);
}

fn read_anywhere(draws: &mut Draws, log: &mut Log) {
    let key = draws.id().key;
    let Some(summary) = log.table.summary(key) else { return };
    let read = Read { key, answer: summary.answer, from: draws.number() as u32 };
    log.service.handle_call(CallerId(1), Call::Read(TABLE, vec![read]), Some(&log.table));
    let reply = log.service.poll_outputs().last();
    assert!(matches!(reply, Some(Output::Reply(_, Reply::Read(it))) if it[0].summary == summary));
}

/// Applies an entry of any kind, and lets time pass.
fn apply_any(draws: &mut Draws, log: &mut Log, usual: Settings) {
    let gateway = draws.one_of(&[1, 2, 3]);
    let commands = [draws.command(gateway, log), draws.odd_command(log)];
    let command = draws.one_of(&commands);
    match draws.below(200) {
        0 => log.pass(draws.time()),
        1 => log.settings.lease = draws.time(),
        2..4 => log.settings.keep_answers = draws.time(),
        4..8 => log.settings.room_bytes = draws.number(),
        8..10 => log.settings.rules = draws.one_of(&[1, 2, 3]),
        10..20 => log.settings = usual,
        20..24 => log.apply(Duration::ZERO, vec![draws.odd_proposal(log)]),
        24..28 => apply_damaged(draws, log, command),
        40..46 => log.apply(Duration::ZERO, vec![draws.odd_proposal(log), draws.odd_proposal(log)]),
        28..40 => read_anywhere(draws, log),
        _ => _ = log.run(gateway, command),
    }
    log.pass(seconds(draws.elapsed()));
}

/// The next few tokens of an ID's usual writer, as a rule.
fn next_tokens(draws: &mut Draws, log: &Log) -> Command {
    let id = draws.id();
    let position = log.tokens(id).len() as u32;
    let tokens = Vec::from_iter((position..).take(draws.one_of(&[1, 1, 1, 2, 7])));
    let (is_first, delivered) = (draws.below(4) == 0, draws.below(position as usize + 2) as u32);
    match draws.below(10) {
        0 => Command::Open(Open { tokens_max: draws.one_of(&[5, 256]), ..opening(id, BODY) }),
        _ => Write { is_first, delivered, ..first(id, position, &tokens) }.into(),
    }
}

#[test]
fn a_table_whose_answers_have_tails_says_what_a_copy_does_which_has_none() {
    for seed in 0..1000 {
        let (mut draws, mut log) = (Draws(seed << 32), Log::lasting());
        log.settings.room_bytes = draws.one_of(&[4 << 10, 1 << 20]);
        let mut twin = log.clone();
        for _ in 0..200 {
            let commands = [draws.command(1, &log), draws.odd_command(&log)];
            let (gateway, command) = match draws.below(8) {
                0 => (draws.one_of(&[1, 2]), draws.one_of(&commands)),
                _ => (1, next_tokens(&mut draws, &log)),
            };
            let (key, from, elapsed) = (draws.id().key, draws.below(40) as u32, draws.below(3));
            let says = |log: &mut Log, is_copied: bool| {
                let outcome = log.run(gateway, command.clone());
                log.pass(Duration::from_millis(elapsed as u64));
                if is_copied {
                    *log = log.copy();
                }
                let read = log.table.summary(key).map(|it| Read { key, answer: it.answer, from });
                let call = Call::Read(TABLE, Vec::from_iter(read));
                log.service.handle_call(CallerId(1), call, Some(&log.table));
                let pieces = log.service.poll_outputs().last();
                (outcome, pieces, Vec::from_iter(log.table.tokens(key)), log.chunks())
            };
            assert_eq!(says(&mut log, false), says(&mut twin, true), "seed {seed}");
        }
    }
}

#[test]
fn a_view_gives_the_table_as_it_was_whatever_is_applied_between_its_pieces() {
    for seed in 0..3000 {
        let (mut draws, mut log) = (Draws(seed << 32), Log::lasting());
        let (settings, bytes_max) = (log.settings, draws.one_of(&[30, 500]));
        // For each reader: the chunks that it has yet to get, and where those begin.
        let mut readers: [Option<(VecDeque<Vec<u8>>, Cursor)>; 2] = [None, None];
        for _ in 0..200 {
            apply_any(&mut draws, &mut log, settings);
            let command = next_tokens(&mut draws, &log);
            log.run(1, command);
            let reader = draws.below(4);
            let Some(reading) = readers.get_mut(reader) else { continue };
            let (expected, cursor) = reading.get_or_insert_with(|| {
                log.table.begin_view(reader);
                (log.chunks_of(bytes_max).into(), Cursor::default())
            });
            let (chunks, next) = log.table.chunks(reader, *cursor, bytes_max).unwrap();
            assert!(
                expected.iter().zip(&chunks).all(|(one, other)| *one == **other),
                "seed {seed}"
            );
            // Or else the piece is lost, and is asked for again.
            if draws.below(4) > 0 {
                expected.drain(..chunks.len());
                assert_eq!(expected.is_empty(), next.is_none(), "seed {seed}");
                next.into_iter().for_each(|it| *cursor = it);
                reading.take_if(|_| next.is_none());
            }
        }
    }
}

#[test]
fn no_entry_makes_the_table_panic_or_leak_its_room() {
    for seed in 0..3000 {
        let (mut draws, mut log) = (Draws(seed << 32), Log::lasting());
        let settings = log.settings;
        (0..150).for_each(|_| apply_any(&mut draws, &mut log, settings));
        let copy = log.copy_by(draws.one_of(&[100, 10_000]));
        assert_eq!(
            (copy.table.status(), copy.chunks()),
            (log.table.status(), log.chunks()),
            "seed {seed}"
        );
        (0..4).for_each(|_| log.pass(Duration::MAX));
        let status = log.table.status();
        assert_eq!(
            (status.records, status.tombstones, status.used_bytes),
            (0, 0, 0),
            "seed {seed}"
        );
    }
}
