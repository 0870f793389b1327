//! When the contract lets a request be refused, or a cancel fail.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use baton_lab::check::{CANCEL_LIMIT, FIRST_TOKEN_LIMIT};
use baton_lab::record::{Cancel, Connection, Record};
use baton_protocol::Role;

use crate::Scenario;
use crate::faults::{Fault, Harm};
use crate::history::History;
use crate::ids::ProcessId;
use crate::setup::ListKind;

/// From the last fault until every link should be back: a dial's timeout, and a redial.
pub(crate) const RECOVERY: Duration = Duration::from_secs(6);

/// The same for a gateway that is back, if no dial can have been lost: a redial, and a handover.
const RETURN: Duration = Duration::from_secs(1);

/// For a gateway that has started to find its record in the list, and greet the others.
const GREETING: Duration = Duration::from_millis(120);

/// For so long after its gateway is lost, a stream can be resumed without being generated again.
const RESUMABLE: Duration = Duration::from_secs(30);

/// For so long a stream waits for workers, before it ends with an error and does not hang.
const PATIENCE: Duration = Duration::from_secs(60);

impl Scenario {
    /// The faults that the fleet may have felt in that time.
    pub(crate) fn faults_in(&self, time: Range<Duration>) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |it| it.is_felt(&time, RECOVERY))
    }

    /// What is left of that time without the faults that can hold up a stream at that gateway. The
    /// other gateways' never can.
    pub(crate) fn calm_parts(
        &self,
        time: Range<Duration>,
        gateway: ProcessId,
    ) -> Vec<Range<Duration>> {
        let faults =
            self.faults_in(time.clone()).filter(|it| !self.concerns_only_peers(it, gateway));
        faults.fold(vec![time], |parts, fault| {
            let (start, end) = (fault.during.start, fault.healed_at() + RECOVERY);
            let around =
                |it: Range<Duration>| [it.start..it.end.min(start), it.start.max(end)..it.end];
            parts.into_iter().flat_map(around).filter(|it| !it.is_empty()).collect()
        })
    }

    /// Whether a fault is reason for `busy` or `unavailable` before the first token.
    pub(crate) fn may_refuse(&self, record: &Record, connection: &Connection) -> bool {
        let (gateway, time) = (ProcessId(connection.gateway), connection.sent..connection.ended);
        let first = &record.connections[0];
        let maker = self.script(record).brings_no_id.then_some(ProcessId(first.gateway));
        // A request with no ID is served even if every other gateway is silent.
        let brings_an_id = maker.is_none() || !std::ptr::eq(connection, first);
        // One with an ID needs those that could know it. The loss of one costs no resume, but it
        // may be one of a pair, or have made the ID up with nobody to tell.
        let is_spared = |(lost, left)| {
            lost != gateway && (connection.resumed_at > 0 || (left > 1 && maker != Some(lost)))
        };
        self.hindrances_in(&time).any(|fault| {
            !self.concerns_only_peers(fault, gateway)
                || (brings_an_id && !self.only_loss(&time).is_some_and(is_spared))
        })
    }

    /// If nothing of an answer survives, its resume may be an error. It is one if generating the
    /// answer again takes longer than a first token may.
    pub(crate) fn may_have_nothing_left(&self, record: &Record, resume: &Connection) -> bool {
        let is_its_start = |it: &&Connection| it.tokens > 0 && it.position() == resume.resumed_at;
        let Some(before) = record.connections.iter().find(is_its_start) else { return false };
        let (gateway, time) = (ProcessId(resume.gateway), before.last_token..resume.ended);
        self.setup.profile.step(1, 0) * resume.resumed_at > FIRST_TOKEN_LIMIT / 2
            && (time.end - time.start > RESUMABLE
                || self.faults_in(time).any(|it| !self.concerns_only_peers(it, gateway)))
    }

    /// Whether a stream that has begun may end with `unavailable`.
    pub(crate) fn may_give_up(&self, connection: &Connection) -> bool {
        let (gateway, ended) = (ProcessId(connection.gateway), connection.ended);
        // Its time to drain ends with any fault after which it is to be started again, or to be gone.
        let stops_it = |it: &Fault| {
            it.victim() == Some(gateway) && it.during.end.abs_diff(ended) < CANCEL_LIMIT
        };
        let is_draining = self.faults_in(ended..ended).any(|it| it.drains(gateway));
        // One that has joined the stream meanwhile is sent its log as soon as it is read.
        let has_starved = |since: Duration| {
            connection.last_token <= since.max(self.read_at(connection)) + CANCEL_LIMIT
                && self.calm_parts(since..ended, gateway).is_empty()
        };
        (is_draining && self.faults.iter().any(stops_it))
            || ended.checked_sub(PATIENCE).is_some_and(has_starved)
    }

    /// Whether a cancel may end with no 200. `holders` have been asked for its ID.
    pub(crate) fn may_fail(
        &self,
        cancel: Cancel,
        holders: &BTreeSet<ProcessId>,
        history: &History,
    ) -> bool {
        let (gateway, time) = (ProcessId(cancel.gateway), cancel.sent..cancel.answered);
        // The promise binds only a running gateway.
        if cancel.status.is_none() {
            return history.start_of(gateway, time).is_none();
        }
        let peers = || self.setup.with_role(Role::Gateway).filter(|&it| it != gateway);
        let is_parted =
            self.hindrances_in(&time).any(|it| peers().any(|peer| it.parts(peer, gateway)));
        // Two others can speak for a gateway that has never had the ID, unless it came back from one
        // fault into another, and so could not hand over to them.
        let cuts_a_greeting = |fault: &Fault| {
            let has_ended = |it: &Fault| it.during.end < fault.during.end.min(time.end);
            matches!(fault.harm, Harm::Reset(_)) || self.hindrances_in(&fault.during).any(has_ended)
        };
        let need_not_hear = |(lost, left)| {
            left > 1
                && lost != gateway
                && !holders.contains(&lost)
                && !self.hindrances_in(&time).any(cuts_a_greeting)
        };
        // One that has said goodbye is a member no more, and the others do not answer it.
        cancel.status == Some(503)
            && (history.has_left(gateway, time.end)
                || (is_parted && !self.only_loss(&time).is_some_and(need_not_hear))
                || self.may_await_the_retired(gateway, &time, holders, history)
                || self
                    .setup
                    .with_role(Role::Gateway)
                    .any(|it| self.may_be_in_the_dark(it, &time, history)))
    }

    /// A gateway that is gone with no goodbye is waited for until it is retired, which only the list can
    /// say. What etcd has said is remembered and passed on. A file knows no lives, so one that lists the
    /// gateway again takes that back, even while the cancel waits. One that only lacks it does not, but
    /// for the IDs that it made up.
    fn may_await_the_retired(
        &self,
        gateway: ProcessId,
        time: &Range<Duration>,
        holders: &BTreeSet<ProcessId>,
        history: &History,
    ) -> bool {
        let has_read = |reader, gone| {
            let records = |at| history.records_read_by(reader, gone, at);
            let is_retired = |at| {
                let latest = records(at).rfind(|it| it.is_some() || holders.contains(&gone));
                latest == Some(Some(true))
            };
            match self.setup.list {
                ListKind::Etcd => records(time.start).any(|it| it == Some(true)),
                ListKind::File => is_retired(time.start) && is_retired(time.end),
            }
        };
        let has_missed = |gone| {
            let mut readers = self.setup.with_role(Role::Gateway).filter(|&it| {
                (it == gateway || self.setup.list == ListKind::File)
                    && history.start_of(it, time.start..time.start).is_some()
            });
            readers.any(|it| !has_read(it, gone)) && !history.is_goodbye_known(gone, time)
        };
        let is_missed = |it: &Fault| {
            it.during.end <= time.end
                && it.victim().is_some_and(|gone| it.removes(gone) && has_missed(gone))
        };
        self.faults.iter().any(is_missed) && self.hindrances_in(time).any(Fault::concerns_the_list)
    }

    /// Whether every worker lives, and stays in the reach of every gateway.
    pub(crate) fn spares_the_workers(&self) -> bool {
        let are_gateways = |nodes: &BTreeSet<_>| nodes.iter().all(|&it| self.setup.is_gateway(it));
        self.faults.iter().all(|fault| match (&fault.harm, fault.sides()) {
            (_, Some((one, other))) => are_gateways(one) && are_gateways(other),
            (Harm::Unlist(nodes), _) => are_gateways(nodes),
            (Harm::Restore { .. }, _) => true,
            (Harm::Reset(_) | Harm::FlipBits { .. }, _) => false,
            _ => fault.victim().is_some_and(|it| self.setup.is_gateway(it)),
        })
    }

    /// Whether it and the others may have had no way to learn of each other. Faults may have kept it
    /// from the list ever since it started. Or from the workers, if no size above one tells it that
    /// the list is whole: the contract does not give that, and it is a known issue.
    fn may_be_in_the_dark(
        &self,
        gateway: ProcessId,
        time: &Range<Duration>,
        history: &History,
    ) -> bool {
        let Some(started_at) = history.start_of(gateway, time.clone()) else { return false };
        let is_always_there =
            |&it: &ProcessId| it != gateway && !self.faults.iter().any(|fault| fault.changes(it));
        let needs_workers = !self.setup.with_role(Role::Gateway).any(|it| is_always_there(&it));
        let blinds = |fault: &Fault| {
            fault.concerns_the_list()
                || (needs_workers
                    && self.setup.workers().any(|it| fault.parts(it, gateway) || fault.slows(it)))
        };
        let start = started_at..started_at + GREETING;
        self.hindrances_in(time).any(blinds) && self.hindrances_in(&start).any(blinds)
    }

    /// As [`Self::faults_in`], but a gateway's return is soon known.
    fn hindrances_in(&self, time: &Range<Duration>) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| {
            let is_brisk = !matches!(fault.harm, Harm::Lose(_) | Harm::Replace(_))
                && fault.victim().is_some_and(|it| self.setup.is_gateway(it));
            fault.is_felt(time, if is_brisk { RETURN } else { RECOVERY })
        })
    }

    /// If all that has gone wrong since the fleet was last whole is the loss of one gateway: that
    /// one, and how many are left. A gateway that starts meanwhile, as all do at first, cannot
    /// catch up, and so is lost too.
    fn only_loss(&self, time: &Range<Duration>) -> Option<(ProcessId, usize)> {
        let mut since = time.clone();
        while let Some(start) = self.hindrances_in(&since).map(|it| it.during.start).min()
            && start < since.start
        {
            since.start = start;
        }
        let is_only =
            |&gateway: &ProcessId| self.hindrances_in(&since).all(|it| it.is_loss_of(gateway));
        let lost = self.setup.with_role(Role::Gateway).find(is_only)?;
        let is_away = |gateway| {
            self.faults.iter().any(|it| match it.harm {
                Harm::Join(joiner) => joiner == gateway && since.start <= it.during.end,
                _ => it.removes(gateway) && it.during.start <= since.end,
            })
        };
        let left = self.setup.with_role(Role::Gateway).filter(|&it| it != lost && !is_away(it));
        (since.start > RETURN).then_some((lost, left.count()))
    }

    /// Whether it leaves alone that gateway, the workers, and all that it needs to use them.
    fn concerns_only_peers(&self, fault: &Fault, gateway: ProcessId) -> bool {
        let are_gateways = |nodes: &BTreeSet<_>| nodes.iter().all(|&it| self.setup.is_gateway(it));
        let is_peer = |node| self.setup.is_gateway(node) && node != gateway;
        match (&fault.harm, fault.sides()) {
            (_, Some((one, other))) => {
                (are_gateways(one) || are_gateways(other))
                    && !self.setup.workers().any(|worker| fault.parts(worker, gateway))
            }
            (Harm::Restore { .. }, _) => true,
            (Harm::Unlist(nodes), _) => are_gateways(nodes),
            (&Harm::CutFromList(node), _) => is_peer(node),
            _ => fault.victim().is_some_and(is_peer),
        }
    }
}

impl Fault {
    fn is_felt(&self, time: &Range<Duration>, recovery: Duration) -> bool {
        // Nobody misses a gateway that has yet to join.
        let start = if let Harm::Join(_) = self.harm { self.during.end } else { self.during.start };
        start <= time.end && time.start <= self.healed_at() + recovery
    }

    fn changes(&self, gateway: ProcessId) -> bool {
        self.removes(gateway) || matches!(self.harm, Harm::Join(it) if it == gateway)
    }

    fn slows(&self, worker: ProcessId) -> bool {
        matches!(&self.harm, Harm::SlowLink { machines, .. } if machines.contains(&worker))
    }

    /// One whose links keep breaking is worse than lost: with each hello it takes back what the
    /// others could say for it.
    fn is_loss_of(&self, gateway: ProcessId) -> bool {
        let is_it = |side: &BTreeSet<_>| side.iter().eq([&gateway]);
        (self.victim() == Some(gateway) && !matches!(self.harm, Harm::FlipBits { .. }))
            || self.sides().is_some_and(|it| is_it(it.0) || is_it(it.1))
    }

    /// Whether it can keep `node` from talking to the gateway.
    fn parts(&self, node: ProcessId, gateway: ProcessId) -> bool {
        let is_across = |one: &BTreeSet<_>, other: &BTreeSet<_>| {
            one.contains(&node) && other.contains(&gateway)
        };
        match self.harm {
            Harm::Freeze(it)
            | Harm::Lose(it)
            | Harm::Reset(it)
            | Harm::FlipBits { node: it, .. } => [node, gateway].contains(&it),
            _ => {
                self.victim() == Some(node)
                    || self
                        .sides()
                        .is_some_and(|(one, other)| is_across(one, other) || is_across(other, one))
            }
        }
    }
}
