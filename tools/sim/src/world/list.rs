//! The list of members, which tells a gateway of the workers and of the other gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Member, Role};

use super::World;
use super::processes::Place;
use crate::events::Input;
use crate::faults::Operation;
use crate::ids::ProcessId;

/// A gateway reads the list a little after it starts, or the list changes.
const READ_DELAY_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct List {
    /// The gateways'. A worker's record never changes.
    records: BTreeMap<ProcessId, Member>,
    /// What the records were before each change.
    copies: Vec<(Duration, BTreeMap<ProcessId, Member>)>,
    /// Those that it has lost for a while.
    lost: BTreeSet<ProcessId>,
    /// Each of these cannot read it until then.
    out_of_reach: BTreeMap<ProcessId, Duration>,
}

impl World {
    /// Before any gateway has started.
    pub(super) fn make_list(&mut self) {
        self.list.copies.push(Default::default());
        self.list.records = self.true_records();
    }

    pub(super) fn edit_list(&mut self) {
        self.replace_records(self.true_records());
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
        if self.list.out_of_reach.get(&gateway).is_none_or(|&until| until <= self.now()) {
            let members = Input::Members(records.cloned().collect());
            self.network.post(gateway, Duration::ZERO, members);
        }
    }

    pub(super) fn read_members_soon(&mut self, gateway: ProcessId) {
        let delay = self.network.up_to(READ_DELAY_MAX);
        self.network.agenda.after(delay, Operation::ReadMembers(gateway));
    }

    fn true_records(&self) -> BTreeMap<ProcessId, Member> {
        let gateways = self.setup.with_role(Role::Gateway).map(|it| (it, &self.processes[it.0]));
        let listed = gateways.filter(|(_, it)| matches!(it.place, Place::Held | Place::Leaving));
        listed.map(|(gateway, process)| (gateway, process.member.clone())).collect()
    }

    fn replace_records(&mut self, records: BTreeMap<ProcessId, Member>) {
        let before = std::mem::replace(&mut self.list.records, records);
        self.list.copies.push((self.now(), before));
        self.announce_change();
    }

    fn announce_change(&mut self) {
        self.setup.with_role(Role::Gateway).for_each(|it| self.read_members_soon(it));
    }
}
