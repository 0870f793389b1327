//! How well clients were served while a fault or an attack lasted.

use std::{ops::Range, time::Duration};

use super::Judge;
use crate::{
    chaos::{
        attack::{CALLED_OFF, LANDED},
        fault::{FaultKind, Injected},
        scenario::LONG_PROMPT_TOKENS,
    },
    check::{CANCEL_LIMIT, Status, Verdict, promised_first_token},
    fleet::Role,
    record::{Connection, ErrorCode, Fate, Outcome, Record},
    score::{Share, is_good},
};

const BYSTANDER_GOOD_PERCENT: f64 = 95.0;
const GATEWAY_BYTES_MAX: u64 = 1 << 30;

impl<'a> Judge<'a> {
    pub(super) fn records(&self) -> impl Iterator<Item = &'a Record> + Clone + use<'a> {
        self.history.tally.records.iter()
    }

    /// Of a scenario's first fault.
    fn fault_period(&self) -> Range<Duration> {
        self.history.injected.first().map_or(Range::default(), |it| it.during.clone())
    }

    pub(super) fn good_among(&self, is_counted: impl Fn(&Record) -> bool) -> Share {
        let verdicts = self.records().filter(|it| is_counted(it)).filter_map(is_good);
        verdicts.map(|good| Share { part: good.into(), whole: 1 }).sum()
    }

    /// For a figure that has no limit.
    pub(super) fn report(&mut self, name: &str, figures: String) {
        self.verdicts.push(Verdict { name: name.into(), status: Status::Unjudged, figures });
    }

    pub(super) fn effects(&mut self) {
        for injected in &self.history.injected {
            let has_hit = !injected.counts.is_empty() && injected.counts.values().all(|&it| it > 0);
            self.require_hit(has_hit, injected.to_string());
        }
    }

    pub(super) fn good_percent(&mut self, wanted: f64) {
        let during = self.fault_period();
        let good = self.good_among(|it| during.contains(&it.due));
        let earlier = self.good_among(|it| it.due < during.start && it.ended() > during.start);
        let figures = format!(
            "{good} due during the fault; {wanted}% wanted. Of those already open, {earlier}"
        );
        self.require_speed("good", good.percent().is_some_and(|it| it >= wanted), figures);
    }

    pub(super) fn misses_at_most(&mut self, allowed: u64) {
        let since = self.fault_period().start;
        let Share { part, whole } = self.good_among(|it| it.ended() > since);
        let misses = whole - part;
        let figures = format!("{misses} of {whole} requests after the fault; {allowed} allowed");
        self.require_speed("not good", whole > 0 && misses <= allowed, figures);
    }

    /// Between two tokens of any stream, across its connections too, or from its last to its end.
    pub(super) fn pauses_within(&mut self, limit: Option<Duration>) {
        let pauses = self.records().filter_map(|record| {
            let gaps = record.connections.iter().map(|it| it.longest_gap);
            let gap = gaps.max_by_key(|gap| gap.length)?;
            let last = record.connections.iter().rfind(|it| it.tokens > 0)?;
            let ending = (record.ended() - last.last_token, last.last_token, last.position());
            Some(ending.max((gap.length, gap.began, gap.position)))
        });
        let (length, began, position) = pauses.max().unwrap_or_default();
        let figures = format!("{} ms, at {began:.1?} after {position} tokens", length.as_millis());
        match limit {
            Some(limit) => {
                let figures = format!("{figures}; {limit:?} allowed");
                self.require_speed("longest pause", length <= limit, figures);
            }
            None => self.report("longest pause", figures),
        }
    }

    /// Every request that a gateway's death cut off is taken up by another, and not refused.
    pub(super) fn all_resumed(&mut self) {
        let death = self.fault_period().start;
        let was_cut = |it: &&Connection| it.outcome == Outcome::Broken && it.sent < death;
        let cut = self.records().filter_map(|it| Some((it, it.connections.iter().find(was_cut)?)));
        let count = cut.clone().count();
        let longest = cut.clone().map(|(_, connection)| connection.position()).max().unwrap_or(0);
        self.require_hit(count > 0, format!("{count} cut off, after up to {longest} tokens"));
        let lost = cut.filter(|(it, _)| !matches!(it.fate(), Fate::Complete | Fate::EndedEarly));
        let lost = lost.count();
        self.require_speed("all resumed", lost == 0, format!("{lost} refused or failed"));
    }

    /// P5 for every request, and not only at p99.
    pub(super) fn first_tokens_in_time(&mut self) {
        let (mut late, mut longest) = (0, Duration::ZERO);
        for record in self.records() {
            for connection in &record.connections {
                let wait = connection.first_token.unwrap_or(connection.ended) - connection.sent;
                late += u64::from(wait > promised_first_token(record.prompt_tokens));
                longest = longest.max(wait);
            }
        }
        let figures = format!(
            "{late} waited over 5 s for a first token or a refusal; {} ms at most",
            longest.as_millis()
        );
        self.require_speed("answered", late == 0, figures);
    }

    /// A request that waited through the fault may be refused as `unavailable`, and no other may fail.
    /// - api.md: "gets `busy` or `unavailable`"
    pub(super) fn answered_in_time(&mut self) {
        self.first_tokens_in_time();
        let during = self.fault_period();
        self.no_failure_except(|record| {
            record.connections.iter().all(|it| {
                let met_fault = it.sent <= during.end && during.start <= it.ended;
                it.outcome == Outcome::Error(ErrorCode::Unavailable) && it.tokens == 0 && met_fault
            })
        });
    }

    pub(super) fn long_prompts(&mut self) {
        let settled = self.records().filter(|it| it.due >= self.script.duration / 3);
        let admitted = |is_long: bool| -> Share {
            let records = settled.clone().filter(|it| it.conduct.leaves_alone());
            let records = records.filter(|it| (it.prompt_tokens == LONG_PROMPT_TOKENS) == is_long);
            records.map(|it| Share { part: it.first_token().is_some().into(), whole: 1 }).sum()
        };
        let figures =
            format!("{} of 30,000 tokens, and {} others", admitted(true), admitted(false));
        self.report("admitted", figures);
    }

    /// Every request is the bystander's. P2's own verdict covers the rest of the run.
    pub(super) fn bystander(&mut self) {
        let is_attack = |it: &&Injected| matches!(it.kind, FaultKind::Attack { .. });
        for attack in self.history.injected.iter().filter(is_attack) {
            self.require_hit(attack.counts.get(LANDED) > Some(&0), attack.to_string());
            let good = self.good_among(|it| attack.during.contains(&it.due));
            let held = good.percent().is_some_and(|it| it >= BYSTANDER_GOOD_PERCENT);
            let figures = format!("{good} due during the attack; {BYSTANDER_GOOD_PERCENT}% wanted");
            self.require_speed("good", held, figures);
            self.bystanders_cancels(&attack.during);
        }
        if self.history.injected.iter().any(|it| it.counts.contains_key(CALLED_OFF)) {
            return self.require("memory", false, "the gateway was killed at 4 GiB".into());
        }
        let peaks = self.history.logs_of(Role::Gateway).map(|log| log.peak_memory_bytes);
        let peak = peaks.max().unwrap_or(0);
        let figures = format!("{} MiB at the gateway's peak; 1 GiB allowed", peak >> 20);
        self.require("memory", (1..GATEWAY_BYTES_MAX).contains(&peak), figures);
    }

    /// A cancel that is refused, even as busy, has not ended its stream in time.
    fn bystanders_cancels(&mut self, during: &Range<Duration>) {
        let (mut times, mut refused) = (Vec::new(), 0);
        for record in self.records().filter(|it| during.contains(&it.due)) {
            let connections = record.connections.iter();
            times.extend(
                connections.filter_map(|it| Some(it.ended - record.stop_of(it, record.cancel)?)),
            );
            times.extend(record.cancel.map(|cancel| cancel.answered - cancel.sent));
            refused += u64::from(record.cancel.is_some_and(|cancel| cancel.status != Some(200)));
        }
        let late = times.iter().filter(|&&time| time > CANCEL_LIMIT).count();
        let slowest_ms = times.iter().max().map_or(0, Duration::as_millis);
        let figures = format!(
            "{late} of {} cancels and deadlines late, {refused} refused; {slowest_ms} ms at most",
            times.len()
        );
        self.require_speed("cancels", !times.is_empty() && late == 0 && refused == 0, figures);
    }

    pub(super) fn nic_replaced_by(&mut self, limit: Duration) {
        let at = self.history.logs.iter().filter_map(|log| log.nic_replaced_at).min();
        let when = at.map_or("never".into(), |at| format!("by {at:.1?}"));
        let figures = format!("{when}; {limit:.1?} allowed, which is while the attack lasts");
        self.require_speed("NIC replaced", at.is_some_and(|at| at <= limit), figures);
    }
}
