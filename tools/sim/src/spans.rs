//! A set of stretches of time.

use std::ops::Range;
use std::time::Duration;

/// They are in order, and apart.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spans(Vec<Range<Duration>>);

impl Spans {
    pub(crate) fn iter(&self) -> impl Iterator<Item = Range<Duration>> {
        self.0.iter().cloned()
    }

    /// Those that touch that time.
    pub(crate) fn meeting(&self, time: &Range<Duration>) -> impl Iterator<Item = Range<Duration>> {
        self.iter().filter(|it| it.start <= time.end && time.start <= it.end)
    }

    pub(crate) fn meet(&self, time: &Range<Duration>) -> bool {
        self.meeting(time).next().is_some()
    }

    /// What is left of that time without them.
    pub(crate) fn gaps(&self, time: &Range<Duration>) -> Vec<Range<Duration>> {
        let starts = [time.start].into_iter().chain(self.meeting(time).map(|it| it.end));
        let ends = self.meeting(time).map(|it| it.start).chain([time.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect()
    }

    /// The end of the first stretch of that length, from `start` on, that none of them touches.
    pub(crate) fn after_a_gap(&self, start: Duration, length: Duration) -> Duration {
        let gaps = self.gaps(&(start..Duration::MAX));
        let first = gaps.into_iter().find(|it| it.end - it.start >= length);
        first.map_or(Duration::MAX, |it| it.start + length)
    }
}

impl FromIterator<Range<Duration>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<Duration>>>(spans: I) -> Self {
        let mut spans = Vec::from_iter(spans);
        spans.sort_by_key(|it| it.start);
        spans.dedup_by(|later, earlier| {
            let is_joined = later.start <= earlier.end;
            earlier.end = if is_joined { earlier.end.max(later.end) } else { earlier.end };
            is_joined
        });
        Self(spans)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_that_overlap_are_one_and_leave_gaps_between_the_rest() {
        let seconds = |it: Range<u64>| Duration::from_secs(it.start)..Duration::from_secs(it.end);
        let spans = Spans::from_iter([6..9, 2..4, 3..5, 7..8].map(seconds));
        assert_eq!(spans.gaps(&seconds(0..10)), [0..2, 5..6, 9..10].map(seconds));
        assert_eq!(spans.gaps(&seconds(3..7)), [seconds(5..6)]);
        let Range { start, end } = seconds(1..2);
        assert_eq!(spans.after_a_gap(start, end), Duration::from_secs(11));
    }
}
