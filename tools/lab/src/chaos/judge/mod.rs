//! From a run's history to its verdicts. Here is what every scenario must show: the five promises,
//! and that the fleet came through whole. What only some must show is in `expect.rs`.

mod expect;
mod flips;
mod pause;
mod service;
mod short_of_cpu;
mod shortage;
mod surge;
mod zones;

use std::time::Duration;

use super::{
    Args, History,
    fault::{FaultKind, Stop, Victim},
    script::Script,
    table::TableFault,
    watch::{Leftovers, Log, Sample},
};
use crate::{
    check::{Checker, Outage, Reclaim, Status, Verdict},
    fleet::{
        LinkKind, Metrics, Role,
        metrics::{NIC_RESTARTS, SEAL_FAILURES},
    },
    record::{Cancel, Record},
};

/// For a gateway that has been thawed or replaced to get back in touch with the ID table.
/// - promises.md: "Within 10 s after an overload or a fault, the fleet is itself again"
const REUNION: Duration = Duration::from_secs(1);

pub(super) struct Judge<'a> {
    pub args: &'a Args,
    script: &'a Script,
    pub history: &'a History,
    /// Of every node, over all its lives.
    pub totals: Metrics,
    pub checker: Checker,
    pub verdicts: Vec<Verdict>,
    /// The names of the verdicts that a slow machine could break.
    pub of_speed: Vec<String>,
}

impl<'a> Judge<'a> {
    /// Comes to every verdict.
    pub fn new(args: &'a Args, script: &'a Script, history: &'a History) -> Self {
        let mut totals = Metrics::default();
        history.logs.iter().for_each(|log| totals.merge(&log.totals));
        let mut checker = Checker::excusing(outages(history).collect());
        history.tally.records.iter().for_each(|record| checker.add(record));
        checker.set_aside(&history.void_seconds);

        let mut judge = Self {
            args,
            script,
            history,
            totals,
            checker,
            verdicts: Vec::new(),
            of_speed: Vec::new(),
        };
        judge.promises();
        judge.cancels_heard();
        judge.seals();
        judge.nothing_held();
        judge.no_crash();
        judge.no_nic_lost();
        script.expects.iter().for_each(|expect| judge.expectation(expect));
        judge
    }

    fn require(&mut self, name: &str, held: bool, figures: String) {
        self.verdicts.push(Verdict { name: name.into(), status: Status::of(held), figures });
    }

    /// For what a slow machine could break with no fault of Baton's.
    fn require_speed(&mut self, name: &str, held: bool, figures: String) {
        self.of_speed.push(name.into());
        let status = if self.args.untimed { Status::Unjudged } else { Status::of(held) };
        self.verdicts.push(Verdict { name: name.into(), status, figures });
    }

    fn promises(&mut self) {
        let after = self.slowest_reclaim();
        self.checker.reclaim =
            Some(Reclaim { pages_left: self.history.leftovers.quarantined, after });
        let [p1, mut p2, p3, p4, mut p5] = self.checker.verdicts();
        self.of_speed.extend([p2.name.clone(), p5.name.clone()]);
        if self.args.untimed {
            p2.status = Status::Unjudged;
            p5.status = Status::Unjudged;
        }
        self.verdicts.extend([p1, p2, p3, p4, p5]);
        let limit = self.args.fence.reclaim_limit();
        let figures = format!("within {} ms of healing; {limit:?} allowed", after.as_millis());
        self.require_speed("pages back", after <= limit, figures);
    }

    /// Over every moment at which all faults had healed, the longest that a page then in
    /// quarantine stayed there. It is an upper bound, as nodes are sampled every 100 ms.
    fn slowest_reclaim(&self) -> Duration {
        let faults = || self.history.injected.iter().map(|injected| &injected.during);
        let mut slowest = Duration::ZERO;
        for healed in faults().map(|during| during.end) {
            let next_fault = faults().filter(|it| it.end > healed).map(|it| it.start).min();
            let is_calm = |sample: &&Sample| next_fault.is_none_or(|next| sample.at < next);
            for log in self.history.worker_logs() {
                let later = log.samples.iter().filter(|it| it.at >= healed).take_while(is_calm);
                for sample in later {
                    slowest = slowest.max(sample.at - healed);
                    if sample.quarantined_since.is_none_or(|since| since > healed) {
                        break;
                    }
                }
            }
        }
        slowest
    }

    /// P2 times a stream only after a 200, so a cancel must not get out of it with another answer.
    /// A 503 or a broken connection needs a fault at a gateway that it needed, or at the ID table.
    /// - promises.md: "It gets 503 only if the table does not answer or is new"
    /// - promises.md: "under 0.2 s of refusals"
    fn cancels_heard(&mut self) {
        let has_a_cause = |record: &Record, cancel: Cancel| {
            let is_needed = |it: &Outage| {
                it.gateway == cancel.gateway
                    || record.connections.iter().any(|holder| holder.gateway == it.gateway)
            };
            let faults = outages(self.history).filter(is_needed).map(|it| it.during);
            let faults = faults.chain(self.flipped(LinkKind::Table));
            let faults =
                faults.chain(self.history.injected.iter().filter_map(|it| match it.kind {
                    // Another replica soon leads.
                    FaultKind::Table(TableFault::HangLeadersDisk { .. }) => {
                        Some(it.during.start..it.during.start)
                    }
                    FaultKind::Table(_) => Some(it.during.clone()),
                    _ => None,
                }));
            let zones = self.history.injected.iter().filter(|it| !it.zone.is_empty());
            let elections = zones.map(|it| it.during.start..it.during.start + zones::ELECTION);
            let mut causes = faults.map(|it| it.start..it.end + REUNION).chain(elections);
            causes.any(|it| it.start <= cancel.answered && cancel.sent <= it.end)
        };
        let cancels = || self.records().filter_map(|record| Some((record, record.cancel?)));
        let wrong = cancels().filter(|(_, it)| it.has_wrong_status()).count();
        let unheard = || cancels().filter(|(_, it)| matches!(it.status, None | Some(503)));
        let unexplained = unheard().filter(|&(record, it)| !has_a_cause(record, it)).count();
        let figures = format!(
            "{} unheard, {unexplained} of them with no cause; {wrong} with a wrong status",
            unheard().count()
        );
        self.require(
            "cancels heard",
            wrong == 0 && (self.args.untimed || unexplained == 0),
            figures,
        );
    }

    fn seals(&mut self) {
        if let Some(during) = self.flipped(LinkKind::Nic) {
            return self.seals_of_flipped_pages(during.start);
        }
        let failures = self.totals.get(SEAL_FAILURES);
        let tampering = self.history.injected.iter().find(|it| {
            matches!(it.kind, FaultKind::Corrupt { .. } | FaultKind::FlipCachedBit { .. })
        });
        if let Some(tampering) = tampering {
            self.require_hit(failures > 0.0, format!("{tampering}; {failures} seals failed"));
            let early = self.seal_failures_before(tampering.during.start);
            return self.require(
                "seals",
                early == 0.0,
                format!("{early} failures before the fault"),
            );
        }
        let sound = failures == 0.0 && self.checker.integrity_errors == 0;
        self.require("seals", sound, format!("{failures} failures"));
    }

    /// The most at any worker. Unlike an `integrity` error, this shows a failure that was healed.
    fn seal_failures_before(&self, time: Duration) -> f64 {
        let samples = self.history.worker_logs().flat_map(|log| &log.samples);
        samples.filter(|it| it.at < time).map(|it| it.seal_failures).fold(0.0, f64::max)
    }

    fn nothing_held(&mut self) {
        let leftovers = &self.history.leftovers;
        let Leftovers { receiving, live, quarantined, requests, after } = leftovers;
        let in_time = self.args.untimed || *after <= self.args.fence.reclaim_limit();
        let figures = format!(
            "{receiving} pages receiving, {live} live, {quarantined} quarantined \
             and {requests} requests open, {} ms after the load",
            after.as_millis()
        );
        self.require("nothing held", leftovers.is_none() && in_time, figures);
    }

    fn no_crash(&mut self) {
        let kills = |log: &Log| {
            let killed = self.history.injected.iter().filter(|injected| match injected.kind {
                FaultKind::Stop { victim: Victim::Nic(_), .. } => false,
                FaultKind::Stop { victim, how: Stop::Kill, .. } => victim.node_name() == log.name,
                FaultKind::Zone { .. } => injected.killed().contains(&log.name),
                FaultKind::Table(TableFault::KillAll) => log.role == Role::Ids,
                FaultKind::Drain(_) => injected.drained.as_ref() == Some(&log.name),
                _ => false,
            });
            killed.count()
        };
        let logs = self.history.logs.iter();
        let crashes: usize = logs.map(|log| log.restarts.saturating_sub(kills(log))).sum();
        let hung = self.history.tally.records.iter().filter(|record| record.has_hung()).count();
        let figures = format!("{crashes} nodes died by themselves, {hung} requests hung");
        self.require("no crash", crashes == 0 && hung == 0, figures);
    }

    /// Each kill or freeze of a NIC explains one replacement. This counts as speed, because decode
    /// also replaces a NIC that a stalled machine has kept silent, and counts both alike.
    fn no_nic_lost(&mut self) {
        let unexplained = |log: &Log| {
            let faults = self.history.injected.iter().filter(|injected| {
                matches!(injected.kind, FaultKind::Stop { victim: victim @ Victim::Nic(_), .. }
                    if victim.node_name() == log.name)
            });
            (log.totals.get(NIC_RESTARTS) as usize).saturating_sub(faults.count())
        };
        let lost: usize = self.history.worker_logs().map(unexplained).sum();
        let figures = format!("{lost} NICs died or fell silent by themselves");
        self.require_speed("no NIC lost", lost == 0, figures);
    }
}

/// The times when a gateway was dead or frozen.
fn outages(history: &History) -> impl Iterator<Item = Outage> {
    let in_zones = history.injected.iter().flat_map(|injected| {
        let gateways =
            injected.zone.iter().filter_map(|it| it.strip_prefix("gateway-")?.parse().ok());
        gateways.map(|gateway| Outage { gateway, during: injected.during.clone() })
    });
    let alone = history.injected.iter().filter_map(|injected| match injected.kind {
        FaultKind::Stop { victim: Victim::Gateway(index), .. } => {
            Some(Outage { gateway: index as usize, during: injected.during.clone() })
        }
        _ => None,
    });
    alone.chain(in_zones)
}

/// Growth of up to a tenth is noise.
fn is_flat(earlier: u64, later: u64) -> bool {
    10 * later <= 11 * earlier
}
