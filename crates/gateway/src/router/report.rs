//! What the router tells an operator.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Member, Role};
use serde_json::{Value, json};

use super::choice::WorkerLink;
use super::{Ailment, Router};
use crate::LinkId;
use crate::links::Link;

/// What an autoscaler is told to aim for. The rest is for bursts and failures.
const TARGET_UTILISATION: f32 = 0.8;

impl Router {
    pub(crate) fn name(&self, link: LinkId) -> Arc<str> {
        self.links.get(link.node).map(|link| link.member.name.clone()).unwrap_or_default()
    }

    pub(crate) fn role_changes(&self) -> u64 {
        self.role_changes
    }

    pub(crate) fn count_doing(&self, stage: Role) -> usize {
        self.links.iter().filter(|link| link.takes_work() && link.stage() == stage).count()
    }

    /// How many more workers the fleet needs, or with a minus how many it could spare, to serve its
    /// traffic and what it has been refusing.
    pub(crate) fn workers_wanted(&self, refused_share: f32) -> i64 {
        // A gateway hears from every prefill node, but in a grid from only some decode nodes.
        let needed_of = |role| {
            let loads =
                self.with_role(role).filter(|it| it.takes_work()).map(|it| it.node.load.reported);
            let (heard, busy) = loads.fold((0.0, 0.0), |(heard, busy), load| {
                (heard + 1.0, busy + load.decode_share + load.prefill_share)
            });
            let listed = self.listed.values().filter(|member| member.role == role).count() as f32;
            (listed, busy * listed / f32::max(heard, 1.0))
        };
        let [(prefills, their_load), (decodes, load)] =
            [Role::Prefill, Role::Decode].map(needed_of);
        let needed = (their_load + load) / (1.0 - refused_share.min(0.9)) / TARGET_UTILISATION;
        (needed.ceil().max(2.0) - prefills - decodes) as i64
    }

    pub(crate) fn count_with(&self, now: Duration, ailment: Ailment) -> usize {
        self.links.iter().filter(|link| link.node.health.ailment(now) == Some(ailment)).count()
    }

    pub(crate) fn status(&self, now: Duration) -> impl Iterator<Item = Value> {
        self.links.iter().map(move |link| {
            let Link { member: Member { name, role, .. }, node: worker, .. } = link;
            let health = worker.health.ailment(now).map_or("healthy", Ailment::as_str);
            json!({"name": name, "role": role, "stage": link.stage(), "state": link.state(), "health": health, "attempts": worker.attempts})
        })
    }
}
