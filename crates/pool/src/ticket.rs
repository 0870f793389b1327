//! What a writer must present.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A page's place in the pool's memory.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct PageId(pub u32);

/// How many times a page has been freed. At a billion a second it would wrap in 584 years.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Encode,
    Decode,
    Serialize,
    Deserialize,
)]
#[cbor(transparent)]
pub struct Generation(pub u64);

/// A page during one ownership. The same id under another generation is somebody else's page.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
pub struct Page {
    #[serde(rename = "page")]
    #[n(0)]
    pub id: PageId,
    #[n(1)]
    pub generation: Generation,
}

/// One life of a pool. It is random, so a restart needs neither a disk nor a clock to get a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Serialize, Deserialize)]
#[cbor(transparent)]
pub struct Incarnation(pub u64);

/// The secret part of a ticket. Draw it from a cryptographic generator.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct Key(#[cbor(with = "minicbor::bytes")] pub [u8; 16]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}

/// The right to write some pages, for one attempt at one transfer. It is never issued again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode, Serialize, Deserialize)]
pub struct Ticket {
    #[n(0)]
    pub incarnation: Incarnation,
    #[n(1)]
    pub key: Key,
    #[n(2)]
    pub pages: Vec<Page>,
}
