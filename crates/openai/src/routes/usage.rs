//! What the usage log is told of a request, and what it asks of one.

use std::sync::Arc;

use baton_gateway::{Chat, Error, Prompt, Stage};
use baton_protocol::Tenant;
use baton_usage::{Request, UsageLog};

use super::Api;
use super::head::Generate;
use crate::Model;
use crate::dialect::Ask;
use crate::limits::{Lease, Memory};

/// A connection's first and last lines in the buffer, and its bill in the ID table's client.
const LINES_BYTES: usize = 1 << 10;

impl Api {
    /// While the log is full, a new request is refused, and a resume's lines count against its tenant's memory.
    pub(super) fn find_room_in_usage_log(
        &self,
        head: &Generate,
        memory: &Memory,
    ) -> Result<Option<Lease>, Error> {
        if !self.usage_log.as_ref().is_some_and(UsageLog::is_full) {
            return Ok(None);
        }
        match head.stage() {
            Stage::New => Err(Error::USAGE_LOG_FULL),
            Stage::Begun => {
                memory.lease_for(Some(head.tenant), head.model_key, LINES_BYTES).map(Some)
            }
        }
    }

    /// What the usage log says of a request. None without a usage log.
    pub(super) fn usage_of(
        &self,
        id: &str,
        tenant_name: &Option<Arc<str>>,
        (model, chat): (&Model, &Chat),
        later: &[(Ask, Prompt)],
        skipped: &[u32],
    ) -> Option<Request> {
        let prompts = later.iter().map(|it| &it.1).chain([&chat.prompt]);
        self.usage_log.as_ref().map(|_| Request {
            tenant: tenant_name.clone().unwrap_or_else(|| pseudonym(chat.tenant)),
            model: model.asked_as().into(),
            id: id.into(),
            prompt_tokens: prompts.map(|it| it.tokens().len() as u32).sum(),
            skipped: skipped.into(),
        })
    }
}

/// Names a tenant that no file of keys names. It gives away neither the key nor the [`Tenant`], and no
/// name in such a file begins with `#`.
fn pseudonym(tenant: Tenant) -> Arc<str> {
    let hash = blake3::Hash::from(blake3::derive_key("baton usage log tenant", &tenant.0));
    format!("#{}", &hash.to_hex()[..16]).into()
}
