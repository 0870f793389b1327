# Where the machines go when `peak` fills 100 of them

## The problem

`baton sim --gateways 4 --prefill 20 --decode 80 --rate 2600 --seed 4101` was 97.06% good, and 86.4% of its long prompts were. [We had not traced why](large-fleets-near-their-limit.md#what-is-left).
The accounts below come from a quicker build, which **checks no token**. It has pages of 64 tokens, and sends six tokens at a time. On that run it gave 96.99% and 86.3%.
[The results](results-before-the-one-worker.md#agents-and-large-fleets) have the checked runs.

| Machines, from second 120 to 300 | Before | With the first two changes |
|---|---|---|
| Steps' fixed 20 ms | 35.4 | 37.3 |
| Streams, and their contexts | 49.7 | 50.3 |
| Prompts' tokens | 12.8 | 11.3 |
| Passes' fixed 2 ms | 1.2 | 0.8 |
| Idle | 0.9 | 0.2 |
| Cached, % | 52.7 | 58.9 |
| Refusals by decode | 1,554,000 | 20,000 |
| Times that a stream was held back | 16,682 | 2,260 |
| Good, %; of long prompts | 96.99; 86.3 | 98.55; 94.6 |

This seed offers about 785,000 tokens a second, which fill 87 machines even in steps of exactly 50 ms. With its prompts that is about 99 machines on average, and the tenants' rates swing.
Nearly all of the remaining refusals came between seconds 160 and 220, when no machine was idle. So little is left for scheduling to gain.

## Three causes

**A short turn lost its decode.** A hash of its prefix named that worker. In a full fleet the worker often refused, and the turn went elsewhere. Its next turn then followed the hash again, and missed.
Prefill's pools are no help: by our estimate they turn over in about 20 s. So in a large full mesh whose roles have shifted, short prompts use the directory too. A first turn goes to the lightest decode, and a later one waits up to 200 ms for its own.
That costs three small messages a request, and a round trip. Their CPU was not measured, and a fleet at load 1.0 does not shift its roles. A grid still has this loss.

**Prefill kept a machine that decode needed.** Its workers were counted as full at 92%, though a tenth of their time was the overhead of short passes, which shrinks when prompts queue. While streams need the workers, that share is now 98%.

| Each by itself, from second 80 to 90 | Machines for prompts' tokens | Machines that decode |
|---|---|---|
| Before | 11.9 | 85.9 |
| The directory | 11.4 | 86.0 |
| Prefill at 98% | 11.9 | 87.0 |
| Both | 11.3 | 88.0 |

**Long streams were held back for streams that had yet to arrive.** Only 172 of about 450 long prompts that missed were refused. A worker holds back a tenant's longest streams when a step would be too long, and it counted those whose prompts were still queued.
Now it counts only those that are there. On 2 + 8, where the first two changes do nothing, these are checked runs of `peak` at 250:

| Good, % (of long prompts), by seed | 2 | 6101 | 6102 | 6103 |
|---|---|---|---|---|
| 1d4374e | 98.70 (97.84) | 98.58 (96.70) | 99.40 (99.72) | 98.64 (98.53) |
| Before this change | 98.85 (96.91) | 99.01 (97.53) | 99.95 (99.72) | 99.16 (98.23) |
| After | 99.16 (97.22) | 99.21 (97.80) | 99.96 (99.72) | 99.16 (98.23) |

One long prompt is 0.3 points there. The wait of 200 ms was not measured by itself.

## What we did not do, and wrong guesses

Refusing the requests with the largest `max_tokens` would shed several times as much work for each refusal. But real clients do not know their answers' lengths, so it would only flatter the benchmark.

We took 2,420 and 250 for rates that 1d4374e served 99% good. That was so with seed 1. At 2,420, seeds 4101 and 6101 gave 98.25% and 98.60%, with 92.8% and 96.5% of long prompts.
9cd13199 gave 100.00% of both with seed 6101.

A second profile of the simulator was as flat as the first, with no function over 9%.

## Other workloads beside 1d4374e

| Good, % (of long prompts), with seeds from 6101 | 1d4374e | a2f56eab |
|---|---|---|
| `--mix agents --rate 500` | 97.37 (98.14) | 98.94 (99.29) |
| Mooncake at 75, on 2 + 8 | 99.54 (99.41); 99.66 (99.37); 99.38 (99.19) | 99.36 (98.96); 99.61 (99.29); 99.38 (99.11) |

So Mooncake on ten machines is a little lower, by 0.08 points on average and 0.2 for long prompts. It hits 0.3 to 0.5 points less. Seed 6101 gave the same before these three changes, and the cause was not traced.

## The agents' trace on real processes

A first pair of runs, of 9cd13199, shared cores with a load average of up to 300. They were 31% and 30% void, and 40.5% and 39.2% good, and about 1,200 requests of each failed.
The calm one's ID table changed its leader about 20 times. None of their 7.9 million tokens was wrong. No write was late, since the fleet had been started without `--faults`.

[The second pair](results-before-the-one-worker.md#agents-and-large-fleets) had four cores to themselves. All the failures that the calm one logged came within 12 s, about 440 s into the run. The other fleet's began in the same second, and it logged only four after that stall.
The machine had been nearly out of memory a minute before, so we believe that it stalled as a whole. That is not proof that the rest of the run was 99% good. The NICs of the second fleet refused at least 8,435 stale writes.
