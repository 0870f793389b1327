//! The pool, its bytes, their checksums, and the prefix cache. Nothing else touches a page.

mod index;
mod job;
mod seal;
mod slot_table;
mod store;

pub(crate) use index::Index;
pub(crate) use job::HostMemory;
pub use job::{Direction, Done, Job};
pub use seal::{SEAL_BYTES, SLOTS, WriteSlot};
pub use slot_table::{NAMES_PER_PREFETCH, SlotTable};
pub use store::{BrokenSeal, Cache, Purpose};
