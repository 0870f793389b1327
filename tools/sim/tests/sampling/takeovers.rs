//! An answer changes its writer while nodes come and go.

use super::*;

impl Fleet {
    fn with_a_long_stream(names: &[Name]) -> (Self, ClientId) {
        let mut fleet = Self::new(names);
        let client = fleet.ask("g0", &Chat { max_tokens: 2000, ..chat() });
        fleet.read(client, 10);
        (fleet, client)
    }

    /// The stream loses its gateway, and resumes at the next, or else it loses its decode.
    fn lose(&mut self, client: ClientId, is_its_gateway: bool) -> Client {
        let start = self.read(client, 0);
        self.kill(if is_its_gateway { "g0" } else { self.busy_decode() });
        if is_its_gateway { self.rest("g1", &start) } else { self.read_all(client) }
    }

    /// A request with no ID, and its retry with the one that it was given.
    fn with_made_up_id() -> [Chat; 2] {
        [true, false].map(|has_new_id| Chat { has_new_id, ..chat() })
    }

    /// The longest time in which the client gets no token.
    pub(super) fn longest_pause(&mut self, client: ClientId, time: Duration) -> Duration {
        let (end, mut longest) = (self.now + time, Duration::ZERO);
        while self.now < end {
            let (since, tokens) = (self.now, self.clients[&client].tokens.len());
            assert_eq!(self.read(client, tokens + 1).ending, None);
            longest = longest.max(self.now - since);
        }
        longest
    }
}

#[test]
fn a_stream_outlives_a_scale_in_and_then_its_gateway_or_its_decode() {
    for is_its_gateway in [true, false] {
        let (mut fleet, client) = Fleet::with_a_long_stream(&MANY);
        let decode = fleet.busy_decode();
        let kept = ["p0", decode, other_decode(decode)];
        MANY[3..].iter().filter(|it| !kept.contains(it)).for_each(|it| fleet.remove(it));
        fleet.run(SECOND);
        ["g2", "g1"][..if is_its_gateway { 0 } else { 2 }].iter().for_each(|it| fleet.kill(it));
        fleet.lose(client, is_its_gateway).answer();
    }
}

#[test]
fn a_stream_resumes_after_a_scale_in_of_the_gateways() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
    for change in [Fleet::add, Fleet::remove] {
        ["g2", "g3", "g4"].into_iter().for_each(|name| change(&mut fleet, name));
        fleet.run(2 * SECOND);
    }
    fleet.lose(client, true).answer();
}

#[test]
fn a_stream_resumes_though_the_only_prefill_or_its_engine_has_died_earlier() {
    for is_its_engine in [true, false] {
        let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
        fleet.is_refusing = true;
        match is_its_engine {
            true => fleet.workers.get_mut("p0").unwrap().0.engine_lost(fleet.now),
            false => fleet.kill("p0"),
        }
        fleet.run(SECOND);
        fleet.lose(client, true).answer();
    }
}

#[test]
fn whichever_workers_come_and_go_an_id_has_one_answer() {
    for seed in seeds() {
        let mut random = SmallRng::seed_from_u64(!seed);
        expect_one_answer_whatever_fails(seed, |fleet| {
            let worker = *MANY[3..].iter().choose(&mut random).unwrap();
            fleet.is_refusing = true;
            match random.random_range(0..8) {
                0 => fleet.kill(worker),
                1 => fleet.remove(worker),
                2 if !fleet.workers.contains_key(worker) => fleet.add(worker),
                _ => {}
            }
        });
    }
}

/// The resume hears late from the decode, and the first gateway moves the stream meanwhile.
#[test]
fn a_resume_and_a_move_that_race_do_not_both_go_on() {
    let (mut fleet, first) = Fleet::with_a_long_stream(&NODES);
    let (start, decode) = (fleet.read(first, 0), fleet.busy_decode());
    fleet.stalled.extend([("g0", "p0"), (decode, "g1")]);
    ["g1", decode].into_iter().for_each(|name| fleet.sever("g0", name));
    fleet.resume("g1", &start);
    fleet.run(5 * STEP);
    fleet.sever("g1", "g2");
    fleet.stalled.remove(&(decode, "g1"));
    fleet.run(5 * STEP);

    ["p0", other_decode(decode)].into_iter().for_each(|name| fleet.start(name));
    fleet.stalled.clear();
    let ending = fleet.read(first, start.tokens.len() + 1).ending;
    assert_eq!(ending, None);
    fleet.start("g0");
    fleet.severed.remove(&("g1", "g0"));
    fleet.run(SECOND);
    fleet.expect_one_answer(0);
}

/// The first to begin is held up, and the gateway that both have read from restarts.
#[test]
fn two_resumes_that_race_do_not_both_go_on() {
    let mut fleet = Fleet::new(&NODES);
    let start = fleet.first_tokens("g0", &chat());
    fleet.resume("g2", &start);
    while ["d0", "d1"].into_iter().all(|it| fleet.vllm(it).requests() == 0) {
        fleet.run(STEP);
    }
    fleet.stalled.extend(["p0", "d0", "d1", TABLE].map(|it| ("g2", it)));
    fleet.run(10 * STEP);
    let second = fleet.resume("g1", &start);
    fleet.streams_named = 0;
    while fleet.streams_named == 0 {
        fleet.run(STEP);
    }

    fleet.start("g0");
    assert_eq!(fleet.read(second, start.tokens.len() + 5).ending, None);
    fleet.start("p0");
    fleet.stalled.retain(|it| ![("g2", "p0"), ("g2", TABLE)].contains(it));
    fleet.run(SECOND);
    fleet.expect_one_answer(0);
}

const SMALL_FLEETS: [&[Name]; 3] =
    [&["g0", "p0", "d0"], &["g0", "g1", "p0", "d0"], &["g0", "g1", "g2", "p0", "d0"]];

/// The stream goes on as far as it can on one side of a split, and is then resumed on the other.
fn expect_one_answer_across_a_split(
    one_side: impl Fn(&mut Fleet, &[Name]),
    other_side: impl Fn(&mut Fleet, &[Name]),
) {
    for names in SMALL_FLEETS {
        let (mut fleet, gateways) = (Fleet::new(names), &names[..names.len() - 2]);
        let client = fleet.ask("g0", &Chat { max_tokens: 2000, ..chat() });
        let start = fleet.read(client, 10);
        for side in [&one_side as &dyn Fn(&mut Fleet, &[Name]), &other_side] {
            side(&mut fleet, gateways);
            fleet.run(SECOND);
            fleet.resume("g0", &start);
            fleet.run(3 * SECOND);
        }
        fleet.expect_one_answer(0);
    }
}

/// The workers are started again on one side of a split, and then the gateways on the other.
#[test]
fn an_id_has_one_answer_though_workers_were_replaced_while_they_ran() {
    let swap_workers = |fleet: &mut Fleet| ["p0", "d0"].into_iter().for_each(|it| fleet.swap(it));
    expect_one_answer_across_a_split(
        |fleet, _| swap_workers(fleet),
        |fleet, gateways| {
            gateways.iter().for_each(|name| fleet.start(name));
            swap_workers(fleet);
        },
    );
}

#[test]
fn an_id_has_one_answer_though_gateways_were_replaced_while_they_ran() {
    expect_one_answer_across_a_split(
        |fleet, gateways| gateways.iter().for_each(|name| fleet.swap(name)),
        |fleet, gateways| {
            ["p0", "d0"].into_iter().for_each(|name| fleet.start(name));
            gateways.iter().for_each(|name| fleet.swap(name));
        },
    );
}

#[test]
fn an_id_has_one_answer_though_gateways_were_retired_while_they_ran() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "g2", "p0", "d0"]);
    let start = fleet.read(client, 0);
    for name in ["g0", "g1"] {
        fleet.swap(name);
        fleet.remove(name);
    }
    fleet.run(2 * SECOND);
    fleet.resume("g2", &start);
    fleet.run(3 * SECOND);

    fleet.kill("g2");
    ["p0", "d0"].into_iter().for_each(|name| fleet.start(name));
    ["g0", "g1"].into_iter().for_each(|name| fleet.swap(name));
    fleet.read_all(client).assert_failed_with("lost its lease");
    fleet.expect_one_answer(0);
}

#[test]
fn whichever_names_have_two_processes_an_id_has_one_answer() {
    // In the last, a holder restarts, and has only a resume when a request from before asks it for its log.
    for seed in seeds().chain([105_003]) {
        let mut random = SmallRng::seed_from_u64(!seed);
        expect_one_answer_whatever_fails(seed, |fleet| {
            let nodes = Vec::from_iter(fleet.gateways.keys().chain(fleet.workers.keys()).copied());
            let kind = |name: &Name| name.starts_with('g');
            let one = *nodes.iter().choose(&mut random).unwrap();
            let like_it = nodes.iter().filter(|it| kind(it) == kind(&one));
            match random.random_range(0..12) {
                0 => fleet.swap(one),
                1 => like_it.for_each(|name| fleet.swap(name)),
                2 => like_it.for_each(|name| fleet.start(name)),
                _ => {}
            }
        });
    }
}

#[test]
fn a_stream_outlives_the_restart_of_all_gateways_or_all_workers_in_place() {
    let fleets = SMALL_FLEETS[1..].iter();
    for (names, is_its_gateway) in fleets.flat_map(|it| [(it, true), (it, false)]) {
        let mut fleet = Fleet::new(names);
        let client = fleet.ask("g0", &Chat { max_tokens: 400, ..chat() });
        let start = fleet.read(client, 10);
        names
            .iter()
            .filter(|it| it.starts_with('g') == is_its_gateway)
            .for_each(|it| fleet.start(it));
        fleet.run(SECOND);
        if is_its_gateway { fleet.rest("g0", &start) } else { fleet.read_all(client) }.answer();
    }
}

#[test]
fn a_lone_gateways_stream_resumes_on_another_machine() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&LONE);
    let start = fleet.read(client, 0);
    fleet.start_elsewhere("g0");
    fleet.run(SECOND);
    fleet.rest("g0", &start).answer();
}

#[test]
fn a_stream_resumes_though_its_gateway_had_reached_no_other() {
    let mut fleet = Fleet::new(&PAIR);
    fleet.sever("g0", "g1");
    fleet.run(SECOND);
    let [first, retry] = Fleet::with_made_up_id();
    let client = fleet.ask("g0", &first);
    let mut start = fleet.read(client, 10);
    start.chat = retry;
    fleet.kill("g0");
    fleet.rest("g1", &start).answer();
}

#[test]
fn a_stream_whose_workers_have_all_been_replaced_goes_on_within_seconds() {
    for (names, has_new_names) in SMALL_FLEETS.iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut fleet, client) = Fleet::with_a_long_stream(names);
        let lost_at = fleet.now;
        if has_new_names {
            ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
            ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
        } else {
            ["p0", "d0"].into_iter().for_each(|name| fleet.start_elsewhere(name));
        }
        assert_eq!(fleet.read(client, 20).ending, None);
        assert!(fleet.now - lost_at < 5 * SECOND);
        fleet.read_all(client).answer();
    }
}

#[test]
fn a_stream_outlives_the_replacement_of_every_worker_under_a_new_name() {
    for gateways in [&["g0"][..], &["g0", "g1"], &["g0", "g1", "g2"]] {
        for is_surge in [true, false] {
            let (mut fleet, client) =
                Fleet::with_a_long_stream(&[gateways, &["p0", "d0"]].concat());
            for (old, new) in [("p0", "p1"), ("d0", "d1"), ("d1", "d2"), ("p1", "p2")] {
                for name in if is_surge { [new, old] } else { [old, new] } {
                    if name == new {
                        fleet.add(name)
                    } else {
                        fleet.remove(name)
                    }
                    fleet.run(SECOND);
                }
            }
            fleet.read_all(client).answer();
        }
    }
}

impl Fleet {
    /// One node goes, in any ordinary way, and the fleet is made whole again.
    fn replace(&mut self, old: Name, new: Name, random: &mut SmallRng) {
        if let Some(gateway) = self.gateways.get_mut(old).filter(|_| random.random()) {
            gateway.stop(self.now);
            gateway.drain();
            self.run(SECOND);
        }
        self.kill(old);
        self.run(STEP * random.random_range(0..100));
        match random.random_range(0..3) {
            _ if old != new => {
                self.remove(old);
                self.add(new);
            }
            0 => self.start_elsewhere(old),
            _ => self.start(old),
        }
        self.run(2 * SECOND);
    }
}

#[test]
fn an_answer_that_waits_for_its_client_outlives_a_rolling_restart() {
    let orders = [["d0", "p0"], ["p0", "d0"], ["g0", "p0"], ["p0", "g0"]];
    for (names, order) in SMALL_FLEETS.iter().flat_map(|it| orders.map(|order| (it, order))) {
        for has_finished in [false, true] {
            let mut fleet = Fleet::new(names);
            let client = fleet.ask("g0", &chat());
            let start = fleet.read(client, 10);
            let read = fleet.hang_up_after(client, if has_finished { usize::MAX } else { 0 });
            for name in order {
                fleet.start(name);
                fleet.run(2 * SECOND);
            }
            assert!(fleet.rest("g0", &start).answer().starts_with(&read.tokens));
        }
    }
}

#[test]
fn a_stream_that_waits_for_a_prefill_outlives_a_rolling_restart() {
    let (mut fleet, client) = Fleet::with_a_long_stream(SMALL_FLEETS[0]);
    fleet.vllm("p0").is_hung = true;
    for name in ["d0", "p0"] {
        fleet.start(name);
        fleet.run(2 * SECOND);
    }
    fleet.read_all(client).answer();
}

#[test]
fn a_resume_that_waits_for_a_prefill_outlives_the_decode_that_had_its_log() {
    let (mut fleet, client) = Fleet::with_a_long_stream(SMALL_FLEETS[0]);
    let start = fleet.hang_up_after(client, 0);
    fleet.start("g0");
    fleet.run(2 * SECOND);
    fleet.vllm("p0").is_hung = true;
    let client = fleet.resume("g0", &start);
    for name in ["d0", "p0"] {
        fleet.run(SECOND);
        fleet.start(name);
    }
    fleet.read_all(client).answer();
}

#[test]
fn an_answer_outlives_its_workers_after_a_resume_that_left_before_it_had_the_log() {
    let mut fleet = Fleet::new(SMALL_FLEETS[2]);
    let start = fleet.first_tokens("g0", &chat());
    fleet.stalled.insert(("g0", "g1"));
    let client = fleet.resume("g1", &start);
    fleet.run(2 * STEP);
    fleet.hang_up_after(client, 0);
    fleet.heal();
    for name in ["d0", "p0"] {
        fleet.start_elsewhere(name);
        fleet.run(2 * SECOND);
    }
    fleet.rest("g0", &start).answer();
}

#[test]
fn a_log_outlives_a_gateway_at_which_a_resume_got_no_token() {
    for names in &SMALL_FLEETS[1..] {
        let mut fleet = Fleet::new(names);
        let start = fleet.first_tokens("g0", &chat());
        fleet.kill("d0");
        fleet.run(2 * SECOND);
        let client = fleet.resume("g1", &start);
        fleet.run(3 * SECOND / 2);
        fleet.hang_up_after(client, 0);
        for name in ["d0", "g1"] {
            fleet.start(name);
            fleet.run(2 * SECOND);
        }
        fleet.rest("g0", &start).answer();
    }
}

#[test]
fn a_log_outlives_one_of_two_gateways_at_which_resumes_waited_at_once() {
    let mut fleet = Fleet::new(SMALL_FLEETS[2]);
    let start = fleet.first_tokens("g0", &chat());
    fleet.kill("d0");
    let clients = ["g1", "g2"].map(|gateway| {
        let client = fleet.resume(gateway, &start);
        fleet.run(SECOND / 2);
        client
    });
    for client in clients {
        fleet.hang_up_after(client, 0);
        fleet.run(SECOND / 2);
    }
    for name in ["d0", "g1"] {
        fleet.start(name);
        fleet.run(3 * SECOND);
    }
    assert_eq!(fleet.rest("g0", &start).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn a_turn_that_is_given_back_while_a_resume_waits_at_its_lender_is_taken() {
    let mut fleet = Fleet::new(SMALL_FLEETS[1]);
    let start = fleet.first_tokens("g0", &chat());
    fleet.kill("d0");
    fleet.run(3 * SECOND);
    let clients = ["g0", "g1"].map(|gateway| {
        let client = fleet.resume(gateway, &start);
        fleet.run(SECOND / 3);
        client
    });
    for client in clients.into_iter().rev() {
        fleet.hang_up_after(client, 0);
        fleet.run(SECOND / 2);
    }
    for name in ["d0", "p0", "g1"] {
        fleet.start(name);
        fleet.run(3 * SECOND);
    }
    assert_eq!(fleet.rest("g0", &start).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn a_decode_that_seemed_to_have_gone_can_be_resumed_from_once_it_is_back() {
    for names in SMALL_FLEETS {
        let mut fleet = Fleet::new(names);
        let start = fleet.first_tokens("g0", &chat());
        fleet.cut_off("d0");
        fleet.unlist("d0");
        fleet.run(15 * SECOND);
        fleet.heal();
        fleet.list("d0");
        fleet.run(5 * SECOND);
        fleet.start("g0");
        fleet.run(2 * SECOND);
        fleet.rest("g0", &start).answer();
    }
}

/// One gateway goes on from a lost one's log, and another finds that the decode had run on to an ending.
#[test]
fn gateways_that_find_the_same_log_do_not_both_go_on() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    let decode = fleet.busy_decode();
    fleet.stalled.extend([("g0", decode), (decode, "g0")]);
    let start = fleet.hang_up_after(client, 0);
    fleet.sever("g1", decode);
    fleet.run(3 * SECOND / 2);
    fleet.stalled.insert(("g1", "p0"));
    fleet.resume("g1", &start);
    fleet.run(10 * STEP);

    fleet.kill("g0");
    fleet.rest("g2", &start).answer();
    fleet.expect_one_answer(0);
}

/// Any node may go but the last that has the log, which is its gateway or its decode.
#[test]
fn no_nodes_that_go_one_at_a_time_cost_an_answer_that_is_kept() {
    for seed in seeds() {
        let mut names = SMALL_FLEETS[seed as usize % 3].to_vec();
        let (mut fleet, mut random) = (Fleet::new(&names), SmallRng::seed_from_u64(seed));
        (fleet.lag_seed, fleet.is_refusing) = (Some(seed), random.random());
        let client = fleet.ask("g0", &Chat { max_tokens: 400, ..chat() });
        let start = fleet.read(client, 10);
        match random.random_range(0..3) {
            0 => _ = fleet.hang_up_after(client, 0),
            1 => _ = fleet.read_all(client),
            _ => {}
        }
        let survivor = if random.random() { "g0" } else { "d0" };
        for number in 10..random.random_range(11..17) {
            let old = names.iter_mut().filter(|it| **it != survivor).choose(&mut random).unwrap();
            let new = if random.random() { *old } else { format!("{}{number}", &old[..1]).leak() };
            fleet.replace(std::mem::replace(old, new), new, &mut random);
        }
        let gateway = *fleet.gateways.keys().choose(&mut random).unwrap();
        assert_eq!(fleet.rest(gateway, &start).ending, Some(Ok(())), "seed {seed}");
        fleet.expect_one_answer(seed);
    }
}

#[test]
fn a_nodes_start_costs_a_running_stream_no_move_and_no_pause() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&MANY);
    for name in ["g1", "p0"] {
        fleet.streams_named = 0;
        fleet.start(name);
        assert!(fleet.longest_pause(client, 2 * SECOND) <= 2 * STEP);
        assert_eq!(fleet.streams_named, 0);
    }
}

#[test]
fn a_resume_beside_its_running_stream_takes_nothing_from_it() {
    let decodes = (0..100).map(|it| &*format!("d{it}").leak());
    let names = Vec::from_iter(["g0", "g1", "g2", "g3", "p0"].into_iter().chain(decodes));
    let (mut fleet, _) = Fleet::with_a_long_stream(&names);
    for (number, gateway) in names[1..4].iter().cycle().take(15).enumerate() {
        let client = fleet.ask(gateway, &chat_of(&number.to_string(), HARMLESS));
        let start = fleet.read(client, 10);
        fleet.streams_named = 0;
        fleet.rest("g0", &start).answer();
        assert_eq!(fleet.streams_named, 0);
        fleet.read_all(client).answer();
    }
}

#[test]
fn a_frozen_prefill_does_not_pause_a_stream() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
    fleet.unplugged = Some("p0");
    fleet.start("g1");
    assert!(fleet.longest_pause(client, 5 * SECOND) <= 2 * STEP);
}

#[test]
fn a_deadline_is_heard_while_tokens_are_held() {
    let mut fleet = Fleet::new(&["g0", "p0", "d0"]);
    let (asked_at, timeout) = (fleet.now, 3 * SECOND);
    let client = fleet.ask("g0", &Chat { timeout: Some(timeout), max_tokens: 2000, ..chat() });
    let start = fleet.read(client, 10);
    fleet.stalls_at_a_new_stream = true;
    ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
    ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
    fleet.run(2 * SECOND);
    assert_eq!(fleet.vllm("d1").requests(), 1);
    let end = fleet.read_all(client);
    assert_eq!((end.tokens, end.ending.unwrap().unwrap_err().code), (start.tokens, Code::Timeout));
    assert!(fleet.now - asked_at < timeout + SECOND / 10);
}

#[test]
fn a_cancel_is_heard_while_tokens_are_held() {
    for gateway in ["g0", "g1"] {
        let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
        let start = fleet.read(client, 0);
        fleet.stalls_at_a_new_stream = true;
        ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
        ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
        fleet.run(2 * SECOND);
        assert_eq!(fleet.vllm("d1").requests(), 1);

        let cancel = fleet.cancel(gateway, &chat());
        fleet.run(2 * STEP);
        assert_eq!(fleet.vllm("d1").requests(), 0);
        // The table hears of its append, which would have won.
        fleet.heal();
        assert_eq!(fleet.read_all(cancel).ending, Some(Ok(())));
        ["p0", "d0"].into_iter().for_each(|name| fleet.add(name));
        fleet.run(SECOND);
        for end in [fleet.read_all(client), fleet.rest("g0", &start), fleet.rest("g1", &start)] {
            assert_eq!(end.tokens, start.tokens);
            assert_eq!(end.ending.unwrap().unwrap_err().code, Code::Cancelled);
        }
    }
}

#[test]
fn a_retry_of_a_made_up_id_gets_its_answer_after_its_gateway_has_died() {
    for names in [&NODES[..], &PAIR] {
        let mut fleet = Fleet::new(names);
        let answer = fleet.whole("g0", &Chat { has_new_id: true, ..chat() }).answer();
        fleet.kill("g0");
        assert_eq!(fleet.whole("g1", &chat()).answer(), answer);
    }
}

#[test]
fn a_made_up_id_is_never_sampled_afresh_once_its_maker_is_lost() {
    for is_its_decode_lost in [false, true] {
        for (names, gateway) in [(&LONE[..], "g0"), (&NODES, "g1")] {
            let mut fleet = Fleet::new(names);
            ["g1", "g2"].into_iter().for_each(|name| fleet.sever("g0", name));
            let [first, retry] = Fleet::with_made_up_id();
            let answer = fleet.whole("g0", &first).answer();
            fleet.start("g0");
            fleet.heal();
            fleet.run(2 * SECOND);
            if is_its_decode_lost {
                fleet.restart_decodes();
            }
            assert_eq!(fleet.whole(gateway, &retry).answer(), answer);
        }
    }
}

#[test]
fn a_made_up_id_that_its_maker_has_not_served_is_served_anywhere() {
    for gateway in ["g0", "g1"] {
        let mut fleet = Fleet::new(&NODES);
        let [_, retry] = Fleet::with_made_up_id();
        fleet.whole(gateway, &retry).answer();
    }
}

#[test]
fn a_retry_is_looked_for_at_the_decodes_when_the_gateways_that_knew_its_id_are_lost() {
    for is_retired in [false, true] {
        let lose = if is_retired { Fleet::remove } else { Fleet::start };
        let mut fleet = Fleet::new(&NODES);
        fleet.cut_off("g2");
        let answer = fleet.whole("g0", &chat()).answer();
        ["g0", "g1"].into_iter().for_each(|name| lose(&mut fleet, name));
        fleet.heal();
        fleet.run(2 * SECOND);
        assert_eq!(fleet.whole("g2", &chat()).answer(), answer);
    }
}

#[test]
fn whichever_gateways_restart_an_id_has_one_answer_while_its_decode_is_in_reach() {
    for seed in seeds() {
        let names = [&NODES[..], &PAIR, &LONE][seed as usize % 3];
        let (mut fleet, mut random) = (Fleet::new(names), SmallRng::seed_from_u64(seed));
        let chat = Chat { max_tokens: random.random_range(5..500), ..chat() };
        let pause_max = random.random_range(2..80);
        fleet.lag_seed = Some(seed);
        fleet.ask("g0", &chat);
        for _ in 0..20 {
            let [one, other] =
                [(); 2].map(|()| *fleet.gateways.keys().choose(&mut random).unwrap());
            let client = fleet.clients.keys().copied().choose(&mut random).unwrap();
            match random.random_range(0..12) {
                0..3 => fleet.start(one),
                3..5 => fleet.sever(one, other),
                5..7 => fleet.heal(),
                7 => _ = fleet.hang_up_after(client, 0),
                _ => _ = fleet.ask(one, &chat),
            }
            fleet.run(STEP * random.random_range(0..pause_max));
        }
        fleet.expect_one_answer(seed);
    }
}

#[test]
fn a_retry_is_not_sampled_afresh_though_its_gateway_and_its_decode_have_restarted() {
    for gateway in ["g1", "g2"] {
        let mut fleet = Fleet::new(&NODES);
        fleet.sever("g1", "g2");
        let client = fleet.ask("g1", &chat());
        let start = fleet.read(client, 10);
        assert_eq!(start.ending, None);
        fleet.start("g1");
        fleet.heal();
        fleet.restart_decodes();
        fleet.stalled.insert(("g0", gateway));
        let retry = fleet.ask(gateway, &chat());
        fleet.run(2 * STEP);
        fleet.heal();
        assert!(fleet.read_all(retry).answer().starts_with(&start.tokens));
    }
}

/// One gateway gives the turn away. The other begins the answer, restarts, and has a retry when the first asks.
#[test]
fn a_retry_does_not_speak_for_its_gateways_last_life() {
    let names = ["g0", "g1", "g2", "g3", "g4", "p0", "d0"];
    for (number, (one, other)) in (0..4).flat_map(|it| [(it, ("g0", "g1")), (it, ("g1", "g0"))]) {
        let (mut fleet, chat) = (Fleet::new(&names), chat_of(&number.to_string(), HARMLESS));
        fleet.stalled.insert(("p0", one));
        fleet.start("p0");
        fleet.run(SECOND);
        let first = fleet.ask(one, &chat);
        fleet.run(3 * STEP);
        let second = fleet.ask(other, &chat);
        let start = fleet.read(second, 10);
        assert_eq!(start.ending, None);
        names[..5].iter().filter(|it| **it != one).for_each(|name| fleet.start(name));
        fleet.run(SECOND / 2);

        fleet.stalled.extend([(one, other), ("d0", other)]);
        fleet.ask(other, &chat);
        fleet.run(2 * STEP);
        fleet.stalled.retain(|it| *it == ("d0", other));
        fleet.run(20 * STEP);
        fleet.heal();
        assert!(fleet.read_all(first).tokens.starts_with(&start.tokens), "an ID had two answers");
    }
}

/// A real engine repeats itself only while its batches do.
#[test]
fn a_forgotten_id_is_drawn_again_from_the_same_seed() {
    let mut fleet = Fleet::repeatable(&LONE);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.start("g0");
    for name in ["d0", "d1"] {
        fleet.start(name);
        fleet.vllm(name).is_repeatable = true;
    }
    fleet.run(FORGOTTEN);
    assert_eq!(fleet.whole("g0", &chat()).answer(), answer);
}

#[test]
fn a_retry_is_not_sampled_afresh_when_all_that_knew_its_id_are_lost() {
    let mut fleet = Fleet::new(&LONE);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.start("g0");
    fleet.restart_decodes();
    assert_eq!(fleet.whole("g0", &chat()).answer(), answer);
}

#[test]
fn a_log_outlives_a_gateway_at_which_a_resume_waited_while_a_node_restarted() {
    let mut fleet = Fleet::new(SMALL_FLEETS[2]);
    let start = fleet.first_tokens("g0", &chat());
    fleet.vllm("p0").is_hung = true;
    let start = fleet.catch_up(&start);
    let client = fleet.resume("g1", &start);
    fleet.run(SECOND / 2);
    fleet.start("d0");
    fleet.run(SECOND / 2);
    assert_eq!(fleet.hang_up_after(client, 0).tokens, start.tokens);
    for name in ["p0", "g1", "d0"] {
        fleet.start(name);
        fleet.run(2 * SECOND);
    }
    assert_eq!(fleet.rest("g0", &start).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn a_decode_that_is_back_can_be_resumed_from_though_a_resume_came_while_it_was_away() {
    let mut fleet = Fleet::new(SMALL_FLEETS[1]);
    let start = fleet.first_tokens("g0", &chat());
    fleet.cut_off("d0");
    fleet.unlist("d0");
    fleet.run(15 * SECOND);
    let client = fleet.resume("g0", &start);
    fleet.run(SECOND / 2);
    fleet.hang_up_after(client, 0);
    fleet.heal();
    fleet.list("d0");
    fleet.run(5 * SECOND);
    fleet.start("g0");
    fleet.run(2 * SECOND);
    assert_eq!(fleet.rest("g0", &start).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn a_stream_resumes_though_half_of_the_workers_are_lost_with_its_gateway() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
    fleet.start("p0");
    assert_eq!(fleet.lose(client, true).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn a_stream_outlives_most_of_its_workers_and_half_of_its_gateways() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&PAIR);
    ["g1", "p0", fleet.busy_decode()].into_iter().for_each(|name| fleet.start(name));
    assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
}

#[test]
fn a_stream_outlives_all_of_its_workers_though_none_comes_back_under_its_name() {
    let mut fleet = Fleet::new(&["g0", "g1", "g2", "p0", "d0"]);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
    ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
    assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
}

#[test]
fn a_stream_outlives_all_of_its_workers_though_none_comes_back_in_place() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&NODES);
    ["p0", "d0", "d1"].into_iter().for_each(|name| fleet.start_elsewhere(name));
    assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
}

#[test]
fn a_lone_gateways_stream_outlives_the_restart_of_all_of_its_workers() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "p0", "d0"]);
    ["p0", "d0"].into_iter().for_each(|name| fleet.start(name));
    assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
}

#[test]
fn a_stream_resumes_though_most_gateways_are_lost_and_its_own_is_not_back_in_place() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&PAIR);
    let start = fleet.read(client, 0);
    ["g0", "g1"].into_iter().for_each(|name| fleet.start_elsewhere(name));
    fleet.run(SECOND);
    assert_eq!(fleet.rest("g1", &start).ending, Some(Ok(())), "a resume was refused");
}

#[test]
fn an_id_that_had_no_token_is_served_after_its_gateway_has_drained() {
    let mut fleet = Fleet::new(&NODES);
    fleet.no_tokens("g0", &chat());
    fleet.drain("g0", 5 * SECOND);
    fleet.start("g0");
    fleet.run(5 * SECOND);
    assert_eq!(fleet.whole("g1", &chat()).ending, Some(Ok(())), "a retry was refused");
}
