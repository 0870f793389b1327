//! A table whose entries are written by hand.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_ids::{Cursor, Entry, Output, Service, Settings, Table};
use baton_protocol::table::{
    Batch, Call, Command, Id, Leader, Order, Outcome, Owner, Proposal, Reply, Standing, StreamId,
    TableId, Version,
};
use baton_protocol::{CallerId, NodeId};

use crate::{LEASE, lease, lessee};

pub const TABLE: TableId = TableId(7);

/// Gateway `n` has lease `n`, and is caller `n`.
#[derive(Clone)]
pub struct Log {
    pub table: Table,
    pub settings: Settings,
    service: Service,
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
        let standing = Standing { table: TABLE, term: 1, leader: Leader::Other };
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

    pub fn acquire(&mut self, gateway: u64, seat: u64) {
        self.service.handle_call(CallerId(gateway), Call::Hello(lease(gateway)), None);
        self.service.poll_outputs().for_each(drop);
        let (lease, lessee) = (lease(gateway), lessee(seat));
        self.propose(
            gateway,
            Proposal::Acquire { lease, lessee, tables_joined: 0, asked_at: None },
        );
    }

    pub fn order(&mut self, order: Order) -> bool {
        self.propose(0, Proposal::Order(1, order));
        self.told.pop() == Some((0, Reply::Ordered(1, true)))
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

    fn apply(&mut self, elapsed: Duration, proposals: Vec<Proposal>) {
        let entry = Entry { elapsed, settings: self.settings, proposals, gap: None };
        let entry = minicbor::decode(&minicbor::to_vec(entry).unwrap()).unwrap();
        self.service.apply(Default::default(), &mut self.table, entry).unwrap();
        for output in self.service.poll_outputs() {
            if let Output::Reply(CallerId(caller), reply) = output {
                self.told.push((caller, reply));
            }
        }
    }

    /// The table's chunks, as they are sent.
    pub fn chunks(&self) -> Vec<Vec<u8>> {
        let (mut chunks, mut cursor) = (Vec::new(), Some(Cursor::default()));
        while let Some(at) = cursor {
            let (chunk, next) = self.table.chunk(at, baton_ids::CHUNK_RECORDS_MAX);
            chunks.push(minicbor::to_vec(chunk).unwrap());
            cursor = next;
        }
        chunks
    }

    /// Another replica, with a copy of the table.
    pub fn copy(&self) -> Self {
        let mut table = Table::new(TABLE);
        self.chunks().iter().for_each(|it| table.absorb(minicbor::decode(it).unwrap()));
        Self { table, ..self.clone() }
    }
}

pub fn owner(gateway: u64, count: u32) -> Owner {
    Owner {
        version: Version { count, lease: lease(gateway), serial: 0 },
        gateway_address: lessee(gateway).address,
        stream: StreamId(1),
        decode: NodeId(1),
        decode_address: "decode:1".into(),
        cached_tokens: 0,
        began_on: None,
        engine: None,
        other_streams: None,
        class: None,
        rendering: None,
        is_sampled: None,
    }
}

pub fn swap(id: Id, expected: Option<&Owner>, owner: &Owner) -> Command {
    Command::SetOwner { key: id.key, expected: expected.map(|it| it.version), owner: owner.clone() }
}

pub fn close(id: Id, was_admitted: bool) -> Command {
    Command::Close { key: id.key, was_admitted, late_by: None }
}
