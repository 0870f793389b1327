# The target, on the worker that real engines use

## What only more machines can answer

This was written before any machine was started. [The last run at full size](where-the-time-goes.md) had the mock model's own worker, which is gone, and a table whose snapshots stopped a follower.

1. **Does today's build keep a large grid good through an upgrade and a lost zone?** Neither has run on machines since the table got a disk. An eighth of the target is the least that has a large grid and two shards, and needs about 200 cores.
   It also shows what each kind of host needs, and what to mend before the whole.
2. **Is the whole target 99% good for 900 s, and does it then lose no answer in an upgrade and with a zone?** That needs about 1,600 cores.

A second run of the eighth came after the first had shown four bugs. **Do their mends hold on machines**, before the whole spends what is left? A simulation of 675 workers with agents does not fit one machine's memory.

A third question came after the whole. **Do agents keep their hits in a real large grid, now that [decodes keep conversations there too](all-of-host-memory.md)?** That landed after the whole had begun, and only a coarse simulation had tried it.

## The whole target

**It was missed, narrowly on an ordinary day: chat was 99.05% good for 900 s and agents 98.15%, with 8% of the seconds void.** An upgrade and a lost zone missed by more.
No token was wrong, missing or repeated, of 18 billion, and no ID had a second text. The last run had 95.6% and 91.0%.

| | |
|---|---|
| Build | 0fd4e4cf, with the change of 344020bd. The `quick` profile, which costs about 6% more CPU. **The mock model**, with `--sampled`, pages of 128 bytes and 1,500,000 host pages |
| Load | 40,000 requests a second of `peak` for four models, 3,000 of `claude-code-262k` and 1,200 of batch work: 13.5 million tokens a second |
| Workers | 1,116 + 4,284 in three zones, on 216 machines of 4 cores |
| Gateways | 120, each on a machine of 4 cores with its own clients' load generators |
| The ID table | 16 shards of five replicas, each on a machine of 3 cores, with `--memory 2560MiB` |
| Machines | 419, with 1,593 virtual cores. Tunnels that use those cores joined them, with round trips of 2 ms or more and no added delay between zones |

**The machines were picked**, unlike the last run's. All ran a 10 s probe of their speed and of the time that their hypervisor took. The best 120 of the 336 large ones got the gateways, and the worst five of 88 small ones were left out. Zones were dealt at random.
The gateways' machines had lost 0.2% in that probe, and lost 7% in the run.

    python3 full-size fleet.toml run HOST peak --seed 9801 --start-at T --drain 15
    python3 full-size fleet.toml run HOST every-day --seed 9801 --start-at T+940 --skip 900
    python3 full-size fleet.toml run HOST zone --seed 9801 --start-at T+1310 --skip 1230 --duration 149

| One run each, in turn, on one fleet | Chat good, % | Agents good, % | Agents' hits, % | Longest pause, s | Streams resumed, and failed | Void, % |
|---|---|---|---|---|---|---|
| `peak`: chat from 120 s, agents from 400 s | **99.05** | **98.15** | 86.5 | 8.5 | | 8.4 |
| `every-day`: while the replicas restart | 99.5 | 98.7 | | | | |
| … while the workers restart, and three hosts die | **77 to 91** | **25 to 73** | 70, over the run | | 3,848, and 0 | 9.3, over the run |
| … while the gateways restart | 97.1 | 77.5 | | 30 | 2,590, and **11** | |
| `zone`: the 109 s without a zone and seven leaders | **86.8** | 68.3 | 73 | 34 | 141,092, and **21** | 5.7 |
| … from 20 s after the loss | **91 to 96** | | | | | |

In `peak`, chat's long prompts were 98.97% good and its smallest model 98.66%, and 87% of agents' answers over 4,096 tokens were. All three should be 99%. 48 of 477,464 cancels and deadlines were late in seconds that were not void.
503 of 934,743 batch requests ended with `unavailable`. A stream that was still silent as a run ended counts as failed. The zone did not come back, since the machines' time was up.
A cut can take half a minute to reach so many machines, so some of the zone's may have been killed before they fell silent.

**No size has passed the whole test.** The nearest is [the third eighth](#the-third-eighth), whose peak lasted only 200 s, and some of whose resumes failed.

## Where the time goes

Of `peak`, from 400 to 900 s, by `full-size fleet.toml times 400 900`. [The last table](where-the-time-goes.md#the-table) says how each limit and share is counted.

| **How long it took** | Measured | The limit | Times the limit | The last run's |
|---|---|---|---|---|
| A step | 32.1 ms | 26.2 ms | 1.23 | 1.29 |
| A chat request, mean | 9.52 s | 7.78 s | 1.22 | 1.27 |
| An agent's request, mean | 13.4 s | 10.8 s | 1.24 | 1.30 |
| Chat's first token, typical | 128 ms | 42 ms | 3.0 | 3.1 |
| An agent's first token, typical | 422 ms | 136 ms | 3.1 | 3.2 |
| Baton's CPU: gateways 102 cores, workers 230, NICs 20, the table about 40 | 29 µs a token | about 35 cores | 11 | 10 |
| **Each phase, by machine** | **Half** | **90%** | **The last** | **Why the last were last** |
| A machine's 25 workers serve, s after their start | 3.9 | 4.5 | 9.0 | Not traced |
| A gateway serves, s after its start | 10.4 | 11.7 | 12.1 | Waiting for others: we founded the table after 10 s |
| The last token, s after the last request | | | | Not measured: open streams were stopped after 15 s, to save machine time |
| Chat: parsing, mean ms | 0.15 | 0.21 | 0.62 | A slower machine: the hypervisor took 24% |
| … reserving pages | 7.4 | 9.7 | 23 | Not traced |
| … the queue and the pass | 39 | 49 | 64 | Not traced |
| … the transfer and the first step | 59 | 63 | 83 | The machine that reserved slowest |
| … each later token | 32.2 | 32.9 | 33.4 | There is no tail |
| Agents: the queue and the passes | 657 | 869 | 996 | Not traced |
| A token waits for its commit, ms | 27 | 31 | 49 | A slower machine: 20% |
| Chat that was not good, % of each gateway's | 0.24 | 2.3 | 13.3 | A slower machine: 24%, and 66% in its worst ten seconds |
| Agents, likewise | 0.69 | 4.7 | 26.2 | A slower machine: 20%, and 69% |
| **Single requests, ms** | **Chat: typical** | **Chat: slowest 1%** | **Agents: typical** | **Agents: slowest 1%** |
| Parsing | 0.1 | 1.5 | 3.9 | 21 |
| Reserving pages | 4.6 | 59 | 6.0 | 62 |
| The queue and the passes | 19 | 186 | 261 | 3,919 |
| The transfer and the first step | 56 | 154 | 61 | 305 |
| The first token, at the gateway | 87 | 335 | 349 | 4,018 |
| … and at the client | 128 | 492 | 422 | 4,162 |
| A gap between tokens, at the client | 33 | 78 | 32 | 72 |
| A cancel | 5.0 | 45 | 5.1 | 55 |
| The whole request | 6,443 | 50,421 | 7,548 | 98,736 |
| **The cores, %: the mean of the 90% least busy machines (and the busiest)** | **Workers** | **Gateways** | **The table's leaders** | **Its followers** |
| Computing: Baton's own code | 23 (18) | 15 (21) | 12 (14) | 9 (8) |
| Sending: Baton in the kernel | 7 (9) | 6 (7) | 9 (10) | 7 (7) |
| Sending: the tunnel and interrupts | 20 (5) | 20 (25) | 36 (38) | 14 (9) |
| Load generators, and this sampling | 1 (1) | 12 (16) | 0 | 0 |
| On disk | 0 | 0 | 3 (2) | 4 (3) |
| Waiting for the hypervisor | 8 (52) | 6 (3) | 6 (11) | 7 (55) |
| Idle, waiting for a message or the model's timer | 41 (15) | 41 (28) | 31 (24) | 60 (18) |
| A node's main thread runs, % of the time | 4 (4) | 34 (46) | 50 (58) | 30 (35) |
| … or is ready, and waits for a core | 6 (22) | 20 (37) | 23 (26) | 4 (17) |
| TCP segments sent a second, with the tunnel's | 41,000 | 50,000 | 84,000 | 8,000 |

The model ran passes for 15% of the workers' time and steps for 68%.

## What stands in the way

1. **On an ordinary day, a gateway whose machine stalls.** Its streams pause, and it sheds what comes meanwhile. Misses and the hypervisor's share correlate at 0.71. The load generators stall with it, which is what makes those seconds void.

   | Gateways, by the time that their hypervisor took | That time, % | In the worst ten seconds | Chat good, % | Agents good, % |
   |---|---|---|---|---|
   | The best 60 | 4.3 | 29 | 99.75 | 99.33 |
   | The next 30 | 7.5 | 42 | 99.33 | 98.56 |
   | The next 18 | 10 | 48 | 98.73 | 98.34 |
   | The worst 12 | 15 | 57 | 95.30 | 90.98 |

2. **In an upgrade, a host is out for as long as its slowest worker.** `every-day` stops a host's `baton up` and only then starts the next, since a host has no memory for both. That took 24 to 56 s, so a fifth of the workers were out at once, and the first fifth had no empty successor.
   Hits fell, passes doubled, and streams were packed to their limit. Every change of the list also shifts the grid's rows, which still moved 2,500 streams a second at an eighth. The manual's way, which starts each new worker first, has not run at this size.
3. **Two zones have no time to spare.** The smaller models then have 17 to 24 requests a second for each machine, and 24 is what a machine can do. Agents' lost caches took passes from a fifth of the survivors' time to two fifths, and still a third after 90 s. Steps then ran at 45 to 48 ms of their 50, at an eighth, so any stolen time was a miss.
   The upgrade had ended two minutes before, and hits had not recovered from it.
4. **With a zone lost, a shard needs all three of its other replicas.** The second eighth had two replicas that lost a third and a half of their time, and 109 elections in 180 s halved its goodput. [With the mend](a-busy-shard.md), the whole had about 19, of which seven were needed.

We did not trace the 32 streams that failed, nor 73 requests that got `unavailable` for ten seconds on end while gateways restarted. Chat's 70 of those were all on one host of clients.

## The eighths

Each had 675 workers on 27 machines, 15 gateways and two shards, and ran `peak --duration 200`, `every-day` and `zone` with seed 9701. No machine was picked. No token was wrong.

| | b867a9ef | With the first three mends below |
|---|---|---|
| A fixed piece of work on the gateways' machines, ms | 1.17 | 1.58 |
| `peak`: chat good, and agents, % | 99.14, and 98.76 | 94.9, and 94.6 |
| … void, % | 0.9 | **34** |
| … the worst gateway's chat, % | 87.6 | 25.0. Its hypervisor took 54% |
| … agents' hits, % | 85.3 | 84.5 |
| `every-day`: chat good, and agents, % | 85.8, and 57.2 | 79.7, and 53.3 |
| … streams migrated a second, while workers restart | 2,300 to 4,800 | 1,100 to 3,000 |
| `zone`: chat good, and agents, % | 88.5, and 73.0 | 51.0, and 42.2 |
| … streams resumed, and failed | 16,766, and 121 | 19,259, and 622 |

**The second run's machines were so much worse that it shows no mend's gain.** Each mend has only its own test, which failed before. It did show the table's elections, and it is why the whole's machines were picked.

| What they showed | The mend |
|---|---|
| [A lost stream's resume got `busy`](bugs/a-lost-streams-resume-got-busy.md), in two ways | It waits for its decode's answer, and a crowded table says `unavailable` |
| [Rows that shift](bugs/rows-that-shift-in-an-upgrade.md) released workers that were full, and spoiled hand-overs | Workers with streams keep decoding, a successor is the newest on the list, and its link is kept |
| Half of a gateway's log was "link lost", for links that it had closed itself | That is logged at `debug` |

## The third eighth

It ran 070b2eeb, in which decodes keep conversations too, on machines that were not picked and happened to be calm. The zone was lost straight after `peak`, with no upgrade between. No token was wrong, of 560 million.

| Seed 9701, one run | Chat good, % | Agents good, % | Agents' hits, % | Longest pause, s | Void, % |
|---|---|---|---|---|---|
| `peak --duration 200` | **99.91** | **99.92** | 86.1 | 0.8 | 2 to 3 |
| `zone --duration 149`: the first ten seconds without it | 53.8 | 25.1 | | 34 | 0.8, over the run |
| … from 20 s after the loss | **99.8 to 100** | 98.5 to 99.8 | 81.5, over the run | | |

Chat was 99% good again after 11 s, and agents after 31 s. The table had no needless election. So the change costs no hits, and two zones can carry the peak if their caches are warm. How much of the gain is its own was not measured.
Workers took 13.9 µs for a token, where b867a9ef's took 16.1 on faster machines.

**But 360 of 15,748 resumes failed.** That was [a third way](bugs/a-lost-streams-resume-got-busy.md) to get `busy`, as far as we can tell. Its mend has not run on machines.

## Wrong guesses

- We took the failed resumes for a gateway short of memory. It had used under a fifth of it.
- We thought that successors were chosen among links that had been dialled for one prompt. Only neighbours are, but a neighbour's link is new whenever the rows shift.
- We expected steadier roles to end the changes of role in an upgrade. The counter stayed at 200 a second. It also counts workers that only enter a gateway's rows.
- We expected the probe to tell which machines would be calm. It found the sick ones, but the best lost thirty times as much under load.
