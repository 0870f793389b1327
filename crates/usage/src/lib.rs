//! The usage log, from which tenants can be billed.
//!
//! ```text
//! a client's thread          any thread          the log's thread       later, anywhere
//! Meter ── first token, end ─▶ UsageLog ── lines ─▶ LogFile ─▶ disk ─▶ Sum
//!       ◀─ read every 10 s ───
//! ```
//!
//! A line has all that its connection has been written so far. So lines may be repeated, and may be
//! read in any order, and one that is lost is made good by the next.

mod file;
mod line;
mod log;
mod meter;
mod reading;
mod sum;
mod unbilled;

pub use self::file::standard_socket;
pub use self::line::VERSION;
pub use self::log::UsageLog;
pub use self::meter::Meter;
pub use self::reading::{Origin, Request};
pub use self::sum::{BadLine, Sum, Total};
pub use self::unbilled::Unbilled;
