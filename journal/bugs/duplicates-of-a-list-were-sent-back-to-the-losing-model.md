# Gateway: duplicates of a list of prompts got a false 503, "The model has changed"

**Found by** an independent check of begun answers, on real processes.

**How it showed.** Two gateways had different default models, and both were served. A list of prompts that named none was sent to both, 12 times in all. 14 to 52 of 2,520 connections were told to ask again with a new ID.

**The cause.** The gateway that lost the race for [the body's beginning](../one-beginning-for-each-body.md) kept its own, uncommitted one for as long as any choice was open: a request that failed to match the winner's did not record it.
A body that was parsed again for the winner's model was then sent back to the loser's, by that beginning or by a choice that had yet to hear from the table, until it had been parsed too often.

**The fix.** The gateway records the table's beginning before it holds a request to it. An open request with nothing committed is held to that record before it may turn a duplicate away.

**Its cost.** One more comparison for each duplicate, as it arrives.

**The test.** `a_body_that_was_parsed_again_to_match_the_winner_is_not_sent_back_to_the_loser`.
