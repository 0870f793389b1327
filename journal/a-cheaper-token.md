# A cheaper token: layout, placement and a profile

## The problem

After [the loop for a step's tokens](one-loop-for-tokens.md), a gateway's token cost 0.88 of 1d4374e's over HTTP/2 (command A there), 0.91 with six gateways, and 0.91 over HTTP/1.1 (B).
The goals were 0.55, 0.5 and 0.7, and 0.7 for A's whole fleet.

The virtual machine has no counters for cycles or cache misses, so we sampled by `cpu-clock` and looked at which instructions the samples fell on.

| A at a02975e | Of the gateway, % |
|---|---|
| The kernel: sends, wake-ups, reads and `epoll_wait` | 26 |
| Waiting for a stream's memory: its response 6, h2's state 4, its request and log 3, its mailbox 2 | 15 |
| h2, queueing and encoding frames | 10 |
| Reading, parsing, routing and closing requests | about 20 |
| Rendering | 5 |
| The allocator | 5 |

**Fleets side by side on the same cores can be compared, though the machine is busy.** Runs in turns varied by 15%, and two like fleets at once by under 1%.
The figures below are such runs, of 26 s with thin link-time optimization, and **each is a single run**. Only those in one row can be compared.

## What changed

| | The gateway's µs a token in A, without and with |
|---|---|
| h2's table of streams is prefetched | 3.85, 3.73 |
| A turn that shares a write counts an eighth, so that a step is not cut into two batches and two writes | 3.82, 3.73 |
| A connection's responses lie side by side, and are visited in order | not timed apart. Its samples fell from 6.0% to 1.5% |
| h2's trace points are compiled out | not timed apart |
| **All of those (9cd69a9)**, with two that gained nothing | **3.86, 3.36** |

Two more were found in profiles, at under 1% each, and were not timed: BLAKE3 is given a body's first 16 KiB at once, and the words of a backlog are prefetched.

h2 does not say where its table is. The allocator knows each connection's largest block that is not plain bytes, and that is it. We had turned this down as a guess at h2's insides.
But a wrong guess costs only the loading, which is bounded by the number of turns. For that reason a connection with thousands of streams gets none of it.

## A connection's streams

Connections were dealt round a ring of decodes, and overflowed to the next. That suits a hundred streams to a connection. A proxy's few large connections have neighbouring numbers, so they all began at the same place
and overflowed through the same workers. Every step then woke every thread, and wrote to every connection.

| In a model of 16 connections, from two gateways, on 40 decodes | Connections in a step | Gateways in a step | Mean gap, ms |
|---|---|---|---|
| The ring | 12.0 | 1.8 | 32.2 |
| … with its starts spread by the golden ratio | 4.2 | 1.9 | 32.3 |
| **Where most of the connection's last few hundred went, and else the lightest** | 2.3 | 1.5 | 32.5 |
| … of its last 64 | 3.0 | 1.6 | 32.8 |
| … and else where its gateway's other streams went | 3.5 | 1.3 | 32.3 |

On real processes, with `--gateways 2 --threads 4 --streams-per-connection 2000`, a token cost the gateways 5.10 µs with the ring and 4.28 without. With A's own connections it made no difference: 3.37 and 3.36.

## Profile-guided optimization

| At 13df9db, side by side on a quiet machine | 1d4374e | Plain | With a profile |
|---|---|---|---|
| A: the gateway, µs a token | 5.30 | 4.24 | 3.58 |
| A: the fleet | 8.92 | 8.40 | 7.13 |

In turns, below, it gained 11% in A. We believe that it gains so much because most code here runs just after a wake-up, from cold caches.
[The script](../deploy/build-with-profile.sh) trains on other fleets and another seed than any benchmark, but mostly on the same mix. We did not commit a profile, with which `cargo build` alone would do:
it holds for one compiler, and goes stale without a word whenever the code changes.

## On a quiet machine

**Every goal was missed.** These are medians of [three runs in turns](results-before-the-one-worker.md#what-a-token-and-a-long-prompt-cost) at f7aa530, over 1d4374e's. That commit also has models, classes, zones and limits on tokens.

| | Before | Plain | With a profile | Goal |
|---|---|---|---|---|
| A: the gateway | 0.88 | 0.77 | 0.68 | 0.55 |
| A: the fleet | 1.00 | 0.89 | 0.80 | 0.7 |
| Six gateways, now in runs of 30 s | 0.91 | 0.62 | 0.55 | 0.5 |
| B: the gateway | 0.91 | 0.84 | 0.81 | 0.7 |
| A long prompt: the gateway | 0.58 | 0.56 | 0.48 | 0.33 |
| … the fleet | 0.81 | 0.75 | 0.63 | 0.4 |

With one thread on one core, over HTTP/1.1 on 10 + 40, 100; 100; 90% were good, against 1d4374e's 82; 100; 99%. The slowest cancels took 53 and 35 ms.

## What lost, or was not built

| | The gateway's µs a token, without and with | |
|---|---|---|
| Huge pages for the whole heap, in one arena | 4.34, 4.32 | We had expected much, since a miss in a virtual machine walks two tables |
| mimalloc 2.0 | 3.39, 3.25 | The fleet held 53 KiB for a stream, and not 36 |
| glibc's cache of 64 blocks for each size, and not 7 | 3.74, 3.71 | 41 KiB |
| glibc with no fast bins, and little given back | 3.74, 3.75 | |
| The inbox begins a turn by the clock, and needs no tick for it (in 9cd69a9) | 3.42, 3.43 | Taken out again |
| The close of an answer that has ended wakes no thread (in 9cd69a9) | 3.44, 3.43 | Likewise. The profile had promised 1% for each |

- **A dense table of running streams on the main thread.** Loading a request and the end of its log is 2.9% of the gateway. A table would save about half of that, and every change of state would have to keep it right.
- **Links on a thread of their own.** Their encryption is 1% of the gateway, and their system calls 8%. Another thread would still make those calls, and the wake-ups between threads that we have cost 5% already.
- **An earlier first token.** It waits for its swap, and so for the next batch to the ID table, which is 4 ms on average. Batches twice as often would halve that, and nearly double the replicas' 0.4 µs a token.
  A swap before the first token would cost nothing, but a sampled answer whose gateway then died would be `unavailable` though no client had any of it.
- **HTTP/1.1.** Its `send` is 68% of the gateway, and half of that is the receiver's side of loopback. With no cost at all in user space, B would be about 0.65.
