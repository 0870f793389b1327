//! Tests that aim at one race at a time, because random faults miss the narrow ones.
//!
//! Everything here drives the production state machines through their public interfaces. This
//! module holds what the tests share: a [`Rig`] of one node of each kind, [`Ram`] that knows when
//! it is written out of turn, and the checks that the [`fuzz`] targets run.

mod client;
mod fleet;
pub mod fuzz;
mod lanes;
mod machine;
mod nodes;
mod ram;
mod solo;

pub use client::{Answer, chat};
pub use fleet::Rig;
pub use lanes::{Lane, Message, Outlet};
pub use machine::{Machine, sealed_pages};
pub use nodes::{
    blocks_of, destination, gateway_node, member, order, reservation, worker_node, worker_settings,
};
pub use ram::{Ram, page_bytes};
pub use solo::Solo;
