# A stream that gave way for ever

**Found by** a measurement of what the fixes cost.

**How it showed.** After [the fix for equal shares](only-one-hog-gave-way.md), ordinary chat on full pools left some stream with no token for as long as the load lasted:

    baton bench --http2 --prefill 4 --decode 16 --pages 3000 --load 1 --duration 42 --warmup 22 --drain 2 --seed 901

**The cause.** Shares are counted at each worker. With dozens of tenants there, one long stream is over an equal share, and nearly every short request is within one.
Such a request had the longest stream preempted at once, though pages were about to come free. The stream then had room saved for it, but a request that could claim pages from anyone was also let into that room.

**Wrong guess:** that the stream counted as a heavy hitter's, and so had no room saved. A trace of its refusals showed that it had.

**The fix.** A new request takes pages from a stream, running or waiting, only once its tenant has asked that worker for 500 ms. Until then it gets `NoRoomYet`, and as a rule finds free pages, there or elsewhere.
The stream that is then preempted is the shortest of those over a share. A tenant with over half of a pool still gives up its longest at once.

| | 1073c16 | Before | After |
|---|---|---|---|
| That command: longest pause | 285, 489, 409 ms | 41 s, three times | 322, 266, 474, 267 ms |
| … good a second, in turns on five cores | | 86.5, 88.0 | 84.8, 82.1 |
| … for 90 s | | 89 s | 410 ms |
| The same in `baton sim` with `--warmup 5s`, seeds 901 and 903: longest pause | 601, 412 ms | 19, 35 s | 457, 497 ms |
| … streams preempted | 296, 316 | 1,232, 1,339 | 148, 73 |
| … good | 36.2, 37.5% | 32.3, 33.0% | 31.6, 32.4% |

**The tests.** `cargo test -p baton-sim -- a_tenants_only_stream a_new_request_waits a_new_request_does_not_take`. `several_tenants_that_have_filled_every_pool` checks that hogs still give way.

**The cost.** Where several tenants' endless answers fill the pools, another's first token comes 500 ms later. Goodput on these pools is 4% lower. In the simulator it is 2% lower, and equal shares had already cost 11% there.

**What else was tried.** Shutting out all new requests for a second at a time left pauses of 20 to 40 s. Preempting the shortest stream with no wait made over 5,000 preemptions, and left some such pauses too.

**What is left.** A stream of over about a third of a pool is a heavy hitter by itself, and has room saved only against its own tenant. It [can wait while the overload lasts](../../docs/known-issues.md):
in four of the seeds from 901 to 912, and in five at 1073c16. We tried making every new request wait while such a stream does. That left pauses of up to 23 s, and made up to 5% of admitted requests miss their objectives.
Counting it against all the pools was [tried, and undone](a-share-of-all-the-pools.md).
