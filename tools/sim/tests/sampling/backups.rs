//! An answer's gateway and decode share a zone, and only its backup is outside that.

use super::*;

const OWNER: Name = "g0@a";
const DECODE: Name = "d0@a";
const OTHERS: [Name; 2] = ["g1@b", "g2@c"];

impl Fleet {
    fn with_a_stream_in_one_zone() -> (Self, ClientId) {
        let mut fleet = Self::new(&[OWNER, OTHERS[0], OTHERS[1], "p0@b", DECODE]);
        let mut chat = Chat { max_tokens: 2000, ..chat() };
        (chat.sampling.seed, chat.sampling.logprobs) = (None, Some(2));
        let client = fleet.ask(OWNER, &chat);
        fleet.read(client, 10);
        fleet.add("d1@b");
        fleet.run(SECOND);
        (fleet, client)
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
fn a_stream_goes_on_with_no_holder_and_a_resume_from_beyond_its_backup_is_an_error() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let backed_up = fleet.read(client, 0).tokens.len();
    fleet.cut_the_zone_off();
    fleet.run(SECOND / 4);
    let beyond = fleet.read(client, 0);
    assert!(beyond.tokens.len() > backed_up);
    fleet.kill_the_zone();
    fleet.rest(OTHERS[0], &beyond).assert_failed_with(MISSING);
}

#[test]
fn a_duplicate_does_not_go_on_from_the_backup_of_a_stream_that_is_cut_off() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let chat = fleet.clients[&client].chat.clone();
    fleet.cut_the_zone_off();
    let duplicate = fleet.ask(OTHERS[0], &chat);
    fleet.read_all(duplicate).assert_failed_with(MISSING);
    fleet.read_all(client).answer();
}

#[test]
fn neither_of_two_readers_goes_on_from_a_backup_while_the_other_reads_on() {
    for leaver in [0, 1] {
        let (mut fleet, first) = Fleet::with_a_stream_in_one_zone();
        let chat = fleet.clients[&first].chat.clone();
        let before = fleet.read(first, 0);
        let readers = [first, fleet.ask(OWNER, &chat)];
        let after = fleet.hang_up_after(readers[leaver], before.tokens.len() + 20);
        fleet.run(SECOND);
        fleet.cut_the_zone_off();
        for start in [before, after] {
            fleet.rest(OTHERS[0], &start).assert_failed_with(MISSING);
        }
        fleet.read_all(readers[1 - leaver]).answer();
    }
}

#[test]
fn an_owner_that_reaches_its_holder_delivers_nothing_beyond_a_backup_that_was_recalled() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    // It can only be the holder, and the other cannot reach the zone.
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
fn a_backup_is_used_though_its_zone_is_back_before_the_resume() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    [OWNER, DECODE].into_iter().for_each(|it| fleet.start(it));
    fleet.run(4 * SECOND);
    fleet.rest(OTHERS[0], &start).answer();
}

#[test]
fn a_gateway_that_never_saw_the_lost_one_finds_its_backups() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    let start = fleet.read(client, 0);
    fleet.kill_the_zone();
    fleet.unlist(OWNER);
    fleet.add("g3@b");
    fleet.run(SECOND);
    fleet.rest("g3@b", &start).answer();
}

#[test]
fn a_backup_is_found_however_many_gateways_have_joined_since_the_loss() {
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
fn a_resume_waits_for_a_holder_that_is_late() {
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
fn an_answer_that_waits_for_a_worker_keeps_its_backup_and_gives_it_to_a_new_holder() {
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
fn an_answer_that_has_ended_keeps_its_backup_while_it_is_being_read() {
    let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
    fleet.slow_reader = Some(client);
    let (start, whole) = (fleet.read(client, 0), fleet.read_all(client).answer());
    OTHERS.into_iter().for_each(|it| fleet.start(it));
    fleet.run(55 * SECOND);
    fleet.kill_the_zone();
    assert_eq!(fleet.rest(OTHERS[0], &start).answer(), whole);
}

#[test]
fn a_draining_holder_leaves_only_once_another_has_its_backups() {
    for holder in OTHERS {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        assert!(fleet.restart_within(holder, 6 * SECOND));
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.run(SECOND);
        fleet.rest(OTHERS[0], &start).answer();
    }
}

#[test]
fn a_draining_holder_stays_for_the_resumes_of_a_lost_zone() {
    for (holder, other) in [(0, 1), (1, 0)] {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.read(client, 0);
        fleet.kill_the_zone();
        fleet.restart_within(OTHERS[holder], 29 * SECOND);
        fleet.rest(OTHERS[other], &start).answer();
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the connections differ")]
    fn a_client_that_resumes_and_also_reads_on_in_a_zone_that_is_cut_off_gets_one_answer() {
        let (mut fleet, client) = Fleet::with_a_stream_in_one_zone();
        let start = fleet.read(client, 0);
        fleet.cut_the_zone_off();
        let (resumed, first) = (fleet.rest(OTHERS[0], &start), fleet.read_all(client));
        let agree = resumed.tokens.iter().zip(&first.tokens).all(|(one, other)| one == other);
        assert!(agree, "the connections differ");
    }
}
