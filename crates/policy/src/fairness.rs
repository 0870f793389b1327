//! How one resource of a worker is divided among tenants.
//!
//! An *equal share* is equal for each unit of weight, and tenants are compared by what they hold for each.
//! Every tenant is owed that. Its [`FairShare`] is larger, by its part of what small tenants leave of theirs.
//! A tenant's batch work has an [`Account`] of its own, and is compared only with other batch work.
//!
//! Shares are enforced only when the resource is short, in two ways:
//!
//! 1. Tenants over an equal share are refused a little sooner. That leaves slack for the others, and
//!    harms nothing that was admitted.
//! 2. Slack does not help against work that never ends. So a tenant that holds far more than the
//!    others, a *heavy hitter*, gives up what it has above a level: its streams are slowed if time
//!    is short, and moved if pages are. For a tenant within an equal share, that level is an equal share.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::LN_2;
use std::time::Duration;

use baton_protocol::{Account, Demand, FairShare, Weight};

/// A long stream that needs a new worker would never find room if short prompts took every page as
/// it came free. Its gateway asks again well within this time.
pub const ROOM_SAVED_FOR: Duration = Duration::from_millis(200);

/// How long slack is kept after it was last missed.
pub(crate) const CONTENTION_MEMORY: Duration = Duration::from_secs(3);

/// Of the sums of what each tenant has asked for, and has been given.
pub(crate) const HALF_LIFE: Duration = Duration::from_secs(2);

/// With no keys configured, anyone can make up tenants.
pub(crate) const TENANTS_MAX: usize = 4096;

/// A tenant may hold up to this share of a pool or a step without counting as a heavy hitter.
pub(crate) const ORDINARY_SHARE: f64 = 0.5;

/// A tenant with this many times as much as the next is a heavy hitter, however little that is.
const HEAVY_HITTER_FACTOR: f64 = 4.0;

/// What each active tenant holds, in any one unit.
pub struct Shares {
    usage: BTreeMap<Account, f64>,
    capacity: f64,
    /// This and the next three are for each unit of weight.
    equal: f64,
    /// An equal share of what there is. It is less than `equal` if more than that is held.
    owed: f64,
    fair: f64,
    /// Above this, a tenant is a heavy hitter.
    level: f64,
}

impl Shares {
    /// A tenant may be listed many times, and with nothing. Ordinary traffic is skewed too, so a
    /// tenant may have up to `ordinary` of the capacity without counting as a heavy hitter.
    pub(crate) fn new(
        capacity: f64,
        ordinary: f64,
        holdings: impl Iterator<Item = (Account, f64)>,
        applicant: Option<Account>,
    ) -> Self {
        let mut usage = BTreeMap::from_iter(applicant.map(|it| (it, 0.0)));
        holdings.for_each(|(account, amount)| *usage.entry(account).or_default() += amount);
        let weights = usage.keys().map(|it| usize::from(it.weight.get()));
        let (all_weights, greatest_weight) = (weights.clone().sum(), weights.max().unwrap_or(1));
        let owed = FairShare::equal(capacity, all_weights).of(Weight::default());
        let capacity = capacity.max(usage.values().sum());
        let top_two =
            |(first, second): (f64, f64), next: f64| (first.max(next), second.max(first.min(next)));
        let (_, runner_up) = usage.iter().map(for_each_unit).fold((0.0, 0.0), top_two);
        let equal = FairShare::equal(capacity, all_weights).of(Weight::default());
        let holders = usage.iter().filter(|(it, _)| Some(**it) != applicant);
        let demands = holders.map(|(it, &held)| Demand::of_holder(it.weight, held));
        // With no applicant, a share is left for the next.
        let asking = Demand::unbounded(applicant.map_or(1, |it| it.weight.get().into()));
        let fair =
            FairShare::new(capacity, demands.chain([asking])).of(Weight::default()).max(equal);
        let ordinary = ordinary * capacity / greatest_weight as f64;
        let level = fair.max(ordinary.min(HEAVY_HITTER_FACTOR * runner_up));
        Self { usage, capacity, equal, owed, fair, level }
    }

    /// From here on, every tenant over an equal share is a heavy hitter.
    pub fn levelled(self) -> Self {
        Self { level: self.equal, ..self }
    }

    /// For a tenant that is within an equal share, all that are over one give way, however many they are.
    pub(crate) fn seen_by(self, account: Account, more: f64) -> Self {
        if self.is_within_equal(account, more) { self.levelled() } else { self }
    }

    pub(crate) fn equal_share(&self, account: Account) -> f64 {
        self.equal * weight_of(account)
    }

    pub fn is_within_equal(&self, account: Account, more: f64) -> bool {
        self.of(account) + more <= self.equal_share(account)
    }

    pub(crate) fn is_within_fair(&self, account: Account, more: f64) -> bool {
        self.of(account) + more <= self.fair * weight_of(account)
    }

    /// Whether it is due `more`, however far the others have outgrown the capacity.
    pub(crate) fn is_owed(&self, account: Account, more: f64) -> bool {
        self.of(account) + more <= self.owed * weight_of(account)
    }

    /// Whether it is due `more`, and would still be if it is alone and another tenant comes.
    pub(crate) fn is_owed_beside_another(&self, account: Account, more: f64) -> bool {
        let owed = self.owed * weight_of(account);
        self.of(account) + more <= if self.has_one_tenant() { owed / 2.0 } else { owed }
    }

    /// The tenant that has the most, if it is above the level.
    pub(crate) fn heavy_hitter(&self) -> Option<Account> {
        self.heavy_hitter_but(&BTreeSet::new())
    }

    pub fn heavy_hitter_but(&self, spared: &BTreeSet<Account>) -> Option<Account> {
        let others = self.usage.iter().filter(|(account, _)| !spared.contains(account));
        let others = others.map(|it| (*it.0, for_each_unit(it)));
        let (account, usage) = others.max_by(|one, other| one.1.total_cmp(&other.1))?;
        (usage > self.level).then_some(account)
    }

    /// The tenant that has the most for its weight.
    pub(crate) fn largest(&self) -> Option<Account> {
        let by_size = |one: &_, other: &_| for_each_unit(*one).total_cmp(&for_each_unit(*other));
        self.usage.iter().max_by(by_size).map(|(&account, _)| account)
    }

    /// Whether some tenant has over half of everything.
    pub(crate) fn has_majority(&self) -> bool {
        self.usage.values().any(|&usage| usage > self.capacity / 2.0)
    }

    pub(crate) fn has_one_tenant(&self) -> bool {
        self.usage.len() == 1
    }

    pub fn is_within_level(&self, account: Account, more: f64) -> bool {
        self.of(account) + more <= self.level_of(account)
    }

    /// How much heavy hitters can be made to give up, so that this tenant may have `more`.
    pub(crate) fn claimable(&self, account: Account, more: f64) -> f64 {
        let surplus =
            self.usage.iter().map(|(&it, usage)| (usage - self.level_of(it)).max(0.0)).sum();
        if self.is_within_level(account, more) { surplus } else { 0.0 }
    }

    /// How much the tenant has above an equal share.
    pub(crate) fn excess(&self, account: Account) -> f64 {
        (self.of(account) - self.equal_share(account)).max(0.0)
    }

    /// Over an equal share, and with no heavy hitter that should give way first.
    pub(crate) fn must_leave_slack(&self, account: Account) -> bool {
        self.of(account) > self.equal_share(account) && self.claimable(account, 0.0) == 0.0
    }

    /// Whether some other tenant, even one that has yet to come, would be given room in its place.
    pub(crate) fn is_outranked(&self, account: Account) -> bool {
        self.of(account) > self.level_of(account).min(self.capacity / 2.0)
    }

    pub fn add(&mut self, account: Account, amount: f64) {
        *self.usage.entry(account).or_default() += amount;
    }

    fn level_of(&self, account: Account) -> f64 {
        self.level * weight_of(account)
    }

    fn of(&self, account: Account) -> f64 {
        self.usage.get(&account).copied().unwrap_or_default()
    }
}

/// The steady rate at which a decaying sum comes to that much.
pub(crate) fn per_second(sum: f64) -> f64 {
    sum * LN_2 / HALF_LIFE.as_secs_f64()
}

pub(crate) fn weight_of(account: Account) -> f64 {
    account.weight.get().into()
}

fn for_each_unit((&account, usage): (&Account, &f64)) -> f64 {
    usage / weight_of(account)
}

/// Whether slack is being kept for the tenants under their share.
#[derive(Default)]
pub(crate) struct Contention {
    until: Duration,
}

impl Contention {
    pub(crate) fn found_full(&mut self, now: Duration, shares: &Shares, account: Account) {
        if !shares.must_leave_slack(account) {
            self.until = now + CONTENTION_MEMORY;
        }
    }

    pub(crate) fn keeps_slack_from(
        &self,
        now: Duration,
        shares: &Shares,
        account: Account,
    ) -> bool {
        now < self.until && shares.must_leave_slack(account)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;

    use super::*;

    fn account(number: u8) -> Account {
        Account::ordinary(Tenant([number; 16]))
    }

    fn shares(usage: impl IntoIterator<Item = f64>) -> Shares {
        Shares::new(100.0, 0.25, (0..).map(account).zip(usage), None)
    }

    #[test]
    fn a_weight_of_three_is_due_three_times_as_much() {
        let (large, small) =
            (Account { weight: Weight::new(3).unwrap(), ..account(0) }, account(1));
        let shares = Shares::new(100.0, 0.5, [(large, 60.0), (small, 40.0)].into_iter(), None);
        assert_eq!(shares.heavy_hitter(), Some(small));
        assert_eq!([15.0, 16.0].map(|more| shares.claimable(large, more)), [15.0, 0.0]);
    }

    #[test]
    fn a_lone_tenant_is_no_heavy_hitter_until_another_asks() {
        assert_eq!(shares([100.0]).heavy_hitter(), None);
        let shares = shares([100.0, 0.0]);
        assert_eq!(shares.heavy_hitter(), Some(account(0)));
        assert_eq!(shares.claimable(account(1), 1.0), 50.0);
        assert_eq!(shares.claimable(account(1), 51.0), 0.0);
    }

    #[test]
    fn the_head_of_a_zipf_distribution_leaves_slack_and_is_no_heavy_hitter() {
        let shares = shares((1..=50).map(|rank| 22.2 / f64::from(rank)));
        assert_eq!(shares.heavy_hitter(), None);
        assert!(shares.must_leave_slack(account(0)));
        assert!(!shares.must_leave_slack(account(20)));
    }

    #[test]
    fn a_heavy_hitter_gives_way_before_others_that_are_over_an_equal_share() {
        let shares = shares([70.0, 20.0].into_iter().chain([0.5; 20]));
        assert!(shares.must_leave_slack(account(0)));
        assert!(!shares.must_leave_slack(account(1)));
    }
}
