# An eighth of the target, with a stable grid

**The run missed its goals, and [a bug in the export of traces](bugs/a-gateway-that-exported-traces-crashed.md) crashed ten gateways in it.** The upgrade moved only the streams that it had to, and kept its hits.
No token was wrong, missing or repeated, of 1.5 billion. The crash is mended, but nothing has run at this size since, so we do not know what goodput would have been without it.

## What only more machines can answer

This was written before the run. [The last runs at size](the-target-on-one-worker.md) missed in an upgrade, after a lost zone, and at gateways whose machines stalled. The mends have been tried only in the simulator, which has no CPU and no stalls, and on one machine, which cannot carry a large grid with its load.

1. **Is every minute of an upgrade 99% good, for chat and for agents, if it is done as the manual says?** Hits should fall by two points at most, and at most 1.2 times the streams of the draining workers should move. Earlier upgrades stopped a whole host before they started it again.
2. **Is the peak 99% good once clients can leave a gateway that stalls?** They used to share its machine, and stall with it.
3. **Is chat 99% good within 60 s of a zone's loss that follows an upgrade, and does every stream resume?** 360 of 15,748 resumes failed in the last eighth.
4. **Where does the first token's time go over real links?** It took 128 ms, its limit is 42, and about 40 ms were in no traced stage or in a commit's.

An eighth is the least that has a large grid and two shards.

## The method

| | |
|---|---|
| The model | The mock, with `--sampled`, pages of 128 bytes and 1,500,000 host pages |
| Load | 5,000 requests a second of `peak` for four models, 26 copies of `claude-code-262k` (377 a second), and 150 of batch work |
| Workers | 139 + 536 in three zones, on 27 machines of 4 cores |
| Gateways | 15, each on a machine of 4 cores |
| The ID table | Two shards of five replicas, each on a machine of 3 cores, with `--memory 2560MiB` |
| Clients | 15 machines of 4 cores, in no zone. Each calls those of its six gateways, two in each zone, that pass `/health/zone` |
| Machines | 70 with etcd's three, and 264 virtual cores. None is picked |

    python3 full-size fleet.toml run HOST bad-day --seed SEED --start-at T
    python3 full-size fleet.toml report bad-day
    python3 full-size fleet.toml times 240 360

It is [one run](../tools/scale/README.md) with no break in the load, so that each part begins with the caches that the last one left.

| Seconds | What happens |
|---|---|
| 0 to 240 | Agents' caches fill |
| 240 to 360 | The peak is scored, and `times` says where its time went |
| 360 to 420 | Each shard's replicas restart, one at a time |
| 420 to 720 | Workers are replaced at an even pace, 2.25 a second. Each new one passes `/health` before the old one gets SIGTERM, and a host has at most four more than its 25 |
| 720 to 780 | Gateways are replaced likewise. The old ones finish their streams |
| 840 to 960 | A zone is cut off at 841 s, and killed at 845 s: a third of the workers and gateways, an etcd, and two replicas of each shard |

The upgrade is to the same build, so it shows what restarts cost, and nothing of a mixed fleet. A stream that pauses or breaks counts in the second when it did, and any other miss when it was due, so a fault can spoil the row before it a little.
A draining worker's streams are counted at its signal, and at their most while it drains, since it may serve on. Gateways count the streams that move, for whatever cause.

Three things differ from the earlier eighths besides the build, so no difference in the figures is the build's alone: the clients' own machines, which add a link to every timing; an upgrade that is slower, and in the manual's order; and a lost zone whose gateways fall silent, where they used to be killed.

## The results

These are the first run's, which crashes spoiled. [The second](#the-second-run) had none.

It had seed 9911, and was of f3e740fe in the `quick` build. The machines were not picked, and vary in speed: a fixed piece of work took 0.9 to 2.2 ms on the gateways', and three of the workers' lost half of the peak to their hypervisor.
Tunnels that use their cores joined them, with round trips of 2 ms or more. 10% of the seconds were void, so no promise about time is proven.

| The goal | Measured | |
|---|---|---|
| The peak is 99% good | Chat 99.53%, agents **98.83%** | Missed |
| So is every minute of the upgrade | Chat in three minutes of seven, and agents in one | Missed |
| Hits fall by two points at most | Agents' were 90.1% at the peak, 91.9% before the workers' turn, and 90.4% at worst. Chat's were 47.4%, 49.4% and 47.4% | Met |
| At most 1.2 times the draining workers' streams move | 53,744 moved, for any cause, and those workers had 51,754 at their signals: 1.04 | Met |
| Chat is 99% good within 60 s of a zone's loss | Never. Its best ten seconds were 97.2% | Missed |

| Seconds | | Gateways that crashed, at second | Gateways left | Chat good, % | Agents good, % | Agents' hits, % | `busy` | Longest pause, s |
|---|---|---|---|---|---|---|---|---|
| 0 to 240 | Caches fill | 122, 213 | 13 | 99.63 | 97.51 | 78.1 | 965 | 1.3 |
| 240 to 300 | The peak | | 13 | 99.81 | 99.47 | 89.3 | 0 | 1.4 |
| 300 to 360 | | 329 | 12 | 99.26 | **98.20** | 90.9 | 318 | 1.6 |
| 360 to 420 | Replicas | 393 | 11 | **97.87** | **96.23** | 91.9 | 2,081 | 2.0 |
| 420 to 480 | Workers | | 11 | **98.61** | **96.15** | 90.9 | 4,753 | 1.6 |
| 480 to 540 | | | 11 | **98.17** | **95.84** | 92.2 | 5,971 | 2.8 |
| 540 to 600 | | | 11 | **98.43** | **96.02** | 90.4 | 4,793 | 1.0 |
| 600 to 660 | | | 11 | 99.28 | **98.31** | 91.7 | 1,793 | 1.1 |
| 660 to 720 | | | 11 | 99.53 | **98.47** | 91.0 | 1,534 | 0.8 |
| 720 to 780 | Gateways, the dead too | | 15 | 100.00 | 99.54 | 91.7 | 111 | 0.3 |
| 780 to 840 | The last drains | 785 | 14 | 99.71 | 99.30 | 92.1 | 60 | 1.0 |
| 840 to 850 | A zone is lost | | 9 | 28.0 | 4.3 | 91.2 | 16,989 | 20 |
| 850 to 880, by tens | | | 9 | 93.0; 97.2; 94.2 | 39.0; 85.7; 83.3 | 68 to 74 | 6,199 | 3.8 |
| 880 to 930, likewise | | 885, 907, 911, 929 | 5 | 18 to 82 | 15 to 71 | 78 to 87 | 69,571 | 20 |
| 930 to 960 | | 940 | 4 | **0** | **0** | | 139,711 | 24 |

Nothing restarted a gateway that crashed, until its turn in the upgrade. The zone had neither shard's leader, so its loss needed no election.
Over the whole run, 266 of chat's 55,922 cancels and deadlines were late in seconds that were not void, and 390 of its 31,235 cancels got 503.

## What failed

**76,263 streams resumed, and none ended with an error.** 19,029 of those were the lost zone's, and nearly all others a crashed gateway's. No ID had a second text.

| Requests | How they ended | The cause |
|---|---|---|
| 18 | Begun, and counted as failed when the run stopped | All were at one of the last four gateways, whose tokens waited 7 s. It was still sending tokens |
| 1,393 | No token when the run stopped | Retries that were sent to that gateway in the last three seconds |
| 25,537, and 1,117 of batch work | `busy`, after an earlier try had got `unavailable` | After 884 s, when too few gateways were left. A third said "The ID table is busy" |
| 11 | The same | In the 43 s after the zone's loss |
| 2 | The same | Agents' prompts of 246,000 and 165,000 tokens, at 0 and 141 s, whose first token did not come in time |

## Why requests missed

| When | Misses | Share | The cause |
|---|---|---|---|
| The peak | 3,307 | 52% | Their gateway crashed. Nearly all resumed, but after a pause of over 500 ms. They are also 52% of agents' misses |
| | | 34% | Other pauses. They came at several gateways at once, so we believe that workers' machines stalled. Not traced |
| | | 9% | `busy`, nearly all from two gateways as they took over the crashed one's streams |
| Replicas' and workers' turns | 27,852 | 74% | `busy`. 95% of the upgrade's came from a gateway whose tokens were queueing, and 65% from one gateway. See below |
| | | 14% | Their gateway crashed |
| | | 6% | Other pauses. Over a third were at two gateways that took over the crashed one's streams |
| | | 4% | A late first token after refused connections. The generator tries dead addresses too, which we take to mean that none of its six passed its check |
| 20 to 44 s after the zone's loss | 5,521 | 51% | `busy`, three quarters of it from gateways whose tokens were queueing |
| | | 44% | Slow tokens. Steps took 46 ms of their 50, since lost caches gave passes 36 to 39% of the workers' time |

**The upgrade's misses were the gateways', and not the workers'.** Passes took 11 to 13% of the workers' time, as at the peak, and steps were 2 ms shorter.
But three of the four dead gateways were among the same clients' six. When two more of those six stepped aside, all of those clients called the last one.
From 420 to 430 s it got 1,070 requests a second, where an even share of 15 is 370. Its tokens waited 234 ms, so it shed 3,969 requests, and then stepped aside itself. It shed thousands twice more in the next three minutes.

**So gateways did take turns to leave.** From 360 to 720 s they stepped aside 75 times, 2.2 of the 11 were out on average, and up to five at once. [The rule](a-gateway-that-stalls.md) means to let a third leave at most.
It also compares a gateway with all its peers, though its load may go to only a few. And we believe that load alone made some leave: the one that left most often lost only 1 to 4% to its hypervisor. With 12 or 13 gateways, at the peak, they left nine times.

**Overloaded gateways collapsed.** In the last 18 s, four had all the load. Their tokens waited 7 to 14 s, and they sent 65,000 to 189,000 tokens a second each, where they had sent 149,000 to 218,000 just before.
They shed nearly all that was new, but had taken over the streams of the dead, which are never shed. No request was good.

**The old gateways had not ended when the zone was lost**, nor 200 to 247 s after their signals, since a few long answers went on. With about ten streams, each still kept 230 links, and took a tenth of a core beside its successor.

## Where the time goes

Of the peak, from 240 to 360 s. [An earlier table](where-the-time-goes.md#the-table) says how each limit and share is counted. Stages are from the traces of 6,009 chat requests and 428 of agents'. A slower machine's percentage is what its hypervisor took.

| **How long it took** | Measured | The limit | Times the limit | [The whole target's](the-target-on-one-worker.md#where-the-time-goes) |
|---|---|---|---|---|
| A step | 32.0 ms | 26.3 ms | 1.22 | 1.23 |
| A chat request, mean | 9.61 s | 7.94 s | 1.21 | 1.22 |
| An agent's request, mean | 12.5 s | 11.0 s | 1.14 | 1.24 |
| Chat's first token, typical | 121 ms | 42 ms | 2.9 | 3.0 |
| An agent's first token, typical | 305 ms | 136 ms | 2.2 | 3.1 |
| Baton's CPU: gateways 12.9 cores, workers 25.6, NICs 2.2, the table 4.8 | 27 µs a token | about 4.4 cores | 10 | 11 |
| **Each phase, by machine** | **Half** | **90%** | **The last** | **Why the last were last** |
| A machine's 25 workers serve, s after their start | 3.5 | 4.6 | 5.6 | A slower machine: 48% at the peak |
| A gateway serves, likewise | 2.0 | 2.2 | 2.2 | There is no tail |
| The last token, s after the last request | | | | Not measured: open streams were stopped after 15 s |
| Chat: parsing, mean ms | 0.22 | 2.7 | 3.9 | More work: it took over a crashed gateway's streams |
| … choosing a route | 3.0 | 5.9 | 6.3 | The other gateway that did |
| … reserving pages | 7.2 | 18 | 27 | A slower machine: 49% |
| … the queue and the pass | 31 | 43 | 54 | A slower machine: 60% |
| … the transfer and the first step | 57 | 78 | 95 | The machine that reserved slowest |
| … each later token | 31.7 | 33.3 | 34.9 | Not traced |
| Agents: the queue and the passes | 275 | 687 | 755 | A slower machine: 60% |
| A token waits for its commit, ms | 27 | 29 | 32 | A slower machine: 19% |
| Chat that was not good, % of each machine's clients' | 0.21 | 1.04 | 1.07 | A fault: they called the gateway that crashed |
| Agents, likewise | 0.64 | 2.5 | 2.9 | The same |
| In the upgrade, a replica serves, s after its start | 10 | 19 | 19 | Not traced. Its snapshot has about 1 GB |
| … a worker serves | 0.5 | 0.9 | 3.7 | A slower machine: 38% |
| … a worker ends, s after its signal | 22 | 24 | 27 | Not traced. The copy of a cache may take 20 s |
| **Single requests, ms** | **Chat: typical** | **Chat: slowest 1%** | **Agents: typical** | **Agents: slowest 1%** |
| Parsing | 0.1 | 4.0 | 5.4 | 77 |
| Choosing a route | 0.8 | 82 | 18 | 362 |
| Reserving pages | 5.7 | 49 | 7.6 | 51 |
| The queue and the passes | 20 | 145 | 111 | 3,046 |
| The transfer and the first step | 54 | 140 | 55 | 480 |
| The first token's wait for a batch | 1.8 | 32 | 1.8 | 31 |
| … its commit, without the replication | 8.2 | 49 | 8.1 | 38 |
| … the replication | 4.9 | 40 | 4.8 | 42 |
| … its write | 1.1 | 9.3 | 1.1 | 8.9 |
| The first token, as the gateway writes it | 111 | 305 | 277 | 3,176 |
| … and at the client. Agents' slowest is of the median machine | 121 | 309 | 305 | 3,441 |
| The whole request | 6,559 | 53,428 | 6,864 | 71,443 |
| **The cores, %: the mean of the 90% least busy machines (and the busiest)** | **Workers** | **The 12 gateways that lived** | **The table's leaders** | **Its followers** |
| Computing: Baton's own code | 19 (14) | 20 (22) | 12 (10) | 7 (8) |
| Sending: Baton in the kernel | 7 (9) | 6 (6) | 11 (11) | 7 (8) |
| Sending: the tunnel and interrupts | 17 (1) | 28 (27) | 28 (23) | 10 (11) |
| This sampling | 1 (2) | 0 | 0 | 0 |
| On disk | 0 | 0 | 4 (4) | 4 (5) |
| Waiting for the hypervisor | 7 (60) | 6 (8) | 8 (25) | 6 (9) |
| Idle, waiting for a message or the model's timer | 49 (15) | 41 (36) | 35 (26) | 67 (59) |
| A node's main thread runs, % of the time | 4 (3) | 41 (45) | 49 (45) | 26 (28) |
| … or is ready, and waits for a core | 3 (13) | 17 (21) | 17 (20) | 2 (2) |
| TCP segments sent a second, with the tunnel's | 33,000 | 81,000 | 64,000 | 4,600 |

The model ran passes for 14% of the workers' time and steps for 75%. The clients' machines were 58% idle, and the worst lost 57% to its hypervisor.

## What stands in the way of twice the limit

Steps and whole requests are within it. First tokens and the CPU are not.

1. **Chat's first token would have to take 84 ms, and takes 121.** These are means over the requests with typical first tokens, so they add up.

   | | ms | What it is made of |
   |---|---|---|
   | The transfer and the first step | 58.5 | Four crossings of a link, the rest of the step under way, and a step. At 32 ms a step, the last two should be 48 ms, where the limit counts 26 |
   | The queue and the pass | 24.0 | The limit counts 6 ms, and a round trip |
   | The batch, commit, replication and write | 19.8 | Two round trips, and a sync of 2 to 3 ms. Later tokens wait 27 ms |
   | Outside the gateway | 10 | The client's link and the sockets, and 1.2 ms of its generator. This is a difference of medians |
   | Parsing, the route, and reserving | 9.1 | One round trip, which the limit counts as 2 ms |

   So the largest part is that a decode makes the first token, in a step that is shared with its streams. Even with no time for commits, the first token would miss 84 ms.
   Round trips are also slow under load: reserving is one, and takes 7 ms, not 2. We did not measure how much of that is the tunnel, a nap, or a wait for a core.
2. **An agent's would have to take 272 ms, and takes 305.** Passes are 126 ms of a typical one, the transfer and first step 76, and choosing the route 36, which is where it asks the directory.
3. **The CPU is ten times its floor.** Workers have 56% of it. [A build with a profile](releases-built-with-a-profile.md) has not run at this size.
4. **Goodput needs gateways to spare.** One of these machines carried about 200,000 tokens a second before its tokens queued, and the load is 1.7 million. So nine gateways, or two zones' ten, have next to no room.
   Two zones' workers have none either, until caches are warm again: steps took 46 ms. [The third eighth](the-target-on-one-worker.md#the-third-eighth) recovered in 11 s, with ten gateways on calm machines.

## Wrong guesses

- We first took the gateways that served nothing for ones that had stepped aside. They had been dead for minutes.
- We took tracing 1% of the requests to be harmless. The crash needs a traced request to arrive just as the main thread stalls, which came about once in 20 minutes for each gateway, and more often under load.

## The second run

The first left one question that only these machines could answer: with no crash, are the peak and the upgrade 99% good, and does chat recover from a zone's loss within 60 s? **The answer was no.**

It had the same method, with seed 9921, at 7470a4ca, on new machines that were not picked. They were noisier: 16% of the seconds were void, and one gateway's machine lost about 60% to its hypervisor, and another's about 40%.
No node crashed, and none of 1.59 billion tokens was wrong. 48,395 streams resumed, none failed, and no ID had a second text.

| The goal | Measured | |
|---|---|---|
| The peak is 99% good | Chat 99.66%, agents **98.92%** | Missed |
| So is every minute of the upgrade | Chat in six minutes of seven, and agents in three | Missed |
| Hits fall by two points at most | Agents' were 90.3% at the peak, 91.8% before the workers' turn, and 90.3% at worst. Chat's were 49.0%, 49.9% and 47.1% | Met, from the peak's. Chat's fell 2.8 from the minute before |
| At most 1.2 times the draining workers' streams move | 66,081 moved, for any cause, and those workers had 54,731 at their signals: **1.21**. Less the peak's 30 moves a second, it is 1.01 | Missed, as the first run counted it |
| Chat is 99% good within 60 s of a zone's loss | Never. Its best ten seconds were the last, at 97.9% | Missed |

| Seconds | | Chat good, % | Agents good, % | Agents' hits, % | `busy` | Longest pause, s | Void, % |
|---|---|---|---|---|---|---|---|
| 0 to 240 | Caches fill | 98.65 | 96.92 | 78.4 | 1,336 | 23 | 14 |
| 240 to 300 | The peak | 99.94 | 99.95 | 89.8 | 5 | 0.6 | 16 |
| 300 to 360 | | 99.37 | **97.90** | 90.8 | 623 | 1.9 | 20 |
| 360 to 420 | Replicas | 99.98 | 99.81 | 91.8 | 43 | 0.6 | 14 |
| 420 to 480 | Workers | 99.79 | **98.80** | 90.6 | 414 | 1.0 | 13 |
| 480 to 540 | | 99.91 | 99.53 | 92.5 | 218 | 0.7 | 13 |
| 540 to 600 | | 99.95 | 99.74 | 90.7 | 48 | 0.7 | 9 |
| 600 to 660 | | 99.65 | **98.01** | 91.6 | 898 | 2.0 | 19 |
| 660 to 720 | | 99.69 | **98.73** | 90.3 | 751 | 2.1 | 19 |
| 720 to 780 | Gateways | **94.98** | **89.65** | 91.2 | 2,899 | 14 | 29 |
| 780 to 840 | The last drains | 99.75 | **95.80** | 91.6 | 1,250 | 0.9 | 20 |
| 840 to 850 | A zone is lost | 32.7 | 3.4 | 91.1 | 17,241 | 21 | 31 |
| 850 to 900, by tens | | 90.1; 86.5; 93.0; 96.5; 86.6 | 32; 64; 77; 86; 77 | 69 to 82 | 12,312 | 1.5 | 16 to 27 |
| 900 to 960, likewise | | 91.7; 93.3; 96.0; 96.9; 91.0; 97.9 | 83; 84; 91; 95; 89; 97 | 85 to 89 | 9,222 | 1.5 | 2 to 20 |

- 253 requests with no token yet got `busy`, after an earlier try had broken or got `unavailable`. 213 of them were due in the 20 s of the zone's loss.
- In seconds that were not void, 13 of 57,947 cancels and deadlines ended their streams late, and nine cancels got a late reply. One of chat's `busy` and six of agents' were late. 358 of chat's 31,640 cancels got 503.
- The pause of 23 s was at a generator whose machine stalled. It broke off every try, since its health checks failed. That of 21 s was a lost stream with a prompt of 259,000 tokens.
- The zone had neither shard's leader, once more.
- One worker of the 675 was never stopped, and served beside its successor. `await_health` in `nodes.py` lists the new one's threads and then reads their files, and one had ended in between. That race is not mended.

### Why it missed

Each miss is put down to the first of these that held in the 6 s around it: its gateway's machine lost over 30% to the hypervisor; that gateway's tokens waited over 30 ms; its client's machine lost over 40%. So these are coincidences, and not proofs.

| Seconds | Misses | Its gateway's machine, % | Its gateway's queue | Its client's machine | None of them |
|---|---|---|---|---|---|
| The peak | 2,464 | 62 | 1 | 6 | 31 |
| The workers' turn | 4,165 | 28 | 31 | 5 | 35 |
| … its `busy` alone | 2,298 | 36 | 55 | | 9 |
| The gateways' turn | 16,752 | 40 | 19 | 38 | 3 |
| The last drains | 1,445 | 63 | 22 | 4 | 10 |
| 10 to 120 s after the zone's loss | 47,576 | 43 | 32 | 1 | 24 |

The last column is mostly pauses and slow tokens. Two or three of the workers' machines lost 27 to 50% in the peak and the workers' turn, but we did not trace these to them.

**At the peak, gateways came back while their machines still stalled.** The two worst were out for 92% and 69% of it, and still had 58% of the misses. Without theirs, agents would have been 99.7% good.
The worst came back at 280, 305, 346 and 348 s, the last time for 6 s. Over the peak its machine lost 64%. [The rule](a-gateway-that-stalls.md) returns a gateway 15 s after its last stall, with its whole share of the load at once.
We believe that one with no load seldom sees a stall. Agents suffer most: at those two gateways they had more `busy` than chat, with a thirteenth of its requests. We did not find which limit refused them, since several give the same message.

**The `busy` of the workers' turn came from gateways too**, and was an eighth of the first run's. 3.5 of the 15 were out on average, and up to six. Two on calm machines took their clients, and gave 55% of it.
From 714 to 720 s, with six out, one of those two got 670 requests a second, and its tokens waited 80 ms. They stepped aside in turn, for 37% and 28% of the time, though they lost only 5 to 7% to the hypervisor. So gateways take turns with none dead, too.

**The gateways' minute does not show what their upgrade costs**, since it was also the noisiest. Two generators' machines lost about 70% for seconds, failed their health checks of gateways, and broke off thousands of streams.
The two gateways with the most misses had most of them in their old processes, which were replaced only at 768 and 772 s. The worst was out for only 13 s and 1 s at a time from 734 to 760 s. A spell lasts 15 s, so it must have found too few calm peers, and then had to stay for 5 s.
The same minute of the first run was 100% good for chat.

**After the zone's loss, no gateway could be spared.** Ten had 420 to 610 requests a second each, and five of their machines lost 15 to 36%. One of those had 40% of the misses. Its tokens waited about 140 ms, and it was out for only a tenth of the time.
Workers had little room either. Steps took 45 ms of their 50, and 43 ms in the second minute, when passes still took 24% of the workers' time. Slow tokens were 31% of the misses.

**Roles did not settle after it.** From 880 to 960 s each gateway counted 137 to 304 changes of role, and in the whole peak 1 to 12. From 860 s, 680 streams migrated a second, against the peak's 30.
We did not trace whether those changes caused the moves, or what either cost. The simulator, which has no stalls, could show whether roles do this by themselves.

### Where its time went

Of the peak, counted [as for the first run](#where-the-time-goes), from the traces of 5,822 chat requests and 479 of agents'.

| **How long it took** | Measured | The limit | Times the limit | The first run's |
|---|---|---|---|---|
| A step | 31.2 ms | 26.3 ms | 1.19 | 1.22 |
| A chat request, mean | 9.33 s | 7.87 s | 1.19 | 1.21 |
| An agent's request, mean | 12.4 s | 11.0 s | 1.12 | 1.14 |
| Chat's first token, typical | 109 ms | 42 ms | 2.6 | 2.9 |
| An agent's first token, typical | 283 ms | 136 ms | 2.1 | 2.2 |
| Baton's CPU: gateways 13.8 cores, workers 24.7, NICs 2.1, the table 5.3 | 28 µs a token | about 4.4 cores | 10 | 10 |
| **Each phase, by machine** | **Half** | **90%** | **The last** | **Why the last were last** |
| A machine's 25 workers serve, s after their start | 3.9 | 4.6 | 4.6 | There is no tail |
| Chat: choosing a route, mean ms | 2.4 | 7.1 | 19 | A slower machine: 64% |
| … reserving pages | 8.1 | 12 | 17 | A slower machine: 44% |
| … the queue and the pass | 30 | 40 | 43 | A slower machine: 45% |
| … the transfer and the first step | 56 | 62 | 76 | The machine that reserved slowest |
| … each later token | 31.2 | 31.9 | 34.4 | The same |
| A token waits for its commit, ms | 20 | 36 | 82 | The machine that routed slowest |
| Chat that was not good, % of each machine's clients' | 0.18 | 0.75 | 0.92 | They called the gateway on that machine |
| In the upgrade, a worker ends, s after its signal | 23 | 24 | 29 | Not traced |
| **Single requests, ms** | **Chat: typical** | **Chat: slowest 1%** | **Agents: typical** | **Agents: slowest 1%** |
| Parsing | 0.1 | 3.0 | 4.9 | 36 |
| Choosing a route | 0.8 | 42 | 18 | 777 |
| Reserving pages | 5.6 | 52 | 6.7 | 53 |
| The queue and the passes | 18 | 153 | 101 | 3,749 |
| The transfer and the first step | 53 | 135 | 57 | 372 |
| The first token's wait for a batch | 1.6 | 8.0 | 1.9 | 7.5 |
| … its commit, without the replication | 6.4 | 41 | 6.1 | 35 |
| … the replication | 3.3 | 9.0 | 3.2 | 10 |
| … its write | 0.9 | 11 | 0.9 | 8.6 |
| The first token, as the gateway writes it | 99 | 306 | 254 | 3,883 |
| … and at the client. Agents' slowest is of the median machine | 109 | 422 | 283 | 3,391 |
| **The cores, %: the mean of the 90% least busy machines (and the busiest)** | **Workers** | **Gateways** | **The table's leaders** | **Its followers** |
| Computing: Baton's own code | 18 (18) | 19 (5) | 11 (11) | 8 (9) |
| Sending: Baton in the kernel | 6 (9) | 5 (4) | 11 (11) | 8 (9) |
| Sending: the tunnel and interrupts | 17 (5) | 26 (6) | 31 (31) | 11 (14) |
| On disk | 0 | 0 | 4 (4) | 4 (5) |
| Waiting for the hypervisor | 6 (45) | 8 (64) | 2 (3) | 4 (7) |
| Idle, waiting for a message or the model's timer | 52 (21) | 42 (21) | 39 (37) | 64 (55) |

### What still stands in the way

1. **Of twice the limit, [the same things](#what-stands-in-the-way-of-twice-the-limit).** Of chat's typical 109 ms, the transfer and first step are 57, the queue and pass 20, the commit's four stages 14, parsing, the route and reserving 8, and the rest 10. The leaders' machines were calmer than in the first run, which may be why commits were quicker.
2. **Of 99% with no fault, the way gateways leave and return.** We would try a return that admits load by degrees, and a spell that grows each time a gateway stalls again. Neither was built. Clients that call all 15 would also spread a leaver's load.
3. **Of recovering from a zone's loss, room.** Ten of these gateways cannot carry the load while some of them stall, and two zones' workers are near the limit of a step for two minutes. No run has had gateways to spare, so we do not know whether more would be enough.
