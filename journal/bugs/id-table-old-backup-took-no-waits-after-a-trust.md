# ID table: a backup from before the upgrade took no waits after `baton ids trust`

**Found by** an independent check of the ID table.

**Symptom.** Four of five disks were restored from 0.2.0's backups, on this release, and trusted. The gateway exited, but a cancelled ID was served, with no trouble reported.

**Cause.** The rules rise only once every replica has been heard. The fifth never was, and rules 3 have no setbacks.

**Fix.** The leader does not wait for an ordinal that a trust has left out, and that still has the life which the trust gave it. That one can return only by a copy, and [gets none that it cannot follow](id-table-rolled-back-replica-aborted.md).

**What is left.** While a replica runs 0.2.0, no entry can begin the waits. The known issues say so, and `a_restore_beside_a_replica_of_the_earlier_release_is_noticed` is expected to fail.

**Test.** `the_rules_rise_without_a_lost_replica_only_once_a_trust_has_left_it_out`.
