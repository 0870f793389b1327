//! Who is let in, and who gives way.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_fake::Settings;
use baton_model::Profile;
use baton_protocol::{
    AttemptId, Call, Class, Failure, FirstTokenLimit, ItlObjective, Prefill, Priority, Refusal,
    Reply, Reserve, Role, Tenant,
};
use baton_sim::rig::{Machine, Solo, order, sealed_pages, worker_settings};
use baton_transport::send::ConnectionId;

use crate::{GATEWAY, Request, failures, worker};

const HOG: u8 = 1;

fn elastic_worker(pages: u32) -> Solo {
    let settings =
        Settings { is_elastic: true, ..worker_settings(Role::Decode, Profile::Quillmark) };
    Solo::new(Machine::with(settings, pages, 0))
}

/// Sends the hog's requests until one is refused. Returns how many were not.
fn fill(decode: &mut Solo, prompt_tokens: usize) -> u64 {
    let request = |number| Request { tenant: HOG, ..Request::new(number, prompt_tokens, 500) };
    let refused = (0..).find_map(|number| Some((number, request(number).send_to(decode)?)));
    let (admitted, refusal) = refused.unwrap();
    assert_eq!(refusal, Refusal::OverShare);
    decode.run_ms(100);
    admitted
}

#[test]
fn a_request_that_might_outgrow_the_pool_is_refused_at_once() {
    let mut decode = worker(Role::Decode, 4);
    let mut reserve = Request::new(1, 20, 46).reservation();
    reserve.sampling.ignore_eos = false;
    assert_eq!(decode.call(GATEWAY, Call::Reserve(reserve)), Some(Refusal::TooLarge));
    assert_eq!(Request::new(2, 20, 45).send_to(&mut decode), None);
}

#[test]
fn a_few_of_a_hogs_streams_are_slowed_and_none_is_paused_for_as_long_as_others_need_the_time() {
    let mut decode = worker(Role::Decode, 4000);
    let hogs = fill(&mut decode, 1);
    let bystanders = Vec::from_iter((1000..1020).map(|number| Request::new(number, 20, 20)));
    bystanders.iter().for_each(|request| assert_eq!(request.send_to(&mut decode), None));
    decode.replies.clear();
    decode.run_ms(21 * 50);
    bystanders.iter().for_each(|it| assert_eq!(decode.tokens(it.attempt()), it.answer()));
    let steps = Vec::from_iter(decode.replies.iter().filter_map(|reply| match reply {
        Reply::Step(step) => Some(BTreeSet::from_iter(step.runs.iter().map(|run| run.attempt.0))),
        _ => None,
    }));
    let held = steps.iter().map(|step| hogs as usize - step.range(..hogs).count()).max().unwrap();
    assert!((20..25).contains(&held), "{held}");
    let has_a_turn = |number| steps.windows(7).all(|few| few.iter().any(|it| it.contains(&number)));
    assert!((0..hogs).all(has_a_turn));

    decode.run_ms(200);
    let Some(Reply::Step(step)) = decode.replies.last() else { panic!("it is stepping") };
    assert_eq!(step.tokens.len() as u64, hogs);
}

/// Streams that have lost their worker may overfill a step, as may those that grow.
#[test]
fn tenants_that_have_overfilled_a_step_keep_no_other_out() {
    for hogs in [1, 2, 8] {
        let mut decode = worker(Role::Decode, 20_000);
        let moved = |number| Request {
            tenant: HOG + (number % hogs) as u8,
            priority: Priority::Running,
            ..Request::new(number, 1, 500)
        };
        assert!((0..2000).map(moved).any(|it| it.send_to(&mut decode).is_some()));
        decode.run_ms(100);
        for bystander in (2000..2010).map(|number| Request::new(number, 20, 3)) {
            assert_eq!(bystander.send_to(&mut decode), None, "beside {hogs}");
            decode.run_ms(500);
            assert_eq!(decode.tokens(bystander.attempt()), bystander.answer());
        }
    }
}

/// Each takes what is an equal share when it comes, and together those are several steps' worth.
#[test]
fn small_tenants_that_come_in_turn_do_not_slow_one_that_is_within_its_share() {
    for (tenants, prompt_tokens) in [(250, 1), (100, 16_000)] {
        let mut decode = worker(Role::Decode, 40_000);
        let bystander = Request::new(0, 1, 9000);
        assert_eq!(bystander.send_to(&mut decode), None);
        let like = Request::new(1, prompt_tokens, 9000);
        let (pages, like, mut admitted) = (sealed_pages(&like.prompt), like.reservation(), 0);
        for tenant in (1..=tenants).map(|number| Tenant([number; 16])) {
            let before = admitted;
            let next = |last| Reserve { attempt: AttemptId(last + 1), tenant, ..like.clone() };
            while decode.reserve(GATEWAY, next(admitted), &pages).is_none() {
                admitted += 1;
                decode.run_ms(0);
            }
            assert!(admitted > before, "a tenant was kept out");
            decode.run_ms(20);
        }
        decode.run_ms(1000);
        decode.replies.clear();
        decode.run_ms(4000);
        let gap_ms = |number| 4000 / decode.tokens(AttemptId(number)).len().max(1);
        assert!(gap_ms(0) < 80, "the bystander's tokens were {} ms apart", gap_ms(0));
        assert!((1..=admitted).step_by(7).all(|it| gap_ms(it) < 1000), "a stream was paused");
    }
}

/// Tenant 0 sends two fifths of the requests, 1 and 2 a fifth each, and 3 and 4 half an equal share.
fn skewed(number: u64) -> Request {
    let tenant = [0, 1, 0, 2, 3, 0, 4, 1, 0, 2][number as usize % 10];
    Request { tenant, ..Request::new(number, 1, 30) }
}

#[test]
fn a_popular_tenant_is_refused_first_and_is_not_slowed_while_that_leaves_room() {
    let mut decode = worker(Role::Decode, 4000);
    let refused = (0..600).map(skewed).filter(|it| it.send_to(&mut decode).is_some());
    assert_eq!(Vec::from_iter(refused.take(2).map(|it| it.tenant)), [0, 0]);
    decode.run_ms(500);
    assert_eq!(decode.machine.counters()("streams_held_back"), 0.0);
}

#[test]
fn a_popular_tenant_is_then_slowed_so_that_those_under_an_equal_share_are_served() {
    let mut decode = worker(Role::Decode, 4000);
    let (admitted, refused): (Vec<_>, Vec<_>) =
        (0..600).map(skewed).partition(|it| it.send_to(&mut decode).is_none());
    assert!(refused.iter().all(|it| it.tenant < 3), "a tenant under its share was refused");
    decode.run_ms(500);
    let made = |request: &Request| decode.tokens(request.attempt()).len();
    let most = admitted.iter().map(made).max().unwrap();
    // Streams join in one of two steps.
    let slowed = admitted.iter().filter(|it| made(it) + 1 < most);
    assert_eq!(BTreeSet::from_iter(slowed.map(|it| it.tenant)), [0].into());
    decode.run_ms(5000);
    admitted.iter().for_each(|it| assert_eq!(decode.tokens(it.attempt()), it.answer()));
}

#[test]
fn a_hogs_stream_is_preempted_when_another_tenant_needs_its_pages() {
    let mut decode = worker(Role::Decode, 100);
    fill(&mut decode, 16 * 24 - 8);
    let bystander = Request::new(1000, 16 * 10, 10);
    assert_eq!(bystander.send_to(&mut decode), None);
    decode.run_ms(300);
    assert_eq!(decode.tokens(bystander.attempt()), bystander.answer());
    assert!(matches!(failures(&decode)[..], [(0..4, Failure::Preempted)]));
}

#[test]
fn a_hogs_stream_makes_a_token_before_it_is_preempted_for_another() {
    let mut decode = worker(Role::Decode, 100);
    let hogs = Request { tenant: HOG, ..Request::new(1, 16 * 95 - 8, 50) };
    assert_eq!(hogs.send_to(&mut decode), None);
    decode.run_ms(1);
    let bystander = Request::new(2, 16 * 10, 10);
    assert_eq!(bystander.send_to(&mut decode), Some(Refusal::NoRoomYet));
    decode.run_ms(25);
    assert_eq!(bystander.send_to(&mut decode), None);
    assert_eq!(decode.tokens(hogs.attempt()).len(), 1);
}

/// Three tenants have filled the pool, and only the last is within an equal share.
fn shared_by_three() -> Solo {
    let mut decode = worker(Role::Decode, 100);
    for (number, pages) in [(1, 40), (2, 30), (3, 20)] {
        let request = Request { tenant: number as u8, ..Request::new(number, 16 * pages - 15, 40) };
        assert_eq!(Request { priority: Priority::Running, ..request }.send_to(&mut decode), None);
    }
    decode
}

#[test]
fn a_new_request_waits_for_pages_before_it_has_the_shortest_stream_over_a_share_preempted() {
    let (mut decode, newcomer) = (shared_by_three(), Request::new(9, 16 * 15, 10));
    for _ in 0..5 {
        assert_eq!(newcomer.send_to(&mut decode), Some(Refusal::NoRoomYet));
        decode.run_ms(100);
    }
    assert_eq!(failures(&decode), []);
    assert_eq!(newcomer.send_to(&mut decode), None);
    assert_eq!(failures(&decode), [(2, Failure::Preempted)]);
}

#[test]
fn a_new_request_does_not_take_the_room_that_is_saved_for_a_stream_over_an_equal_share() {
    let mut decode = shared_by_three();
    let long = Request { tenant: 4, priority: Priority::Running, ..Request::new(4, 16 * 30, 9) };
    assert_eq!(long.send_to(&mut decode), Some(Refusal::NoRoom));
    assert_eq!(Request::new(9, 16, 10).send_to(&mut decode), Some(Refusal::NoRoomYet));
}

#[test]
fn an_idle_pool_is_not_kept_for_a_tenant_that_has_gone() {
    let mut decode = worker(Role::Decode, 16);
    assert_eq!(Request::new(1, 16 * 6, 1).send_to(&mut decode), None);
    let long = Request { tenant: HOG, ..Request::new(2, 16 * 11, 1) };
    decode.run_ms(500);
    assert_eq!(long.send_to(&mut decode), Some(Refusal::OverShare));
    decode.run_ms(500);
    assert_eq!(long.send_to(&mut decode), None);
}

/// A gateway would take no room to mean that there is none for anyone.
#[test]
fn a_hogs_stream_that_finds_no_pages_is_over_its_share() {
    let mut decode = worker(Role::Decode, 100);
    fill(&mut decode, 16 * 24 - 8);
    let moved = Request { tenant: HOG, priority: Priority::Running, ..Request::new(999, 160, 9) };
    assert_eq!(moved.send_to(&mut decode), Some(Refusal::OverShare));
}

#[test]
fn a_stream_of_over_half_the_pool_has_room_saved_but_only_from_its_own_tenant() {
    let mut decode = worker(Role::Decode, 100);
    let short = |number, tenant| Request { tenant, ..Request::new(number, 16 * 5 - 10, 10) };
    (0..10)
        .for_each(|number| assert_eq!(short(number, number as u8 % 2).send_to(&mut decode), None));
    let long = Request { tenant: HOG, priority: Priority::Running, ..Request::new(99, 16 * 56, 9) };
    assert_eq!(long.send_to(&mut decode), Some(Refusal::OverShare));
    assert_eq!(short(10, HOG).send_to(&mut decode), Some(Refusal::OverShare));
    assert_eq!(short(11, 0).send_to(&mut decode), None);
    decode.run_ms(300);
    assert_eq!(long.send_to(&mut decode), None);
    assert_eq!(short(12, HOG).send_to(&mut decode), None);
}

#[test]
fn plain_overload_harms_no_stream_that_was_admitted() {
    let mut decode = worker(Role::Decode, 4000);
    let request = |number| Request { tenant: (number % 10) as u8, ..Request::new(number, 1, 30) };
    let refused = (0..600).filter_map(|number| request(number).send_to(&mut decode)).count();
    decode.run_ms(200);
    assert!((100..120).contains(&refused), "{refused}");
    assert_eq!(decode.machine.counters()("streams_held_back"), 0.0);
}

#[test]
fn a_worker_that_limps_takes_few_streams_but_not_none() {
    let mut decode = worker(Role::Decode, 4000);
    Request::new(1000, 1, 100).send_to(&mut decode);
    decode.run_ms(0);
    for _ in 0..20 {
        decode.now += Duration::from_millis(150);
        decode.run_ms(0);
    }
    let admitted =
        (0..).take_while(|&number| Request::new(number, 1, 9).send_to(&mut decode).is_none());
    assert!((1..200).contains(&admitted.count()));
}

/// How many short streams a fresh worker with those settings admits.
fn room(slowdown: f64, objective_ms: u64) -> usize {
    let itl_objective = ItlObjective(Duration::from_millis(objective_ms));
    let settings =
        Settings { slowdown, itl_objective, ..worker_settings(Role::Decode, Profile::Quillmark) };
    let mut decode = Solo::new(Machine::with(settings, 4000, 0));
    (0..).take_while(|&number| Request::new(number, 1, 9).send_to(&mut decode).is_none()).count()
}

#[test]
fn a_slower_worker_never_admits_more_and_always_admits_some() {
    let rooms = [1.0, 2.0, 2.3, 2.35, 2.4, 3.0, 100.0].map(|slowdown| room(slowdown, 50));
    assert!(rooms.is_sorted_by(|faster, slower| faster >= slower) && rooms[6] > 0, "{rooms:?}");
}

#[test]
fn a_model_twice_as_slow_with_twice_the_objective_has_the_same_room() {
    assert_eq!(room(2.0, 100), room(1.0, 50));
}

#[test]
fn a_worker_that_has_been_full_keeps_its_last_time_for_small_prompts() {
    let mut prefill = worker(Role::Prefill, 20_000);
    let mut number = 0;
    let is_admitted = [56_000, 4000, 30_000, 4000, 500].map(|tokens| {
        number += 1;
        let order = order(number, &Request::new(number, tokens, 1).prompt);
        prefill.call(GATEWAY, Call::Prefill(order)).is_none()
    });
    assert_eq!(is_admitted, [true, true, false, false, true]);
}

/// The bystanders need three fifths of the machine, so the giant cannot have its 4.7 s in time.
#[test]
fn a_giant_prompt_makes_no_other_tenant_busy_or_late() {
    let mut prefill = worker(Role::Prefill, 20_000);
    let giant = Prefill {
        tenant: Tenant([HOG; 16]),
        due_in: Duration::from_millis(6900),
        ..order(0, &Request::new(0, 250_000, 1).prompt)
    };
    assert_eq!(prefill.call(GATEWAY, Call::Prefill(giant)), None);
    for number in 1..60 {
        let order = order(number, &Request::new(number, 16_000, 1).prompt);
        assert_eq!(prefill.call(GATEWAY, Call::Prefill(order)), None);
        prefill.run_ms(190);
        end_transfers(&mut prefill);
        let sent = prefill.replies.iter().filter(|reply| matches!(reply, Reply::Sent { .. }));
        assert!(sent.count() as u64 + 3 >= number);
    }
    assert_eq!(prefill.machine.counters()("prompts_deferred"), 1.0);
}

#[test]
fn a_prompt_that_gives_way_is_done_within_its_limit_in_steady_overload() {
    let mut prefill = worker(Role::Prefill, 100_000);
    let prompt = |number, tenant, tokens| Prefill {
        tenant: Tenant([tenant; 16]),
        due_in: Duration::from_millis(1400),
        ..order(number, &Request::new(number, tokens, 1).prompt)
    };
    assert_eq!(prefill.call(GATEWAY, Call::Prefill(prompt(0, HOG, 100_000))), None);
    for number in 1..=80 {
        prefill.call(GATEWAY, Call::Prefill(prompt(number, 2 + number as u8 % 3, 16_000)));
        prefill.run_ms(50);
        end_transfers(&mut prefill);
    }
    assert!(prefill.machine.counters()("prompts_deferred") > 0.0);
    assert!(
        prefill.replies.iter().any(|it| matches!(it, Reply::Sent { attempt: AttemptId(0), .. }))
    );
}

#[test]
fn held_streams_go_on_if_all_the_others_leave_during_a_lent_pass() {
    let mut decode = elastic_worker(8000);
    fill(&mut decode, 1);
    (1000..1020).for_each(|number| _ = Request::new(number, 20, 20).send_to(&mut decode));
    decode.run_ms(200);
    let lent =
        Prefill { priority: Priority::Running, ..order(2000, &Request::new(2000, 4000, 1).prompt) };
    assert_eq!(decode.call(GATEWAY, Call::Prefill(lent)), None);
    while decode.machine.worker.is_stepping() {
        decode.run_ms(1);
    }
    let Some(Reply::Step(step)) = decode.replies.last().cloned() else { panic!("it has stepped") };
    for run in step.runs.iter().filter(|run| run.count > 0) {
        decode.call(GATEWAY, Call::Abort(run.attempt));
    }
    decode.replies.clear();
    decode.run_ms(200);
    assert!(decode.replies.iter().any(|reply| matches!(reply, Reply::Step(_))));
}

/// Slower tokens mean more streams at once, and those would leave the next burst less time to borrow.
#[test]
fn batch_streams_slow_no_others_for_a_while_after_prompts_have_queued_on_their_worker() {
    let (mut lender, chat) = (elastic_worker(30_000), Request::new(0, 20, 9000));
    assert_eq!(chat.send_to(&mut lender), None);
    for request in (1..300).map(|number| Request::new(number, 1, 9000)) {
        let reserve = Reserve { class: Some(Class::Batch), ..request.reservation() };
        assert_eq!(lender.reserve(GATEWAY, reserve, &sealed_pages(&request.prompt)), None);
    }
    let mut is_slowed_after = |prompt: Option<(u64, usize)>, wait_ms| {
        if let Some((number, tokens)) = prompt {
            let order = order(number, &Request::new(number, tokens, 1).prompt);
            assert_eq!(lender.call(GATEWAY, Call::Prefill(order)), None);
        }
        lender.run_ms(wait_ms);
        lender.replies.clear();
        lender.run_ms(1000);
        lender.tokens(chat.attempt()).len() < 40
    };
    assert!(is_slowed_after(Some((1000, 2000)), 2000));
    assert!(!is_slowed_after(Some((1001, 30_000)), 2000));
    assert!(is_slowed_after(None, 18_000));
}

/// Streams fill the machine after a long prompt was admitted.
fn full_lender(may_overrun: bool) -> Solo {
    let mut lender = elastic_worker(20_000);
    let limit = Some(FirstTokenLimit {
        due_in: Duration::from_millis(4400),
        may_overrun,
        may_give_way: None,
        may_wait: None,
    });
    let long = Prefill { limit, ..order(2000, &Request::new(2000, 150_000, 1).prompt) };
    assert_eq!(lender.call(GATEWAY, Call::Prefill(long)), None);
    fill(&mut lender, 1);
    lender
}

#[test]
fn a_prompt_on_a_full_lender_is_done_before_it_would_be_failed() {
    let mut lender = full_lender(false);
    for _ in 0..43 {
        lender.run_ms(100);
        end_transfers(&mut lender);
    }
    assert!(lender.replies.iter().any(|it| matches!(it, Reply::Sent { .. })));
}

#[test]
fn an_overdue_prompt_on_a_full_lender_never_stands_still_for_long() {
    let mut lender = full_lender(true);
    lender.run_ms(2000);
    for _ in 0..10 {
        lender.replies.clear();
        lender.run_ms(450);
        let is_progress = |it: &Reply| matches!(it, Reply::Progress { attempt: AttemptId(2000) });
        assert!(lender.replies.iter().any(is_progress));
    }
}

#[test]
fn a_lost_stream_does_not_stand_still_behind_another_prompt_on_a_full_lender() {
    let mut lender = elastic_worker(8000);
    for (number, is_urgent) in [(2000, Some(true)), (2001, None), (2002, Some(true))] {
        let order = order(number, &Request::new(number, 12_000, 1).prompt);
        let order = Prefill { priority: Priority::Running, is_urgent, ..order };
        assert_eq!(lender.call(GATEWAY, Call::Prefill(order)), None);
    }
    fill(&mut lender, 1);
    for _ in 0..10 {
        lender.run_ms(100);
        end_transfers(&mut lender);
    }
    assert_eq!(lender.replies.iter().filter(|it| matches!(it, Reply::Sent { .. })).count(), 3);
}

#[test]
fn a_worker_whose_streams_end_quickly_lets_more_wait_for_their_prompts() {
    let waiting = |answer_tokens| {
        let (mut decode, mut number) = (worker(Role::Decode, 8000), 0);
        for _ in 0..300 {
            while decode.machine.worker.pool().available() > 7800 {
                number += 1;
                let tokens = answer_tokens + number as u32 % 8;
                assert_eq!(Request::new(number, 1, tokens).send_to(&mut decode), None);
            }
            decode.run_ms(if answer_tokens < 100 { 10 } else { 1 });
        }
        let reserve = |number| Call::Reserve(Request::new(number, 1, 9).reservation());
        (number + 1..).take_while(|&it| decode.call(GATEWAY, reserve(it)).is_none()).count()
    };
    let [short, long] = [6, 500].map(waiting);
    assert!(short > long + 100 && short <= 2 * long + 100, "{short} and {long}");
}

/// Has the sender send all that it has been given.
fn end_transfers(Solo { now, machine, sends, .. }: &mut Solo) {
    sends.drain(..).for_each(|command| machine.sender.command(*now, command));
    while !machine.fill(*now, ConnectionId(1)).is_empty() {}
    Vec::from_iter(machine.sender.events())
        .into_iter()
        .for_each(|it| machine.worker.send_event(*now, it));
}
