//! The pool by itself, with a toy NIC: a cancelled request's write arrives after its page has gone
//! to another. Run it with `cargo run -p baton-pool --example late_write`.

use std::collections::BTreeMap;

use baton_pool::{Incarnation, Key, Page, Pool, Proof, Ticket};

/// Yours would program hardware. It has to take writes only under open tickets, and say when one
/// is closed.
#[derive(Default)]
struct Nic {
    open: BTreeMap<Key, Vec<Page>>,
    memory: [&'static str; 1],
}

impl Nic {
    fn bind(&mut self, ticket: &Ticket) {
        self.open.insert(ticket.key, ticket.pages.clone());
    }

    fn write(&mut self, key: Key, page: Page, bytes: &'static str) -> bool {
        let is_allowed = self.open.get(&key).is_some_and(|pages| pages.contains(&page));
        if is_allowed {
            self.memory[page.id.0 as usize] = bytes;
        }
        is_allowed
    }

    /// Here a copy ends before `write` returns. A real NIC must first wait for those under way.
    fn close(&mut self, key: Key) -> Proof {
        self.open.remove(&key);
        Proof::closed_by_nic(key)
    }
}

fn main() {
    // Real keys and incarnations are random.
    let (alice, bob) = (Key([1; 16]), Key([2; 16]));
    let (mut pool, mut nic) = (Pool::new(Incarnation(1), 1), Nic::default());

    let transfer = pool.open(alice, 1).expect("the pool is empty");
    nic.bind(transfer.ticket());
    let hers = transfer.ticket().pages[0];
    println!("Alice gets {hers:?}");

    let abandoned = pool.cancel(transfer);
    println!("She cancels: {:?}", pool.counts());
    assert!(pool.open(bob, 1).is_none(), "her write could still land");
    pool.reclaim(nic.close(abandoned));
    println!("The NIC gives proof: {:?}", pool.counts());

    let transfer = pool.open(bob, 1).expect("the page is free again");
    nic.bind(transfer.ticket());
    let his = transfer.ticket().pages[0];
    println!("Bob gets {his:?}");
    assert!(nic.write(bob, his, "Bob's prompt"));
    assert!(!nic.write(alice, hers, "Alice's prompt"));
    println!("Alice's write arrives, and is refused");

    let live = pool.accept(transfer, nic.close(bob));
    println!("Bob's page holds {:?}", nic.memory[live.pages()[0].id.0 as usize]);
    pool.release(live);
}
