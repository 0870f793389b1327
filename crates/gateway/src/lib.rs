//! The gateway: attempts, retries and cancels, between a client's request and the workers.
//!
//! [`Gateway`] is the whole of its logic, with no I/O, no clock and no model. It is made of parts that
//! own their state, and that know nothing of each other:
//!
//! | | |
//! |---|---|
//! | `admission` | who is let in, and what each tenant holds |
//! | `router` | the workers: their load, their health, and which to ask |
//! | `models` | an admission and a router for each model |
//! | [`baton_ids::Client`] | the ID table: the IDs that are held here and their logs, cancels, and the lease |
//! | `suspects` | the requests that engines have died under |
//! | `request` | one request's life, which uses all those |
//! | `quotas` | each tenant's limit of tokens a minute |

mod action;
mod admission;
mod chat;
mod clients;
mod error;
mod event_id;
mod gateway;
mod hash;
mod inbox;
mod maker;
mod models;
mod prompt;
mod quotas;
mod request;
mod router;
pub mod shell;
mod stop;
mod suspects;
mod telemetry;
mod text_weights;

pub use action::Action;
use baton_cluster::links;
pub use chat::{Chat, Choices, ClientId, ConnectionId, Ending, Stage, TenantTerms, Terms, Update};
pub use error::{Began, Code, Error, Retry};
pub use event_id::{Cursor, EventId};
pub use gateway::Gateway;
pub use links::LinkId;
pub use maker::Maker;
pub use models::{ModelCard, ModelCards};
pub use prompt::{ImageMark, Prompt, Segment, Tokens};
#[cfg(feature = "sabotage")]
pub use request::Mistake;
pub use stop::{StopMatcher, Tail};
pub use suspects::Suspects;
pub use telemetry::Counters;
pub use text_weights::TextWeights;
