# Five versions of vLLM

**The problem.** The connector ran only on 0.32, and the newest vLLM was 0.36. On 0.33 it started, and the first request for JSON ended the engine: `_fill_bitmasks` had kept its
name and its parameter, and got rows of four. On 0.34 to 0.36 it failed to import. Also, `kv_transfer_params.prompt_token_ids` replaced decode's prompt, with status 200.

## What the connector alone wraps

It wrapped ten functions. Its own promises need two of them, and one more for the prompt. The rest are for the gateway's grammars and the worker's pauses. So the engine must know whether it serves Baton's worker.

| Option | |
|---|---|
| A new setting | Whoever had followed the docs would silently lose the grammars' checks |
| The first request with a worker's keys | A client of the connector alone could forge it |
| The worker's `GET /baton/engine` | A worker that missed a restart would send requests to an engine with no wrappers |
| **The middleware tells the engine, before the first request of any kind** | Chosen. It is in just those vLLMs, and uses a function that is wrapped already |

## Which versions

A list of exact releases, and no range. A development build of 0.36.1 is really most of 0.37. Checking signatures had not caught 0.33, so each piece of code that we rely on has a digest for each version.
A published wheel does not change, so that test is for whoever adds a version: it fails until they have been shown the differences.

## Keys that change a prompt

The first thought was to drop `prompt_token_ids`. Reading each use of `kv_transfer_params` found `mrope_position_delta` in 0.35, which shifts the positions of a text prompt in a worker, and
`prompt_features` in 0.36. So only listed keys are kept: in the API server before a chat is rendered, and in the scheduler before a worker sees the request.
Refusing the request would have broken routers that send the ids beside the messages. The Rust frontend cannot be wrapped, and its source is not in the wheel, so it is refused.
`mrope_position_delta` is tested only on the request's objects, since the test model has no such positions.

## Running versions that have no build for CPU

| Tried on 0.34 to 0.36 | Result |
|---|---|
| Their Python on 0.32's kernels, as works for 0.33 | They ask for a Triton for CPUs, which PyPI lacks |
| Their runner for CPUs that are not x86 | It calls ten kernels that 0.32 lacks |
| The runner for GPUs, in Triton's interpreter | Right answers, at about 3 tokens a second |
| The same, with one block for the whole vocabulary in the sampler | Up to 9 tokens a second. Chosen |

The guess had been that these could only be read. Running them found what reading had missed:

- xgrammar 0.2.9 spells an e-mail address differently in an XML call, so the limit on its length was silently not applied.
- 0.36 moved the template's settings, so `/baton/model` failed.
- 0.33 has a new field, `return_weight_versions`, which the gateway ignored.

Reading found one that running would not have. From 0.35 on, a layer's spec no longer says that it is not causal, so HRM-Text would have been accepted. The connector now looks at the layers.
From 0.34 on, the size of the cache also sets `enable_extensible_kv_cache`, which would have made two stages' layouts differ.

## Runs

On four cores, with up to three files at once. Files that are not named were not run on that version.

| vLLM | Passed | Failed, and why |
|---|---|---|
| 0.33 | `answers` 8, `gateway_answers` 23, `gateway_full_pool` 4, `gateway_reasoning` 14, `gateway_fields` 46 | One of `gateway_fields`, for the new field. One of `gateway_reasoning` while vLLM's own parser was still used |
| 0.34, 0.35 | `answers` 7 of 8, with the longest left out | |
| 0.36 | `answers` 8, `failures` 7, `new_weights` 6, `gateway_full_pool` 4, `gateway_fields` 47 in two runs, and 9 of `gateway_answers` in two | Requests with tools, while vLLM's own parser was still used. Top-p ended the engine, since 0.32 lacks that kernel, and it now runs in torch |

With no key dropped, `test_the_parameters_cannot_replace_a_prompt` gives Alice "Your name is Boris" with status 200.
The four later versions' share of `test-vllm` took 108 s on four cores, and 228 s while six other vLLMs shared them. Comparing the code takes 15 s, and installing 8 s and 270 MB.

## Tests that changed

- In `test_layout.py`, the tests of pauses and grammars now attach the connector first, and assert what they did.
- `test_the_connector_refuses_a_vllm_that_lacks_a_function_that_it_wraps` gives the function another signature, in place of `None`, since it now runs on a mock of the engine.
- The test of rotary factors sets the backend both ways, since from 0.35 on the test model uses the Transformers backend by default.
- `Token(1, 500)` may name a special token only on 0.32. Later versions forbid it themselves.
- `test_gateway_fields.py` counts three fields of 0.33's as idle, since vLLM only echoes them.
