//! An answer that has begun goes on wherever it can, and is no new request there.

use super::*;

#[test]
fn the_resume_of_a_stream_that_its_gateway_ended_is_not_refused_as_new() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.gateways.get_mut("g0").unwrap().stop_serving(fleet.now);
    let start = fleet.read_all(client);
    fleet.write_delay = SECOND;
    fleet.rest("g1", &start).answer();
}

/// Only one other decode of a grid has its weights. Some of those tried are in no row of its gateway.
#[test]
fn a_stream_goes_on_wherever_in_a_grid_its_weights_still_run() {
    let decodes = Vec::from_iter((0..72).map(|it| &*format!("d{it}").leak()));
    let nodes = [&["g0", "g1", "g2", "p0", "p1"], &*decodes].concat();
    for spare in 0..8 {
        let mut fleet = Fleet::new(&nodes);
        fleet.is_refusing = true;
        let client = fleet.ask("g0", &Chat { max_tokens: 600, ..chat() });
        fleet.read(client, 10);
        let home = fleet.busy_decode();
        let others = decodes.iter().filter(|&&it| it != home).enumerate();
        for (_, name) in others.filter(|&(place, _)| place != spare) {
            fleet.start_worker(name, Vllm::with_weights(1));
        }
        fleet.start_worker("p1", Vllm::with_weights(1));
        fleet.run(3 * SECOND);
        fleet.kill(home);
        fleet.read_all(client).answer();
    }
}

#[test]
fn an_answer_that_waits_outlives_its_decode_and_then_its_gateway() {
    for is_restarted in [false, true] {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        let home = fleet.busy_decode();
        ["p0", home].into_iter().for_each(|it| fleet.kill(it));
        if is_restarted {
            fleet.start(home);
        }
        fleet.run(5 * SECOND);
        let start = fleet.read(client, 0);
        fleet.kill("g0");
        fleet.start("p0");
        fleet.run(3 * SECOND);
        fleet.rest("g1", &start).answer();
    }
}

#[test]
fn retries_that_are_refused_for_want_of_workers_keep_the_log() {
    let mut fleet = Fleet::new(&NODES);
    let start = fleet.first_tokens("g0", &chat());
    fleet.kill("p0");
    for _ in 0..8 {
        fleet.run(10 * SECOND);
        fleet.whole("g1", &chat()).assert_failed_with("Try again later");
    }
    fleet.start("p0");
    fleet.run(3 * SECOND);
    fleet.rest("g2", &start).answer();
}

#[test]
fn an_answer_outlives_the_drains_of_its_gateway_and_its_decode_in_any_order() {
    for (gateway_at, decode_at) in [(0, 3), (3, 0), (0, 0)] {
        let mut fleet = Fleet::new(&PAIR);
        fleet.run(SECOND);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        let home = fleet.busy_decode();
        let start = fleet.hang_up_after(client, 10);
        let mut left = 0;
        for second in 0..130 {
            if second == gateway_at {
                fleet.gateways.get_mut("g0").unwrap().drain();
            }
            if second == decode_at {
                fleet.workers.get_mut(home).unwrap().0.drain();
            }
            fleet.run(SECOND);
            let is_done = |it: &baton_gateway::Gateway| it.is_idle();
            if second >= gateway_at && fleet.gateways.get("g0").is_some_and(is_done) {
                fleet.drain("g0", 5 * STEP);
                fleet.kill("g0");
                left += 1;
            }
            if fleet.workers[home].0.is_drained() {
                fleet.start(home);
                left += 1;
            }
            if second == 55 {
                fleet.rest("g1", &start).answer();
            }
        }
        assert_eq!(left, 2, "a drain never ended");
    }
}

#[test]
fn a_resume_that_waits_outlives_its_old_decode_and_then_its_gateway() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &with_state(Chat { max_tokens: 3000, ..chat() }));
    fleet.read(client, 2000);
    let (home, start) = (fleet.busy_decode(), fleet.hang_up_after(client, 0));
    let start = fleet.catch_up(&start);
    fleet.kill("g0");
    let resume = fleet.resume("g1", &start);
    fleet.run(2 * SECOND);
    fleet.start(home);
    fleet.run(8 * SECOND);
    assert!(fleet.read(resume, 0).tokens.len() > start.tokens.len());
    fleet.kill("g1");
    fleet.rest("g2", &start).answer();
}

#[test]
fn a_resume_that_joins_a_waiting_duplicate_finds_its_answer() {
    let mut fleet = Fleet::new(&PAIR);
    fleet.sever("g1", "p0");
    fleet.ask("g1", &chat());
    let start = fleet.first_tokens("g0", &chat());
    let resume = fleet.resume("g1", &start);
    fleet.heal();
    fleet.read_all(resume).answer();
}

#[test]
fn its_own_refusals_do_not_keep_a_gateway_from_ending_its_drain() {
    for (nodes, seconds) in [(&PAIR[..], 1), (&PAIR, 62), (&LONE, 1)] {
        let mut fleet = Fleet::new(nodes);
        let start = fleet.first_tokens("g0", &chat());
        fleet.restart_decodes();
        fleet.gateways.get_mut("g0").unwrap().drain();
        for _ in 0..seconds {
            fleet.whole("g0", &start.chat).assert_failed_with("stopping");
            fleet.run(SECOND);
        }
        assert!(fleet.gateways["g0"].is_idle(), "it stays, with {} nodes", nodes.len());
    }
}

#[test]
fn a_replayed_answer_outlives_its_gateway() {
    let mut fleet = Fleet::new(&PAIR);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.run(55 * SECOND);
    fleet.whole("g0", &chat()).answer();
    fleet.run(20 * SECOND);
    fleet.kill("g0");
    assert_eq!(fleet.whole("g1", &chat()).answer(), answer);
}

#[test]
fn an_ended_answer_that_is_still_being_read_outlives_its_restarted_decode_and_then_its_gateway() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.slow_reader = Some(client);
    let (start, answer) = (fleet.read(client, 10), fleet.read_all(client).answer());
    fleet.run(70 * SECOND);
    fleet.restart_decodes();
    fleet.run(5 * SECOND);
    fleet.kill("g0");
    assert_eq!(fleet.rest("g1", &start).answer(), answer);
}

#[test]
fn a_late_resume_at_its_first_gateway_has_the_later_ending() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    let answer = fleet.rest("g1", &start).answer();
    fleet.run(70 * SECOND);
    assert_eq!(fleet.rest("g0", &start).answer(), answer);
}

#[test]
fn a_resume_at_its_first_gateway_has_the_later_ending_after_a_long_cut() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    let answer = fleet.rest("g1", &start).answer();
    fleet.sever("g0", TABLE);
    for _ in 0..7 {
        fleet.run(10 * SECOND);
        fleet.rest("g0", &start).assert_failed_with("table");
    }
    fleet.heal();
    fleet.run(3 * SECOND);
    assert_eq!(fleet.rest("g0", &start).answer(), answer);
}

#[test]
fn a_resume_of_a_long_answer_with_state_has_a_new_token_within_five_seconds() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &with_state(Chat { max_tokens: 1400, ..chat() }));
    let start = fleet.hang_up_after(client, 1300);
    // Its decode has made one token more.
    let client = fleet.resume("g1", &start);
    let start = fleet.hang_up_after(client, 1301);
    let resume = fleet.resume("g1", &start);
    fleet.run(5 * SECOND);
    assert!(fleet.read(resume, 0).tokens.len() > start.tokens.len() + 1);
    fleet.read_all(resume).answer();
}

#[test]
fn an_answer_outlives_an_outage_of_the_table_while_its_client_retries() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.sever("g1", TABLE);
    for _ in 0..7 {
        fleet.run(10 * SECOND);
        fleet.rest("g1", &start).assert_failed_with("does not answer");
    }
    fleet.heal();
    fleet.run(5 * SECOND);
    let again = fleet.whole("g1", &chat()).answer();
    assert!(again.starts_with(&start.tokens), "it got another text");
}

#[test]
fn an_answer_outlives_a_gateway_that_is_paused_past_its_lease() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    let paused = fleet.gateways.remove_entry("g0");
    fleet.run(670 * SECOND);
    fleet.gateways.extend(paused);
    let start = fleet.read_all(client);
    fleet.rest("g1", &start).answer();
}

#[test]
fn an_ended_answer_that_is_still_being_read_outlives_its_decode_and_then_its_gateway() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.slow_reader = Some(client);
    let (start, home) = (fleet.read(client, 10), fleet.busy_decode());
    fleet.read_all(client).answer();
    fleet.remove(home);
    fleet.run(10 * SECOND);
    fleet.kill("g0");
    fleet.rest("g1", &start).answer();
}

/// The first connection may be dead.
#[test]
fn a_resumes_later_choice_goes_on_beside_the_connection_that_it_resumes() {
    for [earlier, later] in [["g0", "g1"], ["g1", "g0"]] {
        let mut fleet = Fleet::new(&PAIR);
        let sampling = Sampling { choice: Some(1), ..chat().sampling };
        let first = fleet.ask(earlier, &Chat { sampling, max_tokens: 2000, ..chat() });
        let start = fleet.read(first, 10);
        fleet.rest(later, &start).answer();
    }
}

#[test]
fn one_models_flood_does_not_drop_anothers_last_log() {
    let mut fleet = Fleet::new(&["g0", "p0", "d0", "d1", "p2+b", "d2+b"]);
    fleet.start_gateway("g0", 400_000);
    fleet.run(3 * SECOND);
    let answer = fleet.whole("g0", &chat()).answer();
    let long = |id: usize| Chat { max_tokens: 1000, ..chat_of(&id.to_string(), HARMLESS) };
    let others = Vec::from_iter((0..10).map(|it| fleet.ask("g0", &long(it))));
    others.into_iter().for_each(|it| _ = fleet.read_all(it).answer());
    let flood = Vec::from_iter(
        (10..300).map(|it| fleet.ask("g0", &Chat { model: "b".into(), ..long(it) })),
    );
    fleet.read_all(flood[0]).answer();
    fleet.restart_decodes();
    assert_eq!(fleet.whole("g0", &chat()).answer(), answer);
}

#[test]
fn an_answer_with_state_outlives_its_decode_though_it_would_be_drawn_otherwise() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &with_state(chat()));
    fleet.read(client, 10);
    fleet.start(fleet.busy_decode());
    fleet.read_all(client).answer();
}

#[test]
fn an_answer_outlives_the_loss_of_its_gateway_and_the_table_together() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    fleet.kill("g0");
    fleet.restart_the_table();
    for _ in 0..62 {
        fleet.rest("g1", &start);
        fleet.run(SECOND);
    }
    fleet.rest("g1", &start).answer();
}
