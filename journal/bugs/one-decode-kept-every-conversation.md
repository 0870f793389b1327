# One decode kept every conversation

**Found by** [timing a new page index](../a-workers-wake-ups.md#the-page-index) with `--profile instant`: 25 to 37% of agents' prompt tokens were cached, against 97% at 14b02db1.

**The cause.** Where steps take no time, a new conversation went to the lightest decode, and its later turns followed it. Idle workers all tie, so the first of them got nearly every one.
Its host memory filled, and since the conversations came round in order, each was evicted before its next turn. In a small copy of that run, one of seven decodes saved 470,592 pages to a tier of 30,000, and five saved none.

The rule is old. By our reading, 14b02db1 hid it by timing every step, so that a worker which had just been used seemed a little slower than the rest. Today only consecutive steps are timed, and these answers have one step.

**Wrong guesses.**

- *The index loses entries.* We read it and found no way for it to. b867a9ef, which is before it, loses as many hits. With it, the first trace was 96.3% cached over 80 s on a host that was short of CPU, where the conversations were spread over more workers and no tier filled.
  So a faster worker probably hit less only because it was more often idle.
- *A pass that takes no time is never worth a fetch.* A fetch is weighed against the cost model's work, not its time. In that run the prefills fetched 8.7 million pages.

**The fix.** Among decodes that tie, a long prompt goes by its affinity. Nothing changes once the lightest worker's steps take 2 ms. An idle vLLM with no second tier also reports no step time, so the rule holds for it too, which was not run.

The small copy has 30 conversations of about 41,000 tokens, which take turns and grow by 512. It ran at 5 turns a second for 36 s, of which the last 18 were scored,
on `--profile instant --prefill 2 --decode 7 --page-bytes 128 --pages 17000 --host-pages 30000`, with seed 9301 and on a busy host. The first trace was not run again with the fix.

| | Prompt tokens cached, % | Decodes that saved any page |
|---|---|---|
| b867a9ef | 30.6 | 2 |
| 7ba0ba59 | 31.5; 22.7; 35.4 | 2 |
| … with `--profile quillmark` | 93.2 | 7 |
| With the fix | 98.8 in each of three | 7 |

**The test.** `long_conversations_are_spread_over_the_lightest_decodes_where_steps_take_no_time`.
