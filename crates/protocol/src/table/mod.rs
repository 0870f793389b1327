//! What gateways and operators say to the replicas of the ID table.
//!
//! ```text
//! gateway ── Hello(lease) ─▶ every replica ── Standing: its table, and whether it leads
//! gateway ── Acquire ─▶ leader ── log ─▶ Acquired
//! gateway ── Batch(Open, SetOwner, Close, …) ─▶ leader ── log ─▶ Applied(an outcome for each)
//! ```

mod names;

use std::time::Duration;

use minicbor::{Decode, Encode};

pub use self::names::{
    FirstStream, Id, LeaseId, Lessee, MadeUp, OtherStream, OtherStreams, Owner, StreamId, TableId,
    TableTime, Version,
};
use crate::{BodyDigest, Forecast, RequestKey, Tenant};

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
    /// Passes a cancel to the holders that this replica knows, or else to all, with or without a leader.
    #[n(2)]
    /// It says when the cancel was made.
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
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Proposal {
    /// Begins a lease, unless it has begun. It does not count until it is renewed.
    #[n(0)]
    Acquire {
        #[n(0)]
        lease: LeaseId,
        #[n(1)]
        lessee: Lessee,
        /// How many tables the gateway has joined before. The reply repeats it.
        #[n(2)]
        tables_joined: u32,
        /// By the gateway's clock. The reply repeats this too.
        #[n(3)]
        asked_at: Option<Duration>,
    },
    #[n(1)]
    Batch(#[n(0)] Batch),
    /// An operator's, with a random number that [`Reply::Ordered`] repeats.
    #[n(2)]
    Order(#[n(0)] u64, #[n(1)] Order),
}

/// Some of a lease's commands. They are numbered from 0 in each table, and applied once, in order.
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
    /// Makes the lease a holder of the ID, and reads its owner. An upload has no body yet. A resume may
    /// know the stream of an ID that its maker could not report. The last field says that it has waited for so
    /// long that its request has been refused, so that it takes the ID from no answer.
    #[n(0)]
    Open(#[n(0)] Id, #[n(1)] Option<BodyDigest>, #[n(2)] Option<FirstStream>, #[n(3)] Option<bool>),
    /// Replaces the owner, if that is still the expected one.
    #[n(1)]
    SetOwner {
        #[n(0)]
        key: RequestKey,
        #[n(1)]
        expected: Option<Version>,
        #[n(2)]
        owner: Owner,
    },
    /// Removes the holder. If its request was admitted, the ID stays known for a minute.
    #[n(2)]
    Close {
        #[n(0)]
        key: RequestKey,
        #[n(1)]
        was_admitted: bool,
        /// How much of that minute has passed, if the table was out of reach.
        #[n(2)]
        late_by: Option<Duration>,
    },
    /// If it has a number, and no stream is left, the ID also stays barred until a renewal names that
    /// number, or for a minute after the lease ends. The last field is as a close's `late_by`.
    #[n(3)]
    Cancel(#[n(0)] Id, #[n(1)] Option<u64>, #[n(2)] Option<Duration>),
    /// Tells the table of an ID that it has not seen: one that the lease made up, or one of a lost table's.
    #[n(4)]
    Report(#[n(0)] Box<Report>),
    /// Says that the table has all that there is to know of the lease's made-up ID with this number.
    #[n(5)]
    Announce(#[n(0)] u64),
    /// Extends the lease, and announces every made-up ID below that number. It names the cancels
    /// whose answers have been written, or never will be. Then the sampled answers that its clients may still want,
    /// and the gateways that it has lately seen with another table.
    #[n(6)]
    Renew(
        #[n(0)] u64,
        #[n(1)] Option<Vec<u64>>,
        #[n(2)] Option<Vec<RequestKey>>,
        #[n(3)] Option<Vec<Stranded>>,
    ),
    /// Ends that lease: the gateway's own, or a predecessor's in its seat.
    #[n(7)]
    Release(#[n(0)] LeaseId),
}

/// What one gateway knows of an ID.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Report {
    #[n(0)]
    pub id: Id,
    #[n(1)]
    pub body: Option<BodyDigest>,
    #[n(2)]
    pub owner: Option<Owner>,
    #[n(3)]
    pub is_cancelled: bool,
    /// For how much longer it is to be known. None while the gateway holds it.
    #[n(4)]
    pub lasts: Option<Duration>,
    /// The gateway made it up and has never announced it, so no other can have opened it.
    #[n(5)]
    pub is_new: bool,
    /// Its owner still had its stream after this table was founded, so no lost table had a later one.
    #[n(6)]
    pub is_vouched: Option<bool>,
    /// The gateway is leaving, so the table is only to pass this on to another.
    #[n(7)]
    pub needs_heir: Option<bool>,
}

impl Report {
    /// Whether it is of an answer that may be kept past its minute.
    pub fn is_sampled(&self) -> bool {
        !self.is_cancelled && self.owner.as_ref().is_some_and(|it| it.is_sampled == Some(true))
    }

    /// Of a hold that knows nothing more.
    pub fn of(id: Id) -> Self {
        let (body, owner, lasts) = (None, None, None);
        Self {
            id,
            body,
            owner,
            is_cancelled: false,
            lasts,
            is_new: false,
            is_vouched: None,
            needs_heir: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Outcome {
    /// For a cancel, it means that no stream of the ID is left anywhere.
    #[n(0)]
    Done,
    /// The ID's owner, to an open, and to a swap that has lost.
    #[n(1)]
    Owner(#[n(0)] Option<Owner>),
    /// The ID still has a holder that must close it, or a maker that must announce it. They have
    /// been told, so the gateway should ask again soon. To the open of a client's own ID, it means that
    /// another body holds it, whose request may have been refused.
    #[n(2)]
    Waiting,
    #[n(3)]
    Cancelled,
    /// The ID is known with another body. The lease holds it all the same, as an upload would.
    #[n(4)]
    Conflict,
    /// The tenant has no room for another ID, or another cancel.
    #[n(5)]
    Full,
    /// The table is new. A cancel has been recorded all the same, and has no holder left here.
    #[n(6)]
    Restricted,
    #[n(7)]
    Renewed(#[n(0)] Box<Renewal>),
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
    /// Table time. None under rules by which that may stand still.
    #[n(8)]
    pub time: Option<Duration>,
    /// For how long sampled answers have been kept past their minute, and for how much longer they will be.
    #[n(9)]
    pub grace: Option<(Duration, Duration)>,
    /// The leases that have been renewed in the last minute.
    #[n(10)]
    pub gateways: Option<Vec<(LeaseId, Lessee)>>,
    /// All that any gateway has told the table of.
    #[n(11)]
    pub stranded: Option<Vec<Stranded>>,
}

/// A gateway that has another table, and has restored nothing to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Stranded {
    #[n(0)]
    pub gateway: LeaseId,
    #[n(1)]
    pub table: TableId,
    /// For how much longer its IDs may be known, if it has exited since it was seen.
    #[n(2)]
    pub lasts: Duration,
}

/// What one gateway tells another of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sighting {
    #[n(0)]
    pub table: TableId,
    /// That table has committed a renewal within this time.
    #[n(1)]
    pub renewed_ago: Duration,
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
    /// Every running gateway has restored its records. With `none_lost`, none has exited in the
    /// last minute either.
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
    /// It is also sent to every gateway when it changes. None while the replica has no table.
    #[n(0)]
    Standing(#[n(0)] Option<Standing>),
    #[n(1)]
    Acquired {
        #[n(0)]
        table: TableId,
        #[n(1)]
        tables_joined: u32,
        /// When it was asked for, and the table time at which it was given.
        #[n(2)]
        times: Option<(Duration, Duration)>,
    },
    /// The outcomes of the lease's commands, from that number on.
    #[n(2)]
    Applied {
        #[n(0)]
        table: TableId,
        #[n(1)]
        first: u64,
        #[n(2)]
        outcomes: Vec<Outcome>,
    },
    /// The lease has been released or retired, or has run out.
    #[n(3)]
    LeaseEnded(#[n(0)] TableId),
    /// An ID that the gateway holds, or made up, was cancelled at that time.
    #[n(4)]
    Cancelled(#[n(0)] Id, #[n(1)] Option<TableTime>),
    /// Another gateway is waiting for this one to announce its made-up ID with that number.
    #[n(5)]
    Wanted(#[n(0)] u64),
    /// A new table has refused a retry of this answer, whose minute so begins again. It goes to that
    /// retry's gateway and to the owner's, which keep its log.
    #[n(20)]
    Retried(#[n(0)] Box<Report>),
    /// The gateway is to restore this to any new table, as it does its own IDs. It is the tombstone of a sampled
    /// answer, or the answer of a gateway that is leaving.
    #[n(21)]
    Remember(#[n(0)] Box<Report>),
    /// For each of a lookup's numbers, whether its ID was cancelled as of that time.
    /// Then those whose answers had begun, and the IDs that have a sampled one.
    #[n(6)]
    LookedUp(
        #[n(0)] Vec<(u64, bool)>,
        #[n(1)] Option<TableTime>,
        #[n(2)] Option<Vec<(u64, Begun)>>,
        #[n(3)] Option<Vec<RequestKey>>,
    ),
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
}

/// An answer that has begun, and has not been cancelled.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Begun {
    #[n(0)]
    pub body: BodyDigest,
    #[n(1)]
    pub owner: Owner,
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
    /// It has renewed, which a gateway does only once it has restored all its records.
    #[n(4)]
    pub has_restored: bool,
    /// How many IDs it holds.
    #[n(5)]
    pub held: u64,
}
