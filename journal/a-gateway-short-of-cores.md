# A gateway that is short of cores

## The problem

[An independent check](the-second-audit.md#the-last-passes) found cancels late, and 503s with every gateway up, when a gateway of eight threads shared
eight cores with twelve busy workers. Its threads were waiting for a core, and we had left it at that.

Every run here is `taskset -c 0-7 tools/audit/run PART`, with no link-time optimization, on a machine with a load average of 25 to 80 on 32
cores. Other work ran on those eight too, so this is harsher than a machine of its own, and no two runs had the same conditions.

## Where the time went

We stamped each cancel when it was accepted, read and answered, noted each late round of the main thread with its `schedstat`, and
recorded that thread's context switches with `perf record -e context-switches -c 1 -g --switch-events`. Rounds took up to 364 ms, of which it ran for 30.

**Its locks gave the core away.** In 6 s the main thread was off its core for 4.1 s: 1.4 s after `sched_yield`, 1.1 s asleep on locks, and 1.5 s preempted.
`parking_lot` yields up to seven times before it sleeps, and with no idle core each yield cost 2 ms on average. The standard library's mutex never yields (aa8a64f).
The thread still sleeps on locks whose holders were preempted, mostly the allocator's, but the rounds of 300 ms went.

**The heap's trim stopped it for 40 to 90 ms, every 10 s.** [We had measured 9 ms](memory-in-a-long-run.md), on smaller heaps than this one of 350 MiB. We first skipped the trim on a thread
that was 80% busy (db1a1f6). It still came, in lulls, and an overloaded small node would never have been trimmed. Now a heap of over 128 MiB waits until its thread is under 20% busy (c204a91).

**A whole answer ignored its turn.** Its first 64 KiB were rendered at once, in a turn that should take 0.1 ms, and its tenant's refusals queued behind
hundreds of those. It is now rendered in pieces (bd72ec9). On one thread, `busy` went from 1,406 ms at p99 to 279 in the next run, and was 530 to 890 in later ones at a higher load.

| `saturated-threads` | Late outside the checker's stalls | 503s | From a cancel's head to its answer, p99 | Longest round |
|---|---|---|---|---|
| before, two runs | 9 of 487, 6 of 501 | 4, 1 | 174, 120 ms | 364, 279 ms |
| with the mutex | 0 of 478 | 0 | 52 ms | 159 ms |
| and the first rule for the trim, two runs | 0 | 0 | 51, 60 ms | 123, 134 ms |
| and answers in pieces, three runs | 0 | 0 | 50 to 56 ms | 101 to 116 ms |
| and the second rule, three runs | **1** of 1,482 | 0 | 42 to 53 ms | 70 to 103 ms |
| at 133acdd, two runs under each `--roles` | 0 of 1,978 | 0 | not measured | not measured |

That one was a deadline, 398 ms late. The gateway ended it 492 ms after it had read it, with 482 allowed. The checker had stood still for 420 of the 440 ms after it
began to connect, so it probably wrote the request late. The judge excuses only stalls after the deadline, and we left it so.

Each run also had 26 to 86 timings that were late in a stall. The checker's one thread serves 1,500 clients, and stands still for about half of a run. Its slowest cancels were
often at the other gateway, which was idle and answered them in a few milliseconds.

## One thread is still not enough

| `saturated` | Late outside the checker's stalls | The gateway's thread ran for |
|---|---|---|
| before, with `busy` at 2.2 s at p99 | 0 | **79%** |
| with the mutex and the first rule | 0 | **88%** |
| and answers in pieces, two runs | 0, 0 | **86%, 77%** |
| and the second rule, two runs | 0, **3** at up to 248 ms | **83%, 84%** |
| at 133acdd, four runs | **1** at 306 ms, **1** at 229, **4** at up to 296, 0 | **87%, 89%, 84%**, 90% |

The part demands 90%, so each bold figure is a failure. Where we measured it, the thread was waiting for a core for all but 1 to 3% of the time that was left.
Only the last run passed, when the load average had fallen to 33.

In the three misses of one run the thread had about a quarter of a core. Two of them took 140 ms to be read and 88 ms to be written. Up to 256 writers
then stayed in the shared queue however slow it was, and now they leave it (133acdd). Of the later misses, one waited 215 ms among new connections.
One was on HTTP/2, and probably waited for its tenant's turn: during a burst of new connections, each of two busy tenants has a twentieth of the time.

**This may be worse than before.** None of the four runs before 79f9612, which batches writers, had a miss, and four of the six since have. Quicker refusals also bring
a flood's clients back sooner. The runs are too few and too noisy to tell either from chance. On quiet cores [it had no miss](a-tenants-own-flood.md).

## What we did not do

- **One rule in place of the scheduler's weights and its account for writers.** Those two kinds of miss pull the newcomers' weight in opposite directions, and we found
  no rule that serves both. Credit for an idle tenant would help the second, but with no `--api-keys` anyone can be many tenants.
- **Newest first, or a peek at the first line.** Not built. The first buries a cancel that comes early in a burst. A flood can imitate a cancel's first line, and HTTP/2 and TLS hide it.
- **A lower priority for the connections' threads.** Not built. The workers took most of the cores, and the main thread waits for locks that those threads hold.

## Wrong guess

That the gateway's own threads were taking the cores from its main one. All seven together used 1.2.
