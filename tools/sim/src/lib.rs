//! The production state machines on a simulated clock, network and NIC.
//!
//! ```text
//! seed ─▶ Scenario ─▶ World: clients ⇄ shells(Gateway, Worker, FaultyNic, Replica) ⇄ network
//!                       └─▶ the lab's checker, the disks' ledger, the memory's assertions, and the state at the end
//! ```
//!
//! One thread takes events from one queue, and all chance comes from the seed, so a run replays
//! exactly.
//!
//! Read `scenario` for what a seed does, `world` for how it runs, and `judge` for what fails it.
//! `fleet` puts realistic traffic on the same kind of world, and scores it instead.

mod agenda;
mod answers;
#[cfg(test)]
mod cancel_tests;
pub mod cli;
mod clients;
mod clock;
mod conditions;
#[cfg(test)]
mod disk_tests;
mod events;
mod excuses;
mod faults;
mod fleet;
mod history;
mod hits;
mod ids;
mod judge;
mod ledger;
mod load;
#[cfg(test)]
mod membership_tests;
mod memory;
mod minutes;
#[cfg(test)]
mod mistake_tests;
#[cfg(test)]
mod model_tests;
mod models;
mod network;
mod nodes;
mod reach;
#[cfg(test)]
mod regressions;
pub mod rig;
#[cfg(test)]
mod rival_tests;
#[cfg(test)]
mod role_tests;
mod samples;
mod scenario;
mod setup;
mod shells;
#[cfg(test)]
mod shortages;
mod spans;
mod stages;
mod sweep;
#[cfg(test)]
mod table_tests;
pub mod vllm;
mod world;
mod zones;

pub use hits::Hits;
pub use judge::Run;
pub use scenario::{
    BIT_FLIP_SEEDS_FROM, CLASS_SEEDS, CROWDED_ZONE_SEEDS, DISK_SEEDS, ELASTIC_SEEDS_FROM,
    GATEWAY_SEEDS_FROM, HOST_TIER_SEEDS_FROM, MODEL_SEEDS, REUSE_SEEDS, SAMPLING_SEEDS_FROM,
    SLOW_LINK_SEEDS_FROM, Scenario, TABLE_SEEDS_FROM, ZONE_SEEDS_FROM,
};
pub use sweep::{Sweep, sweep};
