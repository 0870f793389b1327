//! What flipped bits may do: drop a link, or fail the seal of the page that they are in.

use std::{ops::Range, time::Duration};

use super::Judge;
use crate::{
    chaos::fault::FaultKind,
    fleet::{Flips, LinkKind, metrics::SEAL_FAILURES},
    record::{Connection, ErrorCode, Outcome},
};

/// A stream may lose one attempt after another, but one that stops for this long has hung.
const SILENCE_MAX: Duration = Duration::from_secs(15);

const UNAVAILABLE_PERCENT_MAX: usize = 1;

impl Judge<'_> {
    /// When bits were being flipped on that kind of link.
    pub(super) fn flipped(&self, kind: LinkKind) -> Option<Range<Duration>> {
        let mut injected = self.history.injected.iter();
        let injected =
            injected.find(|it| matches!(it.kind, FaultKind::FlipBits { link, .. } if link == kind));
        injected.map(|it| it.during.clone())
    }

    pub(super) fn flipped_bits(&mut self) {
        for &(link, Flips { from_dialler, from_listener }) in &self.history.flips {
            let (name, total) = (link.name(), from_dialler + from_listener);
            let figures = format!("{name}: {total} flips, {from_listener} of them on the way back");
            let has_hit = match link {
                // One asks another only for a log that decode cannot give.
                LinkKind::Gateway => continue,
                // It sends only handshakes, and a short run may have none.
                LinkKind::Nic => from_dialler > 0,
                _ => from_dialler > 0 && from_listener > 0,
            };
            self.require("fault hit", has_hit, figures);
        }
        let dropped = self.totals.get("baton_bad_frames_total");
        self.require("flips noticed", dropped > 0.0, format!("{dropped} links dropped"));

        let records = &self.history.tally.records;
        let count_of =
            |code| records.iter().filter(|it| it.failure() == Some(Outcome::Error(code))).count();
        // A stream that has begun outlives its links. Only a request that has had no token may be refused.
        // - promises.md: "a second failure gives `integrity`"
        // - api.md: "gets `busy` or `unavailable`"
        self.no_failure_except(|record| {
            let is_cut_short = |it: &Connection| {
                it.outcome == Outcome::Error(ErrorCode::Unavailable) && it.tokens > 0
            };
            matches!(
                record.failure(),
                Some(Outcome::Error(ErrorCode::Integrity | ErrorCode::Unavailable))
            ) && !record.connections.iter().any(is_cut_short)
        });

        // A page that fails its check is made again, so it takes two failures to end a request.
        let (count, failures) = (count_of(ErrorCode::Integrity), self.totals.get(SEAL_FAILURES));
        let figures = format!("{count} requests, for {failures} failed seals");
        self.require("integrity", 2.0 * count as f64 <= failures, figures);

        let count = count_of(ErrorCode::Unavailable);
        let allowed = records.len() * UNAVAILABLE_PERCENT_MAX / 100;
        self.require(
            "unavailable",
            count <= allowed,
            format!("{count} requests; {allowed} allowed"),
        );

        self.first_tokens_in_time();
        let gaps = records.iter().flat_map(|it| &it.connections).map(|it| it.longest_gap.length);
        let longest = gaps.max().unwrap_or_default();
        let figures = format!("{} ms at most; {SILENCE_MAX:?} allowed", longest.as_millis());
        self.require_speed("silence", longest <= SILENCE_MAX, figures);
    }

    pub(super) fn bad_links(&mut self) {
        // Each count includes those before it.
        let waits = self.history.injected.iter().filter_map(|it| it.counts.get("waits")).max();
        let (waits, flips) = (waits.copied().unwrap_or(0), self.flips_in_pages());
        let figures = format!("{waits} waits for a slow link, {flips} flips in pages");
        self.require_hit(waits > 0 && flips > 0, figures);
    }

    fn flips_in_pages(&self) -> u64 {
        let on_pages = self.history.flips.iter().filter(|(link, _)| *link == LinkKind::Nic);
        on_pages.map(|(_, flips)| flips.from_dialler).sum()
    }

    /// No seal may break before `since`. Then a flip explains two: the drain fence checks no page
    /// number, so a write can spoil another page and leave its own unwritten.
    pub(super) fn seals_of_flipped_pages(&mut self, since: Duration) {
        let flips = self.flips_in_pages();
        let failures = self.totals.get(SEAL_FAILURES);
        let connections = self.history.tally.records.iter().flat_map(|it| &it.connections);
        let early_errors = connections
            .filter(|it| it.outcome == Outcome::Error(ErrorCode::Integrity) && it.ended < since)
            .count();
        let early = self.seal_failures_before(since).max(early_errors as f64);
        let figures = format!("{failures} failures for {flips} flips, {early} before the first");
        self.require("seals", failures <= 2.0 * flips as f64 && early == 0.0, figures);
    }
}
