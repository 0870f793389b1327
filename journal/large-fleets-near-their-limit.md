# Why a large fleet did worse than ten small ones

## The problem

Nine machines served the agents' trace 99.6% good, and 90 served ten copies 94.1%. On 100 machines `peak` at 2,600 a second was 97.05% good, and Mooncake at 750 was 98.96%.

We counted machine-seconds by where each prompt's prefix was, and refusals by stage and cause. A profile of the simulator was flat, with no function over a tenth, so there was no quick speed-up to land.
On busy cores `--threads 1` was quicker than more. Unless it says otherwise, each figure here is one run with seed 1, of a build that has pages of 64 tokens, touches none of their bytes and so **checked no token**.
On nine machines it gave 99.58% good, against 99.62%. [The results](results-before-the-one-worker.md#agents-and-large-fleets) have the checked runs.

## A full holder, and a loop that fed itself

Four copies on 8 + 28 showed it, in a full mesh as in a grid. The cold start makes prompts queue, so streams are packed. A full holder refuses its conversation's turn, and the gateway had that
computed again at once, elsewhere. So prompts went on queueing. A full pool has room again within a second, so now a turn waits that long at most, or a third of what its cached tokens are allowed.

| Four copies, seconds 350 to 400 | Busy | Machines computing what a holder had refused |
|---|---|---|
| As it was | 40 | 2.8 |
| … in a full mesh | 66 | 3.0 |
| **A turn waits for its holder** | 5 | 0.7 |

Counting a pool as full at 75% also ended the loop, but kept two more machines in steps. With the wait, ten copies in a grid were 99.84% good from second 400 to 900.

**Our wrong guess was that the gap was all structural.** The 94.1% was scored from second 300, while that loop still prolonged the cold start. Unchanged, four copies were 99.87% good from second 400. Ten were not run that way.

## Refusals that went round in a circle

On Mooncake a large fleet refused streams while 14 machines were idle. A worker that had just stopped prefilling still had those passes in its gap between tokens, so it looked slower than a full one.
A refusal is remembered for 15 ms, and a request asks three workers and then waits for 20. Among ten workers it soon gets to the new one, and among forty it never does.
Now a stream that has been refused twelve times goes to the shortest step. From second 20 to 30, refusals by decode fell from 44,528 in a full mesh to 299 in a grid, and `busy` from 260 to 1.

That was with a first version, which capped every lender's gap for all streams, and left the favourites after one refusal (`0f9d15fe` has it). It filled lenders while prompts needed them: azure-conv at 272 with seed 5102 was 98.80% good, and 99.48% without the cap.
Going to the shortest step after one refusal (`1d5373e7`) gave 99.30%, 99.04% and 98.74% in checked runs.
A request that is owed room must still go back to the same worker, as a test of shares showed.

Prompts seemed to circle likewise among workers whose steps left no time for a pass: `peak` had 32,230 such refusals in 20 s. The gateway can tell that from their reports, and no longer asks. On 100 machines that was not measured by itself.

## A grid that saved little

With four gateways and 80 decode nodes, each gateway used three quarters of them. Most of `peak`'s turns are too short for the directory, so one that entered elsewhere often lost its last answer's pages.
A grid is now used only if it saves a third of the links. From second 60 to 80, `peak`'s prompts then took 11.0 machines, against 11.5. A step's tokens leave in four frames, and not three. **A fleet that is still a grid still has that loss.**

## Streams that had yet to arrive

In azure-code's bursts decode refused streams though its steps took 36 ms. Those that waited for their prompts filled its budget, while as many others would end before they came.

| azure-code at 390 on 2 + 8 | Good, % |
|---|---|
| Before | 98.79 |
| Leave out the streams within 8 tokens of their `max_tokens` | 99.21 |
| … the work that ended in the last 6 steps (`e2205a0a`) | 98.72 |
| … the share of the batch that usually ends in 7 steps; in 12 | 98.96; 99.10 |
| Instead, a prompt's slack goes by its work against the mean prompt's | 98.94 |
| **Both: 10 steps, and that slack** | 99.32 |
| Instead, no shedding | 98.95 |

The first needs clients to know their answers' lengths, and real ones do not. The second lags a burst. Without shedding, Mooncake on 100 machines refused 2,095 requests, against 1,227.

## What is left

Eight machines for the agents' trace went from 95.3% good to 96.1% with the wait. Its streams fill about six pools and its prompts need one and a half machines, on average, which leaves nothing for a peak. Later deadlines gave 95.6%, and fuller pools 95.9%.
`peak` at 2,600 was 99.86% good with seed 1, with 99% of the machines busy, and we took it for mended. With seed 4101 a checked run at `0f9d15fe` was 97.06% good, as before, and its long prompts fell from 90.6% to 86.4%.
That run hit 53%, against 59%. We believe that once decode is full, turns lose their workers' caches, which takes machines from decode. It was not traced.
Nearly all of Mooncake's misses come in the 20 s after its lap starts again with a cold cache, when 99% of the machines are busy.
