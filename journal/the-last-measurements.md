# The last measurements of round 3

Everything here is of `514a7e0`, in a full release build, unless it says otherwise. [The last section](#at-the-end-of-the-round) is of `82a5931`, after which came only `2a2ef5a`, which redials a dead process sooner.
Seeds were chosen before their runs. Figures that are parted by semicolons are separate runs. None was left out, and none was run again.
Processors differ between the virtual machines, by up to a factor of 2.

## The simulator: 8 seeds of a million fail

    baton sim --seed 762000000 --seeds 166667    # and 1762000000, and so on up to 5762000000: its six ranges

That is 1,000,002 seeds, 67 million requests and 690 million tokens checked. No token was wrong and no page was lost. **The goal was that none would fail, and it is missed.** Three are mended, and five are open.
`baton sim --seed N --log` replays one.

| Seeds | What fails |
|---|---|
| 762092616, 3762158400, 5762072802 | "The fleet did not recover": 6 s after the last fault, a request of two tokens gets `busy`. See below |
| 762146558, 1762012736, 5762138247 | P5: 3, 5 and 2 refusals came late, at up to 2.7 s. They pass at `0b35692` |
| 762033061 | P2: a cancel got 200 at one gateway, while its request waited at another that was cut off from the first. That stream had no token, and ended 1.5 s later as `unavailable` |
| 4762017869 | A duplicate stood still for 62 s behind a link of 2,000 bytes a second, and got `unavailable`. Its retry finished |

3310005883, which was known, still fails too.

The first three look like one bug. A connection for pages has died while idle, and its sender does not know. Prefill writes into it and says `Sent`, and learns a few milliseconds later that it has ended. But `SendQueue::closed` reports only
transfers that are still under way, so nobody tells the gateway. It waits 0.5 s, tries another pair whose connection is dead too, waits 1 s more, and then has no time left. The mend would be to report a transfer that was sent but not acknowledged as broken.

## The soak

`soak` had neither a slow link nor a corrupting one, so `soak-bad-links` adds both to it. In every minute, one prefill node and one decode node have 2 Mbit/s for 30 s, and bits flip on every connection that carries pages for 10 s.
The links heal in between, because pages are timed coming back only while no fault lasts: a link that was slow throughout would have made that verdict empty.

    baton chaos soak-bad-links --roles elastic --seed 843428949    # and 121310820

Each ran for 30 minutes, alone on a virtual machine of 8 cores. **Both passed**: all five promises held, and nothing was left held.

| | 843428949 | 121310820 |
|---|---|---|
| Requests | 287,868 | 288,702 |
| … good, % | 85.5 | 84.3 |
| … `busy`, and failed | 22,536 and 225 | 23,368 and 220 |
| Wrong tokens, of 78 million | 0 | 0 |
| Bits flipped in pages, and seals that failed | 12,189 and 0 | 11,840 and 0 |
| Streams moved | 34,622 | 34,293 |
| Pages back after healing, ms | 169 | 100 |
| Slowest cancel, ms | 111 | 111 |
| Longest wait for a first token, s | 4.81 | 4.82 |
| The gateway that was never killed, by thirds: MiB | 45.8, 59.5, 57.7 | 48.6, 55.7, 60.0 |
| … open files | 827, 1,053, 959 | 880, 918, 999 |

Workers that were never killed grew by under 1% in the last third. The second gateway passed with little to spare: 8% more memory and 9% more files, where 10% is allowed. The first one's fell.
A trial of 3 minutes before `514a7e0` (seed 2846942462) passed too, and so did 10 minutes on `03b6dca` (seed 418822907).

## Short links and short CPU

    tools/links/rig.sh --pages 70000 --seed 197218507 --link 400mbit --roles fixed --load 2    # and 324870565, 561050581

`peak` on 2 + 8 with 16 KiB pages, for 100 s scored from 40 s, each run alone on a virtual machine of 4 cores. Pools had 70,000 pages, and not 120,000, to fit its 16 GB. No request failed and no token was wrong.

| Links | Load | Wanted | Good a second | Good, % | of long prompts | of the admitted | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| 400 Mbit/s, fixed roles | 1 | 115 a second | 137.8; 135.7; 132.9 | 84.39; 86.20; 86.90 | 64.47; 61.11; 63.16 | 99.98; 99.96; 99.97 | 37; 40; 64 |
| 400 Mbit/s, fixed roles | 2 | 130 a second | 171.5; 167.1; 170.0 | 53.18; 53.63; 55.15 | 40.91; 41.42; 42.57 | 99.98; 99.96; 99.98 | 46; 45; 85 |
| 400 Mbit/s | 1 | 98% | 163.1; 157.2; 152.8 | 100; 100; 100 | 100; 100; 100 | 100; 100; 100 | 57; 82; 135 |
| 400 Mbit/s | 2 | 190 a second | 216.7; 214.1; 222.5 | 67.37; 68.90; 72.47 | 51.63; 52.98; 55.10 | 99.95; 99.98; 99.99 | 127; 185; 125 |
| 200 Mbit/s | 1 | 96% | 160.3; 154.6; 151.0 | 98.40; 98.40; 98.94 | 65.79; 73.61; 60.53 | 99.80; 99.86; 99.77 | 105; 63; 71 |
| fast, but two at 40 Mbit/s | 0.7 | 98% | 111.4; 109.4; 108.7 | 99.91; 99.92; 99.82 | 100; 100; 100 | 99.91; 99.92; 99.85 | 49; 75; 131 |
| fast; workers on one core | 1 |  | 162.2; 157.0; 150.5 | 99.43; 99.84; 98.52 | 98.68; 95.83; 84.21 | 100; 99.87; 99.83 | 76; 83; 197 |
| fast; workers on one core | 2 | within 10% of the best | 254.7; 253.2; 248.8 | 79.32; 81.63; 81.14 | 68.63; 77.98; 70.55 | 99.87; 99.97; 99.99 | 92; 124; 85 |
| fast; workers on one core | 4 | within 10% of the best | 253.5; 260.0; 249.7 | 39.90; 41.43; 40.57 | 34.15; 38.87; 41.73 | 99.63; 99.60; 99.88 | 86; 144; 155 |
| fast | 3 | no pause over 500 ms | 251.0; 259.0; 254.4 | 52.59; 55.70; 55.70 | 47.39; 52.02; 49.34 | 99.61; 99.80; 99.85 | 86; 96; 124 |

Every wanted figure is met. **But with fast links at load 3, two runs of four broke P2.** With seed 324870565, one of 448 cancels and deadlines ended its stream after 345 ms: a deadline, 8 s after a cold start.
In the run on `03b6dca` below, 8 of 450 were late, and the slowest took 510 ms. The fleet shared its four cores with the load generator, and the rig has no control to tell a stall of the machine from Baton's. The cause was not found. Each run prints one example, and both are deadlines that fell 8.0 to 8.5 s after the start, so chance is an unlikely explanation.

With the full 120,000 pages, once each on 8 cores, with seed 609368322:

| Links | Load | Wanted | Good a second | Good, % | of long prompts | of the admitted | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| 400 Mbit/s, fixed roles | 1 | 115 a second | 134.0 | 88.41 | 62.34 | 99.98 | 34 |
| 400 Mbit/s, fixed roles | 2 | 130 a second | 167.2 | 54.60 | 42.94 | 100 | 46 |
| 400 Mbit/s | 1 | 98% | 151.4 | 100 | 100 | 100 | 55 |
| 400 Mbit/s | 2 | 190 a second | 217.2 | 71.24 | 57.06 | 99.98 | 59 |
| 200 Mbit/s | 1 | 96% | 150.6 | 99.59 | 72.73 | 99.93 | 63 |
| fast, but two at 40 Mbit/s | 0.7 | 98% | 107.2 | 99.88 | 100 | 99.89 | 55 |

On `03b6dca`, once each on 4 cores, with 70,000 pages and seed 655019342. At 200 Mbit/s, long prompts were only just half as often good as the rest.

| Links | Load | Wanted | Good a second | Good, % | of long prompts | of the admitted | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| 400 Mbit/s, fixed roles | 1 | 115 a second | 135.5 | 85.35 | 59.74 | 99.99 | 52 |
| 400 Mbit/s, fixed roles | 2 | 130 a second | 177.0 | 56.42 | 45.68 | 100 | 50 |
| 400 Mbit/s | 1 | 98% | 158.5 | 100 | 100 | 100 | 71 |
| 400 Mbit/s | 2 | 190 a second | 212.2 | 67.89 | 53.09 | 99.90 | 187 |
| 200 Mbit/s | 1 | 96% | 156.9 | 99.17 | 50.65 | 99.85 | 80 |
| fast, but two at 40 Mbit/s | 0.7 | 98% | 109.2 | 99.94 | 100 | 99.94 | 48 |
| fast; workers on one core | 1 |  | 157.3 | 99.21 | 92.21 | 99.90 | 79 |
| fast; workers on one core | 2 | within 10% of the best | 260.2 | 83.56 | 77.02 | 99.99 | 265 |
| fast; workers on one core | 4 | within 10% of the best | 249.3 | 39.89 | 34.71 | 99.85 | 361 |
| fast | 3 | no pause over 500 ms | 249.3 | 53.03 | 48.72 | 99.75 | 214 |

## The six workloads

    baton bench --trace azure-conv.jsonl --rate 254.4 --http2 --drain 10s --seed 658697352    # and 678976832, 78217143

Ten workers for 300 s, scored from 120 s, with up to two fleets on each virtual machine of 4 cores. The first rate is 96% of [round 2's best](the-second-benchmarks.md), except for `peak`. No request failed and no token was wrong.

| Workload | Rate | Good, % | of long prompts | Round 2's best rate | Good, % | of long prompts |
|---|---|---|---|---|---|---|
| Mooncake's conversations | 72 | 99.99; 99.93; 99.72 | 100; 99.91; 99.74 | 75 | 99.70; 99.62; 99.53 | 99.51; 99.39; 99.42 |
| Azure's conversations | 254.4 | 100; 100; 100 | 100; 100; 100 | 265 | 99.15; 99.07; 99.04 | 100; 100; 100 |
| Azure's code | 345.6 | 99.66; 99.67; 99.60 | none | 360 | 99.00; 99.29; 99.00 | none |
| `agents` | 460.8 | 100; 99.89; 100 | 100; 99.96; 100 | 480 | 99.20; 99.49; 100 | 99.60; 99.74; 100 |
| `peak` | 240 | 99.66; 99.81; 100 | 100; 100; 100 | the same |  |  |
| The shift | 139.2 | 100; 100; 100 | 100; 99.96; 100 | 145 | 100; 100; 100 | 100; 100; 100 |

Every run has 99% good, at round 2's best rates too. But Azure's code is on the line there, at 99.00% twice, where round 2 had 99.44 to 99.67% on other seeds. Its conversations had 99.12 to 99.28%, and `agents` 99.90 to 100%.

## Against round 2

`e54d9a3` and `514a7e0` took turns on a virtual machine of 32 cores (AMD EPYC) that ran nothing else, both under the new load generator (`--baton`). The first two had seeds 730411 to 730413.

    tools/links/rig.sh --pages 70000 --load 2 --duration 45 --warmup 15 --drain 10
    taskset -c 0-7 baton bench --http2 --duration 42 --warmup 22 --drain 0
    taskset -c 0-7 baton bench --profile instant --prefill 1 --decode 1 --page-bytes 1048576 --pages 2000 \
        --mix fixed --input-tokens 1024 --output-tokens 1 --concurrency 12 --duration 20 --warmup 8 --drain 1

| | `e54d9a3` | `514a7e0` | By the medians |
|---|---|---|---|
| 400 Mbit/s at load 2: good a second | 48.7; 51.1; 16.4 | 204.1; 198.3; 199.0 | 4.1 times |
| … requests that failed | 1,907; 2,640; 3,593 | 0; 0; 0 | |
| … longest pause, ms | 6,109; 2,025; 6,987 | 83; 87; 140 | |
| CPU for a token on 2 + 8 over HTTP/2, µs | 7.57; 7.52; 7.62 | 7.86; 8.38; 7.91 | **4% more** |
| … the gateway's part | 4.11; 4.13; 4.13 | 4.87; 5.22; 4.90 | **19% more** |
| 1 MiB pages, encrypted, GB/s | 5.54; 5.21; 5.08 | 5.27; 4.77; 5.11 | 2% less |

A quick build had suggested that large pages had lost 15%. They have not: the pairs differ by -5, -8 and +1%, and the old build's own runs by 9%. A loss of a few percent cannot be ruled out.
On 8 other cores, `255b9bd` had 7.27; 7.99; 7.41 GB/s, in turns with 7.79; 8.18; 6.65 for `e54d9a3`.

`a686986` was not run again here. [A plainer gateway](a-plainer-gateway.md) compares the cost of a token with it.

## Beside the peers

    baton bench --load 0.5 --duration 60 --warmup 30 --drain 2    # for a peer, add --url URL --model MODEL --no-check --pids FILE

`peak` over HTTP/1.1 on 2 + 8, in turns, with seeds 345086111, 54489990 and 243704111. Each shared 6 cores with the load generator, which is why the load is half. The rest of that machine was busy. Every request was good.

| | CPU for a token, µs | First token, median, ms | p99 |
|---|---|---|---|
| Baton | 13.9; 13.2; 11.5 | 46; 47; 46 | 106; 113; 120 |
| NVIDIA Dynamo 1.6.1, with its mock workers and replies over QUIC | 84.3; 81.9; 77.4 | 76; 70; 70 | 106; 94; 94 |
| SGLang's gateway 1.13.0 with `--upstream-http2`, before trivial workers | 54.1; 49.8; 47.5 | 36; 36; 36 | 37; 37; 37 |

Only the CPU can be compared, since the peers' workers take no time to prefill, and 33 ms for every token. They also move no pages, and their tokens cannot be checked. [Dynamo runs a real tokenizer](the-first-benchmarks.md#what-the-peers-leave-out), and Baton's fake model does not.
Requests a second with no model time were not measured again.

## The late deadlines on the rig

We ran the first 14 s of the run that was late 32 more times at `0b35692`, on eight virtual machines of 4 cores, with both seeds and with a control. In half of them the workers were kept off one core, which did not cure it.

The machine has no idle time for several seconds of the start. The gateway's main thread then waits for a core for 400 to 800 ms of each second, and those seconds are void. The first run on each machine was the worst.
Four runs had no void second, and nothing in them took over 81 ms. The other 28 were over 5% void, and so prove nothing. They had 143 late timings, of up to 754 ms. One of those was outside a void second, in a run that was 86% void.

So the likely cause is that ten workers and a load generator leave the gateway too little of four cores. The two runs that had no control stand as failures, and P2 is unproven for this setup.

## The rig with its generator on other cores

    taskset -c 16-19 tools/links/rig.sh --bench-cpus 20-21 --pages 70000 --link fast --load 3 --seed 324870565

A quick build of 666dc1b, on a virtual machine of 32 cores whose others were busy. The fleet and the control had four cores, and the generator two. The first two seeds are those that were late. **P2 held in all three runs.**

| Seed | Void seconds | Late | Slowest, ms | Good a second | Longest pause, ms |
|---|---|---|---|---|---|
| 324870565 | 0 | 0 of 429 | 25 | 260.9 | 81 |
| 655019342 | 0 | 0 of 470 | 26 | 247.9 | 84 |
| 2209738709 | 0 | 0 of 452 | 23 | 260.4 | 88 |

That does not show that the generator was the cause, since this machine is not late with it on the same four cores either. So we took cores away, in runs of 20 s at e8e44bf. No second was void in any.

| Cores | Seed | Late | Slowest, ms |
|---|---|---|---|
| 4, for the generator too | 324870565; 655019342 | 0 of 94; 0 of 99 | 27; 51 |
| 2 for the fleet | 324870565; 655019342 | **7 of 98**; 0 of 102 | **347**; 171 |
| … twice more, to read the gateway's `schedstat` | 324870565 | **4 of 96; 6 of 102** | **284; 418** |
| The workers on those 2, and the gateway on those and a third | 324870565, twice | 0 of 94; 0 of 93 | 28; 33 |

**On two cores P2 is broken, and the control does not excuse it.** The examples fell about 2 s after the start, when empty workers admit everything. For several seconds each of the gateway's two busy threads then ran for 110 to 130 ms a second, and waited
for a core for about 870. The control seldom needs a core, and so gets one at once: it cannot see this. With the workers just as short, and one more core for the gateway, nothing is late.
The gateway had a quarter of a core, at a load for which it uses 0.94 when it can. That is far beyond twice its rated load, so we changed nothing. The failures on four slower cores fit the same cause, but were not run again on those machines.

## Seeds on the last commit

180,000 more seeds ran at `0b35692`, 30,000 from each of 880000000, 1880000000 and so on up to 5880000000. Two failed, 1880025302 and 4880018526, and both fail at `514a7e0` too. They are like 762033061: a cancel got 200, and a request
with no token ended 1.4 s and 0.4 s later. In all three, a gateway had restarted while it was cut off and missing from the list. In two of them it answered the cancel at once, as if it were the only gateway.
That seems to be outside [what a 200 assumes](one-owner-for-each-id.md#what-is-assumed), but we have not shown it, and the judge is unchanged.

## At the end of the round

`82a5931` took turns with each older commit on a virtual machine of 32 cores that ran nothing else. No token was wrong. The commands are those above, and [that for the cost of a token](a-plainer-gateway.md#the-cost-of-a-token).

| Seeds 61803391 to 61803393 | `e54d9a3` | `82a5931` | By the medians |
|---|---|---|---|
| 400 Mbit/s at load 2: good a second | 46.5; 45.0; 18.2 | 197.2; 206.4; 190.9 | 4.4 times |
| … requests that failed | 3,071; 2,919; 3,249 | 0; 0; 0 | |
| … longest pause, ms | 8,752; 7,318; 1,409 | 90; 66; 180 | |
| CPU for a token over HTTP/2, µs | 8.16; 6.91; 7.00 | 10.95; 7.79; 10.12 | **45% more** |
| Seconds for which the machine's cores waited for their host | 68; 28; 1 | 24; 0; 165 | |

The host was busy, so the cost of a token is poorly measured there: the quietest run of each gives 11% more. It was quiet for the next table, where the same build cost less.

| Seeds 48151621 to 48151623: CPU for a token, µs | `a686986` | `82a5931` | By the medians |
|---|---|---|---|
| HTTP/2 | 7.01; 6.87; 7.09 | 7.47; 6.02; 8.89 | 1.07 times |
| HTTP/1.1 | 13.59; 14.16; 14.10 | 18.93; 17.04; 19.72 | **1.34 times** |

**That is over the limit of 1.25 times**, which the last measurement had only just met. Five sixths of it is the gateway's. We did not look for the cause.

With the same seeds, the peers ran [as before](#beside-the-peers), but at the same time, each with its load generator on 8 cores of its own. Every request was good.

| | CPU for a token, µs | First token, median, ms | p99 |
|---|---|---|---|
| Baton | 21.2; 18.5; 22.5 | 48; 48; 47 | 121; 94; 131 |
| NVIDIA Dynamo 1.6.1 | 104.3; 93.0; 113.5 | 72; 70; 71 | 95; 93; 96 |
| SGLang's gateway 1.13.0 | 70.7; 62.9; 77.0 | 36; 36; 36 | 38; 38; 38 |

**The soak passed**, with seed 1057644035, on 8 cores of a busy machine. Of 291,293 requests, 87.5% were good, 9,877 got `busy` and 181 failed. None of 83 million tokens was wrong, the slowest cancel took 112 ms, and pages were back 117 ms after healing.
By thirds, the gateway that was never killed had 55.0, 60.1 and 59.2 MiB, and 1,002, 1,001 and 952 files. Two earlier soaks, at f07e541 (seed 159161434) and 1106bed (this seed), were stopped half way, because the product had changed.

**Full size was not repeated.** A run takes about 55 core-hours, and the round's 800 were spent.

### The seeds

    baton sim --seed 187300000 --seeds 125000    # and 1187300000, and so on up to 7187300000

Each million is about 67 million requests and 670 million tokens. None had a wrong token.

| Commit | First seed | Failed |
|---|---|---|
| f07e541 | 640000000 | 7640094296: [a false 200](a-gateway-that-nobody-knows.md#a-dead-gateway-is-still-dialled) |
| 3746dec, 19df46d | the same | 2 of the first 275,000, and none of the first 225,000. Neither run was finished |
| 19df46d | 298300000 | 6298308472: [a 503 with no cause](a-gateway-that-nobody-knows.md#a-cancel-just-after-a-start) |
| 297bc26 | 513300000 | none |
| 43d997c | 187300000 | 5187366689: [two streams hang](room-for-one-token.md) |
| 1106bed, and 2a2ef5a without LTO | the same | none |
