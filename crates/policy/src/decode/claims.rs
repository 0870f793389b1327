//! Whose pages a request may take when a pool is full.
//!
//! One long sequence is over an equal share of its pool, however little its tenant has elsewhere. So
//! tenants are compared by what they have of all the pools. A tenant within an equal share of those
//! takes pages from any that is over one. Free pages may be scattered, so it also takes them from one
//! that *crowds* this pool and is over its share of it, if that one has clearly more in all. A stream that
//! has just been preempted, or that could stay where it is, takes only free pages.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Account, Class, Owner, Standing};

use super::classes::{ClassView, batch_victim};
use super::engine::{Applicant, Engine, Phase, Usage};
use crate::fairness::Shares;
use crate::room::{PoolSpace, Room};

/// A tenant has clearly more than another if it has this many times as much.
const CLEARLY_MORE: f64 = 1.25;

/// A tenant crowds a pool if it has over half of it, or this many streams there. Fewer meet in one pool by chance.
const CROWD_STREAMS_MIN: usize = 4;

/// Each tenant's part of this pool and of the fleet, at one instant.
pub(super) struct Claims {
    pub(super) here: Shares,
    /// In equal shares of all the pools.
    in_all: BTreeMap<Account, f64>,
    crowding: BTreeSet<Account>,
    applicant: Option<Applicant>,
}

/// What a tenant's streams on this worker show of all that it has.
#[derive(Default)]
struct Evidence {
    streams: usize,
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
            it.streams += 1;
            it.pages += pages;
            it.longest = it.longest.max(pages);
            it.counted = it.counted.max(in_pages(standing.other_tokens) + pages);
            fleet = standing;
        }
        let pools = (in_pages(fleet.pool_tokens) / pool.whole_size as f64).max(1.0);
        let crowds =
            |it: &Evidence| it.streams >= CROWD_STREAMS_MIN || 2.0 * it.pages > pool.size as f64;
        let crowding = evidence.iter().filter(|(_, it)| crowds(it)).map(|(&it, _)| it).collect();
        // A gateway counts only its own requests. So a tenant that crowds this pool is also taken to
        // have as much in every other, but for its longest stream.
        let in_all = evidence.into_iter().map(|(account, it)| {
            let elsewhere = if crowds(&it) { (it.pages - it.longest) * (pools - 1.0) } else { 0.0 };
            (account, it.counted.max(it.pages + elsewhere) / (here.equal_share(account) * pools))
        });
        let in_all = BTreeMap::from_iter(in_all);
        if let Some(Applicant { account, pages, .. }) = applicant
            && (in_all[&account] <= 1.0 || here.is_within_equal(account, pages as f64))
        {
            here = here.levelled();
        }
        Self { here, in_all, crowding, applicant }
    }

    pub(super) fn is_crowding(&self, account: Account) -> bool {
        self.crowding.contains(&account)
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
        let Some(Applicant { account, pages, may_preempt, .. }) = self.applicant else {
            return !self.is_within_share(holder) && self.here.heavy_hitter() == Some(holder);
        };
        let is_owed = self.is_within_share(account);
        let crowds_it_out = (is_owed || self.here.is_within_level(account, pages as f64))
            && self.is_crowding(holder)
            && !self.here.is_within_level(holder, 0.0)
            && self.in_all[&holder] > CLEARLY_MORE * self.in_all[&account];
        may_preempt && ((is_owed && !self.is_within_share(holder)) || crowds_it_out)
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

/// The stream that gives way when streams have outgrown the pool and no tenant is a heavy hitter: the shortest,
/// which is the cheapest to move, but not one of a tenant within its share while another's will do. One
/// that has yet to make a token goes last, since its first may be due.
pub fn victim_for_growth(engine: &impl Engine, pool: (PoolSpace, &Room)) -> Option<Owner> {
    let view = ClassView { engine, class: Class::Interactive };
    let claims = Claims::new(&view, (view.space(pool), pool.1), None);
    let begun = engine.streams().filter(|it| it.phase != Phase::Arriving);
    let order = |it: &Usage| {
        (
            !it.account.is_batch(),
            !it.phase.has_a_token(),
            claims.is_within_share(it.account),
            it.pages,
        )
    };
    Some(begun.min_by_key(order)?.owner)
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
