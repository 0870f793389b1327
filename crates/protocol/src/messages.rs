//! Calls and replies.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{Finish, TokenId, Word};
use baton_pool::Ticket;
use baton_transport::verbs::Epoch;
use serde::{Deserialize, Serialize};

use crate::seal::PromptDigest;
use crate::{AttemptId, BodyDigest, Member, NodeId, RequestKey, Tenant};

/// From a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// The first call on a link. It ends any earlier link from the same gateway.
    Hello(Member),
    /// Answered with [`Reply::Load`].
    Ping,

    /// To decode.
    Reserve(Reserve),
    /// To prefill.
    Prefill(Prefill),
    /// To either. It gets no reply, because the gateway waits for nobody.
    Abort(AttemptId),

    /// To a request's homes: "I am running this request."
    Claim { key: RequestKey, body: BodyDigest },
    /// To a gateway that ran a request before: "How far did you get?"
    Recall { key: RequestKey, body: BodyDigest },
    /// To every gateway.
    Cancel { serial: u64, tenant: Tenant, key: RequestKey },
}

/// To a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Rides along with other replies, so that nobody polls the fleet.
    Load(Load),
    /// The node is about to stop, and takes no new work.
    Draining,

    /// Decode has set pages aside, and its NIC takes writes to them.
    Granted {
        attempt: AttemptId,
        destination: Destination,
    },
    /// Prefill has queued the prompt.
    Accepted {
        attempt: AttemptId,
        cached_tokens: u32,
    },
    /// The last page has left prefill.
    Sent {
        attempt: AttemptId,
    },
    Step(Step),
    Refused {
        attempt: AttemptId,
        refusal: Refusal,
    },
    Failed {
        attempt: AttemptId,
        failure: Failure,
    },

    Claimed {
        key: RequestKey,
        claimed: Claimed,
    },
    Recalled {
        key: RequestKey,
        body: BodyDigest,
        log: Log,
    },
    Cancelled {
        serial: u64,
        cancelled: Cancelled,
    },

    /// Prefill answers a hello with its other callers, and tells those of the new one. Every
    /// gateway calls every prefill node, so they meet even if the list of members is wrong.
    Gateways(Vec<Member>),
}

/// Asks decode for pages. It says how long the prompt is, and nothing of what it says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    pub attempt: AttemptId,
    pub priority: Priority,
    pub prefill: NodeId,
    pub tokens: u32,
    pub digest: PromptDigest,
    pub max_tokens: u32,
    pub ignore_eos: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefill {
    pub attempt: AttemptId,
    pub priority: Priority,
    /// How soon the pages must be on their way for the request to meet its objective.
    pub due_in: Duration,
    pub tenant: Tenant,
    #[serde(with = "packed")]
    pub tokens: Vec<TokenId>,
    pub destination: Destination,
}

/// Where an attempt's pages go, and the right to write them there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    pub nic: Arc<str>,
    pub epoch: Epoch,
    pub ticket: Ticket,
}

/// A worker that is short of room refuses the lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// New, and from a tenant that is taking more than its share of a busy fleet.
    Excess,
    New,
    /// The request was admitted, and Baton is moving it. A client's retry is new again.
    Running,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Decode: the time of a step. Prefill: the time to clear its queue.
    pub busy_for: Duration,
    /// Decode's streams, or prefill's prompts.
    pub requests: u32,
    pub free_pages: u32,
}

/// One decode step's tokens for one gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    pub runs: Vec<Run>,
    /// Every run's words, one run after another.
    pub words: Vec<Word>,
}

/// Consecutive tokens of one attempt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub attempt: AttemptId,
    /// The first one's place in the whole sequence, prompt included.
    pub position: u32,
    pub count: u32,
    /// Travels with the last token. Apart, a continuation could run past the end.
    pub finish: Option<Finish>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Any request would be late.
    Busy,
    /// No pages or no time for a request this long. A shorter one may fit.
    NoRoom,
    /// It would not fit in an empty pool.
    TooLarge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The pages did not all arrive.
    TransferBroken,
    /// Decode is out of pages or about to stop. Nothing is wrong: go on elsewhere.
    Evicted,
    /// A page failed its seal.
    Integrity,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Claimed {
    /// With the other gateways that have run this request.
    Granted(Vec<NodeId>),
    Conflict,
    Cancelled,
}

/// An answer so far: all that is needed to replay it, or to go on with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub words: Vec<Word>,
    pub finish: Option<Finish>,
    pub cached_tokens: u32,
}

/// What a gateway did about a cancel. Of several answers, the greatest goes to the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cancelled {
    /// The ID is unknown here, and will be remembered.
    Unknown,
    /// The ID is unknown here, and its tenant has too many such cancels.
    TooMany,
    Known,
}

/// A prompt as one run of bytes. Token by token it would take longer to encode than to tokenise.
mod packed {
    use baton_model::TokenId;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(tokens: &[TokenId], serializer: S) -> Result<S::Ok, S::Error> {
        let ids: Vec<_> = tokens.iter().map(|token| token.0.to_le_bytes()).collect();
        serializer.serialize_bytes(ids.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<TokenId>, D::Error> {
        let (ids, _) = <&[u8]>::deserialize(deserializer)?.as_chunks();
        Ok(ids.iter().map(|&id| TokenId(u32::from_le_bytes(id))).collect())
    }
}
