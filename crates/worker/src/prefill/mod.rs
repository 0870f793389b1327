//! The first stage: prompts become pages, which leave under a decode worker's ticket.

mod fetch;
mod passes;
mod suffix;

pub(crate) use passes::Prefill;
