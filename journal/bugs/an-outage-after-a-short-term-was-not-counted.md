# An outage after a short term was not counted

**Found by** the simulator's seed 3000041001369.

**How it showed.** The ID table's leader was cut off, the next was paused 11 ms after its election, and there was none for 64 s. IDs then got `cancelled` or `conflict` 67 s after they had ended.

**The cause.** A new leader counts the time since the last entry in its log. It took an entry to have come when it was applied, and a term's first entry says nothing exact about the one before. That entry had waited uncommitted for the whole outage, so none was counted.

**The fix.** A replica notes when the last entry came into its log. That still errs late, so table time never runs fast.

**The test.** `and_though_two_leaders_in_a_row_are_lost_and_there_is_none_for_most_of_it`.

**The cost.** None. The known issue of a leader that missed all of the last one's term remains.

## A seed that looked alike

Seed 3000041003792 also had `cancelled` without a cause. Two freezes of one gateway overlapped. The simulator woke it when the first ended, after 34 s, while the judge took it to be frozen for 67 s.
For a pause of 34 s the result is the known issue `a_cancel_that_is_read_late_and_gets_no_200_has_only_the_rest_of_its_minute`, which is still open.
A process now stays frozen until its last freeze ends, as its scenario says, and the judge is unchanged. The test is `a_gateway_stays_frozen_until_the_last_of_its_freezes_ends`.
