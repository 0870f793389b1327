# A cached log with no owner gave a resume a second ending

**Found by** an independent check of sampled answers.

**How it showed.** A sampled answer was read for 10 events at one gateway, and to its end at another. The table was lost. The same resume was then sent to the first gateway every second, and after 61 s it got another ending.

**The cause.** Each refused try renewed the first gateway's short log. The new table knew no owner, which was taken to mean that this log had all that had been delivered.

**The fix.** A resume goes on from an unfinished sampled log only if the table names an owner. Otherwise it is told to use a new ID.

**The test.** `cargo test -p baton-sim a_log_that_has_no_owner`. It failed before.

**The cost.** Such a resume fails also when no other gateway had gone further, since nobody can know that.
