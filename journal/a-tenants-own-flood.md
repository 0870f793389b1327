# A cancel behind its own tenant's flood

## The problem

The audit's `saturated` [had failed on shared cores](a-gateway-short-of-cores.md), and was a weak test anyway: one Python thread both flooded and timed, so up to 80 timings a run were
excused as its own stalls. The flood now comes from three other processes (9dcffa0). The checker stands still for at most 0.1% of a run, and the flood is about twice as fast.

On quiet cores the gateway passed that as it was. But all the cancels were other tenants'. With the same traffic under the flood's own key, which is now `saturated-own`, 64 timings were
late, by up to 1.7 s. A tenant had two queues, for quiet connections and busy ones, and they alternated turn by turn. A thousand long answers made a round of the busy one take seconds, and a
hang-up of 25 µs waited for a turn of 500.

## What we tried

| `saturated-own`, one run each | Broken | Slowest cancel |
|---|---|---|
| before | 63 | 1.7 s |
| a third lane for long answers, and lanes that share time and not turns; two runs | 483, 352 | 16 s |
| and no long answer is rendered in the other two lanes (8b18026) | 1 | 339 ms |
| and a hang-up is seen in a writer's turn (07d8bfb); two runs | 0, 0 | 116, 64 ms |

A connection in the third lane counts as asleep, so a failure wakes it at once, and it keeps its place. **The first try made things ten times worse.** Each connection still took
about one whole turn in the busy lane, probably when its socket had room again. Then the quiet lane fell behind 10,000 hang-ups a second. Writers' turns answer the flood, so closing
there slows the flood when closing falls behind.

Shorter turns for a longer queue were not built: 1,500 of the smallest pieces already take over 100 ms.

## Every other run

`taskset -c 0-7 tools/audit/run PART`, or on the next eight cores, with no link-time optimization. Figures are for `elastic` roles, and then `fixed`. The parts demand that one thread be 90% busy.

| Checker | Build | Cores | Part | Late, and late in a stall | Slowest cancel, ms | Busy |
|---|---|---|---|---|---|---|
| old | before | shared | `saturated` | **4** and 57; **1** and 80 | 1,027; 807 | **81%; 81%** |
| old | before | shared | `saturated-threads` | 0 and 43; 0 and 32 | 472; 359 | |
| old | before | quiet | `saturated` | 0 and 8; 0 and 7 | 325; 301 | 92%; 92% |
| old | before | quiet | `saturated-threads`, `fixed` | 0 and 4 | 232 | |
| new | before | quiet | `saturated`, `elastic` twice | 0 | 84, 42; 58 | 93%, **89%**; 90% |
| new | before | quiet | `saturated-threads` | 0 | 69; 109 | |
| new | 9011bdf | quiet | `saturated`, `elastic` | 0 | 29 | 91% |
| new | 07d8bfb | quiet | `saturated`, `elastic` twice | 0 | 73, 33; 26 | 90%, 96%; 91% |
| new | 07d8bfb | quiet | `saturated-threads`, `elastic` twice | 0 | 67, 96; 52 | |
| new | before | a busy loop on each | `saturated`, `elastic` | **2** | 375 | **43%** |
| new | 07d8bfb | a busy loop on each | `saturated`, `elastic` | 0 | 178 | **37%** |
| new | d01c3e0 | tests on the other cores | `saturated`, `elastic` | 0 | 76 | 95% |
| new | d01c3e0 | tests on the other cores | `saturated-own`, `elastic` | **12**, while it waited for a core | 408 | 92% |

Over HTTP/1.1 a token cost the gateway 16.7 and 16.2 µs before, and 16.7 and 15.9 after, side by side. In a third pair it was 11.3 and 12.5, and the load generator's cost differed by 7% too.
Over HTTP/2 it was 4.1 and 3.9.

## Two more that it found

- **A gateway stayed behind after its flood.** In the second run with busy loops, a request was refused after 3.7 s of quiet. Only turns moved the average wait. Now a queue that
  stays empty forgets it (d01c3e0).
- **`baton chaos unread-long-replays --seed 1720518380` broke P2**, at 233 ms, as the attack began. With `--duration 8` the slowest took 141 to 169 ms before these changes, and 138 to 211 after.
  Hundreds of replays were each copying 200,000 tokens between two ticks. A tick now takes four million tokens of replays, and after that a tenant that has its share gets `busy` (67b150a).
  That gave 17 to 19 ms in three runs, and 35 ms at full length.

## What is left

The last row: `saturated-own` has little slack, and [we later traced it to the flood's refusals](a-flood-of-refusals.md). Nor do lanes help a cancel on one of a tenant's many busy HTTP/2 connections.
