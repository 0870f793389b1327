//! The worker: one pool of pages, one NIC, and both stages of the fake model.
//!
//! [`Worker`] is the whole of its logic, with no I/O and no clock. [`shell`] puts that on sockets
//! and threads. Each part owns its state, and knows only those below it:
//!
//! ```text
//! node                 routes calls and events to the parts
//! prefill, decode      passes and steps, and whom each admits
//! transfer             pages coming in under our tickets, and going out under others'
//! cache                the pool, its bytes, their checksums, and the prefix cache
//! ```

mod cache;
mod counters;
mod decode;
mod fairness;
mod gateways;
mod lending;
mod node;
mod outbox;
mod pace;
mod prefill;
mod report;
mod sabotage;
pub mod shell;
mod transfer;

pub use cache::{Done, Job, sealed_bytes};
pub use counters::Counters;
pub use node::{Settings, Worker};
pub use outbox::Action;
pub use sabotage::Sabotage;
