//! Who has lately asked for pages of the pool, for either stage.
//!
//! A tenant that is refused holds nothing, and must have a share all the same. So it counts as active
//! from when it asks, and tenants over an equal share must leave room for its next request.

use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Account, Class};

use crate::fairness::{CONTENTION_MEMORY, ORDINARY_SHARE, ROOM_SAVED_FOR, Shares, TENANTS_MAX};

/// One page in this many is left free beside that room, or tenants within their share would often
/// have to preempt a stream where a new request could have been refused.
const SLACK_DIVISOR: usize = 16;

/// Room is left only for a tenant that has asked this lately, or an idle pool would refuse requests
/// for one that has gone. Any other waits for its pages, or has a stream preempted.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// A prompt cannot be preempted, and one of this length keeps its pages for longer than a request can wait.
/// So it leaves room for longer: as long as a fleet may take to forget an overload.
const LONG_PROMPT_TOKENS: usize = 100_000;
const KEPT_FROM_LONG_PROMPTS_FOR: Duration = Duration::from_secs(9);

/// Or a trickle of shorter requests would keep such a prompt out of an idle pool for ever. Its turn is open
/// for a moment, since an attempt asks for pages twice, and may be made again.
const LONG_PROMPTS_TURN_EVERY: Duration = Duration::from_secs(30);
const TURN_OPEN_FOR: Duration = Duration::from_secs(1);

/// An engine's pool, in its own pages.
#[derive(Clone, Copy)]
pub struct PoolSpace {
    pub page_tokens: usize,
    /// What one class may have of `whole_size`.
    pub size: usize,
    pub whole_size: usize,
    /// Free, or only cached.
    pub available: usize,
}

#[derive(Default)]
pub struct Room {
    /// Each tenant's latest request: its weight, when it came, and its pages.
    asked: BTreeMap<Account, (Duration, usize)>,
    /// The same for those that no longer count as active.
    asked_earlier: BTreeMap<Account, (Duration, usize)>,
    swept_at: Duration,
    /// When a long prompt was last given room that was being kept.
    turn_began_at: Cell<Option<Duration>>,
}

impl Room {
    pub fn note(&mut self, now: Duration, account: Account, pages: usize) {
        if now - self.swept_at > ROOM_SAVED_FOR {
            let gone = self.asked.extract_if(.., |_, (at, _)| now - *at >= CONTENTION_MEMORY);
            self.asked_earlier.extend(gone);
            self.asked_earlier.retain(|_, (at, _)| now - *at < KEPT_FROM_LONG_PROMPTS_FOR);
            self.swept_at = now;
        }
        self.asked_earlier.remove(&account);
        if self.asked.remove(&account).is_some() || self.asked.len() < TENANTS_MAX {
            self.asked.insert(account, (now, pages));
        }
    }

    /// The pool as that class sees it, where the other class holds `other_pages`. Batch work gives its
    /// pages back on demand. That wastes passes, so it also leaves room for the next interactive request.
    pub fn space_for(&self, class: Class, pool: PoolSpace, other_pages: usize) -> PoolSpace {
        let other_pages = other_pages.min(pool.size - pool.available);
        if class == Class::Interactive {
            return PoolSpace { available: pool.available + other_pages, ..pool };
        }
        let asked = self.asked.iter().filter(|(it, _)| !it.is_batch()).map(|(_, it)| it.1);
        let largest = asked.max().or((other_pages > 0).then_some(0));
        let kept = largest.map_or(0, |pages| pages.max(pool.size / SLACK_DIVISOR));
        PoolSpace {
            size: pool.size.saturating_sub(other_pages + kept).max(1),
            available: pool.available.saturating_sub(kept),
            ..pool
        }
    }

    pub fn shares(
        &self,
        class: Class,
        pool: PoolSpace,
        holdings: impl Iterator<Item = (Account, f64)>,
        applicant: Option<Account>,
    ) -> Shares {
        let askers =
            self.asked.keys().filter(|it| it.class == class).map(|&account| (account, 0.0));
        Shares::new(pool.size as f64, ORDINARY_SHARE, holdings.chain(askers), applicant)
    }

    /// Whether a new request of `pages`, of which the pool lacks `new_pages`, would take its tenant
    /// over an equal share, and leave no room for another that is within one. Where their weights differ,
    /// what small tenants leave is counted in their shares too. Ask only if the pool has its pages: a no may use up a turn.
    pub fn is_kept_from(
        &self,
        now: Duration,
        account: Account,
        pages: usize,
        new_pages: usize,
        pool: PoolSpace,
        holdings: impl Iterator<Item = (Account, f64)>,
    ) -> bool {
        let left = pool.available.saturating_sub(new_pages);
        let is_long = |pages: usize| pages * pool.page_tokens >= LONG_PROMPT_TOKENS;
        let is_recent = |at: Duration| now - at < KEPT_FOR;
        let earlier = self.asked_earlier.iter().take_while(|_| is_long(new_pages));
        let others = self.asked.iter().chain(earlier);
        let others = others.filter(|(it, _)| **it != account && it.class == account.class);
        let mut shut_out = others
            .filter(|&(_, &(at, wanted))| match is_recent(at) {
                true => wanted > left.saturating_sub(pool.size / SLACK_DIVISOR),
                // A long prompt that may come has no better claim than one that is here.
                false => {
                    now - at < KEPT_FROM_LONG_PROMPTS_FOR
                        && is_long(new_pages)
                        && !is_long(wanted)
                        && wanted > left
                }
            })
            .peekable();
        if shut_out.peek().is_none() {
            return false;
        }
        let holdings = holdings.chain(shut_out.clone().map(|(&other, _)| (other, 0.0)));
        let shares = self.shares(account.class, pool, holdings, Some(account));
        let gives_way_to = |other: Account, wanted: f64| match other.weight.cmp(&account.weight) {
            Ordering::Equal => shares.is_within_equal(other, wanted),
            Ordering::Less => {
                shares.is_within_equal(other, wanted)
                    && !shares.is_within_fair(account, pages as f64 + wanted)
            }
            Ordering::Greater => {
                shares.is_within_equal(other, wanted)
                    || (shares.is_within_fair(other, wanted)
                        && !shares.is_within_fair(account, pages as f64))
            }
        };
        let owed = shut_out.filter(|&(&other, &(_, wanted))| gives_way_to(other, wanted as f64));
        !shares.is_within_equal(account, pages as f64)
            && owed
                .map(|(_, &(at, _))| at)
                .max()
                .is_some_and(|at| is_recent(at) || !self.take_turn(now))
    }

    /// The turn is the pool's, or several tenants with long prompts would have all of its time.
    fn take_turn(&self, now: Duration) -> bool {
        let last = self.turn_began_at.get().filter(|&at| now < at + LONG_PROMPTS_TURN_EVERY);
        self.turn_began_at.set(last.or(Some(now)));
        last.is_none_or(|at| now < at + TURN_OPEN_FOR)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Tenant;

    use super::*;

    /// At which of these seconds an empty pool of 20,000 pages takes them, each 5 s after another tenant asked for
    /// `earlier_pages`.
    fn admitted_at(pages: usize, earlier_pages: usize, seconds: &[u64]) -> Vec<u64> {
        let [one, other] = [b"a", b"b"].map(|it| Account::ordinary(Tenant::named(it)));
        let (mut room, size) = (Room::default(), 20_000);
        let pool = PoolSpace { page_tokens: 16, size, whole_size: size, available: size };
        let is_admitted = |&second: &u64| {
            room.note(Duration::from_secs(second - 5), other, earlier_pages);
            !room.is_kept_from(
                Duration::from_secs(second),
                one,
                pages,
                pages,
                pool,
                std::iter::empty(),
            )
        };
        seconds.iter().copied().filter(is_admitted).collect()
    }

    #[test]
    fn an_empty_pool_is_not_kept_from_one_long_prompt_for_another() {
        assert_eq!(admitted_at(12_500, 7500, &[5, 15]), [5, 15]);
    }

    #[test]
    fn nor_for_a_shorter_one_that_would_fit_beside_it() {
        assert_eq!(admitted_at(16_000, 4000, &[5, 15]), [5, 15]);
    }

    #[test]
    fn a_prompt_that_almost_fills_a_pool_has_its_turn_between_shorter_ones() {
        assert_eq!(admitted_at(16_000, 4001, &[5, 5, 15, 25, 35, 45]), [5, 5, 35]);
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "it never had a turn")]
        fn a_prompt_that_almost_fills_a_pool_has_a_turn_beside_a_tenant_that_asks_every_second() {
            let [one, other] = [b"a", b"b"].map(|it| Account::ordinary(Tenant::named(it)));
            let size = 20_000;
            let pool = PoolSpace { page_tokens: 16, size, whole_size: size, available: size };
            let has_a_turn = |other_asks_every: u64| {
                let mut room = Room::default();
                (0..120).any(|second| {
                    if second % other_asks_every == 0 {
                        room.note(Duration::from_secs(second), other, 4001);
                    }
                    let now = Duration::from_millis(1000 * second + 500);
                    !room.is_kept_from(now, one, 16_000, 16_000, pool, std::iter::empty())
                })
            };
            assert!(has_a_turn(2), "the control");
            assert!(has_a_turn(1), "it never had a turn");
        }
    }
}
