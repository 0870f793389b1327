# A busy shard

**The problem.** [At 1.7 million tokens a second](id-table-snapshots.md#the-runs) a shard's leaders kept changing, and after a power cut at half of that its streams paused for 10 to 13 s. The goals were an eighth of the target on one shard, and service within 5 s.

**An overloaded shard now keeps its leader, and a replay takes about half the CPU. But a power cut still paused streams for 12 s, and an eighth of the target has not been run.** Every run here was on a virtual Xeon with a load of 100 to 260 on its 32 cores.
A process waited for its core about as long as it ran, and a miss in the cache took 83 ns even for a bare vector. The generator could not offer 1.7 million tokens a second. So compare only figures of one row, and expect none of them elsewhere.

"Before" is b867a9ef. Replicas were a small program around `shell::start`, with `baton`'s allocator and thin LTO, all on one disk. The load was [`streams`](../crates/ids/examples/streams.rs), with 48 gateways. Each figure is one run unless it says otherwise.

## Overload

Five replicas shared three cores, for 30 s, beside 57,600 streams.

| | Before | After |
|---|---|---|
| New terms | 43 | 0 |
| Tokens a second, in each 10 s | 511,000; 283,000; 448,000 | 933,000; 1,205,000; 1,089,000 |
| Commit p50, ms | 347; 3,454; 1,446 | 60; 83; 184 |
| The slowest commit, s | 13.9 | 1.1 |
| Requests refused | 75,853 | 1,284 |
| Cancels not confirmed in time | 617 of 633 | 623 of 1,535 |

With a core each, there were 29 new terms before, and one after. That one came in the first 10 s, while the load was still rising.

**The cause** was a loop. A busy thread is often 50 ms late, which is an election timeout. Each election made every gateway send its commands again, and the tokens that waited meanwhile stayed in appends of their own.

| Change | Why |
|---|---|
| A busy table waits up to 300 ms longer for its leader, and the leader for its quorum | Every replica applies the same log, so its own work tells it how busy the others are. A table under 5% of a thread waits no longer than before |
| Its proposals gather for up to 4 ms, and its leader naps for a quarter of that | An entry costs each replica a wake-up, a sync and two messages, whatever its size |
| A gateway whose outcomes take over 40 ms spaces its appends out, up to eight intervals | An append of several tokens costs the table no more than one of a single token |

These three were not run apart on real processes. The price is that a dead leader of a wholly busy shard is replaced after about 0.4 s, and not 0.1.

| Not chosen | Why |
|---|---|
| A longer `--election-timeout` | Every quiet table would miss a cancel's 200 ms when its leader dies |
| Time out by the gaps that a replica has lately seen | A pause or a lossy link would then slow the next election of a quiet table too. It was not built |
| Space out whole batches, by the last outcome's wait | We built this first. Opens waited too, which two tests of fairness caught. And one prompt outcome ended the spacing, so in a simulated overload 201 of 501 tokens were committed in time, against 468 now |

## What a token costs

**The floor.** An append has 16.5 bytes, and must be decoded and stored in one line that no cache has. That is the bare vector's 83 ns on this machine, and 23 to 56 on the earlier ones. A request adds about six searches of cold trees, or 20 to 60 ns for each of its 315 tokens.

A lone replica replayed the same 242 MB of log, which is about 14 million tokens, on top of 194 MB of snapshot. The variants ran at the same time, on cores of their own.

| | User CPU of the replay, s | ns a token |
|---|---|---|
| Before | 4.95 | 350 |
| A decoder for bare appends, tails of 24 tokens and not 8, and no allocation for a command | 2.65 | 190 |
| … with huge pages for the heap | 2.43; 2.11 | 160 |

An earlier set had 4.75 s before, and 2.12 to 3.13 for the second row alone, with jemalloc, with mimalloc and with glibc's own huge pages. We did not record which was which.
None beat the third row, so we took no other allocator. Under a live load jemalloc saved about a tenth, in one noisy run.

Huge pages made the reading of a snapshot slower, at 1.4 s of system time against 0.45, probably since the host must supply each whole. So a replica asks for them only once it has read its disk, and a replay gains less than the third row.
A snapshot's records are now prefetched. That was not timed by itself.

Five replicas with a core each, at 530,000 to 680,000 tokens a second, for 80 s:

| | Before | After |
|---|---|---|
| All five, µs a token, in each 20 s | 4.26; 4.26; 4.22; 4.60 | 3.90; 3.63; 3.79; 3.75 |
| The leader's thread, % | 57 to 67 | 50 to 56 |
| A follower's, % | 32 to 44 | 22 to 33 |
| A replica's writing threads, % | 10 to 13 | 11 to 15 |

That is only 13% less in all. What is left is mostly the kernel's: two fifths of a follower, for its syncs and sockets, and the leader's answer to each gateway's batch.

**The main job is no cheaper.** Its table has one batch in 16 ms, so it pays for wake-ups and syncs, and hardly for tokens: the writing threads had 30% of the replicas' time, and applying appends 7%.
A log with its blocks already in place does not help on this disk, whose ext4 has no journal. A sync of 6 KB took 397 µs of CPU as an append, 383 in place, and 283 with `O_DIRECT` (300 of each, in turn). It was not built.

## A power cut

All five were killed at 80 s of that run. Their proofs were removed, and their files dropped from the page cache. This does not drop unsynced writes, as [the real cuts](id-table-snapshots.md#a-real-loss-of-power) did.

| | Before | After |
|---|---|---|
| The slowest replica read its disk in, s | 4.5 | 3.7 |
| The first had replayed its log after, s | 7.5 | 6.0 |
| The longest pause of a stream, s | 9.1 | 6.8 |
| Checked, and lost | 2,512, and 0 | 2,278, and 0 |

Every replica must read its disk before any may vote, and then the first to replay its log leads. The snapshots were only 135 to 186 MB, and a full shard's are four times that.
So a log is now compacted at half of a large snapshot's size, and not at the whole of it. By arithmetic that halves the longest replay, and raises a sixteenth's writes from 27 to about 40 MB/s.

**At full size the goal is missed.** With that change, five replicas carried 850,000 tokens a second for 195 s, with `--memory 2560MiB`. There was no election and no refusal, commits took 15 to 19 ms at p50, and 2.3% of cancels were not confirmed in time. The leader's thread was 60 to 70% busy.
At the cut they had snapshots of 570 to 620 MB, and logs of 190 to 370. **Reading took 7 s, the first replay 4 s more, and streams paused for 12.3 s.** Of 8,150 checks none found a loss. All five read one cold disk at once, but their threads were about 70% busy. The old build was not run at this size here.
So the reading now costs more than the replay. The next thing to try is to let a replica vote before it has absorbed its snapshot, and to absorb that on several threads.
Reading the files on two threads gained nothing that we could measure: 0.31 and 0.65 s, against 0.87 and 0.27.

## Correlated faults

A stress test of 14b02db1 had lost about 300 answers in a power cut. We ran its scripts again: three zones, three gateways, five replicas and six workers, at 60 requests a second, with an ID on each.
Replicas now get a disk and `init`, and a loss of power removes their proofs. The fake model's `--sampled` took the place of the stand-in engine, so the client accepts any of its four draws. The two scripts that need an engine or a renderer kept the stand-in, which was given today's link.

**In all twelve events there was no lost answer, second text, second bill, wrong token or cancelled ID served** (b6407a22's table, three runs at a time). Those runs were starved, and refused requests throughout. Five ran again, one at a time:

| Event | Down for, s | The last first try failed at, s | The last cancel got 503 at, s | Lost, second texts, billed twice | Void seconds |
|---|---|---|---|---|---|
| Replicas killed | 1 | 7 | 7 | 0 | 104 |
| Replicas stopped | 1 | 1 | 1 | 0 | 72 |
| Replicas and a gateway killed | 1 | 1 | 1 | 0 | 75 |
| The fleet killed | 1 | 3 | none did | 0 | 98 |
| The fleet without power | 10 | 10 | 10 | 0 | 79 |

**These timings are void**, since the control was late in most seconds: the client waited for its core longer than it ran. The first row is 6 s after the return, and was not traced. In another run of it the last failure came at 1.2 s, and one cancel got 503 at 6.4 s.

| Script | Result | Its control |
|---|---|---|
| A blip of 1.5 s | 0 of 171 streams ended, and 0 of 173 unsampled | 0 of 187 |
| `baton up` restarts | The resume got 200 | The same |
| A prompt that nobody had sent | None of four was billed as cached. After cuts of 1.8 and 2.1 s the other two got `busy` | None of six |
| One gateway's renderer dies | 1 of 461 first tries failed | 0 of 446 |
| Twice the peak, on seven busy cores | 117 answers a second with the stand-in and 130 with `--sampled`, and no pause over 3 s | 133 |
| The same on three | 73 with the stand-in, and no such pause | 117 |

## What shows the rest of the table's goals

| Goal | On real processes |
|---|---|
| Eight shards work | `shards::eight_shards_share_the_ids_and_outlive_the_restart_of_all_their_replicas` |
| One holds 50,000 streams with no `max_tokens` | `streams` held 57,600 on five replicas, each reserving the most that an answer can, and none was refused in 30 s. It has no HTTP and no workers. `one_shard_holds_50_000_of_one_tenants_streams_that_have_no_max_tokens` has one tenant's, with no processes |
| P2 and P5 with the leader's disk hung | `bad_disks::p2_and_p5_hold_while_the_leaders_disk_hangs` |
| P2 and P5 with syncs of 300 ms | `bad_disks::p2_and_p5_hold_while_every_sync_takes_300_ms_and_a_leader_is_still_elected` |
