//! A sampled answer outlasts its minute if its client could not renew it, and only for its own body.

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
fn an_answer_outlives_a_long_outage_that_ends_with_a_new_table() {
    for has_only_its_gateway in [false, true] {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.cut_off(TABLE);
        fleet.run(150 * SECOND);
        fleet.lose_the_table();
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
fn a_gateway_keeps_the_last_log_while_another_is_out_of_touch() {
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
        fleet.whole("g0", &chat()).assert_failed_with("another body");
        // The first gateway may restore the earlier answer.
        fleet.lose_the_table();
        fleet.run(63 * SECOND);
        assert_is_kept(&mut fleet, &start);
    }
}

#[test]
fn an_id_is_new_to_its_own_body_once_its_client_has_had_a_whole_minute() {
    let mut fleet = Fleet::new(&PAIR);
    let chat = Chat { sampling: Sampling { seed: None, ..chat().sampling }, ..chat() };
    let first = fleet.whole("g0", &chat).answer();
    fleet.sever("g1", TABLE);
    fleet.run(10 * SECOND);
    fleet.heal();
    fleet.run(75 * SECOND);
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
        fleet.rest("g1", &start).assert_failed_with(MISSING);
    }
    fleet.heal();
    fleet.run(5 * SECOND);
    assert_is_kept(&mut fleet, &start);
}

#[test]
fn an_upload_that_turns_out_to_be_another_body_keeps_nothing() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.run(50 * SECOND);
    let other = chat_of("id", TokenId(10));
    let upload = fleet.ask_early("g1", &other);
    fleet.run(SECOND);
    fleet.whole("g1", &other).assert_failed_with("another body");
    fleet.hang_up_after(upload, 0);
    fleet.run(30 * SECOND);
    assert_is_new(&mut fleet, &start);
}

#[test]
fn later_choices_do_not_outlive_the_first() {
    let mut fleet = Fleet::new(&NODES);
    fleet.kill("g2");
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    fleet.run(66 * SECOND);
    fleet.first_tokens("g1", &chat_of("id", TokenId(10)));
    fleet.run(66 * SECOND);
    choices.iter().for_each(|it| assert_is_new(&mut fleet, it));
}

#[test]
fn a_new_table_does_not_bring_a_cancelled_answer_back() {
    let mut fleet = Fleet::new(&PAIR);
    let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
    cancel_and_lose_the_table(&mut fleet);
    choices.iter().for_each(|it| assert_is_new(&mut fleet, it));
}

#[test]
fn a_drain_does_not_wait_for_an_answer_that_has_only_grace_left() {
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

fn cancel_and_lose_the_table(fleet: &mut Fleet) {
    fleet.run(SECOND);
    fleet.cancel("g1", &chat());
    fleet.run(SECOND);
    fleet.cut_off(TABLE);
    fleet.run(66 * SECOND);
    fleet.lose_the_table();
    fleet.heal();
    fleet.run(65 * SECOND);
}

#[track_caller]
fn assert_is_new(fleet: &mut Fleet, start: &Client) {
    let again = fleet.whole("g1", &start.chat).answer();
    assert!(!again.starts_with(&start.tokens), "it got the old text");
}

fn second_choice() -> Chat {
    Chat { key: chat().key.of_choice(chat().body, 1), ..chat() }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it got the old text")]
    fn a_conflict_does_not_keep_the_later_choices_of_an_earlier_answer() {
        let mut fleet = Fleet::new(&NODES);
        fleet.kill("g2");
        let choices = [chat(), second_choice()].map(|it| fleet.first_tokens("g0", &it));
        fleet.run(66 * SECOND);
        fleet.first_tokens("g1", &chat_of("id", TokenId(10)));
        fleet.run(30 * SECOND);
        let [first, second] = [chat(), second_choice()].map(|it| fleet.ask("g1", &it));
        fleet.read_all(first).assert_failed_with("another body");
        fleet.hang_up_after(second, 0);
        fleet.run(36 * SECOND);
        choices.iter().for_each(|it| assert_is_new(&mut fleet, it));
    }

    #[test]
    #[should_panic(expected = "it got the old text")]
    fn a_cancelled_answer_is_not_restored_by_a_gateway_that_missed_the_cancel() {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.run(SECOND);
        fleet.sever("g0", TABLE);
        cancel_and_lose_the_table(&mut fleet);
        assert_is_new(&mut fleet, &start);
    }

    #[test]
    #[should_panic(expected = "cannot be")]
    fn an_id_is_free_after_its_minute_though_its_answer_was_lost_in_its_grace() {
        let mut fleet = Fleet::new(&NODES);
        fleet.kill("g2");
        fleet.whole("g0", &chat()).answer();
        fleet.run(75 * SECOND);
        fleet.start("g0");
        fleet.restart_decodes();
        fleet.whole("g1", &chat()).answer();
    }

    #[test]
    #[should_panic(expected = "cannot be")]
    fn an_answer_outlives_a_gateway_that_is_paused_past_its_grace() {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        let paused = fleet.gateways.remove_entry("g0");
        fleet.run(2 * baton_protocol::GRACE_MAX);
        fleet.gateways.extend(paused);
        let start = fleet.read_all(client);
        fleet.rest("g1", &start).answer();
    }
}
