# A long batch prompt got interactive requests refused

**Found by** an independent check of long contexts, on real processes.

**How it showed.** With one prefill worker, one batch prompt of 800,000 tokens got 85 of 111 interactive requests refused, though they needed only 45% of the worker.
In the simulator, a long batch stream that was computed again did the same.

**Cause.** With default pages a batch prompt kept its deadline, and admission refused whatever would make it late.

**Two promises conflict here.** That prompt needs 37 s of its 46, and the interactive ones need 17 s. They come after it has been admitted, so no schedule keeps both B3 and P5.

| Option | |
|---|---|
| Refuse interactive requests, as before | One batch request is an outage for everybody else |
| Refuse every batch prompt that could come to this | No long batch prompt would be served, even by an idle fleet |
| Give the batch request `busy` once it cannot be in time | That comes long after P5's 2 s, and B1 says that it never fails |
| **Let it be late** | Kept. It already may be with a real engine or large pages |

**Fix.** A gateway lets a batch sequence of 32,768 tokens or more overrun while it makes progress, and says so in its order. It keeps its deadline until an interactive prompt would have under 0.5 s to spare beside it.
It then goes last, if it is over 1.3 s of work. A shorter one is little more than the queue that an interactive prompt can wait out.

**Cost.** Such a batch request's first token can come after P5's limit. The promise stands, so that is [a known issue](../../docs/known-issues.md#requests-that-hang-or-pause). The fix needs a new gateway and a new worker.

**Tests.** `a_long_batch_prompt_gets_no_interactive_request_refused` and `nor_does_a_long_batch_stream_that_is_computed_again`. `a_long_batch_prompt_is_in_time_if_interactive_ones_leave_it_enough` passed before too.
