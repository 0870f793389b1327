//! How many of vLLM's blocks a stream holds, in all of its groups of layers.

use serde::Deserialize;

/// From `python/baton_kv/cuts.py`. The default is that of a model with only full attention.
#[derive(Clone, Copy, Deserialize)]
#[serde(default)]
pub struct Footprint {
    /// The blocks that full attention adds, each time that a stream grows by the largest block.
    pub full: u64,
    /// Likewise for sliding windows, until they have `windows_max`.
    pub windows: u64,
    pub windows_max: u64,
    /// Those of recurrent states and rings, which do not grow.
    pub fixed: u64,
}

impl Default for Footprint {
    fn default() -> Self {
        Self { full: 1, windows: 0, windows_max: 0, fixed: 0 }
    }
}

impl Footprint {
    /// For a stream that is as long as so many of the largest block.
    pub(super) fn blocks(self, length: u64) -> u64 {
        self.fixed + self.full * length + (self.windows * length).min(self.windows_max)
    }
}
