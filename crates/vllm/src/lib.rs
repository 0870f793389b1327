//! The sidecar beside each rank of a vLLM. It owns a pool, a NIC and a sender, and vLLM's connector
//! (in `python/`) copies blocks to and from that pool. No NIC ever touches vLLM's own memory.
//!
//! ```text
//! prefill's vLLM ──copy──▶ pool ──pages, under a ticket──▶ NIC ──▶ pool ──copy──▶ decode's vLLM
//!                         sidecar ◀─────the names, and the ticket───── sidecar
//! ```
//!
//! A page is one of vLLM's blocks across all layers, and is named by the prompt up to its end. Decode
//! works the names out from its own prompt, so whatever a request says, it gets its own pages or none.
//! The source holds nothing for anyone who has not asked: a staged page is only cached, and once evicted
//! it is gone. An ask that comes while its prompt is being computed gets each chunk's pages in turn.
//!
//! [`Sidecar`] has no I/O and no clock. [`shell`] puts it on sockets and threads. That is all that a stock
//! router needs. Behind Baton's own gateway, each vLLM also has a [`worker`].

mod action;
mod asks;
mod cache_copy;
mod claims;
pub mod engine;
mod fetches;
mod listings;
pub mod peers;
mod prefixes;
mod promises;
pub mod shell;
mod sidecar;
mod source;
pub mod worker;

pub use action::{Action, member_at};
pub use claims::{Claim, Size};
pub use prefixes::{Rest, Wanted};
pub use sidecar::{LinkLoad, Settings, Sidecar, sealed_bytes};
