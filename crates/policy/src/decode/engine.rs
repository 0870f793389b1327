//! What the policies know of an engine that decodes.
//!
//! Work is time by the engine's own cost model. The pace turns it into wall time.

use std::ops::Range;
use std::time::Duration;

use baton_protocol::{Account, Class, ItlObjective, Owner, Priority, Standing};

/// For a stream that has lost its machine, slow is better than stopped.
const RUNNING_STEP_FACTOR: f64 = 1.62;

/// Between these shares of the pool, interactive streams leave batch work ever less of a step.
const POOL_SHARES_OF_SHORTAGE: Range<f64> = 0.7..0.85;

/// Everything that an engine has admitted, at one instant.
pub trait Engine {
    /// A stream that gives up its pages is paused where it is, and need not move. So it may be one that
    /// has yet to make a token.
    fn can_pause(&self) -> bool;

    fn steps(&self) -> Steps;

    /// Oldest first, if it can pause them.
    fn streams(&self) -> impl Iterator<Item = Usage>;

    fn is_holding_back(&self, account: Account) -> bool;

    /// How many available pages are set aside for streams to grow into, of those that do not give way to
    /// that class. Only a tenant within an equal share may have them for a new request.
    fn pages_set_aside(&self, class: Class) -> usize;
}

/// The batch as a whole. Only the fields that say so count the streams of batch requests.
#[derive(Clone, Copy)]
pub struct Steps {
    pub streams: usize,
    pub streams_max: usize,
    /// Of a step with every stream that is not held back.
    pub work: Duration,
    pub batch_streams: usize,
    /// What all of those would add to a step.
    pub batch_work: Duration,
    /// The most that they may add, however much time the objective leaves.
    pub batch_work_max: Duration,
    /// Of a step with no stream.
    pub empty_work: Duration,
    /// A step may have this much however slow the machine is. So a fleet that cannot meet the objective
    /// still serves a few streams, and any one fits.
    pub work_allowed: Duration,
    /// Wall time for each unit of work, as measured.
    pub pace: f64,
    pub objective: ItlObjective,
}

/// What one stream has of its engine.
#[derive(Clone, Copy)]
pub struct Usage {
    pub owner: Owner,
    pub account: Account,
    pub standing: Standing,
    pub phase: Phase,
    /// With any that are set aside for it.
    pub pages: usize,
    /// What it adds to a step.
    pub work: Duration,
}

/// A stream that wants to join.
#[derive(Clone, Copy)]
pub struct Applicant {
    pub account: Account,
    pub standing: Standing,
    pub priority: Priority,
    /// Whether streams of its class may have to give way to it.
    pub may_preempt: bool,
    /// With any that are here already, or will be set aside for it.
    pub pages: usize,
    /// What it would add to a step.
    pub work: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Its pages are on their way.
    Arriving,
    /// It is in the batch, and has yet to make a token here.
    Starting,
    Stepping,
    HeldBack,
}

impl Steps {
    /// Of a step with the streams that do not give way to that class.
    pub fn work_met_by(self, class: Class) -> Duration {
        if class.is_batch() { self.work + self.batch_work } else { self.work }
    }

    /// What batch work may add to a step.
    pub fn work_left(self) -> Duration {
        let on_time = self.objective.backfilled().div_f64(self.pace.max(0.001));
        on_time.max(self.work_allowed).saturating_sub(self.work).min(self.batch_work_max)
    }

    /// The same, where interactive streams have that share of the pool. Slower tokens keep their pages
    /// for longer, so batch work must not slow streams that are nearly out of pages.
    pub fn work_left_beside(self, pool_share: f64) -> Duration {
        let Range { start, end } = POOL_SHARES_OF_SHORTAGE;
        self.work_left().mul_f64(((end - pool_share) / (end - start)).clamp(0.0, 1.0))
    }

    /// The most work that a step may have. It never rises as the machine slows.
    pub fn work_max(self, priority: Priority) -> Duration {
        let on_time = self.objective.step_max().div_f64(self.pace.max(0.001));
        let limit = on_time.max(self.work_allowed);
        match priority {
            Priority::New => limit,
            Priority::Running => limit.mul_f64(RUNNING_STEP_FACTOR),
        }
    }
}

/// How full `share` of an engine would be if its steps were slowed from `gap` to the objective. By
/// Little's law, streams pile up in proportion to the time between their tokens.
pub fn share_when_packed(
    share: f32,
    gap: Duration,
    empty_step: Duration,
    objective: ItlObjective,
) -> f32 {
    let gap = gap.max(empty_step);
    // Long streams fill the pool while steps are still quick, so they never come to be that slow.
    let gap_when_full = empty_step.as_secs_f32() + (gap - empty_step).as_secs_f32() / share;
    share * (gap_when_full.min(objective.round_max().as_secs_f32()) / gap.as_secs_f32()).max(1.0)
}

impl Phase {
    pub(super) fn has_a_token(self) -> bool {
        matches!(self, Self::Stepping | Self::HeldBack)
    }
}
