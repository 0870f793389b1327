# ID table: its rules fell to 1 after a restart beside a lost replica

**Found by** asking whether the code for rules 1 and 2 could be deleted, since no release before 0.2.0 had disks.

**Symptom.** In the simulation, two replicas restarted from snapshots with no entry after them, while the third was down. Their leader named rules 1 until the third returned. Under those the table keeps no reserves of room, no scores, and takes no waits when it has gone back.

**Cause.** A leader that cannot hear every replica keeps the rules of the last entry that was applied. The service kept that in a field of its own, which began at 1 in each process, and which neither a snapshot nor a copy set.

**Fix.** It asks the table, whose head has the last entry's settings. The field is gone.

**What follows.** A disk of 0.2.0 can hold entries under rules 1, so the code for those must stay. Rules 2 have no code of their own.

**Test.** `replicas_that_restart_from_snapshots_beside_a_lost_one_keep_the_tables_rules`, which failed before.
