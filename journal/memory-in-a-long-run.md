# Memory in a long run

The first soak failed its check of 10% growth, on a decode node with its NIC, and its gateway and prefill node grew too.
We ran it again at 87ec1e1 (`baton chaos soak --seed 2673618076`), with a preloaded library that noted each process's resident
memory and its live heap (`mallinfo2`) every second. It failed again. All runs here shared a busy machine.

| MiB, by thirds | Resident | Live |
|---|---|---|
| the decode process that failed | 4.9, 5.1, 5.1 | 4.2, 4.2, 4.3 |
| its NIC | **2.2, 4.8, 6.0** | 0.4, 0.4, 0.5 |
| prefill | 82.6, 94.5, 98.9 | **83.0, 90.2, 94.5** |
| the gateway | **32.8, 43.1, 44.8** | 21.8, 24.9, 27.2 |

Our first guess was the high-water mark of the pool's pages. But the check reads anonymous memory, and the pool is shared.
Nothing leaked. There were three causes.

## The heap kept its worst moment

A NIC that holds writes needs up to 6 MiB for a second or two, and a gateway doubles when it takes over a dead one's streams.
glibc then kept most of that. Resident MiB from 400 s to 500 s of that soak, one run of each:

| | A NIC | The gateway | Prefill |
|---|---|---|---|
| as it was | 3.6 to 3.8 | 35.0 | 87.9 |
| jemalloc, preloaded, with one arena and a decay of 1 s | 1.5 to 1.6 | 31.0 | 85.2 |
| **`malloc_trim` every second** | 1.0 | 25.0 | 84.3 |

We took the trim ([`heap.rs`](../crates/transport/src/heap.rs), 02c7531). It stops the process: on average for 0.1 ms in a NIC, 1 ms in
this gateway and 2 ms in an overloaded one, whose longest took 9 ms of CPU. So a process rests for a thousand times as long as its
last trim took, between 1 and 10 s. In a surge at a quarter of the whole fleet, with 9,000 streams at each gateway, its longest also took 9 ms.
A larger heap [took 90 ms](a-gateway-short-of-cores.md), and now waits until its node is quiet.

## Prefill's table doubled after 14 minutes

Its live heap was 84 MiB for ten minutes, and then stepped to 94.5. Evictions leave tombstones in the table of origins, and a table
that is over half full clears them by doubling. It now starts with twice the room that it needs, and holds only page numbers,
so prefill stays at 79 MiB (02c7531).

## A connection kept its largest write buffer

With `--seed 41` a gateway's live heap rose by 6 MiB and stayed there for 150 s. A connection that was kept alive also kept the room
that its worst backlog had taken. It now lets go at the end of each answer (9d52af8), and that seed had no such step.

## The soak afterwards

With those fixes, resident MiB by thirds. Of the decode nodes, the one that grew most is shown.

| Seed | Decode and NIC | Prefill | Gateway | Its open files | Verdict |
|---|---|---|---|---|---|
| 2673618076 | 5.6, 5.8, 5.8 | 74.9, 79.3, 79.4 | 22.0, 26.0, 25.4 | 940, 1,034, 995 | flat, but **broke P2**: 4 of 3,706 late, at up to 332 ms |
| 1234567 | 5.6, 5.9, 5.9 | 75.4, 79.3, 79.4 | 22.6, 23.4, 25.1 | 963, 923, 984 | flat, but **broke P2**: 3 of 3,673 late, at up to 264 ms |
| 41 | 5.5, 5.8, 5.9 | 75.2, 79.1, 79.3 | 20.1, 21.7, **25.4** | 852, 872, **1,040** | **failed** on the gateway's memory and files |

The three ran at once, beside builds. We did not trace the late cancels, and so have not ruled out the trim.

With seed 41 the other gateway was killed 0, 0 and 3 times by thirds. Each time the survivor takes over its streams and their
connections, and remembers them for a minute, which adds about 3% to a third's mean. In the runs that we followed it then went back
to where it was. That is work and not a leak, but the check could not tell them apart.

| Way out | What came of it |
|---|---|
| Leave out a gateway's samples for 90 s after such a kill (9f0a6ba) | An independent check found it less strict, as a takeover could leak unseen. Withdrawn in 09ea641. |
| Close idle connections sooner | Not tried. It would suit the test, and trouble any load balancer that keeps them for a minute. |
| **Repeat each such kill in the other third** (c491821) | The check is untouched, and compares like with like. [Five seeds passed](the-first-audit.md#the-soak) on quiet machines, with no late cancel. |

## Overload

[We had blamed fragmentation](overload.md#memory-that-crept) for the gateway's growth in `overload-3x`. What was left is live: the
heap grows by as much as resident memory does, and heaptrack puts the largest part in the logs that are kept for a minute. It levels off
about 90 s into a surge, just when this one ends. With `--duration 480s` the peaks by thirds were 78, 83 and 83 MiB.

| The gateway's peak MiB, by two thirds of the surge and by its end | |
|---|---|
| as it was, seed 1 | **71 to 79** |
| with the trim, seeds 1, 1, 2 and 3 | 73 to 80, 73 to 79, 73 to 78, 72 to 78 |
| and without the kept write buffers, the same seeds | **69 to 76**, **68 to 75**, **68 to 91**, **67 to 74** |
| and with logs packed at 18 bits a word (881d107), seeds 1, 1, 1886 and 12167 | 63 to 68, 63 to 69, 65 to 67, 62 to 67 |

Bold failed. The run that reached 91 MiB also broke P2 and goodput, and the first with the trim broke P2, both beside builds.
Saving memory that does not grow makes this check harder to pass, and it still passes with little to spare.

The plainer gateway is smaller still, and over HTTP/2 it failed that check in three runs of four (91 to 101 MiB, for one). What grew was the same minute of logs, under a bound of 64 MiB that no setting
reached. The bound is now a sixty-fourth of `--memory-mib`, or 16 MiB by default. That is a minute of `peak` at 190 requests a second. A busier gateway forgets sooner, and then a resume
is served from its worker's copy, and a retry from the first token is generated again.
