# The ID table's disk

A token is now delivered only once a majority of the replicas have it on disk. So a replica needs a log that is synced about a thousand times a second, and snapshots of a table of gigabytes.
The answers in them must be gone within a stated time. [Whether a disk may be believed](id-table-rejoining.md) is another entry.

## The log

| Option | For | Against |
|---|---|---|
| `raft-engine` 0.4.2 | A prototype committed in 1.1 to 1.8 ms with it | A simulation cannot run it, so tests would check a model of its recovery. It serves many groups and reads entries back, and we need neither. Snapshots, their checksums and the lock would still be ours |
| **Frames in plain files** | Writing and recovery are about 700 lines with no I/O, so the simulations tear and flip the very bytes that a real disk has | It is ours to get right |

`raft-engine` was not built into the replica, so the two were never timed side by side.

**One write is in flight, and it is one frame.** It has the replica's whole state, which is about 100 bytes, and every entry that has waited. That one rule gives four things:

- Group commit needs no queue. Whatever came during a sync shares the next.
- Only the last frame can be torn. A bad frame with a good one after it is damage, and the disk counts as empty.
- The last frame's checksum is the proof that is kept in memory, and its state is the answer that a rejoining replica gets.
- A snapshot counts once a frame names it, so there is no rename and no manifest.

Only votes, requests for votes and acknowledgements wait for the disk. The library would hold all of a follower's messages, and apply only what its own disk has. The plan took that as given, and a leader whose disk hung would then have served nobody until it was replaced.
It now applies whatever a majority has synced, and hands over once a sync has taken 250 ms and three times as long as the others'. In 40 simulated hangs no commit was more than 90 ms after the last, of which 50 are an idle leader's own interval.

Writing into a file that already has its blocks would save a journal commit: 0.13 to 0.17 ms a sync, against 0.22 to 0.34 for an append (8 KB, ext4, three runs of 1,000). It was not built. It saves 0.2 ms of a token's 33, and every byte would be written twice.

## Snapshots

A table could be read whole only while nothing was applied to it, and a leader must not stop. [Views have since replaced what follows](id-table-snapshots.md).

| Option | Why not |
|---|---|
| A second table, built from the log by another thread | Twice the memory and the CPU |
| The leader hands over before each snapshot | An election every few minutes, which is 1.1 s on slow disks |
| One follower writes a file, and the others fetch it (the plan) | Files must then be read and served while the replica runs, beside the copies that it already gives |
| **A snapshot is a copy** | A follower is its own donor, and a leader or an empty replica fetches from a follower. The taker stores the chunks, and absorbs them only if its log does not reach that far |

A lone replica has no donor, and pauses. Followers take turns. One that holds its table still was at first reported as not ready, as a donor always had been. With a snapshot every 150 s that would have been an alarm for nothing, since it still votes and syncs.
A leader at first wrote an overdue snapshot itself. A copy that took longer than the interval would have made every snapshot overdue, so it never does.

A snapshot is taken when the log is as large as the last one (64 MiB at least), and in any case at half of the time within which answers must go. That is a sixth of `--keep-answers`, from 30 s to 5 minutes.

**Room.** Two snapshots and an overdue log must fit. So each replica says how much its files may take, and the leader gives the table a quarter of what a majority has, if that is less than `--memory`. The smallest disk would let one full disk refuse everyone.
The replica with that disk fails a write and exits instead, which the table survives.

## Slow disks

An election timeout is 50 ms, and with syncs of 300 ms a candidate is silent for that long before it may ask. Every other replica would stand meanwhile. Asking before the sync was considered, and is unsafe: the voters would judge a log that a crash can still take.
So a replica's election clock stops while its own vote is being written. It also stops for two sync times after that, and after it has granted a pre-vote. On quick disks those are no time at all.

Simulated, 600 kills of the leader and 300 power cuts in each row. Times are until the next commit, in ms.

| Replicas | Sync | Message | Leader killed: median, worst | Most terms | Power back: median, worst |
|---|---|---|---|---|---|
| 3 | 0.5 | 1 to 2 | 62, 76 | 1 | 72, 77 |
| 5 | 0.5 | 1 to 2 | 63, 75 | 1 | 73, 77 |
| 5 | 10 | 1 to 11 | 121, 264 | 2 | 155, 221 |
| 5 | 300 | 1 to 2 | 1,086, 1,121 | 1 | 2,449, 2,541 |

Two more things went wrong. While every disk hung, the leader went on writing empty entries, so up to 13 s of table time passed with no table. It now stops after half a second.
And the library sends a follower's next 32 KB again at every heartbeat until it has an answer. On a link of 200 KB/s the queue grew to over a minute, and 7 of 4,500 seeds failed. The five that were looked at had all stalled behind that queue. Most of those repeats are now dropped, and none of the next 27,500 failed so.

`baton ids --faults` lets `POST /fault` slow or hang a real replica's syncs. `end_to_end/bad_disks.rs` times P2 and P5 under both.

## What it costs

`cargo run --profile quick -p baton-ids --example replicas`, with five replicas on one ext4 disk of a quiet machine with 32 cores. Ranges are of three runs, in turn with 14b02db1's. CPU is of the leader's main thread, and so leaves out the syncs.

| Flags | | Commit p50, ms | p99 | Leader's CPU | A restarted replica is ready in |
|---|---|---|---|---|---|
| `--rate 2400 --gateways 4 --seconds 4` | 14b02db1 | 0.40–0.48 | 1.4–1.5 | 0.14–0.15 | 0.17 s |
| | With disks | 0.94–1.1 | 2.0–2.3 | 0.17–0.18 | 0.03–0.06 s |
| `--rate 120000 --seconds 6` | 14b02db1 | 1.8–2.5 | 5.3–7.1 | 0.42–0.50 | 0.5 s |
| | With disks | 3.0–3.4 | 6.2–6.8 | 0.51–0.53 | 0.9–1.2 s |
| `--rate 15000 --gateways 25 --tokens 300 --seconds 20`, which is 6 MB/s | With disks | 2.1–2.3 | 5.9–9.7 | 0.29–0.33 | 0.4–0.5 s |
| The same with `--tokens 1000 --seconds 50`: 20 MB/s, and a table of 1 GB | With disks | 2.3–3.5 | 17–33 | 0.40–0.46 | 2.2–2.8 s |

The table changed too, so the first four rows do not isolate the disk. In the last, all five write their snapshots to the one disk at full speed. The worst commit took 70 to 91 ms, and there was no election.
With `--rate 30000 --fault kill`, the longest wait after a leader's death was 70 ms at the median and 94 at worst, against 64 and 87.

## What is still weak

- A start replays up to a table's worth of log, at about 0.8 million commands a second. A full table of 2 GB may take tens of seconds, which was not measured.
- Snapshots are not paced. That is probably the last row's p99.
- Shards that share a volume each count all its free room as their own.
- A sector that cannot be read ends the process at its start, and does not count as damage.
- No test cuts real power. [One run has](id-table-snapshots.md#a-real-loss-of-power).
