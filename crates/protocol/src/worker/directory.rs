//! Where conversations are cached, and how they move when a worker drains.

use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::{BlockHash, NodeId, Tenant, text};

/// As a rule the directory has no shorter prompt.
pub const DIRECTORY_FROM_TOKENS: usize = 4096;

/// A conversation that has been quiet for longer is not worth a copy.
pub const NEXT_TURN_WITHIN: Duration = Duration::from_secs(600);

/// Where a prompt's pages were left. They may have been evicted since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Location {
    /// The same worker twice, if only one keeps them.
    #[n(0)]
    pub holders: [NodeId; 2],
    #[n(1)]
    pub tokens: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Entry {
    #[n(0)]
    pub tenant: Tenant,
    #[n(1)]
    pub block: BlockHash,
    #[n(2)]
    pub location: Location,
}

/// The cache of a worker that is about to stop.
#[derive(Clone, Debug, Default, Encode, Decode, Deserialize)]
pub struct CacheOffer {
    /// Where each of its ranks' sidecars takes calls, with commas between.
    #[cbor(n(0), with = "text")]
    pub addresses: Arc<str>,
    /// No batch of pages is begun after this long.
    #[n(1)]
    pub time_max: Duration,
    /// The worker that has begun to copy it, and alone is to add the rest.
    #[n(2)]
    pub successor: Option<NodeId>,
    /// What its engine calls those pages, if an engine does not see what its sidecar fetches by itself.
    #[n(3)]
    pub labels: Vec<u64>,
    /// A worker that has lately taken another's cache is to refuse it.
    #[n(4)]
    pub wants_empty: Option<bool>,
}
