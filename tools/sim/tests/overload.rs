//! What admission promises must still be true when the first token reaches the client.

use std::iter;
use std::time::Duration;

use baton_model::{PAGE_TOKENS, Profile};
use baton_protocol::{BlockHash, Call, CallerId, Priority, Refusal, Reply, Role};
use baton_sim::rig::{Lane, Machine, Rig, chat, reservation};
use baton_transport::FenceKind;
use baton_worker::{Action, Sabotage};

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

#[test]
fn short_prompts_do_not_take_the_room_that_a_moved_stream_is_waiting_for() {
    let mut decode =
        Machine::new(Role::Decode, 4, Profile::Quillmark, 0, Sabotage::default()).worker;
    let mut refusal = |at_ms, priority, pages| {
        let reserve =
            reservation(at_ms, priority, pages * PAGE_TOKENS, vec![BlockHash([0; 16]); pages]);
        decode.call(Duration::from_millis(at_ms), CallerId(0), Call::Reserve(reserve));
        Vec::from_iter(iter::from_fn(|| decode.poll_action())).into_iter().find_map(|action| {
            match action {
                Action::Reply(_, Reply::Refused { refusal, .. }) => Some(refusal),
                _ => None,
            }
        })
    };
    assert_eq!(refusal(0, Priority::New, 2), None);
    assert_eq!(refusal(10, Priority::Running, 3), Some(Refusal::NoRoom));
    assert_eq!(refusal(20, Priority::New, 1), Some(Refusal::Busy));
    // It has not asked again, so it has found room elsewhere.
    assert_eq!(refusal(300, Priority::New, 1), None);
}
