//! A stream waits 30 s for the ID table, and its answer outlives any outage of that.

use baton_ids::Settings;
use baton_ids::testing::Group;
use baton_protocol::table::{Order, TableId};

use super::*;

/// The fleet, a client that has read ten tokens, and its decode. Its gateway no longer reaches the table.
fn without_a_table(chat: &Chat) -> (Fleet, ClientId, Name) {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 2000, ..chat.clone() });
    fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    fleet.run(SECOND);
    let home = fleet.busy_decode();
    (fleet, client, home)
}

#[test]
fn a_stream_outlives_any_pause_of_its_decode_with_no_table() {
    let pauses: [fn(&mut Fleet, Name); 3] = [
        |fleet, home| fleet.stalled.extend([(home, "g0")]),
        |fleet, home| fleet.sever("g0", home),
        |fleet, home| fleet.vllm(home).is_hung = true,
    ];
    for chat in [chat(), with_state(chat())] {
        for (pause, seconds) in pauses.into_iter().flat_map(|it| [(it, 1), (it, 8), (it, 40)]) {
            let (mut fleet, client, home) = without_a_table(&chat);
            pause(&mut fleet, home);
            fleet.run(seconds * SECOND);
            fleet.heal();
            fleet.vllm(home).is_hung = false;
            let read = if seconds < 30 { Fleet::read_all } else { Fleet::read_or_resume };
            read(&mut fleet, client).answer();
        }
    }
}

/// The second gateway takes the log from the decode, or else from the first gateway.
#[test]
fn a_stream_does_not_go_on_with_no_table_once_another_gateway_has_had_its_log() {
    for (is_from_decode, reads_all) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let (mut fleet, client, home) = without_a_table(&chat());
        fleet.sever("g0", home);
        if !is_from_decode {
            fleet.sever("g1", home);
        }
        let start = fleet.read(client, 0);
        let resume = fleet.resume("g1", &start);
        fleet.read(resume, start.tokens.len() + 10);
        fleet.sever("g1", home);
        let taken = fleet.hang_up_after(resume, if reads_all { usize::MAX } else { 500 });
        assert!(taken.tokens.len() >= 500);
        fleet.severed.retain(|&(one, other)| one == TABLE || other == TABLE);
        let first = fleet.read_all(client);
        assert!(taken.tokens.starts_with(&first.tokens), "one ID has two texts");
    }
}

#[test]
fn an_answer_outlives_an_outage_of_the_table_while_its_client_retries() {
    for lost in [None, Some("g0"), Some("the decodes")] {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.run(5 * SECOND);
        fleet.cut_off(TABLE);
        for _ in 0..6 {
            fleet.run(10 * SECOND);
            fleet.rest("g1", &start).assert_failed_with("table");
        }
        fleet.heal();
        fleet.run(20 * SECOND);
        match lost {
            Some("the decodes") => fleet.restart_decodes(),
            _ => lost.into_iter().for_each(|it| fleet.kill(it)),
        }
        let again = fleet.whole("g1", &chat()).answer();
        assert!(again.starts_with(&start.tokens), "it got another text");
    }
}

/// The first gateway's client stays, while the second ends the answer. Then the table is lost, and
/// `forget` has seen to it that nobody tells the new one.
fn forget_a_takeover(is_paused: bool, forget: fn(&mut Fleet)) {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    let paused = is_paused.then(|| {
        fleet.sever("g0", fleet.busy_decode());
        fleet.gateways.remove_entry("g0").unwrap()
    });
    let answer = fleet.rest("g1", &start).answer();
    forget(&mut fleet);
    fleet.restart_the_table();
    fleet.gateways.extend(paused);
    fleet.heal();
    assert_eq!(fleet.read_or_resume(client).answer(), answer, "it had two endings");
}

#[test]
fn a_stream_does_not_go_on_once_its_rivals_minute_may_be_over() {
    for is_paused in [false, true] {
        forget_a_takeover(is_paused, |fleet| fleet.run(62 * SECOND));
    }
}

#[test]
fn a_stream_outlives_its_decode_just_as_the_table_returns_from_a_long_outage() {
    for seconds in [28, 70] {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &Chat { max_tokens: 8000, ..chat() });
        fleet.read(client, 10);
        let home = fleet.busy_decode();
        fleet.cut_off(TABLE);
        fleet.run(seconds * SECOND);
        fleet.kill(home);
        fleet.restart_the_table();
        fleet.heal();
        let read = if seconds < 30 { Fleet::read_all } else { Fleet::read_or_resume };
        read(&mut fleet, client).answer();
    }
}

/// It began with no table, and has left its first stream on a decode that stood still.
#[test]
fn a_late_resume_does_not_go_on_from_a_first_stream_that_was_abandoned() {
    let mut fleet = Fleet::new(&PAIR);
    fleet.sever("g0", TABLE);
    fleet.run(3 * SECOND);
    let client = fleet.ask_with_no_id("g0", &Chat { max_tokens: 500, ..chat() });
    let (start, home) = (fleet.read(client, 10), fleet.busy_decode());
    fleet.heal();
    fleet.run(SECOND);
    let paused = fleet.workers.remove_entry(home);
    fleet.read_all(client).answer();
    fleet.drain("g0", SECOND);
    fleet.run(70 * SECOND);
    fleet.workers.extend(paused);
    fleet.vllm(home).is_hung = true;
    fleet.run(SECOND);
    fleet.vllm(home).is_hung = false;
    fleet.rest("g1", &start).assert_failed_with(EXPIRED);
}

#[test]
fn a_stream_does_not_go_on_once_its_rival_has_died_with_the_table() {
    for is_paused in [false, true] {
        forget_a_takeover(is_paused, |fleet| fleet.kill("g1"));
        forget_a_takeover(is_paused, |fleet| fleet.start("g1"));
    }
}

#[test]
fn a_stream_gets_the_ending_of_a_rival_that_has_died_with_the_table() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    let answer = fleet.rest("g1", &start).answer();
    fleet.kill("g1");
    fleet.restart_the_table();
    fleet.heal();
    assert_eq!(fleet.read_all(client).answer(), answer);
}

#[test]
fn a_stream_does_not_go_on_once_a_rival_with_a_stream_of_its_own_has_died_with_the_table() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 500, ..chat() });
    let start = fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    fleet.sever("g1", fleet.busy_decode());
    let answer = fleet.rest("g1", &start).answer();
    fleet.kill("g1");
    fleet.restart_the_table();
    fleet.heal();
    assert_eq!(fleet.read_or_resume(client).answer(), answer, "it had two endings");
}

fn lose_an_unlisted_rival(moves: bool, outage: Duration) {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 500, ..chat() });
    let start = fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    fleet.start("g2");
    if moves {
        fleet.sever("g2", fleet.busy_decode());
    }
    fleet.run(SECOND / 5);
    let rival = fleet.resume("g2", &start);
    let told = fleet.read(rival, 100).tokens;
    assert!(told.len() >= 100);
    fleet.kill("g2");
    fleet.run(outage);
    fleet.restart_the_table();
    fleet.heal();
    let own = fleet.read_or_resume(client).answer();
    assert!(own.starts_with(&told), "it had two endings");
}

#[test]
fn a_stream_has_one_ending_though_its_lost_rival_was_never_on_the_roster() {
    lose_an_unlisted_rival(false, Duration::ZERO);
    lose_an_unlisted_rival(true, 3 * SECOND);
}

#[test]
fn a_stream_goes_on_if_its_rival_never_won_and_has_reached_the_new_table() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.stalled.insert(("g1", fleet.busy_decode()));
    let duplicate = fleet.ask("g1", &chat());
    fleet.run(3 * STEP);
    fleet.stalled = [("g0", TABLE), ("g1", TABLE)].into();
    fleet.run(SECOND);
    fleet.restart_the_table();
    fleet.heal();
    assert_eq!(fleet.read_all(client).answer(), fleet.read_all(duplicate).answer());
}

#[test]
fn a_stream_with_no_rival_outlives_the_table_its_decode_and_another_gateway_together() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    ["g1", fleet.busy_decode()].into_iter().for_each(|it| fleet.kill(it));
    fleet.restart_the_table();
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_outlives_a_pause_of_its_decode_just_as_the_table_goes() {
    for tenths in 0..10 {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &Chat { max_tokens: 500, ..chat() });
        fleet.read(client, 10);
        fleet.stalled.insert((fleet.busy_decode(), "g0"));
        fleet.run(SECOND * tenths / 10);
        fleet.stalled.insert(("g0", TABLE));
        fleet.run(SECOND);
        fleet.stalled.retain(|&(_, to)| to == TABLE);
        fleet.run(20 * SECOND);
        fleet.heal();
        fleet.read_all(client).answer();
    }
}

#[test]
fn a_stream_has_one_ending_though_a_rival_and_the_table_came_and_went_in_three_seconds() {
    lose_an_unlisted_rival(true, Duration::ZERO);
}

#[test]
fn a_stream_does_not_go_on_once_its_rival_has_died_with_the_table_and_the_decode() {
    forget_a_takeover(true, |fleet| {
        fleet.kill("g1");
        fleet.restart_decodes();
    });
}

#[test]
fn an_ended_answer_does_not_wait_for_ever_for_a_proof_that_no_stream_can_give() {
    let mut fleet = Fleet::new(&["g0@a", "g1@b", "p0@b", "d0@a"]);
    let client = fleet.ask("g0@a", &chat());
    fleet.read(client, 10);
    let paused = fleet.gateways.remove_entry("g0@a");
    fleet.run(SECOND);
    fleet.gateways.extend(paused);
    fleet.stalled.extend([("g0@a", TABLE), ("g0@a", "g1@b")]);
    fleet.run(3 * SECOND);
    fleet.restart_the_table();
    fleet.start("g1@b");
    fleet.heal();
    fleet.run(60 * SECOND);
    fleet.read_all(client);
}

#[test]
fn a_stream_outlives_a_rival_that_took_its_log_and_died_with_the_table_before_it_won() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 500, ..chat() });
    let start = fleet.read(client, 10);
    fleet.sever("g0", TABLE);
    fleet.sever("g1", fleet.busy_decode());
    fleet.stalls_at_a_new_stream = true;
    let rival = fleet.resume("g1", &start);
    fleet.run(5 * SECOND);
    assert_eq!(fleet.read(rival, 0).tokens, start.tokens, "it won");
    fleet.kill("g1");
    fleet.restart_the_table();
    fleet.heal();
    fleet.read_all(client).answer();
}

#[test]
fn a_paused_stream_does_not_go_on_once_every_witness_of_an_unlisted_rival_has_died() {
    let mut fleet = Fleet::new(&LONE);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    fleet.cut_off("g0");
    let paused = fleet.gateways.remove_entry("g0");
    fleet.start("g1");
    fleet.run(SECOND);
    let answer = fleet.rest("g1", &start).answer();
    fleet.kill("g1");
    fleet.restart_decodes();
    fleet.restart_the_table();
    fleet.gateways.extend(paused);
    fleet.heal();
    assert_eq!(fleet.read_or_resume(client).answer(), answer, "it had two endings");
}

#[test]
fn a_paused_stream_with_no_rival_outlives_the_table_its_decode_and_another_gateway() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    let paused = fleet.gateways.remove_entry("g0");
    ["g1", fleet.busy_decode()].into_iter().for_each(|it| fleet.kill(it));
    fleet.restart_the_table();
    fleet.run(2 * SECOND);
    fleet.gateways.extend(paused);
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_outlives_a_table_that_goes_during_its_swap() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 500, ..chat() });
    fleet.read(client, 10);
    fleet.stalls_at_a_new_stream = true;
    fleet.stalled.insert((fleet.busy_decode(), "g0"));
    fleet.run(2 * SECOND);
    fleet.stalled.retain(|&(_, to)| to == TABLE);
    fleet.run(20 * SECOND);
    fleet.heal();
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_that_was_cut_off_does_not_go_on_once_every_witness_of_its_rival_has_died() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    fleet.cut_off("g0");
    let answer = fleet.rest("g1", &start).answer();
    fleet.kill("g1");
    fleet.restart_decodes();
    fleet.restart_the_table();
    fleet.heal();
    assert_eq!(fleet.read_or_resume(client).answer(), answer, "it had two endings");
}

#[test]
fn a_stream_waits_30_s_for_the_table_and_can_then_be_resumed() {
    let (mut fleet, client, _) = without_a_table(&chat());
    fleet.run(28 * SECOND);
    assert_eq!(fleet.clients[&client].ending, None);
    fleet.run(3 * SECOND);
    let start = fleet.clients[&client].clone();
    start.assert_failed_with("Resume it later");
    fleet.rest("g1", &start).answer();
}

#[test]
fn a_stream_does_not_go_on_in_another_table() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { max_tokens: 2000, ..chat() });
    let start = fleet.read(client, 10);
    fleet.replace_the_table();
    let end = fleet.read_all(client);
    assert!(matches!(end.ending, Some(Err(_))) && end.tokens == start.tokens, "{end:?}");
}

/// Their logs outgrow what was reserved for them, and together the table.
#[test]
fn answers_that_find_no_room_in_the_table_pause_and_do_not_fail() {
    let mut table =
        Group::new(Duration::ZERO, TableId(1), Settings::new(600 * SECOND, 400_000, KEPT));
    table.order(Duration::ZERO, Order::Confirm { none_lost: true });
    let mut fleet = Fleet::with_table(&LONE, table);
    let long = |id| Chat { max_tokens: 40_000, ..chat_of(id, HARMLESS) };
    let clients = ["one", "two", "three"].map(|id| fleet.ask("g0", &long(id)));
    fleet.run(900 * SECOND);
    assert!(fleet.gateways["g0"].counters().appends_without_room > 0, "there was room");
    clients.into_iter().for_each(|it| _ = fleet.read_all(it).answer());
}

#[test]
fn a_request_that_is_refused_at_its_first_commit_leaves_its_id_unknown() {
    let ending_of_another_body = |is_at_its_commit: bool| {
        let mut fleet = Fleet::new(&PAIR);
        fleet.stalls_at_a_new_stream = is_at_its_commit;
        fleet.stalled.extend((!is_at_its_commit).then_some(("g0", TABLE)));
        let refused = fleet.whole("g0", &chat());
        refused.assert_failed_with("table");
        assert!(refused.tokens.is_empty());
        fleet.heal();
        fleet.run(2 * SECOND);
        fleet.whole("g0", &chat_of("id", TokenId(10))).ending.unwrap().map_err(|it| it.code)
    };
    assert_eq!(ending_of_another_body(false), Ok(()), "the control");
    let ending = ending_of_another_body(true);
    assert_ne!(ending, Err(Code::Conflict), "a refused request kept its ID");
    assert_eq!(ending, Ok(()));
}
