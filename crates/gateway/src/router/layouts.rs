//! Which workers can be used at all. Pages go only between workers with the same layout and encryption, so each
//! such group needs a worker for each stage. A worker calls nobody, and has to be told.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{Call, Role};

use super::Router;
use super::choice::WorkerLink;

/// The workers that can exchange pages.
#[derive(Default)]
struct Group {
    workers: usize,
    can_prefill: bool,
    can_decode: bool,
}

impl Group {
    fn can_serve(&self) -> bool {
        self.workers >= 2 && self.can_prefill && self.can_decode
    }
}

impl Router {
    pub(crate) fn is_ready(&self) -> bool {
        (self.has_met_everyone || self.has_tried_everyone())
            && self.groups().values().any(Group::can_serve)
    }

    /// For an operator.
    pub(crate) fn describe_workers(&self) -> String {
        let listed = self.listed.values().filter(|it| it.role != Role::Gateway).count();
        let linked = self
            .groups()
            .into_iter()
            .map(|(layout, it)| format!(", {} linked with {layout}", it.workers));
        format!("{listed} listed{}", String::from_iter(linked))
    }

    /// Tells each worker for which the verdict has changed.
    pub(super) fn send_verdicts(&mut self) {
        let (groups, mut changed) = (self.groups(), Vec::new());
        for link in self.links.iter_mut().filter(|link| link.takes_work()) {
            let Some(info) = &link.node.info else { continue };
            let own = info.describe_pages();
            let others = groups.keys().filter(|it| **it != own);
            let others = others.map(|it| format!("; others have {it}"));
            let verdict = groups[&own].can_serve().then_some(()).ok_or_else(|| {
                format!("no worker for the other stage has {own}{}", String::from_iter(others))
            });
            if link.node.verdict.replace(verdict.clone()).as_ref() != Some(&verdict) {
                changed.push((link.id, verdict));
            }
        }
        changed.into_iter().for_each(|(link, it)| self.links.tell(link, Call::Verdict(it)));
    }

    fn groups(&self) -> BTreeMap<Arc<str>, Group> {
        let mut groups = BTreeMap::<_, Group>::new();
        for link in self.links.iter().filter(|link| link.takes_work()) {
            let Some(info) = &link.node.info else { continue };
            let group = groups.entry(info.describe_pages()).or_default();
            group.workers += 1;
            group.can_prefill |= link.is_elastic() || link.member.role == Role::Prefill;
            group.can_decode |= link.is_elastic() || link.member.role == Role::Decode;
        }
        groups
    }
}
