//! Gives each worker its stage. A group's workers stand in one order, and its [line](super::roles) says
//! how many of them decode.
//!
//! A worker holds its stage, and tells all its gateways when any of them changes that. Those that decode
//! stand first, so only a move of the line moves streams, and a change of the list or the grid does not.

use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{Call, Class, NodeId, PerClass, Role, Turn};

use super::roles::{Census, RECRUITS_KEPT_FOR};
use super::teams::Teams;
use super::worker::{Worker, WorkerLink};
use super::{Router, median, median_f32};
use crate::hash::{mix, scale};
use crate::links::Link;

/// One group's healthy workers in this gateway's rows, in the order in which they decode.
struct Lineup<'a> {
    order: Vec<&'a Link<Worker>>,
    /// So many always decode: those that cannot prefill, and one in each column that has none of those.
    always_decoding: usize,
    /// So many hold that stage, or must, as no other in their column does.
    decoding: usize,
}

impl<'a> Lineup<'a> {
    fn new(
        now: Duration,
        grid: &Neighbourhood,
        is_in_grid: bool,
        member: impl Fn(&NodeId) -> Option<&'a Link<Worker>>,
    ) -> Self {
        // Newcomers are released in the same proportion as the rest, or an upgrade would undo the line.
        let known = grid.decodes.iter().filter_map(&member).filter(|it| !it.is_newcomer());
        let released = known.clone().filter(|it| it.held_stage() == Role::Prefill).count();
        let known = known.count();
        let is_decoding = |it: &Link<Worker>| {
            it.held_stage() == Role::Decode
                && !(it.is_newcomer() && scale(mix(it.id.node.0), known) < released)
        };
        let standing = |it: &Link<Worker>| {
            // Releasing it moves no stream, or few. A grid's gateways fill a new worker at once.
            let is_spare = it.node.load_with_batch.reported.streams == 0
                || (is_in_grid && it.node.has_few_streams());
            let is_claimed = now < it.node.claimed_until;
            let is_prefill = it.member.role == Role::Prefill;
            (it.node.is_held_up, !is_decoding(it), !is_claimed, is_prefill, is_spare)
        };
        let (decodes, mut order): (Vec<_>, Vec<_>) =
            grid.decodes.iter().filter_map(&member).partition(|it| it.is_elastic());
        let (prefills, fixed_prefills): (Vec<_>, Vec<_>) =
            grid.own_prefills.iter().filter_map(&member).partition(|it| it.is_elastic());
        let columns = grid.columns.iter().map(|column| column.iter().filter_map(&member));
        let unstaffed = columns.filter(|column| column.clone().all(Link::is_elastic));
        let recruits =
            unstaffed.clone().filter(|it| it.clone().map(is_decoding).max() == Some(false));
        let firsts = unstaffed.filter_map(|column| column.min_by_key(|it| standing(it)));
        let (firsts, fixed_decodes) = (Vec::from_iter(firsts), order.len());
        order.extend(&firsts);
        let always_decoding = order.len();
        order.extend(decodes.into_iter().filter(|it| firsts.iter().all(|first| first.id != it.id)));
        order.extend(prefills);
        order[always_decoding..].sort_by_key(|it| standing(it));
        let decoding = order.iter().filter(|it| is_decoding(it)).count() + recruits.count();
        order[fixed_decodes..].sort_by_key(|it| it.node.is_held_up);
        order.extend(fixed_prefills);
        Self { order, always_decoding, decoding }
    }

    /// `prefilling` has those of other rows too.
    fn census(
        &self,
        now: Duration,
        class: Class,
        prefilling: &[&Link<Worker>],
        leaving: &[&Link<Worker>],
    ) -> Census {
        let started_as = |role| self.order.iter().filter(move |it| it.member.role == role);
        // If the group's prefill nodes are all in other rows, all of these may decode.
        let elsewhere = usize::from(
            started_as(Role::Prefill).next().is_none()
                && prefilling.iter().any(|it| it.member.role == Role::Prefill),
        );
        let loads = self.order.iter().map(|it| it.node.load_for(class));
        let prefilling = prefilling.iter().map(|it| it.node.load_for(class));
        Census {
            workers: self.order.len() + elsewhere,
            decoding: self.decoding,
            started_as_decode: started_as(Role::Decode).count(),
            always_decoding: self.always_decoding,
            fixed_prefills: started_as(Role::Prefill).filter(|it| !it.is_elastic()).count(),
            prefill_load: loads.map(|load| load.reported.prefill_share).sum(),
            decode_load: self
                .order
                .iter()
                .chain(leaving)
                .map(|it| it.node.decode_demand(now, class))
                .sum(),
            queue_time: median(prefilling.clone().map(|load| load.pass_time(now, 0))),
            prefill_share: median_f32(prefilling.map(|load| load.reported.prefill_share)),
            ..Census::default()
        }
    }
}

impl Router {
    pub(super) fn handle_turn(&mut self, now: Duration, worker: NodeId, turn: Turn) {
        let Some(link) = self.links.get_mut(worker) else { return };
        if (link.held_stage(), turn.stage) == (Role::Prefill, Role::Decode) {
            link.node.claimed_until = now + RECRUITS_KEPT_FOR;
        }
        link.node.turned_to = Some(turn.stage);
        let group = self.groups.get_mut(link.node.group).filter(|_| turn.are_prompts_queueing);
        group.into_iter().for_each(|it| it.roles.hear_of_queue(now));
    }

    pub(super) fn assign_roles(&mut self, now: Duration, elapsed: Duration) {
        let is_in_grid = !self.is_full_mesh();
        let is_idle = self.links.iter().all(|it| it.node.attempts == 0);
        let Self { links, groups, neighbourhood, teams, .. } = self;
        groups.retain(|id| links.iter().any(|it| it.node.group == id));
        let is_fit =
            |it: &&Link<Worker>| it.takes_work() && it.node.health.unhealthy(now).is_none();
        let fit = |node: &NodeId| links.get(*node).filter(is_fit);
        let prefilling = Vec::from_iter(teams.prefilling.iter().filter_map(|(node, _)| fit(node)));
        let reports = prefilling.iter().map(|it| it.node.load.reported);
        self.are_links_short = median_f32(reports.clone().map(|it| it.link_share))
            > median_f32(reports.map(|it| it.prefill_share));

        let (mut turns, mut stand_ins) = (Vec::new(), Vec::new());
        let (mut prefill_cache, mut all_cache) = (0.0, 0.0);
        for (id, group) in groups.iter_mut() {
            let is_member = |it: &&Link<Worker>| it.node.group == id;
            let lineup =
                Lineup::new(now, neighbourhood, is_in_grid, |node| fit(node).filter(is_member));
            let prefilling = Vec::from_iter(prefilling.iter().copied().filter(is_member));
            // A draining worker's streams need room before they arrive.
            let leaving = links.iter().filter(|it| it.is_draining && it.node.attempts > 0);
            let leaving = Vec::from_iter(leaving.filter(is_member));
            let [interactive, batch] = [Class::Interactive, Class::Batch].map(|it| Census {
                is_in_grid,
                is_idle,
                ..lineup.census(now, it, &prefilling, &leaving)
            });
            let census = PerClass { interactive, batch };
            let line = group.roles.review(now, elapsed, &census);
            let staffed = census.interactive.staffed(line).min(lineup.order.len());
            let is_at_rest =
                group.roles.is_at_rest(now) && lineup.order.iter().all(|it| !it.node.is_held_up);
            let are_prompts_queueing = group.roles.are_prompts_queueing();
            for (place, link) in lineup.order.iter().enumerate() {
                let by = |line| if place < line { Role::Decode } else { Role::Prefill };
                let stage = if is_at_rest { link.member.role } else { by(line) };
                if stage != link.held_stage() {
                    turns.push((link.id, Turn { stage, are_prompts_queueing }));
                }
                stand_ins.extend((by(staffed) != by(line)).then_some((link.id, by(staffed))));
            }
            prefill_cache += cache_tokens(&lineup.order[staffed..]);
            all_cache += cache_tokens(&lineup.order);
        }
        self.prefill_cache_share = prefill_cache / all_cache.max(1.0);

        for link in links.iter_mut() {
            let (before, turn) = (link.stage(), turns.iter().find(|it| it.0 == link.id));
            link.node.turned_to = turn.map(|it| it.1.stage).or(link.node.turned_to);
            link.node.stands_in_for = stand_ins.iter().find(|it| it.0 == link.id).map(|it| it.1);
            link.node.was_met_empty = link.node.was_met_empty.and(Some(false));
            self.role_changes += u64::from(link.stage() != before);
        }
        turns.into_iter().for_each(|(link, turn)| links.tell(link, Call::Turn(turn)));

        let released_weight =
            self.listed_decodes as f32 / neighbourhood.decodes.len().max(1) as f32;
        let has_changed = |node| links.get(node).is_some_and(|it| it.stage() != it.member.role);
        *teams = Teams::new(neighbourhood, released_weight, has_changed);
        let are_several = groups.are_several();
        for (id, group) in groups.iter_mut() {
            let is_member =
                |node| links.get(node).is_some_and(|it| is_fit(&it) && it.node.group == id);
            group.ignores_columns = are_several && teams.has_a_column_with_one_stage(is_member);
        }
    }
}

fn cache_tokens(workers: &[&Link<Worker>]) -> f32 {
    workers.iter().map(|it| it.node.cache_tokens() as f32).sum()
}
