# Prefill chunks shrank to one block

**How it showed.** On a CPU, a prompt of 8,000 tokens had [2.1 times NIXL's TTFT](../asynchronous-copies.md#on-a-cpu-beside-nixl) through the gateway, and about the same as NIXL's with the connector alone.
A trace of vLLM's scheduler showed 195 steps for it, of which 175 had one block of 32 tokens. With NIXL it took four.

**The cause.** A chunk was sized to take 400 ms at the measured pace. But each step reads the KV of all earlier tokens, which the worker's cost model leaves out. Near the prompt's end that alone took 0.6 s.
So no chunk could take 400 ms. Each shorter one made the pace look slower, and the next shorter still.

**The fix.** A slow pace never shortens a chunk to less than 512 tokens, or than what took 400 ms at startup if that is less. That prompt now takes 23 steps of 352 tokens.

| 8,000 tokens, in seconds | Before | After | NIXL |
|---|---|---|---|
| TTFT | 107; 108; 101 | 57; 54; 64 | 54; 38; 50 |
| Processor time of prefill's vLLM | 98; 98; 89 | 53; 46; 56 | 53; 36; 51 |

The three took turns, on the fleets of `tools/gpu/speed.py`, with two cores for each stage of a very busy machine. Nothing else differed in the source of the page path, but the later build was the test profile's.

| Other options, weighed by reading | Why not |
|---|---|
| Ignore the pace | On a GPU, a chunk late in a long prompt would take seconds |
| Always allow 512 tokens | A slow engine's short prompts would wait longer even where contexts are short |
| Fit a term for the earlier tokens | It needs long prompts at startup, and would still find that no chunk takes 400 ms |

**The cost.** On an engine that slow, a short prompt can wait for a longer chunk of another's: 2.5 s on average here, where it was 0.7. The 19 steps more than NIXL's still cost 1 to 29% more processor time.

**The test** is `chunks_do_not_dwindle_when_reading_the_earlier_tokens_takes_longer_than_a_full_pass`.
