//! Who has last gone on with each sampled answer that has moved or been resumed, at any gateway.

use std::time::Duration;

use baton_protocol::{BodyDigest, LOG_LIFETIME, Mark, RESUME_WINDOW, RequestKey};
use baton_registry::Expiring;

/// Well over the time for which a worker runs a stream that has left it, and then keeps its log.
const LIFETIME: Duration = RESUME_WINDOW.saturating_add(LOG_LIFETIME).saturating_mul(2);

#[derive(Default)]
pub(crate) struct Marks(Expiring<(BodyDigest, Mark)>);

impl Marks {
    pub(crate) fn insert(&mut self, now: Duration, key: RequestKey, body: BodyDigest, mark: Mark) {
        self.0.insert(now + LIFETIME, key, (body, mark));
    }

    pub(crate) fn get(&self, key: RequestKey, body: BodyDigest) -> Option<Mark> {
        self.0.get(key).filter(|it| it.0 == body).map(|&(_, mark)| mark)
    }

    pub(crate) fn tick(&mut self, now: Duration) {
        while self.0.pop(now).is_some() {}
    }
}
