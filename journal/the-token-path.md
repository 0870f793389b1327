# The token path, and how many threads a gateway has

## The problem

At the baseline a token cost 18 to 19 µs, and 14 to 15 of them were the gateway's, over HTTP/2 as much as
over HTTP/1.1. HTTP/2 needs far fewer writes, so the cost was not the writes. Every token woke a task, and
on a runtime with 32 threads that often woke a thread.

## What we tried

**One thread.** With nothing else changed, the gateway's part over HTTP/2 fell to 3.9 µs. The profile
was then flat, and mostly cache misses: a stream is touched once in 33 ms, and nothing of it is still near.

**A shortcut past the task.** A task that has caught up lends its stream to the mailbox, and tokens go
straight to h2's queue or the socket. The task wakes for an ending, or when the reader is behind. We kept
hyper and h2 for everything else. Our own HTTP/2 framing might save another microsecond, and would be ours to
keep safe against every attack on that protocol; we did not build it.

**Asking for the misses early.** Decode prefetches a step's pages before it reads any, which took it from
2.4 to about 1.5 µs. The same idea in the gateway made no difference that we could measure on a busy machine.

**Lanes.** A connection's streams prefer the same decode node while it is within 2 ms of the lightest, so
that one step's tokens leave in few writes.

These were then compared at `f063c25`, where `BATON_TRIAL` chose between them (the losers went in `e5c9995`).
`baton bench --duration 50 --warmup 28 --drain 0`, three runs each on a machine that ran nothing else, in µs a
token for the whole fleet. One bare write cost 7.6, 6.7 and 7.1 there.

| Clients | Design | | | |
|---|---|---|---|---|
| HTTP/2 | **one thread, lanes** | 6.94 | 6.61 | 6.48 |
| | one thread, no lanes | 7.27 | 7.11 | 7.26 |
| | four threads around one lock, lanes | 8.24 | 8.18 | 7.44 |
| HTTP/1.1 | **one thread, and four that only write** | 15.86 | 16.02 | 15.08 |
| | one thread | 15.19 | 15.90 | 14.83 |
| | four threads around one lock | 15.75 | 15.87 | 14.43 |

## Why the writers, when they cost 3% more

We first shipped one thread for HTTP/1.1 too, because it was cheapest. At load 1.45 that thread is 80% busy
with writes. On a machine short of CPU, `baton chaos overload-10x` then took 7.7 s over a cancel, fell to two
good requests a second, and had not recovered when the run ended. The shortcut had made it worse: a task that
is behind merges tokens by itself, and the shortcut never did.

Now the gateway's thread only appends to a connection's buffer, and hands a step's sockets to a writer. If the
writers fall behind, the next token joins the same write. The same scenario then passed with a slowest cancel
of 189 ms. It failed again in a later run on a busier machine: see [chaos-runs.md](chaos-runs.md).

## Wrong guesses

- The HTTP/1.1 shortcut at first never ran, and every test passed. We marked the connection as unflushed on
  every poll of the body, and it stayed marked. Only `writev` in a profile gave it away.
- The first HTTP/2 shortcut was slower than the baseline, at 15 µs. Asking h2 for room woke the task that asked.
- mimalloc saved 1 to 3%, within the noise, and added a fifth to the memory. It is not used.
- We expected to get HTTP/1.1 near the bare write. But that benchmark's reader never sleeps, and ours sleeps
  between tokens. A quarter of the gateway's time is waking it, which on loopback the sender pays for.

## What is left

Over HTTP/2, a third of the gateway's time and much of the workers' is in the kernel, waking processes. A
request wakes one eleven times before its first token. Merging `Accepted` into `Sent`, and not waiting for
`Bound`, would each save one. We left both: the first makes load reports later, and the second lets a write
overtake its bind.

One gateway thread takes about 11,000 requests a second on the `instant` profile. Beyond that, run more gateways.

## Round 2: mailboxes, and no handover

Everything above is round 1's. With [connections on many threads](the-gateways-threads.md), the gateway's thread can no longer
write for them. A token now goes to its client's mailbox, whose place is in the `ClientId`, and wakes its stream. An HTTP/2
connection and its streams are one task, so a step's tokens still leave in one write.

All figures are the gateway's µs a token from `baton bench --duration 45 --warmup 25 --drain 0 --seed 1`, with `--http2` or without, one run
each. The machine was busy with other work (a load average of 20 to 110 on 32 cores), so each row's builds ran at the same time, and
only figures in one row can be compared. Three copies of one build in one row gave 6.17, 6.18 and 6.31.

| The change | | Without it | With it | Round 1 |
|---|---|---|---|---|
| plain code: hyper and h2 do everything (12c154d) | HTTP/2 | | 7.9 | 5.3 |
| | HTTP/1.1 | | 21.1 | 14.6 |
| prefetches, reused buffers, and chunks past hyper (ae6838f) | HTTP/2 | 11.1 | 8.6 | 6.5 |
| | HTTP/1.1 | 23.3 | 20.0 | 17.4 |
| a connection keeps its decode node within 4 ms, and not 2 | HTTP/2 | 5.9 | 5.5 | 5.5 |
| … within 8 ms. 16b3bc7 allows a quarter of a step, up to 38 ms | HTTP/2 | 5.9 | 5.1 | 5.5 |
| huge pages for the heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`), not adopted | HTTP/2 | 6.1 | 5.9 | 5.3 |

**The first profile was cache misses again**, at about 0.4 µs each: the mailbox, the waker, the stream's future, the allocator's bins
and the tokenizer's table, one after another. Each is now asked for a stage ahead.

**The handover is gone, and half of it came back.** Leaving HTTP/1.1 to hyper cost 1.45 times round 1. Now hyper stays for the
connection's whole life and decides all framing, which is where round 1 let a hidden request through. Only while it has nothing to
write do chunks go straight to the socket. We did not measure that apart from the prefetches. The price is hyper's buffers: 45 KiB a stream, against 14.

**Where it ended.** The whole fleet's CPU a token over round 1's, in three pairs of runs just after 991d195:

| | | | | Wanted |
|---|---|---|---|---|
| HTTP/2 | 1.16 | 1.00 | 0.97 | 0.85 |
| HTTP/1.1 | 0.98 | 0.94 | 1.11 | 1.0 |

So on that machine the gateway costs what it did, and the target for HTTP/2 was missed. A third of it is the kernel, and no function of ours is over 6%.

**Wrong guesses.**
- That dealing connections round the decode nodes evenly would cut the writes. Alone it changed nothing: a node's step varies by more than 2 ms, so
  each connection still had streams on five nodes of eight.
- That the fake tokenizer's 2 MiB table could be replaced by inverting the hash halfway, with one of 64 KiB. It took as long, and was dropped.

## Round 2: misses in batches

On a quiet machine a token then cost 1.12 times round 1's over HTTP/2, and 1.22 times over HTTP/1.1. A small test said why the prefetches had done so little.
On these virtual machines **one miss takes 460 to 490 ns**, or 280 to 315 on huge pages. Asked for together, 16 take 43 ns each, and 256 take 22.
So asking two streams ahead still stalled once for each stream. And the tokenizer's entry, asked for at delivery, was missed again when it was used.

Figures are the gateway's µs a token from `baton bench --duration 36 --warmup 20 --drain 0 --seed 1`, without link-time optimization. Each row's builds ran at the
same time on eight cores of a busy machine (a load average of 30 to 75 on 32 cores), so only figures in one row can be compared.

| The change | | Without it | With it |
|---|---|---|---|
| a connection prefetches 32 streams at once: their state, then their mailboxes, then their tokens' text (79f9612) | HTTP/2 | 7.40 | 6.82 |
| the scheduler does the same for 8 writers, and charges them together (79f9612) | HTTP/1.1 | 23.4 | 20.2 |
| … for 32 writers, not adopted | HTTP/1.1 | 23.4 | 20.2 |
| a stream stays with its connection up to 16,384 prompt tokens, and not 4,096 (measured at 32,768) | HTTP/2 | 8.27 | 7.84 |
| h2 encodes after every 8 streams, into a buffer of ours (807e142); three copies of each | HTTP/2 | 6.04 to 6.15 | 5.77 to 5.89 |
| … again | HTTP/2 | 5.61 to 5.69 | 5.35 to 5.41 |
| no delivery thread below 100,000 updates a second; two copies of each | HTTP/2 | 5.63, 5.71 | 5.52, 5.57 |

**A caught-up HTTP/2 stream is a struct, and not a future**, because nothing can be prefetched through a future.

**Most writers were not in the writers' queue.** A writer waited in its tenant's account whenever that was shorter, which in one step's 180 tokens it
often is. There it had no neighbour to be prefetched with. It now leaves only a long or slow queue.

**A few long prompts made a third of the writes.** Each went to the decode node with its prefix, so every connection had a stream on most nodes. Keeping them with
their connection cut the gateway's writes from 2,370 a second to 1,690. The cache still wins while prefill is short, so other traffic lost little. Over HTTP/2, one run each,
`agents` at 440 a second was 98.9% good before and after. `mooncake-conversation` at 66 was 100% good and 34.1% cached before, and 99.9% and 33.1% after.

**h2 took a cold slot for each queued frame.** Encoding a few frames at a time reuses the same slots, and the write still comes after the last. It costs a connection 16 KiB.
Encoding after 4 streams, or after 16 into 32 KiB, was no different.

**What failed.**
- Asking h2 for each stream's capacity, to make it load a batch of streams early: 6.99 against 6.82. Its lock probably keeps the misses from overlapping.
- Huge pages for the heap: 8.08 against 8.27, and 7.53 against 7.84. Not adopted.
- We suspected long probes in the fake tokenizer's table. They average 1.5.

**Not built.** One mailbox for each connection would save part of delivery, which is 5% of the gateway. Tasks that write for many HTTP/1.1 connections would save the
scheduler's part, and lose its fairness.

**What is left** over HTTP/2 is flat. A third is the kernel, and half of that is going to sleep and waking others, at about 25 µs each. Over HTTP/1.1 the kernel is three quarters.

**Where it ended.** The whole fleet's µs a token at 1779495, with link-time optimization, side by side with round 1 on the same eight cores, in two pairs of runs. The workers had become cheaper too.

| | Round 1 | Now | Over round 1's | Wanted | The gateway's part, then and now |
|---|---|---|---|---|---|
| HTTP/2 | 10.02; 8.93 | 9.07; 8.14 | 0.91; 0.91 | 0.85 | 5.03; 4.48, and 4.85; 4.43 |
| HTTP/1.1 | 24.8; 21.8 | 24.5; 22.8 | 0.99; 1.04 | 1.0 | 19.6; 17.1, and 20.2; 18.7 |

So the target for HTTP/2 was missed, and that for HTTP/1.1 was met in one pair of two.

## Round 2: fewer writes

A trace of the gateway's system calls showed 1,800 writes a second, for 256 steps. Besides its two large writes, a step had a few of one to ten tokens, and each large one was cut in two at 16 KiB.
Figures are the gateway's µs a token from `baton bench --http2 --duration 36 --warmup 18 --drain 0 --seed 1` (or 48 s), without link-time optimization. Each row's builds ran at once, two copies of each, on twelve cores of a busy machine.

| The change | Without it | With it |
|---|---|---|
| a connection's worker may be a third slower than the lightest, and not a quarter (4169877) | 3.72, 3.74 | 3.54, 3.51 |
| … half, not adopted | 3.54, 3.51 | 3.52, 3.54 |
| a write buffer of 32 KiB (4e6d565) | 3.99, 3.99 | 3.95, 3.93 |
| the tokenizer's table on a huge page (45b487c) | 3.52, 3.54 | 3.46, 3.49 |
| all three | 4.16, 4.16 | 3.78, 3.78 |

**3% of the streams made the small writes.** A worker with two full connections takes 32 ms a step, and one with a single connection 25, which is just over a quarter less. So streams overflowed. The median gap between tokens rose from 31.5 to 31.7 ms.
This suits connections of 100 streams, and others will meet the limit elsewhere. The larger buffer lowers a tenant's HTTP/2 connections to about 3,000. The table is now built at the start, so `bench` no longer counts its 1.5 KiB a stream.

**What failed.**
- Huge pages for the heap. `glibc.malloc.hugetlb=1` left a gateway with 0 to 2 MiB of them, probably because each trim splits them. With no trim and `MADV_COLLAPSE` it had 16 to 20 MiB, and cost 4.30 and 4.26 against 4.40 and 4.39.
  That is 1% of the fleet, and [the soak needs the trim](memory-in-a-long-run.md).
- Huge pages for the program's code. A private copy in each process cost 3% more. Shared, it saved under 1%.
- Over HTTP/1.1, a sixth of the gateway's time is the kernel waking the client, and it wakes others once in 4.2 writes, against round 1's 5.6. We guessed that the client catches up while we render, and rendered 8 or 64 chunks before sending any.
  In two runs that gave 14.8 to 15.3 against 14.9 to 15.0, and 15.5 to 16.3 against 15.9. Nor did waking a helper after 15 ms, a slice of 4 ms, or BBR make a difference that we could see.

**Not built.** Ticks and needless calls to `epoll_wait` looked like about 1% of the fleet in the trace.

**Where it ended.** The whole fleet's µs a token. The first two rows are side by side on a busy machine, without link-time optimization. The others are release builds of d62a1df, [taking turns](the-second-benchmarks.md#one-gateway-and-the-cost-of-a-token) with round 1.

| | Round 1 | Now | Over round 1's | Wanted |
|---|---|---|---|---|
| HTTP/2, at once | 7.67; 7.58 | 7.26; 7.23 | 0.95 | 0.85 |
| HTTP/1.1, at once | 17.5; 18.3 | 17.9, 17.3; 19.6, 19.3 | 1.00; 1.06 | 1.0 |
| HTTP/2, in turns | 8.50; 6.41; 8.92 | 5.86; 6.59; 6.73 | 0.69; 1.03; 0.75 | 0.85 |
| HTTP/1.1, in turns | 17.8; 15.2; 17.8 | 13.9; 19.8; 20.0 | 0.78; 1.31; 1.13 | 1.0 |

The median for HTTP/2 meets its target. But round 1 alone ranged from 6.4 to 8.9, and the runs at once repeat to 1%, so we believe those: both targets were probably missed.

`baton chaos overload-3x --seed 2249321796` ran once with these changes, on four cores that it shared with builds. Memory was flat, but **it broke P2**: 4 streams of 581 ended late, by up to 523 ms. We did not trace that.
