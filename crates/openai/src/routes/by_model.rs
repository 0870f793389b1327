//! Counts a request under its model as soon as its body has named that, so that a tenant's flood for one model
//! does not get it refused by another.

use std::sync::Arc;

use baton_gateway::Error;
use baton_runtime::Mutex;

use super::head::Generate;
use super::{Api, Call, Route};
use crate::body::{self, RequestBody};
use crate::limits::Lease;
use crate::model_key::ModelKey;

impl Call {
    pub(crate) fn note_deposit(&mut self, lease: &Arc<Mutex<Lease>>) {
        if let Ok(Route::Generate(Ok(head))) = &mut self.route {
            head.deposit = Some(lease.clone());
        }
    }
}

impl Api {
    /// With several models, no head says whether its request is to be refused. A body that has come with
    /// it does, and that keeps a flood's refusals cheap.
    pub(crate) fn look_ahead(&self, call: &mut Call, body: &mut impl RequestBody) {
        if let Ok(Route::Generate(Ok(head))) = &mut call.route
            && head.may_be_refused
        {
            head.first_chunk = body::chunk_so_far(body);
            if body.is_end_stream() {
                head.model_key = self.catalog.listing().guess(&head.first_chunk);
                head.is_refused = self.parse_queue.is_behind(head.line());
            }
        }
    }

    pub(super) fn screen(&self, head: &mut Generate) {
        if self.parse_queue.is_any_behind(head.party()) {
            head.may_be_refused = self.catalog.listing().has_several();
            head.is_refused = !head.may_be_refused;
        }
    }

    /// Moves what an upload holds, if the start of its body names a model.
    pub(super) fn count_upload(
        &self,
        head: &Generate,
        start: &[u8],
        lease: &mut Lease,
    ) -> Result<(), Error> {
        self.catalog.listing().named_in(start).map_or(Ok(()), |it| assign(it, head, lease))
    }

    pub(super) fn count_under_model(
        &self,
        head: &mut Generate,
        body: &[u8],
        lease: &mut Lease,
    ) -> Result<(), Error> {
        let model = self.catalog.listing().guess(body);
        head.model_key = model;
        if head.may_be_refused && self.parse_queue.is_behind(head.line()) {
            return Err(Error::BUSY);
        }
        assign(model, head, lease)
    }
}

fn assign(model: ModelKey, head: &Generate, lease: &mut Lease) -> Result<(), Error> {
    lease.assign(model)?;
    head.deposit.iter().try_for_each(|it| it.lock().assign(model))?;
    head.serving.iter().try_for_each(|it| it.assign(model))
}
