//! Tells homes of the IDs that this gateway served before they became homes, or before their link did.
//!
//! So an ID is known for as long as its own gateway lives, whatever happens to the others. There may
//! be millions, and a cancel must not wait behind them, so they go a few at each tick.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::directory::{Call, Shards};
use baton_protocol::{NodeId, RequestKey};

use crate::home::Home;
use crate::output::Output;
use crate::view::View;

const IDS_PER_TICK_MAX: usize = 2048;

#[derive(Clone, Default, Hash)]
pub(crate) struct Handover {
    /// That home is still to be told of the IDs from this key to the end of its shard.
    cursors: BTreeSet<(NodeId, RequestKey)>,
}

impl Handover {
    pub(crate) fn begin(&mut self, home: NodeId, shards: Shards) {
        self.cursors.extend(shards.iter().map(|shard| (home, RequestKey::first_in(shard))));
    }

    /// `own` is this gateway's table, which has every ID that it has served.
    pub(crate) fn tick(&mut self, now: Duration, own: &Home, view: &View, out: &mut Vec<Output>) {
        let (mut budget, mut batches) = (IDS_PER_TICK_MAX, BTreeMap::<_, Vec<_>>::new());
        while budget > 0
            && let Some((home, first)) = self.cursors.pop_first()
        {
            // Its next link begins again.
            if !view.is_up(home) {
                continue;
            }
            let mut ids = own.ended_ids(now, view.me, first);
            for (_, ended) in ids.by_ref().take(budget) {
                budget -= 1;
                if let Some(ended) = ended {
                    batches.entry(home).or_default().push(ended);
                }
            }
            self.cursors.extend(ids.next().map(|(next, _)| (home, next)));
        }
        out.extend(batches.into_iter().map(|(home, ids)| Output::Call(home, Call::Ended(ids))));
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::directory::EndedId;
    use baton_protocol::{BodyDigest, Tenant};

    use super::*;

    #[test]
    fn a_home_is_told_of_each_id_once_and_of_only_so_many_at_a_tick() {
        let (me, home, now) = (NodeId(1), NodeId(2), Duration::ZERO);
        let (mut own, mut view) = (Home::default(), View::new(me));
        own.begin_session(me);
        view.set_gateways([home]);
        view.link_up(home);
        for serial in 0..5000_u128 {
            let (tenant, key) = (Tenant([0; 16]), RequestKey(serial.to_le_bytes()));
            let id = EndedId { tenant, key, body: BodyDigest([0; 16]), lasts: Duration::MAX };
            own.remember_id(now, me, id);
        }
        let mut handover = Handover::default();
        handover.begin(home, Shards::ALL);
        let told = [(); 4].map(|()| {
            let mut out = Vec::new();
            handover.tick(now, &own, &view, &mut out);
            let count = |output: &Output| match output {
                Output::Call(_, Call::Ended(ids)) => ids.len(),
                _ => 0,
            };
            out.iter().map(count).sum::<usize>()
        });
        assert_eq!(told, [2048, 2048, 904, 0]);
    }
}
