//! Who gets the busy replies.
//!
//! While a stage is refusing work, the requests of the tenants that ask the most of it go out as
//! [`Priority::Excess`], which workers refuse a little sooner. The room that this leaves is always
//! there for everyone else. With room to spare, nobody is held back.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Priority, Tenant};

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

/// What is left of a tenant's recent demand after each review: a half-life of two seconds.
const DECAY: f32 = 0.917;

const CONTENTION_MEMORY: Duration = Duration::from_secs(3);

/// With no keys configured anyone can make up tenants. One that is not tracked is never excess.
const TENANTS_MAX: usize = 20_000;

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Prefill,
    Decode,
}

#[derive(Default)]
pub(crate) struct Shares {
    tenants: BTreeMap<Tenant, Demand>,
    /// For each stage: the demand above which a tenant is heavy, and until when that matters.
    heavy_above: [f32; 2],
    contended_until: [Duration; 2],
    reviewed_at: Duration,
}

#[derive(Default)]
struct Demand {
    open: u32,
    recent_requests: f32,
    recent_tokens: f32,
}

impl Demand {
    fn by_stage(&self) -> [f32; 2] {
        [self.recent_tokens, self.recent_requests + self.open as f32]
    }
}

impl Shares {
    pub(crate) fn opened(&mut self, tenant: Tenant, prompt_tokens: usize) {
        if self.tenants.len() < TENANTS_MAX || self.tenants.contains_key(&tenant) {
            let demand = self.tenants.entry(tenant).or_default();
            demand.open += 1;
            demand.recent_requests += 1.0;
            demand.recent_tokens += prompt_tokens as f32;
        }
    }

    pub(crate) fn closed(&mut self, tenant: Tenant) {
        self.tenants.entry(tenant).and_modify(|demand| demand.open = demand.open.saturating_sub(1));
    }

    pub(crate) fn refused_by(&mut self, now: Duration, stage: Stage) {
        self.contended_until[stage as usize] = now + CONTENTION_MEMORY;
    }

    pub(crate) fn priority(&self, now: Duration, tenant: Tenant) -> Priority {
        let demand = self.tenants.get(&tenant).map(Demand::by_stage).unwrap_or_default();
        let is_excess = |stage: usize| {
            now < self.contended_until[stage] && demand[stage] > self.heavy_above[stage]
        };
        if (0..2).any(is_excess) { Priority::Excess } else { Priority::New }
    }

    pub(crate) fn review(&mut self, now: Duration) {
        if now - self.reviewed_at < REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at = now;
        // Heavy is well above the mean, and in the same league as the heaviest.
        self.heavy_above = std::array::from_fn(|stage| {
            let demands = self.tenants.values().map(|demand| demand.by_stage()[stage]);
            let (sum, max) = demands.fold((0.0, 0.0), |(sum, max), one| (sum + one, one.max(max)));
            (1.25 * sum / self.tenants.len().max(1) as f32).max(0.6 * max)
        });
        self.tenants.retain(|_, demand| {
            demand.recent_requests *= DECAY;
            demand.recent_tokens *= DECAY;
            demand.open > 0 || demand.recent_requests > 0.25
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_heavy_tenant_is_excess_and_only_while_its_stage_is_short() {
        let [chatty, wordy, modest] = [b"a", b"b", b"c"].map(|name| Tenant::named(name));
        let (mut shares, now) = (Shares::default(), REVIEW_INTERVAL);
        (0..100).for_each(|_| shares.opened(chatty, 10));
        shares.opened(wordy, 30_000);
        shares.opened(modest, 1000);
        shares.review(now);
        let excess = |shares: &Shares, now| {
            [chatty, wordy, modest].map(|tenant| shares.priority(now, tenant) == Priority::Excess)
        };

        assert_eq!(excess(&shares, now), [false, false, false]);
        shares.refused_by(now, Stage::Decode);
        assert_eq!(excess(&shares, now), [true, false, false]);
        let later = now + CONTENTION_MEMORY;
        shares.refused_by(later, Stage::Prefill);
        assert_eq!(excess(&shares, later), [false, true, false]);
    }
}
