//! API keys, and the tenants that they name.

use std::collections::HashMap;
use std::sync::Arc;

use baton_gateway::{Code, Error};
use baton_protocol::Tenant;
use baton_runtime::{Mutex, Secret};
use http::{HeaderMap, header::AUTHORIZATION};

/// Clones share their keys.
#[derive(Clone)]
pub struct ApiKeys {
    secret: Secret,
    file: Arc<Mutex<Option<KeyFile>>>,
}

#[derive(Default)]
struct KeyFile {
    /// From the hash of a key, so that a lookup's timing says nothing about the keys.
    tenants: HashMap<Tenant, Tenant>,
    names: HashMap<Tenant, Arc<str>>,
}

impl ApiKeys {
    /// Each distinct key is a tenant, and so is no key.
    pub fn none(secret: Secret) -> Self {
        Self { secret, file: Arc::default() }
    }

    pub(crate) fn tenant(&self, headers: &HeaderMap) -> Result<Tenant, Error> {
        let authorization = headers.get(AUTHORIZATION).map(|value| value.as_bytes());
        let refusal =
            Code::InvalidApiKey.because("Send a valid key as `Authorization: Bearer KEY`.");
        let key = match authorization {
            None => &[][..],
            Some(value) => match value.split_at_checked("bearer".len()) {
                Some((scheme, key @ ([] | [b' ', ..])))
                    if scheme.eq_ignore_ascii_case(b"bearer") =>
                {
                    key.trim_ascii()
                }
                _ => return Err(refusal),
            },
        };
        let hash = tenant_named(&self.secret, key);
        match &*self.file.lock() {
            None => Ok(hash),
            Some(file) => file.tenants.get(&hash).copied().ok_or(refusal),
        }
    }

    /// For logs and metrics. Without a file a tenant's only name is its key, which is never shown.
    pub(crate) fn name_of(&self, tenant: Tenant) -> Option<Arc<str>> {
        self.file.lock().as_ref()?.names.get(&tenant).cloned()
    }

    /// From now on only these are valid: one `TENANT KEY` a line. An error changes nothing, and never
    /// quotes a line, because it might hold a key.
    pub fn replace(&self, text: &str) -> Result<(), String> {
        let KeyFile { mut tenants, mut names } = KeyFile::default();
        let hash = |word: &str| tenant_named(&self.secret, word.as_bytes());
        for (line, number) in text.lines().map(str::trim).zip(1..) {
            let (name, tenant, key) = match line.split_whitespace().collect::<Vec<_>>()[..] {
                _ if line.is_empty() || line.starts_with('#') => continue,
                [name, key] => (name, hash(name), hash(key)),
                _ => return Err(format!("line {number}: must be `TENANT KEY`")),
            };
            names.insert(tenant, name.into());
            if tenants.insert(key, tenant).is_some_and(|other| other != tenant) {
                return Err(format!("line {number}: that key is another tenant's already"));
            }
        }
        if tenants.is_empty() {
            return Err("has no keys: write one `TENANT KEY` a line".into());
        }
        *self.file.lock() = Some(KeyFile { tenants, names });
        Ok(())
    }
}

/// Keyed with the cluster secret. Page origins, popularity counters, routes, an ID's homes and event
/// ids are all hashed from the tenant, so no client can work one out, or search for a collision.
fn tenant_named(secret: &Secret, name: &[u8]) -> Tenant {
    Tenant::named(secret.sign(name).as_bytes())
}
