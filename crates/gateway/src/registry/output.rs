//! What the directory wants done.

use std::time::Duration;

use baton_protocol::directory::Call;
use baton_protocol::{NodeId, RequestKey};

use crate::{ClientId, Error};

pub(super) enum Output {
    Call(NodeId, Call),
    /// Dial that gateway now, unless a dial has begun since then, to learn whether it is dead.
    Probe {
        gateway: NodeId,
        since: Duration,
    },
    Event(Event),
}

pub(crate) enum Event {
    /// Tokens may go to the ID's clients. `holders` are other gateways that may have its log.
    Granted {
        key: RequestKey,
        holders: Vec<NodeId>,
    },
    /// The ID's streams must end now, and the claim is gone. Only a cancel revokes a granted claim.
    Revoked {
        key: RequestKey,
        error: Error,
    },
    CancelDone {
        client: ClientId,
        result: Result<(), Error>,
        took: Duration,
    },
}
