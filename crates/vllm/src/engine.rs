//! What the connector and its agent say to each other: one line of JSON for each message, over a
//! Unix socket. Empty lines from the agent say that it is alive.

use std::net::SocketAddr;

use baton_pool::PageId;
use baton_protocol::BlockHash;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// The connector's number for a stage or a fetch. It never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub u64);

/// The agent's first line. The pool's memory comes with it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    /// Where other agents call.
    pub address: SocketAddr,
    pub admin: SocketAddr,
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
    },
    /// The connector has filled them, and will not touch them again.
    Filled { id: Id },
    Fetch {
        id: Id,
        #[serde(deserialize_with = "from_hex")]
        names: Vec<BlockHash>,
        /// The other agent's `IP:PORT`. It comes from a client, so it is not trusted.
        source: String,
    },
    /// The connector has read a fetch's pages, or no longer wants them.
    Release { id: Id },
}

/// The one answer to a [`Order::Stage`] or a [`Order::Fetch`]. A fetch that is released first has none.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Answer {
    /// One for each name, pinned until the connector's next order for this ID. A fetch's pages have
    /// been fenced and checked. A stage has `None` for a name that is already cached, or has no
    /// room.
    Pages { id: Id, pages: Vec<Option<PageId>> },
    /// What was wrong, and what to do.
    Failed { id: Id, error: String },
}

fn from_hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<BlockHash>, D::Error> {
    let parse = |hex: String| u128::from_str_radix(&hex, 16).map_err(D::Error::custom);
    let names = Vec::<String>::deserialize(deserializer)?.into_iter().map(parse);
    names.map(|name| Ok(BlockHash(name?.to_be_bytes()))).collect()
}
