//! A prompt is priced by what the engine has cached.

use super::shares::Bench;
use super::*;

const SALT: &str = "";

/// Its first `shared` tokens are the same in every prompt, and ten more are its own.
fn order(attempt: u8, tenant: u8, salt: &str, shared: usize) -> Prefill {
    let usual = prompt_order(attempt, tenant, 3000);
    let tokens = [vec![TokenId(0); shared], vec![TokenId(attempt.into()); 10]].concat();
    let mut blocks = Vec::from_iter(BlockHash::root(usual.tenant, salt).chain(&tokens));
    // The bench finds a tenant's cache by this.
    blocks[0].0[0] = tenant;
    Prefill { tokens, blocks, ..usual }
}

fn ask(bench: &mut Bench, attempt: u8, tenant: u8, salt: &str, shared: usize) -> bool {
    bench.order(order(attempt, tenant, salt, shared))
}

fn names(shared: usize) -> Vec<BlockHash> {
    order(0, 0, SALT, shared).blocks[..shared / 16].to_vec()
}

fn having_computed(shared: usize) -> Bench {
    let mut bench = Bench::new();
    assert!(ask(&mut bench, 1, 0, SALT, shared));
    while bench.compute() {}
    bench.cached[0] = shared;
    bench.worker.report(bench.now, cached(false, 0, &names(shared)));
    bench
}

/// Whether all of that prompt's shared tokens are taken to be cached.
fn is_hinted(bench: &mut Bench, tenant: u8, salt: &str, shared: usize) -> bool {
    assert!(ask(bench, 99, tenant, salt, shared));
    let is_hinted = bench.replies.iter().rev().find_map(|(_, reply)| match reply {
        Reply::Accepted { cached_tokens, .. } => Some(*cached_tokens as usize == shared),
        _ => None,
    });
    bench.worker.call(bench.now, GATEWAY, Call::Abort(AttemptId(99)));
    is_hinted.unwrap()
}

#[test]
fn a_cached_prompt_takes_one_short_pass() {
    let mut bench = having_computed(4000);
    let asked_at = bench.now;
    assert!(ask(&mut bench, 2, 0, SALT, 4000) && bench.compute());
    assert_eq!(bench.staged(2), Some((asked_at + ms(50), 4000)));
}

#[test]
fn prompts_that_share_a_cached_prefix_are_all_admitted() {
    let mut bench = having_computed(1600);
    assert!((2..12).all(|it| ask(&mut bench, it, 0, SALT, 1600)));
}

/// Choices 0 to 7 of one request, whose prompt is too long for eight passes to be admitted.
fn eight_choices() -> Bench {
    let mut bench = Bench::new();
    for choice in 0..8 {
        let (attempt, tokens) = (AttemptId(choice.into()), vec![TokenId(0); 1600]);
        let choice = (choice > 0).then_some(choice);
        assert!(bench.order(Prefill { attempt, tokens, choice, ..prompt_order(0, 0, 3000) }));
    }
    bench
}

#[test]
fn the_choices_of_a_request_share_one_pass() {
    let mut bench = eight_choices();
    bench.worker.call(bench.now, GATEWAY, Call::Abort(AttemptId(7)));
    while bench.compute() {}
    assert!(bench.staged(0).is_some() && (1..7).all(|it| bench.staged(it) == bench.staged(0)));
    assert_eq!(bench.staged(7), None);
}

#[test]
fn a_shared_pass_goes_on_for_those_that_are_not_cancelled() {
    let mut bench = eight_choices();
    for attempt in 0..2 {
        bench.worker.call(bench.now, GATEWAY, Call::Abort(AttemptId(attempt)));
        bench.compute();
    }
    while bench.compute() {}
    assert!(bench.staged(2).is_some() && (3..8).all(|it| bench.staged(it) == bench.staged(2)));
    assert_eq!([0, 1].map(|it| bench.staged(it)), [None; 2]);
    assert!(bench.worker.is_idle());
}

#[test]
fn what_follows_a_cached_prefix_is_still_in_chunks() {
    let mut bench = having_computed(1600);
    assert!(ask(&mut bench, 2, 0, SALT, 4000));
    assert!((1..=400).contains(&bench.chunks[0].1));
    while bench.compute() {}
    assert_eq!(bench.staged(2).map(|(_, cached)| cached), Some(1600));
}

#[test]
fn a_hint_is_private_to_its_tenant_and_salt() {
    for (tenant, salt, is_hit) in [(0, SALT, true), (1, SALT, false), (0, "other", false)] {
        assert_eq!(is_hinted(&mut having_computed(4000), tenant, salt, 4000), is_hit);
    }
}

#[test]
fn a_prefix_ends_at_its_first_block_that_no_slot_has() {
    let (mut worker, names) = (worker(Role::Prefill), names(160));
    let other = [BlockHash([9; 16])];
    for (report, tokens) in [
        (cached(false, 0, &names), 160),
        (cached(false, 20, &names[4..5]), 160),
        (cached(false, 4, &other), 160),
        (cached(false, 20, &other), 64),
        (cached(true, 0, &names[4..7]), 112),
        (cached(false, 0, &other), 0),
    ] {
        worker.report(NOW, report);
        assert_eq!(worker.prefill.cache.cached_tokens(&names, 170), tokens);
    }
}

#[test]
fn a_prefix_of_a_recurrent_model_ends_with_a_state() {
    let (mut worker, names) = (worker(Role::Prefill), names(160));
    let Report::Cached(mut blocks) = cached(false, 0, &names) else { unreachable!() };
    blocks.groups.push(Group { number: 1, tokens: 32, needs_all: false });
    blocks.slots.extend([1, 7].map(|place| (100 + place, Some(names[place as usize].short() ^ 1))));
    worker.report(NOW, Report::Cached(blocks));
    let found =
        [170, 129, 128, 32].map(|tokens| worker.prefill.cache.cached_tokens(&names, tokens));
    assert_eq!(found, [128, 128, 32, 0]);
}

#[test]
fn a_new_vllm_has_nothing_cached() {
    let mut bench = having_computed(4000);
    bench.worker.engine_lost(bench.now);
    bench.worker.engine_found(engine(256));
    assert!(!is_hinted(&mut bench, 0, SALT, 4000));
}

#[test]
fn a_wrong_hint_fails_nothing() {
    let mut bench = having_computed(8000);
    bench.has_prefix_cache = false;
    assert!((2..=3).all(|it| ask(&mut bench, it, 0, SALT, 8000)));
    while bench.compute() {}
    let (staged_at, cached) = bench.staged(3).unwrap();
    let progress = bench.replies.iter().rfind(|(_, it)| matches!(it, Reply::Progress { .. }));
    assert!(cached == 0 && !bench.has_failed() && progress.unwrap().0 + TICK >= staged_at);
}
