//! How many cancels one tenant may have on their way to the table.
//!
//! Cancels go before other commands, so a flood of them must be held back here. Their wait is kept far
//! shorter than that of opens, since another tenant's cancel may need two commits.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::Tenant;
use baton_protocol::table::Command;

const WINDOW_MIN: usize = 32;
const WINDOW_MAX: usize = 512;

/// A burst may go past that, as in TCP's slow start. Its window at most doubles with each round trip, up to
/// what would give this wait even if the whole of the last had been for the table's queue.
const BURST_WAIT: Duration = Duration::from_millis(50);
const BURST_WINDOW_MAX: usize = 4 * WINDOW_MAX;

/// Cancels that have been pending for longer are a flood. The next burst needs a rest of this long too.
const BURST_TIME_MAX: Duration = Duration::from_millis(100);

/// The window grows while outcomes come sooner. At twice this, it is cut to give this wait.
const WAIT_WANTED: Duration = Duration::from_millis(20);

/// With fewer cancels of one tenant pending, a long wait is not blamed on them.
const BLAMED_FROM_PENDING: usize = 128;

#[derive(Clone, Debug)]
pub(super) struct CancelWindow {
    window: usize,
    burst_window: usize,
    /// From the first outcome that found the window full to the latest, with no rest between them.
    full: Option<Range<Duration>>,
    /// None is zero.
    pending: BTreeMap<Tenant, usize>,
}

impl CancelWindow {
    pub(super) fn new() -> Self {
        Self { window: WINDOW_MAX, burst_window: 0, full: None, pending: BTreeMap::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(super) fn has_room(&self, tenant: Tenant) -> bool {
        self.pending.get(&tenant).is_none_or(|&it| it < self.window.max(self.burst_window))
    }

    /// Whether the tenant has so few on their way that asking twice delays nobody.
    pub(super) fn has_few(&self, tenant: Tenant) -> bool {
        self.pending.get(&tenant).is_none_or(|&it| it < WINDOW_MIN)
    }

    pub(super) fn note_submitted(&mut self, command: &Command) {
        if let Command::Cancel { id, .. } = command {
            *self.pending.entry(id.tenant).or_default() += 1;
        }
    }

    /// These have had their outcomes, the last of them after `wait`.
    pub(super) fn observe<'a>(
        &mut self,
        now: Duration,
        answered: impl Iterator<Item = &'a Command>,
        wait: Duration,
    ) {
        let (mut most, mut count) = (0, 0_usize);
        for command in answered {
            count += 1;
            if let Command::Cancel { id, .. } = command
                && let Some(pending) = self.pending.remove(&id.tenant)
            {
                most = most.max(pending);
                self.pending.extend((pending > 1).then_some((id.tenant, pending - 1)));
            }
        }
        self.observe_burst(now, most, wait);
        if wait < WAIT_WANTED || most == 0 {
            self.window = WINDOW_MAX.min(self.window + count.div_ceil(8));
        } else if wait > 2 * WAIT_WANTED && most >= self.window.min(BLAMED_FROM_PENDING) {
            self.window =
                WINDOW_MIN.max((most as f32 * WAIT_WANTED.div_duration_f32(wait)) as usize);
        }
    }

    fn observe_burst(&mut self, now: Duration, pending: usize, wait: Duration) {
        self.full.take_if(|it| now > it.end + BURST_TIME_MAX);
        if pending >= self.window {
            self.full.get_or_insert(now..now).end = now;
        }
        let is_burst = self.full.as_ref().is_some_and(|it| now < it.start + BURST_TIME_MAX);
        let growth = BURST_WAIT.div_duration_f32(wait).min(2.0);
        self.burst_window =
            if is_burst { BURST_WINDOW_MAX.min((pending as f32 * growth) as usize) } else { 0 };
    }
}
