# The first runs at full size

This is round 1, up to `a686986`. [Round 2 has its own](full-size-every-time.md), and [docs/results.md](../docs/results.md) says what is true now.

500 prefill and 2,000 decode nodes, each a process with real sockets, and each decode node with its own
NIC process and 250,000 pages. They served 40,000 requests a second of `peak`, and every token was checked.

**The model is fake and the pages are small.** The model sleeps instead of computing, and a page is 256
bytes. This measures the system around a model. Everything before [Simulated](#simulated) was measured.

- **The fleet is not reliably 99% good at this load.** Our one run had 99.30%. Two independent repeats at `a686986`, on the same
  numbers of machines freshly drawn, had **95.0%** (180 s) and **93.7%** (300 s, with 2.5% of the load from a remote client, and
  6 of 71,871 cancel calls late). Nearly every miss was a busy reply from a gateway. The rest of this page describes our own runs.
- On 386 cores, load generators included, our run kept all five promises: 374,000 open
  streams, 11.6 million tokens a second, and none of 3.5 billion wrong. Baton's own processes took 85 cores.
- **All five promises held through every failure**, a lost machine and a surge to twice the load among them, in both runs since
  the last cause of late cancels was mended. The slowest cancel took 155 ms.
- The fleet was serving 2.2 s after its first process started.
- CPU per token is 1.29 times that of a fleet a tenth the size.
- The aim of 256 cores was not reached: on 258, an earlier build broke P2.

Figures are at `c491821`, unless another commit is named.

## Four sizes

Load 1.0 for 300 s, scored from 120 s, one run each with seed 74213. Connections and memory are the most that any node had at 200 s.

| Prefill + decode | 25 + 100 | 50 + 200 | 125 + 500 | 500 + 2,000 |
|---|---|---|---|---|
| Gateways | 3 | 6 | 15 | 78 |
| Machines: gateways + workers | 1 + 2 | 2 + 3 | 5 + 7 | 26 + 22 |
| Requests a second | 1,954 | 3,918 | 9,788 | 39,198 |
| Good | 100.00% | **97.05%** | **98.20%** | 99.30%; repeats **95.0%** and **93.7%** |
| Good, of prompts over 8,192 tokens | 100.00% | 97.18% | 98.30% | 99.29% |
| Busy | none | 2.9% | 0.5% | 0.7% |
| First token, p99 | 155 ms | 169 ms | 170 ms | 173 ms |
| Gap, p99 | 35 ms | 49 ms | 43 ms | 45 ms |
| Slowest cancel | 25 ms | 116 ms | 136 ms | 156 ms |
| CPU per token | 5.78 µs | 5.72 µs | 5.81 µs | 7.38 µs |
| The load generator's, besides | 3.27 µs | 4.09 µs | 3.87 µs | 4.40 µs |
| It sent late by, p99 | 2 ms | 15 ms | 9 ms | 7 ms |
| Connections: gateway, prefill, decode | 96, 103, 2 | 127, 106, 2 | 220, 140, 2 | 706, 245, 2 |
| Sockets of a NIC | 31 | 31 | 38 | 48 |
| MiB: gateway, prefill, decode, NIC | 147, 87, 21, 17 | 156, 88, 19, 17 | 172, 90, 21, 18 | 177, 96, 22, 19 |

**The middle two miss 99%, and an earlier build did not.** A gateway that lags now answers busy sooner, to keep its cancels prompt,
and [on a slow machine that costs goodput](a-crowded-gateway.md#options). The three small fleets give each gateway a third more
than the 500 requests a second that we advised. The quarter also met stalls of the network, of over a second.

A gateway's connections do grow, since it has one to every prefill node and every other gateway. Memory is all that was resident,
so a decode node and its NIC both count the pool's pages that have been used. The 0.2% of requests that were still on pace
30 s after the end are not scored.

## Failures at full size

One run of 270 s on 62 machines, with 102 gateways. No request failed, none of 3.4 billion tokens was wrong, and afterwards every
page was free. **P1 to P5 held.** All 86,614 calls of the cancel route, and all 170,594 streams that were told to end, were in time.

![The timeline](the-first-full-size-runs.svg)

| At | Failure | What it hit | Slowest cancel | First token, p99 of the worst second | Quarantine empty |
|---|---|---|---|---|---|
| 20 s | none | | 78 ms | 294 ms | |
| 45 s | 2,000 more cancels a second, with every write up to 200 ms late | about 1,180 a second found writes outstanding | 80 ms | 475 ms | within 1 s |
| 75 s | 3 of 28 worker machines apply no write for 10 s, and then all | 1.3 million late writes refused | 79 ms | 688 ms | within 1 s |
| 100 s | 56 prefill nodes killed, with writes up to 50 ms late | each had just reported 2 to 7 prompts in hand, and was restarted at once | 37 ms | 344 ms | within 1 s |
| 120 s | 6 of 62 machines, 3 of them with gateways and clients, cut off for 10 s | 29,654 busy; streams paused for up to 9.6 s | 135 ms | **7.9 s** | within 1 s |
| 160 s | a machine destroyed, with 17 prefill and 72 decode nodes | streams paused for up to 1.9 s; 59 busy | 42 ms | 622 ms | within 1 s |
| 200 s | twice the load for 30 s | 233,391 busy; 17.3 million tokens a second; pauses of up to 3 s | 155 ms | 1.2 s | within 1 s |

Pools 95% full had runs of their own, each with 30 s of late writes. All five promises held in both.

| Fleet | Commit | Full | Slowest cancel | First token, p99 | Busy |
|---|---|---|---|---|---|
| 500 + 2,000 nodes with 16,000 pages, load 1.0 | `5ce4f73` | 98.7% | 115 ms | 672 ms | 13% |
| 16 + 16 nodes with 250,000 pages, prompts of 32,000 tokens | `536618a` | 98.3% | 22 ms | 1.5 s | 1,744 of 22,114 |

- **Quarantine** is read once a second, and "empty" is the first such reading after the failure. Ordinary cancels keep pages passing
  through it. By the nodes' own clocks no ticket stayed over 500 ms in the long run, or over 75 ms in the full pools of the whole fleet.
- **Racing cancels** are counted from refused writes: 21,572 a second, less the 12,135 of the 15 s before, when
  writes were as late, and divided by the 8 pages of each prompt.
- **The cut** caught requests at gateways that then had almost no workers. In all 1,894 first tokens took over 5 s. That is 0.3% of the
  requests sent in those 15 s, so P5 holds at p99 over the failure, but not in its first two seconds.
  Meanwhile no gateway could reach all the others, so the cancel route answered 503, as it should.
- The destroyed machine took its own figures with it, and had no clients. Another's disk failed, and only its summary could be read. It
  held all five promises, and is in the totals above the plot, but not in the plot or the table.

## What is still wrong

- **A gateway on a slow machine refuses work that it could have done**, which is all of the 0.7% that were not good at full size.
- **P2 needs CPU to spare on both sides.** With four gateways and a load generator on each machine, an earlier build had one cancel in
  twenty late. That was not run again, and nor were the 258 cores.
- **Full pools refuse long prompts.** With 16,000 pages, 3.7% of prompts over 8,192 tokens were good. Those that are admitted
  [no longer starve](room-for-a-long-stream.md).
- **Losing a machine still moves some of the grid.** A prefill node then had up to 386 connections, and not 245, until idle ones closed.

## Every attempt

| Fleet | Commit | Cores | Run | Good | What went wrong |
|---|---|---|---|---|---|
| 50 + 200 | about `3a8e640` | 50 | 70 s | 96.36% | One machine's links were silent for about a second. |
| 125 + 500 | about `3a8e640` | 98 | 90 s | 98.24% | Stalls of the network, which a probe saw too. |
| full | `1024d17` | 386 | 100 s | 99.56% | P2: 3 cancels took up to 232 ms. |
| full | `1024d17` | 386 | the first four failures | 97.13% | P2: 156 late, up to 529 ms in the cut. Some were only cut short by the run's end. |
| full | `536618a` | 386 | 300 s, 20 + 28 machines | 99.73% | P2: 6 late, up to 260 ms, on one thread of one busy machine's generator. |
| 25 + 100 | `536618a` | 24 | 300 s | 100.00% | A stall during the warm-up. |
| 50 + 200 | `536618a` | 40 | 300 s | **97.57%** | Stalls of up to 0.9 s. It took 5.00 µs a token, which would make the ratio above 1.17. |
| full | `536618a` | 498 | all the failures | 96.72% | P2: 29 late in the surge, up to 316 ms. |
| full | `f0a0b7b` with `175fa72` | 498 | all the failures | 96.78% | P2: 3 late in the surge, up to 293 ms. |
| four sizes | the same | | 300 s | 100, 100, 99.79 and 99.73% | Nothing. CPU per token was 5.34, 5.68, 5.66 and 5.86 µs. |
| full | `175fa72` | 258 | 300 s, 18 + 14 machines | 99.52% | P2: 11 late, up to 282 ms. |
| full | `536618a` | 490 | 16,000 pages | 86.83% | One first token took 69 s. |
| 125 + 500 | `87ec1e1`, with probes | 122 | a surge, twice | 97.65, 97.39% | P2: 10 and 6 late. [This found the cause](a-crowded-gateway.md#where-the-time-went). |
| 125 + 500 | the same | 106 | four gateways on each machine | 94.71% | P2: 1,679 late, up to 671 ms. The generator ran late too. |
| full | `5ce4f73` | 498 | all the failures | 96.76% | Nothing. The slowest cancel took 142 ms. |
| full | `c491821` | 498 | all the failures | 96.53% | Nothing. This is the run in the plot. |
| four sizes | `c491821` | | 300 s | | Busy, at two sizes. These are the runs in the table. The largest was started twice, as its load was first due before its fleet. |

[The journal](a-crowded-gateway.md) has the four fixes that late cancels led to. Every run of the failures from `536618a` on had the same seed,
traffic, timing and numbers of machines. In the last two, the kills of prefill nodes were aimed.

## The machines

Virtual machines with 8 AMD EPYC cores and 32 GiB, on Linux 6.18 or 7.3, and one with 2 cores for etcd. Each either ran
3 gateways and a load generator, which called them over HTTP/2 on loopback, or an equal share of the workers.
Speeds differ between machines, by up to a factor of 2.

They were joined by tunnels, which took about a core on each machine, and which stall. A UDP probe beside the fleet
saw a round trip of over 450 ms in 24 of one run's 300 seconds, and one of 1.1 s while no load ran. A good stream may
pause for 500 ms, so one such stall spoils every stream on its path. That weighs most on the small fleets,
which have few paths.

| Measured from outside the machines | CPU: median, busiest | Most memory |
|---|---|---|
| 386 cores, 20 + 28 machines | 50%, 92% | 11% |
| 386 cores, 26 + 22 machines | 64%, 85% | 14% |
| 258 cores | 74%, 95% | 19% |
| the surge | 66%, 81% | 14% |
| 16,000 pages | 77%, 88% | 11% |
| at `c491821`: 386 cores | 68%, 86% | 12% |
| at `c491821`: the surge | 73%, 86% | 12% |

Each is one reading over about half a minute. The first three medians and the last two include other machines that were in use at the same time.

## Simulated

Nothing in this section was measured on machines. Anyone with 35 GB of memory can repeat it, in about five minutes
a run on nine threads. These are at `06017a6`, one run each. At `c491821`, none and `machine-loss` were again 100.00% good, at 150 and 151 ms.

    baton sim --seed 1 --gateways 64 --prefill 500 --decode 2000 --duration 24 --warmup 12 --drain 2 [--failure NAME]

| Failure | Simulated: good | first token, p99 | Measured: good | first token, p99 |
|---|---|---|---|---|
| none | 100.00% | 151 ms | 99.30% (repeats: 95.0%, 93.7%) | 173 ms |
| `cancel-race` | 100.00% | 187 ms | | 475 ms |
| `prefill-crash` | 100.00% | 151 ms | | 344 ms |
| `machine-loss` | 100.00% | 151 ms | | 622 ms |
| `pool-full` (the fullest at 99.2%) | 100.00% | 150 ms | 87.19% | 672 ms |
| `surge` | 61.59% | 778 ms | | 1.2 s |
| `pause` | 7.67% | 10.0 s | | 688 ms held, 7.9 s cut off |

The other measured failures shared one run, 96.53% good in all, and their p99 is that of the worst second. No simulated
token was wrong, and P1 to P4 held in every run. P5 held in all but `pause`.

The columns are not quite the same experiment. The simulator scores seconds 12 to 24, when 270,000 streams are open
and not yet 380,000, so its pools had only just filled. Its `pause` holds *every* NIC's writes, and its surge is three
times the load. It has no CPU and no stalls, so it could not show the late cancels that real surges did.

It did show two things. One tenant's traffic [went to one prefill node](topology.md), which is fixed. And
in the surge 1.4 million requests opened and dropped 14.7 million tickets, because a request reserves pages before
prefill refuses it. That is safe, and is work that a surge could do without.

## At ten times the size

On paper only: 5,000 prefill nodes, 20,000 decode nodes, about 800 gateways, and 400,000 requests a second. In the
order in which we expect them to break:

1. **Links between gateways.** A cancel asks [four gateways at most](../docs/api.md#cancels), but each gateway still pings every other,
   and with 800 a change of the list has each of them tell all the rest.
2. **Links between gateways and prefill.** There would be 4 million, each used once in ten seconds, so the pings that
   keep them known would be several times the traffic. Load reports would always be stale, and each request would
   rank 5,000 nodes.
3. **Columns.** A gateway's 50 decode nodes can be split only 12 ways, so a prefill node would write to 1,700 NICs.
   That is within the limit on open files, but few of those connections would be warm.
4. **etcd.** 2,600 members and 64 watchers cost it half a core. Ten times both is a hundred times the fan-out at a start.

Decode, the NIC and the token path do not grow at all. So the answer to all four is the same: ten fleets of this
size, with each conversation sent to one of them.
