//! Fractions that add up.

use std::fmt;

use serde::{Deserialize, Serialize};

/// So many out of so many. Unlike percentages, shares can be merged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub part: u64,
    pub whole: u64,
}

impl Share {
    pub fn merge(&mut self, other: Self) {
        self.part += other.part;
        self.whole += other.whole;
    }

    pub fn percent(self) -> Option<f64> {
        (self.whole > 0).then(|| 100.0 * self.part as f64 / self.whole as f64)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = self.percent().unwrap_or(0.0);
        write!(formatter, "{} of {} ({percent:.2}%)", self.part, self.whole)
    }
}

impl std::iter::Sum for Share {
    fn sum<I: Iterator<Item = Self>>(shares: I) -> Self {
        let mut sum = Self::default();
        shares.for_each(|share| sum.merge(share));
        sum
    }
}
