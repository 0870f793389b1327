//! Whether a gateway was at its rated load, and then short of CPU. The promises say the rest.

use std::{ops::Range, time::Duration};

use super::Judge;
use crate::chaos::RATED_BUSY;

impl Judge<'_> {
    /// `core_share` of its core was left to it.
    pub(super) fn short_of_cpu(&mut self, during: &Range<Duration>, core_share: f64) {
        let before = self.history.gateway_busy(during.start * 3 / 4..during.start);
        let after = self.history.gateway_busy((during.start + during.end) / 2..during.end);
        let figures = format!(
            "the gateway used {:.0}% of its core, and then {:.0}%, with {:.0}% left to it",
            100.0 * before,
            100.0 * after,
            100.0 * core_share
        );
        let has_hit = before >= 0.9 * RATED_BUSY && (0.8..1.1).contains(&(after / core_share));
        self.require_speed("fault hit", has_hit, figures);
        let good = self.good_among(|it| during.contains(&it.due));
        self.report("good", format!("{good} due in {during:?}"));
    }
}
