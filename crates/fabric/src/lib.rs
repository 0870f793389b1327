//! One-sided writes without RDMA hardware: shared memory, and a process that plays the NIC.
//!
//! The pool's owner does nothing per write. It binds a ticket, closes a ticket and reads events,
//! through the [`verbs`]. The [`Nic`] checks each write against what was bound and copies it in.
//! It knows nothing of requests, or of which pages are free.

mod faults;
mod fence;
pub mod heap;
mod memory;
mod nic;
pub mod process;
pub mod verbs;
pub mod wire;

pub use faults::{Fault, FaultKind, FaultyNic};
pub use fence::FenceKind;
pub use memory::{Memory, SharedMemory};
pub use nic::{Nic, Permit};
