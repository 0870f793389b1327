//! An ID has one sample, made by one model.

mod beginnings;
mod begun;
mod bodies;
mod bursts;
mod cache_hits;
mod duplicates;
mod fleet;
mod harm;
mod keeping;
mod limits;
mod no_table;
mod pauses;
mod pulls;
mod refusals;
mod takeovers;
mod unserved;
mod zones;

use std::env;
use std::ops::Range;
use std::time::Duration;

use baton_gateway::{Chat, ClientId, Code, Error, Prompt, Terms};
use baton_protocol::{BodyDigest, RequestKey, Sampling, Tenant, TokenId};
use baton_sim::vllm::{
    DRAWN_BITS, HANGS_DECODE, HANGS_PREFILL, KILLS_DECODE, KILLS_LATER, KILLS_PREFILL, STEP, Vllm,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use self::fleet::{Client, Fleet, Name, SETTLED, TABLE};

const NODES: [Name; 6] = ["g0", "g1", "g2", "p0", "d0", "d1"];
const PAIR: [Name; 5] = ["g0", "g1", "p0", "d0", "d1"];
const LONE: [Name; 4] = ["g0", "p0", "d0", "d1"];
const MANY: [Name; 12] = ["g0", "g1", "g2", "p0", "p1", "p2", "p3", "d0", "d1", "d2", "d3", "d4"];
const SECOND: Duration = Duration::from_secs(1);
const KEPT: Duration = baton_ids::Settings::KEEP_ANSWERS_DEFAULT;
/// An answer has been kept for as long as any is, and its hash for the hour after that.
const FORGOTTEN: Duration = KEPT.saturating_add(Duration::from_secs(3600 + 240));
const SEEDS: u64 = 100;
const HARMLESS: TokenId = TokenId(9);

const EXPIRED: &str = "no longer kept";
const MODEL_GONE: &str = "model has changed";
const HARMFUL: &str = "died or hung";

fn chat_of(id: &str, prompt: TokenId) -> Chat {
    let tenant = Tenant::named(b"tenant");
    Chat {
        model: baton_model::NAME.into(),
        tenant,
        terms: Terms::default(),
        key: RequestKey::new(tenant, id),
        has_new_id: false,
        unlogged: None,
        body: BodyDigest::of("", &prompt.0.to_le_bytes()),
        prompt: Prompt::new(tenant, "", vec![prompt]),
        max_tokens: 100,
        sampling: Sampling { seed: Some(1), ..Sampling::default() },
        stop: None,
        wants_transcript: false,
        text_weights: None,
        resume_after: None,
        waited: Duration::ZERO,
        timeout: None,
        connection: None,
        bill: None,
    }
}

fn chat() -> Chat {
    chat_of("id", HARMLESS)
}

fn second_choice() -> Chat {
    Chat { key: chat().key.of_choice(chat().body, 1), ..chat() }
}

fn with_state(mut chat: Chat) -> Chat {
    chat.sampling.opaque = Some(r#"{"sampling_params": {"presence_penalty": 1}}"#.into());
    chat
}

/// `SAMPLING_SEED` is the first of a longer run.
fn seeds() -> Range<u64> {
    let first = env::var("SAMPLING_SEED").map(|it| it.parse().unwrap());
    first.map_or(0..SEEDS, |first| first..first + 10_000)
}

fn other_decode(name: Name) -> Name {
    if name == "d0" { "d1" } else { "d0" }
}

impl Fleet {
    fn repeatable(names: &[Name]) -> Self {
        let mut fleet = Self::new(names);
        fleet.workers.values_mut().for_each(|(_, vllm)| vllm.is_repeatable = true);
        fleet
    }

    fn whole(&mut self, gateway: Name, chat: &Chat) -> Client {
        let client = self.ask(gateway, chat);
        self.read_all(client)
    }

    fn rest(&mut self, gateway: Name, earlier: &Client) -> Client {
        let client = self.resume(gateway, earlier);
        self.read_all(client)
    }

    /// It is resumed if it has waited too long for the table.
    fn read_or_resume(&mut self, client: ClientId) -> Client {
        let client = self.read_all(client);
        if client.ending == Some(Ok(())) {
            return client;
        }
        client.assert_failed_with("Resume it later");
        self.run(SECOND);
        self.rest(client.gateway, &client)
    }

    fn first_tokens(&mut self, gateway: Name, chat: &Chat) -> Client {
        let client = self.ask(gateway, chat);
        self.hang_up_after(client, 10)
    }

    /// Reads the token that its decode drew before it heard of the hang-up, so that the next resume
    /// gets none at once.
    fn catch_up(&mut self, earlier: &Client) -> Client {
        let client = self.resume(earlier.gateway, earlier);
        self.hang_up_after(client, earlier.tokens.len() + 1)
    }

    /// It is admitted, and its client leaves before the first token.
    fn no_tokens(&mut self, gateway: Name, chat: &Chat) {
        self.vllm("p0").is_hung = true;
        let client = self.ask(gateway, chat);
        self.run(SECOND / 5);
        assert_eq!(self.vllm("p0").requests(), 1, "it was not admitted");
        assert!(self.hang_up_after(client, 0).tokens.is_empty());
        self.vllm("p0").is_hung = false;
    }

    /// The answer begins on one decode, and ends on the other, whose name is returned. Both keep their logs.
    fn across_decodes(&mut self) -> (Client, Vec<TokenId>, Name) {
        let client = self.ask("g0", &chat());
        let start = self.read(client, 10);
        let first = self.busy_decode();
        self.cut_off(first);
        let answer = self.read_all(client).answer();
        self.cut_off.clear();
        self.run(SECOND);
        (start, answer, other_decode(first))
    }

    fn restart_decodes(&mut self) {
        ["d0", "d1"].into_iter().for_each(|name| self.start(name));
        self.run(SECOND);
    }

    /// It must have released its lease within that time.
    fn drain(&mut self, name: Name, time: Duration) {
        let gateway = self.gateways.get_mut(name).unwrap();
        gateway.drain();
        assert_eq!(gateway.open_requests(), 0);
        gateway.stop(self.now);
        self.run(time);
        assert!(self.gateways[name].has_left());
    }

    fn heal(&mut self) {
        (self.cut_off, self.severed, self.stalled) = Default::default();
    }

    /// Once all has healed.
    fn expect_one_answer(&mut self, seed: u64) {
        self.heal();
        self.run(5 * SECOND);
        let longest = self.clients.values().map(|it| &it.tokens).max_by_key(|it| it.len()).unwrap();
        assert!(self.clients.values().all(|it| longest.starts_with(&it.tokens)), "seed {seed}");
        let scores = Vec::from_iter(self.clients.values().flat_map(|it| &it.scores));
        assert!(scores.iter().all(|it| *it == scores[0]), "seed {seed}");
    }

    fn harmed_engines(&self) -> usize {
        self.workers.values().filter(|(_, vllm)| vllm.is_dead || vllm.is_hung).count()
    }
}

#[test]
fn an_old_resume_gets_the_answer_that_another_gateway_has_finished() {
    let mut fleet = Fleet::new(&NODES);
    let start = fleet.first_tokens("g0", &chat());
    let answer = fleet.rest("g1", &start).answer();
    fleet.restart_decodes();
    assert_eq!(fleet.rest("g0", &start).answer(), answer);
    assert_eq!(fleet.whole("g2", &chat()).answer(), answer);
}

#[test]
fn duplicates_at_any_distance_get_one_answer() {
    for steps in 0..20 {
        let mut fleet = Fleet::new(&NODES);
        let clients = ["g0", "g1", "g2"].map(|gateway| {
            fleet.run(STEP * steps);
            fleet.ask(gateway, &chat())
        });
        let clients = clients.map(|it| fleet.read_all(it));
        let answer = clients[0].clone().answer();
        for client in clients {
            assert_eq!(fleet.whole(client.gateway, &chat()).answer(), answer);
            assert_eq!(client.answer(), answer, "{steps} steps apart");
        }
    }
}

/// Clients ask, resume from anywhere and hang up, while one gateway or any workers fail.
#[test]
fn whatever_clients_do_an_id_has_one_answer() {
    lose_nodes_of_one_kind(&chat());
}

/// A client checks that each token comes with its own.
#[test]
fn whichever_nodes_of_one_kind_are_lost_each_token_keeps_its_logprobs() {
    lose_nodes_of_one_kind(&with_logprobs(chat()));
}

#[test]
fn logprobs_are_replayed_from_a_decode_that_made_only_the_last_of_them() {
    for chat in [chat(), with_state(chat())].map(with_logprobs) {
        let mut fleet = Fleet::new(&PAIR);
        let client = fleet.ask("g0", &chat);
        fleet.read(client, 10);
        fleet.cut_off(fleet.busy_decode());
        let answer = fleet.read_all(client).answer();
        fleet.start("g0");
        fleet.run(SECOND);
        assert_eq!(fleet.whole("g1", &chat).answer(), answer);
    }
}

fn with_logprobs(mut chat: Chat) -> Chat {
    chat.sampling.logprobs = Some(3);
    chat
}

fn lose_nodes_of_one_kind(chat: &Chat) {
    for seed in 0..SEEDS {
        let (mut fleet, mut random) = (Fleet::new(&NODES), SmallRng::seed_from_u64(seed));
        let (victims, mut places) = ([&["g0"][..], &["d0", "d1"]][seed as usize % 2], Vec::new());
        fleet.lag_seed = Some(seed);
        for _ in 0..30 {
            let gateway = NODES[random.random_range(0..3)];
            let client = fleet.clients.keys().copied().choose(&mut random);
            let victim = *victims.iter().choose(&mut random).unwrap();
            match (random.random_range(0..12), client, places.iter().choose(&mut random)) {
                (0, ..) if seed % 4 < 2 => fleet.start(victim),
                (0, ..) => fleet.cut_off(victim),
                (1, ..) => fleet.cut_off.clear(),
                (2..7, Some(client), _) => places.push(fleet.hang_up_after(client, 0)),
                (7..10, _, Some(place)) => _ = fleet.resume(gateway, place),
                _ => _ = fleet.ask(gateway, chat),
            }
            fleet.run(STEP * random.random_range(0..15));
        }
        fleet.expect_one_answer(seed);
    }
}

/// In the last seed, a stream makes its first tokens as its client hangs up, and another begins anew.
#[test]
fn whichever_links_break_an_id_has_one_answer() {
    for (seed, names) in
        (0..SEEDS).chain([754]).flat_map(|seed| [(seed, &NODES[..]), (seed, &PAIR)])
    {
        let (mut fleet, mut random) = (Fleet::new(names), SmallRng::seed_from_u64(seed));
        let (gateways, mut places) = (names.iter().filter(|it| it.starts_with('g')), Vec::new());
        fleet.lag_seed = Some(seed);
        for _ in 0..30 {
            let gateway = *gateways.clone().choose(&mut random).unwrap();
            let client = fleet.clients.keys().copied().choose(&mut random);
            let other = *["g1", "d0", "d1"].iter().choose(&mut random).unwrap();
            match (random.random_range(0..14), client, places.iter().choose(&mut random)) {
                (0..3, ..) => fleet.sever("g0", other),
                (3, ..) => fleet.severed.clear(),
                (4..9, Some(client), _) => places.push(fleet.hang_up_after(client, 0)),
                (9..12, _, Some(place)) => _ = fleet.resume(gateway, place),
                _ => _ = fleet.ask(gateway, &chat()),
            }
            fleet.run(STEP * random.random_range(0..15));
        }
        fleet.expect_one_answer(seed);
    }
}

#[test]
fn gateways_that_cannot_hear_each_other_do_not_both_go_on() {
    // The shorter answer ends on the decode that its stream has left.
    for (steps, max_tokens) in (0..20).flat_map(|steps| [(steps, 11), (steps, 100)]) {
        let mut fleet = Fleet::new(&NODES);
        let first = fleet.ask("g0", &Chat { max_tokens, ..chat() });
        let start = fleet.read(first, 10);
        fleet.lag_seed = Some(steps.into());
        fleet.sever("g0", "g1");
        fleet.sever("g0", fleet.busy_decode());
        fleet.run(STEP * steps);
        fleet.resume("g1", &start);
        fleet.read_all(first);
        fleet.expect_one_answer(steps.into());
    }
}

#[test]
fn a_split_pair_does_not_go_on_twice_from_one_log() {
    let mut fleet = Fleet::new(&PAIR);
    let start = fleet.first_tokens("g0", &chat());
    fleet.sever("g0", "g1");
    fleet.run(SECOND);
    ["g0", "g1"].into_iter().for_each(|gateway| _ = fleet.resume(gateway, &start));
    fleet.expect_one_answer(0);
    assert_eq!(fleet.clients.values().filter(|it| it.ending == Some(Ok(()))).count(), 2);
}

#[test]
fn a_retry_gets_its_answer_though_no_gateway_or_worker_has_its_log() {
    let mut fleet = Fleet::new(&NODES);
    // It has room for fewer than 20 logs.
    fleet.start_gateway("g0", 12_000);
    fleet.run(SETTLED);
    let answers = ["a", "b"].map(|round| {
        let answer = fleet.whole("g0", &chat()).answer();
        (0..20).for_each(|it| {
            _ = fleet.whole("g0", &chat_of(&format!("{round}{it}"), HARMLESS)).answer()
        });
        answer
    });
    assert_eq!(answers[0], answers[1]);
    fleet.restart_decodes();
    for gateway in ["g0", "g1", "g0"] {
        assert_eq!(fleet.whole(gateway, &chat()).answer(), answers[0]);
    }
}

#[test]
fn a_reader_that_is_over_a_minute_behind_can_resume() {
    for (nodes, seconds) in [(&NODES[..], 70), (&NODES, 300), (&PAIR, 300)] {
        let mut fleet = Fleet::new(nodes);
        let reader = fleet.ask("g0", &chat());
        fleet.slow_reader = Some(reader);
        let (start, answer) = (fleet.read(reader, 5), fleet.read_all(reader).answer());
        fleet.run(seconds * SECOND);
        fleet.kill("g0");
        fleet.run(29 * SECOND);
        let resumed = fleet.resume("g1", &start);
        assert_eq!(fleet.read_all(resumed).answer(), answer);
    }
}

/// So many decodes that each is a neighbour of only two of the gateways.
fn grid() -> Fleet {
    let decodes = (0..72).map(|it| &*format!("d{it}").leak());
    Fleet::new(&Vec::from_iter(["g0", "g1", "g2", "p0"].into_iter().chain(decodes)))
}

#[test]
fn a_slow_reader_can_resume_though_its_worker_is_no_neighbour_of_its_gateway() {
    for gateway in ["g1", "g2"] {
        let mut fleet = grid();
        let first = fleet.ask("g0", &chat());
        let (start, answer) = (fleet.read(first, 5), fleet.read_all(first).answer());
        let reader = fleet.resume(gateway, &start);
        fleet.slow_reader = Some(reader);
        assert_eq!(fleet.read_all(reader).answer(), answer);
        fleet.run(100 * SECOND);
        fleet.kill(gateway);
        let resumed = fleet.resume("g0", &start);
        assert_eq!(fleet.read_all(resumed).answer(), answer);
    }
}

#[test]
fn an_event_from_before_a_move_resumes_at_any_gateway_of_a_large_fleet() {
    for gateway in ["g1", "g2"] {
        let mut fleet = grid();
        let start = fleet.first_tokens("g0", &chat());
        let unread = fleet.resume(gateway, &start);
        let answer = fleet.read_all(unread).answer();
        fleet.kill(gateway);
        let resumed = fleet.resume("g0", &start);
        assert!(fleet.read_all(resumed).tokens == answer, "an answer that had moved was not found");
    }
}

#[test]
fn a_stream_resumes_at_any_gateway_of_a_large_fleet_though_its_worker_has_left_the_list() {
    for gateway in ["g1", "g2"] {
        let mut fleet = grid();
        let first = fleet.ask("g0", &chat());
        let start = fleet.read(first, 5);
        fleet.unlist(fleet.busy_decode());
        fleet.kill("g0");
        let resumed = fleet.resume(gateway, &start);
        fleet.read_all(resumed).answer();
    }
}

/// Both workers and gateways can name it to the new gateway, or only one kind can.
#[test]
fn a_restarted_gateway_resumes_a_stream_whose_worker_has_left_the_list() {
    let three = &["g0", "g1", "g2"][..];
    for (gateways, has_new_workers) in [(three, false), (&["g0"], false), (three, true)] {
        let mut fleet = Fleet::new(&[gateways, &["p0", "p1", "d0", "d1"]].concat());
        let first = fleet.ask("g0", &chat());
        let start = fleet.read(first, 5);
        fleet.unlist(fleet.busy_decode());
        fleet.kill("g0");
        if has_new_workers {
            ["p0", "p1", "d0", "d1"].into_iter().for_each(|name| fleet.unlist(name));
            ["p2", "d2"].into_iter().for_each(|name| fleet.add(name));
        }
        fleet.start("g0");
        fleet.run(SECOND);
        let resumed = fleet.resume("g0", &start);
        fleet.read_all(resumed).answer();
    }
}

#[test]
fn a_retry_is_not_sampled_afresh_though_its_worker_has_left_the_list() {
    let mut fleet = Fleet::new(&["g0", "p0", "d0", "d1"]);
    let first = fleet.ask("g0", &chat());
    fleet.read(first, 5);
    fleet.unlist(fleet.busy_decode());
    let answer = fleet.read_all(first).answer();
    fleet.start("g0");
    fleet.run(SECOND);
    assert_eq!(fleet.whole("g0", &chat()).answer(), answer);
}

#[test]
fn a_retry_gets_its_answer_though_its_first_gateway_is_silent() {
    let mut fleet = Fleet::new(&NODES);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.restart_decodes();
    fleet.unplugged = Some("g0");
    assert_eq!(fleet.whole("g1", &chat()).answer(), answer);
}

#[test]
fn a_retry_whose_gateway_has_died_gets_the_answer_whether_or_not_its_worker_has_it() {
    let mut fleet = Fleet::new(&NODES);
    let (kept, lost) = (chat(), chat_of("another", HARMLESS));
    let earlier = fleet.whole("g0", &lost).answer();
    fleet.restart_decodes();
    let answer = fleet.whole("g0", &kept).answer();
    fleet.kill("g0");
    assert_eq!(fleet.whole("g1", &kept).answer(), answer);
    assert_eq!(fleet.whole("g1", &lost).answer(), earlier);
}

#[test]
fn a_gateway_that_has_restarted_does_not_sample_its_ids_again() {
    let mut fleet = Fleet::new(&NODES);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.start("g0");
    fleet.restart_decodes();
    for gateway in ["g0", "g1", "g0"] {
        assert_eq!(fleet.whole(gateway, &chat()).answer(), answer);
    }
}

#[test]
fn tries_that_had_no_token_do_not_stand_in_the_way_of_a_later_one() {
    for names in [&NODES[..], &["g0", "g1", "g2", "g3", "g4", "p0", "d0"]] {
        for (last, pause_s) in [("g0", 20), ("g1", 20), ("g2", 20), ("g2", 60)] {
            let mut fleet = Fleet::new(names);
            for gateway in ["g0", "g1", "g1"] {
                fleet.run(45 * SECOND);
                fleet.no_tokens(gateway, &chat());
            }
            fleet.run(pause_s * SECOND + SECOND * 9 / 10);
            fleet.whole(last, &chat()).answer();
        }
    }
}

#[test]
fn nor_do_they_speak_for_a_gateway_that_had_tokens() {
    let mut fleet = Fleet::new(&NODES);
    fleet.no_tokens("g0", &chat());
    fleet.run(45 * SECOND);
    let answer = fleet.whole("g1", &chat()).answer();
    fleet.start("g1");
    fleet.restart_decodes();
    fleet.run(30 * SECOND);
    for gateway in ["g0", "g1", "g2", "g0"] {
        assert_eq!(fleet.whole(gateway, &chat()).answer(), answer);
    }
}

#[test]
fn another_body_may_have_an_id_a_minute_after_its_last_retry() {
    for last in [chat(), chat_of("id", TokenId(10))] {
        let mut fleet = Fleet::new(&NODES);
        ["g0", "g1"].into_iter().for_each(|gateway| fleet.no_tokens(gateway, &chat()));
        let answer = fleet.whole("g0", &chat()).answer();
        let ended_at = fleet.now;
        fleet.start("g0");
        fleet.restart_decodes();
        while fleet.now < ended_at + 130 * SECOND {
            fleet.run(SECOND);
            assert_eq!(fleet.whole("g1", &chat()).answer(), answer);
        }
        let retried_at = fleet.now;
        while fleet.now < retried_at + 58 * SECOND {
            fleet.run(SECOND);
            fleet.whole("g1", &chat_of("id", TokenId(11))).assert_failed_with("another body");
        }
        fleet.run(4 * SECOND);
        assert_eq!(fleet.whole("g1", &last).answer() == answer, last.body == chat().body);
    }
}

/// Most tries end before their first token, and they span minutes. A client goes on only while the
/// ID must still be known.
#[test]
fn however_slowly_clients_retry_an_id_has_one_answer() {
    for seed in seeds().step_by(4) {
        let mut random = SmallRng::seed_from_u64(seed);
        let fleets = [&NODES[..], &PAIR, &["g0", "g1", "g2", "g3", "p0", "d0"]];
        let names = fleets[random.random_range(0..fleets.len())];
        let (mut fleet, gateways) =
            (Fleet::new(names), names.iter().filter(|it| it.starts_with('g')));
        fleet.lag_seed = Some(seed);
        let mut known_until = Duration::MAX;
        while fleet.now < known_until && fleet.clients.len() < 8 {
            let gateway = *gateways.clone().choose(&mut random).unwrap();
            let (asked_at, client) = (fleet.now, fleet.ask(gateway, &chat()));
            fleet.vllm("p0").is_hung = random.random_ratio(2, 3);
            fleet.run(STEP * random.random_range(10..60));
            if !fleet.hang_up_after(client, 0).tokens.is_empty() {
                known_until = asked_at + 59 * SECOND;
            }
            fleet.vllm("p0").is_hung = false;
            fleet.run(SECOND);
            if random.random_ratio(1, 3) {
                fleet.start(names.iter().choose(&mut random).unwrap());
            }
            fleet.run(SECOND * random.random_range(5..50));
        }
        fleet.expect_one_answer(seed);
    }
}

#[test]
fn a_lone_gateway_that_has_restarted_finds_its_answers_on_the_workers() {
    let mut fleet = Fleet::new(&LONE);
    let answer = fleet.whole("g0", &chat()).answer();
    fleet.start("g0");
    fleet.run(SECOND);
    assert_eq!(fleet.whole("g0", &chat()).answer(), answer);
}

#[test]
fn a_stream_that_has_moved_resumes_after_its_gateway_dies() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.cut_off(fleet.busy_decode());
    let start = fleet.read(client, 20);
    fleet.cut_off.clear();
    fleet.kill("g0");
    fleet.run(SECOND / 2);
    fleet.rest("g1", &start).answer();
}

#[test]
fn a_resume_never_takes_what_a_worker_made_after_its_stream_had_left() {
    let mut fleet = Fleet::new(&NODES);
    let (start, answer, _) = fleet.across_decodes();
    assert_eq!(fleet.rest("g1", &start).answer(), answer);

    let mut fleet = Fleet::new(&NODES);
    let (start, answer, _) = fleet.across_decodes();
    fleet.kill("g0");
    assert_eq!(fleet.rest("g1", &start).answer(), answer);
}

#[test]
fn nor_if_only_the_workers_can_tell_the_two_logs_apart() {
    let mut fleet = Fleet::new(&LONE);
    let (start, answer, _) = fleet.across_decodes();
    fleet.start("g0");
    fleet.run(SECOND);
    assert_eq!(fleet.rest("g0", &start).answer(), answer);
}

#[test]
fn an_old_resume_gets_its_answer_though_only_a_decode_that_the_stream_had_left_is_running() {
    for names in [&NODES[..], &PAIR] {
        let mut fleet = Fleet::new(names);
        let (start, answer, last_decode) = fleet.across_decodes();
        fleet.kill("g0");
        fleet.start(last_decode);
        assert_eq!(fleet.rest("g1", &start).answer(), answer);
    }
}

#[test]
fn an_old_resume_gets_its_answer_when_its_stream_has_left_a_draining_decode() {
    let mut fleet = Fleet::new(&LONE);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    let first = fleet.busy_decode();
    fleet.workers.get_mut(first).unwrap().0.drain();
    let later = fleet.read(client, 60);
    ["g0", other_decode(first)].into_iter().for_each(|name| fleet.start(name));
    fleet.run(SECOND);
    assert!(fleet.rest("g0", &start).answer().starts_with(&later.tokens));
}

#[test]
fn a_stream_resumes_though_its_gateway_and_another_decode_are_lost() {
    for names in [&NODES[..], &PAIR] {
        let mut fleet = Fleet::new(names);
        let client = fleet.ask("g0", &chat());
        let start = fleet.read(client, 10);
        fleet.kill(other_decode(fleet.busy_decode()));
        fleet.kill("g0");
        fleet.rest("g1", &start).answer();
    }
}

#[test]
fn a_stream_resumes_whenever_its_gateway_loses_power() {
    for tenths in 0..16 {
        let mut fleet = Fleet::new(&NODES);
        fleet.run(SECOND * tenths / 10);
        let client = fleet.ask("g0", &Chat { max_tokens: 400, ..chat() });
        let start = fleet.read(client, 10);
        fleet.unplugged = Some("g0");
        fleet.rest("g1", &start).answer();
    }
}

#[test]
fn one_of_a_pair_resumes_wherever_the_other_has_died_in_a_resume() {
    for steps in 0..20 {
        let mut fleet = Fleet::new(&PAIR);
        let start = fleet.first_tokens("g0", &chat());
        fleet.resume("g1", &start);
        fleet.run(STEP * steps);
        fleet.kill("g1");
        let client = fleet.resume("g0", &start);
        let later = fleet.hang_up_after(client, 50);
        fleet.rest("g0", &later).answer();
    }
}

#[test]
fn a_gateway_that_has_lost_its_peers_and_its_decode_does_not_go_on_with_an_adopted_stream() {
    for (names, other_link) in [(&NODES[..], None), (&NODES, Some(("g0", "g2"))), (&PAIR, None)] {
        let mut fleet = Fleet::new(names);
        let first = fleet.ask("g0", &chat());
        let start = fleet.read(first, 10);
        let other_decode = other_decode(fleet.busy_decode());
        fleet.cut_off("g0");
        fleet.rest("g1", &start).answer();
        fleet.spared = [("g0", "p0"), ("g0", other_decode)].into_iter().chain(other_link).collect();
        assert_eq!(fleet.read(first, 11).tokens, start.tokens);
    }
}

#[test]
fn a_gateway_that_was_cut_off_does_not_go_on_with_an_answer_that_another_has_taken() {
    for tokens_meanwhile in [20, 100] {
        let mut fleet = Fleet::new(&NODES);
        let first = fleet.ask("g0", &chat());
        let start = fleet.read(first, 10);
        fleet.cut_off("g0");
        let second = fleet.resume("g1", &start);
        fleet.read(second, tokens_meanwhile);
        fleet.cut_off.clear();
        let [first, second] = [first, second].map(|it| fleet.read_all(it).tokens);
        assert_eq!(first.len().max(second.len()), 100);
        assert!(first.iter().zip(&second).all(|(one, other)| one == other));
    }
}

#[test]
fn a_stream_outlives_its_worker_while_another_gateway_is_dead() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.kill("g1");
    fleet.kill(fleet.busy_decode());
    fleet.read_all(client).answer();
}

#[test]
fn and_in_a_pair_goes_on_once_the_other_is_back() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.kill("g1");
    fleet.kill(fleet.busy_decode());
    fleet.run(50 * SECOND);
    fleet.start("g1");
    fleet.read_all(client).answer();
}

#[test]
fn an_old_resume_gets_its_answer_though_all_that_knew_of_a_move_are_lost() {
    let mut fleet = Fleet::new(&LONE);
    let (start, answer, last_decode) = fleet.across_decodes();
    ["g0", last_decode].into_iter().for_each(|name| fleet.start(name));
    fleet.run(SECOND);
    assert_eq!(fleet.rest("g0", &start).answer(), answer);
}

#[test]
fn a_retry_never_takes_a_stream_whose_tokens_reached_no_gateway() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    while ["d0", "d1"].into_iter().all(|it| fleet.vllm(it).requests() == 0) {
        fleet.run(STEP);
    }
    let first = fleet.busy_decode();
    fleet.unplugged = Some(first);
    let answer = fleet.read_all(client).answer();
    ["g0", other_decode(first)].into_iter().for_each(|name| fleet.kill(name));
    fleet.unplugged = None;
    fleet.run(5 * SECOND);
    assert_eq!(fleet.whole("g1", &chat()).answer(), answer);
}

#[test]
fn gateways_do_not_both_go_on_however_long_a_prefill_takes() {
    let mut fleet = Fleet::new(&["g0", "g1", "p0", "d0", "d1", "d2"]);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    let first = fleet.busy_decode();
    let start = fleet.hang_up_after(client, 10);
    fleet.sever("g0", "g1");
    fleet.workers.get_mut(first).unwrap().0.drain();
    fleet.run(SECOND);

    fleet.vllm("p0").is_hung = true;
    let here = fleet.resume("g0", &start);
    fleet.run(SECOND * 6 / 5);
    fleet.sever("g1", fleet.busy_decode());
    let there = fleet.resume("g1", &start);
    fleet.run(SECOND / 5);
    fleet.vllm("p0").is_hung = false;
    let [here, there] = [here, there].map(|it| fleet.read_all(it).tokens);
    assert!(here.iter().zip(&there).all(|(one, other)| one == other), "an ID had two answers");
}

#[test]
fn a_stream_outlives_its_decode_while_one_of_a_pair_is_away() {
    let mut fleet = Fleet::new(&PAIR);
    let client = fleet.ask("g0", &Chat { has_new_id: true, ..chat() });
    fleet.read(client, 10);
    fleet.kill("g1");
    fleet.kill(fleet.busy_decode());
    assert_eq!(fleet.read_all(client).ending, Some(Ok(())), "a running stream was lost");
}

#[test]
fn a_stream_outlives_its_decode_while_every_other_gateway_is_away() {
    for names in [&NODES[..], &PAIR, &["g0", "g1", "p0", "d0"], &MANY] {
        let mut fleet = Fleet::new(names);
        let client = fleet.ask("g0", &Chat { max_tokens: 1000, ..chat() });
        fleet.read(client, 10);
        ["g1", "g2"].into_iter().for_each(|name| fleet.kill(name));
        for fault in 1..5 {
            fleet.read(client, 200 * fault);
            fleet.start(fleet.busy_decode());
        }
        fleet.read_all(client).answer();
    }
}

#[test]
fn a_stream_outlives_all_of_its_workers_while_one_of_three_gateways_is_away() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.kill("g1");
    ["p0", "d0", "d1"].into_iter().for_each(|name| fleet.start(name));
    fleet.read_all(client).answer();
}

#[test]
fn a_stream_outlives_a_rolling_restart_and_then_its_gateway_or_its_decode() {
    for is_its_gateway in [true, false] {
        let mut fleet = Fleet::new(&NODES);
        let client = fleet.ask("g0", &Chat { max_tokens: 800, ..chat() });
        fleet.read(client, 10);
        let decode = fleet.busy_decode();
        for name in ["g1", "g2", "p0", other_decode(decode)] {
            fleet.start(name);
            fleet.run(SECOND * 3 / 2);
        }
        let start = fleet.read(client, 0);
        fleet.kill(if is_its_gateway { "g0" } else { decode });
        if is_its_gateway { fleet.rest("g1", &start) } else { fleet.read_all(client) }.answer();
    }
}

/// The gateway moves the stream, and nothing that it says of that gets out, but to the new decode.
#[test]
fn no_token_of_a_moved_stream_is_sent_before_the_table_knows() {
    let mut fleet = Fleet::new(&NODES);
    let client = fleet.ask("g0", &chat());
    let start = fleet.read(client, 10);
    let first = fleet.busy_decode();
    fleet.sever("g0", first);
    while fleet.vllm(other_decode(first)).requests() == 0 {
        fleet.run(STEP);
        fleet.stalled.extend([("g0", "g1"), ("g0", "g2"), ("g0", TABLE)]);
    }
    fleet.stalled.insert(("g0", "p0"));
    fleet.run(SECOND / 4);
    ["g0", other_decode(first)].into_iter().for_each(|name| fleet.kill(name));
    fleet.rest("g1", &start).answer();
    fleet.expect_one_answer(0);
}

/// Any node restarts, and any link breaks or stalls, those to the table included.
fn expect_one_answer_whatever_fails(seed: u64, more_faults: impl FnMut(&mut Fleet)) {
    expect_one_answer_to(chat(), seed, more_faults);
}

fn expect_one_answer_to(chat: Chat, seed: u64, mut more_faults: impl FnMut(&mut Fleet)) {
    let fleets = [&NODES[..], &PAIR, &LONE, &["g0", "g1", "p0", "p1", "d0", "d1", "d2"]];
    let names = fleets[seed as usize % fleets.len()];
    let (mut fleet, mut random) = (Fleet::new(names), SmallRng::seed_from_u64(seed));
    let gateways = names.iter().filter(|it| it.starts_with('g'));
    let chat = Chat { max_tokens: random.random_range(20..1500), ..chat };
    let mut places = Vec::<Client>::new();
    let pause_max = random.random_range(2..80);
    fleet.lag_seed = Some(seed);
    fleet.ask("g0", &chat);
    for _ in 0..40 {
        let gateway = *gateways.clone().choose(&mut random).unwrap();
        let node = *names.iter().choose(&mut random).unwrap();
        let far_end = if node == gateway { TABLE } else { node };
        let client = fleet.clients.keys().copied().choose(&mut random).unwrap();
        let place = places.iter().filter(|it| !it.tokens.is_empty()).choose(&mut random);
        match (random.random_range(0..24), place) {
            (0..2 | 11 | 20, _) => fleet.start(node),
            (2, _) => fleet.cut_off(node),
            (3..7, _) => fleet.sever(gateway, far_end),
            (7, _) => _ = fleet.stalled.insert((gateway, far_end)),
            (8, _) => _ = fleet.stalled.insert((far_end, gateway)),
            (9..11, _) => fleet.heal(),
            (12..14, _) => places.push(fleet.hang_up_after(client, 0)),
            (14..20, Some(place)) if random.random() => _ = fleet.resume(gateway, place),
            (21.., _) => _ = fleet.ask(gateway, &chat),
            _ => places.push(fleet.read(client, 0)),
        }
        more_faults(&mut fleet);
        fleet.run(STEP * random.random_range(0..pause_max));
    }
    fleet.expect_one_answer(seed);
}

#[test]
fn whatever_fails_an_id_has_one_answer() {
    seeds().for_each(|seed| expect_one_answer_whatever_fails(seed, |_| {}));
}

#[test]
fn whatever_fails_every_client_gets_the_same_scores_for_a_prompt() {
    let mut scored = Chat { prompt: Prompt::new(chat().tenant, "", vec![HARMLESS; 5]), ..chat() };
    scored.sampling.scores = Some(1);
    let chats = [scored.clone(), with_logprobs(scored)];
    seeds()
        .for_each(|seed| expect_one_answer_to(chats[seed as usize / 4 % 2].clone(), seed, |_| {}));
}

/// The client hangs up and resumes, and a node is lost at any point of that.
#[test]
fn the_loss_of_one_node_costs_no_answer() {
    // In the last, a link stands still for so long that the first request is refused.
    for seed in seeds().chain([7_102_081]) {
        let names = [&NODES[..], &PAIR][seed as usize % 2];
        let (mut fleet, mut random) = (Fleet::new(names), SmallRng::seed_from_u64(seed));
        fleet.lag_seed = Some(seed);
        let mut first = fleet.ask("g0", &chat());
        if fleet.read(first, 10).ending.is_some() {
            fleet.clients[&first].assert_failed_with("table does not answer");
            first = fleet.ask("g0", &chat());
        }
        let start = match random.random() {
            true => fleet.hang_up_after(first, 10),
            false => fleet.read(first, 10),
        };
        assert!(start.tokens.len() >= 10, "seed {seed}: there is no answer to lose");
        let (gateway, other) = if random.random() { ("g0", "g1") } else { ("g1", "g0") };
        let client = fleet.resume(gateway, &start);
        fleet.run(STEP * random.random_range(0..40));
        let victim = *names.iter().choose(&mut random).unwrap();
        if victim == "p0" || random.random() {
            fleet.start(victim);
        } else {
            fleet.kill(victim);
        }
        let mut place =
            if victim == gateway { fleet.read(client, 0) } else { fleet.read_all(client) };
        // As a client would, it asks again after a refusal.
        for _ in 0..2 {
            if place.ending != Some(Ok(())) {
                fleet.run(SECOND / 2);
                place = fleet.rest(if victim == gateway { other } else { gateway }, &place);
            }
        }
        assert_eq!(place.ending, Some(Ok(())), "seed {seed}: {victim}");
        fleet.expect_one_answer(seed);
    }
}

#[test]
fn a_seeded_resume_does_not_repeat_its_start() {
    let mut fleet = Fleet::repeatable(&NODES);
    let mut chat = chat();
    chat.sampling.opaque = Some(r#"{"sampling_params": {"seed": 42}}"#.into());
    let start = fleet.first_tokens("g0", &chat);
    let answer = fleet.rest("g0", &start).answer();
    assert!(answer[1..].iter().all(|it| (it.0 ^ answer[0].0) & DRAWN_BITS != 0));
}

#[test]
fn a_stream_whose_model_has_gone_gets_an_error_within_seconds() {
    let mut fleet = Fleet::new(&["g0", "p0", "p1", "d0", "d1"]);
    ["p1", "d1"].into_iter().for_each(|name| fleet.start_worker(name, Vllm::with_weights(1)));
    fleet.is_refusing = true;
    fleet.run(SECOND);
    let client = fleet.ask("g0", &chat());
    fleet.read(client, 10);
    fleet.kill(fleet.busy_decode());
    let killed_at = fleet.now;
    fleet.read_all(client).assert_failed_with(MODEL_GONE);
    assert!(fleet.now - killed_at < 4 * SECOND);
}

#[test]
fn no_resume_goes_on_with_weights_that_were_reloaded_in_place() {
    for is_holder_alive in [true, false] {
        let mut fleet = Fleet::new(&NODES);
        let start = fleet.first_tokens("g0", &chat());
        for (worker, vllm) in fleet.workers.values_mut() {
            vllm.weights += 1;
            worker.engine_lost(fleet.now);
            worker.engine_found(vllm.engine());
        }
        fleet.run(SECOND);
        if !is_holder_alive {
            fleet.kill("g0");
        }
        fleet.rest("g1", &start).assert_failed_with(MODEL_GONE);
    }
}

#[test]
fn no_resume_goes_on_from_a_prompt_that_another_template_has_made() {
    let mut fleet = Fleet::new(&NODES);
    let mut start = fleet.first_tokens("g0", &chat());
    start.chat.prompt = Prompt::new(start.chat.tenant, "", vec![TokenId(10)]);
    for gateway in ["g0", "g1"] {
        fleet.rest(gateway, &start).assert_failed_with(MODEL_GONE);
    }
    fleet.kill("g0");
    fleet.rest("g1", &start).assert_failed_with(MODEL_GONE);
}

#[test]
fn an_answer_with_state_goes_on_after_a_hang_up_or_the_loss_of_its_worker() {
    let (mut fleet, chat) = (Fleet::new(&NODES), with_state(chat()));
    let start = fleet.first_tokens("g0", &chat);
    let client = fleet.resume("g1", &start);
    fleet.read(client, 50);
    fleet.kill(fleet.busy_decode());
    let answer = fleet.read_all(client).answer();
    assert_eq!(fleet.whole("g0", &chat).answer(), answer);
}

#[test]
fn a_resume_goes_on_from_a_long_log_with_state() {
    let (mut fleet, chat) = (Fleet::new(&NODES), with_state(Chat { max_tokens: 900, ..chat() }));
    let client = fleet.ask("g0", &chat);
    let start = fleet.hang_up_after(client, 800);
    fleet.rest("g0", &start).answer();
}

/// A client that has waited past its limit, with an excuse. Its token has just left the decode,
/// and the table hears no more from the gateway, so its commit stays open.
fn with_a_late_token_held() -> (Fleet, ClientId) {
    let mut fleet = Fleet::repeatable(&["g0", "p0", "d0"]);
    // Its two slices take far longer than their worker has measured, but within its patience.
    fleet.objective.base = 4 * SECOND;
    fleet.start("g0");
    fleet.run(SETTLED);
    fleet.vllm("p0").pass_time = 3 * SECOND;
    let prompt = Prompt::new(chat().tenant, "", vec![HARMLESS; 7500]);
    let client = fleet.ask("g0", &Chat { prompt, ..chat() });
    let asked_at = fleet.now;
    while fleet.vllm("d0").requests() == 0 {
        assert_eq!(fleet.clients[&client].ending, None);
        fleet.run(STEP);
    }
    assert!(fleet.now - asked_at > 5 * SECOND);
    fleet.stalled.extend([("g0", "d0"), ("g0", TABLE)]);
    (fleet, client)
}

#[test]
fn a_late_token_of_a_long_prompt_outlasts_its_commit() {
    let (mut fleet, client) = with_a_late_token_held();
    let tokens = fleet.clients[&client].tokens.len();
    fleet.run(SECOND / 3);
    assert_eq!(fleet.clients[&client].tokens.len(), tokens, "it was not held");
    fleet.heal();
    fleet.read_all(client).answer();
}

#[test]
fn a_late_token_is_held_for_a_second_at_most() {
    let (mut fleet, client) = with_a_late_token_held();
    fleet.stalled.insert(("g0", "p0"));
    fleet.run(SECOND + SECOND / 4);
    let ending = fleet.clients[&client].ending.clone();
    assert_eq!(ending.unwrap().unwrap_err().code, Code::Unavailable);
}

#[test]
fn an_answer_with_state_outlasts_a_pause_for_memory() {
    let mut fleet = Fleet::repeatable(&NODES);
    fleet.start_gateway("g0", 24_000);
    fleet.run(SECOND);
    let long = |id| with_state(Chat { max_tokens: 1500, ..chat_of(id, HARMLESS) });
    let clients = ["one", "two", "three"].map(|id| fleet.ask("g0", &long(id)));
    clients.into_iter().for_each(|it| _ = fleet.read(it, 10));
    while fleet.workers.values().map(|(_, vllm)| vllm.requests()).sum::<usize>() == clients.len() {
        fleet.run(STEP);
    }
    assert!(fleet.clients.values().all(|it| it.tokens.len() < 1400), "none was paused");
    clients.into_iter().for_each(|it| _ = fleet.read_all(it).answer());
}

#[test]
fn a_running_answer_is_not_stopped_by_a_resume_at_a_gateway_that_is_short_of_memory() {
    let mut fleet = Fleet::new(&NODES);
    fleet.start_gateway("g1", 12_000);
    fleet.run(SECOND);
    let client = fleet.ask("g0", &with_state(Chat { max_tokens: 1500, ..chat() }));
    let start = fleet.read(client, 1300);
    fleet.kill("g0");
    fleet.run(SECOND / 2);
    assert_eq!(fleet.rest("g1", &start).answer().len(), 1500);
}

#[test]
fn an_answer_with_state_is_resumed_though_it_would_be_drawn_otherwise() {
    let mut fleet = Fleet::new(&NODES);
    let start = fleet.first_tokens("g0", &with_state(chat()));
    assert!(fleet.rest("g0", &start).answer().starts_with(&start.tokens));
}
