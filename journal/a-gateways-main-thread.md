# A gateway's main thread: cache misses, naps and batches

**The problem.** [At full size](where-the-time-goes.md#what-stands-in-the-way) a gateway's main thread was most of the miss. The goals, beside 14b02db1, were 0.65 for a gateway of the target's shape, and 0.85 for the main job's fleet.
**The first was met with the fake model's own worker (0.62 to 0.64), and just missed once that became an engine (0.67 to 0.68). The second was missed: 1.02 to 1.17, and then 1.26 to 1.32.**

## Method

    D="--prefill 12 --decode 57 --pages 20000 --http2 --rate 555 --model-shares 70,20,8,2"    # one gateway of the target
    M="--prefill 2 --decode 8 --http2 --rate 240"                                             # the main job
    H="--prefill 2 --decode 8 --load 1.0"                                                     # … over HTTP/1.1

S is D with `--shards 8`. Each fleet ran as `baton up` under `baton bench`, from a `quick` build, on five cores of a virtual machine of 32 EPYC cores. Six ran at once, and builds took turns.
CPU is from each thread's `schedstat`, over 7 or 8 s after 13 to 16 s of load, so streams were still piling up. Semicolons part three seeds. No token was wrong. Like fleets in different turns differ by up to a fifth.

## Beside 14b02db1

Each figure is the mean of two like fleets. The first pair of columns has seeds 8231 to 8233, and the second 8251 to 8253. The second new build has the one worker, and everyone else's changes of that hour.

| µs a token | 14b02db1 | These changes, with the old worker | 14b02db1 | 81d2413e |
|---|---|---|---|---|
| D: gateway | 7.66; 8.39; 7.58 | 4.82; 5.40; 4.72 | 7.40; 7.21; 7.09 | 5.02; 4.86; 4.72 |
| … its main thread | 3.16; 3.37; 3.11 | 2.37; 2.63; 2.33 | 3.04; 2.98; 2.93 | 2.48; 2.44; 2.35 |
| … the fleet | 16.5; 17.5; 15.7 | 14.8; 15.8; 13.9 | 16.0; 15.1; 14.8 | 18.1; 17.1; 16.6 |
| … TTFT at p50, ms | 51; 53; 50 | 66; 71; 64 | 51; 50; 50 | 68; 64; 65 |
| … ITL at p99, ms | 26; 28; 26 | 38; 41; 38 | 26; 26; 26 | 39; 38; 38 |
| M: the fleet | 11.5; 13.3; 9.3 | 11.8; 13.5; 10.9 | 12.1; 9.8; 10.4 | 15.3; 12.7; 13.7 |
| … its replicas | 1.5; 1.7; 1.2 | 3.3; 3.5; 2.9 | 1.4; 1.2; 1.3 | 3.2; 2.7; 2.7 |
| … its workers and NICs | 4.2; 4.2; 3.1 | 3.8; 4.1; 3.3 | 4.2; 3.3; 3.3 | 6.7; 5.4; 5.9 |
| H: the fleet | 21.1; 25.5; 19.5 | 22.0; 24.8; 21.9 | 22.2; 20.3; 19.9 | 25.4; 23.4; 23.3 |
| `flood.sh 45000 --http2` for 14 s: the slowest stream's end after a cancel, ms | **807; 644**; 48 | 43; 64; 124 | 44; 74; 85 | 168; 198; 107 |
| … the slowest `busy` | 902; 859; 97 | 75; 110; 801 | 95; 112; 118 | 822; 280; 152 |

All of D, M and H were 100% good. In 81d2413e's first flood, two calls to the cancel route were late in void seconds, by up to 54 ms. So its floods are near the limit of 200 ms, and why was not traced.

## What each change gained

Each row adds one change to the row above. The first is ac65e8ae. The others are one build with throwaway switches, and seeds 8211 to 8213.

| µs a token | D: gateway | … its main thread | S: gateway | M: fleet |
|---|---|---|---|---|
| Before | 8.13; 6.97; 6.37 | 4.58; 3.96; 3.65 | 8.25; 8.38; 8.37 | 16.1; 16.9; 14.9 |
| Cache misses overlap | 6.49; 6.16; 5.93 | 3.34; 3.20; 3.09 | 8.31; 7.62; 7.81 | 16.1; 13.7; 13.6 |
| Naps of up to 2 ms | 5.78; 5.26; 4.96 | 2.71; 2.44; 2.30 | 6.99; 6.57; 5.95 | |
| Links' messages are settled together | 5.81; 5.01; 5.14 | 2.67; 2.32; 2.38 | 6.64; 5.98; 5.62 | 15.1; 12.1; 13.3 |
| Commits are gathered for 16 ms, not 8 | 5.15; 4.91; 4.68 | 2.52; 2.40; 2.30 | no change | 11.9; 11.4; 11.0 |

- **Cache misses.** A profile of a smaller fleet on a busy machine looked like the one at full size: two fifths of the main thread waited for a run, its buffer, a request or the end of its log. Only steps had prefetched, and not their runs.
  Now a run holds four tokens in itself, and packing, outcomes and commits prefetch too. Those functions and the prefetching then had about a seventh.
- **Naps.** D's main thread woke 3,500 times a second, and now 800. A nap is 2 µs for each open request, so a quiet gateway takes almost none. It costs about 5 ms of TTFT.
- **Settling** looks at every replica of every shard, and followed each read. So doing it once for all ready links gains only with shards.
- **Batches.** Three quarters of the replicas' time is spent for each batch: wake-ups, sends and syncs. The longer interval costs 5 ms of TTFT, and 6 ms of ITL at p99. Sharded tables had it already.
  An engine whose steps take under 16 ms now has tokens merged at a gateway with over 800 open requests.

## What lost, or was not built

| | D's gateway, µs a token | |
|---|---|---|
| One thread for clients, not three | 5.72; 5.24; 5.12, from 5.15; 4.91; 4.68 | In M it gained 3%. Connections would also have to move once it is full |
| No thread but the main one | 5.71; 6.30; 5.93, from 7.97; 6.78; 6.71 | On four cores, and before the first change. It fell behind: 20 to 70% of gaps were under 5 ms |
| Naps for the clients' threads too | 8.04; 6.94; 7.06, from the same | They woke more often, not less |

- **Fewer reports of load.** One leaves in the same write as its step, and decoding and taking it were under 1% of the main thread.
- **A turn that is parsed again at each gateway.** That work is on the parsers' threads. To save it, gateways must share tokens, or a conversation must keep to one. Neither was built.
- **Naps for replicas.** Each of a commit's wake-ups causes the next, so we expected only delay, and did not try.

**Wrong guess:** that wake-ups were most of it. With naps alone, D's main thread still took 3.5 to 4.2 µs a token at 650 wake-ups a second. That is what sent us to the profile.

What is left is flat. The kernel has over a third of the main thread, and h2 a quarter of the others. In M the replicas take about 3 µs a token, where those of 14b02db1 took 1.5 and kept no token.
