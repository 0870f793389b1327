//! What a stream's witnesses cost it, while nodes come and go.

use baton_gateway::ClientId;
use baton_protocol::{AttemptId, Call, CallerId, Life, Motion, NodeId, TermId, Witness, peer};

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

    /// The longest time in which the client gets no token.
    fn longest_pause(&mut self, client: ClientId, time: Duration) -> Duration {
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

/// One rival has every worker's vote, and hears later that the gateway has ended. In between, that
/// gateway has heard that a worker has ended.
#[test]
fn a_workers_vote_does_not_count_with_a_later_end_of_the_gateway() {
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
    assert_eq!(fleet.read(first, start.tokens.len() + 1).ending, None);
    fleet.start("g0");
    fleet.severed.remove(&("g1", "g0"));
    fleet.run(SECOND);
    fleet.expect_one_answer(0);
}

/// One rival has most gateways' votes, and hears later that a worker has ended. In between, the
/// other has heard that the term's gateway has ended.
#[test]
fn a_gateways_vote_does_not_count_with_a_later_end_of_a_worker() {
    let mut fleet = Fleet::new(&NODES);
    let start = fleet.first_tokens("g0", &chat());
    fleet.slow = Some("g2");
    fleet.resume("g2", &start);
    while ["d0", "d1"].into_iter().all(|it| fleet.vllm(it).requests() == 0) {
        fleet.run(STEP);
    }
    fleet.stalled.extend(["p0", "d0", "d1"].map(|it| ("g2", it)));
    fleet.run(10 * STEP);
    let second = fleet.resume("g1", &start);
    fleet.votes = 0;
    while fleet.votes == 0 {
        fleet.run(STEP);
    }

    fleet.start("g0");
    assert_eq!(fleet.read(second, start.tokens.len() + 5).ending, None);
    fleet.start("p0");
    fleet.stalled.remove(&("g2", "p0"));
    fleet.run(SECOND);
    fleet.expect_one_answer(0);
}

#[test]
fn a_gateway_that_has_said_goodbye_votes_no_more() {
    let mut fleet = Fleet::new(&NODES);
    let term = TermId { gateway: Witness { node: NodeId(0), life: Life(1) }, serial: 0 };
    let vote = Call::Peer(peer::Call::Vote(AttemptId(0), Motion { from: term, to: term }));
    fleet.gateways.get_mut("g0").unwrap().drain();
    fleet.run(5 * SECOND);
    for (name, gateway) in &mut fleet.gateways {
        gateway.handle_call(fleet.now, CallerId(0), vote.clone());
        assert_eq!(gateway.poll_actions().count(), usize::from(*name != "g0"));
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

#[test]
fn a_nodes_start_costs_a_running_stream_one_vote_and_no_pause() {
    let (mut fleet, client) = Fleet::with_a_long_stream(&MANY);
    for name in ["g1", "p0"] {
        fleet.votes = 0;
        fleet.start(name);
        assert!(fleet.longest_pause(client, 2 * SECOND) <= 2 * STEP);
        assert_eq!(fleet.votes, 1);
    }
}

/// In a fleet of this size, a gateway dials some decodes only for a resume.
#[test]
fn a_resume_makes_no_other_stream_vote() {
    let decodes = (0..100).map(|it| &*format!("d{it}").leak());
    let names = Vec::from_iter(["g0", "g1", "g2", "g3", "p0"].into_iter().chain(decodes));
    let (mut fleet, _) = Fleet::with_a_long_stream(&names);
    for (number, gateway) in names[1..4].iter().cycle().take(15).enumerate() {
        let client = fleet.ask(gateway, &chat_of(&number.to_string(), HARMLESS));
        let start = fleet.read(client, 10);
        fleet.votes = 0;
        fleet.rest("g0", &start).answer();
        assert_eq!(fleet.votes, 2);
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
        ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
        ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
        fleet.run(2 * SECOND);
        assert_eq!(fleet.vllm("d1").requests(), 1);

        let cancel = fleet.cancel(gateway, &chat());
        fleet.run(2 * STEP);
        assert_eq!(fleet.clients[&cancel].ending, Some(Ok(())));
        assert_eq!(fleet.vllm("d1").requests(), 0);
        // Its witnesses come back, and would now elect it.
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
        assert!(answer.starts_with(&fleet.whole("g1", &chat()).tokens), "an ID had two answers");
    }
}

mod known_issues {
    use std::mem;

    use super::*;

    #[test]
    #[should_panic(expected = "an ID had two answers")]
    fn a_retry_is_not_sampled_afresh_when_all_that_knew_its_id_are_lost() {
        let mut fleet = Fleet::new(&LONE);
        let answer = fleet.whole("g0", &chat()).answer();
        fleet.start("g0");
        fleet.restart_decodes();
        assert!(answer.starts_with(&fleet.whole("g0", &chat()).tokens), "an ID had two answers");
    }

    /// The workers are started again on one side of a split, and then the gateway on the other.
    #[test]
    #[should_panic(expected = "an ID had two answers")]
    fn an_id_has_one_answer_though_workers_were_replaced_while_they_ran() {
        let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "p0", "d0"]);
        let start = fleet.read(client, 0);
        ["p0", "d0"].into_iter().for_each(|name| fleet.cut_off(name));
        let beyond_the_split = mem::take(&mut fleet.workers);
        ["p0", "d0"].into_iter().for_each(|name| fleet.start(name));
        fleet.heal();
        let first = fleet.read(client, start.tokens.len() + 20).tokens;

        ["g0", "p0", "d0"].into_iter().for_each(|name| fleet.kill(name));
        fleet.workers = beyond_the_split;
        fleet.start("g0");
        fleet.run(SECOND);
        let second = fleet.rest("g0", &start).tokens;
        assert!(
            first.iter().zip(&second).all(|(one, other)| one == other),
            "an ID had two answers"
        );
    }

    #[test]
    #[should_panic(expected = "a resume was refused")]
    fn a_stream_resumes_though_half_of_the_workers_are_lost_with_its_gateway() {
        let (mut fleet, client) = Fleet::with_a_long_stream(&["g0", "g1", "p0", "d0"]);
        fleet.start("p0");
        assert_eq!(fleet.lose(client, true).ending, Some(Ok(())), "a resume was refused");
    }

    #[test]
    #[should_panic(expected = "a running stream was lost")]
    fn a_stream_outlives_most_of_its_workers_and_half_of_its_gateways() {
        let (mut fleet, client) = Fleet::with_a_long_stream(&PAIR);
        ["g1", "p0", fleet.busy_decode()].into_iter().for_each(|name| fleet.start(name));
        assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
    }

    #[test]
    #[should_panic(expected = "a running stream was lost")]
    fn a_stream_outlives_all_of_its_workers_though_none_comes_back_under_its_name() {
        let mut fleet = Fleet::new(&["g0", "g1", "g2", "p0", "d0"]);
        let client = fleet.ask("g0", &chat());
        fleet.read(client, 10);
        ["p0", "d0"].into_iter().for_each(|name| fleet.remove(name));
        ["p1", "d1"].into_iter().for_each(|name| fleet.add(name));
        assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
    }
}
