# A cancel behind its own tenant's refusals

## The problem

`saturated-own` [had passed twice and then failed](a-tenants-own-flood.md), and we did not know which queue was late. So we logged the longest wait in each lane every 250 ms,
and a connection's last ten turns whenever it read or answered a cancel.

**The late cancels that we traced were on a shared HTTP/2 connection, in its tenant's busy lane.** It needed three to five turns there, and waited up to 290 ms for each.
The flood is mostly not long answers: 96% of its requests are refused, about 5,000 a second, each on a new connection. Their replies and closes overflow from the writers' account into that lane.
So did whole answers, which were woken for every batch of tokens. The queue grew whenever the thread waited for a core. It is older than 67b150a and d01c3e0, so we did not bisect those.

## What we did

- A whole answer sleeps from its first tokens to its last (772e0a1).
- A tenant's new HTTP/1.1 connections have a lane of their own, unless they carry a cancel (4e695d7).
- A writer now compares the waits in its own lane, and leaves the writers' account only for half the wait. Without that margin, those that left waited up to 1,357 ms, against 787 for those that stayed. With it, 617 against 723.

| One traced run each | Turns in the tenant's busy lane | Its longest wait in 250 ms: p90, and most |
|---|---|---|
| before | 394,000 | 134, 381 ms |
| with the first two, before cancels skipped the lane | 6,100 | 15, 89 ms |
| with all three, and four busy loops | 3,600 | 27, 74 ms |
| a lane for refusals alone (30d2ca8) | 49,000 | 109, 551 ms |

**The lane for refusals alone failed**, though it would have spared admitted requests the wait. There was still about one busy turn for each request. Probably hyper wakes its own task as it hands over the body,
so the task is queued before the gateway has refused it, and only the close reaches the new lane.

Side by side, a token cost the gateway 19.10 µs before and 19.13 after over HTTP/1.1, and 5.49 and 5.51 over HTTP/2 (`baton bench --duration 30 --warmup 14 --drain 0 --seed 1`).

## Every run

`taskset -c 8-15 tools/audit/run PART`, with no link-time optimization. Builds and tests shared those cores, at a load average of 14 to 67. The loops were on four of the eight.
The part is `saturated-own` and the roles are `elastic`, unless it says otherwise. It demands a thread that is 90% busy.

| Build | Run | Late | Of those, cancels' answers | The latest, ms | Slowest cancel, ms | Busy |
|---|---|---|---|---|---|---|
| before | | **28** | 12 | 1,215 | 1,179 | **79%** |
| before, traced | | **4** | 3 | 866 | 866 | 92% |
| the first two, traced | | 0 | | | 150 | 90% |
| and cancels skip the lane, traced | loops | **8** | 2 | 969 | 221 | **72%** |
| and the margin, traced | loops | **6** | 2 | 491 | 326 | **82%** |
| 30d2ca8, traced | | **2** | 0 | 665 | 157 | **89%** |
| 30d2ca8 | `fixed` | **3** | 2 | 667 | 468 | **86%** |
| 4e695d7 | | **1** | 0 | 349 | 68 | 93% |
| 4e695d7 | | 0 | | | 78 | 90% |
| 4e695d7 | `fixed` | **6** | 0 | 515 | 77 | **72%** |
| 4e695d7 | `fixed` | **6** | 0 | 266 | 75 | **73%** |
| 4e695d7 | loops | **7** | 0 | 753 | 113 | **70%** |
| 4e695d7 | `saturated` | 0 | | | 68 | 93% |
| 4e695d7 | `saturated-threads` | 0 | | | 126 | |

## What is left

**The part still fails when the thread is short of a core.** The gateway was waiting for one during all 20 misses at 4e695d7. Each was the ending of a request, and 16 were a `busy` that came
over 200 ms after its request's cancel or deadline.

No order of turns cures that, since any refusal may be the one that is cancelled. The flood's 1,500 clients rest for 100 ms, so by Little's law they wait 1,500 / rate - 0.1 s.
That is under 200 ms only above 5,000 refusals a second, and each costs about 90 µs. A profile had 44% in the kernel, 12% in `malloc` and `free`, and 10% in one inlined loop that we did not identify.

Not built: hold the refusals of a tenant that is behind for half a second, inside the state machine, where a cancel or a deadline can reach them. That would slow this flood to 2,500 a second.
But a cancel at another gateway must find them too, so each would need a claim.
