//! Roles and routes where workers differ.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::{
    BatchLoad, Call, Load, Member, NodeId, Refusal, Reply, Role, TtftObjective, WorkerInfo,
};

use super::Router;
use super::tests::{demand_of, welcome};
use super::worker::WorkerLink;
use crate::Action;

/// The list has settled by then.
const NOW: Duration = Duration::from_secs(6);

/// Workers are named p0, p1 and so on, and d0, d1 and so on.
fn fleet(
    prefills: usize,
    decodes: usize,
    describe: impl Fn(&str, &mut WorkerInfo, &mut Load),
) -> Router {
    let me = Member::new("g0", Role::Gateway, "g0");
    let mut router = Router::new(&me, NodeId(1), "model".into(), TtftObjective::default());
    let prefills = (0..prefills).map(|it| (format!("p{it}"), Role::Prefill));
    let workers = prefills.chain((0..decodes).map(|it| (format!("d{it}"), Role::Decode)));
    let members = Vec::from_iter(workers.map(|(name, role)| Member::new(&*name, role, &*name)));
    router.handle_members(Duration::ZERO, &members);
    let dialled_at = NOW - Duration::from_millis(100);
    router.tick(dialled_at);
    for action in Vec::from_iter(router.poll_actions()) {
        let Action::Dial(link, name) = action else { continue };
        let Reply::Welcome(mut info) = welcome(false) else { unreachable!() };
        let mut load = Load { free_tokens: 100_000, ..Load::default() };
        describe(&name, &mut info, &mut load);
        router.handle_link_up(dialled_at, link);
        router.handle_reply(dialled_at, link, &Reply::Welcome(info));
        router.handle_reply(dialled_at, link, &Reply::Load(load));
    }
    router.tick(NOW);
    router
}

fn decodes_chosen(router: &Router) -> BTreeSet<String> {
    let routes = (0..100).filter_map(|it| router.route(NOW, &demand_of(crate::hash::mix(it))).ok());
    routes.map(|it| router.name(it.decode).to_string()).collect()
}

#[test]
fn a_worker_with_a_fixed_role_staffs_its_stage() {
    for (prefills, decodes, fixed) in [(1, 2, "p0"), (2, 1, "d0")] {
        let router =
            fleet(prefills, decodes, |name, info, _| info.capabilities.is_elastic = name != fixed);
        let doing = [Role::Prefill, Role::Decode].map(|it| router.count_doing(it));
        assert_eq!(doing, [prefills, decodes]);
    }
}

#[test]
fn a_group_whose_workers_all_started_for_one_stage_gets_work() {
    let differences: [fn(&mut WorkerInfo); 3] = [
        |it| it.layout = "other".into(),
        |it| it.capabilities.is_plaintext = true,
        |it| it.capabilities.is_rdma = true,
    ];
    for differ in differences {
        for group in [["d1", "d2"], ["p1", "p2"]] {
            let router = fleet(3, 3, |name, info, _| {
                if group.contains(&name) {
                    differ(info);
                }
            });
            assert!(decodes_chosen(&router).iter().any(|it| group.contains(&&**it)), "{group:?}");
        }
    }
}

#[test]
fn a_pair_gets_work_whichever_columns_of_the_grid_it_is_in() {
    for prefill in ["p0", "p1"] {
        let router = fleet(2, 200, |name, info, _| {
            info.capabilities.is_elastic = false;
            if [prefill, "d0"].contains(&name) {
                info.layout = "other".into();
            }
        });
        assert!(decodes_chosen(&router).contains("d0"), "with {prefill}");
    }
}

#[test]
fn a_group_that_is_full_gets_no_stream_while_another_has_room() {
    let router = fleet(4, 4, |name, info, load| match name {
        "p0" | "d0" => info.layout = "other".into(),
        _ if name.starts_with('d') => {
            (info.capabilities.is_elastic, load.decode_share) = (false, 1.0)
        }
        _ => info.capabilities.is_elastic = false,
    });
    assert_eq!(decodes_chosen(&router), ["d0".to_string()].into());
}

/// A batch prompt's pages are reported as free, but cannot be taken back before its first token.
#[test]
fn another_worker_decodes_when_one_that_is_full_of_batch_work_refuses_interactive_streams() {
    let mut router = fleet(2, 1, |name, _, load| match name {
        "d0" => {
            load.decode_share = 0.4;
            load.batch = Some(BatchLoad { streams: 1, decode_share: 0.7, ..Default::default() });
        }
        _ => load.queue_time = Duration::from_millis(400),
    });
    let demand = demand_of(0);
    let decode = router.route(NOW, &demand).unwrap().decode;
    assert_eq!(router.count_doing(Role::Decode), 1);
    router.refused(NOW, decode, Role::Decode, Refusal::NoRoomYet, &demand);
    router.tick(NOW + Duration::from_millis(100));
    assert_eq!(router.count_doing(Role::Decode), 2);
}

#[test]
fn streams_are_not_packed_onto_a_worker_that_has_a_long_prompt() {
    for (busy, idle) in [("d0", "d1"), ("d1", "d0")] {
        let mut router = fleet(1, 2, |name, _, load| {
            load.queue_time = Duration::from_secs(if name == idle { 0 } else { 30 });
        });
        let link = router.links.iter().find(|it| *it.member.name == *busy).unwrap().id;
        router.refused(NOW, link, Role::Decode, Refusal::Busy, &demand_of(0));
        router.tick(NOW + Duration::from_millis(100));
        let decoding = router.links.iter().filter(|it| it.stage() == Role::Decode);
        assert_eq!(Vec::from_iter(decoding.map(|it| &*it.member.name)), [idle]);
    }
}

#[test]
fn a_stray_worker_with_other_weights_gets_no_new_request_while_the_pair_is_silent() {
    let mut router = fleet(1, 2, |name, info, _| {
        if name == "d1" {
            (info.layout, info.weights) = ("other".into(), Some(1));
        }
    });
    router.links.iter_mut().for_each(|it| it.is_silent = *it.member.name != *"d1");
    assert!(decodes_chosen(&router).is_empty() && !router.is_ready());
}

fn able_to_work_alone(decodes: usize) -> Router {
    fleet(0, decodes, |_, _, _| ())
}

#[test]
fn a_versions_last_worker_does_both_stages_only_of_its_own_answers() {
    let router = fleet(1, 1, |name, info, _| {
        (info.layout, info.weights) = (name.into(), Some(u64::from(name == "d0")));
    });
    assert!(decodes_chosen(&router).is_empty() && !router.is_ready());
    for link in router.links.iter() {
        let begun = super::Demand { engine: link.node.engine, ..demand_of(0) };
        assert_eq!(router.route(NOW, &begun).map(|it| [it.source, it.decode]), Ok([link.id; 2]));
    }
}

#[test]
fn a_new_gateway_that_reaches_one_worker_of_three_uses_it_only_if_it_has_had_a_peer() {
    let mut router = able_to_work_alone(3);
    let [last, gone @ ..] = &Vec::from_iter(router.links.iter().map(|it| it.id))[..] else {
        unreachable!()
    };
    for &link in gone {
        router.handle_link_down(NOW, link, true);
        router.links.get_mut(link.node).unwrap().node.engine = None;
    }
    assert!(router.is_ready() && decodes_chosen(&router).len() == 1);
    router.handle_reply(NOW, *last, &Reply::NicUnreached("nic".into(), Some(true)));
    assert!(!router.is_ready() && decodes_chosen(&router).is_empty());
}

#[test]
fn a_worker_is_not_the_last_while_anothers_link_has_only_just_broken() {
    for was_refused in [false, true] {
        let mut router = able_to_work_alone(2);
        let other = router.links.iter().next().unwrap().id;
        router.handle_link_down(NOW, other, was_refused);
        let is_served = |ms| router.route(NOW + Duration::from_millis(ms), &demand_of(0)).is_ok();
        assert_eq!([0, 499, 500].map(is_served), [was_refused, was_refused, true]);
        assert!(router.is_ready());
    }
}

fn with_one_neighbour_left() -> Router {
    let mut router = able_to_work_alone(120);
    let mut members = Vec::from_iter(router.listed.values().cloned());
    members.extend((0..6).map(|it| Member::new(format!("g{it}"), Role::Gateway, "")));
    router.handle_members(NOW, &members);
    router.links.retain(|it| it.node.is_neighbour);
    assert!(router.links.iter().len() < 120);
    for link in Vec::from_iter(router.links.iter().skip(1).map(|it| it.id)) {
        router.handle_link_down(NOW, link, true);
    }
    router
}

#[test]
fn nor_while_some_are_listed_that_this_gateway_does_not_call() {
    assert!(decodes_chosen(&with_one_neighbour_left()).is_empty());
}

#[test]
fn the_last_worker_begins_no_stream_that_it_could_not_compute_again() {
    let router = able_to_work_alone(1);
    let route = |tokens_max| router.route(NOW, &super::Demand { tokens_max, ..demand_of(0) });
    assert!(route(99_984).is_ok());
    assert_eq!(route(99_985), Err(super::NoRoute::NoWorkers));
}

/// Only a worker's own sender reaches its NIC, as behind a firewall.
#[test]
fn a_nic_that_only_its_own_worker_has_reached_is_dialled_by_the_next_to_come() {
    let mut router = able_to_work_alone(1);
    let first = router.links.iter().next().unwrap().id;
    router.handle_reply(NOW, first, &Reply::NicUnreached("nic".into(), None));
    let both = [("d0", Role::Decode), ("p0", Role::Prefill)];
    let both = both.map(|(name, role)| Member::new(name, role, name));
    for now in (1..200).map(|it| NOW + it * Duration::from_millis(100)) {
        if now == NOW + Duration::from_secs(10) {
            assert!(router.is_ready(), "it can work alone");
            router.handle_members(now, &both);
        }
        router.tick(now);
        for action in Vec::from_iter(router.poll_actions()) {
            let (link, reply) = match action {
                Action::Dial(link, _) => {
                    router.handle_link_up(now, link);
                    (link, welcome(false))
                }
                Action::Call(link, Call::DialNic(_)) if link != first => {
                    assert!(!router.is_ready());
                    router.handle_reply(now, first, &Reply::NicReached);
                    return assert!(router.is_ready());
                }
                Action::Call(link, Call::DialNic(nic)) => {
                    (link, Reply::NicUnreached(nic, Some(true)))
                }
                Action::Call(link, _) => (link, Reply::Load(Load::default())),
                _ => continue,
            };
            router.handle_reply(now, link, &reply);
        }
    }
    panic!("no other worker dialled it");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it serves nothing")]
    fn the_one_survivor_of_a_large_fleet_serves_while_the_dead_are_listed() {
        let mut router = with_one_neighbour_left();
        for now in (1..100).map(|it| NOW + it * Duration::from_millis(100)) {
            router.tick(now);
            for action in Vec::from_iter(router.poll_actions()) {
                match action {
                    Action::Dial(link, _) => _ = router.handle_link_down(now, link, true),
                    Action::Call(link, _) => {
                        router.handle_reply(now, link, &Reply::Load(Load::default()));
                    }
                    _ => {}
                }
            }
        }
        assert!(router.is_ready(), "it serves nothing");
    }
}
