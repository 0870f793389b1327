use std::collections::HashSet;

use baton_pool::{Counts, Generation, Incarnation, Key, Live, Page, Pool, Proof, Transfer};
use proptest::prelude::*;

const PAGES: usize = 4;

fn pool() -> Pool {
    Pool::new(Incarnation(1), PAGES as u32)
}

fn open_and_cancel(pool: &mut Pool, key: Key) -> Key {
    let transfer = pool.open(key, PAGES).unwrap();
    pool.cancel(transfer)
}

#[test]
fn a_proof_that_comes_straight_after_the_cancel_frees_the_pages() {
    let (mut pool, key) = (pool(), Key([1; 16]));
    open_and_cancel(&mut pool, key);
    assert_eq!(pool.reclaim(Proof::closed_by_nic(key)), PAGES);
}

#[test]
fn a_reclaimed_page_goes_out_first_and_under_the_next_generation() {
    let mut pool = pool();
    let transfer = pool.open(Key([1; 16]), 1).unwrap();
    let first = transfer.ticket().pages[0];
    let key = pool.cancel(transfer);
    assert_eq!(pool.reclaim(Proof::closed_by_nic(key)), 1);

    let second = pool.open(Key([2; 16]), 1).unwrap().ticket().pages[0];
    assert_eq!(second, Page { id: first.id, generation: Generation(1) });
}

#[test]
fn a_repeated_proof_does_not_free_the_next_owners_pages() {
    let mut pool = pool();
    let key = open_and_cancel(&mut pool, Key([1; 16]));
    pool.reclaim(Proof::closed_by_nic(key));
    open_and_cancel(&mut pool, Key([2; 16]));

    assert_eq!(pool.reclaim(Proof::closed_by_nic(key)), 0);
    assert_eq!(pool.counts().quarantined, PAGES);
}

#[test]
#[should_panic(expected = "another ticket's proof")]
fn one_tickets_proof_does_not_open_another() {
    let mut pool = pool();
    let transfer = pool.open(Key([1; 16]), 1).unwrap();
    let _ = pool.accept(transfer, Proof::closed_by_nic(Key([2; 16])));
}

proptest! {
    #[test]
    fn no_page_has_two_owners_or_goes_missing(steps in prop::collection::vec((0..6, 0..PAGES), 0..200)) {
        let mut pool = pool();
        let (mut receiving, mut live) = (Vec::<Transfer>::new(), Vec::<Live>::new());
        let mut quarantined: Vec<Key> = Vec::new();
        let mut ever_issued = HashSet::new();

        for (serial, (operation, pick)) in steps.into_iter().enumerate() {
            match operation {
                0 => if let Some(transfer) = pool.open(Key([serial as u8; 16]), pick + 1) {
                    prop_assert!(transfer.ticket().pages.iter().all(|page| ever_issued.insert(*page)));
                    receiving.push(transfer);
                },
                1 if pick < receiving.len() => {
                    let transfer = receiving.swap_remove(pick);
                    let proof = Proof::closed_by_nic(transfer.ticket().key);
                    live.push(pool.accept(transfer, proof));
                }
                2 if pick < receiving.len() => {
                    quarantined.push(pool.cancel(receiving.swap_remove(pick)));
                }
                3 if pick < quarantined.len() => {
                    pool.reclaim(Proof::nic_exited(quarantined.swap_remove(pick)));
                }
                4 if pick < live.len() => {
                    prop_assert!(pool.grow(&mut live[pick]).is_none_or(|page| ever_issued.insert(page)));
                }
                5 if pick < live.len() => pool.free(live.swap_remove(pick)),
                _ => {}
            }

            let held: [Vec<&Page>; 3] = [
                receiving.iter().flat_map(|transfer| &transfer.ticket().pages).collect(),
                live.iter().flat_map(Live::pages).collect(),
                quarantined.iter().flat_map(|key| pool.quarantined(*key)).collect(),
            ];
            let distinct: HashSet<_> = held.iter().flatten().map(|page| page.id).collect();
            let [receiving, live, quarantined] = held.map(|pages| pages.len());
            prop_assert_eq!(distinct.len(), receiving + live + quarantined);
            let free = PAGES - distinct.len();
            prop_assert_eq!(pool.counts(), Counts { free, receiving, live, quarantined });
        }
    }
}
