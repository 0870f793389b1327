//! A JSON number of any size, as clients read one: an integer exactly, and any other as the nearest double.

use std::cmp::Ordering;

/// It is 0.`digits` times ten to the power of `magnitude`. Equal numbers have equal fields.
#[derive(Clone, Debug, Default, Eq, Hash, PartialEq)]
pub(crate) struct Number {
    /// -1, 0 or 1.
    sign: i8,
    magnitude: i64,
    /// With no zero at either end.
    pub(super) digits: Box<str>,
}

impl Number {
    /// `text` is a number in JSON.
    pub(super) fn read(text: &str) -> Self {
        let double = text.parse::<f64>().ok().filter(|it| it.is_finite());
        match double {
            Some(double) if text.contains(['.', 'e', 'E']) => Self::exactly(&format!("{double:e}")),
            _ => Self::exactly(text),
        }
    }

    fn exactly(text: &str) -> Self {
        let (sign, text) = text.strip_prefix('-').map_or((1, text), |it| (-1, it));
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let padded = [whole, fraction].concat();
        let digits = padded.trim_start_matches('0');
        if digits.is_empty() {
            return Self::default();
        }
        let exponent = i64::from(exponent.parse().unwrap_or(i32::MAX));
        let magnitude = exponent + digits.len() as i64 - fraction.len() as i64;
        Self { sign, magnitude, digits: digits.trim_end_matches('0').into() }
    }

    pub(super) fn is_integer(&self) -> bool {
        self.last_place() >= 0
    }

    /// `None` if the factor has more digits than can be divided by.
    pub(super) fn is_multiple_of(&self, factor: &Self) -> Option<bool> {
        if self.sign == 0 || factor.sign == 0 {
            return Some(self.sign == 0);
        }
        let divisor = factor.digits.parse::<u128>().ok().filter(|&it| it < u128::MAX / 10)?;
        let Ok(zeros) = usize::try_from(self.last_place() - factor.last_place()) else {
            return Some(false);
        };
        // A divisor has fewer twos and fives in it than it has bits, so further zeros change nothing.
        let zeros = std::iter::repeat_n(0, zeros.min(u128::BITS as usize));
        let digits = self.digits.bytes().map(|it| u128::from(it - b'0')).chain(zeros);
        Some(digits.fold(0, |rest, digit| (10 * rest + digit) % divisor) == 0)
    }

    /// The power of ten that its last digit counts.
    fn last_place(&self) -> i64 {
        self.magnitude - self.digits.len() as i64
    }
}

impl From<usize> for Number {
    fn from(count: usize) -> Self {
        Self::exactly(&count.to_string())
    }
}

impl Ord for Number {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_size = (self.magnitude, &self.digits).cmp(&(other.magnitude, &other.digits));
        self.sign.cmp(&other.sign).then(if self.sign < 0 { by_size.reverse() } else { by_size })
    }
}

impl PartialOrd for Number {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
