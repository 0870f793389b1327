//! The first stage's policies. An engine says how much work a prompt is, less what it has cached, and
//! takes prompts from the front of the [`Queue`] in chunks of its own size.

mod admission;
mod backlog;
mod batch;
mod burst;
mod headroom;
mod leads;
mod pages;
mod queue;

pub use admission::{Admission, Applicant};
pub use backlog::{Backlog, STANDSTILL_MAX, Shipment};
pub use pages::{Holding, Pages};
pub use queue::{Forecast, Queue, Waiting};
