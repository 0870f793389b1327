//! The search for a gateway's rated load.
//!
//! The same traffic costs more CPU in one run than in the next, so a rate that one run found does
//! not hold for another. Instead every trial is the whole scenario. If the gateway is at its rated
//! load when the trouble is due, that run goes on and is judged. If not, it is abandoned there.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};

use super::RATED_BUSY;

/// A little too much load proves more than a little too little.
const ACCEPTED_BUSY: Range<f64> = RATED_BUSY..RATED_BUSY + 0.09;

const TRIALS_MAX: usize = 9;

pub struct Search {
    /// To be tried next, in requests a second.
    pub rate: f64,
    /// How busy the gateway was in each trial that missed.
    misses: Vec<f64>,
}

impl Search {
    pub fn new() -> Self {
        Self { rate: 100.0, misses: Vec::new() }
    }

    /// When a run of this length is measured: just before its trouble, as the judge does.
    pub fn window(duration: Duration) -> Range<Duration> {
        duration / 4..duration / 3
    }

    /// Whether the trial at `rate` goes on. If not, `rate` is corrected.
    pub fn accepts(&mut self, busy: f64) -> Result<bool> {
        eprintln!("{:.0} requests a second keep the gateway {:.0}% busy", self.rate, 100.0 * busy);
        if ACCEPTED_BUSY.contains(&busy) {
            return Ok(true);
        }
        self.misses.push(busy);
        ensure!(
            self.misses.len() < TRIALS_MAX,
            "the gateway's use of CPU does not repeat: use a quieter machine, or give --rated-load"
        );
        // With misses on both sides, what is left is mostly noise, which a full step would chase.
        let aim = ACCEPTED_BUSY.start.midpoint(ACCEPTED_BUSY.end);
        let is_bracketed = self.misses.iter().any(|&miss| (miss < aim) != (busy < aim));
        let gain = if is_bracketed { 0.5 } else { 1.0 };
        self.rate = (self.rate * (aim / busy.max(0.05)).powf(gain)).round();
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_run_goes_on_under_the_rated_load() {
        assert!(!Search::new().accepts(RATED_BUSY - 0.001).unwrap());
        assert!(Search::new().accepts(RATED_BUSY).unwrap());
    }

    /// A gateway's cost grows more slowly than its load.
    #[test]
    fn it_settles_on_slow_and_fast_machines() {
        for rated in [40.0, 150.0, 600.0] {
            let mut search = Search::new();
            while !search.accepts(RATED_BUSY * (search.rate / rated).powf(0.55)).unwrap() {}
        }
    }

    #[test]
    fn it_gives_up_if_the_load_makes_no_difference() {
        let mut search = Search::new();
        assert!((0..TRIALS_MAX).any(|_| search.accepts(0.9).is_err()));
    }
}
