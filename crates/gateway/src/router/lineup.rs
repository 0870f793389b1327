//! Gives each worker its stage. A group's workers stand in one order, and its [line](super::roles) says
//! how many of them decode.

use std::mem;
use std::time::Duration;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{Class, NodeId, PerClass, Role};

use super::roles::Census;
use super::teams::Teams;
use super::worker::{Worker, WorkerLink};
use super::{Router, median, median_f32};
use crate::links::Link;

/// One group's healthy workers in this gateway's rows, in the order in which they decode.
struct Lineup<'a> {
    order: Vec<&'a Link<Worker>>,
    /// So many always decode: those that cannot prefill, and one in each column that has none of those.
    always_decoding: usize,
    is_in_grid: bool,
}

impl<'a> Lineup<'a> {
    fn new(
        grid: &Neighbourhood,
        is_in_grid: bool,
        member: impl Fn(&NodeId) -> Option<&'a Link<Worker>>,
    ) -> Self {
        // A grid's order changes whenever a worker comes or goes, and that must move no streams.
        let is_spare = |it: &Link<Worker>| is_in_grid && it.node.load.reported.streams == 0;
        let (mut decodes, mut order): (Vec<_>, Vec<_>) =
            grid.decodes.iter().filter_map(&member).partition(|it| it.is_elastic());
        decodes.sort_by_key(|it| is_spare(it));
        let (prefills, fixed_prefills): (Vec<_>, Vec<_>) =
            grid.own_prefills.iter().filter_map(&member).partition(|it| it.is_elastic());
        let columns = grid.columns.iter().map(|column| column.iter().filter_map(&member));
        let unstaffed = columns.filter(|column| column.clone().all(Link::is_elastic));
        let firsts = unstaffed
            .filter_map(|column| column.min_by_key(|it| (it.node.is_held_up, is_spare(it))));
        let (firsts, fixed_decodes) = (Vec::from_iter(firsts), order.len());
        order.extend(&firsts);
        let always_decoding = order.len();
        order.extend(decodes.into_iter().filter(|it| firsts.iter().all(|first| first.id != it.id)));
        order.extend(prefills);
        order[fixed_decodes..].sort_by_key(|it| it.node.is_held_up);
        order.extend(fixed_prefills);
        Self { order, always_decoding, is_in_grid }
    }

    /// `prefilling` has those of other rows too.
    fn census(&self, now: Duration, class: Class, prefilling: &[&Link<Worker>]) -> Census {
        let started_as = |role| self.order.iter().filter(move |it| it.member.role == role);
        let fixed = |role| started_as(role).filter(|it| !it.is_elastic()).count();
        // If the group's prefill nodes are all in other rows, all of these may decode.
        let elsewhere = usize::from(
            started_as(Role::Prefill).next().is_none()
                && prefilling.iter().any(|it| it.member.role == Role::Prefill),
        );
        let loads = self.order.iter().map(|it| it.node.load_for(class));
        let prefilling = prefilling.iter().map(|it| it.node.load_for(class));
        Census {
            workers: self.order.len() + elsewhere,
            is_in_grid: self.is_in_grid,
            started_as_decode: started_as(Role::Decode).count(),
            fixed_decodes: fixed(Role::Decode),
            fixed_prefills: fixed(Role::Prefill),
            prefill_load: loads.map(|load| load.reported.prefill_share).sum(),
            decode_load: self.order.iter().map(|it| it.node.decode_demand(now, class)).sum(),
            queue_time: median(prefilling.clone().map(|load| load.pass_time(now, 0))),
            prefill_share: median_f32(prefilling.map(|load| load.reported.prefill_share)),
        }
    }
}

impl Router {
    pub(super) fn assign_roles(&mut self, now: Duration, elapsed: Duration) {
        let is_in_grid = !self.is_full_mesh();
        let Self { links, groups, neighbourhood, teams, .. } = self;
        groups.retain(|id| links.iter().any(|it| it.node.group == id));
        let fit = |node: &NodeId| {
            links.get(*node).filter(|it| it.takes_work() && it.node.health.unhealthy(now).is_none())
        };
        let prefilling = Vec::from_iter(teams.prefilling.iter().filter_map(|(node, _)| fit(node)));
        let reports = prefilling.iter().map(|it| it.node.load.reported);
        self.are_links_short = median_f32(reports.clone().map(|it| it.link_share))
            > median_f32(reports.map(|it| it.prefill_share));

        let (mut changed, mut prefill_cache, mut all_cache) = (Vec::new(), 0.0, 0.0);
        for (id, group) in groups.iter_mut() {
            let is_member = |it: &&Link<Worker>| it.node.group == id;
            let lineup = Lineup::new(neighbourhood, is_in_grid, |node| fit(node).filter(is_member));
            let prefilling = Vec::from_iter(prefilling.iter().copied().filter(is_member));
            let [interactive, batch] =
                [Class::Interactive, Class::Batch].map(|it| lineup.census(now, it, &prefilling));
            let line = group.roles.review(now, elapsed, &PerClass { interactive, batch });
            let (decoding, others) = lineup.order.split_at(line.max(lineup.always_decoding));
            for (team, stage) in [(decoding, Role::Decode), (others, Role::Prefill)] {
                let turned = team.iter().filter(|it| it.member.role != stage);
                changed.extend(turned.map(|it| it.id.node));
            }
            prefill_cache += cache_tokens(others);
            all_cache += cache_tokens(&lineup.order);
        }
        self.prefill_cache_share = prefill_cache / all_cache.max(1.0);

        let released_weight =
            self.listed_decodes as f32 / neighbourhood.decodes.len().max(1) as f32;
        let has_streams = |node| fit(&node).is_some_and(|it| it.node.load.reported.streams > 0);
        *teams = Teams::new(neighbourhood, &changed, released_weight, has_streams);
        let are_several = groups.are_several();
        for (id, group) in groups.iter_mut() {
            let is_member = |node| fit(&node).is_some_and(|it| it.node.group == id);
            group.ignores_columns = are_several && teams.has_a_column_with_one_stage(is_member);
        }
        for link in links.iter_mut() {
            let has_changed = changed.contains(&link.id.node);
            self.role_changes += u64::from(
                mem::replace(&mut link.node.has_changed_role, has_changed) != has_changed,
            );
        }
    }
}

fn cache_tokens(workers: &[&Link<Worker>]) -> f32 {
    workers.iter().map(|it| it.node.cache_tokens() as f32).sum()
}
