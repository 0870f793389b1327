# Restarts kept old answers on the disks

**Found by** an independent check of the ID table, on real processes.

**Symptom.** With `--keep-answers 0s` and a restart about every 12 s, a cancelled answer and an expired one were still on all five disks after 124 s. With no restarts they were gone by 15 s and 75 s.

**Cause.** An answer leaves a disk at the next snapshot, which is due by its age. A replica has no clock across restarts, so it counted that age from its own start.

**Fix.** An earlier process's snapshot is taken to be due. Storing its time would need a wall clock, which the replica otherwise does without. The cost is one snapshot after each start, and followers take turns at those.

**Test.** `an_answer_leaves_the_disks_of_replicas_that_keep_restarting`, which failed before.
