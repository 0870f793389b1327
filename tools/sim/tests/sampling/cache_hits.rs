//! What a request has computed itself does not count as cached.

use super::*;

/// Has prefill's vLLM report those hits in turn, and returns what the client is told.
fn cached_tokens(hits: &[u32], disturb: impl FnOnce(&mut Fleet)) -> u32 {
    let mut fleet = Fleet::new(&LONE);
    fleet.vllm("p0").cache_hits.extend(hits);
    fleet.vllm("p0").pass_time = 10 * STEP;
    let prompt = Prompt::new(chat().tenant, "", vec![HARMLESS; 70]);
    let client = fleet.ask("g0", &Chat { prompt, ..chat() });
    disturb(&mut fleet);
    let client = fleet.read_all(client);
    assert_eq!(client.ending, Some(Ok(())));
    assert!(fleet.vllm("p0").cache_hits.is_empty(), "it was not prefilled that often");
    client.cached_tokens
}

fn restart_decodes(fleet: &mut Fleet) {
    for name in ["d0", "d1"] {
        fleet.kill(name);
        fleet.start(name);
    }
}

#[test]
fn a_request_is_told_what_its_engine_found() {
    assert_eq!(cached_tokens(&[16], |_| ()), 16);
}

#[test]
fn a_prompt_whose_transfer_failed_is_no_hit_for_its_second_attempt() {
    let fail_the_transfer = |fleet: &mut Fleet| {
        while fleet.vllm("p0").cache_hits.len() == 2 {
            fleet.run(STEP);
        }
        restart_decodes(fleet);
    };
    assert_eq!(cached_tokens(&[16, 64], fail_the_transfer), 16);
}

#[test]
fn nor_is_one_that_was_given_up_in_mid_prefill() {
    let interrupt = |fleet: &mut Fleet| {
        fleet.run(5 * STEP);
        assert_eq!(fleet.vllm("p0").requests(), 1);
        restart_decodes(fleet);
    };
    assert_eq!(cached_tokens(&[48], interrupt), 0);
}

#[test]
fn nor_is_one_whose_worker_was_never_heard() {
    let lose_its_replies = |fleet: &mut Fleet| {
        fleet.stalled.insert(("p0", "g0"));
        while fleet.vllm("p0").cache_hits.len() == 2 {
            fleet.run(STEP);
        }
        fleet.sever("g0", "p0");
        fleet.heal();
    };
    assert_eq!(cached_tokens(&[0, 64], lose_its_replies), 0);
}

#[test]
fn nor_is_one_that_is_sent_again_since_the_table_has_gone() {
    let mut fleet = Fleet::new(&LONE);
    fleet.vllm("p0").cache_hits.extend([16, 64]);
    fleet.stalls_at_a_new_stream = true;
    let prompt = Prompt::new(chat().tenant, "", vec![HARMLESS; 70]);
    let client = fleet.ask_with_no_id("g0", &Chat { prompt, ..chat() });
    let client = fleet.read_all(client);
    assert!(client.chat.unlogged.is_some() && fleet.vllm("p0").cache_hits.is_empty());
    assert_eq!((client.ending, client.cached_tokens), (Some(Ok(())), 16));
}
