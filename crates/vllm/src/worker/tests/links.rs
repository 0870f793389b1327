//! A prefill admits no more than its link carries, and says which pages go first.

use baton_protocol::Promise;

use super::*;

/// A prompt has ten pages, and is due in 900 ms.
fn behind_a_link(page_ms: u64, pages_left: &[(u64, usize)], worker: &mut Worker) {
    let pages_left = pages_left.iter().map(|&(job, pages)| (Promise(job), pages)).collect();
    let link =
        LinkLoad { page_time: ms(page_ms), utilisation: 0.5, pages_left, ..LinkLoad::default() };
    worker.handle_link_load(NOW, link);
}

/// Each job's promise has its number.
fn stage(worker: &mut Worker, job: u64) {
    let (promise, handle) = (Promise(job), Arc::<str>::from("{}"));
    let staging = Event::Staging { promise, cached_tokens: 0, handle: handle.clone() };
    for event in [staging, Event::Staged { cached_tokens: 0, handle }] {
        worker.handle(NOW, Job(job), event);
    }
}

#[test]
fn a_slow_link_refuses_prompts_for_which_the_engine_has_time() {
    for (page_ms, admitted) in [(0, 4), (40, 2)] {
        let mut worker = worker(Role::Prefill);
        behind_a_link(page_ms, &[], &mut worker);
        let fits = |it: &u8| is_admitted(&mut worker, prompt(*it, *it, 900));
        assert_eq!((1..=4).filter(fits).count(), admitted);
    }
}

#[test]
fn pages_count_from_their_prompts_admission_until_they_have_left_or_are_not_wanted() {
    let mut worker = worker(Role::Prefill);
    behind_a_link(20, &[], &mut worker);
    assert!((1..=3).all(|it| is_admitted(&mut worker, prompt(it, it, 900))));
    let Load { link_time, link_token_time, link_share, .. } = load(&worker);
    assert_eq!((link_time, link_token_time, link_share), (ms(600), ms(2), 0.5));
    stage(&mut worker, 1);
    behind_a_link(20, &[(1, 4)], &mut worker);
    assert_eq!(load(&worker).link_time, ms(480));
    behind_a_link(20, &[], &mut worker);
    assert_eq!(load(&worker).link_time, ms(400));
    worker.handle(NOW, Job(2), Event::Failed(Cause::Transfer));
    worker.call(NOW, GATEWAY, Call::Abort(AttemptId(3)));
    assert_eq!(load(&worker).link_time, ms(0));
}

#[test]
fn a_prompt_that_has_begun_can_be_pulled_and_its_pages_have_its_deadline() {
    let mut worker = worker(Role::Prefill);
    assert!(is_admitted(&mut worker, prompt(1, 1, 900)));
    stage(&mut worker, 1);
    let [
        Action::Order(Order::Schedule { promise: Promise(1), due_in }),
        Action::Reply(_, Reply::Staging { .. }),
        Action::Reply(_, Reply::Staged { .. }),
    ] = actions(&mut worker)[..]
    else {
        panic!()
    };
    assert_eq!(due_in, Some(ms(900)));
}

#[test]
fn a_prompt_that_another_worker_keeps_is_spare_only_once_its_pages_have_left() {
    for (asked, is_spare) in [(&[(1, 4)][..], true), (&[], false)] {
        let (mut worker, usual) = (worker(Role::Prefill), prompt_order(1, 1, 900));
        worker.call(NOW, GATEWAY, Call::Prefill(Prefill { is_spare: Some(true), ..usual }));
        stage(&mut worker, 1);
        let mut is_told = |pages_left| {
            behind_a_link(20, pages_left, &mut worker);
            let orders = actions(&mut worker);
            orders
                .iter()
                .any(|it| matches!(it, Action::Order(Order::Name { spare_from: Some(0), .. })))
        };
        assert_eq!([is_told(asked), is_told(&[])], [false, is_spare]);
    }
}

#[test]
fn pages_that_are_staged_before_they_are_asked_for_still_count_for_a_second() {
    let mut worker = worker(Role::Prefill);
    worker.engine_found(Engine { waits_for_orders: true, ..engine(256) });
    assert!(is_admitted(&mut worker, prompt(1, 1, 900)));
    stage(&mut worker, 1);
    for (now, link_time) in [(ms(999), ms(200)), (ms(1000), ms(0))] {
        worker.handle_link_load(now, LinkLoad { page_time: ms(20), ..LinkLoad::default() });
        assert_eq!(load(&worker).link_time, link_time);
    }
}
