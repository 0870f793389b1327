//! Who works with whom, so that no node's links grow with the whole fleet.
//!
//! Decode nodes form a grid. Its rows belong to gateways, and its columns to prefill nodes. A
//! gateway picks *any* prefill node, so that a prefix finds its cache from everywhere, and then a
//! decode node where that prefill's column crosses its own rows.
//!
//! ```text
//!                  prefill 0, 3, …   prefill 1, 4, …   prefill 2, 5, …
//!  gateways 0, 1   decode 0, 3       decode 1, 4       decode 2, 5
//!  gateways 1, 2   decode 6, 9       decode 7, 10      decode 8, 11
//! ```
//!
//! Every gateway works this out from its own list. If lists differ, a few more links are opened,
//! and nothing else happens. Up to [`DECODES_PER_GATEWAY_MIN`] decode nodes it is a full mesh.

use baton_protocol::{NodeId, Role};

/// Enough that chance does not fill all of one gateway's decode nodes while others have room.
pub const DECODES_PER_GATEWAY_MIN: usize = 48;

/// More would split a step's tokens into more frames. Fewer would strand a dead gateway's row.
const GATEWAYS_PER_DECODE_MIN: usize = 2;

/// What a column holds, unless that would leave a gateway too few choices in it.
const DECODES_PER_COLUMN: usize = 128;
const CHOICES_MIN: usize = 4;

/// The workers that one gateway uses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Neighbourhood {
    /// Each with the index of its column.
    pub prefills: Vec<(NodeId, usize)>,
    pub columns: Vec<Vec<NodeId>>,
}

impl Neighbourhood {
    pub fn of(me: NodeId, members: impl IntoIterator<Item = (NodeId, Role)>) -> Self {
        let mut by_role = [vec![me], Vec::new(), Vec::new()];
        members.into_iter().for_each(|(node, role)| by_role[role as usize].push(node));
        let [gateways, prefills, decodes] = by_role.map(|mut nodes| {
            nodes.sort_unstable();
            nodes.dedup();
            nodes
        });
        let my_row = gateways.partition_point(|&gateway| gateway < me);

        // One row for each gateway. It uses its own and the next few, so load can flow along them.
        let rows = gateways.len();
        let rows_used = (DECODES_PER_GATEWAY_MIN * rows).div_ceil(decodes.len().max(1));
        let rows_used = rows_used.max(GATEWAYS_PER_DECODE_MIN).min(rows);
        let column_count = (decodes.len().div_ceil(DECODES_PER_COLUMN))
            .min(decodes.len() * rows_used / rows / CHOICES_MIN)
            .min(prefills.len())
            .max(1);

        let mut columns = vec![Vec::new(); column_count];
        for (rank, &decode) in decodes.iter().enumerate() {
            let row = rank * rows / decodes.len();
            if (row + rows - my_row) % rows < rows_used {
                columns[rank % column_count].push(decode);
            }
        }
        Self { prefills: prefills.into_iter().zip((0..column_count).cycle()).collect(), columns }
    }

    pub fn decodes(&self) -> impl Iterator<Item = NodeId> {
        self.columns.iter().flatten().copied()
    }

    pub fn workers(&self) -> impl Iterator<Item = NodeId> {
        self.prefills.iter().map(|&(node, _)| node).chain(self.decodes())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn fleet(gateways: u64, prefills: u64, decodes: u64) -> Vec<Neighbourhood> {
        let roles = [(Role::Gateway, gateways), (Role::Prefill, prefills), (Role::Decode, decodes)];
        let roles = roles.into_iter().flat_map(|(role, count)| (0..count).map(move |_| role));
        let members: Vec<_> = (0..).map(NodeId).zip(roles).collect();
        (0..gateways).map(|me| Neighbourhood::of(NodeId(me), members.clone())).collect()
    }

    #[test]
    fn a_small_fleet_is_a_full_mesh() {
        for neighbourhood in fleet(5, 12, 48) {
            assert_eq!((neighbourhood.workers().count(), neighbourhood.columns.len()), (60, 1));
        }
    }

    #[test]
    fn links_stay_bounded_and_even_at_full_size() {
        let mut gateways_of = BTreeMap::<NodeId, usize>::new();
        let mut decodes_of = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for neighbourhood in fleet(64, 500, 2000) {
            assert!(neighbourhood.columns.iter().all(|column| column.len() >= CHOICES_MIN));
            neighbourhood.decodes().for_each(|decode| *gateways_of.entry(decode).or_default() += 1);
            for &(prefill, column) in &neighbourhood.prefills {
                decodes_of.entry(prefill).or_default().extend(&neighbourhood.columns[column]);
            }
        }
        assert_eq!(gateways_of.into_values().collect::<Vec<_>>(), [2; 2000]);
        assert!(decodes_of.values().all(|decodes| decodes.len() <= 134));
    }
}
