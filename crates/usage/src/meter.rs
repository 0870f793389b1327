//! One connection's end of the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::log::UsageLog;
use crate::reading::{Connection, Deposit, Origin, Request};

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
    is_unlogged: bool,
    deposit: Option<Deposit>,
}

impl Meter {
    pub fn new(log: &UsageLog, request: Request) -> Self {
        let rest = Rest {
            log: log.clone(),
            request: Some(request),
            origin: None,
            outcome: "closed",
            is_unlogged: false,
            deposit: None,
        };
        Self { connection: None, rest: Box::new(rest) }
    }

    /// Says whether the answer is served without the ID table, so that only its own lines can bill it.
    pub fn unlogged(mut self, is_unlogged: bool) -> Self {
        self.rest.is_unlogged = is_unlogged;
        self
    }

    /// Keeps `deposit` for as long as any of its lines wait in the buffer.
    pub fn paid_with(mut self, deposit: Option<impl Send + Sync + 'static>) -> Self {
        self.rest.deposit = deposit.map(|it| Box::new(it) as Deposit);
        self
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

    /// Has the place so far outlive this process. An unlogged answer gets a line for that. Any other
    /// returns its name, under which the caller must tell the ID table.
    pub fn checkpoint(&self) -> Option<u64> {
        let connection = self.connection.as_ref()?;
        if self.rest.is_unlogged {
            self.rest.log.hurry(connection.number);
            return None;
        }
        Some(connection.origin.answer)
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
        let _deposit = self.rest.deposit.take();
        let connection = |number| Connection { number, request, origin, places, _deposit };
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
