//! Pages through real sockets, into a real NIC process.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_runtime::{Connection, Purpose, Secret, encrypt_records, net};
use baton_transport::process::{self, Setup};
use baton_transport::send::{self, Outcome, TransferId};
use baton_transport::verbs::{Command, Epoch, Event, ReachedBy, Sender};
use baton_transport::wire::{Packet, Terms, Write};
use baton_transport::{
    Encryption, Fault, FaultKind, FenceKind, Memory, NicLink, NicReport, NicSupervisor, PageSender,
    SharedMemory,
};
use rand::Rng;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const PAGES: u32 = 24;
const SMALL: usize = 256 + 16;
const LARGE: usize = (512 << 10) + 16;
const PATIENCE: Duration = Duration::from_secs(60);

/// What the other tests start as their NIC.
#[tokio::test]
async fn nic() {
    if env::var_os("PLAY_NIC").is_some() {
        process::run().await.unwrap();
    }
}

/// A pool, and a NIC that writes to it.
struct Bench {
    pool: SharedMemory,
    nic: RefCell<NicLink>,
    rung: Notify,
    address: Arc<str>,
    terms: Terms,
}

async fn with_nic(
    page_bytes: usize,
    encryption: Encryption,
    fence: FenceKind,
    test: impl AsyncFnOnce(&Bench),
) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address: Arc<str> = listener.local_addr().unwrap().to_string().into();
    let (pool, secret) = (SharedMemory::create(PAGES, page_bytes).unwrap(), Secret::new(""));
    let setup = Setup {
        address: address.clone(),
        incarnation: Incarnation(1),
        page_bytes,
        fence,
        secret,
        encryption,
        rdma: None,
    };
    let (nic, supervisor) = NicSupervisor::new(setup, &pool, listener).unwrap();
    let terms = Terms::tcp(page_bytes, encryption);
    let bench = Bench { pool, nic: nic.into(), rung: Notify::new(), address, terms };
    let command = || {
        let mut command = tokio::process::Command::new(env::current_exe().unwrap());
        command.args(["--exact", "nic"]).env("PLAY_NIC", "").stdout(Stdio::null());
        command
    };
    let report = |report| match report {
        NicReport::Events(_) => bench.rung.notify_one(),
        NicReport::Replaced(_) => panic!("the NIC died"),
    };
    tokio::select! {
        ended = supervisor.run(command, drop, report) => panic!("{ended:?}"),
        ended = timeout(PATIENCE, test(&bench)) => ended.unwrap(),
    }
}

impl Bench {
    fn command(&self, command: Command) -> Option<Event> {
        self.nic.borrow_mut().command(command)
    }

    /// Other events are dropped.
    async fn event<T>(&self, pick: impl Fn(Event) -> Option<T>) -> T {
        loop {
            let events = self.nic.borrow_mut().poll(Duration::ZERO, false);
            if let Some(found) = events.into_iter().find_map(|(_, event)| pick(event)) {
                return found;
            }
            self.rung.notified().await;
        }
    }

    async fn bind(&self, count: u32) -> (Ticket, Epoch) {
        let ticket =
            Ticket { incarnation: Incarnation(1), key: Key(rand::random()), pages: pages(count) };
        let epoch = |event| if let Event::Bound { epoch, .. } = event { Some(epoch) } else { None };
        match self.command(Command::Bind { ticket: ticket.clone(), sender: Sender(1) }) {
            Some(event) => (ticket, epoch(event).unwrap()),
            None => (ticket, self.event(epoch).await),
        }
    }

    async fn closes_complete(&self) -> bool {
        self.event(|it| if let Event::Closed { complete, .. } = it { Some(complete) } else { None })
            .await
    }

    async fn refusal_of(&self, terms: Terms) -> String {
        let (secret, purpose) = (Secret::new(""), Purpose::writes_to(&self.address));
        let mut connection = net::dial(&self.address, &secret, purpose).await.unwrap();
        terms.agree(&mut connection).await.unwrap_err().to_string()
    }

    async fn send(&self, terms: Terms) -> (Outcome, Vec<u8>) {
        self.send_to(self.address.clone(), terms).await
    }

    /// Sends a whole pool of random bytes, and returns them.
    async fn send_to(
        &self,
        nic: Arc<str>,
        Terms { page_bytes, encryption, .. }: Terms,
    ) -> (Outcome, Vec<u8>) {
        let mut source = SharedMemory::create(PAGES, page_bytes).unwrap();
        let mut bytes = vec![0; PAGES as usize * page_bytes];
        rand::rng().fill(&mut bytes[..]);
        for (page, bytes) in pages(PAGES).into_iter().zip(bytes.chunks(page_bytes)) {
            source.write(page, 0, bytes);
        }
        let sender = PageSender::start(source, None, Secret::new(""), encryption).unwrap();
        let (id, (ticket, epoch)) = (TransferId(1), self.bind(PAGES).await);
        sender.command(send::Command::Open { id, nic, ticket, epoch });
        sender.command(send::Command::Send { id, pages: pages(PAGES) });
        loop {
            for event in sender.events().await {
                if let send::Event::Ended { outcome, .. } = event {
                    return (outcome, bytes);
                }
            }
        }
    }

    async fn assert_pages_arrive(&self) {
        let (outcome, sent) = self.send(self.terms).await;
        assert_eq!(outcome, Outcome::Sent);
        assert!(self.closes_complete().await);
        assert!(pages(PAGES).into_iter().flat_map(|page| self.read(page)).eq(sent));
    }

    async fn dial(&self) -> Connection {
        let mut connection =
            net::dial(&self.address, &Secret::new(""), Purpose::writes_to(&self.address))
                .await
                .unwrap();
        self.terms.agree(&mut connection).await.unwrap();
        connection
    }

    /// A write of sevens to a ticket's first page, as it travels on that connection.
    fn packet(&self, connection: &mut Connection, ticket: &Ticket) -> Vec<u8> {
        self.packet_at(connection, ticket, 0)
    }

    fn packet_at(&self, connection: &mut Connection, ticket: &Ticket, position: usize) -> Vec<u8> {
        let (page, mut bytes) = (vec![7; self.terms.page_bytes], Vec::new());
        Packet::Write(Write::new(ticket, Epoch::NONE, position), &page).encode(&mut bytes);
        match self.terms.encryption {
            Encryption::On => encrypt_records(&mut connection.session.sending, &bytes),
            Encryption::Off => bytes,
        }
    }

    /// How much of a new page has been written, which happens from its start. It takes a few microseconds.
    fn bytes_written(&self, page: Page) -> usize {
        let mut unknown = 0..self.terms.page_bytes;
        while !unknown.is_empty() {
            let (middle, mut byte) = (unknown.start.midpoint(unknown.end), [0]);
            self.pool.read(page, middle, &mut byte);
            unknown = if byte == [0] { unknown.start..middle } else { middle + 1..unknown.end };
        }
        unknown.start
    }

    fn read(&self, page: Page) -> Vec<u8> {
        let mut bytes = vec![0; self.terms.page_bytes];
        self.pool.read(page, 0, &mut bytes);
        bytes
    }
}

fn pages(count: u32) -> Vec<Page> {
    (0..count).map(|id| Page { id: PageId(id), generation: Generation(0) }).collect()
}

#[tokio::test]
async fn pages_of_any_size_arrive_whole_under_either_fence() {
    for page_bytes in [SMALL, 8191, 8192, LARGE] {
        for encryption in [Encryption::On, Encryption::Off] {
            for fence in [FenceKind::Revoke, FenceKind::Drain] {
                with_nic(page_bytes, encryption, fence, Bench::assert_pages_arrive).await;
            }
        }
    }
}

#[tokio::test]
async fn faults_reach_large_pages() {
    use FaultKind::{DelayWrites, DuplicateWrites, HoldWrites, ReorderWrites, TearWrites};
    for encryption in [Encryption::On, Encryption::Off] {
        let test = async |bench: &Bench| {
            let inject = |kind, for_ms| {
                bench.command(Command::Inject(Fault { kind, for_ms, up_to_ms: Some(5) }));
            };
            inject(HoldWrites, 60_000);
            bench.send(bench.terms).await;
            let all_held = |it| matches!(it, Event::Counters { delayed: 24, .. }).then_some(());
            bench.event(all_held).await;
            assert!(!bench.read(pages(1)[0]).iter().any(|&byte| byte != 0));
            inject(HoldWrites, 0);
            assert!(bench.closes_complete().await);

            for kind in [DelayWrites, DuplicateWrites, ReorderWrites, TearWrites] {
                inject(kind, 60_000);
            }
            bench.assert_pages_arrive().await;
        };
        with_nic(LARGE, encryption, FenceKind::Revoke, test).await;
    }
}

#[tokio::test]
async fn a_sender_that_stalls_in_mid_page_neither_holds_its_ticket_open_nor_writes_after_it() {
    for encryption in [Encryption::On, Encryption::Off] {
        let test = async |bench: &Bench| {
            let ((ticket, _), mut connection) = (bench.bind(1).await, bench.dial().await);
            let (packet, page) = (bench.packet(&mut connection, &ticket), ticket.pages[0]);
            let (first, second) = packet.split_at(LARGE / 2);
            connection.stream.write_all(first).await.unwrap();
            while bench.read(page)[0] == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            bench.command(Command::Close(ticket.key));
            assert!(!bench.closes_complete().await);

            // The page's next owner has it now. Another ticket shows that the rest has gone by.
            bench.pool.clone().write(page, 0, &vec![9; LARGE]);
            let other = Ticket { key: Key([1; 16]), pages: pages(2).split_off(1), ..ticket };
            bench.command(Command::Bind { ticket: other.clone(), sender: Sender(1) });
            let rest = [second, &bench.packet(&mut connection, &other)].concat();
            connection.stream.write_all(&rest).await.unwrap();
            assert!(bench.closes_complete().await);
            assert!(bench.read(page) == vec![9; LARGE]);
        };
        with_nic(LARGE, encryption, FenceKind::Revoke, test).await;
    }
}

/// One stripe has stalled in mid-page, and the others are being copied. A new pool makes their copies slow.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_striped_ticket_closes_without_its_stalled_stripe_and_after_the_copies_of_the_rest() {
    const STRIPES: usize = 5;
    let test = async |bench: &Bench| {
        let ((ticket, _), mut stripes) = (bench.bind(STRIPES as u32).await, Vec::new());
        for position in 0..STRIPES {
            let mut connection = bench.dial().await;
            stripes.push((bench.packet_at(&mut connection, &ticket, position), connection.stream));
        }
        // The NIC hangs up once it has read everything.
        let send_all = |(packet, mut stream): (Vec<u8>, TcpStream)| async move {
            stream.write_all(&packet).await.unwrap();
            stream.shutdown().await.unwrap();
            stream.read_to_end(&mut Vec::new()).await.unwrap();
        };
        let wait_for_a_byte = |page| {
            let (began, mut byte) = (Instant::now(), [0]);
            while byte == [0] && began.elapsed() < PATIENCE {
                thread::yield_now();
                bench.pool.read(page, 0, &mut byte);
            }
            assert_eq!(byte, [7]);
        };
        let (mut packet, mut stalled) = stripes.remove(0);
        let rest = packet.split_off(LARGE / 2);
        stalled.write_all(&packet).await.unwrap();
        wait_for_a_byte(ticket.pages[0]);
        let senders = JoinSet::from_iter(stripes.into_iter().map(send_all));
        wait_for_a_byte(ticket.pages[1]);

        bench.command(Command::Close(ticket.key));
        assert!(!bench.closes_complete().await);
        let written = || Vec::from_iter(ticket.pages.iter().map(|&it| bench.bytes_written(it)));
        let at_the_proof = written();
        send_all((rest, stalled)).await;
        senders.join_all().await;
        assert_eq!(written(), at_the_proof, "bytes landed after the proof");
    };
    for encryption in [Encryption::On, Encryption::Off].repeat(20) {
        with_nic(LARGE, encryption, FenceKind::Revoke, test).await;
    }
}

/// A sender may end its records anywhere, and releases differ in where they do.
#[tokio::test]
async fn a_record_may_end_in_a_header_or_hold_several_pages() {
    let test = async |bench: &Bench| {
        for (value, record_bytes) in (1..).zip([1, 31, 8192, usize::MAX]) {
            let ((ticket, epoch), mut packets) = (bench.bind(3).await, Vec::new());
            for position in 0..3 {
                Packet::Write(Write::new(&ticket, epoch, position), &[value; 8192])
                    .encode(&mut packets);
            }
            let Connection { mut stream, mut session } = bench.dial().await;
            let records = packets
                .chunks(record_bytes)
                .flat_map(|it| encrypt_records(&mut session.sending, it));
            stream.write_all(&Vec::from_iter(records)).await.unwrap();
            assert!(bench.closes_complete().await);
            assert!(ticket.pages.iter().all(|&page| bench.read(page) == [value; 8192]));
        }
    };
    with_nic(8192, Encryption::On, FenceKind::Revoke, test).await;
}

#[tokio::test]
async fn a_changed_byte_never_reaches_the_pool_and_its_page_does_not_arrive() {
    for page_bytes in [SMALL, LARGE] {
        let test = async |bench: &Bench| {
            let ((ticket, _), mut connection) = (bench.bind(1).await, bench.dial().await);
            let mut packet = bench.packet(&mut connection, &ticket);
            *packet.iter_mut().nth_back(20).unwrap() ^= 1;
            connection.stream.write_all(&packet).await.unwrap();
            // It acknowledges the records before that one. Then it hangs up, or this never ends.
            _ = connection.stream.read_to_end(&mut Vec::new()).await;
            bench.command(Command::Close(ticket.key));
            assert!(!bench.closes_complete().await);
            assert!(bench.read(ticket.pages[0]).iter().all(|byte| [0, 7].contains(byte)));
        };
        with_nic(page_bytes, Encryption::On, FenceKind::Revoke, test).await;
    }
}

#[tokio::test]
async fn ends_that_disagree_on_their_terms_move_no_page() {
    let test = async |bench: &Bench| {
        for (terms, flag) in [
            (Terms { encryption: Encryption::Off, ..bench.terms }, "--insecure-plaintext-pages"),
            (Terms { page_bytes: LARGE, ..bench.terms }, "--page-bytes"),
        ] {
            assert_eq!(bench.send(terms).await.0, Outcome::Broken);
            assert!(bench.refusal_of(terms).await.contains(flag));
        }
        assert!(bench.refusal_of(Terms::rdma(SMALL)).await.contains("the same --transport"));
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}

#[tokio::test]
async fn a_nic_tells_its_own_workers_sender_from_another() {
    let test = async |bench: &Bench| {
        for (pool, expected) in [(1, ReachedBy::ItsOwnWorker), (2, ReachedBy::Another)] {
            let (memory, pool) = (SharedMemory::create(1, SMALL).unwrap(), Some(Incarnation(pool)));
            let sender = PageSender::start(memory, pool, Secret::new(""), Encryption::On).unwrap();
            sender.greet(bench.address.clone()).await;
            let by = |it| if let Event::Reached { by } = it { Some(by) } else { None };
            assert_eq!(bench.event(by).await, expected);
        }
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}

#[tokio::test]
async fn no_page_leaves_for_a_nic_that_answers_at_anothers_address() {
    let test = async |bench: &Bench| {
        let other = bench.address.replace("127.0.0.1", "localhost");
        assert_eq!(bench.send_to(other.into(), bench.terms).await.0, Outcome::Broken);
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}

/// After an orderly close, the kernel would go on offering the pages that it holds.
#[tokio::test]
async fn a_connection_that_stalls_is_reset() {
    let test = async |bench: &Bench| {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (terms, was_reset) = (bench.terms, Arc::new(Notify::new()));
        let reset = was_reset.clone();
        let never_read = move |mut connection: Connection| async move {
            terms.agree(&mut connection).await.unwrap();
            connection.stream.ready(Interest::ERROR).await.unwrap();
            reset.notify_one();
            ErrorKind::ConnectionReset.into()
        };
        let purpose = Purpose::writes_to(&address);
        tokio::spawn(net::serve(listener, Secret::new(""), purpose, never_read));
        assert_eq!(bench.send_to(address.into(), terms).await.0, Outcome::Broken);
        was_reset.notified().await;
    };
    with_nic(LARGE, Encryption::On, FenceKind::Revoke, test).await;
}

#[tokio::test]
async fn a_bind_that_is_larger_than_the_queue_is_confirmed_only_when_all_of_it_is_posted() {
    let test = async |bench: &Bench| {
        let ticket =
            Ticket { incarnation: Incarnation(1), key: Key([1; 16]), pages: pages(50_000) };
        assert_eq!(
            bench.command(Command::Bind { ticket: ticket.clone(), sender: Sender(1) }),
            None
        );
        bench.event(|it| matches!(it, Event::Bound { .. }).then_some(())).await;
        let mut connection = bench.dial().await;
        let packet = bench.packet(&mut connection, &ticket);
        connection.stream.write_all(&packet).await.unwrap();
        while bench.read(ticket.pages[0])[0] == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}

/// Otherwise a stream that arrived during a step would seem to have missed the start of the next.
#[tokio::test]
async fn a_completion_that_has_waited_tells_when_it_happened() {
    let test = async |bench: &Bench| {
        let (ticket, _) = bench.bind(1).await;
        bench.command(Command::Close(ticket.key));
        bench.rung.notified().await;
        let (waited, now) = (Duration::from_millis(20), PATIENCE);
        sleep(waited).await;
        let events = bench.nic.borrow_mut().poll(now, false);
        assert!(matches!(events[..], [(at, Event::Closed { .. })] if at <= now - waited));
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}

/// Its own worker's does, if its first transfer is cancelled at once.
#[tokio::test]
async fn a_connection_that_ends_before_its_terms_is_not_taken_for_anothers() {
    let test = async |bench: &Bench| {
        let purpose = Purpose::writes_to(&bench.address);
        drop(net::dial(&bench.address, &Secret::new(""), purpose).await.unwrap());
        let by = |it| if let Event::Reached { by } = it { Some(by) } else { None };
        let reached = tokio::time::timeout(Duration::from_secs(10), bench.event(by)).await;
        assert_ne!(reached.ok(), Some(ReachedBy::Another));
    };
    with_nic(SMALL, Encryption::On, FenceKind::Revoke, test).await;
}
