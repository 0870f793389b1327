# Duplicates that were both refused

**Found by** a reading of how refused choices are withdrawn.

**How it showed.** Two duplicates with `n` over 1 both got `busy`, and their ID stayed known.

**The cause.** A refused choice freed its ID only if it had never had company.

**The fix.** The last to go frees it, if every other at that gateway was refused too.

**The test.** `duplicates_with_choices_that_are_both_refused_leave_their_id_unknown`.

**The cost.** None.

**Still open** at two gateways. The second finds an owner, and cannot know that its client was sent nothing. The table would have to hear of each status line.
