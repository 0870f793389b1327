# A restored replica that voted

**Found by** the replicas' simulation.

**How it showed.** A replica that had gone back to an old state formed a majority with one that had not heard from it since, and a confirmed cancel was lost.

**The cause.** All that a replica knew was in its memory, so the only way to restore one was as a running machine. It could not tell that from a pause.

**The fix.** What an operator restores is now a disk, and a replica that starts from an old one [has no vote until it has caught up](../id-table-rejoining.md). Restoring a running machine, with its memory, is not mended: the contract now assumes that nobody does.

**The test.** `an_old_disk_waits_for_one_that_has_what_it_forgot`.
