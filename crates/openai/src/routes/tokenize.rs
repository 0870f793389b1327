//! vLLM's `/tokenize` and `/detokenize`. A renderer answers them, under the limits and in the queue of any render.

use std::sync::Arc;

use baton_gateway::{Code, Error};
use baton_protocol::BodyDigest;
use tokio::time::{Duration, timeout};

use super::Api;
use super::head::Generate;
use super::response::{Response, typed};
use crate::Encoder;
use crate::body::RequestBody;
use crate::content::Content;
use crate::dialect::mended;
use crate::limits::Connection;

impl Api {
    pub(super) async fn tokenize(
        &self,
        path: &'static str,
        mut head: Box<Generate>,
        body: &mut impl RequestBody,
        connection: &Arc<Connection>,
    ) -> Result<Response, Error> {
        let time_left = head.time_left().unwrap_or(Duration::MAX);
        let answer = async {
            let read = self.read_body(&mut head, body, connection).await;
            let (bytes, mut lease) = self.wait_for_permit(&head, read).await?;
            let model = self.choose_model(&mut head, &bytes).await?;
            let Encoder::Vllm(vllm) = &model.encoder else {
                return Err(Code::NoSuchRoute.because("Only a real model has this route."));
            };
            let (length, drafter, model) = (bytes.len(), vllm.clone(), model.clone());
            // For the copy that vLLM is sent.
            lease.grow(length)?;
            let draft = move || {
                (drafter.draft(&model, path, &mended(&bytes)), BodyDigest::of(path, &bytes), lease)
            };
            let (draft, digest, mut lease) =
                self.parsers.run(head.sender(), head.wait_limit(), length, draft).await?;
            let tokens = vllm.render(head.tenant, head.wait_limit(), digest, &mut draft?).await?;
            lease.grow(tokens.len())?;
            Ok(typed("application/json", Content::leased(tokens.into(), lease)))
        };
        timeout(time_left, answer).await.unwrap_or(Err(Error::TIMEOUT))
    }
}
