//! A drain is not a death: a gateway leaves only once what it remembers is with gateways that stay.
//!
//! Each shard goes to the homes that it would have among those that answer. One that is leaving too
//! says so, and the next takes its place. Heirs may be lost after they have answered and before the
//! goodbye, so the cancels go to the workers too. So do the ended IDs, unless there are two heirs.

use std::collections::BTreeMap;

use baton_protocol::directory::Shards;
use baton_protocol::{Life, NodeId};

use crate::view::{View, homes_among};

#[derive(Clone, Default, Hash)]
pub(crate) struct Heirs(BTreeMap<NodeId, Heir>);

/// What has passed on the current link.
#[derive(Clone, Copy, Default, Hash)]
struct Heir {
    life: Life,
    offered: Shards,
    taken: Shards,
    is_leaving: bool,
}

impl Heirs {
    /// Returns the shards that are newly offered to each.
    pub(crate) fn choose(&mut self, view: &View) -> BTreeMap<NodeId, Shards> {
        let staying = Vec::from_iter(self.staying(view).filter(|&node| view.is_up(node)));
        let mut offers = BTreeMap::<_, Shards>::new();
        for shard in Shards::ALL.iter() {
            for node in homes_among(&staying, shard) {
                let heir = self.0.entry(node).or_default();
                if !heir.offered.contains(shard) {
                    heir.offered.insert(shard);
                    offers.entry(node).or_default().insert(shard);
                }
            }
        }
        offers
    }

    pub(crate) fn offered_to(&self, node: NodeId) -> Option<Shards> {
        self.0.get(&node).map(|heir| heir.offered)
    }

    /// `taken` is None if it is leaving too.
    pub(crate) fn note_answer(&mut self, node: NodeId, taken: Option<Shards>) {
        if let Some(heir) = self.0.get_mut(&node) {
            (heir.taken, heir.is_leaving) = (taken.unwrap_or_default(), taken.is_none());
        }
    }

    /// Another life has nothing of what the last one took, though its link may be half open.
    pub(crate) fn note_life(&mut self, node: NodeId, life: Life) {
        let heir = self.0.entry(node).or_default();
        if heir.life != life {
            *heir = Heir { life, ..Heir::default() };
        }
    }

    /// One whose link is down may restart, with nothing, and stay.
    pub(crate) fn retain(&mut self, view: &View) {
        self.0.retain(|&node, _| view.is_up(node));
    }

    /// Whether all that can be reached have taken their shards. If none can, one that is silent or
    /// not yet known may be serving, and is waited for.
    pub(crate) fn have_everything(&self, view: &View) -> bool {
        let has_taken = |node| self.0.get(&node).is_none_or(|it| it.taken == it.offered);
        let mut reached = self.staying(view).filter(|&node| view.is_up(node)).peekable();
        match reached.peek() {
            Some(_) => reached.all(has_taken),
            None => view.is_complete() && self.are_none(view),
        }
    }

    pub(crate) fn are_none(&self, view: &View) -> bool {
        self.staying(view).next().is_none()
    }

    pub(crate) fn are_one(&self, view: &View) -> bool {
        self.staying(view).filter(|&node| view.is_up(node)).count() == 1
    }

    fn staying(&self, view: &View) -> impl Iterator<Item = NodeId> {
        view.others().filter(|node| self.0.get(node).is_none_or(|heir| !heir.is_leaving))
    }
}
