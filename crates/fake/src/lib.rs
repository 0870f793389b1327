//! The fake model as an engine, behind the same worker and sidecar as a vLLM.
//!
//! ```text
//! gateways ──calls──▶ Worker ──orders, reports──▶ Engine ──reads and writes──▶ the pool ◀── NIC
//! sidecars ──calls──▶ Sidecar ──tickets, seals, the host tier─────────────────────┘
//! ```
//!
//! The engine's KV memory is its sidecar's pool. A stream is given no token ids: it computes only from
//! the bytes that arrived there, so a late write that no fence stopped would change its answer.
//!
//! [`Node`] joins the three, with no I/O and no clock. [`shell`] puts it on sockets and threads.

mod engine;
mod node;
mod prompts;
mod sequence;
mod settings;
mod shelf;
pub mod shell;
mod streams;

pub use baton_transfer::{Done, Job, Sabotage};
pub use engine::Counters;
pub use node::{Action, Node};
pub use settings::{Settings, sealed_bytes};
pub use shelf::read_handle;
