//! The first stage: prompts become pages, which leave under a decode worker's ticket.

mod admission;
mod backlog;
mod fetch;
mod pages;
mod passes;
mod queue;

pub(crate) use fetch::Fetches;
pub(crate) use passes::Prefill;
