//! Ranks duplicates at different gateways. The later connection keeps the answer, since the earlier may be dead.

use std::cmp::Ordering;
use std::time::Duration;

use smallvec::SmallVec;

use super::answer::Answer;
use crate::ClientId;

/// Wall clocks are overruled by ages that differ by more than this.
const CLOCK_ERROR_MAX: Duration = Duration::from_millis(100);

/// When a client came.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    /// How long ago. That needs no clocks to agree, but another gateway's is too low by its time in transit.
    pub(crate) age: Duration,
    /// See [`crate::Terms::came_at`].
    pub(crate) came_at: Option<Duration>,
}

impl Arrival {
    /// Whether this client came before the rival's, in reply to a call that took `round_trip`. Two
    /// duplicates must not each lose a choice, so a close race is decided by what all their choices share.
    pub(super) fn precedes(self, rival: Self, round_trip: Duration, leases: Ordering) -> bool {
        match self.came_at.zip(rival.came_at) {
            None => self.age >= rival.age,
            Some(_) if self.age > rival.age.saturating_add(round_trip + CLOCK_ERROR_MAX) => true,
            Some(_) if self.age + CLOCK_ERROR_MAX < rival.age => false,
            Some((own, rivals)) => own.cmp(&rivals).then(leases).is_lt(),
        }
    }
}

/// When each of a request's clients came, by the gateway's own clock and by the wall's. Some may have gone.
#[derive(Default)]
pub(super) struct Arrivals(SmallVec<[(ClientId, Duration, Option<Duration>); 1]>);

impl Arrivals {
    pub(super) fn add(
        &mut self,
        answer: &Answer,
        client: ClientId,
        at: Duration,
        came_at: Option<Duration>,
    ) {
        self.0.retain(|(client, ..)| answer.clients().any(|it| it == *client));
        self.0.push((client, at, came_at));
    }

    /// Of the clients that the answer still has.
    pub(super) fn latest(&self, answer: &Answer, now: Duration) -> Option<Arrival> {
        let present = self.0.iter().filter(|(client, ..)| answer.clients().any(|it| it == *client));
        let &(_, at, came_at) = present.max_by_key(|(_, at, came_at)| (came_at, at))?;
        Some(Arrival { age: now.saturating_sub(at), came_at })
    }
}
