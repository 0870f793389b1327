# How a replica rejoins

With [no disk](id-table-replicas.md), every start was a new Raft ID, and a lost majority was a new table. With [one](id-table-disk.md), a start must decide whether to believe it.
Raft always does, and loses commits to one disk that is old. The table must survive two of five that are old or empty.

## The options

| Option | |
|---|---|
| Believe the disk | A model check loses a commit in six steps. So do 28 of 200 simulated seeds |
| A new Raft ID at every start, as before | It is safe, but a power cut leaves no majority to admit anyone |
| **A new life at every start**, which enough others write down before it takes part | A Raft ID is the ordinal for good. Joint consensus, founding, rivals, the watchdog and the exchange counts all go |

`replica/rejoining.rs` has the rule. A model of it had been checked beforehand, in 32 million states. The product differs from that plan in these ways:

| The plan | Now | Why |
|---|---|---|
| Ask for the highest life, and then announce the next | One step. A life is a count and a random number, and a replica that hears of a later one of its own takes the next | Two starts from one old disk still differ, and it saves a sync |
| Questions and answers | Every hello has the last state that its sender has synced | There is nothing to repeat or to time out |
| Every start asks | Not if the proof in the machine's memory matches its disk | One restart beside a lost zone would otherwise stop the table |
| The proof equals the disk | Or the disk has one more frame of the same life, which is then dropped | A busy replica is often killed between a write and its proof. Nobody was told of that frame, and its sync may have failed |
| All four others are enough | Only if a majority of the disks have the table, and all answers show one moment | The first makes three lost disks stop the table. The second is the bug below |

**`init`** keeps nothing. It surveys the replicas, and directs each only if its survey still holds. Ordinal 0 alone takes a new name, so several commands at once found one table.
A table that has never had an entry is one whose `init` was interrupted, and is finished. `--discard` is off by default, and no variable or file can set it, since it destroys a table.

**`trust`** names the replicas that go on. One that was left out may have committed what the others then replace, and the library would panic or acknowledge falsely. So every message has the last word of trust, and two histories never mix.
The one left out drops its table, but only once it hears a leader of the later history, so an interrupted command destroys nothing.

## The simulation

`crates/ids/src/replica/simulation` runs one, three or five replicas on the disk's real format. It cuts and holds links, pauses, kills during writes, cuts the power of one or of all, and slows, hangs and fills disks.
It empties, damages and rolls back any disk, so long as no more than a minority have yet to catch up. The judge demands that no committed entry changes, that every leader has them all, that no term has two leaders, and that all recover.

**One seed in 7,500 lost a commit**, with never more than two old disks at once. Two replicas had old disks. One answered the other, and then caught up from the leader. The leader's disk was then rolled back, and it answered too.
All four had now answered, and none of the answers had the entry, though one replica did. The model allowed only two losses in all, and so could not show it. Answers from all the others must now know the same lives as the asker.
`an_old_disk_does_not_add_up_answers_from_before_and_after_another_was_lost` failed before that.

The faults were then crowded four times as closely, and 20,000 fresh seeds passed. They had 205,000 old, damaged or empty disks, 49,000 power cuts of all replicas, 151,000 failed writes and 250,000 starts with a proof.

The `sabotage` feature plants these mistakes. Each has a story in `simulation/mistakes.rs`, which the table survives without the mistake.

| Planted | Random seeds that caught it |
|---|---|
| No sync | 96 of 200 |
| Vote for any log | 47 of 200 |
| Believe any disk | 28 of 200 |
| Count itself among those that answer | 11 of 200 |
| Believe a proof, though the disk differs | 7 of 200 |
| Count one that is rejoining too | 3 of 200, and 51 of 3,000 crowded ones |
| Keep the old term | 2 of 3,000 crowded ones |
| Go on counting an earlier life's vote | **None of 3,000.** Only its story does |

So a sweep says little about the last two parts of the rule. They rest on the model and on their stories.

## What got worse

- After a power cut of a majority, the table waits for every replica, or for `baton ids trust`. With three replicas, so does one reboot while another is down.
- A *running* machine that is restored from a snapshot keeps its life and its proof. The exchange counts noticed that if any peer had heard from it since. Now only a leader's heartbeat does, when it commits what the replica lacks. The contract assumes that it does not happen.
- A disk whose log was cut short looks old, and not lost. Three such at once lose commits, and nothing stops the table.
