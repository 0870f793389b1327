//! Each gateway's latest forecast, for each tenant that has a limit of tokens a minute.
//!
//! These are hints, and are no part of the table or its log. A replica only adds them up, and
//! gateways decide. One that restarts has them again within a second. A gateway that has died repeats
//! nothing, so replicas pass its last forecasts on to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::table::{LeaseId, TableTime};
use baton_protocol::{CallerId, Forecast, Minutes, Tenant};
use minicbor::{Decode, Encode};

/// How often those that have nothing left are dropped.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// A report that its gateway has not followed with another for so long is passed on.
const ABANDONED_AFTER: Duration = Forecast::REPORT_INTERVAL.saturating_mul(2);

/// One message stops at the tenant with which it has looked at so many reports, or has taken so many.
const REPORTS_VISITED_MAX: usize = 2048;
const REPORTS_PASSED_ON_MAX: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Forecasts {
    by_tenant: BTreeMap<Tenant, BTreeMap<LeaseId, Report>>,
    now: Duration,
    swept_at: Duration,
    /// Where the next message begins.
    next_passed_on: Option<Tenant>,
}

/// A report that one replica tells another of.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Abandoned {
    #[n(0)]
    tenant: Tenant,
    #[n(1)]
    gateway: LeaseId,
    #[n(2)]
    number: u64,
    #[n(3)]
    made_at: Option<TableTime>,
    #[n(4)]
    kept_for: Duration,
    #[n(5)]
    used: Minutes,
}

#[derive(Clone, Debug)]
struct Report {
    forecast: Box<Forecast>,
    /// None if another replica passed it on.
    caller: Option<CallerId>,
    number: u64,
    made_at: Option<TableTime>,
    /// When it was read, which may have been any time after it was made.
    at: Duration,
    /// How long other replicas had kept it by then.
    kept_elsewhere_for: Duration,
}

impl Report {
    fn kept_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.at).saturating_add(self.kept_elsewhere_for)
    }
}

impl Forecasts {
    pub fn pass_time(&mut self, now: Duration) {
        self.now = now;
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.swept_at = now;
            self.by_tenant.retain(|_, reports| {
                reports.retain(|_, it| it.kept_for(now) < Forecast::LIFETIME);
                !reports.is_empty()
            });
        }
    }

    /// Takes a gateway's forecast, and returns the sum of all other gateways'.
    pub fn exchange(
        &mut self,
        caller: CallerId,
        gateway: LeaseId,
        tenant: Tenant,
        number: u64,
        made_at: Option<TableTime>,
        forecast: Box<Forecast>,
    ) -> Box<Forecast> {
        let reports = self.by_tenant.entry(tenant).or_default();
        // A link that its gateway has given up may still deliver, after the next one has.
        if reports.get(&gateway).is_none_or(|it| it.number <= number) {
            let (caller, at, kept_elsewhere_for) = (Some(caller), self.now, Duration::ZERO);
            let report = Report { forecast, caller, number, made_at, at, kept_elsewhere_for };
            reports.insert(gateway, report);
        }
        let mut sum = Box::<Forecast>::default();
        for (_, report) in reports.iter().filter(|&(&other, _)| other != gateway) {
            let kept_for = report.kept_for(self.now);
            *sum +=
                &report.forecast.aged(kept_for.max(TableTime::between(report.made_at, made_at)));
        }
        sum
    }

    /// The next few of the reports that their gateways no longer repeat. It goes round all of them.
    pub(crate) fn next_abandoned(&mut self) -> Vec<Abandoned> {
        let (mut abandoned, mut visited) = (Vec::new(), 0);
        let first = self.next_passed_on.take().unwrap_or(Tenant([0; 16]));
        for (&tenant, reports) in self.by_tenant.range(first..) {
            if visited >= REPORTS_VISITED_MAX || abandoned.len() >= REPORTS_PASSED_ON_MAX {
                self.next_passed_on = Some(tenant);
                break;
            }
            visited += reports.len();
            for (&gateway, report @ &Report { number, made_at, .. }) in reports {
                let (kept_for, used) = (report.kept_for(self.now), report.forecast.used);
                if kept_for >= ABANDONED_AFTER && report.forecast.aged(kept_for).used[0] > 0 {
                    abandoned.push(Abandoned { tenant, gateway, number, made_at, kept_for, used });
                }
            }
        }
        abandoned
    }

    pub(crate) fn adopt(
        &mut self,
        Abandoned { tenant, gateway, number, made_at, kept_for, used }: Abandoned,
    ) {
        let reports = self.by_tenant.entry(tenant).or_default();
        if reports.get(&gateway).is_none_or(|it| it.number < number) {
            let forecast = Box::new(Forecast { used, ..Forecast::default() });
            let (caller, at, kept_elsewhere_for) = (None, self.now, kept_for);
            let report = Report { forecast, caller, number, made_at, at, kept_elsewhere_for };
            reports.insert(gateway, report);
        }
    }

    /// That gateway may have died. Its streams must not count twice when they are resumed elsewhere.
    pub fn handle_hang_up(&mut self, caller: CallerId) {
        let reports = self.by_tenant.values_mut().flat_map(BTreeMap::values_mut);
        for report in reports.filter(|it| it.caller == Some(caller)) {
            (report.forecast.promised, report.forecast.wanted) = (0, 0);
        }
    }
}
