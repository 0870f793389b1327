//! The ID table: which gateways hold each request ID, the tokens of its answer, and whether it has been
//! cancelled. A token is delivered only once the table has it, and whoever commits the next owns the answer.
//!
//! ```text
//!  gateway                                 replica
//!  Client ── numbered commands ─▶ Service ── entries ─▶ the replicated log
//!         ◀─ outcomes, cancels ──         ◀─ Table ◀───┘
//! ```
//!
//! The [`Table`] is a pure state machine, so every replica that applies one log has one table. The
//! [`Service`] is a replica's side of its links to gateways, and the [`Client`] is a gateway's. None of
//! the three does I/O or reads a clock, and nor does the [`replica::Replica`] that keeps the log. Its
//! [`shell`] has the sockets.

mod client;
pub mod disk;
mod forecasts;
pub mod replica;
mod service;
pub mod shell;
mod table;
pub mod testing;

use std::time::Duration;

pub use client::{
    Action, Begun, CancelId, Client, Commit, Error, Event, LeaseLoss, LookupId, Opening, RunId,
};
pub use forecasts::Forecasts;
pub use service::{Output, Service};
pub use table::{Chunk, Cursor, Entry, RuleMistake, Settings, Table, UnknownRules};

/// In one shard.
pub const REPLICAS_MAX: usize = 7;

/// For how long an ID is known at least: a minute, and a little for the reply to reach the client.
pub const MEMORY: Duration = Duration::from_secs(61);

/// The most that another node's clock may have counted in that time.
fn allowing_for_drift(time: Duration) -> Duration {
    time + time / 64
}

/// How many commands a gateway may have sent whose outcomes it has not acknowledged.
const WINDOW: usize = 8192;

/// Marks the number of a lookup that a slow open has made, which asks only whether its ID is cancelled.
const OF_A_SLOW_OPEN: u64 = 1 << 63;

/// The most bytes of one answer in a reply.
const PIECE_BYTES_MAX: usize = 64 << 10;

/// A replica answers at most so many reads in one call.
const READS_PER_CALL_MAX: usize = 1024;
