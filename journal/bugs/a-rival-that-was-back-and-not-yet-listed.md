# A rival that was back, and not yet listed

**Found by** the simulator's seeds 13041000130, 13041002557 and 13041003100.

**How it showed.** A duplicate's gateway took a sampled answer's log, and the table was lost before it could swap. Every gateway lived, and yet the answer ended for good just after the operator confirmed the new table.

**The cause.** [A win counts](a-swap-that-won-against-nobody.md) only if no gateway is missing. The owner judged that by its last renewal, which was up to 250 ms old. An operator confirms as soon as the last gateway is back.

**The fix.** A swap that needs such proof is sent just behind a renewal, while any gateway is missing.

**Another option.** The owner could wait for a renewal after its win. But a rival that came back between the two would then count as present, with its version unrestored.

**The test.** `a_sampled_answer_outlives_a_rival_that_is_the_last_to_reach_a_new_table`.

**The cost.** Up to five more renewals a second for each such answer, while a new table misses a gateway.

**Still open.** If any gateway really is lost with the table, the answer ends, though its rival lives and never won. Seeds 16041001694 and 16041002959 show that.
To name the rival in each word of a takeover would not be enough. It may have won without hearing so, and the lost gateway may then have gone on from its log.
