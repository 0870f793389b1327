//! A moved stream's earlier tokens are kept by its new worker, so that they outlive this gateway. But
//! a worker must get a sequence only as pages, so they are encrypted under a key for gateways alone.

use baton_protocol::peer::Log;
use baton_protocol::{BlockHash, Logprob, Logprobs, RequestKey, SealedLog, TokenId, packed};
use baton_runtime::Secret;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

pub(crate) struct LogCipher {
    key: LessSafeKey,
    nonce_key: [u8; 32],
}

impl LogCipher {
    pub(crate) fn new(secret: &Secret) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &secret.derive("baton parked logs"));
        let key = LessSafeKey::new(key.expect("32 bytes is its length"));
        Self { key, nonce_key: secret.derive("baton parked logs' nonces") }
    }

    /// The nonce is synthetic, a keyed hash of what is sealed, so gateways need share no counter.
    pub(crate) fn seal(
        &self,
        request: RequestKey,
        prompt: BlockHash,
        tokens: &[TokenId],
        logprobs: &[Logprob],
    ) -> SealedLog {
        let subject = [request.0, prompt.0].concat();
        let mut bytes = packed::pack(tokens);
        bytes.append(&mut packed::pack(logprobs));
        let mut nonce = [0; NONCE_LEN];
        let mut hasher = blake3::Hasher::new_keyed(&self.nonce_key);
        hasher.update(&subject).update(&bytes).finalize_xof().fill(&mut nonce);
        self.key
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(subject),
                &mut bytes,
            )
            .expect("a log is far below GCM's limit");
        bytes.extend_from_slice(&nonce);
        SealedLog(bytes)
    }

    pub(crate) fn seal_log(&self, request: RequestKey, prompt: BlockHash, log: &Log) -> SealedLog {
        self.seal(request, prompt, &log.tokens, Logprobs::of(&log.logprobs))
    }

    /// `None` unless a gateway sealed it for that request, and had made that prompt of it.
    pub(crate) fn open(
        &self,
        request: RequestKey,
        prompt: BlockHash,
        mut log: SealedLog,
        token_weight: usize,
    ) -> Option<(Vec<TokenId>, Vec<Logprob>)> {
        let (bytes, nonce) = log.0.split_last_chunk_mut()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let subject = [request.0, prompt.0].concat();
        let bytes = self.key.open_in_place(nonce, Aad::from(subject), bytes).ok()?;
        let (tokens, logprobs) = bytes.split_at(bytes.len() / token_weight);
        packed::unpack(tokens).zip(packed::unpack(logprobs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_opens_only_for_its_own_request_and_shows_no_token() {
        let (cipher, key) = (LogCipher::new(&Secret::new("secret")), RequestKey([1; 16]));
        let tokens = vec![TokenId(u32::from_le_bytes(*b"word")); 8];
        let prompt = BlockHash([1; 16]);
        let sealed = cipher.seal(key, prompt, &tokens, &[]);
        let plain = packed::pack(&tokens[..1]);
        assert!(!sealed.0.windows(plain.len()).any(|bytes| bytes == plain));
        assert_eq!(cipher.open(RequestKey([2; 16]), prompt, sealed.clone(), 1), None);
        assert_eq!(cipher.open(key, BlockHash([2; 16]), sealed.clone(), 1), None);
        assert_eq!(cipher.open(key, prompt, sealed, 1), Some((tokens, Vec::new())));
    }
}
