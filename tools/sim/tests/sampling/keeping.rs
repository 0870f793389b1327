//! An answer is kept for its own body for half an hour, whatever fails, and is then `expired` for an hour.

use super::*;

#[track_caller]
fn assert_is_kept(fleet: &mut Fleet, start: &Client) {
    let again = fleet.whole("g1", &start.chat).answer();
    assert!(again.starts_with(&start.tokens), "it got another text");
}

/// TCP's last wait is about as long as the cut.
#[test]
fn an_answer_waits_for_a_client_that_hears_of_a_cut_long_after_its_end() {
    for seconds in [40, 55, 110] {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        fleet.cut_off("g0");
        let start = fleet.hang_up_after(client, 10);
        fleet.run(seconds * SECOND);
        fleet.heal();
        fleet.run((seconds + 30) * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn an_answer_outlives_a_long_outage_that_ends_with_a_restart_of_the_table() {
    for has_only_its_gateway in [false, true] {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.cut_off(TABLE);
        fleet.run(150 * SECOND);
        fleet.restart_the_table();
        fleet.heal();
        fleet.run(100 * SECOND);
        if has_only_its_gateway {
            fleet.restart_decodes()
        } else {
            fleet.kill("g0")
        }
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn an_answer_outlives_its_decode_while_another_gateway_is_out_of_touch() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.restart_decodes();
    fleet.sever("g1", TABLE);
    fleet.run(200 * SECOND);
    fleet.heal();
    fleet.run(3 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn another_body_has_the_id_of_an_answer_that_is_kept_past_its_minute() {
    let other = chat_of("id", TokenId(10));
    for is_silent in [false, true] {
        let mut fleet = Fleet::new(&NODES);
        fleet.first_tokens("g0", &chat());
        if is_silent {
            fleet.kill("g2");
        }
        for _ in 0..62 {
            fleet.refuse("g1", &other, Duration::ZERO);
            fleet.run(SECOND);
        }
        let start = fleet.first_tokens("g1", &other);
        fleet.whole("g0", &chat()).assert_failed_with(EXPIRED);
        fleet.restart_the_table();
        fleet.run(63 * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn an_answer_is_kept_then_expired_and_then_forgotten() {
    let mut fleet = Fleet::new(&PAIR);
    let chat = Chat { sampling: Sampling { seed: None, ..chat().sampling }, ..chat() };
    let first = fleet.whole("g0", &chat).answer();
    fleet.sever("g1", TABLE);
    fleet.run(10 * SECOND);
    fleet.heal();
    fleet.run(75 * SECOND);
    assert_eq!(fleet.whole("g1", &chat).answer(), first);
    fleet.run(KEPT + 120 * SECOND);
    fleet.whole("g1", &chat).assert_failed_with(EXPIRED);
    fleet.run(FORGOTTEN - KEPT);
    assert_ne!(fleet.whole("g1", &chat).answer(), first);
}

#[test]
fn retries_that_time_out_keep_their_answer() {
    for has_only_its_gateway in [false, true] {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.kill("p0");
        for _ in 0..8 {
            fleet.run(10 * SECOND);
            let retry = fleet.whole("g1", &Chat { timeout: Some(SECOND / 5), ..chat() });
            assert_eq!(retry.ending, Some(Err(Error::TIMEOUT)));
        }
        if has_only_its_gateway {
            fleet.restart_decodes()
        } else {
            fleet.start("g0")
        }
        ["p0", "g1"].into_iter().for_each(|it| fleet.start(it));
        fleet.run(3 * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn retries_that_end_before_they_are_parsed_keep_every_choice() {
    let mut fleet = Fleet::new(&PAIR);
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    for _ in 0..4 {
        fleet.ask_in_vain("g1", &chat());
        fleet.run(30 * SECOND);
    }
    fleet.restart_decodes();
    choices.iter().for_each(|it| assert_is_kept(&mut fleet, it));
}

#[test]
fn a_retry_of_a_cancelled_answer_keeps_none_of_its_choices() {
    let mut fleet = Fleet::new(&PAIR);
    let [_, second] = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    fleet.cancel("g0", &chat());
    fleet.run(40 * SECOND);
    let retry = fleet.ask("g1", &second.chat);
    fleet.run(STEP);
    fleet.hang_up_after(retry, 0);
    fleet.run(35 * SECOND);
    let again = fleet.whole("g1", &second.chat).answer();
    assert!(!again.starts_with(&second.tokens), "it is the cancelled answer's");
}

#[test]
fn retries_at_a_gateway_that_reaches_only_the_table_keep_their_answer() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.restart_decodes();
    fleet.spared.push(("g1", TABLE));
    fleet.cut_off("g1");
    for _ in 0..8 {
        fleet.run(10 * SECOND);
        assert!(
            fleet
                .rest("g1", &start)
                .ending
                .unwrap()
                .is_err_and(|it| matches!(it.code, Code::Busy | Code::Unavailable))
        );
    }
    fleet.heal();
    fleet.run(5 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn an_upload_that_turns_out_to_be_another_body_takes_nothing() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.run(50 * SECOND);
    let other = chat_of("id", TokenId(10));
    let upload = fleet.ask_early("g1", &other);
    fleet.run(SECOND);
    fleet.whole("g1", &other).assert_failed_with("another body");
    fleet.hang_up_after(upload, 0);
    fleet.run(30 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn no_choice_gets_another_text_once_another_body_has_had_the_id() {
    let mut fleet = Fleet::new(&NODES);
    fleet.kill("g2");
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    fleet.run(66 * SECOND);
    fleet.first_tokens("g1", &chat_of("id", TokenId(10)));
    fleet.run(66 * SECOND);
    assert_only_the_first_has_expired(&mut fleet, &choices);
}

#[test]
fn a_restart_of_the_table_does_not_bring_a_cancelled_answer_back() {
    let mut fleet = Fleet::new(&PAIR);
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    cancel_and_restart_the_table(&mut fleet);
    choices.iter().for_each(|it| assert_is_new(&mut fleet, it));
}

#[test]
fn a_drain_does_not_wait_for_an_answer_that_has_ended() {
    let mut fleet = Fleet::new(&NODES);
    fleet.first_tokens("g0", &chat());
    fleet.kill("g2");
    fleet.run(80 * SECOND);
    fleet.restart_decodes();
    fleet.whole("g0", &chat_of("other", TokenId(10))).answer();
    fleet.gateways.get_mut("g0").unwrap().drain();
    fleet.run(6 * SECOND);
    assert!(fleet.gateways["g0"].is_idle());
}

#[test]
fn nor_after_a_retry_while_that_body_has_it() {
    let mut fleet = Fleet::new(&NODES);
    fleet.kill("g2");
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    fleet.run(66 * SECOND);
    fleet.first_tokens("g1", &chat_of("id", TokenId(10)));
    fleet.run(30 * SECOND);
    let [first, second] = [chat(), second_choice()].map(|it| fleet.ask("g1", &it));
    fleet.read_all(first).assert_failed_with(EXPIRED);
    fleet.hang_up_after(second, 0);
    fleet.run(36 * SECOND);
    assert_only_the_first_has_expired(&mut fleet, &choices);
}

#[test]
fn a_cancelled_answer_is_not_restored_by_a_gateway_that_missed_the_cancel() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.run(SECOND);
    fleet.sever("g0", TABLE);
    cancel_and_restart_the_table(&mut fleet);
    assert_is_new(&mut fleet, &start);
}

/// It was read to its end at g0 over a minute ago, and `fault` came a while after that.
fn with_a_whole_answer(fault: fn(&mut Fleet)) -> (Fleet, Client) {
    let mut fleet = Fleet::new(&NODES);
    let whole = fleet.whole("g0", &chat());
    fleet.run(2 * SECOND);
    fault(&mut fleet);
    fleet.run(60 * SECOND);
    (fleet, whole)
}

#[test]
fn a_whole_answer_is_kept_if_a_retry_may_have_been_refused() {
    let faults: [fn(&mut Fleet); 3] =
        [|it| it.sever("g1", TABLE), |it| it.sever("g2", TABLE), |it| it.cut_off(TABLE)];
    for fault in faults {
        let (mut fleet, whole) = with_a_whole_answer(fault);
        fleet.heal();
        fleet.run(SECOND);
        assert_is_kept(&mut fleet, &whole);
    }
    let (mut fleet, whole) = with_a_whole_answer(|it| {
        it.kill("g2");
        it.run(10 * SECOND);
        it.refuse("g1", &chat(), Duration::ZERO);
    });
    assert_is_kept(&mut fleet, &whole);
}

#[test]
fn a_whole_answer_is_kept_if_its_end_may_have_been_lost() {
    for is_resume in [false, true] {
        let mut fleet = Fleet::new(&NODES);
        let client = fleet.ask("g0", &chat());
        let start = fleet.read(client, 10);
        let whole = fleet.read_all(client);
        fleet.run(if is_resume { 2 * SECOND } else { STEP });
        fleet.kill("g0");
        fleet.run(70 * SECOND);
        let again = if is_resume { fleet.rest("g1", &start) } else { fleet.whole("g1", &chat()) };
        assert_eq!(again.answer(), whole.tokens);
    }
}

#[test]
fn a_whole_first_choice_is_kept_with_a_later_one_that_was_cut_short() {
    let mut fleet = Fleet::new(&NODES);
    fleet.kill("g2");
    let choices = [fleet.whole("g0", &chat()), fleet.first_tokens("g0", &second_choice())];
    fleet.run(62 * SECOND);
    choices.iter().for_each(|it| assert_is_kept(&mut fleet, it));
}

#[test]
fn a_table_that_has_restarted_has_the_latest_of_an_ids_answers() {
    for (first, second) in [("g0", "g1"), ("g1", "g0")] {
        for next in [chat_of("id", TokenId(11)), chat_of("id", TokenId(10))] {
            let mut fleet = Fleet::new(&NODES);
            fleet.kill("g2");
            fleet.whole(first, &chat()).answer();
            fleet.run(62 * SECOND);
            fleet.whole(second, &chat_of("id", TokenId(11))).answer();
            fleet.run(62 * SECOND);
            let start = fleet.first_tokens(second, &next);
            restart_the_table_after_a_minute(&mut fleet);
            assert_is_kept(&mut fleet, &start);
        }
    }
}

#[test]
fn no_choice_gets_another_text_after_an_upload_of_another_body() {
    let (mut fleet, other) = (Fleet::new(&PAIR), chat_of("id", TokenId(10)));
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    fleet.run(50 * SECOND);
    let upload = fleet.ask_early("g1", &other);
    fleet.whole("g1", &other).assert_failed_with("another body");
    fleet.hang_up_after(upload, 0);
    fleet.run(15 * SECOND);
    fleet.first_tokens("g1", &other);
    fleet.run(30 * SECOND);
    let [first, second] = [chat(), second_choice()].map(|it| fleet.ask("g1", &it));
    fleet.read_all(first).assert_failed_with(EXPIRED);
    fleet.hang_up_after(second, 0);
    fleet.run(36 * SECOND);
    assert_only_the_first_has_expired(&mut fleet, &choices);
}

#[test]
fn an_answer_outlives_a_rolling_restart_of_gateways_and_then_the_table() {
    for wait in [SECOND, 70 * SECOND] {
        let mut fleet = Fleet::new(&NODES);
        fleet.kill("g2");
        let start = fleet.first_tokens("g0", &chat());
        fleet.run(wait);
        for name in ["g0", "g1", "g0"] {
            fleet.drain(name, SECOND);
            fleet.start(name);
            fleet.run(2 * SECOND);
        }
        fleet.restart_the_table();
        fleet.run(63 * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn a_whole_answer_is_kept_while_the_gateway_that_refuses_its_retries_is_still_cut_off() {
    let (mut fleet, whole) = with_a_whole_answer(|it| it.sever("g2", TABLE));
    fleet.whole("g2", &chat()).assert_failed_with("table");
    assert_is_kept(&mut fleet, &whole);
}

#[test]
fn an_answer_outlives_a_drain_that_begins_while_the_table_is_away() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.cut_off(TABLE);
    fleet.gateways.get_mut("g0").unwrap().drain();
    fleet.run(5 * SECOND);
    fleet.restart_the_table();
    fleet.heal();
    fleet.run(3 * SECOND);
    assert!(fleet.gateways["g0"].is_idle());
    fleet.drain("g0", SECOND);
    fleet.restart_the_table();
    fleet.run(63 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn and_the_drain_of_the_other_gateway_too() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.drain("g0", SECOND);
    fleet.start("g0");
    fleet.run(2 * SECOND);
    fleet.cut_off(TABLE);
    fleet.gateways.get_mut("g1").unwrap().drain();
    fleet.run(5 * SECOND);
    fleet.restart_the_table();
    fleet.heal();
    fleet.drain("g1", 4 * SECOND);
    fleet.start("g1");
    fleet.run(63 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn an_answer_outlives_a_resume_that_waits_at_a_gateway_paused_past_its_lease() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    // Its resume lies unread in this one's socket.
    fleet.gateways.remove("g1");
    fleet.run(900 * SECOND);
    fleet.rest("g0", &start).answer();
}

fn cancel_and_restart_the_table(fleet: &mut Fleet) {
    fleet.run(SECOND);
    fleet.cancel("g1", &chat());
    fleet.run(SECOND);
    restart_the_table_after_a_minute(fleet);
}

fn restart_the_table_after_a_minute(fleet: &mut Fleet) {
    fleet.cut_off(TABLE);
    fleet.run(66 * SECOND);
    fleet.restart_the_table();
    fleet.heal();
    fleet.run(65 * SECOND);
}

#[track_caller]
fn assert_only_the_first_has_expired(fleet: &mut Fleet, [first, second]: &[Client; 2]) {
    fleet.whole("g1", &first.chat).assert_failed_with(EXPIRED);
    assert_is_kept(fleet, second);
}

#[track_caller]
fn assert_is_new(fleet: &mut Fleet, start: &Client) {
    let again = fleet.whole("g1", &start.chat).answer();
    assert!(!again.starts_with(&start.tokens), "it got the old text");
}

/// A worker's own pause breaks its links too.
#[test]
fn an_idle_decode_whose_link_broke_and_was_mended_drains_at_once() {
    let drains_at_once = |does_break: bool| {
        let mut fleet = Fleet::new(&LONE);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        let decode = fleet.busy_decode();
        fleet.read_all(client).answer();
        if does_break {
            fleet.sever("g0", decode);
            fleet.heal();
        }
        fleet.run(3 * SECOND);
        fleet.workers.get_mut(decode).unwrap().0.drain();
        fleet.run(5 * SECOND);
        fleet.workers[decode].0.is_drained()
    };
    assert!(drains_at_once(false), "the control");
    assert!(drains_at_once(true), "it waited for a gateway that was back");
}

/// A round trip to the table takes 0.4 s, so that a few thousand answers are too many.
#[test]
fn a_drain_hands_on_more_answers_than_fit_in_a_second() {
    let is_kept_before = |answers: usize| {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        for round in 0..answers / 20 {
            let clients = Vec::from_iter((0..20).map(|number| {
                let chat = chat_of(&format!("{round} {number}"), HARMLESS);
                fleet.ask("g0", &Chat { max_tokens: 2, ..chat })
            }));
            clients.into_iter().for_each(|it| _ = fleet.read_all(it).answer());
        }
        fleet.run(STEP);
        let gateway = fleet.gateways.get_mut("g0").unwrap();
        gateway.drain();
        gateway.stop(fleet.now);
        while !fleet.gateways["g0"].has_left() {
            fleet.stalled.insert((TABLE, "g0"));
            fleet.run(SECOND * 2 / 5);
            fleet.stalled = [("g0", TABLE)].into();
            fleet.run(STEP);
            fleet.heal();
        }
        fleet.start("g0");
        fleet.run(2 * SECOND);
        fleet.restart_the_table();
        fleet.run(63 * SECOND);
        fleet.whole("g1", &chat()).answer().starts_with(&start.tokens)
    };
    assert!(is_kept_before(1000), "the control");
    assert!(is_kept_before(5000), "it got another text");
}

#[test]
fn an_answer_outlives_a_resume_that_waits_at_a_paused_gateway_that_a_new_table_never_met() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    // Its resume lies unread in this one's socket.
    fleet.gateways.remove("g1");
    fleet.restart_the_table();
    fleet.run(150 * SECOND);
    fleet.rest("g0", &start).answer();
}

#[test]
fn an_answer_outlives_a_gateway_that_leaves_during_an_outage_of_the_table() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.cut_off(TABLE);
    fleet.gateways.get_mut("g0").unwrap().drain();
    fleet.run(62 * SECOND);
    assert!(fleet.gateways["g0"].is_idle());
    fleet.kill("g0");
    fleet.restart_the_table();
    fleet.heal();
    fleet.run(63 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn a_whole_answer_outlives_its_minute_its_gateway_and_its_decode() {
    let mut fleet = Fleet::new(&NODES);
    fleet.kill("g2");
    let whole = fleet.whole("g0", &chat());
    fleet.run(75 * SECOND);
    fleet.start("g0");
    fleet.restart_decodes();
    assert_is_kept(&mut fleet, &whole);
}

#[test]
fn a_dead_gateway_keeps_no_id_from_another_body() {
    let faults: [fn(&mut Fleet); 2] = [|it| it.kill("g2"), |it| it.kill("g0")];
    for fault in faults {
        let (mut fleet, whole) = with_a_whole_answer(fault);
        assert_ne!(fleet.whole("g1", &chat_of("id", TokenId(10))).answer(), whole.tokens);
    }
}

#[test]
fn an_answer_outlives_a_crash_of_its_gateway_and_then_the_table() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.start("g0");
    fleet.run(2 * SECOND);
    fleet.restart_the_table();
    fleet.run(63 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn an_answer_is_not_handed_on_to_a_gateway_that_has_just_died() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.kill("g1");
    fleet.drain("g0", SECOND);
    ["g0", "g1"].into_iter().for_each(|it| fleet.start(it));
    fleet.run(2 * SECOND);
    fleet.restart_the_table();
    fleet.run(63 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn another_body_has_an_id_after_its_minute_though_a_gateway_was_out_of_touch_in_it() {
    let (mut fleet, whole) = with_a_whole_answer(|fleet| fleet.sever("g2", TABLE));
    fleet.heal();
    fleet.run(SECOND);
    assert_ne!(fleet.whole("g1", &chat_of("id", TokenId(10))).answer(), whole.tokens);
}

#[test]
fn a_cancelled_answer_is_not_restored_once_all_who_knew_of_the_cancel_are_lost() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.sever("g0", TABLE);
    fleet.cancel("g1", &chat());
    fleet.run(SECOND);
    fleet.start("g1");
    restart_the_table_after_a_minute(&mut fleet);
    assert_is_new(&mut fleet, &start);
}

#[test]
fn an_answer_whose_gateway_is_paused_for_an_hour_is_expired_and_gets_no_other_text() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    let paused = fleet.gateways.remove_entry("g0");
    fleet.run(2 * KEPT);
    fleet.gateways.extend(paused);
    let start = fleet.read_all(client);
    fleet.rest("g1", &start).assert_failed_with(EXPIRED);
    fleet.whole("g1", &chat()).assert_failed_with(EXPIRED);
}

#[test]
fn another_body_that_was_refused_within_the_minute_does_not_take_the_id_later() {
    for is_resent in [false, true] {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.run(55 * SECOND);
        fleet.stalled.insert(("g1", TABLE));
        fleet.whole("g1", &chat_of("id", TokenId(10))).assert_failed_with("table");
        if is_resent {
            fleet.sever("g1", TABLE);
        }
        fleet.run(10 * SECOND);
        fleet.heal();
        fleet.run(2 * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}
