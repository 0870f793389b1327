# The engine link

A worker drove vLLM through `/inference/v1/generate`: a connection for each request, and a JSON event for each token. HTTP hid the scheduler, so a long prompt
was sent again for each slice, a step's end was guessed with a timer, and the prefix cache was guessed with a copy of its LRU. The server was to stay only if it carried 50,000 tokens a second.

## What each way carries

`cargo xtask measure-link --seconds 10` runs the real API server, scheduler and connector around a model that costs nothing, with 1,024 streams. A whole fleet shared four cores
of **a machine with a load of 60 to 80 on 32**, so rates are low, and CPU times are high. Each figure is one round.

| | Tokens a second | API server, µs a token | Engine, µs a token | Worker, µs a token |
|---|---|---|---|---|
| HTTP alone, at 79065967 | 8,600; 8,600; 9,800 | 93; 94; 100 | 115; 116; 103 | |
| HTTP alone, beside the link | 6,300; 6,400; 5,500 | 122; 114; 137 | 156; 144; 180 | |
| Through a worker and a gateway, over HTTP | 6,800; 10,400; 30,400 | 118; 89; 30 | 130; 95; 33 | 28; 23; 4.4 |
| The same, over the link | 19,200; 18,800; 25,300 | 11.6; 11.7; 11.1 | 47; 49; 38 | **1.5; 1.5; 1.2** |

With a whole core, the server would carry about 10,000 tokens a second, so it went. Tokens are counted as the server takes them, and the engine ran ahead of it, which is why the engine looks dearer over HTTP.
The old worker kept only 563, 201 and 111 of the streams. In its last round the server had fallen so far behind that an event had nine tokens. The link kept all 1,024.
The old worker was the packaged build, and the new one `--profile quick`.

**With the link, the fleet does not reach 50,000 either.** The limit is now the engine's own loop, at 38 to 49 µs a token here. Of that, the link's part is 0.62 µs, timed alone, and 12 bytes: enough for 1.6 million tokens a second.
Baton's sorting and pausing of streams took 1.7 µs more, and now take 0.45. The rest was not profiled. The API server still spends 11 µs a token on vLLM's metrics, beside the tokens' path. It would fall behind at about 90,000 a second, and its queue has no bound.

## Where the socket is

| Option | Verdict |
|---|---|
| In the API server, forwarding each step | Its port, key and input processor come free. But tokens would still wait for a loop that also renders prompts, and it cannot reach the scheduler. Not built |
| vLLM's own ZeroMQ protocol, from Rust | Its structs are positional and differ between versions, and it takes requests only after validation. Not built |
| A Unix socket in the engine | The least exposed, but it fails where a worker and its vLLM have separate networks and work today. Not built |
| **TCP in the engine** | It listens only on the address at which the worker reached the API server, and only once asked. A peer must prove the fleet's secret |

The engine has its own `InputProcessor`, on the link's thread, so each request is checked by vLLM's code. Every output still goes to the API server too, which counts it in the usual metrics.
Frames are not encrypted, as HTTP was not. JSON carries the rare events, and an array the plain tokens, so neither side needed a library.

## Chunks

The first plan was to let a prompt advance *to a given token*. After a wrong guess about the cache, that is a step of any length. An allowance of *so many more tokens* needs no guess, and a hit is free.
It also works with no prefix cache, where slices began again each time.

A prompt that waits holds blocks, which a slice did not. If the next prompt lacks room, each would wait for the other. So when any request lacks blocks or a place in the batch, prompts that wait are preempted.
An engine with no chunked prefill is given whole prompts, and its worker allows the time for them.

## What is cached

vLLM's KV events name blocks by its own hashes, and say nothing of the pool. Events from the pool would have crossed the sidecar, a rank and the scheduler. Neither was needed: both caches are arrays of slots, and whatever takes a slot evicts what was in it.
So the engine reports each slot that it fills, with the gateway's name for that prefix, which it works out from the first block's. A prefix is a hit if every group of layers has its last block, and full attention all before that.

The reports are late in three cases, which cost only a wrong price: a page that is discarded or was taken for a fetch that failed stays listed until its slot is used again, only the first rank's pool is followed, and a worker that restarts is told only of later changes.

## Wrong guesses, and costs

- **It is not less code.** The worker's HTTP client, its thread, its timer for frames and its guesses went, about 780 lines. About 1,440 came, of which 600 are Python in the engine.
- Fourteen more pieces of vLLM's code are relied on. One has a new name in 0.36, which also moves log-probabilities from each output to the step.
- The simulator's engine first computed every prompt as one chunk. Two tests of late first tokens then had no long prompt, and failed their own precondition.
- A worker now sees an engine's death before the API server does, and at once asked that for a new link. The call was never answered, so vLLM never exited, and would not have been restarted.
  `test_a_request_and_its_retries_kill_no_more_than_two_decodes` hung on that. The route now gives up when the engine is dead.
- A job used to fail by itself when its connection broke. Now all end with the link, so orphans are parked then, even if vLLM was only paused.

## Tests that changed

| Test | Change |
|---|---|
| `poison.py` | No worker's request passes a middleware now. The same seed kills the engine, in the step that would first compute it. Prefills load it too, since the class is part of the layout |
| `test_gateway_health.py` | A worker now refuses a vLLM that lacks its secret. The sidecar that is cut off still presents another secret, but its file has the fleet's as the second |
| `tools/check/sampler.py`, `tools/sim/src/vllm.rs`, the bench of `tests/shares.rs` | These stand-ins speak the link, and the last two compute in chunks |
| Three tests of `frames.rs`, and one of `jobs.rs` | Gone with their code. `no_reply_overtakes_a_token` stays, and `a_token_costs_no_more_in_a_large_batch` now demands one frame for a step |
| Two tests of `shell.rs`, of a lost vLLM and a restart | The same claims, on a link |
| `cancelled_prompts_leave_no_hint…`, `hints_are_used_again…`, and the second half of `a_wrong_hint_fails_nothing…` | They tested the guesses. Two tests of the reports replace them, with `test_link.py` |
| `goes_whole` in `tests/cached.rs`, and a test of `tests/tier.rs` | Every prompt is sent whole now, so they read `cached_tokens` of `Accepted` |
