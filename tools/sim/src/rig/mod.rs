//! Tests that aim at one race at a time, because random faults miss the narrow ones.
//!
//! A [`Rig`] has one node of each kind, [`Solo`] one worker and [`Lone`] one gateway. They hold the same nodes as a
//! seed's world, but the test chooses each message's turn, and may reorder, repeat or forge it.

mod calls;
mod client;
mod fleet;
pub mod fuzz;
mod lanes;
mod lone;
mod solo;

pub use crate::memory::CheckedMemory;
pub use crate::nodes::{Machine, gateway_with, member, table_client, worker_settings};
pub use calls::{blocks_of, destination, order, reservation};
pub use client::{Answer, chat, id_of};
pub use fleet::Rig;
pub use lanes::{Lane, Message, Outlet};
pub use lone::Lone;
pub use solo::{Solo, sealed_pages};
