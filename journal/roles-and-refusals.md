# Quicker roles, prefill nodes that decode in a grid, and which prompt is refused

Each figure is one run of `baton sim --seed 1`, with a build that touches no page's bytes and so **checked no token**. On the Azure traces, differences under 0.15 points are noise.
[The results](results-before-the-one-worker.md#agents-and-large-fleets) have the checked runs.

## Roles

A burst lasts a second or two, and the line between the stages moved by one worker in 300 ms and remembered a peak for 10 s. Now it moves by three, forgets a peak in 1 s, and waits a minute before it drifts back.
In a prototype at 1d4374e, that alone cut azure-conv's misses at 275 a second from 3.75% to 2.32%, and azure-code's at 375 from 1.50% to 1.00%.

The test `streams_are_packed_only_while_prompts_queue…` was changed to match: it demands the packing within 1 s, where it allowed 2, and the return between 50 and 75 s, where it allowed 60.

## Prefill nodes in a grid

They never decoded, since every gateway calls them and a step would have gone to all. Now they are dealt to rows as decode nodes are, and decode only for those rows' gateways.

| `peak` at 2,600 a second on 20 + 80, seconds 70 to 110 | Good, % | Of long prompts | Machines in steps |
|---|---|---|---|
| They decode once the others are 97% full (`e59a912`) | 99.55 | 98.28 | 80.3 |
| **… once the others are 85% full, while no prompts queue** | 100.00 | 99.74 | 85.8 |

With fewer prefill nodes, passes are fuller: their fixed cost fell from 2.7 machines to 1.3.
On the same fleet at `e59a912`, ten copies of Mooncake at 750 a second were 99.76% good from second 5 to 100, and 99.57% of long prompts, with 32% of tokens cached.

## A pool's share

A worker reported what its streams would take at 48 ms a token. Agents' streams fill a pool while a step takes 35 ms, so that overstated them by a third, and one of two prefill nodes was sent to decode.
Cold prompts of 100,000 tokens are too long for a lender, and were refused.

| The agents' trace on 2 + 7, with host memory and real pages | Good, % | Decoding, on average |
|---|---|---|
| As it was | 98.49 | 7.96 |
| A prefill node stays if there is work for a tenth of it | 99.82 | 7.01 |
| The share counts the step that a pool 95% full would have | 99.73 | 6.73 |
| **… a pool 87.5% full**, after prefill began to admit before it fetches | 99.66 | 7.10 |

We did not keep the second, because `peak` at 250 has 1.2 machines of passes and needs a ninth to decode. The one that we kept costs 14 machines without host memory 0.2 points, since fewer decoding workers hold less cache.

## Which prompt is refused

Nearly all of the Azure traces' misses are refusals in bursts that ask for more than ten machines. Refusing the largest prompts refuses the fewest.

| Good, % | azure-conv at 272 | azure-code at 390 |
|---|---|---|
| Whichever comes when the queue is full | 97.99 | 98.86 |
| The gateway gives larger prompts an earlier deadline while it is refusing (`5aaa660`) | 98.90 | 98.60 |
| For 1 s after it was full, a worker wants slack of six times a prompt's work, up to 300 ms (`95e978d`) | 99.01 | 98.81 |
| … and urgent packing, as in a large fleet | 99.03 | 98.77 |
| … or a quarter less margin for delivery | 98.65 | 98.65 |
| For 60 s, six times the work | 99.14 | 98.69 |
| For 60 s, three times | 98.82 | 99.03 |
| … and eight tries, with no shedding | not run | 99.01 |

`peak` at 250 with seed 2 fails before and after these changes: it was 97.98% good, and 95.99% of long prompts, and is 98.20% and 95.37%.

We kept six times the work for 60 s, up to 160 ms. The earlier deadline failed on azure-code, we believe because it also puts the large prompt first in the queue, where it uses up the small ones' slack.

## At full length

The short runs on 20 + 80 flattered it, since streams pile up slowly. Over 300 s at ef8a0c1, `peak` at 2,600 a second was 97.05% good, with 13,198 `busy` and 344 slow answers, and 52% cached.
Mooncake at 750 was 98.96% good, with 1,394 `busy`. Each is one run, and neither miss is traced.
