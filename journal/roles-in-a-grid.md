# Roles in a grid

## The problem

[Elastic roles](elastic-roles.md) had been measured on ten workers and one gateway. In [a grid](topology.md) a gateway sees only its rows of decode nodes, shares each
with another gateway, and draws its own line between the stages. Reading the code for that case showed three faults.

- **Neighbours drew opposite lines.** A gateway's order ran through one row and then the next, so it released the very row on which its neighbour kept its streams.
- **One worker was released every 300 ms**, of ten or of seventy.
- **A released worker got too few prompts.** It ranked like a prefill node, but only two gateways send to it, and all of them to a prefill node.

Now decode nodes are ordered by how far along their row they are, so equal lines release the same part of every row. A tenth are released at a time, and they are
ranked with a weight. There is still no message about roles, and no new link.

## The turn from short prompts to long ones

Nearly all misses come in two places: the first ten seconds of Mooncake's phase, when prefill needs seven machines in ten and has two, and a run of very long prompts 22 to 34 s into it.

A simulated second of 250 workers takes 5 to 10 real ones, so we used a shorter and harder shift: 30 s of Azure's conversations, Mooncake's 90 s, and Azure's again
(`--phase azure-conv.jsonl:5400:30 --phase mooncake-conversation.jsonl:4500:90 --phase azure-conv.jsonl:5400:30`). It is harder because no worker has been released when the turn comes.
Rates are given for ten machines, as the rate of the usual shift that is as heavy. Ten machines reach 145, and the aim is 90% of that, or 130.5. Each figure is one run of `baton sim --seed 1`.

First 8 + 32 workers and 6 gateways, with the grid shrunk to match.

| At 136, each gateway with a third of the decode nodes | Good, % | Of long prompts | Cached, % |
|---|---|---|---|
| the old order | 98.66 | 95.71 | 13.3 |
| the new order | 99.65 | 98.87 | 14.8 |
| … and the weight | 99.63 | 98.73 | 14.9 |
| a full mesh | 99.86 | 99.52 | 26.5 |

| At 140, with half of them, only the first 45 s | Good, % | Of long prompts |
|---|---|---|
| the new order | 98.90 | 88.63 |
| with a queue over 250 ms, forget the peak load | 99.12 | 92.05 |
| … and the weight | 99.28 | 93.32 |
| … and release from a queue of 30 ms | 99.02 | 91.31 |
| … or release a quarter at a time | 99.35 | 94.32 |
| with a queue over 200 ms, pack at once to 97% | 99.23 | 95.62 |
| **… to 100%, and recruit at 105%** | 99.76 | 99.92 |
| with any queue, pack at once to 115% | 99.19 | 97.07 |

A worker's load counts what its streams would become at 48 ms a token, which overstates streams that are about to end. We suppose that is why packing to the brim pays at the turn.

Then 50 + 200. The runs of 68 s hold both bad stretches and only half of the long prompts, so their shares are about twice as bad as a whole lap's.

| | Gateways | Rate | Seconds | Good, % | Of long prompts | Busy |
|---|---|---|---|---|---|---|
| before | 6 | 136 | 68 | 97.47 | 89.63 | 3,163 |
| with these changes, but for the weight | 6 | 136 | 68 | 98.64 | 95.99 | 1,687 |
| with these changes | 6 | 136 | 116 | 99.43 | 98.98 | 1,304 |
| with these changes | 6 | 131 | 68 | 99.53 | 97.76 | 570 |
| with these changes | 8 | 131 | 68 | 99.67 | 98.44 | 397 |

With 6 gateways the most links were 127 on a gateway and 107 on a worker, as before.

## Long prompts must wait for their cache

From 136 to 131 the second stretch hardly improved, so capacity was not all that it lacked. These are the first 36 s of the usual shift, from cold, on 50 + 200 with 6 gateways at 3,275 a second
(`--copies 25 --duration 36 --warmup 1`). They hold that stretch and under half of a lap's long prompts.

| | Good, % | Of long prompts | Busy | Cached, % |
|---|---|---|---|---|
| as above | 97.92 | 97.12 | 642 | 8.3 |
| 40 candidates and 8 tries, for 12 and 3 | 98.29 | 97.28 | 520 | 7.7 |
| one column, for two | 98.22 | 98.01 | 508 | 8.0 |
| 100 decode nodes for each gateway, for 67 | 98.71 | 97.96 | 378 | 9.1 |
| **a prompt waits 25 µs a token for its cache, if that is over 250 ms** | 99.84 | 99.81 | 33 | 10.3 |

With queues of two seconds, one of a dozen workers is nearly always 250 ms quicker than the one with the cache, so the longest prompts were computed again. On ten machines the change took
Mooncake at 76 from 99.41% to 99.56%, and left the shift, `peak` and Azure's conversations as good as they were.

| The same 36 s, with that change | Good, % | Of long prompts |
|---|---|---|
| 3,400 a second, 8 gateways | 99.18 | 98.74 |
| 3,400, 6 gateways | 99.10 | 98.85 |
| 3,400, 4 gateways | 95.35 | 92.91 |
| 3,625, 6 gateways | 92.17 | 89.01 |

## What is left

The whole 300 s have not been simulated at this size, and on real machines [their second lap failed](full-size-every-time.md#a-load-that-cannot-pass-100). We do not know why 4 gateways do worse than 6.

A grid finds about half of what one cache would. A conversation's next turn may enter at any gateway, and two in three cannot reach the worker that has it.
Letting every gateway call released workers would mend part of that, at the price of links and of agreeing on the line across the fleet. It was not built.

## Wrong guesses

- **That what helps a large fleet helps a small one.** With the urgent packing and the quick return on ten machines, Mooncake at 76 fell from 99.41% good to 97.92%, the shift's long prompts
  from 100% to 97.50%, and `peak`'s at 245 from 99.39% to 98.48%. So they apply from twenty workers, and those three runs are again what they were, to the request.
- **That the old code would fail everywhere.** On 20 + 80 with 4 gateways, where each sees three quarters of the nodes, it served the usual shift at 136 with 99.98% of long prompts good.
- **That the weight was useless.** The first small run said so. At 50 + 200 it saves a quarter of the refusals.

## A move that stalls

On real machines, running streams paused for 8.5 s while every NIC held its writes for 10 s. Retries had made prompts queue, so workers were released, and a stream that had left one could land
nowhere. `baton sim --seed 1 --load 1.2 --duration 90 --warmup 40 --failure pause` showed it, with a pause of 6,949 ms.

Now no stream moves by choice to a worker whose last transfer failed, and that run's longest pause is 71 ms. A move that had already begun is given up after 500 ms, and the stream is adopted
again where it is parked, which needs no write. Stepping on while the pages travel would hide even that, but a step writes to the page that is being sent.

A large fleet that such a burst has packed used to stay 97% full, since one worker of seventy went back every 10 s. Now it eases to 85% after a second, if prefill is mostly idle.

Pauses in a surge have another cause. With 2 gateways and `--failure surge` the longest was 2,002 ms, and 85 ms with [holding back](fairness-in-the-worker.md) switched off. Those are the streams of
a tenant far over its share, and were left as they are.
