//! A pool of pages with its cache, seals and transfers. It knows no model and no engine: a page is
//! opaque bytes under a name.
//!
//! There is one way to move pages, whatever they are for. The receiver opens a ticket in
//! [`Incoming`], and the source sends pages under it from [`Outgoing`]. Both pin what they use in the
//! [`Cache`], and leave an [`Action`] in the [`Outbox`] for whatever needs I/O or a thread.
//! Cached pages outlive the pool's evictions in the [`HostTier`].
//! Only [`devices`], which carries those out, has any I/O or a clock.

mod cache;
mod counters;
pub mod devices;
mod host;
mod incoming;
mod link;
mod outbox;
mod outgoing;
mod report;
mod sabotage;
mod watchdog;

pub use cache::{
    BrokenSeal, Cache, Direction, Done, Job, NAMES_PER_PREFETCH, Purpose, SEAL_BYTES, SLOTS,
    SlotTable, WriteSlot,
};
pub use counters::Counters;
pub use host::{Found, HostTier};
pub use incoming::{Arrived, Cause, Expected, Incoming};
pub use link::Link;
pub use outbox::{Action, Outbox, Owner};
pub use outgoing::Outgoing;
pub use sabotage::Sabotage;
