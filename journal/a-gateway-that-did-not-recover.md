# A gateway that did not recover

**The problem.** One run in three [at 1.1 million tokens a second](the-gateways-threads.md#twice-the-rate) collapsed, and a cancel took 54 s. Only its last line was kept.

    baton bench --http2 --prefill 50 --decode 200 --threads 8 --duration 60 --warmup 35 --drain 5 --seed 28842

On 16 busy cores it collapsed again at the first try, before we had done anything to it. So did a healthy run in which every worker was stopped for 1.5 s.
The main thread was at 100%, in `Gateway::tick`, and no token moved. All but 12 of its 1,154 sockets had bytes unread. All 250 links were redialled every 2 s.

**The loop.**
1. A stall makes the workers' links look silent, and up to 30,000 streams lose their workers at once.
2. Each tick looked at every waiting request. That now outlasted the 20 ms between ticks, so the next began at once, and the main thread nearly always held the gateway's lock.
3. A thread that found 64 events posted queued for that lock, to run them itself. The lock is not fair, so the links' thread starved, and cancels went unread.
4. So pings were neither sent nor heard. The main thread was not paused, and blamed the workers. Back to 1.

**The fix** (e0bb7e3).
- Waiting requests are looked at 64 to a turn, with the sockets served in between. Deadlines are still looked at in every tick.
- A thread that finds the queue full waits for it to be taken, and not for the lock. The queue holds 1,024.
- The main thread probes the links' thread. While a probe has waited over 100 ms, silence counts against no worker.

**Every run with a stall**, on a shared machine whose host took up to a quarter of its time, in builds without link-time optimization. The gateway was often short of CPU, and shed load.

| Build | What was stopped, and when | Scored | Tokens a second | Slowest cancel | Failed | |
|---|---|---|---|---|---|---|
| Before | workers, 1.5 s, after it had collapsed by itself | 35 to 120 s | 3,200 | 105 s | 757 | never recovered |
| Before | workers, 1.5 s at 15 s | 35 to 50 s | 17 | 38 s | 261 | never recovered |
| Turns, and a queue of 64 | the same | 35 to 70 s | 395,000; 485,000 | 22 s; 32 s | 0 | in the second, links were lost again for 10 s |
| The fix | the same | 35 to 50 s; to 65 s | 529,000; 664,000 | 207 ms; 330 ms | 0 | |
| The fix | workers, 1.5 s at 22 s | 18 to 35 s | 769,000 | 84 ms | 0 | |
| The fix | workers, 1.5 s at 40 s | 35 to 60 s | 677,000 | 868 ms | 0 | |
| The fix | the same | 35 to 70 s | 652,000 | 6.2 s | 1,117 | sockets were already going unread before the stall |
| The fix | in turn: the links' thread, the gateway, all but a fifth of one core, half the workers | 15 to 85 s | 544,000 | 3.6 s | 0 | the gateway itself stood still for 2 and 3 s |

With the fix no link was lost twice, and after all workers were stopped every stream was running again within about 8 s. The 1,117 got `unavailable` while no worker could be reached.

**P2 is not shown to hold at this size.** One of the three runs that scored a stall of the workers kept it. We did not find why the other two did not. Other work shared their cores.

**What it costs**, with no stall. Side by side at load 0.6, the fix and its parent both cost 7.18 µs a token, and were 100% good. Taking turns at load 1.0:

| | Good, % | Tokens a second | Gap at p99, ms | Slowest cancel, ms |
|---|---|---|---|---|
| The parent | 93.6; 93.8 | 1,062,000; 1,061,000 | 50; 50 | 56; 47 |
| The fix | 93.6; 93.4 | 1,061,000; 1,060,000 | **60; 61** | 48; 63 |
| The fix, on a busier machine | 94.0; 84.3 | 1,059,000; 949,000 | 60; 62 | 108; 122 |
| 55336fa, between those two | 100 | 1,087,000 | 43 | 65 |

We do not know which part lengthens the gap. The 6% that both refuse is the limit on memory of 9a237fc, which they reach at about 33,000 streams.

**Wrong guesses.** That it was a deadlock, flow control or the door's limits. Then, that turns and the new wait would be enough: with a queue of 64, the other threads
seem to have handed in only that many events for each of the main thread's slow turns, and 40 MB of requests lay unread. The longer queue and the probe went in together, so neither was measured alone.

## Tried again in round 4

The 6.2 s did not come back. A gateway had three cores of its own, and 50 + 200 workers shared four with the load, over HTTP/2. With 31,000 to 42,000 streams open, every worker was stopped for 1.5 s, twice.
The slowest of 900 cancels took 91 ms, and a control beside the gateway 36 ms. The run above had no control, and its gateway shared its cores, so its cause is still not known.
`tools/audit/run --timings` has a smaller trial, with 12 workers.
