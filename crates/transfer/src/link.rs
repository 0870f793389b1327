//! What the sender has measured of this machine's link, and of the paths beyond it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// What seems slow is given little to send, and so cannot show that it has recovered. A measurement
/// fades until it is tried again.
const HALF_LIFE: Duration = Duration::from_secs(4);

/// Two measurements of one link can differ by this much.
const SLOW_PATH_FACTOR: f64 = 2.0;

/// A link that has never been filled takes no time.
#[derive(Default)]
pub struct Link {
    page_seconds: Fading,
    slow_paths: BTreeMap<Arc<str>, Fading>,
    pages_sent: Fading,
}

#[derive(Clone, Copy, Default)]
struct Fading {
    value: f64,
    since: Duration,
}

impl Fading {
    fn at(self, now: Duration) -> f64 {
        self.value * 0.5_f64.powf(now.saturating_sub(self.since).div_duration_f64(HALF_LIFE))
    }
}

impl Link {
    pub fn page_time(&self, now: Duration) -> Duration {
        Duration::from_secs_f64(self.page_seconds.at(now))
    }

    /// How many pages it carries in that time, by the last measurement. None before the first.
    pub fn pages_within(&self, time: Duration) -> Option<usize> {
        let seconds = self.page_seconds.value;
        (seconds > 0.0).then(|| (time.as_secs_f64() / seconds) as usize)
    }

    /// How much of its time has lately gone to pages.
    pub fn utilisation(&self, now: Duration) -> f32 {
        let pages_per_second = self.pages_sent.at(now) * 2_f64.ln() / HALF_LIFE.as_secs_f64();
        (pages_per_second * self.page_seconds.at(now)).min(1.0) as f32
    }

    pub(crate) fn slow_paths(&self, now: Duration) -> impl Iterator<Item = (&Arc<str>, Duration)> {
        self.slow_paths.iter().map(move |(nic, it)| (nic, Duration::from_secs_f64(it.at(now))))
    }

    pub(crate) fn measured(
        &mut self,
        now: Duration,
        nic: Arc<str>,
        path: Duration,
        link: Duration,
    ) {
        let [path, link] = [path, link].map(|it| Fading { value: it.as_secs_f64(), since: now });
        self.page_seconds = link;
        self.slow_paths.insert(nic, path);
        self.slow_paths.retain(|_, path| path.at(now) > SLOW_PATH_FACTOR * link.value);
    }

    pub(crate) fn sent(&mut self, now: Duration, pages: usize) {
        self.pages_sent = Fading { value: self.pages_sent.at(now) + pages as f64, since: now };
    }
}
