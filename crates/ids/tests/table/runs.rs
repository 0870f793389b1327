//! How a gateway's tokens get to the table, and back.

use std::collections::BTreeSet;

use baton_ids::{Error, Event, RunId, Settings};
use baton_protocol::table::{Beginning, Call, Command, Proposal, Reply};
use baton_protocol::{Finish, Logprob, TokenId};
use baton_runtime::FRAME_BYTES_MAX;

use crate::fleet::{Fleet, State};
use crate::log::beginning;
use crate::{BODY, LEASE, OTHER_BODY, id, ms, seconds, with};

fn committed(run: RunId, length: u32) -> Event {
    Event::Committed { slot: 0, run, length }
}

impl Fleet {
    pub fn append(&mut self, gateway: usize, run: RunId, token: u32) {
        self.client(gateway).append(run, &[TokenId(token)], &[], None, 0);
    }

    fn tokens(&self) -> Vec<u32> {
        self.table().tokens(id("a").key).map(|it| it.0).collect()
    }

    /// Reads until a read gives nothing.
    fn read_all(&mut self, gateway: usize) -> (Vec<TokenId>, Vec<Logprob>) {
        let mut all = (Vec::new(), Vec::new());
        loop {
            let now = self.now;
            self.client(gateway).read(now, id("a").key, all.0.len() as u32, 0);
            let Some(Event::Read { summary, from, tokens, logprobs, .. }) =
                self.events_after(gateway, ms(0)).pop()
            else {
                panic!("the read had no reply");
            };
            if tokens.is_empty() {
                return all;
            }
            let scores = summary.beginning.and_then(|it| it.scores).filter(|_| from == 0);
            let own = &logprobs[scores.unwrap_or(0) as usize..];
            assert!(size_of_val(&tokens[..]) + size_of_val(own) <= 64 << 10);
            all.0.extend(tokens);
            all.1.extend(logprobs);
        }
    }
}

#[test]
fn tokens_are_sent_without_waiting_and_the_ending_counts_as_one() {
    let mut fleet = Fleet::new(3);
    let run = fleet.serve(0, id("a")).unwrap();
    fleet.gateways[0].state = State::Deaf;
    fleet.append(0, run, 8);
    fleet.pass(ms(1));
    fleet.client(0).append(run, &[TokenId(9)], &[], Some(Finish::Stop), 1);
    assert_eq!((fleet.events_after(0, ms(1)), fleet.tokens()), (vec![], vec![7, 8, 9]));
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.events_after(0, ms(0)), [committed(run, 2), committed(run, 4)]);
}

/// Its first gateway holds so many IDs that its batches are 16 ms apart. The run is that of "a".
fn busy_fleet() -> (Fleet, RunId) {
    let mut fleet = Fleet::new(3);
    let (run, now) = (fleet.serve(0, id("a")).unwrap(), fleet.now);
    (0..800).for_each(|it| fleet.client(0).open(now, id(&it.to_string()), with(BODY)).unwrap());
    assert_eq!(fleet.events_after(0, ms(100)).len(), 800);
    (fleet, run)
}

fn write_first_token(fleet: &mut Fleet, name: &str) -> RunId {
    let run = fleet.write(0, id(name), 0, &[7]);
    fleet.client(0).hurry(run);
    run
}

#[test]
fn first_tokens_leave_between_batches_which_keep_their_pace_and_their_other_tokens() {
    let (mut fleet, running) = busy_fleet();
    fleet.append(0, running, 8);
    assert_eq!(fleet.events_after(0, ms(5)), [committed(running, 2)]);
    fleet.append(0, running, 9);
    let rare = write_first_token(&mut fleet, "0");
    assert_eq!(fleet.events_after(0, ms(1)), [committed(rare, 1)]);
    fleet.append(0, rare, 8);
    let [a, b] = ["1", "2"].map(|it| write_first_token(&mut fleet, it));
    assert_eq!(fleet.events_after(0, ms(2)), []);
    assert_eq!(fleet.events_after(0, ms(1)), [committed(b, 1), committed(a, 1)]);
    assert_eq!(fleet.events_after(0, ms(6)), []);
    assert_eq!(fleet.events_after(0, ms(1)), [committed(running, 3), committed(rare, 2)]);
}

#[test]
fn a_table_that_is_behind_is_sent_no_extra_batch() {
    let (mut fleet, running) = busy_fleet();
    fleet.gateways[0].state = State::Deaf;
    for time in [ms(40), ms(0)] {
        fleet.append(0, running, 8);
        fleet.pass(time);
    }
    write_first_token(&mut fleet, "0");
    let lengths = [ms(15), ms(1)].map(|time| {
        fleet.pass(time);
        fleet.table().tokens(id("0").key).count()
    });
    assert_eq!(lengths, [0, 1]);
}

#[test]
fn tokens_that_wait_for_a_leader_merge_into_one_append() {
    let mut fleet = Fleet::new(3);
    let run = fleet.serve(0, id("a")).unwrap();
    fleet.elect(None);
    for token in 0..100 {
        fleet.pass(ms(30));
        fleet.append(0, run, token);
    }
    fleet.elect(Some(2));
    assert_eq!(fleet.events_after(0, ms(1)), [committed(run, 101)]);
}

#[test]
fn an_append_whose_outcome_was_lost_is_not_applied_twice() {
    let mut fleet = Fleet::new(3);
    let run = fleet.serve(0, id("a")).unwrap();
    fleet.append(0, run, 8);
    fleet.tamper.1 = |reply| {
        if let Reply::Applied { outcomes, .. } = reply {
            outcomes.clear();
        }
    };
    assert_eq!(fleet.events_after(0, ms(500)), []);
    fleet.tamper.1 = |_| {};
    assert_eq!(
        (fleet.events_after(0, ms(500)), fleet.tokens()),
        (vec![committed(run, 2)], vec![7, 8])
    );
}

#[test]
fn a_run_that_loses_hears_so_once_and_can_follow_the_winner() {
    let (mut fleet, a) = (Fleet::new(3), id("a"));
    let run = fleet.serve(0, a).unwrap();
    assert_eq!(fleet.open(1, a, BODY), Ok(1));
    fleet.gateways[0].state = State::Delayed;
    for token in [1, 1] {
        fleet.append(0, run, token);
        fleet.pass(ms(1));
    }
    let winner = fleet.write(1, a, 1, &[2]);
    assert_eq!(fleet.events_after(1, ms(1)), [committed(winner, 2)]);
    fleet.gateways[0].state = State::Linked;
    assert_eq!(fleet.events_after(0, ms(1)), [Event::Lost { slot: 0, run }]);
    fleet.append(0, run, 1);
    assert_eq!(fleet.events_after(0, ms(1)), []);
    assert_eq!(fleet.read_all(0).0, [7, 2].map(TokenId));
}

#[test]
fn a_run_is_told_nothing_of_an_earlier_one_of_its_hold_or_its_slot() {
    for is_closed in [false, true] {
        let (mut fleet, a) = (Fleet::new(3), id("a"));
        let earlier = fleet.serve(0, a).unwrap();
        fleet.gateways[0].state = State::Deaf;
        fleet.append(0, earlier, 8);
        fleet.pass(ms(1));
        // Its outcome is among the events, and has not been taken.
        fleet.gateways[0].hear(fleet.now);
        fleet.gateways[0].state = State::Linked;
        if is_closed {
            fleet.close(0, a);
            let now = fleet.now;
            fleet.client(0).open(now, a, with(BODY)).unwrap();
            assert!(matches!(fleet.events_after(0, ms(1))[..], [Event::Opened { .. }]));
        }
        let run = fleet.write(0, a, 1, &[9]);
        fleet.append(0, earlier, 8);
        assert_eq!(fleet.events_after(0, ms(1)), [Event::Lost { slot: 0, run }]);
        assert_eq!(fleet.tokens(), [7, 8]);
    }
}

#[test]
fn the_longest_answer_is_written_and_read_in_pieces_with_its_logprobs() {
    for (length, each) in [(1 << 20, 0), (20_000, 21)] {
        let (mut fleet, a) = (Fleet::new(3), id("a"));
        fleet.tamper.0 = |call| {
            if let Call::Propose(_, Proposal::Batch(batch)) = call {
                assert!(minicbor::to_vec(&*batch).unwrap().len() < 3 << 20);
                assert!(
                    batch
                        .commands
                        .iter()
                        .all(|it| !matches!(it, Command::Append(it) if it.0.len() > 200_000))
                );
            }
        };
        let tokens = Vec::from_iter((0..length).map(TokenId));
        let logprob = |it| Logprob { token: TokenId(it), value: -(it as f32) };
        let logprobs = Vec::from_iter((0..length * each).map(logprob));
        assert_eq!([0, 1].map(|it| fleet.open(it, a, BODY)), [Ok(0); 2]);
        let run = fleet.client(0).begin_run(a.key, 0, 0).unwrap();
        fleet.client(0).append(run, &tokens, &logprobs, Some(Finish::Length), 0);
        assert_eq!(fleet.events_after(0, ms(10)).pop(), Some(committed(run, length + 1)));
        assert!(fleet.read_all(1) == (tokens, logprobs));
    }
}

#[test]
fn a_prompts_scores_are_committed_and_read_with_its_first_token() {
    for (length, each) in [(1, 0), (9000, 0), (2000, 3)] {
        let (mut fleet, a, scores) = (Fleet::new(3), id("a"), 1 << 17);
        let tokens = Vec::from_iter((0..length).map(TokenId));
        let logprob = |it| Logprob { token: TokenId(it), value: -(it as f32) };
        let logprobs = Vec::from_iter((0..scores + length * each).map(logprob));
        assert_eq!([0, 1].map(|it| fleet.open(it, a, BODY)), [Ok(0); 2]);
        let run = fleet.client(0).begin_run(a.key, 0, 0).unwrap();
        fleet.client(0).set_beginning(run, Beginning { scores: Some(scores), ..beginning(1) });
        fleet.client(0).append(run, &tokens, &logprobs, Some(Finish::Length), 0);
        assert_eq!(fleet.events_after(0, ms(10)).pop(), Some(committed(run, length + 1)));
        assert!(fleet.read_all(1) == (tokens, logprobs));
    }
}

#[test]
fn many_scored_prompts_are_read_in_replies_that_fit_a_frame() {
    let (mut fleet, scores) = (Fleet::new(3), 1 << 17);
    let logprobs = vec![Logprob { token: TokenId(1 << 20), value: -1.0 }; scores as usize];
    let ids = Vec::from_iter((0..12).map(|it| id(&it.to_string())));
    for &id in &ids {
        assert_eq!([0, 1].map(|it| fleet.open(it, id, BODY)), [Ok(0); 2]);
        let run = fleet.client(0).begin_run(id.key, 0, 0).unwrap();
        fleet.client(0).set_beginning(run, Beginning { scores: Some(scores), ..beginning(1) });
        fleet.client(0).append(run, &[TokenId(7)], &logprobs, Some(Finish::Length), 0);
        assert_eq!(fleet.events_after(0, ms(10)).pop(), Some(committed(run, 2)));
    }
    let mut unread = BTreeSet::from_iter(ids.iter().map(|it| it.key));
    while !unread.is_empty() {
        let (now, mut bytes) = (fleet.now, 0);
        unread.iter().for_each(|&key| fleet.client(1).read(now, key, 0, 0));
        for event in fleet.events_after(1, ms(0)) {
            if let Event::Read { key, tokens, logprobs: read, .. } = event
                && !tokens.is_empty()
            {
                assert!(unread.remove(&key) && read == logprobs);
                bytes += size_of_val(&read[..]);
            }
        }
        assert!((1..FRAME_BYTES_MAX).contains(&bytes), "a reply has {bytes} bytes");
    }
}

#[test]
fn under_the_first_rules_an_append_has_the_effect_that_it_would_with_no_word_of_scores() {
    let [with, without] = [Some(2), None].map(|scores| {
        let mut fleet = Fleet::sharded(1, Settings { rules: 1, ..Settings::with_lease(LEASE) });
        assert_eq!(fleet.open(0, id("a"), BODY), Ok(0));
        let run = fleet.client(0).begin_run(id("a").key, 0, 0).unwrap();
        let logprobs = [Logprob { token: TokenId(7), value: -1.0 }; 2];
        fleet.client(0).set_beginning(run, Beginning { scores, ..beginning(1) });
        fleet.client(0).append(run, &[TokenId(7)], &logprobs, None, 0);
        fleet.pass(ms(10));
        format!("{:?}", fleet.table())
    });
    assert_eq!(with, without);
}

#[test]
fn a_run_that_finds_no_room_hears_so_and_a_later_one_has_it() {
    let settings = Settings { room_bytes: 16 << 10, ..Settings::with_lease(LEASE) };
    let (mut fleet, [old, young]) = (Fleet::sharded(1, settings), ["a", "b"].map(id));
    assert_eq!([old, young].map(|it| fleet.open(0, it, BODY)), [Ok(0); 2]);
    let [won, run] = [old, young].map(|it| fleet.write(0, it, 0, &[7; 4000]));
    assert_eq!(
        fleet.events_after(0, ms(1)),
        [committed(won, 4000), Event::NoRoom { slot: 0, run }]
    );
    fleet.cancel(1, old).unwrap();
    let run = fleet.write(0, young, 0, &[7; 2000]);
    assert_eq!(fleet.events_after(0, ms(1)).pop(), Some(committed(run, 2000)));
}

#[test]
fn a_request_that_is_withdrawn_after_its_first_commit_frees_its_id_at_once() {
    for (is_withdrawn, result) in [(true, Ok(0)), (false, Err(Error::Conflict))] {
        let (mut fleet, a) = (Fleet::new(3), id("a"));
        fleet.serve(0, a);
        if is_withdrawn {
            fleet.client(0).withdraw(a.key);
        }
        fleet.close(0, a);
        assert_eq!(fleet.open(1, a, OTHER_BODY), result);
    }
}

/// Only a token that its gateway has heard of can have been delivered.
#[test]
fn a_commit_that_went_unheard_keeps_its_id_only_if_the_hold_has_read_it() {
    for (has_read, result) in [(false, Ok(0)), (true, Err(Error::Conflict))] {
        let (mut fleet, a) = (Fleet::new(3), id("a"));
        assert_eq!(fleet.open(0, a, BODY), Ok(0));
        fleet.gateways[0].state = State::Deaf;
        let run = fleet.write(0, a, 0, &[7]);
        fleet.pass(ms(1));
        fleet.client(0).end_run(run);
        fleet.gateways[0].state = State::Linked;
        assert_eq!((fleet.events_after(0, ms(1)), fleet.tokens()), (vec![], vec![7]));
        if has_read {
            assert_eq!(fleet.read_all(0).0, [TokenId(7)]);
        }
        fleet.close(0, a);
        assert_eq!(fleet.open(1, a, OTHER_BODY), result);
    }
}

#[test]
fn a_second_open_of_a_hold_reads_the_length_after_it_was_made() {
    let (mut fleet, a) = (Fleet::new(3), id("a"));
    let run = fleet.serve(0, a).unwrap();
    fleet.gateways[1].state = State::Deaf;
    for token in [8, 9] {
        fleet.append(0, run, token);
        fleet.pass(ms(1));
        let now = fleet.now;
        fleet.client(1).open(now, a, with(BODY)).unwrap();
        fleet.pass(ms(1));
    }
    fleet.gateways[1].state = State::Linked;
    let events = fleet.events_after(1, seconds(1));
    assert!(matches!(&events[..], [Event::Opened { summary, .. }] if summary.length == 3));
}
