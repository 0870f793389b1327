# An early pull began again when its prompt was done

**Symptom.** With a link of 200 Mbit/s, transfer during prefill made the TTFT of 1,500 tokens 8.5 s, where it had been 8.1 s. Every answer was right.

**Cause.** Decode restarts an early pull if the handle of `Staged` differs from that of `Staging`, as it does after a reset of the cache. vLLM adds `remote_prefill_cached_tokens` to the second, so it always differed.

**Fix.** The engine link reports only the connector's own keys. That TTFT is now 6.0 s.

**Test.** `test_a_long_prompts_first_pages_arrive_before_its_last_are_computed` checks that each page crosses once. See [the design](../pulling-early.md#what-went-wrong).
