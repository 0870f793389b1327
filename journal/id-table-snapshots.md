# Snapshots that stop nobody, and what one shard carries

**The problem.** [One shard did not carry an eighth of the target](where-the-time-goes.md#the-two-smaller-runs), which is 5,400 requests and 1.7 million tokens a second. Its leader's snapshot held a follower still for a minute at a time.

**No replica stands still any more, and a real loss of power lost nothing. But one shard still does not carry an eighth on these machines.** Its thread is full. It carries a sixteenth.

## The rule

A table could be read whole only while nothing was applied to it. Everything else followed from that: a leader needed a donor, the donor fell behind, followers took turns, and a donor could win an election that it could not serve.
Now **a copy is read from a view, and the table goes on**. A view keeps the earlier value of each record that changes before its reader has got that far. Every replica writes its own snapshot, at 64 MB/s unless it is overdue, and only one that lacks the table fetches it.

| Option | |
|---|---|
| Larger pieces, or several in flight | The donor would still stand still, for 15 s in place of 60. Pieces may now have 2 MiB, for a replica that is empty |
| Pages of records that are copied on a write | Running streams lie on nearly every page, so one decode step would copy the whole table |
| `fork` | No simulation could run it |
| Write each finished answer once, and copy nothing that will soon expire | It would halve the disk's writes, which are 48 MB/s. It needs a new format, with a second way to purge and to recover, and the disks were not what was short |
| **A view with earlier values** | Chosen. The format is unchanged |

The first views cloned each record but for its log. Every stream changes within one step, so that cost about 80 ms at once, by the first elections' times. A view now keeps 64 bytes for an append. A snapshot also waits until the log is a quarter of what the table has reserved.

We had hoped for less code. The turns and the donor's states went, but the views and [the tails](#what-else-changed) left the crate about 500 lines longer.

## What else changed

| Change | Why | What it gained |
|---|---|---|
| The leader's window grows by what can be applied in two syncs | 4,096 commands for each round capped it below its load | Simulated, 120,000 commands a second keep up with syncs of 30 ms, and did not. Not measured alone on machines |
| A leader that is 512 entries behind its own log hands over | It may have to win, if it alone has the last entries | After a loss of power, one that had replayed its log took over from one that had not |
| Cheaper and rarer views, a prefetch of each slot, and logs that begin with 1 KiB | | 0.46 and 0.48 µs a token became 0.39 and 0.40 |
| An answer's last eight tokens wait in one cache line, beside its gateway's others | Over half of a follower's time went to applying tokens, nearly all of it waiting for memory | 0.43 became 0.38, in one pair of runs |
| A leader waits for its quorum for as much longer as its own entries take | It stepped down whenever all its followers were busy for 40 ms, and each election made them busier | With the row above, 73 new terms in 220 s became 4 and 8 |
| Slow opens look their IDs up in a small set | Each searched the whole table twice, at every replica, ten times a second | Those searches fell from 27% of an overloaded follower's time to 4%. The overload did not end |
| A gateway probes the replicas only while no outcome comes | It did so whenever a commit took 25 ms, which is up to 3,800 messages a second at each replica | Not measured |
| Replicas answer each other five times a second, and not at each hello | | Not measured. It can be only 4 to 7% of an idle replica's 240 wake-ups a second |
| Huge pages for the heap, not adopted | | 4 to 8% |

Times for a token are of a lone replica's thread, with the tests' profile, at 750,000 tokens a second on a very busy machine.

**Idle replicas still take 1.5% of a core each.** By the source, about 85 of those wake-ups are for the empty entries that let table time pass, 50 for heartbeats, and 33 for a timer that has since been put off. Fewer of the first two would change promises about time, and the timer also finds silent links.

## What only more machines can answer

This was written before any machine was started.

1. **Does one shard now carry an eighth of the target over real links**, with snapshots of its full size? That is 5,400 requests and 1.7 million tokens a second, to five replicas with a disk each. On one machine they would share a disk, and have no links.
2. **Does it survive a real loss of power**, on one replica, on a majority and on all, under load? The order of the syncs in `disk/directory.rs` rests on reading it.

Neither needs workers or HTTP. So five machines have a replica each, and two run the gateways' own `Client` with made-up streams.

## The runs

Each replica had a virtual EPYC machine of 3 cores, joined by tunnels that use those cores, with round trips of 2 ms or more. **The hypervisor took 7 to 26% of their time on average, and over half for stretches.** Every row is one run.
Four processes ran this, with `--streams 600` for a sixteenth. Every request brings its own ID, and one in 64 is cancelled.

    streams --ids A,B,C,D,E --secret-file FILE --gateways 12 --seconds 330

| Share, and `--memory` | Build | Seconds | Refused, % | Cancels with 503, % | Commit p50, ms | New terms | The leader's thread, and a follower's, % |
|---|---|---|---|---|---|---|---|
| 1/16, 5 GiB | Before, the tests' profile | 10 to 90 | 0 | 4.2 | 30 | 7 | 66, 48 |
| 1/16, 2.5 GiB | fe5c32da, `quick` | 10 to 270 | 0.001 | 0.08 | 17 | 0 | 58, 44 |
| | dd9c7720, the tests' profile | 10 to 210 | 0 | 0.19 | 26 | 0 | 56, 43 |
| 1/8, 5 GiB | The first views, the tests' profile | 10 to 55 | 16 | 94 | 480 | 104 | 80, 73 |
| | fe5c32da, `quick` | 10 to 220 | 3.5 | 28 | 70 | 73 | 79, 68 |
| | … once the table is half full | 220 to 330 | 4.5 | 93 | 257 | 47 | 89, 83 |
| | 137280d3, with tails, the tests' profile | 10 to 220 | 0.05 | 5.5 | 41 | 4 | 79, 63 |
| | … half full | 220 to 330 | 3.3 | 53 | 109 | 30 | 88, 81 |
| | dd9c7720, the tests' profile | 10 to 220 | 0.26 | 15 | 43 | 8 | 80, 67 |
| | … half full | 220 to 330 | 14 | 100 | 394 | 67 | 84, 80 |

Commit times include the wait for a batch, and are the median of each second's. The third row's terms and threads are of its first 125 s. The old build was not run at an eighth with this load, and no optimized build has had the tails.

**What is left.** Once answers are evicted, glibc's `_int_malloc` takes 16 to 20% of a follower's time, where it took 3%. Its free lists are then long and cold, so another allocator for the logs is the next thing to try. After that the profile is flat.
The leader sent only about 2,000 messages a second, so those were not its limit. An overloaded shard still has bursts of elections.

**The target needs 16 shards**, which is 80 replicas. Each needs 3 cores, `--memory 2560MiB`, 4 GiB of memory, and 10 GiB of disk that takes 27 MB/s. That is 240 cores, 320 GiB and 800 GiB.
A leader's machine used 1.4 cores, a replica 1.05 GB of memory and at most 2.2 GiB of disk. No run was long enough for an hour's tombstones, which would add 390 MB.

## A real loss of power

The machines dropped every write that was not synced, and we removed each proof in memory, as a reboot would. Each was back after 2 to 5 s. Another gateway opened the confirmed answers and cancels again 20 s later, and read their tokens.
A running stream checks itself, since its next append wins only at the right position.

| Build and load | Power was cut | Checked | Lost |
|---|---|---|---|
| The first views, at 410,000 tokens a second | On one, on three, and four times on all | 193,433 | 0 |
| The same, with `fsync` doing nothing | On all | | Every gateway lost its lease, so the check can fail |
| 137280d3, a sixteenth | On one that came back empty, on one, on three and on all | 203,630 | **327 were reported**, by the check's mistake |
| dd9c7720, a sixteenth | The same, and once more on all | 235,252 | 0 |

Those 327 came in the three seconds after the table's return, while three followers were still replaying. The check took a short read for a loss, though a read may be answered by a replica that lags. It reported one more in the last overload above.
It now judges the length and the ending by the open, which goes through the log, and counts short reads apart. The next run had 159 of those, all in the same seconds after a return, and no loss. The 328 IDs were not recorded, so they could not be read again.

That explanation was tried later, with five replicas of 0.2.0 on one machine and 4,800 streams. All five were killed and lost their proofs, three times in a run. That drops no unsynced write, so it tests the explanation and not the disks. Every answer was checked, and the ID of each short read was recorded.

| Reads went to | Checked | IDs with a short read | Of those, read whole later | Lost |
|---|---|---|---|---|
| The replica that the client chose, in two runs | 91,318 | 0 | | 0 |
| A follower that was slowed while it replayed its log | 44,995 | 4,126 | 4,126 | 0 |

The short reads came only in the seconds after a return, as the 327 did, and the earlier check would have called each a loss. So a replaying follower gives that very sign with nothing lost. What became of those 327 themselves can no longer be known.

Losing one replica refused nothing, and an empty one had its copy of 460 MB after 7 to 9 s. **After a loss of all five, streams paused for 10 to 13 s**, of which 7 to 10 went to reading the snapshot and replaying about 500 MB of log. That misses the goal of 5 s, and grows with the load.

## Wrong guesses

- We took the snapshots for the whole cause. With them mended, the thread was simply full.
- We expected the tails to take a third off. They took about an eighth, in a build where decoding an append is not inlined.
- We blamed starved leaders for the elections. In the burst that we traced, most leaders stepped down by themselves.
