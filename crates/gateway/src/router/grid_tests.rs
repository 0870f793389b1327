//! One gateway's part of a grid, while nodes come and go.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{CacheOffer, Call, Load, Member, NodeId, Reply, Role, TtftObjective, Turn};

use super::Router;
use super::tests::{idle_fleet, welcome};
use super::worker::WorkerLink;
use crate::{Action, LinkId};

struct Grid {
    router: Router,
    members: Vec<Member>,
    now: Duration,
    /// The workers that have streams.
    decoding: BTreeSet<NodeId>,
    /// That of the others.
    queue_time: Duration,
    calls: Vec<(LinkId, Call)>,
}

impl Grid {
    fn new(router: Router, members: Vec<Member>) -> Self {
        let (decoding, queue_time) = (BTreeSet::new(), Duration::from_millis(280));
        Self { router, members, now: Duration::ZERO, decoding, queue_time, calls: Vec::new() }
    }

    /// Prompts queue, and three fifths of the decode workers are full.
    fn packed() -> Self {
        let named = |role: Role, count| {
            (0..count).map(move |it| Member::new(format!("{role:?}{it}"), role, ""))
        };
        let members = [(Role::Gateway, 8), (Role::Prefill, 30), (Role::Decode, 200)];
        let members = Vec::from_iter(members.into_iter().flat_map(|(role, it)| named(role, it)));
        let router = Router::new(&members[0], NodeId(1), "model".into(), TtftObjective::default());
        let mut grid = Self::new(router, members);
        grid.relist(|_| ());
        let decodes = &grid.router.neighbourhood.decodes;
        grid.decoding = decodes[..decodes.len() * 3 / 5].iter().copied().collect();
        (0..4).for_each(|_| grid.relist(|_| ()));
        grid
    }

    /// A second passes with the new list.
    fn relist(&mut self, change: impl FnOnce(&mut Vec<Member>)) {
        change(&mut self.members);
        self.router.handle_members(self.now, &self.members);
        for _ in 0..10 {
            self.now += Duration::from_millis(100);
            self.router.tick(self.now);
            self.take_actions();
            for link in Vec::from_iter(self.router.links.iter().map(|it| it.id)) {
                let load = match self.decoding.contains(&link.node) {
                    true => Load { streams: 100, decode_share: 0.9, ..Load::default() },
                    false => Load { queue_time: self.queue_time, ..Load::default() },
                };
                let load = Load { free_tokens: 100_000, prefill_share: 0.9, ..load };
                self.router.handle_reply(self.now, link, &Reply::Load(load));
            }
        }
    }

    fn take_actions(&mut self) {
        for action in Vec::from_iter(self.router.poll_actions()) {
            match action {
                Action::Dial(link, _) => {
                    self.router.handle_link_up(self.now, link);
                    self.router.handle_reply(self.now, link, &welcome(false));
                }
                Action::Call(link, call) => self.calls.push((link, call)),
                _ => {}
            }
        }
    }

    fn remove_all_but(&mut self, kept: &[NodeId], one_in: u64) {
        let stays = |it: &Member| !it.id().0.is_multiple_of(one_in) || kept.contains(&it.id());
        self.relist(|members| members.retain(|it| it.role != Role::Decode || stays(it)));
    }

    fn successor_of(&mut self, leaver: LinkId, successor: Option<NodeId>) -> LinkId {
        let offer = Box::new(CacheOffer { successor, ..CacheOffer::default() });
        self.router.handle_reply(self.now, leaver, &Reply::OfferCache(offer));
        // It may have to be dialled first.
        (0..2).for_each(|_| self.take_actions());
        self.calls.iter().rfind(|it| matches!(it.1, Call::TakeCache(_))).expect("one is asked").0
    }

    fn turns(&mut self) -> Vec<(NodeId, Role)> {
        let turns = self.calls.drain(..).filter_map(|(link, call)| match call {
            Call::Turn(turn) => Some((link.node, turn.stage)),
            _ => None,
        });
        turns.collect()
    }

    fn a_hub(&self) -> LinkId {
        self.router.with_role(Role::Prefill).next().unwrap().id
    }
}

#[test]
fn workers_that_have_streams_go_on_decoding_when_the_rows_shift() {
    let mut grid = Grid::packed();
    assert!(grid.router.with_role(Role::Decode).any(|it| it.stage() == Role::Prefill));
    grid.remove_all_but(&[], 5);
    let released =
        grid.router.links.iter().filter(|it| it.takes_work() && it.stage() == Role::Prefill);
    assert_eq!(released.filter(|it| grid.decoding.contains(&it.id.node)).count(), 0);
}

#[test]
fn a_gateway_tells_the_workers_that_it_releases_and_follows_one_that_another_has_turned() {
    let mut grid = Grid::packed();
    let turns = grid.turns();
    assert!(turns.len() > 10 && turns.iter().all(|it| it.1 == Role::Prefill), "{turns:?}");
    let link = grid.router.links.get(turns[0].0).unwrap().id;
    let turn = Turn { stage: Role::Decode, are_prompts_queueing: false };
    grid.router.handle_reply(grid.now, link, &Reply::Turned(turn));
    grid.decoding.insert(link.node);
    grid.relist(|_| ());
    assert!(grid.router.evacuation(grid.now, link).is_none());
    assert_eq!(grid.turns(), []);
}

#[test]
fn new_workers_are_released_as_often_as_the_old_ones_though_no_prompts_queue() {
    let mut grid = Grid::packed();
    grid.queue_time = Duration::ZERO;
    grid.relist(|_| ());
    grid.turns();
    let new = Vec::from_iter((0..200).map(|it| Member::new(format!("new{it}"), Role::Decode, "")));
    let ids = BTreeSet::from_iter(new.iter().map(Member::id));
    grid.relist(|members| members.extend(new));
    let turns = grid.turns();
    assert!(turns.iter().all(|it| ids.contains(&it.0) && it.1 == Role::Prefill), "{turns:?}");
    assert!((10..30).contains(&turns.len()), "{} of about 50", turns.len());
}

#[test]
fn a_gateway_that_starts_takes_no_idle_worker_for_a_new_one() {
    let members = Grid::packed().members;
    let router = Router::new(&members[0], NodeId(1), "model".into(), TtftObjective::default());
    let mut grid = Grid { queue_time: Duration::ZERO, ..Grid::new(router, members) };
    grid.router.handle_members(grid.now, &grid.members);
    grid.now += Duration::from_millis(100);
    grid.router.tick(grid.now);
    grid.take_actions();
    let links = Vec::from_iter(grid.router.links.iter().map(|it| it.id));
    let released = &grid.router.neighbourhood.decodes.clone()[..3];
    for link in links {
        if released.contains(&link.node) {
            let turn = Turn { stage: Role::Prefill, are_prompts_queueing: false };
            grid.router.handle_reply(grid.now, link, &Reply::Turned(turn));
        }
        let load = Load { free_tokens: 100_000, ..Load::default() };
        grid.router.handle_reply(grid.now, link, &Reply::Load(load));
    }
    grid.relist(|_| ());
    assert_eq!(Vec::from_iter(grid.turns().into_iter().filter(|it| it.1 == Role::Prefill)), []);
}

#[test]
fn a_gateway_that_reaches_only_one_stage_changes_no_role_for_the_others() {
    for lost in [Role::Prefill, Role::Decode] {
        let mut router = idle_fleet(false);
        let others = ["p1", "p0", "d0", "d1", "d2"].map(|name| {
            Member::new(name, if name < "p" { Role::Decode } else { Role::Prefill }, name)
        });
        router.handle_members(Duration::ZERO, &others);
        let mut grid = Grid::new(router, Vec::new());
        grid.router.tick(grid.now);
        grid.take_actions();
        for link in Vec::from_iter(grid.router.with_role(lost).map(|it| it.id)) {
            grid.router.handle_link_down(grid.now, link, false);
        }
        grid.router.tick(Duration::from_millis(100));
        assert_eq!(grid.router.count_doing(lost), 1);
        grid.take_actions();
        assert_eq!(grid.turns(), []);
    }
}

#[test]
fn a_gateway_that_drains_checks_in_no_more() {
    let mut grid = Grid::packed();
    let checks_in = |grid: &mut Grid| {
        grid.calls.clear();
        grid.relist(|_| ());
        grid.calls.iter().any(|it| matches!(it.1, Call::CheckIn(_)))
    };
    assert!(checks_in(&mut grid));
    grid.router.give_up_rows();
    assert!(!checks_in(&mut grid));
}

#[test]
fn a_cache_goes_to_a_new_worker_and_not_to_one_that_is_only_new_to_the_rows() {
    let mut grid = Grid::packed();
    let new = Vec::from_iter((0..20).map(|it| Member::new(format!("new{it}"), Role::Decode, "")));
    let ids = Vec::from_iter(new.iter().map(Member::id));
    grid.relist(|members| members.extend(new));
    grid.remove_all_but(&ids, 5);
    assert!(ids.contains(&grid.successor_of(grid.a_hub(), None).node));
}

#[test]
fn a_cache_goes_to_a_new_worker_in_other_gateways_rows_before_an_old_one_in_its_own() {
    let mut grid = Grid::packed();
    let is_in_other_rows = |new: &Member| {
        let members = grid.members.iter().chain([new]).map(|it| (it.id(), it));
        !Neighbourhood::of(&grid.members[0], members, 1.0, 0).decodes.contains(&new.id())
    };
    let mut new = (0..20).map(|it| Member::new(format!("new{it}"), Role::Decode, ""));
    let new = new.find(is_in_other_rows).expect("most are");
    grid.relist(|members| members.push(new.clone()));
    assert!(grid.router.links.get(new.id()).is_none());
    assert_eq!(grid.successor_of(grid.a_hub(), None).node, new.id());
}

#[test]
fn a_copy_is_reported_though_its_successor_has_left_the_rows() {
    let mut grid = Grid::packed();
    let gateways = (0..20).map(|it| Member::new(format!("new{it}"), Role::Gateway, ""));
    let members = [grid.members.clone(), gateways.collect()].concat();
    let later = Neighbourhood::of(&members[0], members.iter().map(|it| (it.id(), it)), 1.0, 0);
    let mut decodes = grid.router.neighbourhood.decodes.iter().copied();
    let (leaver, decode) = (grid.a_hub(), decodes.find(|it| !later.decodes.contains(it)));
    let successor = grid.successor_of(leaver, decode);
    grid.relist(|it| *it = members);
    assert!(grid.router.neighbourhood.workers().all(|it| it != successor.node));
    grid.router.handle_reply(grid.now, successor, &Reply::CacheCopied(true));
    grid.take_actions();
    let told = grid.calls.iter().rfind(|it| it.0 == leaver).map(|it| &it.1);
    assert!(matches!(told, Some(&Call::HandedOver(Some(to))) if to == successor.node), "{told:?}");
}
