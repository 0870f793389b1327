# Long prompts in full pools

**The problem.** Shares were counted at each worker, and one long sequence is over an equal share of its pool. So it [was refused](bugs/a-long-prompt-among-short-ones.md), or [stayed paused](bugs/a-share-of-all-the-pools.md), however little its tenant had elsewhere.

**The rule.** Tenants are compared by what they have of all the pools (`policy/src/decode/claims.rs`). With each reservation, a gateway says how many tokens the tenant's other requests have, and how large its decodes' pools are.
A tenant within an equal share takes pages from one that is over it, or from one that crowds this pool and has a quarter more in all. The earlier attempt lacked that order, and made long streams immune.

A gateway counts only its own requests. So a worker also takes a tenant with several streams there to have as much in every pool. One with a single stream in each pool, spread over many gateways, is still undercounted. Prefill's pages are still shared pool by pool.

**A second rule, which lost** (fd57837). Short of overload, a request waited 1.8 s for pages, and not 0.6 s. It was then admitted if streams would reach their `max_tokens` within 2 s and leave it room.
It was for [refusals after an overload](bugs/a-throttle-that-kept-itself-going.md), and `full-pools` kept F3 with it on seeds 726888 to 726890, on a machine too busy for timings.
But up to 8 admitted requests of a run failed, streams paused for up to 8 s, and two tests of T1 failed. So that bug is [open](../docs/known-issues.md).
In a run of seed 726888 with neither rule, the overload's retrying clients held about 89% of the pages from 10 to 14 s after the last fault. All 16 late refusals were of 118 to 195 pages, in pools of 500.

**The cost.** One run of each.

    baton sim --pages 3000 --load L --duration 120 --warmup 20 --drain 5 --seed 901

| Good, % (of long prompts), and streams preempted | Load 0.2 | 0.3 | 0.4 | 1.0 |
|---|---|---|---|---|
| Before | 99.8 (75), 4 | 89.4 (7), 96 | 73.5 (0), 264 | 34.1 (0), 984 |
| The rule, as first written | 99.8 (80), 20 | 84.6 (24), 1,294 | 64.1 (9), 3,489 | 26.7 (0), 5,424 |
| … with no room saved while a claim waits for prompts: kept | | 85.4 (30), 1,318 | 66.4 (11), 3,041 | |
| … with the victim nearest in length, for the shortest: kept | | 85.7 (24), 843 | 65.9 (9), 2,225 | |
| … with a quarter more demanded of nearly every victim | | 85.1 (24), 1,508 | 64.8 (9), 2,828 | |
| … with tenants of over two shares first | | 84.0 (24), 1,064 | 64.5 (9), 2,376 | |
| … with the second rule | 99.6 (70), 31 | 67.2 (17), 3,800 | 62.2 (9), 3,315 | 26.4 (0), 6,133 |
| **With both that were kept** | 99.8 (80), 20 | 85.1 (26), 987 | 65.7 (9), 2,220 | 25.6 (0), 4,683 |

So where many tenants overload small pools, the promise costs several points of good requests, and many more streams move. The longest pause rose from 0.5 s to 3 s. Longer prompts take the place of several short ones, but how much of the cost is that was not traced.

## Refusals after the overload, traced

`tools/check/run full-pools` takes every refusal for needless from 10 s after it lowers the rate of new clients. In its history for seed 907146, all six late refusals were of one tenant, the busiest, and of 142 to 187 pages.
The overload's clients were still sending about ten long prompts a second. In those two seconds each of the four pools had at most 124 of its 500 pages free. In later runs the pools stayed about as full for up to 19 s.
So the overload had not ended, and those requests did not fit. But each was refused after 0.6 s, and room often came a second later.

**The rule.** A request that needs over a tenth of a pool now waits up to 1.8 s for room, unless its gateway has refused over 30% of the last second's requests. A longer wait in the overload itself [made things worse](bugs/a-throttle-that-kept-itself-going.md).
It admits nothing early, as the second rule above did. With the default pools it affects only prompts of over 400,000 tokens. Its cost to goodput in small pools was not measured.

| Late refusals, with 500 pages, by seed | 907146 | 126977 | 726888 | 4711 | 6102 | 6104 |
|---|---|---|---|---|---|---|
| Before | 25 | 4 | 5 | 5 | not run | not run |
| After | 20 | 0 | 0 | 0 | 3 | 20 |

Seeds 6101, 6103 and 6105 have 900 pages, and had none. All of these runs but 6105 were void, and the first row more so, so the comparison is weak. Void runs of the first row also had late cancels, and two of the second had pauses of 0.5 to 0.8 s.
**F3 is still broken as that check judges it.** We believe that no admission rule can keep it while the old clients ask for more pages than there are. The check was not changed. It judges T1 only in scenarios with a hog, and this one has none.
