//! The cluster secret, from which every other key is derived.
//!
//! It does two jobs. *Secrets* prove membership, and can be changed while a fleet runs. The *salt*
//! keys the hashes that name tenants, requests and events. It cannot be changed, because gateways
//! that disagreed on it would not find each other's requests. A lone secret is its own salt.

use std::path::{Path, PathBuf};

use blake3::{Hash, derive_key, keyed_hash};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::is_like_a_comment;

const FORMAT: &str =
    "write one long random secret, or else a line `salt TEXT` and then one or two secrets";

const COMMENT: &str = "a secret looks like a comment, and this file can have none: remove it, or \
    choose a secret of letters and digits";

type Key = [u8; 32];

/// Clones see the same secrets.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Keys", into = "Keys")]
pub struct Secret(watch::Sender<Keys>);

#[derive(Clone, Serialize, Deserialize)]
struct Keys {
    salt: Key,
    /// The first is used, and any is accepted.
    secrets: Vec<Key>,
    /// Where they are from, and its text.
    file: Option<(PathBuf, String)>,
}

impl Keys {
    fn new(salt: &str, secrets: &[&str]) -> Self {
        let key = |text: &str| derive_key("baton cluster secret", text.as_bytes());
        // Bound to the salt, so that a node with another salt cannot join.
        let salted =
            |&it: &&str| key(&if it == salt { it.into() } else { format!("{salt}\n{it}") });
        Self { salt: key(salt), secrets: secrets.iter().map(salted).collect(), file: None }
    }

    fn parse(text: &str) -> Result<Self, String> {
        let lines = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
        let Some((first, secrets)) = lines.split_first() else {
            return Err(format!("is empty: {FORMAT}"));
        };
        let (salt, secrets) = match (first.strip_prefix("salt "), secrets.len()) {
            (None, 0) => (*first, &lines[..]),
            (Some(salt), 1 | 2) => (salt.trim(), secrets),
            _ => return Err(FORMAT.into()),
        };
        let mut words = secrets.iter().flat_map(|line| line.split_whitespace());
        if words.any(|word| word != salt && is_like_a_comment(word)) {
            return Err(COMMENT.into());
        }
        Ok(Self::new(salt, secrets))
    }
}

impl Secret {
    pub fn new(text: &str) -> Self {
        Keys::new(text, &[text]).into()
    }

    pub fn of_file(path: &Path, text: &str) -> Result<Self, String> {
        Ok(Keys { file: Some((path.into(), text.into())), ..Keys::parse(text)? }.into())
    }

    /// The file that it is from, and the text that was last taken from that.
    pub fn file(&self) -> Option<(PathBuf, String)> {
        self.0.borrow().file.clone()
    }

    /// Marked as changed whenever the secrets are.
    pub fn changes(&self) -> watch::Receiver<impl Sized + use<>> {
        self.0.subscribe()
    }

    /// A key of its own for each purpose. It depends on the salt alone.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        derive_key(purpose, &self.0.borrow().salt)
    }

    /// A hash that only the fleet can work out. It depends on the salt alone.
    pub fn sign(&self, bytes: &[u8]) -> Hash {
        keyed_hash(&self.derive("baton signature"), bytes)
    }

    /// Proof of membership under each secret. Give the first, and accept any.
    pub fn proofs(&self, bytes: &[u8]) -> Vec<Hash> {
        self.keys("baton proof").iter().map(|key| keyed_hash(key, bytes)).collect()
    }

    /// Enough of each secret for an operator to see which a node has.
    pub fn fingerprints(&self) -> Vec<String> {
        self.proofs(b"fingerprint").iter().map(|it| it.to_hex()[..4].into()).collect()
    }

    /// One for each secret.
    pub(crate) fn keys(&self, purpose: &str) -> Vec<Key> {
        self.0.borrow().secrets.iter().map(|secret| derive_key(purpose, secret)).collect()
    }

    /// Takes the new text of its file. An error changes nothing.
    pub fn replace(&self, text: &str) -> Result<(), String> {
        let Keys { salt, secrets, .. } = Keys::parse(text)?;
        if salt != self.0.borrow().salt {
            return Err("the salt cannot change: begin with a line `salt TEXT`, where TEXT is \
                        the fleet's salt or, if it has had none, its secret"
                .into());
        }
        self.0.send_if_modified(|keys| {
            keys.file.iter_mut().for_each(|(_, taken)| *taken = text.into());
            std::mem::replace(&mut keys.secrets, secrets) != keys.secrets
        });
        Ok(())
    }
}

impl From<Keys> for Secret {
    fn from(keys: Keys) -> Self {
        Self(watch::Sender::new(keys))
    }
}

impl From<Secret> for Keys {
    fn from(secret: Secret) -> Self {
        secret.0.borrow().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comment_is_no_secret() {
        for line in ["# old", "#old", "// rotated", "old # revoked"] {
            assert_eq!(
                Secret::new("old").replace(&format!("salt old\nnew\n{line}\n")),
                Err(COMMENT.into())
            );
        }
        assert!(Keys::parse("# Put the secret here.\n").is_err());
        // A fleet cannot change its salt, however that begins.
        assert_eq!(Secret::new("//x").replace("salt //x\n//x\nnew\n"), Ok(()));
    }

    /// `python/tests/test_link.py` has the same.
    #[test]
    fn the_connector_makes_the_same_proofs() {
        let secret = Secret::from(Keys::parse("salt old\nnew\nold\n").unwrap());
        assert_eq!(secret.fingerprints(), ["40f4", "c8a8"]);
    }

    #[test]
    fn secrets_change_and_hashes_do_not() {
        let secret = Secret::new("old");
        let (hash, old) = (secret.sign(b"tenant"), secret.proofs(b"")[0]);
        secret.replace("salt old\nnew\nold\n").unwrap();
        assert_eq!((secret.sign(b"tenant"), secret.proofs(b"")[1]), (hash, old));

        let proofs = secret.proofs(b"");
        for bad in ["", "new", "old\nnew", "salt old", "salt other\nnew", "salt old\na\nb\nc"] {
            assert!(secret.replace(bad).is_err() && secret.proofs(b"") == proofs, "{bad}");
        }
        assert_ne!(Secret::from(Keys::new("other", &["new"])).proofs(b"")[0], proofs[0]);
    }
}
