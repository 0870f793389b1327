//! `baton status`.

use std::process::Command;

use baton_lab::fleet::{NicFaultKind, Signal, signal};

use crate::support::{
    BATON, Chat, gateway, heal, inject, start, wait_for, wait_for_delayed_writes,
};

/// Runs it until it says `phrase`, and returns whether it then succeeded.
#[track_caller]
fn wait_to_be_told(arguments: &[&str], phrase: &str) -> bool {
    wait_for(phrase, || {
        let output = Command::new(BATON).arg("status").args(arguments).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains(phrase).then(|| output.status.success())
    })
}

#[test]
fn status_says_why_a_ticket_is_held_and_which_node_is_down() {
    let fleet = start("--decode 1 --faults --no-restart gateway-0");
    let directory = ["--state-dir", fleet.state_dir().to_str().unwrap()];
    assert!(wait_to_be_told(&directory, "3 of 3 nodes ready"));

    inject(&fleet, NicFaultKind::StallCopies, None);
    let alice = Chat::new(4, 1);
    let _pending = gateway(&fleet, 0).send(&alice);
    wait_for_delayed_writes(&fleet, 4);
    assert_eq!(gateway(&fleet, 0).cancel(&alice), 200);
    let decode = fleet.node("decode-0").unwrap().admin;
    assert!(wait_to_be_told(&[&decode], "s: cancelled or retried; waiting for the NIC's word"));

    heal(&fleet, NicFaultKind::StallCopies);
    signal(fleet.node("gateway-0").unwrap().pid, Signal::KILL).unwrap();
    wait_to_be_told(&directory, "in quarantine: 0 pages");
    assert!(!wait_to_be_told(&directory, "gateway-0  down"));
}
