//! The second stage: pages arrive, and become tokens.
//!
//! ```text
//!  Reserve ─▶ arriving ─▶ in the batch ⇄ held back
//!                           ▲      │ finished, aborted, preempted, or its gateway is lost
//!                    Detach │      ▼
//!                           └── parked
//! ```
//!
//! `Migrate` sends a stream's pages to another worker, and leaves the stream as it is.

mod admitted;
mod arrivals;
mod backfill;
mod batch;
mod draws;
mod stage;
mod stepped;
mod stream;

pub(crate) use draws::Draws;
pub(crate) use stage::Decode;
