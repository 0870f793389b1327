# What a worker costs

## The problem

Over HTTP/2 the fleet's CPU a token was 1.12 times round 1's, and is meant to be 0.85. Workers and NICs were 3.2 µs of 7.6, and we aimed at 2.

We expected to find wake-ups. But a request already woke its workers and NICs 6.1 times, against round 1's 9.5, and five of those cannot go: the
reservation, the prompt, the end of its pass, its pages, and its share of the steps. The rest of a profile is flat. A worker sleeps for 30 ms, and
then finds nothing in the processor's caches or its TLB.

All figures are µs a token from `baton bench --http2 --duration 50 --warmup 25 --drain 1`, or within 10 s of that, on six cores of a machine with a
load average of 20 to 70. That adds about two fifths to everything. The builds in one table ran at the same time, and only they can be compared.

## What we kept

One run, each row adding to the one above, built without link-time optimisation:

| | decode | prefill | NICs | gateway |
|---|---|---|---|---|
| before (0bd3aa9) | 3.19 | 1.51 | 0.43 | 6.18 |
| a step prefetches all that it touches (7ffbe65) | 2.79 | 1.48 | 0.43 | 6.17 |
| the pool is mapped 256 KiB at a time (6e4390b), and `Cache` waits for the next call (aa24348) | 2.69 | 1.45 | 0.38 | 6.12 |

- **The step.** Two fifths of its samples were on writing a token to the stream's log and reading it back: the one thing that nobody had prefetched.
  What is left is mostly the TLB's miss on the page that it reads. That needs [huge pages for shared memory](hand-offs-that-wake-nobody.md#huge-pages), which this machine does not allow.
- **The pool** of an elastic worker is still filling for its first minutes, and page faults were a quarter of a NIC's time. Once it is full, this gains nothing.
  Mapping all of it at the start would only have moved that cost out of a short benchmark.
- **`Cache`** has no reply, and seldom a reader for seconds. It now waits up to 200 ms, and a request wakes decode 2.8 times and not 3.3. The price: a next turn
  that comes through another gateway within that time may compute up to 1,024 tokens of the answer again.

**Huge pages for a worker's tables** (4f266a3). Two copies of each, at once:

| | decode | prefill | gateway | all |
|---|---|---|---|---|
| none | 2.11, 2.13 | 1.15, 1.17 | 5.65, 5.64 | 9.24, 9.31 |
| **the tables** | 2.03, 2.04 | 1.09, 1.12 | 5.58, 5.64 | 9.06, 9.14 |
| and every heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 2.02, 2.05 | 1.10, 1.09 | 5.41, 5.33 | 8.90, 8.81 |
| mimalloc 2.0, preloaded | 2.04, 2.03 | 1.13, 1.17 | 5.35, 5.22 | 8.90, 8.77 |

The tables are all of a worker's gain, and their size never changes. The last two rows would save a gateway 4 to 5%. We took neither: mimalloc added 15% to the memory of a
stream, and a heap that moves in steps of 2 MiB works against [the trim](memory-in-a-long-run.md). We did not run the soak with either.

**Fat link-time optimisation** (d072f18) took 2.0, 2.8, 4.4 and 4.8% off the whole fleet in four pairs. A release build took four minutes on that busy machine, against two and a half.

## What failed

**`Accepted` in one write with `Sent`** (d9b5851, removed in 047c72f). If a prompt's pass ended within 7 ms, its acceptance waited. That saved a write and a third of a gateway's wake-up for each request,
and about 3% of prefill. The whole fleet's cost did not move (10.63 against 10.66). Then a test found `cached_tokens` at 0 for a cached prompt. That count travels in `Accepted`, which now left
after the pages, so the first token could overtake it.

## Where it ended

At 047c72f with fat optimisation, which has other work on the gateway too. Workers and NICs, and in brackets the whole fleet:

| Seed | Round 1 | Before | After |
|---|---|---|---|
| 1 | 4.83 (10.30) | 4.82 (11.04) | 4.07 (10.03) |
| 2 | 4.50 (9.61) | 4.56 (10.43) | 3.83 (9.33) |
| 3 | 4.67 (9.83) | 4.66 (10.58) | 4.00 (9.51) |

So workers and NICs cost 0.85 times what they did, and what round 1's do. We had aimed at 0.63, and missed. With `--prefill 10 --decode 40` on the same six cores, and thin optimisation,
they went from 3.91 to 3.29 and from 4.02 to 3.41.

At `--load 1.5`, scored from 110 s to 180 s, 99.43% were good against 99.99% before, and of long prompts 100% against 98.80%. That is one pair of runs. An earlier pair, with `Accepted` still waiting, gave 99.97% against 99.99%.
