//! Where a cancel is not held to its promise: when it may fail, and whom its 200 may miss.

use std::ops::Range;
use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Record};
use baton_protocol::Role;

use crate::Scenario;
use crate::clients::HeardCancel;
use crate::faults::{Fault, Harm};
use crate::ids::ProcessId;

/// From the last fault until every link should be back: a dial's timeout, and a redial.
pub(crate) const RECOVERY: Duration = Duration::from_secs(6);

/// For a gateway to read the list, call a prefill node, and be named by it to the others.
const INTRODUCTION: Duration = Duration::from_millis(120);

impl Scenario {
    /// The faults that the fleet may have felt in that time.
    pub(crate) fn faults_in(&self, time: Range<Duration>) -> impl Iterator<Item = &Fault> {
        let is_felt = move |fault: &&Fault| {
            fault.during.start <= time.end && time.start <= fault.healed_at() + RECOVERY
        };
        self.faults.iter().filter(is_felt)
    }

    /// Whether a 503 or a broken connection will do: only if some gateway could not be told.
    pub(crate) fn may_fail(&self, cancel: Cancel) -> bool {
        let gateway = ProcessId(cancel.gateway);
        let mut faults = self.faults_in(cancel.sent..cancel.answered);
        let parts_gateways = |fault: &Fault| {
            self.setup.with_role(Role::Gateway).any(|other| fault.parts(other, gateway))
        };
        matches!(cancel.status, None | Some(503))
            && (faults.any(parts_gateways)
                || self.may_be_in_the_dark(gateway, cancel.sent..cancel.answered))
    }

    /// A gateway confirms no cancel until the prefill nodes have named the others. It can still
    /// be waiting only if it was kept from one of them both when it started and in that time.
    fn may_be_in_the_dark(&self, gateway: ProcessId, time: Range<Duration>) -> bool {
        let is_hindered = |time| {
            self.faults_in(time).any(|fault| {
                self.setup.with_role(Role::Prefill).any(|prefill| {
                    fault.parts(prefill, gateway)
                        || matches!(&fault.harm, Harm::Unlist(nodes) if nodes.contains(&prefill))
                })
            })
        };
        let restarts = self.faults.iter().filter(|it| it.restarts(gateway)).map(|it| it.during.end);
        let mut starts = restarts.chain([Duration::ZERO]).filter(|&start| start <= time.end);
        let is_dark_since = |at| {
            let slow = self.slow_introduction(at);
            slow.is_some_and(|takes| time.start < at + takes)
                || (is_hindered(time.clone()) && is_hindered(at..at + slow.unwrap_or(INTRODUCTION)))
        };
        time.start < INTRODUCTION || starts.any(is_dark_since)
    }

    /// How long one that begins then takes, if a prefill node's link is slow: a round trip to
    /// connect, and one to be named.
    fn slow_introduction(&self, at: Duration) -> Option<Duration> {
        let delays = self.faults.iter().filter_map(|Fault { during, harm }| {
            let Harm::SlowLink { machines, speed } = harm else { return None };
            let is_met = during.start <= at + INTRODUCTION && at <= during.end;
            let has_prefill = self.setup.with_role(Role::Prefill).any(|it| machines.contains(&it));
            (is_met && has_prefill).then_some(speed.delay)
        });
        delays.max().filter(|delay| !delay.is_zero()).map(|delay| INTRODUCTION + 4 * delay)
    }

    /// The record with only those connections that its cancel must end.
    pub(crate) fn bound_by_cancel(&self, record: &Record, heard: &[HeardCancel]) -> Record {
        let mut record = record.clone();
        if let Some(cancel) = record.cancel {
            let (_, key) = self.script(&record).names();
            let in_time = cancel.sent..=cancel.answered;
            let heard = heard.iter().filter(|it| it.key == key && in_time.contains(&it.at));
            let told = Vec::from_iter(heard.map(|it| it.gateway));
            record.connections.retain(|it| !self.may_miss(cancel, &told, it.sent));
        }
        record
    }

    /// Whether a connection sent then may find the cancel forgotten, with every gateway that
    /// remembered it. Those are the one that took it and all that were `told` before its answer.
    /// Unless it was alone, it is never the only one.
    pub(crate) fn may_miss(&self, cancel: Cancel, told: &[ProcessId], sent: Duration) -> bool {
        let restarts = |gateway| self.faults.iter().filter(move |it| it.restarts(gateway));
        let has_died = |gateway| {
            restarts(gateway).any(|it| {
                // A draining gateway may exit at any time.
                let is_drain = matches!(it.harm, Harm::Drain(_));
                let dead_by = if is_drain { it.during.end } else { it.during.start };
                cancel.sent <= dead_by && it.during.start <= sent + CANCEL_LIMIT
            })
        };
        let was_down = |gateway| restarts(gateway).any(|it| it.during.contains(&cancel.sent));
        let taker = ProcessId(cancel.gateway);
        let others = || self.setup.with_role(Role::Gateway).filter(|&it| it != taker);
        sent > cancel.sent
            && has_died(taker)
            && told.iter().copied().all(has_died)
            && (others().any(has_died) || others().all(was_down))
    }
}

impl Fault {
    fn restarts(&self, node: ProcessId) -> bool {
        matches!(self.harm, Harm::Kill(it) | Harm::Lose(it) | Harm::Drain(it) if it == node)
    }

    /// Whether it can keep `node` from talking to the gateway.
    fn parts(&self, node: ProcessId, gateway: ProcessId) -> bool {
        match &self.harm {
            Harm::Kill(it) | Harm::Drain(it) | Harm::Lose(it) => *it == node,
            Harm::Freeze(it) | Harm::Reset(it) | Harm::FlipBits { node: it, .. } => {
                [node, gateway].contains(it)
            }
            Harm::Partition { from, to, .. } => [(from, to), (to, from)]
                .iter()
                .any(|(one, other)| one.contains(&node) && other.contains(&gateway)),
            Harm::SlowLink { .. } | Harm::Unlist(_) | Harm::Nic { .. } => false,
        }
    }
}
