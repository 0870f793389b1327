//! How fast a network is.

use std::time::Duration;

use baton_fake::sealed_bytes;
use baton_model::PageLayout;
use baton_transport::wire::HEADER_BYTES;

/// How much of a link's time one burst of modelled pages takes.
const BURST_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    /// Processes take their inputs, and their outputs leave, at the end of a round this long. The
    /// longer it is, the more of them can run at once.
    pub(crate) round: Duration,
    /// One way, between machines.
    pub(crate) latency: Duration,
    /// Up to this much more, on every frame and every timer.
    pub(crate) jitter: Duration,
    /// This much more, one way, between zones.
    pub(crate) zone_delay: Duration,
    /// What one machine can send of pages.
    pub(crate) bytes_per_s: u64,
    /// Pages travel in pieces of this size, cut anywhere.
    pub(crate) segment_bytes: usize,
    /// A sender blocks while its peer has this much unread.
    pub(crate) window_bytes: usize,
    /// Whether there will be any flipped bits.
    pub(crate) is_noisy: bool,
    pub(crate) scale: Scale,
    /// How long a resume waits for a parser.
    pub(crate) resume_parse_time: Duration,
}

/// How much larger pages are modelled than they are. Speeds and buffers are in modelled bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale {
    /// What each page is taken to have beyond its own bytes.
    pub(crate) padding_bytes: usize,
    /// How many bytes each byte of a page's packet stands for.
    pub(crate) weight: f64,
    /// So much may leave a sender, or cross a link, as one event. Sockets hold a few times that.
    pub(crate) burst_bytes: usize,
}

impl Scale {
    pub(crate) const NONE: Self = Self { padding_bytes: 0, weight: 1.0, burst_bytes: 0 };

    /// Pages of that `layout` stand for pages of `modelled_bytes`, on links of about that speed.
    pub(crate) fn new(layout: PageLayout, modelled_bytes: usize, bytes_per_s: u64) -> Self {
        let padding_bytes = modelled_bytes - layout.page_bytes();
        Self {
            padding_bytes,
            weight: 1.0 + padding_bytes as f64 / (HEADER_BYTES + sealed_bytes(layout)) as f64,
            burst_bytes: (bytes_per_s as f64 * BURST_TIME.as_secs_f64()) as usize,
        }
    }

    /// How long that many real bytes of pages take.
    pub(crate) fn time(self, bytes: usize, bytes_per_s: u64) -> Duration {
        Duration::from_nanos((bytes as f64 * self.weight * 1e9 / bytes_per_s as f64) as u64)
    }

    /// The real bytes that fill a buffer of `modelled_bytes`, or of that many bursts if that is more.
    pub(crate) fn buffer(self, modelled_bytes: usize, bursts: usize) -> usize {
        (modelled_bytes.max(bursts * self.burst_bytes) as f64 / self.weight).ceil() as usize
    }
}

impl Conditions {
    /// A data centre: 1 ms there and back on average, and 25 Gbit/s.
    pub(crate) const DATA_CENTRE: Self = Self {
        round: Duration::from_micros(500),
        latency: Duration::from_micros(200),
        jitter: Duration::from_micros(100),
        resume_parse_time: Duration::ZERO,
        zone_delay: Duration::ZERO,
        bytes_per_s: 3_125_000_000,
        segment_bytes: 256 << 10,
        window_bytes: 4 << 20,
        is_noisy: false,
        scale: Scale::NONE,
    };
}

/// The same each way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Speed {
    pub(crate) bytes_per_s: u64,
    pub(crate) delay: Duration,
}
