//! API keys, and the tenants that they name.

use std::collections::HashMap;
use std::str::FromStr;

use baton_protocol::Tenant;
use http::{HeaderMap, header::AUTHORIZATION};

use crate::{Code, Error};

/// By default there are none, and then each distinct key is a tenant, and so is no key.
#[derive(Default)]
pub struct ApiKeys {
    /// From the hash of a key, so that a lookup's timing says nothing about the keys.
    tenants: Option<HashMap<Tenant, Tenant>>,
}

impl ApiKeys {
    pub(super) fn tenant(&self, headers: &HeaderMap) -> Result<Tenant, Error> {
        let refusal =
            Code::InvalidApiKey.because("Send a valid key as `Authorization: Bearer KEY`.");
        let key = match headers.get(AUTHORIZATION).map(|value| value.as_bytes()) {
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
        match &self.tenants {
            None => Ok(Tenant::named(key)),
            Some(tenants) => tenants.get(&Tenant::named(key)).copied().ok_or(refusal),
        }
    }
}

impl FromStr for ApiKeys {
    type Err = String;

    /// One `TENANT KEY` a line. An error never quotes a line, because it might hold a key.
    fn from_str(text: &str) -> Result<Self, String> {
        let mut tenants = HashMap::new();
        for (line, number) in text.lines().map(str::trim).zip(1..) {
            let (tenant, key) = match line.split_whitespace().collect::<Vec<_>>()[..] {
                _ if line.is_empty() || line.starts_with('#') => continue,
                [tenant, key] => (Tenant::named(tenant.as_bytes()), Tenant::named(key.as_bytes())),
                _ => return Err(format!("line {number}: must be `TENANT KEY`")),
            };
            if tenants.insert(key, tenant).is_some_and(|other| other != tenant) {
                return Err(format!("line {number}: that key is another tenant's already"));
            }
        }
        if tenants.is_empty() {
            return Err("has no keys: write one `TENANT KEY` a line".into());
        }
        Ok(Self { tenants: Some(tenants) })
    }
}
