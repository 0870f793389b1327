//! Tries a fleet from outside, as its clients and its operator would.
//!
//! ```text
//! traffic ─Plan─▶ client ─▶ Recorder ─Record─┬─▶ Checker   were the promises kept?
//!                                            └─▶ Score     how well were requests served?
//! ```
//!
//! Only the client does I/O, so a simulator can take its place and be judged by the same rules.

pub mod bench;
pub mod chaos;
pub mod check;
pub mod client;
pub mod fleet;
pub mod histogram;
pub mod load;
pub mod plot;
pub mod record;
pub mod score;
pub mod survey;
pub mod traffic;
pub mod usage;
