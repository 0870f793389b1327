# Connector: one request ended a vLLM, in five ways

**Found by** a review of the connector, and an independent check on real vLLM. [One guard](../one-guard-for-every-hook.md) now keeps an error in Baton's hooks to its request. That alone would have failed the first and last of these, which plain vLLM serves, and cannot catch the other three, which are raised inside vLLM's step. So each cause is mended too.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| `/v1/responses` with `"request_id": "baton-job-1"`: `ValueError` in the scheduler | A worker's job was known by the start of its ID, which that route lets a client choose | The link registers each job's `Request` | `test_a_client_may_choose_an_id_like_a_workers` |
| `echo` with `logprobs`, under `--kv-sharing-fast-prefill`: an assertion in the model runner | The link skipped the one check that `AsyncLLM.add_request` makes itself. That check also overlooks a count of 0 | The API server and the link both refuse it, with 400 | `test_a_prompt_is_not_scored_where_vllm_would_die_of_it` |
| The same beside any stream, with `--enable-lora` on a CPU: `einsum(): subscript b has size 4`. Plain vLLM dies too | The adapters of `lm_head` have a slot for each request, and a scored prompt has a row for each token | Each prompt is scored with its own request's slot. vLLM 0.34 has another model runner, which scores a whole batch at once and died likewise, so there it gets 400 | `test_a_prompt_is_scored_beside_other_streams_as_it_is_alone`, `test_a_prompt_is_scored_beside_adapters_on_every_version_that_survives_it` |
| An earlier image after `reload_weights`: `Encoder cache miss` | The ranks drop their embeddings, and the scheduler still listed them. Plain vLLM lives on its stale blocks, which Baton evicts | The encoder's cache is reset with the blocks | `test_an_image_may_come_again_after_a_reload_of_weights` |
| `do_remote_decode`, `prompt_logprobs` and `max_tokens` 80 on a hybrid model: "a page was named before its tokens were known" | A prompt that cannot be cut goes on generating, and its answer's states were named by a copy of the prompt | States past a prompt's end are not saved | `test_a_prefill_that_cannot_be_cut_may_be_asked_for_a_long_answer` |

**The cost.** `prompt_logprobs: 0` under `--kv-sharing-fast-prefill` is refused on every version. From 0.34 on it was served, with scores that vLLM itself calls wrong. On a CPU with 0.34 and `--enable-lora`, a scored prompt that was alone in its batch was served too.
