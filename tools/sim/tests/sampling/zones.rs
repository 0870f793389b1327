//! An answer's gateway and decode share a zone, and only the ID table has its tokens outside that.

use super::*;

const OWNER: Name = "g0@a";
const DECODE: Name = "d0@a";
const OTHERS: [Name; 2] = ["g1@b", "g2@c"];

const ZONED: [Name; 5] = [OWNER, OTHERS[0], OTHERS[1], "p0@b", DECODE];

fn long(mut chat: Chat) -> Chat {
    (chat.max_tokens, chat.sampling.seed, chat.sampling.logprobs) = (2000, None, Some(2));
    chat
}

#[track_caller]
fn assert_agree(answer: &[TokenId], other: &Client) {
    assert!(answer.starts_with(&other.tokens), "the connections differ");
}

impl Fleet {
    fn with_a_stream_in_one_zone() -> (Self, ClientId) {
        let mut fleet = Self::new(&ZONED);
        let client = fleet.ask(OWNER, &long(chat()));
        fleet.streaming(client)
    }

    /// It brings no ID, and begins just as its gateway loses these.
    fn with_an_unlogged_stream(lost: &[Name]) -> (Self, ClientId) {
        let mut fleet = Self::new(&ZONED);
        lost.iter().for_each(|it| fleet.sever(OWNER, it));
        let client = fleet.ask_with_no_id(OWNER, &long(chat()));
        fleet.streaming(client)
    }

    fn streaming(mut self, client: ClientId) -> (Self, ClientId) {
        assert_eq!(self.read(client, 10).ending, None);
        self.add("d1@b");
        self.run(SECOND);
        (self, client)
    }

    fn while_the_zone_is_frozen<T>(&mut self, meanwhile: impl FnOnce(&mut Self) -> T) -> T {
        let (gateway, decode) = (self.gateways.remove(OWNER), self.workers.remove(DECODE));
        let result = meanwhile(self);
        self.gateways.extend(gateway.map(|it| (OWNER, it)));
        self.workers.extend(decode.map(|it| (DECODE, it)));
        result
    }

    fn kill_the_zone(&mut self) {
        [OWNER, DECODE].into_iter().for_each(|it| self.kill(it));
    }

    /// Drains a gateway, and starts it again if it is idle within that time.
    fn restart_within(&mut self, name: Name, time: Duration) -> bool {
        self.gateways.get_mut(name).unwrap().drain();
        let end = self.now + time;
        while self.now < end && !self.gateways[name].is_idle() {
            self.run(STEP);
        }
        self.gateways[name].is_idle().then(|| self.start(name)).is_some()
    }

    /// Its stream goes on, and clients still reach it.
    fn cut_the_zone_off(&mut self) {
        self.sever(OWNER, TABLE);
        for other in OTHERS {
            [OWNER, DECODE].into_iter().for_each(|it| self.sever(it, other));
        }
    }
}

#[test]
fn a_resume_from_any_event_gets_all_that_had_been_delivered() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let earlier = fleet.read(client, 0);
    let later = fleet.read(client, earlier.tokens.len() + 21);
    fleet.kill_the_zone();
    assert!(fleet.rest(OTHERS[0], &earlier).answer().starts_with(&later.tokens));
}

#[test]
fn an_answer_that_has_ended_is_resumed_though_its_gateway_has_left_the_list() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let (start, whole) = (fleet.read(client, 0), fleet.read_all(client).answer());
    [OWNER, DECODE].into_iter().for_each(|it| fleet.unlist(it));
    fleet.kill_the_zone();
    fleet.run(25 * SECOND);
    assert_eq!(fleet.rest(OTHERS[0], &start).answer(), whole);
}

#[test]
fn a_client_that_resumes_and_also_reads_on_in_a_zone_that_is_cut_off_gets_one_answer() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.cut_the_zone_off();
    assert_agree(&fleet.rest(OTHERS[0], &start).answer(), &fleet.read(client, 0));
}

#[test]
fn a_gateway_that_is_cut_off_ends_its_stream_after_thirty_seconds_and_it_resumes_elsewhere() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.cut_the_zone_off();
    ["p0@b", "d1@b"].into_iter().for_each(|it| fleet.sever(OWNER, it));
    fleet.run(29 * SECOND);
    assert_eq!(fleet.read(client, 0).ending, None);
    fleet.run(2 * SECOND);
    let start = fleet.read(client, 0);
    start.assert_failed_with("table does not answer");
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn a_duplicate_goes_on_from_the_log_of_a_stream_that_is_cut_off() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let chat = fleet.clients[&client].chat.clone();
    fleet.cut_the_zone_off();
    let duplicate = fleet.ask(OTHERS[0], &chat);
    assert_agree(&fleet.read_all(duplicate).answer(), &fleet.read(client, 0));
}

#[test]
fn either_of_two_readers_resumes_elsewhere_while_the_other_reads_on() {
    for leaver in [0, 1] {
        let (mut fleet, first) = Fleet::with_a_stream_in_one_zone();
        let chat = fleet.clients[&first].chat.clone();
        let before = fleet.read(first, 0);
        let readers = [first, fleet.ask(OWNER, &chat)];
        let after = fleet.hang_up_after(readers[leaver], before.tokens.len() + 20);
        fleet.run(SECOND);
        fleet.cut_the_zone_off();
        let [one, other] = [before, after].map(|start| fleet.rest(OTHERS[0], &start).answer());
        assert_eq!(one, other);
        assert_agree(&one, &fleet.read(readers[1 - leaver], 0));
    }
}

#[test]
fn a_stream_needs_no_other_gateway() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.stalled.extend(OTHERS.map(|it| (OWNER, it)));
    fleet.unplugged = Some(OTHERS[0]);
    assert!(fleet.longest_pause(client, 5 * SECOND) <= 2 * STEP);
}

#[test]
fn an_answer_outlives_its_zone_though_links_between_gateways_were_reset() {
    for order in [OTHERS, [OTHERS[1], OTHERS[0]]] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        for other in [order, order].concat() {
            fleet.stalled.insert((OWNER, other));
            fleet.run(3 * STEP);
            fleet.sever(OWNER, other);
            fleet.heal();
        }
        fleet.run(5 * STEP);
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.rest(OTHERS[0], &start).answer();
    }
}

#[test]
fn a_lost_stream_is_not_refused_however_long_its_resume_waited_to_be_parsed() {
    for tenths in 0..25 {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let mut start = fleet.read(client, 0);
        fleet.while_the_zone_is_frozen(|fleet| {
            fleet.run(2 * STEP);
            start.chat.waited = tenths * SECOND / 10;
            let resume = fleet.resume(OTHERS[0], &start);
            assert_eq!(fleet.read(resume, start.tokens.len() + 10).ending, None, "{tenths}");
        });
    }
}

#[test]
fn a_resume_that_has_its_status_waits_30_seconds_for_the_table() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.vllm(DECODE).is_hung = true;
    fleet.run(3 * STEP);
    let start = fleet.read(client, 0);
    let resume = fleet.resume(OWNER, &start);
    fleet.cut_the_zone_off();
    fleet.vllm(DECODE).is_hung = false;
    fleet.run(29 * SECOND);
    let waiting = fleet.read(resume, 0);
    assert!(waiting.cursor.is_some() && waiting.ending.is_none());
    fleet.run(2 * SECOND);
    fleet.read(resume, 0).assert_failed_with("table does not answer");
}

#[test]
fn a_stream_that_was_cut_off_goes_on_as_soon_as_the_table_is_back() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.cut_the_zone_off();
    fleet.run(5 * SECOND);
    fleet.severed.retain(|&(from, to)| ![from, to].contains(&TABLE));
    assert!(fleet.longest_pause(client, 2 * SECOND) < SECOND);
}

#[test]
fn a_stream_that_was_cut_off_has_one_text_though_its_rival_has_restarted() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.cut_the_zone_off();
    let answer = fleet.rest(OTHERS[0], &start).answer();
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    fleet.severed.retain(|&(from, to)| [from, to].contains(&TABLE));
    fleet.run(5 * SECOND);
    fleet.severed.clear();
    assert_agree(&answer, &fleet.read_all(client));
}

#[test]
fn a_frozen_stream_has_one_text_though_its_rival_and_the_table_have_restarted() {
    for away in [0, 70] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.read(client, 0);
        let answer = fleet.while_the_zone_is_frozen(|fleet| {
            let answer = fleet.rest(OTHERS[0], &start).answer();
            OTHERS.into_iter().for_each(|it| fleet.start(it));
            fleet.restart_the_table();
            fleet.run(away * SECOND);
            answer
        });
        let first = fleet.read_all(client);
        assert_agree(&answer, &first);
        assert_agree(&answer, &fleet.rest(OWNER, &first));
    }
}

#[test]
fn a_stream_hardly_pauses_when_the_table_and_other_gateways_restart() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.restart_the_table();
    fleet.run(2 * SECOND);
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    assert!(fleet.longest_pause(client, 3 * SECOND) < SECOND);
}

#[test]
fn an_unlogged_answer_is_never_resumed_and_outlasts_a_freeze() {
    let (mut fleet, client) = Fleet::with_an_unlogged_stream(&[TABLE]);
    let start = fleet.read(client, 0);
    fleet.rest(OWNER, &start).assert_failed_with(EXPIRED);
    fleet.while_the_zone_is_frozen(|fleet| {
        fleet.rest(OTHERS[0], &start).assert_failed_with(EXPIRED);
        fleet.run(70 * SECOND);
        fleet.severed.clear();
    });
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_that_moves_into_its_gateways_zone_outlives_that_zone() {
    let mut fleet = Fleet::new(&[OWNER, OTHERS[0], OTHERS[1], "p0@b", "d1@b"]);
    let client = fleet.ask(OWNER, &long(chat()));
    fleet.read(client, 10);
    fleet.add(DECODE);
    fleet.run(SECOND);
    fleet.stalled.extend(OTHERS.map(|it| (OWNER, it)));
    fleet.sever(OWNER, "d1@b");
    while fleet.workers[DECODE].0.is_idle() {
        fleet.run(STEP);
    }
    fleet.run(SECOND / 7);
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn an_answer_outlives_its_zone_though_another_gateway_has_no_room() {
    for full in OTHERS {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        fleet.start_gateway(full, 100_000);
        let start = fleet.read(client, 1000);
        fleet.kill_the_zone();
        fleet.add("g3@b");
        fleet.run(SECOND);
        fleet.rest("g3@b", &start).answer();
    }
}

#[test]
fn an_ended_answer_outlives_its_zone() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let first = fleet.read_all(client);
    fleet.kill_the_zone();
    fleet.run(58 * SECOND);
    let retry = fleet.ask(OTHERS[0], &first.chat);
    assert_eq!(fleet.read_all(retry).answer(), first.answer());
}

#[test]
fn a_writer_whose_appends_are_late_delivers_nothing_of_its_own_beside_a_resume() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    [OWNER, DECODE].into_iter().for_each(|it| fleet.sever(it, OTHERS[0]));
    fleet.run(2 * SECOND);
    fleet.stalled.insert((OWNER, TABLE));
    let resume = fleet.resume(OTHERS[0], &start);
    fleet.run(3 * SECOND);
    fleet.stalled.clear();
    let first = fleet.read_all(client);
    assert!(fleet.read_all(resume).answer().starts_with(&first.tokens));
}

#[test]
fn an_answer_is_resumed_though_its_zone_is_back_before_the_resume() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    [OWNER, DECODE].into_iter().for_each(|it| fleet.start(it));
    fleet.run(4 * SECOND);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn a_gateway_that_never_saw_the_lost_one_finds_its_answers() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.unlist(OWNER);
    fleet.add("g3@b");
    fleet.run(SECOND);
    fleet.rest("g3@b", &start).answer();
}

#[test]
fn an_answer_is_found_however_many_gateways_have_joined_since_the_loss() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    for number in 3..43 {
        fleet.add(format!("g{number}@{}", ["b", "c"][number % 2]).leak());
    }
    fleet.run(SECOND);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn a_resume_needs_no_other_gateway() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.stalled.extend(OTHERS.map(|it| (OTHERS[0], it)));
    let resume = fleet.resume(OTHERS[0], &start);
    fleet.run(2 * SECOND);
    fleet.stalled.clear();
    fleet.read_all(resume).answer();
}

#[test]
fn an_answer_that_waits_for_a_worker_outlives_its_zone() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    [DECODE, "d1@b"].into_iter().for_each(|it| fleet.kill(it));
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    fleet.run(55 * SECOND);
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.start("d1@b");
    fleet.run(5 * SECOND);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn an_answer_that_has_ended_outlives_its_zone_while_it_is_being_read() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.slow_reader = Some(client);
    let (start, whole) = (fleet.read(client, 0), fleet.read_all(client).answer());
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    fleet.run(55 * SECOND);
    fleet.kill_the_zone();
    assert_eq!(fleet.rest(OTHERS[0], &start).answer(), whole);
}

#[test]
fn an_answer_outlives_another_gateways_drain_and_then_its_zone() {
    for other in OTHERS {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        assert!(fleet.restart_within(other, 6 * SECOND));
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.run(SECOND);
        fleet.rest(OTHERS[0], &start).answer();
    }
}

#[test]
fn a_lost_gateways_answer_lasts_for_over_twenty_minutes() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.run(KEPT / 4 * 3);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn an_answer_outlives_its_zone_and_then_another_gateways_drain() {
    for (drained, other) in [(0, 1), (1, 0)] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.restart_within(OTHERS[drained], 29 * SECOND);
        fleet.rest(OTHERS[other], &start).answer();
    }
}

#[test]
fn an_answer_that_was_replayed_outlives_the_next_zone_too() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let (start, whole) = (fleet.read(client, 0), fleet.read_all(client).answer());
    [OWNER, DECODE].into_iter().for_each(|it| fleet.start(it));
    fleet.run(4 * SECOND);
    assert_eq!(fleet.rest(OTHERS[0], &start).answer(), whole);
    fleet.kill(OTHERS[0]);
    assert_eq!(fleet.rest(OTHERS[1], &start).answer(), whole);
}

#[test]
fn an_answer_that_nobody_reads_outlives_a_rolling_restart_and_then_its_zone() {
    for drains in [true, false] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.hang_up_after(client, 0);
        for other in [OTHERS, OTHERS].concat() {
            fleet.run(7 * SECOND);
            match drains {
                true => assert!(fleet.restart_within(other, 7 * SECOND)),
                false => fleet.start(other),
            }
        }
        fleet.run(if drains { STEP } else { 2 * SECOND });
        fleet.kill_the_zone();
        fleet.run(SECOND);
        fleet.rest(OTHERS[0], &start).answer();
    }
}

#[test]
fn an_answer_outlives_its_decode_or_its_zone_while_its_retries_are_refused() {
    for lost in [&[OWNER, DECODE][..], &[DECODE]] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.hang_up_after(client, 0);
        lost.iter().for_each(|it| fleet.kill(it));
        for _ in 0..80 {
            fleet.refuse(OTHERS[0], &start.chat, Duration::ZERO);
            fleet.run(SECOND);
        }
        fleet.rest(OTHERS[1], &start).answer();
    }
}

#[test]
fn a_lost_zones_answer_waits_for_a_client_that_is_slow_to_notice() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.run(300 * SECOND);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn a_new_gateway_finds_an_answer_though_the_others_have_left_the_list() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    OTHERS.into_iter().for_each(|it| fleet.unlist(it));
    let start = fleet.read(client, 0);
    [OWNER, DECODE].into_iter().for_each(|it| fleet.start(it));
    fleet.run(4 * SECOND);
    fleet.rest(OWNER, &start).answer();
}

#[test]
fn an_answer_is_found_though_its_gateways_address_is_back_in_another_zone() {
    for zone in ["b", "c"] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.relist_in(OWNER, zone);
        fleet.rest(OTHERS[0], &start).answer();
    }
}

#[test]
fn an_answer_that_is_still_being_read_outlives_a_duplicate_and_then_its_zone() {
    for is_restarted in [false, true] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        fleet.slow_reader = Some(client);
        let (start, whole) = (fleet.read(client, 0), fleet.read_all(client).answer());
        fleet.whole(OTHERS[0], &start.chat).answer();
        if is_restarted {
            fleet.start(OTHERS[0]);
        }
        fleet.run(150 * SECOND);
        fleet.kill_the_zone();
        assert_eq!(fleet.rest(OTHERS[1], &start).answer(), whole);
    }
}

#[test]
fn a_stream_outlives_a_restart_of_the_table_while_it_reaches_no_other_gateway() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.stalled.extend(OTHERS.map(|it| (OWNER, it)));
    fleet.restart_the_table();
    fleet.run(3 * SECOND);
    fleet.heal();
    fleet.read_all(client).answer();
}

#[test]
fn a_request_with_no_id_is_served_with_no_table_and_gets_no_second_text_once_its_zone_is_lost() {
    let (mut fleet, client) = Fleet::with_an_unlogged_stream(&[TABLE, OTHERS[0], OTHERS[1]]);
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.rest(OTHERS[0], &start).assert_failed_with(EXPIRED);
    let retry = Chat { has_new_id: false, ..start.chat };
    fleet.whole(OTHERS[0], &retry).assert_failed_with(EXPIRED);
}

#[test]
fn a_sampled_answer_outlives_the_restart_of_other_gateways_and_the_table_together() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.restart_the_table();
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    fleet.read_all(client).answer();
}
