use super::*;

const TICK: Duration = Duration::from_millis(20);

/// A request's commits, and its gateway's clock.
struct Request {
    commits: Commits<u32>,
    now: Duration,
}

impl Request {
    /// It has read all of a log of that length.
    fn opened(length: usize, has_writer: bool) -> Self {
        let (mut commits, now) = (Commits::new(Duration::ZERO, true), Duration::ZERO);
        commits.opened(now, Sight { length, has_writer }, Duration::ZERO, STALL_MIN);
        commits.read_up_to(now, length);
        Self { commits, now }
    }

    /// Run 1 has appended 3 tokens to an empty log.
    fn writing() -> Self {
        let mut it = Self::opened(0, false);
        assert_eq!(it.commits.step(it.now, false), Step::Begin);
        it.commits.begin(it.now, 1);
        assert_eq!(it.commits.append(it.now, 3), Some((1, 0)));
        it
    }

    /// Answers each read alike, until it takes another step. Returns that, and how many milliseconds it took.
    fn wait(&mut self, length: usize, has_writer: bool, is_committing: bool) -> (Step, u128) {
        let began = self.now;
        loop {
            match self.commits.step(self.now, false) {
                Step::Read => {
                    self.commits.saw(self.now, Sight { length, has_writer }, is_committing)
                }
                Step::Wait => self.now += TICK,
                step => return (step, (self.now - began).as_millis()),
            }
        }
    }
}

#[test]
fn only_what_its_own_run_has_committed_may_be_delivered() {
    let Request { mut commits, now } = Request::writing();
    assert_eq!(commits.deliverable(), 0);
    assert!(commits.committed(now, 1, 1));
    commits.lose(now);
    commits.begin(now, 2);
    assert_eq!(commits.append(now, 3), Some((2, 1)));
    assert!(!commits.committed(now, 1, 3));
    assert_eq!(commits.deliverable(), 1);
}

#[test]
fn a_follower_begins_a_run_once_the_writer_has_gone_or_the_log_has_stopped_growing() {
    assert_eq!(Request::opened(5, false).wait(5, false, true), (Step::Begin, 0));
    assert_eq!(Request::opened(5, true).wait(5, false, true), (Step::Begin, 0));
    assert_eq!(Request::opened(5, true).wait(5, true, true), (Step::Begin, 260));
}

#[test]
fn a_follower_whose_open_was_slow_leaves_the_writer_as_long_for_its_commit() {
    let (mut commits, now) = (Commits::new(Duration::ZERO, true), Duration::from_millis(600));
    commits.opened(now, Sight { length: 0, has_writer: true }, Duration::ZERO, STALL_MIN);
    assert_eq!(Request { commits, now }.wait(0, true, true), (Step::Begin, 860));
}

#[test]
fn a_follower_begins_no_run_before_it_has_read_all_of_the_log() {
    let (mut commits, now) = (Commits::<u32>::new(Duration::ZERO, true), Duration::ZERO);
    commits.opened(now, Sight { length: 5, has_writer: false }, TABLE_WAIT_MAX, STALL_MIN);
    for (length, step) in [(0, Step::Read), (4, Step::Read), (5, Step::Begin)] {
        commits.read_up_to(now, length);
        assert_eq!(commits.step(now, false), step);
    }
}

#[test]
fn time_in_which_the_table_commits_nothing_is_not_held_against_the_writer() {
    assert_eq!(Request::opened(5, true).wait(5, true, false), (Step::GiveUp, 30_020));
}

#[test]
fn a_replica_that_lags_cannot_say_that_the_writer_has_gone() {
    let mut it = Request::opened(5, true);
    it.commits.saw(it.now, Sight { length: 4, has_writer: false }, true);
    assert_ne!(it.commits.step(it.now, false), Step::Begin);
}

#[test]
fn each_lost_run_doubles_the_wait_though_a_replica_that_lags_knows_of_no_winner() {
    let mut it = Request::writing();
    let waits = [2, 3, 4, 5, 6, 7].map(|run| {
        it.commits.lose(it.now);
        let (_, waited) = it.wait(0, false, true);
        it.commits.begin(it.now, run);
        waited
    });
    assert_eq!(waits, [500, 1000, 2000, 4000, 8000, 8000]);
}

#[test]
fn a_writer_waits_thirty_seconds_from_its_last_commit() {
    let mut it = Request::writing();
    it.now += Duration::from_secs(20);
    it.commits.committed(it.now, 1, 1);
    assert_eq!(it.wait(1, true, false), (Step::GiveUp, 30_020));
}

#[test]
fn a_writer_that_is_owed_nothing_learns_by_reading_that_another_has_gone_on() {
    let mut it = Request::writing();
    it.commits.committed(it.now, 1, 3);
    it.now += 2 * TABLE_WAIT_MAX;
    assert_eq!(
        [true, false].map(|is_streaming| it.commits.step(it.now, is_streaming)),
        [Step::Wait, Step::Read]
    );
    for (length, is_overtaken) in [(3, false), (4, true)] {
        it.commits.saw(it.now, Sight { length, has_writer: true }, true);
        assert_eq!(it.commits.is_overtaken(), is_overtaken);
    }
}

#[test]
fn a_writer_whose_stream_is_taken_keeps_its_run_and_watches_the_log() {
    let mut it = Request::writing();
    assert_eq!(it.commits.give_way(it.now), it.now + STALL_MIN);
    assert!(it.commits.committed(it.now, 1, 3));
    for _ in 0..3 {
        assert_eq!(it.commits.step(it.now, false), Step::Read);
        it.commits.saw(it.now, Sight { length: 3, has_writer: false }, true);
        it.now += TICK;
    }
    assert_eq!(it.commits.append(it.now, 4), Some((1, 3)));
}

#[test]
fn a_run_that_waits_for_workers_reads_ever_less_often() {
    let mut it = Request::opened(5, true);
    it.commits.begin(it.now, 1);
    let mut reads = [0; 5];
    while let Some(count) = reads.get_mut(it.now.as_secs() as usize / 2) {
        if it.commits.step(it.now, false) == Step::Read {
            it.commits.saw(it.now, Sight { length: 5, has_writer: true }, true);
            *count += 1;
        }
        it.now += TICK;
    }
    assert!((15..25).contains(&reads[0]) && reads[4] == 2, "{reads:?}");
}

#[test]
fn a_log_with_no_room_pauses_for_as_long_as_that_takes_and_keeps_its_tail() {
    let mut it = Request::writing();
    it.commits.committed(it.now, 1, 1);
    for run in 2..200 {
        it.commits.find_no_room(it.now);
        assert_eq!(it.wait(1, true, true).0, Step::Begin);
        it.commits.begin(it.now, run);
        assert_eq!(it.commits.append(it.now, 3), Some((run, 1)));
        assert!(!it.commits.is_writing());
    }
    it.commits.committed(it.now, 199, 3);
    assert!(it.commits.is_writing());
}

#[test]
fn an_unlogged_answer_waits_for_nothing() {
    let (mut commits, now) = (Commits::<u32>::new(Duration::ZERO, false), 2 * TABLE_WAIT_MAX);
    assert_eq!((commits.append(now, 3), commits.step(now, false)), (None, Step::Wait));
    assert!(commits.is_writing() && commits.deliverable() >= 3);
}

#[test]
fn a_commit_is_timed_from_its_own_append() {
    // Each token is committed five ticks after its append, and so one tick after the token before.
    let (mut commits, mut times) = (Request::writing().commits, Vec::new());
    for tick in 1..60 {
        commits.append(tick * TICK, 3 + tick as usize);
        if tick >= 5 {
            commits.committed(tick * TICK, 1, tick as usize - 2);
            times.extend(commits.take_commit_time(tick * TICK));
        }
    }
    assert_eq!(times, [5 * TICK; 4]);
}
