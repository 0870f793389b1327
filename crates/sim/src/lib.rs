//! The production state machines on a simulated clock, network and NIC.
//!
//! ```text
//! seed ─▶ Scenario ─▶ World: clients ⇄ shells(Gateway, Prefill, Decode, FaultyNic) ⇄ network
//!                       └─▶ the lab's checker, the memory's assertions, and the state at the end
//! ```
//!
//! One thread takes events from one queue, and all chance comes from the seed, so a run replays
//! exactly.

mod agenda;
pub mod cli;
mod clients;
mod excuses;
mod faults;
mod fleet;
mod judge;
mod memory;
mod network;
#[cfg(test)]
mod regressions;
mod scenario;
mod shells;
mod sweep;
mod world;

pub use judge::Run;
pub use scenario::Scenario;
pub use shells::Hits;
pub use sweep::{Sweep, sweep};
