# Where the time goes at full size

The whole target ran once, for 600 s, on the release build of 79065967. **The workers ran the fake model**, with `--sampled`, pages of 128 bytes and 1,500,000 host pages each.

**The target was missed: chat was 95.6% good and agents 91.0%, with a fifth of the seconds void.** No token was wrong, missing or repeated, of 7.9 billion, and every page came back.
A request takes 1.3 times its limit and its first token about 3 times. Baton's CPU is about 10 times its floor.

| | |
|---|---|
| Load | 40,000 requests a second of `peak` for four models, 3,000 of `claude-code-262k` and 1,200 of batch work. That made 13.1 million tokens a second |
| Workers | 1,116 + 4,284 in three zones, on 216 machines of 4 cores |
| Gateways | 96, each on a machine of 5 cores with its own clients' load generators |
| The ID table | 16 shards of five replicas, each replica on a machine of 3 cores with its own disk, and with `--memory 2560MiB` |
| Machines | 395 with etcd's three, and 1,590 virtual EPYC cores. Tunnels that use those cores joined them, with round trips of 2 ms or more and no added delay between zones. None was picked or replaced |

    python3 full-size fleet.toml run HOST peak --seed 8503 --start-at TIME --duration 600
    python3 full-size fleet.toml times 400 600

Chat was scored from 120 s, and agents from 400 s. Cores, workers and stages are of 400 to 600 s. Stages come from traces of 1% of requests, and count those that were answered in full.
The agents' run should last 900 s. We cut it, since a run this void can pass at no length.

## The table

| **How long it took** | Measured | The limit | Times the limit | How the limit is counted |
|---|---|---|---|---|
| The job, until chat's last token | 697 s | 682 s | 1.02 | The load fixes the first 600 s. Then the longest answer needs 4,096 steps of 20 ms |
| A step | 34.6 ms | 26.9 ms | 1.29 | Passes took 840 workers. If the other 4,560 shared the streams evenly, the streams' own cost would be 26% of their time, and a step 20 ms / 0.74 |
| A chat request, mean | 10.26 s | 8.05 s | 1.27 | Its first token's limit, and such a step for each later token |
| An agent's request, mean | 15.4 s | 11.9 s | 1.30 | The same |
| Chat's first token, typical | 130 ms | 42 ms | 3.1 | A pass over the 700 tokens that no cache can have (6 ms), one step, and 4.5 round trips: to reserve, prefill and send, and two to commit |
| An agent's first token, typical | 438 ms | 136 ms | 3.2 | The same, with 6,200 new tokens after 97,000 (100 ms) |
| Baton's CPU | 349 cores, or 26.7 µs a token | about 35 cores | 10 | An estimate, [below](#the-floor-of-the-cpu). Gateways took 118, workers 160, their NICs 19 and the table 53 |
| **Each phase, by machine** | **Half** | **90%** | **The last** | **Why the last were last** |
| A machine's 25 workers serve, s after their start | 2.4 | 2.8 | 7.4 | Not traced. That machine later lost 21% of its time to the hypervisor |
| A gateway serves, s after its start | 11.6 | 11.8 | 11.9 | Waiting for others: we founded the table 10 s after the start |
| A gateway's last chat token, s after the last request | 88 | 92 | 97 | More work: one of the longest answers, begun late |
| A worker's last stream ends, likewise | 80 | over 120 | over 120 | More work. We stopped the 698 agents' answers that were still on pace. The trace's longest needs 6 minutes |
| Chat: parsing, mean ms at each gateway | 0.17 | 0.33 | 1.5 | A slower machine: the hypervisor took 34% of its time |
| … reserving pages, at each machine of workers | 12 | 16 | 26 | A slower machine: 46% |
| … the queue and the pass | 34 | 42 | 56 | More work: its workers ran a fifth more passes than the median machine's |
| … the transfer and the first step | 73 | 85 | 106 | More work: half as many passes again, which delay steps |
| … each later token | 34.5 | 35.5 | 36.6 | There is no tail |
| Agents: the queue and the passes | 581 | 892 | 1,774 | A slower machine (40%), and a mean of only about 25 requests |
| … the transfer and the first step | 84 | 102 | 146 | A slower machine: 46% |
| Chat's typical first token, ms at each gateway's clients | 129 | 171 | 1,237 | A slower machine: 53% from 120 s on. Every gateway was offered the same load |
| Chat that was not good, % of each gateway's | 1.3 | 11.7 | 74.7 | The same machine. Over all 96, misses and the hypervisor's share correlate at 0.88 |
| Agents, likewise | 3.4 | 27.8 | 64.0 | The same machine |
| **Single requests, ms** | **Chat: typical** | **Chat: slowest 1%** | **Agents: typical** | **Agents: slowest 1%** |
| Parsing | 0.1 | 2.3 | 4.3 | 21 |
| Reserving pages | 6.7 | 88 | 10 | 89 |
| The queue and the passes | 19 | 180 | 214 | 4,171 |
| The transfer and the first step | 58 | 379 | 77 | 284 |
| The first token, at the gateway | 88 | 565 | 326 | 4,288 |
| … and at the client, after its commit and any retries | 130 | 1,073 | 438 | 4,489 |
| A gap between tokens, at the client | 33 | 96 | 34 | 99 |
| A cancel | 6.4 | 154 | 6.6 | 146 |
| The whole request | 6,958 | 54,239 | 8,416 | 117,090 |
| … and its steps at the limit | 5,375 | 43,937 | 5,751 | 102,037 |
| **The cores, %: the mean of the 90% least busy machines (and the busiest)** | **Workers** | **Gateways** | **The table's leaders** | **Its followers** |
| Computing: Baton's own code | 15 (16) | 18 (13) | 16 (18) | 15 (16) |
| Sending: Baton in the kernel, with its wake-ups and page faults | 6 (9) | 7 (6) | 8 (8) | 6 (7) |
| Sending: the tunnel, interrupts and the kernel's own threads | 17 (10) | 20 (18) | 30 (32) | 19 (15) |
| Load generators, and this sampling | 1 (1) | 13 (15) | 0 | 0 |
| On disk | 0 | 0 | 2.5 (2.3) | 2.5 (2.0) |
| Waiting for the hypervisor | 10 (46) | 7 (34) | 5 (9) | 9 (32) |
| Idle, waiting for a message or the model's timer | 52 (18) | 35 (15) | 35 (28) | 48 (27) |
| A node's main thread runs, % of the time | 2.8 (3.3) | **58** (40) | **61** (67) | 51 (57) |
| … or is ready, and waits for a core | 2.3 (17) | **29** (49) | 18 (20) | 8 (15) |
| The disk is busy, % of the time | 0 | 0 | 17 (17) | 16 (19) |
| … writes, MB/s, and syncs in, ms | | | 28, and 6.4 | 25, and 6.1 |
| TCP segments sent a second, with the tunnel's | 34,000 | 71,000 | 61,000 | 18,000 |
| **The model's time, %** | **Passes** | **Steps** | **Idle** | **How it is spread** |
| The 1,116 started as prefill | 51 | 0 | 49 | A tenth were under 30% busy, a tenth over 73%, and 1% over 96% |
| The 4,284 started as decode | 7 | 69 | 24 | Half were over 99% busy, and a quarter under 47% |

Shares of cores are from `/proc/stat`, each process's `stat` and `schedstat`, and each disk's `stat`, every two seconds. A machine is the busier, the less it is idle. Their speeds differ, and the hypervisor took 174 of the 1,590 cores.
A slower machine's percentage is the time that its hypervisor took. Each reason is what set that machine apart in those samples, and none was tested by a second run. The slowest 1% begins at p99.

## What stands in the way

1. **A gateway's one main thread, which is most of the miss.** It runs or waits for a core 86% of the time, while a third of its machine is idle. So a little stolen time makes tokens wait, and it sheds load.
   A gateway's `busy` answers correlate with its tokens' wait at 0.97. Clients called their own gateway until its health check failed, so nothing moved load from a slow one.

   | Gateways, by their tokens' mean wait | The wait, ms | Stolen, % | Chat good, % | Agents good, % |
   |---|---|---|---|---|
   | The best 24 | 1.3 | 4.6 | 99.5 | 98.3 |
   | The next 24 | 5.3 | 6.6 | 99.1 | 96.6 |
   | The next 38 | 26 | 11 | 94.8 | 89.6 |
   | The worst 10 | 124 | 19 | 80.6 | 65.3 |

   In a profile of one such thread, the kernel had 28%. A third went to single tokens: `memmove` 16%, `Client::append` 7%, `settle` 6% and `poll_actions` 4%. In the smaller run, that `memmove` was called by
   `Answer::deliver` and `poll_actions`. They move a few bytes, so we take it for cache misses. A gateway also reads 3,300 step frames, 4,900 reports of load and 3,100 of the table's replies a second.
2. **The ID table's compaction, and its elections.** With no fault, the 16 shards began 67 new terms in 600 s. At 509 s a follower won one after it had applied nothing for 18 s, as the donor of its leader's snapshot.
   It could answer only once it had caught up, so streams paused for about 6 s even at the calmest gateways. Those 16 s had an eighth of chat's misses. A replica that is behind stands only after the others have failed, and their machines were starved.
3. **Streams are packed while a quarter of decode's time is idle.** That is nearly all of the gap between a request and its limit: 7.7 ms for each token. A gateway decoded the largest model on 48 of its 76 workers, since it packs streams while prompts queue.
   Prompts probably queue because the prefill workers are unevenly busy, though they are half idle on average. That is also the slowest 1% of agents' first tokens. Agents had 85% of their tokens cached, where 94% could be.
4. **A first token waits 40 ms between its gateway and its client**, by the medians. That is its commit and its turn to be written, which were not measured apart.
   `commit_time_seconds` said 29 ms, but it counts from a stream's previous commit, so it cannot read much over one step. That is a bug.
5. **These machines.** Their tunnels and kernels took four fifths as much CPU as Baton did. A timing is proven only where under 5% of seconds are void, and here 19.6% were.

So the next work is to give that thread less to do for each token, and then to move load from a slow gateway. The model's time is not short.

## What else went wrong

- 100 of chat's 315,245 cancels and deadlines were late in seconds that were not void, and 2,671 of 8,064 in the rest. 1.4% of calls to the cancel route got 503.
- 13 requests got `invalid_request`. We suppose that their bodies stalled for 10 s on a starved machine. 2,891 of 574,958 batch requests ended with `unavailable`, and 1,228 were never admitted. None of these was traced.
- One NIC was replaced in the first second, on a machine that was losing over a third of its time. That was probably its watchdog, which allows 350 ms of silence.

## The floor of the CPU

These are estimates of what each piece of work must cost on a quiet core, and only the last was [measured](id-table-shards.md#a-tokens-cost), as the cost of adding to a bare vector.

| | µs each | A second | Cores |
|---|---|---|---|
| An output token | 0.4 | 13 million | 5 |
| A step, with its frames | 56 | 155,000 | 9 |
| A request | 170 | 43,000 | 7 |
| A prompt token that is not cached | 0.03 | 64 million | 2 |
| An agent's turn | 1,500 | 3,000 | 5 |
| Idle links, and the table's commands | | | 4 |
| A token in five replicas | 0.25 | 13 million | 3 |

## What only more machines can answer

This was written before any machine was started. The ID table now has a disk and holds every token. It has run only with all its replicas on one machine and one disk, at 1% of the target.

1. **Does one shard carry its share over real links?** That is an eighth of the target: 5,400 requests and 1.7 million tokens a second, to five replicas with a disk each.
   An eighth of the fleet needs about 180 cores. It also shows what each kind of host needs, which sizes the next run.
2. **Where does the time go at the whole target?** [Its last run](the-new-target.md) was a third void, on hosts of 39 workers that were short of packets. With 25 a host, is what remains Baton's?
   The grid, dials on demand and eight shards behind 72 gateways exist only at that size.

The first of these runs showed that one shard does not carry its share. So a third question came before the large run: **do two?** That sets how many shards the target gets.

## The two smaller runs

Each was an eighth of the target for 330 s, on the same build: 675 workers on 27 machines, 9 gateways on machines of 6 cores, and a machine of 3 cores for each replica. No token was wrong, of 1.0 billion.

| | One shard, with 5 GiB, seed 8501 | Two, with 2.5 GiB each, seed 8502 |
|---|---|---|
| Chat good, and agents, % | 90.7, and 89.2 | 93.9, and 89.9 |
| Void, % | 0.3 | 18.6 |
| Calls to the cancel route that got 503, % | 12.9 | 2.3 |
| The leader's main thread runs, and a follower's, % | 71, and 56 | 52, and 45 |
| A gateway's runs, and waits for a core, % | 54, and 9 | 66, and 20 |
| A fixed piece of work on the gateways' machines, ms | 1.13 | 1.98 |

**One shard does not carry an eighth.** In the stretches without trouble chat was about 99.8% good. But 17 new terms began, and gateways refused requests in bursts of 5 to 10 s, which came while followers took snapshots.

- A leader takes its snapshot from a follower, one piece of 256 KiB for each round trip. That gave about 25 MB/s, which is also how fast the log grew. So the donor applied nothing for about a minute, then needed up to 35 s of a whole core, and the next copy was due at once.
- That donor also compacted its own log, at the place where it stood still, and so wrote all the log since then again in one write. Its admin port fell silent, and that sync took up to 6.6 s. One did so in a loop, and wrote 14 GB in 26 s. cdd32cc1 stops that, and has not run on these machines.
- A leader lets 4,096 commands be unapplied, and this load is about 110,000 a second. So a round of over 37 ms caps it below its load. In the bursts it wrote 40 to 64 entries a second, against 300 otherwise, which fits. A larger window was not tried.

With two shards few cancels got 503, but those machines were slower, and the gateways gave out first. So the run does not show that two are enough. We still gave the whole target 16 shards and not 8, and 96 gateways and not 72.

## Wrong guesses

- We expected the workers' machines to be short of packets, as they seemed to be with 39 workers each. With 25 they were half idle, and the gateways' machines sent twice as many.
- We had sized the table by its steady cost, which a shard did carry. What it could not carry was a snapshot beside that.
- `top -H` showed a gateway's main thread at 100%. That was the whole process, and `schedstat` gave 55 to 60%.
