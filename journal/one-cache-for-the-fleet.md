# One cache for the fleet

## The problem

Each prefill node had a cache of its own, and routing tried to send a conversation back to the same one. With two nodes that found 22% of Mooncake's prompt tokens, where one unlimited
cache finds 37%. Decode's pools, four fifths of the fleet's memory, were nine tenths empty. And with roles changing, the node that has a prefix may not be prefilling at all.

## The options

| | Needs | |
|---|---|---|
| A directory of blocks | a message for every block cached or evicted, and a look-up on each request's path | not built |
| Ask several workers | a round trip, and messages that grow with the fleet | not built |
| **Let the request's decode worker be the place** | nothing new on the path | kept |

A decode worker already holds all of a request's pages, the answer's too, and they stay as cache when it ends. Rendezvous hashing sends the conversation's next turn to the same worker. Its ticket
already says which pages it has, because those need not be sent. If prefill has fewer, and fetching is cheaper than computing, it opens a ticket of its own and the pages come back the way that
any pages travel: fenced, sealed and checked. Block hashes start from the tenant and the salt, so a fetch cannot cross either.

A request that has met a fault does not fetch. The fewer transfers it needs, the likelier it is to get through.

## What it gave

In the simulator, at `1394ebf`, one run each:

| Good, % | No fetch | Fetch, with decode's cache at 16,384 pages | Fetch, with the whole pool |
|---|---|---|---|
| `agents`, 480 a second | 84.7 | 85.7 | 100 |
| `mooncake-conversation`, 76 | 94.2, and 22% cached | | 99.3, and 34% cached |

## What it costs

- **Memory.** An elastic worker lets its cache fill its pool. We had kept decode's small because [a large one cost CPU](one-worker.md#how-much-decode-should-cache), and expected
  that again. On `peak` it was 7.19 µs a token against 7.20. But resident memory went from 106 to 222 KiB for each open stream, in pools and their tables. `--cache-pages` bounds it.
  Tables that grew as the cache filled also failed `overload-3x`'s test of flat memory, so a worker now allocates them at its start: 21 MB for a default pool.
- **Writes.** A stream can go to the worker that has its prefix, or to the one that its HTTP/2 connection's other streams are on, which lets their tokens share a write. It cannot have both.
  The cache wins for long prompts, and while prefill is short. At the limit of `peak` that costs a fifth more CPU than the first version, 6.1 µs a token against 5.0. At load 1.0 it costs nothing.
