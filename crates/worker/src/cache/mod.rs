//! The pool, its bytes, their checksums, and the prefix cache. Nothing else touches a page.

mod index;
mod job;
mod seal;
mod sequence;
mod store;

pub use job::{Done, Job};
pub use seal::sealed_bytes;
pub(crate) use sequence::{Sequence, Suspended};
pub(crate) use store::{BrokenSeal, Cache, Purpose};
