# Details of model support

The corner cases, reasons and measurements that [docs/model-support.md](../docs/model-support.md) leaves out, as they were written at d275d5b5. Where the two differ, that page is right.

Baton accepts a model by the kinds of KV cache that vLLM gives it, and never by its name. That holds for [the connector alone](../docs/vllm.md) and [behind the gateway](../docs/real-models.md).
**Nothing here has run with real weights, except SmolLM2 and SmolVLM.**

| Cache | Such as | What was run |
|---|---|---|
| Full attention | Llama, Qwen3, Hy3 | SmolLM2 on CPU, in every test |
| Sliding windows | Gemma 3, gpt-oss, MiMo-V2.6 | A tiny Gemma 3 on CPU |
| Recurrent states | Qwen3.5, Granite 4, Nemotron 3, Kimi K3 | A tiny Qwen3.5 (Gated DeltaNet) on CPU. A tiny Granite 4 (Mamba2), with no prefix cache, and under faults |
| MLA | DeepSeek-V3 | A tiny one on CPU: with data-parallel attention, and with two ranks. Expert parallelism cannot run there |
| Compressed caches with an indexer, in `fp8_ds_mla` | DeepSeek-V4 | A tiny one on CPU, with no prefix cache and no gateway. Its prompts are too short for the indexer to leave a token out |
| Rings and replayed windows | DeepSeek-V4.1, GLM-5.3-Flash, Step-5 | Only a toy model |
| Chunked attention | Llama 4 | Only a toy model |
| Sparse MLA with an indexer, also in `nvfp4_ds_mla` or `mxfp4_mla` | GLM-5.3, Hy4 | Only accepted |
| With images or adapters | Qwen-VL, SmolVLM | A tiny Qwen2-VL, which has M-RoPE. Outside CI, SmolVLM-256M, and SmolLM2 with a random adapter |
| A drafter's | A draft model, EAGLE, MTP | A tiny draft model on CPU. EAGLE and MTP are only accepted |

- The *toy* model runs [on vLLM's real scheduler and cache manager](../python/tests/toy_engine.py), and has no kernels.
- For the ten models in [one test](../python/tests/test_served_models.py), vLLM 0.36 describes and lays out each kind of layer's cache, which the connector accepts and copies.
- On a CPU, a prompt of one token ends a vLLM that has a Gated DeltaNet model, even without Baton. The gateway answers it with a 400.
- On a CPU, MLA needs `--compilation-config '{"custom_ops":["none"]}'`, or vLLM's answers are wrong even without Baton.

vLLM does not start, and says why, with any other manager of blocks: HiSparse, attention sinks in the cache, R-SWA or cross-attention. [Some settings](../docs/vllm.md) are refused too.

## What is transferred

A state cannot be wound back, so for such a model **prefill stops at the cut**, as it does with NIXL. The one token in prefill's answer is then of no use.

Behind the gateway, admission counts the blocks that a stream holds in each group. So a window or a state costs the same however long the stream is.

Where every rank holds the same bytes, as with MLA alone, only the first has a pool, and it broadcasts what it loads. Such a vLLM pairs with one of any other tensor parallelism. That has run with two ranks on CPU.

## Later turns

With [CPU offload](../docs/vllm.md), each prompt leaves one *checkpoint* in the pool: its windows and states at the end of its last whole block. Behind the gateway, an answer leaves one at the end of each block.
A later turn loads the deepest checkpoint that its prompt extends. A hybrid model's blocks are large, often over 500 tokens, and vLLM computes the rest.

- Another worker's pool is asked for one checkpoint only, where its blocks of full attention end.

## Images

An image is named by a hash of its bytes, from the block in which it begins. So it is prefilled once, and a later turn finds it cached. The two stages must have the same `--mm-processor-kwargs` and `--media-io-kwargs`.
With the connector alone, a client's `uuid` cannot stand in for an image: one that comes with no image gets a 400.

The gateway takes images in users' messages and tools' results, on every route. Each travels as it was sent to both workers, whose engines process it and keep the last 1 GiB of tensors. No other tenant or `cache_salt` can hit those.

| Limit | Past it |
|---|---|
| PNG, JPEG, GIF or WebP, in base64: a `data:` URL, or Anthropic's `source`. **No URL is fetched**, and `detail` is ignored, as in vLLM | 400 |
| 8 MiB of base64 in all, less 5 bytes for each token of the prompt and its limit, and less its schemas. At most 32 MiB / `n` | 413 |
| They count towards [a tenant's memory](../docs/gateway-limits.md) while the answer lasts | `busy` |

Admission prices an image by its tokens, and not by its encoder's time, for which an engine has 30 s before it counts as hung. Audio and video work only with the connector alone, and have not been run.

## LoRA adapters

Load one in the vLLMs of both stages, with `--lora-modules` or `/v1/load_lora_adapter`, and give its name as `model`. It is named by a hash of its `adapter_*` files and of vLLM's LoRA settings,
so two adapters under one name share no page and no cached block, also after `load_inplace`. vLLM's KV events call it `NAME@HASH`.

- A gateway lists it within a second, and routes its requests to workers that have it. It knows only of the workers that it links to. Where that is not all of them, load it on every worker.
- While workers have several versions, new requests get the one with the most pairs of a prefill and a decode. **An answer keeps its version**, and ends with an error if it must move once none has that.
- Raise vLLM's `--max-loras`, which is 1 by default. A worker whose streams have so many adapters refuses any other, and with no worker left that is `busy`.
- It shares its model's limits. A name that a model has, or that adapters of two models have, is no adapter's.
- **Put a new version in a new folder.** vLLM reads the files again after it has evicted the weights. If they have changed, that adapter's requests fail until it is loaded again. If they change between a request's arrival and that read, vLLM ends.

## When decode computes a prompt again

vLLM's `/metrics` counts each time in `baton_prompts_recomputed_total{cause}`.

| `cause` | |
|---|---|
| `adapter` | With the connector alone, prefill has another version of it |
| `media`, `embeddings`, `streaming_input` | Nothing says what is in the prompt, so its pages have no names. `media` is an item that was sent to `/inference/v1/generate` without its tensors |
| `prompt_logprobs` | vLLM loads nothing for such a request |
| `not_handed_off` | Prefill could not stop at the cut, since it was asked for the prompt's logprobs, or the prompt has only two tokens or ends with an image |
| `load_failed` | [The transfer failed](../docs/vllm.md), and `kv_load_failure_policy` is `recompute` |
