# Finding a cached prefix from any gateway

## The problem

56% of `peak`'s prompt tokens have been seen before, but only on the prefill node that saw them. With
eight nodes, sending each prompt to the shortest queue found 35.5% where one unlimited cache finds 56.8%.
Gateways share no state, and a tenant with a fifth of the traffic must not become one machine's problem.

## Options

All three were built (`27c595e`, chosen with `BATON_TRIAL=route=N`, removed in `e5c9995`).

1. **Shortest queue** of two random nodes.
2. **First 64 tokens**, by rendezvous hashing, spilling to the second node when the first is 250 ms further
   behind. In practice that is one machine for each system prompt.
3. **First unpopular prefix**, hashed and spilled in the same way. Each gateway counts prefixes in a small
   table, and skips those that it sees often. They end up cached everywhere anyway.

We did not build an index of who has which page. It needs an event for every page from every prefill node
to every gateway, which at full size is 2 million pages a second times 64. Nor did we key on the first user
message: a client may send a whole conversation as one.

`baton sim --seed 7 --gateways 4 --prefill 8 --decode 32 --ideal-cache`, one seed:

| Mix | | cached | of the ideal | good | first token p99 |
|---|---|---|---|---|---|
| `peak`, 150 s | shortest queue | 35.5% | 63% | 100% | 144 ms |
| | first 64 tokens | 52.9% | 93% | 100% | 336 ms |
| | **first unpopular** | 55.4% | 98% | 100% | 150 ms |
| `documents`, load 0.6, 90 s | shortest queue | 84.0% | 85% | 100% | 1,196 ms |
| | first 64 tokens | 98.6% | 100% | 100% | 116 ms |
| | **first unpopular** | 97.5% | 99% | 100% | 175 ms |
| `agents`, 90 s | shortest queue | 68.4% | 73% | 78.8% | 1,286 ms |
| | first 64 tokens | 93.1% | 100% | 100% | 151 ms |
| | **first unpopular** | 92.0% | 99% | 100% | 116 ms |

## The choice

The third. The second is better on `documents`, where no prefix is hot enough to hurt and copying one to
several nodes is pure loss. But its hot machine already doubles p99 on `peak` with eight nodes, and with 500
the top tenant would want 110 of them.

We expected the second to lose far more hits to spilling than it did at this size.

## What it costs

A conversation that begins before its system prompt has become popular changes node once. And on a small
fleet it is the cache's size that limits hits, not routing: two nodes at load 1.45 keep a page for about a
minute, and found 52.1% of a possible 57.4%.

## A threshold that grows with the traffic

On two prefill nodes `documents` at load 1.0 is short of prefill, and popular documents take room in both caches.
So we tried calling a prefix popular only above 1/k of one node's share of the traffic (`09eb26e`, undone in the next
commit). `baton sim --mix documents --duration 150 --drain 20`, seeds 1 and 2:

| | good | cached |
|---|---|---|
| **a fixed count** | 94.7%, 86.9% | 90.0%, 87.5% |
| k = 8 | 96.5%, 88.6% | 92.1%, 89.1% |
| k = 4 | 95.5%, 84.2% | 92.3%, 87.6% |

`peak` and `agents` did not change. It gains under two points at best, and loses at a nearby setting, so we kept the
simpler rule. Copies of popular documents are not the main reason that this mix misses.
