# Commits were timed from the one before

**Found by** [the run at full size](../where-the-time-goes.md#what-stands-in-the-way), where `commit_time_seconds` said 29 ms beside waits of 40 ms and more.

**The cause.** A stream had one time, of its last progress, for its limit of 30 s and for this metric. With two tokens in flight, that is the earlier commit's. So no reading could be much over one step.

**The fix.** One append in 16 keeps its own time.

**The test.** `a_commit_is_timed_from_its_own_append` timed two appends in a row, which a sample does not. It now keeps five in flight for 60 steps.
