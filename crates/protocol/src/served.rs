//! What a worker says of the model that it serves, so that a gateway needs no settings for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::{AdapterDigest, text};

/// Whatever is left out is as the gateway's own flags say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct ServedModel {
    /// What clients call it.
    #[cbor(n(0), with = "text::optional")]
    pub name: Option<Arc<str>>,
    /// The most tokens of a prompt and its answer together.
    #[n(1)]
    pub context_tokens: Option<u32>,
    /// The two parts of its [`crate::TtftObjective`].
    #[n(2)]
    pub ttft_base: Option<Duration>,
    #[n(3)]
    pub ttft_per_1k_tokens: Option<Duration>,
    /// The addresses of vLLMs that turn its requests into tokens.
    #[n(4)]
    pub renderers: Vec<String>,
    /// The LoRA adapters that its engine has now, each with what clients call it.
    #[n(5)]
    pub adapters: Option<BTreeMap<AdapterDigest, String>>,
}

impl ServedModel {
    pub fn named(name: &str) -> Self {
        Self { name: Some(name.into()), ..Self::default() }
    }
}
