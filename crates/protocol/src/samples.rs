//! What began a sampled answer, and who has it now.

use serde::{Deserialize, Serialize};

use crate::BlockHash;
use crate::ids::digest;

/// What began an answer. Nothing else may go on with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub prompt: PromptDigest,
    pub engine: EngineDigest,
}

/// What a vocabulary and a chat template have made of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromptDigest([u8; 8]);

impl PromptDigest {
    /// `model` is as in [`crate::WorkerInfo`], and `prompt` is the name of the last block.
    pub fn of(model: &str, prompt: BlockHash) -> Self {
        Self(digest("prompt", [&prompt.0, model.as_bytes()]))
    }
}

/// Of a worker's vocabulary, its weights, and all else that decides its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineDigest([u8; 8]);

impl EngineDigest {
    pub(crate) fn of(model: &str, layout: &str) -> Self {
        Self(digest("engine", [model.as_bytes(), b"\0", layout.as_bytes()]))
    }
}

/// What a gateway or a worker has of a sampled answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// No log, though it may have had one.
    Nothing,
    /// A log, which will not grow.
    Stopped,
    /// It is starting a stream. Ask again.
    Busy,
    /// A log, whose stream can be adopted.
    Streaming,
    /// Only a request that has had no token. It cannot speak for an earlier life.
    Waiting,
}
