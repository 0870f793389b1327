//! The cluster secret, from which every other key is derived.

use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn new(text: &str) -> Self {
        Self(blake3::derive_key("baton cluster secret", text.as_bytes()))
    }

    /// A key of its own for each purpose.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.0)
    }

    /// Vouches for `bytes` towards other holders of the secret.
    pub fn sign(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.derive("baton signature"), bytes)
    }

    pub(crate) fn pre_shared_key(&self) -> [u8; 32] {
        self.derive("baton handshake")
    }
}
