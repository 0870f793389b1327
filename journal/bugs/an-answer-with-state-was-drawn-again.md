# An answer with state was drawn again

**Found by** reading, and kept as a known issue.

**How it showed.** An answer with a grammar, a penalty, `min_tokens`, `bad_words` or a budget for thinking lost its decode, and ended with `unavailable`.

**The cause.** vLLM has no way to be given an answer so far. A log that is sent as more of the prompt is not counted by penalties, and a grammar begins again after it. So such an answer
was sampled again from its seed and compared with its log. Another batch gives other sums, and so now and then another token. That also took as long as the answer had, and
made cases of their own in moves, hedges, token limits, timeouts and prefill.

**The options.**

| | |
|---|---|
| Force the log's tokens, one in each step | Always right, but as slow as before: 30 s for 1,000 tokens |
| Rebuild each kind of state in a logits processor of our own | One case for each field, and the two model runners have different interfaces |
| Make the request what vLLM would have after preempting it: a prompt, and output that has no blocks | vLLM's own code rebuilds every sampler's state, also for fields that it gains later. Chosen |

**The fix.** The worker still sends prompt and log together, so pages keep their names, and adds the log's length. `logs.py` moves those tokens to the request's output before the scheduler sees it.
Three things are not rebuilt by vLLM, since a preempted request keeps them. The grammar takes the log in on its compiler's thread, and with it the end of the
reasoning and its budget. The older model runner is told the output. And a request's figures for prefill are dropped, since vLLM asserts that no more than the prompt is cached.
`Recovery::Replay` is gone, with its seven cases. Every real answer takes the one path.

**A wrong guess.** Setting `num_preemptions` looked like the plain way past that assertion. But the scheduler then takes the request for one that the model runner has seen.

**The tests.** `test_gateway_logs.py`. One kills a decode under an engine whose draws no seed repeats, and ended with `unavailable` after 7 tokens before the fix. Another goes on from
every length of a greedy answer's log, for ten kinds of state, with the log as plain prompt for a control.

**What stays.** A gateway still knows that a request has a grammar. vLLM fails a request for its grammar just as for a broken transfer, so two such failures with no token between them end it, and no worker is blamed.
