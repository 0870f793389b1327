# The whole fleet

The surge and the bad day are round 3's, at `255b9bd`, and [later ones](the-bad-day-again.md) followed. The rest is round 2's.

500 prefill and 2,000 decode nodes, each a process with real sockets, its own NIC process and 250,000 pages, served 40,000 requests a second
of [`peak`](../docs/workload.md). Settings were the defaults, links were encrypted, and every token was checked.

**The model is fake and the pages are small.** The model sleeps instead of computing, and a page is 256 bytes. This measures the system around a model.
[The journal](full-size-every-time.md) lists every run that was started, with its commit.

## With no fault

Three runs in a row, each on 49 freshly drawn virtual machines with 386 cores in all, load generators included. Each lasted 300 s and was scored from 120 s.
They came before the latest changes to roles, the scheduler and the gateway's memory.

| `--roles` | `elastic` | `fixed` | `elastic` |
|---|---|---|---|
| Good | **99.98%** | **100.00%** | **100.00%** |
| Good, of prompts over 8,192 tokens | 99.99% | 100.00% | 100.00% |
| The five promises | held | held | held |
| Tokens a second; none of 3.5 billion a run was wrong | 11.7 million | 11.7 million | 11.7 million |
| Time to first token (TTFT), p99 | 165 ms | 160 ms | 160 ms |
| Inter-token latency, p99 | 39 ms | 39 ms | 40 ms |
| Longest pause of a stream while scored | 1.6 s | 0.15 s | 0.14 s |
| Slowest cancel | 89 ms | 63 ms | 95 ms |
| Cancels that got 503 | 0 of 78,696 | 0 of 77,706 | 0 of 78,126 |
| CPU a token, and the load generator's besides | 6.28 µs, 2.10 | 6.45 µs, 2.19 | 6.41 µs, 2.22 |
| Measured from outside: CPU of the median machine, and of the busiest | 63%, 75% | 66%, 75% | 66%, 74% |
| … the most memory | 49% | 29% | 49% |

**250 cores are too few.** One run there was 98.40% good and broke P2: 42 of 236,000 timings were late, and the slowest took 329 ms. Two of its 18 gateway machines gave 85% of the busy replies.

## A cold start and a surge

One run of 145 s on 386 cores, in which a cold fleet got the whole load at once. The five promises held, no request failed, and the median machine was 74% busy.

| | Good, % | Good a second | Longest pause, ms | Slowest cancel, ms |
|---|---|---|---|---|
| The first 10 s | **100.00** | 38,730 | 129 | 61 |
| Twice the load, for 30 s | 91.44 | **70,451** | 446 | 122 |
| The 5 s after that | 99.54 | 38,958 | 222 | 108 |
| From then on | 100.00 | 37,702 | 168 | 75 |

A surge this short is partly absorbed by streams that pile up. It does not show that the fleet can go on serving 70,000 a second.

## A bad day

One run of 290 s on 486 cores has every failure but full pools. P1, P3 and P4 held, over 3.5 billion tokens. **No cancel was late, and P2 and P5 held, but for the remote clients they are [unproven](#the-clients-on-other-machines).**
The median machine was 74% busy, and the busiest 92%.

| At | Failure | Good, % | Longest pause, s | Slowest cancel, ms | Slowest control, ms | Cancels that got 503 | Worst second's p99 to a first token, s |
|---|---|---|---|---|---|---|---|
| 20 s | none | 100.00 | 0.1 | 56 | 28 | 0 | 0.2 |
| 40 s | 2,000 more cancels a second, with every write up to 200 ms late | 99.99 | 0.2 | 45 | 55 | 0 | 0.5 |
| 70 s | every NIC holds every write for 10 s | 69.22 | 0.1 | 84 | 59 | 0 | 4.6 |
| 100 s | 63 prefill nodes killed, with writes up to 50 ms late | 100.00 | 0.1 | 68 | 12 | 0 | 0.3 |
| 118 s | one of 21 worker machines destroyed | 97.95 | **1.4** | 54 | 18 | 0 | 0.8 |
| 140 s | four gateway machines cut off for 11 s | 99.19 | 1.0 | 260, see below | 89 | 36 | 0.6 |
| 170 s | a gateway machine and a worker machine at half speed for 60 s | 99.76 | **3.4** | 80 | 67 | 0 | 1.0 |
| 240 s | twice the load for 30 s | 86.87 | **2.5** | 187 | 57 | 1 | 1.7 |

Each row lasts until the next, and the last until 275 s. No second's p99 to `busy` was over 1.84 s. Quarantine had none of a failure's pages left within 1 s of its end. 72 requests got `unavailable`, all but one while writes were held.
Half speed means that another program took a core for one millisecond in two. The fake model's sleeps were not lengthened. The slowed gateway machine's own clients were 99.26% good, with no void second.

### The clients on other machines

Six machines sent one gateway machine's share of the load to the four that were cut off, and resumed at 70 other gateways when those failed a health check of 400 ms. No token was wrong, missing or repeated, and none of 7,359 timings of a cancel was late.

- **Too many of their seconds were [void](../docs/workload.md#the-control)**: 19 of 66 in the cut, and 5 of 90 while cancels raced late writes. Their control took up to 89 ms. No timing in those seconds was late either, and the slowest cancel there took 114 ms.
- One cancel took 260 ms, a second after the cut healed. It involved a gateway that had been cut off, and those are not timed from 139 s to 153 s.

## Traffic that shifts

25 copies of [the shift](../docs/workload.md) on 50 + 200 nodes and 6 gateways, on ten virtual machines. At 3,275 requests a second, which is 90.3% of [what ten workers serve](the-second-benchmarks.md) for each
worker, **100.00% were good, and 99.97% of long prompts**. That is one run, and no higher rate was tried. The workers that decode went from 87 to 179, down to 61, and back to about 90. This traffic has no cancels.

![Requests, tokens, waits and the workers' stages](shift.svg)

## What each node has

Means over a sample of nodes, in the third run above and in one of 50 + 200 with 6 gateways. Each gateway had about 650 requests a second.
The last column is **arithmetic**, for 5,000 + 20,000 nodes and 620 gateways.

| | A tenth | Full size | Ten times |
|---|---|---|---|
| Links: a gateway | 127 | 687 | 6,300 |
| … a prefill node | 106 | 187 | 750 |
| … a decode node | 11 | 29 | 30 to 125 |
| Sockets of a NIC: prefill, decode | 41, 31 | 113, 37 | 125, 125 |
| Messages sent a second: a gateway | 3,940 | 4,570 | 8,300 |
| … of them, pings | 19 | 183 | 3,700 |
| … a prefill node | 229 | 254 | 640 |
| … a decode node | 139 | 163 | 163 |
| Resident MiB: a gateway | 221 | 311 | 540 |
| … a prefill node, a decode node | 103, 91 | 108, 106 | 130, 106 |
| … their NICs | 20, 62 | 78, 77 | 80, 80 |

The smaller fleet was read after 110 s and the larger after 280 s. Memory counts the pool's pages that have been used, in both a node and its NIC.

A request costs its gateway three messages to workers, and is routed among at most about 96 prefill nodes, whatever the fleet's size. Messages about its ID level off, since it has three homes: 3.0 at a tenth, and 3.8 at full size.
Homes are not spread evenly, and the busiest gateway sent 6.8.
What grows is [the links and their pings](what-grows-with-the-fleet.md#what-still-grows), since a gateway calls every prefill node and every other gateway. At ten times the size we would run ten fleets.

[tools/scale](../tools/scale/README.md) has the machines, and how to do it again.
