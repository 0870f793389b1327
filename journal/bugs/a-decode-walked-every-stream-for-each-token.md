# A decode walked every stream for each token

**Found by** a stress test: three decodes in front of stand-in engines that sample, at twice the fleet's peak, with every node on three shared cores.

**How it showed.** As batches reached 512, each worker went from 15% of a core to all that it could get. Gateways gave its links up, and moved its streams to workers in the same state.

**The cause.** There were two. For each token, a decode counted its streams, summed their reservations and searched for the token's own: 9.1 µs among 1,024 streams, and 0.4 µs among 16.
And one thread had both the gateways' links and every connection to vLLM. Streams that had lost their place all came back at once, each with a new connection and its prompt as JSON. That kept the thread from its links for over the 500 ms
that a gateway allows, so all were moved again. Nearly every attempt that was given up had met a silent link, and not a timeout of its own.

**The fix.** Those figures are counted once in each step and when streams come or go, with an index by job. A step's tokens leave in one frame for each gateway, and wait 2 ms at most for each other. Requests to vLLM have a thread of their own.

**What each gains.** One run each, on a machine with much other work, so only the counts mean anything. The index and the frames were not run apart.

| | Moves in overload | Streams paused over 3 s | Moves if all decodes are also stopped for 4 s, twice |
|---|---|---|---|
| Before | 75,679 | 2,186 | not run |
| The index and the frames | 0 | 0 | 32,274. In a run with one stop, 95,429, and no end to them |
| And a budget for admission | not run | not run | 17,196 and 29,523 |
| And the thread too | not run | not run | 5,184 |
| The index, the frames and the thread | 0 | 0 | 3,334, or about one for each stream and stop |

**A wrong guess.** A profile during the storm had admission on top, so a worker was made to refuse once that had taken a quarter of its thread. It did not end the storm, and gained nothing beside the thread. It was taken out.
The first fix alone also passed the stress test. Only stopping the decodes showed that the loop was still there.

**The tests.** `a_token_costs_no_more_in_a_large_batch`, `frames::tests` and `jobs_and_links_do_not_wait_for_each_other`.
