//! What a scenario expects of its own. Most often that is proof that its fault hit something, since
//! a run in which nothing went wrong shows nothing.

use std::collections::BTreeMap;

use baton_model::pages_for;

use super::{Judge, is_flat};
use crate::{
    chaos::{
        args::Fence,
        script::{DOOMED_TOKENS, Expect},
        watch::Sample,
    },
    fleet::metrics::{SEAL_FAILURES, STALE_WRITES_REFUSED, STREAMS_MOVED, TICKETS_QUARANTINED},
    record::Record,
};

impl Judge<'_> {
    pub(super) fn expectation(&mut self, expect: &Expect) {
        let tally = &self.history.tally;
        let refused = self.totals.get(STALE_WRITES_REFUSED);
        let quarantined = self.totals.get(TICKETS_QUARANTINED);
        let late = format!("{refused} writes refused, {quarantined} tickets quarantined");
        match expect {
            Expect::RacingCancels(wanted) => {
                self.expectation(&Expect::LateWrites);
                self.race_rate(*wanted);
            }
            Expect::LateWrites => {
                // A drain lets late writes land on quarantined pages, and so refuses none of them.
                let drained = self.args.fence == Fence::Drain && quarantined > 0.0;
                self.require_hit(refused > 0.0 || drained, late);
            }
            Expect::RefusedWrites => self.require_hit(refused > 0.0, late),
            Expect::OutdatedWrites => {
                let count = self.totals.get("baton_outdated_writes_refused_total");
                let figures = format!("{count} writes for an old incarnation; {late}");
                self.require_hit(count > 0.0, figures);
            }
            Expect::MovedStreams => {
                let moved = self.totals.get(STREAMS_MOVED);
                self.require_hit(moved > 0.0, format!("{moved} streams moved; {late}"));
            }
            Expect::BrokenTransfers => {
                let broken = self.totals.get("baton_transfers_broken_total");
                self.require_hit(broken > 0.0, format!("{broken} transfers broken; {late}"));
            }
            Expect::LoadedPages => {
                let loaded = self.totals.get("baton_host_pages_loaded_total");
                let failed = self.totals.get("baton_host_seal_failures_total");
                self.require_hit(
                    loaded > failed,
                    format!("{loaded} pages loaded, {failed} of them bad"),
                );
                let others = self.totals.get(SEAL_FAILURES) - failed;
                self.require("seals", others == 0.0, format!("{others} failures of other pages"));
            }
            Expect::FurtherConnections => {
                let count = self.checker.further_connections;
                self.require_hit(count > 0, format!("{count} retries and duplicates"));
            }
            Expect::StalledStreams => {
                let connections = tally.records.iter().flat_map(|it| &it.connections);
                let count = connections.filter(|it| it.longest_gap.length.as_secs() >= 1).count();
                self.require_hit(count > 0, format!("{count} streams stopped for over 1 s"));
            }
            Expect::ConfirmedCancels(during) => {
                let cancels = tally.records.iter().filter_map(|record| record.cancel);
                let cancels = Vec::from_iter(cancels.filter(|it| during.contains(&it.sent)));
                let failed = cancels.iter().filter(|it| it.status != Some(200)).count();
                let figures = format!("{failed} of {} got no 200", cancels.len());
                self.require_hit(failed < cancels.len(), figures.clone());
                self.require_speed("confirmed", failed == 0, figures);
            }
            Expect::FlippedBits => self.flipped_bits(),
            Expect::BadLinks => self.bad_links(),
            Expect::FullPools => {
                self.full_pools();
                self.quick_reuse();
            }
            Expect::NoFailure => self.no_failure(),
            Expect::SpareCapacity => {
                self.no_failure();
                let busy = tally.score.busy;
                self.require_speed("no refusal", busy == 0, format!("{busy} busy"));
                self.pauses();
            }
            Expect::Surge(surge) => {
                self.require_hit(tally.score.busy > 0, format!("{} busy", tally.score.busy));
                self.surge(surge);
            }
            Expect::ShortOfCpu { during, core_share } => self.short_of_cpu(during, *core_share),
            Expect::NoLeaks => self.no_leaks(),
            Expect::AnsweredInTime => self.answered_in_time(),
            Expect::Effects => self.effects(),
            Expect::GoodPercent(wanted) => self.good_percent(*wanted),
            Expect::GoodDuring(during, wanted) => self.good_during(during, *wanted),
            Expect::AdmittedAreServed(during) => self.admitted_are_served(during),
            Expect::LongPromptsGetTheirShare(during) => self.long_prompts_get_their_share(during),
            Expect::LevelGoodput(stages) => self.level_goodput(stages),
            Expect::Recovery { after, within } => self.recovery(*after, *within),
            Expect::MissesAtMost(allowed) => self.misses_at_most(*allowed),
            Expect::PausesWithin(limit) => self.pauses_within(*limit),
            Expect::OutlivesZone => self.outlives_zone(),
            Expect::AllResumed => self.all_resumed(),
            Expect::LongPrompts => {
                self.full_pools();
                self.long_prompts();
            }
            Expect::Bystander => self.bystander(),
            Expect::NicReplacedBy(limit) => self.nic_replaced_by(*limit),
        }
    }

    pub(super) fn require_hit(&mut self, held: bool, figures: String) {
        self.require("fault hit", held, figures);
    }

    fn race_rate(&mut self, wanted: f64) {
        let writes_each = pages_for(DOOMED_TOKENS as usize) as f64;
        let (races, proof) = match self.args.fence {
            Fence::Drain => (self.totals.get(TICKETS_QUARANTINED), "found a ticket open"),
            Fence::Revoke => (
                self.totals.get(STALE_WRITES_REFUSED) / writes_each,
                "found writes outstanding, at least",
            ),
        };
        let rate = races / self.script.duration.as_secs_f64();
        let figures = format!("{rate:.0} cancels a second {proof}; {wanted} wanted");
        self.require_speed("race rate", rate >= wanted, figures);
    }

    fn no_failure(&mut self) {
        self.no_failure_except(|_| false);
    }

    pub(super) fn no_failure_except(&mut self, is_allowed: impl Fn(&Record) -> bool) {
        let records = &self.history.tally.records;
        let mut failed = BTreeMap::<_, u64>::new();
        for outcome in records.iter().filter(|it| !is_allowed(it)).filter_map(Record::failure) {
            *failed.entry(format!("{outcome:?}")).or_default() += 1;
        }
        let figures = format!("{} requests, of which failed {failed:?}", records.len());
        self.require("no failure", failed.is_empty(), figures);
    }

    fn no_leaks(&mut self) {
        let third = self.script.duration / 3;
        for log in self.history.logs.iter().filter(|log| log.restarts == 0) {
            let thirds = [0, 1, 2].map(|index| {
                let period = third * index..third * (index + 1);
                Vec::from_iter(log.samples.iter().filter(|it| period.contains(&it.at)))
            });
            if thirds.iter().any(Vec::is_empty) {
                self.require_speed("no leak", false, format!("{}: silent for a third", log.name));
                continue;
            }
            let means = |measure: fn(&Sample) -> u64| {
                thirds
                    .each_ref()
                    .map(|it| it.iter().copied().map(measure).sum::<u64>() / it.len() as u64)
            };
            let (kib, files) = (means(|it| it.memory_bytes >> 10), means(|it| it.open_files));
            let figures =
                format!("{}: {kib:?} KiB and {files:?} files, on average by thirds", log.name);
            let held = [kib, files].into_iter().all(|[_, middle, last]| is_flat(middle, last));
            self.require_speed("no leak", held, figures);
        }
    }

    fn full_pools(&mut self) {
        let settled = self.script.duration / 3..self.script.duration;
        let samples = self.history.decode_samples();
        let used: Vec<_> = samples.filter(|it| settled.contains(&it.at)).collect();
        let mean = used.iter().map(|it| it.pages_in_use).sum::<f64>() / used.len() as f64;
        let percent = 100.0 * mean / f64::from(self.script.pages);
        let evicted = self.totals.get("baton_streams_preempted_total");
        let figures =
            format!("{percent:.1}% on average, after the first third; {evicted} evictions");
        self.require_speed("pools full", percent >= 95.0, figures);
    }

    fn quick_reuse(&mut self) {
        let [median, p99] =
            [0.5, 0.99].map(|it| self.totals.quantile("baton_page_reuse_seconds", it));
        let reuses = self.totals.get("baton_page_reuse_seconds_count");
        let figures = format!(
            "free to reuse: p50 ≤ {} ms, p99 ≤ {} ms, of {reuses}",
            median * 1e3,
            p99 * 1e3
        );
        self.require_speed("quick reuse", reuses > 0.0 && median <= 0.01, figures);
    }
}
