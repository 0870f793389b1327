//! How many decode nodes this gateway's own streams and prompts need.
//!
//! The grid gives each gateway an even share, which suits an even share of the traffic. One that gets
//! more, because others are idle or gone, takes more. Its links then follow its own load, and a fleet
//! that is evenly full opens none.

use std::f32::consts::LN_2;
use std::time::Duration;

use baton_protocol::{Load, Role};

use super::Router;
use super::health::decay;
use crate::LinkId;

/// It shares each node with another gateway.
const DECODES_PER_FULL_ONE: f32 = 2.0;

/// Refused prompts count too, since long ones are refused well before workers are always busy. They count
/// only up to this share of all, or an overloaded fleet would link every gateway to every worker.
const REFUSED_SHARE_MAX: f32 = 0.5;

const PEAK_HALF_LIFE: Duration = Duration::from_secs(60);
const PASSES_HALF_LIFE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Need {
    /// How many decode nodes its prompts keep busy, as a moving average.
    pass_load: f32,
    /// How many its streams and prompts have lately filled.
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
    /// That worker has taken a prompt, and is to compute so many of its tokens. Prefill nodes do not
    /// count, since every gateway can use them all.
    pub(crate) fn count_pass(&mut self, source: LinkId, tokens: usize) {
        if let Some(link) = self.links.get(source.node).filter(|it| it.member.role == Role::Decode)
        {
            let Load { prompt_token_time, link_token_time, .. } = link.node.load.reported;
            let time = prompt_token_time.max(link_token_time) * tokens as u32;
            self.need.pass_load += LN_2 * time.div_duration_f32(PASSES_HALF_LIFE);
        }
    }

    /// True if the grid must be drawn again.
    pub(super) fn review_need(&mut self, elapsed: Duration) -> bool {
        let own_loads = self.links.iter().map(|link| {
            let load = &link.node.load_with_batch.reported;
            load.decode_share * link.node.attempts.min(load.streams) as f32
                / load.streams.max(1) as f32
        });
        let refused_share = self.overload.interactive.refused_share().min(REFUSED_SHARE_MAX);
        let Need { pass_load, peak_load, decodes } = &mut self.need;
        *pass_load *= decay(elapsed, PASSES_HALF_LIFE);
        let load = own_loads.sum::<f32>() + *pass_load / (1.0 - refused_share);
        *peak_load = load.max(*peak_load * decay(elapsed, PEAK_HALF_LIFE));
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
