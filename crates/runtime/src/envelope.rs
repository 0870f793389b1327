//! An HTTP call that only a holder of the secret can read or answer, for a server whose connections
//! are not ours: vLLM's. It does no I/O. `python/baton_kv/envelopes.py` is the other end.
//!
//! ```text
//! call     header: nonce, path and query     body: JSON       under hash(secret, nonce)
//! answer   header: nonce                     body: anything   under hash(that key, nonce, status)
//! ```
//!
//! An answer fits only its own call. A call can be replayed, so it must change nothing.

use base64::prelude::{BASE64_STANDARD, Engine};
use blake3::keyed_hash;

use crate::Secret;
use crate::cipher::Cipher;

pub(crate) const HEADER: &str = "baton-envelope";

type Nonce = [u8; 16];

pub(crate) struct Envelope {
    key: [u8; 32],
    cipher: Cipher,
}

impl Envelope {
    /// Also returns the call's header.
    pub(crate) fn new(secret: &Secret, path: &str) -> (Self, String) {
        let mut nonce = Nonce::default();
        aws_lc_rs::rand::fill(&mut nonce).expect("the kernel has random bytes");
        let key = *keyed_hash(&secret.keys("baton envelope")[0], &nonce).as_bytes();
        let (mut cipher, mut header) = (Cipher::new(&key), nonce.to_vec());
        cipher.append(path.as_bytes(), &mut header);
        (Self { key, cipher }, BASE64_STANDARD.encode(header))
    }

    pub(crate) fn enclose(&mut self, body: &[u8]) -> Vec<u8> {
        let mut encrypted = Vec::new();
        self.cipher.append(body, &mut encrypted);
        encrypted
    }

    /// `None` unless that is an answer to this call, from a holder of the secret.
    pub(crate) fn open(self, status: u16, header: &[u8], mut body: Vec<u8>) -> Option<Vec<u8>> {
        let nonce = BASE64_STANDARD.decode(header).ok()?;
        let key = keyed_hash(&self.key, &[&nonce[..], &status.to_le_bytes()].concat());
        let (message, &mut tag) = body.split_last_chunk_mut()?;
        Cipher::new(key.as_bytes()).decrypt(message, tag).ok()?;
        let length = message.len();
        body.truncate(length);
        Some(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_fits_only_its_own_call_and_status() {
        let call = || Envelope::new(&Secret::new("secret"), "/baton/model").0;
        for (is_same_call, status) in [(true, 200), (false, 200), (true, 202)] {
            let (envelope, mut body) = (call(), Vec::new());
            let key = keyed_hash(&envelope.key, &[&[7; 16][..], &200u16.to_le_bytes()].concat());
            Cipher::new(key.as_bytes()).append(b"tokens", &mut body);
            let opener = if is_same_call { envelope } else { call() };
            let opened = opener.open(status, BASE64_STANDARD.encode([7; 16]).as_bytes(), body);
            assert_eq!(opened, (is_same_call && status == 200).then(|| b"tokens".to_vec()));
        }
    }
}
