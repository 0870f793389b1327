# A backlog filled a small disk

**Found by** three seeds of the simulator, with disks of 256 KiB.

**How it showed.** A follower's disk hung for minutes. As it woke, the replica died of a full disk.

**The cause.** It had gone on taking entries, and wrote them all in one frame. Compaction could not come first.

**The fix.** A follower takes entries only while its log, with what is unwritten, is under a quarter of its disk. It takes one at a time if a snapshot would free nothing, so a long uncommitted tail cannot stop it.

**Wrong guesses.** Refusing whole messages was not enough, since one can be an eighth of such a disk. Nor was counting only the log, since many messages come before the library hands any over. And once that follower lagged, the leader filled its own disk: it took its snapshots from the follower,
at the same old entry each time. A leader now asks only those that have applied at least half of its log.

**A third case** came from a run at full load. A follower that held its table still for the leader also compacted its own log at that entry, and so wrote all later ones again: 14 GB in 26 s. It now waits.

**The tests.** `a_small_disk_that_has_hung_is_not_filled_by_what_it_has_missed`, `a_donor_that_compacts_its_own_log_writes_little_of_it_again`, and seeds 4,000,088,041,682, 4,000,088,050,106 and 4,000,088,069,732.
