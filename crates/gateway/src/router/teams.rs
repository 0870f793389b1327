//! The neighbours, by the stage that each is doing now.

use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use baton_cluster::topology::Neighbourhood;
use baton_protocol::{NodeId, Zone};

use super::affinity::Affinity;
use crate::hash::{mix, scale};

/// A request ranks the prefilling workers of one shard, so that its cost does not grow with the fleet.
const PREFILLS_PER_SHARD_MAX: usize = 96;

/// If too few of those can be reached, it goes on to the next shard.
const SHARDS_TRIED_MAX: usize = 4;

/// With the column that it sends to. One that was started as decode may send to any in its zone.
type Prefiller = (NodeId, Option<usize>);

#[derive(Default)]
pub(super) struct Teams {
    /// In the order of their shards.
    pub(super) prefilling: Vec<Prefiller>,
    shards: usize,
    /// Every gateway sends prompts to a prefill node, and only a few to a released decode node. So each
    /// of those few must send it that many times as much.
    released_weight: f32,
    /// By column.
    pub(super) decoding: Vec<Vec<NodeId>>,
    /// Of each column, in order.
    zones: Vec<Option<Zone>>,
}

impl Teams {
    /// Everyone does the stage that it was started for, unless it `has_changed`. A prefill node that
    /// decodes in other gateways' rows is in neither team.
    pub(super) fn new(
        neighbourhood: &Neighbourhood,
        released_weight: f32,
        has_changed: impl Fn(NodeId) -> bool,
    ) -> Self {
        let Neighbourhood { prefills, own_prefills, columns, decodes, zones, .. } = neighbourhood;
        let stay =
            |column: &Vec<NodeId>| column.iter().copied().filter(|&it| !has_changed(it)).collect();
        let released = decodes.iter().copied().filter(|&node| has_changed(node));
        let mut teams = Self {
            prefilling: released.map(|node| (node, None)).collect(),
            released_weight,
            // A power of two, so that it seldom changes, and then each shard only splits.
            shards: prefills.len().div_ceil(PREFILLS_PER_SHARD_MAX).next_power_of_two(),
            decoding: columns.iter().map(stay).collect(),
            zones: zones.clone(),
        };
        for &(node, column) in prefills {
            if !has_changed(node) {
                teams.prefilling.push((node, Some(column)));
            } else if own_prefills.contains(&node) {
                teams.decoding[column].push(node);
            }
        }
        teams.prefilling.sort_by_key(|&(node, _)| shard_of(node, teams.shards));
        teams
    }

    /// The column that a worker sends to, if it is bound to one.
    pub(super) fn column_of(&self, node: NodeId) -> Option<usize> {
        self.shard(shard_of(node, self.shards)).iter().find(|it| it.0 == node)?.1
    }

    pub(super) fn columns_in(&self, zone: &Option<Zone>) -> Range<usize> {
        self.zones.partition_point(|it| it < zone)..self.zones.partition_point(|it| it <= zone)
    }

    /// Counting only those workers.
    pub(super) fn has_a_column_with_one_stage(&self, is_counted: impl Fn(NodeId) -> bool) -> bool {
        let prefilling = self.prefilling.iter().filter(|it| is_counted(it.0));
        let sent_to = BTreeSet::from_iter(prefilling.filter_map(|it| it.1));
        let decodes = |team: &Vec<NodeId>| team.iter().any(|&it| is_counted(it));
        self.decoding.iter().enumerate().any(|(it, team)| decodes(team) != sent_to.contains(&it))
    }

    pub(super) fn has_several_zones(&self) -> bool {
        self.zones.first() != self.zones.last()
    }

    fn shard(&self, shard: usize) -> &[Prefiller] {
        let start =
            |shard| self.prefilling.partition_point(|it| shard_of(it.0, self.shards) < shard);
        &self.prefilling[start(shard)..start(shard + 1)]
    }

    fn rank(&self, affinity: Affinity, (node, column): Prefiller) -> u64 {
        match column {
            None if self.released_weight > 1.0 => {
                affinity.weighted_rank(node, self.released_weight)
            }
            _ => affinity.rank(node),
        }
    }

    /// The workers of a prompt's shards, in the order in which that prompt prefers them.
    pub(super) fn ranked(&self, affinity: Affinity) -> impl Iterator<Item = Prefiller> {
        self.shards_for(affinity).flat_map(move |shard| {
            let ranks = shard.iter().map(|&it| (self.rank(affinity, it), it));
            let mut ranks = BinaryHeap::from_iter(ranks);
            std::iter::from_fn(move || Some(ranks.pop()?.1))
        })
    }

    /// The shards that a prompt may use, its own first. That one is drawn in proportion to its size,
    /// so every worker gets an equal share.
    pub(super) fn shards_for(&self, affinity: Affinity) -> impl Iterator<Item = &[Prefiller]> {
        let Self { prefilling, shards, .. } = self;
        let drawn = prefilling.get(affinity.place(prefilling.len()));
        let first = drawn.map_or(0, |&(node, _)| shard_of(node, *shards));
        let in_turn = (first..*shards).chain(0..first).take(SHARDS_TRIED_MAX);
        in_turn.map(|shard| self.shard(shard))
    }
}

/// By a hash that has nothing to do with the grid's columns, rows or hubs. So a shard reaches every
/// column, and has its part of this gateway's released workers.
fn shard_of(node: NodeId, shards: usize) -> usize {
    scale(mix(!node.0), shards)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// For each of many prompts.
    fn first_choices(prefills: u64) -> Vec<NodeId> {
        let prefills = (1..=prefills).map(|number| (NodeId(mix(number)), 0)).collect();
        let teams =
            Teams::new(&Neighbourhood { prefills, ..Neighbourhood::default() }, 1.0, |_| false);
        let first_choice = |prompt: u64| {
            let affinity = Affinity::Prefix(mix(!prompt));
            let shard = teams.shards_for(affinity).next().unwrap();
            assert!(shard.len() <= 3 * PREFILLS_PER_SHARD_MAX / 2);
            shard.iter().map(|it| it.0).max_by_key(|&node| affinity.rank(node)).unwrap()
        };
        (0..200_000).map(first_choice).collect()
    }

    #[test]
    fn released_workers_get_their_share_though_a_rows_ids_end_alike() {
        let prefills = (1..=864).map(|number| (NodeId(mix(number)), 0)).collect();
        let decodes = Vec::from_iter((1..=48).map(|number| NodeId(mix(!number) << 8)));
        let neighbourhood = Neighbourhood { prefills, decodes, ..Neighbourhood::default() };
        let teams = Teams::new(&neighbourhood, 36.0, |it| neighbourhood.decodes.contains(&it));
        let first_choices =
            (0..3000).filter_map(|it| teams.ranked(Affinity::Prefix(mix(it))).next());
        let to_released = first_choices.filter(|(_, column)| column.is_none()).count();
        // They stand for two thirds of the fleet's prefilling workers.
        assert!(to_released > 1500, "{to_released} of 3000");
    }

    #[test]
    fn prompts_spread_evenly_and_most_keep_their_worker_when_a_host_is_lost() {
        let (before, after) = (first_choices(500), first_choices(480));
        let mut shares = BTreeMap::<NodeId, usize>::new();
        before.iter().for_each(|&node| *shares.entry(node).or_default() += 1);
        assert!(shares.len() == 500 && shares.values().all(|share| (320..480).contains(share)));
        let moved = before.iter().zip(&after).filter(|(before, after)| before != after).count();
        println!("{moved} of {} moved", before.len());
        assert!(moved < before.len() / 10);
    }
}
