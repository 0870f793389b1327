# A worker's wake-ups, packets and page index

**The problem.** Beside 14b02db1, the main job's fleet was to cost 0.85 for a token, and a gateway of the target's shape 0.65. They were at [1.26 to 1.32, and 0.67](a-gateways-main-thread.md).
With the one worker, workers had become the larger cost, and the target's hosts are short of packets too.

**The fleet's goal was missed: 1.03 to 1.07 over HTTP/1.1, and 1.07 to 1.22 over HTTP/2. The gateway's is just met, at 0.63 to 0.65**, and was before these changes too. In one more run, on a host that was short of CPU, it was 0.77.
Those are short runs side by side, not the three in turn that the goal names. They were made before the page index, and before that day's changes to the ID table.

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
With workers and replicas as cheap as those of 14b02db1, the main job would still be at about 0.92. So 0.85 needs a cheaper send, or fewer of them, and no token may be held back.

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

**Its gain has not been timed.** The profile suggests up to a quarter of a worker's time for agents.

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

A run either keeps up or has a sixth of its cancels late. The control was on time in the run with 490 ms, so that broke P2. The last row points to the naps or the batches, but three runs do not prove it, nor say which. **It is not fixed.**

## What lost, or was not built

- **A tick that waits for a pass's end too.** It saved prefills no wake-up. With it, `a_short_turn_finds_its_decode_in_a_large_fleet_whose_roles_have_changed` failed, and with either wait alone it passes. Why was not traced.
  The tables above were measured with both waits.
- **No early pull for a short prompt.** It would save a message, but real engines would lose their head start, and the mock's figures would be of another path than theirs.
- **No `Staged` or `Sent` unless a transfer is late.** Each would save a wake-up, about 2 to 3% of workers by our estimate, and each changes how a lost transfer is found.
- **Idle NICs** were not changed. All of a NIC's work is 0.5 µs a token.
- **A turn that is parsed again at each gateway** is as it was. Gateways would have to share tokens, or a conversation keep to one.
- **Another allocator** [gains 4 to 5% and costs memory](a-cheaper-token.md#what-lost-or-was-not-built). It was not tried again. [A build with a profile](a-cheaper-token.md#profile-guided-optimization) is still the largest known gain.
