# A worker's wake-ups, packets and page index

**The problem.** Beside 14b02db1, the main job's fleet was to cost 0.85 for a token, and a gateway of the target's shape 0.65. They were at [1.26 to 1.32, and 0.67](a-gateways-main-thread.md).
With the one worker, workers had become the larger cost, and the target's hosts are short of packets too.

**Both goals were missed.** In turns, the main job's fleet costs 1.00 to 1.07, and that gateway 0.67 to 0.77.

## Where it ended

These are `quick` builds in turn, with seeds 9201 to 9203 and `--duration 100 --warmup 40 --drain 10`, not the contract's 300 s. [H, M and D](#what-each-change-gained) each had five cores of a virtual machine of 32 EPYC cores.
Floods and agents' fleets ran on the others, with one more fleet in the new build's turns. Every run was at least 99.99% good, with no wrong token. 0fd4e4cf has that day's changes to the ID table too.

| µs a token | 14b02db1 | 0fd4e4cf | Ratio |
|---|---|---|---|
| **H: the fleet** | 22.13; 22.62; 20.79 | 22.63; 22.70; 22.28 | **1.02; 1.00; 1.07** |
| … its gateway | 16.48; 16.99; 15.60 | 14.23; 14.40; 14.10 | |
| … its workers | 3.38; 3.32; 3.08 | 4.87; 4.80; 4.76 | |
| … its replicas | 1.86; 1.91; 1.73 | 3.09; 3.08; 3.00 | |
| … TTFT at p50, ms | 67; 68; 67 | 82; 85; 84 | |
| M: the fleet | 11.75; 11.87; 9.88 | 11.85; 12.18; 12.21 | 1.01; 1.03; 1.24 |
| **D: the gateway** | 6.34; 6.65; 5.72 | 4.45; 4.46; 4.42 | **0.70; 0.67; 0.77** |
| … the workers | 4.24; 4.35; 3.79 | 5.82; 5.88; 5.68 | |
| … the fleet | 11.67; 12.10; 10.46 | 12.14; 12.17; 11.88 | 1.04; 1.01; 1.14 |
| … TTFT at p50, ms | 57; 57; 58 | 73; 72; 74 | |

Shorter runs side by side, with four threads, had put that gateway at 0.63 to 0.65, before these changes as after them, and at 0.77 on a host that was short of CPU. They were made before the page index and the table's changes:

| µs a token, [by the method below](#what-each-change-gained) | 14b02db1 | These changes |
|---|---|---|
| H: the fleet | 24.94; 23.47; 24.26 | 25.77; 25.19; 25.88 |
| … its gateway | 18.22; 16.65; 17.41 | 15.83; 15.24; 15.09 |
| … its replicas | 2.42; 2.58; 2.55 | 3.90; 4.05; 4.25 |
| M: the fleet | 12.33; 11.94; 13.77 | 15.07; 14.15; 14.73 |
| D: the fleet | 14.63; 12.72; 13.52 | 14.73; 12.94; 13.59 |
| … its gateway | 7.98; 7.01; 7.35 | 5.17; 4.55; 4.73 |

With no time to drain, 98.1 to 99.6% were good in each of these fleets, old and new.

## What the profiles said

They were sampled by `cpu-clock`, on a machine with a load average of 100 to 230, so only shares are given.

- **Chat is flat.** No function of ours had 5% of a worker. It sleeps for 30 ms and wakes with cold caches, so its cost follows its wake-ups, and those of decodes had nearly doubled.
  A request used to wake its decode for `Reserve`. It now did so for `PullEarly`, `Accepted`, `Sent` and `Staged` too, and the worker's tick woke it ten times a second beside its steps.
- **Agents are not.** Two fifths of a worker's time went to three hash tables: the pool's index, that of host memory, and the worker's own copy of both. Each look was two or three cache misses in a row.
- **A gateway is flat.** `malloc` had about a tenth, from dozens of callers. The largest three were lists that doubled from nothing.

**The floor.** Over HTTP/1.1 each token is one write, and [a bare one costs 7 µs](the-token-path.md#what-we-tried) on loopback. Baton's sends are about two thirds of a gateway's 15.5 µs, since its reader sleeps between tokens.
With workers and replicas as cheap as those of 14b02db1, the main job would still be at about 0.9. So 0.85 needs a cheaper send, or fewer of them, and no token may be held back.

## What each change gained

    D="--prefill 12 --decode 57 --pages 20000 --http2 --rate 555 --model-shares 70,20,8,2"    # one gateway of the target
    H="--load 1"                                                                              # the main job, over HTTP/1.1
    M="--prefill 2 --decode 8 --http2 --rate 240"

These are `BATON_THREADS=4 baton bench … --duration 42 --warmup 24 --drain 0`, from `quick` builds with throwaway switches, and seeds 9101 to 9103. A table's fleets ran at once on a virtual machine of 32 EPYC cores that ran nothing else.
In the first seed's run its cores waited 77 s for their host. Each row adds a change to the row above. The counts are of that first run, since in the others the sampling overran the fleets' ends.

| D, µs a token | Workers | Gateway | Decodes' wake-ups a second | TCP segments a second |
|---|---|---|---|---|
| 14b02db1 | 5.16; 4.44; 4.79 | 7.98; 7.01; 7.35 | 3,918 | 23,731 |
| c80b944d | 7.31; 6.50; 6.90 | 5.16; 4.56; 4.74 | 6,332 | 19,089 |
| A tick waits up to 50 ms for a step's end | 7.04; 6.25; 6.67 | 5.14; 4.56; 4.75 | 5,635 | 19,173 |
| `Accepted` waits up to 10 ms for `Sent` | 7.02; 6.23; 6.59 | 5.13; 4.56; 4.72 | 5,493 | 17,642 |
| `PullEarly` waits up to 10 ms for `Staged` | 6.83; 6.04; 6.45 | 5.13; 4.50; 4.70 | 5,218 | 17,112 |
| Smaller streams, and lists that begin at their size | 6.89; 6.08; 6.50 | 5.17; 4.55; 4.73 | 5,183 | 17,330 |
| *Not kept:* `PullEarly` waits 25 ms | 6.94; 6.12; 6.51 | 5.18; 4.55; 4.71 | 5,229 | 17,699 |

| Workers, µs a token | H | M |
|---|---|---|
| 14b02db1 | 3.81; 3.77; 3.81 | 3.38; 3.25; 3.56 |
| c80b944d | 5.94; 5.86; 5.99 | 6.27; 6.00; 6.05 |
| The three waits | 5.61; 5.44; 5.61 | 5.86; 5.62; 5.57 |
| Smaller streams and lists | 5.51; 5.42; **5.98** | 5.73; 5.34; 5.54 |

The waits took 7% off workers, and a tenth off D's segments. They cost up to 1.5 ms of median TTFT in D and H. With a real engine, a pull's head start is up to 10 ms shorter, which was not timed.

**Smaller streams and lists showed no gain in D**, where the profile had promised 3 to 5%. They gained 1 to 5% in M, whose batches are the largest, and stay for that. In H's third run a worker seems to have changed its role.

## The page index

`hashbrown` does not say where a bucket is, so it cannot be prefetched. We had read ahead with dummy lookups, which overlap only as far as the processor runs ahead.
`SlotTable` probes linearly, keeps a tag beside each slot's number, and so reads one line that can be asked for. It takes about the same memory.

Its first draft listed every slot under its label. A prompt that is repeated leaves its last block each time, so one client could have built a cluster through which all others' lookups walk. The worker now only counts such duplicates.

The test was 150 conversations of about 100,000 tokens, at 25 turns a second, on `--profile instant --prefill 2 --decode 7 --page-bytes 128 --pages 120000 --host-pages 1000000`. The two new builds ran at once on the same five cores, in the turns above.

| | Workers' CPU, ms a turn | Prompt tokens cached, % |
|---|---|---|
| 14b02db1 | 18.5; 19.4; 17.7 | 96.7 in each |
| 0fd4e4cf without `SlotTable` | 30.4; 31.2; 29.2 | 46.8; 56.3; 67.2 |
| 0fd4e4cf | 28.1; 28.6; 26.4 | **33.8; 37.0; 24.8** |

It gained 8 to 10%, though it computed more. The lost hits were not the index's doing: [one decode kept every conversation](bugs/one-decode-kept-every-conversation.md), which is fixed. These times were taken before that fix.
With the `quillmark` profile, in the simulator, that trace at 3 turns a second was 95.2% cached both at b867a9ef and with `SlotTable`, and `--mix agents` 93.1% in both.

## Why the first token is later

D's median TTFT is 14 ms above that of 14b02db1. The same method, with two switches:

| D | TTFT at p50, ms | Gateway, µs a token | Fleet |
|---|---|---|---|
| 14b02db1 | 57.1; 56.8 | 7.03; 7.32 | 12.84; 13.42 |
| **Naps of up to 2 ms, and commits gathered for 16 ms** | 70.7; 71.7 | 4.49; 4.60 | 12.77; 13.23 |
| No naps | 66.6; 66.6 | 4.97; 5.10 | 13.48; 14.08 |
| Commits gathered for 8 ms | 66.0; 66.6 | 4.87; 5.00 | 13.65; 14.08 |
| Both | 60.9; 61.2 | 5.39; 5.57 | 14.43; 14.91 |
| Naps of up to 4 ms | 77.3; 77.8 | 4.37; 4.45 | 12.50; 13.00 |
| Two threads, not four | 70.7; 71.7 | 4.48; 4.64 | 12.79; 13.30 |

So naps and the longer batch each cost 5 ms and save about 9% of a gateway, and the other 4 ms is what half of an 8 ms batch would add. Both stay. These are seeds 9102 and 9103. In the run with 9101 the cores waited 268 s for their host, and every TTFT was 110 to 132 ms.

## Cancels in a flood

`flood.sh 45000 --http2` for 12 s is about fifteen times a gateway's rated load, where ten is promised. The first run of each row is that with the host short of CPU.

| | The slowest stream's end after a cancel, ms |
|---|---|
| 14b02db1 | **509**; 44; 28 |
| These changes | **508; 490**; 86 |
| … with no naps, and commits gathered for 2 ms | 44; 53; 47 |

The control was on time in the run with 490 ms, so that broke P2. These then ran for 14 s on twelve cores, beside the fleets of the turns above. Every one had void seconds. Bold runs had late cancels outside those.

| | The slowest, ms |
|---|---|
| 14b02db1 | 238; **654**; 153; **441**; 60; 151 |
| 0fd4e4cf | **651**; 224; **698; 281**; 110; **449** |
| … with no naps | **457; 446**; 153; **293**; 89; 127 |
| … with commits gathered for 2 ms | **425**; 60; 263; 203; 52; 77 |
| At 30,000 a second: 14b02db1 | 51; 24; 28 |
| … 0fd4e4cf | 41; 91; 78 |

At 45,000 both builds are at the edge of a collapse, and the new one falls over it more often. The batches are the likelier cause: a gateway takes all of a batch's commits in one round. That is not proved, and **it is not fixed**.
At 30,000 the new build completed 886; 2,889; 4,190 requests a second, against 3,188; 3,870; 5,153.

## What lost, or was not built

- **A tick that waits for a pass's end too.** It saved prefills no wake-up. With it, `a_short_turn_finds_its_decode_in_a_large_fleet_whose_roles_have_changed` failed, and with either wait alone it passes. Why was not traced.
  The tables above were measured with both waits.
- **No early pull for a short prompt.** It would save a message, but real engines would lose their head start, and the mock's figures would be of another path than theirs.
- **No `Staged` or `Sent` unless a transfer is late.** Each would save a wake-up, about 2 to 3% of workers by our estimate, and each changes how a lost transfer is found.
- **Idle NICs** were not changed. All of a NIC's work is 0.5 µs a token.
- **A turn that is parsed again at each gateway** is as it was. Gateways would have to share tokens, or a conversation keep to one.
- **Another allocator** [gains 4 to 5% and costs memory](a-cheaper-token.md#what-lost-or-was-not-built). It was not tried again. [A build with a profile](a-cheaper-token.md#profile-guided-optimization) is still the largest known gain.
