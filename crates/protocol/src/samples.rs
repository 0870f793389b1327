//! What began a sampled answer.

use std::num::NonZeroU64;

use minicbor::{Decode, Encode};
use serde::Deserialize;

use crate::ids::digest;
use crate::{AdapterDigest, BlockHash};

/// What began an answer. Nothing else may go on with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, Deserialize)]
pub struct Origin {
    #[n(0)]
    pub prompt: PromptDigest,
    #[n(1)]
    pub engine: EngineDigest,
    #[n(2)]
    pub adapter: Option<AdapterDigest>,
}

/// What a gateway's settings add to a body, and a client sees in its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Form {
    /// The model's name. An adapter's is in the body.
    #[n(0)]
    pub model: NameDigest,
    #[n(1)]
    pub parsers: Parsers,
    /// The body has more than one choice.
    #[n(2)]
    pub has_siblings: bool,
    /// Its tenant was in a file of keys. With no file, anybody is that tenant who gives its name for a key.
    #[n(3)]
    pub needs_key: Option<bool>,
}

/// The parsers that read an answer's text. The default reads all of it as content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Parsers {
    #[n(0)]
    pub calls: Option<NameDigest>,
    #[n(1)]
    pub reasoning: Option<NameDigest>,
}

/// Of a name that the operator has chosen. The ID table stores it, so it is the same in every release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct NameDigest(#[cbor(with = "minicbor::bytes")] [u8; 4]);

impl NameDigest {
    pub fn of(name: &str) -> Self {
        Self(digest("name", [name.as_bytes()]))
    }
}

/// A prompt whose chat template has read the clock. Only the same time gives it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct Rendering {
    #[n(0)]
    pub time: LocalTime,
    #[n(1)]
    pub prompt: PromptDigest,
}

/// What a renderer's clock showed, in its own time zone, as microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct LocalTime(pub NonZeroU64);

/// What a vocabulary and a chat template have made of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct PromptDigest(#[cbor(with = "minicbor::bytes")] [u8; 8]);

impl PromptDigest {
    /// `model` is as in [`crate::WorkerInfo`], and `prompt` is the name of the last block.
    pub fn of(model: &str, prompt: BlockHash) -> Self {
        Self(digest("prompt", [&prompt.0, model.as_bytes()]))
    }
}

/// Of a worker's vocabulary, its weights, and all else that decides its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode, Deserialize)]
#[cbor(transparent)]
pub struct EngineDigest(#[cbor(with = "minicbor::bytes")] [u8; 8]);

impl EngineDigest {
    pub(crate) fn of(model: &str, layout: &str) -> Self {
        Self(digest("engine", [model.as_bytes(), b"\0", layout.as_bytes()]))
    }
}
