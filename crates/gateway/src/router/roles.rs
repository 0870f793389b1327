//! Which workers decode, and which prefill.
//!
//! A step costs a machine about the same with one stream as with a hundred, so every machine that
//! decodes at all gives up two fifths of its time. The fewer decode, the more time is left for
//! prompts, and the slower tokens come. So streams are packed only while prompts are queueing.
//!
//! Workers stand in one order, and the first few decode. There is no forecast and no agreement: a
//! stream moves in a step's time, and gateways that hear the same reports draw the same line.

use std::time::Duration;

use super::health::decay;

/// The decoding workers' load, as a share of what they can take, above which one more joins them. One
/// leaves only if the rest would stay under the second.
const FULL: f32 = 0.97;
const FULL_AFTER_RELEASE: f32 = 0.92;

/// For a release, the load counts at its recent peak, so that a lull in a burst moves no stream.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);

/// A worker needs about this long to hand its streams over, and to show what that has gained.
const RELEASE_INTERVAL: Duration = Duration::from_millis(300);

/// With no queue for this long, one worker goes back to the role that it was started with.
const CALM: Duration = Duration::from_secs(10);

/// What the workers that can do either stage have reported.
pub(super) struct Census {
    pub(super) workers: usize,
    pub(super) started_as_decode: usize,
    /// How many workers their streams would fill.
    pub(super) decode_load: f32,
    pub(super) are_prompts_queueing: bool,
}

#[derive(Default)]
pub(super) struct Roles {
    /// How many more decode than were started to. It stays the same when one comes or goes.
    shift: isize,
    peak_load: f32,
    changed_at: Duration,
    queued_at: Option<Duration>,
}

impl Roles {
    /// Prompts have queued lately, or would but for a change of roles.
    pub(super) fn is_prefill_short(&self, now: Duration) -> bool {
        self.shift != 0 || self.queued_at.is_some_and(|at| now - at < 6 * CALM)
    }

    /// Returns how many should decode.
    pub(super) fn review(&mut self, now: Duration, elapsed: Duration, census: &Census) -> usize {
        self.peak_load = census.decode_load.max(self.peak_load * decay(elapsed, PEAK_HALF_LIFE));
        if census.are_prompts_queueing {
            self.queued_at = Some(now);
        }
        let before = census.started_as_decode.saturating_add_signed(self.shift);
        let can_spare_one = self.peak_load <= FULL_AFTER_RELEASE * (before as f32 - 1.0);
        let is_calm = now - self.queued_at.unwrap_or_default().max(self.changed_at) >= CALM;
        let is_wanted = if census.are_prompts_queueing {
            now - self.changed_at >= RELEASE_INTERVAL
        } else {
            is_calm && self.shift > 0
        };
        let wanted = if can_spare_one && is_wanted {
            before - 1
        } else {
            before + usize::from(is_calm && self.shift < 0)
        };
        let needed = (census.decode_load / FULL).ceil() as usize;
        if wanted.max(needed) != before {
            let decoding = wanted.max(needed).min(census.workers.saturating_sub(1));
            self.shift = decoding as isize - census.started_as_decode as isize;
            self.changed_at = now;
        }
        // Each stage keeps a worker, however few are left.
        let decoding = census.started_as_decode.saturating_add_signed(self.shift);
        if census.workers < 2 {
            census.started_as_decode
        } else {
            decoding.clamp(1, census.workers - 1)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of ten workers, eight of them started as decode, how many decode after that many seconds.
    fn after(
        roles: &mut Roles,
        now: &mut Duration,
        seconds: u32,
        decode_load: f32,
        are_prompts_queueing: bool,
    ) -> usize {
        let (census, step) = (
            Census { workers: 10, started_as_decode: 8, decode_load, are_prompts_queueing },
            Duration::from_millis(100),
        );
        let review = |_| {
            *now += step;
            roles.review(*now, step, &census)
        };
        (0..10 * seconds).map(review).last().expect("some time passed")
    }

    #[test]
    fn streams_are_packed_only_while_prompts_queue_and_only_as_far_as_they_fit() {
        let (roles, now) = (&mut Roles::default(), &mut Duration::from_secs(0));
        assert_eq!(after(roles, now, 60, 3.0, false), 8);
        assert_eq!(after(roles, now, 2, 3.0, true), 4);
        assert_eq!(after(roles, now, 1, 5.5, true), 6);
        assert_eq!(after(roles, now, 60, 3.0, false), 8);
    }

    #[test]
    fn a_prefill_worker_decodes_while_it_is_needed_but_the_last_never_does() {
        let (roles, now) = (&mut Roles::default(), &mut Duration::from_secs(0));
        assert_eq!(after(roles, now, 1, 20.0, false), 9);
        assert_eq!(after(roles, now, 60, 3.0, false), 8);
    }
}
