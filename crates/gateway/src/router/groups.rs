//! The workers that can exchange pages: those with the same weights, page size, encryption and transport.
//!
//! A model usually has one such group, and two while its weights are being updated. No worker can stand
//! in for one of another group. So each group has its own line between the stages, is ready or not by
//! itself, and has both ends of every route.

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::WorkerInfo;

use super::roles::Roles;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupId(u64);

pub(super) struct Group {
    /// What its workers have in common, in an operator's words.
    pub(super) pages: Arc<str>,
    pub(super) roles: Roles,
    /// Some column of the grid has only one of its stages, so its pages go to any column of their zone.
    pub(super) ignores_columns: bool,
}

#[derive(Default)]
pub(super) struct Groups {
    groups: BTreeMap<GroupId, Group>,
    /// The default ID is no group's.
    latest: GroupId,
}

impl Groups {
    /// The group of a worker that has said that of itself.
    pub(super) fn join(&mut self, info: &WorkerInfo) -> GroupId {
        let pages = info.describe_pages();
        if let Some((&id, _)) = self.groups.iter().find(|(_, it)| it.pages == pages) {
            return id;
        }
        self.latest.0 += 1;
        let group = Group { pages, roles: Roles::default(), ignores_columns: false };
        self.groups.insert(self.latest, group);
        self.latest
    }

    pub(super) fn retain(&mut self, has_workers: impl Fn(GroupId) -> bool) {
        self.groups.retain(|&id, _| has_workers(id));
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (GroupId, &mut Group)> {
        self.groups.iter_mut().map(|(&id, group)| (id, group))
    }

    pub(super) fn get_mut(&mut self, id: GroupId) -> Option<&mut Group> {
        self.groups.get_mut(&id)
    }

    pub(super) fn are_several(&self) -> bool {
        self.groups.len() > 1
    }

    pub(super) fn is_prefill_short(&self, now: Duration) -> bool {
        self.groups.values().any(|it| it.roles.is_prefill_short(now))
    }
}

impl Index<GroupId> for Groups {
    type Output = Group;

    fn index(&self, id: GroupId) -> &Group {
        &self.groups[&id]
    }
}
