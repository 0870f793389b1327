//! What a client tells its gateway, and asks of its shell.

use std::time::Duration;

use baton_protocol::table::{Call, Shard, Slot, Summary, Unbilled};
use baton_protocol::{BodyDigest, Logprob, NameDigest, RequestKey, TokenId};

/// The gateway's own number for a cancel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelId(pub u64);

/// The gateway's own number for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LookupId(pub u64);

/// One attempt to extend an answer's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RunId {
    pub(super) shard: u16,
    pub(super) slot: Slot,
    /// Counts the runs of its slot.
    pub(super) number: u32,
}

impl RunId {
    pub(super) fn shard(self) -> usize {
        self.shard.into()
    }
}

/// Where the time of one command went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    /// An append is submitted as its batch leaves.
    pub submitted_at: Duration,
    /// From its entry in the leader's log to a majority's syncs. Zero unless the leader has answered.
    pub replication: Duration,
}

/// For the shell. Each names a replica by its ordinal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Send(usize, Call),
    /// The link is silent, so the shell should close it and dial again.
    HangUp(usize),
}

/// No event of one hold comes after that hold is closed, and none of a run after the gateway has ended it.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// An open with a body has succeeded.
    Opened {
        key: RequestKey,
        summary: Box<Summary>,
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
    /// The run's log is on a majority of the disks, as far as that. The ending counts as one more token.
    Committed {
        slot: u32,
        run: RunId,
        length: u32,
    },
    /// An append has lost, and the run is over. What it had not committed must be dropped.
    Lost {
        slot: u32,
        run: RunId,
    },
    /// An append has found the table full, and the run is over. A new one may try the same tokens.
    NoRoom {
        slot: u32,
        run: RunId,
    },
    /// Committed tokens, from that position on. The summary may be older than one that came before.
    Read {
        key: RequestKey,
        summary: Box<Summary>,
        from: u32,
        tokens: Vec<TokenId>,
        logprobs: Vec<Logprob>,
    },
    /// The gateway is to write this usage line for one that was lost. Another may write it too.
    Unbilled(Box<Unbilled>),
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

/// Why an ID is refused, or a cancel is not confirmed. The text is fit for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::IntoStaticStr)]
pub enum Error {
    #[strum(to_string = "The request was cancelled.")]
    Cancelled,
    #[strum(to_string = "This request ID was used with another body.")]
    Conflict,
    #[strum(to_string = "The answer to this request is no longer kept. Send it under a new ID.")]
    Expired,
    #[strum(
        to_string = "The ID table has no room for more of this tenant's answers. Try again later."
    )]
    NoRoom,
    #[strum(to_string = "Too many of this tenant's cancels are remembered. Try again later.")]
    TooManyCancels,
    #[strum(
        to_string = "The ID table does not answer. Try again, or send the request without an ID."
    )]
    TableSilent,
    #[strum(to_string = "The ID table is busy. Try again later.")]
    TableBusy,
    #[strum(
        to_string = "The ID table is new or has gone back, and refuses request IDs for a minute. Send the request \
         without an ID, or have an operator run `baton ids confirm --none-lost`."
    )]
    TableRefusesIds,
    #[strum(
        to_string = "The ID table is new or has gone back, and confirms no cancel for one lease, though it passes them on. An \
         operator can end that with `baton ids confirm`."
    )]
    TableConfirmsNoCancel,
    #[strum(to_string = "A gateway that may have this request does not answer.")]
    GatewaySilent,
    #[strum(
        to_string = "This gateway has been paused, so the cancel may be for an earlier request. Send it again."
    )]
    WasPaused,
    #[strum(to_string = "This gateway is stopping. Try another.")]
    Stopping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaseLoss {
    #[error("the ID table has not answered for nine tenths of this gateway's lease")]
    RanOut,
    #[error(
        "the ID table has ended this gateway's lease: it was retired, or another has its seat, or the \
         table has gone back"
    )]
    Ended,
    #[error(
        "--ids leads to another ID table than the one that gave this gateway its lease. If that one \
         was discarded, start the gateway again"
    )]
    OtherTable,
    #[error(
        "`baton ids trust` has let the ID table go on with a minority of its disks, which may lack \
         tokens that this gateway has delivered. Start the gateway again"
    )]
    RolledBack,
    #[error(
        "most replicas that --ids and --shards put in {expected} are not: one is in {found}: give every node the same \
         --ids and --shards"
    )]
    OtherShard { expected: Shard, found: Shard },
}

/// What a lookup says of an ID whose answer has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Begun {
    pub body: BodyDigest,
    /// `None` if the table does not have it.
    pub model: Option<NameDigest>,
}
