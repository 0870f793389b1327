# Should decode keep a prefix cache too?

Not with the default page size. It was built (`8ae5560`), measured, and taken out again (`a0bbbb1`).
Large pages have since changed the answer: see [one worker](one-worker.md).

## The problem

Prefill's cache saves computing a prefix, but every page is still sent. Over half of `peak`'s prompt
tokens have been seen before, and nine tenths of `agents`', and at load 1.45 decode's pools are three
quarters empty. If those pages stayed on decode, a ticket could name only the rest.

## The prototype

235 lines added and 27 removed, in 17 files, with no tests of its own.

- A reservation carries its pages' [origins](seals.md). They are hashes, so decode still learns the prompt
  only from its pool. Decode holds the longest run that it has, and opens a ticket for the rest.
- A prompt's pages, all but the last, can be shared once they have passed their check. When the last holder
  ends they stay as `cached`, and the one that has been idle longest goes first. A broken seal withdraws
  them. Answers' pages are not kept: they have no origins.
- Every stream still reads and checks all of its pages, and pays the model's time for all of its tokens.
- A conversation prefers one decode node, by its [affinity](prefix-routing.md), while that node's step is
  within 2 ms of the lightest. *No preference* below is the prototype with that line switched off.

It passed 10,000 simulator seeds, and no run below had a wrong token. The figures are from the same change
on top of `1024d17`, against that commit.

## Real processes

Each cell is *no cache → cache*. The two fleets of a row ran at the same time, on the same seed, on a
32-core machine that was overloaded with other work, so compare only within a cell. Pages were counted on
the prototype: the first figure is those sent plus those reused, which is what goes without a cache.

Runs are `baton bench --mix MIX --seed N --duration 55s --warmup 25s --drain 8s`. A cache ends up touching
all of its pool's memory, and that short a run charges it for the first touch. So the *warm* runs wait
longer, and then score 40 s.

**256-byte pages**, 2 prefill and 8 decode, load 1.0. Warm is after 220 s.

| Run | Seed | Pages sent, thousands | CPU, µs a token | gateway | prefill | NIC | decode | First token p50, ms | p99 | Good, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | 458 → 224 | 12.5 → 12.5 | 9.80 → 9.69 | 0.76 → 0.70 | 0.45 → 0.44 | 1.52 → 1.70 | 65 → 69 | 163 → 186 | 100 → 100 |
| | 2 | 437 → 215 | 14.4 → 14.5 | 11.32 → 11.31 | 0.85 → 0.82 | 0.54 → 0.51 | 1.70 → 1.84 | 59 → 60 | 150 → 150 | 100 → 100 |
| | 3 | 467 → 236 | 11.4 → 11.2 | 8.83 → 8.62 | 0.72 → 0.63 | 0.41 → 0.39 | 1.43 → 1.57 | 87 → 87 | 406 → 251 | 100 → 100 |
| `peak`, warm | 1 | 673 → 301 | 11.9 → 12.5 | 9.31 → 9.69 | 0.73 → 0.71 | 0.46 → 0.39 | 1.44 → 1.70 | 69 → 73 | 223 → 309 | 100 → 100 |
| | 2 | 676 → 283 | 12.1 → 12.0 | 9.52 → 9.31 | 0.69 → 0.65 | 0.45 → 0.37 | 1.45 → 1.68 | 70 → 73 | 201 → 174 | 100 → 100 |
| | 3 | 644 → 283 | 12.4 → 12.4 | 9.78 → 9.65 | 0.73 → 0.67 | 0.44 → 0.40 | 1.50 → 1.69 | 69 → 72 | 230 → 240 | 100 → 100 |
| `agents` | 1 | 2,023 → 254 | 25.1 → 24.8 | 14.91 → 14.87 | 3.65 → 3.01 | 2.07 → 1.39 | 4.45 → 5.52 | 47 → 48 | 108 → 108 | 100 → 100 |
| | 2 | 1,986 → 258 | 27.2 → 30.6 | 14.35 → 14.62 | 6.30 → 6.10 | 2.01 → 3.58 | 4.54 → 6.27 | 49 → 52 | 143 → 158 | 100 → 100 |
| | 3 | 2,167 → 293 | 23.0 → 22.6 | 13.54 → 13.56 | 3.41 → 2.79 | 1.93 → 1.16 | 4.10 → 5.10 | 51 → 53 | 136 → 134 | 100 → 100 |

What prefill and the NIC save, decode spends on looking up, naming and evicting pages. Some cancels were
late, in both builds in all the warm runs, and without the cache in `peak` seed 3.

**16 KiB pages**, 1 prefill and 4 decode, load 0.5, `--pages 40000`. Warm is after 80 s, with 20,000 pages
for `peak` and 30,000 for `agents`.

| Run | Seed | Pages sent, thousands | CPU, µs a token | gateway | prefill | NIC | decode | First token p50, ms | p99 | Good, % |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | 109 → 53 | 27.7 → 27.6 | 9.9 → 10.0 | 3.6 → 2.5 | 2.8 → 2.9 | 11.4 → 12.2 | 55 → 54 | 131 → 127 | 100 → 100 |
| | 2 | 113 → 59 | 29.6 → 29.7 | 11.5 → 11.4 | 4.0 → 2.8 | 2.6 → 3.3 | 11.6 → 12.2 | 49 → 51 | 143 → 144 | 100 → 100 |
| | 3 | 126 → 63 | 25.3 → 24.9 | 9.0 → 9.1 | 3.5 → 2.3 | 2.8 → 3.0 | 10.1 → 10.6 | 65 → 65 | 177 → 182 | 100 → 100 |
| `peak`, warm | 1 | 165 → 81 | 26.7 → 24.1 | 9.8 → 9.8 | 3.9 → 2.7 | 2.8 → 1.4 | 10.3 → 10.2 | 63 → 60 | 172 → 164 | 100 → 100 |
| | 2 | 159 → 83 | 26.4 → 23.8 | 9.9 → 9.7 | 3.8 → 2.7 | 2.5 → 1.4 | 10.2 → 10.0 | 62 → 61 | 141 → 137 | 100 → 100 |
| | 3 | 155 → 79 | 26.8 → 24.4 | 10.0 → 9.9 | 3.9 → 2.8 | 2.6 → 1.5 | 10.3 → 10.2 | 61 → 59 | 140 → 137 | 100 → 100 |
| `agents` | 1 | 476 → 53 | 116.5 → 73.0 | 17.4 → 17.5 | 38.0 → 9.2 | 26.1 → 8.4 | 34.9 → 38.0 | 53 → 49 | 169 → 156 | 100 → 100 |
| | 2 | 402 → 64 | 108.3 → 168.9 | 17.5 → 24.6 | 32.4 → 13.9 | 27.3 → 84.2 | 31.1 → 46.1 | 60 → 67 | 165 → 8290 | 100 → 76.22 |
| | 3 | 525 → 60 | 108.4 → 66.6 | 15.8 → 15.6 | 32.4 → 8.5 | 28.2 → 8.0 | 31.9 → 34.4 | 69 → 57 | 228 → 202 | 100 → 100 |
| `agents`, warm | 1 | 750 → 65 | 126.7 → 73.3 | 16.5 → 16.5 | 43.4 → 15.1 | 30.4 → 3.7 | 36.5 → 38.0 | 309 → 303 | 852 → 864 | 97.93 → 97.87 |
| | 2 | 735 → 73 | 130.4 → 76.9 | 17.1 → 17.0 | 44.9 → 16.1 | 30.9 → 4.4 | 37.5 → 39.4 | 334 → 324 | 905 → 905 | 96.82 → 96.69 |
| | 3 | 684 → 61 | 143.0 → 87.9 | 19.3 → 19.9 | 48.9 → 19.1 | 33.5 → 4.8 | 41.3 → 44.2 | 469 → 465 | 1012 → 1012 | 87.87 → 87.15 |

`agents` seed 2 went badly for the cache at both sizes, and with 16 KiB first tokens took up to 10 s. The six
fleets of the warm `peak` runs were starting at that moment, and five of them, of both builds, stalled as
long during their warm-up. We think that the machine was slow to supply fresh memory, but did not prove it.
The cache refused 177 requests in that row, so its first count of pages is low.
Warm `agents` is slow in both builds, and refuses about as many requests in each.

## Balance

`baton sim`, 2 prefill and 8 decode, seeds 1, 2 and 3.

| Run | Streams a node: fewest–most | Good, % | First token p50, ms | Pages saved |
|---|---|---|---|---|
| `--load 1.45` | | | | |
| no cache | 359–364, 395–400, 373–379 | 100, 100, 100 | 86, 91, 87 | |
| cache | 349–375, 384–411, 364–389 | 100, 99.97, 100 | 90, 95, 91 | 54%, 53%, 54% |
| cache, no preference | 359–364, 394–400, 373–379 | 100, 100, 100 | 86, 91, 87 | 36%, 36%, 36% |
| `--load 1.45 --mix agents --duration 100s` | | | | |
| no cache | 77–80, 87–91, 85–89 | 100, 100, 100 | 52, 53, 52 | |
| cache | 64–88, 74–99, 73–98 | 100, 100, 100 | 54, 56, 56 | 87%, 87%, 86% |
| cache, no preference | 77–80, 87–91, 86–89 | 100, 100, 100 | 52, 53, 53 | 72%, 72%, 72% |
| `--load 1.8 --duration 150s` | | | | |
| no cache | 437–443, 436–442, 436–442 | 87.23, 83.09, 85.81 | 114, 134, 123 | |
| cache | 437–448, 437–448, 435–447 | 87.46, 83.2, 86.25 | 116, 132, 123 | 51%, 50%, 51% |
| cache, no preference | 437–443, 436–442, 436–442 | 87.32, 83.33, 85.96 | 114, 132, 122 | 37%, 35%, 36% |
| `--failure pool-full --duration 100s` | | | | |
| no cache | 167–171, 172–177, 176–180 | 98.14, 93.4, 95.38 | 62, 65, 65 | |
| cache | 161–187, 179–204, 177–201 | 100, 99.77, 100 | 61, 64, 64 | 35%, 34%, 35% |
| cache, no preference | 171–174, 188–192, 187–190 | 100, 99.83, 100 | 60, 62, 62 | 32%, 32%, 32% |

The preference spreads the nodes' loads, and costs 3 to 5 ms at the median at load 1.45.

## The choice

No cache on decode. With 256-byte pages it sends half as many pages on `peak`, and an eighth on `agents`,
and nobody can tell: the gateway is most of the cost, and the model most of the time.

And it has a price. A live page has one owner today, so a bad page harms one request, and every free
advances a generation. With a cache neither holds, and the pool, which is the part that most needs to be
obviously right, gains reference counts and eviction.

## When the answer would change

- **Large pages.** At 16 KiB it saved about a tenth of the CPU on warm `peak`, and two fifths on warm
  `agents`. A real model's pages are larger still. These runs were on loopback, so they say nothing of a
  network that is the limit.
- **Pools that fill before steps get slow.** We had not set out to find this one. Streams that share a
  system prompt share its pages, and with tight pools the share good rose from 93–98% to 99.8–100%.

In either case, try it first without the preference. That kept the balance, all of the gain in tight pools,
and about two thirds of the pages saved on `peak`.
