# A backup under an old version

**Found by** an independent check of sampled answers.

**How it showed.** A client read an ended answer slowly, and a duplicate replayed it once at another gateway. 78 s later the first gateway's zone was killed, and 6 of 6 such answers were lost.

**The cause.** The duplicate's swap made a new version, whose copies expired after a minute. The first gateway never heard of it, and kept a backup that no search asks for.

**The fix.** Its renewals name the answers that are still being read, and the table replies with their owners. An ended log that has been delivered is the same in every later version, so it is backed up under the latest.
A holder could instead give an ended log for any version. But it cannot tell that from an earlier answer with the same ID and body.

**The test.** `an_answer_that_is_still_being_read_keeps_its_backup_after_a_duplicate`.

**The cost.** A message from the table every 2 s for each such answer.
