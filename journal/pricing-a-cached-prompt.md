# Pricing a cached prompt

**The problem.** A prefill's worker knew nothing of vLLM's prefix cache. It handed over a cached prompt in slices from its first token, each with a round trip and a
staging of its own, and priced it as if all of it had to be computed. Agents send the same long prefix on every turn, so an idle fleet refused them.

One run each, with `baton up --engine vllm` on four cores of a machine whose load average was 60 to 90:

| | Before | After |
|---|---|---|
| First token of 4,000 tokens, cold | 14.3 s | 15.2 s |
| The same prompt again, best of three | 5.16 s | 0.36 s |
| Served, of ten parallel requests on one cached system prompt of 600 tokens | 1 | 10 |

**The options.** Only the last was built.

- *Ask vLLM.* It is exact, but admission would wait for a round trip to a busy engine, through one more private function in each version.
- *Double each slice while vLLM reports hits.* It needs no memory, but takes four round trips for 4,000 tokens, and admission still has no price.
- *Remember what was computed*, in [`cache.rs`](../crates/vllm/src/worker/cache.rs). The gateway's block names already depend on tenant and salt. The worker evicts them as vLLM would, from seven eighths of the pool.

**A wrong hint.** vLLM is always given the whole prefix, so a hint cannot change an answer. But a long prompt then goes in unsliced, and that must not look like a hang, or the request would be
blamed for harming an engine. So the worker waits as long as the hinted tokens could take. The price is that a prefill that really hangs on a long cached prompt is noticed later.
After a wrong hint it forgets all of them, and uses none until vLLM reports a hit, since there may be no prefix cache. Cancelled slices take room and give no hint, or a tenant could make hints wrong at will.
