//! Measures one shard alone, at the target's load: the time for a token and for a request, the bytes of a
//! record and of a tombstone, its longest step, and a copy.
//!
//! `cargo run --release -p baton-ids --example table_speed`

use std::hint::black_box;
use std::time::Duration;

use baton_ids::{Cursor, Entry, Settings, Table};
use baton_protocol::table::{
    Append, Appends, Batch, Beginning, Command, Extras, Hint, Id, LeaseId, Lessee, Open, Order,
    Proposal, Slot, StreamId, TableId,
};
use baton_protocol::{BodyDigest, Class, Finish, NodeId, RequestKey, Tenant, mix};
use rustix::time::{ClockId, clock_gettime};

const GATEWAYS: usize = 100;
const STREAMS_PER_GATEWAY: usize = 500;
const ANSWER_TOKENS: u32 = 300;

/// Each round gives every stream a token. So this is 1.5 million tokens and 5,000 requests a second.
const ROUND: Duration = Duration::from_micros(33_333);
const ROUNDS: u32 = 3000;

/// Writes a table's entries, and times how long it takes to decode and apply them.
struct Shard {
    table: Table,
    settings: Settings,
    /// The number of each gateway's next command.
    next: Vec<u64>,
    entry_bytes: usize,
    steps: Vec<Duration>,
}

impl Shard {
    fn new() -> Self {
        let settings = Settings::with_lease(Duration::from_secs(100_000));
        let (table, next) = (Table::new(TableId(1)), vec![0; GATEWAYS]);
        let mut shard = Self { table, settings, next, entry_bytes: 0, steps: Vec::new() };
        shard.apply(Duration::ZERO, Proposal::Order(0, Order::Confirm { none_lost: true }));
        for lease in (0..GATEWAYS as u64).map(LeaseId::new) {
            let lessee = Lessee { name: "gateway".into(), address: "".into(), seat: None };
            shard.apply(Duration::ZERO, Proposal::Acquire { lease, lessee });
        }
        shard
    }

    fn apply(&mut self, elapsed: Duration, proposal: Proposal) -> Duration {
        let entry = Entry { elapsed, settings: self.settings, proposals: vec![proposal] };
        let (bytes, start) = (minicbor::to_vec(entry).unwrap(), cpu_time());
        self.table.apply_bytes(&bytes).unwrap();
        let took = cpu_time() - start;
        self.entry_bytes += bytes.len();
        self.steps.push(took);
        took
    }

    fn run(&mut self, elapsed: Duration, gateway: usize, commands: Vec<Command>) -> Duration {
        let (lease, first) = (LeaseId::new(gateway as u64), self.next[gateway]);
        self.next[gateway] += commands.len() as u64;
        let batch = Batch { lease, acknowledged: first, first, commands, sent_at: None };
        self.apply(elapsed, Proposal::Batch(batch))
    }
}

/// This thread's, so that other processes disturb it less.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn id(request: u64) -> Id {
    let key = u128::from(mix(request)) << 64 | u128::from(request);
    Id { tenant: Tenant([request as u8; 16]), key: RequestKey(key.to_be_bytes()), unlogged: None }
}

fn token(slot: Slot, position: u32) -> Append<'static> {
    let delivered = position.saturating_sub(1);
    Append { slot, run: 1000, position, delivered, tokens: &[7; 4], ..Append::default() }
}

fn alone(append: Append, extras: Extras) -> Command {
    let mut appends = Appends::default();
    appends.push(&Append { extras: Some(Box::new(extras)), ..append });
    Command::Append(appends)
}

/// The commands with which a request takes the slot of one that ends there, with so many tokens.
fn replace(slot: Slot, length: u32, request: u64) -> [Command; 4] {
    let name = StreamId(mix(request));
    let (class, origin, rendered_at, bill) = (Class::Interactive, None, None, None);
    let beginning = Some(Beginning {
        name,
        cached_tokens: 1000,
        class,
        origin,
        rendered_at,
        bill,
        scores: None,
        form: None,
        max_tokens: None,
    });
    let hint =
        Some(Hint { stream: name, decode: NodeId(name.0), address: "10.1.12.123:7300".into() });
    let ending = Extras { finish: Some(Finish::Stop), ..Extras::default() };
    let body = Some(BodyDigest([1; 16]));
    [
        alone(Append { tokens: &[], ..token(slot, length) }, ending),
        Command::Close { slot, was_admitted: true },
        Command::Open(Open { slot, id: id(request), body, tokens_max: u32::MAX, is_new: false }),
        alone(
            Append { is_first: true, ..token(slot, 0) },
            Extras { beginning, hint, finish: None },
        ),
    ]
}

/// The slots of a gateway, in an order that has nothing to do with where their records lie.
fn slots(round: u32) -> impl Iterator<Item = usize> {
    (0..STREAMS_PER_GATEWAY).map(move |it| (it * 211 + round as usize * 7) % STREAMS_PER_GATEWAY)
}

fn serve(shard: &mut Shard) {
    let (mut lengths, mut requests, mut tokens) =
        (vec![[0; STREAMS_PER_GATEWAY]; GATEWAYS], 0, 0_u32);
    let (mut for_requests, mut for_tokens, mut token_bytes) = (Duration::ZERO, Duration::ZERO, 0);
    for round in 0..ROUNDS {
        for (gateway, lengths) in lengths.iter_mut().enumerate() {
            let (mut commands, mut appends) = (Vec::new(), Appends::default());
            for index in slots(round) {
                let (slot, length) = (Slot(index as u32), &mut lengths[index]);
                let phase =
                    mix((gateway * STREAMS_PER_GATEWAY + index) as u64) as u32 % ANSWER_TOKENS;
                if round == 0 || round % ANSWER_TOKENS == phase {
                    requests += 1;
                    commands.extend(replace(slot, *length, requests));
                    *length = 1;
                } else {
                    appends.push(&token(slot, *length));
                    (*length, tokens) = (*length + 1, tokens + 1);
                }
            }
            for_requests += shard.run(ROUND / GATEWAYS as u32, gateway, commands);
            token_bytes += appends.0.len();
            for_tokens += shard.run(Duration::ZERO, gateway, vec![Command::Append(appends)]);
        }
    }
    assert_eq!(shard.table.summary(id(requests).key).map(|it| it.has_writer), Some(true));
    let seconds = (ROUND * ROUNDS).as_secs_f64();
    let (each, bytes) =
        (for_tokens.as_nanos() as f64 / f64::from(tokens), token_bytes as f64 / f64::from(tokens));
    println!(
        "A token takes {each:.1} ns and {bytes:.1} bytes, and a request {:.1?}.",
        for_requests / requests as u32
    );
    let busy = 100.0 * (for_tokens + for_requests).as_secs_f64() / seconds;
    println!(
        "That is {busy:.1}% of a core, and {:.0} MB/s of log.",
        shard.entry_bytes as f64 / seconds / 1e6
    );
}

/// The least that a token can take: finding its log among as many, and adding 4 bytes.
fn time_bare_logs() {
    let mut logs = vec![vec![Vec::new(); STREAMS_PER_GATEWAY]; GATEWAYS];
    let start = cpu_time();
    for round in 0..ANSWER_TOKENS {
        logs.iter_mut().for_each(|logs| slots(round).for_each(|it| logs[it].push(round)));
    }
    let tokens = black_box(logs).iter().flatten().map(Vec::len).sum::<usize>();
    println!(
        "A bare vector takes {:.1} ns.",
        (cpu_time() - start).as_nanos() as f64 / tokens as f64
    );
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096
}

/// Fills a table with answers of one token, which are kept for that long. Returns it, so that its memory
/// is not used again.
fn weigh(what: &str, keep_answers: Duration, elapsed: Duration) -> Shard {
    const REQUESTS: u64 = 2_000_000;
    let (mut shard, before) = (Shard::new(), resident_bytes());
    (shard.settings.keep_answers, shard.settings.room_bytes) = (keep_answers, u64::MAX);
    for first in (0..REQUESTS).step_by(100) {
        shard.run(
            elapsed,
            0,
            (first..first + 100).flat_map(|it| replace(Slot(0), 1, it)).collect(),
        );
    }
    let [taken, charged] =
        [resident_bytes() - before, shard.table.used_bytes()].map(|it| it / REQUESTS);
    println!("{what} takes {taken} bytes, and is charged {charged}.");
    shard
}

fn main() {
    let _records = weigh("A record", Settings::KEEP_ANSWERS_DEFAULT, Duration::ZERO);
    let _tombstones = weigh("A tombstone", Duration::ZERO, Duration::from_millis(150));
    time_bare_logs();
    let (mut shard, before) = (Shard::new(), resident_bytes());
    serve(&mut shard);
    shard.steps.sort();
    let [p99, longest] = [99, 100].map(|it| shard.steps[(shard.steps.len() - 1) * it / 100]);
    println!("An entry took {p99:.1?} at p99, and {longest:.1?} at most.");
    let (status, taken) = (shard.table.status(), (resident_bytes() - before) / 1_000_000);
    println!(
        "{} records take {taken} MB, and are charged {}.",
        status.records,
        status.used_bytes / 1_000_000
    );

    let (start, mut bytes, mut cursor) = (cpu_time(), 0, Some(Cursor::default()));
    shard.table.begin_view(0);
    while let Some((chunks, next)) = cursor.and_then(|at| shard.table.chunks(0, at, 256 << 10)) {
        (bytes, cursor) = (bytes + chunks.iter().map(|it| it.len()).sum::<usize>(), next);
    }
    println!("Encoding a copy of {} MB took {:.1?}.", bytes / 1_000_000, cpu_time() - start);
}
