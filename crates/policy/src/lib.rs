//! A worker's policies. They are the same for every engine, so what the simulator measures with the
//! fake model is what runs in front of vLLM.
//!
//! ```text
//! prefill     which prompts there is time for, and which goes next
//! decode      which streams there is room for, which gives way, and the logs that they leave
//! lending     how much time a worker that is decoding has for prompts
//! fairness    each tenant's share of any one resource, by weight
//! directory   which workers have which long prompts
//! gateways    who calls, and whether the worker is draining
//! ```
//!
//! An engine keeps its own pages, batches and tickets. It describes them as a [`decode::Engine`] and a
//! [`prefill::Forecast`], and carries out what is decided here. Nothing here has I/O or a clock.

mod budget;
pub mod decode;
mod directory;
mod fairness;
mod gateways;
pub mod lending;
pub mod prefill;
mod room;

pub use budget::Budget;
pub use directory::Directory;
pub use fairness::{ROOM_SAVED_FOR, Shares};
pub use gateways::Gateways;
pub use room::{PoolSpace, Room};
