//! What a renderer answers: a request's token ids and its sampling parameters.

use std::borrow::Cow;
use std::collections::BTreeMap;

use baton_gateway::Error;
use baton_protocol::{LocalTime, TokenId};
use baton_runtime::FRAME_BYTES_MAX;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

/// What is rendered crosses to decode in one frame, with the prompt.
const OPAQUE_BYTES_MAX: usize = FRAME_BYTES_MAX / 8;

/// vLLM's `GenerateRequest`. What is written of it is a worker's [`baton_protocol::Sampling::opaque`].
#[derive(Deserialize, Serialize)]
pub(super) struct Rendered<'a> {
    #[serde(skip_serializing)]
    pub(super) token_ids: Vec<TokenId>,
    #[serde(skip_serializing)]
    pub(super) features: Option<IgnoredAny>,
    /// Added by `baton_kv`, if the template has read the clock.
    #[serde(skip_serializing)]
    pub(super) rendered_at: Option<LocalTime>,
    #[serde(borrow)]
    pub(super) sampling_params: Cow<'a, RawValue>,
    pub(super) reasoning_ended: Option<bool>,
    pub(super) reasoning_parser_kwargs: Option<Box<RawValue>>,
}

impl Rendered<'_> {
    pub(super) fn set_budget(&mut self, tokens: Option<u64>) {
        let tokens = to_raw_value(&tokens).expect("it is JSON");
        let mut params: BTreeMap<String, &RawValue> =
            serde_json::from_str(self.sampling_params.get()).expect("they have been read");
        params.insert("thinking_token_budget".into(), &tokens);
        self.sampling_params = Cow::Owned(to_raw_value(&params).expect("it is JSON"));
    }

    /// It may be many times the size that the client sent.
    pub(super) fn opaque(&self) -> Result<String, Error> {
        let why = "`tools`, `documents` or a schema is too large, once vLLM has rendered it.";
        let opaque = serde_json::to_string(self).expect("it is JSON");
        (opaque.len() <= OPAQUE_BYTES_MAX).then_some(opaque).ok_or(Error::invalid(None, why))
    }
}

/// Those of vLLM's that the gateway reads.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct SamplingParams {
    pub(super) max_tokens: Option<u64>,
    pub(super) structured_outputs: Option<Grammar>,
    pub(super) min_tokens: u64,
    pub(super) thinking_token_budget: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct Grammar {
    pub(super) structural_tag: Option<IgnoredAny>,
}

#[cfg(test)]
mod tests {
    use baton_gateway::Code;
    use serde_json::json;

    use super::*;

    #[test]
    fn what_is_rendered_is_refused_unless_it_fits_in_a_frame() {
        let opaque = |bytes| {
            let kwargs = json!({"documents": "a".repeat(bytes)});
            let json =
                json!({"token_ids": [], "sampling_params": {}, "reasoning_parser_kwargs": kwargs});
            serde_json::from_str::<Rendered>(&json.to_string()).unwrap().opaque()
        };
        assert!(opaque(256 << 10).is_ok());
        assert_eq!(opaque(FRAME_BYTES_MAX).map_err(|it| it.code), Err(Code::InvalidRequest));
    }
}
