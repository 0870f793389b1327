//! What a worker says to a gateway.

use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use super::directory::{CacheOffer, Entry, Location};
use super::info::WorkerInfo;
use super::load::{Load, Turn};
use super::orders::Grant;
use crate::{
    AttemptId, BlockHash, BodyDigest, Finish, Logprobs, NodeId, Tenant, TokenId, packed, text,
};

/// To a gateway.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub enum Reply {
    /// A worker's answer to a hello. It gets no work before this.
    #[n(0)]
    Welcome(#[n(0)] WorkerInfo),
    /// Rides along with other replies, so that nobody polls the fleet.
    #[n(1)]
    Load(#[n(0)] Load),
    /// The node is about to stop. It takes no new work, and its streams should move.
    #[n(2)]
    Draining,
    /// Every attempt here is lost. Hang up, and wait for another welcome.
    #[n(3)]
    EngineLost,
    /// To a [`crate::Call::CheckIn`]: the gateways that have checked in here lately.
    #[n(70)]
    Present(#[n(0)] Vec<NodeId>),
    /// A gateway has given it a [`crate::Call::Turn`], now or before this link's hello.
    #[n(71)]
    Turned(#[n(0)] Turn),

    /// To a [`crate::Reserve`]: the stream has a place.
    #[n(4)]
    Granted {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        grant: Grant,
    },
    /// To a [`crate::Prefill`]: the pages will be staged. To a [`crate::Call::SendPages`] under a promise:
    /// they all exist now.
    #[n(5)]
    Accepted {
        #[n(0)]
        attempt: AttemptId,
        /// It is an estimate, which [`Reply::Staged`] replaces.
        #[n(1)]
        cached_tokens: u32,
    },
    /// To a [`crate::Call::SendPages`]: the last page has left, this long after it was both ready and due.
    #[n(6)]
    Sent {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        late_by: Duration,
    },
    /// To a [`crate::Prefill`]: the pages exist, and decode can [`crate::Call::Pull`] them by `handle`.
    #[n(7)]
    Staged {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        cached_tokens: u32,
        #[cbor(n(2), with = "text")]
        handle: Arc<str>,
    },
    /// Before [`Reply::Staged`]: the engine has begun the prompt, and its pages can be [pulled
    /// early](crate::Call::PullEarly).
    #[n(80)]
    Staging {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        cached_tokens: u32,
        #[cbor(n(2), with = "text")]
        handle: Arc<str>,
    },
    /// To a [`crate::Call::HandOff`]. The stream's tokens that came before this go past the pages, so
    /// they and any longer log can be [pulled](crate::Call::Pull) by `handle`.
    #[n(81)]
    HandedOff {
        #[n(0)]
        attempt: AttemptId,
        #[cbor(n(1), with = "text")]
        handle: Arc<str>,
    },
    /// The prompt's log-probabilities, before its [`Reply::Staged`]. Each token but the first has its own, with
    /// its rank in place of its id, and then those of the likeliest.
    #[n(31)]
    Scored {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        scores: Logprobs,
    },
    /// The attempt's own passes, transfer or checks are taking a while, and have advanced since
    /// the last word of it. Said about every 100 ms, so that slow is not taken for dead.
    #[n(8)]
    Progress {
        #[n(0)]
        attempt: AttemptId,
    },
    /// To a [`crate::Reserve`] for no tokens: the pages have arrived. They are kept until it is aborted, and
    /// are in the cache from then on.
    #[n(9)]
    Copied {
        #[n(0)]
        attempt: AttemptId,
    },
    /// To a [`crate::Detach`]. If `goes_on`, steps follow from the end of the log.
    #[n(10)]
    Detached {
        #[n(0)]
        attempt: AttemptId,
        /// None if the worker does not have that stream, or leaves it with another gateway.
        #[n(1)]
        log: Option<ParkedLog>,
        #[n(2)]
        goes_on: bool,
        /// The stream has stopped because its gateway was lost. Only gateways of 0.2.0 read this.
        #[n(3)]
        is_orphan: bool,
    },
    #[n(11)]
    Step(#[n(0)] Step),
    #[n(12)]
    Refused {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        refusal: Refusal,
    },
    /// The request itself is at fault, so no other worker is tried. The client is told `why`.
    /// The attempt has made no token.
    #[n(13)]
    Rejected {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        why: String,
    },
    #[n(14)]
    Failed {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        failure: Failure,
        /// Of a [`Failure::TransferBroken`], which is how 0.2.0 reads every failure in an engine.
        #[n(2)]
        cause: Option<Cause>,
    },

    /// To every gateway: the worker's engine has died or hung, with these requests in it.
    #[n(15)]
    Harmed(#[n(0)] Vec<Suspect>),
    /// To every gateway: see [`crate::Call::Cleared`].
    #[n(16)]
    Cleared(#[n(0)] Tenant, #[n(1)] BodyDigest),

    /// Before a welcome: no other worker has yet reached this one's NIC, which has that address.
    /// Where pages are pulled, either stage says it until each of its sidecars has moved a page.
    /// It is said again, with `true`, once its own sender has reached it.
    #[n(17)]
    NicUnreached(#[cbor(n(0), with = "text")] Arc<str>, #[n(1)] Option<bool>),
    /// To every gateway: one has.
    #[n(18)]
    NicReached,
    /// To every gateway: the handle of a page that is nobody's.
    #[n(19)]
    SampleStaged(#[cbor(n(0), with = "text")] Arc<str>),
    #[n(25)]
    Echo(#[n(0)] AttemptId, #[n(1)] u64),

    /// To a [`crate::Call::CountPages`]. They may be evicted before they are asked for.
    #[n(40)]
    Counted {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        pages: u32,
    },

    /// To a [`crate::Call::Locate`].
    #[n(50)]
    Located {
        #[n(0)]
        attempt: AttemptId,
        #[n(1)]
        depth: u32,
        #[n(2)]
        location: Option<Location>,
    },
    /// It no longer keeps these. The gateway records each where it belongs now.
    #[n(53)]
    Entries(#[n(0)] Vec<Entry>),

    /// It is about to drain, and has conversations. [`crate::Call::HandedOver`] answers it.
    #[n(54)]
    OfferCache(#[n(0)] Box<CacheOffer>),
    /// To a [`crate::Call::TakeCache`]. It is true even if the time or the room ran out.
    #[n(55)]
    CacheCopied(#[n(0)] bool),
    /// To a [`crate::Call::ListPages`]. With fewer than were asked for, the list has ended.
    #[n(56)]
    Listed {
        #[n(0)]
        attempt: AttemptId,
        #[serde(with = "packed")]
        #[cbor(n(1), with = "packed")]
        blocks: Vec<BlockHash>,
        /// How many of the first have been used since the list began. The rest are older than all before them.
        #[n(2)]
        newer: Option<u32>,
    },
    /// To a [`crate::Call::TakeCache`] that it has not refused. [`Reply::CacheCopied`] follows.
    #[n(57)]
    CopyingCache,
}

impl Reply {
    /// How long it may wait for another reply to travel with. A worker's [`Reply::Load`] follows its
    /// acceptance at once, and a sidecar's [`Reply::Sent`] follows as soon as the pages have left.
    pub fn delay_max(&self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Accepted { .. }) { 10 } else { 0 })
    }
}

/// One decode step's tokens for one gateway.
#[derive(Clone, Debug, Default, Encode, Decode, Deserialize)]
pub struct Step {
    #[n(0)]
    pub runs: Vec<Run>,
    /// Every run's tokens, one run after another.
    #[serde(with = "packed")]
    #[cbor(n(1), with = "packed")]
    pub tokens: Vec<TokenId>,
    /// A run that has any travels alone.
    #[n(2)]
    pub logprobs: Option<Box<Logprobs>>,
}

/// Consecutive tokens of one attempt.
#[derive(Clone, Copy, Debug, Encode, Decode, Deserialize)]
pub struct Run {
    #[n(0)]
    pub attempt: AttemptId,
    /// The first one's place in the whole sequence, prompt included.
    #[n(1)]
    pub position: u32,
    #[n(2)]
    pub count: u32,
    /// Travels with the last token. Apart, a continuation could run past the end.
    #[n(3)]
    pub finish: Option<Finish>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub enum Refusal {
    /// Any request would be late.
    #[n(0)]
    Busy,
    /// What room is left is for tenants that have less of this worker than this one has.
    #[n(1)]
    OverShare,
    /// No pages for a request this long. A shorter one may fit.
    #[n(2)]
    NoRoom,
    /// The prompt would miss its deadline, or make another do so. A shorter one may not.
    #[n(3)]
    NoTime,
    /// The way to the destination is too slow for this many pages. Another destination may do.
    #[n(4)]
    SlowPath,
    /// It would not fit in an empty pool.
    #[n(5)]
    TooLarge,
    /// The pages that were asked for are no longer here.
    #[n(6)]
    Gone,
    /// The pages are its due, but prompts have them until they end. It should ask again.
    #[n(7)]
    NoRoomYet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub enum Failure {
    /// The pages did not all arrive.
    #[n(0)]
    TransferBroken,
    /// The worker needs the stream's room. Nothing is wrong.
    #[n(1)]
    Preempted,
    /// Another gateway has taken the stream over, and its place in the batch with it.
    #[n(2)]
    Detached,
    /// A page failed its check as it arrived. Either end may be at fault.
    #[n(3)]
    BadArrival,
    /// A page that had passed its check has changed in this worker's own pool.
    #[n(4)]
    BadMemory,
}

/// What failed, when an engine has ended a request with an error.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub enum Cause {
    /// The work for this request alone, for the reason given. Another engine would fail it too.
    #[n(0)]
    Request(#[n(0)] String),
    /// Its pages did not arrive. Either end may be at fault.
    #[n(1)]
    Transfer,
    /// The engine itself: its weights have changed, say, or it has stopped answering.
    #[n(2)]
    Engine,
    /// The engine has lost the request's adapter, and is otherwise sound. Its next welcome will say so.
    #[n(3)]
    Adapter,
}

/// The tokens that one stream has made, and the sequence that they follow.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct ParkedLog {
    /// The length of the sequence that the stream began with.
    #[n(5)]
    pub start: u32,
    /// The name of that sequence's last block, which stands for all of it.
    #[n(6)]
    pub follows: BlockHash,
    #[serde(with = "packed")]
    #[cbor(n(1), with = "packed")]
    pub tokens: Vec<TokenId>,
    #[n(2)]
    pub finish: Option<Finish>,
    #[n(3)]
    pub logprobs: Option<Box<Logprobs>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Suspect {
    #[n(0)]
    pub tenant: Tenant,
    #[n(1)]
    pub body: BodyDigest,
    /// That engine had made a token for it.
    #[n(2)]
    pub was_running: bool,
    /// It has stopped two engines, one after the other. No engine that recovers clears it.
    #[n(3)]
    pub is_culprit: Option<bool>,
}
