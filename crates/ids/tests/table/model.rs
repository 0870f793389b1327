//! Random commands, in a world so small that everything collides, against a reference model. A second
//! replica is copied afresh at random times, and must stay equal to the first.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::table::{Command, Id, Order, Outcome, StreamId};
use baton_protocol::{BodyDigest, Finish, RequestKey};

use crate::log::{Log, WON, Write, cancel, close, first, in_short, lost, open, opened};
use crate::{BODY, LEASE, OTHER_BODY, OTHER_TENANT, TENANT, lease, seconds};

const MINUTE: u64 = 61;
const KEPT_FOR: u64 = 90;
const HOUR: u64 = 3600;
const GATEWAYS: [u64; 3] = [1, 2, 3];

/// A command before it is encoded.
#[derive(Clone, Debug)]
enum Step {
    Open(Id, Option<BodyDigest>),
    Append(Id, Write),
    Close(Id, bool),
    Cancel(Id),
    Delivered(Id, u32),
    Renew,
    Release(u64),
}

impl From<Step> for Command {
    fn from(step: Step) -> Self {
        match step {
            Step::Open(id, body) => open(id, body),
            Step::Append(_, write) => write.into(),
            Step::Close(id, was_admitted) => close(id, was_admitted),
            Step::Cancel(id) => cancel(id),
            Step::Delivered(Id { key, .. }, tokens) => {
                Self::Delivered { key, name: StreamId(1), tokens, is_billed: None }
            }
            Step::Renew => Self::Renew(Vec::new(), None),
            Step::Release(gateway) => Self::Release(lease(gateway)),
        }
    }
}

/// Times are in seconds.
#[derive(Default)]
struct Model {
    now: u64,
    /// When each lease ends, or ended.
    leases: BTreeMap<u64, u64>,
    records: BTreeMap<RequestKey, Record>,
}

#[derive(Default)]
struct Record {
    answer: Option<Answer>,
    /// An earlier body's, which comes back if this one's is refused.
    kept: Option<Answer>,
    /// Whether each has the body.
    holders: BTreeMap<u64, bool>,
    is_cancelled: bool,
    is_ended_by_maker: bool,
    until: u64,
    /// The bodies whose answers have gone, each with the last second in which it is expired.
    expired: Vec<(Option<BodyDigest>, u64)>,
}

#[derive(Default)]
struct Answer {
    body: Option<BodyDigest>,
    tokens: Vec<u32>,
    has_ended: bool,
    writer: Option<(u64, u32)>,
    /// How many holds have had it.
    holds: u32,
    is_delivered: bool,
}

impl Answer {
    fn has_begun(&self) -> bool {
        self.has_ended || !self.tokens.is_empty()
    }
}

impl Model {
    fn pass(&mut self, elapsed: u64) {
        self.now += elapsed;
        let now = self.now;
        self.records.values_mut().for_each(|it| it.expire(now));
        let is_due = |&(_, &end): &(_, &u64)| now - elapsed < end && end <= now;
        for gateway in Vec::from_iter(self.leases.iter().filter(is_due).map(|it| *it.0)) {
            self.end_lease(gateway);
        }
    }

    fn end_lease(&mut self, gateway: u64) {
        self.leases.insert(gateway, self.now);
        self.records.values_mut().for_each(|it| it.close(self.now, gateway, true));
    }

    fn run(&mut self, gateway: u64, step: Step) -> Option<Outcome> {
        self.pass(0);
        (self.now < self.leases[&gateway]).then(|| self.execute(gateway, step))
    }

    fn record(&mut self, id: Id) -> &mut Record {
        self.records.entry(id.key).or_default()
    }

    fn execute(&mut self, gateway: u64, step: Step) -> Outcome {
        let now = self.now;
        match step {
            Step::Open(id, body) => return self.record(id).open(now, gateway, id, body),
            Step::Append(id, write) => {
                return self.record(id).append(now, gateway, write).map_or(lost(), |()| WON);
            }
            Step::Close(id, was_admitted) => self.record(id).close(now, gateway, was_admitted),
            Step::Cancel(id) => {
                let has_maker = id.unlogged.is_some_and(|it| now < self.leases[&it.get()]);
                let record = self.record(id);
                (record.is_cancelled, record.until) = (true, now + MINUTE);
                (record.answer, record.kept, record.expired) = (None, None, Vec::new());
                record.is_ended_by_maker |= id.unlogged == Some(lease(gateway));
                if (has_maker && !record.is_ended_by_maker) || !record.holders.is_empty() {
                    return Outcome::Waiting;
                }
            }
            Step::Delivered(id, tokens) => {
                let Record { answer, kept, .. } = self.record(id);
                let answer =
                    kept.as_mut().or(answer.as_mut()).filter(|it| it.tokens.first() == Some(&1));
                answer.into_iter().for_each(|it| it.is_delivered |= tokens > 0);
            }
            Step::Renew => _ = self.leases.insert(gateway, now + LEASE.as_secs()),
            Step::Release(ended) if now < self.leases[&ended] => self.end_lease(ended),
            Step::Release(_) => {}
        }
        Outcome::Done
    }
}

impl Record {
    fn is_in_use(&self) -> bool {
        self.holders.values().any(|&it| it)
    }

    fn has_begun(&self) -> bool {
        self.answer.as_ref().is_some_and(Answer::has_begun)
    }

    fn drop_answer(&mut self, now: u64) {
        let answer = self.answer.take().filter(Answer::has_begun);
        self.expired.extend(answer.map(|it| (it.body, now + HOUR)));
    }

    fn drop_kept(&mut self, now: u64, gateway: u64) {
        let kept = self.kept.take_if(|_| self.holders.get(&gateway) == Some(&true));
        self.expired.extend(kept.map(|it| (it.body, now + HOUR)));
    }

    fn expire(&mut self, now: u64) {
        self.expired.retain(|it| now <= it.1);
        let kept_for = if self.has_begun() { KEPT_FOR - MINUTE } else { 0 };
        if self.holders.is_empty() && now >= self.until + kept_for {
            self.drop_answer(now);
            (self.is_cancelled, self.is_ended_by_maker, self.until) = (false, false, 0);
        }
    }

    fn open(&mut self, now: u64, gateway: u64, id: Id, body: Option<BodyDigest>) -> Outcome {
        let is_other = body.is_some() && self.answer.as_ref().is_none_or(|it| it.body != body);
        if self.is_cancelled {
            return Outcome::Cancelled;
        } else if id.unlogged.is_some() || (is_other && self.expired.iter().any(|it| it.0 == body))
        {
            return Outcome::Expired;
        }
        let had_body = *self.holders.entry(gateway).or_default();
        if body.is_none() {
            return Outcome::Done;
        } else if is_other && self.answer.is_some() && (self.is_in_use() || now < self.until) {
            let is_known = self.has_begun() || now < self.until;
            return if is_known { Outcome::Conflict } else { Outcome::Waiting };
        } else if is_other {
            self.kept = self.answer.take().filter(Answer::has_begun);
        }
        self.holders.insert(gateway, true);
        let answer = self.answer.get_or_insert(Answer { body, ..Answer::default() });
        answer.holds += u32::from(!had_body);
        opened(answer.tokens.len() as u32)
    }

    fn append(&mut self, now: u64, gateway: u64, write: Write) -> Option<()> {
        if write.is_first {
            self.drop_kept(now, gateway);
        }
        let answer = self.answer.as_mut().filter(|answer| {
            self.holders.get(&gateway) == Some(&true)
                && !answer.has_ended
                && answer.tokens.len() == write.position as usize
                && (write.is_first || answer.writer == Some((gateway, write.run)))
                && (write.finish.is_some() || !write.tokens.is_empty())
        })?;
        answer.is_delivered |= write.delivered.min(write.position) > 0;
        answer.tokens.extend(write.tokens);
        (answer.has_ended, answer.writer) = (write.finish.is_some(), Some((gateway, write.run)));
        Some(())
    }

    fn close(&mut self, now: u64, gateway: u64, was_admitted: bool) {
        if was_admitted {
            self.drop_kept(now, gateway);
        }
        let Some(had_body) = self.holders.remove(&gateway) else { return };
        let answer = self.answer.as_mut().filter(|_| had_body);
        let is_kept = answer.is_some_and(|answer| {
            answer.writer.take_if(|it| it.0 == gateway);
            was_admitted || (answer.has_begun() && (answer.holds > 1 || answer.is_delivered))
        });
        if self.is_cancelled || is_kept {
            self.until = now + MINUTE;
        } else if had_body && !self.is_in_use() && now >= self.until {
            self.answer = self.kept.take();
        }
    }
}

/// Draws the same on every platform and in every release, unlike `rand`'s own generators.
pub struct Draws(pub u64);

impl Draws {
    pub fn below(&mut self, end: usize) -> usize {
        self.0 += 1;
        baton_protocol::mix(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)) as usize % end
    }

    pub fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn id(&mut self) -> Id {
        let key = self.one_of(&[0, 0, 0, 1, 1, 2, 3]);
        Id {
            tenant: if key == 2 { OTHER_TENANT } else { TENANT },
            key: RequestKey([key * 80; 16]),
            unlogged: (key == 3).then_some(lease(1)),
        }
    }

    fn step(&mut self, gateway: u64, log: &Log) -> Step {
        let (id, coin) = (self.id(), self.one_of(&[false, true]));
        match self.below(130) {
            0..30 => Step::Open(id, self.one_of(&[BODY, BODY, OTHER_BODY, None])),
            30..75 => {
                let length = log.tokens(id).len() as u32;
                let position = self.one_of(&[length, length, length, length + 1, 0]);
                let write = Write {
                    run: self.one_of(&[1, 1, 2]),
                    is_first: coin,
                    delivered: self.one_of(&[0, 0, 0, 1]),
                    finish: (self.below(8) == 0).then_some(Finish::Stop),
                    ..first(id, position, self.one_of(&[&[1][..], &[2], &[1, 2, 3], &[]]))
                };
                Step::Append(id, write)
            }
            75..105 => Step::Close(id, coin),
            105 => Step::Cancel(id),
            106 => Step::Delivered(id, coin.into()),
            107 if self.below(4) == 0 => Step::Release(gateway % 3 + 1),
            _ => Step::Renew,
        }
    }

    /// A command that a gateway might send to that table.
    pub fn command(&mut self, gateway: u64, log: &Log) -> Command {
        self.step(gateway, log).into()
    }

    pub fn elapsed(&mut self) -> u64 {
        if self.below(8) == 0 { self.one_of(&[1, 1, 5, 30]) } else { 0 }
    }
}

#[test]
fn the_table_answers_as_the_model_does() {
    let mut kinds = BTreeSet::new();
    for seed in 0..1000 {
        let (mut draws, mut log) = (Draws(seed << 32), Log::confirmed());
        log.settings.keep_answers = seconds(KEPT_FOR);
        let leases = GATEWAYS.map(|it| (it, LEASE.as_secs())).into();
        let mut model = Model { leases, ..Model::default() };
        for number in 0..600 {
            let (elapsed, gateway) = (draws.elapsed(), draws.one_of(&GATEWAYS));
            log.pass(seconds(elapsed));
            model.pass(elapsed);
            let step = draws.step(gateway, &log);
            let outcome = log.run(gateway, step.clone().into()).map(in_short);
            assert_eq!(outcome, model.run(gateway, step), "seed {seed}, step {number}");
            for (&key, record) in &model.records {
                let tokens = record.answer.iter().flat_map(|it| it.tokens.iter().copied());
                assert!(
                    log.table.tokens(key).map(|it| it.0).eq(tokens),
                    "seed {seed}, step {number}"
                );
            }
            kinds.insert(String::from_iter(format!("{outcome:?}").chars().take(16)));
        }
    }
    assert_eq!(kinds.len(), 9, "{kinds:?}");
}

/// Runs every kind of command, with restrictions and little room, and returns a digest of all that a
/// replica says and holds.
fn run_beside_a_copy(seed: u64) -> blake3::Hash {
    let (mut draws, mut log, mut digest) = (Draws(seed << 32), Log::new(), blake3::Hasher::new());
    (log.settings.rules, log.settings.tenant_cancels_max) = (1, 1);
    log.settings.keep_answers = seconds(KEPT_FOR);
    let mut copy = log.copy();
    for step in 0..300 {
        let (elapsed, gateway) = (draws.elapsed(), draws.one_of(&GATEWAYS));
        let (mut command, chance) = (draws.command(gateway, &log), draws.below(100));
        match &mut command {
            Command::Open(open) => open.tokens_max = draws.one_of(&[0, 2, 256]),
            Command::Cancel { number, .. } => *number = draws.one_of(&[None, Some(1), Some(2)]),
            Command::Renew(answered, _) => answered.push(draws.one_of(&[1, 2, 3])),
            _ => {}
        }
        let room_bytes = draws.one_of(&[1000, 3200, 3200, 8000]);
        let [said, copy_said] = [&mut log, &mut copy].map(|log| {
            log.settings.room_bytes = room_bytes;
            log.pass(seconds(elapsed));
            if chance < 2 {
                log.order(Order::Confirm { none_lost: chance == 0 });
            }
            let outcome = log.run(gateway, command.clone());
            (outcome, std::mem::take(&mut log.told), log.table.status(), log.chunks())
        });
        assert_eq!(said, copy_said, "seed {seed}, step {step}");
        digest.update(&minicbor::to_vec(said).unwrap());
        if chance % 10 == 0 {
            copy = log.copy_by(draws.one_of(&[1, 7, 1000]));
        }
    }
    digest.finalize()
}

#[test]
fn a_copy_applies_the_log_as_the_original_does() {
    (0..300).for_each(|seed| _ = run_beside_a_copy(seed));
}

/// If this fails, a replica of the last release would build another table from the same log. Give the
/// change a new version of the rules, and leave this digest alone.
#[test]
fn the_first_rules_never_change() {
    let mut digest = blake3::Hasher::new();
    (0..50).for_each(|seed| _ = digest.update(run_beside_a_copy(seed).as_bytes()));
    assert_eq!(&digest.finalize().to_hex()[..16], "4e8bd1479581e109");
}
