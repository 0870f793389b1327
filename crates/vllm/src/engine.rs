//! What the connector and its sidecar say to each other: one line of JSON for each message, over a
//! Unix socket. Empty lines from the sidecar say that it is alive.

use std::net::SocketAddr;

use baton_pool::PageId;
use baton_protocol::{BlockHash, Failure, Promise};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The connector's number for a stage, a fetch or a search. It never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub u64);

/// The sidecar's first line. The pool's memory comes with it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    /// Where other sidecars call.
    pub address: SocketAddr,
    pub admin: SocketAddr,
    pub pages: u32,
    /// From the start of one page to the start of the next.
    pub stride: usize,
}

#[derive(Debug, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Order {
    /// Asks for blank pages, for those of the names that the pool lacks.
    Stage {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
        /// No request depends on them, so a full pool is no fault.
        #[serde(default)]
        is_optional: bool,
    },
    /// The connector has filled them, and will not touch them again.
    Filled { id: Id },
    /// Likewise for some of them, which become the stage `part`. The first goes on with the rest.
    Part { id: Id, part: Id, pages: Vec<PageId> },
    /// Asks that name this promise wait for their pages, which should have left within that time, or
    /// else go last. If it is said again, only the deadline changes.
    Promise { promise: Promise, due_in_ms: Option<u32> },
    /// Nothing more will be staged for that promise, whether or not it was kept.
    End { promise: Promise },
    Fetch {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
        /// The other sidecar's `IP:PORT`. It comes from a client, so it is not trusted.
        source: String,
        /// What the pages are to be staged under there, if they may not have been yet.
        promise: Option<Promise>,
    },
    /// A fetch that takes as many of its first pages as it can from this pool.
    Complete {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
        source: String,
        promise: Option<Promise>,
    },
    /// Asks for as many of the first pages as this pool has, and then for as many more as `holder` has.
    Search {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
        holder: Option<Holder>,
    },
    /// Asks which of these pages this pool has. It pins none, so none may be read.
    Probe {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
    },
    /// The connector has read the pages of a fetch or a search, or no longer wants those of any order.
    Release { id: Id },
    /// The connector is slow with a copy, and has got further.
    Copying,
    /// Another machine keeps these pages, so they are evicted first, until they are staged again.
    Spare {
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
    },
    /// Forgets every cached page.
    Empty,
}

/// Another sidecar, whose pool may have a prefix.
#[derive(Debug, Deserialize)]
pub struct Holder {
    pub address: String,
    /// After this long, the engine had better compute the pages.
    pub wait_ms: u32,
}

/// The one answer to a stage, a fetch or a search. One that is released first may have none.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Answer {
    /// One for each name, pinned until the connector's next order for this ID. A fetch's pages have
    /// been fenced and checked. A stage has `None` for a name that is already cached, or has no
    /// room. A search has only the pages that it found, which have been checked.
    Pages { id: Id, pages: Vec<Option<PageId>> },
    /// What was wrong, and what to do.
    Failed {
        id: Id,
        error: String,
        /// How a gateway is to treat it, unless it is a broken transfer.
        #[serde(skip)]
        failure: Option<Failure>,
    },
}

fn from_hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<BlockHash>, D::Error> {
    let parse = |hex: String| u128::from_str_radix(&hex, 16).map_err(D::Error::custom);
    let names = Vec::<String>::deserialize(deserializer)?.into_iter().map(parse);
    names.map(|name| Ok(BlockHash(name?.to_be_bytes()))).collect()
}
