//! Which workers can be used at all. A [group](super::groups) needs a worker for each stage, unless only
//! [the last](super::last_worker) is left. A worker calls nobody, and has to be told.
//!
//! Pages take another path than calls do, so a worker counts as able to decode only once another has
//! reached its NIC. That is asked once in its life: proxies act on `/health`, so a fault must not fail it.
//! One that works alone need only have reached it itself, until a second comes.
//!
//! Where pages are pulled, the path begins at prefill's sidecars, which no call reaches either. So both
//! stages must have moved a page: a request's, or else a sample whose handle the gateway passes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Call, NodeId, Role};

use super::Router;
use super::groups::GroupId;
use super::worker::{Worker, WorkerLink};
use crate::links::Link;

/// A worker that has had no other to dial its NIC for this long dials it itself.
const OWN_DIAL_AFTER: Duration = Duration::from_secs(5);

/// Those of a group's workers that take work.
#[derive(Default)]
struct Staff {
    workers: usize,
    /// Those that pull pages, and have yet to move one to or from another.
    unproved: usize,
    /// Of the best of those that can prefill: whether it has no path left to prove.
    best_prefill: Option<bool>,
    /// Of the best of those that can decode: whether it does so now, and whether it has been reached.
    best_decode: Option<(bool, bool)>,
}

impl Staff {
    fn has_both_stages(&self) -> bool {
        self.workers >= 2 && self.best_prefill.is_some() && self.best_decode.is_some()
    }

    fn can_serve(&self) -> bool {
        self.has_both_stages()
            && self.workers - self.unproved >= 2
            && self.best_prefill == Some(true)
            && self.best_decode.is_some_and(|(_, is_reached)| is_reached)
    }
}

impl Router {
    pub(crate) fn is_ready(&self) -> bool {
        (self.has_met_everyone || self.has_tried_everyone())
            && (self.staffs().values().any(Staff::can_serve)
                || self.working_alone().is_some_and(can_reach_own_nic))
    }

    /// The worker that does both stages of new requests, or is about to.
    pub(super) fn working_alone(&self) -> Option<&Link<Worker>> {
        self.last_worker(Duration::MAX, None, None).filter(|it| it.takes_work())
    }

    /// For an operator.
    pub(crate) fn describe_workers(&self) -> String {
        let listed = self.listed.values().filter(|it| it.role != Role::Gateway).count();
        let linked = self
            .staffs()
            .into_iter()
            .map(|(id, it)| format!(", {} linked with {}", it.workers, self.groups[id].pages));
        let linked = BTreeSet::from_iter(linked).into_iter();
        let unreached = self.links.iter().filter(|it| it.takes_work());
        let unreached = unreached.filter_map(|it| it.node.unreached_nic.as_ref()).take(1);
        let unreached = unreached.map(|nic| format!("; none has reached the NIC at {nic}"));
        format!("{listed} listed{}", String::from_iter(linked.chain(unreached)))
    }

    /// Tells each worker for which the verdict has changed.
    pub(super) fn send_verdicts(&mut self) {
        let (staffs, mut changed) = (self.staffs(), Vec::new());
        let alone = self.working_alone().map(|it| it.id);
        for link in self.links.iter_mut().filter(|link| link.takes_work()) {
            let Some(info) = &link.node.info else { continue };
            let own = &self.groups[link.node.group].pages;
            let others = staffs.keys().filter(|&&it| it != link.node.group);
            let others = others.map(|&it| format!("; others have {}", self.groups[it].pages));
            let verdict = match &link.node.unreached_nic {
                _ if alone == Some(link.id) && can_reach_own_nic(link) => Ok(()),
                _ if !staffs[&link.node.group].has_both_stages() => Err(format!(
                    "no worker for the other stage has {own}{}",
                    String::from_iter(others)
                )),
                Some(nic) if info.capabilities.needs_samples => Err(format!(
                    "no page has crossed to or from its sidecar at {nic}: check each connector's \
                     `host` and secret, any firewall, and the log of decode's vLLM"
                )),
                Some(nic) => Err(format!(
                    "no other worker has reached its NIC at {nic}: check --nic-advertise, and \
                     any firewall"
                )),
                None => Ok(()),
            };
            if link.node.verdict.replace(verdict.clone()).as_ref() != Some(&verdict) {
                changed.push((link.id, verdict));
            }
        }
        changed.into_iter().for_each(|(link, it)| self.links.tell(link, Call::Verdict(it)));
    }

    pub(super) fn have_nics_dialled(&mut self) {
        self.nic_rounds += 1;
        let unreached = self.links.iter().filter(|it| it.node.unreached_nic.is_some());
        Vec::from_iter(unreached.map(|it| it.id.node))
            .into_iter()
            .for_each(|node| self.have_nic_dialled(node));
    }

    /// A newcomer's own, and that of any worker which has been alone, and is not ready again until then.
    pub(super) fn have_nics_dialled_for(&mut self, newcomer: NodeId) {
        let waiting =
            self.links.iter().filter(|it| it.id.node == newcomer || it.node.has_reached_own_nic);
        Vec::from_iter(waiting.map(|it| it.id.node))
            .into_iter()
            .for_each(|node| self.have_nic_dialled(node));
    }

    /// By each worker in turn that might send it pages, if none has reached it yet.
    fn have_nic_dialled(&mut self, node: NodeId) {
        let Some(link) = self.links.get(node).filter(|it| it.takes_work()) else { return };
        let Worker { unreached_nic: Some(nic), info: Some(info), .. } = &link.node else { return };
        if is_unproved_source(link) {
            return self.links.tell(link.id, Call::StageSample);
        }
        let is_alone = self.must_reach_own_nic(link);
        let senders = Vec::from_iter(self.links.iter().filter(|it| {
            let is_like = it.node.group == link.node.group;
            let may_send = it.can_do(Role::Prefill) || info.capabilities.is_elastic;
            (it.id.node != node || is_alone) && it.takes_work() && is_like && may_send
        }));
        let round = self.nic_rounds.wrapping_add((node.0 ^ self.me.0) as usize);
        if let Some(place) = round.checked_rem(senders.len()) {
            let call = if info.capabilities.needs_samples {
                Call::StageSample
            } else {
                Call::DialNic(nic.clone())
            };
            self.links.tell(senders[place].id, call);
        }
    }

    fn must_reach_own_nic(&self, link: &Link<Worker>) -> bool {
        !link.node.has_reached_own_nic
            && self.reviewed_at >= link.node.welcomed_at + OWN_DIAL_AFTER
            && self.working_alone().is_some_and(|it| it.id == link.id)
    }

    /// By each worker with which it would prove something.
    pub(super) fn have_sample_pulled(&mut self, source: NodeId, handle: &Arc<str>) {
        let Some(link) = self.links.get(source) else { return };
        let takers = self.links.iter().filter(|it| {
            let is_like = it.node.group == link.node.group;
            let is_needed = is_unproved_source(link) || it.node.unreached_nic.is_some();
            let may_pull =
                it.can_do(Role::Decode) && (it.id != link.id || self.must_reach_own_nic(it));
            it.takes_work() && may_pull && is_like && is_needed
        });
        for taker in Vec::from_iter(takers.map(|it| it.id)) {
            self.links.tell(taker, Call::PullSample { source, handle: handle.clone() });
        }
    }

    fn staffs(&self) -> BTreeMap<GroupId, Staff> {
        let mut staffs = BTreeMap::<_, Staff>::new();
        for link in self.links.iter().filter(|link| link.takes_work()) {
            let staff = staffs.entry(link.node.group).or_default();
            staff.workers += 1;
            staff.unproved += usize::from(is_unproved(link));
            if link.can_do(Role::Prefill) {
                staff.best_prefill = staff.best_prefill.max(Some(!is_unproved_source(link)));
            }
            if link.can_do(Role::Decode) {
                let decode = (link.stage() == Role::Decode, link.node.unreached_nic.is_none());
                staff.best_decode = staff.best_decode.max(Some(decode));
            }
        }
        staffs
    }
}

fn can_reach_own_nic(link: &Link<Worker>) -> bool {
    link.node.unreached_nic.is_none() || link.node.has_reached_own_nic
}

fn is_unproved(Link { node, .. }: &Link<Worker>) -> bool {
    node.info.as_ref().is_some_and(|it| it.capabilities.needs_samples)
        && node.unreached_nic.is_some()
}

fn is_unproved_source(link: &Link<Worker>) -> bool {
    is_unproved(link) && link.stage() == Role::Prefill
}
