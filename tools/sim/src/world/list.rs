//! The list of members, and the operator who keeps it.
//!
//! A gateway's record has no lease, so no death removes it. In etcd a gateway writes its own, and
//! retires it when it has drained. In a file the operator writes them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Life, Member, Role};

use super::World;
use super::processes::{Place, Running, Stage};
use crate::events::Input;
use crate::faults::Operation;
use crate::ids::ProcessId;
use crate::setup::ListKind;

/// A gateway reads the list a little after it starts, or the list changes.
const READ_DELAY_MAX: Duration = Duration::from_millis(50);

/// From a gateway's start until etcd has its record.
const WRITE_DELAY_MAX: Duration = Duration::from_millis(10);

/// How often a gateway looks whether etcd still has its record, and how often if etcd is out of reach.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct List {
    /// The gateways'. A worker's record never changes.
    records: BTreeMap<ProcessId, Member>,
    /// What the records were before each change.
    copies: Vec<(Duration, BTreeMap<ProcessId, Member>)>,
    /// Those that it has lost for a while.
    lost: BTreeSet<ProcessId>,
    /// Each of these can neither read nor write it until then.
    out_of_reach: BTreeMap<ProcessId, Duration>,
}

impl World {
    /// Before any gateway has started.
    pub(super) fn make_list(&mut self) {
        self.list.copies.push(Default::default());
        let gateways = self.setup.with_role(Role::Gateway);
        self.list.records =
            gateways.filter_map(|it| Some((it, self.operators_record(it)?))).collect();
    }

    /// It has just started.
    pub(super) fn enrol(&mut self, gateway: ProcessId) {
        if self.setup.list == ListKind::Etcd {
            let delay = self.network.up_to(WRITE_DELAY_MAX);
            self.network.agenda.after(delay, Operation::CheckRecord(self.network.life(gateway)));
        }
        self.read_members_soon(gateway);
    }

    pub(super) fn check_record(&mut self, gateway: ProcessId) {
        let me = self.processes[gateway.0].member.clone();
        let is_able = self.reaches_list(gateway)
            && matches!(
                self.processes[gateway.0].running,
                Some(Running { frozen: None, stage: Stage::Serving | Stage::Draining, .. })
            );
        if is_able && self.list.records.get(&gateway).is_none_or(|it| it.life < me.life) {
            self.write(gateway, me);
        }
        let interval = if is_able { CHECK_INTERVAL } else { RETRY_INTERVAL };
        self.network.agenda.after(interval, Operation::CheckRecord(self.network.life(gateway)));
    }

    /// A gateway that has drained says so in etcd.
    pub(super) fn sign_off(&mut self, gateway: ProcessId) {
        if self.setup.list == ListKind::Etcd && self.reaches_list(gateway) {
            self.retire(gateway);
        }
    }

    pub(crate) fn retire(&mut self, gateway: ProcessId) {
        self.write(gateway, self.retirement(gateway));
    }

    /// The operator writes what no gateway will.
    pub(super) fn edit_list(&mut self) {
        for gateway in self.setup.with_role(Role::Gateway) {
            self.operators_record(gateway).into_iter().for_each(|it| self.write(gateway, it));
        }
    }

    pub(super) fn restore_list(&mut self, copied_at: Duration) {
        let Some((_, copy)) = self.list.copies.iter().find(|it| it.0 >= copied_at) else { return };
        self.replace_records(copy.clone());
    }

    pub(super) fn set_listed(&mut self, nodes: &BTreeSet<ProcessId>, is_listed: bool) {
        self.list.lost = if is_listed { &self.list.lost - nodes } else { &self.list.lost | nodes };
        self.announce_change();
    }

    pub(super) fn cut_from_list(&mut self, gateway: ProcessId, until: Duration) {
        let until = self.list.out_of_reach.get(&gateway).map_or(until, |&it| it.max(until));
        self.list.out_of_reach.insert(gateway, until);
        self.network.agenda.at(until, Operation::ReadMembers(gateway));
    }

    pub(super) fn read_members(&mut self, gateway: ProcessId) {
        let listed = self.setup.nodes().filter(|node| !self.list.lost.contains(node));
        let records = listed.filter_map(|node| match self.setup.is_gateway(node) {
            true => self.list.records.get(&node),
            false => Some(&self.processes[node.0].member),
        });
        if self.reaches_list(gateway) {
            let members = Input::Members(records.cloned().collect());
            self.network.post(gateway, Duration::ZERO, members);
            let shown = self.list.records.iter().filter(|it| !self.list.lost.contains(it.0));
            let retired = shown.map(|(&node, it)| (node, it.is_retired())).collect();
            self.clients.history.lists_read.push((gateway, self.now(), retired));
        }
    }

    fn operators_record(&self, gateway: ProcessId) -> Option<Member> {
        let process = &self.processes[gateway.0];
        match (process.place, self.setup.list) {
            (Place::Vacated, _) => Some(self.retirement(gateway)),
            (Place::Awaited, _) | (_, ListKind::Etcd) => None,
            (_, ListKind::File) => Some(Member { life: Life::UNKNOWN, ..process.member.clone() }),
        }
    }

    /// A file knows no lives.
    fn retirement(&self, gateway: ProcessId) -> Member {
        let last = &self.processes[gateway.0].member;
        let life = if self.setup.list == ListKind::File { Life::UNKNOWN } else { last.life };
        Member { address: Member::RETIRED.into(), life, ..last.clone() }
    }

    fn write(&mut self, gateway: ProcessId, record: Member) {
        let mut records = self.list.records.clone();
        if records.insert(gateway, record.clone()) != Some(record) {
            self.replace_records(records);
        }
    }

    fn replace_records(&mut self, records: BTreeMap<ProcessId, Member>) {
        let before = std::mem::replace(&mut self.list.records, records);
        self.list.copies.push((self.now(), before));
        self.announce_change();
    }

    fn announce_change(&mut self) {
        self.setup.with_role(Role::Gateway).for_each(|it| self.read_members_soon(it));
    }

    fn read_members_soon(&mut self, gateway: ProcessId) {
        let delay = self.network.up_to(READ_DELAY_MAX);
        self.network.agenda.after(delay, Operation::ReadMembers(gateway));
    }

    fn reaches_list(&self, gateway: ProcessId) -> bool {
        self.list.out_of_reach.get(&gateway).is_none_or(|&until| until <= self.now())
    }
}
