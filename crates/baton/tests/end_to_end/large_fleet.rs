//! One gateway before many workers.

use baton_lab::fleet::Role;

use crate::support::{
    Chat, ENDLESS, both_protocols, crash, gateway, peers_up, start, wait_until, wait_until_idle,
};

const WORKERS: usize = 41;

#[test]
fn many_links_carry_tokens_and_cancels_and_are_dialled_again() {
    let fleet = start(&format!("--prefill 1 --decode {} --roles fixed --pages 2000", WORKERS - 1));
    let node = fleet.node("gateway-0").unwrap();
    let wait_until_linked = || wait_until("every link", || peers_up(&node).len() == WORKERS);
    wait_until_linked();

    for gateway in both_protocols(&fleet) {
        gateway.assert_answers(&Chat::new(4, 20));
        let chat = Chat::new(2, ENDLESS);
        let reply = gateway.open(&chat);
        assert_eq!(gateway.cancel(&chat), 200);
        chat.assert_cut_short(&reply.answer(), "cancelled");
        wait_until_idle(&fleet);
    }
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
