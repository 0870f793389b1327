//! A request in vLLM's terms.

use std::collections::BTreeMap;

use baton_protocol::{Attachments, BlockHash, Sampling, TokenId, mix};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::{Holder, Place, Request};

/// An object whose values stay as they were written. A `Value` would sort a schema's keys.
type Object = BTreeMap<String, Box<RawValue>>;

fn set(object: &mut Object, name: &str, value: &impl Serialize) -> serde_json::Result<()> {
    to_raw_value(value).map(|json| _ = object.insert(name.to_owned(), json))
}

/// `python/baton_kv/jobs.py` takes these out again, since vLLM's request has no such fields.
fn attach(body: &mut Object, attachments: Option<&Attachments>) -> serde_json::Result<()> {
    let Some(Attachments { adapter, images }) = attachments else { return Ok(()) };
    set(body, "baton_adapter", &adapter.map(|it| it.0))?;
    set(
        body,
        "baton_images",
        &serde_json::from_str::<&RawValue>(images.as_deref().unwrap_or("[]"))?,
    )
}

fn hex(bytes: [u8; 16]) -> String {
    format!("{:032x}", u128::from_be_bytes(bytes))
}

impl Request {
    /// vLLM's `GenerateRequest`, and apart from it the tokens. A vLLM whose layout is no longer `layout`
    /// fails the request, so no token of other weights passes for these.
    pub fn to_json(&self, layout: Option<&str>) -> serde_json::Result<(Box<RawValue>, &[TokenId])> {
        let (mut body, mut params) = (Object::new(), Object::new());
        let (tokens, salt) = match self {
            Self::Prefill { tokens, blocks, holder, scores, attachments, .. } => {
                attach(&mut body, attachments.as_deref())?;
                set(&mut params, "max_tokens", &1)?;
                set(&mut params, "temperature", &0)?;
                set(&mut params, "prompt_logprobs", scores)?;
                let mut transfer = json!({"do_remote_decode": true});
                if let Some(Holder { addresses, wait, .. }) = holder {
                    transfer["baton_holder"] = addresses.split(',').collect();
                    transfer["baton_wait_ms"] = (wait.as_millis() as u64).into();
                }
                set(&mut body, "kv_transfer_params", &transfer)?;
                (&tokens[..], &blocks[0])
            }
            Self::Decode { tokens, salt, max_tokens, sampling, logged, handle, place, .. } => {
                body = serde_json::from_str(sampling.opaque.as_deref().unwrap_or("{}"))?;
                attach(&mut body, sampling.attachments.as_deref())?;
                let written = body.get("sampling_params").map_or("{}", |it| it.get());
                params = serde_json::from_str(written)?;
                set(&mut params, "max_tokens", max_tokens.max(&1))?;
                let clients = params.get("seed").and_then(|it| it.get().parse().ok());
                set(&mut params, "seed", &seed(clients, sampling, *logged))?;
                if let Some(min) = params.get("min_tokens").and_then(|it| it.get().parse().ok()) {
                    set(&mut params, "min_tokens", &usize::saturating_sub(min, *logged))?;
                }
                if let Some(count) = sampling.logprobs {
                    set(&mut params, "logprobs", &count)?;
                }
                let mut handle: Value = serde_json::from_str(handle.as_deref().unwrap_or("null"))?;
                if *logged > 0 {
                    handle["baton_logged"] = (*logged).into();
                }
                if let Some(Place { key, account, pauses, yields_to }) = place {
                    handle["baton_stream"] = hex(key.0).into();
                    // A tenant's own bytes are a secret.
                    handle["baton_tenant"] = BlockHash::root(account.tenant, "vllm").short().into();
                    handle["baton_batch"] = account.is_batch().into();
                    handle["baton_weight"] = account.weight.get().into();
                    handle["baton_pauses"] = pauses.iter().map(|it| hex(it.0)).collect();
                    handle["baton_yields_to"] = yields_to.iter().map(|it| hex(it.0)).collect();
                }
                set(&mut body, "kv_transfer_params", &handle)?;
                (&tokens[..], salt)
            }
            Self::FetchSample { handle } => {
                let mut handle: serde_json::Map<_, _> = serde_json::from_str(handle)?;
                handle.insert("baton_sample".into(), true.into());
                set(&mut params, "max_tokens", &1)?;
                set(&mut body, "kv_transfer_params", &handle)?;
                (&Self::SAMPLE.0[..], &Self::SAMPLE.1)
            }
        };
        if let Some(layout) = layout {
            let mut transfer: Value = serde_json::from_str(body["kv_transfer_params"].get())?;
            transfer["baton_layout"] = layout.into();
            set(&mut body, "kv_transfer_params", &transfer)?;
        }
        set(&mut params, "detokenize", &false)?;
        set(&mut body, "sampling_params", &params)?;
        set(&mut body, "cache_salt", &hex(salt.0))?;
        Ok((to_raw_value(&body)?, tokens))
    }
}

/// A stream that goes on from a log must not draw the numbers of its start again. Choices have
/// consecutive seeds, as vLLM's own do.
fn seed(clients: Option<i64>, sampling: &Sampling, logged: usize) -> Option<i64> {
    /// vLLM would sample anew each time.
    const NO_SEED: i64 = -1;
    let choice = sampling.choice.unwrap_or(0);
    let clients = clients.map(|it| it.wrapping_add(choice.into()));
    let ours = sampling.seed.map(|it| it.wrapping_add(choice.into()));
    let vary = |seed: u64| (mix(seed ^ mix(logged as u64)) >> 1) as i64;
    match clients {
        Some(seed) if logged == 0 && seed != NO_SEED => Some(seed),
        _ => clients.map(i64::cast_unsigned).or(ours).map(vary),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_choice_gets_the_seed_that_vllm_takes_for_none() {
        let of = |choice| seed(Some(-2), &Sampling { choice, ..Sampling::default() }, 0).unwrap();
        assert_eq!([of(None), of(Some(2))], [-2, 0]);
        assert_ne!(of(Some(1)), -1);
    }

    #[test]
    fn vllm_is_told_how_much_of_a_prompt_is_log_and_its_limits_count_from_there() {
        let opaque = Some(json!({"sampling_params": {"min_tokens": 3}}).to_string().into());
        for (logged, told, min_tokens) in [(0, None, 3), (2, Some(2), 1), (4, Some(4), 0)] {
            let request = Request::Decode {
                tokens: vec![TokenId(0); 5],
                salt: BlockHash([0; 16]),
                blocks: Default::default(),
                length: 0,
                max_tokens: 9,
                sampling: Sampling { opaque: opaque.clone(), ..Sampling::default() },
                logged,
                handle: Some("{}".into()),
                place: None,
            };
            let body: Value = serde_json::from_str(request.to_json(None).unwrap().0.get()).unwrap();
            assert_eq!(body["kv_transfer_params"]["baton_logged"].as_u64(), told);
            assert_eq!(body["sampling_params"]["min_tokens"], min_tokens);
        }
    }
}
