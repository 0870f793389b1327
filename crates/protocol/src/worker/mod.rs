//! What a gateway and a worker say to each other. Any worker may be asked for either stage.

mod calls;
mod directory;
mod info;
mod load;
mod orders;
mod replies;

use std::time::Duration;

pub use self::calls::Call;
pub use self::directory::{CacheOffer, DIRECTORY_FROM_TOKENS, Entry, Location, NEXT_TURN_WITHIN};
pub use self::info::{Capabilities, WorkerInfo};
pub use self::load::{BatchLoad, Load, Turn};
pub use self::orders::{
    Destination, Detach, FirstTokenLimit, Grant, Prefill, Priority, Promise, Reserve, Sequence,
    Standing, Urgency,
};
pub use self::replies::{Cause, Failure, ParkedLog, Refusal, Reply, Run, Step, Suspect};

/// How long a worker keeps a stream that has lost its gateway. A later resume costs a prefill.
pub const RESUME_WINDOW: Duration = Duration::from_secs(30);

/// The longest that a prompt waits in a queue, unless its objective allows more. Its own passes
/// do not count. A gateway's timeout and a ticket's lease both outlast it.
pub const QUEUE_WAIT_MAX: Duration = Duration::from_secs(12);

/// How often a gateway sends [`Call::CheckIn`].
pub const CHECK_IN_INTERVAL: Duration = Duration::from_secs(1);
