//! What decides a prompt's pages beside its tokens: a LoRA adapter, and images.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::text;

/// Both of an attempt's engines are given these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Attachments {
    #[n(0)]
    pub adapter: Option<AdapterDigest>,
    /// In the engine's own terms. A gateway and a worker only pass them on.
    #[cbor(n(1), with = "text::optional")]
    pub images: Option<Arc<str>>,
}

/// Of an adapter's name, its files, and the settings with which an engine applies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct AdapterDigest(pub u64);
