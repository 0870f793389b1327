//! What admission promises must still be true when the first token reaches the client.

use std::time::Duration;

use baton_fabric::FenceKind;
use baton_verify::{Lane, Rig, chat};

/// Prefill can do a hundred of these prompts a second, and is offered two hundred.
#[test]
fn whoever_is_admitted_under_overload_gets_a_first_token_in_time() {
    let mut rig = Rig::new(FenceKind::Revoke, 20_000);
    let mut waiting = Vec::new();
    let mut served = 0;
    for tick in 0..600 {
        // Up to 150 ms of queueing between prefill and the first token, as on a busy fleet.
        if tick % 30 == 0 {
            rig.release(Lane::Socket);
            rig.hold(Lane::Socket);
        }
        waiting.push((rig.open(chat(&format!("request-{tick}-"), 100)), rig.now));
        rig.run_ms(5);
        waiting.retain(|(client, sent)| {
            assert!(rig.now - *sent <= Duration::from_millis(1040), "request {client:?} is late");
            let answer = &rig.answers[client];
            served += usize::from(!answer.words.is_empty());
            answer.words.is_empty() && answer.ending.is_none()
        });
    }
    assert!((200..400).contains(&served), "{served} were served");
}
