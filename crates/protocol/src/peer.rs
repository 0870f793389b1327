//! What gateways say to each other.

use serde::{Deserialize, Serialize};

use crate::{BodyDigest, Finish, NodeId, RequestKey, Tenant, TokenId, packed};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// To a request's homes: "I am running this request."
    Claim { key: RequestKey, body: BodyDigest },
    /// To a gateway that ran a request before: "How far did you get?"
    Recall { key: RequestKey, body: BodyDigest },
    /// To every gateway.
    Cancel { serial: u64, tenant: Tenant, key: RequestKey },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The answer to a ping.
    Pong,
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
    #[serde(with = "packed")]
    pub tokens: Vec<TokenId>,
    pub finish: Option<Finish>,
    pub cached_tokens: u32,
    /// The worker that made its last tokens.
    pub worker: Option<NodeId>,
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
