use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::{io, thread};

use baton_gateway::shell::testing::LoneGateway;
use baton_protocol::{Tenant, Weight};
use tokio::io::AsyncWrite;

use super::*;
use crate::http::{Service, serve_as};
use crate::limits::Limits;
use crate::testing::{api_of, connect, connection_on};

const HOG: Option<Account> = Some(Account::ordinary(Tenant([1; 16])));
const MODEST: Option<Account> = Some(Account::ordinary(Tenant([2; 16])));

/// Even if every turn was expected to cost nothing.
const READS_PER_ROUND_MAX: usize = 2 * ROUND_TIME.div_duration_f32(TURN_TIME) as usize + 2;

/// 200 connections that always have more, and whose every read takes a whole turn.
struct Flood {
    queue: Arc<ReadQueue>,
    reads: Arc<AtomicUsize>,
}

impl Flood {
    fn start(account: impl Fn(u8) -> Option<Account>) -> Self {
        let flood = Self { queue: Arc::default(), reads: Arc::default() };
        for number in 0..200 {
            let (reader, reads) = (flood.connect([account(number); 2]), flood.reads.clone());
            tokio::spawn(reader.clone().charge(async move {
                loop {
                    poll_fn(|context| reader.poll_turn(context)).await;
                    reads.fetch_add(1, Relaxed);
                    thread::sleep(TURN_TIME);
                }
            }));
        }
        flood
    }

    fn connect(&self, requests: impl IntoIterator<Item = Option<Account>>) -> Reader {
        let reader = Reader::new(self.queue.clone());
        requests.into_iter().for_each(|it| reader.note_request(it));
        reader
    }

    async fn reads_during(&self, wait: impl Future<Output = ()>) -> usize {
        let before = self.reads.load(Relaxed);
        wait.await;
        self.reads.load(Relaxed) - before
    }

    /// In reads of the flood. It is the median, since a busy machine can make any turn long.
    async fn wait_of(&self, reader: Reader, work: Duration) -> usize {
        while self.reads.load(Relaxed) < 400 {
            yield_now().await;
        }
        let mut waits = Vec::new();
        for _ in 0..15 {
            let read = async {
                poll_fn(|context| reader.poll_turn(context)).await;
                thread::sleep(work);
            };
            waits.push(self.reads_during(reader.clone().charge(read)).await);
        }
        *waits.select_nth_unstable(7).1
    }
}

/// A test's own future does not wait in the run queue.
async fn ten_rounds() {
    for _ in 0..10 {
        tokio::spawn(async {}).await.unwrap();
    }
}

#[tokio::test]
async fn a_round_is_short_whoever_floods_it() {
    let accounts: [fn(u8) -> _; 3] =
        [|_| None, |_| HOG, |it| Some(Account::ordinary(Tenant([it; 16])))];
    for flood in accounts.map(Flood::start) {
        let reads = flood.reads_during(ten_rounds()).await;
        assert!(reads <= 12 * READS_PER_ROUND_MAX, "{reads} reads in ten rounds");
    }
}

#[tokio::test]
async fn a_health_check_passes_a_flood_with_no_key() {
    let flood = Flood::start(|_| None);
    assert!(flood.wait_of(flood.connect([None; 2]), Duration::ZERO).await < 100);
    let new = flood.connect([]);
    assert_eq!(flood.reads_during(poll_fn(|context| new.poll_turn(context))).await, 0);
}

#[tokio::test]
async fn a_busy_connection_waits_behind_its_tenants_flood_only_if_it_carries_no_other_tenant() {
    let flood = Flood::start(|_| HOG);
    assert!(flood.wait_of(flood.connect([HOG; 2]), TURN_TIME).await > 150);
    for requests in [[MODEST; 3], [HOG, MODEST, HOG]] {
        assert!(flood.wait_of(flood.connect(requests), TURN_TIME).await < 100);
    }
}

#[test]
fn tenants_share_the_time_by_weight_however_many_connections_they_have() {
    let large = MODEST.map(|it| Account { weight: Weight::new(2).unwrap(), ..it });
    let mut queues = Queues::default();
    let turns = [(HOG, 1000), (large, 100)].map(|(account, connections)| {
        let party = Party { account, is_light: false };
        Vec::from_iter((0..connections).map(|_| queues.join(party, TURN_TIME, false)))
    });
    (0..10).for_each(|_| assert!(queues.begin_round()));
    assert_eq!(turns.map(|it| it.iter().filter(|turn| !turn.is_empty()).count()), [40, 80]);
}

/// Counts writes, each of which takes a whole turn.
struct SlowSink(Arc<AtomicUsize>);

impl AsyncWrite for SlowSink {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.fetch_add(1, Relaxed);
        thread::sleep(TURN_TIME);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

async fn assert_rounds_are_short_beside(is_http2: bool, flood: Vec<u8>) {
    let (gateway, limits) = (LoneGateway::start(), Limits::new(1 << 30));
    let service = Service::new(Arc::new(api_of(&gateway.driver)));
    let ((_client, socket, _), writes) = (connect().await, Arc::<AtomicUsize>::default());
    for _ in 0..200 {
        let connection = connection_on(&socket, &limits).await;
        let io = tokio::io::join(io::Cursor::new(flood.clone()), SlowSink(writes.clone()));
        tokio::spawn(serve_as(is_http2, io, connection, service.clone()));
    }
    // In the first ten, the connections are new.
    for _ in 0..2 {
        writes.store(0, Relaxed);
        ten_rounds().await;
    }
    let writes = writes.load(Relaxed);
    assert!((1..20 * READS_PER_ROUND_MAX).contains(&writes), "{writes} writes in ten rounds");
}

#[tokio::test]
async fn pipelined_requests_that_never_wait_take_turns() {
    assert_rounds_are_short_beside(false, b"GET /v1/models HTTP/1.1\r\n\r\n".repeat(400)).await;
}

#[tokio::test]
async fn pings_take_turns() {
    let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    let pings = b"\0\0\x08\x06\0\0\0\0\0pingping".repeat(20_000);
    assert_rounds_are_short_beside(true, [start, pings].concat()).await;
}
