//! What a gateway and a worker say to each other. Any worker may be asked for either stage.

mod calls;
mod info;
mod load;
mod orders;
mod replies;

use std::time::Duration;

pub use self::calls::Call;
pub use self::info::{Capabilities, WorkerInfo};
pub use self::load::{BatchLoad, Load};
pub use self::orders::{
    Destination, Detach, FirstTokenLimit, Migrate, Park, Prefill, Priority, Reserve, SealedLog,
    Standing, Urgency,
};
pub use self::replies::{Failure, Location, ParkedLog, Refusal, Reply, Run, Step, Suspect};

/// How long a stream can be resumed after its gateway has died.
pub const RESUME_WINDOW: Duration = Duration::from_secs(30);

/// No prompt is admitted to wait longer than this in a queue, whatever the objective. Its own passes
/// do not count. A gateway's timeout and a ticket's lease both outlast it.
pub const QUEUE_WAIT_MAX: Duration = Duration::from_secs(12);

/// How long a worker keeps an answer's log, from its end or the last [`Call::Keep`]. Those are 30 s
/// apart. If its gateway dies before the next, a client has 30 s more to resume.
pub const LOG_LIFETIME: Duration = Duration::from_secs(65);

/// For how much longer, at most, a sampled answer waits for a client that cannot renew it.
pub const GRACE_MAX: Duration = Duration::from_secs(30 * 60);

/// How often a gateway sends [`Call::CheckIn`].
pub const CHECK_IN_INTERVAL: Duration = Duration::from_secs(1);
