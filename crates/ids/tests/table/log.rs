//! A table whose entries are written by hand.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_ids::{Cursor, Entry, Output, Service, Settings, Table};
use baton_protocol::table::{
    Append, Appends, Batch, Beginning, Call, Command, Extras, Id, Leader, Open, Order, Outcome,
    Proposal, Rejection, Renewal, Reply, Shard, Slot, Standing, StreamId, Summary, TableId,
};
use baton_protocol::{BodyDigest, CallerId, Class, Finish, TokenId, packed};

use crate::{BODY, LEASE, lease, lessee, seconds};

pub const TABLE: TableId = TableId(7);

/// Gateway `n` has lease `n`, and is caller `n`.
#[derive(Clone)]
pub struct Log {
    pub table: Table,
    pub settings: Settings,
    pub service: Service,
    /// The number of each gateway's next command.
    next: BTreeMap<u64, u64>,
    /// What gateways have been told, other than outcomes.
    pub told: Vec<(u64, Reply)>,
}

impl Log {
    /// A new table, in which gateways 1, 2 and 3 have leases.
    pub fn new() -> Self {
        let settings = Settings::with_lease(LEASE);
        let mut service = Service::new(settings);
        let standing = Standing {
            table: TABLE,
            term: 1,
            leader: Leader::Other,
            shard: Shard::ONLY,
            rollbacks: 0,
        };
        service.set_standing(Duration::ZERO, Some(standing));
        let (next, told) = (BTreeMap::new(), Vec::new());
        let mut log = Self { table: Table::new(TABLE), settings, service, next, told };
        (1..=3).for_each(|gateway| log.acquire(gateway, gateway));
        log.told.clear();
        log
    }

    pub fn confirmed() -> Self {
        let mut log = Self::new();
        log.order(Order::Confirm { none_lost: true });
        log
    }

    /// Its leases never run out.
    pub fn lasting() -> Self {
        let mut log = Self::confirmed();
        log.settings.lease = seconds(1_000_000);
        (1..=3).for_each(|gateway| _ = log.renew(gateway));
        log
    }

    /// Each row has the seconds that pass before it, a gateway, its command, and the outcome.
    #[track_caller]
    pub fn check<const ROWS: usize>(&mut self, rows: [(u64, u64, Command, Outcome); ROWS]) {
        for (row, (wait, gateway, command, outcome)) in rows.into_iter().enumerate() {
            self.pass(seconds(wait));
            assert_eq!(self.run(gateway, command).map(in_short), Some(outcome), "row {row}");
        }
    }

    pub fn renew(&mut self, gateway: u64) -> Renewal {
        match self.run(gateway, Command::Renew(Vec::new(), None)) {
            Some(Outcome::Renewed(renewal)) => *renewal,
            other => panic!("{other:?}"),
        }
    }

    /// Gateway 1 opens the ID, commits one token and perhaps the ending, and closes it.
    #[track_caller]
    pub fn serve(&mut self, id: Id, finish: Option<Finish>) {
        let write = Write { finish, ..first(id, 0, &[7]) };
        self.check([
            (0, 1, open(id, BODY), opened(0)),
            (0, 1, write.into(), WON),
            (0, 1, close(id, true), Outcome::Done),
        ]);
    }

    pub fn tokens(&self, id: Id) -> Vec<u32> {
        self.table.tokens(id.key).map(|it| it.0).collect()
    }

    pub fn acquire(&mut self, gateway: u64, seat: u64) {
        self.service.handle_call(CallerId(gateway), Call::Hello(lease(gateway)), None);
        self.service.poll_outputs().for_each(drop);
        let (lease, lessee) = (lease(gateway), lessee(seat));
        self.propose(gateway, Proposal::Acquire { lease, lessee });
    }

    pub fn order(&mut self, order: Order) -> bool {
        self.propose(0, Proposal::Order(1, order));
        self.told.pop() == Some((0, Reply::Ordered(1, true)))
    }

    pub fn next_of(&self, gateway: u64) -> u64 {
        self.next.get(&gateway).copied().unwrap_or(0)
    }

    /// None if the gateway's lease has ended.
    pub fn run(&mut self, gateway: u64, command: Command) -> Option<Outcome> {
        let next = self.next.entry(gateway).or_default();
        let first = std::mem::replace(next, *next + 1);
        self.batch(gateway, first, first, vec![command])?.1.pop()
    }

    pub fn batch(
        &mut self,
        gateway: u64,
        acknowledged: u64,
        first: u64,
        commands: Vec<Command>,
    ) -> Option<(u64, Vec<Outcome>)> {
        let batch = Batch { lease: lease(gateway), acknowledged, first, commands, sent_at: None };
        self.propose(gateway, Proposal::Batch(batch));
        match self.told.pop_if(|(_, it)| matches!(it, Reply::Applied { .. }))? {
            (_, Reply::Applied { first, outcomes, .. }) => Some((first, outcomes)),
            _ => unreachable!(),
        }
    }

    fn propose(&mut self, caller: u64, proposal: Proposal) {
        self.service.handle_call(CallerId(caller), Call::Propose(TABLE, proposal.clone()), None);
        self.apply(Duration::ZERO, vec![proposal]);
    }

    pub fn pass(&mut self, elapsed: Duration) {
        self.apply(elapsed, Vec::new());
    }

    pub fn apply(&mut self, elapsed: Duration, proposals: Vec<Proposal>) {
        let entry = Entry { elapsed, settings: self.settings, proposals };
        let entry = minicbor::decode(&minicbor::to_vec(entry).unwrap()).unwrap();
        self.service.apply(&mut self.table, entry).unwrap();
        for output in self.service.poll_outputs() {
            if let Output::Reply(CallerId(caller), reply) = output {
                self.told.push((caller, reply));
            }
        }
    }

    /// The table's chunks, as they are sent.
    pub fn chunks(&self) -> Vec<Vec<u8>> {
        self.chunks_of(256 << 10)
    }

    pub fn chunks_of(&self, bytes_max: usize) -> Vec<Vec<u8>> {
        let mut table = self.table.clone();
        table.begin_view(0);
        let (mut chunks, mut cursor) = (Vec::new(), Some(Cursor::default()));
        while let Some((piece, next)) = cursor.map(|at| table.chunks(0, at, bytes_max).unwrap()) {
            chunks.extend(piece.into_iter().map(Vec::from));
            cursor = next;
        }
        chunks
    }

    /// Another replica, with a copy of the table.
    pub fn copy(&self) -> Self {
        self.copy_by(256 << 10)
    }

    pub fn copy_by(&self, bytes_max: usize) -> Self {
        let mut table = Table::new(TABLE);
        self.chunks_of(bytes_max).iter().for_each(|it| table.absorb(minicbor::decode(it).unwrap()));
        Self { table, ..self.clone() }
    }
}

/// Every gateway holds an ID in the same slot. Few IDs have different ones.
pub fn slot(id: Id) -> Slot {
    Slot(id.key.0[15].into())
}

pub fn opening(id: Id, body: Option<BodyDigest>) -> Open {
    Open { slot: slot(id), id, body, tokens_max: 256, is_new: false }
}

pub fn open(id: Id, body: Option<BodyDigest>) -> Command {
    Command::Open(opening(id, body))
}

pub fn close(id: Id, was_admitted: bool) -> Command {
    Command::Close { slot: slot(id), was_admitted }
}

pub fn cancel(id: Id) -> Command {
    Command::Cancel { id, number: None, late_by: None }
}

/// The outcome of an open, in short.
pub fn opened(length: u32) -> Outcome {
    Outcome::Opened(Box::new(Summary { length, ..Summary::default() }))
}

pub fn in_short(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Opened(summary) => opened(summary.length),
        Outcome::Renewed(_) => Outcome::Done,
        outcome => outcome,
    }
}

pub const WON: Outcome = Outcome::Appended(Vec::new());

pub fn lost() -> Outcome {
    Outcome::Appended(vec![(0, Rejection::Lost)])
}

pub fn beginning(name: u64) -> Beginning {
    Beginning {
        scores: None,
        form: None,
        max_tokens: None,
        name: StreamId(name),
        cached_tokens: 0,
        class: Class::Interactive,
        origin: None,
        rendered_at: None,
        bill: Some(vec![1, 2, 3]),
    }
}

/// One append. The first token names the answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub slot: Slot,
    pub run: u32,
    pub is_first: bool,
    pub position: u32,
    pub tokens: Vec<u32>,
    pub delivered: u32,
    pub finish: Option<Finish>,
}

/// The first append of run 1.
pub fn first(id: Id, position: u32, tokens: &[u32]) -> Write {
    let (slot, tokens) = (slot(id), tokens.to_vec());
    Write { slot, run: 1, is_first: true, position, tokens, delivered: 0, finish: None }
}

/// A later one.
pub fn next(id: Id, position: u32, tokens: &[u32]) -> Write {
    Write { is_first: false, ..first(id, position, tokens) }
}

impl From<Write> for Command {
    fn from(Write { slot, run, is_first, position, tokens, delivered, finish }: Write) -> Self {
        let beginning = tokens.first().filter(|_| position == 0).map(|&it| beginning(it.into()));
        let extras = Some(Box::new(Extras { beginning, hint: None, finish }));
        let extras = extras.filter(|it| **it != Extras::default());
        let tokens = &packed::pack(&Vec::from_iter(tokens.into_iter().map(TokenId)));
        appends(&[Append {
            slot,
            run,
            is_first,
            position,
            delivered,
            tokens,
            logprobs: None,
            extras,
        }])
    }
}

pub fn appends(all: &[Append]) -> Command {
    let mut appends = Appends::default();
    all.iter().for_each(|it| appends.push(it));
    Command::Append(appends)
}
