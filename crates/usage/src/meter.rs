//! One connection's end of the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::log::UsageLog;
use crate::reading::{Connection, Origin, Request};

/// Counts what is written to one client. Dropping it logs the end, if anything was written.
pub struct Meter {
    /// None until the first token. It is all that a later token touches.
    connection: Option<Arc<Connection>>,
    rest: Box<Rest>,
}

struct Rest {
    log: UsageLog,
    request: Option<Request>,
    origin: Option<Origin>,
    outcome: &'static str,
}

impl Meter {
    pub fn new(log: &UsageLog, request: Request) -> Self {
        let rest =
            Rest { log: log.clone(), request: Some(request), origin: None, outcome: "closed" };
        Self { connection: None, rest: Box::new(rest) }
    }

    /// It must be given before the first token.
    pub fn set_origin(&mut self, origin: Origin) {
        self.rest.origin = Some(origin);
    }

    /// Notes that a choice has been written up to that place. Word of a later place may have come first.
    #[inline]
    pub fn advance(&mut self, choice: usize, place: u32) {
        match &self.connection {
            Some(connection) => {
                let written = &connection.places[choice];
                written.store(place.max(written.load(Relaxed)), Relaxed);
            }
            None => self.begin(choice, place),
        }
    }

    /// Begins to load the count that the next token will change.
    pub fn prefetch(&self) {
        self.connection.iter().for_each(|it| baton_runtime::prefetch(&it.places));
    }

    /// Says how the answer has ended. Without that, its client is taken to have hung up.
    pub fn set_outcome(&mut self, outcome: &'static str) {
        self.rest.outcome = outcome;
    }

    #[cold]
    fn begin(&mut self, choice: usize, place: u32) {
        let request = self.rest.request.take().expect("it begins once");
        let origin = self.rest.origin.expect("it is known before any token");
        let mut places = request.skipped.clone();
        places[choice] = place;
        let places = places.into_iter().map(Into::into).collect();
        let connection = |number| Connection { number, request, origin, places };
        self.connection = Some(self.rest.log.begin(connection));
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if let Some(connection) = &self.connection {
            self.rest.log.end(connection.number, self.rest.outcome);
        }
    }
}
