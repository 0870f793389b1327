//! How fast a network is.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    /// Processes take their inputs, and their outputs leave, at the end of a round this long. The
    /// longer it is, the more of them can run at once.
    pub(crate) round: Duration,
    /// One way, between machines.
    pub(crate) latency: Duration,
    /// Up to this much more, on every frame and every timer.
    pub(crate) jitter: Duration,
    /// What one machine can send of pages.
    pub(crate) bytes_per_s: u64,
    /// Pages travel in pieces of this size, cut anywhere.
    pub(crate) segment_bytes: usize,
    /// A sender blocks while its peer has this much unread.
    pub(crate) window_bytes: usize,
    /// Whether there will be any flipped bits.
    pub(crate) is_noisy: bool,
}

impl Conditions {
    /// A data centre: 1 ms there and back on average, and 25 Gbit/s.
    pub(crate) const DATA_CENTRE: Self = Self {
        round: Duration::from_micros(500),
        latency: Duration::from_micros(200),
        jitter: Duration::from_micros(100),
        bytes_per_s: 3_125_000_000,
        segment_bytes: 256 << 10,
        window_bytes: 4 << 20,
        is_noisy: false,
    };
}

/// The same each way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Speed {
    pub(crate) bytes_per_s: u64,
    pub(crate) delay: Duration,
}
