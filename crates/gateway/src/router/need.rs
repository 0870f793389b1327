//! How many decode nodes this gateway's own streams need.
//!
//! The grid gives each gateway an even share, which suits an even share of the traffic. One that gets
//! more, because others are idle or gone, takes more. Its links then follow its own load, and a fleet
//! that is evenly full opens none.

use std::time::Duration;

use super::Router;
use super::health::decay;

/// It shares each node with another gateway.
const DECODES_PER_FULL_ONE: f32 = 2.0;

const PEAK_HALF_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Need {
    /// How many workers its streams have lately filled.
    peak_load: f32,
    /// What the grid is drawn for.
    decodes: usize,
}

impl Need {
    pub(super) fn decodes(&self) -> usize {
        self.decodes
    }
}

impl Router {
    /// True if the grid must be drawn again.
    pub(super) fn review_need(&mut self, elapsed: Duration) -> bool {
        let own_loads = self.links.iter().map(|link| {
            let load = &link.node.load_with_batch.reported;
            load.decode_share * link.node.attempts.min(load.streams) as f32
                / load.streams.max(1) as f32
        });
        let Need { peak_load, decodes } = &mut self.need;
        *peak_load = own_loads.sum::<f32>().max(*peak_load * decay(elapsed, PEAK_HALF_LIFE));
        let needed = (DECODES_PER_FULL_ONE * *peak_load) as usize;
        let had = self.neighbourhood.decodes.len();
        let is_short = had < self.listed_decodes && needed > had.max(*decodes) * 9 / 8;
        let has_changed = is_short || needed < *decodes / 2;
        if has_changed {
            *decodes = needed;
        }
        has_changed
    }
}
