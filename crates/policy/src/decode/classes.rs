//! What each class sees of an engine.
//!
//! To an interactive stream it has no batch streams, and their pages are available. To a batch stream it
//! is a smaller engine: what the interactive ones leave. The same policies then share out each.

use std::time::Duration;

use baton_protocol::{Account, Class, ItlObjective, Owner};

use super::engine::{Engine, Steps, Usage};
use crate::fairness::Shares;
use crate::room::{PoolSpace, Room};

/// Batch streams take turns, so this many times as many are admitted as a step has time for.
/// So steps stay full while some are arriving, and while the interactive load varies.
const BATCH_OVERCOMMIT: f64 = 1.25;

pub(super) struct ClassView<'a, E> {
    pub(super) engine: &'a E,
    pub(super) class: Class,
}

impl<E: Engine> ClassView<'_, E> {
    pub(super) fn space(&self, (pool, askers): (PoolSpace, &Room)) -> PoolSpace {
        let Steps { streams, batch_streams, .. } = self.engine.steps();
        let others = self.engine.streams().filter(|it| it.account.class != self.class);
        let pages = || others.map(|it| it.pages).sum();
        match self.class {
            Class::Interactive if batch_streams == 0 => pool,
            Class::Batch if streams == 0 => askers.space_for(self.class, pool, 0),
            _ => askers.space_for(self.class, pool, pages()),
        }
    }
}

impl<E: Engine> Engine for ClassView<'_, E> {
    fn can_pause(&self) -> bool {
        self.engine.can_pause()
    }

    fn steps(&self) -> Steps {
        let steps = self.engine.steps();
        if self.class == Class::Interactive {
            return steps;
        }
        Steps {
            streams: steps.batch_streams,
            streams_max: steps.streams_max.saturating_sub(steps.streams),
            work: steps.batch_work,
            empty_work: Duration::ZERO,
            work_allowed: steps.work_left().mul_f64(BATCH_OVERCOMMIT),
            // Batch streams have none, so that is their only limit.
            objective: ItlObjective(Duration::ZERO),
            ..steps
        }
    }

    fn streams(&self) -> impl Iterator<Item = Usage> {
        self.engine.streams().filter(|it| it.account.class == self.class)
    }

    fn is_holding_back(&self, account: Account) -> bool {
        self.engine.is_holding_back(account)
    }

    fn pages_set_aside(&self, class: Class) -> usize {
        self.engine.pages_set_aside(class)
    }
}

/// The batch stream that gives way next. It belongs to the tenant that has the most by `amount`, for its
/// weight, and is the nearest to what is `lacking`.
pub(super) fn batch_victim<E: Engine>(
    engine: &E,
    amount: fn(&Usage) -> usize,
    lacking: usize,
) -> Option<Owner> {
    let can_give_way =
        |it: &Usage| it.account.is_batch() && (engine.can_pause() || it.phase.has_a_token());
    let streams = Vec::from_iter(engine.streams().filter(can_give_way));
    let holdings = streams.iter().map(|it| (it.account, amount(it) as f64));
    let largest = Shares::new(0.0, 0.0, holdings, None).largest()?;
    let own = streams.iter().rev().filter(|it| it.account == largest);
    Some(own.min_by_key(|it| (!it.phase.has_a_token(), amount(it).abs_diff(lacking)))?.owner)
}
