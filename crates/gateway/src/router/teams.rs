//! The neighbours, by the stage that each is doing now.

use baton_cluster::topology::Neighbourhood;
use baton_protocol::NodeId;

#[derive(Default)]
pub(super) struct Teams {
    /// Each with the column that it sends to. One that was started as decode may send to any.
    pub(super) prefilling: Vec<(NodeId, Option<usize>)>,
    /// By column.
    pub(super) decoding: Vec<Vec<NodeId>>,
}

impl Teams {
    /// The workers that can change stage, in the order in which they decode: those that were started
    /// to, one from each column in turn, and then the others. Returns also how many the first are.
    ///
    /// In a grid every gateway calls every prefill node, so streams there would have no bound on
    /// their links. They are left out unless `is_full_mesh`.
    pub(super) fn order(
        neighbourhood: &Neighbourhood,
        is_full_mesh: bool,
        is_elastic: impl Fn(NodeId) -> bool,
    ) -> (Vec<NodeId>, usize) {
        let places = neighbourhood
            .columns
            .iter()
            .flat_map(|column| column.iter().copied().filter(|&node| is_elastic(node)).enumerate());
        let mut places: Vec<(usize, NodeId)> = places.collect();
        places.sort_unstable();
        let prefills = neighbourhood.prefills.iter().map(|&(node, _)| node);
        let prefills = prefills.filter(|&node| is_full_mesh && is_elastic(node));
        (places.iter().map(|&(_, node)| node).chain(prefills).collect(), places.len())
    }

    /// Everyone does the stage that it was started for, but for those that have `changed`.
    pub(super) fn new(neighbourhood: &Neighbourhood, changed: &[NodeId]) -> Self {
        let Neighbourhood { prefills, columns } = neighbourhood;
        let stay = |column: &Vec<NodeId>| {
            column.iter().copied().filter(|it| !changed.contains(it)).collect()
        };
        let released = neighbourhood.decodes().filter(|node| changed.contains(node));
        let mut teams = Self {
            prefilling: released.map(|node| (node, None)).collect(),
            decoding: columns.iter().map(stay).collect(),
        };
        for &(node, column) in prefills {
            if changed.contains(&node) {
                teams.decoding[column].push(node);
            } else {
                teams.prefilling.push((node, Some(column)));
            }
        }
        teams
    }
}
