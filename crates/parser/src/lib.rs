//! Reads a model's answer as reasoning, content and tool calls while it is written.
//!
//! Text goes in, in chunks of any size, and [`Piece`]s come out. There is no I/O and no clock.
//!
//! - Every byte is in a piece or is the format's markup.
//! - From a call that cannot be read on, or that has two readings, the answer comes as it was written.
//! - What the pieces add up to does not depend on where the chunks were cut.
//! - A call's arguments are not whole JSON, and the call does not end, until its checks have passed.
//! - An answer that breaks a strict tool's schema or its [`Constraint`] is an [`Error`], unless its limit cut it off.
//! - The time is linear in the answer's length.
//!
//! The [`Parser`] takes off the reasoning, and `body` finds the calls in the rest, by a row of
//! `formats`. `harmony` does both for gpt-oss. `tests/round_trip.rs` holds each format to the rules above.

mod arguments;
mod body;
mod call;
mod constraint;
mod formats;
mod harmony;
mod json;
mod offsets;
mod parser;
mod pattern;
mod pieces;
mod python;
mod schema;
mod tools;

pub use self::constraint::Constraint;
pub use self::formats::{CALL_FORMATS, CallFormat, Opening, REASONING_FORMATS, ReasoningFormat};
pub use self::parser::{BeginsIn, Parser, Reasoning, Setup};
pub use self::pieces::{END_OF_BROKEN, End, Error, Piece};
pub use self::schema::{in_rusts_syntax, pattern_of_format};
pub use self::tools::{Choice, Tool, ToolKind, Tools};
