//! What a client tells its gateway, and asks of its shell.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::table::{Begun, Call, OtherStreams, Owner, StreamId, Version};
use baton_protocol::{Class, EngineDigest, NodeId, Rendering, RequestKey};

/// The gateway's own number for a cancel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelId(pub u64);

/// The gateway's own number for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupId(pub u64);

/// The stream that a swap attaches this gateway to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream {
    pub id: StreamId,
    pub decode: NodeId,
    pub decode_address: Arc<str>,
    pub cached_tokens: u32,
    /// The stream that made the answer's first token, if that was another.
    pub began_on: Option<StreamId>,
    /// The answer's, unless an earlier release began it.
    pub class: Option<Class>,
}

impl Stream {
    /// The answer's first stream, by which every gateway names the answer.
    pub fn first(&self) -> StreamId {
        self.began_on.unwrap_or(self.id)
    }
}

impl From<Owner> for Stream {
    fn from(
        Owner { stream: id, decode, decode_address, cached_tokens, began_on, class, .. }: Owner,
    ) -> Self {
        Self { id, decode, decode_address, cached_tokens, began_on, class }
    }
}

/// What a swap leaves for a resume that finds its stream lost, or too short. See [`Owner`].
#[derive(Clone, Debug, Default)]
pub struct Hints {
    pub engine: Option<EngineDigest>,
    pub other_streams: Option<Box<OtherStreams>>,
    pub rendering: Option<Box<Rendering>>,
    pub is_sampled: bool,
    /// The new version, if it has been [reserved](crate::Client::reserve_version) to name a backup.
    pub version: Option<Version>,
}

/// For the shell. Each names a replica by its ordinal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send(usize, Call),
    /// The link is silent, so the shell should close it and dial again.
    HangUp(usize),
}

/// No event of one hold comes after that hold is closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// An open with a body has succeeded. No token may be delivered before a swap from this owner has.
    Opened {
        key: RequestKey,
        owner: Option<Owner>,
    },
    /// An open with a body has failed, so the clients that wait for it must end. The hold stays for
    /// the others, which are uploads or were granted before, and must still be closed.
    Refused {
        key: RequestKey,
        error: Error,
    },
    /// All of the ID's clients must end now. The hold is gone.
    Revoked {
        key: RequestKey,
        error: Error,
    },
    Swapped {
        key: RequestKey,
        version: Version,
        result: Result<(), Swap>,
    },
    /// A new table has refused a retry of that answer, here or elsewhere. Its log is wanted for another minute.
    Retried {
        key: RequestKey,
        owner: Owner,
    },
    /// A new table knows of a later owner than this gateway. The hold stays, as after a lost swap.
    Replaced {
        key: RequestKey,
        owner: Option<Owner>,
    },
    CancelDone {
        id: CancelId,
        result: Result<(), Error>,
        took: Duration,
    },
    LookupDone {
        id: LookupId,
        /// Positions among the lookup's keys.
        cancelled: Vec<usize>,
        /// Only a lookup of one key is told this.
        begun: Option<Begun>,
    },
    /// The gateway must end all its streams now, and exit.
    LeaseLost(LeaseLoss),
}

/// Why a swap has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    /// This is the owner now.
    Lost(Option<Owner>),
    /// The table is new, and cannot know yet who the owner is.
    Restricted,
}

/// Why an ID is refused, or a cancel is not confirmed. The text is fit for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("The request was cancelled.")]
    Cancelled,
    #[error("This request ID was used with another body.")]
    Conflict,
    #[error("Too many of this tenant's request IDs are remembered. Try again later.")]
    TooManyIds,
    #[error("Too many of this tenant's cancels are remembered. Try again later.")]
    TooManyCancels,
    #[error("The ID table does not answer. Try again, or send the request without an ID.")]
    TableSilent,
    #[error(
        "The ID table is new, and refuses request IDs for its first minute. Send the request \
         without an ID, or have an operator run `baton ids confirm --none-lost`."
    )]
    TableRefusesIds,
    #[error(
        "The ID table is new, and confirms no cancel for one lease, though it passes them on. An \
         operator can end that with `baton ids confirm`."
    )]
    TableConfirmsNoCancel,
    #[error(
        "The gateways have two ID tables, so request IDs are refused and no cancel is confirmed. An \
         operator must give every gateway the same --ids. This ends a minute after that."
    )]
    TwoTables,
    #[error("A gateway that may have this request does not answer.")]
    GatewaySilent,
    #[error(
        "This gateway has been paused, so the cancel may be for an earlier request. Send it again."
    )]
    WasPaused,
    #[error("This gateway is stopping. Try another.")]
    Stopping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaseLoss {
    #[error("the ID table has not answered for nine tenths of this gateway's lease")]
    RanOut,
    #[error("the ID table has ended this gateway's lease: it was retired, or another has its seat")]
    Ended,
}
