# What a commit costs

**Problem.** The ID table now has each token on disk before it is delivered. What does that cost in CPU and delay, beside 14b02db1? And does a sampled answer outlive its zone?

## Method

"Old" is 14b02db1, and "new" is a2ae61bc. Both have the `quick` profile, in which [a token costs about 6% more](link-time-optimization.md) than in a release build. Each ran under its own load generator. The old one has no `--sampled`.

    cargo build --profile quick    # in each checkout
    tools/scale/commit-cost.py main|alone|zone SEED OLD_BATON NEW_BATON

The machine was a virtual one with 32 EPYC cores, and ran nothing else. The fleets of a job ran at once, each with its load generator on cores of its own, which each seed dealt in another order.
All replicas shared one virtual disk with ext4 and a write-back cache. When it was idle, a synced write of 4 KiB took 0.20 to 0.30 ms (`dd bs=4k count=1000 oflag=dsync`).
During the main job's three runs, the cores together waited 111, 70 and 24 s for their host, against about 2,900 s of CPU used in each.

The commit time is the gateway's `baton_commit_time_seconds` over the scored seconds. Its mean is exact, but its percentiles are only the bounds of buckets. Every run is below, and semicolons part the seeds.

## The main job

Six fleets of 2 + 8 had five cores each, so twelve replicas synced to the one disk. The seeds were 842171 to 842173.

    baton bench FLAGS --duration 300 --warmup 120 --drain 10 --seed SEED

In all 18 runs no token was wrong, no request was refused, failed or left silent, and all five promises held. At most 0.1% of gaps were under 5 ms.

| `--load 1.0`, over HTTP/1.1 | Old | New | New, `--sampled` |
|---|---|---|---|
| Good, % | 100.00 in each | 100.00 in each | 100.00 in each |
| … of long prompts | 100.00 in each | 100.00 in each | 100.00 in each |
| The fleet's CPU, µs a token | 23.79; 23.24; 23.78 | 26.27; 25.19; 25.81 | 26.13; 25.05; 25.66 |
| … the gateway | 17.68; 17.41; 17.75 | 16.78; 16.31; 16.67 | 16.71; 16.23; 16.56 |
| … the three replicas | 1.81; 1.74; 1.80 | 5.48; 5.10; 5.23 | 5.43; 5.07; 5.23 |
| … decode | 2.38; 2.24; 2.33 | 2.29; 2.13; 2.20 | 2.27; 2.11; 2.18 |
| … prefill | 1.35; 1.30; 1.35 | 1.32; 1.27; 1.32 | 1.32; 1.26; 1.30 |
| TTFT at p50, ms | 68.6; 68.1; 68.6 | 73.7; 73.2; 74.2 | 73.7; 73.2; 74.2 |
| … at p99 | 159; 158; 158 | 166; 163; 165 | 165; 163; 167 |
| … the slowest | 571; 489; 713 | 590; 490; 651 | 604; 678; 606 |
| Gap at p50, ms | 32.6; 32.5; 32.6 | 32.5; 32.4; 32.5 | 32.5; 32.4; 32.5 |
| … at p99 | 36.9; 36.6; 36.9 | 43.8; 43.3; 43.8 | 43.8; 43.0; 43.8 |
| … the longest | 53; 49; 67 | 102; 166; 89 | 93; 166; 95 |
| Slowest cancel, ms | 23; 24; 25 | 27; 29; 26 | 36; 28; 29 |
| Mean commit time, ms | | 6.13; 6.00; 6.12 | 6.12; 6.02; 6.06 |

| `--http2 --prefill 2 --decode 8 --rate 240` | Old | New | New, `--sampled` |
|---|---|---|---|
| Good, % | 100.00 in each | 100.00 in each | 100.00 in each |
| … of long prompts | 100.00 in each | 100.00 in each | 100.00; 100.00; 99.71 |
| The fleet's CPU, µs a token | 13.10; 12.41; 13.16 | 15.21; 14.56; 15.13 | 15.75; 14.50; 15.10 |
| … the gateway | 7.71; 7.34; 7.82 | 7.22; 7.03; 7.29 | 7.49; 7.01; 7.30 |
| … the three replicas | 1.25; 1.24; 1.26 | 4.19; 3.92; 4.08 | 4.38; 3.91; 4.03 |
| … decode | 2.33; 2.16; 2.29 | 2.18; 2.07; 2.14 | 2.22; 2.07; 2.17 |
| … prefill | 1.30; 1.20; 1.29 | 1.23; 1.17; 1.25 | 1.29; 1.16; 1.23 |
| TTFT at p50, ms | 102; 144; 120 | 106; 146; 124 | 111; 148; 125 |
| … at p99 | 573; 627; 586 | 578; 627; 594 | 651; 651; 655 |
| … the slowest | 1,249; 1,390; 1,580 | 996; 1,294; 1,615 | 1,254; 1,350; 3,120 |
| Gap at p50, ms | 45.3; 45.6; 45.1 | 46.8; 47.1; 45.8 | 47.1; 47.4; 47.4 |
| … at p99 | 49.7; 49.7; 49.4 | 54.0; 53.5; 53.0 | 54.3; 54.0; 53.2 |
| … the longest | 136; 246; 198 | 130; 174; 138 | 305; 168; 139 |
| Slowest cancel, ms | 22; 23; 23 | 26; 21; 23 | 27; 23; 21 |
| Mean commit time, ms | | 6.61; 6.54; 6.45 | 6.69; 6.52; 6.45 |

In every new run, the median commit took 5 to 10 ms, and p99 was 10 to 20. The slowest that was sampled took 50 to 75 ms with the first and third seeds. With the second it took 100 to 200 ms in all four fleets, which points to the shared disk or the host.

## One fleet alone

This shows how much of the commit time comes from sharing the disk. It is `--load 1.0 --sampled --duration 40 --warmup 15 --drain 1` on five cores, with seeds 842181 to 842183. Each run was 100% good, with no wrong token.
The runs are shorter, and the machine was otherwise idle, so do not compare their CPU with that above.

| | New |
|---|---|
| Mean commit time, ms | 5.39; 5.37; 5.25, with p99 under 10 and the slowest under 20 |
| Gap at p99, ms | 35.8; 36.4; 36.1 |
| … the longest | 43; 43; 43 |
| TTFT at p50, ms | 65.0; 67.6; 67.6 |
| … at p99 | 152; 158; 163 |
| The fleet's CPU, µs a token | 23.07; 23.19; 21.18 |
| … the three replicas | 5.03; 4.73; 4.30 |

## A zone lost among 300 workers

These are [the earlier runs' two loads](a-zone-lost-among-300-workers.md), with seeds 842191 to 842193. The zone with the table's leader is lost at 20 s. The light load had 8 cores, and each heavy one had 12. No load generator was over 10 ms late.

    BATON_THREADS=1 baton bench --zones 3 --gateways 6 --prefill 60 --decode 240 --pages 30000 --page-bytes 128 --http2 --threads 2 --warmup 20 --drain 30 --zone-failure lost
    LIGHT="--rate 100 --duration 30"
    HEAVY="--rate 200 --extra 0..50=documents:0.1 --duration 50"

| | New, `$LIGHT --sampled` | New, `$HEAVY --sampled` | Old, `$HEAVY` |
|---|---|---|---|
| Streams resumed | 184; 185; 199 | 441; 414; 452 | 445; 444; 454 |
| Failed, left silent, wrong or `busy` | 0 | 0 | 0 |
| Second texts | 0 | 0 | not sampled |
| Longest pause, s | 0.95; 0.93; 1.09 | 1.66; 1.76; 1.36 | 1.64; 1.78; 1.80 |
| Good, % of those sent after the loss | 100.00; 100.00; 99.90 | 100.00 in each | 99.99; 100.00; 100.00 |
| 99% good again after, s | 1 in each | 1 in each | 1 in each |
| TTFT at p99, ms | 418; 268; 569 | 257; 322; 249 | 240; 264; 248 |
| Slowest reply to a cancel, ms | 31; 31; 116 | 44; 46; 117 | 29; 27; 28 |
| Still on pace when the drain ended | 8; 8; 6 | 30; 50; 41 | 32; 50; 42 |

All five promises held in all nine runs. The streams of the last row were checked as far as they had come.

## The short runs again, at e87bebae

Fixes to the table, its client and the gateway followed a2ae61bc. So the lone fleet and the lost zone ran again, on another machine of the same kind, whose idle disk synced in 0.23 to 0.30 ms.
This time an old fleet also ran alone, in turn with the new one and with the same seeds, 842281 to 842283. Each run was 100% good, with no wrong token.

| One fleet alone | Old | e87bebae, `--sampled` |
|---|---|---|
| The fleet's CPU, µs a token | 20.61; 22.07; 18.55 | 26.95; 24.02; 25.16 |
| … the gateway | 14.80; 16.05; 13.50 | 17.03; 15.37; 15.46 |
| … the three replicas | not kept | 5.79; 4.91; 5.48 |
| TTFT at p50, ms | 63.7; 64.5; 63.5 | 69.1; 68.6; 77.3 |
| … at p99 | 139; 157; 164 | 134; 162; 162 |
| Gap at p99, ms | 34.3; 34.6; 33.0 | 37.6; 37.1; 50.9 |
| … the longest | 39; 40; 40 | 47; 63; 105 |
| Mean commit time, ms | | 5.89; 5.53; 5.73, with the slowest under 20 |

**Here the new fleet took 31%, 9% and 36% more CPU.** The host was busier in its turns: the cores waited 25, 4 and 8 s over each of them and the zone's run after it, and 0.03 s in the old fleet's. That may be the cause, but it is not shown.
In the third new run the median gap was 37 ms, not 31, and CPU moved from prefill to decode workers. A worker had probably changed its role.

| A lost zone, with seeds 842291 to 842293 | e87bebae, `$LIGHT --sampled` | e87bebae, `$HEAVY --sampled` | Old, `$HEAVY` |
|---|---|---|---|
| Streams resumed | 197; 217; 183 | 437; 452; 435 | 421; 446; 426 |
| Longest pause, s | 1.20; 1.36; 0.99 | 1.53; 1.70; 1.55 | 1.63; 1.82; 1.56 |
| TTFT at p99, ms | 438; 346; 420 | 218; 279; 279 | 228; 243; 291 |
| Slowest reply to a cancel, ms | 122; 29; 117 | 51; 116; 120 | 120; 114; 48 |
| Still on pace when the drain ended | 10; 12; 11 | 39; 39; 33 | 41; 38; 38 |

All nine were 100.00% good and kept the five promises. Nothing failed, was left silent, was wrong, got `busy` or got a second text.

## What it shows

- **CPU:** a token costs about 2 µs more. That is 8 to 10% at load 1.0 over HTTP/1.1, and 15 to 20% at 240 requests a second over HTTP/2. The replicas take 2.7 to 3.7 µs more, and the gateway 0.2 to 1.2 less. Those fleets ran side by side. Short runs in turn at e87bebae gave 2 to 6.6 µs more, so a further rise since a2ae61bc is not ruled out.
- **Delay:** a token waits about 6 ms, which TTFT shows at load 1.0. An idle sync is a twentieth of that, and sharing the disk with three more fleets adds under 1 ms. The rest is probably the gateway's wait for its next batch, which is up to 8 ms with 400 or more requests open, but it was not traced.
- **Gaps:** p99 is 4 to 7 ms longer when four fleets share the disk. For one fleet alone it was about 3 ms longer in two runs, and 18 in the third.
- **`--sampled`** costs no CPU that these runs can show. At 240 requests a second its TTFT at p99 was 25 to 75 ms longer on each seed, and one first token took 3.1 s. Neither was traced.
- **A lost zone** lost none of the 3,796 sampled answers that were resumed, and paused them about as long as the old build paused its own. The earlier heavy run's `busy` and late cancels did not come back in either build, which supports the guess that it was short of CPU.

## Not measured

- A slower disk, replicas on separate machines, or the commit time across zones. Whether this virtual disk's syncs outlive its host's power is unknown.
- The highest rate that is 99% good. At 240 the median gap is 1 to 2 ms longer than it was, and nearer to the objective of 50, so that rate may be lower.
- The runs of 300 s at any commit after a2ae61bc.
- A release build, several shards, a real engine, and the bytes written to disk for a token.
- A zone lost at load 1.0, which for that fleet is 4,800 requests a second. These loads are 2% and 5% of it.
