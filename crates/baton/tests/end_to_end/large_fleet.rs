//! With more than 40 workers, a gateway has their links on a thread of their own.

use std::fs;

use baton_lab::fleet::{Node, Role};

use crate::support::{
    Chat, ENDLESS, both_protocols, crash, gateway, peers_up, start, wait_until, wait_until_idle,
};

const WORKERS: usize = 41;

/// How often that thread has gone to sleep. With no links, it does so once or twice.
fn naps(gateway: &Node) -> u64 {
    let threads = fs::read_dir(format!("/proc/{}/task", gateway.pid)).unwrap().flatten();
    let mut statuses = threads.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
    let status = statuses.find(|it| it.starts_with("Name:\tpumps\n")).expect("it has the thread");
    let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:\t"));
    count.unwrap().parse().unwrap()
}

#[test]
fn links_on_their_own_thread_carry_tokens_and_cancels_and_are_dialled_again() {
    let fleet = start(&format!("--prefill 1 --decode {} --roles fixed --pages 2000", WORKERS - 1));
    let node = fleet.node("gateway-0").unwrap();
    let wait_until_linked = || wait_until("every link", || peers_up(&node).len() == WORKERS);
    wait_until_linked();

    let naps_before = naps(&node);
    for gateway in both_protocols(&fleet) {
        gateway.assert_answers(&Chat::new(4, 20));
        let chat = Chat::new(2, ENDLESS);
        let reply = gateway.open(&chat);
        assert_eq!(gateway.cancel(&chat), 200);
        chat.assert_cut_short(&reply.answer(), "cancelled");
        wait_until_idle(&fleet);
    }
    assert!(naps(&node) > naps_before + 2, "the links are not on that thread");
    assert!(node.metrics().unwrap().get(r#"baton_messages_received_total{kind="step"}"#) > 0.0);

    let chat = Chat::new(4, 100);
    let reply = gateway(&fleet, 0).open(&chat);
    let decodes = fleet.nodes_of(Role::Decode).unwrap();
    let busy = decodes.iter().find(|it| it.metrics().unwrap().get("baton_streams") > 0.0);
    crash(&fleet, &busy.unwrap_or(&decodes[0]).name);
    chat.assert_answered(&reply.answer());
    wait_until_linked();
    wait_until_idle(&fleet);
}
