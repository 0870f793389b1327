//! What Baton's nodes say to each other, and how pages are sealed.
//!
//! A gateway dials every node that it uses, sends [`Call`]s and gets [`Reply`]s. Workers dial
//! nobody, except that prefill writes pages to a decode node's NIC.
//!
//! ```text
//! gateway ── Reserve ─▶ decode ── Granted(ticket) ─▶ gateway ── Prefill(prompt, ticket) ─▶ prefill
//! prefill ── page writes ─▶ NIC ── closed, complete ─▶ decode ── Step, Step, … ─▶ gateway
//! ```

mod ids;
mod messages;
pub mod seal;

pub use ids::{
    AttemptId, BodyDigest, CallerId, Member, NodeId, RequestKey, RequestName, Role, Tenant,
};
pub use messages::{
    Call, Cancelled, Claimed, Destination, Failure, Load, Log, Prefill, Priority, Refusal, Reply,
    Reserve, Run, Step,
};
