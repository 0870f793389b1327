//! The first stage: prompts become pages, which leave under a decode worker's ticket.

mod admission;
mod passes;
mod queue;

pub(crate) use passes::Prefill;
