//! A striped transfer, between the moments when its connections take a batch and finish with it.

use std::collections::{BTreeMap, BTreeSet};

use baton_pool::{Generation, Incarnation, Key, PageId};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::wire::HEADER_BYTES;

const MIB: usize = 1 << 20;
const NOW: Duration = Duration::ZERO;

fn open(queue: &mut SendQueue, now: Duration, number: u8, nic: &str, pages: usize, epoch: Epoch) {
    let pages = vec![Page { id: PageId(0), generation: Generation(0) }; pages];
    let ticket =
        Ticket { incarnation: Incarnation(1), key: Key([number; 16]), pages: pages.clone() };
    let id = TransferId(number.into());
    queue.command(now, Command::Open { id, nic: nic.into(), ticket, epoch });
    queue.command(now, Command::Schedule { id, due_at: Duration::from_secs(id.0) });
    queue.command(now, Command::Send { id, pages });
}

/// The transfer and position of each page in the connection's next batch.
fn take(queue: &mut SendQueue, now: Duration, id: ConnectionId) -> Vec<(TransferId, usize)> {
    let Some(batch) = queue.take_batch(now, id) else { return Vec::new() };
    let writes = batch.writes.iter().map(|it| it.0.write(batch.page_bytes).unwrap().unwrap());
    writes.map(|it| (TransferId(it.key.0[0].into()), it.position)).collect()
}

fn dialled(queue: &mut SendQueue) -> Vec<ConnectionId> {
    let id = |action| if let Action::Connect(id, _) = action { Some(id) } else { None };
    queue.actions().filter_map(id).collect()
}

#[test]
fn only_a_large_transfer_of_large_pages_under_the_revoke_fence_is_striped() {
    let stripes = |mut queue, pages, epoch| {
        open(&mut queue, NOW, 1, "nic", pages, epoch);
        queue.connections()
    };
    assert_eq!(stripes(SendQueue::new(MIB), 100, Epoch::NONE), 8);
    assert_eq!(stripes(SendQueue::new(MIB / 16), 48, Epoch::NONE), 3);
    assert_eq!(stripes(SendQueue::new(MIB / 16), 31, Epoch::NONE), 1);
    assert_eq!(stripes(SendQueue::new(4096), 10_000, Epoch::NONE), 1);
    assert_eq!(stripes(SendQueue::new(MIB), 100, Epoch(1)), 1);
    assert_eq!(stripes(SendQueue::with_lanes(MIB, 64), 100, Epoch::NONE), 1);
}

#[test]
fn a_transfer_outlives_a_connection_that_had_none_of_its_bytes() {
    let mut queue = SendQueue::new(MIB);
    open(&mut queue, NOW, 1, "nic", 2, Epoch::NONE);
    queue.closed(ConnectionId(1));
    assert_eq!(queue.events().count(), 0);
    assert_eq!(take(&mut queue, NOW, ConnectionId(2)), [(TransferId(1), 0)]);
}

/// The connection sends a page of that transfer, which is not acknowledged.
fn send_page(queue: &mut SendQueue, now: Duration, id: ConnectionId, transfer: u64) {
    assert!(matches!(take(queue, now, id)[..], [(TransferId(it), _)] if it == transfer));
    queue.batch_left(now, id);
}

/// Otherwise a gateway takes the transfer for stalled, and each retry too.
#[test]
fn a_page_that_takes_long_to_leave_is_reported_while_its_bytes_move() {
    for mut queue in [SendQueue::with_lanes(8 * MIB, 64), SendQueue::new(8 * MIB)] {
        open(&mut queue, NOW, 1, "nic", 1, Epoch::NONE);
        let connection = ConnectionId(1);
        assert_eq!(take(&mut queue, NOW, connection), [(TransferId(1), 0)]);
        let progress = Event::Progress { id: TransferId(1), pages_sent: 0 };
        let reported_at = (25..=400).step_by(25).filter(|&ms| {
            queue.acknowledged(Duration::from_millis(ms), connection, MIB / 4);
            queue.events().filter(|it| *it == progress).count() == 1
        });
        assert_eq!(Vec::from_iter(reported_at), [100, 200, 300, 400]);
    }
}

#[test]
fn a_retry_does_not_meet_the_stripe_that_swallowed_the_last_page() {
    let mut queue = SendQueue::new(MIB);
    open(&mut queue, NOW, 1, "nic", 2, Epoch::NONE);
    let [dead, _] = dialled(&mut queue)[..] else { panic!("it has two stripes") };
    send_page(&mut queue, NOW, dead, 1);
    queue.acknowledged(NOW, dead, HEADER_BYTES + MIB);
    send_page(&mut queue, NOW, dead, 1);

    open(&mut queue, Duration::from_millis(500), 2, "nic", 2, Epoch::NONE);
    let replaced = [Action::Disconnect(dead), Action::Connect(ConnectionId(3), "nic".into())];
    assert_eq!(Vec::from_iter(queue.actions()), replaced);
    queue.closed(dead);
    assert_eq!(queue.events().last(), Some(Event::Lost(TransferId(1))));
}

#[test]
fn a_silent_stripe_that_is_in_use_is_kept_and_gets_no_new_transfer() {
    let (mut queue, later) = (SendQueue::new(MIB), Duration::from_millis(500));
    open(&mut queue, NOW, 2, "nic", 8, Epoch::NONE);
    let silent = dialled(&mut queue)[0];
    send_page(&mut queue, NOW, silent, 2);

    // This one has the earlier deadline, so it would go first.
    open(&mut queue, later, 1, "nic", 8, Epoch::NONE);
    assert_eq!(queue.actions().count(), 0);
    queue.acknowledged(later, silent, HEADER_BYTES + MIB);
    send_page(&mut queue, later, silent, 2);
}

/// One of eight stripes has stalled and been closed, and the others have carried nothing.
fn after_a_stall() -> (SendQueue, Duration) {
    let (mut queue, mut now) = (SendQueue::new(MIB), NOW);
    open(&mut queue, now, 1, "nic", 8, Epoch::NONE);
    let [stalled, ref others @ ..] = dialled(&mut queue)[..] else { panic!("it has stripes") };
    send_page(&mut queue, now, stalled, 1);
    assert!(others.iter().all(|&id| take(&mut queue, now, id).is_empty()), "the window is full");
    while !queue.actions().any(|it| it == Action::Disconnect(stalled)) {
        now = queue.wake_at().unwrap();
        queue.tick(now);
    }
    queue.closed(stalled);
    (queue, now)
}

#[test]
fn after_a_stall_a_retry_does_not_meet_the_stripes_that_carried_nothing() {
    for pages in [8, 1] {
        let (mut queue, now) = after_a_stall();
        open(&mut queue, now, 2, "nic", pages, Epoch::NONE);
        assert_eq!(dialled(&mut queue).len(), pages);
    }
}

#[derive(Default)]
struct Socket {
    reading: Vec<(TransferId, usize)>,
    unacknowledged: Vec<(TransferId, usize)>,
}

/// Connections take, finish, acknowledge and break in any order, while transfers begin and are cancelled.
#[test]
fn a_transfer_ends_once_when_no_stripe_reads_it_and_no_loss_goes_untold() {
    const TRANSFERS: u8 = 12;
    const PAGES: usize = 6;
    let mut seen = BTreeSet::new();
    for seed in 0..300 {
        let (mut rng, mut queue) = (StdRng::seed_from_u64(seed), SendQueue::new(MIB));
        let (mut sockets, mut opened) = (BTreeMap::<ConnectionId, Socket>::new(), 0);
        let (mut ended, mut lost, mut arrived) =
            (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for step in 0..3000 {
            let now = Duration::from_millis(step);
            if opened < TRANSFERS && step % 40 == 0 {
                open(&mut queue, now, opened, "nic", PAGES, Epoch::NONE);
                opened += 1;
            }
            sockets.extend(dialled(&mut queue).into_iter().map(|id| (id, Socket::default())));
            let Some((&id, socket)) = sockets.iter_mut().choose(&mut rng) else { continue };
            match rng.random_range(0..100) {
                0 => queue.command(now, Command::Cancel(TransferId(u64::from(opened) - 1))),
                1..=3 => {
                    sockets.remove(&id);
                    queue.closed(id);
                }
                4..=30 if !socket.unacknowledged.is_empty() => {
                    assert!(arrived.insert(socket.unacknowledged.remove(0)), "seed {seed}");
                    queue.acknowledged(now, id, HEADER_BYTES + MIB);
                }
                _ if socket.reading.is_empty() => socket.reading = take(&mut queue, now, id),
                _ => {
                    socket.unacknowledged.append(&mut socket.reading);
                    queue.batch_left(now, id);
                }
            }
            for event in queue.events() {
                match event {
                    Event::Ended { id, outcome } => assert_eq!(ended.insert(id, outcome), None),
                    Event::Lost(id) => assert!(ended[&id] == Outcome::Sent && lost.insert(id)),
                    Event::Progress { .. } | Event::Measured { .. } => {}
                }
            }
            let mut read = sockets.values().flat_map(|it| &it.reading);
            assert!(read.all(|(id, _)| !ended.contains_key(id)), "unpinned, with seed {seed}");
        }
        assert_eq!(ended.len(), usize::from(TRANSFERS), "seed {seed}");
        for (id, outcome) in ended {
            let has_arrived = (0..PAGES).all(|position| arrived.contains(&(id, position)));
            assert_eq!(outcome == Outcome::Sent && !lost.contains(&id), has_arrived, "seed {seed}");
            seen.insert((outcome as u8, lost.contains(&id)));
        }
    }
    assert_eq!(seen.len(), 4, "some were sent, cancelled, broken and lost");
}

/// A bottleneck of 100 MB/s that connections share evenly, as TCP's do.
struct SharedLink {
    queue: SendQueue,
    now: Duration,
    queued_bytes: BTreeMap<ConnectionId, usize>,
    most_queued: Duration,
    measured_page_time: Duration,
}

impl SharedLink {
    const PAGE_BYTES: usize = 100_000 - HEADER_BYTES;
    const PAGE_TIME: Duration = Duration::from_millis(1);
    const SOCKET_BYTES: usize = 512 << 10;
    const TURNS_PER_PAGE: u32 = 5;

    /// It has carried a transfer to each of the NICs `a` and `b`.
    fn warm() -> Self {
        let mut link = Self {
            queue: SendQueue::new(Self::PAGE_BYTES),
            now: NOW,
            queued_bytes: BTreeMap::new(),
            most_queued: Duration::ZERO,
            measured_page_time: Duration::ZERO,
        };
        for (number, nic) in [(8, "a"), (9, "b")] {
            link.open(number, nic);
            link.time_until_end_of(number);
        }
        link.most_queued = Duration::ZERO;
        link
    }

    /// A second's worth.
    fn open(&mut self, number: u8, nic: &str) {
        open(&mut self.queue, self.now, number, nic, 1000, Epoch::NONE);
        self.queued_bytes.extend(dialled(&mut self.queue).into_iter().map(|id| (id, 0)));
    }

    fn time_until_end_of(&mut self, number: u8) -> Duration {
        let (began, packet_bytes) = (self.now, HEADER_BYTES + Self::PAGE_BYTES);
        let mut rng = StdRng::seed_from_u64(number.into());
        loop {
            for (&id, bytes) in &mut self.queued_bytes {
                while *bytes < Self::SOCKET_BYTES
                    && let pages @ 1.. = take(&mut self.queue, self.now, id).len()
                {
                    *bytes += pages * packet_bytes;
                    self.queue.batch_left(self.now, id);
                }
            }
            let pages = self.queued_bytes.values().sum::<usize>() / packet_bytes;
            self.most_queued = self.most_queued.max(Self::PAGE_TIME * pages as u32);
            let busy = self.queued_bytes.iter_mut().filter(|(_, bytes)| **bytes > 0);
            let (&id, bytes) = busy.choose(&mut rng).expect("the link is kept full");
            let turn_bytes = packet_bytes / Self::TURNS_PER_PAGE as usize;
            *bytes -= turn_bytes;
            self.now += Self::PAGE_TIME / Self::TURNS_PER_PAGE;
            self.queue.acknowledged(self.now, id, turn_bytes);
            for event in self.queue.events() {
                match event {
                    Event::Ended { id, .. } if id.0 == u64::from(number) => {
                        return self.now - began;
                    }
                    Event::Measured { link, .. } => self.measured_page_time = link,
                    _ => {}
                }
            }
        }
    }
}

#[test]
fn stripes_queue_one_window_between_them_and_measure_the_links_true_rate() {
    let mut link = SharedLink::warm();
    link.open(1, "a");
    link.time_until_end_of(1);
    assert!(link.most_queued < Duration::from_millis(45), "{:?}", link.most_queued);
    let measured = link.measured_page_time.div_duration_f64(SharedLink::PAGE_TIME);
    assert!((0.9..1.1).contains(&measured), "{measured}");
}

#[test]
fn the_earliest_deadline_gets_the_whole_link_though_both_transfers_are_striped() {
    for nic in ["a", "b"] {
        let mut link = SharedLink::warm();
        link.open(2, "a");
        link.open(1, nic);
        let took = link.time_until_end_of(1);
        assert!(took < Duration::from_millis(1050), "{took:?}");
    }
}
