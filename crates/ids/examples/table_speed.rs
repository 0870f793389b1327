//! Measures the table alone: commands a second, bytes a record, its longest step, and a copy.
//!
//! `cargo run --release -p baton-ids --example table_speed`

use std::time::{Duration, Instant};

use baton_ids::{Cursor, Entry, Service, Settings, Table};
use baton_protocol::table::{
    Batch, Command, Id, LeaseId, Lessee, Order, Owner, Proposal, StreamId, TableId, Version,
};
use baton_protocol::{BodyDigest, NodeId, RequestKey, Tenant, mix};

const GATEWAYS: u64 = 200;
const REQUESTS_PER_ENTRY: u64 = 160;

/// Each entry is a millisecond of table time, so this is 480,000 commands a second for 200 s.
const ENTRIES: u64 = 200_000;

/// A request lasts 10 s.
const OPEN_FOR_ENTRIES: u64 = 50 * GATEWAYS;

fn id(request: u64) -> Id {
    let key = u128::from(mix(request)) << 64 | u128::from(request);
    Id { tenant: Tenant([request as u8; 16]), key: RequestKey(key.to_be_bytes()), made_up: None }
}

/// One gateway's commands: it opens and owns some requests, and closes as many.
fn commands(entry: u64, lease: LeaseId) -> Vec<Command> {
    let mut commands = Vec::new();
    for request in entry * REQUESTS_PER_ENTRY..(entry + 1) * REQUESTS_PER_ENTRY {
        let owner = Owner {
            version: Version { count: 1, lease, serial: request as u32 },
            gateway_address: format!("10.0.0.{}:7100", lease.get()).into(),
            stream: StreamId(mix(request)),
            decode: NodeId(mix(request % 4000)),
            decode_address: format!("10.1.{}.{}:7300", request % 16, request % 250).into(),
            cached_tokens: 1000,
            began_on: None,
            engine: None,
            other_streams: None,
            class: None,
            rendering: None,
            is_sampled: None,
        };
        let old = id(request.wrapping_sub(OPEN_FOR_ENTRIES * REQUESTS_PER_ENTRY));
        commands.push(Command::Open(id(request), Some(BodyDigest([1; 16])), None, None));
        commands.push(Command::SetOwner { key: id(request).key, expected: None, owner });
        commands.push(Command::Close { key: old.key, was_admitted: true, late_by: None });
    }
    commands
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

fn main() {
    let settings = Settings::with_lease(Duration::from_secs(600));
    let (mut service, mut table) = (Service::new(settings), Table::new(TableId(1)));
    let mut apply = |proposal| {
        let entry = Entry {
            elapsed: Duration::from_millis(1),
            settings,
            proposals: vec![proposal],
            gap: None,
        };
        let (bytes, start) = (minicbor::to_vec(entry).unwrap(), Instant::now());
        service.apply(Default::default(), &mut table, minicbor::decode(&bytes).unwrap()).unwrap();
        start.elapsed()
    };
    apply(Proposal::Order(0, Order::Confirm { none_lost: true }));
    for lease in (0..GATEWAYS).map(LeaseId::new) {
        let lessee = Lessee { name: "gateway".into(), address: "".into(), seat: None };
        apply(Proposal::Acquire { lease, lessee, tables_joined: 0, asked_at: None });
    }
    let mut steps = Vec::from_iter((0..ENTRIES).map(|entry| {
        let (lease, first) =
            (LeaseId::new(entry % GATEWAYS), entry / GATEWAYS * REQUESTS_PER_ENTRY * 3);
        let commands = commands(entry, lease);
        apply(Proposal::Batch(Batch { lease, acknowledged: first, first, commands, sent_at: None }))
    }));
    let busiest = steps.chunks(1000).map(|it| it.iter().sum::<Duration>()).max().unwrap();
    let rate =
        (ENTRIES * REQUESTS_PER_ENTRY * 3) as f64 / steps.iter().sum::<Duration>().as_secs_f64();
    steps.sort();
    let (p99, longest) = (steps[steps.len() * 99 / 100], steps[steps.len() - 1]);
    println!("{rate:.0} commands a second, with decoding. The busiest second took {busiest:.0?}.");
    println!("An entry took {p99:.1?} at p99, and {longest:.1?} at most.");
    let records = table.status().records;
    println!("{records} records take {} MB.", resident_bytes() / 1_000_000);

    let (start, mut bytes, mut cursor) = (Instant::now(), 0, Some(Cursor::default()));
    while let Some((chunk, next)) = cursor.map(|at| table.chunk(at, baton_ids::CHUNK_RECORDS_MAX)) {
        (bytes, cursor) = (bytes + minicbor::to_vec(chunk).unwrap().len(), next);
    }
    println!("Encoding a copy of {} MB took {:.1?}.", bytes / 1_000_000, start.elapsed());
}
