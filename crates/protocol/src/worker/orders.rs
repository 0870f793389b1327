//! The calls that start an attempt's work: reserve pages, fill them, or take a stream over.

use std::sync::Arc;
use std::time::Duration;

use baton_pool::Ticket;
use baton_transport::verbs::Epoch;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    Account, AdapterDigest, Attachments, AttemptId, BlockHash, BodyDigest, Class, NodeId,
    RequestKey, Sampling, StreamId, Tenant, TokenId, Weight, packed, text,
};

/// Asks for pages for a sequence, and for its next tokens once they have arrived. It says how long
/// the sequence is and what its pages are called, and nothing of what it says.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Reserve {
    #[n(0)]
    pub attempt: AttemptId,
    #[n(1)]
    pub priority: Priority,
    #[n(2)]
    pub tenant: Tenant,
    #[n(3)]
    pub key: RequestKey,
    #[n(4)]
    pub body: BodyDigest,
    #[n(7)]
    pub tokens: u32,
    #[serde(with = "packed")]
    #[cbor(n(8), with = "packed")]
    pub blocks: Vec<BlockHash>,
    /// Zero for the pre-copy of a stream that is still stepping elsewhere: see [`crate::Reply::Copied`].
    #[n(9)]
    pub max_tokens: u32,
    #[n(10)]
    pub sampling: Sampling,
    /// The name by which any gateway can [`Detach`] the stream.
    #[n(11)]
    pub stream: StreamId,
    #[n(20)]
    pub standing: Option<Standing>,
    #[n(45)]
    pub class: Option<Class>,
    #[n(46)]
    pub weight: Option<Weight>,
    /// This worker computes its prompt too. That shares all pages but the last, and the ticket is for that one.
    #[n(47)]
    pub is_own_source: Option<bool>,
    /// It has just been preempted, or could stay where it is. So no stream of its class gives way to it.
    #[n(49)]
    pub preempts_nobody: Option<bool>,
}

impl Reserve {
    pub fn account(&self) -> Account {
        Account::received(self.tenant, self.class, self.weight)
    }
}

/// What a request's tenant has of the fleet, as far as its gateway knows. It is only a hint.
#[derive(Clone, Copy, Debug, Default, Encode, Decode, Deserialize)]
pub struct Standing {
    /// Of the tenant's other requests that have pages, or are asking for some.
    #[n(0)]
    pub other_tokens: u64,
    /// Of all the pools that the gateway could have sent it to.
    #[n(1)]
    pub pool_tokens: u64,
}

/// Compute a sequence's pages, and stage them for its decode to pull.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Prefill {
    #[n(0)]
    pub attempt: AttemptId,
    #[n(1)]
    pub priority: Priority,
    #[n(2)]
    pub tenant: Tenant,
    #[n(3)]
    pub body: BodyDigest,
    /// It is barred if one more engine dies as it begins, so an engine must begin it alone.
    #[n(4)]
    pub is_suspect: bool,
    /// How soon the pages must be on their way for the request to meet its objective.
    #[n(5)]
    pub due_in: Duration,
    /// It is long, or the fleet is overloaded, so it should give way to prompts that have more in the cache.
    #[n(6)]
    pub prefers_hits: bool,
    #[serde(with = "packed")]
    #[cbor(n(7), with = "packed")]
    pub tokens: Vec<TokenId>,
    #[serde(with = "packed")]
    #[cbor(n(8), with = "packed")]
    pub blocks: Vec<BlockHash>,
    /// Its decode, if the pages that it holds may be fetched from it.
    #[n(9)]
    pub may_fetch_from: Option<NodeId>,
    #[n(10)]
    pub grant: Grant,
    /// A third worker that is said to have more of it, and is fetched from in its decode's place.
    #[n(32)]
    pub holder: Option<Box<Grant>>,
    /// As in [`Sampling`]. It may share its pass with another choice of its request.
    #[n(15)]
    pub choice: Option<u8>,
    /// Asks for [`crate::Reply::Scored`], with so many of the likeliest tokens at each place. No cache may serve such a prompt.
    #[n(17)]
    pub scores: Option<u8>,
    #[n(45)]
    pub class: Option<Class>,
    #[n(46)]
    pub weight: Option<Weight>,
    /// Another worker keeps this prompt for its next turn. So the pages that this one gains for it
    /// are evicted before any others.
    #[n(30)]
    pub is_spare: Option<bool>,
    /// Its stream has lost its worker in mid-answer, so other streams are to be slowed for it.
    #[n(60)]
    pub is_urgent: Option<bool>,
    #[n(31)]
    pub limit: Option<FirstTokenLimit>,
    #[n(90)]
    pub attachments: Option<Box<Attachments>>,
}

impl Prefill {
    pub fn adapter(&self) -> Option<AdapterDigest> {
        self.attachments.as_ref()?.adapter
    }

    pub fn account(&self) -> Account {
        Account::received(self.tenant, self.class, self.weight)
    }
}

/// When a request that has had no token is failed.
#[derive(Clone, Copy, Debug, Encode, Decode, Deserialize)]
pub struct FirstTokenLimit {
    /// How soon its pages must be on their way.
    #[n(0)]
    pub due_in: Duration,
    /// It is not failed while its own passes or transfer make progress.
    #[n(1)]
    pub may_overrun: bool,
    /// It is batch work that may miss the limit if interactive prompts need its time. A new request is then refused.
    #[n(2)]
    pub may_give_way: Option<bool>,
    /// Other workers have had no time for it, so it would rather wait than be refused. This is how long
    /// its objective allows, with none of the margin that [`Prefill::due_in`] keeps.
    #[n(3)]
    pub may_wait: Option<Duration>,
}

/// The start of a stream, whose pages are to go to another worker.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Sequence {
    #[n(0)]
    pub tokens: u32,
    /// The last may be partial.
    #[serde(with = "packed")]
    #[cbor(n(1), with = "packed")]
    pub blocks: Vec<BlockHash>,
    #[n(2)]
    pub urgency: Urgency,
}

/// Where the pages of a [`Sequence`] stand on the sender's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub enum Urgency {
    /// Last. The stream could stay where it is, so a sender whose link is short may refuse.
    #[n(0)]
    Optional,
    /// Last. The stream must leave, but keeps stepping meanwhile.
    #[n(1)]
    Background,
    /// First. A client is waiting for them.
    #[n(2)]
    Waiting,
}

/// An engine's word to its sidecars that it is staging one sequence's pages.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct Promise(pub u64);

/// Takes a stream from whichever gateway has it, which gets no more of its tokens. Asks for its log,
/// and for it to go on for the caller: at once if it is running, and otherwise if it is admitted again.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Detach {
    #[n(0)]
    pub attempt: AttemptId,
    #[n(1)]
    pub stream: StreamId,
    #[n(2)]
    pub key: RequestKey,
    /// [`Priority::Running`] from the gateway that had the stream on an earlier link. If another is
    /// running it by now, it stays with that one.
    #[n(3)]
    pub priority: Priority,
}

/// What a decode has of a sequence that it has admitted. A gateway passes it on to the prefill.
#[derive(Clone, Debug, Default, Encode, Decode, Deserialize)]
pub struct Grant {
    /// Where its sidecars take calls, and where its pages are to be written.
    #[cbor(n(0), with = "text")]
    pub location: Arc<str>,
    /// It has this many of the sequence's first pages already.
    #[n(1)]
    pub held_pages: u32,
}

/// Where pages go, and the right to write them there. Only sidecars see it.
#[derive(Clone, Debug, Encode, Decode, Deserialize)]
pub struct Destination {
    #[cbor(n(0), with = "text")]
    pub nic: Arc<str>,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub ticket: Ticket,
}

/// A worker that is short of room refuses the lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Deserialize)]
pub enum Priority {
    /// A client is asking, for the first time or again.
    #[n(0)]
    New,
    /// The request was admitted before, and Baton itself is moving it.
    #[n(1)]
    Running,
}
