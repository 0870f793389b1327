//! The cluster secret, from which every other key is derived.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn new(text: &str) -> Self {
        Self(blake3::derive_key("baton cluster secret", text.as_bytes()))
    }

    /// Vouches for `bytes` towards other holders of the secret.
    pub fn sign(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&blake3::derive_key("baton signature", &self.0), bytes)
    }

    pub(crate) fn pre_shared_key(&self) -> [u8; 32] {
        blake3::derive_key("baton handshake", &self.0)
    }
}
