//! The gateway: OpenAI's chat API in front, and attempts, retries and cancels behind it.
//!
//! [`Gateway`] is the whole of its logic, with no I/O and no clock. [`shell`] links it to the
//! fleet, and [`api`] to clients.

mod affinity;
pub mod api;
mod attempts;
mod cancels;
mod claims;
mod clients;
mod error;
mod event_id;
mod fairness;
mod fleet;
mod inbox;
mod ledger;
mod node;
pub mod otlp;
mod retries;

mod report;
mod request;
mod routing;
pub mod shell;
mod story;

pub use error::{Code, Error};
pub use event_id::{Cursor, EventId};
pub use fleet::LinkId;
pub use node::{Action, Gateway};
pub use report::Counters;
pub use request::{Chat, ClientId, Ending, Lane, Update};
