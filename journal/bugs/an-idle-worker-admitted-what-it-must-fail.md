# An idle worker admitted a prompt that it must fail

**Found by** an independent check of long contexts, on real processes.

**How it showed.** One of two prefill workers had `--slowdown 1.7`. Of eight prompts of 250,000 tokens, sent one at a time, three ran there for 7 s and got `unavailable`, while the other worker was idle.

**Cause.** The longest prompts miss their objective even on an idle machine, so an idle worker admitted anything. Three places did so, and none looked at the limit past which the gateway fails the request.
And a long prompt's affinity outweighed any difference in speed.

**Fix.** One check comes before all three: a prompt that would pass its limit with the machine to itself is refused. It covers passes, links, both classes, and vLLM's prompts of under 1,024 tokens, which may not overrun.
A long prompt that nobody has cached drops its affinity once a source has refused it. Otherwise several slow workers would use up its three tries.

That check uses the best pace that the worker can hope for, since a refusal by an idle worker is never corrected by a later measurement:

- A timer that is 1 ms late makes passes of 5 ms look a fifth slower, and a million tokens have only a quarter to spare. So the delay is scaled to a full pass.
- vLLM's pace was measured only by the work that it got. A refusal now has one slice timed, at most every 2 s. With no measurement in the last minute, it is taken to be twice as quick.

**Not chosen.** The router could compare a source's time with the deadline. But it knows only a linear cost, which is a third of the truth at this length.

**Cost.** One more round trip for such a prompt. Where every worker is too slow, it gets `busy` at once, and its retries gain nothing from the passes of a failed try.

**Tests.** `a_prompt_that_slow_workers_would_fail_finds_the_quick_one`, `a_prompt_that_every_worker_would_fail_is_refused` and `a_prompt_that_would_be_failed_is_refused_until_vllm_proves_quicker`.
