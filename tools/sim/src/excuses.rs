//! Where a cancel is not held to its promise: when it may fail, and whom its 200 may miss.

use std::ops::Range;
use std::time::Duration;

use baton_lab::check::CANCEL_LIMIT;
use baton_lab::record::{Cancel, Record};
use baton_protocol::Role;

use crate::Scenario;
use crate::agenda::ProcessId;
use crate::faults::{Fault, Harm};
use crate::judge::RECOVERY;
use crate::processes::MEMBERS_DELAY_MAX;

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

    /// A gateway vouches for no cancel until the prefill nodes have named the others. It can still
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
        time.start < INTRODUCTION
            || (is_hindered(time.clone()) && starts.any(|at| is_hindered(at..at + INTRODUCTION)))
    }

    /// The record with only those connections that its cancel must end.
    pub(crate) fn bound_by_cancel(&self, record: &Record) -> Record {
        let mut record = record.clone();
        if let Some(cancel) = record.cancel {
            record.connections.retain(|it| {
                // A cancel is forgotten with the gateway that remembers it.
                let holder = ProcessId(it.gateway);
                let between = cancel.sent..it.sent + CANCEL_LIMIT;
                let is_forgotten = it.sent > cancel.sent && self.was_new(holder, between);
                !is_forgotten && !self.may_be_strangers(cancel, holder)
            });
        }
        record
    }

    /// A cancel can miss `holder` only if the list lacks it, one of the two gateways has started
    /// meanwhile, and no prefill node has been in touch with both.
    fn may_be_strangers(&self, cancel: Cancel, holder: ProcessId) -> bool {
        let (gateway, Cancel { sent, answered, .. }) = (ProcessId(cancel.gateway), cancel);
        let hidden_from = |node: ProcessId, from: ProcessId| {
            self.unlisted_since(node, sent).is_some_and(|since| self.was_new(from, since..sent))
        };
        if gateway == holder || !(hidden_from(holder, gateway) || hidden_from(holder, holder)) {
            return false;
        }
        let is_lost = |prefill: ProcessId| {
            let since = self.unlisted_since(prefill, sent).unwrap_or(sent);
            let mut faults = self.faults_in(since..answered);
            hidden_from(prefill, holder)
                || faults.any(|it| it.parts(prefill, gateway) || it.parts(prefill, holder))
        };
        // A gateway that has found no prefill node at all knows that it is in the dark.
        let prefills = || self.setup.with_role(Role::Prefill);
        let has_nobody = prefills().all(|it| is_lost(it) || hidden_from(it, gateway));
        (has_nobody && prefills().any(is_lost))
            || self.was_new(holder, sent.saturating_sub(INTRODUCTION)..sent)
    }

    /// From when a gateway that started may not have seen `node`, if that can still be so `at`.
    fn unlisted_since(&self, node: ProcessId, at: Duration) -> Option<Duration> {
        let unlistings = self.faults.iter().filter(|Fault { during, harm }| {
            matches!(harm, Harm::Unlist(nodes) if nodes.contains(&node))
                && (during.start..during.end + MEMBERS_DELAY_MAX).contains(&at)
        });
        unlistings.map(|fault| fault.during.start.saturating_sub(MEMBERS_DELAY_MAX)).min()
    }

    /// Whether the gateway was down or started in that time.
    fn was_new(&self, gateway: ProcessId, time: Range<Duration>) -> bool {
        time.start.is_zero()
            || self.faults.iter().any(|it| {
                it.restarts(gateway) && it.during.start <= time.end && time.start <= it.during.end
            })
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
            Harm::Unlist(_) | Harm::Nic { .. } => false,
        }
    }
}
