//! Tries a fleet from outside, as its clients and its operator would.
//!
//! ```text
//! traffic ─Plan─▶ client ─▶ Recorder ─Record─┬─▶ Checker   were the promises kept?
//!                                            └─▶ Score     how well were requests served?
//! ```
//!
//! Only the client does I/O, so a simulator can take its place and be judged by the same rules.
//!
//! Read [`traffic`], [`record`], [`check`] and [`score`] in that order. [`load`] runs clients on
//! threads, and [`fleet`] starts and watches real processes. Two commands put these together:
//! [`mod@bench`] measures a fleet against its [`capacity`], and [`chaos`] breaks one.

pub mod batch;
pub mod bench;
pub mod capacity;
pub mod chaos;
pub mod check;
pub mod client;
mod clock;
pub mod fleet;
pub mod histogram;
pub mod load;
pub mod miss_log;
pub mod plot;
pub mod record;
mod recovery;
pub mod score;
mod share;
pub mod traffic;
pub mod usage;
pub mod void;
pub mod zones;
