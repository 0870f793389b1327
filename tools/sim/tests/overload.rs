//! What admission promises must still be true when the first token reaches the client.

use std::time::Duration;

use baton_fake::Sabotage;
use baton_gateway::Code;
use baton_model::{PAGE_TOKENS, Profile};
use baton_protocol::{BlockHash, Call, CallerId, Priority, Refusal, Reply, Role, TtftObjective};
use baton_sim::rig::{Answer, Lane, Lone, Machine, Message, Rig, Solo, chat, reservation};
use baton_transport::FenceKind;

/// Prefill can do a hundred of these prompts a second, and is offered two hundred. For the first
/// three seconds that could be a burst.
#[test]
fn whoever_is_admitted_under_overload_gets_a_first_token_in_time() {
    let mut rig = Rig::new(FenceKind::Revoke, 20_000);
    let mut waiting = Vec::new();
    let mut served = 0;
    for tick in 0..2400 {
        // Up to 150 ms of queueing between prefill and the first token, as on a busy fleet.
        if tick % 30 == 0 {
            rig.release(Lane::Socket);
            rig.hold(Lane::Socket);
        }
        waiting.push((rig.open(chat(&format!("request-{tick}-"), 100)), rig.now));
        rig.run_ms(5);
        waiting.retain(|(client, sent)| {
            let limit = Duration::from_millis(if sent.as_secs() < 3 { 4800 } else { 1040 });
            assert!(rig.now - *sent <= limit, "request {client:?}, of {sent:?}, is late");
            let answer = &rig.answers[client];
            served += usize::from(!answer.words.is_empty());
            answer.words.is_empty() && answer.ending.is_none()
        });
    }
    assert!((1100..1300).contains(&served), "{served} were served");
}

/// When each of so many prompts, all sent at once, had its first token or `busy`. 3,300 pages take half a second.
fn burst(rig: &mut Rig, prompts: usize, pages: usize) -> [Vec<Duration>; 2] {
    let (began, [mut served, mut refused]) = (rig.now, [Vec::new(), Vec::new()]);
    let open = |number| rig.open(chat(&format!("burst-{number}-"), pages));
    let mut waiting = Vec::from_iter((0..prompts).map(open));
    while !waiting.is_empty() {
        rig.run_ms(10);
        waiting.retain(|client| {
            match &rig.answers[client] {
                answer if !answer.words.is_empty() => served.push(rig.now - began),
                Answer { ending: Some(Err(Code::Busy)), .. } => refused.push(rig.now - began),
                Answer { ending: None, .. } => return true,
                answer => panic!("{:?}", answer.ending),
            }
            false
        });
    }
    [served, refused]
}

#[test]
fn a_burst_waits_for_as_long_as_a_first_token_may_take() {
    let [served, refused] = burst(&mut Rig::new(FenceKind::Revoke, 100_000), 12, 3300);
    assert!(served.len() >= 7 && served.iter().all(|it| it.as_secs() < 5), "{served:?}");
    assert!(!refused.is_empty() && refused.iter().all(|it| it.as_secs() < 2), "{refused:?}");
}

#[test]
fn a_raised_objective_gives_that_much_queue() {
    let objective = TtftObjective { base: Duration::from_secs(60), ..TtftObjective::default() };
    let gateway = Lone::with_objective(objective);
    let mut rig = Rig::behind(gateway, FenceKind::Revoke, 300_000, Sabotage::default());
    let [served, refused] = burst(&mut rig, 80, 3300);
    assert!(refused.is_empty() && served[79].as_secs() > 35, "{served:?} {refused:?}");
    let is_accepted = |it: &&Message| matches!(it, Message::Reply(_, _, Reply::Accepted { .. }));
    assert_eq!(rig.history.iter().filter(is_accepted).count(), 80, "one timed out in the queue");
}

#[test]
fn short_prompts_do_not_take_the_room_that_a_moved_stream_is_waiting_for() {
    let mut decode =
        Solo::new(Machine::new(Role::Decode, 4, Profile::Quillmark, 0, Sabotage::default()));
    let mut refusal = |at_ms, priority, pages| {
        let reserve =
            reservation(at_ms, priority, pages * PAGE_TOKENS, vec![BlockHash([0; 16]); pages]);
        decode.now = Duration::from_millis(at_ms);
        decode.call(CallerId(0), Call::Reserve(reserve))
    };
    assert_eq!(refusal(0, Priority::New, 2), None);
    assert_eq!(refusal(10, Priority::Running, 3), Some(Refusal::NoRoom));
    assert_eq!(refusal(20, Priority::New, 1), Some(Refusal::Busy));
    // It has not asked again, so it has found room elsewhere.
    assert_eq!(refusal(300, Priority::New, 1), None);
}

mod known_issues {
    use super::*;

    /// Prefill could do them all in 3 s.
    #[test]
    #[should_panic(expected = "were refused")]
    fn a_burst_of_hundreds_of_prompts_waits_too() {
        let [_, refused] = burst(&mut Rig::new(FenceKind::Revoke, 100_000), 240, 125);
        assert!(refused.is_empty(), "{} were refused", refused.len());
    }
}
