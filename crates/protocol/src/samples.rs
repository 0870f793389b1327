//! What began a sampled answer, and who has it now.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::digest;
use crate::{BlockHash, NodeId};

/// A gateway starts a stream within this time of hearing that no other is going on, or asks again.
/// One that is cut off for longer is not asked, so its turn may have passed to another.
pub const TURN_LIFETIME: Duration = Duration::from_millis(500);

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

/// Who has last gone on with a sampled answer. Every gateway keeps it, since that one may be lost.
/// Of two, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The length of the log when its latest stream began. An earlier stream may have run on astray.
    pub start: u32,
    /// Its length when `gateway` went on.
    pub tokens: u32,
    pub gateway: NodeId,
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
}
