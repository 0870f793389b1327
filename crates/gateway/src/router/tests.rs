//! Which of a few workers are chosen.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::{
    Account, BatchLoad, Call, Capabilities, Class, Load, Member, NodeId, Priority, Refusal, Reply,
    Role, Tenant, TtftObjective, WorkerInfo,
};

use super::distance::Distance;
use super::{Affinity, Demand, Router};
use crate::{Action, ConnectionId, LinkId};

const NOW: Duration = Duration::ZERO;

fn report(router: &mut Router, link: LinkId, streams: u32) {
    let step_time = Duration::from_millis(60) * streams.min(1);
    let load = Load { streams, step_time, free_tokens: 100_000, ..Load::default() };
    router.handle_reply(NOW, link, &Reply::Load(load));
}

/// One prefill and three decodes. Real ones are vLLMs with a second tier.
pub(super) fn idle_fleet(is_real: bool) -> Router {
    idle_fleet_of(3, is_real)
}

pub(super) fn idle_fleet_of(decodes: usize, is_real: bool) -> Router {
    let member = |name: &str, role| Member::new(name, role, name);
    let me = member("g0", Role::Gateway);
    let mut router = Router::new(&me, NodeId(1), "model".into(), TtftObjective::default());
    let mut members = vec![member("p0", Role::Prefill)];
    members.extend((0..decodes).map(|number| member(&format!("d{number}"), Role::Decode)));
    router.handle_members(NOW, &members);
    router.tick(NOW);
    for action in Vec::from_iter(router.poll_actions()) {
        let Action::Dial(link, _) = action else { continue };
        router.handle_link_up(NOW, link);
        router.handle_reply(NOW, link, &welcome(is_real));
        report(&mut router, link, 0);
    }
    router
}

pub(super) fn welcome(is_real: bool) -> Reply {
    Reply::Welcome(WorkerInfo {
        host_tokens: None,
        location: None,
        served: None,
        weights: None,
        model: "model".into(),
        layout: "layout".into(),
        pool_tokens: 100_000,
        page_bytes: None,
        itl_objective: Default::default(),
        capabilities: Capabilities {
            is_measured: is_real,
            needs_samples: is_real,
            is_elastic: true,
            caches_answers: true,
            ..Default::default()
        },
    })
}

pub(super) fn demand_of(conversation: u64) -> Demand {
    Demand {
        location: None,
        account: Account::ordinary(Tenant::named(b"a")),
        priority: Priority::New,
        tokens: 1500,
        tokens_max: 2000,
        objective: TtftObjective::default(),
        due_in: Duration::from_secs(1),
        is_shedding: false,
        can_wait: true,
        is_often_refused: false,
        is_short_and_recorded: false,
        waits_for_cache: false,
        affinity: Affinity::Prefix(conversation),
        connection: None,
        avoid: None,
        engine: None,
        adapter: None,
    }
}

fn decode_of(router: &Router, conversation: u64) -> LinkId {
    router.route(NOW, &demand_of(conversation)).unwrap().decode
}

#[test]
fn a_new_gateway_waits_for_others_to_be_listed_before_it_dials_a_whole_large_fleet() {
    let me = Member::new("g0", Role::Gateway, "g0");
    let mut router = Router::new(&me, NodeId(1), "model".into(), TtftObjective::default());
    let decodes = (0..1000).map(|number| Member::new(number.to_string(), Role::Decode, ""));
    router.handle_members(NOW, &Vec::from_iter(decodes));
    let dials = [4, 5].map(|seconds| {
        router.tick(Duration::from_secs(seconds));
        router.poll_actions().count()
    });
    assert_eq!(dials, [0, 1000]);
}

#[test]
fn a_stream_joins_most_of_its_connections_others_unless_their_decode_is_much_the_slower() {
    let mut router = idle_fleet(true);
    let step = |router: &mut Router, link, ms| {
        let step_time = Duration::from_millis(ms);
        let load = Load { streams: 1, step_time, free_tokens: 100_000, ..Load::default() };
        router.handle_reply(NOW, link, &Reply::Load(load));
    };
    let next_of = |router: &Router, number| {
        let demand = Demand { tokens: 100, connection: Some(ConnectionId(number)), ..demand_of(0) };
        router.route(NOW, &demand).unwrap().decode
    };
    let decodes = Vec::from_iter(router.with_role(Role::Decode).map(|it| it.id));
    let [lightest, second, first] = decodes[..] else { panic!("there are three") };
    for (decode, ms) in [(lightest, 21), (second, 22), (first, 23)] {
        step(&mut router, decode, ms);
    }
    for decode in [second, first, first, second, first] {
        router.connections.count(ConnectionId(7), decode.node);
    }
    assert_eq!([7, 8, 7 + 4096].map(|it| next_of(&router, it)), [first, lightest, lightest]);
    step(&mut router, first, 30);
    assert_eq!(next_of(&router, 7), second);
}

#[test]
fn a_short_prompt_goes_to_the_decode_whose_step_begins_soonest_after_its_pages_come() {
    let (mut router, ms) = (idle_fleet(false), Duration::from_millis);
    let decodes = Vec::from_iter(router.with_role(Role::Decode).map(|it| it.id));
    for (&decode, stepped_at) in decodes.iter().zip([0, 10, 20]) {
        let load =
            Load { streams: 100, step_time: ms(30), free_tokens: 100_000, ..Load::default() };
        router.handle_reply(ms(stepped_at), decode, &Reply::Step(Default::default()));
        router.handle_reply(ms(stepped_at), decode, &Reply::Load(load));
    }
    // The first's next step begins at 30 ms, which is too soon for a prompt that comes at 28.
    let chosen = [22, 28, 38].map(|at| router.route(ms(at), &demand_of(0)).unwrap().decode);
    assert_eq!(chosen[..], decodes);
}

#[test]
fn a_conversation_keeps_to_its_decode_until_that_is_much_the_busier() {
    let mut router = idle_fleet(true);
    assert_eq!(BTreeSet::from_iter((0..50).map(|it| decode_of(&router, it).node)).len(), 3);
    let own = decode_of(&router, 0);
    report(&mut router, own, 2);
    assert_eq!(decode_of(&router, 0), own);
    report(&mut router, own, 3);
    assert_ne!(decode_of(&router, 0), own);
}

#[test]
fn long_conversations_are_spread_over_the_lightest_decodes_where_steps_take_no_time() {
    let decodes = |router: &Router| {
        let long = |it| Demand { tokens: 50_000, tokens_max: 51_000, ..demand_of(it) };
        BTreeSet::from_iter((0..50).map(|it| router.route(NOW, &long(it)).unwrap().decode.node))
    };
    let mut router = idle_fleet(false);
    assert_eq!(decodes(&router).len(), 3);
    let busy = decode_of(&router, 0);
    let load = Load { streams: 1, free_tokens: 100_000, ..Load::default() };
    router.handle_reply(NOW, busy, &Reply::Load(load));
    let others = decodes(&router);
    assert_eq!((others.len(), others.contains(&busy.node)), (2, false));
}

#[test]
fn workers_that_are_full_of_batch_work_are_idle_to_interactive_requests_and_to_an_autoscaler() {
    let mut router = idle_fleet(true);
    let (wanted, decode) = (router.workers_wanted(NOW), decode_of(&router, 1));
    let mut demand = demand_of(1);
    demand.account.class = Class::Batch;
    let batch = BatchLoad { streams: 99, tokens: 100_000, decode_share: 1.2, ..Default::default() };
    while let Ok(route) = router.route(NOW, &demand) {
        let load = Load { free_tokens: 100_000, batch: Some(batch), ..Load::default() };
        router.handle_reply(NOW, route.decode, &Reply::Load(load));
        router.refused(NOW, route.decode, Role::Decode, Refusal::Busy, &demand);
        router.overload.batch.count(demand.tokens, false);
        assert_eq!((router.workers_wanted(NOW), decode_of(&router, 1)), (wanted, decode));
    }
    assert!(wanted < 0 && router.shortages(NOW).iter().all(|&(_, count)| count == 0));
}

#[test]
fn a_refused_stream_goes_to_a_worker_that_has_only_just_stopped_prefilling() {
    let mut router = idle_fleet(false);
    let decodes = Vec::from_iter(router.with_role(Role::Decode).map(|it| it.id));
    for (&link, (streams, step_ms, prefill_share)) in
        decodes.iter().zip([(0, 20, 0.9), (400, 49, 0.0), (400, 49, 0.0)])
    {
        let (step_time, free_tokens) = (Duration::from_millis(step_ms), 100_000);
        let load = Load { streams, step_time, prefill_share, free_tokens, ..Load::default() };
        router.handle_reply(NOW, link, &Reply::Load(load));
    }
    for conversation in 0..20 {
        let refused = Demand { is_often_refused: true, ..demand_of(conversation) };
        assert_eq!(router.route(NOW, &refused).unwrap().decode, decodes[0]);
    }
}

#[test]
fn no_new_prompt_is_offered_to_a_worker_whose_steps_leave_no_time_for_a_pass() {
    let source_role = |step_ms| {
        let mut router = idle_fleet(false);
        for (link, role) in Vec::from_iter(router.links.iter().map(|it| (it.id, it.member.role))) {
            let idle = Load { free_tokens: 100_000, ..Load::default() };
            let load = match role {
                Role::Prefill => Load { queue_time: Duration::from_millis(700), ..idle },
                _ => Load { streams: 300, step_time: Duration::from_millis(step_ms), ..idle },
            };
            router.handle_reply(NOW, link, &Reply::Load(load));
        }
        let source = router.route(NOW, &demand_of(0)).unwrap().source;
        router.links.get(source.node).unwrap().member.role
    };
    assert_eq!([40, 47].map(source_role), [Role::Decode, Role::Prefill]);
}

#[test]
fn when_every_worker_is_late_they_are_probed_a_few_at_a_time_and_each_in_its_turn() {
    let mut router = idle_fleet_of(100, false);
    router.links.iter_mut().for_each(|it| it.node.health.distance = Distance::Far);
    let mut probed = BTreeSet::new();
    for _ in 0..4 {
        router.poll_actions().for_each(drop);
        router.probe_distances(NOW);
        let probes = Vec::from_iter(router.poll_actions().map(|action| match action {
            Action::Call(link, Call::Echo(..)) => link.node,
            _ => panic!("it sends only probes"),
        }));
        assert_eq!(probes.len(), 32);
        probed.extend(probes);
    }
    assert_eq!(probed.len(), 101);
}

/// Has that worker stage a sample, if it was asked to. Returns those that are told to pull it.
fn pullers_of_sample(router: &mut Router, source: LinkId) -> Vec<LinkId> {
    router.have_nics_dialled();
    let is_asked = |it: &Action| matches!(it, Action::Call(to, Call::StageSample) if *to == source);
    if router.poll_actions().filter(is_asked).count() > 0 {
        router.handle_reply(NOW, source, &Reply::SampleStaged("".into()));
    }
    let puller =
        |it| if let Action::Call(to, Call::PullSample { .. }) = it { Some(to) } else { None };
    router.poll_actions().filter_map(puller).collect()
}

#[test]
fn an_elastic_worker_proves_its_path_with_another_and_with_itself_only_if_it_is_alone() {
    let unreached = |by_itself| Reply::NicUnreached("nic".into(), by_itself);
    let mut pair = idle_fleet_of(1, true);
    let [prefill, decode] =
        [Role::Prefill, Role::Decode].map(|it| pair.with_role(it).next().unwrap().id);
    pair.handle_reply(NOW, prefill, &unreached(None));
    pair.reviewed_at = Duration::from_secs(6);
    assert_eq!((pair.is_ready(), pullers_of_sample(&mut pair, prefill)), (false, vec![decode]));

    let mut alone = idle_fleet_of(0, true);
    let only = alone.with_role(Role::Prefill).next().unwrap().id;
    alone.handle_reply(NOW, only, &unreached(None));
    assert_eq!(pullers_of_sample(&mut alone, only), []);
    alone.reviewed_at = Duration::from_secs(6);
    assert_eq!((alone.is_ready(), pullers_of_sample(&mut alone, only)), (false, vec![only]));
    alone.handle_reply(NOW, only, &unreached(Some(true)));
    assert_eq!((alone.is_ready(), pullers_of_sample(&mut alone, only)), (true, vec![]));
}

#[test]
fn with_fixed_roles_only_the_stage_that_is_short_is_asked_to_grow() {
    let sizes = |is_elastic: bool| {
        let mut router = idle_fleet_of(7, true);
        for link in router.links.iter_mut() {
            link.node.info.as_mut().unwrap().capabilities.is_elastic = is_elastic;
            let prefill_share = f32::from(link.member.role == Role::Prefill);
            link.node.report(NOW, Load { free_tokens: 100_000, prefill_share, ..Load::default() });
        }
        (router.workers_wanted(NOW), router.workers_needed(NOW))
    };
    assert_eq!(sizes(false), (1, [(1, 2), (7, 1)]));
    assert_eq!(sizes(true), (-6, [(1, 1), (7, 1)]));
}
