//! The prefill node: it turns prompts into pages, and writes them into a decode node's pool.
//!
//! [`Prefill`] is the whole of its logic, with no I/O and no clock. [`shell`] puts that on sockets.

mod node;
mod outlets;
mod passes;
mod report;
pub mod shell;
mod store;

pub use node::{Action, Prefill, Settings};
pub use outlets::OutletId;
pub use store::Counts;
