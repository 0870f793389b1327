//! A decode pulls pages from a prefill that is still computing, and from a decode that is still stepping.

use baton_protocol::Class;
use baton_sim::vllm::is_unspliced;

use super::*;

fn with_tiers(names: &[Name], vllm: impl Fn() -> Vllm) -> Fleet {
    let mut fleet = Fleet::new(names);
    for name in Vec::from_iter(fleet.workers.keys().copied()) {
        let mut vllm = vllm();
        vllm.has_tier = true;
        fleet.start_worker(name, vllm);
    }
    fleet.run(10 * SECOND);
    fleet
}

/// Returns the client of a long answer, and the decode that has begun to drain under it.
fn draining(fleet: &mut Fleet, logprobs: Option<u8>) -> (ClientId, Name) {
    let sampling = Sampling { logprobs, ..chat().sampling };
    let client = fleet.ask("g0", &Chat { max_tokens: 1000, sampling, ..chat() });
    fleet.read(client, 10);
    let old = fleet.busy_decode();
    fleet.workers.get_mut(old).unwrap().0.drain();
    (client, old)
}

fn is_idle(fleet: &Fleet) -> bool {
    fleet.workers.values().all(|(worker, vllm)| worker.is_idle() && vllm.requests() == 0)
}

#[test]
fn a_decode_is_given_a_prompt_while_it_is_computed_unless_it_is_batch_work() {
    for (class, requests) in [(Class::Interactive, 1), (Class::Batch, 0)] {
        let mut fleet = with_tiers(&["g0", "p0", "d0"], || Vllm::with_pass_time(20 * STEP));
        let client =
            fleet.ask("g0", &Chat { terms: Terms { class, ..Terms::default() }, ..chat() });
        fleet.run(10 * STEP);
        assert_eq!((fleet.vllm("p0").prompts_staged, fleet.vllm("d0").requests()), (0, requests));
        fleet.read_all(client).answer();
    }
}

#[test]
fn a_drain_moves_a_stream_with_no_prefill_and_a_pause_of_a_few_steps() {
    for logprobs in [None, Some(2)] {
        let mut fleet = with_tiers(&LONE, Vllm::default);
        let (client, old) = draining(&mut fleet, logprobs);
        let before = fleet.clients[&client].tokens.len();
        fleet.run(20 * STEP);
        assert!(fleet.workers[old].0.is_drained());
        assert!(fleet.clients[&client].tokens.len() >= before + 17);
        assert!(is_unspliced(&[HARMLESS], &fleet.read_all(client).answer()));
        assert_eq!(fleet.vllm("p0").prompts_staged, 1);
    }
}

#[test]
fn a_stream_leaves_a_worker_that_keeps_stalling_unless_that_would_change_its_seeds_sample() {
    for has_own_seed in [None, Some(true)] {
        let mut fleet = with_tiers(&LONE, Vllm::default);
        let sampling = Sampling { has_own_seed, ..chat().sampling };
        let client = fleet.ask("g0", &Chat { max_tokens: 2000, sampling, ..chat() });
        fleet.read(client, 10);
        let old = fleet.busy_decode();
        for _ in 0..60 {
            fleet.stalled.extend([("g0", old), (old, "g0")]);
            fleet.run(15 * STEP);
            fleet.stalled.clear();
            fleet.run(STEP);
        }
        assert_eq!(fleet.workers[old].0.is_idle(), has_own_seed.is_none());
        assert!(is_unspliced(&[HARMLESS], &fleet.read_all(client).answer()));
        assert_eq!(fleet.vllm("p0").prompts_staged, 1);
    }
}

#[test]
fn a_stream_that_cannot_be_cut_leaves_a_draining_decode_by_a_prefill() {
    let mut fleet = with_tiers(&LONE, Vllm::default);
    let (client, old) = draining(&mut fleet, None);
    fleet.vllm(old).is_uncuttable = true;
    fleet.run(2 * SECOND);
    assert!(fleet.workers[old].0.is_drained());
    assert!(is_unspliced(&[HARMLESS], &fleet.read_all(client).answer()));
    assert_eq!(fleet.vllm("p0").prompts_staged, 2);
}

#[test]
fn an_answer_is_whole_whichever_end_of_its_move_dies_or_hangs_and_whenever() {
    for seed in seeds() {
        let mut fleet = with_tiers(&["g0", "p0", "d0", "d1", "d2"], Vllm::default);
        let (client, _) = draining(&mut fleet, (seed % 2 == 0).then_some(2));
        let mut random = SmallRng::seed_from_u64(seed);
        fleet.lag_seed = random.random::<bool>().then_some(seed);
        fleet.run(random.random_range(0..12) * STEP);
        let busy = fleet.workers.iter().filter(|it| !it.1.0.is_idle()).map(|it| *it.0);
        let victim = busy.choose(&mut random).unwrap();
        match random.random_range(0..3) {
            0 => fleet.kill(victim),
            1 => fleet.vllm(victim).is_dead = true,
            _ => fleet.vllm(victim).is_hung = true,
        }
        assert!(is_unspliced(&[HARMLESS], &fleet.read_all(client).answer()), "seed {seed}");
        fleet.kill(victim);
        fleet.run(SECOND);
        assert!(is_idle(&fleet), "seed {seed}");
    }
}
