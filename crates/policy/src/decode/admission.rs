//! Which streams there is room for, in the step's time and in the pool, and who gives way.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::{Account, Class, Owner, PerClass, Priority, Refusal};

use super::claims::Claims;
use super::classes::{ClassView, batch_victim};
use super::engine::{Applicant, Engine, Phase};
use crate::fairness::{ORDINARY_SHARE, ROOM_SAVED_FOR, Shares};
use crate::room::{PoolSpace, Room};

/// Dynamic thresholds, as in a switch's shared buffer: a new request must leave free this part of what
/// its tenant has above an equal share. So the largest tenant is refused first, and the next one next.
/// Pages need less, since long requests leave gaps that short ones can use.
const TIME_SLACK: f64 = 1.0 / 32.0;
const PAGE_SLACK: f64 = 1.0 / 128.0;

/// In a busy fleet pages come free all the time, here or elsewhere. So a new request takes them from a
/// stream, running or waiting, only when its tenant has asked for this long. Its gateway waits longer.
const CLAIM_AFTER: Duration = Duration::from_millis(500);

/// A stream may wait for long. So of the room that is saved for it, tenants within an equal share may have one
/// page of the pool in this many, if no other stream must give way to them.
const UNSAVED_ONE_IN: usize = 16;

/// Tenants within an equal share may take a full batch this many streams over its cap.
const STREAMS_OVERCOMMITTED_MAX: usize = 1024;

#[derive(Default)]
pub struct Admission {
    classes: PerClass<Waiters>,
}

/// Who, of one class, is waiting for pages.
#[derive(Default)]
struct Waiters {
    saves_room_until: Duration,
    /// The most pages that have been available while room has been saved.
    pages_saved: usize,
    /// A stream that would take its tenant above the level may keep out only that tenant's requests.
    saves_own_room_until: BTreeMap<Account, Duration>,
    /// Since when each tenant has asked for streams' pages, and when it will count as having stopped.
    claims: BTreeMap<Account, Range<Duration>>,
}

impl Admission {
    /// Checks that the steps have time and a place for it. It may be admitted at a heavy hitter's
    /// expense, whose streams the engine then holds back.
    pub fn find_time<E: Engine>(&self, engine: &E, applicant: Applicant) -> Result<(), Refusal> {
        let engine = &ClassView { engine, class: applicant.account.class };
        let (Applicant { account, priority, .. }, steps) = (applicant, engine.steps());
        let (limit, work) = (steps.work_max(priority), steps.work.saturating_add(applicant.work));
        let is_new = priority == Priority::New;
        let refusal = |shares: Shares| match shares.is_outranked(account) {
            true => Refusal::OverShare,
            false => Refusal::Busy,
        };
        if is_new && engine.is_holding_back(account) {
            return Err(Refusal::OverShare);
        }
        if let Some(over) = steps.streams.checked_sub(steps.streams_max) {
            let shares = place_shares(engine, account);
            if over >= STREAMS_OVERCOMMITTED_MAX {
                return Err(refusal(shares));
            } else if !shares.is_owed(account, 1.0) {
                return Err(Refusal::OverShare);
            }
        }
        if work + work.mul_f64(TIME_SLACK) <= limit {
            return Ok(());
        }
        let need = applicant.work.as_secs_f64();
        let shares = time_shares(engine, Some(account)).seen_by(account, need);
        let claimable = shares.claimable(account, need);
        let slack = if is_new { shares.excess(account) * TIME_SLACK } else { 0.0 };
        let [claimable, slack] = [claimable, slack].map(Duration::from_secs_f64);
        if shares.is_owed(account, need) || work + slack <= limit + claimable {
            return Ok(());
        }
        Err(if work <= limit { Refusal::OverShare } else { refusal(shares) })
    }

    /// Returns how many pages must be available, which a heavy hitter may have to be preempted for.
    ///
    /// Pages are grown as they are needed, because most clients ask for far more tokens than they
    /// get. New requests leave a little for that, and nothing while a stream is waiting.
    pub fn find_pages<E: Engine>(
        &mut self,
        now: Duration,
        engine: &E,
        applicant: Applicant,
        new_pages: usize,
        (pool, askers): (PoolSpace, &Room),
    ) -> Result<usize, Refusal> {
        let view = ClassView { engine, class: applicant.account.class };
        let space = view.space((pool, askers));
        let need = self.classes[view.class].find_pages(
            now,
            &view,
            applicant,
            new_pages,
            (space, askers),
        )?;
        Ok(need + pool.available.saturating_sub(space.available))
    }

    /// A stream is waiting for pages.
    pub fn save_room(&mut self, now: Duration, class: Class) {
        self.classes[class].save_room(now);
    }
}

impl Waiters {
    fn find_pages<E: Engine>(
        &mut self,
        now: Duration,
        engine: &ClassView<E>,
        applicant: Applicant,
        new_pages: usize,
        (pool, askers): (PoolSpace, &Room),
    ) -> Result<usize, Refusal> {
        let Applicant { account, priority, pages: own, .. } = applicant;
        let claims = LazyCell::new(|| Claims::new(engine, (pool, askers), Some(applicant)));
        let (is_new, streams) = (priority == Priority::New, engine.steps().streams);
        self.saves_own_room_until.retain(|_, until| now < *until);
        let is_kept = || {
            new_pages <= pool.available
                && askers.is_kept_from(now, account, own, new_pages, pool, pages(engine))
        };
        let is_set_aside = || {
            let set_aside = engine.pages_set_aside(account.class);
            set_aside > 0
                && new_pages + set_aside > pool.available
                && !claims.here.is_owed_beside_another(account, own as f64)
        };
        // A lone stream that can be paused at any time is in nobody's way.
        let is_in_the_way = || {
            (streams > 0 || !engine.can_pause())
                && (is_kept() || is_set_aside())
                && (claims.here.has_one_tenant() || !claims.is_within_share(account))
        };
        if is_new && (self.saves_own_room_until.contains_key(&account) || is_in_the_way()) {
            return Err(Refusal::OverShare);
        }
        let need = new_pages + if is_new { streams.min(pool.size / 50) } else { 0 };
        let is_saving_room = is_new && now < self.saves_room_until;
        self.pages_saved =
            if now < self.saves_room_until { self.pages_saved.max(pool.available) } else { 0 };
        let room = if is_saving_room { 0.0 } else { pool.available as f64 };
        if need as f64 + pool.size as f64 * PAGE_SLACK <= room {
            return Ok(need);
        }
        let shares = &claims.here;
        let is_owed = claims.is_within_share(account) && !shares.has_one_tenant();
        // In small pools one long answer is over an equal share, and would wait for as long as others came.
        let is_only_stream =
            || !is_new && applicant.standing.other_tokens == 0 && !claims.is_crowding(account);
        let is_modest = is_owed
            || shares.has_one_tenant()
            || shares.is_within_level(account, own as f64)
            || is_only_stream();
        // Even a heavy hitter's running stream leaves slack, or it would take back what it has just
        // lost.
        let slack = if (is_new && !is_owed) || !is_modest {
            shares.excess(account) * PAGE_SLACK
        } else {
            0.0
        };
        let (claimable, claimable_now) = claims.claimable(engine);
        let kept = self.pages_saved.saturating_sub(pool.size / UNSAVED_ONE_IN);
        if is_saving_room && is_owed && claimable == 0 && kept > 0 && need + kept <= pool.available
        {
            return Ok(need);
        }
        let room = if claimable > 0 { (pool.available + claimable) as f64 } else { room };
        if need as f64 + slack <= room {
            let is_claim = is_new && (is_saving_room || need > pool.available);
            let must_wait =
                is_claim && !shares.has_majority() && self.claim(now, account) < CLAIM_AFTER;
            // Prompts cannot be preempted, so no stream is until that would be enough.
            let is_ready = new_pages <= pool.available + claimable_now;
            return if must_wait || !is_ready { Err(Refusal::NoRoomYet) } else { Ok(need) };
        }
        let fits = need as f64 <= room;
        if !is_new && is_modest {
            self.save_room(now);
        } else if !is_new {
            self.saves_own_room_until.insert(account, now + ROOM_SAVED_FOR);
        }
        // A gateway takes any other refusal to hold for every tenant.
        let is_over_share = fits || shares.is_outranked(account) || (!is_new && !is_modest);
        Err(match is_saving_room {
            _ if is_over_share => Refusal::OverShare,
            true => Refusal::Busy,
            false => Refusal::NoRoom,
        })
    }

    /// Returns for how long the tenant has been asking.
    fn claim(&mut self, now: Duration, account: Account) -> Duration {
        self.claims.retain(|_, claim| now < claim.end);
        let claim = self.claims.entry(account).or_insert(now..now);
        claim.end = now + ROOM_SAVED_FOR;
        now - claim.start
    }

    fn save_room(&mut self, now: Duration) {
        self.saves_room_until = now + ROOM_SAVED_FOR;
    }
}

/// The stream that gives up its place in a full batch: one of a batch request, or else the newest of the
/// tenant that has the most.
pub fn victim_for_place(engine: &impl Engine, applicant: Applicant) -> Option<Owner> {
    let Applicant { account: applicant, may_preempt, .. } = applicant;
    if let Some(victim) = batch_victim(engine, |_| 1, 1).filter(|_| !applicant.is_batch()) {
        return Some(victim);
    }
    let engine = &ClassView { engine, class: applicant.class };
    let shares = place_shares(engine, applicant).levelled();
    let heavy = shares.heavy_hitter().filter(|_| may_preempt && shares.is_owed(applicant, 1.0))?;
    let streams = engine.streams().filter(|it| it.account == heavy);
    Some(streams.max_by_key(|it| it.phase.has_a_token())?.owner)
}

/// Shares of a step, in seconds of work. With no applicant, they are the interactive streams'.
pub fn time_shares(engine: &impl Engine, applicant: Option<Account>) -> Shares {
    let engine = ClassView { engine, class: applicant.map_or(Class::Interactive, |it| it.class) };
    let steps = engine.steps();
    let capacity = steps.work_max(Priority::New).saturating_sub(steps.empty_work);
    let active = engine.streams().filter(|it| it.phase != Phase::HeldBack);
    let holdings = active.map(|it| (it.account, it.work.as_secs_f64()));
    Shares::new(capacity.as_secs_f64(), ORDINARY_SHARE, holdings, applicant)
}

fn place_shares(engine: &impl Engine, applicant: Account) -> Shares {
    let holdings = engine.streams().map(|it| (it.account, 1.0));
    Shares::new(engine.steps().streams_max as f64, ORDINARY_SHARE, holdings, Some(applicant))
}

fn pages(engine: &impl Engine) -> impl Iterator<Item = (Account, f64)> {
    engine.streams().map(|it| (it.account, it.pages as f64))
}
