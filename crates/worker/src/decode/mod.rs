//! The second stage: pages arrive, and become tokens.
//!
//! ```text
//!  Reserve ─▶ arriving ─▶ in the batch ⇄ held back
//!                           ▲      │ finished, aborted, preempted, migrated, or its gateway is lost
//!                     Adopt │      ▼
//!                           └── parked ── Migrate ─▶ its pages are sent to another worker
//! ```

mod admission;
mod arrivals;
mod batch;
mod budget;
mod parked;
mod stage;
mod stream;

pub(crate) use stage::Decode;
