//! Pages between workers. There is one way to move them, whatever they are for: the receiver opens
//! a ticket, and the source sends pages under it.

mod incoming;
mod outgoing;
mod watchdog;

pub(crate) use incoming::{Arrived, Cause, Expected, Incoming};
pub(crate) use outgoing::Outgoing;
