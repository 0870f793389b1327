//! Reads a body and turns it into a prompt, while listening for its cancel.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_gateway::{Began, Code, Error, Stage};
use baton_protocol::table::Id;
use baton_protocol::{BodyDigest, CONTEXT_TOKENS_MAX, RequestKey};
use baton_runtime::{awake_now, awake_timeout};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Api;
use super::head::Generate;
use super::listener::Listener;
use super::parsed::Parsed;
use crate::body::{self, BodyLimit, Buffer, RequestBody};
use crate::catalog::{Listing, NOT_READY};
use crate::dialect::{mended, seems_batch};
use crate::encode::PromptEncoder;
use crate::limits::{Connection, Lease};
use crate::parse_queue::RESUME_PATIENCE;
use crate::vllm::Vllm;
use crate::{Encoder, Model};

/// A request that takes longer to arrive, parse or render opens its ID, so that it can be cancelled. Most never need to.
const CANCELS_UNHEARD_MAX: Duration = Duration::from_millis(20);

impl Api {
    pub(super) async fn read(
        &self,
        head: &mut Generate,
        id: Id,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
        early: &mut Option<Listener>,
    ) -> Result<Parsed, Error> {
        let (has_new_id, time_left) = (head.has_new_id, head.time_left());
        let (stage, is_read) = (head.stage(), Notify::new());
        let parse = async {
            let read = match head.kept_body.take() {
                Some(kept) => Ok(kept),
                None => {
                    let read = self.read_body(head, body, connection).await;
                    head.read_at = awake_now();
                    // Refusals that wait their turn would fill the account that every new request needs.
                    head.serving.take_if(|_| read.as_ref().is_err_and(|it| it.code == Code::Busy));
                    read.map(|(bytes, lease)| (bytes, Arc::new(lease)))
                }
            };
            is_read.notify_one();
            let parsed = match self.wait_for_permit(head, read).await {
                Ok(body) => self.parse_as_begun(head, id.key, body).await,
                Err(error) => Err(error),
            };
            Ok(Parsed { waited: head.waited(), ..parsed? })
        };
        let cancelled = async {
            sleep(CANCELS_UNHEARD_MAX).await;
            tokio::select! {
                biased;
                () = is_read.notified() => {}
                () = Listener::wait_for_turn(id.tenant) => {}
            }
            match Listener::new(&self.gateway, (id, has_new_id), stage, connection.memory()) {
                Ok(listener) => early.insert(listener).failure().await,
                Err(error) => error,
            }
        };
        tokio::select! {
            biased;
            parsed = parse => parsed,
            error = cancelled => Err(error),
            () = sleep(time_left.unwrap_or_default()), if time_left.is_some() => Err(Error::TIMEOUT),
        }
    }

    pub(super) async fn read_body(
        &self,
        head: &mut Generate,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<(Arc<Buffer>, Lease), Error> {
        if head.is_refused {
            return Err(Error::BUSY);
        }
        let mut lease = connection.memory().lease(Some(head.tenant), 0)?;
        head.serving = Some(connection.serve(head.tenant)?);
        let limit = match head.stage() {
            Stage::New => self.catalog.listing().body_limit(),
            // This gateway may have yet to meet its model.
            Stage::Begun => BodyLimit::for_context(CONTEXT_TOKENS_MAX),
        };
        let first = mem::take(&mut head.first_chunk);
        let on_start = |start: &[u8], lease: &mut Lease| self.count_upload(head, start, lease);
        let bytes =
            body::read(first, body, head.announced_bytes, limit, &mut lease, on_start).await?;
        self.count_under_model(head, &bytes, &mut lease)?;
        Ok((Arc::new(bytes), lease))
    }

    /// Waits for the permit to parse a body that has been read, or to refuse it.
    pub(super) async fn wait_for_permit<L>(
        &self,
        head: &Generate,
        read: Result<(Arc<Buffer>, L), Error>,
    ) -> Result<(Arc<Buffer>, L), Error> {
        let permitted = match read {
            Ok(read)
                if !head.terms.class.is_batch()
                    && self.parse_queue.is_used_up()
                    && seems_batch(&read.0) =>
            {
                self.parse_queue.wait_as_batch(head.line(), read.0.len()).await.map(|()| read)
            }
            Ok(read) => self.parse_queue.wait(head.line(), read.0.len()).await.map(|()| read),
            refused => refused,
        };
        // On HTTP/2 a refusal costs little, and each connection has only so long to be read.
        if !head.is_multiplexed && permitted.as_ref().is_err_and(|error| error.code == Code::Busy) {
            self.parse_queue.wait_to_refuse().await;
        }
        permitted
    }

    /// Finds the model that the body names, and notes it in the head. A resume waits for one that this gateway
    /// has yet to meet.
    pub(super) async fn choose_model(
        &self,
        head: &mut Generate,
        bytes: &Arc<Buffer>,
    ) -> Result<Arc<Model>, Error> {
        loop {
            let listing = self.catalog.listing();
            let chosen = self.choose_from(listing.clone(), head, bytes).await;
            let may_yet_come = |error: &Error| {
                // A model is on no list while all its workers restart. The table's word shows that it was there.
                let is_unlisted = [Error::NO_SUCH_MODEL, Error::MODEL_GONE].contains(error);
                *error == NOT_READY || (is_unlisted && head.began.is_some())
            };
            if head.stage() == Stage::New || !chosen.as_ref().is_err_and(may_yet_come) {
                return chosen;
            }
            let left = RESUME_PATIENCE.saturating_sub(head.waited());
            if Box::pin(awake_timeout(left, self.catalog.change_from(&listing))).await.is_err() {
                return chosen;
            }
        }
    }

    async fn choose_from(
        &self,
        listing: Arc<Listing>,
        head: &mut Generate,
        bytes: &Arc<Buffer>,
    ) -> Result<Arc<Model>, Error> {
        let began = head.began;
        let entry = match listing.choose_at_once(bytes).filter(|_| began.is_none()) {
            Some(entry) => entry?.clone(),
            None => {
                let (length, bytes) = (bytes.len(), bytes.clone());
                let choose = move || match began {
                    Some(began) => listing.choose_again(&bytes, began.model),
                    None => listing.choose(&bytes).cloned(),
                };
                self.parsers.run(head.sender(), head.wait_limit(), length, choose).await??
            }
        };
        head.model = Some(entry.base().clone());
        let model = entry.model()?;
        model.body_limit().check(bytes.len()).map(|()| model)
    }

    /// Parses the body, and keeps it if its answer may have begun with another model, date or parser.
    async fn parse_as_begun(
        &self,
        head: &mut Generate,
        key: RequestKey,
        (bytes, lease): (Arc<Buffer>, Arc<Lease>),
    ) -> Result<Parsed, Error> {
        if head.has_new_id {
            return self.parse(head, key, bytes, lease).await;
        }
        let mut parsed = self.parse(head, key, bytes.clone(), lease.clone()).await;
        let listing = self.catalog.listing();
        let may_be_for_another_model = |error: &Error| {
            error.code == Code::ModelNotFound
                || (error.code == Code::InvalidRequest && listing.has_several())
        };
        if head.began.is_none() && parsed.as_ref().is_err_and(may_be_for_another_model) {
            head.began = Box::pin(self.find_beginning(head, key, bytes.clone())).await?;
            if head.began.is_some() {
                parsed = Box::pin(self.parse(head, key, bytes.clone(), lease.clone())).await;
            }
        }
        let parsed = parsed?;
        if head.began.is_some()
            || parsed.prompt.rendered_at().is_some()
            || parsed.ask.parsers.reasoning.is_some()
            || listing.may_have_replaced_another(&parsed.model)
        {
            head.kept_body = Some((bytes, lease));
        }
        Ok(parsed)
    }

    /// Asks the table whether this very body has an answer, and of which model.
    async fn find_beginning(
        &self,
        head: &Generate,
        key: RequestKey,
        bytes: Arc<Buffer>,
    ) -> Result<Option<Began>, Error> {
        let Some(begun) = self.gateway.find_begun(key).await else { return Ok(None) };
        let (length, route) = (bytes.len(), head.dialect.route());
        let digest = move || BodyDigest::of(route, &bytes);
        let body = self.parsers.run(head.sender(), head.wait_limit(), length, digest).await?;
        let began = Began { rendered_at: None, model: begun.model, may_reason: true };
        Ok((body == begun.body).then_some(began))
    }

    async fn parse(
        &self,
        head: &mut Generate,
        key: RequestKey,
        bytes: Arc<Buffer>,
        lease: Arc<Lease>,
    ) -> Result<Parsed, Error> {
        let model = self.choose_model(head, &bytes).await?;
        let Generate { dialect, tenant, .. } = *head;
        if let Encoder::Vllm(vllm) = &model.encoder {
            return Box::pin(self.render(model.clone(), vllm.clone(), head, key, bytes, lease))
                .await;
        }
        let length = bytes.len();
        let parse = move || {
            let encoder = PromptEncoder::new(&model, tenant, lease.memory().prefixes());
            let (ask, prompt) = dialect.parse(&encoder.expect("it is local"), &mended(&bytes))?;
            Ok(Parsed::new(model, ask, prompt, BodyDigest::of(dialect.route(), &bytes)))
        };
        self.parsers.run(head.sender(), head.wait_limit(), length, parse).await?
    }

    /// Has vLLM turn the body into tokens.
    async fn render(
        &self,
        model: Arc<Model>,
        vllm: Arc<Vllm>,
        head: &mut Generate,
        key: RequestKey,
        bytes: Arc<Buffer>,
        lease: Arc<Lease>,
    ) -> Result<Parsed, Error> {
        let Generate { dialect, tenant, has_new_id, .. } = *head;
        let (length, route) = (bytes.len(), dialect.route());
        // For the copy that vLLM is sent.
        let copy = lease.memory().lease_for(Some(tenant), head.model_key, length)?;
        let (held, its_model) = ((vllm, bytes, (lease, copy)), model.clone());
        let draft = move || {
            (
                held.0.draft(&its_model, route, &mended(&held.1)),
                BodyDigest::of(route, &held.1),
                held,
            )
        };
        let (draft, body, (vllm, bytes, leases)) =
            self.parsers.run(head.sender(), head.wait_limit(), length, draft).await?;

        let mut draft = draft?;
        draft.began = head.began;
        let rendered = vllm.render(tenant, head.wait_limit(), body, &mut draft).await?;
        let parse = move || {
            let (model, mut ask, prompt, plan) =
                vllm.ask((model, tenant), dialect, &mended(&bytes), draft, &rendered)?;
            ask.sampling.seed = (!has_new_id).then_some(u128::from_le_bytes(key.0) as u64);
            drop(leases);
            Ok(Parsed { plan, ..Parsed::new(model, ask, prompt, body) })
        };
        self.parsers.run(head.sender(), head.wait_limit(), length, parse).await?
    }
}
