//! Tests of whole fleets: real processes, real sockets and real shared memory.
//!
//! They wait for conditions and measure nothing, so that they pass on a slow, busy machine. How
//! quickly things happen is for `baton bench` and `baton chaos` to judge.

mod bad_input;
mod chat;
mod endings;
mod late_writes;
mod openai_client;
mod retries;
mod support;
mod up;
