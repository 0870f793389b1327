//! Who is in the fleet, and the links between them.

mod callers;
mod gateways;
pub mod links;
pub mod membership;
pub mod topology;
mod worker_lists;

pub use callers::{Callee, Callers, answer_calls};
pub use gateways::Gateways;
pub use worker_lists::WorkerLists;
