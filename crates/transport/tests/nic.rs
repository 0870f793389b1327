//! What the NIC refuses, and that each fault does what its name says.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_pool::{Generation, Incarnation, Key, Page, PageId, Ticket};
use baton_transport::verbs::{Command, Epoch, Event, Sender};
use baton_transport::wire::{Packet, Write};
use baton_transport::{Fault, FaultKind, FaultyNic, FenceKind, Memory, Nic};

const PAGE: [u8; 8] = [1; 8];
const CONNECTION: u64 = 7;

/// Keeps no bytes, only each copy's page, offset and length.
#[derive(Clone, Default)]
struct Copies(Rc<RefCell<Vec<(u32, usize, usize)>>>);

impl Memory for Copies {
    fn pages(&self) -> usize {
        4
    }

    fn page_bytes(&self) -> usize {
        PAGE.len()
    }

    fn read(&self, _: Page, _: usize, _: &mut [u8]) {}

    fn write(&mut self, page: Page, offset: usize, bytes: &[u8]) {
        self.0.borrow_mut().push((page.id.0, offset, bytes.len()));
    }
}

/// A NIC that has bound one ticket, for pages 0 to 2.
struct Bench {
    nic: FaultyNic<Copies>,
    copies: Copies,
    ticket: Ticket,
    epoch: Epoch,
    now: Duration,
}

fn ticket(key: u8, pages: std::ops::Range<u32>) -> Ticket {
    let pages = pages.map(|id| Page { id: PageId(id), generation: Generation(5) }).collect();
    Ticket { incarnation: Incarnation(1), key: Key([key; 16]), pages }
}

impl Bench {
    fn new(fence: FenceKind) -> Self {
        let copies = Copies::default();
        let nic = FaultyNic::new(Nic::new(Incarnation(1), copies.clone(), fence), 0);
        let (ticket, epoch, now) = (ticket(1, 0..3), Epoch::NONE, Duration::ZERO);
        let mut bench = Self { nic, copies, ticket, epoch, now };
        bench.epoch = bench.bind(bench.ticket.clone(), Sender(1));
        bench
    }

    /// The fault lasts 100 ms.
    fn with(kind: FaultKind, up_to_ms: Option<u32>) -> Self {
        let mut bench = Self::new(FenceKind::Revoke);
        bench.nic.command(bench.now, Command::Inject(Fault { kind, for_ms: 100, up_to_ms }));
        bench
    }

    fn bind(&mut self, ticket: Ticket, sender: Sender) -> Epoch {
        self.nic.command(self.now, Command::Bind { ticket, sender });
        let Some(Event::Bound { epoch, .. }) = self.nic.events().last() else { panic!() };
        epoch
    }

    fn write(&mut self, position: usize) {
        self.send(Write::new(&self.ticket, self.epoch, position));
    }

    fn send(&mut self, write: Write) {
        self.nic.receive(self.now, CONNECTION, Packet::Write(write, &PAGE));
        self.nic.tick(self.now);
    }

    fn close(&mut self) {
        self.nic.command(self.now, Command::Close(self.ticket.key));
    }

    /// Ticks only when the NIC asks for it.
    fn run_until_ms(&mut self, end_ms: u64) {
        let end = Duration::from_millis(end_ms);
        while let Some(next) = self.nic.wake_at().filter(|&next| next <= end) {
            self.nic.tick(next);
        }
        self.now = end;
    }

    fn pages_copied(&self) -> Vec<u32> {
        self.copies.0.borrow().iter().map(|&(page, ..)| page).collect()
    }

    /// For each ticket that has been closed since the last call, whether it was complete.
    fn closed(&mut self) -> Vec<bool> {
        let closed = self.nic.events().filter_map(|event| match event {
            Event::Closed { complete, .. } => Some(complete),
            _ => None,
        });
        closed.collect()
    }
}

#[test]
fn a_write_must_match_what_was_bound_in_every_field() {
    let mut bench = Bench::new(FenceKind::Revoke);
    let good = Write::new(&bench.ticket, bench.epoch, 0);
    for write in [
        Write { incarnation: Incarnation(2), ..good },
        Write { key: Key([2; 16]), ..good },
        Write { position: 1, ..good },
        Write { position: 3, ..good },
        Write { page: Page { generation: Generation(4), ..good.page }, ..good },
        Write { page: Page { id: PageId(3), ..good.page }, ..good },
        good,
    ] {
        bench.send(write);
    }
    assert_eq!(bench.pages_copied(), [0]);
    assert_eq!(
        bench.nic.events().next(),
        Some(Event::Counters { refused: 6, outdated: 1, delayed: 0 })
    );
}

#[test]
fn a_complete_ticket_closes_by_itself_and_only_once() {
    let mut bench = Bench::new(FenceKind::Revoke);
    [2, 0, 0, 1, 1].into_iter().for_each(|position| bench.write(position));
    bench.close();
    assert_eq!((bench.pages_copied(), bench.closed()), (vec![2, 0, 0, 1], vec![true]));
}

#[test]
fn drain_waits_for_the_senders_last_write() {
    let mut bench = Bench::new(FenceKind::Drain);
    bench.close();
    bench.write(0);
    assert_eq!((bench.pages_copied(), bench.closed()), (vec![0], vec![]));
    bench.nic.receive(bench.now, CONNECTION, Packet::End(bench.ticket.key));
    assert_eq!(bench.closed(), [false]);
}

#[test]
fn drain_closes_a_silent_senders_whole_epoch_for_good_and_no_other() {
    let mut bench = Bench::new(FenceKind::Drain);
    assert_eq!(bench.bind(ticket(2, 3..4), Sender(1)), bench.epoch);
    bench.bind(ticket(3, 3..4), Sender(2));
    bench.close();
    bench.run_until_ms(1000);
    assert_eq!(bench.closed(), [false, false]);
    assert_ne!(bench.bind(ticket(4, 0..3), Sender(1)), bench.epoch);
    bench.write(0);
    assert!(bench.pages_copied().is_empty());
}

#[test]
fn held_writes_land_in_one_burst_when_the_hold_ends() {
    let mut bench = Bench::with(FaultKind::HoldWrites, None);
    (0..3).for_each(|position| bench.write(position));
    bench.run_until_ms(99);
    assert!(bench.pages_copied().is_empty());
    bench.run_until_ms(100);
    assert_eq!((bench.pages_copied(), bench.closed()), (vec![0, 1, 2], vec![true]));
}

#[test]
fn held_writes_are_checked_when_they_land_and_not_when_they_came() {
    let mut bench = Bench::with(FaultKind::HoldWrites, None);
    bench.write(0);
    bench.close();
    assert_eq!(bench.closed(), [false]);
    bench.run_until_ms(100);
    assert!(bench.pages_copied().is_empty());
}

#[test]
fn delayed_writes_land_within_the_limit() {
    let mut bench = Bench::with(FaultKind::DelayWrites, Some(50));
    (0..3).for_each(|position| bench.write(position));
    assert!(bench.pages_copied().is_empty());
    bench.run_until_ms(50);
    assert_eq!(bench.closed(), [true]);
}

#[test]
fn reordered_writes_land_last_first() {
    let mut bench = Bench::with(FaultKind::ReorderWrites, Some(10));
    (0..3).for_each(|position| bench.write(position));
    bench.run_until_ms(10);
    assert_eq!(bench.pages_copied(), [2, 1, 0]);
}

#[test]
fn a_duplicated_write_lands_again_later() {
    let mut bench = Bench::with(FaultKind::DuplicateWrites, Some(50));
    bench.write(1);
    assert_eq!(bench.pages_copied(), [1]);
    bench.run_until_ms(50);
    assert_eq!(bench.pages_copied(), [1, 1]);
}

#[test]
fn a_torn_write_holds_its_ticket_open_between_its_halves() {
    let mut bench = Bench::with(FaultKind::TearWrites, Some(50));
    bench.write(0);
    bench.close();
    assert_eq!((bench.copies.0.take(), bench.closed()), (vec![(0, 0, 4)], vec![]));
    bench.run_until_ms(50);
    assert_eq!((bench.copies.0.take(), bench.closed()), (vec![(0, 4, 4)], vec![false]));
}

#[test]
fn a_stalled_copy_lands_after_the_close_and_before_the_proof() {
    for up_to_ms in [None, Some(50)] {
        let mut bench = Bench::with(FaultKind::StallCopies, up_to_ms);
        bench.write(0);
        bench.close();
        bench.write(1);
        assert_eq!((bench.pages_copied(), bench.closed()), (vec![], vec![]));
        bench.run_until_ms(100);
        assert_eq!((bench.pages_copied(), bench.closed()), (vec![0], vec![false]));
    }
}

#[test]
fn a_delayed_fence_lets_writes_in_until_it_acts() {
    let mut bench = Bench::with(FaultKind::DelayFences, Some(50));
    bench.close();
    bench.write(0);
    assert_eq!((bench.pages_copied(), bench.closed()), (vec![0], vec![]));
    bench.run_until_ms(50);
    bench.write(1);
    assert_eq!((bench.pages_copied(), bench.closed()), (vec![0], vec![false]));
}

#[test]
fn a_refused_write_breaks_its_connection_only_while_that_fault_lasts() {
    let mut bench = Bench::with(FaultKind::BreakOnRefusal, None);
    bench.write(0);
    bench.close();
    bench.write(1);
    bench.run_until_ms(100);
    bench.write(2);
    assert_eq!(Vec::from_iter(bench.nic.connections_to_break()), [CONNECTION]);
}

#[test]
fn the_senders_last_word_stays_behind_its_writes_under_every_fault() {
    use FaultKind::{DelayWrites, DuplicateWrites, HoldWrites, ReorderWrites, TearWrites};
    let mut bench = Bench::new(FenceKind::Drain);
    for kind in [HoldWrites, DelayWrites, ReorderWrites, DuplicateWrites, TearWrites] {
        let for_ms = if kind == HoldWrites { 10 } else { 500 };
        bench.nic.command(bench.now, Command::Inject(Fault { kind, for_ms, up_to_ms: Some(50) }));
    }
    (0..3).for_each(|position| bench.write(position));
    bench.nic.receive(bench.now, CONNECTION, Packet::End(bench.ticket.key));
    let closed = (0..500).any(|now_ms| {
        bench.run_until_ms(now_ms);
        bench.closed() == [true]
    });
    assert!(closed);
    assert_eq!(bench.pages_copied().len(), 12, "three pages, twice, in halves");
}
