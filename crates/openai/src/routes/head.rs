//! What the headers of a request for text say.

use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::traces::Parent;
use baton_gateway::{Began, Error, Stage, Terms};
use baton_protocol::Tenant;
use baton_runtime::{Mutex, awake_now};
use bytes::Bytes;
use http::Version;
use http::request::Parts;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::parsed::Parsed;
use crate::body::Buffer;
use crate::dialect::{Dialect, Framing, Places};
use crate::headers;
use crate::limits::{Lease, Serving};
use crate::model_key::ModelKey;
use crate::parse_queue::{Line, Party, WaitLimit};

/// The headers of a request for text.
pub(super) struct Generate {
    pub(super) dialect: &'static dyn Dialect,
    pub(super) tenant: Tenant,
    /// Its key's. The body may yet make it batch.
    pub(super) terms: Terms,
    /// Known once its body has been read.
    pub(super) model: Option<Arc<str>>,
    pub(super) model_key: ModelKey,
    pub(super) has_new_id: bool,
    pub(super) announced_bytes: usize,
    pub(super) arrived: Instant,
    /// When its body had been read, or was refused, by [`awake_now`].
    pub(super) read_at: Instant,
    pub(super) allowed: Option<Duration>,
    pub(super) resume_after: Option<Places>,
    pub(super) parent: Option<Parent>,
    pub(super) stream_framing: Framing,
    pub(super) is_multiplexed: bool,
    /// Its tenant had too many requests waiting, so its body is not to be read.
    pub(super) is_refused: bool,
    /// Its tenant had too many for one of several models.
    pub(super) may_be_refused: bool,
    /// What was taken from its body to see which model it is for.
    pub(super) first_chunk: Bytes,
    /// Its HTTP/2 stream's.
    pub(super) deposit: Option<Arc<Mutex<Lease>>>,
    /// Keeps its connection from counting as idle while its body is read and parsed.
    pub(super) serving: Option<Serving>,
    /// A body that may have an answer already, for which it would have to be parsed in another way.
    pub(super) kept_body: Option<(Arc<Buffer>, Arc<Lease>)>,
    /// How that answer began, once this request is known to differ.
    pub(super) began: Option<Began>,
    /// The prompt of a request that brought no ID, in case it must be sent again without the table.
    pub(super) kept_prompt: Option<Box<Parsed>>,
}

impl Generate {
    pub(super) fn time_left(&self) -> Option<Duration> {
        self.allowed.map(|allowed| allowed.saturating_sub(self.arrived.elapsed()))
    }

    /// Since its body was read. This process's own pauses do not count.
    pub(super) fn waited(&self) -> Duration {
        awake_now() - self.read_at
    }

    /// How many tokens of each choice its client has had.
    pub(super) fn skipped(&self, choices: usize) -> SmallVec<[u32; 1]> {
        let place = |choice: usize| *self.resume_after.as_ref()?.0.get(choice)?;
        (0..choices).map(|choice| place(choice).map_or(0, |it| it.id.tokens)).collect()
    }

    /// By its client's word, which the ID table checks once its body has been parsed.
    pub(super) fn stage(&self) -> Stage {
        if self.resume_after.is_some() { Stage::Begun } else { Stage::New }
    }

    pub(super) fn party(&self) -> Party {
        Party::Requests(self.terms.account_of(self.tenant), self.stage())
    }

    pub(super) fn line(&self) -> Line {
        Line { party: self.party(), model: self.model_key }
    }

    pub(super) fn sender(&self) -> (Tenant, ModelKey) {
        (self.tenant, self.model_key)
    }

    pub(super) fn wait_limit(&self) -> WaitLimit {
        self.party().wait_limit()
    }

    pub(super) fn of(
        dialect: &'static dyn Dialect,
        head: &Parts,
        tenant: Result<(Tenant, Terms), Error>,
        id: Option<&str>,
    ) -> Result<Box<Self>, Error> {
        let accepts_events = headers::accepts_events(&head.headers);
        let (tenant, terms) = tenant?;
        headers::check_encoding(&head.headers)?;
        let arrived = Instant::now();
        Ok(Box::new(Self {
            dialect,
            tenant,
            terms,
            model: None,
            model_key: ModelKey::default(),
            has_new_id: id.is_none(),
            announced_bytes: headers::content_length(&head.headers).unwrap_or(0),
            arrived,
            read_at: awake_now(),
            allowed: headers::allowed_time(&head.headers)?,
            resume_after: headers::last_event_id(&head.headers)?,
            parent: headers::trace_parent(&head.headers),
            stream_framing: if accepts_events { Framing::IdLines } else { Framing::IdFields },
            is_multiplexed: head.version == Version::HTTP_2,
            is_refused: false,
            may_be_refused: false,
            first_chunk: Bytes::new(),
            deposit: None,
            serving: None,
            kept_body: None,
            began: None,
            kept_prompt: None,
        }))
    }
}

#[cfg(test)]
mod tests {
    use baton_gateway::Cursor;
    use baton_protocol::{BodyDigest, RequestKey};

    use super::*;
    use crate::dialect::DIALECTS;

    #[test]
    fn a_resume_does_not_wait_for_its_permit_among_its_tenants_new_prompts() {
        let tenant = Tenant([1; 16]);
        let party = |last_event: &str| {
            let request = http::Request::post("/").header("last-event-id", last_event);
            let (head, ()) = request.body(()).unwrap().into_parts();
            Generate::of(DIALECTS[0], &head, Ok((tenant, Terms::default())), None).unwrap().party()
        };
        let account = Terms::default().account_of(tenant);
        let event = Cursor::start(RequestKey([2; 16]), BodyDigest([3; 16])).id();
        assert!(party("") == Party::Requests(account, Stage::New));
        assert!(party(&event.to_string()) == Party::Requests(account, Stage::Begun));
    }
}
