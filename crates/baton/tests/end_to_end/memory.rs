//! A burst must not leave a process larger for good.

#![cfg(target_env = "gnu")]

use baton_lab::fleet::NicFaultKind;
use baton_lab::usage::memory_bytes;

use crate::support::{Chat, gateway, heal, inject, start, wait_for_delayed_writes, wait_until};

const BURST_PAGES: usize = 10_000;

#[test]
fn a_nic_gives_back_the_memory_in_which_it_held_writes() {
    let fleet = start("--prefill 1 --decode 1 --profile instant --faults");
    let pid = fleet.node("decode-0").unwrap().nic_pid.unwrap();
    let memory_kib = || memory_bytes(pid).unwrap() >> 10;
    let before_kib = memory_kib();

    inject(&fleet, NicFaultKind::HoldWrites, None);
    let chat = Chat::new(BURST_PAGES, 1);
    let pending = gateway(&fleet, 0).send(&chat);
    wait_for_delayed_writes(&fleet, BURST_PAGES as u64);
    let burst_kib = memory_kib() - before_kib;
    heal(&fleet, NicFaultKind::HoldWrites);
    chat.assert_answered(&pending.reply().answer());

    wait_until("the NIC to shrink", || memory_kib() < before_kib + burst_kib / 4);
}
