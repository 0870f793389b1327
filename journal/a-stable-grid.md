# A stable grid, and a stage that the worker holds

## The problem

[At full size](the-target-on-one-worker.md) an upgrade moved several times the streams that it had to. Rows were runs of the list, so each change shifted them. And each gateway counted
"the first *k* decode" along its own rows, so each shift put some full worker past a line.

## Rows

| Option | |
|---|---|
| Runs of the list | Exactly even, but a change moves a worker at the end of every row |
| A worker's hash as a place on the ring of gateways | Not built. No worker moves another, but a gateway's going still shifts a quarter of all links |
| **Each worker ranks the gateways, and has its first two** | No node's going takes a worker from another gateway. Shares are uneven, so a gateway with too few in a column adds those that rank it highest |

| Gateways, and decodes | A gateway's decodes | Gateways for each decode |
|---|---|---|
| 15, and 378 | 37 to 61 | 2.01 |
| 120, and 3,000 | 48 to 73 | 2.33, from 2 |
| 200, and 8,000 | 96 to 127 | 2.67, from 3 |

So at full size a step has a sixth more frames. A drawing hashes every pair of worker and gateway, which is about 10 ms for the last row, and at most once a second.
Columns are still runs. A node that changes its column keeps its gateways and its streams, and a hash would make columns differ in load by an eighth.

## Stages

A gateway that moves the line tells the worker, which tells all its gateways, and each that calls later. Those that decode stand first in every order, and *k* is counted, not remembered.

| Who decides | |
|---|---|
| One gateway for each worker | Not built. It may be idle, cut off, or of 0.2.0 |
| A vote at the worker | Not built. An idle gateway sees no queue, and would block every release |
| **Any gateway, from where the workers stand** | Two could take turns at moving streams. So each leaves another's move alone for a while, and an idle one gives no slack |

A gateway that can reach only one stage uses a worker for the other, and does not tell it. Otherwise each gateway that started would change roles for all.
A worker of 0.2.0 ignores the call, and each gateway then keeps its own idea of that worker's stage.

## What it gained

Each of 300 simulated workers is replaced within 20 s, by one that starts a second before it drains. They are 12 + 288 with 8 gateways and three zones, under `peak` at 2,400 a second, so streams are packed.
That is one run each, with seed 9101, and nine times as fast as a real upgrade.

| | Moved from draining workers | From others | Good, % | First token's p99, ms |
|---|---|---|---|---|
| before | 15,723 | 81,966 | 100 | 143 |
| the hash, and held stages | 8,033 | 7,131 | 100 | 459 |
| … and newcomers are released as often as the rest | 18,760 | 1,480 | 99.42 | 141 |
| **… and a draining worker's streams count as load** | 16,487 | 1,167 | 100 | 133 |

We had not thought of the second row's trouble. Every new worker began as a decode, so the upgrade undid the line, prompts queued, and all was packed again.
In the third the fleet stays packed, and a draining worker's streams came to workers that were full.

| With no upgrade, seed 9201 | Good before, % | After |
|---|---|---|
| `peak` at 2,850 a second on 24 + 96, 6 gateways, 32 s | 100 | 100, with the same streams on each decode |
| [The hard shift](roles-in-a-grid.md#the-turn-from-short-prompts-to-long-ones), twice over, at 265 a second on 4 + 16, 2 gateways | 99.74 | 99.64 |

## Spreading streams while prefills idle, which was not kept

After 10 s with no queue, released workers went back to decoding until streams filled 62% of them, or prefills were half busy. One simulated run had chat and agents on 5 + 21 workers, scored from 80 to 130 s.

| | Decoding | First token, median | A gap, median | Streams moved | Cached, % |
|---|---|---|---|---|---|
| as it is | 13 | 79.9 ms | 32.5 ms | 2,942 | 82.5 |
| spread | 13 to 16 | 76.3 ms | 32.1 ms | 3,904 | 82.0 |

Agents' prompts queue for a moment every 15 s or so, and a full mesh packs again at each. The next thing to try is that a large mesh waits out a brief queue, as a grid does. It could not while each gateway drew its own line.
