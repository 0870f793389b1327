//! The fake model's streams as the policies see them.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_model::pages_for;
use baton_policy::decode::{Answer, Applicant, Engine, Phase, Steps, Usage, time_shares};
use baton_protocol::{Account, Class, PerClass, Priority};

use super::arrivals::Arrivals;
use super::batch::Batch;
use super::stream::{Stream, stream_work};
use crate::counters::Counters;
use crate::pace::WORK;

/// However slow the machine, its streams may add this much to an empty step.
const STREAMS_WORK_MIN: Duration = Duration::from_millis(1);

/// A cap on the batch, for when steps take no time.
const STREAMS_MAX: usize = 4096;

/// Streams that are held back may add one part in this many to a step, however many they are.
const OVERDUE_DIVISOR: u32 = 3;

/// Everything that has been admitted.
pub(super) struct Admitted<'a> {
    pub(super) now: Duration,
    pub(super) batch: &'a Batch,
    pub(super) arriving: &'a Arrivals,
}

impl Engine for Admitted<'_> {
    fn can_pause(&self) -> bool {
        false
    }

    fn steps(&self) -> Steps {
        let (PerClass { interactive, batch }, backfill) =
            (self.arriving.totals(), self.batch.backfill());
        let batch_streams = backfill.len() + batch.streams;
        Steps {
            streams: self.batch.len() - backfill.len() + interactive.streams,
            streams_max: STREAMS_MAX,
            work: self.batch.work_with(interactive.streams, interactive.tokens),
            batch_streams,
            batch_work: WORK.step(batch_streams, backfill.tokens() + batch.tokens)
                - WORK.step(0, 0),
            batch_work_max: Duration::MAX,
            empty_work: WORK.step(0, 0),
            work_allowed: WORK.step(0, 0) + STREAMS_WORK_MIN,
            pace: self.batch.pace().ratio(self.now),
            objective: self.batch.objective(),
        }
    }

    fn streams(&self) -> impl Iterator<Item = Usage> {
        let active = self.batch.active().chain(self.batch.backfill().streams()).map(Stream::usage);
        let held = self.batch.held().map(|it| it.usage_at(it.sequence.tokens(), Phase::HeldBack));
        let arriving =
            self.arriving.iter().map(|(it, tokens)| it.usage_at(*tokens, Phase::Arriving));
        active.chain(held).chain(arriving)
    }

    fn is_holding_back(&self, account: Account) -> bool {
        self.batch.held().any(|stream| stream.answer.account == account)
    }

    /// Pages are grown as they are needed, since a stream that finds none is cheap to move.
    fn pages_set_aside(&self, _: Class) -> usize {
        0
    }
}

pub(super) fn applicant(answer: &Answer, priority: Priority, tokens: usize) -> Applicant {
    let Answer { account, standing, .. } = *answer;
    Applicant { account, standing, priority, pages: pages_for(tokens), work: stream_work(tokens) }
}

/// Between steps: holds some of a heavy hitter's streams back while the step is too long.
/// Streams grow, so this is needed even when nobody is asking to join.
pub(super) fn balance(
    now: Duration,
    batch: &mut Batch,
    arriving: &Arrivals,
    counters: &mut Counters,
) {
    let limit = Admitted { now, batch, arriving }.steps().work_max(Priority::New);
    batch.release_overdue(now, limit / OVERDUE_DIVISOR);
    let admitted = Admitted { now, batch, arriving };
    // Streams whose pages are still arriving slow no step yet, and others may end before they do.
    let mut work = batch.work_with(0, 0);
    if work <= limit && batch.held().len() == 0 {
        return;
    }
    let (mut shares, mut spared) = (time_shares(&admitted, None).levelled(), BTreeSet::new());
    while work > limit
        && let Some(heavy) = shares.heavy_hitter_but(&spared)
    {
        // Its streams have only just joined, but the next tenant's may not have.
        let Some(saved) = batch.hold_back(now, heavy) else {
            spared.insert(heavy);
            continue;
        };
        shares.add(heavy, -saved.as_secs_f64());
        work -= saved;
        counters.streams_held_back += 1;
    }
    let first = |batch: &Batch| batch.held().next().map(|it| (it.answer.account, it.work()));
    while let Some((account, need)) = first(batch)
        && (work + need <= limit
            || shares.is_within_level(account, need.as_secs_f64())
            || batch.active().next().is_none())
    {
        batch.release(now);
        shares.add(account, need.as_secs_f64());
        work += need;
    }
}
