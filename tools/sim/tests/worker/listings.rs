//! What a successor is told of a draining worker's cache.

use baton_fake::Sabotage;
use baton_model::{PAGE_TOKENS, Profile};
use baton_protocol::{AttemptId, BlockHash, Call, CallerId, Reply, Role, Sequence, Urgency};
use baton_sim::rig::{Machine, Solo, blocks_of};

use crate::{GATEWAY, Request, worker};

const SUCCESSOR: CallerId = CallerId(7);

fn list(source: &mut Solo, pages: u32, is_first: bool) -> Vec<BlockHash> {
    source.call(SUCCESSOR, Call::HelloFromSidecar);
    source.call(SUCCESSOR, Call::ListPages { attempt: AttemptId(0), pages, is_first });
    let Some(Reply::Listed { blocks, .. }) = source.replies.pop() else { panic!("no list") };
    blocks
}

/// Returns the names of its ten pages.
fn serve(decode: &mut Solo, number: u64) -> Vec<BlockHash> {
    let request = Request::new(number, 10 * PAGE_TOKENS, 1);
    assert_eq!(request.send_to(decode), None);
    decode.run_ms(100);
    blocks_of(&request.prompt)
}

/// So no call has to walk the whole cache.
#[test]
fn each_batch_is_of_the_cache_as_it_is_then_and_a_second_copy_has_only_what_is_new() {
    let machine = Machine::new(Role::Decode, 400, Profile::Quillmark, 0, Sabotage::default());
    let mut decode = Solo::new(machine.with_host_pages(2000));
    let older = Vec::from_iter((1..=100).map(|number| serve(&mut decode, number)));
    assert_eq!(list(&mut decode, 10, true), older[99]);

    let newer = serve(&mut decode, 101);
    assert_eq!(list(&mut decode, 20, false), [&newer[..], &older[98]].concat());
    let rest = list(&mut decode, 2000, false);
    assert!(older[..98].concat().iter().all(|it| rest.contains(it)));
    assert_eq!(rest[rest.len() - 10..], older[0]);

    let newest = serve(&mut decode, 102);
    assert_eq!(list(&mut decode, 2000, true), newest);
}

/// Its name may find a page that is really short by the time it is asked for, and that would fail its seal.
#[test]
fn a_full_page_that_was_handed_off_under_a_short_name_is_not_listed() {
    for has_ended in [false, true] {
        let (mut decode, request) = (worker(Role::Decode, 100), Request::new(1, 20, 40));
        request.send_to(&mut decode);
        decode.run_ms(if has_ended { 2000 } else { 400 });
        let blocks = blocks_of(&request.prompt);
        let cut = Sequence { tokens: 20, blocks: blocks.clone(), urgency: Urgency::Waiting };
        let (attempt, from) = (AttemptId(2), request.attempt());
        assert_eq!(
            decode.call(GATEWAY, Call::HandOff { attempt, from, sequence: Some(cut) }),
            None
        );
        decode.run_ms(20);
        assert!(decode.replies.iter().any(|it| matches!(it, Reply::HandedOff { .. })));
        assert_eq!(list(&mut decode, 100, true), blocks[..1], "ended: {has_ended}");
    }
}
