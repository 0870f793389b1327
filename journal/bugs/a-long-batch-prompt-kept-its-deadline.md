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
| Let it be late | Built first. Its client then had neither a token nor an error in time, for as long as the others kept coming |
| **Give it `busy` when its first token is due** | Kept. Its stream has not begun, its client expects `busy`, and its passes stay cached for the retry |

**Fix.** A gateway lets a batch sequence of 32,768 tokens or more give way, and says so in its order. It keeps its deadline until an interactive prompt would have under 0.5 s to spare beside it.
It then goes last, if it is over 1.3 s of work. A shorter one is little more than the queue that an interactive prompt can wait out.
A new request is refused at its limit. An answer that has begun goes on for as long as it makes progress, so none is lost.

**Cost.** That `busy` comes long after P5's 2 s, and a client that does not retry has no answer where it had a late one. The promise stands, so that is [a known issue](../../docs/known-issues.md). The fix needs a new gateway and a new worker.

**Tests.** `a_long_batch_prompt_gets_no_interactive_request_refused`, `a_long_batch_prompt_that_gives_way_is_refused_in_time_and_keeps_its_passes` and `nor_does_a_long_batch_stream_that_is_computed_again`. `a_long_batch_prompt_is_in_time_if_interactive_ones_leave_it_enough` passed before too.
