# Reserving a likely answer

**The problem.** A stream reserved all of its `max_tokens`. Agents ask for 8,000 and use 100, so a decode refused streams with a tenth of its pool filled.
Of 16 parallel chats of 100 tokens, 2 to 4 were served with a `max_tokens` of 8,000, in runs made before this work. Now all 16 are, and also with it unset. That is one run, with `baton up --engine vllm` on four busy cores.

**The rule.** A stream reserves its prompt, its answer so far and 512 tokens more, or the mean of its tenant's recent answers if that is longer. The decode's parked logs already hold those.
The 512 was chosen, and not tuned. Reserving only the prompt, as vLLM does, was not tried: a tenant with long answers would always be admitted far past the pool.

**What the old reservation also did.**

- *It kept one tenant's growth from pausing another.* Out of blocks, vLLM preempts the last of its running requests, which is the newest, and may be a modest tenant's. The connector now sorts that list so that the
  tenant with the most tokens is last. `test_a_stream_that_vllm_pauses_does_not_fail` now also asserts who was paused.
- *It kept a stream's room while its prompt was computed.* If its own tenant's streams have grown into that room, the newest of them are paused for it. If other tenants' have, and it is over its share, it has no such help.

**The cost.** A burst of answers that are far longer than their tenant's usual ones used to be refused. It is now admitted, and some of it stands still until the rest has ended.

**Tests that changed**, in `crates/vllm/src/worker/tests`.

- `a_stream_reserves_all_of_its_answer` asserted the old rule. Four tests of the new one replace it.
- The pool is 10,000 tokens and not 100,000, so that an answer of 3% of it is still reserved in full, and the tests of pauses keep their numbers.
- `with_a_silent_stream` fills the pool with a prompt, since a large `max_tokens` no longer does. Its two tests assert what they did.
