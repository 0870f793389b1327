//! Random commands, in a world so small that everything collides, against a reference model. A second
//! replica is copied afresh at random times, and must stay equal to the first.

use std::collections::{BTreeMap, BTreeSet};

use baton_ids::Limits;
use baton_protocol::table::{Command, Id, MadeUp, Order, Outcome, Owner, Report};
use baton_protocol::{BodyDigest, RequestKey};

use crate::log::{Log, close, owner, swap};
use crate::{BODY, LEASE, OTHER_BODY, OTHER_TENANT, TENANT, lease, seconds};

const MINUTE: u64 = 61;
const GATEWAYS: [u64; 3] = [1, 2, 3];

/// Times are in seconds.
#[derive(Default)]
struct Model {
    now: u64,
    /// When each lease ends, or ended.
    leases: BTreeMap<u64, u64>,
    announced: BTreeSet<(u64, u64)>,
    records: BTreeMap<RequestKey, Record>,
}

#[derive(Default)]
struct Record {
    body: Option<BodyDigest>,
    owner: Option<Owner>,
    /// Whether each has the body.
    holders: BTreeMap<u64, bool>,
    is_cancelled: bool,
    until: u64,
}

impl Model {
    fn pass(&mut self, elapsed: u64) {
        self.now += elapsed;
        let now = self.now;
        let is_due = |&(_, &end): &(_, &u64)| now - elapsed < end && end <= now;
        for gateway in Vec::from_iter(self.leases.iter().filter(is_due).map(|it| *it.0)) {
            self.end_lease(gateway);
        }
    }

    fn end_lease(&mut self, gateway: u64) {
        self.leases.insert(gateway, self.now);
        self.records.values_mut().for_each(|it| it.close(self.now, gateway, true));
    }

    fn run(&mut self, gateway: u64, command: Command) -> Option<Outcome> {
        let now = self.now;
        self.records.retain(|_, it| now < it.until || !it.holders.is_empty());
        for record in self.records.values_mut() {
            if now >= record.until && !record.holders.values().any(|&it| it) {
                (record.body, record.owner) = (None, None);
            }
        }
        (now < self.leases[&gateway]).then(|| self.execute(gateway, command))
    }

    fn execute(&mut self, gateway: u64, command: Command) -> Outcome {
        let now = self.now;
        let maker_ends_at = |id: Id| {
            let maker = id.made_up.map(|it| (it.lease.get(), it.number));
            maker.filter(|it| !self.announced.contains(it)).map(|it| self.leases[&it.0])
        };
        match command {
            Command::Open(id, body, ..) => {
                let is_unseen = maker_ends_at(id).is_some_and(|end| now < end + MINUTE);
                let record = self.records.entry(id.key).or_default();
                let is_unseen = is_unseen && body.is_some() && record.owner.is_none();
                if record.is_cancelled || is_unseen {
                    return if record.is_cancelled { Outcome::Cancelled } else { Outcome::Waiting };
                }
                let has_body = record.holders.entry(gateway).or_default();
                let is_known = record.owner.is_some() || now < record.until || id.made_up.is_some();
                match body {
                    None => return Outcome::Owner(None),
                    Some(_) if record.body.or(body) != body && !is_known => {
                        return Outcome::Waiting;
                    }
                    Some(_) if record.body.or(body) != body => return Outcome::Conflict,
                    Some(_) => (record.body, *has_body) = (body, true),
                }
                return Outcome::Owner(record.owner.clone());
            }
            Command::SetOwner { key, expected, owner } => {
                let record = self.records.entry(key).or_default();
                match record.holders.get(&gateway) {
                    _ if record.is_cancelled => return Outcome::Cancelled,
                    None | Some(false) => return Outcome::Conflict,
                    _ if record.owner.as_ref().map(|it| it.version) != expected => {
                        return Outcome::Owner(record.owner.clone());
                    }
                    _ => record.owner = Some(owner),
                }
            }
            Command::Close { key, was_admitted, .. } => {
                self.records.entry(key).or_default().close(now, gateway, was_admitted);
            }
            Command::Cancel(id, ..) => {
                let is_unseen = maker_ends_at(id).is_some_and(|end| now < end);
                let record = self.records.entry(id.key).or_default();
                (record.is_cancelled, record.until) = (true, now + MINUTE);
                if is_unseen || !record.holders.is_empty() {
                    return Outcome::Waiting;
                }
            }
            Command::Announce(number) => _ = self.announced.insert((gateway, number)),
            Command::Renew(..) => _ = self.leases.insert(gateway, now + LEASE.as_secs()),
            Command::Release(ended) if now < self.leases[&ended.get()] => {
                self.end_lease(ended.get())
            }
            Command::Release(_) => {}
            Command::Report(_) => unreachable!("the model has no lost tables"),
        }
        Outcome::Done
    }
}

impl Record {
    fn close(&mut self, now: u64, gateway: u64, was_admitted: bool) {
        let Some(has_body) = self.holders.remove(&gateway) else { return };
        if self.is_cancelled || (has_body && (was_admitted || self.owner.is_some())) {
            self.until = now + MINUTE;
        }
    }
}

/// Draws the same on every platform and in every release, unlike `rand`'s own generators.
struct Draws(u64);

impl Draws {
    fn below(&mut self, end: usize) -> usize {
        self.0 += 1;
        baton_protocol::mix(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)) as usize % end
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    fn command(&mut self, gateway: u64, reports: bool) -> Command {
        let key = self.one_of(&[0, 1, 2, 3]);
        let id = Id {
            tenant: if key == 2 { OTHER_TENANT } else { TENANT },
            key: RequestKey([key * 80; 16]),
            made_up: (key == 3).then_some(MadeUp { lease: lease(1), number: 70 }),
        };
        let body = self.one_of(&[BODY, BODY, OTHER_BODY, None]);
        let count = self.one_of(&[1, 2]);
        let expected = (count > 1).then(|| owner(self.one_of(&GATEWAYS), self.one_of(&[1, 2])));
        match self.below(if reports { 120 } else { 100 }) {
            0..30 => Command::Open(id, body, None, None),
            30..50 => swap(id, expected.as_ref(), &owner(gateway, count)),
            50..75 => close(id, count == 1),
            75..78 => Command::Cancel(id, None, None),
            78..82 => Command::Announce(self.one_of(&[6, 70])),
            82 if count == 1 => Command::Release(lease(gateway % 3 + 1)),
            82..100 => Command::Renew(0, None, None, None),
            _ => Command::Report(Box::new(Report {
                id,
                body,
                owner: expected,
                is_cancelled: self.below(8) == 0,
                lasts: self.one_of(&[None, Some(seconds(30))]),
                is_new: id.made_up.is_some(),
                is_vouched: None,
                needs_heir: None,
            })),
        }
    }

    fn elapsed(&mut self) -> u64 {
        if self.below(8) == 0 { self.one_of(&[1, 1, 5, 30]) } else { 0 }
    }
}

#[test]
fn the_table_answers_as_the_model_does() {
    let mut kinds = BTreeSet::new();
    for seed in 0..1000 {
        let (mut draws, mut log) = (Draws(seed << 32), Log::confirmed());
        let leases = GATEWAYS.map(|it| (it, LEASE.as_secs())).into();
        let mut model = Model { leases, ..Model::default() };
        for step in 0..300 {
            let (elapsed, gateway) = (draws.elapsed(), draws.one_of(&GATEWAYS));
            let command = draws.command(gateway, false);
            log.pass(seconds(elapsed));
            model.pass(elapsed);
            let outcome = match log.run(gateway, command.clone()) {
                Some(Outcome::Renewed(_)) => Some(Outcome::Done),
                outcome => outcome,
            };
            assert_eq!(outcome, model.run(gateway, command), "seed {seed}, step {step}");
            kinds.insert(String::from_iter(format!("{outcome:?}").chars().take(12)));
        }
    }
    assert_eq!(kinds.len(), 7, "{kinds:?}");
}

/// Runs every kind of command, with restrictions and tight limits, and returns a digest of all that a
/// replica says and holds.
fn run_beside_a_copy(seed: u64) -> blake3::Hash {
    let (mut draws, mut log, mut digest) = (Draws(seed << 32), Log::new(), blake3::Hasher::new());
    log.settings.rules = 1;
    log.settings.limits =
        Limits { tenant_quota: 1, records_soft_max: 2, records_max: 3, cancels_max: 1 };
    let mut copy = log.copy();
    for step in 0..300 {
        let (elapsed, gateway) = (draws.elapsed(), draws.one_of(&GATEWAYS));
        let (command, chance) = (draws.command(gateway, true), draws.below(100));
        let [said, copy_said] = [&mut log, &mut copy].map(|log| {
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
            copy = log.copy();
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
    assert_eq!(&digest.finalize().to_hex()[..16], "3e0d56f98aa54875");
}
