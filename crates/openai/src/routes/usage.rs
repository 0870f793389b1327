//! What the usage log is told of a request, and what it asks of one.

use std::sync::Arc;

use baton_gateway::{Chat, Error, Prompt, Stage};
use baton_protocol::Tenant;
use baton_usage::{Request, UsageLog};

use super::Api;
use super::head::Generate;
use crate::Model;
use crate::dialect::Ask;

impl Api {
    /// Refuses a request whose lines the log has no room for.
    pub(super) fn check_usage_log(&self, head: &Generate) -> Result<(), Error> {
        let is_full = match head.stage() {
            Stage::Begun => UsageLog::is_full_for_resumes,
            Stage::New => UsageLog::is_full,
        };
        if self.usage_log.as_ref().is_some_and(is_full) {
            Err(Error::USAGE_LOG_FULL)
        } else {
            Ok(())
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
