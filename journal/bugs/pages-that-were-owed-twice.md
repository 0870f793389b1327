# Pages that were owed twice

**Found by** trying to repeat a report: with no fault, a stream had paused for 36 s in small pools that were overloaded.

**How it showed.** In that state hundreds of transfers broke, and admitted requests got `unavailable`.

**The cause.** Running streams grow into pages that a pull is waiting for, so a pool can owe more than it has. The mock model's engine then reported that none were available, and not how many were lacking.
The worker preempted a stream to admit another, and counted the freed pages as the newcomer's. But they went to the pull that had waited longest, so the debt was never paid.
After a second the source let its staged pages go, and the gateway took that for a fault.

**The fix.** The number of available pages may be negative. An engine that pauses its own streams, as vLLM does, reports none and is unchanged.

`baton sim --prefill 1 --decode 2 --pages 1000 --load 3 --duration 70 --warmup 5 --drain 60`, before and after:

| Seed | Complete | `unavailable` | Attempts that met a fault | Longest pause |
|---|---|---|---|---|
| 1 (before, with `--drain 120`) | 313, 304 | 31, 0 | 315, 0 | 18.7 s, 3.1 s |
| 2 | 285, 368 | 205, 0 | 1,095, 2 | 38.5 s, 6.1 s |
| 3 | 257, 360 | 255, 0 | 826, 0 | 77.1 s, 77.7 s |
| 4 | 221, 327 | 278, 0 | 1,109, 0 | 58.6 s, 4.7 s |

**What is left.** A preempted stream can still wait for the whole overload, as with seed 3. That is a known issue. The likely cause, not traced, is that one long stream is over an equal share of such a pool, and so always gives way to other tenants' new requests.

**The test.** `no_request_is_admitted_to_pages_that_an_earlier_pull_is_waiting_for`.
