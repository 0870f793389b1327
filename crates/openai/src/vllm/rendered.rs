//! What a renderer answers: a request's token ids and its sampling parameters.

use std::borrow::Cow;
use std::collections::BTreeMap;

use baton_gateway::{Code, Error, ImageMark};
use baton_protocol::{BLOCK_TOKENS, BlockHash, LocalTime, Sampling, TokenId};
use baton_runtime::FRAME_BYTES_MAX;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::plan::Plan;

/// What is rendered crosses to decode in one frame, with the prompt.
const OPAQUE_BYTES_MAX: usize = FRAME_BYTES_MAX / 8;

/// Each of a request's choices has a copy of its images, at its decode.
const IMAGE_COPIES_BYTES_MAX: usize = 32 << 20;

/// vLLM's `GenerateRequest`. What is written of it is a worker's [`baton_protocol::Sampling::opaque`].
#[derive(Deserialize, Serialize)]
pub(super) struct Rendered<'a> {
    #[serde(skip_serializing)]
    pub(super) token_ids: Vec<TokenId>,
    #[serde(skip_serializing)]
    pub(super) features: Option<IgnoredAny>,
    /// `baton_kv` puts these two in the place of `features`.
    #[serde(borrow, skip_serializing)]
    pub(super) images: Option<&'a RawValue>,
    #[serde(default, skip_serializing)]
    pub(super) marks: Vec<ImageMark>,
    /// Added by `baton_kv`, if the template has read the clock.
    #[serde(skip_serializing)]
    pub(super) rendered_at: Option<LocalTime>,
    #[serde(borrow)]
    pub(super) sampling_params: Cow<'a, RawValue>,
    pub(super) reasoning_ended: Option<bool>,
    pub(super) reasoning_parser_kwargs: Option<Box<RawValue>>,
}

impl<'a> Rendered<'a> {
    /// One for each of a body's prompts, and at least one.
    pub(super) fn all(json: &'a [u8]) -> Result<Vec<(Self, SamplingParams)>, Error> {
        let with_params = |it: Self| {
            let params = serde_json::from_str(it.sampling_params.get()).ok()?;
            Some((it, params))
        };
        let list = match json.first() {
            Some(b'[') => serde_json::from_slice(json),
            _ => serde_json::from_slice(json).map(|one| vec![one]),
        };
        let list = list.ok().filter(|it: &Vec<_>| !it.is_empty());
        list.and_then(|it| it.into_iter().map(with_params).collect())
            .ok_or(Code::Unavailable.because("vLLM's answer to a render is unreadable."))
    }

    /// Has `baton_kv` follow the answer's reasoning in vLLM's place, if a grammar or a budget hangs on it.
    pub(super) fn hand_over_reasoning(&mut self, plan: &Plan, params: &SamplingParams) {
        let has_grammar = params.structured_outputs.is_some();
        if params.thinking_token_budget.is_some() {
            self.set("thinking_token_budget", &Value::Null);
        }
        let may_reason = self.reasoning_ended == Some(false);
        if (may_reason && has_grammar)
            || (plan.thinking.is_some() && (may_reason || plan.setup.has_headers()))
        {
            let rules = plan.reasoning_rules().map(|it| to_raw_value(&it).expect("it is JSON"));
            (self.reasoning_ended, self.reasoning_parser_kwargs) = (Some(true), rules);
            // vLLM asks for masks only if there is a grammar. The rules say that this one is not meant.
            if !has_grammar {
                self.set("structured_outputs", &json!({"json_object": true}));
            }
        } else if has_grammar {
            // They have a client's variables, which must not pass for those rules.
            self.reasoning_parser_kwargs = None;
        }
    }

    /// For a request to which vLLM has given no grammar.
    pub(super) fn set_structural_tag(&mut self, tag: &Value, params: &mut SamplingParams) {
        self.set("structured_outputs", &json!({"structural_tag": tag.to_string()}));
        params.structured_outputs = Some(Grammar { structural_tag: Some(IgnoredAny) });
    }

    fn set(&mut self, name: &str, value: &Value) {
        let value = to_raw_value(value).expect("it is JSON");
        let mut params: BTreeMap<String, &RawValue> =
            serde_json::from_str(self.sampling_params.get()).expect("they have been read");
        params.insert(name.into(), &value);
        self.sampling_params = Cow::Owned(to_raw_value(&params).expect("it is JSON"));
    }

    /// It may be many times the size that the client sent.
    pub(super) fn opaque(&self) -> Result<String, Error> {
        let why = "`tools`, `documents` or a schema is too large, once vLLM has rendered it.";
        let opaque = serde_json::to_string(self).expect("it is JSON");
        (opaque.len() <= OPAQUE_BYTES_MAX).then_some(opaque).ok_or(Error::invalid(None, why))
    }
}

/// Images cross to each worker in one frame, beside the sampling or the sequence, with its blocks' names.
pub(super) fn check_room_for_images(
    sampling: &Sampling,
    tokens_max: usize,
    choices: u8,
) -> Result<(), Error> {
    const REST_OF_AN_ORDER_BYTES: usize = 4096;
    let sequence = tokens_max * (size_of::<TokenId>() + size_of::<BlockHash>() / BLOCK_TOKENS);
    let beside =
        sequence + sampling.opaque.as_ref().map_or(0, |it| it.len()) + REST_OF_AN_ORDER_BYTES;
    let room =
        FRAME_BYTES_MAX.saturating_sub(beside).min(IMAGE_COPIES_BYTES_MAX / usize::from(choices));
    if sampling.image_bytes() > room {
        let why = format!(
            "This request's images may have {room} bytes in all, in base64. Send fewer or smaller ones."
        );
        return Err(Code::TooLarge.saying(why));
    }
    Ok(())
}

/// Those of vLLM's that the gateway reads.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct SamplingParams {
    max_tokens: Option<u64>,
    pub(super) temperature: Option<f64>,
    pub(super) seed: Option<IgnoredAny>,
    pub(super) top_p: Option<f64>,
    pub(super) presence_penalty: f64,
    pub(super) frequency_penalty: f64,
    pub(super) structured_outputs: Option<Grammar>,
    pub(super) min_tokens: usize,
    pub(super) stop_token_ids: Option<Vec<usize>>,
    pub(super) thinking_token_budget: Option<u64>,
}

impl SamplingParams {
    /// vLLM has set a limit, or has lowered the client's to what its context and its operator allow. It
    /// leaves out its default.
    pub(super) fn max_tokens(&self) -> u64 {
        self.max_tokens.unwrap_or(16)
    }
}

#[derive(Deserialize)]
pub(super) struct Grammar {
    pub(super) structural_tag: Option<IgnoredAny>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_have_the_room_that_the_sequence_and_other_choices_leave() {
        let fits = |mib: usize, tokens, choices| {
            let images = Some("a".repeat(mib << 20).into());
            let attachments = Some(baton_protocol::Attachments { adapter: None, images }.into());
            check_room_for_images(&Sampling { attachments, ..Sampling::default() }, tokens, choices)
                .is_ok()
        };
        assert!(fits(6, 262_144, 5) && fits(2, 1 << 20, 1));
        assert!(!fits(6, 262_144, 6) && !fits(3, 1 << 20, 1));
    }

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
