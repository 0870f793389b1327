//! How long pages take to move to and from host memory, and who waits for that.

use std::time::Duration;

use baton_fake::Sabotage;
use baton_model::{PAGE_TOKENS, Profile};
use baton_pool::PageId;
use baton_protocol::{Call, Failure, Prefill, Priority, Role, TokenId};
use baton_sim::rig::{Machine, Solo, order};
use baton_transport::send::{Event, Outcome, TransferId};

use crate::{GATEWAY, Request, failures};

/// A prompt of this many pages takes 100 ms to move, and the pool holds only one.
const PAGES: usize = 5000;

fn worker(role: Role) -> Solo {
    let machine =
        Machine::new(role, PAGES as u32 + 120, Profile::Quillmark, 0, Sabotage::default());
    Solo::new(machine.with_host_pages(4 * PAGES as u32))
}

/// How many pages it has saved, and how many it has loaded.
fn moved(worker: &Solo) -> (u64, u64) {
    let counters = worker.machine.worker.transfer_counters();
    (counters.host_pages_saved, counters.host_pages_loaded)
}

/// Runs the requests, and then evicts all of their pages from the pool. Returns their next turns.
fn evicted<const N: usize>(decode: &mut Solo, requests: [Request; N]) -> [Request; N] {
    for request in requests.iter().chain([&Request::new(99, (PAGES + 120) * PAGE_TOKENS, 1)]) {
        let running = Request { priority: Priority::Running, ..request.clone() };
        assert_eq!(running.send_to(decode), None);
        decode.run_ms(1000);
    }
    requests.map(|request| Request { number: request.number + 10, ..request })
}

#[test]
fn a_page_takes_twenty_microseconds_to_save_and_steps_go_on_meanwhile() {
    let (mut decode, request) = (worker(Role::Decode), Request::new(1, PAGES * PAGE_TOKENS, 2));
    request.send_to(&mut decode);
    decode.run_ms(50);
    assert_eq!((moved(&decode), decode.tokens(request.attempt())), ((2500, 0), request.answer()));
    assert_eq!(decode.machine.worker.pool().counts().live, 20, "only a move's pages are held");
}

#[test]
fn a_page_takes_twenty_microseconds_to_load_and_a_short_prefix_passes_a_long_one() {
    let mut decode = worker(Role::Decode);
    let requests = [Request::new(1, PAGES * PAGE_TOKENS, 1), Request::new(2, 11 * PAGE_TOKENS, 1)];
    let [long, short] = evicted(&mut decode, requests);
    assert_eq!([&long, &short].map(|request| request.send_to(&mut decode)), [None; 2]);
    assert_eq!(long.held_pages(&decode), PAGES - 1, "its last page still crosses under a ticket");
    decode.run_ms(100);
    assert_eq!(decode.tokens(short.attempt()), short.answer());
    assert!(moved(&decode).1 < 5009);
    decode.run_ms(1);
    assert_eq!((moved(&decode).1, decode.tokens(long.attempt())), (5009, vec![]));
    decode.run_ms(21);
    assert_eq!(decode.tokens(long.attempt()), long.answer());
}

#[test]
fn a_flipped_bit_in_host_memory_is_counted_and_the_next_attempt_is_sent_what_is_missing() {
    let mut decode = worker(Role::Decode);
    let [first] = evicted(&mut decode, [Request::new(1, 1000 * PAGE_TOKENS, 3)]);
    decode.machine.host_memory.as_ref().unwrap().flip_a_bit(PageId(600));
    let second = Request { number: 21, ..first.clone() };
    for attempt in [&first, &second] {
        attempt.send_to(&mut decode);
        decode.run_ms(200);
    }
    assert_eq!(failures(&decode), [(first.number, Failure::Preempted)]);
    assert_eq!((decode.machine.worker.host_seal_failures(), second.held_pages(&decode)), (1, 512));
    assert_eq!(decode.tokens(second.attempt()), second.answer());
}

/// Asks for a prompt of ten pages while a save is overwriting their only copies, in host memory.
fn ask_while_overwritten(sabotage: Sabotage) -> (Solo, Request) {
    let (pool_pages, host_pages) = (PAGES as u32 + 120, PAGES as u32 + 130);
    let machine = Machine::new(Role::Decode, pool_pages, Profile::Quillmark, 0, sabotage);
    let mut decode = Solo::new(machine.with_host_pages(host_pages));
    let [oldest] = evicted(&mut decode, [Request::new(1, 10 * PAGE_TOKENS, 3)]);
    let full = u64::from(host_pages);
    assert_eq!(moved(&decode), (full, 0), "the next save must take the oldest copies");

    // This prompt's save writes its bytes at once, and renames the copies 200 microseconds later.
    assert_eq!(Request::new(2, 10 * PAGE_TOKENS, 1).send_to(&mut decode), None);
    decode.run_ms(0);
    assert_eq!(oldest.send_to(&mut decode), None);
    assert_eq!(moved(&decode).0, full, "the save has not ended");
    decode.run_ms(200);
    (decode, oldest)
}

#[test]
fn a_copy_that_is_being_overwritten_is_not_loaded() {
    let (decode, request) = ask_while_overwritten(Sabotage::default());
    assert_eq!((request.held_pages(&decode), moved(&decode).1), (0, 0));
    assert_eq!((decode.machine.worker.host_seal_failures(), failures(&decode)), (0, vec![]));
    assert_eq!(decode.tokens(request.attempt()), request.answer());
}

#[test]
fn a_load_that_ignores_generations_is_caught() {
    let (decode, request) = ask_while_overwritten("no-generations".parse().unwrap());
    assert_eq!((request.held_pages(&decode), moved(&decode).1), (9, 9));
    assert_eq!(decode.machine.worker.host_seal_failures(), 9);
    assert_eq!(failures(&decode), [(request.number, Failure::Preempted)]);
    assert_eq!(decode.tokens(request.attempt()), []);
}

#[test]
fn no_page_is_loaded_for_a_prompt_that_is_refused() {
    let mut prefill = worker(Role::Prefill);
    let prompt = |id, pages| vec![TokenId(id); pages * PAGE_TOKENS];
    let ask = |prefill: &mut Solo, attempt, tokens: Vec<_>, due_ms| {
        let order = Prefill { due_in: Duration::from_millis(due_ms), ..order(attempt, &tokens) };
        prefill.call(GATEWAY, Call::Prefill(order))
    };
    for (id, pages) in [(1, 1000), (2, PAGES + 120)] {
        assert_eq!(ask(&mut prefill, id.into(), prompt(id, pages), 3000), None);
        prefill.run_ms(3000);
        let sent = Event::Ended { id: TransferId(id.into()), outcome: Outcome::Sent };
        prefill.machine.worker.send_event(prefill.now, sent);
    }
    assert_eq!(ask(&mut prefill, 3, prompt(3, 3000), 3000), None);
    assert_ne!(ask(&mut prefill, 4, prompt(1, 1000), 10), None, "it would be late");
    prefill.run_ms(100);
    assert_eq!(moved(&prefill).1, 0);
    assert_eq!(ask(&mut prefill, 5, prompt(1, 1000), 1000), None);
    prefill.run_ms(100);
    assert_eq!(moved(&prefill).1, 999);
}
