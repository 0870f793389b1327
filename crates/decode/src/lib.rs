//! The decode node: it owns a page pool, and turns pages into tokens.
//!
//! [`Decode`] is the whole of its logic, with no I/O and no clock. [`shell`] puts that on sockets.

mod batch;
mod node;
mod report;
mod sabotage;
mod sequence;
pub mod shell;
mod transfers;

pub use node::{Action, Decode, Settings};
pub use report::Counters;
pub use sabotage::Sabotage;
