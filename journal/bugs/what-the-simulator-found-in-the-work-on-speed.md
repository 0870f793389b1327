# What the simulator found in the work on speed

Each of these failed a test that was already there. No release had the first two.

| Test | Cause | Fix |
|---|---|---|
| `an_absurd_load_does_not_end_a_gateway` | Aiming at a step added to a worker's count of streams, which overflowed | It saturates |
| Seed 101000000066 | A worker sent its stage before its welcome. A gateway whose link broke between the two had heard from it, and still took another for the last worker | The welcome goes first |
| Seed 2250000266 | It had passed only by its deal, and now met [a stream that fits one pool](router-stream-that-fits-one-pool-failed.md). That stream had 85 tokens so far, and the other pools held 128 | A stream that has begun is computed again on any worker that can hold what it has so far |
