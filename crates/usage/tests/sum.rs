//! The rule for summing, on a file of each version. Those files must never be changed.

use std::time::{Duration, Instant, SystemTime};

use baton_usage::{BadLine, Sum};

/// Ada's stream loses its gateway, is resumed, and runs into February. Later she uses its ID again.
/// Zoë's has two choices, and the same ID.
const VERSION_1: &str = include_str!("version-1.jsonl");

/// Each tenant's requests, and its prompt, cached, answer and replayed tokens.
const TOTALS: [[u64; 5]; 2] = [[2, 2400, 1696, 569, 5], [1, 40, 0, 102, 2]];

fn totals<T: AsRef<[u8]>>(
    lines: impl IntoIterator<Item = T>,
    since: Option<SystemTime>,
    until: Option<SystemTime>,
) -> Vec<[u64; 5]> {
    let mut sum = Sum::new(since, until, name_of);
    lines.into_iter().for_each(|line| sum.add(line.as_ref()).unwrap());
    let totals = sum.totals().into_iter();
    totals
        .map(|it| {
            [it.requests, it.prompt_tokens, it.cached_tokens, it.answer_tokens, it.replayed_tokens]
        })
        .collect()
}

/// Each of these IDs has one spelling, and is short.
fn name_of(id: &str) -> [u8; 20] {
    format!("{id:20}").into_bytes().try_into().unwrap()
}

#[test]
fn version_1_has_one_sum_in_any_order_and_however_often_a_line_is_read() {
    assert_eq!(totals(VERSION_1.lines(), None, None), TOTALS);
    assert_eq!(totals(VERSION_1.lines().rev(), None, None), TOTALS);
    assert_eq!(totals(VERSION_1.repeat(2).lines(), None, None), TOTALS);
}

#[test]
fn a_log_that_windows_has_saved_has_the_same_sum() {
    let saved = format!("\u{feff}{}", VERSION_1.replace('\n', "\r\n"));
    assert_eq!(totals(saved.split_inclusive('\n'), None, None), TOTALS);
}

#[test]
fn an_answer_that_runs_into_the_next_month_is_divided_and_its_prompt_counts_once() {
    let february = humantime::parse_rfc3339("2027-02-01T00:00:00Z").ok();
    assert_eq!(totals(VERSION_1.lines(), None, february), [[1, 1200, 512, 310, 5], TOTALS[1]]);
    assert_eq!(totals(VERSION_1.lines(), february, None), [[1, 1200, 1184, 259, 0]]);
}

#[test]
fn a_line_that_is_torn_at_any_byte_spoils_no_other() {
    let torn = VERSION_1.lines().nth(2).unwrap().as_bytes();
    for (length, filler) in (1..torn.len()).flat_map(|it| [(it, ""), (it, "\0\0")]) {
        let after_it = |line: &str| [&torn[..length], filler.as_bytes(), line.as_bytes()].concat();
        assert_eq!(totals(VERSION_1.lines().chain([""]).map(after_it), None, None), TOTALS);
    }
}

#[test]
fn a_new_field_is_passed_over_but_a_new_version_or_a_damaged_line_is_an_error() {
    let line = VERSION_1.lines().next().unwrap();
    let add = |from, to| Sum::new(None, None, name_of).add(line.replace(from, to).as_bytes());
    assert!(add(r#""id""#, r#""zone":"a","id""#).is_ok());
    assert!(matches!(add(r#""v":1"#, r#""v":2"#), Err(BadLine::Version(2))));
    assert!(matches!(add(r#""v":1,"time""#, r#""v":2,"at""#), Err(BadLine::Version(2))));
    for (from, to) in
        [("[[0,1]]", "[[1,0]]"), ("[[0,1]]", "[[0,9]]"), ("tenant", "t"), ("2027", "x"), ("{", "")]
    {
        assert!(matches!(add(from, to), Err(BadLine::Shape(_))), "{to}");
    }
}

#[test]
fn a_line_whose_start_a_loss_of_power_has_zeroed_spoils_no_other() {
    let line = VERSION_1.lines().next().unwrap();
    for zeros in 1..line.len() {
        let torn = "\0".repeat(zeros) + &line[zeros..];
        for torn in [&torn, &torn[..line.len() - 5]] {
            assert_eq!(totals(VERSION_1.lines().chain([torn]), None, None), TOTALS);
        }
    }
}

/// The first line of another connection of Ada's answer, which begins after that many tokens.
fn resume(connection: u32, after: u32) -> String {
    let line = VERSION_1.lines().next().unwrap().replace("d2-1", &format!("d2-{connection:06}"));
    line.replace("[[0,1]]", &format!("[[{after},{}]]", after + 1))
}

fn renamed(after: u32) -> String {
    resume(2, after).replace(r#""answer":""#, r#""answer":"new"#)
}

#[test]
fn a_resume_bills_the_tokens_before_it_whose_line_was_lost() {
    assert_eq!(totals([resume(1, 0), resume(2, 200)], None, None), [[1, 1200, 512, 201, 0]]);
    assert_eq!(totals([resume(2, 200)], None, None), [[1, 1200, 512, 201, 0]]);
}

#[test]
fn a_resume_that_has_got_a_new_name_does_not_bill_the_earlier_tokens_again() {
    assert_eq!(totals([resume(1, 0), renamed(200)], None, None), [[1, 1200, 512, 201, 0]]);
}

#[test]
fn a_resume_that_has_got_a_new_name_goes_on_with_its_ids_answer() {
    let beside_the_first = |line| totals([line, resume(1, 0)], None, None);
    assert_eq!(beside_the_first(renamed(1)), [[1, 1200, 512, 2, 0]]);
    assert_eq!(beside_the_first(renamed(0)), [[2, 2400, 1024, 2, 0]]);
    assert_eq!(beside_the_first(renamed(1).replace("1200", "1300")), [[2, 2500, 1024, 3, 0]]);
    let of_another_id = renamed(1).replace(r#""id":""#, r#""id":"other"#);
    assert_eq!(beside_the_first(of_another_id), [[2, 2400, 1024, 3, 0]]);
}

#[test]
fn many_retries_of_one_answer_take_no_longer_to_sum_in_any_order() {
    const RETRIES: u32 = 100_000;
    let time = |lines: Vec<String>| {
        let began = Instant::now();
        assert_eq!(totals(lines, None, None)[0][4], u64::from(RETRIES - 1));
        began.elapsed()
    };
    let lines = (0..RETRIES).map(|it| resume(it, 0));
    let (forwards, backwards) = (time(lines.clone().collect()), time(lines.rev().collect()));
    assert!(backwards < 10 * forwards + Duration::from_secs(3), "{backwards:?} and {forwards:?}");
}
