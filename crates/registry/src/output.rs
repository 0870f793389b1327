//! What the directory wants done.

use std::time::Duration;

use baton_protocol::directory::{Bequest, Call};
use baton_protocol::{CallerId, NodeId, Reply, RequestKey};

/// The caller's own number for a cancel.
#[derive(Clone, Copy, Debug, Hash)]
pub struct CancelId(pub u64);

/// The caller's own number for a lookup. It is never used twice.
#[derive(Clone, Copy, Debug)]
pub struct LookupId(pub u64);

/// Why a claim is revoked, or a cancel is not confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    Cancelled,
    /// The ID is known with another body.
    Conflict,
    /// This gateway is starting, or is cut off from most of the others.
    NoQuorum,
    /// No other gateway would do better, since the ID has the same homes everywhere.
    SlowHomes,
    /// A gateway that must hear of the cancel has not answered.
    Unconfirmed,
    TooManyCancels,
    /// This gateway has no room to remember another ID of that tenant's.
    TooManyIds,
}

pub(crate) enum Output {
    Call(NodeId, Call),
    /// Dial that gateway now, unless a dial has begun since then, to learn whether it is dead.
    Probe {
        gateway: NodeId,
        since: Duration,
    },
    Event(Event),
}

pub enum Event {
    /// Tokens may go to the ID's clients. `holders` have run it before, and may have its log. This
    /// gateway may be among them, from an earlier request or an earlier life.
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
        id: CancelId,
        result: Result<(), Error>,
        took: Duration,
    },
    LookupDone {
        id: LookupId,
        is_cancelled: bool,
    },
    /// All that workers are to keep, since this gateway is leaving.
    Estate(Vec<Bequest>),
    /// One more, for the workers that have the rest.
    Bequest(Bequest),
    /// For a gateway that calls this one.
    Reply(CallerId, Reply),
    HangUp(CallerId),
}

/// How the workers stand with a gateway's [estate](Event::Estate).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keepers {
    /// One has yet to answer.
    Taking,
    /// One has it all, and is not draining.
    HaveAll,
    /// None has, but one is in reach that has not been asked.
    Unasked,
    Lacking,
}

/// What another gateway is being waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// It is dead, frozen or cut off, and stays a member until it is back or retired.
    Answer,
    /// It answers, but has yet to tell this gateway of all its IDs and cancels.
    Handover,
}

/// Why a gateway that has started serves only requests with no ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// Both numbers count this gateway.
    TooFewGateways { known: usize, min: usize },
    /// Its own record is not on the list.
    NotListed,
    /// No worker has said which gateways call it.
    NotIntroduced,
    /// Another gateway has yet to answer its hello.
    NotGreeted,
}
