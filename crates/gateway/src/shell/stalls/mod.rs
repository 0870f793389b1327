//! Whether a gateway steps aside because it stalls: its machine keeps it waiting, or its tokens queue.
//!
//! One pause spoils every open stream, so the cure is to have few open there. But its load goes to its peers.
//! So it leaves only if they fare far better, and returns as soon as they do not. See journal/a-gateway-that-stalls.md.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

/// A tick that is later than this, or a token that has waited longer, is delayed. The second is well
/// under what gets a request refused, so that a peer's trouble shows before it sheds.
const TICK_DELAY_MAX: Duration = Duration::from_millis(10);
const TOKEN_DELAY_MAX: Duration = Duration::from_millis(50);

/// A gateway stalls when it is delayed for this share of the time, averaged over [`AVERAGED_OVER`].
const STALLING_SHARE: f64 = 0.25;
const AVERAGED_OVER: Duration = Duration::from_secs(1);

/// A peer is calm while it is delayed for under this part of what this gateway is. So of gateways that slow
/// down together, the first finds none.
const CALM_PART: f64 = 0.5;

/// The same for a gateway that has left, of the worst that it has been since.
const STILL_CALM_PART: f64 = 2.0 / 3.0;

/// Stalls come in spells, so one is remembered for this long.
const SPELL: Duration = Duration::from_secs(15);

/// How long a peer's word counts. A large fleet is sampled over that time.
const WORD_LASTS: Duration = Duration::from_secs(2);

/// How long a gateway stays, once it has found too few peers calm, and once it has had to return to them.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
const LEAVE_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Stalls {
    /// The latest time that it has been given.
    now: Duration,
    /// A moving average of the share of the time for which it was delayed.
    share: f64,
    /// No time before this counts again.
    counted_until: Duration,
    spell_ends_at: Duration,
    /// When the last spell in which it left the rotation ends.
    unfit_until: Duration,
    /// The share that each peer has lately given, and when.
    words: FxHashMap<Arc<str>, (Option<u8>, Duration)>,
    stance: Stance,
}

#[derive(Clone, Copy)]
enum Stance {
    /// It is in the rotation, and stays there at least until then.
    Serving {
        until: Duration,
    },
    Aside {
        worst_share: f64,
    },
}

impl Default for Stance {
    fn default() -> Self {
        Self::Serving { until: Duration::ZERO }
    }
}

impl Stalls {
    pub(super) fn note_tick(&mut self, now: Duration, delay: Duration) {
        self.count(now, Some(delay).filter(|&it| it > TICK_DELAY_MAX));
    }

    pub(super) fn note_token_delay(&mut self, now: Duration, delay: Duration) {
        self.count(now, Some(delay).filter(|&it| it > TOKEN_DELAY_MAX));
    }

    /// What it tells its peers. One that has left may be calm only for want of load, so none may count on it.
    pub(super) fn delayed_percent(&self) -> u8 {
        if self.now < self.unfit_until { 100 } else { (100.0 * self.share) as u8 }
    }

    pub(super) fn is_aside(&self) -> bool {
        matches!(self.stance, Stance::Aside { .. })
    }

    /// Whether its peers are to be asked. Only a stall that goes on makes it leave, and never the memory of one.
    pub(super) fn needs_peers(&self) -> bool {
        match self.stance {
            Stance::Serving { until } => self.now >= until && self.share > STALLING_SHARE,
            Stance::Aside { .. } => true,
        }
    }

    /// Decides, on each [percentage](Self::delayed_percent) of one round. A peer has none if it is silent, or
    /// could not serve this gateway's requests.
    pub(super) fn compare(&mut self, round: impl IntoIterator<Item = (Arc<str>, Option<u8>)>) {
        let now = self.now;
        self.words.retain(|_, (_, at)| now < *at + WORD_LASTS);
        self.words.extend(round.into_iter().map(|(peer, percent)| (peer, (percent, now))));
        self.stance = match self.stance {
            Stance::Serving { .. } if !self.needs_peers() => return,
            Stance::Serving { .. } => match self.calm_and_others(CALM_PART * self.share) {
                (0, 0) => return,
                // So at most a third of a fleet leaves, or one of two.
                (calm, others) if calm > 2 * others => Stance::Aside { worst_share: self.share },
                _ => Stance::Serving { until: now + ASK_AGAIN_AFTER },
            },
            Stance::Aside { .. } if now >= self.spell_ends_at => Stance::Serving { until: now },
            Stance::Aside { worst_share } => {
                match self.calm_and_others(STILL_CALM_PART * worst_share) {
                    (0, 0) => Stance::Serving { until: now },
                    (calm, others) if calm > others => {
                        Stance::Aside { worst_share: worst_share.max(self.share) }
                    }
                    // Its leaving may be what has slowed them.
                    _ => Stance::Serving { until: now + LEAVE_AGAIN_AFTER },
                }
            }
        };
        if self.is_aside() {
            self.unfit_until = self.spell_ends_at;
        }
    }

    /// How many peers are delayed for under that share, and how many are not.
    fn calm_and_others(&self, share: f64) -> (usize, usize) {
        let percents = self.words.values().filter_map(|it| it.0);
        let calm = percents.clone().filter(|&it| f64::from(it) < 100.0 * share).count();
        (calm, percents.count() - calm)
    }

    /// Moves on to `now`. It has been delayed for the last part of that time, if any is given.
    fn count(&mut self, now: Duration, delay: Option<Duration>) {
        let kept = |time: Duration| (-time.div_duration_f64(AVERAGED_OVER)).exp();
        self.share *= kept(now - mem::replace(&mut self.now, now));
        let Some(delay) = delay else { return };
        self.share += 1.0 - kept(delay.min(now - mem::replace(&mut self.counted_until, now)));
        if self.share > STALLING_SHARE {
            self.spell_ends_at = now + SPELL;
        }
    }
}

#[cfg(test)]
mod tests;
