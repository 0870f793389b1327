//! How much of a prompt its usage reports as cached.
//!
//! A second attempt finds in a cache what the first one computed, and that is no hit. So the figure is
//! the least that any attempt has found. One whose worker was never heard may have computed anything, so
//! it is taken to have found only what an earlier request is known to have sent.

pub(super) struct CacheHits {
    earlier: Option<u32>,
    latest: Option<u32>,
}

impl CacheHits {
    /// `max` is what an earlier try of the same request has found.
    pub(super) fn new(max: Option<u32>) -> Self {
        Self { earlier: max, latest: None }
    }

    /// A worker has been sent a new attempt, of whose prompt so many tokens had been sent before.
    pub(super) fn ask(&mut self, known_tokens: u32) {
        let earlier = self.least();
        *self = Self { earlier, latest: earlier.or(Some(known_tokens)) };
    }

    /// That worker expects to find that many tokens, or its engine has found them.
    pub(super) fn find(&mut self, tokens: u32) {
        self.latest = Some(tokens);
    }

    /// That worker has refused the attempt, and so computed nothing.
    pub(super) fn refuse(&mut self) {
        self.latest = None;
    }

    /// `None` if no worker may have computed any of the prompt.
    pub(super) fn least(&self) -> Option<u32> {
        self.earlier.into_iter().chain(self.latest).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_first_attempt(outcome: impl Fn(&mut CacheHits)) -> Option<u32> {
        let mut hits = CacheHits::new(None);
        hits.ask(16);
        outcome(&mut hits);
        hits.ask(16);
        hits.find(1200);
        hits.least()
    }

    #[test]
    fn what_an_attempt_may_have_computed_unheard_is_no_hit_for_the_next() {
        assert_eq!(after_a_first_attempt(|_| ()), Some(16));
        assert_eq!(after_a_first_attempt(|it| it.find(600)), Some(600));
        assert_eq!(after_a_first_attempt(CacheHits::refuse), Some(1200));
    }
}
