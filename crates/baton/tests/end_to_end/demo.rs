//! `baton demo`.

use std::process::Command;

use crate::support::BATON;

#[track_caller]
fn assert_tells_in_order(phrases: &[&str]) {
    let output = Command::new(BATON).arg("demo").output().unwrap();
    let story = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{story}{}", String::from_utf8_lossy(&output.stderr));
    phrases.iter().fold(&*story, |rest, phrase| {
        rest.split_once(phrase).unwrap_or_else(|| panic!("no {phrase:?} in its place:\n{story}")).1
    });
}

#[test]
fn the_demo_shows_a_late_write_refused_and_a_stalled_one_waited_for() {
    assert_tells_in_order(&[
        "gives Alice a ticket for page 0, generation 0",
        "status 499",
        "gives Bob a ticket for page 0",
        "refuses Alice's write",
        "RIGHT",
        "quarantines page 0",
        "frees the page",
        "RIGHT",
    ]);
}

#[cfg(feature = "sabotage")]
#[test]
fn under_sabotage_the_demo_gives_bob_the_answer_to_alices_prompt() {
    assert_tells_in_order(&[
        "SABOTAGE",
        "status 200",
        "the answer to Alice's prompt",
        "seal broken",
        "RIGHT",
    ]);
}
