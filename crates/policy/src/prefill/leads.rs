//! How the machine is divided among tenants that each [flood](is_flood) it.
//!
//! Slack alone leaves that to chance: to who asks most often, whose deadlines are later, and how long
//! the prompts are. So their work is counted, and one that is ahead for its weight waits for the others.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Account, Demand, FairShare};

use super::queue::Waiting;
use crate::fairness::weight_of;

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// A lead of less work than this is chance.
const LEVEL_WITHIN_SECONDS: f64 = 0.25;

/// No more of a lead is remembered. It is about the work of the longest prompt.
const REMEMBERED_SECONDS: f64 = 4.0;

/// Smaller tenants are left to the slack. An overloaded fleet has many over their share, and levelling
/// them all undoes the gateways' shedding. See journal/bugs/long-prompts-ignored-weights.md.
const FLOOD_PART_MIN: f64 = 0.25;

/// Whether a tenant that asks for that part of the machine is over its share, and large.
pub(super) fn is_flood(fair: FairShare, account: Account, part: f64) -> bool {
    part > fair.of(account.weight).max(FLOOD_PART_MIN)
}

#[derive(Default)]
pub(super) struct Leads {
    /// The work that each of those tenants has been given, for each unit of its weight.
    seconds: BTreeMap<Account, f64>,
    reviewed_at: Duration,
}

impl Leads {
    /// `asked` has each tenant's part of the machine. One that begins to flood it is level
    /// with the last of the others, so nobody pays for time that it had to itself.
    pub(super) fn review(
        &mut self,
        now: Duration,
        asked: impl Iterator<Item = (Account, f64)> + Clone,
    ) {
        if now < self.reviewed_at + REVIEW_INTERVAL {
            return;
        }
        let demands = asked.clone().map(|(it, part)| Demand::of_holder(it.weight, part));
        let (fair, least) = (FairShare::new(1.0, demands), self.least());
        let lead = |it| self.seconds.get(&it).map_or(0.0, |seconds| seconds - least);
        let over = asked.filter(|&(it, part)| is_flood(fair, it, part));
        let leads = over.map(|(it, _)| (it, lead(it).min(REMEMBERED_SECONDS / weight_of(it))));
        (self.seconds, self.reviewed_at) = (leads.collect(), now);
    }

    pub(super) fn charge(&mut self, prompt: &Waiting) {
        if let Some(seconds) = self.seconds.get_mut(&prompt.account) {
            *seconds += prompt.work.as_secs_f64() / weight_of(prompt.account);
        }
    }

    /// None unless both it and another tenant flood the machine.
    pub(super) fn is_ahead(&self, account: Account) -> Option<bool> {
        let seconds = self.seconds.get(&account).filter(|_| self.seconds.len() > 1)?;
        Some((seconds - self.least()) * weight_of(account) > LEVEL_WITHIN_SECONDS)
    }

    fn least(&self) -> f64 {
        self.seconds.values().copied().fold(f64::INFINITY, f64::min)
    }
}
