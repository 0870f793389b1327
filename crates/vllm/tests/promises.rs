//! A decode's sidecar asks a prefill's for pages that its engine has yet to stage.

use std::collections::VecDeque;
use std::time::Duration;

use baton_pool::PageId;
use baton_protocol::{BlockHash, Call, CallerId, NodeId, Promise};
use baton_transfer::{Action as Transfer, Sabotage, devices::Event};
use baton_transport::SharedMemory;
use baton_transport::send::{self, Outcome, TransferId};
use baton_transport::verbs::{self, Epoch};
use baton_vllm::engine::{Answer, Id, Order};
use baton_vllm::{Action, Settings, Sidecar, sealed_bytes};

const PAGES: u32 = 8;
const SOURCE: &str = "127.0.0.1:1";
const DECODE: CallerId = CallerId(1);
const PROMISE: Promise = Promise(7);

/// No page arrives, since the source's sender only notes what it is told.
struct Pair {
    source: Sidecar<SharedMemory>,
    memory: SharedMemory,
    decode: Sidecar<SharedMemory>,
    now: Duration,
    stages: u64,
    sender: Vec<send::Command>,
    errors: VecDeque<String>,
}

fn names(numbers: &[u8]) -> Vec<BlockHash> {
    numbers.iter().map(|&it| BlockHash([it; 16])).collect()
}

impl Pair {
    fn new() -> Self {
        let memories = [(); 2].map(|()| SharedMemory::create(PAGES, sealed_bytes(128)).unwrap());
        let [source, decode] = memories.clone().map(|memory| {
            let (layout, nic_address) = ("model=a".into(), "127.0.0.1:2".into());
            let settings = Settings { layout, nic_address, sabotage: Sabotage::default() };
            Sidecar::new(settings, memory, [0; 32])
        });
        let ([memory, _], now) = (memories, Duration::ZERO);
        Self { source, memory, decode, now, stages: 0, sender: Vec::new(), errors: VecDeque::new() }
    }

    /// The source has made [`PROMISE`], and been asked for three pages of which it has the first.
    fn in_mid_prompt() -> Self {
        let mut pair = Self::new();
        pair.order(Order::Promise { promise: PROMISE, due_in_ms: Some(0) });
        pair.fetch(0, &[1, 2, 3], Some(PROMISE));
        pair.stage(&[1]);
        assert_eq!(pair.sends(), [1]);
        pair
    }

    fn order(&mut self, order: Order) {
        self.source.order(self.now, order);
        self.settle();
    }

    fn stage(&mut self, numbers: &[u8]) {
        self.stages += 1;
        self.order(Order::Stage { id: Id(self.stages), names: names(numbers), is_optional: false });
        self.order(Order::Filled { id: Id(self.stages) });
    }

    fn fetch(&mut self, id: u64, numbers: &[u8], promise: Option<Promise>) {
        let (id, names, source) = (Id(id), names(numbers), SOURCE.into());
        self.decode.order(self.now, Order::Fetch { id, names, source, promise });
        self.settle();
    }

    fn wait(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.source.tick(self.now);
        self.decode.handle(self.now, Event::Nic(verbs::Event::Pong));
        self.decode.tick(self.now);
        self.settle();
    }

    fn end_transfer(&mut self, id: u64, outcome: Outcome) {
        self.source
            .handle(self.now, Event::Send(send::Event::Ended { id: TransferId(id), outcome }));
        self.settle();
    }

    /// How many pages the sender was given each time.
    fn sends(&self) -> Vec<usize> {
        let pages = |command: &send::Command| match command {
            send::Command::Send { pages, .. } => Some(pages.len()),
            _ => None,
        };
        self.sender.iter().filter_map(pages).collect()
    }

    fn is_gone(&mut self) -> bool {
        self.errors.pop_front().is_some_and(|it| it.contains("does not have this prompt's pages"))
    }

    /// The first transfer is cancelled, and its page is pinned until the sender lets go of it.
    fn expect_to_let_go(&mut self) {
        assert_eq!(self.sender.last(), Some(&send::Command::Cancel(TransferId(1))));
        assert_eq!(self.source.pool().available(), PAGES as usize - 1);
        self.end_transfer(1, Outcome::Cancelled);
        self.stage(&[2, 3]);
        assert_eq!((self.sends(), self.source.pool().available()), (vec![1], PAGES as usize));
        assert_eq!(self.source.wake_at(), None);
    }

    fn settle(&mut self) {
        let (now, address) = (self.now, SOURCE);
        loop {
            if let Some(action) = self.source.poll_action() {
                match action {
                    Action::Transfer(Transfer::Reply(_, it)) => self.decode.reply(now, address, it),
                    Action::Transfer(Transfer::Send(command)) => self.sender.push(command),
                    Action::Transfer(Transfer::Job(job)) => {
                        self.source.handle(now, Event::Job(job.run(&mut self.memory)))
                    }
                    _ => {}
                }
                continue;
            }
            match self.decode.poll_action() {
                Some(Action::Dial(_)) => self.source.call(now, DECODE, Call::Hello(NodeId(1))),
                Some(Action::Call(_, call)) => self.source.call(now, DECODE, call),
                Some(Action::Answer(Answer::Failed { error, .. })) => self.errors.push_back(error),
                Some(Action::Transfer(Transfer::Nic(command))) => {
                    let event = match command {
                        verbs::Command::Bind { ticket, .. } => {
                            verbs::Event::Bound { key: ticket.key, epoch: Epoch::NONE }
                        }
                        verbs::Command::Close(key) => verbs::Event::Closed { key, complete: false },
                        _ => verbs::Event::Pong,
                    };
                    self.decode.handle(now, Event::Nic(event));
                }
                Some(_) => {}
                None => return,
            }
        }
    }
}

#[test]
fn each_chunks_pages_leave_as_they_are_staged_and_in_their_order() {
    let mut pair = Pair::in_mid_prompt();
    pair.stage(&[3]);
    assert_eq!(pair.sends(), [1]);
    assert_eq!(pair.source.link(pair.now).pages_left[&PROMISE], 3);
    pair.stage(&[1, 2, 3]);
    pair.order(Order::End { promise: PROMISE });
    pair.end_transfer(1, Outcome::Sent);
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1, 2], 0));
    assert_eq!(pair.source.pool().available(), PAGES as usize);
    assert!(pair.source.link(pair.now).pages_left.is_empty());
}

#[test]
fn a_part_of_a_stage_leaves_while_the_rest_is_being_filled() {
    let mut pair = Pair::in_mid_prompt();
    pair.order(Order::Stage { id: Id(8), names: names(&[2, 3]), is_optional: false });
    pair.order(Order::Part { id: Id(8), part: Id(9), pages: vec![PageId(1)] });
    assert_eq!(pair.sends(), [1, 1]);
    pair.order(Order::Filled { id: Id(8) });
    assert_eq!(pair.sends(), [1, 1, 1]);
    pair.end_transfer(1, Outcome::Sent);
    assert_eq!(pair.source.pool().available(), PAGES as usize);
}

#[test]
fn a_page_that_is_being_sealed_is_not_staged_again() {
    let mut pair = Pair::new();
    for id in [Id(1), Id(2)] {
        pair.source.order(pair.now, Order::Stage { id, names: names(&[1]), is_optional: false });
        pair.source.order(pair.now, Order::Filled { id });
    }
    assert_eq!(pair.source.pool().available(), PAGES as usize - 1);
    pair.fetch(0, &[1], None);
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1], 0));
}

#[test]
fn a_prompts_pieces_leave_in_order_and_the_later_wait_while_the_earlier_advance() {
    let mut pair = Pair::new();
    pair.order(Order::Promise { promise: PROMISE, due_in_ms: Some(0) });
    (1..4).for_each(|it| pair.fetch(it.into(), &[it], Some(PROMISE)));
    assert_eq!(pair.source.link(pair.now).pages_left[&PROMISE], 3);
    let due_at = |command: &send::Command| match command {
        send::Command::Schedule { due_at, .. } => Some(due_at.as_nanos()),
        _ => None,
    };
    assert_eq!(Vec::from_iter(pair.sender.iter().filter_map(due_at)), [0, 1, 2]);
    for piece in 1..4 {
        pair.wait(15);
        pair.stage(&[piece]);
        let (id, pages_sent) = (TransferId(piece.into()), 1);
        pair.source.handle(pair.now, Event::Send(send::Event::Progress { id, pages_sent }));
        pair.settle();
        pair.decode.order(pair.now, Order::Release { id: Id(piece.into()) });
    }
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1, 1, 1], 0));
}

#[test]
fn an_ask_waits_for_a_slow_copy_only_while_that_gets_further() {
    let mut pair = Pair::in_mid_prompt();
    pair.order(Order::Stage { id: Id(9), names: names(&[2, 3]), is_optional: false });
    pair.order(Order::End { promise: PROMISE });
    for _ in 0..3 {
        pair.wait(15);
        pair.order(Order::Copying);
    }
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1], 0));
    pair.wait(20);
    assert!(pair.is_gone());
}

#[test]
fn an_ask_may_overtake_its_promise() {
    let mut pair = Pair::new();
    pair.order(Order::End { promise: Promise(PROMISE.0 - 1) });
    pair.fetch(0, &[1, 2], Some(PROMISE));
    pair.order(Order::Promise { promise: PROMISE, due_in_ms: None });
    pair.stage(&[1, 2]);
    assert_eq!((pair.sends(), pair.errors.len()), (vec![2], 0));
}

#[test]
fn an_ask_with_no_promise_that_lasts_is_refused_at_once_and_sent_nothing() {
    let mut pair = Pair::new();
    pair.stage(&[1]);
    pair.order(Order::End { promise: PROMISE });
    // A new deadline revives neither it nor an earlier one.
    for number in [PROMISE.0, 1] {
        pair.order(Order::Promise { promise: Promise(number), due_in_ms: None });
    }
    for (id, promise) in
        (0..).zip([None, Some(PROMISE), Some(Promise(1)), Some(Promise(2)), Some(Promise(1 << 63))])
    {
        pair.fetch(id, &[1, 2], promise);
        assert!(pair.is_gone() && pair.sender.is_empty(), "{promise:?}");
    }
}

#[test]
fn the_end_of_a_promise_ends_its_wait() {
    let mut pair = Pair::in_mid_prompt();
    pair.order(Order::End { promise: Promise(PROMISE.0 + 1) });
    assert!(!pair.is_gone());
    pair.order(Order::End { promise: PROMISE });
    assert!(pair.is_gone());
    pair.expect_to_let_go();
}

#[test]
fn the_end_of_a_promise_may_overtake_its_last_seals() {
    let mut pair = Pair::in_mid_prompt();
    pair.order(Order::Stage { id: Id(9), names: names(&[2, 3]), is_optional: false });
    pair.order(Order::End { promise: PROMISE });
    pair.order(Order::Filled { id: Id(9) });
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1, 2], 0));
}

#[test]
fn a_cancel_or_a_lost_link_ends_the_wait() {
    let mut pair = Pair::in_mid_prompt();
    pair.decode.order(pair.now, Order::Release { id: Id(0) });
    pair.settle();
    pair.expect_to_let_go();

    let mut pair = Pair::in_mid_prompt();
    pair.source.hang_up(DECODE);
    pair.settle();
    pair.expect_to_let_go();
}

#[test]
fn an_engine_that_hangs_keeps_an_ask_for_twenty_seconds_after_its_last_page() {
    let mut pair = Pair::new();
    pair.fetch(0, &[1, 2, 3], Some(PROMISE));
    pair.now = Duration::from_secs(15);
    pair.stage(&[1]);
    pair.now = pair.source.wake_at().unwrap();
    assert_eq!(pair.now, Duration::from_secs(35));
    pair.source.tick(pair.now);
    pair.settle();
    assert!(pair.is_gone());
    pair.expect_to_let_go();
}

#[test]
fn a_transfer_that_breaks_in_mid_prompt_begins_again_under_the_same_promise() {
    let mut pair = Pair::in_mid_prompt();
    pair.end_transfer(1, Outcome::Broken);
    pair.stage(&[2, 3]);
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1, 1, 2], 0));
    pair.end_transfer(2, Outcome::Sent);
    assert_eq!(pair.source.pool().available(), PAGES as usize);
}

#[test]
fn a_transfer_has_its_promises_deadline_even_after_that_has_ended_or_changed() {
    let mut pair = Pair::new();
    pair.order(Order::Promise { promise: PROMISE, due_in_ms: Some(900) });
    pair.stage(&[1]);
    pair.order(Order::End { promise: PROMISE });
    pair.now = Duration::from_millis(100);
    pair.fetch(0, &[1], Some(PROMISE));
    pair.order(Order::Promise { promise: PROMISE, due_in_ms: None });
    pair.sender.retain(|it| matches!(it, send::Command::Schedule { .. }));
    let schedule = |due_at| send::Command::Schedule { id: TransferId(1), due_at };
    assert_eq!(pair.sender, [Duration::from_millis(900), Duration::MAX].map(schedule));
}

#[test]
fn the_wait_for_a_prompt_does_not_use_up_the_time_for_retries() {
    let mut pair = Pair::in_mid_prompt();
    for (seconds, numbers) in [(15, [2]), (30, [3])] {
        pair.now = Duration::from_secs(seconds);
        pair.stage(&numbers);
    }
    pair.end_transfer(1, Outcome::Broken);
    assert_eq!((pair.sends(), pair.errors.len()), (vec![1, 1, 1, 3], 0));
}
