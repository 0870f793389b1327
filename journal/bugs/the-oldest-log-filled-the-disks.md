# The oldest log filled the disks

**Found by** an independent check of the ID table, with disks of 64 MiB, the `instant` profile, and 100 answers of 250,000 tokens.

**Symptom.** The table had twice its room after 30 s. The replicas then died of a full disk in a snapshot, and again at each start. With no leader nothing expires, so it never healed.

**Cause.** The oldest log may grow in a full table, so that one can always end. But an ended log keeps its room for a minute, and the next one is then the oldest. So there was no ceiling.

**Fix.** The oldest waits while the others have over 5/4 of the room. The disk has four times the room, which holds two snapshots of about 3/2 and a log that is overdue. A ceiling of the room itself was not taken: one dead gateway's large log would then pause every other for a lease.

**A wrong guess.** That alone paused every stream for good when `--memory` was lowered under running ones, as the same check then showed: none could grow, so none ended. The oldest now waits only while some log has ended.

**What was left.** The oldest log's tenant could still keep the table over 13/16, and one log could pass what a tiny disk holds. [The second rules](../room-in-the-table.md#the-second-rules) mend both.

**Test.** `logs_that_end_in_turn_do_not_fill_the_table_without_limit`, which failed before.
