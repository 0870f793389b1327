//! Whose pages a request may take when a pool is full.
//!
//! One long sequence is over an equal share of its pool, however little its tenant has elsewhere. So
//! tenants are compared by what they have of all the pools. A tenant within an equal share of those
//! takes pages from any that is over one. Free pages may be scattered, so it also takes them from one
//! that is only over its share of this pool, if that one has clearly more in all. A stream never
//! gives way to a tenant that has more than its own, so two cannot keep displacing each other.

use std::collections::BTreeMap;

use baton_protocol::{Account, Class, Owner, Standing};

use super::classes::{ClassView, batch_victim};
use super::engine::{Applicant, Engine, Phase, Usage};
use crate::fairness::Shares;
use crate::room::{PoolSpace, Room};

/// A tenant has clearly more than another if it has this many times as much.
const CLEARLY_MORE: f64 = 1.25;

/// Each tenant's part of this pool and of the fleet, at one instant.
pub(super) struct Claims {
    pub(super) here: Shares,
    /// In equal shares of all the pools.
    in_all: BTreeMap<Account, f64>,
    applicant: Option<Applicant>,
}

/// What a tenant's streams on this worker show of all that it has.
#[derive(Default)]
struct Evidence {
    pages: f64,
    longest: f64,
    /// The most that any gateway has counted.
    counted: f64,
}

impl Claims {
    pub(super) fn new(
        engine: &ClassView<impl Engine>,
        (pool, askers): (PoolSpace, &Room),
        applicant: Option<Applicant>,
    ) -> Self {
        let holdings = engine.streams().map(|it| (it.account, it.pages as f64));
        let mut here = askers.shares(engine.class, pool, holdings, applicant.map(|it| it.account));

        let streams = engine.streams().map(|it| (it.account, it.pages, it.standing));
        let streams = streams.chain(applicant.map(|it| (it.account, it.pages, it.standing)));
        let (mut evidence, mut fleet) = (BTreeMap::<_, Evidence>::new(), Standing::default());
        let in_pages = |tokens: u64| tokens as f64 / pool.page_tokens as f64;
        for (account, pages, standing) in streams {
            let (it, pages) = (evidence.entry(account).or_default(), pages as f64);
            it.pages += pages;
            it.longest = it.longest.max(pages);
            it.counted = it.counted.max(in_pages(standing.other_tokens) + pages);
            fleet = standing;
        }
        let pools = (in_pages(fleet.pool_tokens) / pool.whole_size as f64).max(1.0);
        // A gateway counts only its own requests. So a tenant that has several streams here is also
        // taken to have as much in every pool, but for its longest.
        let in_all = evidence.into_iter().map(|(account, it)| {
            let pages = it.counted.max(it.longest + (it.pages - it.longest) * pools);
            (account, pages / (here.equal_share(account) * pools))
        });
        let in_all = BTreeMap::from_iter(in_all);
        if let Some(Applicant { account, pages, .. }) = applicant
            && (in_all[&account] <= 1.0 || here.is_within_equal(account, pages as f64))
        {
            here = here.levelled();
        }
        Self { here, in_all, applicant }
    }

    /// Whether it has at most an equal share of all the pools, the applicant's pages included.
    pub(super) fn is_within_share(&self, account: Account) -> bool {
        self.in_all.get(&account).is_none_or(|&shares| shares <= 1.0)
    }

    /// The pages of the streams that must give way to the applicant, and of those that can do so now.
    pub(super) fn claimable<E: Engine>(&self, engine: &E) -> (usize, usize) {
        let streams = engine.streams().filter(|it| self.must_give_way(it.account));
        streams.fold((0, 0), |(all, ready), it| {
            (all + it.pages, ready + if self.can_give_way(engine, &it) { it.pages } else { 0 })
        })
    }

    /// With no applicant, it is streams that need pages to grow.
    fn must_give_way(&self, holder: Account) -> bool {
        let Some(Applicant { account, pages, .. }) = self.applicant else {
            return !self.is_within_share(holder) && self.here.heavy_hitter() == Some(holder);
        };
        let is_owed = self.is_within_share(account);
        let crowds_it_out = (is_owed || self.here.is_within_level(account, pages as f64))
            && !self.here.is_within_level(holder, 0.0)
            && self.in_all[&holder] > CLEARLY_MORE * self.in_all[&account];
        (is_owed && !self.is_within_share(holder)) || crowds_it_out
    }

    fn can_give_way(&self, engine: &impl Engine, stream: &Usage) -> bool {
        match stream.phase {
            Phase::Arriving => engine.can_pause(),
            // It could be moved for ever, and never make a token.
            Phase::Starting => engine.can_pause() || self.applicant.is_none(),
            Phase::Stepping | Phase::HeldBack => true,
        }
    }
}

/// The next batch stream to give up its pages, to interactive work that is `lacking` so many.
pub fn batch_victim_for_pages(engine: &impl Engine, lacking: usize) -> Option<Owner> {
    (engine.steps().batch_streams > 0).then(|| batch_victim(engine, |it| it.pages, lacking))?
}

/// The next stream to give up its pages. Batch streams go first, and then the longest of a tenant that has
/// most of the pool. Otherwise it is the nearest in length to what is lacking, so that few move, and
/// none is needlessly long.
pub fn victim_for_pages<E: Engine>(
    engine: &E,
    pool: (PoolSpace, &Room),
    applicant: Option<Applicant>,
) -> Option<Owner> {
    let lacking = applicant.map_or(0, |it| it.pages.saturating_sub(pool.0.available));
    let class = applicant.map_or(Class::Interactive, |it| it.account.class);
    if let Some(victim) = batch_victim_for_pages(engine, lacking).filter(|_| !class.is_batch()) {
        return Some(victim);
    }
    let engine = &ClassView { engine, class };
    let claims = Claims::new(engine, (engine.space(pool), pool.1), applicant);
    let is_victim =
        |it: &Usage| claims.must_give_way(it.account) && claims.can_give_way(engine, it);
    let hog =
        claims.here.heavy_hitter().filter(|_| applicant.is_none() || claims.here.has_majority());
    let order = |it: &Usage| {
        // One with no token yet is paused only once it has, so the applicant would have to wait.
        let is_slow = applicant.is_some() && !it.phase.has_a_token();
        let length = if hog == Some(it.account) {
            -(it.pages as i64)
        } else {
            it.pages.abs_diff(lacking) as i64
        };
        (claims.is_within_share(it.account), is_slow, length)
    };
    Some(engine.streams().filter(is_victim).min_by_key(order)?.owner)
}
