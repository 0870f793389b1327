# ID table: restored from backups, or with three logs cut short, it served cancelled IDs in silence

**Found by** an independent check of the operator's tools, on real processes. [The journal](../id-table-rejoining.md#what-got-worse) had admitted the three short logs.

**Symptom.** Five copies of running `--data-dir`s were restored. The table had a leader at once, and `baton status` passed. A cancelled ID was served seconds after its 200, and later answers got a second text. The only sign was that gateways exited as "retired".

**Cause.** A majority of old disks looks like a power cut. The table did learn better, when a gateway acknowledged outcomes that it never gave, or used a lease that it never granted. It only ended that lease.

**Fix.** `table/setbacks.rs`. Under rules 4, either sign makes the table take a new table's waits. For 61 s it refuses the IDs of answers from before, too, since their cancels may be lost. It keeps those answers, and reports a trouble until `baton ids confirm`. A lease that is merely forgotten does not count: its batch is over half an hour old.

**What was not done.** Waits after any start with an old last write would punish every long power cut, though its disks are whole. Ending every lease would let one late witness end gateways that had started since.

**What is left.** With no running gateway there is no witness, which is a known issue. No fix is possible within the table: all its disks are then byte for byte what a power cut at that moment would have left. A gateway that starts before a witness has spoken is served until it has. While a replica of 0.2.0 runs, the table only ends the lease, as before.

**Cost.** It needs rules 4, and so [a step in a rollback](../rolling-back-the-tables-rules.md).

**Tests.** `crates/ids/tests/table/setbacks.rs`, whose first two fail without the fix, and on real processes `three_logs_that_are_cut_short_are_noticed_and_take_a_new_tables_waits`.
