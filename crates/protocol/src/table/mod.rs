//! What gateways and operators say to the replicas of the ID table.
//!
//! ```text
//! gateway ── Hello(lease) ─▶ every replica ── Standing: its table, and whether it leads
//! gateway ── Acquire ─▶ leader ── log ─▶ Acquired
//! gateway ── Batch(Open, Append, Close, …) ─▶ leader ── log ─▶ Applied(an outcome for each)
//! gateway ── Read ─▶ any replica ── Read(pieces of answers)
//! ```
//!
//! A [`Proposal`] is written to the replicas' disks as it is, and so are [`Outcome`]s. Every later
//! release must read them.

mod answers;
mod names;

use std::time::Duration;

use minicbor::{Decode, Encode};

pub use self::answers::{
    AnswerNumber, Append, Appends, Beginning, Extras, Hint, Piece, Read, Rejection, Summary,
    Unbilled,
};
pub use self::names::{Id, LeaseId, Lessee, Shard, Slot, StreamId, TableId, TableTime};
use crate::{BodyDigest, Forecast, NameDigest, RequestKey, Tenant};

/// To a replica.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Call {
    /// A gateway's first call on a link, and its heartbeat. Answered with [`Reply::Standing`].
    #[n(0)]
    Hello(#[n(0)] LeaseId),
    /// Asks for a place in that table's log. A follower passes it to its leader, and a replica of
    /// another table drops it. The caller sends it again until it is answered, which does no harm.
    #[n(1)]
    Propose(#[n(0)] TableId, #[n(1)] Proposal),
    /// Passes a cancel that was made at that time to the holders that this replica knows, or else to
    /// all gateways. It needs neither a leader nor a disk.
    #[n(2)]
    PassOnCancel(#[n(0)] Id, #[n(1)] Option<TableTime>),
    /// Asks which of these IDs are cancelled. Each has the caller's own number.
    #[n(3)]
    LookUp(#[n(0)] Vec<(u64, RequestKey)>),
    /// Answered with [`Reply::Standing`], and then with [`Reply::Status`] if the replica has a table.
    #[n(4)]
    Status,
    /// What a tenant that has a limit uses at this gateway. Any replica answers, with [`Reply::Forecast`].
    #[n(5)]
    Forecast {
        #[n(0)]
        gateway: LeaseId,
        #[n(1)]
        tenant: Tenant,
        #[n(2)]
        number: u64,
        #[n(3)]
        forecast: Box<Forecast>,
        #[n(4)]
        made_at: Option<TableTime>,
    },
    /// Reads answers from this replica's copy of that table. Those that it lacks get no reply.
    #[n(6)]
    Read(#[n(0)] TableId, #[n(1)] Vec<Read>),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Proposal {
    /// Begins a lease, unless it has begun. The gateway serves nothing until it has renewed it.
    #[n(0)]
    Acquire {
        #[n(0)]
        lease: LeaseId,
        #[n(1)]
        lessee: Lessee,
    },
    #[n(1)]
    Batch(#[n(0)] Batch),
    /// An operator's, with a random number that [`Reply::Ordered`] repeats.
    #[n(2)]
    Order(#[n(0)] u64, #[n(1)] Order),
}

/// Some of a lease's commands. They are numbered from 0 in each shard, and applied once, in order.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Batch {
    #[n(0)]
    pub lease: LeaseId,
    /// The gateway has the outcomes of all commands before this one.
    #[n(1)]
    pub acknowledged: u64,
    #[n(2)]
    pub first: u64,
    #[n(3)]
    pub commands: Vec<Command>,
    /// Table time was no later than this when the batch was sent.
    #[n(4)]
    pub sent_at: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Command {
    #[n(0)]
    Open(#[n(0)] Open),
    #[n(1)]
    Append(#[n(0)] Appends),
    /// Ends a hold. If its request was admitted, the ID stays known for a minute. If not, an answer
    /// that no other hold has had is forgotten.
    #[n(2)]
    Close {
        #[n(0)]
        slot: Slot,
        #[n(1)]
        was_admitted: bool,
    },
    /// Cancels an ID, with all its choices, for a minute. From the maker of an unlogged ID, it also
    /// says that its stream has ended.
    #[n(3)]
    Cancel {
        #[n(0)]
        id: Id,
        /// Its number, if a client waits for its 200. Once no stream is left, the ID then stays barred
        /// until a renewal names that number, or for a minute after the lease ends.
        #[n(1)]
        number: Option<u64>,
        /// How much of its minute has passed on its way to the log.
        #[n(2)]
        late_by: Option<Duration>,
    },
    /// Says that a tenant's limit has counted so many tokens of the answer with that name, or that a
    /// client has been written so many, which are to be billed. It needs no hold.
    #[n(4)]
    Delivered {
        #[n(0)]
        key: RequestKey,
        #[n(1)]
        name: StreamId,
        #[n(2)]
        tokens: u32,
        #[n(3)]
        is_billed: Option<bool>,
    },
    /// Extends the lease. It names the cancels whose 200s have been written, or never will be. A gateway
    /// of 0.2.0 says nothing of its usage log.
    #[n(5)]
    Renew(#[n(0)] Vec<u64>, #[n(1)] Option<Billing>),
    /// Ends that lease: the gateway's own, or a predecessor's in its seat.
    #[n(6)]
    Release(#[n(0)] LeaseId),
}

/// How far a gateway's usage log has got. Until a line is on its disk, the table keeps that bill too.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Billing {
    #[n(0)]
    NoLog,
    #[n(1)]
    Log {
        /// The IDs whose every connection now has its last line on disk.
        #[n(0)]
        logged: Vec<RequestKey>,
        /// The lines of its last [`Renewal::unbilled`] are on disk too, so it may be given more.
        #[n(1)]
        takes_bills: bool,
    },
}

/// Makes the lease a holder of an ID, or adds a body to its hold, or reads the summary again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Open {
    #[n(0)]
    pub slot: Slot,
    #[n(1)]
    pub id: Id,
    /// An upload has none yet.
    #[n(2)]
    pub body: Option<BodyDigest>,
    /// The room that a new answer may need: its most tokens, times their [weight](crate::Sampling::token_weight).
    #[n(3)]
    pub tokens_max: u32,
    /// The gateway has made the ID up for this very request, so no earlier table can know it.
    #[n(4)]
    pub is_new: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Outcome {
    /// To a cancel: no stream of the ID is left anywhere. To an upload's open: it holds the ID.
    #[n(0)]
    Done,
    /// To an open with a body.
    #[n(1)]
    Opened(#[n(0)] Box<Summary>),
    /// To a cancel: a holder has been told, and has yet to close. To an open: another body holds the ID,
    /// and its request may have been refused. Either way, the gateway should ask again soon.
    #[n(2)]
    Waiting,
    #[n(3)]
    Cancelled,
    /// The ID is known with another body. The lease holds it all the same, as an upload would.
    #[n(4)]
    Conflict,
    /// The tenant has no room for another answer, or another cancel.
    #[n(5)]
    Full,
    /// The table is new. A cancel has been recorded all the same, and has no holder left here.
    #[n(6)]
    Restricted,
    #[n(7)]
    Renewed(#[n(0)] Box<Renewal>),
    /// This ID and body had an answer that is no longer kept, or the ID is unlogged.
    #[n(8)]
    Expired,
    /// The appends that were rejected, by their places in the command. All others are committed.
    #[n(9)]
    Appended(#[n(0)] Vec<(u32, Rejection)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Renewal {
    #[n(0)]
    pub lasts: Duration,
    /// The other leases with the same seat.
    #[n(1)]
    pub predecessors: Vec<LeaseId>,
    /// Some of the cancelled IDs that the lease still holds, in case it was not told.
    #[n(2)]
    pub cancelled: Vec<RequestKey>,
    #[n(3)]
    pub restrictions: Restrictions,
    /// Table time.
    #[n(4)]
    pub time: Duration,
    /// Usage lines for this gateway to write. If its lease ends before they are on its disk, they
    /// go to another.
    #[n(5)]
    pub unbilled: Vec<Unbilled>,
}

/// For how much longer a new table is restricted. Zero once a restriction is over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Restrictions {
    #[n(0)]
    pub refuses_ids_for: Duration,
    #[n(1)]
    pub confirms_no_cancel_for: Duration,
}

/// An operator's word, which the table trusts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub enum Order {
    /// No gateway of an earlier table still runs. With `none_lost`, none has run in the last minute either.
    #[n(0)]
    Confirm {
        #[n(0)]
        none_lost: bool,
    },
    /// Ends a lease, unless it has been renewed since a [`LeaseStatus`] had that `renewed_at`.
    #[n(1)]
    Retire {
        #[n(0)]
        lease: LeaseId,
        #[n(1)]
        renewed_at: Duration,
    },
}

/// From a replica.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Reply {
    /// It is also sent to every gateway when it changes. None while the replica takes no part in a table.
    #[n(0)]
    Standing(#[n(0)] Option<Standing>),
    #[n(1)]
    Acquired(#[n(0)] TableId),
    /// The outcomes of the lease's commands, from that number on.
    #[n(2)]
    Applied {
        #[n(0)]
        table: TableId,
        #[n(1)]
        first: u64,
        #[n(2)]
        outcomes: Vec<Outcome>,
        /// How long their entry took to commit, if this replica wrote it. The rest of their wait was in queues.
        #[n(3)]
        commit_time: Duration,
    },
    /// The lease has been released or retired, or has run out.
    #[n(3)]
    LeaseEnded(#[n(0)] TableId),
    /// An ID that the gateway may be serving was cancelled at that time. The table may not have the cancel.
    #[n(4)]
    Cancelled(#[n(0)] Id, #[n(1)] Option<TableTime>),
    /// The table has a cancel of that ID, which the lease held after so many of its commands.
    #[n(5)]
    Revoked {
        #[n(0)]
        table: TableId,
        #[n(1)]
        key: RequestKey,
        #[n(2)]
        commands: u64,
    },
    #[n(6)]
    LookedUp {
        /// For each of the call's numbers, whether its ID was cancelled.
        #[n(0)]
        cancelled: Vec<(u64, bool)>,
        #[n(1)]
        as_of: Option<TableTime>,
        /// For each lookup of one ID whose answer has begun, the body that it answers.
        #[n(2)]
        begun: Vec<(u64, BodyDigest)>,
        /// The model that each of those began with, where the table has it.
        #[n(3)]
        models: Option<Vec<(u64, NameDigest)>>,
    },
    /// Whether that order was carried out. Only a retirement can fail, since the lease was renewed.
    #[n(7)]
    Ordered(#[n(0)] u64, #[n(1)] bool),
    #[n(8)]
    Status(#[n(0)] Box<Status>),
    /// What that tenant uses at all other gateways, in answer to the call with that number.
    #[n(9)]
    Forecast {
        #[n(0)]
        tenant: Tenant,
        #[n(1)]
        number: u64,
        #[n(2)]
        others: Box<Forecast>,
        /// As in the call.
        #[n(3)]
        made_at: Option<TableTime>,
    },
    #[n(10)]
    Read(#[n(0)] Vec<Piece>),
}

/// A replica's place in its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Standing {
    #[n(0)]
    pub table: TableId,
    /// Raft's term.
    #[n(1)]
    pub term: u64,
    #[n(2)]
    pub leader: Leader,
    #[n(3)]
    pub shard: Shard,
    /// How many times an operator has let the table go on with a minority of its disks.
    #[n(4)]
    pub rollbacks: u32,
}

/// Who leads, as far as a replica knows. A gateway prefers the replica with the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub enum Leader {
    #[n(0)]
    Unknown,
    #[n(1)]
    Other,
    #[n(2)]
    Me,
}

/// One replica's copy of the table, for an operator.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Status {
    #[n(0)]
    pub table: TableId,
    #[n(1)]
    pub restrictions: Restrictions,
    #[n(2)]
    pub lease: Duration,
    #[n(3)]
    pub records: u64,
    #[n(4)]
    pub leases: Vec<LeaseStatus>,
    /// The room that records, answers and tombstones take, with what is reserved.
    #[n(5)]
    pub used_bytes: u64,
    #[n(6)]
    pub room_bytes: u64,
    #[n(7)]
    pub tombstones: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LeaseStatus {
    #[n(0)]
    pub lease: LeaseId,
    #[n(1)]
    pub lessee: Lessee,
    /// In table time.
    #[n(2)]
    pub renewed_at: Duration,
    #[n(3)]
    pub silent_for: Duration,
    /// How many IDs it holds.
    #[n(4)]
    pub held: u64,
}
